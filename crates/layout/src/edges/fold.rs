//! Makes one value for each edge of its passing rows.

use std::ops::Range;

use phantom_format::columns::Bitmap;
use phantom_format::jobs::Wanted;

use super::exact_sum::ExactSum;

/// The values of some consecutive edges, in the form in which they are sent and kept. The first and the last of those edges may
/// have further rows elsewhere.
#[derive(Default)]
pub struct Folded {
    /// For [presence](Wanted::Presence), a bit for each edge. Otherwise a word for each, which is 0 if no row passes, and else the
    /// complement of a weight's bits, or a [`TimesWord`].
    pub words: Vec<u64>,
    /// The times that the words point at, or the [`ExactSum`] of the first edge and of the last.
    pub rest: Vec<u64>,
}

/// An edge's times in one word. An odd word holds the only time. An even one has, from its highest bits down, the number of
/// an array, a start there and a length.
#[derive(Clone, Copy)]
pub(super) struct TimesWord(pub u64);

impl TimesWord {
    /// Enough for a chunk's rows.
    const BITS: u32 = 17;
    /// The length that stands for all of an array.
    pub const WHOLE: usize = (1 << Self::BITS) - 1;

    #[inline]
    fn holding(time: i64) -> Option<Self> {
        (time << 1 >> 1 == time).then_some(Self((time << 1 | 1) as u64))
    }

    /// Points into array 0.
    #[inline]
    pub fn pointing_at(places: Range<usize>) -> Self {
        Self(((places.start << Self::BITS | places.len()) as u64) << 1)
    }

    /// The same, once array 0 has been given another number.
    #[inline]
    pub fn moved_to(self, array: usize) -> Self {
        let points = self.0 != 0 && self.0 & 1 == 0;
        Self(self.0 | if points { (array as u64) << (2 * Self::BITS + 1) } else { 0 })
    }

    /// Shows `look` the times, given the array with each number.
    #[inline(always)]
    pub fn read<'a, R>(self, array: impl FnOnce(usize) -> &'a [u64], look: impl FnOnce(&[i64]) -> R) -> R {
        let only = [self.0 as i64 >> 1];
        let [len, start] = [1, 1 + Self::BITS].map(|shift| (self.0 >> shift) as usize & Self::WHOLE);
        let array = || bytemuck::cast_slice(array((self.0 >> (2 * Self::BITS + 1)) as usize));
        look(match (self.0 & 1, len) {
            (1, _) => &only,
            (_, 0) => &[],
            (_, Self::WHOLE) => array(),
            _ => &array()[start..start + len],
        })
    }
}

