//! The simulated network, as a process sees it.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use phantom_transport::{Address, Connection, Port, Sockets};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{Backlog, End, HostId, Network, PipeId};

/// One host's place on the network. Its address is its number as a port.
#[derive(Clone)]
pub struct Endpoint {
    pub network: Network,
    pub host: HostId,
}

impl Endpoint {
    pub fn address(host: HostId) -> Address {
        Address::new("host", host as u16)
    }

    fn connection(&self, outward: PipeId) -> Connection {
        Connection::new((Reader(self.network.clone(), outward ^ 1), Writer(self.network.clone(), outward)))
    }
}

impl Sockets for Endpoint {
    fn connect<'a>(&'a self, address: &'a Address) -> BoxFuture<'a, io::Result<Connection>> {
        if self.network.lock().exhausted.contains(&self.host) {
            return Box::pin(std::future::ready(Err(io::Error::other("too many open files"))));
        }
        let peer = address.as_str().strip_prefix("host:").and_then(|number| number.parse().ok());
        let pipe = self.network.lock().open(self.host, peer.expect("the address is a host's"));
        Box::pin(std::future::ready(Ok(self.connection(pipe))))
    }

    fn bind<'a>(&'a self, _: &'a Address) -> BoxFuture<'a, io::Result<(Box<dyn Port>, u16)>> {
        self.network.lock().ports.insert(self.host, Backlog::default());
        Box::pin(std::future::ready(Ok((Box::new(self.clone()) as _, self.host as u16))))
    }
}

impl Port for Endpoint {
    fn accept(&self) -> BoxFuture<'_, io::Result<Connection>> {
        Box::pin(poll_fn(|context| {
            let mut network = self.network.lock();
            let backlog = network.ports.get_mut(&self.host).expect("a running process keeps its port");
            backlog.waker = Some(context.waker().clone());
            backlog
                .callers
                .pop_front()
                .map_or(Poll::Pending, |pipe| Poll::Ready(Ok(self.connection(pipe ^ 1))))
        }))
    }
}

struct Reader(Network, PipeId);

struct Writer(Network, PipeId);

impl AsyncRead for Reader {
    fn poll_read(self: Pin<&mut Self>, context: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let mut network = self.0.lock();
        let pipe = network.pipe(self.1);
        match (pipe.arrived.front_mut(), pipe.end) {
            (Some(bytes), _) => buffer.put_slice(&bytes.split_to(bytes.len().min(buffer.remaining()))),
            (None, Some(End::Closed)) => {}
            (None, Some(End::Reset)) => return Poll::Ready(Err(io::ErrorKind::ConnectionReset.into())),
            (None, None) => {
                pipe.waker = Some(context.waker().clone());
                return Poll::Pending;
            }
        }
        pipe.arrived.pop_front_if(|bytes| bytes.is_empty());
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Writer {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let mut network = self.0.lock();
        if network.pipe(self.1).writer_gone || matches!(network.pipe(self.1 ^ 1).end, Some(End::Reset)) {
            return Poll::Ready(Err(io::ErrorKind::BrokenPipe.into()));
        }
        if network.is_full(self.1) {
            network.pipe(self.1).blocked_writer = Some(context.waker().clone());
            return Poll::Pending;
        }
        network.write(self.1, bytes);
        Poll::Ready(Ok(bytes.len()))
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        self.0.lock().close(self.1);
        Poll::Ready(Ok(()))
    }
}

impl Drop for Reader {
    fn drop(&mut self) {
        self.0.lock().pipe(self.1).reader_gone = true;
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.0.lock().close(self.1);
    }
}
