//! The three sweeps that decide what each cut edge becomes.
//!
//! What happens to an edge is as hard to predict as a coin. So a batch of links goes through several short loops with
//! no branch: some that only read or write counters, in which the processor overlaps the cache misses, and some that
//! only decide, in vector instructions. That is why truth values are the numbers 0 and 1 here.

use phantom_format::graph::{Link, LinkBatch, Strip, Way};
use phantom_format::groups::{self, GROUP};

use super::cut::{ARRIVING, Counter, Cut, HERE, LEAVING, MemberLinks, Phantom, ShardEnd, THERE};
use crate::entry::Entry;
use crate::rule::Rule;

const SIDES: [usize; 2] = [LEAVING, ARRIVING];

/// One item for each link of a batch. Those beyond its last link mean nothing.
type ByLink<T> = [T; LinkBatch::MAX];

/// Runs the first two sweeps, and returns how many votes a mirror needs.
pub(super) fn elect(cut: &mut Cut, rule: Rule) -> u32 {
    // Votes stop at 255, so a higher threshold must not look as if the next vote reached it.
    let threshold = if rule.threshold > 255 { u32::MAX } else { rule.threshold.into() };
    // With no counts, every edge votes for its target.
    if rule.two_sided {
        count_edges(cut);
    }
    vote(cut, threshold);
    threshold
}

fn count_edges(cut: &mut Cut) {
    cut.sweep(|mut ends, strip| {
        strip.visit(|links| {
            let edges = by_link(links, |_, way| Counter::of(SIDES.map(|side| is_on(way, side)), [0, 0]));
            for (end, indices) in ends.iter_mut().zip([links.rows, links.columns]) {
                for (&index, &edges) in indices.iter().zip(&edges) {
                    end.counters[index as usize].add(edges);
                }
            }
        });
    });
}

/// Counts the votes, and notes each vertex that gets a mirror when it reaches the threshold.
fn vote(cut: &mut Cut, threshold: u32) {
    cut.sweep(|mut ends, strip| {
        strip.visit(|links| {
            let [here, there] = read_counters(&ends, links);
            for (end, indices) in [(HERE, links.rows), (THERE, links.columns)] {
                let votes = by_link(links, |i, way| {
                    let prefers_end = |side| u32::from(prefers_there(here[i], there[i], side) == end as u32);
                    Counter::of([0, 0], SIDES.map(|side| is_on(way, side) & prefers_end(side)))
                });
                let mut before = [Counter::default(); LinkBatch::MAX];
                let ShardEnd { counters, elected, .. } = &mut *ends[end];
                for ((&index, &votes), before) in indices.iter().zip(&votes).zip(&mut before) {
                    *before = counters[index as usize];
                    counters[index as usize].add(votes);
                }
                for side in SIDES {
                    let reaches = |i: usize| u32::from(before[i].votes(side) + 1 == threshold);
                    for_chosen(
                        links,
                        |i, _| votes[i].votes(side) & reaches(i),
                        |i| elected[side].push(indices[i]),
                    );
                }
            }
        });
    });
}

