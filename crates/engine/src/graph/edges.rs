//! Messages along edges.

use super::handle::Graph;
use crate::direction::Direction;
use crate::error::Result;
use crate::merge::{Merge, Or, Sum};
use crate::sparse_push::{Protocol, SparsePush};
use crate::state::{Field, Mailbox, Table, Vertices};
use crate::vertex::Vertex;

impl Graph {
    /// Runs a superstep: what each vertex has [sent](Mailbox::send) goes along its edges, and each of the `targets`
    /// has all that comes to it merged, as [received](Mailbox::received). Returns whether any vertex had sent.
    ///
    /// The engine chooses between pushing from the senders and pulling into the targets, so the fewer there are of
    /// either, the less it costs.
    pub async fn edge_map<M: Merge>(
        &mut self,
        direction: Direction,
        mailbox: &Mailbox<M>,
        targets: &Vertices,
    ) -> Result<bool> {
        let buffers = mailbox.buffers(self.engine.context.pass);
        let has_sent = match self.engine.begin().await? {
            Some(has_sent) => has_sent,
            None => {
                self.engine.confine(&self.subgraph, self.confines).await?;
                self.engine.edge_map(buffers, direction, &targets.bits).await?
            }
        };
        Ok(has_sent != Or(0))
    }

    /// Calls `visit`, in parallel, on each vertex that received anything in the mailbox's last edge map.
    pub fn for_each_received<M: Merge>(&mut self, mailbox: &Mailbox<M>, visit: impl Fn(Vertex, M) + Sync) {
        self.engine.sweep(&mailbox.buffers(self.engine.context.pass).reached, &|run| {
            for (first, receivers) in mailbox.receivers(&run) {
                run.vertices(first, receivers).for_each(|v| visit(v, mailbox.received(v)));
            }
        });
    }

    /// Runs a superstep in which each of the `senders` sends one message to those of its neighbours that are `targets`.
    /// Unlike in an [`edge_map`](Self::edge_map), messages are not merged, and a vertex acts on each as it arrives.
    /// Returns whether any vertex has sent.
    pub async fn sparse_push<P: Protocol>(
        &mut self,
        protocol: &P,
        table: &Table<P::State, P::Item>,
        senders: &Vertices,
        targets: &Vertices,
    ) -> Result<bool> {
        self.note_scratch(SparsePush::<P>::SCRATCH_BYTES);
        let push = SparsePush { protocol, table, senders: &senders.bits, targets: &targets.bits };
        push.run(&mut self.engine, &self.subgraph, self.confines).await
    }

    /// A new field, of how many neighbours each vertex has in a direction. It costs a superstep unless the job's
    /// graph is the whole snapshot, and the direction is out or both.
    pub async fn degrees(&mut self, direction: Direction) -> Result<Field<u32>> {
        let vertices = self.vertices();
        let degrees = self.field();
        let is_whole = self.subgraph.is_whole;
        let towards_me = match direction {
            Direction::Out if is_whole => None,
            Direction::Both if is_whole => None,
            Direction::Out => Some(Direction::In),
            Direction::In => Some(Direction::Out),
            Direction::Both => Some(Direction::Both),
        };
        if let Some(towards_me) = towards_me {
            self.confines = true;
            let ones = self.mailbox();
            self.send(&ones, &vertices, |_| Sum(1));
            self.edge_map(towards_me, &ones, &vertices).await?;
            self.vertex_map(&vertices, |v| degrees.set(v, ones.received(v).0));
        } else {
            self.vertex_map(&vertices, |v| {
                let degree = v.degree_in_snapshot();
                degrees.set(v, if direction == Direction::Out { degree.out } else { degree.undirected });
            });
        }
        Ok(degrees)
    }
}
