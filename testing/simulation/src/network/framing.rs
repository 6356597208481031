//! Just enough of the transport's format to tell frames apart, so that whole ones can be replayed.

use std::collections::VecDeque;

use bytes::{Bytes, BytesMut};

/// The greeting and the proof with which each direction begins.
const HANDSHAKE: [usize; 2] = [24, 32];
/// A frame's length and checksum.
const PREFIX: usize = 8;
/// Enough frames to reach back many supersteps, and into earlier passes.
const FRAMES_REMEMBERED: usize = 200;

/// One direction of a connection.
#[derive(Default)]
pub struct Framing {
    unfinished: BytesMut,
    /// How many parts of the handshake and frames have been completed.
    units: usize,
    is_mesh: bool,
    past: VecDeque<Bytes>,
}

impl Framing {
    /// Takes in bytes, and returns the frames and the parts of the handshake that they complete.
    pub fn split(&mut self, bytes: &[u8]) -> Vec<Bytes> {
        self.unfinished.extend_from_slice(bytes);
        std::iter::from_fn(|| self.next_unit()).collect()
    }

    /// Whether this is the caller's direction of a link between the members of passes.
    pub fn is_mesh(&self) -> bool {
        self.is_mesh
    }

    /// Keeps a frame for replaying, unless it is part of opening the link. Returns whether it was kept.
    pub fn remember(&mut self, frame: Bytes, from_caller: bool) -> bool {
        let is_work = self.units > HANDSHAKE.len() + usize::from(from_caller);
        self.past.extend(is_work.then_some(frame));
        self.past.drain(..self.past.len().saturating_sub(FRAMES_REMEMBERED));
        is_work
    }

    /// A frame to replay: for half of all values of `pick` the latest, and otherwise any that is remembered.
    pub fn earlier(&self, pick: u32) -> Bytes {
        let back = if pick.is_multiple_of(2) { 0 } else { pick as usize / 2 % self.past.len() };
        self.past[self.past.len() - 1 - back].clone()
    }

    fn next_unit(&mut self) -> Option<Bytes> {
        let size = match HANDSHAKE.get(self.units) {
            Some(&size) => size,
            None => PREFIX + u32::from_le_bytes(*self.unfinished.first_chunk()?) as usize,
        };
        let unit = (size <= self.unfinished.len()).then(|| self.unfinished.split_to(size).freeze())?;
        // The caller's first frame names the connection's purpose.
        self.is_mesh |= self.units == HANDSHAKE.len() && unit.windows(4).any(|word| word == b"Mesh");
        self.units += 1;
        Some(unit)
    }
}
