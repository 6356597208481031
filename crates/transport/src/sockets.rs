//! The only place that touches a socket.
//!
//! The rest of the crate sees the [`Sockets`] and [`Port`] traits, which a simulation implements too.

use std::io;
use std::net::IpAddr;

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, AsyncWrite, BufReader};
use tokio::net::{TcpListener, TcpSocket, TcpStream};

use crate::Address;
use crate::frame::Sequence;
use crate::movable::Movable;
use crate::silence::Arrivals;

/// Enough to take a small frame in one system call. Longer reads bypass the buffer.
const READ_AHEAD: usize = 2048;

/// A thousand nodes may all dial one process in the same instant.
pub(crate) const BACKLOG: u32 = 4096;

pub(crate) type Reader = BufReader<Box<dyn AsyncRead + Send + Unpin>>;
pub(crate) type Writer = Box<dyn AsyncWrite + Send + Unpin>;

/// A byte stream whose two directions can be used from different threads.
pub struct Connection {
    pub(crate) reader: Reader,
    pub(crate) writer: Writer,
    /// The frames of its calls or its session.
    pub(crate) sent: Sequence,
    pub(crate) received: Sequence,
    pub(crate) arrivals: Arrivals,
    /// The other end's address, if this is a real socket.
    pub(crate) peer: Option<IpAddr>,
    /// Present if this is a real socket that has not moved.
    pub(crate) socket: Option<Movable>,
}

impl Connection {
    /// Joins the two directions.
    pub fn new<R, W>((reader, writer): (R, W)) -> Self
    where
        R: AsyncRead + Send + Unpin + 'static,
        W: AsyncWrite + Send + Unpin + 'static,
    {
        Self {
            reader: BufReader::with_capacity(READ_AHEAD, Box::new(reader)),
            writer: Box::new(writer),
            sent: Sequence::default(),
            received: Sequence::default(),
            arrivals: Arrivals::default(),
            peer: None,
            socket: None,
        }
    }

    /// Has the current runtime serve it from now on.
    pub(crate) fn moved_here(mut self) -> io::Result<Self> {
        self.socket.take().map(Movable::move_here).transpose()?;
        Ok(self)
    }

    /// Tells whether the other end has closed it, if this is a real socket. It keeps the socket open.
    pub(crate) fn watch_for_hang_up(&self) -> impl Fn() -> bool + use<> {
        let reader = self.socket.as_ref().map(|socket| socket.halves().0);
        move || reader.as_ref().is_some_and(|reader| reader.has_hung_up())
    }

    fn tcp(stream: TcpStream) -> io::Result<Self> {
        stream.set_nodelay(true)?;
        let peer = stream.peer_addr()?.ip();
        if !peer.is_loopback() {
            crate::retransmit::shorten_timers(&stream);
        }
        let socket = Movable::new(stream);
        let halves = socket.halves();
        Ok(Self { peer: Some(peer), socket: Some(socket), ..Self::new(halves) })
    }
}

/// Where connections come from: the operating system, or a simulation.
pub trait Sockets: Send + Sync {
    /// Connects to a bound address.
    fn connect<'a>(&'a self, address: &'a Address) -> BoxFuture<'a, io::Result<Connection>>;
    /// Binds an address, and says which port number it got.
    fn bind<'a>(&'a self, address: &'a Address) -> BoxFuture<'a, io::Result<(Box<dyn Port>, u16)>>;
}

/// A bound address.
pub trait Port: Send + Sync {
    /// Waits for the next caller.
    fn accept(&self) -> BoxFuture<'_, io::Result<Connection>>;
}

pub(crate) struct Tcp;

impl Sockets for Tcp {
    fn connect<'a>(&'a self, address: &'a Address) -> BoxFuture<'a, io::Result<Connection>> {
        Box::pin(async { Connection::tcp(TcpStream::connect(address.as_str()).await?) })
    }

    fn bind<'a>(&'a self, address: &'a Address) -> BoxFuture<'a, io::Result<(Box<dyn Port>, u16)>> {
        Box::pin(async {
            let resolved = tokio::net::lookup_host(address.as_str()).await?.next();
            let resolved = resolved.ok_or(io::ErrorKind::AddrNotAvailable)?;
            let socket = if resolved.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
            socket.set_reuseaddr(true)?;
            socket.bind(resolved)?;
            let number = socket.local_addr()?.port();
            Ok((Box::new(socket.listen(BACKLOG)?) as _, number))
        })
    }
}

impl Port for TcpListener {
    fn accept(&self) -> BoxFuture<'_, io::Result<Connection>> {
        Box::pin(async {
            loop {
                // A caller that has hung up already is no failure of the port. Reporting one would pause it.
                if let Ok(connection) = Connection::tcp(self.accept().await?.0) {
                    return Ok(connection);
                }
            }
        })
    }
}
