//! The bytes of the frames that a link carries.
//!
//! A *batch* is what a consumer sends. A *bundle* is one or more batches that take a hop together. A *frame* holds
//! a bundle or a control message.
//!
//! ```text
//! frame  = payload, channel u64, superstep u64, number u64, sender u32, kind u8
//! bundle = (batch, length u32, origin u16, destination u16)*
//! ```
//!
//! Everything that describes a payload comes after it, so a batch becomes a frame by appending a few bytes to the
//! buffer in which it was built. A batch keeps its trailer on every hop, so forwarding a run of them is one copy.

use std::io;
use std::ops::Range;

use bytes::{Buf, BufMut};

use super::pool::Buffer;
use super::route::Leg;
use crate::frame::invalid;

const HEADER_BYTES: usize = 29;
const TRAILER_BYTES: usize = 8;

/// The most members of an exchange, which is as many as a trailer can name.
pub(super) const MOST_MEMBERS: usize = 1 << 16;

/// What a frame says, and what the `number` in its header means.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    /// A bundle. `number` is its place in the sequence of its hop, above a byte for its [step](super::flow) of credit.
    Bundle(Leg),
    /// `number` bytes of that hop have been consumed since the exchange began.
    Credit(Leg),
    /// A subtree has arrived at the barrier. `number` is its last rank to do so.
    Arrived,
    /// Everyone has arrived. `number` is the last rank to do so.
    Released,
    /// Asks for a sign of life. `number` is the rank that is asked.
    Probe,
    /// The answer to a probe. `number` is the rank that was asked.
    Alive,
    /// The sender closed the exchange before finishing `superstep`.
    Left,
    /// The exchange is broken, for which rank `number` is blamed. The payload says why.
    Broke,
    /// The link's other direction is making [progress](super::progress). It belongs to no channel.
    Receiving,
}

/// A kind's byte on the wire is its index here.
const KINDS: [Kind; 13] = [
    Kind::Bundle(Leg::ToHub),
    Kind::Bundle(Leg::ToRelay),
    Kind::Bundle(Leg::ToDestination),
    Kind::Credit(Leg::ToHub),
    Kind::Credit(Leg::ToRelay),
    Kind::Credit(Leg::ToDestination),
    Kind::Arrived,
    Kind::Released,
    Kind::Probe,
    Kind::Alive,
    Kind::Left,
    Kind::Broke,
    Kind::Receiving,
];

#[derive(Clone, Copy, Debug)]
pub(super) struct Header {
    pub channel: u64,
    pub superstep: u64,
    pub number: u64,
    /// The rank of the neighbour that sent the frame, which need not be the origin of its batches.
    pub sender: usize,
    pub kind: Kind,
}

pub(super) struct Frame {
    pub header: Header,
    pub payload: Buffer,
}

impl Frame {
    pub fn encode(self) -> Buffer {
        let Self { header, mut payload } = self;
        payload.put_u64_le(header.channel);
        payload.put_u64_le(header.superstep);
        payload.put_u64_le(header.number);
        payload.put_u32_le(header.sender as u32);
        payload.put_u8(KINDS.iter().position(|&kind| kind == header.kind).expect("all are listed") as u8);
        payload
    }

    pub fn decode(mut payload: Buffer) -> io::Result<Self> {
        let end = payload.len().checked_sub(HEADER_BYTES).ok_or_else(|| invalid("a frame has no header"))?;
        let mut fields = &payload[end..];
        let header = Header {
            channel: fields.get_u64_le(),
            superstep: fields.get_u64_le(),
            number: fields.get_u64_le(),
            sender: fields.get_u32_le() as usize,
            kind: *KINDS.get(fields.get_u8() as usize).ok_or_else(|| invalid("a frame of unknown kind"))?,
        };
        payload.truncate(end);
        Ok(Self { header, payload })
    }

    /// Its length on the wire.
    pub fn size(&self) -> usize {
        crate::frame::PREFIX_BYTES + self.payload.len() + HEADER_BYTES
    }
}

/// Where one batch lies in a bundle, and the ends of its route.
#[derive(Clone, Copy)]
pub(super) struct BatchSpan {
    pub from: u16,
    pub to: u16,
    start: u32,
    len: u32,
}

impl BatchSpan {
    /// The batch's own bytes.
    pub fn batch(self) -> Range<usize> {
        self.start as usize..(self.start + self.len) as usize
    }

    /// The batch and its trailer.
    pub fn with_trailer(self) -> Range<usize> {
        self.start as usize..self.batch().end + TRAILER_BYTES
    }
}

/// Turns a batch into a bundle of one.
pub(super) fn append_trailer(batch: &mut Vec<u8>, from: usize, to: usize) {
    batch.put_u32_le(batch.len() as u32);
    batch.put_u16_le(from as u16);
    batch.put_u16_le(to as u16);
}

/// The batches of a bundle, in order, or `None` if it is malformed. Trailers can only be found from the end.
pub(super) fn batches(bundle: &[u8], members: usize) -> Option<Vec<BatchSpan>> {
    let mut batches = Vec::new();
    let mut rest = bundle.len();
    while rest > 0 {
        let end = rest.checked_sub(TRAILER_BYTES)?;
        let mut trailer = &bundle[end..];
        let len = trailer.get_u32_le();
        let from = trailer.get_u16_le();
        let to = trailer.get_u16_le();
        if usize::from(from.max(to)) >= members {
            return None;
        }
        rest = end.checked_sub(len as usize)?;
        batches.push(BatchSpan { from, to, start: rest as u32, len });
    }
    batches.reverse();
    Some(batches)
}
