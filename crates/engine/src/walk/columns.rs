//! A run of message slots as *columns*: for each word of a row, its values in just those slots that carry it.

use std::cell::Cell;
use std::ops::Range;

use phantom_format::groups::{self, GROUP, Group};
use phantom_runtime::prefetch;

use super::MOST_LANES;
use super::vectors::WIDEST;
use crate::cells::AHEAD;

/// Which slots of a run carry which words. The columns lie in an array of the caller's, each with spare room after it.
#[derive(Default)]
pub(super) struct Columns {
    /// For each eight slots and each word of a row, a bit for each of those slots that carries the word.
    carried: Vec<[u8; MOST_LANES]>,
    /// By word.
    counts: [u32; MOST_LANES],
    /// How far apart the columns start, and the length of their array.
    stride: usize,
    room: usize,
}

impl Columns {
    /// Begins a run whose slots carry these lanes, in rows of so many words.
    pub fn reset(&mut self, lanes: &[u16], words: usize, words_a_lane: usize) {
        let (whole, rest) = lanes.as_chunks::<GROUP>();
        let last =
            (!rest.is_empty()).then(|| std::array::from_fn(|slot| rest.get(slot).copied().unwrap_or(0)));
        let mut counts = [0; MOST_LANES];
        self.carried.clear();
        for lanes in whole.iter().chain(&last) {
            let by_lane = transpose_bits(lanes);
            let carried =
                if words_a_lane == 1 { by_lane } else { std::array::from_fn(|word| by_lane[word / 2]) };
            counts.iter_mut().zip(carried).for_each(|(count, slots)| *count += slots.count_ones());
            self.carried.push(carried);
        }
        self.carried.resize(self.carried.len().next_multiple_of(WIDEST / GROUP), [0; _]);
        self.counts = counts;
        self.counts[words..].fill(0);
        self.stride = lanes.len().next_multiple_of(WIDEST) + WIDEST;
        self.room = words * self.stride;
    }

    /// Begins a run of slots that all carry one word and no other. Its column starts the array, and has no rows to come from.
    pub fn reset_to_one(&mut self, word: usize, slots: usize) {
        self.counts = [0; _];
        self.counts[word] = slots as u32;
        self.stride = 0;
        self.room = slots.next_multiple_of(WIDEST) + WIDEST;
    }

    /// Each word that any slot carries, and the place of its column.
    pub fn places(&self) -> impl Iterator<Item = (usize, Range<usize>)> {
        let place = |word: usize| word * self.stride..word * self.stride + self.counts[word] as usize;
        (0..MOST_LANES).filter(|&word| self.counts[word] > 0).map(move |word| (word, place(word)))
    }

    /// Makes an array long enough for the columns.
    pub fn make_room(&self, columns: &mut Vec<u32>) {
        columns.resize(columns.len().max(self.room), 0);
    }

    /// Fills the columns, given the place of each slot's row among some others.
    #[inline(never)]
    pub fn split<const WORDS: usize>(
        &self,
        rows: &[Cell<[u32; WORDS]>],
        places: &[u32],
        columns: &mut Vec<u32>,
    ) {
        self.make_room(columns);
        let columns = &mut columns[..];
        places.iter().take(AHEAD).for_each(|&place| prefetch(rows, place as usize));
        #[cfg(target_arch = "x86_64")]
        if WORDS == WIDEST && super::vectors::has_avx512() {
            // SAFETY: the processor has the instructions.
            return unsafe { wide::split(self, rows, places, columns) };
        }
        let mut ends: [usize; WORDS] = std::array::from_fn(|word| word * self.stride);
        for (group, carried) in self.carried.iter().enumerate() {
            let parts = to_columns(&fetch(rows, places, group * GROUP));
            for word in 0..WORDS {
                columns[ends[word]..][..GROUP].copy_from_slice(&groups::keep(parts[word], carried[word]));
                ends[word] += carried[word].count_ones() as usize;
            }
        }
    }

    /// The inverse of [`split`](Self::split). A row gets zero for what its slot does not carry.
    #[inline(never)]
    pub fn join<const WORDS: usize>(&self, columns: &[u32], rows: &[Cell<[u32; WORDS]>], places: &[u32]) {
        #[cfg(target_arch = "x86_64")]
        if WORDS == WIDEST && super::vectors::has_avx512() {
            // SAFETY: the processor has the instructions.
            return unsafe { wide::join(self, columns, rows, places) };
        }
        let mut starts: [usize; WORDS] = std::array::from_fn(|word| word * self.stride);
        for (places, carried) in places.chunks(GROUP).zip(&self.carried) {
            let mut parts = [[0; GROUP]; WORDS];
            for word in 0..WORDS {
                let kept =
                    *columns[starts[word]..].first_chunk().expect("a column has room for a group more");
                parts[word] = groups::spread(kept, carried[word]);
                starts[word] += carried[word].count_ones() as usize;
            }
            places.iter().zip(&to_rows(&parts)).for_each(|(&place, row)| rows[place as usize].set(*row));
        }
    }
}

