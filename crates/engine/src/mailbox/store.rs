//! The memory behind the mailboxes of several tasks.
//!
//! A [`Store`] holds a row of messages for each vertex, and each task's mailbox is one [`Lane`] of those rows. Here
//! messages are only bytes of a known size. Their type is known to the [`Kernel`] that merges them, and to the
//! mailbox that writes and reads them.

use std::any::TypeId;
use std::cell::UnsafeCell;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;

use super::boxes::{Boxes, SIDES, Side};
use crate::bits::Bits;
use crate::buffers::TOO_WIDE_TO_MERGE;
use crate::checkpoint::Persist;
use crate::confinement::Subgraph;
use crate::edge_map::Kernel;
use crate::engine::Engine;
use crate::meter::Cost;
use crate::numbers::Format;
use crate::shard::Shard;
use crate::sweep::Run;
use crate::vertex::{Context, PassId, Vertex};

/// How one type of message is stored in one format.
#[derive(Clone, Copy)]
pub struct Shape {
    pub(crate) message: TypeId,
    pub(crate) format: Format,
    /// The numbers of lanes for which there is a kernel, ascending.
    pub(crate) widths: &'static [usize],
    /// The most lanes that are worth sharing a pass for.
    pub(crate) best_width: usize,
    /// The bytes of one lane in an outbox and in an inbox. Both are zero if a lane is a bit.
    pub(crate) sizes: [usize; 2],
    pub(crate) rounding: Rounding,
    pub(crate) kernel: fn(usize, &Context) -> Box<dyn Kernel>,
}

/// Whether a superstep rounds its messages coarsely enough to count.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Rounding {
    Never,
    /// Only once some number has been found inexact.
    IfInexact,
    Always,
}

impl Shape {
    /// The narrowest width that holds so many lanes, or else the widest.
    pub(crate) fn width_for(&self, lanes: usize) -> usize {
        let widest = self.widths[self.widths.len() - 1];
        self.widths.iter().copied().find(|&width| width >= lanes).unwrap_or(widest)
    }

    /// What a store for so many lanes costs.
    pub(crate) fn cost(&self, lanes: usize) -> Cost {
        let width = self.width_for(lanes);
        let [outbox, inbox] = self.sizes.map(|size| (width * (size * 8).max(1)) as u64);
        let merged = if inbox < 8 * TOO_WIDE_TO_MERGE as u64 { inbox } else { 0 };
        // The sets of senders and of receivers take a bit each.
        Cost { vertex_bits: outbox + inbox + 2, mirror_bits: outbox + merged, ..Cost::default() }
    }
}

/// Rows of messages for up to `width` tasks.
pub(crate) struct Store {
    /// Tells it from the other stores of its pass, and is the same on every node.
    pub number: u64,
    pub shape: Shape,
    pub width: usize,
    pub kernel: Box<dyn Kernel>,
    lanes: Mutex<Vec<Weak<Lane>>>,
    /// The lanes and graphs of its last superstep. It is empty if any other lane has been used since before that.
    last_superstep: Mutex<Vec<(usize, Weak<Bits>)>>,
}

impl Store {
    pub fn new(engine: &mut Engine, shape: Shape, lanes: usize) -> Arc<Self> {
        let width = shape.width_for(lanes);
        let kernel = (shape.kernel)(width, &engine.context);
        engine.stores_made += 1;
        let number = engine.stores_made;
        engine.containers.track(Self {
            number,
            shape,
            width,
            kernel,
            lanes: Mutex::new((0..width).map(|_| Weak::new()).collect()),
            last_superstep: Mutex::default(),
        })
    }

    /// The lanes that tasks hold.
    pub fn lanes(&self) -> Vec<Arc<Lane>> {
        self.lanes.lock().iter().filter_map(Weak::upgrade).collect()
    }

    pub fn has_room(&self) -> bool {
        self.lanes.lock().iter().any(|lane| lane.strong_count() == 0)
    }

