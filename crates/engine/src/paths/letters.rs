//! The batches of a level. One has some message slots, each with its lanes, and after them the numbers of those lanes.

use phantom_transport::Exchange;

use super::arrays::{Lanes, Member};
use super::formats::Format;
use super::numbers::{Numbers, with_rows};
use crate::wire::Batch;

/// The most slots in a batch. It is also full once it has four numbers for each of so many.
const SLOTS: usize = 2048;

/// What a thread writes and reads batches in.
pub(super) struct Letters {
    batch: Batch<Lanes>,
    /// A row for each of the batch's slots.
    pub numbers: Numbers,
    /// How many numbers it has.
    len: usize,
    codes: Vec<u32>,
}

/// Where a batch goes, and how its numbers travel. It has none if it only asks.
#[derive(Clone, Copy)]
pub(super) struct Envelope<'a> {
    pub peer: usize,
    pub format: Option<Format>,
    pub exchange: &'a Exchange,
}

impl Letters {
    pub fn new(width: usize) -> Self {
        let numbers = Numbers::new(SLOTS, width);
        Self { batch: Batch::default(), numbers, len: 0, codes: Vec::new() }
    }

    /// Adds lanes to the batch's last slot, or to a later one. Gives those of them that are new.
    #[inline(always)]
    pub fn add_slot(&mut self, slot: Member, envelope: Envelope) -> Lanes {
        if self.batch.slots.last() == Some(&{ slot.number })
            && let Some(lanes) = self.batch.values.last_mut()
        {
            let new = slot.lanes & !*lanes;
            *lanes |= new;
            return new;
        }
        if self.batch.slots.len() == SLOTS || self.len >= 4 * SLOTS {
            self.send(envelope);
        }
        self.batch.push(slot.number(), slot.lanes);
        slot.lanes
    }

    /// The same, with terms for those lanes.
    #[inline(always)]
    pub fn add<const W: usize>(&mut self, slot: Member, terms: [f64; W], envelope: Envelope) {
        let fresh = self.add_slot(slot, envelope);
        self.len += fresh.count_ones() as usize;
        self.numbers.rows().add(self.batch.slots.len() - 1, slot.lanes, fresh, terms);
    }

    /// Sends the batch unless it is empty, and empties it.
    pub fn send(&mut self, Envelope { peer, format, exchange }: Envelope) {
        let Self { batch, numbers, len, codes } = self;
        if batch.slots.is_empty() {
            return;
        }
        let mut out = exchange.buffer(*len * size_of::<u32>() + batch.slots.len() * 5 + 128);
        out.extend([0; 4]);
        batch.encode(&mut out);
        let numbers_start = out.len() as u32;
        out[..4].copy_from_slice(&numbers_start.to_le_bytes());
        if let Some(format) = format {
            with_rows!(numbers, |rows| format.put(rows, &batch.values, codes, &mut out));
        }
        exchange.send(peer, out);
        batch.clear(0);
        *len = 0;
    }

    /// Gives a batch's slots, and takes its numbers if it has any.
    pub fn read(&mut self, bytes: &[u8]) -> Option<Vec<Member>> {
        let Self { batch, numbers, codes, .. } = self;
        let (slots, rest) = bytes.split_at_checked(u32::from_le_bytes(*bytes.first_chunk()?) as usize)?;
        batch.decode(slots.get(4..)?);
        if !rest.is_empty() {
            with_rows!(numbers, |rows| Format::read(rest, rows, &batch.values, codes))?;
        }
        let pairs = batch.slots.iter().zip(&batch.values);
        let slots = pairs.map(|(&number, &lanes)| Member { number, lanes }).collect();
        batch.clear(0);
        Some(slots)
    }
}
