//! The dashboard's files, built into the binary. They hold no data, so they need no token.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

/// The path and the text of each of these files.
macro_rules! files {
    ($($name:literal),*) => {
        &[$((concat!("/", $name), include_str!(concat!("../dashboard/", $name)))),*]
    };
}

/// By their type.
const FILES: [(&str, &[(&str, &str)]); 4] = [
    ("text/html; charset=utf-8", &[("/", include_str!("../dashboard/index.html"))]),
    ("text/css; charset=utf-8", files!["style.css"]),
    ("image/svg+xml", files!["logo.svg"]),
    (
        "text/javascript; charset=utf-8",
        files![
            "accounts.js",
            "api.js",
            "batches.js",
            "format.js",
            "main.js",
            "pages/account.js",
            "pages/batch.js",
            "pages/cluster.js",
            "pages/compare.js",
            "pages/job.js",
            "pages/nights.js",
            "pages/overview.js",
            "pages/snapshots.js",
            "parts/cells.js",
            "parts/flow.js",
            "parts/health.js",
            "parts/jobs.js",
            "parts/loads.js",
            "parts/pass.js",
            "parts/payments.js",
            "parts/picture.js",
            "parts/progress.js",
            "parts/result.js",
            "parts/scores.js",
            "parts/timeline.js",
            "parts/trace.js",
            "session.js",
            "view.js"
        ],
    ),
];

/// The page holds a token, so it runs only its own scripts and talks only to its own server.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; form-action 'none'";

pub(crate) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    let files = FILES.into_iter().flat_map(|(kind, files)| files.iter().map(move |&file| (kind, file)));
    files.fold(Router::new(), |router, (kind, (path, text))| {
        let headers = [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
        router.route(path, get((headers, text)))
    })
}