    /// Is given a superstep's lanes and their graphs, unless it leaves some lane out. Says whether it repeats the last.
    pub fn note_superstep(&self, all_lanes: Option<&[(usize, &Subgraph)]>) -> bool {
        let lanes = all_lanes.unwrap_or_default().iter();
        let lanes: Vec<_> =
            lanes.map(|(lane, subgraph)| (*lane, Arc::downgrade(&subgraph.vertices))).collect();
        let mut last = self.last_superstep.lock();
        let was_there = |(lane, graph): &(usize, Weak<Bits>)| {
            last.iter().any(|old| old.0 == *lane && old.1.ptr_eq(graph))
        };
        let is_repeat = !lanes.is_empty() && lanes.len() == last.len() && lanes.iter().all(was_there);
        *last = lanes;
        is_repeat
    }

    /// Gives a lane the first free place.
    fn place(self: &Arc<Self>, lane: Weak<Lane>, pass: PassId) -> Place {
        let mut lanes = self.lanes.lock();
        let position = lanes.iter().position(|lane| lane.strong_count() == 0).expect("the store has room");
        lanes[position] = lane;
        self.last_superstep.lock().clear();
        Place { store: self.clone(), boxes: Boxes::new(self, position, pass) }
    }
}

/// Each lane saves its own messages, so a store is in checkpoints only to be measured.
impl Persist for Store {
    fn size(&self) -> usize {
        self.kernel.size()
    }

    fn save(&self, _: Shard, _: &mut Vec<u8>) {}

    fn restore(&self, _: Shard, _: &mut &[u8]) -> Option<()> {
        Some(())
    }
}

/// One task's mailbox.
pub struct Lane {
    pass: PassId,
    pub(crate) shape: Shape,
    /// The masters whose outbox holds a message for the next superstep.
    pub(crate) sending: Bits,
    /// The masters whose inbox is from this lane's last superstep. It may hold the message that changes nothing.
    pub(crate) reached: Bits,
    /// Changed only with the pass's lock held and no vertex lent, and read only with that lock or a lent vertex.
    place: UnsafeCell<Place>,
}

/// Where a lane's messages are.
struct Place {
    store: Arc<Store>,
    boxes: Boxes,
}

// SAFETY: `place` is guarded as it says, and its pointers lead into the store that it keeps alive.
unsafe impl Send for Lane {}
// SAFETY: as above. A message is touched only through its lent vertex, or with the pass's lock held.
unsafe impl Sync for Lane {}

/// A lane's messages, copied out of its store.
pub(crate) struct Contents([Vec<u8>; 2]);

impl Lane {
    /// A new lane in a store that has room.
    pub(crate) fn new(engine: &mut Engine, store: &Arc<Store>) -> Arc<Self> {
        engine.containers.track(Arc::new_cyclic(|lane| Self {
            pass: engine.context.pass,
            shape: store.shape,
            sending: engine.context.new_set(),
            reached: engine.context.new_set(),
            place: UnsafeCell::new(store.place(lane.clone(), engine.context.pass)),
        }))
    }

    /// Its store, and its position in that store's rows.
    pub(crate) fn place(&self, engine: &Engine) -> (Arc<Store>, usize) {
        self.check(engine);
        // SAFETY: the pass's lock is held.
        let place = unsafe { &*self.place.get() };
        (place.store.clone(), place.boxes.position)
    }

    /// Where its messages are, for as long as a vertex is lent.
    #[inline(always)]
    pub(crate) fn boxes_of(&self, v: Vertex) -> Boxes {
        v.place_in(self.pass);
        // SAFETY: a vertex of this pass is lent.
        unsafe { self.boxes() }
    }

    /// Where its messages are, for as long as a run is lent.
    #[inline(always)]
    pub(crate) fn boxes_in(&self, run: &Run) -> Boxes {
        assert!(run.pass() == self.pass, "a mailbox is used only in the pass that made it");
        // SAFETY: vertices of this pass are lent.
        unsafe { self.boxes() }
    }

