//! The bytes of a batch's 32-bit codes. Nothing here rounds.

use std::array::from_fn;

use phantom_format::groups::{self, GROUP, Group, WINDOW};

use crate::shard::take;

/// Writes each group of codes after its width. The last may be short.
pub(super) fn pack(codes: &[u32], out: &mut Vec<u8>) {
    let (whole, rest) = codes.as_chunks();
    let last = (!rest.is_empty()).then(|| from_fn(|i| *rest.get(i).unwrap_or(&0)));
    for group in whole.iter().chain(&last) {
        let width = groups::width(group);
        let start = out.len() + 1;
        out.extend([width as u8; 1 + WINDOW]);
        groups::pack(group, width, out.last_chunk_mut().expect("the window was just added"));
        out.truncate(start + width);
    }
}

/// The inverse of [`pack`].
pub(super) fn unpack(bytes: &mut &[u8], codes: &mut [Group]) -> Option<()> {
    for group in codes {
        let width = usize::from(*bytes.split_off_first()?);
        let window = bytes.first_chunk().copied().unwrap_or_else(|| from_fn(|i| *bytes.get(i).unwrap_or(&0)));
        *bytes = bytes.get(width..).filter(|_| width <= WINDOW)?;
        *group = groups::unpack(&window, width);
    }
    Some(())
}

/// Packs codes of which many have a small number for a name. `names_of` gives those, and zero for any other code.
///
/// It writes a bit for each code that says whether it is named, the names, the least code, and how far above that the
/// others are. The list is left as scratch.
#[inline(always)]
pub(super) fn pack_named(codes: &mut Vec<u32>, names_of: impl Fn(Group) -> Group, out: &mut Vec<u8>) {
    let len = codes.len();
    let least = codes.iter().copied().min().unwrap_or(0);
    codes.resize(2 * len.next_multiple_of(GROUP), least);
    let (codes, names) = codes.split_at_mut(len.next_multiple_of(GROUP));
    let mut named = 0;
    let mut others = 0;
    for first in (0..len).step_by(GROUP) {
        let present = u8::MAX >> (first + GROUP).saturating_sub(len);
        let group = codes.as_chunks().0[first / GROUP];
        let its_names = names_of(group);
        let flags = groups::nonzero(its_names) & present;
        out.push(flags);
        names[named..named + GROUP].copy_from_slice(&groups::keep(its_names, flags));
        codes[others..others + GROUP].copy_from_slice(&groups::keep(group.map(|code| code - least), !flags));
        named += flags.count_ones() as usize;
        others += (present & !flags).count_ones() as usize;
    }
    pack(&names[..named], out);
    out.extend(least.to_ne_bytes());
    pack(&codes[..others], out);
}

/// The inverse of [`pack_named`]. It leaves so many codes at the start of the list, with a group to spare.
#[inline(always)]
pub(super) fn unpack_named(
    mut bytes: &[u8],
    len: usize,
    codes_of: impl Fn(Group) -> Group,
    codes: &mut Vec<u32>,
) -> Option<()> {
    let flags = bytes.split_off(..len.div_ceil(GROUP))?;
    let named = flags.iter().map(|flags| flags.count_ones() as usize).sum::<usize>();
    codes.resize((2 * flags.len() + 3) * GROUP, 0);
    let (codes, rest) = codes.as_chunks_mut().0.split_at_mut(flags.len());
    let (names, others) = rest.split_at_mut(named.div_ceil(GROUP) + 1);
    unpack(&mut bytes, &mut names[..named.div_ceil(GROUP)])?;
    let least = take::<u32>(&mut bytes)?;
    unpack(&mut bytes, &mut others[..len.checked_sub(named)?.div_ceil(GROUP)])?;
    let mut names = names.as_flattened();
    let mut others = others.as_flattened();
    for (group, &flags) in codes.iter_mut().zip(flags) {
        let its_names = groups::spread(*names.first_chunk()?, flags);
        let its_others = groups::spread(*others.first_chunk()?, !flags);
        let of_names = codes_of(its_names);
        *group = from_fn(|i| if its_names[i] == 0 { its_others[i].wrapping_add(least) } else { of_names[i] });
        names = &names[flags.count_ones() as usize..];
        others = &others[flags.count_zeros() as usize..];
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        #[cfg_attr(miri, ignore)]
        fn codes_read_back_however_many_have_names_and_are_refused_if_cut_short(
            codes in vec(any::<u32>(), 1..100),
            first_named in prop_oneof![Just(0), any::<u32>(), Just(u32::MAX)],
        ) {
            let mut bytes = Vec::new();
            let names_of = |codes: Group| codes.map(|code| if code >= first_named { !code } else { 0 });
            pack_named(&mut codes.clone(), names_of, &mut bytes);
            let mut got = Vec::new();
            let codes_of = |names: Group| names.map(|name| !name);
            prop_assert_eq!(unpack_named(&bytes, codes.len(), codes_of, &mut got), Some(()));
            prop_assert_eq!(&got[..codes.len()], &codes);
            prop_assert_eq!(unpack_named(&bytes[..bytes.len() - 1], codes.len(), codes_of, &mut got), None);
        }
    }
}
