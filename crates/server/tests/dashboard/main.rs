//! The dashboard, in headless Chromium.

mod night;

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

/// Acts as a viewer would, once the queue has been drawn.
const VIEWER: &str = r##"<script type="module">
  window.confirm = () => true;
  const find = async (selector) => {
    while (!document.querySelector(selector)) await new Promise((wake) => setTimeout(wake, 50));
    return document.querySelector(selector);
  };
  (await find('[data-cancel="150"]')).click();
  await find("#jobs .cancelled");
  (await find('[data-state="cancelled"]')).click();
</script>"##;

/// The page at `path` once it has settled.
async fn open(night: Arc<Night>, path: &str) -> String {
    let server = Server {
        service: night,
        operator_token: "right".into(),
        signer: Signer::new(b""),
        roots: Roots::default(),
        export_roots: Roots::default(),
        delegates: Delegates::new(Client::new(Network::in_process()), Workers::inline(), Vec::new).into(),
        limits: Default::default(),
    };
    let page_with = |script: &str| {
        get(([(CONTENT_TYPE, "text/html")], [include_str!("../../dashboard/index.html"), script].concat()))
    };
    let stopped_clock = format!("<script>Date.now = () => {};</script>", night::NOW);
    let routes =
        server.routes().route("/driven", page_with(VIEWER)).route("/frozen", page_with(&stopped_clock));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}{path}", listener.local_addr().unwrap());
    tokio::spawn(serve(listener, None, routes, 64));

    let profile = tempfile::tempdir().unwrap();
    let mut chromium = Command::new("chromium");
    chromium.args([
        "--headless",
        "--no-sandbox",
        "--disable-gpu",
        "--virtual-time-budget=5000",
        "--dump-dom",
    ]);
    if let Ok(file) = std::env::var("DASHBOARD_SCREENSHOT") {
        chromium.arg("--window-size=1500,1300").arg(format!("--screenshot={file}"));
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
    let page = open(Arc::new(Night::new()), "/#token=right").await;
    assert!(page.contains("<main>"), "{page}");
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
    let page = open(Arc::new(Night::new()), "/frozen#token=right").await;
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
    let page = open(Arc::new(Night::new()), "/#token=right").await;
    assert!(page.contains(&night::EXTREME_IDS.map(|id| id.to_string()).join(", ")));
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
    let page = open(night.clone(), "/driven#token=right").await;
    assert_eq!(night.job(JobId(150)).await.unwrap().state, JobState::Cancelled);
    assert_eq!(page.matches("data-job=").count(), 1, "the filter shows the one cancelled job");
}
