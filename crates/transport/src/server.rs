//! Answering a process's port for other members.
//!
//! Each connection gets a task, which authenticates it and then hands it to whatever serves its purpose: the
//! handlers of calls, the handler of sessions, or the mesh. Until then it goes by [`Turns`], and no step is taken for a caller
//! that has hung up. A port that is behind is full of those, and would otherwise never reach one that is still there.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::BoxFuture;
use tokio::task::JoinSet;
use tokio::time::sleep;

use crate::calls::{EncodedRequest, EncodedResponse, Pacer, answer_calls};
use crate::frame::{self, invalid};
use crate::member_hosts::MemberHosts;
use crate::network::{Opening, Purpose, read_opening};
use crate::sockets::Connection;
use crate::turns::Turns;
use crate::{
    Address, ConnectionLimit, Eviction, Listener, Mesh, Ping, Place, Receiver, Request, Sender, party_at,
    session,
};

/// Accepting fails when file descriptors run out, and would fail again at once.
const ACCEPT_BACKOFF: Duration = Duration::from_millis(100);

/// Accepting so many costs about as much as one step of a handshake.
const ACCEPTS_A_STEP: usize = 4;

type Reply = BoxFuture<'static, io::Result<(Bytes, Vec<Bytes>)>>;
type Handler = Box<dyn Fn(&[u8], Vec<Bytes>) -> io::Result<Reply> + Send + Sync>;
type SessionHandler = Box<dyn Fn(Connection) -> BoxFuture<'static, ()> + Send + Sync>;

/// What a process offers on its port: handlers for requests and, on a node, the mesh.
pub struct Server {
    handlers: BTreeMap<&'static str, Handler>,
    sessions: Option<SessionHandler>,
    mesh: Option<Mesh>,
    address: Option<Address>,
}

impl Default for Server {
    fn default() -> Self {
        Self::new()
    }
}

impl Server {
    /// A server that answers only [`Ping`] so far.
    pub fn new() -> Self {
        Self { handlers: BTreeMap::new(), sessions: None, mesh: None, address: None }
            .handle(|Ping, _| async { ((), Vec::new()) })
    }

    /// Answers requests of type `R`, any number at once. A handler is dropped when its caller leaves, so a step that must
    /// not be cut short needs a task of its own.
    pub fn handle<R, F>(mut self, handler: impl Fn(R, Vec<Bytes>) -> F + Send + Sync + 'static) -> Self
    where
        R: Request,
        F: Future<Output = (R::Response, Vec<Bytes>)> + Send + 'static,
    {
        let erased: Handler = Box::new(move |request, bulk| {
            let reply = handler(frame::decode(request)?, bulk);
            Ok(reply.map(|(response, bulk)| Ok((frame::encode(&response)?.into(), bulk))).boxed())
        });
        assert!(self.handlers.insert(R::NAME, erased).is_none(), "two handlers for {}", R::NAME);
        self
    }

    /// Runs `handler` for each [session](Network::session) that is opened.
    pub fn sessions<Out, In, F>(
        self,
        handler: impl Fn(Sender<Out>, Receiver<In>) -> F + Send + Sync + 'static,
    ) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let erased: SessionHandler = Box::new(move |connection| {
            let (sender, receiver) = session::halves(connection);
            handler(sender, receiver).boxed()
        });
        Self { sessions: Some(erased), ..self }
    }

    /// Accepts other nodes' links to `mesh`.
    pub fn mesh(self, mesh: &Mesh) -> Self {
        Self { mesh: Some(mesh.clone()), ..self }
    }

    /// Refuses whoever dialled any address but this one, and so means another process.
    pub fn known_as(self, address: Address) -> Self {
        Self { address: Some(address), ..self }
    }

