//! The wire form of a run of message slots: each value's difference from the last that its slot carried.
//!
//! Both ends know which lanes each slot carries, so only those travel, and nothing says which. As a walk converges its
//! differences shrink, at a rate of each lane's own. So they are sent lane by lane, in
//! [`tiers`]. Nothing is lost, since the differences are between the stored bits.

use phantom_format::groups::{self, GROUP, Group};

use super::MOST_LANES;
use super::tiers::{self, Cuts};

/// Cuts serve for this many times as many differences as they were chosen from. Choosing takes longer than writing.
const USES_OF_CUTS: usize = 16;

/// What a thread reuses from run to run.
#[derive(Default)]
pub(super) struct Codec {
    /// For each eight slots and each word of a row, a bit for each of those slots that carries the word.
    carried: Vec<u8>,
    /// For each word of a row, its differences that travel.
    columns: Vec<u32>,
    /// For each word of a row, how its differences are cut, and for how many more.
    cuts: [(Cuts, usize); MOST_LANES],
}

/// A run of slots, each with a row of `WORDS` words. It is filled up to whole groups with slots that carry nothing.
pub(super) struct Run<'a, const WORDS: usize> {
    /// Each word less its base, wrapping.
    pub differences: &'a mut [[u32; WORDS]],
    /// For each slot, a bit for each lane that it carries.
    pub lanes: &'a [u16],
    pub words_a_lane: usize,
}

impl Codec {
    /// Appends the differences that the slots carry.
    pub fn write<const WORDS: usize>(&mut self, run: Run<WORDS>, out: &mut Vec<u8>) {
        let stride = self.prepare(&run);
        let mut ends: [usize; WORDS] = std::array::from_fn(|word| word * stride);
        let carried = self.carried.as_chunks::<WORDS>().0;
        for (rows, carried) in run.differences.as_chunks::<GROUP>().0.iter().zip(carried) {
            let columns = to_columns(rows);
            for word in 0..WORDS {
                let kept = groups::keep(zigzag(columns[word]), carried[word]);
                self.columns[ends[word]..][..GROUP].copy_from_slice(&kept);
                ends[word] += carried[word].count_ones() as usize;
            }
        }

        for (word, (end, (cuts, uses))) in ends.into_iter().zip(&mut self.cuts).enumerate() {
            let column = &mut self.columns[word * stride..];
            let count = end - word * stride;
            if *uses < count {
                *cuts = Cuts::suiting(&column[..count]);
                *uses = USES_OF_CUTS * count;
            }
            *uses -= count;
            tiers::write(column, count, *cuts, out);
        }
    }

    /// The inverse of [`write`](Self::write). It gives zero for what a slot does not carry, and fails if the bytes end
    /// too soon.
    pub fn read<const WORDS: usize>(&mut self, run: Run<WORDS>, bytes: &mut &[u8]) -> Option<()> {
        let stride = self.prepare(&run);
        let carried = self.carried.as_chunks::<WORDS>().0;
        for word in 0..WORDS {
            let count: usize = carried.iter().map(|carried| carried[word].count_ones() as usize).sum();
            tiers::read(bytes, count, &mut self.columns, word * stride)?;
        }

        let mut starts: [usize; WORDS] = std::array::from_fn(|word| word * stride);
        for (rows, carried) in run.differences.as_chunks_mut::<GROUP>().0.iter_mut().zip(carried) {
            let mut columns = [[0; GROUP]; WORDS];
            for word in 0..WORDS {
                let kept =
                    *self.columns[starts[word]..].first_chunk().expect("a column has room for a group more");
                columns[word] = unzigzag(groups::spread(kept, carried[word]));
                starts[word] += carried[word].count_ones() as usize;
            }
            *rows = to_rows(&columns);
        }
        Some(())
    }

    /// Finds which words are carried, makes room for the columns, and gives the distance between two of those.
    fn prepare<const WORDS: usize>(&mut self, run: &Run<WORDS>) -> usize {
        self.carried.clear();
        for lanes in run.lanes.as_chunks::<GROUP>().0 {
            let by_lane = transpose_bits(lanes);
            let carried: [u8; WORDS] = match run.words_a_lane {
                1 => std::array::from_fn(|word| by_lane[word]),
                _ => std::array::from_fn(|word| by_lane[word / 2]),
            };
            self.carried.extend(carried);
        }
        let stride = run.lanes.len() + 2 * GROUP;
        self.columns.resize(self.columns.len().max(WORDS * stride), 0);
        stride
    }
}

