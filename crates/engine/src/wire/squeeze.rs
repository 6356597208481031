//! Leaving out the zeros: idle lanes, and the high bytes of small numbers.
//!
//! Bytes are squeezed in groups of eight words. A group becomes one byte that says which words are not zero, and
//! those words. All the groups' masks come first, so that no group's place depends on reading the one before.

/// Squeezes words of `W` bytes, which is 1 or 4.
pub(super) struct Squeeze<const W: usize>;

impl<const W: usize> Squeeze<W> {
    const GROUP: usize = 8 * W;

    /// Whether a sample of the bytes would shrink by an eighth.
    pub fn pays(bytes: &[u8]) -> bool {
        let words = bytes.as_chunks::<W>().0;
        let sample = words.chunks(32).step_by(words.len() / 512 + 1).flatten();
        let (seen, zeros) =
            sample.fold((0, 0), |(seen, zeros), word| (seen + 1, zeros + usize::from(*word == [0; W])));
        zeros * W * 8 > seen * (W + 1)
    }

    /// Appends the squeezed form.
    pub fn put(bytes: &[u8], out: &mut Vec<u8>) {
        let (groups, tail) = bytes.split_at(bytes.len() / Self::GROUP * Self::GROUP);
        let start = out.len();
        out.resize(start + groups.len() / Self::GROUP + groups.len(), 0);
        let (masks, kept) = out[start..].split_at_mut(groups.len() / Self::GROUP);
        let mut end = 0;
        for (mask, group) in masks.iter_mut().zip(groups.chunks_exact(Self::GROUP)) {
            *mask = group::pack::<W>(group, &mut kept[end..][..Self::GROUP]);
            end += mask.count_ones() as usize * W;
        }
        out.truncate(start + groups.len() / Self::GROUP + end);
        out.extend_from_slice(tail);
    }

    /// Fills `bytes` from their squeezed form, if that is what it is.
    pub fn read(squeezed: &[u8], bytes: &mut [u8]) -> Option<()> {
        let (groups, tail) = bytes.split_at_mut(bytes.len() / Self::GROUP * Self::GROUP);
        let (masks, mut kept) = squeezed.split_at_checked(groups.len() / Self::GROUP)?;
        for (&mask, group) in masks.iter().zip(groups.chunks_exact_mut(Self::GROUP)) {
            match kept.get(..Self::GROUP) {
                Some(words) => group::unpack::<W>(mask, words, group),
                None => plain::unpack::<W>(mask, kept, group),
            }
            kept = kept.get(mask.count_ones() as usize * W..)?;
        }
        (tail.len() == kept.len()).then(|| tail.copy_from_slice(kept))
    }
}

mod plain {
    #[cfg(any(test, not(all(target_feature = "avx2", target_feature = "bmi2"))))]
    pub fn pack<const W: usize>(group: &[u8], kept: &mut [u8]) -> u8 {
        let mut mask = 0;
        let mut end = 0;
        for (bit, word) in group.as_chunks::<W>().0.iter().enumerate() {
            kept[end..][..W].copy_from_slice(word);
            end += usize::from(*word != [0; W]) * W;
            mask |= u8::from(*word != [0; W]) << bit;
        }
        mask
    }

    pub fn unpack<const W: usize>(mask: u8, kept: &[u8], group: &mut [u8]) {
        group.fill(0);
        for (bit, word) in crate::bits::ones(0, mask.into()).zip(kept.as_chunks::<W>().0) {
            group[bit * W..][..W].copy_from_slice(word);
        }
    }
}

#[cfg(not(all(target_feature = "avx2", target_feature = "bmi2")))]
use plain as group;

/// The same as [`plain`], a whole group at a time.
#[cfg(all(target_feature = "avx2", target_feature = "bmi2"))]
mod group {
    use std::arch::x86_64::*;

    use bytemuck::{bytes_of, pod_read_unaligned};

    const LOW_BITS: u64 = 0x0101_0101_0101_0101;
    const PLACES: u64 = 0x0706_0504_0302_0100;

    #[inline]
    pub fn pack<const W: usize>(group: &[u8], kept: &mut [u8]) -> u8 {
        // SAFETY: this module is compiled only for processors with these instructions. None touches memory.
        unsafe {
            if W == 1 {
                let word: u64 = pod_read_unaligned(group);
                let mask =
                    !_mm_movemask_epi8(_mm_cmpeq_epi8(_mm_cvtsi64_si128(word as i64), _mm_setzero_si128()))
                        as u8;
                kept.copy_from_slice(&_pext_u64(word, spread(mask)).to_le_bytes());
                return mask;
            }
            let words = pod_read_unaligned(group);
            let mask =
                !_mm256_movemask_ps(_mm256_castsi256_ps(_mm256_cmpeq_epi32(words, _mm256_setzero_si256())))
                    as u8;
            let places = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(_pext_u64(PLACES, spread(mask)) as i64));
            kept.copy_from_slice(bytes_of(&_mm256_permutevar8x32_epi32(words, places)));
            mask
        }
    }

    #[inline]
    pub fn unpack<const W: usize>(mask: u8, kept: &[u8], group: &mut [u8]) {
        // SAFETY: as in `pack`.
        unsafe {
            if W == 1 {
                return group
                    .copy_from_slice(&_pdep_u64(pod_read_unaligned(kept), spread(mask)).to_le_bytes());
            }
            let places = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(_pdep_u64(PLACES, spread(mask)) as i64));
            let present = _mm256_cvtepi8_epi32(_mm_cvtsi64_si128(spread(mask) as i64));
            let words = _mm256_permutevar8x32_epi32(pod_read_unaligned(kept), places);
            group.copy_from_slice(bytes_of(&_mm256_and_si256(words, present)));
        }
    }

    /// Each bit of the mask as a whole byte.
    #[inline]
    fn spread(mask: u8) -> u64 {
        // SAFETY: as in `pack`.
        unsafe { _pdep_u64(mask.into(), LOW_BITS) * 0xff }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn both_versions_agree<const W: usize>() {
        for mask in 0..=255u8 {
            let group: Vec<u8> = (0..8 * W).map(|i| (mask >> (i / W) & 1) * (i as u8 + 1)).collect();
            let mut fast = vec![9; 8 * W];
            let mut slow = vec![9; 8 * W];
            let mut back = vec![9; 8 * W];
            assert_eq!(
                (group::pack::<W>(&group, &mut fast), plain::pack::<W>(&group, &mut slow)),
                (mask, mask)
            );
            group::unpack::<W>(mask, &slow, &mut back);
            assert_eq!(back, group);
            plain::unpack::<W>(mask, &fast, &mut back);
            assert_eq!(back, group);
        }
    }

    #[test]
    fn processors_with_and_without_vector_instructions_read_each_other() {
        both_versions_agree::<1>();
        both_versions_agree::<4>();
    }
}
