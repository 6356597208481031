//! When a node would like its pass to save. The nodes merge their wishes at each barrier, and the most reluctant decides.
//!
//! Some programs work in *rounds*, and most of their state serves only the round that is under way. A checkpoint between two
//! rounds leaves all that out. So it is due much sooner, and is worth a short wait when one is asked for.

use std::time::Duration;

use bytemuck::{Pod, Zeroable};
use tokio::time::Instant;

/// A pass never saves more often than this: a shorter loss is cheaper than noticing the failure.
const SHORTEST_INTERVAL: Duration = Duration::from_secs(2);
/// For state whose saving has not been timed, the interval is its size at this many bytes a second.
const FIRST_INTERVAL_RATE: u64 = 2 << 20;
/// A pass makes its largest containers around its first two supersteps, and is measured when each has ended. Until then it
/// seems to hold nothing, and on a large graph those supersteps alone outlast the shortest interval.
const UNMEASURED_SUPERSTEPS: u64 = 2;
/// The interval as a multiple of the time that saving stops the pass for.
const INTERVAL_PER_STALL: u32 = 50;
/// The interval as a multiple of the time that writing takes, which outputs need the same disks for.
const INTERVAL_PER_WRITE: u32 = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub(crate) struct Reluctance(u8);

impl Reluctance {
    pub const NONE: Self = Self(0);
    const ONLY_BETWEEN_ROUNDS: Self = Self(1);
    pub const NOT_YET: Self = Self(2);

    pub fn allows(self, is_between_rounds: bool) -> bool {
        self == Self::NONE || (is_between_rounds && self == Self::ONLY_BETWEEN_ROUNDS)
    }
}

pub(super) struct Timing {
    /// When the pass began or last saved, and the size of the state that it saved.
    saved_at: Instant,
    saved_bytes: u64,
    /// The size of what it would save now.
    state_bytes: u64,
    /// How many supersteps it has run, without those that were replayed.
    supersteps: u64,
    /// By the timing of the last save.
    due_at: Option<Instant>,
    round: Option<Round>,
}

#[derive(Clone, Copy)]
struct Round {
    began: Instant,
    /// How long the one before it took.
    expected: Duration,
    lasting_bytes: u64,
}

impl Timing {
    pub fn new() -> Self {
        Self {
            saved_at: Instant::now(),
            saved_bytes: 0,
            state_bytes: 0,
            supersteps: 0,
            due_at: None,
            round: None,
        }
    }

    pub fn begin_round(&mut self, lasting_bytes: u64) {
        let expected = self.round.map_or(Duration::ZERO, |last| last.began.elapsed());
        self.round = Some(Round { began: Instant::now(), expected, lasting_bytes });
        self.state_bytes = lasting_bytes;
    }

    /// The pass can go on, after a save that `began` then.
    pub fn note_save(&mut self, began: Instant) {
        self.saved_at = began;
        self.saved_bytes = self.state_bytes;
        self.due_at = Some(Instant::now() + SHORTEST_INTERVAL.max(began.elapsed() * INTERVAL_PER_STALL));
    }

    /// That save is on the disks.
    pub fn note_write(&mut self, began: Instant) {
        self.due_at = self.due_at.max(Some(began + began.elapsed() * INTERVAL_PER_WRITE));
    }

    /// Called once in each superstep. A pass that `is_adaptive` also saves when it has not been asked to.
    pub fn reluctance(&mut self, state_bytes: u64, is_adaptive: bool, is_asked: bool) -> Reluctance {
        self.state_bytes = state_bytes;
        self.supersteps += 1;
        let is_due = |bytes| is_adaptive && self.is_due(bytes);
        if is_asked || is_due(state_bytes) {
            if self.round_ends_soon() { Reluctance::ONLY_BETWEEN_ROUNDS } else { Reluctance::NONE }
        } else if self.round.is_some_and(|round| round.lasting_bytes > 0 && is_due(round.lasting_bytes)) {
            Reluctance::ONLY_BETWEEN_ROUNDS
        } else {
            Reluctance::NOT_YET
        }
    }

    fn is_due(&self, bytes: u64) -> bool {
        // A quick save of a pass that had hardly begun says nothing about what saving it would take now.
        let untimed_bytes = bytes.saturating_sub(2 * self.saved_bytes);
        let interval = SHORTEST_INTERVAL.max(Duration::from_secs(untimed_bytes / FIRST_INTERVAL_RATE));
        self.supersteps > UNMEASURED_SUPERSTEPS
            && Some(Instant::now()) >= self.due_at.max(Some(self.saved_at + interval))
    }

    /// Whether the round is likely to end before the work that is unsaved has doubled. One that overruns is not waited for.
    fn round_ends_soon(&self) -> bool {
        self.round.is_some_and(|Round { began, expected, .. }| {
            began.elapsed() < expected * 2
                && expected.saturating_sub(began.elapsed()) < self.saved_at.elapsed()
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Whether a pass wants to save at each barrier, if supersteps take ten seconds and its state has these sizes.
    async fn wishes(sizes: [u64; 4]) -> Vec<bool> {
        let mut timing = Timing::new();
        let mut wishes = Vec::new();
        for state_bytes in sizes {
            advance(10 * SECOND).await;
            wishes.push(timing.reluctance(state_bytes, true, false).allows(true));
        }
        wishes
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_start_does_not_make_a_pass_save_before_its_state_has_been_measured() {
        assert_eq!(wishes([0, 1 << 20, 1 << 30, 1 << 30]).await, [false; 4]);
        assert_eq!(wishes([0, 1 << 20, 1 << 20, 1 << 20]).await, [false, false, true, true]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_large_pass_saves_between_its_rounds_unless_one_overruns_while_it_is_asked_to() {
        let mut timing = Timing::new();
        timing.begin_round(8 << 20);
        for second in 1..=10 {
            advance(SECOND).await;
            let reluctance = timing.reluctance(1 << 30, true, false);
            assert_eq!([reluctance.allows(false), reluctance.allows(true)], [false, second >= 4]);
        }
        assert!(timing.reluctance(1 << 30, true, true).allows(false), "the first round may never end");
        timing.begin_round(8 << 20);
        for second in 1..=30 {
            advance(SECOND).await;
            assert_eq!(timing.reluctance(1 << 30, true, true).allows(false), second >= 20);
        }
    }
}
