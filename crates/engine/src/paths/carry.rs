//! One level's sums: each target adds up the numbers of its neighbours among the senders, lane by lane.
//!
//! Both passes are made of this. Forward, the senders are the frontier and the targets are the unseen vertices.
//! Backward, the senders are one level and the targets are the level before it. [`local`](super::local) serves the edges
//! within the node, and [`remote`](super::remote) those that leave it.

use phantom_layout::{Layout, Side};
use phantom_runtime::Workers;

use super::arrays::{Lanes, Masks, Member};
use super::numbers::Numbers;
use super::record::Record;
use super::sums::Push;
use super::workspace::{Arrays, Held};
use crate::channel::WORTH_FORKING;
use crate::plan::Plan;

/// Finding a row costs about as much as reading this many entries.
pub(super) const ROW_WEIGHT: usize = 4;

/// The senders or the targets of a level.
#[derive(Clone, Copy)]
pub(super) struct Party<'a> {
    pub masks: &'a Masks,
    /// The same in ascending order, if they have been listed.
    pub members: Option<&'a [Member]>,
    /// The side of the layout that leads from them to the other party.
    pub side: usize,
    /// About how many entries their rows have there.
    pub weight: usize,
}

/// What the threads of one level share.
pub(super) struct Carry<'a> {
    pub layout: &'a Layout,
    pub plan: &'a Plan,
    pub workers: &'a Workers,
    pub arrays: &'a Arrays,
    /// The lanes that take part.
    pub lanes: Lanes,
    pub is_forward: bool,
    pub senders: Party<'a>,
    pub targets: Party<'a>,
    /// Where to note the message slots that bring anything of use.
    pub record: Option<&'a Record>,
}

impl Carry<'_> {
    /// A way to add some numbers to the targets'. `is_alone` promises that no other thread is doing so.
    pub fn push<'b>(&'b self, from: &'b Numbers, held: &'b mut Vec<Held>, is_alone: bool) -> Push<'b> {
        let Self { arrays, is_forward, .. } = *self;
        let stripes = if is_alone { &arrays.stripes[..1] } else { &arrays.stripes };
        Push { arrays, from, is_forward, stripes, held }
    }
}

/// Cuts members whose rows have about `weight` entries into parts that are worth a thread each.
pub(super) fn split(members: &[Member], weight: usize) -> impl Iterator<Item = &[Member]> {
    members.chunks(members.len().div_ceil((weight / WORTH_FORKING).max(1)).max(1))
}

/// What reading a master's rows on one side costs, in entries.
#[inline]
pub(super) fn weight_of(side: &Side, master: usize) -> usize {
    ROW_WEIGHT + side.neighbours.positions(master).len() + side.terminals_of.positions(master).len()
}

/// Some positions below `len`, each with the number of positions that it stands for. Hubs come first in any list of
/// masters, so the first few hundred are all taken, and later ones ever more sparsely.
pub(super) fn sample(len: usize) -> impl Iterator<Item = (usize, usize)> {
    let stride = move |position: usize| (1 + position / 256).min(len - position);
    let next = move |&position: &usize| Some(position + stride(position)).filter(|&next| next < len);
    std::iter::successors((len > 0).then_some(0), next).map(move |position| (position, stride(position)))
}
