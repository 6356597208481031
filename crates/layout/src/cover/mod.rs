//! Groups the edges between two nodes into as few message slots as can be found quickly.
//!
//! The fewest slots would be a minimum vertex cover of those edges. Giving each edge to the end that has more of them
//! comes close, and depends only on counts, so both nodes reach the same answer in any order. It takes three sweeps
//! over the cut edges, for both directions at once:
//!
//! 1. Count each vertex's edges to the other node.
//! 2. Each edge votes for a mirror of the end that has more. An end with enough votes gets one.
//! 3. Each edge joins a mirror of one of its ends, or else is a phantom.
//!
//! `cut` has the sweep itself, and `slots` puts the outcome into the order on which both nodes agree.
//!
//! What happens to an edge is as hard to predict as a coin. So edges are handled in batches, by loops with no branch,
//! in which the processor can work on many at once. That is why `&` and `|` stand where `&&` and `||` would be usual.

mod cut;
mod slots;

use parking_lot::Mutex;
use phantom_format::graph::Topology;
use phantom_runtime::Workers;

use self::cut::{ARRIVING, BATCH, Counters, Cut, HERE, LEAVING, THERE};
pub(crate) use self::slots::SlotEnds;
use self::slots::UnsortedSlots;
use crate::numbering::Numbering;
use crate::rule::Rule;

/// What an edge is on this node. If it is neither, it belongs to a mirror on the peer, and is not listed here.
const MEMBER: u8 = 1;
const PHANTOM: u8 = 2;

/// The message slots with each rank, for the edges that leave this node and for those that arrive.
pub(crate) fn cover(
    numbering: &Numbering,
    shards: &[Topology],
    rule: Rule,
    workers: &Workers,
) -> [Vec<SlotEnds>; 2] {
    let idle_counters = Mutex::new(Vec::new());
    let by_peer = workers.map(0..numbering.nodes(), |peer| {
        let idle = idle_counters.lock().pop();
        let mut counters = idle.unwrap_or_else(|| Counters::new(numbering));
        let mut cut = Cut::new(numbering, shards, peer, &mut counters);
        let mut slots = [UnsortedSlots::default(), UnsortedSlots::default()];
        // With no counts, every edge votes for its target.
        if rule.two_sided {
            count_edges(&mut cut);
        }
        vote(&mut cut, rule.threshold, &mut slots);
        assign(&mut cut, rule.threshold, &mut slots);
        cut.clear_counters();

        let [leaving, arriving] = slots;
        let masters = numbering.masters();
        let sorted = (leaving.sort(LEAVING, masters), arriving.sort(ARRIVING, masters));
        idle_counters.lock().push(counters);
        sorted
    });
    let (leaving, arriving) = by_peer.into_iter().unzip();
    [leaving, arriving]
}

fn count_edges(cut: &mut Cut) {
    cut.sweep(|block, edges| {
        for (end, counters) in block.counters.iter_mut().enumerate() {
            for edge in edges {
                let counter = &mut counters[edge.counter(end)];
                counter.edges = counter.edges.saturating_add(1);
            }
        }
    });
}

/// Counts the votes, and notes each master here that the peer will mirror, when it reaches the threshold.
fn vote(cut: &mut Cut, threshold: u16, slots: &mut [UnsortedSlots; 2]) {
    let mut choices = [0u8; BATCH];
    let mut selected = [0; BATCH];
    cut.sweep(|block, edges| {
        // Reading a counter just after a part of it was written would stall, so all reads come first.
        for (&edge, choice) in edges.iter().zip(&mut choices) {
            *choice = edge.preferred_end(block.counters_of(edge)) as u8;
        }
        let vote_and_elect_here = |i: usize| {
            // The remainder changes nothing, but spares a bounds check.
            let end = usize::from(choices[i]) % 2;
            let votes = &mut block.counters[end][edges[i].counter(end)].votes;
            let before = std::mem::replace(votes, votes.saturating_add(1));
            (u16::from(before) + 1 == threshold) & (end == HERE)
        };
        for &i in select(edges.len(), vote_and_elect_here, &mut selected) {
            let edge = edges[usize::from(i)];
            slots[edge.side()].mirrored.push(block.master(edge, HERE));
        }
    });
}

/// Notes the edges that are members of a mirror here, and those that are phantoms.
fn assign(cut: &mut Cut, threshold: u16, slots: &mut [UnsortedSlots; 2]) {
    let mut kinds = [0u8; BATCH];
    let mut selected = [0; BATCH];
    cut.sweep(|block, edges| {
        for (&edge, kind) in edges.iter().zip(&mut kinds) {
            let counters = block.counters_of(edge);
            let is_mirrored = |end: usize| u16::from(counters[end].votes) >= threshold;
            // An edge whose preferred end got no mirror still joins a mirror of its other end, which costs nothing.
            let is_member =
                is_mirrored(THERE) & ((edge.preferred_end(counters) == THERE) | !is_mirrored(HERE));
            let is_phantom = !is_mirrored(HERE) & !is_mirrored(THERE);
            *kind = u8::from(is_member) * MEMBER + u8::from(is_phantom) * PHANTOM;
        }
        for &i in select(edges.len(), |i| kinds[i] == MEMBER, &mut selected) {
            let edge = edges[usize::from(i)];
            slots[edge.side()].members.push(block.sort_key(edge, THERE));
        }
        for &i in select(edges.len(), |i| kinds[i] == PHANTOM, &mut selected) {
            let edge = edges[usize::from(i)];
            slots[edge.side()].phantoms.push(block.sort_key(edge, edge.target_end()));
        }
    });
}

/// The numbers below `count` that pass `test`, found without a branch. Each is tested once, in order.
#[inline]
fn select(count: usize, mut test: impl FnMut(usize) -> bool, selected: &mut [u16; BATCH]) -> &[u16] {
    let mut len = 0;
    for i in 0..count.min(BATCH) {
        selected[len % BATCH] = i as u16;
        len += usize::from(test(i));
    }
    &selected[..len]
}
