//! Telling a silent peer from a slow one.
//!
//! Nothing in this crate fails for taking long, since a shard may take minutes on a slow network. It fails only when
//! not a single byte has come for the [`SilenceTimeout`]. Even then an exchange or a [patient](crate::Client::patient) call
//! goes on for as long as the process's [`Arbiter`] says.

use std::future::poll_fn;
use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::task::Poll;
use std::time::Duration;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::time::sleep;

use crate::Address;

const SLEEPS_PER_TIMEOUT: u32 = 8;

/// Says whether to go on waiting for a peer that has been silent for so long. Only who knows the work can tell what giving
/// up would cost.
pub type Arbiter = Arc<dyn Fn(Address, Duration) -> BoxFuture<'static, bool> + Send + Sync>;

/// The arbiter of a network and all its clones.
#[derive(Clone, Default)]
pub(crate) struct Patience(Arc<Mutex<Option<Arbiter>>>);

impl Patience {
    pub fn set(&self, arbiter: Option<Arbiter>) {
        *self.0.lock() = arbiter;
    }

    /// Without an arbiter no silence is borne.
    pub async fn bears(&self, peer: &Address, silence: Duration) -> bool {
        let Some(arbiter) = self.0.lock().clone() else { return false };
        arbiter(peer.clone(), silence).await
    }
}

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
        self.elapse_without(&Arrivals::default()).await
    }

    /// As [`elapse`](Self::elapse), but begins again whenever there have been `arrivals`.
    pub async fn elapse_without(&self, arrivals: &Arrivals) -> io::Error {
        let mut sleeps = 0;
        while sleeps < SLEEPS_PER_TIMEOUT * self.stretch.load(Relaxed) {
            let before = arrivals.count();
            sleep(self.base / SLEEPS_PER_TIMEOUT).await;
            sleeps = if arrivals.count() == before { sleeps + 1 } else { 0 };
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

/// Counts the reads of one socket. It lies beneath TLS, which shows nothing of a record until all of it has come.
#[derive(Clone, Default)]
pub(crate) struct Arrivals(Arc<AtomicU32>);

impl Arrivals {
    pub fn note(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    pub fn count(&self) -> u32 {
        self.0.load(Relaxed)
    }

    /// Waits for `read`, which must be what reads the socket. Gives nothing if bytes have come and it still needs more.
    pub async fn step<F: Future>(&self, mut read: Pin<&mut F>) -> Option<F::Output> {
        let before = self.0.load(Relaxed);
        poll_fn(|context| match read.as_mut().poll(context) {
            Poll::Pending if self.0.load(Relaxed) != before => Poll::Ready(None),
            poll => poll.map(Some),
        })
        .await
    }

    /// Waits for `read`, unless `patience` ends first. That begins again whenever bytes come.
    pub async fn unless_silent<T, P: Future>(
        &self,
        mut read: Pin<&mut impl Future<Output = T>>,
        mut patience: impl FnMut() -> P,
    ) -> Result<T, P::Output> {
        loop {
            let step = tokio::select! { biased; step = self.step(read.as_mut()) => step, end = patience() => return Err(end) };
            if let Some(value) = step {
                return Ok(value);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;
    use crate::{Connection, Traffic};

    #[tokio::test(start_paused = true)]
    async fn a_slow_peer_never_times_out_but_a_silent_one_does() {
        let (reader, mut writer) = tokio::io::duplex(1);
        let timeout = SilenceTimeout::new(Duration::from_secs(2));
        let arrivals = Arrivals::default();
        let mut reader = Arc::<Traffic>::default()
            .count(Connection::new((reader, tokio::io::sink())), arrivals.clone())
            .reader;
        let trickle = async {
            for _ in 0..100 {
                sleep(Duration::from_secs(1)).await;
                writer.write_u8(0).await.unwrap();
            }
        };
        let mut bytes = [0; 100];
        let mut read =
            async || arrivals.unless_silent(pin!(reader.read_exact(&mut bytes)), || timeout.elapse()).await?;
        tokio::join!(read(), trickle).0.unwrap();
        assert_eq!(read().await.unwrap_err().kind(), io::ErrorKind::TimedOut);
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
