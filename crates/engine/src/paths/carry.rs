//! One step's sums: each target adds up the numbers of its neighbours among the senders, lane by lane.
//!
//! Both passes are made of this. Forward, the senders are the frontier and the targets are the unseen vertices.
//! Backward, the senders are one level and the targets are the level before it. [`remote`](super::remote) brings the
//! numbers of other nodes, and [`local`](super::local) then makes the sums.

use phantom_layout::{Layout, Side};
use phantom_runtime::Workers;

use super::arrays::{Lanes, Masks, Member};
use super::levels::Level;
use super::store::Store;
use super::workspace::Arrays;
use crate::plan::Plan;

/// Finding a row costs about as much as reading this many entries.
pub(super) const ROW_WEIGHT: usize = 4;

/// What the threads of one step share.
#[derive(Clone, Copy)]
pub(super) struct Carry<'a> {
    pub layout: &'a Layout,
    pub plan: &'a Plan,
    pub workers: &'a Workers,
    pub arrays: &'a Arrays,
    pub store: &'a Store,
    /// The lanes that take part.
    pub lanes: Lanes,
    /// The masters that send, the side of the layout by which they do, and about how many entries their rows have there.
    pub level: &'a Level,
    pub side: usize,
    pub weight: usize,
}

/// What reading a master's rows on one side costs, in entries.
#[inline]
pub(super) fn weight_of(side: &Side, master: usize) -> usize {
    ROW_WEIGHT + side.neighbours.positions(master).len() + side.terminals_of.positions(master).len()
}

/// Some of a level's members that have any of some lanes, each with just those, and the weight of all that it stands for.
pub(super) fn weigh(level: &Level, lanes: Lanes, side: &Side) -> impl Iterator<Item = (Member, usize)> {
    let members = level.at(sample(level.len())).filter(move |(member, _)| member.lanes & lanes != 0);
    members.map(move |(member, stands_for)| {
        (Member { lanes: member.lanes & lanes, ..member }, weight_of(side, member.number()) * stands_for)
    })
}

/// About how many entries the rows on one side have, of the masters whose masks have any of some lanes.
pub(super) fn weigh_masks(masks: &Masks, lanes: Lanes, side: &Side) -> usize {
    let chosen = sample(masks.masters()).filter(|&(master, _)| masks.get(master) & lanes != 0);
    chosen.map(|(master, stands_for)| weight_of(side, master) * stands_for).sum()
}

/// Some positions below `len`, each with the number of positions that it stands for. Hubs come first in any list of
/// masters, so the first few hundred are all taken, and later ones ever more sparsely.
pub(super) fn sample(len: usize) -> impl Iterator<Item = (usize, usize)> {
    let stride = move |position: usize| (1 + position / 256).min(len - position);
    let next = move |&position: &usize| Some(position + stride(position)).filter(|&next| next < len);
    std::iter::successors((len > 0).then_some(0), next).map(move |position| (position, stride(position)))
}
