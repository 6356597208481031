//! Closes a connection whose client does not read its answer, since the answer holds memory until it is sent.
//!
//! A plain timeout would not do, because a client could read one byte just before each ran out. So a connection
//! has an allowance of time for which writes may block. Blocking spends it, and bytes that are written earn it back.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::task::{Context, Poll, ready};
use std::time::Duration;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::time::{Instant, Sleep, sleep};

/// The allowance of a new connection, and the most that any can have.
const LONGEST_STALL: Duration = Duration::from_secs(30);

/// A client that reads this many bytes a second never runs out of allowance.
pub(crate) const SLOWEST_RATE: f64 = 16_384.0;

/// A stream whose writes fail once its reader has been too slow for too long.
pub(crate) struct Paced<S> {
    stream: S,
    allowance: Duration,
    /// While a write is blocked, the timer that ends with the allowance.
    stall: Option<Pin<Box<Sleep>>>,
    on_flush: Box<dyn Fn() + Send>,
}

impl<S> Paced<S> {
    /// `on_flush` is called whenever the stream's writer has nothing left in its own buffers.
    pub fn new(stream: S, on_flush: impl Fn() + Send + 'static) -> Self {
        Self { stream, allowance: LONGEST_STALL, stall: None, on_flush: Box::new(on_flush) }
    }

    /// Charges the allowance for the outcome of a write.
    fn account(
        &mut self,
        context: &mut Context<'_>,
        write: Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let Poll::Ready(written) = write else {
            let stall = self.stall.get_or_insert_with(|| Box::pin(sleep(self.allowance)));
            ready!(stall.as_mut().poll(context));
            return Poll::Ready(Err(io::Error::new(io::ErrorKind::TimedOut, "the client reads too slowly")));
        };
        let written = written?;
        if let Some(stall) = self.stall.take() {
            self.allowance = stall.deadline().saturating_duration_since(Instant::now());
        }
        let earned = Duration::from_secs_f64(written as f64 / SLOWEST_RATE);
        self.allowance = (self.allowance + earned).min(LONGEST_STALL);
        Poll::Ready(Ok(written))
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Paced<S> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_read(context, buffer)
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Paced<S> {
    fn poll_write(self: Pin<&mut Self>, context: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(context, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let this = self.get_mut();
        let write = Pin::new(&mut this.stream).poll_write_vectored(context, slices);
        this.account(context, write)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        (self.on_flush)();
        Pin::new(&mut self.get_mut().stream).poll_flush(context)
    }

    fn poll_shutdown(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_shutdown(context)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    /// Sends 4 MiB to a client that reads `bytes` of it each second.
    async fn send_to_reader_of(bytes: usize) -> io::Result<()> {
        let (server, mut client) = tokio::io::duplex(bytes);
        tokio::spawn(async move {
            while client.read_exact(&mut vec![0; bytes]).await.is_ok() {
                sleep(Duration::from_secs(1)).await;
            }
        });
        Paced::new(server, || ()).write_all(&vec![0; 4 << 20]).await
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_client_is_served_for_any_time_but_a_trickle_is_cut_off() {
        send_to_reader_of(20_000).await.unwrap();
        assert_eq!(send_to_reader_of(100).await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }
}