    /// # Safety
    /// The caller must hold the pass's lock or a lent vertex.
    #[inline(always)]
    unsafe fn boxes(&self) -> Boxes {
        // SAFETY: nothing changes the place meanwhile.
        unsafe { (*self.place.get()).boxes }
    }

    /// Calls `visit` with the bytes of each of some masters' messages.
    ///
    /// # Safety
    /// The masters must be of this pass, and no other thread may touch their messages meanwhile.
    unsafe fn for_bytes(
        &self,
        side: Side,
        mut masters: impl Iterator<Item = usize>,
        mut visit: impl FnMut(&mut [u8]) -> Option<()>,
    ) -> Option<()> {
        if self.shape.sizes[side as usize] == 0 {
            return Some(());
        }
        // SAFETY: by the caller's promise.
        masters.try_for_each(|master| unsafe { visit(self.boxes().bytes(side, master).as_mut()) })
    }

    fn members(&self, side: Side) -> &Bits {
        match side {
            Side::Outbox => &self.sending,
            Side::Inbox => &self.reached,
        }
    }

    fn check(&self, engine: &Engine) {
        assert!(engine.context.pass == self.pass, "a mailbox is used only in the pass that made it");
    }

    /// Copies its messages out, before the store's rows are overwritten or replaced.
    pub(crate) fn set_aside(&self, engine: &mut Engine) -> Contents {
        self.check(engine);
        Contents(SIDES.map(|side| {
            let mut bytes = Vec::new();
            let masters = self.members(side).iter(0..engine.context.masters());
            // SAFETY: the pass's lock is held.
            unsafe { self.for_bytes(side, masters, |message| write(message, &mut bytes)) };
            bytes
        }))
    }

    /// The inverse of [`set_aside`](Self::set_aside).
    pub(crate) fn put_back(&self, engine: &mut Engine, Contents(contents): Contents) {
        self.check(engine);
        for (side, bytes) in SIDES.into_iter().zip(contents) {
            let mut bytes = &bytes[..];
            let masters = self.members(side).iter(0..engine.context.masters());
            // SAFETY: the pass's lock is held.
            unsafe { self.for_bytes(side, masters, |message| read(message, &mut bytes)) };
        }
    }

    /// Moves it with its messages to another store of the same shape, which has room.
    pub(crate) fn move_to(self: &Arc<Self>, engine: &mut Engine, store: &Arc<Store>) {
        let contents = self.set_aside(engine);
        // SAFETY: the pass's lock is held, and no vertex is lent.
        unsafe { *self.place.get() = store.place(Arc::downgrade(self), self.pass) };
        self.put_back(engine, contents);
    }
}

fn write(message: &[u8], out: &mut Vec<u8>) -> Option<()> {
    out.extend_from_slice(message);
    Some(())
}

fn read(message: &mut [u8], saved: &mut &[u8]) -> Option<()> {
    saved.split_off(..message.len()).map(|saved| message.copy_from_slice(saved))
}

impl Persist for Lane {
    fn size(&self) -> usize {
        self.sending.size() + self.reached.size()
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        for side in SIDES {
            self.members(side).save(shard, out);
            let masters = shard.members(self.members(side)).map(|v| v.place_in(self.pass));
            // SAFETY: the shard's vertices are lent to this thread.
            unsafe { self.for_bytes(side, masters, |message| write(message, out)) };
        }
    }

    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        SIDES.into_iter().try_for_each(|side| {
            self.members(side).restore(shard, saved)?;
            let masters = shard.members(self.members(side)).map(|v| v.place_in(self.pass));
            // SAFETY: the shard's vertices are lent to this thread.
            unsafe { self.for_bytes(side, masters, |message| read(message, saved)) }
        })
    }
}
