//! The dashboard's files, built into the binary. They hold no data, so they need no token.

use axum::Router;
use axum::http::header::{CACHE_CONTROL, CONTENT_SECURITY_POLICY, CONTENT_TYPE};
use axum::routing::get;

const SCRIPT: &str = "text/javascript; charset=utf-8";

const FILES: [(&str, &str, &str); 9] = [
    ("/", "text/html; charset=utf-8", include_str!("../dashboard/index.html")),
    ("/style.css", "text/css; charset=utf-8", include_str!("../dashboard/style.css")),
    ("/logo.svg", "image/svg+xml", include_str!("../dashboard/logo.svg")),
    ("/main.js", SCRIPT, include_str!("../dashboard/main.js")),
    ("/view.js", SCRIPT, include_str!("../dashboard/view.js")),
    ("/night.js", SCRIPT, include_str!("../dashboard/night.js")),
    ("/batch.js", SCRIPT, include_str!("../dashboard/batch.js")),
    ("/job.js", SCRIPT, include_str!("../dashboard/job.js")),
    ("/cluster.js", SCRIPT, include_str!("../dashboard/cluster.js")),
];

/// The page holds a token, so it runs only its own scripts and talks only to its own server.
const POLICY: &str = "default-src 'self'; frame-ancestors 'none'; form-action 'none'";

pub(crate) fn routes<S: Clone + Send + Sync + 'static>() -> Router<S> {
    FILES.into_iter().fold(Router::new(), |router, (path, kind, text)| {
        let headers = [(CONTENT_TYPE, kind), (CONTENT_SECURITY_POLICY, POLICY), (CACHE_CONTROL, "no-cache")];
        router.route(path, get((headers, text)))
    })
}
