//! The fields of a load's messages and of what it stashes.

use phantom_format::columns::{Column, Data, Kind, Strings};
use serde::{Deserialize, Serialize};

use crate::error::{Error, Result};

/// Calls `$function::<WIDTH>(…)` for a width of 1 to 8 bytes, so that its loop is compiled for that width.
macro_rules! by_width {
    ($width:expr, $function:ident $arguments:tt) => {
        match $width {
            1 => $function::<1> $arguments,
            2 => $function::<2> $arguments,
            3 => $function::<3> $arguments,
            4 => $function::<4> $arguments,
            5 => $function::<5> $arguments,
            6 => $function::<6> $arguments,
            7 => $function::<7> $arguments,
            _ => $function::<8> $arguments,
        }
    };
}

/// Fields, one after another. Frames can be joined end to end, and read back in order.
#[derive(Default)]
pub struct Frame(pub Vec<u8>);

impl Frame {
    /// A frame that opens with a small value.
    pub fn new(header: impl Serialize) -> Self {
        Self::default().value(header)
    }

    pub fn value(self, value: impl Serialize) -> Self {
        Self(postcard::to_extend(&value, self.0).expect("a load's values can be serialised"))
    }

    /// Adds integers as their distance from the least, in as few whole bytes as the widest needs.
    pub fn numbers(self, numbers: impl ExactSizeIterator<Item = impl Into<i64>> + Clone) -> Self {
        let numbers = numbers.map(Into::into);
        let extremes = |(least, most): (i64, i64), number| (least.min(number), most.max(number));
        let (least, most) = numbers.clone().fold((i64::MAX, i64::MIN), extremes);
        let least = if numbers.len() == 0 { 0 } else { least };
        let width = most.abs_diff(least).max(1).ilog2() as u8 / 8 + 1;
        let mut frame = self.value((numbers.len(), least, width));
        let start = frame.0.len();
        frame.0.resize(start + numbers.len() * usize::from(width), 0);
        by_width!(width, narrow(&mut frame.0[start..], numbers, least));
        frame
    }

    pub fn column(mut self, column: &Column) -> Self {
        column.encode_into(&mut self.0);
        self
    }

    pub fn strings<'a>(self, strings: impl Iterator<Item = &'a [u8]>) -> Self {
        self.column(&text(strings.collect()))
    }

    pub fn bytes(self, bytes: &[u8]) -> Self {
        let mut frame = self.value(bytes.len());
        frame.0.extend_from_slice(bytes);
        frame
    }
}

pub fn text(strings: Strings) -> Column {
    Column::from_parts(Kind::Text, Data::Strings(strings), None)
}

fn narrow<const WIDTH: usize>(out: &mut [u8], numbers: impl Iterator<Item = i64>, least: i64) {
    for (slot, number) in out.as_chunks_mut::<WIDTH>().0.iter_mut().zip(numbers) {
        slot.copy_from_slice(&number.wrapping_sub(least).to_le_bytes()[..WIDTH]);
    }
}

fn widened<const WIDTH: usize>(bytes: &[u8], least: i64) -> impl Iterator<Item = i64> {
    bytes.as_chunks().0.iter().map(move |narrow: &[u8; WIDTH]| {
        let mut wide = [0; 8];
        wide[..WIDTH].copy_from_slice(narrow);
        least.wrapping_add(i64::from_le_bytes(wide))
    })
}

fn widen<const WIDTH: usize>(bytes: &[u8], least: i64, numbers: &mut Vec<i64>) {
    numbers.extend(widened::<WIDTH>(bytes, least));
}

fn fill<const WIDTH: usize>(bytes: &[u8], least: i64, slots: &mut [u32]) {
    slots.iter_mut().zip(widened::<WIDTH>(bytes, least)).for_each(|(slot, number)| *slot = number as u32);
}

/// The fields of some frames that have not been read yet.
pub struct Fields<'a>(pub &'a [u8]);

impl<'a> Fields<'a> {
    pub fn value<T: Deserialize<'a>>(&mut self) -> Result<T> {
        let value;
        (value, self.0) = postcard::take_from_bytes(self.0).map_err(|_| Error::garbled())?;
        Ok(value)
    }

    pub fn numbers(&mut self) -> Result<Vec<i64>> {
        let mut numbers = Vec::new();
        self.numbers_in(&mut numbers)?;
        Ok(numbers)
    }

    /// As [`numbers`](Self::numbers), in place of whatever `buffer` held.
    pub fn numbers_in<'b>(&mut self, buffer: &'b mut Vec<i64>) -> Result<&'b [i64]> {
        let (bytes, least, width) = self.narrow_numbers()?;
        buffer.clear();
        by_width!(width, widen(bytes, least, buffer));
        Ok(buffer)
    }

    /// As [`numbers`](Self::numbers), if they are exactly as many as `slots`.
    pub fn numbers_into(&mut self, slots: &mut [u32]) -> Result<()> {
        let (bytes, least, width) = self.narrow_numbers()?;
        if bytes.len() != slots.len() * usize::from(width) {
            return Err(Error::garbled());
        }
        by_width!(width, fill(bytes, least, slots));
        Ok(())
    }

    /// Numbers as a frame of their own, still packed.
    pub fn raw_numbers(&mut self) -> Result<&'a [u8]> {
        let all = self.0;
        self.narrow_numbers().map(|_| &all[..all.len() - self.0.len()])
    }

    fn narrow_numbers(&mut self) -> Result<(&'a [u8], i64, u8)> {
        let (count, least, width): (usize, i64, u8) = self.value()?;
        Ok((self.take(count.saturating_mul(width.into()))?, least, width))
    }

    pub fn column(&mut self) -> Result<Column> {
        Column::decode_from(&mut self.0).map_err(|_| Error::garbled())
    }

    pub fn strings(&mut self) -> Result<Strings> {
        match self.column()?.into_data() {
            Data::Strings(strings) => Ok(strings),
            _ => Err(Error::garbled()),
        }
    }

    pub fn bytes(&mut self) -> Result<&'a [u8]> {
        let length = self.value()?;
        self.take(length)
    }

    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or_else(Error::garbled)
    }
}
