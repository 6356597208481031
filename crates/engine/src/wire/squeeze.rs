//! Leaving out the zero bytes: idle lanes, and the high bytes of small numbers.
//!
//! A group of eight bytes becomes a mask that says which are not zero, and those bytes. All the groups' masks come
//! first, so that no group's place depends on reading the one before.

type Group = [u8; 8];

/// Whether a sample of the bytes would shrink by an eighth.
pub(crate) fn pays(bytes: &[u8]) -> bool {
    let sample = bytes.chunks(32).step_by(bytes.len() / 512 + 1).flatten();
    let (seen, zeros) =
        sample.fold((0, 0), |(seen, zeros), &byte| (seen + 1, zeros + usize::from(byte == 0)));
    zeros * 4 > seen
}

/// Appends the squeezed form.
pub(crate) fn put(bytes: &[u8], out: &mut Vec<u8>) {
    let (groups, tail) = bytes.as_chunks();
    let start = out.len();
    out.resize(start + groups.len() + size_of_val(groups), 0);
    let (masks, kept) = out[start..].split_at_mut(groups.len());
    let mut end = 0;
    for (mask, &group) in masks.iter_mut().zip(groups) {
        let packed;
        (*mask, packed) = group::pack(group);
        kept[end..][..packed.len()].copy_from_slice(&packed);
        end += mask.count_ones() as usize;
    }
    out.truncate(start + groups.len() + end);
    out.extend_from_slice(tail);
}

/// Fills `bytes` from their squeezed form, if that is what it is.
pub(crate) fn read(squeezed: &[u8], bytes: &mut [u8]) -> Option<()> {
    let (groups, tail) = bytes.as_chunks_mut();
    let (masks, mut kept) = squeezed.split_at_checked(groups.len())?;
    for (&mask, group) in masks.iter().zip(groups) {
        *group = match kept.first_chunk() {
            Some(&packed) => group::unpack(mask, packed),
            None => plain::unpack(mask, kept),
        };
        kept = kept.get(mask.count_ones() as usize..)?;
    }
    (tail.len() == kept.len()).then(|| tail.copy_from_slice(kept))
}

mod plain {
    use super::Group;

    #[cfg(any(test, not(all(target_feature = "avx2", target_feature = "bmi2"))))]
    pub fn pack(group: Group) -> (u8, Group) {
        let mut mask = 0u8;
        let mut packed = Group::default();
        for (bit, byte) in group.into_iter().enumerate() {
            packed[mask.count_ones() as usize] = byte;
            mask |= u8::from(byte != 0) << bit;
        }
        (mask, packed)
    }

    pub fn unpack(mask: u8, packed: impl AsRef<[u8]>) -> Group {
        let mut group = Group::default();
        crate::bits::ones(0, mask.into()).zip(packed.as_ref()).for_each(|(bit, &byte)| group[bit] = byte);
        group
    }
}

#[cfg(not(all(target_feature = "avx2", target_feature = "bmi2")))]
use plain as group;

/// The same as [`plain`], a whole group at a time.
#[cfg(all(target_feature = "avx2", target_feature = "bmi2"))]
mod group {
    use std::arch::x86_64::*;

    use super::Group;

    #[inline]
    pub fn pack(group: Group) -> (u8, Group) {
        let word = u64::from_le_bytes(group);
        // SAFETY: this module is compiled only for processors with these instructions. None touches memory.
        unsafe {
            let zeros = _mm_cmpeq_epi8(_mm_cvtsi64_si128(word as i64), _mm_setzero_si128());
            let mask = !_mm_movemask_epi8(zeros) as u8;
            (mask, _pext_u64(word, spread(mask)).to_le_bytes())
        }
    }

    #[inline]
    pub fn unpack(mask: u8, packed: Group) -> Group {
        // SAFETY: as in `pack`.
        unsafe { _pdep_u64(u64::from_le_bytes(packed), spread(mask)) }.to_le_bytes()
    }

    /// Each bit of the mask as a whole byte.
    #[inline]
    fn spread(mask: u8) -> u64 {
        // SAFETY: as in `pack`.
        unsafe { _pdep_u64(mask.into(), 0x0101_0101_0101_0101) * 0xff }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn processors_with_and_without_vector_instructions_read_each_other() {
        for mask in 0..=255u8 {
            let group: Group = std::array::from_fn(|i| (mask >> i & 1) * (i as u8 + 1));
            let (fast_mask, fast) = group::pack(group);
            let (slow_mask, slow) = plain::pack(group);
            assert_eq!((fast_mask, slow_mask), (mask, mask));
            assert_eq!((group::unpack(mask, slow), plain::unpack(mask, fast)), (group, group));
        }
    }
}
