//! Finds out that the node's disk hangs, which its heartbeats would otherwise hide.
//!
//! Every call to the disk has a deadline. While one is overdue the disk is *hung*: the heartbeats say so, the store
//! refuses its callers, and the leader does without the node until the call has returned.
//!
//! A sound disk must not be blamed for its host. So time is counted in ticks, which a process that is paused or starved
//! misses, the deadline stretches while the cluster is strained, and all that was queued before a call counts in its favour,
//! unless the device is seen to be writing nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use phantom_protocol::DiskState;
use phantom_storage::disk::DeviceWrites;

pub const TICK: Duration = Duration::from_secs(1);
const STALL: Duration = Duration::from_secs(4);
/// A call has this many failure timeouts, and never less than the least: a disk is no quicker because its network is.
const TIMEOUTS: u32 = 4;
const LEAST_PATIENCE: Duration = Duration::from_secs(30);
/// A sync may have to wait while the whole queue is written, at this rate and for at most so long.
const QUEUE_BYTES_A_SECOND: u64 = 10 << 20;
const LONGEST_QUEUE: Duration = Duration::from_secs(600);
/// Hangs are forgotten after so long without one.
const MEMORY: Duration = Duration::from_secs(3600);

#[derive(Default)]
pub struct Watchdog(Mutex<State>);

#[derive(Default)]
struct State {
    /// The ticks so far.
    now: Duration,
    /// When each call that is under way began, and how long its queue may take.
    calls: BTreeMap<u64, (Duration, Duration)>,
    calls_begun: u64,
    verdict: DiskState,
    /// How many hangs have ended lately, and when the last did.
    hangs: u32,
    recovered_at: Duration,
    device: Option<DeviceWrites>,
    /// Since when the device has had nothing to write. It is unknown until its count has risen, since counting may be switched off.
    idle_since: Option<Duration>,
}

/// A call is under way until this is dropped.
pub struct Call<'a>(&'a Watchdog, u64);

impl Drop for Call<'_> {
    fn drop(&mut self) {
        self.0.0.lock().calls.remove(&self.1);
    }
}

impl Watchdog {
    pub fn begin(&self, queued_bytes: u64) -> Call<'_> {
        let state = &mut *self.0.lock();
        let queue = Duration::from_secs(queued_bytes / QUEUE_BYTES_A_SECOND).min(LONGEST_QUEUE);
        state.calls_begun += 1;
        state.calls.insert(state.calls_begun, (state.now, queue));
        Call(self, state.calls_begun)
    }

    pub fn verdict(&self) -> DiskState {
        self.0.lock().verdict
    }

    pub fn note_device(&self, writes: Option<DeviceWrites>) {
        let state = &mut *self.0.lock();
        state.idle_since = match (std::mem::replace(&mut state.device, writes), writes) {
            (Some(earlier), Some(latest)) if earlier.ended != latest.ended => Some(state.now),
            (_, Some(latest)) if latest.under_way > 0 => state.idle_since.and(Some(state.now)),
            (_, Some(_)) => state.idle_since,
            (_, None) => None,
        };
    }

    pub fn tick(&self, patience: Duration) -> DiskState {
        let state = &mut *self.0.lock();
        state.now += TICK;
        if state.now > state.recovered_at + MEMORY {
            state.hangs = 0;
        }
        // A disk that hangs again and again may be one that is very slow, and cannot be done without.
        let patience = patience * (1 << state.hangs.saturating_sub(1).min(5));
        // A file system that is frozen leaves its device idle, and works off no queue.
        let is_idle = state.idle_since.is_some_and(|since| state.now > since + patience);
        let judge = |&(began, queue): &(Duration, Duration)| match state.now - began {
            age if age > patience + queue || (is_idle && age > patience) => DiskState::Hung,
            age if age > STALL => DiskState::Stalling,
            _ => DiskState::Answering,
        };
        let verdict = state.calls.values().map(judge).max().unwrap_or_default();
        if state.verdict == DiskState::Hung && verdict != DiskState::Hung {
            // Once hung, a disk must catch up with all its calls, whatever has become of their deadlines.
            if verdict == DiskState::Stalling {
                return DiskState::Hung;
            }
            state.hangs += 1;
            state.recovered_at = state.now;
        }
        state.verdict = verdict;
        verdict
    }
}

/// How long a call may take in a cluster that has this `failure_timeout`.
pub fn patience(failure_timeout: Duration) -> Duration {
    LEAST_PATIENCE.max(failure_timeout * TIMEOUTS)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many ticks a call that never returns makes the disk hung. The call then ends.
    fn ticks_until_hung(watchdog: &Watchdog, queued_bytes: u64) -> usize {
        let call = watchdog.begin(queued_bytes);
        let ticks = (1..).find(|_| watchdog.tick(LEAST_PATIENCE) == DiskState::Hung).unwrap();
        drop(call);
        assert_eq!(watchdog.tick(LEAST_PATIENCE), DiskState::Answering);
        ticks
    }

    #[test]
    fn a_call_is_given_longer_behind_a_queue_but_not_for_ever() {
        let ticks = [0, 1000 << 20, u64::MAX].map(|queued| ticks_until_hung(&Watchdog::default(), queued));
        assert_eq!(ticks, [31, 131, 631]);
    }

    #[test]
    fn a_queue_excuses_no_call_once_the_device_is_seen_to_write_nothing() {
        let ticks = |writes: fn(u64) -> (u64, u64)| {
            let watchdog = Watchdog::default();
            let _call = watchdog.begin(u64::MAX);
            (1..).find(|&tick| {
                let (ended, under_way) = writes(tick);
                watchdog.note_device(Some(DeviceWrites { ended, under_way }));
                watchdog.tick(LEAST_PATIENCE) == DiskState::Hung
            })
        };
        assert_eq!(ticks(|tick| (tick.min(5), 0)), Some(35), "it is frozen");
        assert_eq!(ticks(|tick| (tick / 20, 0)), Some(631), "it is slow");
        assert_eq!(ticks(|tick| (tick.min(5), 1)), Some(631), "it empties its cache");
        assert_eq!(ticks(|_| (0, 0)), Some(631), "it is not counted");
    }

    #[test]
    fn a_disk_that_keeps_missing_its_deadline_is_given_longer() {
        let watchdog = Watchdog::default();
        assert_eq!([0; 4].map(|queued| ticks_until_hung(&watchdog, queued)), [31, 31, 61, 121]);
    }

    #[test]
    fn a_disk_that_is_always_busy_with_calls_that_return_is_not_hung() {
        let watchdog = Watchdog::default();
        let mut _call = watchdog.begin(0);
        for _ in 0..100 {
            _call = watchdog.begin(0);
            assert!((0..20).all(|_| watchdog.tick(LEAST_PATIENCE) != DiskState::Hung));
        }
    }
}
