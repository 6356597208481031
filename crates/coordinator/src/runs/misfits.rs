//! Working without the nodes that have the least memory.
//!
//! Shards are dealt evenly, so work may fit on the larger nodes of the ring and not on all of it. Such a part of the ring
//! is named by its *floor*, the least [budget](super::memory::budget) of its nodes. Work is refused for memory only when no
//! floor is left to try.

use std::collections::{BTreeMap, BTreeSet};

use phantom_api::JobId;
use phantom_protocol::RunId;

use super::memory::budget;
use crate::ids::NodeId;
use crate::membership::{Membership, Roster};
use crate::placement::Ring;

/// Each try costs a layout or a load, and every machine may have another size.
const MOST_FLOORS: usize = 4;

/// That some work does not fit on a floor.
#[derive(Clone, Copy, Debug)]
pub struct Misfit {
    pub floor: u64,
    /// What it needs on each node there, and so at least on each of fewer nodes.
    pub bytes: u64,
}

impl Misfit {
    pub fn new(bytes: u64, nodes: &[NodeId], roster: &Roster) -> Self {
        Self { floor: budget(nodes, roster), bytes }
    }

    /// Of work that one of these nodes has stopped. Nobody knows what it needs, and a little more is not worth a try.
    pub fn overrun(nodes: &[NodeId], roster: &Roster) -> Self {
        Self::new(budget(nodes, roster) / 8 * 9 + 9, nodes, roster)
    }
}

/// The misfits of one piece of work, as its bytes by floor.
#[derive(Clone, Default)]
pub struct Misfits(BTreeMap<u64, u64>);

impl Misfits {
    pub fn add(&mut self, misfit: Misfit) {
        self.0.insert(misfit.floor, misfit.bytes);
    }

    /// Of the floors that these do not rule out and that `may_do`, the one that has the most memory for even shares.
    pub fn next_floor(&self, members: &Membership, may_do: impl Fn(u64, &Ring) -> bool) -> Option<u64> {
        let budgets = members.ring().nodes().iter().map(|&node| budget(&[node], members.roster()));
        let mut budgets = Vec::from_iter(budgets);
        budgets.sort_unstable();
        let nodes_by_floor = BTreeMap::from_iter(budgets.into_iter().rev().zip(1u128..));
        let is_ruled_out = |floor: &u64| self.0.iter().any(|(&tried, &bytes)| (tried..bytes).contains(floor));
        let open = nodes_by_floor.into_iter().filter(|(floor, _)| {
            self.0.len() < MOST_FLOORS && !is_ruled_out(floor) && may_do(*floor, &members.ring_from(*floor))
        });
        open.max_by_key(|&(floor, nodes)| u128::from(floor) * nodes).map(|(floor, _)| floor)
    }
}

/// The decision to lay a job's snapshot out on another floor.
#[derive(Debug)]
pub struct Refit {
    pub snapshot: RunId,
    pub job: JobId,
    pub misfit: Misfit,
    /// Whether the layout itself has not fitted, which holds for every job on the snapshot.
    pub is_for_layout: bool,
    pub floor: u64,
}

/// On which floors snapshots are laid out.
#[derive(Default)]
pub struct Floors {
    pub misfits: BTreeMap<JobId, Misfits>,
    /// The jobs that have not fitted beside some layout.
    pub large_jobs: BTreeSet<JobId>,
    /// By snapshot. Each holds for as long as its job is open.
    pub refits: BTreeMap<RunId, Refit>,
}

impl Floors {
    pub fn note(&mut self, refit: Refit, is_open: impl Fn(JobId) -> bool) {
        self.misfits.retain(|&job, _| is_open(job));
        self.refits.retain(|_, refit| is_open(refit.job));
        self.large_jobs.retain(|&job| is_open(job));
        self.large_jobs.extend((!refit.is_for_layout).then_some(refit.job));
        self.misfits.entry(refit.job).or_default().add(refit.misfit);
        self.refits.insert(refit.snapshot, refit);
    }
}
