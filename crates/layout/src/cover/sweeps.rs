//! The three sweeps that decide what each cut edge becomes.
//!
//! What happens to an edge is as hard to predict as a coin. So edges are handled in batches, by loops with no branch,
//! in which the processor can work on many at once. That is why `&` and `|` stand where `&&` and `||` would be usual.

use phantom_format::graph::{Link, Segment, ShardId};

use super::cut::{BATCH, Block, Cut, Edge, HERE, SortKey, THERE, for_batches};

/// What an edge is on this node. If it is neither, it belongs to a mirror on the peer, and is not listed here.
const MEMBER: u8 = 1;
const PHANTOM: u8 = 2;

/// Some edges between the masters of one local shard and the mirrors of one remote shard.
pub(crate) struct MemberLinks {
    /// A row is a master's index, and a column is a [mirror index](super::Mirrors). The way says only whether the edge
    /// is mutual.
    pub segment: Segment,
    pub peer_shard: ShardId,
    pub side: usize,
}

pub(super) fn count_edges(cut: &mut Cut) {
    cut.sweep(|_: &mut (), block, segment| {
        for_batches(segment, |edges| {
            for (end, counters) in block.counters.iter_mut().enumerate() {
                for edge in edges {
                    let counter = &mut counters[edge.counter(end)];
                    counter.edges = counter.edges.saturating_add(1);
                }
            }
        });
    });
}

/// Counts the votes, and returns the masters that get a mirror, by end and side.
pub(super) fn vote(cut: &mut Cut, threshold: u16) -> [[Vec<u32>; 2]; 2] {
    let by_shard = cut.sweep(|elected: &mut [[Vec<u32>; 2]; 2], block, segment| {
        let mut choices = [0u8; BATCH];
        let mut selected = [0; BATCH];
        for_batches(segment, |edges| {
            // Reading a counter just after a part of it was written would stall, so all reads come first.
            for (&edge, choice) in edges.iter().zip(&mut choices) {
                *choice = edge.preferred_end(block.counters_of(edge)) as u8;
            }
            // The remainder changes nothing, but spares a bounds check.
            let chosen_end = |i: usize| usize::from(choices[i]) % 2;
            let vote_and_elect = |i: usize| {
                let votes = &mut block.counters[chosen_end(i)][edges[i].counter(chosen_end(i))].votes;
                let before = std::mem::replace(votes, votes.saturating_add(1));
                u16::from(before) + 1 == threshold
            };
            for &i in select(edges.len(), vote_and_elect, &mut selected) {
                let edge = edges[usize::from(i)];
                let end = chosen_end(i.into());
                elected[end][edge.side()].push(block.master(edge, end));
            }
        });
    });
    let all = |end: usize, side: usize| Vec::from_iter(by_shard.iter().map(|of| &of[end][side][..])).concat();
    [HERE, THERE].map(|end| [0, 1].map(|side| all(end, side)))
}

/// What the last sweep has found in one local shard.
#[derive(Default)]
struct Assigned {
    members: Vec<MemberLinks>,
    /// By side. The major end is the target.
    phantoms: [Vec<SortKey>; 2],
    /// The members of the current segment, by side.
    links: [Vec<Link>; 2],
}

/// Returns the edges that are members of a mirror here, by local shard, and those that are phantoms, by side.
pub(super) fn assign(cut: &mut Cut, threshold: u16) -> (Vec<Vec<MemberLinks>>, [Vec<SortKey>; 2]) {
    let by_shard = cut.sweep(|assigned: &mut Assigned, block, segment| {
        for_batches(segment, |edges| assigned.add(block, edges, threshold));
        for (side, links) in assigned.links.iter_mut().enumerate().filter(|(_, links)| !links.is_empty()) {
            let segment = block.pack(&std::mem::take(links));
            assigned.members.push(MemberLinks { segment, peer_shard: block.peer_shard, side });
        }
    });
    let mut members = Vec::new();
    let mut phantoms =
        [0, 1].map(|side| Vec::with_capacity(by_shard.iter().map(|of| of.phantoms[side].len()).sum()));
    for mut assigned in by_shard {
        // A sweep takes the peer's shards in any order, and each one's segments in order.
        assigned.members.sort_by_key(|links| links.peer_shard);
        members.push(assigned.members);
        for (all, more) in phantoms.iter_mut().zip(assigned.phantoms) {
            all.extend(more);
        }
    }
    (members, phantoms)
}

impl Assigned {
    #[inline]
    fn add(&mut self, block: &Block, edges: &[Edge], threshold: u16) {
        let mut kinds = [0u8; BATCH];
        let mut selected = [0; BATCH];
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
            self.links[edge.side()].push(block.member_link(edge));
        }
        for &i in select(edges.len(), |i| kinds[i] == PHANTOM, &mut selected) {
            let edge = edges[usize::from(i)];
            self.phantoms[edge.side()].push(block.sort_key(edge, edge.target_end()));
        }
    }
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
