//! Work on this node's vertices, which needs no other node.

use phantom_layout::Address;

use super::handle::Graph;
use crate::merge::Merge;
use crate::state::{Mailbox, VertexSet, Vertices};
use crate::vertex::Vertex;

impl Graph {
    /// Calls `visit` on each member of a set, in parallel. It may take the vertex that it is given out of the set.
    #[expect(clippy::redundant_closure, reason = "a reference to the closure is not inlined")]
    pub fn vertex_map(&mut self, set: &Vertices, visit: impl Fn(Vertex) + Sync) {
        let set = &*set.bits;
        self.engine.sweep(set, &|run| run.for_each(set, |v| visit(v)));
    }

    /// Has each member of a set [send](Mailbox::send) the message that it is given.
    pub fn send<M: Merge>(
        &mut self,
        mailbox: &Mailbox<M>,
        set: &Vertices,
        message: impl Fn(Vertex) -> M + Sync,
    ) {
        self.vertex_map(set, |v| mailbox.send(v, message(v)));
    }

    /// A new set, of those members of another that pass a test.
    pub fn filter(&mut self, set: &Vertices, test: impl Fn(Vertex) -> bool + Sync) -> VertexSet {
        let chosen = self.set();
        self.engine.sweep(&set.bits, &|run| {
            for (first, bits) in run.words(&set.bits) {
                let mut passed = 0;
                for v in run.vertices(first, bits) {
                    passed |= u64::from(test(v)) << (v.master % 64);
                }
                chosen.bits.insert_word(first, passed);
            }
        });
        chosen
    }

    /// Calls `visit` on the vertex with an address, if the graph has one.
    pub fn at(&mut self, address: Address, visit: impl FnOnce(Vertex)) {
        let vertices = self.vertices();
        self.lend(address, |v| {
            if vertices.contains(v) {
                visit(v);
            }
        });
    }

    /// Calls `visit` on the vertex with an address, if the snapshot has one and its master is here.
    pub fn lend(&mut self, address: Address, visit: impl FnOnce(Vertex)) {
        let context = &self.engine.context;
        let numbering = &context.layout.numbering;
        if self.engine.is_replaying() || !numbering.is_valid(address) {
            return;
        }
        let (rank, master) = numbering.locate(address);
        if rank == numbering.rank() {
            // SAFETY: the address is valid, and the engine is borrowed, so no other vertex is lent.
            visit(unsafe { Vertex::lend(context, master) });
        }
    }
}
