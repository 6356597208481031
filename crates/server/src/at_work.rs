//! Tells a client that its request is making progress, so that it does not give it up and begin again.
//!
//! Nothing can be sent before the head of an answer. So the client names each try, and asks after it on another connection.
//! A request counts only while it is in a step that ends by itself once it stops making progress.

use std::collections::HashSet;
use std::sync::Arc;

use axum::Extension;
use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::middleware::Next;
use axum::response::Response;
use parking_lot::Mutex;
use phantom_api::{AT_WORK_HEADER, TRY_HEADER};

/// The names of the tries that are making progress. There is at most one for each connection.
pub(crate) type Names = Arc<Mutex<HashSet<HeaderValue>>>;

/// One request. Routes find it among the request's extensions.
#[derive(Clone, Default)]
pub(crate) struct Try {
    name: Option<HeaderValue>,
    at_work: Names,
}

/// Keeps a try among those that are making progress.
pub(crate) struct AtWork(Try);

impl Try {
    /// Gives nothing if it has no name, or counts already.
    pub fn begin_work(self) -> Option<AtWork> {
        let is_new = self.at_work.lock().insert(self.name.clone()?);
        is_new.then(|| AtWork(self))
    }
}

impl Drop for AtWork {
    fn drop(&mut self) {
        if let Some(name) = &self.0.name {
            self.0.at_work.lock().remove(name);
        }
    }
}

/// Gives each request its [`Try`], and answers its question after another.
pub(crate) async fn track(State(at_work): State<Names>, mut request: Request, next: Next) -> Response {
    let name = request.headers().get(TRY_HEADER).cloned();
    let sought = request.headers().get(AT_WORK_HEADER).cloned();
    request.extensions_mut().insert(Try { name, at_work: at_work.clone() });
    let mut response = next.run(request).await;
    if let Some(name) = sought.filter(|name| at_work.lock().contains(name)) {
        response.headers_mut().insert(AT_WORK_HEADER, name);
    }
    response
}

/// For a route whose answer the nodes make. They give up on each other, and on their disks, when those fall silent.
pub(crate) async fn throughout(own: Option<Extension<Try>>, request: Request, next: Next) -> Response {
    let _at_work = own.and_then(|Extension(own)| own.begin_work());
    next.run(request).await
}

#[cfg(test)]
mod tests {
    use axum::Router;
    use axum::middleware::from_fn;
    use axum::routing::get;
    use tokio::io::{AsyncReadExt, AsyncWriteExt};
    use tokio::net::{TcpListener, TcpStream};
    use tokio::sync::Barrier;

    use super::*;

    #[tokio::test]
    async fn a_try_counts_as_at_work_only_while_its_route_is() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let steps = &*Box::leak(Box::new(Barrier::new(2)));
        let work = get(move || async move { _ = (steps.wait().await, steps.wait().await) });
        tokio::spawn(crate::serve(
            listener,
            None,
            Router::new().route("/work", work.layer(from_fn(throughout))),
            16,
        ));
        let says_at_work = async |path: &str, header: &str, name: &str| {
            let mut socket = TcpStream::connect(address).await.unwrap();
            socket
                .write_all(format!("GET {path} HTTP/1.0\r\n{header}: {name}\r\n\r\n").as_bytes())
                .await
                .unwrap();
            let mut answer = String::new();
            socket.read_to_string(&mut answer).await.unwrap();
            answer.contains(AT_WORK_HEADER)
        };
        tokio::join!(says_at_work("/work", TRY_HEADER, "own"), async {
            steps.wait().await;
            assert!(says_at_work("/readyz", AT_WORK_HEADER, "own").await);
            assert!(!says_at_work("/readyz", AT_WORK_HEADER, "lost").await);
            steps.wait().await;
        });
        assert!(!says_at_work("/readyz", AT_WORK_HEADER, "own").await);
    }
}
