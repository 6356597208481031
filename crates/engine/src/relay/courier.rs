//! The traffic of one hop. Messages travel in *parcels*: to a bucket of this node, or to a peer.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use bytemuck::Pod;
use parking_lot::Mutex;
use phantom_layout::{Address, Numbering};
use phantom_transport::Exchange;

use super::piles::{Addressed, Parcel, buckets_for};
use crate::channel::Traffic;
use crate::vertex::Context;

/// The messages of a full parcel to a bucket, and of one to a peer.
const TO_BUCKET: usize = 64;
const TO_PEER: usize = 1024;

/// What one message takes until its pile is sifted.
pub(super) const fn bytes_of<T>() -> usize {
    size_of::<Addressed<T>>()
}

/// Takes what the vertices of one thread send.
pub struct Courier<'a, T> {
    depot: &'a Depot<'a, T>,
    /// It is absent while messages that have arrived are put into their buckets.
    exchange: Option<&'a Exchange>,
    open: Open<T>,
}

/// The parcels that one thread is filling.
struct Open<T> {
    by_bucket: Vec<Parcel<T>>,
    by_peer: Vec<Parcel<T>>,
}

/// What the threads of a hop share.
struct Depot<'a, T> {
    numbering: &'a Numbering,
    /// By bucket.
    arrived: Vec<Mutex<Vec<Parcel<T>>>>,
    /// Those that no thread has at present.
    open: Mutex<Vec<Open<T>>>,
    held: &'a AtomicUsize,
    sent: AtomicUsize,
    /// Beyond so many bytes held or sent, parcels are dropped.
    most: usize,
}

pub(super) struct Hop<'a, T> {
    depot: Depot<'a, T>,
    tasks: usize,
    task: &'a (dyn Fn(usize, &mut Courier<T>) + Sync),
}

impl<T: Pod> Courier<'_, T> {
    /// Sends a message to the vertex at an address.
    #[inline]
    pub fn send(&mut self, to: Address, message: T) {
        self.send_all(to, &[message]);
    }

    /// Sends several.
    #[inline(always)]
    pub fn send_all(&mut self, to: Address, messages: &[T]) {
        let (rank, master) = self.depot.numbering.locate(to);
        let addressed = messages.iter().map(|&message| Addressed { master: master as u32, message });
        if rank == self.depot.numbering.rank() {
            return addressed.for_each(|it| self.keep(it));
        }
        for addressed in addressed {
            self.open.by_peer[rank].push(addressed);
            if self.open.by_peer[rank].len() == TO_PEER {
                self.dispatch(rank);
            }
        }
    }

    /// Whether messages are being dropped, so that there is no use in making more.
    #[inline]
    pub fn is_full(&self) -> bool {
        let Depot { held, sent, most, .. } = self.depot;
        held.load(Relaxed).max(sent.load(Relaxed)) > *most
    }

    #[inline]
    fn keep(&mut self, addressed: Addressed<T>) {
        let bucket = (addressed.master as usize / 64) & (self.open.by_bucket.len() - 1);
        self.open.by_bucket[bucket].push(addressed);
        if self.open.by_bucket[bucket].len() == TO_BUCKET {
            self.shelve(bucket);
        }
    }

    #[inline(never)]
    fn shelve(&mut self, bucket: usize) {
        let full = std::mem::replace(&mut self.open.by_bucket[bucket], Vec::with_capacity(TO_BUCKET));
        self.depot.shelve(bucket, full);
    }

    #[inline(never)]
    fn dispatch(&mut self, peer: usize) {
        let bytes: &[u8] = bytemuck::cast_slice(&self.open.by_peer[peer]);
        if let Some(exchange) = self.exchange.filter(|_| !bytes.is_empty())
            && self.depot.sent.fetch_add(bytes.len(), Relaxed) + bytes.len() <= self.depot.most
        {
            let mut out = exchange.buffer(bytes.len());
            out.extend_from_slice(bytes);
            exchange.send(peer, out);
        }
        self.open.by_peer[peer].clear();
    }
}

impl<T: Pod> Depot<'_, T> {
    fn shelve(&self, bucket: usize, parcel: Parcel<T>) {
        let bytes = size_of_val(&parcel[..]);
        if bytes > 0 && self.held.fetch_add(bytes, Relaxed) + bytes <= self.most {
            self.arrived[bucket].lock().push(parcel);
        }
    }

    fn with_courier(&self, exchange: Option<&Exchange>, work: impl FnOnce(&mut Courier<T>)) {
        let open = self.open.lock().pop().unwrap_or_else(|| Open {
            by_bucket: vec![Vec::new(); self.arrived.len()],
            by_peer: vec![Vec::new(); self.numbering.nodes()],
        });
        let mut courier = Courier { depot: self, exchange, open };
        if !courier.is_full() {
            work(&mut courier);
        }
        (0..self.numbering.nodes()).for_each(|peer| courier.dispatch(peer));
        self.open.lock().push(courier.open);
    }
}

impl<'a, T: Pod> Hop<'a, T> {
    pub fn new(
        context: &'a Context,
        tasks: usize,
        task: &'a (dyn Fn(usize, &mut Courier<T>) + Sync),
        held: &'a AtomicUsize,
        most: usize,
    ) -> Self {
        let numbering = &context.layout.numbering;
        let arrived = (0..buckets_for(context)).map(|_| Mutex::default()).collect();
        let depot =
            Depot { numbering, arrived, open: Mutex::default(), held, sent: AtomicUsize::new(0), most };
        Self { depot, tasks, task }
    }

    /// The bytes that were to go to peers, and each bucket's parcels.
    pub fn finish(self) -> (usize, Vec<Vec<Parcel<T>>>) {
        let depot = self.depot;
        for open in std::mem::take(&mut *depot.open.lock()) {
            open.by_bucket.into_iter().enumerate().for_each(|(bucket, parcel)| depot.shelve(bucket, parcel));
        }
        (depot.sent.into_inner(), depot.arrived.into_iter().map(Mutex::into_inner).collect())
    }
}

impl<T: Pod + Send + Sync> Traffic for Hop<'_, T> {
    type Scratch = ();

    fn tasks(&self) -> usize {
        self.tasks
    }

    fn heavy(&self) -> bool {
        self.tasks > 0
    }

    fn produce(&self, task: usize, (): &mut (), exchange: &Exchange) {
        self.depot.with_courier(Some(exchange), |courier| (self.task)(task, courier));
    }

    fn consume(&self, _: usize, bytes: &[u8], (): &mut (), _: bool) {
        let messages: &[Addressed<T>] = bytemuck::cast_slice(bytes);
        self.depot.with_courier(None, |courier| messages.iter().for_each(|&it| courier.keep(it)));
    }
}
