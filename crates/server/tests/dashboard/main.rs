//! The dashboard, in headless Chromium.

mod night;
mod scale;
mod sessions;
mod truth;

use std::sync::Arc;

use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use phantom_api::{JobId, JobState, Service};
use phantom_delegate::Delegates;
use phantom_runtime::Workers;
use phantom_server::{Roots, Server, Signer, serve};
use phantom_transport::{Client, Network};
use tokio::net::TcpListener;
use tokio::process::Command;

use crate::night::Night;

/// What a viewer's script may use. The clock stands at `NOW`, and `asked` lists the page's requests.
const PRELUDE: &str = r#"
  Date.now = () => NOW;
  window.confirm = () => true;
  const asked = [];
  const realFetch = window.fetch.bind(window);
  window.fetch = (path, options) => (asked.push(path), realFetch(path, options));
  const pause = (milliseconds) => new Promise((wake) => setTimeout(wake, milliseconds));
  const until = async (holds) => {
    while (!holds()) await pause(50);
    return holds();
  };
  const find = (selector) => until(() => document.querySelector(selector));
  const type = async (selector, text) => {
    (await find(selector)).value = text;
    (await find(selector)).dispatchEvent(new Event("input", { bubbles: true }));
  };
"#;

/// The page at `path` once it has settled.
async fn open(night: Arc<Night>, path: &str) -> String {
    browse(night, path, "").await
}

/// The page after a viewer has opened it with this fragment and done what the script says, to its end.
async fn drive(night: impl Into<Arc<Night>>, fragment: &str, script: &str) -> String {
    let page = browse(night.into(), &format!("/driven#{fragment}"), script).await;
    assert!(page.contains("data-driven"), "the script did not reach its end: {page}");
    page
}

#[track_caller]
fn assert_shows(page: &str, present: &[&str], absent: &[&str]) {
    for text in present {
        assert!(page.contains(text), "the page lacks {text:?}: {page}");
    }
    for text in absent {
        assert!(!page.contains(text), "the page has {text:?}: {page}");
    }
}

/// The browser's time is virtual, and stands still during a request, so a busy machine changes nothing.
async fn browse(night: Arc<Night>, path: &str, script: &str) -> String {
    let server = Server {
        service: night,
        operator_token: "right".into(),
        signer: Signer::new(b""),
        nodes: phantom_client::Nodes::trusting(None).unwrap(),
        roots: Roots::default(),
        export_roots: Roots::default(),
        delegates: Delegates::new(Client::new(Network::in_process()), Workers::inline(), Vec::new).into(),
        limits: Default::default(),
    };
    // The script removes itself, so that its text is not taken for the page's.
    let viewer = format!(
        "<script>document.currentScript.remove(); const NOW = {}; {PRELUDE}
        (async () => {{ {script}; document.body.dataset.driven = true; }})();</script>",
        night::NOW
    );
    let driven = [include_str!("../../dashboard/index.html"), &viewer].concat();
    let routes = server.routes().route("/driven", get(([(CONTENT_TYPE, "text/html")], driven)));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}{path}", listener.local_addr().unwrap());
    tokio::spawn(serve(listener, None, routes, 64));

    let profile = tempfile::tempdir().unwrap();
    let mut chromium = Command::new("chromium");
    chromium.env("TZ", "UTC").args([
        "--headless",
        "--no-sandbox",
        "--disable-gpu",
        "--disable-background-networking",
        "--window-size=1280,1500",
        "--virtual-time-budget=10000",
        "--dump-dom",
    ]);
    if let Ok(file) = std::env::var("DASHBOARD_SCREENSHOT") {
        chromium.arg(format!("--screenshot={file}"));
    }
    // The page must work with no network, and the browser has no business on one.
    chromium.arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1").arg("--no-proxy-server");
    chromium.arg(format!("--user-data-dir={}", profile.path().display())).arg(url);
    let output = chromium.output().await.expect("chromium is installed; scripts/setup installs it");
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

#[tokio::test]
async fn a_night_of_1000_nodes_and_200_jobs_is_all_there() {
    let mut page = String::new();
    for address in ["", "cluster", "job=119"] {
        page += &open(Arc::new(Night::new()), &format!("/#token=right&{address}")).await;
    }
    assert_eq!(page.matches(r#"class="node up""#).count(), 983);
    assert_eq!(page.matches(r#"class="node slow""#).count(), 1);
    assert!(page.contains("on rack-3 is slow: its link carries 25.0 MB/s"));
    assert_eq!(page.matches(r#"class="node down""#).count(), 16);
    assert_eq!(page.matches("data-job=").count(), 200);
    assert_eq!(page.matches("supersteps from").count(), 95, "5,000 supersteps are drawn 53 to a column");
    for text in ["1,234 mirrors", "5,678 phantoms", "has 16 nodes down", "resumed from superstep 8"] {
        assert!(page.contains(text), "the page lacks {text:?}");
    }
}

#[tokio::test]
async fn the_expected_finish_is_the_schedulers() {
    let page = drive(Night::new(), "token=right", "").await;
    assert!(
        page.contains("in about 25 min"),
        "at the pace so far it would be 13, but the longest jobs are left"
    );
}

#[tokio::test]
async fn the_timeline_draws_every_pass_to_scale_and_points_out_the_tail() {
    let page = open(Arc::new(Night::new()), "/#token=right").await;
    assert!(page.contains("120 of 200 jobs in 20 min, 26% busy, a tail of 15 min"), "{page}");
    assert_eq!(page.matches(r#"class="span "#).count(), 512);
    assert!(page.contains(r#"data-outcome="running" style="left: 8.33%; width: 91.67%;""#));
    assert_eq!(page.matches(r#"class="track""#).count(), 129, "two passes of one group ran at once");
}

#[tokio::test]
async fn an_id_that_a_double_cannot_hold_is_shown_exactly() {
    let page = open(Arc::new(Night::new()), "/#token=right&job=119").await;
    for id in night::EXTREME_IDS {
        assert_shows(&page, &[&format!("#account={id}&"), &format!(">{id}</a>")], &[]);
    }
}

#[tokio::test]
async fn a_name_is_never_taken_for_markup() {
    let page = open(Arc::new(Night::new()), "/#token=right").await;
    assert!(page.contains(&night::HOSTILE_NAME.replace('<', "&lt;").replace('>', "&gt;")));
    assert!(!page.contains(r#"id="injected""#));
}

#[tokio::test]
async fn a_wrong_token_shows_only_the_sign_in_form() {
    let page = open(Arc::new(Night::new()), "/#token=wrong").await;
    assert!(page.contains("the token is wrong") && page.contains(r#"<form id="sign-in" class="card">"#));
    assert!(!page.contains("data-job="));
}

#[tokio::test]
async fn the_cancel_button_cancels_its_job() {
    let night = Arc::new(Night::new());
    let script = r##"
        (await find('[data-cancel="150"]')).click();
        await find("#jobs .cancelled");
        (await find('[data-key="cancelled"]')).click()"##;
    let page = drive(night.clone(), "token=right", script).await;
    assert_eq!(night.job(JobId(150)).await.unwrap().state, JobState::Cancelled);
    assert_eq!(page.matches("data-job=").count(), 1, "the filter shows the one cancelled job");
}