impl Folded {
    /// Folds some `rows` of a chunk, of which the first starts an edge. `values` has the bits of each row's weight or time.
    pub fn of(
        wanted: &Wanted,
        rows: Range<usize>,
        starts: &Bitmap,
        passing: &Bitmap,
        values: &[u64],
    ) -> Self {
        let [starts, passing] = [starts, passing].map(|bits| bits.as_arrow().slice(rows.start, rows.len()));
        if *wanted == Wanted::Presence {
            let ends = Bitmap::from(starts.slice(1, rows.len() - 1));
            return Self { words: any_by_edge(ends.words(), &passing.into()), rest: Vec::new() };
        }

        // Where edges end and which rows pass is too random for a branch.
        let [starts, passing] = [starts, passing].map(Bitmap::from);
        let mut kept = vec![0; rows.len()];
        let mut ends = vec![0u32; starts.count() + 1];
        let mut count = 0;
        let mut edge = 0;
        for ((values, starts), passing) in values[rows].chunks(64).zip(starts.words()).zip(passing.words()) {
            for (bit, &value) in values.iter().enumerate() {
                kept[count] = value;
                count += (passing >> bit & 1) as usize;
                edge += (starts >> bit & 1) as usize;
                ends[edge] = count as u32;
            }
        }

        // Most edges have one row, so each is first taken for such a one.
        let is_time = matches!(wanted, Wanted::Times(_));
        let mut several = vec![0u32; ends.len()];
        let mut count = 0;
        let of_one_row = |(ends, edge): (&[u32], u32)| {
            let value = kept[ends[0] as usize];
            let word = match is_time {
                true => TimesWord::holding(value as i64).map_or(0, |word| word.0),
                false => weight_word(f64::from_bits(value)),
            };
            several[count] = edge;
            count += usize::from(ends[1] - ends[0] > u32::from(word != 0));
            if ends[0] == ends[1] { 0 } else { word }
        };
        let mut folded = Self { words: ends.windows(2).zip(0..).map(of_one_row).collect(), rest: Vec::new() };
        let places = |edge: usize| ends[edge] as usize..ends[edge + 1] as usize;
        for &edge in &several[..count] {
            let values = &mut kept[places(edge as usize)];
            folded.words[edge as usize] = match wanted {
                Wanted::Times(_) => keep_times(values, &mut folded.rest).0,
                Wanted::Sum(_) => weight_word(exact_sum(values).value()),
                _ => values.iter().fold(0, |least, &it| least.max(weight_word(f64::from_bits(it)))),
            };
        }
        if let Wanted::Sum(_) = wanted {
            let sums = [0, folded.words.len() - 1].map(|edge| exact_sum(&kept[places(edge)]));
            folded.rest = bytemuck::cast_slice(&sums).to_vec();
        }
        folded.rest.shrink_to_fit();
        folded
    }
}

/// The lighter weight has the greater word, and the complement of 0 is a NaN.
#[inline]
pub(super) fn weight_word(weight: f64) -> u64 {
    !weight.abs().to_bits()
}

fn exact_sum(weights: &[u64]) -> ExactSum {
    weights.iter().fold(ExactSum::default(), |sum, &it| sum.plus(ExactSum::of(f64::from_bits(it))))
}

/// Appends the distinct times to an array, in order.
#[inline]
fn keep_times(times: &mut [u64], array: &mut Vec<u64>) -> TimesWord {
    times.sort_unstable_by_key(|&time| time as i64);
    let start = array.len();
    array.extend(times.chunk_by(PartialEq::eq).map(|equal| equal[0]));
    TimesWord::pointing_at(start..array.len())
}

/// A bit for each edge, which is set if any of its rows passes. `ends` marks the last row of each edge but the last.
fn any_by_edge(ends: &[u64], passing: &Bitmap) -> Vec<u64> {
    let mut words = Vec::new();
    let mut carry = false;
    let mut pending = 0u128;
    let mut pending_bits = 0;
    let last = passing.len() - 1;
    for (at, &passing) in passing.words().iter().enumerate() {
        let ends = ends.get(at).unwrap_or(&0) | u64::from(at == last / 64) << (last % 64);
        // A passing row starts a carry, which runs up to the end of its edge.
        let sum;
        (sum, carry) = (passing & !ends).carrying_add(!ends, carry);
        pending |= u128::from(extract_bits(sum | passing, ends)) << pending_bits;
        pending_bits += ends.count_ones();
        if pending_bits >= 64 {
            words.push(pending as u64);
            pending >>= 64;
            pending_bits -= 64;
        }
    }
    words.extend((pending_bits > 0).then_some(pending as u64));
    words
}

/// Those of a word's bits that a mask picks, moved together.
#[inline]
pub fn extract_bits(word: u64, mask: u64) -> u64 {
    #[cfg(target_feature = "bmi2")]
    // SAFETY: the build is for processors that have the instruction.
    return unsafe { std::arch::x86_64::_pext_u64(word, mask) };
    #[cfg(not(target_feature = "bmi2"))]
    (0..64).rev().filter(|bit| mask >> bit & 1 == 1).fold(0, |picked, bit| picked << 1 | word >> bit & 1)
}