    /// Serves until dropped, which closes the port and every connection that came through it.
    pub async fn serve(self, listener: Listener) {
        let server = Arc::new(self);
        let patience = listener.network.silence_timeout.base;
        let strangers = ConnectionLimit::for_strangers(listener.network.max_strangers, patience);
        let members = Arc::<MemberHosts>::default();
        let mut connections = JoinSet::new();
        let (turns, grant_turns) = Turns::new();
        connections.spawn(grant_turns);
        let mut accepts_left = 0;
        loop {
            if accepts_left == 0 {
                accepts_left = turns.take().await * ACCEPTS_A_STEP;
            }
            accepts_left -= 1;
            match listener.port.accept().await {
                Ok(connection) => {
                    let has_hung_up = connection.watch_for_hang_up();
                    if has_hung_up() {
                        continue;
                    }
                    let eviction = Eviction::default();
                    let host = connection.peer;
                    let reserved = members.reserve(host);
                    let place = match reserved {
                        Some(_) => None,
                        None => Some(strangers.admit(host.map(party_at), &eviction).await),
                    };
                    let members = members.clone();
                    let server = server.clone();
                    let network = listener.network.clone();
                    let turns = turns.clone();
                    let served = async move {
                        let mut connection = tokio::select! {
                            biased;
                            opened = turns.step_through(network.answer(connection), has_hung_up) => {
                                opened.ok_or(io::ErrorKind::UnexpectedEof)??
                            }
                            () = eviction.happened() => return Err(io::Error::other("evicted before it authenticated")),
                        };
                        drop(reserved);
                        place.into_iter().for_each(Place::authenticated);
                        members.add(host);
                        // Its caller takes the handshake for ended, so it must not be evicted any more.
                        let opening = read_opening(&mut connection).await?;
                        server.serve_connection(connection, opening, network.inward_pings).await
                    };
                    connections.spawn(served.map(|ended| {
                        if let Err(error) = ended {
                            tracing::debug!(%error, "dropped a connection");
                        }
                    }));
                }
                Err(error) => {
                    tracing::warn!(%error, "cannot accept a connection");
                    sleep(ACCEPT_BACKOFF).await;
                }
            }
            while connections.try_join_next().is_some() {}
        }
    }

    async fn serve_connection(
        self: Arc<Self>,
        connection: Connection,
        (purpose, dialled): Opening,
        pacer: Pacer,
    ) -> io::Result<()> {
        let other = self.address.as_ref().filter(|&own| *own != dialled);
        let refusal = other.map(|own| format!("the address {dialled} leads to another node, {own}"));
        match purpose {
            Purpose::Calls { silence_timeout } => {
                let answer = move |request, bulk| {
                    let server = self.clone();
                    let refusal = refusal.clone();
                    async move { server.reply(refusal, request, bulk).await }
                };
                return Err(answer_calls(connection, silence_timeout, pacer, answer).await);
            }
            _ if refusal.is_some() => return Err(invalid(refusal.unwrap_or_default())),
            Purpose::Session => {
                let handler =
                    self.sessions.as_ref().ok_or_else(|| invalid("this process has no sessions"))?;
                handler(connection).await;
            }
            Purpose::Mesh { epoch, caller } => {
                let mesh = self.mesh.as_ref().ok_or_else(|| invalid("this process is not a node"))?;
                mesh.accept(epoch, caller, connection).await;
            }
        }
        Ok(())
    }

