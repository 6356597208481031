//! The order of the message slots between two nodes, on which both must agree.
//!
//! Mirrors are ordered by the number of the master that they stand for, and phantoms by their target and then their
//! source. Each node knows the other's numbers, so each can sort its own ends into that order. It sorts shard by shard,
//! and then takes the shards' runs in turn, as masters are numbered.

use super::cut::{ARRIVING, Cut, HERE, LEAVING, Phantom, ShardEnd, THERE};
use crate::compress::Numbers;
use crate::entry::Entry;
use crate::runs::{RunMap, first_index, run_of};
use crate::terminals::Terminals;

/// This node's ends of its message slots with one peer, on one side.
pub struct SlotEnds {
    /// How many of the peer's masters are mirrored here.
    pub mirrors: usize,
    /// The masters that the peer mirrors, then this end of each phantom, each in the agreed order.
    pub terminals: Numbers,
    /// How many of the terminals the peer mirrors.
    pub mirrored: usize,
}

/// Sorts the elected vertices, and gives those of the peer their mirror indices. Returns the
/// [`Mirrors`](super::Mirrors) of each of the peer's shards, numbered from zero.
pub fn number_mirrors(cut: &mut Cut) -> Vec<[RunMap; 2]> {
    cut.workers.map(cut.ends.iter_mut().flatten(), |end| {
        for (side, elected) in end.elected.iter_mut().enumerate() {
            elected.sort_unstable();
            if !end.mirror_indices.is_empty() {
                for run in elected.chunk_by(|&a, &b| run_of(a) == run_of(b)) {
                    for (&index, mirror_index) in run.iter().zip(first_index(run_of(run[0]))..) {
                        end.mirror_indices[index as usize][side] = mirror_index;
                    }
                }
            }
        }
    });

    let mut mirrors = vec![<[RunMap; 2]>::default(); cut.ends[THERE].len()];
    for side in [LEAVING, ARRIVING] {
        let mut next = 0;
        for_runs(
            &cut.ends[THERE],
            |end| &end.elected[side],
            |&index| index,
            |shard, elected| {
                mirrors[shard][side].set(run_of(elected[0]), next..next + elected.len() as u32);
                next += elected.len() as u32;
            },
        );
    }
    mirrors
}

/// The ends of the message slots on each side, once every edge has been assigned.
pub fn slot_ends(cut: &mut Cut) -> Vec<SlotEnds> {
    cut.workers.map(cut.ends.iter_mut().flatten(), |end| end.phantoms.sort_unstable());
    let [here, there] = &cut.ends;
    cut.workers.map([LEAVING, ARRIVING], |side| {
        let mut terminals = Vec::new();
        for_runs(
            here,
            |end| &end.elected[side],
            |&index| index,
            |shard, elected| {
                terminals.extend(elected.iter().map(|&index| Entry::new(here[shard].master(index), false)));
            },
        );
        let mirrored = terminals.len();
        let targets = &cut.ends[if side == LEAVING { THERE } else { HERE }];
        for_runs(
            targets,
            |end| &end.phantoms,
            |phantom| phantom.target(),
            |shard, phantoms| {
                let target = |phantom: Phantom| {
                    Entry::new(targets[shard].master(phantom.target()), phantom.source().mutual())
                };
                terminals.extend(
                    phantoms
                        .iter()
                        .map(|&phantom| if side == LEAVING { phantom.source() } else { target(phantom) }),
                );
            },
        );
        let mirrors = there.iter().map(|end| end.elected[side].len()).sum();
        SlotEnds { mirrors, terminals: Terminals::pack(&terminals), mirrored }
    })
}

/// Calls `visit` with each shard's place and its items in one run, in the order of their masters. Each shard's items
/// must be in order of index.
fn for_runs<'a, T: 'a>(
    ends: &'a [ShardEnd],
    items: impl Fn(&'a ShardEnd) -> &'a [T],
    index: impl Fn(&T) -> u32,
    mut visit: impl FnMut(usize, &[T]),
) {
    let mut left = Vec::from_iter(ends.iter().map(items));
    while let Some(run) = left.iter().filter_map(|items| items.first()).map(|item| run_of(index(item))).min()
    {
        for (shard, items) in left.iter_mut().enumerate() {
            let (in_run, later) = items.split_at(items.partition_point(|item| run_of(index(item)) == run));
            if !in_run.is_empty() {
                visit(shard, in_run);
            }
            *items = later;
        }
    }
}
