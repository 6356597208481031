//! Policy for how much work one pass takes from the queue.
//!
//! This is guided self-scheduling (Polychronopoulos and Kuck, 1987): a pass takes a small part of the work that is left,
//! so passes get shorter towards the end of the night, and a wrong prediction leaves only a short tail. A pass is cut
//! between turns, which costs almost nothing. It is cut within a turn only for groups that would otherwise stand idle,
//! because each part then walks the edges again.

use super::lanes::Lanes;
use super::measurements::{Measurements, Shape};
use super::queue::Queued;
use super::slots::USUAL_OVERLAP;

/// A pass takes at most this part of a group's share of the work, unless one turn is more.
const PART: f64 = 0.25;
/// Work of fewer seconds than this is not worth another pass, unless a group is waiting for it.
pub const LEAST_SECONDS: f64 = 0.5;
/// Where cutting has a cost, what is only this many times a share is left whole.
const TOLERANCE: f64 = 1.25;

/// How long a new pass may be.
#[derive(Clone, Copy)]
pub enum Limit {
    /// It starts only if it would end within so many seconds, beside others.
    Within(Shape, f64),
    Share(Share),
}

/// A group's part in the work that is left.
#[derive(Clone, Copy)]
pub struct Share {
    pub shape: Shape,
    pub seconds: f64,
    /// Whether there are other groups.
    pub has_peers: bool,
    /// How many groups run no pass, this one included.
    pub takers: usize,
}

impl Limit {
    /// How many lanes a pass may have, if it would be `full` otherwise. It `can_overlap` with another in its group.
    pub fn lanes(self, first: &Queued, full: &Lanes, measured: &Measurements, can_overlap: bool) -> usize {
        let effort = measured.effort(full.demands());
        let time = |shape| measured.time(&first.job.algorithm, effort, shape);
        let share = match self {
            Self::Within(shape, seconds) if time(shape).alone() * USUAL_OVERLAP > seconds => return 0,
            // A cut leaves lanes empty, and each part has arrays of its own. So in one group it pays only if the parts
            // can fill each other's waits.
            Self::Share(share) if share.has_peers || can_overlap => share,
            _ => return usize::MAX,
        };
        let turn = time(share.shape).alone() / effort.turns() as f64;
        let parts = (turn / (TOLERANCE * share.seconds)).ceil() as usize;
        if parts > 1 && share.takers > 1 {
            return effort.lanes.min(effort.width).div_ceil(parts.min(share.takers));
        }
        let least = if share.takers > 1 { 0.0 } else { LEAST_SECONDS };
        let turns = ((PART * share.seconds).max(least) / turn) as usize;
        effort.width.saturating_mul(turns.max(1))
    }

    /// Into how many pieces a job should be split, if a pass may have so many `lanes`.
    pub fn pieces(self, job: &Queued, lanes: usize, measured: &Measurements) -> usize {
        let Self::Share(share) = self else { return 1 };
        let alone = measured.time(&job.job.algorithm, measured.effort([job.demand]), share.shape).alone();
        // In one group, pieces can only fill each other's waits.
        let is_worth_it = alone > LEAST_SECONDS && (share.has_peers || alone > TOLERANCE * share.seconds);
        if is_worth_it { job.demand.lanes.div_ceil(lanes) } else { 1 }
    }
}
