//! Codes of which many are alike, in a byte for each that has come lately.
//!
//! Most vertices have few shortest paths and pass few on, so most of what they pass back is a simple fraction. And lanes
//! whose paths have met at a hub pass back the same. Both ends keep the last code with each of 256 hashes.
//!
//! The bytes are a bit for each code that says whether it is a repeat, the hashes of the repeats, and the other codes.

use std::hint::select_unpredictable;

use phantom_format::groups::{GROUP, Group};

const HASHES: usize = 1 << u8::BITS;

#[inline(always)]
fn hash(code: u32) -> u8 {
    (code.wrapping_mul(0x9e37_79b1) >> (u32::BITS - u8::BITS)) as u8
}

/// Appends the bytes of some codes, which it overwrites.
pub(super) fn put(codes: &mut [Group], out: &mut Vec<u8>) {
    let start = out.len();
    out.resize(start + codes.len() * (1 + GROUP), 0);
    let (flags, hashes) = out[start..].split_at_mut(codes.len());
    let mut last = [0; HASHES];
    let mut repeats = 0;
    for (group, flags) in flags.iter_mut().enumerate() {
        let mut bits = 0;
        for (bit, code) in codes[group].into_iter().enumerate() {
            let is_repeat = std::mem::replace(&mut last[usize::from(hash(code))], code) == code;
            hashes[repeats] = hash(code);
            codes.as_flattened_mut()[group * GROUP + bit - repeats] = code;
            repeats += usize::from(is_repeat);
            bits |= u8::from(is_repeat) << bit;
        }
        *flags = bits;
    }
    out.truncate(start + codes.len() + repeats);
    out.extend_from_slice(bytemuck::cast_slice(&codes.as_flattened()[..codes.len() * GROUP - repeats]));
}

/// The inverse of [`put`].
pub(super) fn read(bytes: &[u8], codes: &mut [Group]) -> Option<()> {
    let (flags, rest) = bytes.split_at_checked(codes.len())?;
    let (hashes, others) =
        rest.split_at_checked(flags.iter().map(|bits| bits.count_ones() as usize).sum())?;
    let others = others.as_chunks().0.get(..codes.len() * GROUP - hashes.len())?;
    // A repeat is written to the spare place, so that no place depends on what has been read from the table.
    let mut last = [0; HASHES + 1];
    let mut repeats = 0;
    for (group, (codes, bits)) in codes.iter_mut().zip(flags).enumerate() {
        for (bit, code) in codes.iter_mut().enumerate() {
            let is_repeat = bits >> bit & 1 == 1;
            let repeated = last[usize::from(*hashes.get(repeats).unwrap_or(&0))];
            let other = u32::from_ne_bytes(*others.get(group * GROUP + bit - repeats).unwrap_or(&[0; _]));
            last[select_unpredictable(is_repeat, HASHES, hash(other).into())] = other;
            *code = select_unpredictable(is_repeat, repeated, other);
            repeats += usize::from(is_repeat);
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use proptest::array::uniform8;
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        #[cfg_attr(miri, ignore)]
        fn codes_read_back_however_many_repeat_and_are_refused_if_cut_short(
            codes in vec(uniform8(prop_oneof![0..4u32, 0..600u32, any::<u32>()]), 1..200),
        ) {
            let mut bytes = Vec::new();
            put(&mut codes.clone(), &mut bytes);
            let mut got = vec![Group::default(); codes.len()];
            prop_assert_eq!(read(&bytes, &mut got), Some(()));
            prop_assert_eq!(&got, &codes);
            prop_assert_eq!(read(&bytes[..bytes.len() - 1], &mut got), None);
        }
    }
}
