//! Policy for how much work one pass takes from the queue.
//!
//! This is guided self-scheduling (Polychronopoulos and Kuck, 1987): a pass takes a small part of the work that is left,
//! so passes get shorter towards the end of the night, and a wrong prediction leaves only a short tail. A pass is cut
//! between turns, which costs almost nothing. It is cut within a turn only for groups that would otherwise stand idle,
//! because each part then walks the edges again.

use super::decision::Grant;
use super::lanes::{Lanes, Room};
use super::measurements::{Measurements, Shape};
use super::slots::USUAL_OVERLAP;
use crate::effort::{Demand, Effort};

/// Work of fewer seconds than this is not worth another pass, unless a group is waiting for it.
pub const LEAST_SECONDS: f64 = 0.5;
/// To run beside others, a pass takes this many times fewer lanes.
pub const NARROWING: usize = 2;
/// Where cutting has a cost, what is only this many times a share is left whole.
const TOLERANCE: f64 = 1.25;

/// A group's part in the work that is left, as a pass of one algorithm finds it.
#[derive(Clone, Copy)]
pub struct Share<'a> {
    pub measured: &'a Measurements,
    pub algorithm: &'a str,
    pub shape: Shape,
    pub seconds: f64,
    /// What the waiting passes of other algorithms would take, one after another.
    pub unlike: f64,
    /// Whether there are other groups.
    pub has_peers: bool,
    /// How many groups run no pass, this one included.
    pub takers: usize,
}

impl Share<'_> {
    /// The room for a pass that would have this `grant` otherwise. If that is bulky while much unlike work waits, the pass
    /// runs narrower, so that others fit beside it and fill its waits.
    pub fn room(self, room: Room, grant: Grant, demands: impl Iterator<Item = Demand>) -> Room {
        let effort = self.measured.effort(demands).at_width(grant.width);
        let breadth = effort.lanes.min(effort.width);
        let own = self.alone(effort);
        let is_in_the_way = self.may_crowd()
            && breadth > 1
            && room.is_bulky(grant.bytes)
            && own + self.unlike > TOLERANCE * own;
        if is_in_the_way { room.narrowed_to(breadth.next_power_of_two() / NARROWING) } else { room }
    }

    /// Whether a pass will have waits, and there is other work to fill them.
    pub fn may_crowd(self) -> bool {
        self.shape.is_spread && self.unlike > 0.0
    }

    /// How many lanes a pass may have, if it would be `full` otherwise. It `can_overlap` with another in its group.
    pub fn lanes(self, full: &Lanes, can_overlap: bool) -> usize {
        // A cut leaves lanes empty, and each part has arrays of its own. So in one group it pays only if the parts can
        // fill each other's waits.
        if !self.has_peers && !can_overlap {
            return usize::MAX;
        }
        let effort = self.measured.effort(full.demands());
        let turn = self.alone(effort) / effort.turns() as f64;
        let parts = (turn / (TOLERANCE * self.seconds)).ceil() as usize;
        if parts > 1 && self.takers > 1 {
            return full.breadth().div_ceil(parts.min(self.takers));
        }
        let least = if self.takers > 1 { 0.0 } else { LEAST_SECONDS };
        // With more, it would outlast the passes that it shares the group with.
        let turns = ((self.seconds / USUAL_OVERLAP).max(least) / turn) as usize;
        effort.width.saturating_mul(turns.max(1))
    }

    /// Into how many pieces a job should be split, if a pass may have so many `lanes`.
    pub fn pieces(self, demand: Demand, lanes: usize) -> usize {
        let alone = self.alone(self.measured.effort([demand]));
        // In one group, pieces can only fill each other's waits.
        let is_worth_it = alone > LEAST_SECONDS && (self.has_peers || alone > TOLERANCE * self.seconds);
        if is_worth_it { demand.lanes.div_ceil(lanes) } else { 1 }
    }

    fn alone(self, effort: Effort) -> f64 {
        self.measured.time(self.algorithm, effort, self.shape).alone()
    }
}
