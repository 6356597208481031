//! Serves routes on a socket, over TLS or not, with a bound on what connections can cost.
//!
//! A new connection counts among the *strangers* until a request on it shows a valid token or a signed name.
//! The route then calls [`Connection::belongs_to`], and from there on it counts among its user's. Strangers have
//! a [`ConnectionLimit`] and users their [`Places`], so a flood of strangers never closes a user's connection.

use std::net::IpAddr;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::task::{Context, Poll};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, Bytes, HttpBody};
use axum::http::HeaderValue;
use axum::middleware::from_fn_with_state;
use futures::TryFutureExt;
use hyper::body::{Frame, SizeHint};
use hyper::server::conn::http1;
use hyper::service::{Service, service_fn};
use hyper_util::rt::{TokioIo, TokioTimer};
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use phantom_api::CROWDED_HEADER;
use phantom_transport::{ConnectionLimit, Eviction, party_at};
use tokio::io::{AsyncRead, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;
use tokio_rustls::rustls::ServerConfig;

use crate::at_work;
use crate::paced::Paced;
use crate::places::{Place, Places};

/// How long a connection may stay open without asking for anything.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The most bytes in a request's line and headers, and so in a connection's read buffer.
const MAX_HEAD_BYTES: usize = 16 << 10;

/// For how long a client is taken to wait for its connection to be accepted.
const CLIENT_PATIENCE: Duration = Duration::from_secs(8);

/// How long a client that has been refused may go on sending.
const LINGER: Duration = Duration::from_secs(5);

/// Accepting fails when descriptors run out, and would fail again at once.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

/// Answers requests until it is dropped. At most `max_strangers` connections have not authenticated, and at
/// most twice as many have. Each takes a descriptor and up to about 100 KiB.
pub async fn serve(
    listener: TcpListener,
    tls: Option<Arc<ServerConfig>>,
    routes: Router,
    max_strangers: usize,
) {
    let routes = routes.layer(from_fn_with_state(at_work::Names::default(), at_work::track));
    let strangers = ConnectionLimit::for_strangers(max_strangers, CLIENT_PATIENCE);
    let users = Places::new(2 * max_strangers);
    loop {
        let (socket, peer) = match listener.accept().await {
            Ok(accepted) => accepted,
            Err(error) => {
                tracing::warn!(%error, "cannot accept a client");
                sleep(ACCEPT_BACKOFF).await;
                continue;
            }
        };
        let eviction = Eviction::default();
        let host = party_at(peer.ip());
        let place = strangers.admit((host, Stage::Silent), &eviction).await;
        let standing = Arc::new(Mutex::new(Standing::Stranger(place)));
        let connection =
            Connection { host, standing, eviction, users: users.clone(), has_answered: Arc::default() };
        tokio::spawn(connection.run(socket, tls.clone(), routes.clone()));
    }
}

/// As [`serve`], on a thread of its own that lasts as long as the process. However many requests come, none then stands in
/// line before a task of the caller's runtime.
pub fn serve_apart(
    listener: TcpListener,
    tls: Option<Arc<ServerConfig>>,
    routes: Router,
    max_strangers: usize,
) -> std::io::Result<()> {
    let listener = listener.into_std()?;
    let (started, outcome) = std::sync::mpsc::channel();
    std::thread::Builder::new().name("http".into()).spawn(move || {
        let run = || {
            tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
                let listener = TcpListener::from_std(listener)?;
                let _ = started.send(Ok(()));
                serve(listener, tls, routes, max_strangers).await;
                Ok(())
            })
        };
        let _ = started.send(run());
    })?;
    outcome.recv().expect("the thread tells whether it has started")
}

/// The connection that a request came on. Routes find it among the request's extensions.
#[derive(Clone)]
pub(crate) struct Connection {
    host: IpAddr,
    standing: Arc<Mutex<Standing>>,
    eviction: Eviction,
    users: Arc<Places>,
    /// Whether the last of an answer has been handed over to be written, and may not have left yet.
    has_answered: Arc<AtomicBool>,
}

