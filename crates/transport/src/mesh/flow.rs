//! Flow control on one hop: an [`Outflow`] at its sender, and an [`Inflow`] at its receiver.
//!
//! The sender appends small batches to an *open* bundle. *Sealing* it gives it a sequence number and queues it. It
//! leaves when the bytes that have been sent and not yet credited are fewer than the window. The receiver returns
//! credit as its consumer finishes with bundles, so a slow consumer slows its senders and nothing piles up.
//!
//! A credit costs a write, a read and a wake-up, as a bundle does. So each bundle names a *step*, a part of the sender's
//! window, and the receiver is silent until it owes that much.

use std::collections::VecDeque;
use std::sync::Arc;

use super::pool::{Buffer, CREDIT_STEP, Pool};

/// A step is the largest power of two of which a window holds this many.
const STEPS_A_WINDOW: usize = 4;

/// A bundle that is ready to leave.
pub(super) struct Sealed {
    pub superstep: u64,
    pub sequence: u64,
    pub bundle: Buffer,
}

#[derive(Default)]
pub(super) struct Outflow {
    open: Option<Buffer>,
    /// Sealed bundles that wait for credit.
    waiting: VecDeque<Sealed>,
    next_sequence: u64,
    sent_bytes: u64,
    credited_bytes: u64,
    /// The step that the latest bundle named, as a power of two.
    pub step_bits: u8,
}

impl Outflow {
    pub fn open_bytes(&self) -> usize {
        self.open.as_ref().map_or(0, |bundle| bundle.len())
    }

    /// Copies batches, with their trailers, into the open bundle.
    pub fn append(&mut self, pool: &Arc<Pool>, batches: &[u8]) {
        let bundle = self.open.get_or_insert_with(|| pool.take(batches.len()));
        bundle.make_room(batches.len());
        bundle.extend_from_slice(batches);
    }

    /// Makes a large bundle the open one, without copying it.
    pub fn adopt(&mut self, bundle: Buffer) {
        assert!(self.open.replace(bundle).is_none(), "earlier batches are sealed first");
    }

    /// Seals the open bundle, and returns the memory that this adds to the backlog.
    pub fn seal(&mut self, superstep: u64) -> usize {
        let Some(bundle) = self.open.take() else { return 0 };
        let memory = bundle.capacity();
        self.waiting.push_back(Sealed { superstep, sequence: self.next_sequence, bundle });
        self.next_sequence += 1;
        memory
    }

    /// The next bundle, if the window is open. One bundle may overdraw it, or a large one could never leave.
    pub fn release(&mut self, window: usize) -> Option<Sealed> {
        // A window may have shrunk below the step that the receiver knows, and no credit comes for less than that.
        // Besides, its consumer is not woken for less than the smallest step.
        if self.sent_bytes - self.credited_bytes >= window.max((1 << self.step_bits) + CREDIT_STEP) as u64 {
            return None;
        }
        let sealed = self.waiting.pop_front()?;
        self.sent_bytes += sealed.bundle.len() as u64;
        self.step_bits = (window / STEPS_A_WINDOW).max(CREDIT_STEP).ilog2() as u8;
        Some(sealed)
    }

    /// Whether a bundle from before `superstep` has yet to leave.
    pub fn has_unsent_before(&self, superstep: u64) -> bool {
        self.waiting.front().is_some_and(|sealed| sealed.superstep < superstep)
    }

    /// Takes in the receiver's credit. Credits are running totals, so one that is repeated grants nothing.
    pub fn credit(&mut self, consumed_bytes: u64) {
        self.credited_bytes = consumed_bytes.clamp(self.credited_bytes, self.sent_bytes);
    }
}

#[derive(Default)]
pub(super) struct Inflow {
    /// The sequence number of the first bundle not yet seen.
    pub next_sequence: u64,
    /// The step that the latest bundle named, as a power of two.
    pub step_bits: u8,
    consumed_bytes: u64,
    credited_bytes: u64,
}

impl Inflow {
    /// Notes that bytes have been consumed, and returns the credit to send, if one is due.
    pub fn consume(&mut self, bytes: usize) -> Option<u64> {
        self.consumed_bytes += bytes as u64;
        if (self.consumed_bytes - self.credited_bytes).unbounded_shr(self.step_bits.into()) == 0 {
            return None;
        }
        self.credited_bytes = self.consumed_bytes;
        Some(self.credited_bytes)
    }
}
