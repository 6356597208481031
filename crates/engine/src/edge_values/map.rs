//! An edge map whose messages each edge changes before they merge.

use crate::direction::{Direction, EVERY_EDGE};
use crate::edge::Edge;
use crate::error::Result;
use crate::footprint::Cost;
use crate::graph::Graph;
use crate::merge::{Merge, Or};
use crate::state::{Field, Mailbox, Vertices};

impl Graph {
    /// As [`edge_map`](Self::edge_map), but only edges with a passing row carry a message, and each carries what `along` makes
    /// of it. In both directions, so does each of two twins.
    ///
    /// `along` runs on the node that lists the edge: before a merging mirror, and after a read copy. So a message slot still
    /// carries one value.
    pub async fn edge_map_with<M: Merge>(
        &mut self,
        direction: Direction,
        mailbox: &Mailbox<M>,
        targets: &Vertices,
        along: impl Fn(M, Edge) -> M + Sync,
    ) -> Result<bool> {
        self.map_along(direction, mailbox, targets, None, along).await
    }

    /// As [`edge_map_with`](Self::edge_map_with) to all vertices, where no edge makes a message better. A vertex need not receive
    /// what would not improve on the value that is `known` of it, so most edges' values are never read.
    pub async fn relax<M: Merge>(
        &mut self,
        direction: Direction,
        mailbox: &Mailbox<M>,
        known: &Field<M>,
        along: impl Fn(M, Edge) -> M + Sync,
    ) -> Result<bool> {
        self.map_along(direction, mailbox, &self.vertices(), Some(known), along).await
    }

    async fn map_along<M: Merge>(
        &mut self,
        direction: Direction,
        mailbox: &Mailbox<M>,
        targets: &Vertices,
        known: Option<&Field<M>>,
        along: impl Fn(M, Edge) -> M + Sync,
    ) -> Result<bool> {
        // Mirrors hold values here, even in a pass that streams its other messages.
        let mirrors = Cost { proxy_bits: 2 * 8 * size_of::<M>() as u64, ..Cost::NOTHING };
        let _charge = self.meter.charge(Cost::OF_EDGE_NUMBERS + mirrors);
        if let Some(has_sent) = self.engine.begin::<Or<u8>>().await? {
            return Ok(has_sent != Or(0));
        }
        let (values, numbers) =
            self.edges_of(self.job).zip(self.edge_numbers()).ok_or_else(crate::edge::not_asked_for)?;
        let flows = if direction == Direction::Both { EVERY_EDGE } else { direction.flows() };
        let buffers = mailbox.buffers(self.engine.context.pass);
        let edges = crate::edge_map::Along { values: &values, numbers: &numbers, change: along, known };
        Ok(self.engine.edge_map_along(buffers, flows, &targets.bits, edges).await? != Or(0))
    }
}
