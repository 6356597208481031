//! The first two sweeps over a cut, once more, for whoever must know what a finished layout has made of each edge.

use phantom_format::graph::Topology;
use phantom_runtime::Workers;

use super::cut::{Cut, HERE, THERE, for_each_cut};
use super::{slots, sweeps};
use crate::numbering::Numbering;
use crate::rule::Rule;
use crate::runs::RunMap;

/// Which vertices are mirrored between this node and one peer.
pub(crate) struct Election<'a, 'c> {
    pub peer: usize,
    cut: &'a Cut<'c>,
    threshold: u32,
    /// By the peer's local shard and by side.
    mirrors: Vec<[RunMap; 2]>,
}

/// What a cut edge is to this node.
pub(crate) enum Role {
    Member,
    Phantom,
    MemberOnPeer,
}

/// Visits the election with each peer, several at a time.
pub(crate) fn for_each_election(
    numbering: &Numbering,
    shards: &[Topology],
    rule: Rule,
    workers: &Workers,
    visit: impl Fn(&Election) + Sync,
) {
    for_each_cut(numbering, shards, workers, |peer, mut cut| {
        if peer != numbering.rank() {
            let threshold = sweeps::elect(&mut cut, rule);
            let mirrors = slots::number_mirrors(&mut cut);
            visit(&Election { peer, cut: &cut, threshold, mirrors });
            cut.clear_counters();
        }
    });
}

impl Election<'_, '_> {
    /// The role of an edge on a side, given the local shard and the index of its end here and of that on the peer.
    #[inline]
    pub fn role(&self, ends: [(usize, u32); 2], side: usize) -> Role {
        let [here, there] =
            [HERE, THERE].map(|end| self.cut.ends[end][ends[end].0].counters[ends[end].1 as usize]);
        if sweeps::is_member(here, there, side, self.threshold) == 1 {
            Role::Member
        } else if sweeps::is_phantom(here, there, side, self.threshold) == 1 {
            Role::Phantom
        } else {
            Role::MemberOnPeer
        }
    }

    /// The index of each mirrored vertex in one of the peer's shards, with its mirror's number among those of that peer.
    pub fn mirrors(&self, far_shard: usize, side: usize) -> impl Iterator<Item = (u32, usize)> {
        let end = &self.cut.ends[THERE][far_shard];
        end.elected[side].iter().map(move |&index| {
            let mirror_index = end.mirror_indices[index as usize][side];
            (index, self.mirrors[far_shard][side].numbers(mirror_index..mirror_index + 1).start as usize)
        })
    }
}
