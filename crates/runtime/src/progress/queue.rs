//! Turns whose waiters share the progress of those who hold them.

use std::sync::Arc;

use tokio::sync::Semaphore;

use super::{Progress, follow, raise};

/// So many turns, given in order of arrival. Clones share them.
#[derive(Clone)]
pub struct Queue {
    turns: Arc<Semaphore>,
    holders: Progress,
}

impl Queue {
    /// A queue whose `turns` are all free.
    pub fn new(turns: usize) -> Self {
        Self { turns: Arc::new(Semaphore::new(turns)), holders: Progress::default() }
    }

    /// Waits for a turn, which lasts until the result is dropped.
    pub async fn turn(&self) -> impl Send + use<> {
        let waiting = follow(&self.holders);
        let permit = self.turns.clone().acquire_owned().await;
        drop(waiting);
        raise();
        (permit, Progress::current().map(|own| self.holders.follow(&own)))
    }
}
