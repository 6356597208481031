//! Telling a silent peer from a slow one.
//!
//! Nothing in this crate fails for taking long, since a shard may take minutes on a slow network. It fails only when
//! not a single byte has come for the [`SilenceTimeout`].

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::{Context, Poll, ready};
use std::time::Duration;

use futures::future::BoxFuture;
use tokio::io::{AsyncRead, ReadBuf};
use tokio::time::sleep;

const SLEEPS_PER_TIMEOUT: u32 = 8;

/// How long a peer may be silent. The coordinator stretches it while the whole cluster is slow, in all clones at once.
#[derive(Clone)]
pub(crate) struct SilenceTimeout {
    /// The timeout before any stretching.
    pub base: Duration,
    stretch: Arc<AtomicU32>,
}

impl SilenceTimeout {
    pub fn new(base: Duration) -> Self {
        Self { base, stretch: Arc::new(1.into()) }
    }

    pub fn stretch(&self, times: u32) {
        self.stretch.store(times, Relaxed);
    }

    pub fn at_present(&self) -> Duration {
        self.base * self.stretch.load(Relaxed)
    }

    /// Waits out the timeout, and returns the error for it.
    ///
    /// It takes many short sleeps, so that a process that was itself paused or starved blames nobody for that time.
    pub async fn elapse(&self) -> io::Error {
        let mut sleeps = 0;
        while sleeps < SLEEPS_PER_TIMEOUT * self.stretch.load(Relaxed) {
            sleep(self.base / SLEEPS_PER_TIMEOUT).await;
            sleeps += 1;
        }
        io::ErrorKind::TimedOut.into()
    }
}

/// Waits for one reply of a peer, or fails when the timeout has passed, if there is one.
pub(crate) async fn await_reply<T>(
    timeout: Option<&SilenceTimeout>,
    reply: impl Future<Output = io::Result<T>>,
) -> io::Result<T> {
    let Some(timeout) = timeout else { return reply.await };
    tokio::select! { biased; reply = reply => reply, error = timeout.elapse() => Err(error) }
}

/// A reader that fails once not a single byte has come for `timeout`.
pub(crate) struct TimeoutReader<'a, R> {
    reader: &'a mut R,
    timeout: &'a SilenceTimeout,
    /// Set while a read is pending.
    deadline: Option<BoxFuture<'a, io::Error>>,
}

impl<'a, R> TimeoutReader<'a, R> {
    pub fn new(reader: &'a mut R, timeout: &'a SilenceTimeout) -> Self {
        Self { reader, timeout, deadline: None }
    }
}

impl<R: AsyncRead + Unpin> AsyncRead for TimeoutReader<'_, R> {
    fn poll_read(
        self: Pin<&mut Self>,
        context: &mut Context<'_>,
        buffer: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let Self { reader, timeout, deadline } = self.get_mut();
        let read = Pin::new(reader).poll_read(context, buffer);
        if read.is_ready() {
            *deadline = None;
            return read;
        }
        let error = ready!(deadline.get_or_insert_with(|| Box::pin(timeout.elapse())).as_mut().poll(context));
        *deadline = None;
        Poll::Ready(Err(error))
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_peer_never_times_out_but_a_silent_one_does() {
        let (mut reader, mut writer) = tokio::io::duplex(1);
        let timeout = SilenceTimeout::new(Duration::from_secs(2));
        let mut reader = TimeoutReader::new(&mut reader, &timeout);
        let trickle = async {
            for _ in 0..100 {
                sleep(Duration::from_secs(1)).await;
                writer.write_u8(0).await.unwrap();
            }
        };
        let mut bytes = [0; 100];
        tokio::join!(reader.read_exact(&mut bytes), trickle).0.unwrap();
        assert_eq!(reader.read_u8().await.unwrap_err().kind(), io::ErrorKind::TimedOut);
    }

    #[tokio::test(start_paused = true)]
    async fn a_wait_that_has_begun_is_stretched_too() {
        let timeout = SilenceTimeout::new(Duration::from_secs(8));
        let began = tokio::time::Instant::now();
        tokio::join!(timeout.elapse(), async {
            sleep(Duration::from_secs(5)).await;
            timeout.stretch(3);
        });
        assert_eq!(began.elapsed().as_secs(), 24);
    }
}
