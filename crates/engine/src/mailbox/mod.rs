//! Mailboxes: what a task's vertices are about to send along their edges, and what they last received.
//!
//! A program sees a [`Mailbox`] of its own, with one [`message`] for each vertex. Behind it, the mailboxes of tasks
//! that run together are the lanes of one [`store`], so that a single pass over the edges serves them all.
//! [`Stores`] finds a place for each new mailbox, and [`superstep`] runs the tasks' edge maps as one.

mod message;
mod store;
mod superstep;

use std::marker::PhantomData;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

pub use self::message::Message;
use self::store::Store;
pub(crate) use self::store::{Lane, Rounding};
pub(crate) use self::superstep::EdgeMap;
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
        self.write(v, message);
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
        self.read(v, self.lane.reached.contains(v.master))
    }

    /// Those of a word's `candidates` whose inbox holds more than the message that changes nothing.
    #[inline(always)]
    pub(crate) fn receivers(&self, run: &Run, first: usize, candidates: u64) -> u64 {
        if M::IS_BIT {
            return candidates;
        }
        // SAFETY: as in `read`.
        let bit = |v: Vertex| u64::from(unsafe { M::holds_message(&self.lane, v) }) << (v.master % 64);
        run.vertices(first, candidates).map(bit).sum()
    }

    /// Reads the vertex's inbox, if a message `has_come` to it.
    #[inline(always)]
    pub(crate) fn read(&self, v: Vertex, has_come: bool) -> M {
        // SAFETY: `Stores::open` made the lane with this type's shape.
        unsafe { M::read(&self.lane, v, has_come) }
    }

    /// Writes the vertex's outbox, and leaves it to the caller to mark the vertex as sending.
    #[inline(always)]
    pub(crate) fn write(&self, v: Vertex, message: M) {
        // SAFETY: as in `read`.
        unsafe { message.write(&self.lane, v) }
    }

    pub(crate) fn lane(&self) -> &Arc<Lane> {
        &self.lane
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
