//! Telling a dead peer from a slow one.

use std::io;
use std::time::Duration;

use phantom_transport::Receiver;
use serde::de::DeserializeOwned;
use tokio::time::sleep;

const HEARTBEATS_PER_TIMEOUT: u32 = 8;
/// How many failure timeouts of silence are borne while the cluster is [strained](crate::Order::Strained).
pub const STRETCH: u32 = 3;

/// How often a node repeats that its part of a run [stands still](crate::Event::Still).
pub const STILL_REPORTED_EVERY: Duration = Duration::from_secs(6);

/// How often each end of a session shows a sign of life.
pub fn heartbeat(failure_timeout: Duration) -> Duration {
    failure_timeout / HEARTBEATS_PER_TIMEOUT
}

/// How long a peer may say nothing before it counts as failed.
#[derive(Clone, Copy)]
pub struct Silence(pub Duration);

impl Silence {
    /// Waits for `message`, or gives up.
    ///
    /// The wait is many short sleeps and not one deadline. A process that was itself paused or starved wakes
    /// with a single sleep behind it, and so blames nobody for the time in which it was not listening.
    pub async fn bear<T>(self, message: impl Future<Output = T>) -> Option<T> {
        tokio::select! { biased; message = message => Some(message), () = self.elapse() => None }
    }

    /// The next message of a session, however long that takes while its bytes keep coming.
    pub async fn receive<T: DeserializeOwned>(self, from: &mut Receiver<T>) -> io::Result<T> {
        from.receive_unless(|| self.elapse()).await.map_err(|()| io::ErrorKind::TimedOut)?
    }

    /// Waits all of it out.
    pub async fn elapse(self) {
        for _ in 0..HEARTBEATS_PER_TIMEOUT {
            sleep(heartbeat(self.0)).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_listener_that_was_paused_does_not_blame_its_peer() {
        let mut wait = Box::pin(Silence(Duration::from_secs(8)).bear(std::future::pending::<()>()));
        assert!(wait.as_mut().now_or_never().is_none());
        tokio::time::advance(Duration::from_secs(600)).await;
        assert!(wait.as_mut().now_or_never().is_none());
        assert_eq!(wait.await, None);
    }
}