    /// If there is a `refusal`, it is the answer to every call.
    async fn reply(
        &self,
        refusal: Option<String>,
        (name, request): EncodedRequest,
        bulk: Vec<Bytes>,
    ) -> (EncodedResponse, Vec<Bytes>) {
        if let Some(reason) = refusal {
            return (Err(reason), Vec::new());
        }
        let reply = async {
            self.handlers.get(&*name).ok_or_else(|| invalid("no such request here"))?(&request, bulk)?.await
        };
        match reply.await {
            Ok((response, bulk)) => (Ok(response), bulk),
            Err(error) => (Err(format!("{name}: {error}")), Vec::new()),
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use futures::future::{join_all, try_join_all};
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt};
    use tokio::task::{unconstrained, yield_now};
    use tokio::time::{Instant, advance};

    use super::*;
    use crate::pipes::Pipes;
    use crate::sockets::{BACKLOG, Sockets, Tcp};
    use crate::{Client, Network, Secret};

    const TIMEOUT: Duration = Duration::from_secs(3);

    /// Sockets that a stranger can use too, and on which everything that a caller reads is late.
    #[derive(Clone, Default)]
    struct Shared {
        pipes: Arc<Pipes>,
        delay: Duration,
        dials: Arc<AtomicUsize>,
    }

    impl Sockets for Shared {
        fn connect<'a>(&'a self, address: &'a Address) -> BoxFuture<'a, io::Result<Connection>> {
            Box::pin(async {
                self.dials.fetch_add(1, Relaxed);
                let Connection { mut reader, writer, .. } = self.pipes.connect(address).await?;
                let (late, mut feed) = tokio::io::duplex(1 << 16);
                let delay = self.delay;
                tokio::spawn(async move {
                    while let Ok(bytes @ [_, ..]) = reader.fill_buf().await {
                        let len = bytes.len();
                        sleep(delay).await;
                        feed.write_all(bytes).await.unwrap();
                        reader.consume(len);
                    }
                });
                Ok(Connection::new((late, writer)))
            })
        }

        fn bind<'a>(
            &'a self,
            address: &'a Address,
        ) -> BoxFuture<'a, io::Result<(Box<dyn crate::Port>, u16)>> {
            self.pipes.bind(address)
        }
    }

    async fn serve(sockets: &Shared) -> (Client, Address) {
        let network = Network::over(sockets.clone(), Secret::new("secret"));
        let network = network.with_silence_timeout(TIMEOUT).with_max_strangers(64);
        let listener = network.listen(&Address::new("host", 0)).await.unwrap();
        let address = Address::new("host", listener.port());
        tokio::spawn(Server::new().serve(listener));
        (Client::new(network), address)
    }

    #[tokio::test(start_paused = true)]
    async fn a_member_is_answered_in_time_behind_a_full_backlog_of_idle_strangers() {
        let sockets = Shared::default();
        let (client, address) = serve(&sockets).await;
        let strangers = join_all((0..BACKLOG).map(|_| sockets.pipes.connect(&address)));
        let member = async {
            sleep(Duration::from_millis(1)).await;
            client.call(&address, &Ping).await
        };
        tokio::join!(strangers, member).1.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn other_tasks_run_between_the_handshakes_of_strangers_who_all_speak_at_once() {
        const STRANGERS: usize = 60;
        let sockets = Shared::default();
        let (_client, address) = serve(&sockets).await;
        let mut strangers =
            try_join_all((0..STRANGERS).map(|_| sockets.pipes.connect(&address))).await.unwrap();
        sleep(Duration::from_millis(1)).await;
        for stranger in &mut strangers {
            stranger.writer.write_all(&[b"phantom".as_slice(), &[0; 17]].concat()).await.unwrap();
        }
        while !strangers.is_empty() {
            let waiting = strangers.len();
            yield_now().await;
            strangers
                .retain_mut(|stranger| unconstrained(stranger.reader.fill_buf()).now_or_never().is_none());
            assert!(waiting - strangers.len() <= 2, "{} were answered in a row", waiting - strangers.len());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_thread_that_is_busy_answers_many_members_who_all_call_at_once() {
        const MEMBERS: usize = 500;
        let sockets = Shared::default();
        let (_client, address) = serve(&sockets).await;
        tokio::spawn(async {
            loop {
                advance(Duration::from_millis(10)).await;
            }
        });
        let call = |_| {
            let network = Network::over(sockets.clone(), Secret::new("secret")).with_silence_timeout(TIMEOUT);
            let address = address.clone();
            async move { Client::new(network).call(&address, &Ping).await }
        };
        let answers = JoinSet::from_iter((0..MEMBERS).map(call)).join_all().await;
        assert_eq!(answers.iter().flatten().count(), MEMBERS);
    }

    #[tokio::test]
    async fn a_members_host_keeps_a_handshake_that_strangers_would_evict() {
        let network = Network::tcp(Secret::new("secret")).with_max_strangers(1);
        let listener =
            network.clone().with_silence_timeout(Duration::ZERO).listen(&"127.0.0.1:0".into()).await.unwrap();
        let address = Address::new("127.0.0.1", listener.port());
        tokio::spawn(Server::new().serve(listener));
        // It has no sessions, and so hangs up once it knows who has called.
        network.session::<(), ()>(&address).await.unwrap().1.receive().await.unwrap_err();

        let mut slow = Tcp.connect(&address).await.unwrap();
        let mut strangers = try_join_all((0..20).map(|_| Tcp.connect(&address))).await.unwrap();
        _ = futures::future::select_all(strangers.iter_mut().map(|it| it.reader.fill_buf().boxed())).await;
        Secret::new("secret").call(&mut slow, None).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_handshake_that_is_evicted_is_begun_again() {
        let (client, address) = serve(&Shared { delay: TIMEOUT / 2, ..Shared::default() }).await;
        try_join_all((0..70).map(|_| client.call(&address, &Ping))).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_handshake_may_outlast_the_timeout_if_the_peer_is_never_silent_for_so_long() {
        let (client, address) = serve(&Shared { delay: TIMEOUT * 2 / 3, ..Shared::default() }).await;
        let began = Instant::now();
        client.call(&address, &Ping).await.unwrap();
        assert!(began.elapsed() >= 2 * TIMEOUT);
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_overlap_share_a_connection() {
        let sockets = Shared { delay: TIMEOUT / 10, ..Shared::default() };
        let (client, address) = serve(&sockets).await;
        try_join_all((0..16).map(|_| client.call(&address, &Ping))).await.unwrap();
        let dials = sockets.dials.load(Relaxed);
        assert!(dials <= 2, "each call has dialled: {dials} connections for 16");
    }

    /// Whether a member is answered by a thread whose rounds take 100 ms, behind so many callers who have hung up.
    async fn is_answered_behind(gone: usize) -> bool {
        let sockets = Shared::default();
        let (client, address) = serve(&sockets).await;
        let mut tasks = JoinSet::new();
        for _ in 0..gone {
            let (pipes, address) = (sockets.pipes.clone(), address.clone());
            tasks.spawn(async move { drop(pipes.connect(&address).await) });
        }
        tasks.spawn(async {
            loop {
                advance(Duration::from_millis(100)).await;
            }
        });
        yield_now().await;
        client.call(&address, &Ping).await.is_ok()
    }

    #[tokio::test(start_paused = true)]
    async fn a_busy_thread_answers_a_member_behind_callers_who_have_gone() {
        assert!(is_answered_behind(0).await);
        assert!(is_answered_behind(200).await, "the member is not answered");
    }

    #[cfg(target_os = "linux")]
    #[tokio::test]
    async fn no_handshake_is_begun_for_a_caller_that_has_gone() {
        const GONE: u64 = 100;
        const GREETING: &[u8; 24] = b"phantom.................";
        let network = Network::tcp(Secret::new("secret"));
        let listener = network.listen(&"127.0.0.1:0".into()).await.unwrap();
        let address = Address::new("127.0.0.1", listener.port());
        for _ in 0..GONE {
            Tcp.connect(&address).await.unwrap().writer.write_all(GREETING).await.unwrap();
        }
        tokio::spawn(Server::new().serve(listener));
        let mut member = Tcp.connect(&address).await.unwrap();
        Secret::new("secret").call(&mut member, None).await.unwrap();
        // The kernel may still be delivering the last few hang-ups.
        let greeted = network.traffic().sent() / GREETING.len() as u64;
        assert!(greeted < GONE / 4, "{greeted} callers were greeted");
    }
}
