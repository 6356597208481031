//! Opening connections that are known to lead to a member of the cluster.
//!
//! Both ends go through the same steps: a socket, TLS if it is configured, the proof of the cluster's secret, and
//! one frame in which the caller states the connection's [`Purpose`] and the address that it dialled. The secret shows
//! only that the other end is some member. A stale host name can lead to another, which must not answer in its place.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::runtime::Handle;
use tokio::time::{Instant, sleep, timeout};

use crate::calls::Pacer;
use crate::pipes::Pipes;
use crate::silence::{Arbiter, Arrivals, Patience, SilenceTimeout, await_reply};
use crate::sockets::{Connection, Port, Sockets, Tcp};
use crate::{Address, Epoch, Receiver, Secret, Sender, Tls, Traffic, frame, session};

const DEFAULT_SILENCE_TIMEOUT: Duration = Duration::from_secs(30);

const DEFAULT_MAX_STRANGERS: usize = 1024;

/// How long a caller may take to authenticate, if it is not evicted sooner.
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(120);

/// A crowded port evicts a handshake that is slow, which says nothing against either end. It is begun so many times in all.
const HANDSHAKES: usize = 4;

const MAX_PURPOSE_BYTES: usize = 1024;

/// The first frame of a connection: its purpose, and the address that was dialled.
pub(crate) type Opening = (Purpose, Address);

/// What a connection is for.
#[derive(Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// The caller gives its timeout, so that the server can show life often enough.
    Calls {
        silence_timeout: Duration,
    },
    Session,
    /// A link lives for one epoch, so its frames need not say which they belong to.
    Mesh {
        epoch: Epoch,
        caller: Address,
    },
}

/// A process's way to the rest of its cluster. Cheap to clone.
#[derive(Clone)]
pub struct Network {
    pub(crate) sockets: Arc<dyn Sockets>,
    /// Absent only where no other process can connect.
    secret: Option<Arc<Secret>>,
    tls: Option<Tls>,
    traffic: Arc<Traffic>,
    pub(crate) silence_timeout: SilenceTimeout,
    pub(crate) patience: Patience,
    /// The peers to which a link of the mesh has been dialled since any dial last got through.
    pub(crate) unreached: Arc<Mutex<BTreeSet<Address>>>,
    pub(crate) outward_pings: Pacer,
    pub(crate) inward_pings: Pacer,
    pub(crate) max_strangers: usize,
    pub(crate) link_threads: Arc<[Handle]>,
}

impl Network {
    /// The operating system's network.
    pub fn tcp(secret: Secret) -> Self {
        Self::over(Tcp, secret)
    }

    /// A network of other sockets, such as a simulation's.
    pub fn over(sockets: impl Sockets + 'static, secret: Secret) -> Self {
        Self { sockets: Arc::new(sockets), secret: Some(Arc::new(secret)), ..Self::in_process() }
    }

    /// A network of pipes within this process. It calls neither the kernel nor code in C, so Miri can run it.
    pub fn in_process() -> Self {
        Self {
            sockets: Arc::new(Pipes::default()),
            secret: None,
            tls: None,
            traffic: Arc::default(),
            silence_timeout: SilenceTimeout::new(DEFAULT_SILENCE_TIMEOUT),
            patience: Patience::default(),
            unreached: Arc::default(),
            outward_pings: Pacer::default(),
            inward_pings: Pacer::default(),
            max_strangers: DEFAULT_MAX_STRANGERS,
            link_threads: Arc::default(),
        }
    }

    /// Requires mutual TLS of every connection, in and out.
    pub fn with_tls(self, tls: Tls) -> Self {
        Self { tls: Some(tls), ..self }
    }

    /// Deals the links of a [`Mesh`](crate::Mesh) to these runtimes, each of one thread, in place of the mesh's own.
    pub fn with_link_threads(self, runtimes: Vec<Handle>) -> Self {
        Self { link_threads: runtimes.into(), ..self }
    }

    /// Sets how many incoming connections may be in their handshakes at once: 1,024 by default. Each takes a
    /// descriptor and up to about 100 KiB. [`ConnectionLimit`](crate::ConnectionLimit) says what happens to more.
    pub fn with_max_strangers(self, max_strangers: usize) -> Self {
        Self { max_strangers, ..self }
    }

    /// Sets how long a peer may be silent before a handshake, a call or an exchange fails: 30 s by default.
    /// A peer that is merely busy is not silent, because the thread that serves its sockets answers for it.
    pub fn with_silence_timeout(self, silence_timeout: Duration) -> Self {
        Self { silence_timeout: SilenceTimeout::new(silence_timeout), ..self }
    }

