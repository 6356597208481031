//! The ways to divide the ring that are worth weighing.

use phantom_protocol::RunId;

use super::layouts;
use crate::ids::NodeId;
use crate::runs::Group;
use crate::view::View;
use crate::{placement, sizing};

/// A smaller group that loses a member is a small loss, and is formed again without it.
const FEWEST_WORTH_MENDING: usize = 12;
const MOST_SPARE_ONE_IN: usize = 16;
/// Nodes that lose less of their time than this count as alike, so that the spares are the ring's last machines.
const NOTABLE_LOSS: f64 = 0.05;
/// Up to so many nodes on one host always work together.
const MOST_USED_ON_ONE_HOST: usize = 64;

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
        let mut spare: Vec<_> = ring.clone().filter(is_spare).collect();
        if self.unemployed(&standing) == 0 {
            spare.clear();
        }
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
        counts.into_iter().map(|count| self.split_ring(count)).collect()
    }

    /// Single groups that leave most nodes out, and still fill the cores of the host that they all share.
    pub fn enough_for_one_host(self) -> Vec<Division> {
        let roster = self.view.members.roster();
        let ring = self.view.members.ring().nodes();
        let Some(cores) = roster.shared_cores(ring).filter(|_| ring.len() > MOST_USED_ON_ONE_HOST) else {
            return Vec::new();
        };
        let fewest = (cores * ring.len()).div_ceil(roster.threads_in_all().max(1)).max(1);
        let sizes = std::iter::successors(Some(fewest), |size| Some(2 * size));
        let fresh = sizes.take_while(|size| 2 * size <= ring.len()).map(|size| self.split(&ring[..size], 1));
        let standing = self.standing_groups().into_iter().take(1).map(|nodes| vec![nodes]);
        standing.chain(fresh).collect()
    }

    /// Cuts the ring into so many groups. Large ones leave its spares out, so that one which loses a member is mended. The
    /// spares are the nodes that have lately lost most of their time, since each would hold up a whole group.
    pub fn split_ring(self, count: usize) -> Division {
        let mut nodes = self.view.members.ring().nodes().to_vec();
        let seats = self.seats();
        if seats / count >= FEWEST_WORTH_MENDING {
            let mut best_first = nodes.clone();
            best_first
                .sort_by_key(|&node| (self.view.members.roster().pace.loss_of(node) / NOTABLE_LOSS) as u32);
            nodes.retain(|node| !best_first[seats..].contains(node));
        }
        self.split(&nodes, count)
    }

    /// How many nodes a division leaves without work, unless those are only its spares.
    pub fn unemployed(self, division: &Division) -> usize {
        let members: usize = division.iter().map(Vec::len).sum();
        let has_spares = members >= self.seats() && members / division.len().max(1) >= FEWEST_WORTH_MENDING;
        if has_spares { 0 } else { self.view.members.ring().nodes().len().saturating_sub(members) }
    }

    /// Whether the ring is divided into so many groups already, as a new leader may find it.
    pub fn stands_in(self, count: usize) -> bool {
        let standing = self.standing_groups();
        standing.len() == count && self.unemployed(&standing) == 0
    }

    /// How many of the ring's nodes are no spares.
    fn seats(self) -> usize {
        let nodes = self.view.members.ring().nodes().len();
        let shards = self.view.tables.snapshots[self.snapshot].shape.shards.len();
        // A snapshot may have few shards for a ring that has grown since. Groups can use all of that.
        placement::seats(shards, nodes).max(nodes - nodes.div_ceil(MOST_SPARE_ONE_IN))
    }

    /// Cuts nodes into so many runs, none of which has more nodes than the snapshot has shards.
    fn split(self, nodes: &[NodeId], count: usize) -> Division {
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

    /// Whether a group on just these nodes is formed or being formed. That of the whole ring may have left some as spares.
    pub fn is_standing(self, nodes: &[NodeId]) -> bool {
        let ring = self.view.members.ring();
        let is_it = |group: &Group| {
            group.nodes() == nodes
                || (nodes == ring.nodes() && group.spans_ring() && !group.is_outgrown(ring))
        };
        self.view.runs.layouts_of(self.snapshot).any(|layout| is_it(&layout.group))
            || self.view.runs.builds_of(self.snapshot).any(|attempt| is_it(&attempt.group))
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
