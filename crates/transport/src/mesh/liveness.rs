//! The failure detector of one channel.
//!
//! The channel checks on itself [`CHECKS_PER_TIMEOUT`] times in each silence timeout. While barriers keep passing,
//! that costs nothing. When a superstep lasts from one check to the next, the channel probes its neighbours, whose
//! socket threads answer however busy their consumers are. Two things then break the exchange:
//!
//! - **A neighbour does not answer,** and the [arbiter](crate::Arbiter), which is asked at each check from the timeout on, will
//!   wait no longer. This also finds a frame that the network lost, because the sender's probe is stuck behind that frame.
//! - **A neighbour has finished the exchange, and this member still waits for frames.** They were lost in the last
//!   superstep, and their sender, which has left, probes no more.
//!
//! Neither counts time in which the links concerned make [progress](super::progress), since what is awaited may be queued there.
//! Time is counted in checks and not by the clock, so that a node that was itself paused blames nobody.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

pub(super) const CHECKS_PER_TIMEOUT: u32 = 10;

#[derive(Default)]
pub(super) struct Liveness {
    /// By rank, the waits for answers to probes.
    unanswered: BTreeMap<usize, Wait>,
    /// The wait for any frame, since a neighbour left with the current superstep behind it.
    starvation: Option<Wait>,
    /// Whether no barrier passed between the last two checks.
    pub is_held_up: bool,
}

#[derive(Default)]
struct Wait {
    /// The links' count of progress at the last check.
    progress: Option<u64>,
    checks_without_progress: u32,
}

impl Wait {
    fn count_check(&mut self, progress: u64) {
        let has_moved = self.progress.replace(progress).is_some_and(|earlier| earlier != progress);
        self.checks_without_progress = if has_moved { 0 } else { self.checks_without_progress + 1 };
    }

    fn is_overdue(&self) -> bool {
        self.checks_without_progress >= CHECKS_PER_TIMEOUT
    }
}

impl Liveness {
    /// A barrier proves that every member is alive.
    pub fn barrier_passed(&mut self) {
        self.unanswered.clear();
        self.is_held_up = false;
    }

    pub fn answered(&mut self, rank: usize) {
        self.unanswered.remove(&rank);
    }

    /// Counts a check against every probe that is outstanding, given the `progress` of the link to each rank.
    pub fn begin_check(&mut self, progress: impl Fn(usize) -> u64) {
        self.is_held_up = true;
        self.unanswered.iter_mut().for_each(|(&rank, wait)| wait.count_check(progress(rank)));
    }

    /// Says whether to probe a neighbour now, which is so unless a probe of it is outstanding.
    pub fn begin_probe(&mut self, rank: usize) -> bool {
        let Entry::Vacant(probe) = self.unanswered.entry(rank) else { return false };
        probe.insert(Wait::default());
        true
    }

    /// The neighbour that has not answered for longest, if that is a whole timeout, and for how many checks.
    pub fn silent_neighbour(&self) -> Option<(usize, u32)> {
        let overdue = self.unanswered.iter().rev().filter(|(_, wait)| wait.is_overdue());
        overdue.map(|(&rank, wait)| (rank, wait.checks_without_progress)).max_by_key(|&(_, checks)| checks)
    }

    pub fn awaits(&self, rank: usize) -> bool {
        self.unanswered.contains_key(&rank)
    }

    /// A neighbour has left after finishing the superstep that this member is still in.
    pub fn neighbour_finished(&mut self) {
        self.starvation.get_or_insert_default();
    }

    pub fn frame_came(&mut self) {
        self.starvation = None;
    }

    /// Counts a check, and says whether this member has been starved for a whole timeout since a neighbour finished.
    pub fn check_for_lost_frame(&mut self, is_starved: bool, progress: impl FnOnce() -> u64) -> bool {
        self.starvation.take_if(|_| !is_starved);
        let Some(wait) = &mut self.starvation else { return false };
        wait.count_check(progress());
        wait.is_overdue()
    }
}
