//! Finds work that makes no step, and waits for nothing that anybody else judges.

use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::{Awaited, Progress, Wait};

/// Time is counted in ticks, which a process that is paused or starved misses.
pub const TICK: Duration = Duration::from_secs(3);
/// For how long work may be [stuck](Standstill::stuck_for).
pub const PATIENCE: Duration = Duration::from_secs(45);
/// Work may wait for other work of its node without saying so. While there is any, its time counts so many times less.
const BUSY_STRETCH: u32 = 10;

/// What a [`Watch`] has seen since the last step.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Standstill {
    /// How long ago that was.
    pub time: Duration,
    /// The likeliest cause, if the work has named any.
    pub awaited: Option<Awaited>,
    /// For how long it has waited for nothing, or only for its run's members. Time on a busy node counts less.
    pub stuck_for: Duration,
}

/// Work has been stuck for its [`PATIENCE`].
#[derive(Clone, Debug, PartialEq)]
pub struct Stalled(pub Duration);

impl std::fmt::Display for Stalled {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "made no progress for {} s, and waited for no disk, mount or other node", self.0.as_secs())
    }
}

/// Looks at some work once a [`TICK`]. [`Workers`](crate::Workers::watch) make one.
pub struct Watch {
    work: Progress,
    /// All that the node does.
    node: Progress,
    counts: (u64, u64),
    standstill: Standstill,
    _shared: Wait,
}

impl Watch {
    /// The `shared` work belongs to no request, and any may be waiting for it.
    pub(crate) fn new(work: Progress, shared: &Progress, node: Progress) -> Self {
        work.0.lock().is_watched = true;
        let counts = (work.0.lock().count, 0);
        Self { _shared: work.follow(shared), work, node, counts, standstill: Standstill::default() }
    }

    /// Waits for the next tick.
    pub async fn tick(&mut self) -> &Standstill {
        sleep(TICK).await;
        let (count, awaited) = self.work.look();
        if std::mem::replace(&mut self.counts.0, count) != count {
            self.standstill = Standstill::default();
            return &self.standstill;
        }
        let earlier =
            if awaited == self.standstill.awaited { self.standstill.stuck_for } else { Duration::ZERO };
        let stuck_for = match awaited {
            None | Some(Awaited::Members) if self.is_node_busy() => earlier + TICK / BUSY_STRETCH,
            None | Some(Awaited::Members) => earlier + TICK,
            Some(_) => Duration::ZERO,
        };
        self.standstill = Standstill { time: self.standstill.time + TICK, awaited, stuck_for };
        &self.standstill
    }

    fn is_node_busy(&mut self) -> bool {
        let (count, awaited) = self.node.look();
        std::mem::replace(&mut self.counts.1, count) != count
            || awaited.is_some_and(|it| it < Awaited::OtherWork)
    }

    /// Runs the work, and drops it if it stalls.
    pub(crate) async fn run<T>(mut self, work: impl Future<Output = T>) -> Result<T, Stalled> {
        let work = self.work.scope(work);
        let stall = async {
            while self.tick().await.stuck_for < PATIENCE {}
            Stalled(self.standstill.time)
        };
        tokio::select! { biased; outcome = work => Ok(outcome), stalled = stall => Err(stalled) }
    }
}
