//! What loads, layouts and passes have in common: a crew, routes, and waiting to hear from everyone.

use std::collections::BTreeSet;
use std::sync::Arc;

use phantom_protocol::{Crew, Event, Fault, Order, Route, RunId};
use phantom_transport::Address;

use super::Cluster;
use crate::placement::{ByShard, NodeId};

/// Who owns which shards.
pub struct Team {
    /// By rank.
    pub nodes: Vec<NodeId>,
    /// The size of the ring that it was picked from.
    pub candidates: usize,
    /// By rank, in order.
    shards: Vec<Vec<u32>>,
    members: Arc<[Address]>,
    owners: Arc<[u32]>,
}

impl Team {
    pub fn crew(&self, rank: usize) -> Crew {
        Crew { members: self.members.clone(), owners: self.owners.clone(), rank }
    }

    pub fn roll(&self) -> Roll {
        Roll(self.nodes.iter().copied().collect())
    }
}

/// The members of a team that have yet to report something.
pub struct Roll(BTreeSet<NodeId>);

impl Roll {
    /// Ticks a node off, and says whether it was the last.
    pub fn completes(&mut self, node: NodeId) -> bool {
        self.0.remove(&node) && self.0.is_empty()
    }
}

/// Counts the faults that trying again is unlikely to cure, so that no work is retried for ever.
#[derive(Default)]
pub struct Strikes(u32);

impl Strikes {
    const LIMIT: u32 = 8;

    /// Notes a fault, and says whether to give up. The network is never a reason to: it heals, or the ring
    /// closes around the break.
    pub fn is_out_after(&mut self, fault: &Fault) -> bool {
        match fault {
            Fault::Network(..) | Fault::ForeignCheckpoint => {}
            Fault::Disk(..) | Fault::Unreadable(_) => self.0 += 1,
            Fault::Input(_) | Fault::NoRoom(_) | Fault::OutOfMemory(_) => self.0 = Self::LIMIT,
        }
        self.0 >= Self::LIMIT
    }
}

impl Cluster {
    /// The team in which `owners[shard]` owns each shard. Ranks follow the ring, so a machine's are adjacent.
    pub(super) fn team(&self, owners: &[NodeId]) -> Team {
        let busy: BTreeSet<_> = owners.iter().collect();
        let nodes: Vec<_> = self.ring.nodes().iter().copied().filter(|node| busy.contains(node)).collect();
        let rank_of: std::collections::BTreeMap<_, _> = nodes.iter().zip(0u32..).collect();
        let owners: Arc<[u32]> = owners.iter().map(|node| rank_of[node]).collect();
        let mut shards = vec![Vec::new(); nodes.len()];
        (0..).zip(&*owners).for_each(|(shard, &rank)| shards[rank as usize].push(shard));
        Team {
            members: self.addresses(&nodes).into(),
            candidates: self.ring.nodes().len(),
            nodes,
            shards,
            owners,
        }
    }

    /// Sends each member of a team the order that `order` makes of its rank and its routes.
    pub(super) fn dispatch(
        &mut self,
        team: &Team,
        homes: &ByShard,
        held: &[&ByShard],
        order: impl Fn(usize, Vec<Route>) -> Order,
    ) {
        for node in self.ring.nodes().to_vec() {
            self.presence(node).enlisted = true;
        }
        for (rank, (&node, shards)) in team.nodes.iter().zip(&team.shards).enumerate() {
            let route = |&shard: &u32| {
                // The homes are sources too: once they have a shard, the nodes that hold it now may drop it.
                let mut sources = Vec::new();
                for &source in held.iter().chain([&homes]).flat_map(|nodes| &nodes[shard as usize]) {
                    sources.extend((!sources.contains(&source)).then_some(source));
                }
                Route {
                    shard,
                    sources: self.addresses(&sources),
                    homes: self.addresses(&homes[shard as usize]),
                }
            };
            self.order(node, order(rank, shards.iter().map(route).collect()));
        }
    }

    pub(super) fn stop(&mut self, run: RunId, team: &Team) {
        team.nodes.iter().for_each(|&node| self.order(node, Order::Stop(run)));
    }

    /// Passes an event to whatever is waiting for it. A run that has been stopped is found by none.
    pub(super) fn on_run_event(&mut self, node: NodeId, run: RunId, event: Event) {
        if let Some(hedge) = self.hedge.as_mut().filter(|hedge| hedge.has_run(run)) {
            return hedge.keep(node, run, event);
        }
        let bad_disk = match &event {
            Event::Failed(fault) => Some(fault.clone()),
            _ => None,
        };
        if let Event::Failed(fault @ Fault::Unreadable(_)) = &event
            && (self.is_running(run) || self.building_in(run).is_some())
            && self.expects_nodes()
        {
            // No strike: the copy that can be read may be on a node that is about to return.
            self.recover_from(fault, node);
        } else if let Some(pass) = self.pass_in(run) {
            self.on_pass_event(pass, node, event);
        } else if let Some(key) = self.load_in(run) {
            self.on_load_event(&key, node, event);
        } else if let Some(snapshot) = self.building_in(run) {
            self.on_layout_event(snapshot, node, event);
        }
        // Even from a stopped run: another member may have been quicker to report the consequence.
        if let Some(Fault::Disk(address, _)) = bad_disk {
            self.distrust_disk(&address);
        }
    }

    pub(super) fn is_running(&self, run: RunId) -> bool {
        self.pass_in(run).is_some()
            || self.load_in(run).is_some()
            || self.hedge.as_ref().is_some_and(|it| it.has_run(run))
    }
}