/// The limit that a connection counts against.
enum Standing {
    Stranger(phantom_transport::Place<(IpAddr, Stage)>),
    User(Place),
    Closed,
}

/// How far a stranger has come. Behind a proxy all have one address, and a flood then closes only those that have come as far as it.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Silent,
    Spoken,
    Encrypted,
    /// It has proved whose it is, and waits for a place.
    Known,
}

/// The body of an answer, which tells its connection when all of it has been taken.
struct Answer(Body, Arc<AtomicBool>);

impl HttpBody for Answer {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        Pin::new(&mut self.0).poll_frame(cx)
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

impl Drop for Answer {
    fn drop(&mut self) {
        self.1.store(true, Relaxed);
    }
}

impl Connection {
    /// Notes that a request has proved to be this user's, and waits for a place. The connection stays that of its first user.
    pub async fn belongs_to(&self, user: &str) {
        match &*self.standing.lock() {
            Standing::Stranger(place) => place.note_honest(),
            Standing::User(_) | Standing::Closed => return,
        }
        self.reach(Stage::Known);
        let place = self.users.admit(user, &self.eviction).await;
        if let standing @ Standing::Stranger(_) = &mut *self.standing.lock() {
            *standing = Standing::User(place);
        }
    }

    fn reach(&self, stage: Stage) {
        if let Standing::Stranger(place) = &mut *self.standing.lock() {
            place.move_to((self.host, stage));
        }
    }

    fn set_busy(&self, is_busy: bool) {
        self.has_answered.store(false, Relaxed);
        if let Standing::User(place) = &mut *self.standing.lock() {
            place.set_busy(is_busy);
        }
    }

    fn note_flush(&self) {
        if self.has_answered.load(Relaxed) {
            self.set_busy(false);
        }
    }

    async fn run(self, socket: TcpStream, tls: Option<Arc<ServerConfig>>, routes: Router) {
        // Without it, answers are only slower.
        let _ = socket.set_nodelay(true);
        let answer = Box::pin(async {
            let mut socket = socket;
            let Ok(Ok(1)) = timeout(IDLE_TIMEOUT, socket.peek(&mut [0])).await else { return };
            self.reach(Stage::Spoken);
            let own = self.clone();
            let stream = Paced::new(&mut socket, move || own.note_flush());
            match tls {
                None => self.answer(stream, routes).await,
                Some(tls) => {
                    if let Ok(Ok(stream)) = timeout(IDLE_TIMEOUT, TlsAcceptor::from(tls).accept(stream)).await
                    {
                        self.reach(Stage::Encrypted);
                        self.answer(stream, routes).await;
                    }
                }
            }
            let _ = timeout(LINGER, discard_input(&mut socket)).await;
        });
        tokio::select! { biased; () = self.eviction.happened() => {}, () = answer => {} }
        *self.standing.lock() = Standing::Closed;
    }

    async fn answer(&self, stream: impl AsyncRead + AsyncWrite + Unpin + Send, routes: Router) {
        let routes = TowerToHyperService::new(routes);
        let service = service_fn(|mut request: hyper::Request<_>| {
            request.extensions_mut().insert(self.clone());
            self.set_busy(true);
            routes.call(request).map_ok(|mut response: axum::response::Response| {
                if self.users.is_crowded() {
                    response.headers_mut().insert(CROWDED_HEADER, HeaderValue::from_static("1"));
                }
                response.map(|body| Answer(body, self.has_answered.clone()))
            })
        });
        let served = http1::Builder::new()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_buf_size(MAX_HEAD_BYTES)
            // Otherwise a body is copied into the connection's buffer, where no budget counts it.
            .writev(true)
            .serve_connection(TokioIo::new(stream), service);
        if let Err(error) = served.await {
            tracing::debug!(%error, "a client's connection broke");
        }
    }
}

/// Ends our side of a connection, and reads the client's to its end.
///
/// Closing a socket with unread input resets it. A client that was refused in the middle of a long request would
/// then see a broken connection, and never the refusal.
async fn discard_input(socket: &mut TcpStream) -> std::io::Result<u64> {
    socket.shutdown().await?;
    tokio::io::copy(socket, &mut tokio::io::sink()).await
}

#[cfg(test)]
mod tests {
    use axum::Extension;
    use axum::routing::get;
    use tokio::io::AsyncReadExt;
    use tokio::sync::{Semaphore, mpsc};

