//! A cluster that has kept many nights.

use crate::night::Night;
use crate::{assert_shows, drive};

#[tokio::test]
async fn only_the_current_nights_jobs_are_polled() {
    let script = r#"
        const lists = () => asked.filter((path) => path.startsWith("v1/jobs"));
        await until(() => lists().length > 2);
        document.body.dataset.said = [...new Set(lists())]"#;
    let page = drive(Night::after_nights(30), "token=right", script).await;
    let lists = r#"said="v1/jobs?after=5999&amp;until=6199&amp;brief=true""#;
    assert_shows(&page, &[lists, "of 200 jobs done", "Show 6,000 earlier jobs"], &[]);
}

#[tokio::test]
async fn thousands_of_jobs_are_drawn_a_few_hundred_at_a_time() {
    let script = r##"
        (await find("#earlier")).click();
        (await find("[data-key=more] button")).click()"##;
    let page = drive(Night::after_nights(30), "token=right", script).await;
    assert_eq!(page.matches("data-job=").count(), 400);
    assert_shows(&page, &["of the other 5,800"], &[]);
}

#[tokio::test]
async fn a_refresh_keeps_the_focus_and_what_was_typed() {
    let script = r##"
        await type("#search", "job-12");
        const link = await find('[data-job="125"] a');
        link.focus();
        await fetch("v1/jobs/125/cancel", { method: "POST", headers: { Authorization: "Bearer right" } });
        await find("#jobs td .cancelled");
        document.body.dataset.said = [document.activeElement.textContent, document.querySelector("#search").value]"##;
    assert_shows(&drive(Night::new(), "token=right", script).await, &[r#"said="job-125,job-12""#], &[]);
}
