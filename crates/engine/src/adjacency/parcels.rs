//! Batches that threads encode while they compute, and that all leave at the next barrier.

use bytemuck::Pod;
use parking_lot::Mutex;
use phantom_transport::Exchange;

use crate::channel::Traffic;
use crate::wire::{Batch, tag_of};

/// An encoded batch, and the rank that it goes to or has come from.
pub(crate) struct Parcel {
    pub peer: usize,
    pub bytes: Vec<u8>,
}

impl Parcel {
    pub fn new<T: Pod>(peer: usize, batch: &mut Batch<T>) -> Self {
        let mut bytes = Vec::with_capacity(batch.slots.len() * (size_of::<T>() + 2) + 64);
        batch.encode(&mut bytes);
        bytes.shrink_to_fit();
        Self { peer, bytes }
    }

    pub fn tag(&self) -> usize {
        tag_of(&self.bytes)
    }

    pub fn open<T: Pod>(&self) -> Batch<T> {
        let mut batch = Batch::default();
        batch.decode(&self.bytes);
        batch
    }
}

/// Makes one task's parcels, which all have one tag.
pub(crate) struct Packer<T: Pod> {
    tag: usize,
    /// By rank.
    open: Vec<Batch<T>>,
    closed: Vec<Parcel>,
}

impl<T: Pod> Packer<T> {
    pub fn new(tag: usize) -> Self {
        Self { tag, open: Vec::new(), closed: Vec::new() }
    }

    /// The slots for one peer must not fall.
    #[inline]
    pub fn add(&mut self, peer: usize, slot: u32, value: T) {
        if peer >= self.open.len() {
            self.open.resize_with(peer + 1, || Batch { tag: self.tag, ..Batch::default() });
        }
        let batch = &mut self.open[peer];
        batch.push(slot as usize, value);
        if batch.slots.len() == Batch::<T>::MOST {
            self.closed.push(Parcel::new(peer, batch));
            batch.clear(self.tag);
        }
    }

    /// Adds a value whose slot means nothing, and so takes no bytes.
    #[inline]
    pub fn append(&mut self, peer: usize, value: T) {
        self.add(peer, self.open.get(peer).map_or(0, |batch| batch.slots.len() as u32), value);
    }

    pub fn finish(mut self) -> Vec<Parcel> {
        let open = self.open.iter_mut().enumerate().filter(|(_, batch)| !batch.slots.is_empty());
        self.closed.extend(open.map(|(peer, batch)| Parcel::new(peer, batch)));
        self.closed
    }
}

/// The traffic of some parcels. Each is freed as it leaves.
pub(super) struct Delivery {
    leaving: Vec<(usize, Mutex<Vec<u8>>)>,
    arrived: Mutex<Vec<Parcel>>,
}

impl Delivery {
    /// Those for this node's own `rank` have arrived already.
    pub fn new(parcels: Vec<Parcel>, rank: usize) -> Self {
        let (own, others): (Vec<_>, Vec<_>) = parcels.into_iter().partition(|parcel| parcel.peer == rank);
        let leaving = others.into_iter().map(|Parcel { peer, bytes }| (peer, bytes.into())).collect();
        Self { leaving, arrived: own.into() }
    }

    pub fn into_arrived(self) -> Vec<Parcel> {
        self.arrived.into_inner()
    }
}

impl Traffic for Delivery {
    type Scratch = ();

    /// One thread copies bytes faster than they come.
    const LARGE_BATCH: usize = usize::MAX;

    fn tasks(&self) -> usize {
        self.leaving.len()
    }

    fn heavy(&self) -> bool {
        false
    }

    fn produce(&self, task: usize, (): &mut (), exchange: &Exchange) {
        let (peer, bytes) = &self.leaving[task];
        let bytes = std::mem::take(&mut *bytes.lock());
        let mut buffer = exchange.buffer(bytes.len());
        buffer.extend_from_slice(&bytes);
        exchange.send(*peer, buffer);
    }

    fn consume(&self, peer: usize, bytes: &[u8], (): &mut (), _: bool) {
        self.arrived.lock().push(Parcel { peer, bytes: bytes.to_vec() });
    }
}
