//! The memory that a superstep along the edges works in.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::bits::Bits;
use crate::cells::Cells;
use crate::merge::Merge;
use crate::vertex::Context;

/// An outbox and an inbox for every proxy. Those of mirrors cost nothing until a superstep uses them.
pub(crate) struct Buffers<U: Merge> {
    /// By proxy: what a master sends, or a read copy of what a remote vertex sends.
    pub outbox: Cells<U>,
    /// The proxies whose outbox counts.
    pub sending: Bits,
    /// By proxy: the merged updates for a master, or for the remote vertex behind a merging mirror.
    pub inbox: Cells<U>,
    /// The proxies whose inbox counts. After those, each side's terminals that have something to send.
    pub reached: Bits,
    /// For each side, how many mirrors have used their outbox.
    pub mirrors_copying: [AtomicUsize; 2],
    /// For each side, how many mirrors have used their inbox.
    pub mirrors_merging: [AtomicUsize; 2],
    masters: usize,
}

impl<U: Merge> Buffers<U> {
    pub fn new(context: &Context) -> Self {
        let proxies = context.layout.proxies();
        let masters = context.masters();
        Self {
            outbox: Cells::unzeroed(proxies, masters, &context.workers, &context.pool),
            sending: Bits::with_workers(proxies, &context.workers),
            inbox: Cells::unzeroed(proxies, masters, &context.workers, &context.pool),
            reached: Bits::with_workers(context.layout.marks(), &context.workers),
            mirrors_copying: Default::default(),
            mirrors_merging: Default::default(),
            masters,
        }
    }

    /// The memory that has been used.
    pub fn size(&self) -> usize {
        let with =
            |mirrors: &[AtomicUsize; 2]| self.masters + mirrors[0].load(Relaxed) + mirrors[1].load(Relaxed);
        with(&self.mirrors_copying) * size_of::<U>()
            + with(&self.mirrors_merging) * size_of::<U>()
            + self.sending.size()
            + self.reached.size()
    }
}
