//! A TCP socket that can pass from one Tokio runtime to another, after TLS has been laid over its halves.
//!
//! Only the handshake tells what a connection is for, and so which thread should serve it.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};

use parking_lot::Mutex;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::net::TcpStream;
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};

/// One direction of the socket. It is empty only after a move has failed.
pub(crate) struct Half<H>(Arc<Mutex<Option<H>>>);

/// The means to move a socket. The socket stays open while this or a half lives.
pub(crate) struct Movable(Half<OwnedReadHalf>, Half<OwnedWriteHalf>);

impl Movable {
    pub fn new(stream: TcpStream) -> Self {
        let (reader, writer) = stream.into_split();
        Self(Half(Arc::new(Some(reader).into())), Half(Arc::new(Some(writer).into())))
    }

    pub fn halves(&self) -> (Half<OwnedReadHalf>, Half<OwnedWriteHalf>) {
        (Half(self.0.0.clone()), Half(self.1.0.clone()))
    }

    /// Has the current runtime watch the socket from now on. No task may be waiting on either half.
    pub fn move_here(self) -> io::Result<()> {
        let mut reader = self.0.0.lock();
        let mut writer = self.1.0.lock();
        let halves = reader.take().zip(writer.take()).expect("a socket is moved once");
        let stream = halves.0.reunite(halves.1).expect("they are of one socket");
        let halves = TcpStream::from_std(stream.into_std()?)?.into_split();
        (*reader, *writer) = Some(halves).unzip();
        Ok(())
    }
}

impl Half<OwnedReadHalf> {
    /// Whether the other end has closed the socket, even behind bytes that have not been read.
    #[cfg(target_os = "linux")]
    pub fn has_hung_up(&self) -> bool {
        use std::os::fd::AsRawFd;

        let half = self.0.lock();
        let Some(half) = &*half else { return true };
        let mut watched = libc::pollfd { fd: half.as_ref().as_raw_fd(), events: libc::POLLRDHUP, revents: 0 };
        // SAFETY: it is given one `pollfd`, which outlives the call.
        unsafe { libc::poll(&raw mut watched, 1, 0) > 0 }
    }

    #[cfg(not(target_os = "linux"))]
    pub fn has_hung_up(&self) -> bool {
        false
    }
}

impl<H: Unpin> Half<H> {
    fn with<T>(&self, poll: impl FnOnce(Pin<&mut H>) -> Poll<io::Result<T>>) -> Poll<io::Result<T>> {
        poll(Pin::new(self.0.lock().as_mut().ok_or(io::ErrorKind::NotConnected)?))
    }
}

impl AsyncRead for Half<OwnedReadHalf> {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        self.with(|half| half.poll_read(cx, buffer))
    }
}

impl AsyncWrite for Half<OwnedWriteHalf> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.with(|half| half.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.with(|half| half.poll_write_vectored(cx, slices))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.with(|half| half.poll_flush(cx))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.with(|half| half.poll_shutdown(cx))
    }
}
