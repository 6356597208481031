//! Measures how many cores the node really has: those that it may use, times the share of the time that it runs.
//!
//! A process that is stopped, throttled or descheduled by its hypervisor wakes late from its timers. So does one on a
//! busy host, but the kernel accounts for that as time spent running or in a run queue, which is subtracted.

use std::time::Duration;

use parking_lot::Mutex;
use phantom_protocol::Speed;
use phantom_runtime::Workers;
use tokio::time::{Instant, sleep_until};

/// A measurement spans several periods of a cgroup's quota.
const WINDOW: Duration = Duration::from_millis(300);
const LONGEST_WINDOW: Duration = Duration::from_secs(3);
/// For so long a stall lengthens the measurements.
const STALL_MEMORY: Duration = Duration::from_secs(15);
const TICK: Duration = Duration::from_millis(2);
/// Tokio rounds every timer up to this.
const TIMER_RESOLUTION: Duration = Duration::from_millis(1);
/// A shorter delay of one timer is not worth a measurement.
pub const STALL: Duration = Duration::from_millis(15);

/// The longest of the recent stalls, and when it ended.
#[derive(Default)]
pub struct LongestStall(Mutex<Option<(Duration, Instant)>>);

impl LongestStall {
    fn length(&self) -> Duration {
        self.0.lock().filter(|(_, ended)| ended.elapsed() < STALL_MEMORY).map_or(Duration::ZERO, |it| it.0)
    }

    fn note(&self, length: Duration) {
        if length > self.length() {
            *self.0.lock() = Some((length, Instant::now()));
        }
    }
}

/// It lasts as long as a recent stall did. A shorter one could fit between two, and always begins just after one.
pub async fn measure(workers: &Workers, stall: &LongestStall) -> Speed {
    let window = stall.length().clamp(WINDOW, LONGEST_WINDOW);
    let start = Instant::now();
    let mut stopped = Duration::ZERO;
    while start.elapsed() < window {
        stopped += unexplained_delay(workers, Instant::now() + TICK).await;
    }
    let running = 1.0 - stopped.div_duration_f64(start.elapsed());
    Speed::exactly(workers.usable_cores() as f64 * running)
}

/// Sleeps until `due`, and returns how much later it woke for reasons other than load.
async fn unexplained_delay(workers: &Workers, due: Instant) -> Duration {
    let before = workers.runnable_time();
    sleep_until(due).await;
    let delay = due.elapsed().saturating_sub(TIMER_RESOLUTION);
    if delay.is_zero() {
        return delay;
    }
    match (before, workers.runnable_time()) {
        (Some(before), Some(after)) => delay.saturating_sub(after.saturating_sub(before)),
        _ => Duration::ZERO,
    }
}

/// Notices late timers, at the price of two more between heartbeats. It leaves finding the cause to a measurement.
#[derive(Default)]
pub struct StallDetector {
    /// Where in the sleep the next sample falls, from 0 to 1.
    phase: f64,
    lag: Duration,
}

impl StallDetector {
    /// Sleeps for `time`, and samples the delay of its timers on the way.
    pub async fn sleep(&mut self, time: Duration, longest: &LongestStall) {
        // A process that is stopped periodically begins each sleep just after it was let run. With regular samples
        // it could wake in step with that period for ever, and never be late.
        const GOLDEN_RATIO: f64 = 0.618_033_988_749_895;
        self.phase = (self.phase + GOLDEN_RATIO).fract();
        let start = Instant::now();
        for share in [self.phase / 2.0, (1.0 + self.phase) / 2.0, 1.0] {
            let due = start + time.mul_f64(share);
            sleep_until(due).await;
            self.lag = self.lag.max(due.elapsed());
            longest.note(due.elapsed());
        }
    }

    /// The longest delay of a timer since the last call.
    pub fn take_lag(&mut self) -> Duration {
        std::mem::take(&mut self.lag)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{advance, sleep};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_measurement_does_not_fit_between_two_long_pauses() {
        let longest = LongestStall::default();
        let measuring_time = async || {
            let start = Instant::now();
            measure(&Workers::inline(), &longest).await;
            start.elapsed()
        };
        let mut detector = StallDetector::default();
        tokio::join!(detector.sleep(Duration::from_secs(1), &longest), advance(Duration::from_secs(3)));
        assert_eq!([(); 2].map(|()| detector.take_lag().as_secs()), [2, 0]);
        assert!(measuring_time().await >= Duration::from_secs(2));
        sleep(STALL_MEMORY).await;
        assert!(measuring_time().await < WINDOW * 2);
    }
}
