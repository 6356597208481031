//! Mailboxes: what a task's vertices are about to send along their edges, and what they last received.
//!
//! A program sees a [`Mailbox`] of its own, with one [`message`] for each vertex. Behind it, the mailboxes of tasks
//! that run together are the lanes of one [`store`], so that a single pass over the edges serves them all.
//! [`Stores`] finds a place for each new mailbox, and [`superstep`] runs the tasks' edge maps as one.

mod boxes;
mod message;
mod store;
mod superstep;

use std::marker::PhantomData;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use self::boxes::Boxes;
pub use self::message::Message;
use self::store::Store;
pub(crate) use self::store::{Lane, Rounding};
pub(crate) use self::superstep::EdgeMap;
use crate::bits::Bits;
use crate::engine::Engine;
use crate::meter::Charge;
use crate::numbers::Format;
use crate::sweep::Run;
use crate::vertex::Vertex;

/// The message that each vertex is about to send along its edges, and the merged messages that it last received.
pub struct Mailbox<M> {
    lane: Arc<Lane>,
    _charge: Charge,
    message: PhantomData<M>,
}

impl<M: Message> Mailbox<M> {
    /// Has the vertex send a message in the next [`edge_map`](crate::Graph::edge_map), in place of any earlier one.
    #[inline(always)]
    pub fn send(&self, v: Vertex, message: M) {
        // SAFETY: `Stores::open` made the lane with this type's shape.
        unsafe { message.write(self.lane.boxes_of(v), v) };
        if message.is_sent() {
            self.lane.sending.insert(v.master);
        } else {
            self.lane.sending.remove(v.master);
        }
    }

    /// All that the vertex received in the last edge map, merged. If nothing came, that is zero, `false`, or the
    /// message that changes nothing.
    #[inline(always)]
    pub fn received(&self, v: Vertex) -> M {
        let boxes = self.lane.boxes_of(v);
        // SAFETY: as in `send`, and `boxes_of` has found the vertex to be of the lane's pass.
        unsafe { M::read(boxes, v, self.lane.reached.contains_lent(v.master)) }
    }

    /// Has each member of a set in a run send the message that it is given.
    ///
    /// A word's messages are all computed before any is stored. The compiler must assume that a store may change any
    /// container, so only a loop that has none can keep the containers' addresses in registers.
    #[inline(always)]
    pub(crate) fn send_from(&self, run: &Run, set: &Bits, mut message: impl FnMut(Vertex) -> M) {
        let boxes = self.lane.boxes_in(run);
        let mut messages = [M::NOTHING; 64];
        run.prefetch_after([set, &self.lane.sending, &self.lane.reached]);
        for (first, members) in run.words(set) {
            boxes.prefetch_next_run(first, members);
            for v in run.vertices(first, members) {
                messages[v.master % 64] = message(v);
            }
            let mut silent = 0;
            for v in run.vertices(first, members) {
                let message = messages[v.master % 64];
                // SAFETY: as in `send`.
                unsafe { message.write(boxes, v) };
                silent |= u64::from(!message.is_sent()) << (v.master % 64);
            }
            self.lane.sending.insert_word(first, members);
            self.lane.sending.remove_word(first, silent);
        }
    }

    /// Calls `visit` with each word's receivers in a run: those whose inbox holds more than the message that changes
    /// nothing.
    #[inline(always)]
    pub(crate) fn for_receivers(&self, run: &Run, mut visit: impl FnMut(Receivers<M>)) {
        let boxes = self.lane.boxes_in(run);
        run.prefetch_after([&self.lane.sending, &self.lane.reached]);
        for (first, candidates) in run.words(&self.lane.reached) {
            let mut members = candidates;
            if !M::IS_BIT {
                boxes.prefetch_next_run(first, candidates);
                for v in run.vertices(first, candidates) {
                    // SAFETY: as in `send`.
                    members ^= u64::from(!unsafe { M::holds_message(boxes, v) }) << (v.master % 64);
                }
            }
            visit(Receivers { first, members, run, mailbox: self, boxes });
        }
    }

    pub(crate) fn lane(&self) -> &Arc<Lane> {
        &self.lane
    }
}

/// Those of 64 masters that have received something.
pub(crate) struct Receivers<'a, M> {
    pub first: usize,
    pub members: u64,
    run: &'a Run<'a>,
    mailbox: &'a Mailbox<M>,
    boxes: Boxes,
}

impl<M: Message> Receivers<'_, M> {
    /// Calls `visit` with each and what it received.
    #[inline(always)]
    pub fn for_each(&self, mut visit: impl FnMut(Vertex, M)) {
        for v in self.run.vertices(self.first, self.members) {
            // SAFETY: the boxes are the mailbox's, which has this type's shape.
            visit(v, unsafe { M::read(self.boxes, v, true) });
        }
    }

    /// As [`for_each`](Self::for_each), and each sends on what it received.
    #[inline(always)]
    pub fn pass_on(&self, mut visit: impl FnMut(Vertex, M)) {
        self.mailbox.lane.sending.insert_word(self.first, self.members);
        self.for_each(|v, message| {
            // SAFETY: as in `for_each`.
            unsafe { message.write(self.boxes, v) };
            visit(v, message);
        });
    }
}

/// The stores of a pass.
#[derive(Default)]
pub(crate) struct Stores(Mutex<Vec<Weak<Store>>>);

impl Stores {
    /// Opens a mailbox in a store that has room, or else in a new one that is wide enough for so many `tasks`.
    pub fn open<M: Message>(
        &self,
        engine: &mut Engine,
        format: Format,
        tasks: usize,
        charge: Charge,
    ) -> Mailbox<M> {
        let shape = M::shape(format);
        let mut stores = self.0.lock();
        stores.retain(|store| store.strong_count() > 0);
        let fits = |store: &Arc<Store>| {
            (store.shape.message, store.shape.format) == (shape.message, format)
                && tasks > 1
                && store.has_room()
        };
        let store = stores.iter().filter_map(Weak::upgrade).find(fits).unwrap_or_else(|| {
            let store = Store::new(engine, shape, tasks);
            stores.push(Arc::downgrade(&store));
            store
        });
        Mailbox { lane: Lane::new(engine, &store), _charge: charge, message: PhantomData }
    }
}
