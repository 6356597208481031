//! Signing in and out. Nothing of one viewer's is left for the next.

use crate::night::Night;
use crate::{assert_shows, drive};

const SIGN_IN_FORM: &str = r#"<form id="sign-in" class="card">"#;

#[tokio::test]
async fn a_link_pasted_into_an_open_tab_signs_its_user_in() {
    let script = r#"
        await find("[data-job]");
        location.hash = "token=analyst-2";
        await pause(2000);
        document.body.dataset.said = `address: ${location.hash}.`"#;
    let page = drive(Night::new(), "token=analyst-1", script).await;
    assert_shows(&page, &["job-42", "address: ."], &["job-41"]);
}

#[tokio::test]
async fn signing_out_forgets_the_token_the_jobs_and_an_answer_that_is_on_its_way() {
    let script = r##"
        await find("[data-job]");
        const held = [];
        window.fetch = (...request) => new Promise((go) => held.push(go)).then(() => realFetch(...request));
        await until(() => held.length);
        (await find("#sign-out")).click();
        window.fetch = realFetch;
        held.forEach((go) => go());
        await pause(2000);
        document.body.dataset.said = `${sessionStorage.length} kept`"##;
    let page = drive(Night::new(), "token=analyst-1", script).await;
    assert_shows(&page, &[SIGN_IN_FORM, "0 kept"], &["job-41"]);
}

#[tokio::test]
async fn a_revoked_users_jobs_do_not_come_back() {
    let script = r##"
        await find("[data-job]");
        window.fetch = (path) => realFetch(path, { headers: { Authorization: "Bearer revoked" } });
        await find("#sign-in:not([hidden])");
        window.fetch = () => Promise.reject(new TypeError("no connection"));
        await type("[name=token]", "analyst-2");
        (await find("#sign-in")).requestSubmit()"##;
    let page = drive(Night::new(), "token=analyst-1", script).await;
    assert_shows(&page, &["The coordinator does not answer"], &["job-41"]);
}

#[tokio::test]
async fn a_token_with_a_curly_quote_is_refused_and_another_is_asked_for() {
    let page = drive(Night::new(), "token=right%E2%80%9D", "").await;
    assert_shows(&page, &[SIGN_IN_FORM, "a character that no token has"], &["does not answer"]);
}
