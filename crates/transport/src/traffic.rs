//! Counts the bytes on all of a process's connections together, which is what its link carries.

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::task::{Context, Poll, ready};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::silence::Arrivals;
use crate::sockets::Connection;

/// The bytes that have passed through a [`Network`](crate::Network)'s sockets since it was made.
#[derive(Debug, Default)]
pub struct Traffic {
    received: AtomicU64,
    sent: AtomicU64,
}

impl Traffic {
    /// The bytes that have been read.
    pub fn received(&self) -> u64 {
        self.received.load(Relaxed)
    }

    /// The bytes that have been written, some of which may still be in the kernel's buffers.
    pub fn sent(&self) -> u64 {
        self.sent.load(Relaxed)
    }

    /// Counts a connection's bytes from now on. Nothing may have been read from it yet.
    pub(crate) fn count(self: &Arc<Self>, connection: Connection, arrivals: Arrivals) -> Connection {
        let reader = Counted {
            stream: connection.reader.into_inner(),
            traffic: self.clone(),
            arrivals: arrivals.clone(),
        };
        let writer = Counted { stream: connection.writer, traffic: self.clone(), arrivals: arrivals.clone() };
        Connection {
            peer: connection.peer,
            socket: connection.socket,
            arrivals,
            ..Connection::new((reader, writer))
        }
    }
}

struct Counted<S> {
    stream: S,
    traffic: Arc<Traffic>,
    arrivals: Arrivals,
}

impl<S> Counted<S> {
    fn note_sent(&self, bytes: usize) -> Poll<io::Result<usize>> {
        self.traffic.sent.fetch_add(bytes as u64, Relaxed);
        Poll::Ready(Ok(bytes))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Counted<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, buffer: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buffer.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buffer))?;
        self.traffic.received.fetch_add((buffer.filled().len() - before) as u64, Relaxed);
        self.arrivals.note();
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Counted<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write(cx, bytes))?;
        self.note_sent(written)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write_vectored(cx, slices))?;
        self.note_sent(written)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
