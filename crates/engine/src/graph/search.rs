//! Breadth-first search from any number of sources: the one that all algorithms use.
//!
//! It is an edge map from the frontier into the vertices that are still unseen, so it goes top-down or bottom-up as
//! is cheaper (Beamer et al., SC 2012). It is here rather than among the algorithms because it moves whole words of
//! its sets at a time.

use super::handle::Graph;
use crate::direction::Direction;
use crate::error::Result;
use crate::state::{Mailbox, Message, VertexSet, Vertices};
use crate::vertex::Vertex;

/// A search in progress. Each vertex that it reaches passes on the merged message that reached it.
pub struct Search<M: Message = bool> {
    direction: Direction,
    mailbox: Mailbox<M>,
    unseen: VertexSet,
    frontier: VertexSet,
    depth: u64,
}

impl Search {
    /// Starts a search whose frontier is the sources.
    pub fn new(graph: &mut Graph, sources: &Vertices, direction: Direction) -> Self {
        Self::carrying(graph, sources, direction, true)
    }

    /// Moves the frontier one hop on. Returns false, and does nothing, if it was empty.
    pub async fn advance(&mut self, graph: &mut Graph) -> Result<bool> {
        self.advance_with(graph, |_, _| ()).await
    }
}

impl<M: Message> Search<M> {
    /// Starts a search in which each source sends `message`.
    pub fn carrying(graph: &mut Graph, sources: &Vertices, direction: Direction, message: M) -> Self {
        let unseen = graph.copy(&graph.vertices());
        let frontier = graph.copy(sources);
        let mailbox = graph.mailbox();
        graph.vertex_map(sources, |v| {
            unseen.remove(v);
            mailbox.send(v, message);
        });
        Self { direction, mailbox, unseen, frontier, depth: 0 }
    }

    /// As [`advance`](Search::advance), and calls `visit` on each vertex of the new frontier, with the merged messages
    /// of its neighbours in the old one.
    pub async fn advance_with(
        &mut self,
        graph: &mut Graph,
        visit: impl Fn(Vertex, M) + Sync,
    ) -> Result<bool> {
        let Self { direction, mailbox, unseen, frontier, .. } = &*self;
        graph.engine.clear(&[&frontier.bits]);
        if !graph.edge_map(*direction, mailbox, unseen).await? {
            return Ok(false);
        }
        graph.engine.sweep(&mailbox.buffers(graph.engine.context.pass).reached, &|run| {
            for (first, found) in mailbox.receivers(&run) {
                unseen.bits.remove_word(first, found);
                frontier.bits.insert_word(first, found);
                mailbox.send_word(&run, first, found, |v| {
                    let message = mailbox.received(v);
                    visit(v, message);
                    message
                });
            }
        });
        self.depth += 1;
        Ok(true)
    }

    /// How many hops the frontier is from the sources.
    pub fn depth(&self) -> u64 {
        self.depth
    }

    /// The vertices that it reached last.
    pub fn frontier(&self) -> &Vertices {
        &self.frontier
    }

    /// The vertices that it has not reached.
    pub fn unseen(&self) -> &Vertices {
        &self.unseen
    }

    /// Ends the search, and gives its mailbox for further use. What the frontier has sent is still in it.
    pub fn into_mailbox(self) -> Mailbox<M> {
        self.mailbox
    }
}
