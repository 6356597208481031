//! Nodes that cannot reach each other, although both reach the coordinator.
//!
//! A pass needs every pair of its members connected, so one end of each cut is left out of the ring. Its copies
//! still count, and clients still read from it, as does repair if it has the last copy of a shard. It returns when a probe gets through.
//!
//! A cut between two racks joins too many pairs to probe them all. So a *survey* finds the nodes that are cut from either end
//! of one pair. If both are several, they are taken for the two *sides* of one cut, and one side sits out.

use std::collections::{BTreeMap, BTreeSet};

use crate::ids::NodeId;

#[derive(Default)]
pub struct Cuts {
    /// Pairs of nodes that are both up, of which the first cannot reach the second.
    links: BTreeSet<(NodeId, NodeId)>,
    /// By the cut that each began with, the sizes of a survey's sides when it last found a cut. They are kept as links heal,
    /// or the side that works could become the smaller one.
    surveys: BTreeMap<(NodeId, NodeId), [usize; 2]>,
    /// Whether the latest news was of a link that has healed.
    is_healing: bool,
}

impl Cuts {
    /// Records the outcome of a probe, and says whether it was news.
    pub fn record(&mut self, from: NodeId, to: NodeId, reached: bool) -> bool {
        let is_news = if reached { self.links.remove(&(from, to)) } else { self.links.insert((from, to)) };
        if is_news {
            self.is_healing = reached;
        }
        if is_news && reached {
            self.forget_healed_surveys();
        } else if is_news {
            for ends in Vec::from_iter(self.surveys_with(from, to)) {
                self.surveys.insert(ends, self.sides(ends).map(|side| side.len()));
            }
        }
        is_news
    }

    /// Notes that a cut is to be surveyed, unless it is itself what a survey has found.
    pub fn begin_survey(&mut self, from: NodeId, to: NodeId) -> bool {
        let is_new = self.surveys_with(from, to).next().is_none();
        self.surveys.extend(is_new.then_some(((from, to), [1, 1])));
        is_new
    }

    pub fn remove_node(&mut self, node: NodeId) {
        self.links.retain(|&(from, to)| from != node && to != node);
        self.surveys.retain(|&(from, to), _| from != node && to != node);
        self.forget_healed_surveys();
    }

    pub fn is_empty(&self) -> bool {
        self.links.is_empty()
    }

    pub fn is_healing(&self) -> bool {
        self.is_healing
    }

    pub fn contains(&self, from: NodeId, to: NodeId) -> bool {
        self.links.contains(&(from, to))
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, NodeId)> + Clone {
        self.links.iter().copied()
    }

    /// The surveys that a link is a part of.
    fn surveys_with(&self, from: NodeId, to: NodeId) -> impl Iterator<Item = (NodeId, NodeId)> {
        self.surveys.keys().copied().filter(move |ends| ends.0 == from || ends.1 == to)
    }

    fn forget_healed_surveys(&mut self) {
        self.surveys.retain(|ends, _| self.links.iter().any(|link| ends.0 == link.0 || ends.1 == link.1));
    }

    /// The nodes that cannot reach `to`, and those that `from` cannot reach. One that is both is on neither side.
    fn sides(&self, (from, to): (NodeId, NodeId)) -> [BTreeSet<NodeId>; 2] {
        let near = BTreeSet::from_iter(self.iter().filter(|link| link.1 == to).map(|link| link.0));
        let far = BTreeSet::from_iter(self.iter().filter(|link| link.0 == from).map(|link| link.1));
        let mut sides = [&near - &far, &far - &near];
        // An end stays on its side for as long as it is cut from any node of the other.
        sides[0].extend((!far.is_empty()).then_some(from));
        sides[1].extend((!near.is_empty()).then_some(to));
        sides
    }

    /// One side of each wide cut, each node with one of the other side. It is the smaller, unless that has `favoured` nodes or
    /// the cluster cannot store without it.
    pub fn sides_to_leave_out(
        &self,
        favoured: &BTreeSet<NodeId>,
        can_store_without: impl Fn(&BTreeSet<NodeId>) -> bool,
    ) -> BTreeMap<NodeId, NodeId> {
        let mut left_out = BTreeMap::new();
        for (&(from, to), sizes) in
            self.surveys.iter().filter(|(_, sizes)| sizes.iter().all(|&size| size > 1))
        {
            let [near, far] = self.sides((from, to));
            let out = BTreeSet::from_iter(left_out.keys().copied());
            let choice = [(far, sizes[1], from), (near, sizes[0], to)]
                .into_iter()
                .filter(|(side, ..)| can_store_without(&(side | &out)))
                .min_by_key(|(side, size, _)| (!side.is_subset(&out), !side.is_disjoint(favoured), *size));
            if let Some((side, _, far_end)) = choice {
                left_out.extend(side.into_iter().map(|node| (node, far_end)));
            }
        }
        left_out
    }

