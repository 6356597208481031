//! A trial of the other design for rows: every entry whole, all in the same number of bits.
//!
//! It keeps the names of the delta encoding so that nothing else changes. Each "sum" is simply the stored number.

use phantom_format::groups::{self, GROUP, WINDOW};
use phantom_runtime::{Pages, Workers, prefetch};

use super::numbers::{Numbers, Share};

const FRAME: usize = 128;

pub(crate) struct Deltas {
    bytes: Pages<u8>,
    width: usize,
    len: usize,
}

impl Deltas {
    pub fn concatenate(lists: Vec<Numbers>, workers: &Workers) -> Self {
        let len = lists.iter().map(Numbers::len).sum::<usize>();
        let shares = Share::<FRAME>::deal(&lists);
        let widths = workers.map(&shares, |share| {
            let mut union = 0;
            share.read(&lists[share.first_list..], |frame| {
                union = frame.iter().fold(union, |all, one| all | one)
            });
            groups::width(&[union; GROUP])
        });
        let width = widths.into_iter().max().unwrap_or(0);
        let frame_size = FRAME / GROUP * width;
        let mut bytes = Pages::zeroed(len.div_ceil(FRAME) * frame_size + WINDOW);
        let mut unwritten = &mut bytes[..];
        let tasks =
            shares.iter().map(|share| (share, unwritten.split_off_mut(..share.frames() * frame_size)));
        workers.map(tasks, |(share, bytes)| {
            let mut bytes = bytes.expect("the shares lie within the whole");
            let mut packed = [0; FRAME * 4];
            share.read(&lists[share.first_list..], |frame| {
                for (number, group) in frame.as_chunks().0.iter().enumerate() {
                    groups::pack(group, width, packed[number * width..].first_chunk_mut().expect("it fits"));
                }
                bytes.split_off_mut(..frame_size).expect("it fits").copy_from_slice(&packed[..frame_size]);
            });
        });
        Self { bytes, width, len }
    }

    pub fn len(&self) -> usize {
        self.len
    }

    pub fn size(&self) -> usize {
        self.bytes.len()
    }

    #[inline(always)]
    pub fn sums(&self, position: usize, end: usize, _sum: u32) -> Sums<'_> {
        Sums { deltas: self, position, end }
    }

    #[inline(always)]
    pub fn prefetch_header(&self, _position: usize) {}

    #[inline(always)]
    pub fn sum_before(&self, _position: usize) -> u32 {
        0
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Sums<'a> {
    deltas: &'a Deltas,
    pub position: usize,
    pub end: usize,
}

impl Sums<'_> {
    #[inline(always)]
    pub fn prefetch(&self) {
        let byte = self.position * self.deltas.width / 8;
        prefetch(&self.deltas.bytes, byte);
        prefetch(&self.deltas.bytes, byte + WINDOW);
    }

    #[inline(always)]
    pub fn next(&mut self) -> Option<u32> {
        if self.position == self.end {
            return None;
        }
        let bit = self.position * self.deltas.width;
        let bytes = self.deltas.bytes[bit / 8..bit / 8 + 8].try_into().expect("that is eight bytes");
        self.position += 1;
        Some((u64::from_le_bytes(bytes) >> (bit % 8) & ((1 << self.deltas.width) - 1)) as u32)
    }

    #[inline(always)]
    pub fn unpack(&mut self, out: &mut [u32], ahead: usize, _restarts: impl Fn(usize) -> u8) -> usize {
        let count = (self.end - self.position).min(out.len() - GROUP);
        let width = self.deltas.width;
        let group = |position: usize| {
            let byte = position / GROUP * width;
            prefetch(&self.deltas.bytes, byte + ahead);
            groups::unpack(
                self.deltas.bytes[byte..byte + WINDOW].try_into().expect("that is a window"),
                width,
            )
        };
        let skipped = self.position % GROUP;
        out[..GROUP].copy_from_slice(&groups::skip(group(self.position), skipped));
        let mut done = GROUP - skipped;
        while done < count {
            out[done..done + GROUP].copy_from_slice(&group(self.position + done));
            done += GROUP;
        }
        self.position += count;
        count
    }
}
