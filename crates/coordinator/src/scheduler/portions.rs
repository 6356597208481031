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
/// A turn that takes over this part of a group's share is halved, provided that half of it takes less than this part of the whole.
const HEAVY: f64 = 0.5;
const WORTH_HALVING: f64 = 0.85;

/// A group's part in the work that is left, as a pass of one algorithm finds it.
#[derive(Clone, Copy)]
pub struct Share<'a> {
    pub measured: &'a Measurements,
    pub algorithm: &'a str,
    pub shape: Shape,
    /// In how many seconds all the work would end, if every group took its fair share.
    pub fair: f64,
    /// The same, or less if the queue is too short for all the groups that are idle.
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
            return effort.of_one_turn().lanes.div_ceil(parts.min(self.takers));
        }
        if let Some(lanes) = self.lanes_of_a_heavy_turn(full) {
            return lanes;
        }
        let least = if self.takers > 1 { 0.0 } else { LEAST_SECONDS };
        // With more, it would outlast the passes that it shares the group with.
        let turns = ((self.seconds / USUAL_OVERLAP).max(least) / turn) as usize;
        let lanes = effort.turn().saturating_mul(turns.max(1));
        // A few lanes that are left over would take nearly a whole turn's time and memory.
        if 2 * effort.lanes.saturating_sub(lanes) <= effort.turn() { usize::MAX } else { lanes }
    }

    /// How many of a pass's first lanes a group takes, if a whole turn of them would be most of its share. Others can then
    /// take the rest, and other algorithms' work evens out what a wrong prediction leaves.
    fn lanes_of_a_heavy_turn(self, full: &Lanes) -> Option<usize> {
        let seconds = |lanes: usize| {
            let effort = self.measured.effort(full.demands().take(lanes)).in_turns_of(lanes).of_one_turn();
            self.measured.time(self.algorithm, effort, self.shape).among(USUAL_OVERLAP)
        };
        let whole = Effort::of(full.demands()).of_one_turn().lanes;
        let mut lanes = whole;
        while self.has_peers
            && self.unlike > 0.0
            && lanes > 1
            && seconds(lanes) > (HEAVY * self.fair).max(LEAST_SECONDS)
            && seconds(lanes.div_ceil(2)) < WORTH_HALVING * seconds(lanes)
        {
            lanes = lanes.div_ceil(2);
        }
        (lanes < whole).then_some(lanes)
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
