//! What each vertex is about to send along its edges, and what it last received.

use std::cell::Cell;
use std::sync::Arc;

use crate::bits::Bits;
use crate::buffers::Buffers;
use crate::cells::Cells;
use crate::checkpoint::Persist;
use crate::engine::Engine;
use crate::merge::Merge;
use crate::meter::Charge;
use crate::shard::{Shard, take};
use crate::sweep::Run;
use crate::vertex::{PassId, Vertex};

/// The message that each vertex is about to send along its edges, and the merged messages that it last received.
pub struct Mailbox<M: Merge>(Arc<Boxes<M>>);

struct Boxes<U: Merge> {
    buffers: Buffers<U>,
    pass: PassId,
    _charge: Charge,
}

impl<M: Merge> Mailbox<M> {
    pub(crate) fn new(engine: &Engine, charge: Charge) -> Self {
        let boxes =
            Boxes { buffers: Buffers::new(&engine.context), pass: engine.context.pass, _charge: charge };
        Self(engine.containers.track(boxes))
    }

    /// Has the vertex send a message in the next [`edge_map`](crate::Graph::edge_map), in place of any earlier one.
    #[inline(always)]
    pub fn send(&self, v: Vertex, message: M) {
        let buffers = &self.0.buffers;
        self.cell(&buffers.outbox, v).set(message);
        buffers.sending.insert(v.master);
    }

    /// All that the vertex received in the last edge map, merged. If nothing came, that is the message that
    /// changes nothing.
    #[inline(always)]
    pub fn received(&self, v: Vertex) -> M {
        let buffers = &self.0.buffers;
        let message = self.cell(&buffers.inbox, v).get();
        // SAFETY: `cell` has found the vertex to be of this pass, and it is lent.
        let has_come = unsafe { buffers.reached.contains_lent(v.master) };
        std::hint::select_unpredictable(has_come, message, M::NOTHING)
    }

    #[inline(always)]
    fn cell<'a>(&self, boxes: &'a Cells<M>, v: Vertex<'a>) -> &'a Cell<M> {
        // SAFETY: there is a box for every master of the pass, and this one is lent to this thread.
        unsafe { boxes.share().get_unchecked(v.place_in(self.0.pass)) }
    }

    /// Each word of a run that has receivers: the number of its first master, and those whose inbox holds more than the
    /// message that changes nothing.
    #[inline(always)]
    pub(crate) fn receivers<'a>(&'a self, run: &'a Run) -> impl Iterator<Item = (usize, u64)> {
        let buffers = self.buffers(run.pass());
        run.words(&buffers.reached).map(|(first, mut members)| {
            for v in run.vertices(first, members) {
                let is_empty = self.cell(&buffers.inbox, v).get() == M::NOTHING;
                members ^= u64::from(is_empty) << (v.master % 64);
            }
            (first, members)
        })
    }

    pub(crate) fn buffers(&self, pass: PassId) -> &Buffers<M> {
        assert!(pass == self.0.pass, "a container is used only in the pass that made it");
        &self.0.buffers
    }
}

impl<U: Merge> Boxes<U> {
    /// The outboxes and the inboxes, each with the set of those that count.
    fn sides(&self) -> [(&Bits, &Cells<U>); 2] {
        [(&self.buffers.sending, &self.buffers.outbox), (&self.buffers.reached, &self.buffers.inbox)]
    }
}

impl<U: Merge> Persist for Boxes<U> {
    fn size(&self) -> usize {
        self.buffers.size()
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        for (members, boxes) in self.sides() {
            members.save(shard, out);
            // SAFETY: the shard's vertices are lent to this thread.
            let boxes = unsafe { boxes.share() };
            for v in shard.members(members) {
                out.extend_from_slice(bytemuck::bytes_of(&boxes[v.master].get()));
            }
        }
    }

    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        for (members, boxes) in self.sides() {
            members.restore(shard, saved)?;
            // SAFETY: as in `save`.
            let boxes = unsafe { boxes.share() };
            for v in shard.members(members) {
                boxes[v.master].set(take(saved)?);
            }
        }
        Some(())
    }
}
