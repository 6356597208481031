//! The failure detector of one channel.
//!
//! The channel checks on itself [`CHECKS_PER_TIMEOUT`] times in each silence timeout. While barriers keep passing,
//! that costs nothing. When a superstep lasts from one check to the next, the channel probes its neighbours, whose
//! socket threads answer however busy their consumers are. Two things then break the exchange:
//!
//! - **A neighbour does not answer.** This also finds a frame that the network lost, because the sender's probe is
//!   stuck behind that frame.
//! - **A neighbour has finished the exchange, and this member still waits for frames.** They were lost in the last
//!   superstep, and their sender, which has left, probes no more.
//!
//! Time is counted in checks and not by the clock, so that a node that was itself paused blames nobody.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;

pub(super) const CHECKS_PER_TIMEOUT: u32 = 10;

#[derive(Default)]
pub(super) struct Liveness {
    /// By rank, for how many checks a probe has gone unanswered.
    unanswered: BTreeMap<usize, u32>,
    /// For how many checks nothing has come, since a neighbour left with the current superstep behind it.
    starved_checks: Option<u32>,
}

impl Liveness {
    /// A barrier proves that every member is alive.
    pub fn barrier_passed(&mut self) {
        self.unanswered.clear();
    }

    pub fn answered(&mut self, rank: usize) {
        self.unanswered.remove(&rank);
    }

    /// Counts a check against every probe that is outstanding.
    pub fn begin_check(&mut self) {
        self.unanswered.values_mut().for_each(|checks| *checks += 1);
    }

    /// Says whether to probe a neighbour now, which is so unless a probe of it is outstanding.
    pub fn begin_probe(&mut self, rank: usize) -> bool {
        let Entry::Vacant(probe) = self.unanswered.entry(rank) else { return false };
        probe.insert(0);
        true
    }

    /// A neighbour that has not answered for a whole timeout.
    pub fn silent_neighbour(&self) -> Option<usize> {
        self.unanswered.iter().find(|&(_, &checks)| checks >= CHECKS_PER_TIMEOUT).map(|(&rank, _)| rank)
    }

    /// A neighbour has left after finishing the superstep that this member is still in.
    pub fn neighbour_finished(&mut self) {
        self.starved_checks.get_or_insert(0);
    }

    pub fn frame_came(&mut self) {
        self.starved_checks = None;
    }

    /// Counts a check, and says whether this member has been starved for a whole timeout since a neighbour finished.
    pub fn check_for_lost_frame(&mut self, is_starved: bool) -> bool {
        self.starved_checks = self.starved_checks.filter(|_| is_starved).map(|checks| checks + 1);
        self.starved_checks >= Some(CHECKS_PER_TIMEOUT)
    }
}
