//! Opening connections that are known to lead to a member of the cluster.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::io::AsyncWriteExt;
use tokio::time::timeout;

use crate::patient::Patience;
use crate::sockets::{Connection, Port, Sockets, Tcp};
use crate::{Address, Epoch, Receiver, Secret, Sender, Tls, frame, session};

const DEFAULT_PATIENCE: Duration = Duration::from_secs(30);

const DEFAULT_MAX_STRANGERS: usize = 1024;

/// How long a stranger may keep a connection open.
const ANSWER_LIMIT: Duration = Duration::from_secs(120);

const PURPOSE_LIMIT: usize = 1024;

/// The first frame of a connection.
#[derive(Serialize, Deserialize)]
pub(crate) enum Purpose {
    /// The caller says how long it will bear silence, so that the server can speak up in time.
    Calls {
        patience: Duration,
    },
    Session,
    /// A link lives for one epoch, which stamps everything that it carries.
    Mesh {
        epoch: Epoch,
        caller: Address,
    },
}

/// A process's way to the rest of its cluster. Cheap to clone.
#[derive(Clone)]
pub struct Network {
    sockets: Arc<dyn Sockets>,
    secret: Arc<Secret>,
    tls: Option<Tls>,
    pub(crate) patience: Patience,
    pub(crate) max_strangers: usize,
}

impl Network {
    /// The operating system's network.
    pub fn tcp(secret: Secret) -> Self {
        Self::over(Tcp, secret)
    }

    /// A network of other sockets, such as a simulation's.
    pub fn over(sockets: impl Sockets + 'static, secret: Secret) -> Self {
        Self {
            sockets: Arc::new(sockets),
            secret: Arc::new(secret),
            tls: None,
            patience: Patience::new(DEFAULT_PATIENCE),
            max_strangers: DEFAULT_MAX_STRANGERS,
        }
    }

    /// Requires mutual TLS of every connection, in and out.
    pub fn with_tls(self, tls: Tls) -> Self {
        Self { tls: Some(tls), ..self }
    }

    /// Sets how many incoming connections may be in their handshakes at once: 1,024 by default. Each takes a
    /// descriptor and up to about 100 KiB. [`ConnectionLimit`](crate::ConnectionLimit) says what happens to more.
    pub fn with_max_strangers(self, max_strangers: usize) -> Self {
        Self { max_strangers, ..self }
    }

    /// Sets how long a silent peer is borne before a handshake, a call or an exchange fails: 30 s by default.
    /// A peer that is merely busy is not silent, because the thread that serves its sockets answers for it.
    pub fn with_patience(self, patience: Duration) -> Self {
        Self { patience: Patience::new(patience), ..self }
    }

    /// Bears silence this many times as long from now on, in waits that have begun as well.
    pub fn stretch_patience(&self, times: u32) {
        self.patience.stretch(times);
    }

    /// How long a silent peer is borne at present.
    pub fn patience(&self) -> Duration {
        self.patience.at_present()
    }

    /// Opens a session with a server that [accepts them](crate::Server::sessions).
    pub async fn session<Out, In>(&self, address: &Address) -> io::Result<(Sender<Out>, Receiver<In>)> {
        self.call(address, &Purpose::Session).await.map(session::halves)
    }

    /// Binds `address`; port 0 picks a free one. Nothing is answered until a [`Server`](crate::Server) serves.
    pub async fn listen(&self, address: &Address) -> io::Result<Listener> {
        let (port, number) = self.sockets.bind(address).await?;
        Ok(Listener { number, port, network: self.clone() })
    }

    pub(crate) async fn call(&self, address: &Address, purpose: &Purpose) -> io::Result<Connection> {
        // Boxed so that a connection's long-lived task does not keep the room that a handshake needs.
        let open = Box::pin(async {
            let mut connection = self.sockets.connect(address).await?;
            if let Some(tls) = &self.tls {
                connection = tls.call(connection).await?;
            }
            self.secret.call(&mut connection).await?;
            frame::write(&mut connection.writer, &frame::encode(purpose)?).await?;
            connection.writer.flush().await?;
            Ok(connection)
        });
        match purpose {
            // The exchanges that wait for a link each know how long to.
            Purpose::Mesh { .. } => open.await,
            _ => {
                tokio::select! { biased; open = open => open, error = self.patience.run_out() => Err(error) }
            }
        }
    }

    pub(crate) async fn answer(&self, mut connection: Connection) -> io::Result<(Connection, Purpose)> {
        let open = Box::pin(async {
            if let Some(tls) = &self.tls {
                connection = tls.answer(connection).await?;
            }
            self.secret.answer(&mut connection).await?;
            let purpose = frame::decode(&frame::read(&mut connection.reader, PURPOSE_LIMIT).await?)?;
            Ok((connection, purpose))
        });
        timeout(ANSWER_LIMIT, open).await?
    }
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