    use super::*;

    #[tokio::test]
    async fn a_user_who_finds_the_port_full_costs_no_other_an_answer() {
        const PLACES: usize = 2;
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let may_answer = &*Box::leak(Box::new(Semaphore::new(0)));
        let (arrived, mut arrivals) = mpsc::unbounded_channel();
        let download = move |Extension(connection): Extension<Connection>, user: axum::http::Uri| async move {
            let mut admitted = std::pin::pin!(connection.belongs_to(user.path()));
            // The test goes on once a place has been asked for, which the last user may have to wait for.
            let is_admitted = futures::poll!(&mut admitted).is_ready();
            arrived.send(()).unwrap();
            if !is_admitted {
                admitted.await;
            }
            drop(may_answer.acquire().await);
        };
        tokio::spawn(serve(listener, None, Router::new().route("/{user}", get(download)), PLACES / 2));
        let mut sockets = Vec::new();
        for user in 0..=PLACES {
            let mut socket = TcpStream::connect(address).await.unwrap();
            let request = format!("GET /{user} HTTP/1.1\r\nHost: node\r\nConnection: close\r\n\r\n");
            socket.write_all(request.as_bytes()).await.unwrap();
            arrivals.recv().await.unwrap();
            sockets.push(socket);
        }
        may_answer.add_permits(1);
        for mut socket in sockets {
            let mut answer = String::new();
            let _ = socket.read_to_string(&mut answer).await;
            assert!(answer.starts_with("HTTP/1.1 200"), "an answer is cut off: {answer:?}");
        }
    }

    async fn serve_users(max_strangers: usize) -> std::net::SocketAddr {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        let route = |Extension(connection): Extension<Connection>, user: axum::http::Uri| async move {
            connection.belongs_to(user.path()).await;
            "the end"
        };
        tokio::spawn(serve(listener, None, Router::new().route("/{user}", get(route)), max_strangers));
        address
    }

    /// Sends the rest of a request, and reads the answer.
    async fn ask(socket: &mut TcpStream, rest: &str) -> String {
        socket.write_all(format!("{rest} HTTP/1.1\r\nHost: node\r\n\r\n").as_bytes()).await.unwrap();
        let mut answer = Vec::new();
        while !answer.ends_with(b"the end") {
            assert!(socket.read_buf(&mut answer).await.is_ok_and(|len| len > 0), "it has been closed");
        }
        String::from_utf8(answer).unwrap()
    }

    #[tokio::test]
    async fn a_connection_whose_answer_has_left_gives_way_and_the_newcomer_hears_of_the_crowd() {
        let address = serve_users(1).await;
        let mut sockets = Vec::new();
        for user in 0..3 {
            let mut socket = TcpStream::connect(address).await.unwrap();
            assert_eq!(ask(&mut socket, &format!("GET /{user}")).await.contains(CROWDED_HEADER), user == 2);
            sockets.push(socket);
        }
        assert_eq!(sockets[0].read(&mut [0]).await.unwrap(), 0);
        ask(&mut sockets[1], "GET /1").await;
    }

    #[tokio::test]
    async fn a_silent_flood_from_a_users_own_address_does_not_close_her_slow_request() {
        let address = serve_users(4).await;
        let mut slow = TcpStream::connect(address).await.unwrap();
        slow.write_all(b"GET ").await.unwrap();
        let mut flood = Vec::new();
        for _ in 0..20 {
            flood.push(TcpStream::connect(address).await.unwrap());
        }
        assert_eq!(flood[10].read(&mut [0]).await.unwrap(), 0);
        ask(&mut slow, "/ann").await;
    }
}