    /// Sets who is asked before an exchange or a patient call fails for a silence, in all clones at once.
    pub fn set_arbiter(&self, arbiter: Option<Arbiter>) {
        self.patience.set(arbiter);
    }

    /// Makes the timeout this many times as long as it was set to, in waits that have begun as well.
    pub fn stretch_silence_timeout(&self, times: u32) {
        self.silence_timeout.stretch(times);
    }

    /// How long a peer may be silent at present.
    pub fn silence_timeout(&self) -> Duration {
        self.silence_timeout.at_present()
    }

    /// The bytes on all of its connections, and on those of its clones.
    pub fn traffic(&self) -> &Traffic {
        &self.traffic
    }

    /// Opens a session with a server that [accepts them](crate::Server::sessions).
    pub async fn session<Out, In>(&self, address: &Address) -> io::Result<(Sender<Out>, Receiver<In>)> {
        self.call(address, &Purpose::Session, Arrivals::default()).await.map(session::halves)
    }

    /// Binds `address`; port 0 picks a free one. Nothing is answered until a [`Server`](crate::Server) serves.
    pub async fn listen(&self, address: &Address) -> io::Result<Listener> {
        let (port, number) = self.sockets.bind(address).await?;
        Ok(Listener { number, port, network: self.clone() })
    }

    /// Opens a connection, as its caller. The `arrivals` count its reads, from the handshake on.
    pub(crate) async fn call(
        &self,
        address: &Address,
        purpose: &Purpose,
        arrivals: Arrivals,
    ) -> io::Result<Connection> {
        for _ in 1..HANDSHAKES {
            let began = Instant::now();
            match self.dial(address, purpose, arrivals.clone()).await {
                Err(error) if was_cut_short(&error) && began.elapsed() >= self.silence_timeout.base / 8 => {
                    // The others end theirs meanwhile, or this one would evict them in turn.
                    sleep(began.elapsed().min(self.silence_timeout.base / 4)).await;
                }
                outcome => return outcome,
            }
        }
        self.dial(address, purpose, arrivals).await
    }

    async fn dial(&self, address: &Address, purpose: &Purpose, arrivals: Arrivals) -> io::Result<Connection> {
        let is_link = matches!(purpose, Purpose::Mesh { .. });
        if is_link {
            self.unreached.lock().insert(address.clone());
        }
        // A link has no timeout of its own, because each channel that waits for it has a failure detector.
        let timeout = (!is_link).then_some(&self.silence_timeout);
        // Boxed so that a connection's long-lived task does not keep the room that a handshake needs.
        let open = Box::pin(async {
            // Each round trip has the whole timeout, or a peer that is slow would fail sooner than one that is silent.
            let mut connection =
                self.traffic.count(await_reply(timeout, self.sockets.connect(address)).await?, arrivals);
            if let Some(tls) = &self.tls {
                connection = await_reply(timeout, tls.call(connection)).await?;
            }
            if let Some(secret) = &self.secret {
                secret.call(&mut connection, timeout).await?;
            }
            frame::write(&mut connection.writer, &frame::encode(&(purpose, address))?).await?;
            connection.writer.flush().await?;
            self.unreached.lock().remove(address);
            Ok(connection)
        });
        open.await
    }

    /// Authenticates a connection that was accepted.
    pub(crate) async fn answer(&self, connection: Connection) -> io::Result<Connection> {
        let mut connection = self.traffic.count(connection, Arrivals::default());
        let open = Box::pin(async {
            if let Some(tls) = &self.tls {
                connection = tls.answer(connection).await?;
            }
            if let Some(secret) = &self.secret {
                secret.answer(&mut connection).await?;
            }
            Ok(connection)
        });
        timeout(HANDSHAKE_TIMEOUT, open).await?
    }
}

/// Learns the purpose of a connection that has authenticated.
pub(crate) async fn read_opening(connection: &mut Connection) -> io::Result<Opening> {
    frame::decode(&timeout(HANDSHAKE_TIMEOUT, frame::read(&mut connection.reader, MAX_PURPOSE_BYTES)).await??)
}

fn was_cut_short(error: &io::Error) -> bool {
    use io::ErrorKind::{BrokenPipe, ConnectionReset, PermissionDenied, UnexpectedEof};
    // In its last step, an eviction looks like the refusal of a wrong secret.
    matches!(error.kind(), BrokenPipe | ConnectionReset | PermissionDenied | UnexpectedEof)
}

/// A bound port.
pub struct Listener {
    pub(crate) port: Box<dyn Port>,
    pub(crate) network: Network,
    number: u16,
}

impl Listener {
    /// The port's number.
    pub fn port(&self) -> u16 {
        self.number
    }
}
