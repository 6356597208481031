//! The batches of a step. One names some message slots, each with its lanes, and may go on with the numbers of those lanes.
//!
//! ```text
//! batch = length, request, numbers
//! request = length, slots with the form of their lanes as a tag, lanes
//! ```

use phantom_runtime::varint;
use phantom_transport::Exchange;

use super::arrays::{Lanes, Member, bytes_for, first_lanes};
use super::formats::Format;
use crate::wire::{Batch, squeeze};

/// The form of lanes that all slots have alike. Any other is the bytes that each slot's take.
const ALIKE: usize = 0;
const SQUEEZED: usize = 16;

/// Message slots in ascending order, each with the lanes that a peer wants on it or has sent. A slot that was named twice would
/// be answered twice, so no exchange sends down one more than once.
///
/// A step may hold one for nearly every slot, so it keeps them as they travel.
pub(super) struct Request {
    pub peer: usize,
    /// How many slots it has.
    pub len: usize,
    bytes: Box<[u8]>,
}

impl Request {
    /// Its memory.
    pub fn size(&self) -> usize {
        size_of::<Self>() + self.bytes.len()
    }
}

/// What a batch has brought.
pub(super) struct Letter<'a> {
    pub request: Request,
    pub slots: Vec<Member>,
    /// Lane by lane, and whether all are exact in the narrow form. There are none if it only asks.
    pub numbers: &'a mut [f64],
    pub are_narrow: bool,
}

/// What a thread writes and reads batches in.
#[derive(Default)]
pub(super) struct Letters {
    batch: Batch<()>,
    lanes: Vec<u8>,
    request: Vec<u8>,
    codes: Vec<u32>,
    numbers: Vec<f64>,
}

impl Letters {
    /// The request for some slots, which are at least one.
    pub fn request(&mut self, peer: usize, slots: &[Member]) -> Request {
        self.write_request(slots);
        Request { peer, len: slots.len(), bytes: self.request[..].into() }
    }

    /// The inverse of [`request`](Self::request).
    pub fn slots_of(&mut self, request: &Request) -> Vec<Member> {
        self.read_request(&request.bytes).expect("a request is as it was written")
    }

    /// Sends some slots, which are at least one, and their numbers unless it only asks.
    pub fn send(
        &mut self,
        exchange: &Exchange,
        peer: usize,
        slots: &[Member],
        numbers: Option<(&[f64], Format)>,
    ) {
        self.write_request(slots);
        let count = numbers.map_or(0, |(numbers, _)| numbers.len());
        let mut out = exchange.buffer(self.request.len() + count * size_of::<u32>() + 128);
        varint::put(&mut out, self.request.len() as u64);
        out.extend(&self.request);
        numbers.inspect(|(numbers, format)| format.put(numbers, &mut self.codes, &mut out));
        exchange.send(peer, out);
    }

    /// The inverse of [`send`](Self::send).
    pub fn read(&mut self, peer: usize, mut bytes: &[u8]) -> Option<Letter<'_>> {
        let request = split_counted(&mut bytes)?;
        let slots = self.read_request(request)?;
        let count = if bytes.is_empty() { 0 } else { slots.iter().map(|slot| slot.count()).sum() };
        self.numbers.resize(count, 0.0);
        let are_narrow = count > 0 && Format::read(bytes, &mut self.numbers, &mut self.codes)?;
        let request = Request { peer, len: slots.len(), bytes: request.into() };
        Some(Letter { request, slots, numbers: &mut self.numbers, are_narrow })
    }

    fn write_request(&mut self, slots: &[Member]) {
        let Self { batch, lanes, request, .. } = self;
        let [any, all] =
            slots.iter().fold([0, Lanes::MAX], |[any, all], it| [any | it.lanes, all & it.lanes]);
        let width = if any == all { ALIKE } else { bytes_for(any) };
        lanes.resize(slots.len() * width + size_of::<Lanes>(), 0);
        for (position, slot) in slots.iter().enumerate().take_while(|_| width != ALIKE) {
            lanes[position * width..][..size_of::<Lanes>()].copy_from_slice(&{ slot.lanes }.to_le_bytes());
        }
        lanes.truncate(slots.len() * width);
        let is_squeezed = squeeze::pays(lanes);
        batch.clear(width | if is_squeezed { SQUEEZED } else { 0 });
        batch.slots.extend(slots.iter().map(|slot| slot.number));
        request.clear();
        request.extend([0; 2]);
        batch.encode(request);
        let length = u16::try_from(request.len() - 2).expect("a batch has few slots");
        request[..2].copy_from_slice(&length.to_le_bytes());
        match width {
            ALIKE => varint::put(request, all),
            _ if is_squeezed => squeeze::put(lanes, request),
            _ => request.extend(&*lanes),
        }
    }

    fn read_request(&mut self, bytes: &[u8]) -> Option<Vec<Member>> {
        let Self { batch, lanes, .. } = self;
        let (length, mut bytes) = bytes.split_first_chunk()?;
        batch.decode(bytes.split_off(..u16::from_le_bytes(*length).into())?);
        let width = batch.tag % SQUEEZED;
        if width == ALIKE {
            let lanes = varint::read(&mut bytes)?;
            return Some(batch.slots.iter().map(|&number| Member { number, lanes }).collect());
        }
        let len = batch.slots.len() * width;
        lanes.resize(len + size_of::<Lanes>(), 0);
        match batch.tag >= SQUEEZED {
            true => squeeze::read(bytes, &mut lanes[..len])?,
            false => lanes[..len].copy_from_slice(bytes.get(..len)?),
        }
        let slot = |(position, &number): (usize, &u32)| {
            let word = *lanes[position * width..].first_chunk().expect("a word follows the last");
            Member { number, lanes: Lanes::from_le_bytes(word) & first_lanes(8 * width) }
        };
        Some(batch.slots.iter().enumerate().map(slot).collect())
    }
}

fn split_counted<'a>(bytes: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = varint::read_u32(bytes)?;
    bytes.split_off(..length as usize)
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        #[cfg_attr(miri, ignore)]
        fn slots_keep_their_lanes_in_every_form(slots in vec((1..300u32, any::<Lanes>()), 1..200), kept: Lanes, shift in 0..64u32) {
            for kept in [0, kept >> shift, 1u64 << shift, Lanes::MAX] {
                let mut number = 0;
                let slots = Vec::from_iter(slots.iter().map(|&(gap, lanes)| {
                    number += gap;
                    Member { number, lanes: lanes & kept | 2 }
                }));
                let mut letters = Letters::default();
                let request = letters.request(3, &slots);
                prop_assert_eq!(letters.slots_of(&request), slots);
            }
        }
    }
}
