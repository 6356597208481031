//! The encoding of a round's messages, and of what waits in a spill buffer.
//!
//! A [`Frame`] is a sequence of fields with no names or types. A [`FrameReader`] must ask for the same fields in the
//! same order. Lists of integers are most of the bytes, and [`packed`](crate::packed) has their encoding.

use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};
use crate::packed::{self, Packed};

/// Fields, one after another. Frames can be joined end to end, and read back in order.
#[derive(Default)]
pub struct Frame(Vec<u8>);

impl Deref for Frame {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Frame {
    /// A frame that opens with a small value.
    pub fn new(header: impl Serialize) -> Self {
        Self::default().value(header)
    }

    /// An empty frame with room for some bytes.
    pub fn with_capacity(bytes: usize) -> Self {
        Self(Vec::with_capacity(bytes))
    }

    /// Removes all fields, and keeps the memory.
    pub fn clear(&mut self) {
        self.0.clear();
    }

    /// The encoded fields.
    pub fn into_bytes(self) -> Vec<u8> {
        self.0
    }

    /// Adds any value.
    pub fn value(self, value: impl Serialize) -> Self {
        Self(postcard::to_extend(&value, self.0).expect("a message's values can be serialised"))
    }

    /// Adds integers as their distance from the least, in as few bits as the widest needs.
    pub fn numbers(
        self,
        numbers: impl ExactSizeIterator<Item = impl Copy + Ord + Into<i64>> + Clone,
    ) -> Self {
        let (least, width) = packed::frame_of_reference(numbers.clone());
        self.packed(numbers.map(Into::into), least, width)
    }

    /// As [`numbers`](Self::numbers), for integers that are known to have no more than so many `bits`.
    pub(crate) fn numbers_below(self, numbers: impl ExactSizeIterator<Item = i64>, bits: u32) -> Self {
        self.packed(numbers, 0, packed::width_for(bits))
    }

    #[inline]
    fn packed(self, numbers: impl ExactSizeIterator<Item = i64>, least: i64, width: u8) -> Self {
        let mut frame = self.value((numbers.len(), least, width));
        packed::append(&mut frame.0, numbers, least, width);
        frame
    }

    /// Adds a string of bytes.
    pub fn bytes(self, bytes: &[u8]) -> Self {
        let mut frame = self.value(bytes.len());
        frame.0.extend_from_slice(bytes);
        frame
    }

    /// Adds a field that has an encoding of its own, which `append` writes and which must say where it ends.
    pub fn encoded(mut self, append: impl FnOnce(&mut Vec<u8>)) -> Self {
        append(&mut self.0);
        self
    }
}

/// The fields of some frames that have not been read yet.
pub struct FrameReader<'a>(&'a [u8]);

impl<'a> FrameReader<'a> {
    /// A reader of one frame, or of several that were joined.
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    /// Whether every field has been read.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// The fields that have not been read, as a frame of their own.
    pub fn rest(&self) -> &'a [u8] {
        self.0
    }

    /// Reads what [`Frame::value`] added.
    pub fn value<T: Deserialize<'a>>(&mut self) -> Result<T> {
        let (value, rest) = postcard::take_from_bytes(self.0).map_err(|_| Error::malformed())?;
        self.0 = rest;
        Ok(value)
    }

    /// Reads what [`Frame::numbers`] added.
    pub fn numbers(&mut self) -> Result<Vec<i64>> {
        let mut numbers = Vec::new();
        self.numbers_in(&mut numbers)?;
        Ok(numbers)
    }

    /// As [`numbers`](Self::numbers), in place of whatever `buffer` held.
    pub fn numbers_in<'b>(&mut self, buffer: &'b mut Vec<i64>) -> Result<&'b [i64]> {
        let packed = self.packed_numbers()?;
        buffer.resize(packed.count, 0);
        packed.unpack(buffer, |number| number);
        Ok(buffer)
    }

    /// As [`numbers`](Self::numbers), after whatever `list` holds.
    pub fn numbers_after(&mut self, list: &mut Vec<i64>) -> Result<()> {
        let packed = self.packed_numbers()?;
        let start = list.len();
        list.resize(start + packed.count, 0);
        packed.unpack(&mut list[start..], |number| number);
        Ok(())
    }

    /// As [`numbers`](Self::numbers), for a list of `u32`, which is added to the end of `list`. Returns its length.
    pub fn numbers_onto(&mut self, list: &mut Vec<u32>) -> Result<usize> {
        let packed = self.packed_numbers()?;
        let start = list.len();
        list.resize(start + packed.count, 0);
        packed.unpack(&mut list[start..], |number| number as u32);
        Ok(packed.count)
    }

    /// As [`numbers`](Self::numbers), for a list of `u32` that must be exactly as long as `target`.
    pub fn numbers_into(&mut self, target: &mut [u32]) -> Result<()> {
        let packed = self.packed_numbers()?;
        if packed.count != target.len() {
            return Err(Error::malformed());
        }
        packed.unpack(target, |number| number as u32);
        Ok(())
    }

    /// As [`numbers_into`](Self::numbers_into), for a list that may be shorter than `target`, and fills its start.
    pub fn numbers_into_start(&mut self, target: &mut [u32]) -> Result<()> {
        let packed = self.packed_numbers()?;
        packed.unpack(target.get_mut(..packed.count).ok_or_else(Error::malformed)?, |number| number as u32);
        Ok(())
    }

    /// Steps over a list of integers, and returns it still packed, as a frame of its own.
    pub fn skip_numbers(&mut self) -> Result<&'a [u8]> {
        let before = self.0;
        self.packed_numbers()?;
        Ok(&before[..before.len() - self.0.len()])
    }

    /// Reads what [`Frame::bytes`] added.
    pub fn bytes(&mut self) -> Result<&'a [u8]> {
        let length = self.value()?;
        self.take(length)
    }

    /// Reads what [`Frame::encoded`] added. `decode` must advance the bytes that it is given past the field.
    pub fn decoded<T, E>(&mut self, decode: impl FnOnce(&mut &'a [u8]) -> Result<T, E>) -> Result<T> {
        decode(&mut self.0).map_err(|_| Error::malformed())
    }

    pub(crate) fn packed_numbers(&mut self) -> Result<Packed<'a>> {
        let (count, least, width): (usize, i64, u8) = self.value()?;
        let length = packed::length(count, width).ok_or_else(Error::malformed)?;
        Ok(Packed { bytes: self.take(length)?, count, least, width })
    }

    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or_else(Error::malformed)
    }
}
