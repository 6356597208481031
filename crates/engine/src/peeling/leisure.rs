//! Whether a node has time for more work in its supersteps, if that would save some of their barriers.

use std::time::Duration;

use phantom_runtime::{CoreTimes, Workers};
use tokio::time::Instant;

/// The entries that a thread reads in about a millisecond.
const WORK_A_MILLISECOND: f64 = (1 << 18) as f64;

/// The first cores take most of the work, and say nothing of the later ones. So each superstep forgets this share of what is owed.
const FORGOTTEN: f64 = 1.0 / 8.0;

/// It spans several of the system's clock ticks.
const IDLE_PERIOD: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Leisure {
    /// The work by which recent supersteps have exceeded what their waits are worth.
    excess_work: f64,
    /// What a barrier took when it was last timed.
    pub barrier_millis: u64,
    /// The share of the time in which the machine's cores have lately been idle, and since when the next is counted.
    idle: f64,
    counted: Option<(Instant, Option<CoreTimes>)>,
}

impl Leisure {
    /// Is told a superstep's work, and for how long this node waited in the one before.
    pub fn has_time_to_spare(&mut self, work: u64, waited: Duration, workers: &Workers) -> bool {
        if self.counted.is_none_or(|(since, _)| since.elapsed() >= IDLE_PERIOD) {
            let now = workers.core_times();
            let earlier = self.counted.replace((Instant::now(), now)).and_then(|(_, times)| times);
            self.idle = now.zip(earlier).map_or(0.0, |(now, earlier)| 1.0 - now.busy_since(earlier));
        }
        self.weigh(work, waited, workers.threads())
    }

    /// A barrier idles all threads. A wait for slower nodes is worth half a thread, as far as no other pass fills it.
    fn weigh(&mut self, work: u64, waited: Duration, threads: usize) -> bool {
        let barrier = (self.barrier_millis.max(1) * threads as u64) as f64;
        let millis = barrier.max(waited.as_secs_f64() * 1e3 * self.idle / 2.0);
        self.excess_work =
            (self.excess_work * (1.0 - FORGOTTEN) + work as f64 - millis * WORK_A_MILLISECOND).max(0.0);
        self.excess_work == 0.0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many supersteps of some `work` a node of eight threads has time to spare, if it has read a billion entries before.
    fn first_with_time(work: u64, waited_millis: u64, idle: f64) -> Option<usize> {
        let mut leisure = Leisure { idle, ..Leisure::default() };
        leisure.weigh(1_000_000_000, Duration::ZERO, 8);
        (0..1000).position(|_| leisure.weigh(work, Duration::from_millis(waited_millis), 8))
    }

    #[test]
    fn the_heavy_first_cores_of_a_large_graph_are_soon_forgotten() {
        assert!(first_with_time(1_000_000, 0, 0.0).is_some_and(|supersteps| supersteps < 40));
    }

    #[test]
    fn long_waits_are_worth_more_work_only_if_the_cores_are_idle() {
        assert!(first_with_time(8_000_000, 300, 0.5).is_some());
        assert_eq!(first_with_time(8_000_000, 300, 0.0), None);
        assert_eq!(first_with_time(8_000_000, 1, 1.0), None);
    }
}
