//! Messages along edges.

use super::handle::Graph;
use crate::direction::Direction;
use crate::edge_map::Confine;
use crate::error::Result;
use crate::mailbox::{EdgeMap, Mailbox, Message};
use crate::merge::Sum;
use crate::sparse_push::{Protocol, Pushed, SparsePush};
use crate::state::{Field, Table, VertexSet, Vertices};
use crate::tasks::Request;
use crate::vertex::Vertex;

impl Graph {
    /// Runs a superstep: what each vertex has [sent](Mailbox::send) goes along its edges, and each of the `targets`
    /// has all that comes to it merged, as [received](Mailbox::received). Returns whether any vertex had sent.
    ///
    /// The engine chooses between pushing from the senders and pulling into the targets, so the fewer there are of
    /// either, the less it costs.
    pub async fn edge_map<M: Message>(
        &mut self,
        direction: Direction,
        mailbox: &Mailbox<M>,
        targets: &Vertices,
    ) -> Result<bool> {
        self.edge_map_clearing(direction, mailbox, targets, None).await
    }

    /// An [`edge_map`](Self::edge_map) that also empties a set, in one pass with those of the other tasks.
    pub(super) async fn edge_map_clearing<M: Message>(
        &mut self,
        direction: Direction,
        mailbox: &Mailbox<M>,
        targets: &Vertices,
        spent: Option<&VertexSet>,
    ) -> Result<bool> {
        let edge_map = EdgeMap {
            lane: mailbox.lane().clone(),
            direction,
            targets: targets.bits.clone(),
            spent: spent.map(|set| set.bits.clone()),
            subgraph: self.job.subgraph.clone(),
            confine: self.confine,
            levels_left: self.levels_left,
        };
        Ok(self.ask(Request::EdgeMap(edge_map)).await?.has_sent)
    }

    /// Calls `visit`, in parallel, on each vertex that received anything in the mailbox's last edge map.
    pub fn for_each_received<M: Message>(&mut self, mailbox: &Mailbox<M>, visit: impl Fn(Vertex, M) + Sync) {
        #[expect(clippy::redundant_closure, reason = "a reference to the closure is not inlined")]
        self.sweep(&mailbox.lane().reached, |run| {
            mailbox.for_receivers(&run, |receivers| receivers.for_each(|v, message| visit(v, message)));
        });
    }

    /// Runs a superstep in which the members of `frontier` leave it, and each sends one message to those of its
    /// neighbours that are `targets`. These act on each message as it arrives, and may join the frontier.
    ///
    /// Unlike in an [`edge_map`](Self::edge_map), messages are not merged. If the frontier is small, some of the
    /// vertices that join it send in the same superstep, so a cascade within one node needs no barriers. If it has
    /// more than about `budget` members, those with less urgent messages stay in it, but never those whose message is
    /// the most urgent of all. Which vertices do either depends on the layout, so the answer must not.
    pub async fn sparse_push<P: Protocol>(
        &mut self,
        protocol: &P,
        table: &Table<P::State, P::Items>,
        frontier: &VertexSet,
        targets: &Vertices,
        budget: u64,
    ) -> Result<Pushed> {
        let session = self.take_turn(SparsePush::<P>::SCRATCH_BYTES).await?;
        let push = SparsePush { protocol, table, frontier: &frontier.bits, targets: &targets.bits, budget };
        Ok(push.run(&mut session.lock(), &self.job.subgraph, self.confine.min(Confine::Slots)).await?)
    }

    /// A new field, of how many neighbours each vertex has in a direction. It costs a superstep unless the job's
    /// graph is the whole snapshot, and the direction is out or both.
    pub async fn degrees(&mut self, direction: Direction) -> Result<Field<u32>> {
        let vertices = self.vertices();
        let degrees = self.field();
        let is_whole = self.job.subgraph.is_whole;
        let towards_me = match direction {
            Direction::Out if is_whole => None,
            Direction::Both if is_whole => None,
            Direction::Out => Some(Direction::In),
            Direction::In => Some(Direction::Out),
            Direction::Both => Some(Direction::Both),
        };
        if let Some(towards_me) = towards_me {
            self.confine = self.confine.max(Confine::Slots);
            let ones = self.brief_mailbox();
            self.send(&ones, &vertices, |_| Sum(1));
            self.edge_map(towards_me, &ones, &vertices).await?;
            self.vertex_map(&vertices, |v| degrees.set(v, ones.received(v).0));
        } else {
            self.vertex_map(&vertices, |v| {
                let degree = v.degree_in_snapshot();
                degrees.set(v, if direction == Direction::Out { degree.out } else { degree.undirected });
            });
        }
        // Tasks that had nothing to count wait for the others, and the store is freed before any makes its next.
        self.ask(Request::Rendezvous).await?;
        Ok(degrees)
    }
}