    /// Adds nodes to those that are `left_out` until no cut joins two of the rest: a greedy vertex cover. `machines` has the
    /// machine of every node that is up, and the cluster needs `copies` machines with a node that `stores`. Each comes with
    /// the other end of the cut. Without one of the `lone_racks` all would be stored in one rack, so such a machine stays if
    /// only one other is cut from it. Otherwise the nodes with the least `blame` stay.
    pub fn cover<B: Ord>(
        &self,
        mut left_out: BTreeMap<NodeId, NodeId>,
        machines: &BTreeMap<NodeId, &str>,
        stores: impl Fn(NodeId) -> bool,
        lone_racks: &BTreeSet<&str>,
        blame: impl Fn(NodeId) -> B,
        copies: usize,
    ) -> BTreeMap<NodeId, NodeId> {
        let mut chosen = Vec::new();
        let is_cut_from_one = |machine: &&str| {
            let ends = self.iter().map(|(from, to)| [machines[&from], machines[&to]]);
            BTreeSet::from_iter(ends.filter(|ends| ends.contains(machine)).flatten()).len() == 2
        };
        let staying = Vec::from_iter(lone_racks.iter().copied().filter(is_cut_from_one));
        while self.iter().any(|(from, to)| !left_out.contains_key(&from) && !left_out.contains_key(&to)) {
            let storing = machines.iter().filter(|&(&node, _)| stores(node) && !left_out.contains_key(&node));
            let storing = BTreeSet::from_iter(storing.map(|(_, &machine)| machine));
            let is_spare = |machine: &str| !storing.contains(machine) || storing.len() > copies;
            let (node, far_end) = self
                .likeliest_cause(machines, &left_out, &blame, |machine| {
                    is_spare(machine) && !staying.contains(&machine)
                })
                .expect("a cut is uncovered");
            // Cables and firewalls belong to machines, and finding each node's cut in turn would take a timeout
            // apiece. So the whole machine is left out, if the cluster can spare it.
            let machine = machines[&node];
            if is_spare(machine) {
                let beside = machines.keys().filter(|other| machines[other] == machine);
                left_out.extend(beside.map(|&other| (other, far_end)));
                chosen.push(machine);
            } else {
                left_out.insert(node, far_end);
            }
        }
        // Those that were chosen later may cover all the cuts of an earlier one.
        for machine in chosen {
            let stays_out = |node| machines[&node] != machine && left_out.contains_key(&node);
            if self.iter().all(|(from, to)| stays_out(from) || stays_out(to)) {
                left_out.retain(|node, _| machines[node] != machine);
            }
        }
        left_out
    }

    /// The end of an uncovered cut whose machine is in the most cuts, and its other end. A machine that `is_spare` comes
    /// before any other, and then the node with the most `blame`. Not being reached weighs more than not reaching, which
    /// breaks the tie between the ends of a single cut.
    fn likeliest_cause<B: Ord>(
        &self,
        machines: &BTreeMap<NodeId, &str>,
        left_out: &BTreeMap<NodeId, NodeId>,
        blame: impl Fn(NodeId) -> B,
        is_spare: impl Fn(&str) -> bool,
    ) -> Option<(NodeId, NodeId)> {
        let uncovered =
            self.iter().filter(|(from, to)| !left_out.contains_key(from) && !left_out.contains_key(to));
        let mut weights = BTreeMap::<&str, usize>::new();
        for (from, to) in uncovered.clone() {
            *weights.entry(machines[&from]).or_default() += 2;
            *weights.entry(machines[&to]).or_default() += 3;
        }
        uncovered
            .flat_map(|(from, to)| [(from, to), (to, from)])
            .max_by_key(|(node, _)| (is_spare(machines[node]), blame(*node), weights[machines[node]]))
    }
}
