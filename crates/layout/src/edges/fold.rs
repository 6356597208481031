//! Makes one value for each edge of its passing rows.

use std::ops::Range;

use phantom_format::columns::Bitmap;
use phantom_format::columns::bits::BitPacker;
use phantom_format::jobs::{FloatSum, Wanted};

/// The values of some consecutive edges, in the form in which they are sent and kept. The first and the last of those edges may
/// have further rows elsewhere.
pub struct Folded {
    /// A bit for each edge, which is set if a row of it passes.
    pub present: Bitmap,
    /// Unless only [presence](Wanted::Presence) is wanted, a word for each of those, which is never 0. It is the complement of a weight's
    /// bits, or a [`TimesWord`].
    pub words: Vec<u64>,
    /// The times that the words point at, or the [`FloatSum`] of the first word and of the last.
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
        let [starts, passing] = [starts, passing].map(|bits| bits.slice(rows.start, rows.len()));
        let mut folded =
            Self { present: any_by_edge(&starts, &passing), words: Vec::new(), rest: Vec::new() };
        if *wanted == Wanted::Presence {
            return folded;
        }
        let (firsts, later) = part_rows(&starts, &passing, &values[rows], folded.present.count());
        let (Some(&first), Some(&last)) = (firsts.first(), firsts.last()) else { return folded };

        // Most edges have one passing row, so each is first taken for such a one.
        folded.words = match wanted {
            Wanted::Times(_) => {
                firsts.iter().map(|&time| TimesWord::holding(time as i64).map_or(0, |it| it.0)).collect()
            }
            _ => firsts.iter().map(|&weight| weight_word(f64::from_bits(weight))).collect(),
        };
        let mut outer_sums = [first, last].map(|weight| FloatSum::of(f64::from_bits(weight)));
        let mut times = Vec::new();
        for later in later.chunk_by(|a, b| a.0 == b.0) {
            let place = later[0].0;
            let values = later.iter().map(|&(_, value)| value).chain([firsts[place]]);
            folded.words[place] = match wanted {
                Wanted::Times(_) => {
                    times.clear();
                    times.extend(values);
                    keep_times(&mut times, &mut folded.rest).0
                }
                Wanted::Sum(_) => {
                    let sum =
                        values.fold(FloatSum::NOTHING, |sum, it| sum.plus(FloatSum::of(f64::from_bits(it))));
                    let ends = outer_sums.iter_mut().zip([0, firsts.len() - 1]);
                    ends.filter(|&(_, end)| end == place).for_each(|(outer, _)| *outer = sum);
                    sum_word(sum)
                }
                _ => values.fold(0, |least, it| least.max(weight_word(f64::from_bits(it)))),
            };
        }
        match wanted {
            Wanted::Sum(_) => folded.rest = bytemuck::cast_slice(&outer_sums).to_vec(),
            Wanted::Times(_) if folded.words.contains(&0) => {
                for (word, &time) in folded.words.iter_mut().zip(&firsts).filter(|(word, _)| **word == 0) {
                    *word = keep_times(&mut [time], &mut folded.rest).0;
                }
            }
            _ => {}
        }
        folded.rest.shrink_to_fit();
        folded
    }
}

/// The value of the first passing row of each of so many `edges`. And that of each later one, with its edge's place among those.
fn part_rows(
    starts: &Bitmap,
    passing: &Bitmap,
    values: &[u64],
    edges: usize,
) -> (Vec<u64>, Vec<(usize, u64)>) {
    let mut firsts = vec![0; edges];
    let mut later = Vec::new();
    let mut count = 0;
    let mut carry = 0;
    for ((values, &starts), &passing) in values.chunks(64).zip(starts.words()).zip(passing.words()) {
        // The row after a passing one starts a carry, which runs up to the end of its edge.
        let seeds = (passing << 1 | carry) & !starts;
        let follows = (seeds.wrapping_add(!starts) ^ !starts | seeds) & !starts;
        carry = (passing | follows) >> 63;

        let are_first = passing & !follows;
        let mut left = passing & follows;
        while left != 0 {
            let before = (are_first & (left - 1) & !left).count_ones() as usize;
            later.push((count + before - 1, values[left.trailing_zeros() as usize]));
            left &= left - 1;
        }
        let mut left = are_first;
        for first in &mut firsts[count..count + are_first.count_ones() as usize] {
            *first = values[left.trailing_zeros() as usize];
            left &= left - 1;
        }
        count += are_first.count_ones() as usize;
    }
    (firsts, later)
}

/// The lighter weight has the greater word, and the complement of 0 is a NaN.
#[inline]
fn weight_word(weight: f64) -> u64 {
    !weight.abs().to_bits()
}

/// That of a sum of weights, or of the largest float if the sum is larger.
#[inline]
pub(super) fn sum_word(sum: FloatSum) -> u64 {
    weight_word(sum.value().min(f64::MAX))
}

/// Appends the distinct times to an array, in order.
#[inline]
fn keep_times(times: &mut [u64], array: &mut Vec<u64>) -> TimesWord {
    times.sort_unstable_by_key(|&time| time as i64);
    let start = array.len();
    array.extend(times.chunk_by(PartialEq::eq).map(|equal| equal[0]));
    TimesWord::pointing_at(start..array.len())
}

/// A bit for each edge, which is set if any of its rows passes.
fn any_by_edge(starts: &Bitmap, passing: &Bitmap) -> Bitmap {
    let mut packer = BitPacker::default();
    let mut carry = false;
    let last = passing.len() - 1;
    let starts = starts.words();
    for (at, &passing) in passing.words().iter().enumerate() {
        let ends = starts[at] >> 1 | starts.get(at + 1).map_or(1 << (last % 64), |next| next << 63);
        // A passing row starts a carry, which runs up to the end of its edge.
        let sum;
        (sum, carry) = (passing & !ends).carrying_add(!ends, carry);
        packer.push(sum | passing, ends);
    }
    packer.finish()
}
