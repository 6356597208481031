//! Work on this node's vertices, which needs no other node.

use phantom_layout::Address;

use super::handle::Graph;
use crate::bits::Bits;
use crate::mailbox::{Mailbox, Message};
use crate::state::{Levels, Stack, VertexSet, Vertices};
use crate::sweep::{Run, Visitor};
use crate::vertex::Vertex;

impl Graph {
    /// Calls `visit` on each member of a set, in parallel. It may take the vertex that it is given out of the set.
    #[expect(clippy::redundant_closure, reason = "a reference to the closure is not inlined")]
    pub fn vertex_map(&mut self, set: &Vertices, visit: impl Fn(Vertex) + Sync) {
        let set = &*set.bits;
        self.sweep(set, |run| run.for_each(set, |v| visit(v)));
    }

    /// Has each member of a set [send](Mailbox::send) the message that it is given.
    ///
    /// It is about twice as quick as a `vertex_map` that sends, if `message` only reads.
    pub fn send<M: Message>(
        &mut self,
        mailbox: &Mailbox<M>,
        set: &Vertices,
        message: impl Fn(Vertex) -> M + Sync,
    ) {
        #[expect(clippy::redundant_closure, reason = "a reference to the closure is not inlined")]
        self.sweep(&set.bits, |run| mailbox.send_from(&run, &set.bits, |v| message(v)));
    }

    /// A new set, of those members of another that pass a test.
    pub fn filter(&mut self, set: &Vertices, test: impl Fn(Vertex) -> bool + Sync) -> VertexSet {
        let chosen = self.set();
        self.sweep(&set.bits, |run| {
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
        let engine = self.job.session.lock();
        let numbering = &engine.context.layout.numbering;
        if engine.is_replaying() || !numbering.is_valid(address) {
            return;
        }
        let (rank, whole_number) = numbering.locate(address);
        if rank == numbering.rank()
            && let Some(master) = numbering.find(whole_number)
            && self.job.subgraph.vertices.contains(master)
        {
            // SAFETY: the address is valid, and the pass's lock is held, so no other vertex is lent.
            visit(unsafe { Vertex::lend(&engine.context, master) });
        }
    }

    /// Makes the members of a set, which must be in no level yet, the next level.
    pub fn add_level(&mut self, levels: &mut Levels, set: &Vertices) {
        let mut engine = self.job.session.lock();
        let sets = levels.add(&engine);
        engine.copy_members(&set.bits, &sets);
    }

    /// Puts a copy of a set on top of a stack.
    pub fn push_set(&mut self, stack: &mut Stack, set: &Vertices) {
        stack.push(&mut self.job.session.lock(), &set.bits);
    }

    /// Moves the top set of a stack into `set`, in place of its members. Returns false if the stack is empty.
    pub fn pop_set(&mut self, stack: &mut Stack, set: &VertexSet) -> bool {
        let has_popped = stack.pop(&mut self.job.session.lock(), &set.bits).is_some();
        self.levels_left = stack.len();
        has_popped
    }

    /// Calls `visit` with runs of masters that together hold all members of a set.
    pub(super) fn sweep(&mut self, set: &Bits, visit: impl Fn(Run) + Sync) {
        self.job.session.sweep(Visitor { set, visit: &visit });
    }
}
