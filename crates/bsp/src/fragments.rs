//! Messages of any size, over an exchange whose batches are bounded.
//!
//! The last byte of a batch says what it is. A long message is cut into fragments, each of which says where it
//! belongs, so that any threads may send and receive them in any order.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_transport::Exchange;

use crate::error::{Error, Result};

const WHOLE: u8 = 0;
const FRAGMENT: u8 = 1;
const STOP: u8 = 2;

/// A batch of this size fills one of the exchange's buffers, and is small for any credit window.
const BATCH_BYTES: usize = 32 << 10;

/// After its bytes, a fragment has its message's number, its own index and the number of fragments, and its kind.
const TRAILER_BYTES: usize = 3 * size_of::<u32>() + 1;
const FRAGMENT_BYTES: usize = BATCH_BYTES - TRAILER_BYTES;

/// What one batch has brought.
pub(crate) enum Arrival<'a> {
    Message(Cow<'a, [u8]>),
    /// A part of a message that is still incomplete.
    Fragment,
    /// The sender has failed, so further work is wasted.
    Stop,
}

/// Cuts up the long messages that a node sends in one round, and puts together those that it receives.
#[derive(Default)]
pub(crate) struct Fragments {
    next_message: AtomicU32,
    /// By sender and message number.
    incomplete: Mutex<BTreeMap<(usize, u32), Incomplete>>,
}

/// A message's fragments so far, by index.
type Incomplete = BTreeMap<u32, Vec<u8>>;

impl Fragments {
    /// Sends a message without waiting for room. The superstep loop stops producing when the exchange has none.
    pub fn send(&self, exchange: &Exchange, to: usize, message: &[u8]) {
        if message.len() < BATCH_BYTES {
            let mut batch = exchange.buffer(message.len() + 1);
            batch.extend_from_slice(message);
            batch.push(WHOLE);
            return exchange.send(to, batch);
        }
        let number = self.next_message.fetch_add(1, Relaxed);
        let count = message.len().div_ceil(FRAGMENT_BYTES) as u32;
        for (fragment, index) in message.chunks(FRAGMENT_BYTES).zip(0..) {
            let mut batch = exchange.buffer(fragment.len() + TRAILER_BYTES);
            batch.extend_from_slice(fragment);
            batch.extend_from_slice([number, index, count].map(u32::to_le_bytes).as_flattened());
            batch.push(FRAGMENT);
            exchange.send(to, batch);
        }
    }

    pub fn receive<'a>(&self, from: usize, batch: &'a [u8]) -> Result<Arrival<'a>> {
        match batch.split_last() {
            Some((&WHOLE, message)) => Ok(Arrival::Message(message.into())),
            Some((&FRAGMENT, fragment)) => self.add(from, fragment).ok_or_else(Error::malformed),
            Some((&STOP, [])) => Ok(Arrival::Stop),
            _ => Err(Error::malformed()),
        }
    }

    /// Returns `None` if the fragment is malformed.
    fn add(&self, from: usize, mut fragment: &[u8]) -> Option<Arrival<'static>> {
        let mut pop = || {
            let (rest, last) = fragment.split_last_chunk()?;
            fragment = rest;
            Some(u32::from_le_bytes(*last))
        };
        let count = pop()?;
        let index = pop().filter(|&index| index < count)?;
        let number = pop()?;

        // All threads need the lock, so nothing is copied under it.
        let fragment = fragment.to_vec();
        let mut incomplete = self.incomplete.lock();
        let fragments = incomplete.entry((from, number)).or_default();
        fragments.insert(index, fragment);
        if fragments.len() < count as usize {
            return Some(Arrival::Fragment);
        }
        let fragments = incomplete.remove(&(from, number))?;
        drop(incomplete);
        let mut message = Vec::with_capacity(fragments.len() * FRAGMENT_BYTES);
        fragments.into_values().for_each(|fragment| message.extend_from_slice(&fragment));
        Some(Arrival::Message(message.into()))
    }
}

/// Sends every other node a full batch, because a small one may wait at a relay until the superstep ends.
pub(crate) fn send_alert(exchange: &Exchange) {
    for rank in (0..exchange.size()).filter(|&rank| rank != exchange.rank()) {
        exchange.send(rank, vec![WHOLE; BATCH_BYTES]);
    }
}

/// Tells every other node that this one has failed.
pub(crate) fn send_stop(exchange: &Exchange) {
    for rank in (0..exchange.size()).filter(|&rank| rank != exchange.rank()) {
        exchange.send(rank, vec![STOP]);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn the_fragments_of_several_messages_may_be_taken_in_any_order() {
        let exchanges = phantom_transport::loopback(2).await;
        let lengths = [0, BATCH_BYTES - 1, BATCH_BYTES, 2 * FRAGMENT_BYTES, 5 * FRAGMENT_BYTES + 1];
        let messages = lengths.map(|length| Vec::from_iter((0..length).map(|i| ((i + length) % 251) as u8)));
        let sender = Fragments::default();
        for message in &messages {
            sender.send(&exchanges[0], 1, message);
        }
        let mut batches = Vec::new();
        let sending = exchanges[0].barrier(Vec::new(), |_, _| {}, drop);
        let receiving = exchanges[1].barrier(Vec::new(), |_, _| {}, |batch| batches.push(batch.to_vec()));
        tokio::try_join!(sending, receiving).unwrap();

        // A stride that is coprime to the number of batches visits each once.
        assert_eq!(batches.len(), 12);
        for stride in [1, 5, 7, 11] {
            let receiver = Fragments::default();
            let mut received = Vec::new();
            for turn in 0..batches.len() {
                let batch = &batches[turn * stride % batches.len()];
                if let Arrival::Message(message) = receiver.receive(0, batch).unwrap() {
                    received.push(message.into_owned());
                }
            }
            received.sort_by_key(Vec::len);
            assert!(received == messages, "with a stride of {stride}");
        }
    }
}
