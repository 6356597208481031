//! Which of the nodes that are up take work and new copies.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_protocol::memory::Shares;

use super::Membership;
use super::node::Node;
use crate::ids::NodeId;
use crate::placement::Ring;

/// How [`Membership::update_ring`] left the ring.
#[derive(PartialEq)]
pub enum RingChange {
    None,
    /// No run depends on a node that has left it.
    Harmless,
    /// Runs may depend on these nodes, which have left it.
    LostEngagedNodes(Vec<NodeId>),
}

impl Membership {
    /// Works out anew which nodes take work and new copies, given each node's [`refusals`](super::quarantine).
    pub fn update_ring(&mut self, refusals: impl Fn(NodeId) -> u32) -> RingChange {
        self.mark_cut_off();
        let (ring, shunned) = self.choose_ring();
        for (_, node) in self.roster.iter_mut().filter(|(_, node)| !node.is_quarantined(self.now)) {
            if let Some(session) = &mut node.session {
                session.quarantined_for = None;
                session.has_failing_disk = false;
            }
        }
        let has_shunning_changed = self.mark_shunned(&shunned);
        let earlier = std::mem::replace(&mut self.ring, ring);
        let storing_ring = self.choose_storing_ring(refusals);
        let earlier_storing = std::mem::replace(&mut self.storing_ring, storing_ring);
        let have_others_changed = self.update_holders() || has_shunning_changed;
        if earlier == self.ring && earlier_storing == self.storing_ring {
            return if have_others_changed { RingChange::Harmless } else { RingChange::None };
        }
        if earlier != self.ring {
            self.ring_changed_at = self.now;
        }
        let is_missed = |&node: &NodeId| {
            let its_ring = if earlier.contains(node) { &self.ring } else { &self.storing_ring };
            !its_ring.contains(node) && self.is_engaged(node)
        };
        let missed: Vec<_> = earlier_storing.nodes().iter().copied().filter(is_missed).collect();
        if missed.is_empty() { RingChange::Harmless } else { RingChange::LostEngagedNodes(missed) }
    }

    /// For how long the ring has been as it is.
    pub fn ring_age(&self) -> Duration {
        self.now.saturating_sub(self.ring_changed_at)
    }

    /// The part of the ring whose nodes have at least so many bytes for work, or all of it if none has.
    pub fn ring_from(&self, floor: u64) -> Ring {
        let has_enough = |&node: &NodeId| Shares::of(self.roster.memory_limit(node)).work >= floor;
        let larger = self.roster.ring_of(self.ring.nodes().iter().copied().filter(has_enough));
        if larger.nodes().is_empty() { self.ring.clone() } else { larger }
    }

    /// The nodes that others can work with, and whose copies count.
    pub(super) fn reachable(&self) -> impl Iterator<Item = (NodeId, &Node)> + Clone {
        self.roster.iter().filter(|&(id, node)| {
            node.address().is_some() && !self.bypassed.contains(&id) && self.counts_copies_at(id)
        })
    }

    /// Also returns the nodes that are shunned.
    fn choose_ring(&self) -> (Ring, BTreeSet<NodeId>) {
        let reachable = self.reachable();
        let able = reachable.clone().filter(|(_, node)| !node.record.draining);
        let sound = able.clone().filter(|(_, node)| !node.is_quarantined(self.now));
        let sound: Vec<_> = sound.map(|(id, _)| id).collect();
        let shunned = self.choose_shunned(&sound);
        let mut ring = self.roster.ring_of(sound.into_iter().filter(|id| !shunned.contains(id)));
        if ring.machines() < self.copies {
            // A drain could not end now, so it waits until the others can do without the node.
            let sound = reachable.clone().filter(|(_, node)| !node.is_quarantined(self.now));
            ring = self.roster.ring_of(sound.map(|(id, _)| id));
        }
        if ring.machines() < self.copies {
            // Only trying the bad disks again can show that they have recovered.
            ring = self.roster.ring_of(able.map(|(id, _)| id));
        }
        if ring.machines() < self.copies {
            ring = self.roster.ring_of(reachable.map(|(id, _)| id));
        }
        (ring, shunned)
    }

    /// The machines each of which is all that is up of one of just two racks.
    fn lone_racks(&self) -> BTreeSet<&str> {
        let mut racks = BTreeMap::<_, BTreeSet<&str>>::new();
        for process in self.roster.up().map(|node| self.roster.process(node)).filter(|process| !process.spot)
        {
            racks.entry(process.rack.as_ref().ok_or(&process.machine)).or_default().insert(&process.machine);
        }
        racks.values().filter(|machines| racks.len() == 2 && machines.len() == 1).flatten().copied().collect()
    }

    /// The nodes that must sit out for cuts if these are favoured, each with the other end of its cut. None is favoured if too
    /// few machines would then be left to store anything.
    pub fn cover_of_cuts(&self, favoured: &BTreeSet<NodeId>) -> BTreeMap<NodeId, NodeId> {
        let up = self.roster.iter().filter(|(_, node)| node.session.is_some());
        let machines = up.map(|(id, node)| (id, node.machine())).collect();
        let stores = |node| self.counts_copies_at(node) && !self.roster.process(node).spot;
        let suspects = self.roster.iter().filter(|(_, node)| node.has_suspect_link);
        let suspects = BTreeSet::from_iter(suspects.map(|(id, _)| id));
        let blame = |node| (!favoured.contains(&node), suspects.contains(&node));
        let cover = self.cuts.cover(&machines, stores, &self.lone_racks(), blame, self.copies);
        let left =
            Vec::from_iter(self.roster.up().filter(|&node| stores(node) && !cover.contains_key(&node)));
        if favoured.is_empty() || self.roster.count_machines(&left) >= self.copies {
            return cover;
        }
        self.cover_of_cuts(&BTreeSet::new())
    }

    /// Has the other ends of these nodes' cuts sit out, until no link is cut any more.
    pub fn favour(&mut self, nodes: BTreeSet<NodeId>) {
        self.favoured = nodes;
    }

    /// Has one end of every cut sit out.
    fn mark_cut_off(&mut self) {
        let cut_off = self.cover_of_cuts(&self.favoured);
        if cut_off.is_empty() {
            self.favoured.clear();
        }
        let name = |(node, far_end)| (node, self.roster.process(far_end).id.clone());
        let mut cut_off: BTreeMap<_, _> = cut_off.into_iter().map(name).collect();
        for (id, node) in self.roster.iter_mut() {
            node.session.iter_mut().for_each(|session| session.cut_from = cut_off.remove(&id));
        }
    }
}