/// The rows of some slots from the `first` on, and anything for those beyond the last. It starts loading later ones.
#[inline(always)]
fn fetch<const WORDS: usize, const SLOTS: usize>(
    rows: &[Cell<[u32; WORDS]>],
    places: &[u32],
    first: usize,
) -> [[u32; WORDS]; SLOTS] {
    let later = places.get(first + AHEAD..).unwrap_or_default();
    later.iter().take(SLOTS).for_each(|&place| prefetch(rows, place as usize));
    let rest = places.get(first..).unwrap_or_default();
    let places: [u32; SLOTS] = match rest.first_chunk() {
        Some(places) => *places,
        None => std::array::from_fn(|slot| *rest.get(slot).unwrap_or(&places[0])),
    };
    let mut fetched = [[0; WORDS]; SLOTS];
    for slot in 0..SLOTS {
        fetched[slot] = rows[places[slot] as usize].get();
    }
    fetched
}

/// For each lane, a bit for each of eight slots that has it.
#[inline(always)]
fn transpose_bits(lanes: &[u16; GROUP]) -> [u8; 16] {
    // The slots' low bytes are one square of bits, and their high bytes another. Both are turned over at once.
    let swap = |mut half: u64| {
        for (distance, corner) in [(15, 0x0000_aaaa_0000_aaaa), (30, 0xcccc_cccc)] {
            let difference = (half ^ half >> distance) & corner;
            half ^= difference ^ difference << distance;
        }
        half
    };
    let [first, second] = bytemuck::cast::<_, [u64; 2]>(*lanes).map(swap);
    let difference = (first >> 4 ^ second) & 0x0f0f_0f0f_0f0f_0f0f;
    let bytes: [u8; 16] = bytemuck::cast([first ^ difference << 4, second ^ difference]);
    std::array::from_fn(|lane| bytes[lane % 8 * 2 + lane / 8])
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

/// The same for rows of sixteen words, sixteen slots at a time.
#[cfg(target_arch = "x86_64")]
mod wide {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::*;

    #[target_feature(enable = "avx512f")]
    pub fn split<const WORDS: usize>(
        run: &Columns,
        rows: &[Cell<[u32; WORDS]>],
        places: &[u32],
        columns: &mut [u32],
    ) {
        let mut ends: [usize; WIDEST] = std::array::from_fn(|word| word * run.stride);
        for (square, [low, high]) in run.carried.as_chunks().0.iter().enumerate() {
            let parts = transpose(cast(fetch::<WORDS, WIDEST>(rows, places, square * WIDEST)));
            for word in 0..WIDEST {
                let carried = u16::from_le_bytes([low[word], high[word]]);
                let kept: [u32; WIDEST] = cast(_mm512_mask_compress_epi32(parts[word], carried, parts[word]));
                columns[ends[word]..ends[word] + WIDEST].copy_from_slice(&kept);
                ends[word] += carried.count_ones() as usize;
            }
        }
    }

    #[target_feature(enable = "avx512f")]
    pub fn join<const WORDS: usize>(
        run: &Columns,
        columns: &[u32],
        rows: &[Cell<[u32; WORDS]>],
        places: &[u32],
    ) {
        let mut starts: [usize; WIDEST] = std::array::from_fn(|word| word * run.stride);
        for (places, [low, high]) in places.chunks(WIDEST).zip(run.carried.as_chunks().0) {
            let mut parts = [_mm512_setzero_si512(); WIDEST];
            for word in 0..WIDEST {
                let carried = u16::from_le_bytes([low[word], high[word]]);
                let kept: [u32; WIDEST] =
                    *columns[starts[word]..].first_chunk().expect("a column has spare room");
                parts[word] = _mm512_maskz_expand_epi32(carried, cast(kept));
                starts[word] += carried.count_ones() as usize;
            }
            places
                .iter()
                .zip(&transpose(parts))
                .for_each(|(&place, &row)| rows[place as usize].set(cast(row)));
        }
    }

    /// Interleaving the two halves of a square moves one bit of each word's row into its column, and one the other way.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn transpose(square: [__m512i; WIDEST]) -> [__m512i; WIDEST] {
        interleave(interleave(interleave(interleave(square))))
    }

    #[inline]
    #[target_feature(enable = "avx512f")]
    fn interleave(square: [__m512i; WIDEST]) -> [__m512i; WIDEST] {
        let first = _mm512_setr_epi32(0, 16, 1, 17, 2, 18, 3, 19, 4, 20, 5, 21, 6, 22, 7, 23);
        let second = _mm512_add_epi32(first, _mm512_set1_epi32(8));
        let mut mixed = square;
        for row in 0..WIDEST / 2 {
            mixed[2 * row] = _mm512_permutex2var_epi32(square[row], first, square[row + WIDEST / 2]);
            mixed[2 * row + 1] = _mm512_permutex2var_epi32(square[row], second, square[row + WIDEST / 2]);
        }
        mixed
    }
}
