//! The sums of a row in the registers of AVX-512, which also spread a sender's numbers over their lanes.

use std::arch::x86_64::*;

use phantom_runtime::prefetch_address;

use super::{Accumulator, ROW_ROOM, Sums};
use crate::paths::arrays::{Lanes, Link, MOST_SOURCES, position_among};
use crate::paths::formats::{DROPPED_BITS, LEAST};
use crate::paths::levels::Numbers;
use crate::paths::senders::Head;

/// Whether this processor has the instructions.
pub(super) fn is_available() -> bool {
    is_x86_feature_detected!("avx512f") && is_x86_feature_detected!("avx512dq")
}

/// As [`Sums::add_until_full`].
#[target_feature(enable = "avx512f,avx512dq")]
pub(super) fn add_until_full(sums: &mut Sums, links: &[Link], heads: &[Head], lanes: Lanes) -> usize {
    match lanes.ilog2() / 16 {
        0 => sums.add_with::<Registers<1>>(links, heads),
        1 => sums.add_with::<Registers<2>>(links, heads),
        2 => sums.add_with::<Registers<3>>(links, heads),
        _ => sums.add_with::<Registers<4>>(links, heads),
    }
}

/// The first so many sixteens of lanes. It is used only within [`add_until_full`], whose instructions its methods need.
struct Registers<const SIXTEENS: usize>([[__m512d; 2]; SIXTEENS]);

/// Repeats a statement for each of the first so many numbers, up to eight. In a loop the compiler would keep the sums in memory.
macro_rules! unrolled {
    ($index:ident < $count:expr => $body:block) => {
        unrolled!($index, $count, $body, 0 1 2 3 4 5 6 7)
    };
    ($index:ident, $count:expr, $body:block, $($number:literal)*) => {$(
        let $index = std::convert::identity::<usize>($number);
        if $index < $count $body
    )*};
}

impl<const SIXTEENS: usize> Accumulator for Registers<SIXTEENS> {
    #[inline(always)]
    fn load(sums: &[f64; MOST_SOURCES]) -> Self {
        Self(std::array::from_fn(|sixteen| bytemuck::cast(sums.as_chunks::<16>().0[sixteen])))
    }

    #[inline(always)]
    fn store(self, sums: &mut [f64; MOST_SOURCES]) {
        unrolled!(sixteen < SIXTEENS => { sums.as_chunks_mut::<16>().0[sixteen] = bytemuck::cast(self.0[sixteen]) });
    }

    /// A load waits for all the lines that a whole vector would touch, even for those from which its mask takes nothing.
    #[inline(always)]
    fn fetch(numbers: Numbers, lanes: Lanes) {
        let bytes = size_of::<u32>() * Numbers::words(lanes.count_ones() as usize, numbers.are_narrow);
        let last = bytes + size_of::<__m512i>() - 1;
        let gaps = if SIXTEENS <= 2 { 2 } else { 4 };
        unrolled!(gap < gaps + 1 => { prefetch_address(numbers.start.wrapping_byte_add(last * gap / gaps)) });
    }

    #[inline(always)]
    unsafe fn add(&mut self, numbers: Numbers, lanes: Lanes, wanted: Lanes) {
        // SAFETY: each load reads only the numbers of its lanes, which the caller has promised.
        unsafe {
            if !numbers.are_narrow {
                unrolled!(eight < 2 * SIXTEENS => {
                    let start = numbers.start.wrapping_add(2 * position_among(lanes, 8 * eight));
                    self.add_eight(eight, _mm512_maskz_expandloadu_pd((lanes >> (8 * eight)) as u8, start.cast()), wanted);
                });
                return;
            }
            unrolled!(sixteen < SIXTEENS => {
                let start = numbers.start.wrapping_add(position_among(lanes, 16 * sixteen));
                let codes = _mm512_maskz_expandloadu_epi32((lanes >> (16 * sixteen)) as u16, start.cast());
                self.add_eight(2 * sixteen, lengthen(_mm512_castsi512_si256(codes)), wanted);
                self.add_eight(2 * sixteen + 1, lengthen(_mm512_extracti64x4_epi64::<1>(codes)), wanted);
            });
        }
    }

    #[inline(always)]
    fn drain(&mut self, lanes: Lanes, out: &mut [f64; ROW_ROOM]) {
        unrolled!(eight < 2 * SIXTEENS => {
            let sums = &mut self.0[eight / 2][eight % 2];
            // SAFETY: fewer than all lanes come before these, and there is room for a vector beyond all.
            unsafe {
                let kept = _mm512_maskz_compress_pd((lanes >> (8 * eight)) as u8, *sums);
                _mm512_storeu_pd(out.as_mut_ptr().add(position_among(lanes, 8 * eight)), kept);
                *sums = _mm512_setzero_pd();
            }
        });
    }
}

impl<const SIXTEENS: usize> Registers<SIXTEENS> {
    #[inline(always)]
    fn add_eight(&mut self, eight: usize, terms: __m512d, wanted: Lanes) {
        let sums = &mut self.0[eight / 2][eight % 2];
        // SAFETY: the processor has the instructions.
        *sums = unsafe { _mm512_mask_add_pd(*sums, (wanted >> (8 * eight)) as u8, *sums, terms) };
    }
}

#[inline]
#[target_feature(enable = "avx512f")]
fn lengthen(codes: __m256i) -> __m512d {
    let bits = _mm512_slli_epi64::<DROPPED_BITS>(_mm512_cvtepu32_epi64(codes));
    _mm512_castsi512_pd(_mm512_add_epi64(bits, _mm512_set1_epi64(LEAST)))
}
