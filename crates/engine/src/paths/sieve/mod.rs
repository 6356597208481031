//! Sifting a chunk of entries, in loops that know nothing of where rows end.
//!
//! Each stage drops what it can before the next reads a larger array at random: first the entries of rows that take no part, then those
//! that are no senders, and last those that have no lane in common with their row. `wide` has the first two stages in AVX-512.

#[cfg(all(target_arch = "x86_64", not(miri)))]
mod wide;

use std::mem::take;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_format::groups::{self, GROUP, Group};
use phantom_layout::{Entry, Sweep};
use phantom_runtime::prefetch;

use super::arrays::{Lanes, Link, Masks, Member};
use super::senders::Senders;

pub(super) const CHUNK: usize = Sweep::CHUNK;

/// So many bits, masks or heads are on their way from memory before the first is read.
const AHEAD: usize = 128;

/// A set of so many words stays in a core's own cache.
const CACHED_WORDS: usize = 1 << 15;

/// Twice a row's position among those of the chunk, and one more if it takes part.
pub(super) type Tag = u32;

/// What the entries stand for.
#[derive(Clone, Copy)]
pub(super) enum Far<'a> {
    /// Masters, which want the lanes of their masks. Mirrors are dropped.
    Targets(&'a Masks),
    /// To get a sender's number, `offset` is added, wrapping, to every entry from `first_slot` on.
    Senders { senders: &'a Senders, first_slot: u32, offset: u32 },
}

impl<'a> Far<'a> {
    /// For entries that are all masters.
    pub fn sending(senders: &'a Senders) -> Self {
        Self::Senders { senders, first_slot: 0, offset: 0 }
    }
}

/// How an entry's number becomes that of its far end, as in [`Far::Senders`]. Those from the `limit` on are dropped.
#[derive(Clone, Copy, Debug)]
struct Renumbering {
    first_slot: u32,
    offset: u32,
    limit: u32,
}

#[repr(C, align(64))]
pub(super) struct Sieve {
    /// At the first entry of each row, its tag less that of the row before. It is zero at all others.
    pub steps: [Tag; CHUNK],
    /// The entries that have come through so far, each with its tag. Some may be read beyond them, for fetching ahead.
    fars: [u32; CHUNK + AHEAD + 2 * GROUP],
    tags: [Tag; CHUNK + 2 * GROUP],
    pub entries: [Entry; CHUNK + GROUP],
    /// What the links call each row, and its lanes.
    pub rows: [Member; CHUNK],
}

impl Default for Sieve {
    fn default() -> Self {
        let rows = [Member::default(); _];
        Self { steps: [0; _], fars: [0; _], tags: [0; _], entries: [Entry::default(); _], rows }
    }
}

impl Sieve {
    /// Appends a link for each of the first entries that has any lane of its row, with just those.
    /// The tag beyond the last entry must be zero. It leaves all steps zero.
    #[inline(never)]
    pub fn sift(&mut self, entries: usize, far: Far, links: &mut Vec<Link>) {
        match far {
            Far::Targets(masks) => {
                let masters = Renumbering { first_slot: 0, offset: 0, limit: masks.masters() as u32 };
                let len = self.keep_candidates(entries, masters, None);
                self.keep_matching(len, |master| masks.prefetch(master), |master| masks.get(master), links);
            }
            Far::Senders { senders, first_slot, offset } => {
                let renumbering = Renumbering { first_slot, offset, limit: u32::MAX };
                let len = self.keep_candidates(entries, renumbering, Some(senders.set().as_words()));
                let heads = senders.heads();
                match senders.have_one_lane {
                    true => self.keep_all(len, links),
                    false => {
                        self.keep_matching(len, |it| senders.prefetch(it), |it| heads[it].lanes(), links)
                    }
                }
            }
        }
    }

    /// The first stage, and the second if there is a set of `senders`. Says how many entries come through.
    #[inline(always)]
    fn keep_candidates(
        &mut self,
        entries: usize,
        renumbering: Renumbering,
        senders: Option<&[AtomicU64]>,
    ) -> usize {
        #[cfg(all(target_arch = "x86_64", not(miri)))]
        if wide::is_available() {
            // SAFETY: the processor has the instructions.
            return unsafe { wide::keep_candidates(self, entries, renumbering, senders) };
        }
        self.keep_candidates_plainly(entries, renumbering, senders)
    }

    #[inline(always)]
    fn keep_candidates_plainly(
        &mut self,
        entries: usize,
        renumbering: Renumbering,
        senders: Option<&[AtomicU64]>,
    ) -> usize {
        let len = self.keep_busy(entries, renumbering);
        senders.map_or(len, |words| self.keep_senders(len, words))
    }

    /// Keeps those of the first entries whose row takes part. Says how many.
    #[inline(always)]
    fn keep_busy(&mut self, entries: usize, Renumbering { first_slot, offset, limit }: Renumbering) -> usize {
        let mut tags = Group::default();
        let mut len = 0;
        for group in 0..(entries / GROUP + 1).min(CHUNK / GROUP) {
            tags = groups::running_sums(take(&mut self.steps.as_chunks_mut().0[group]), 0, tags);
            let entries = self.entries.as_chunks::<GROUP>().0[group];
            let mut numbers = Group::default();
            let mut is_kept = Group::default();
            for i in 0..GROUP {
                let number = entries[i].number() as u32;
                numbers[i] = number.wrapping_add(if number < first_slot { 0 } else { offset });
                is_kept[i] = tags[i] & u32::from(number < limit);
            }
            let kept = groups::nonzero(is_kept);
            self.fars[len..len + GROUP].copy_from_slice(&groups::keep(numbers, kept));
            self.tags[len..len + GROUP].copy_from_slice(&groups::keep(tags, kept));
            len += kept.count_ones() as usize;
        }
        len
    }

    /// Of so many entries, keeps the senders. Says how many.
    #[inline(always)]
    fn keep_senders(&mut self, count: usize, words: &[AtomicU64]) -> usize {
        let Some(last_word) = (words.len() as u32).checked_sub(1) else { return 0 };
        let is_large = words.len() > CACHED_WORDS;
        let fetch = |fars: &[u32]| fars.iter().for_each(|&far| prefetch(words, far as usize / 64));
        if is_large {
            fetch(&self.fars[..AHEAD.min(count)]);
        }
        self.fars[count..count + GROUP].fill(0);
        let mut len = 0;
        for group in 0..count.div_ceil(GROUP) {
            if is_large {
                fetch(&self.fars[group * GROUP + AHEAD..][..GROUP]);
            }
            let fars: Group = self.fars.as_chunks().0[group];
            let tags: Group = self.tags.as_chunks().0[group];
            let present = u8::MAX >> ((group + 1) * GROUP).saturating_sub(count);
            let places = fars.map(|far| (far / 64).min(last_word));
            let mut bits = 0;
            for i in 0..GROUP {
                // SAFETY: no place is beyond the last word.
                let word = unsafe { words.get_unchecked(places[i] as usize) }.load(Relaxed);
                bits |= (word >> (fars[i] % 64) & 1) << i;
            }
            let kept = present & bits as u8;
            self.fars[len..len + GROUP].copy_from_slice(&groups::keep(fars, kept));
            self.tags[len..len + GROUP].copy_from_slice(&groups::keep(tags, kept));
            len += kept.count_ones() as usize;
        }
        len
    }

    /// Makes links of so many entries, each with all the lanes of its row.
    #[inline(always)]
    fn keep_all(&self, count: usize, links: &mut Vec<Link>) {
        links.extend(self.fars[..count].iter().zip(&self.tags).map(|(&far, &tag)| {
            let row = self.rows[tag as usize / 2 % CHUNK];
            Link { row: row.number, far, lanes: row.lanes }
        }));
    }

    /// Makes links of those of so many entries that have any lane of their row.
    #[inline(always)]
    fn keep_matching(
        &self,
        count: usize,
        fetch: impl Fn(usize),
        lanes_of: impl Fn(usize) -> Lanes,
        links: &mut Vec<Link>,
    ) {
        self.fars[..AHEAD.min(count)].iter().for_each(|&far| fetch(far as usize));
        links.reserve(count);
        let room = links.spare_capacity_mut();
        let mut len = 0;
        // Which entries stay is too random for a branch, so each is written and only those are counted.
        for ((&far, &tag), &later) in self.fars[..count].iter().zip(&self.tags).zip(&self.fars[AHEAD..]) {
            fetch(later as usize);
            let row = self.rows[tag as usize / 2 % CHUNK];
            let lanes = row.lanes & lanes_of(far as usize);
            room[len].write(Link { row: row.number, far, lanes });
            len += usize::from(lanes != 0);
        }
        // SAFETY: that many more have been written.
        unsafe { links.set_len(links.len() + len) };
    }
}
