//! Sifting a chunk of entries, in loops that know nothing of where rows end.
//!
//! The first stage drops mirrors, and the entries of rows that take no part. Only the second reads masks, which lie
//! anywhere in an array that no cache holds. Both are written twice, and `wide` is chosen if the processor allows.

#[cfg(all(target_arch = "x86_64", not(miri)))]
mod wide;

use std::mem::take;

use phantom_format::groups::{self, GROUP, Group};
use phantom_layout::{Entry, Sweep};
use phantom_runtime::prefetch;

use super::arrays::{Lanes, Masks};

pub(super) const CHUNK: usize = Sweep::CHUNK;

/// The most entries that are sifted at once.
const STEP: usize = 16;

/// So many masks are on their way from memory before the first is read.
const MASKS_AHEAD: usize = 256;

/// The masks of so many masters stay in a core's own cache.
const CACHED_MASTERS: usize = 1 << 18;

/// A row's position among those of the chunk, above some of its lanes.
pub(super) type Tag = u32;

#[repr(C, align(64))]
pub(super) struct Sieve {
    /// At the first entry of each row, its tag less that of the row before. It is zero at all others.
    pub steps: [Tag; CHUNK],
    /// The entries that have come through so far, each with its tag.
    masters: [u32; CHUNK + STEP],
    tags: [Tag; CHUNK + STEP],
    pub entries: [Entry; CHUNK + GROUP],
}

impl Default for Sieve {
    fn default() -> Self {
        Self { steps: [0; _], masters: [0; _], tags: [0; _], entries: [Entry::default(); _] }
    }
}

impl Sieve {
    /// Gives those of the first entries whose mask and whose tag have any of some lanes in common, with just those lanes.
    /// The tag beyond the last entry must be zero. It leaves all steps zero.
    #[inline]
    pub fn sift(&mut self, entries: usize, lanes: Lanes, masks: &Masks) -> (&[u32], &[Tag]) {
        #[cfg(all(target_arch = "x86_64", not(miri)))]
        if wide::is_available() {
            // SAFETY: the processor has the instructions.
            let len = unsafe {
                let wanted = self.keep_masters_widely(entries, masks.all().len(), lanes);
                self.prepare_to_match(wanted, masks);
                self.keep_matching_widely(wanted, masks)
            };
            return (&self.masters[..len], &self.tags[..len]);
        }
        self.sift_in_groups(entries, lanes, masks)
    }

    fn sift_in_groups(&mut self, entries: usize, lanes: Lanes, masks: &Masks) -> (&[u32], &[Tag]) {
        let wanted = self.keep_masters(entries, masks.all().len(), lanes);
        self.prepare_to_match(wanted, masks);
        let len = self.keep_matching(wanted, masks);
        (&self.masters[..len], &self.tags[..len])
    }

    /// Keeps those of the first entries that are no mirrors, and whose row has any of some lanes. Says how many.
    #[inline(always)]
    fn keep_masters(&mut self, entries: usize, masters: usize, lanes: Lanes) -> usize {
        let mut tags = Group::default();
        let mut len = 0;
        for group in 0..(entries / GROUP + 1).min(CHUNK / GROUP) {
            tags = groups::running_sums(take(&mut self.steps.as_chunks_mut().0[group]), 0, tags);
            let numbers = self.entries.as_chunks::<GROUP>().0[group].map(|entry| entry.number() as u32);
            let beyond = numbers.map(|number| (number + 1).saturating_sub(masters as u32));
            let tags = tags.map(|tag| tag & !Tag::from(!lanes));
            len = self.keep(len, numbers, tags, !groups::nonzero(beyond));
        }
        len
    }

    /// Fills up the last step of so many masters, and starts loading the first masks.
    #[inline(always)]
    fn prepare_to_match(&mut self, wanted: usize, masks: &Masks) {
        self.tags[wanted..wanted + STEP].fill(0);
        self.masters[wanted..wanted + STEP].fill(0);
        prefetch_masks(&self.masters[..wanted.min(MASKS_AHEAD)], masks);
    }

    /// Starts loading `count` masks, well beyond a position among the `wanted` masters.
    #[inline(always)]
    fn look_ahead(&self, position: usize, count: usize, wanted: usize, masks: &Masks) {
        if position + MASKS_AHEAD < wanted {
            prefetch_masks(&self.masters[position + MASKS_AHEAD..][..count], masks);
        }
    }

    /// Of so many masters, keeps those whose mask has any lane of their tag, with just those lanes. Says how many.
    #[inline(always)]
    fn keep_matching(&mut self, wanted: usize, masks: &Masks) -> usize {
        let mut len = 0;
        for group in 0..wanted.div_ceil(GROUP) {
            self.look_ahead(group * GROUP, GROUP, wanted, masks);
            let numbers = self.masters.as_chunks().0[group];
            let tags: Group = self.tags.as_chunks().0[group];
            let found = masks.of_group(numbers);
            let common = std::array::from_fn(|i| tags[i] & (found[i] | !Tag::from(Lanes::MAX)));
            len = self.keep(len, numbers, common, u8::MAX);
        }
        len
    }

    /// Adds those of a group that are `allowed` and have a lane to the first `len`, and says how many there are then.
    #[inline(always)]
    fn keep(&mut self, len: usize, masters: Group, tags: Group, allowed: u8) -> usize {
        let kept = allowed & groups::nonzero(tags.map(|tag| tag << Lanes::BITS));
        self.masters[len..len + GROUP].copy_from_slice(&groups::keep(masters, kept));
        self.tags[len..len + GROUP].copy_from_slice(&groups::keep(tags, kept));
        len + kept.count_ones() as usize
    }
}

#[inline(always)]
fn prefetch_masks(masters: &[u32], masks: &Masks) {
    if masks.all().len() > CACHED_MASTERS {
        masters.iter().for_each(|&master| prefetch(masks.all(), master as usize));
    }
}

#[cfg(test)]
mod tests {
    use phantom_runtime::Workers;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    const MASTERS: usize = 100;

    proptest! {
        #[test]
        #[cfg_attr(miri, ignore)]
        fn with_either_set_of_instructions_just_the_masters_that_share_a_lane_come_through(
            mut entries in vec((0..2 * MASTERS, any::<Tag>()), CHUNK),
            len in prop_oneof![0..40usize, CHUNK - 20..=CHUNK],
            of_masters in vec(any::<Lanes>(), MASTERS),
            lanes: Lanes,
        ) {
            entries.truncate(len);
            let masks = Masks::new(MASTERS, &Workers::inline());
            of_masters.iter().enumerate().for_each(|(master, &lanes)| masks.set(master, lanes));
            let expected = Vec::from_iter(entries.iter().filter_map(|&(number, tag)| {
                let common = tag & !Tag::from(!(of_masters.get(number)? & lanes));
                (common as Lanes != 0).then_some((number as u32, common))
            }));
            let mut sieve = Box::<Sieve>::default();
            for sift in [Sieve::sift, Sieve::sift_in_groups] {
                let mut last = 0;
                for (position, &(number, tag)) in entries.iter().chain(&[(0, 0)]).take(CHUNK).enumerate() {
                    sieve.entries[position] = Entry::new(number, tag % 2 == 0);
                    sieve.steps[position] = tag.wrapping_sub(std::mem::replace(&mut last, tag));
                }
                let (masters, tags) = sift(&mut sieve, len, lanes, &masks);
                prop_assert_eq!(&Vec::from_iter(masters.iter().copied().zip(tags.iter().copied())), &expected);
                prop_assert_eq!(sieve.steps, [0; CHUNK]);
            }
        }
    }
}
