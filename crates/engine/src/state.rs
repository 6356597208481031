//! The containers in which a vertex program keeps what it knows of each vertex.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytemuck::Pod;
use parking_lot::Mutex;
use phantom_layout::Layout;
use phantom_runtime::{Pages, Workers};

use crate::bits::Bits;
use crate::cells::Cells;
use crate::checkpoint::{Persist, take};
use crate::update::Update;
use crate::vertex::{Shard, Vertex};

/// One value for each vertex, zero at first.
pub struct Field<T>(pub(crate) Arc<Cells<T>>);

impl<T: Pod> Field<T> {
    /// The vertex's value.
    #[inline]
    pub fn get(&self, v: Vertex) -> T {
        v.cell(&self.0).get()
    }

    /// Replaces the vertex's value.
    #[inline]
    pub fn set(&self, v: Vertex, value: T) {
        v.cell(&self.0).set(value);
    }
}

impl<T: Pod + Send> Persist for Cells<T> {
    fn size(&self) -> usize {
        self.len() * size_of::<T>()
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        shard.for_each(|v| out.extend_from_slice(bytemuck::bytes_of(&v.cell(self).get())));
    }

    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        shard.try_for_each(|v| take(saved).map(|value| v.cell(self).set(value)))
    }
}

/// A set of vertices. Working on it costs in proportion to its members.
#[derive(Clone)]
pub struct VertexSet(pub(crate) Arc<Bits>);

impl VertexSet {
    /// Whether the vertex is a member.
    #[inline]
    pub fn contains(&self, v: Vertex) -> bool {
        self.0.contains(v.owner)
    }

    /// Adds the vertex.
    #[inline]
    pub fn insert(&self, v: Vertex) {
        self.0.insert(v.owner);
    }

    /// Takes the vertex out.
    #[inline]
    pub fn remove(&self, v: Vertex) {
        self.0.remove(v.owner);
    }
}

impl Persist for Bits {
    fn size(&self) -> usize {
        Bits::size(self)
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        shard.for_each(|v| out.push(self.contains(v.owner).into()));
    }

    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        shard.try_for_each(|v| {
            let bit = take::<u8>(saved).filter(|&bit| bit <= 1)?;
            self.merge_word(v.owner / 64, u64::from(bit) << (v.owner % 64));
            Some(())
        })
    }
}

/// A stack of vertex sets, with a value for each member. It takes memory only for the members.
pub struct Stack<T>(pub(crate) Arc<Layers<T>>);

pub(crate) struct Layers<T>(pub Mutex<Vec<Vec<(u32, T)>>>);

impl<T: Pod + Send> Persist for Layers<T> {
    fn size(&self) -> usize {
        self.0.lock().iter().map(|layer| size_of_val(layer) + size_of_val(&layer[..])).sum()
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        for layer in self.0.lock().iter() {
            for (index, value) in
                layer.iter().filter_map(|(owner, value)| Some((shard.index_of(*owner as usize)?, value)))
            {
                out.extend(index.to_ne_bytes());
                out.extend_from_slice(bytemuck::bytes_of(value));
            }
            out.extend(u32::MAX.to_ne_bytes());
        }
    }

    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        for layer in self.0.lock().iter_mut() {
            while let index = take(saved)?
                && index != u32::MAX
            {
                let owner = ((index as usize) < shard.len).then(|| shard.owner_at(index))?;
                layer.push((owner as u32, take(saved)?));
            }
        }
        Some(())
    }
}

/// The updates that vertices are about to send, and those that they last received.
pub struct Wave<U: Update>(pub(crate) Arc<Boxes<U>>);

/// A wave's memory. The parts for mirrors cost nothing until a superstep uses them.
pub(crate) struct Boxes<U: Update> {
    /// By slot: what an owner sends, or a read copy of what a remote vertex sends.
    pub outbox: Cells<U::Wire>,
    /// The slots whose outbox counts.
    pub sending: Bits,
    /// By slot: the merged updates for an owner, or for the remote vertex behind a merging mirror.
    pub inbox: Cells<U>,
    /// The slots whose inbox counts. After those, each side's terminals that have something to send.
    pub reached: VertexSet,
    /// For each side, the bytes of mirrors' outboxes and of their inboxes that have been in use.
    pub copied: [[AtomicUsize; 2]; 2],
    owners: usize,
}

impl<U: Update> Boxes<U> {
    pub fn new(layout: &Layout, workers: &Workers) -> Self {
        let (slots, owners) = (layout.proxies(), layout.numbering.masters());
        let terminals = layout.sides.iter().map(|side| side.terminal_count()).sum::<usize>();
        let outbox = Cells::new(Pages::resident(slots, owners, workers));
        Self {
            outbox,
            sending: Bits::new(slots),
            inbox: Cells::new(Pages::resident(slots, owners, workers)),
            reached: VertexSet(Arc::new(Bits::new(slots + terminals))),
            copied: Default::default(),
            owners,
        }
    }
}

impl<U: Update> Wave<U> {
    /// Whether merging mirrors hold updates of this type. Wide ones would take more memory than the edges do.
    pub(crate) const MERGED_IN_PLACE: bool = size_of::<U>() < 64;

    /// The most memory that the wave takes for each mirror.
    pub const MIRROR_BYTES: usize =
        size_of::<U::Wire>() + if Self::MERGED_IN_PLACE { size_of::<U>() } else { 0 };
    /// Has the vertex send an update along its edges in the next superstep, in place of any earlier one.
    #[inline]
    pub fn send(&self, v: Vertex, update: U) {
        v.cell(&self.0.outbox).set(update.pack());
        self.0.sending.insert(v.owner);
    }

    /// The vertices that received an update in this wave's last superstep.
    #[inline]
    pub fn reached(&self) -> &VertexSet {
        &self.0.reached
    }

    /// Everything that the vertex received then, merged.
    #[inline]
    pub fn received(&self, v: Vertex) -> U {
        if self.0.reached.contains(v) { v.cell(&self.0.inbox).get() } else { U::NOTHING }
    }
}

impl<U: Update> Persist for Boxes<U> {
    fn size(&self) -> usize {
        let copied = self.copied.as_flattened().iter().map(|bytes| bytes.load(Relaxed)).sum::<usize>();
        self.owners * (size_of::<U::Wire>() + size_of::<U>())
            + self.sending.size()
            + self.reached.0.size()
            + copied
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        save_members(&self.sending, &self.outbox, shard, out);
        save_members(&self.reached.0, &self.inbox, shard, out);
    }

    fn restore(&self, shard: Shard, saved: &mut &[u8]) -> Option<()> {
        restore_members(&self.sending, &self.outbox, shard, saved)?;
        restore_members(&self.reached.0, &self.inbox, shard, saved)
    }
}

fn save_members<T: Pod>(set: &Bits, values: &Cells<T>, shard: Shard, out: &mut Vec<u8>) {
    set.save(shard, out);
    shard.for_each(|v| {
        if set.contains(v.owner) {
            out.extend_from_slice(bytemuck::bytes_of(&v.cell(values).get()));
        }
    });
}

fn restore_members<T: Pod>(set: &Bits, values: &Cells<T>, shard: Shard, saved: &mut &[u8]) -> Option<()> {
    set.restore(shard, saved)?;
    shard.try_for_each(|v| {
        if set.contains(v.owner) {
            v.cell(values).set(take(saved)?);
        }
        Some(())
    })
}
