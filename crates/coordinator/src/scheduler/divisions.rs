//! The ways to divide the ring that are worth weighing.

use phantom_protocol::RunId;

use super::layouts;
use crate::ids::NodeId;
use crate::runs::Group;
use crate::sizing;
use crate::view::View;

/// The members of each group, in the order of the ring. One group of all nodes is no division.
pub type Division = Vec<Vec<NodeId>>;

/// What a division must respect.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Constraints {
    /// The number of groups that the oldest job asks for.
    pub required: Option<usize>,
    /// Groups of this many nodes, or fewer, have turned out to be too small.
    pub too_small: usize,
}

#[derive(Clone, Copy)]
pub struct Divider<'a> {
    pub view: View<'a>,
    pub snapshot: RunId,
    pub constraints: Constraints,
}

impl Divider<'_> {
    /// The groups that stand, with each sensible use of the nodes that are in none of them. The most groups come first.
    pub fn completions(self) -> Vec<Division> {
        let standing = self.standing_groups();
        let Some(smallest) = standing.iter().min_by_key(|group| group.len()) else { return Vec::new() };
        let ring = self.view.members.ring().nodes().iter().copied();
        let is_spare = |node: &NodeId| !standing.iter().any(|group| group.contains(node));
        let spare: Vec<_> = ring.clone().filter(is_spare).collect();
        let most = match self.constraints.required {
            Some(required) => required.saturating_sub(standing.len()),
            None => (spare.len() / smallest.len()).max(1),
        };
        let mut counts = Vec::from([most, most.min(1), 0].map(|count| count.min(spare.len())));
        counts.dedup();
        let complete = |count| [standing.clone(), self.split(&spare, count)].concat();
        let mut divisions: Vec<_> = counts.into_iter().map(complete).collect();
        // The survivors of a group may be too few to hold the graph, and can still work as part of another.
        if !spare.is_empty() && standing.len() > 1 {
            let mut merged: Division = standing.iter().filter(|&group| group != smallest).cloned().collect();
            merged.push(ring.filter(|node| is_spare(node) || smallest.contains(node)).collect());
            divisions.push(merged);
        }
        divisions
    }

    /// Divisions of the whole ring into groups of whole machines, with sizes about a quarter apart.
    pub fn even_divisions(self) -> Vec<Division> {
        let ring = self.view.members.ring();
        let mut counts = Vec::new();
        let mut size = 1;
        while ring.computing_machines() / size >= 2 {
            counts.push(ring.computing_machines() / size);
            size += (size / 4).max(1);
        }
        counts.dedup();
        counts.into_iter().map(|count| self.split(ring.nodes(), count)).collect()
    }

    /// Cuts nodes into so many runs, none of which has more nodes than the snapshot has shards.
    pub fn split(self, nodes: &[NodeId], count: usize) -> Division {
        let shards = self.view.tables.snapshots[self.snapshot].shape.shards.len();
        let mut division = self.view.members.ring().cut(nodes, count);
        division.iter_mut().for_each(|members| members.truncate(shards));
        division
    }

    /// Whether a group on these nodes stands, or running work leaves the memory to form it.
    pub fn can_form(self, nodes: &[NodeId]) -> bool {
        let bytes = sizing::layout(&self.view.tables.snapshots[self.snapshot].graph, nodes.len()).build_peak;
        self.is_standing(nodes) || layouts::reclaimable(self.view, nodes, None) >= bytes
    }

    /// Whether a group on just these nodes is formed or being formed.
    pub fn is_standing(self, nodes: &[NodeId]) -> bool {
        self.view.runs.layouts_of(self.snapshot).any(|layout| layout.group.nodes() == nodes)
            || self.view.runs.builds_of(self.snapshot).any(|attempt| attempt.group.nodes() == nodes)
    }

    /// The snapshot's groups that are formed or being formed, and no more than are required. Of two that share a
    /// node, the newer counts.
    fn standing_groups(self) -> Division {
        let built = self.view.runs.layouts_of(self.snapshot).map(|layout| (layout.id.0, &*layout.group));
        let building = self.view.runs.builds_of(self.snapshot).map(|attempt| (attempt.run, &*attempt.group));
        let mut groups: Vec<(RunId, &Group)> = built.chain(building).collect();
        groups.sort_by_key(|&(run, _)| std::cmp::Reverse(run));
        let mut standing = Division::new();
        for (_, group) in groups {
            let is_usable = !group.spans_ring() && group.nodes().len() > self.constraints.too_small;
            if is_usable && !standing.iter().any(|newer| group.overlaps(newer)) {
                standing.push(group.nodes().to_vec());
            }
        }
        // A node that returns may bring back a group from an earlier division.
        standing.truncate(self.constraints.required.unwrap_or(usize::MAX));
        standing
    }
}
