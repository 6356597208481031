//! Nodes that cannot reach each other, although both reach the coordinator.
//!
//! A pass needs every pair of its members connected, so one end of each cut is left out of the ring. Its copies
//! still count, and clients still read from it, as does repair if it has the last copy of a shard. It returns when a probe gets through.

use std::collections::{BTreeMap, BTreeSet};

use crate::ids::NodeId;

/// Pairs of nodes that are both up, of which the first cannot reach the second.
#[derive(Default)]
pub struct Cuts(BTreeSet<(NodeId, NodeId)>);

impl Cuts {
    /// Records the outcome of a probe, and says whether it was news.
    pub fn record(&mut self, from: NodeId, to: NodeId, reached: bool) -> bool {
        if reached { self.0.remove(&(from, to)) } else { self.0.insert((from, to)) }
    }

    pub fn remove_node(&mut self, node: NodeId) {
        self.0.retain(|&(from, to)| from != node && to != node);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn contains(&self, from: NodeId, to: NodeId) -> bool {
        self.0.contains(&(from, to))
    }

    pub fn iter(&self) -> impl Iterator<Item = (NodeId, NodeId)> + Clone {
        self.0.iter().copied()
    }

    /// Chooses nodes to leave out until no cut joins two of the rest: a greedy vertex cover. `machines` has the
    /// machine of every node that is up, and the cluster needs `copies` machines with a node that `stores`. Each comes with
    /// the other end of the cut. Without one of the `lone_racks` all would be stored in one rack, so such a machine stays if
    /// only one other is cut from it. Otherwise the nodes with the least `blame` stay.
    pub fn cover<B: Ord>(
        &self,
        machines: &BTreeMap<NodeId, &str>,
        stores: impl Fn(NodeId) -> bool,
        lone_racks: &BTreeSet<&str>,
        blame: impl Fn(NodeId) -> B,
        copies: usize,
    ) -> BTreeMap<NodeId, NodeId> {
        let mut left_out = BTreeMap::new();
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
