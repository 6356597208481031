//! Both stages of the sieve, sixteen entries at a time, for processors that have AVX-512.

use std::arch::x86_64::*;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::cast;
use phantom_layout::Entry;

use super::{STEP, Sieve};
use crate::paths::arrays::{Lanes, Masks};

/// Whether this processor has the instructions.
pub(super) fn is_available() -> bool {
    is_x86_feature_detected!("avx512f")
}

/// A closure that is written in a function with more instructions would not be inlined into `map`.
#[inline(always)]
fn numbers_of(entries: &[Entry; STEP]) -> [u32; STEP] {
    entries.map(|entry| entry.number() as u32)
}

impl Sieve {
    /// As [`keep_masters`](Self::keep_masters).
    #[target_feature(enable = "avx512f")]
    pub(super) fn keep_masters_widely(&mut self, entries: usize, masters: usize, lanes: Lanes) -> usize {
        let zero = _mm512_setzero_si512();
        let masters = _mm512_set1_epi32(masters as i32);
        let lanes = _mm512_set1_epi32(lanes.into());
        let row_and_lanes = _mm512_or_si512(lanes, _mm512_set1_epi32(!i32::from(Lanes::MAX)));
        let mut before = zero;
        let mut len = 0;
        for step in 0..(entries / STEP + 1).min(self.steps.len() / STEP) {
            let mut sums = cast(std::mem::take(&mut self.steps.as_chunks_mut::<STEP>().0[step]));
            sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<15>(sums, zero));
            sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<14>(sums, zero));
            sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<12>(sums, zero));
            sums = _mm512_add_epi32(sums, _mm512_alignr_epi32::<8>(sums, zero));
            let tags = _mm512_and_si512(_mm512_add_epi32(sums, before), row_and_lanes);
            before = _mm512_add_epi32(before, _mm512_permutexvar_epi32(_mm512_set1_epi32(15), sums));
            let numbers = cast(numbers_of(&self.entries.as_chunks().0[step]));
            let kept = _mm512_mask_test_epi32_mask(_mm512_cmplt_epu32_mask(numbers, masters), tags, lanes);
            len = self.keep_widely(len, numbers, tags, kept);
        }
        len
    }

    /// As [`keep_matching`](Self::keep_matching).
    #[target_feature(enable = "avx512f")]
    pub(super) fn keep_matching_widely(&mut self, wanted: usize, masks: &Masks) -> usize {
        let lanes = _mm512_set1_epi32(Lanes::MAX.into());
        let all = masks.all();
        let mut len = 0;
        for step in 0..wanted.div_ceil(STEP) {
            self.look_ahead(step * STEP, STEP, wanted, masks);
            let masters = &self.masters.as_chunks::<STEP>().0[step];
            // Single loads are quicker than the gather instruction.
            let mut found = [0; STEP];
            for (found, &master) in found.iter_mut().zip(masters) {
                *found = all[master as usize].load(Relaxed);
            }
            let (numbers, found) = (cast(*masters), _mm512_cvtepu16_epi32(cast(found)));
            let missing = _mm512_andnot_si512(found, lanes);
            let tags = _mm512_andnot_si512(missing, cast(self.tags.as_chunks::<STEP>().0[step]));
            len = self.keep_widely(len, numbers, tags, _mm512_test_epi32_mask(tags, lanes));
        }
        len
    }

    /// Adds those of some masters that are `kept` to the first `len`, and says how many there are then.
    #[inline]
    #[target_feature(enable = "avx512f")]
    fn keep_widely(&mut self, len: usize, masters: __m512i, tags: __m512i, kept: u16) -> usize {
        let keep = |items| cast::<_, [u32; STEP]>(_mm512_maskz_compress_epi32(kept, items));
        self.masters[len..len + STEP].copy_from_slice(&keep(masters));
        self.tags[len..len + STEP].copy_from_slice(&keep(tags));
        len + kept.count_ones() as usize
    }
}
