//! The nodes that can take work, in the order in which they are given ranks and runs of shards.

use std::collections::BTreeMap;
use std::ops::Range;

use phantom_api::Process;

use crate::ids::NodeId;

/// A group's end is moved to the end of a rack if that is within one part in this many of a group.
const LEEWAY: usize = 4;

/// The nodes that can take work, rack by rack and machine by machine, so that a run of them talks mostly within one
/// rack. Spot machines come last. They compute like any other, but only the *ordinary* machines before them keep copies.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Ring {
    /// A node's index here is its *position*.
    pub(super) nodes: Vec<NodeId>,
    positions: BTreeMap<NodeId, usize>,
    /// By position.
    pub(super) machine_of: Vec<usize>,
    pub(super) machines: Vec<Machine>,
    ordinary_machines: usize,
    ordinary_racks: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct Machine {
    pub positions: Range<usize>,
    /// Racks are numbered along the ring. A machine that has no label is a rack of its own.
    pub rack: usize,
    pub has_label: bool,
}

impl Ring {
    /// Arranges nodes by their labels, on which those of one machine must agree.
    pub fn new<'a>(nodes: impl IntoIterator<Item = (NodeId, &'a Process)>) -> Self {
        let mut nodes = Vec::from_iter(nodes);
        let rack = |process: &'a Process| (process.spot, process.rack.as_deref().map(numbers_in_order));
        let machine = |process: &'a Process| (rack(process), numbers_in_order(&process.machine));
        nodes.sort_by_cached_key(|&(_, process)| (machine(process), numbers_in_order(&process.id)));

        let mut ring = Self::default();
        let mut racks = 0;
        let mut last_rack = None;
        for neighbours in nodes.chunk_by(|a, b| machine(a.1) == machine(b.1)) {
            let (is_spot, label) = rack(neighbours[0].1);
            racks += usize::from(label.is_none() || last_rack != Some((is_spot, label)));
            last_rack = Some((is_spot, label));
            let first = ring.nodes.len();
            for &(node, _) in neighbours {
                ring.positions.insert(node, ring.nodes.len());
                ring.nodes.push(node);
                ring.machine_of.push(ring.machines.len());
            }
            let positions = first..ring.nodes.len();
            ring.machines.push(Machine { positions, rack: racks - 1, has_label: label.is_some() });
            if !is_spot {
                ring.ordinary_machines = ring.machines.len();
                ring.ordinary_racks = racks;
            }
        }
        ring
    }

    /// All the nodes, in order.
    pub fn nodes(&self) -> &[NodeId] {
        &self.nodes
    }

    /// Those of them that keep copies.
    pub fn ordinary_nodes(&self) -> &[NodeId] {
        &self.nodes[..self.ordinary().last().map_or(0, |machine| machine.positions.end)]
    }

    /// Whether a node is in the ring.
    pub fn contains(&self, node: NodeId) -> bool {
        self.positions.contains_key(&node)
    }

    /// How many machines keep copies.
    pub fn machines(&self) -> usize {
        self.ordinary_machines
    }

    /// How many machines compute, spot machines included.
    pub fn computing_machines(&self) -> usize {
        self.machines.len()
    }

    /// How many racks keep copies.
    pub fn racks(&self) -> usize {
        self.ordinary_racks
    }

    /// Cuts some of the ring's nodes, given in its order, into so many runs of about equal length. If there are enough
    /// machines, each stays whole. So does a rack, and so do the spot machines, where that changes the lengths little.
    pub fn cut(&self, nodes: &[NodeId], count: usize) -> Vec<Vec<NodeId>> {
        let machine = |node: &NodeId| self.positions.get(node).map(|&position| self.machine_of[position]);
        let mut units = Vec::from_iter(nodes.chunk_by(|a, b| machine(a) == machine(b)));
        if units.len() < count {
            units = nodes.chunks(1).collect();
        }
        let site = |unit: usize| {
            let machine = machine(&units[unit][0])?;
            let Machine { rack, has_label, .. } = self.machines[machine];
            Some((machine >= self.ordinary_machines, has_label.then_some(rack)))
        };
        let end = |number: usize| {
            let even = number * units.len() / count;
            let leeway = if number.is_multiple_of(count) { 0 } else { units.len() / count / LEEWAY };
            let near = (even - leeway..=even + leeway).filter(|&unit| (1..units.len()).contains(&unit));
            let borders = near.filter(|&unit| site(unit - 1) != site(unit));
            borders.min_by_key(|unit| unit.abs_diff(even)).unwrap_or(even)
        };
        (0..count).map(|number| units[end(number)..end(number + 1)].concat()).collect()
    }

    pub(super) fn ordinary(&self) -> &[Machine] {
        &self.machines[..self.ordinary_machines]
    }

    /// The positions of those of `nodes` that have one.
    pub(super) fn positions_of(&self, nodes: &[NodeId]) -> Vec<usize> {
        nodes.iter().filter_map(|node| self.positions.get(node).copied()).collect()
    }

    /// Whether two machines are as far apart as two copies must be: in different racks, unless there is only one.
    pub(super) fn are_apart(&self, a: usize, b: usize) -> bool {
        a != b && (self.racks() < 2 || self.machines[a].rack != self.machines[b].rack)
    }
}

/// Sorts shorter names first, so that `m9` comes before `m10`.
fn numbers_in_order(name: &str) -> (usize, &str) {
    (name.len(), name)
}