/// Notes the edges that are members of a mirror here, and those that are phantoms. The rest belong to a mirror on the
/// peer, and are not listed here.
pub(super) fn assign(cut: &mut Cut, threshold: u32) {
    cut.sweep(|mut ends, strip| {
        // Members keep the order of their block, whose rows are in the shard with the smaller number.
        let is_transposed = ends[THERE].id < ends[HERE].id;
        let mut members = SIDES.map(|_| Vec::with_capacity(strip.links()));
        strip.visit(|links| {
            let [here, there] = read_counters(&ends, links);
            let is_mutual = |i: usize| links.ways[i] == Way::Both as u32;
            for side in SIDES {
                let is_member =
                    |i: usize, way| is_on(way, side) & is_member(here[i], there[i], side, threshold);
                let mirror_indices = &*ends[THERE].mirror_indices;
                for_chosen(links, is_member, |i| {
                    let member = links.rows[i];
                    let mirror = mirror_indices[links.columns[i] as usize][side];
                    let [row, column] = if is_transposed { [mirror, member] } else { [member, mirror] };
                    members[side].push(Link::new(
                        row,
                        column,
                        if is_mutual(i) { Way::Both } else { Way::Out },
                    ));
                });

                let is_phantom =
                    |i: usize, way| is_on(way, side) & is_phantom(here[i], there[i], side, threshold);
                let [source, target] = if side == LEAVING { [HERE, THERE] } else { [THERE, HERE] };
                let indices = [links.rows, links.columns];
                for_chosen(links, is_phantom, |i| {
                    let source = Entry::new(ends[source].master(indices[source][i]), is_mutual(i));
                    ends[target].phantoms.push(Phantom::new(indices[target][i], source));
                });
            }
        });
        let peer_shard = ends[THERE].id;
        for (side, links) in members.iter().enumerate().filter(|(_, links)| !links.is_empty()) {
            let strip = if is_transposed { Strip::pack(links).transposed() } else { Strip::pack(links) };
            ends[HERE].members.push(MemberLinks { strip, peer_shard, side });
        }
    });
}

/// Whether an edge joins a mirror here. One whose preferred end got no mirror still joins a mirror of its other end, which
/// costs nothing.
#[inline(always)]
pub(super) fn is_member(here: Counter, there: Counter, side: usize, threshold: u32) -> u32 {
    let may_join = prefers_there(here, there, side) | u32::from(here.votes(side) < threshold);
    u32::from(there.votes(side) >= threshold) & may_join
}

/// Whether neither end of an edge has a mirror.
#[inline(always)]
pub(super) fn is_phantom(here: Counter, there: Counter, side: usize, threshold: u32) -> u32 {
    u32::from(here.votes(side) < threshold) & u32::from(there.votes(side) < threshold)
}

/// Whether a link has an edge on a side. A way has a bit for each.
#[inline]
fn is_on(way: u32, side: usize) -> u32 {
    way >> side & 1
}

/// Whether an edge would rather have its end on the peer mirrored. It prefers its target, unless its source has more
/// edges.
#[inline]
fn prefers_there(here: Counter, there: Counter, side: usize) -> u32 {
    u32::from(there.edges(side) + u32::from(side == LEAVING) > here.edges(side))
}

/// The counters at both ends of each link.
#[inline]
fn read_counters(ends: &[&mut ShardEnd; 2], links: LinkBatch) -> [ByLink<Counter>; 2] {
    let mut read = [[Counter::default(); LinkBatch::MAX]; 2];
    for ((read, end), indices) in read.iter_mut().zip(ends).zip([links.rows, links.columns]) {
        let counters = &*end.counters;
        read.iter_mut().zip(indices).for_each(|(read, &index)| *read = counters[index as usize]);
    }
    read
}

/// Makes an item from each link's place in the batch and its way.
#[inline(always)]
fn by_link<T: Copy + Default>(links: LinkBatch, item: impl Fn(usize, u32) -> T) -> ByLink<T> {
    let mut items = [T::default(); LinkBatch::MAX];
    for (i, (slot, &way)) in items.iter_mut().zip(links.ways).enumerate() {
        *slot = item(i, way);
    }
    items
}

/// Calls `visit`, in order, with the place of each link for which `is_chosen` is not zero.
#[inline(always)]
fn for_chosen(links: LinkBatch, is_chosen: impl Fn(usize, u32) -> u32, mut visit: impl FnMut(usize)) {
    let chosen = by_link(links, is_chosen);
    for (word, chosen) in chosen.as_chunks::<64>().0.iter().enumerate() {
        let mut bits =
            u64::from_le_bytes(std::array::from_fn(|i| groups::nonzero(chosen.as_chunks::<GROUP>().0[i])));
        while bits != 0 {
            visit(64 * word + bits.trailing_zeros() as usize);
            bits &= bits - 1;
        }
    }
}
