//! Mends layouts in the seats that they had, as [the policy](crate::scheduler::seats) says.

use std::time::Duration;

use phantom_protocol::{Seat, Term};
use tracing::info;

use super::Cluster;
use crate::ids::NodeId;
use crate::runs::Group;
use crate::scheduler::seats::{self, Mending};

/// Seats are not worth waiting for if all the nodes together build a layout in less than this.
const WORTH_KEEPING: Duration = Duration::from_secs(16);
/// A supervisor may take so long to start a process again, and that to join.
const RESTARTING: Duration = Duration::from_secs(5);

impl Cluster {
    /// Waits for a node that was told to stop for as long as it would take to build its layouts without it, and again with it.
    pub(super) fn keep_seats_for(&mut self, node: NodeId) {
        // In a rolling restart the last stop may have left no attempt to go by.
        let building = self.time_to_build(node, |_| true).max(Duration::from_secs(1));
        if building * self.members.ring().nodes().len() as u32 >= WORTH_KEEPING {
            self.members.expect_restart(node, RESTARTING.max(2 * building));
        }
    }

    pub(super) fn mend_layouts(&mut self) {
        while let Some(Mending { layout, nodes, memory }) = seats::decide(self.view()) {
            let seating = self.runs.take_seating(layout);
            let spares = nodes.iter().zip(&seating.holders).filter(|&(node, last)| Some(*node) != *last);
            let spares = Vec::from_iter(spares.map(|(&node, _)| &self.members.roster().process(node).id));
            info!(layout = %layout.0, ?spares, "a layout is mended");
            let group = Group::seated(nodes, seating.ranks, &self.members);
            self.start_build(seating.snapshot, group, memory, true);
        }
    }

    /// Has spares build the parts of nodes that may soon be given up, so that the passes need not wait for that too.
    pub(super) fn prepare_seats(&mut self) {
        self.runs.review_preparations(&self.members);
        while let Some((spare, seat)) = seats::next_preparation(self.view()) {
            let layout = self.runs.layout(seat.0);
            let snapshot = layout.snapshot;
            let name = |node| &self.members.roster().process(node).id;
            info!(spare = name(spare), node = name(layout.group.nodes()[seat.1]), "a spare prepares a seat");
            let shape = self.tables.snapshots[snapshot].shape.clone();
            let inputs = self.inputs(snapshot, []);
            let replicas = self.replication.replicas(snapshot, &self.members);
            self.runs.prepare_seat(spare, seat, shape, (&inputs, &replicas), &self.members, &mut self.cx);
        }
    }

    /// Takes in what a node that has joined has of earlier leaders' layouts, unless this one has laid their snapshots out already.
    pub(super) fn note_seats(&mut self, node: NodeId, seats: &[Seat]) {
        for seat in seats.iter().filter(|seat| seat.layout.term() < Term::of(self.members.epoch())) {
            let is_laid_out = self.runs.layouts_of(seat.snapshot).next().is_some()
                || self.runs.builds_of(seat.snapshot).next().is_some();
            if !is_laid_out && self.tables.snapshots.get(seat.snapshot).is_some() {
                self.runs.note_seat(node, seat);
            }
        }
    }
}
