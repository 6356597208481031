//! Picking out the entries whose proxy is sending, eight at a time and with no branch on any of them.

use phantom_format::groups::GROUP;
use phantom_layout::{Entry, Sweep};
use phantom_runtime::prefetch;

use crate::bits::Bits;

/// The most entries in one sifting.
pub(crate) const CHUNK: usize = Sweep::CHUNK;

/// A set of so many words stays in a core's own cache, beside the rows that pass through it.
const CACHED_WORDS: usize = 1 << 15;

/// In a larger one, the words of so many groups are on their way before the first is tested.
const GROUPS_AHEAD: usize = 32;

/// Remembers which entries the last sifting kept.
pub(crate) struct Sieve {
    /// For each group, a bit for each entry.
    kept: [u8; CHUNK / GROUP + 1],
    /// How many were kept before each group.
    before: [u16; CHUNK / GROUP + 1],
}

impl Sieve {
    pub fn new() -> Self {
        Self { kept: [0; _], before: [0; _] }
    }

    /// Moves to the front those entries that are in `set`, leaving out any with a twin if `skip_mutual`.
    #[inline(never)]
    pub fn sift(&mut self, entries: &mut [Entry], set: &Bits, skip_mutual: bool) {
        let (groups, []) = entries.as_chunks::<GROUP>() else { panic!("entries are sifted in whole groups") };
        // All the tests come first: a read cannot start until the places of earlier writes are known.
        let test = group::test(set, skip_mutual);
        let words = set.as_words();
        let load = |group: &[Entry; GROUP]| group.iter().for_each(|it| prefetch(words, it.number() / 64));
        let mut unloaded = if words.len() > CACHED_WORDS { groups.iter() } else { [].iter() };
        unloaded.by_ref().take(GROUPS_AHEAD).for_each(load);
        for (group, kept) in groups.iter().zip(&mut self.kept) {
            unloaded.next().into_iter().for_each(load);
            *kept = test(group);
        }
        let mut len = 0;
        for i in 0..groups.len() {
            let kept = group::keep(entries.as_chunks().0[i], self.kept[i]);
            entries[len..][..GROUP].copy_from_slice(&kept);
            len += self.kept[i].count_ones() as usize;
            self.before[i + 1] = len as u16;
        }
    }

    /// How many of the first `count` entries were kept.
    #[inline]
    pub fn among(&self, count: usize) -> usize {
        let earlier = self.kept[count / GROUP] & ((1 << (count % GROUP)) - 1);
        usize::from(self.before[count / GROUP]) + earlier.count_ones() as usize
    }
}

#[cfg(any(test, not(all(target_feature = "avx2", target_feature = "bmi2"))))]
mod plain {
    use super::*;

    pub fn test(set: &Bits, skip_mutual: bool) -> impl Fn(&[Entry; GROUP]) -> u8 {
        let contains = set.test();
        let last = set.as_words().len() * 64 - 1;
        let counts =
            move |entry: &Entry| contains(entry.number().min(last)) & !(skip_mutual & entry.mutual());
        move |group| group.iter().rfold(0, |kept, entry| kept << 1 | u8::from(counts(entry)))
    }

    pub fn keep(mut group: [Entry; GROUP], kept: u8) -> [Entry; GROUP] {
        crate::bits::ones(0, kept.into()).enumerate().for_each(|(to, from)| group[to] = group[from]);
        group
    }
}

#[cfg(not(all(target_feature = "avx2", target_feature = "bmi2")))]
use plain as group;

/// The same as [`plain`], in vector instructions.
#[cfg(all(target_feature = "avx2", target_feature = "bmi2"))]
mod group {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::*;

    #[inline]
    pub fn test(set: &Bits, skip_mutual: bool) -> impl Fn(&[Entry; GROUP]) -> u8 {
        let words = set.as_words();
        let last = (2 * words.len()).checked_sub(1).expect("entries point into the set") as i32;
        // SAFETY: this module is compiled only for processors with these instructions. The gather's places are
        // clamped to the set, and each of its reads is one aligned load, as a relaxed atomic one is.
        move |group| unsafe {
            let entries: __m256i = cast(*group);
            let places = _mm256_min_epi32(_mm256_srli_epi32::<6>(entries), _mm256_set1_epi32(last));
            let halves = _mm256_i32gather_epi32::<4>(words.as_ptr().cast(), places);
            let above = _mm256_andnot_si256(_mm256_srli_epi32::<1>(entries), _mm256_set1_epi32(31));
            let twins = _mm256_and_si256(
                _mm256_slli_epi32::<31>(entries),
                _mm256_set1_epi32(-i32::from(skip_mutual)),
            );
            _mm256_movemask_ps(cast(_mm256_andnot_si256(twins, _mm256_sllv_epi32(halves, above)))) as u8
        }
    }

    #[inline]
    pub fn keep(group: [Entry; GROUP], kept: u8) -> [Entry; GROUP] {
        // SAFETY: as in `test`. None of these touches memory.
        unsafe {
            let places =
                _pext_u64(0x0706_0504_0302_0100, _pdep_u64(kept.into(), 0x0101_0101_0101_0101) * 0xff);
            cast(_mm256_permutevar8x32_epi32(
                cast(group),
                _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(places as i64)),
            ))
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn processors_with_and_without_vector_instructions_keep_the_same_entries(
            members in prop::collection::vec(0..192usize, 0..200), raw in prop::array::uniform8(0..384u32), skip_mutual: bool,
        ) {
            let set = Bits::new(192);
            let entries = bytemuck::cast(raw);
            members.iter().for_each(|&member| _ = set.insert(member));
            let kept = plain::test(&set, skip_mutual)(&entries);
            prop_assert_eq!(group::test(&set, skip_mutual)(&entries), kept);
            let count = kept.count_ones() as usize;
            prop_assert_eq!(&group::keep(entries, kept)[..count], &plain::keep(entries, kept)[..count]);
        }
    }
}
