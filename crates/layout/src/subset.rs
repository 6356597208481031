//! Consecutive numbers for the members of a subset, in their old order.

use std::ops::Range;

use phantom_runtime::{Pages, Workers};

/// Stands in [`Subset::originals`] for a number that is left unused.
const UNUSED: u32 = u32::MAX;

/// The words whose members one task lists.
const WORDS_A_TASK: usize = 1 << 10;

/// Maps old numbers to new ones by counting the members before them, which takes two bits for each old number.
pub(crate) struct Ranks(Vec<RankedWord>);

/// Sixty-four old numbers. Both halves are needed for each lookup, so they share a cache line.
#[derive(Clone, Copy)]
struct RankedWord {
    members: u64,
    /// The new number of the first member.
    first: usize,
}

impl Ranks {
    /// Ranks the members of a bit set. Each of `boundaries`, which are ascending multiples of 64, gets a new number that
    /// is a multiple of 64 too.
    pub fn new(words: &[u64], boundaries: impl IntoIterator<Item = usize>) -> Self {
        let mut boundaries = boundaries.into_iter().peekable();
        let mut next: usize = 0;
        let rank_word = |(word, &members): (usize, &u64)| {
            if boundaries.next_if_eq(&(word * 64)).is_some() {
                next = next.next_multiple_of(64);
            }
            let ranked = RankedWord { members, first: next };
            next += members.count_ones() as usize;
            ranked
        };
        // The last word gives a rank to the end of the set.
        Self(words.iter().chain(&[0]).enumerate().map(rank_word).collect())
    }

    /// Whether an old number is a member, and the new number that it has or would have.
    #[inline(always)]
    pub fn look_up(&self, old: usize) -> (bool, usize) {
        let RankedWord { members, first } = self.0[old / 64];
        let earlier = members & !(u64::MAX << (old % 64));
        (members >> (old % 64) & 1 == 1, first + earlier.count_ones() as usize)
    }

    /// The new numbers of the members in a range of old ones that is not empty, and holds no boundary after its start.
    pub fn members_in(&self, old: Range<usize>) -> Range<usize> {
        let (is_last_a_member, last) = self.look_up(old.end - 1);
        self.look_up(old.start).1..last + usize::from(is_last_a_member)
    }

    /// The new numbers of the members in a range of old ones, with any unused numbers that follow them.
    pub fn range(&self, old: Range<usize>) -> Range<usize> {
        self.look_up(old.start).1..self.look_up(old.end).1
    }

    /// The old and the new number of each member in a range of old ones.
    #[inline]
    pub fn members(&self, old: Range<usize>) -> impl Iterator<Item = (usize, usize)> {
        let words = (old.start / 64..old.end.div_ceil(64)).map(|word| (word * 64, self.0[word]));
        let members = words.flat_map(|(first_old, word)| {
            ones(word.members).map(move |bit| first_old + bit).zip(word.first..)
        });
        members.filter(move |(member, _)| old.contains(member))
    }

    /// For each new number below that of `end`, a multiple of 64, its old number or else [`UNUSED`].
    fn originals(&self, end: usize, workers: &Workers) -> Pages<u32> {
        let mut originals = Pages::zeroed(self.look_up(end).1);
        let mut unwritten = &mut originals[..];
        let tasks = (0..end).step_by(64 * WORDS_A_TASK).map(|start| {
            let old = start..end.min(start + 64 * WORDS_A_TASK);
            let part = unwritten.split_off_mut(..self.range(old.clone()).len());
            (old, part.expect("the parts lie within the whole"))
        });
        workers.map(Vec::from_iter(tasks), |(old, part)| {
            let offset = self.look_up(old.start).1;
            part.fill(UNUSED);
            for first_old in old.step_by(64) {
                let RankedWord { members, first } = self.0[first_old / 64];
                for (original, bit) in part[first - offset..].iter_mut().zip(ones(members)) {
                    *original = (first_old + bit) as u32;
                }
            }
        });
        originals
    }
}

/// Some of a node's masters, numbered anew.
pub(crate) struct Subset {
    pub ranks: Ranks,
    /// By new number.
    pub originals: Pages<u32>,
    /// How many masters it has, which is a few less than the new numbers.
    pub members: usize,
}

impl Subset {
    /// The members of a bit set over the masters, given where each run of a shard starts, and the end of the last.
    ///
    /// Runs stay whole words, so that threads which work on different shards never write the same word of a set.
    pub fn new(words: &[u64], boundaries: impl IntoIterator<Item = usize>, workers: &Workers) -> Self {
        let ranks = Ranks::new(words, boundaries);
        let originals = ranks.originals(words.len() * 64, workers);
        Self { ranks, originals, members: words.iter().map(|word| word.count_ones() as usize).sum() }
    }

    /// The old number of a new one, unless that is unused.
    #[inline]
    pub fn original(&self, new: usize) -> Option<usize> {
        Some(self.originals[new]).filter(|&old| old != UNUSED).map(|old| old as usize)
    }

    /// Its size in bytes.
    pub fn size(&self) -> usize {
        size_of_val(&*self.originals) + size_of_val(&*self.ranks.0)
    }
}

/// The positions of a word's set bits, ascending.
#[inline]
pub(crate) fn ones(mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lowest = (bits != 0).then(|| bits.trailing_zeros() as usize);
        bits &= bits.wrapping_sub(1);
        lowest
    })
}