/// Makes small differences of either sign small numbers.
#[inline(always)]
fn zigzag(mut group: Group) -> Group {
    for difference in &mut group {
        *difference = *difference << 1 ^ (*difference as i32 >> 31) as u32;
    }
    group
}

#[inline(always)]
fn unzigzag(mut group: Group) -> Group {
    for number in &mut group {
        *number = *number >> 1 ^ (*number & 1).wrapping_neg();
    }
    group
}

/// For each lane, a bit for each of eight slots that has it.
#[inline(always)]
fn transpose_bits(lanes: &[u16; GROUP]) -> [u8; 16] {
    let mut squares = [[0; GROUP]; 2];
    for (half, bytes) in squares.iter_mut().enumerate() {
        let mut square = u64::from_le_bytes(std::array::from_fn(|slot| (lanes[slot] >> (8 * half)) as u8));
        for (distance, corner) in [(7, 0x00aa_00aa_00aa_00aa), (14, 0x0000_cccc_0000_cccc), (28, 0xf0f0_f0f0)]
        {
            let difference = (square ^ square >> distance) & corner;
            square ^= difference ^ difference << distance;
        }
        *bytes = square.to_le_bytes();
    }
    bytemuck::cast(squares)
}

#[inline(always)]
fn to_columns<const WORDS: usize>(rows: &[[u32; WORDS]; GROUP]) -> [Group; WORDS] {
    if WORDS < GROUP {
        return std::array::from_fn(|word| std::array::from_fn(|slot| rows[slot][word]));
    }
    let mut columns = [[0; GROUP]; WORDS];
    for (square, columns) in columns.as_chunks_mut().0.iter_mut().enumerate() {
        *columns = groups::transpose(std::array::from_fn(|slot| rows[slot].as_chunks().0[square]));
    }
    columns
}

#[inline(always)]
fn to_rows<const WORDS: usize>(columns: &[Group; WORDS]) -> [[u32; WORDS]; GROUP] {
    if WORDS < GROUP {
        return std::array::from_fn(|slot| std::array::from_fn(|word| columns[word][slot]));
    }
    let mut rows = [[0; WORDS]; GROUP];
    for (square, &columns) in columns.as_chunks().0.iter().enumerate() {
        for (row, words) in rows.iter_mut().zip(groups::transpose(columns)) {
            row.as_chunks_mut().0[square] = words;
        }
    }
    rows
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Gives the bytes that the run takes.
    fn round_trip<const WORDS: usize>(slots: &[(u16, i32)], words_a_lane: usize) -> usize {
        let mut slots = slots.to_vec();
        slots.resize(slots.len().next_multiple_of(GROUP), (0, 7));
        let lanes: Vec<u16> = slots.iter().map(|&(lanes, _)| lanes).collect();
        let row = |&(_, difference): &(u16, i32)| std::array::from_fn(|word| (difference >> word) as u32);
        let mut sent: Vec<[u32; WORDS]> = slots.iter().map(row).collect();
        let mut got = vec![[1; WORDS]; slots.len()];
        let mut codec = Codec::default();
        let mut bytes = Vec::new();
        codec.write(Run { differences: &mut sent, lanes: &lanes, words_a_lane }, &mut bytes);

        let mut unread = &bytes[..];
        codec.read(Run { differences: &mut got, lanes: &lanes, words_a_lane }, &mut unread).unwrap();
        assert!(unread.is_empty());
        for ((sent, got), lanes) in sent.iter().zip(&got).zip(&lanes) {
            let is_carried = |word: usize| lanes >> (word / words_a_lane) & 1 == 1;
            assert_eq!(*got, std::array::from_fn(|word| if is_carried(word) { sent[word] } else { 0 }));
        }
        if let Some((_, mut cut_short)) = bytes.split_last() {
            assert!(
                codec
                    .read(Run { differences: &mut got, lanes: &lanes, words_a_lane }, &mut cut_short)
                    .is_none()
            );
        }
        bytes.len()
    }

    #[test]
    fn a_small_difference_takes_few_bits_and_a_lane_that_is_not_carried_takes_none() {
        assert_eq!(round_trip::<16>(&[(1, -4); 160], 1), 160 * 3 / 8 + 1);
        assert_eq!(round_trip::<16>(&[(0, -4); 160], 1), 0);
    }

    proptest! {
        #[test]
        fn a_run_reads_back_as_it_was_written(slots: Vec<(u16, i32)>) {
            round_trip::<1>(&slots, 1);
            round_trip::<4>(&slots, 2);
            round_trip::<8>(&slots, 1);
            round_trip::<16>(&slots, 1);
            round_trip::<16>(&slots, 2);
        }
    }
}
