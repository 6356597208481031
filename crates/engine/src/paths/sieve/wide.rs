//! The sieve's first two stages, sixteen entries at a time.

use std::arch::x86_64::*;
use std::mem::take;
use std::sync::atomic::AtomicU64;

use bytemuck::cast;
use phantom_runtime::prefetch;

use super::{AHEAD, CACHED_WORDS, CHUNK, Renumbering, Sieve};

const WIDE: usize = 16;

/// Whether this processor has the instructions.
pub(super) fn is_available() -> bool {
    is_x86_feature_detected!("avx512f")
}

/// As [`Sieve::keep_candidates`].
#[target_feature(enable = "avx512f")]
pub(super) fn keep_candidates(
    sieve: &mut Sieve,
    entries: usize,
    renumbering: Renumbering,
    senders: Option<&[AtomicU64]>,
) -> usize {
    let len = keep_busy(sieve, entries, renumbering);
    senders.map_or(len, |words| keep_senders(sieve, len, words))
}

#[inline]
#[target_feature(enable = "avx512f")]
fn keep_busy(
    sieve: &mut Sieve,
    entries: usize,
    Renumbering { first_slot, offset, limit }: Renumbering,
) -> usize {
    let [first_slot, offset, limit, one, last] =
        [first_slot, offset, limit, 1, WIDE as u32 - 1].map(|number| cast([number; WIDE]));
    let zero = _mm512_setzero_si512();
    let mut before = zero;
    let mut len = 0;
    for group in 0..(entries / WIDE + 1).min(CHUNK / WIDE) {
        let mut sums: __m512i = cast(take(&mut sieve.steps.as_chunks_mut::<WIDE>().0[group]));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<15>(sums, zero));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<14>(sums, zero));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<12>(sums, zero));
        sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<8>(sums, zero));
        let tags = _mm512_add_epi32(sums, before);
        before = _mm512_add_epi32(before, _mm512_permutexvar_epi32(last, sums));

        let numbers: __m512i = cast(sieve.entries.as_chunks::<WIDE>().0[group]);
        // An entry's lowest bit is no part of its number.
        let numbers = _mm512_srli_epi32::<1>(numbers);
        let kept = _mm512_mask_test_epi32_mask(_mm512_cmplt_epu32_mask(numbers, limit), tags, one);
        let fars =
            _mm512_mask_add_epi32(numbers, _mm512_cmpge_epu32_mask(numbers, first_slot), numbers, offset);
        len = append(sieve, len, kept, fars, tags);
    }
    len
}

#[inline]
#[target_feature(enable = "avx512f")]
fn keep_senders(sieve: &mut Sieve, count: usize, words: &[AtomicU64]) -> usize {
    let halves = _mm512_set1_epi32((2 * words.len()).min(i32::MAX as usize) as i32);
    let is_large = words.len() > CACHED_WORDS;
    let fetch = |fars: &[u32]| fars.iter().for_each(|&far| prefetch(words, far as usize / 64));
    if is_large {
        fetch(&sieve.fars[..AHEAD.min(count)]);
    }
    let mut len = 0;
    for group in 0..count.div_ceil(WIDE) {
        if is_large {
            fetch(&sieve.fars[group * WIDE + AHEAD..][..WIDE]);
        }
        let fars: __m512i = cast(sieve.fars.as_chunks::<WIDE>().0[group]);
        let tags: __m512i = cast(sieve.tags.as_chunks::<WIDE>().0[group]);
        let places = _mm512_srli_epi32::<5>(fars);
        let present = u16::MAX >> ((group + 1) * WIDE).saturating_sub(count);
        let present = _mm512_mask_cmplt_epu32_mask(present, places, halves);
        // SAFETY: those places are halves of the words. The processor reads each at once, as an atomic load would.
        let bits = unsafe {
            _mm512_mask_i32gather_epi32::<4>(_mm512_setzero_si512(), present, places, words.as_ptr().cast())
        };
        let kept = _mm512_test_epi32_mask(_mm512_rorv_epi32(bits, fars), _mm512_set1_epi32(1));
        len = append(sieve, len, kept, fars, tags);
    }
    len
}

/// Puts some entries with their tags after the first so many, and says how many there then are.
#[inline]
#[target_feature(enable = "avx512f")]
fn append(sieve: &mut Sieve, len: usize, kept: u16, fars: __m512i, tags: __m512i) -> usize {
    let keep = |numbers| -> [u32; WIDE] { cast(_mm512_mask_compress_epi32(numbers, kept, numbers)) };
    sieve.fars[len..len + WIDE].copy_from_slice(&keep(fars));
    sieve.tags[len..len + WIDE].copy_from_slice(&keep(tags));
    len + kept.count_ones() as usize
}

#[cfg(test)]
mod tests {
    use phantom_layout::Entry;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn either_set_of_instructions_keeps_the_same_entries(
            entries in prop_oneof![vec((0..300usize, any::<[bool; 3]>()), 0..50), vec((0..300usize, any::<[bool; 3]>()), CHUNK - 17..=CHUNK)],
            set: Option<[u64; 6]>,
            (first_slot, offset, limit) in (0..300u32, 0..80u32, 0..400u32),
        ) {
            let words = set.map(|set| set.map(AtomicU64::new));
            let sift = |keep: fn(&mut Sieve, usize, Renumbering, Option<&[AtomicU64]>) -> usize| {
                let mut sieve = Box::<Sieve>::default();
                let mut tag = 0u32;
                for (position, &(number, [mutual, is_first, takes_part])) in entries.iter().enumerate() {
                    sieve.entries[position] = Entry::new(number, mutual);
                    let next = if is_first { 2 * position as u32 + u32::from(takes_part) } else { tag };
                    sieve.steps[position] = next.wrapping_sub(std::mem::replace(&mut tag, next));
                }
                sieve.steps.get_mut(entries.len()).into_iter().for_each(|step| *step = tag.wrapping_neg());
                let renumbering = Renumbering { first_slot, offset, limit };
                let len = keep(&mut sieve, entries.len(), renumbering, words.as_ref().map(|it| &it[..]));
                (sieve.fars[..len].to_vec(), sieve.tags[..len].to_vec(), sieve.steps == [0; CHUNK])
            };
            prop_assert_eq!(sift(Sieve::keep_candidates), sift(Sieve::keep_candidates_plainly));
        }
    }
}
