//! How the evidence about the nodes becomes their [standings](Standing), and those the rings.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::Membership;
use super::node::Node;
use super::standing::{Duty, Standing};
use crate::ids::NodeId;

/// The leader reviews them every second.
const SIDES_ARE_CHOSEN_WITHIN: Duration = Duration::from_secs(2);

type Standings = BTreeMap<NodeId, Standing>;

impl Membership {
    /// Whether there is evidence that the standings do not yet follow.
    pub fn has_news(&self) -> bool {
        self.has_news
    }

    /// Has the nodes judged again, for what time has changed.
    pub fn request_judgement(&mut self) {
        self.has_news = true;
    }

    /// Gives each node the standing that the evidence and its [`refusals`](super::quarantine) call for, and derives the rings.
    /// Says whether anything has changed.
    pub fn apply_judgement(&mut self, refusals: impl Fn(NodeId) -> u32) -> bool {
        self.has_news = false;
        self.roster.iter_mut().for_each(|(_, node)| node.forget_past_quarantine(self.now));
        let mut changed = self.judge(refusals);
        changed.retain(|&id, standing| self.roster.standing(id) != *standing);
        self.note_shunned(changed.iter().filter(|(_, it)| **it == Standing::Shunned).map(|(&id, _)| id));
        for (&id, &standing) in &changed {
            let earlier = std::mem::replace(&mut self.roster.node_mut(id).standing, standing);
            if earlier.rights().is_fit != standing.rights().is_fit {
                self.note_fitness(id, standing.rights().is_fit);
            }
        }
        if self.cuts.is_empty() {
            self.favoured.clear();
        }
        let [ring, storing_ring] = [Duty::Compute, Duty::Store]
            .map(|duty| self.roster.ring_of(self.roster.whose(|standing| standing.rights().takes >= duty)));
        if ring != self.ring {
            self.ring_changed_at = self.now;
        }
        let has_changed = !changed.is_empty() || ring != self.ring || storing_ring != self.storing_ring;
        self.ring = ring;
        self.storing_ring = storing_ring;
        let standards = self.choose_standards();
        std::mem::replace(&mut self.standards, standards) != standards || has_changed
    }

    /// The standing of every node. Each is first judged by itself, and then by what the others need of it.
    fn judge(&self, refusals: impl Fn(NodeId) -> u32) -> Standings {
        let cut_off = self.cover_of_cuts(&self.favoured);
        let alone = |(id, node)| (id, self.judge_alone(id, node, cut_off.get(&id).copied()));
        let mut standings = Standings::from_iter(self.roster.iter().map(alone));
        let seated = |standings: &Standings| {
            Vec::from_iter(standings.iter().filter(|(_, it)| **it == Standing::Seated).map(|(&id, _)| id))
        };
        let shunned = self.choose_shunned(&seated(&standings));
        standings.extend(shunned.into_iter().map(|id| (id, Standing::Shunned)));

        let fit = Vec::from_iter(standings.iter().filter(|(_, it)| it.rights().is_fit).map(|(&id, _)| id));
        let ring = self.make_up_ring(seated(&standings), &fit);
        let storing = self.choose_second_rack(&ring, &fit, refusals);
        standings.extend(ring.into_iter().map(|id| (id, Standing::Seated)));
        standings.extend(storing.into_iter().map(|id| (id, Standing::StoresOnly)));

        let has_failing_disk = |&id: &NodeId| self.roster.get(id).is_some_and(Node::has_failing_disk);
        for id in fit.into_iter().filter(has_failing_disk) {
            if standings[&id].rights().takes == Duty::None {
                standings.insert(id, Standing::Doubted);
            }
        }
        standings
    }

    /// The standing that a node would have among any number of sound ones. The gravest reason decides.
    pub(super) fn judge_alone(&self, id: NodeId, node: &Node, cut_from: Option<NodeId>) -> Standing {
        let Some(session) = &node.session else { return Standing::Down };
        // Work would lose a node that is being drained even if its cut healed.
        let awaited = self.patience.standing(id, cut_from.filter(|_| !node.record.draining));
        if let Some(awaited) = awaited.filter(|_| !node.has_unreliable_disk()) {
            return awaited;
        }
        match cut_from {
            Some(far_end) if node.has_unreliable_disk() || node.record.draining => Standing::Severed(far_end),
            Some(far_end) => Standing::CutOff(far_end),
            None if node.is_hung() => Standing::Hung,
            None if session.is_endangered => Standing::Endangered,
            None if self.bypassed.contains(&id) => Standing::Bypassed,
            None if node.record.draining => Standing::Draining,
            None if node.is_quarantined(self.now) => Standing::Quarantined,
            None => Standing::Seated,
        }
    }

    /// The `sound` nodes if they are enough to store on, and otherwise more of those that are `fit`.
    fn make_up_ring(&self, sound: Vec<NodeId>, fit: &[NodeId]) -> Vec<NodeId> {
        let is_enough = |nodes: &Vec<NodeId>| self.roster.count_machines(nodes) >= self.copies;
        if is_enough(&sound) {
            return sound;
        }
        let without = |is_left_out: &dyn Fn(&Node) -> bool| {
            Vec::from_iter(fit.iter().copied().filter(|&id| !self.roster.get(id).is_some_and(is_left_out)))
        };
        // A drain could not end now, so it waits until the others can do without the node.
        let with_draining = without(&|node| node.is_quarantined(self.now));
        // Only trying the bad disks again can show that they have recovered.
        let with_quarantined = without(&|node| node.record.draining);
        [with_draining, with_quarantined].into_iter().find(is_enough).unwrap_or_else(|| fit.to_vec())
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
        let stores = |id| {
            self.roster.get(id).is_some_and(|node| {
                let is_leaving = node.record.draining && node.standing.cut_from().is_some();
                !(node.is_spot() || node.has_unreliable_disk() || is_leaving)
            })
        };
        let suspects = self.roster.iter().filter(|(_, node)| node.has_suspect_link);
        let suspects = BTreeSet::from_iter(suspects.map(|(id, _)| id));
        // The links of one cut heal one by one, and the last few must not put out the ends that have been working.
        let stays_out = |node| self.cuts.is_healing() && self.standing(node).cut_from().is_some();
        let blame = |node| (!favoured.contains(&node), stays_out(node), suspects.contains(&node));
        let can_store_without = |side: &BTreeSet<NodeId>| {
            let left = Vec::from_iter(self.roster.up().filter(|node| stores(*node) && !side.contains(node)));
            self.roster.count_machines(&left) >= self.copies
        };
        let sides = self.cuts.sides_to_leave_out(favoured, can_store_without);
        let cover = self.cuts.cover(sides, &machines, stores, &self.lone_racks(), blame, self.copies);
        if favoured.is_empty() || can_store_without(&cover.keys().copied().collect()) {
            return cover;
        }
        self.cover_of_cuts(&BTreeSet::new())
    }

    /// Whether the ring has changed for a cut so lately that the leader may not have considered [favouring](Self::favour) the other side.
    pub fn may_change_sides(&self) -> bool {
        !self.cuts.is_empty() && self.now < self.ring_changed_at + SIDES_ARE_CHOSEN_WITHIN
    }

    /// Has the other ends of these nodes' cuts sit out, until no link is cut any more.
    pub fn favour(&mut self, nodes: BTreeSet<NodeId>) {
        self.favoured = nodes;
        self.has_news = true;
    }
}
