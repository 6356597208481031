//! A code for numbers of very unequal sizes, which vector instructions can write and read.
//!
//! The first *tier* has the lowest bits of every number, and a flag for each that has more. The next has the following bits
//! of only those, and so on (Brisaboa et al., "DACs: bringing direct access to variable-length codes", 2013).
//!
//! ```text
//! tier = width u8, numbers          the last
//!      | width u8 + 128, flags, lowest bits, tier of what is left of the flagged numbers, less one
//! ```

use phantom_format::groups::{self, GROUP, Group, WINDOW};

const BITS: usize = u32::BITS as usize;
const HAS_MORE: u8 = 128;

/// A bit for each place at which numbers are cut into tiers. Any cuts give the same numbers back, in more or fewer bytes.
#[derive(Clone, Copy, Default)]
pub(super) struct Cuts(u32);

impl Cuts {
    /// About the best cuts for numbers like these.
    pub fn suiting(numbers: &[u32]) -> Self {
        let mut wider = [0u32; BITS + 1];
        for number in numbers {
            wider[number.checked_ilog2().map_or(BITS, |bit| bit as usize)] += 1;
        }
        (1..BITS).rev().for_each(|bit| wider[bit - 1] += wider[bit]);
        let widest = wider[..BITS].iter().take_while(|&&count| count > 0).count();

        // For each place, the fewest bits that all above a cut there can take, and the cuts that achieve it.
        let mut above = [(0, 0); BITS];
        let cheapest = |above: &[(u32, u32); BITS], count: u32, start: usize, first_cut: usize| {
            let cut_at = |cut: usize| (count * (cut - start + 1) as u32 + above[cut].0, above[cut].1);
            let uncut = (count * (widest - start) as u32, 0);
            (first_cut..widest)
                .map(cut_at)
                .fold(uncut, |best, other| if other.0 < best.0 { other } else { best })
        };
        for cut in (0..widest).rev() {
            let (bits, cuts) = cheapest(&above, wider[cut], cut, cut + 1);
            // A tier also takes a byte for its width, and about one to fill up its last bytes.
            above[cut] = (bits + 2 * u8::BITS, cuts | 1 << cut);
        }
        Self(cheapest(&above, numbers.len() as u32, 0, 0).1)
    }
}

/// Appends the first `count` of some `numbers`, and overwrites those and a group more.
pub(super) fn write(numbers: &mut [u32], mut count: usize, Cuts(mut cuts): Cuts, out: &mut Vec<u8>) {
    while count > 0 {
        numbers[count..][..GROUP].fill(0);
        let group_count = count.div_ceil(GROUP);
        let union = numbers[..group_count * GROUP].iter().fold(0, |union, number| union | number);
        let widest = BITS - union.leading_zeros() as usize;
        let cut = cuts.trailing_zeros() as usize;
        let has_more = cut + 1 < widest && count > GROUP / 2;
        let width = if has_more { cut } else { widest };
        out.push(width as u8 | if has_more { HAS_MORE } else { 0 });

        let start = out.len();
        let flag_bytes = if has_more { group_count } else { 0 };
        out.resize(start + flag_bytes + (count / GROUP) * width + WINDOW, 0);
        let (flags, packed) = out[start..].split_at_mut(flag_bytes);
        pack(numbers, count, width, packed);
        let left = keep_rests(numbers, width, flags);
        out.truncate(start + flag_bytes + (count * width).div_ceil(8));
        cuts = cuts.unbounded_shr(width as u32) & !1;
        count = left;
    }
}

/// Writes the lowest bits of so many numbers, which are followed by zeros up to a whole group. There is room for a window more.
///
/// Each place of a group fills words of its own, so that all eight are shifted alike. The bits that are left over then make one group,
/// and so do the numbers that are left over.
#[inline(always)]
fn pack(numbers: &[u32], count: usize, width: usize, mut out: &mut [u8]) {
    let lowest = ((1u64 << width) - 1) as u32;
    let mut held = [0; GROUP];
    let mut bits = 0;
    for &group in numbers[..count].as_chunks::<GROUP>().0 {
        let group = each(group, |number| number & lowest);
        held = both(held, each(group, |number| number << bits));
        bits += width;
        if bits >= BITS {
            let words = out.split_off_mut(..WINDOW).expect("there is room for all words");
            words.copy_from_slice(bytemuck::cast_slice(&each(held, u32::to_le)));
            bits -= BITS;
            held = each(group, |number| number >> 1 >> ((width - bits - 1) % BITS));
        }
    }
    let rest = each(group_at(numbers, count / GROUP * GROUP), |number| number & lowest);
    groups::pack(&held, bits, out.first_chunk_mut().expect("there is room for a window"));
    groups::pack(&rest, width, out[bits..].first_chunk_mut().expect("there is room for a window"));
}

/// The inverse of [`pack`], given at least the bytes that it wrote.
#[inline(always)]
fn unpack(bytes: &[u8], count: usize, width: usize, numbers: &mut [u32]) {
    let lowest = ((1u64 << width) - 1) as u32;
    let whole = count / GROUP;
    let (words, left_over) = bytes.split_at(whole * width / BITS * WINDOW);
    let left_bits = whole * width % BITS;
    let last = groups::unpack(&window(left_over), left_bits);
    let mut words = words.as_chunks::<WINDOW>().0.iter();
    let mut next = || words.next().map_or(last, |&words| each(bytemuck::cast(words), u32::from_le));
    let mut held = next();
    let mut used = 0;
    let (groups, rest) = numbers.as_chunks_mut::<GROUP>().0.split_at_mut(whole);
    for group in groups {
        let mut numbers = each(held, |word| word >> (used % BITS));
        used += width;
        if used >= BITS {
            held = next();
            used -= BITS;
            numbers = both(numbers, each(held, |word| word << 1 << ((width - used - 1) % BITS)));
        }
        *group = each(numbers, |number| number & lowest);
    }
    rest[0] = groups::unpack(&window(&left_over[left_bits..]), width);
}

/// Sets a flag for each number that has more than so many bits, as far as there are `flags`, and moves what is left of those to the
/// front. Says how many they are.
#[inline(always)]
fn keep_rests(numbers: &mut [u32], width: usize, flags: &mut [u8]) -> usize {
    let mut left = 0;
    for (position, flags) in flags.iter_mut().enumerate() {
        let rest = each(group_at(numbers, position * GROUP), |number| number >> width);
        *flags = groups::nonzero(rest);
        numbers[left..][..GROUP]
            .copy_from_slice(&groups::keep(each(rest, |rest| rest.wrapping_sub(1)), *flags));
        left += flags.count_ones() as usize;
    }
    left
}

/// Reads `count` numbers to `numbers[start..]`, and uses what follows them as scratch. It fails if the bytes are malformed.
pub(super) fn read(bytes: &mut &[u8], count: usize, numbers: &mut Vec<u32>, start: usize) -> Option<()> {
    read_tier(bytes, count, numbers, start, 0)
}

fn read_tier(
    bytes: &mut &[u8],
    count: usize,
    numbers: &mut Vec<u32>,
    start: usize,
    tier: usize,
) -> Option<()> {
    let group_count = count.div_ceil(GROUP);
    let end = start + group_count * GROUP;
    if numbers.len() < end + GROUP {
        numbers.resize(end + GROUP, 0);
    }
    if count == 0 {
        return Some(());
    }
    let header = *bytes.split_off_first()?;
    let has_more = header & HAS_MORE != 0;
    let width = usize::from(header & !HAS_MORE);
    if width + usize::from(has_more) > BITS || tier > BITS {
        return None;
    }
    let flags = bytes.split_off(..if has_more { group_count } else { 0 })?;
    let packed = *bytes;
    bytes.split_off(..(count * width).div_ceil(8))?;
    unpack(packed, count, width, &mut numbers[start..end + GROUP]);
    if has_more {
        let flagged = flags.iter().map(|flags| flags.count_ones() as usize).sum();
        read_tier(bytes, flagged, numbers, end, tier + 1)?;
        let (lowest, rests) = numbers[start..].split_at_mut(end - start);
        let mut taken = 0;
        for (group, &flags) in lowest.as_chunks_mut::<GROUP>().0.iter_mut().zip(flags) {
            let rest =
                groups::spread(each(group_at(rests, taken), |rest| rest.wrapping_add(1) << width), flags);
            *group = both(*group, rest);
            taken += flags.count_ones() as usize;
        }
    }
    Some(())
}

#[inline(always)]
fn group_at(numbers: &[u32], start: usize) -> Group {
    *numbers[start..].first_chunk().expect("there is room for a group more")
}

/// As `map`, which the compiler does not always inline.
#[inline(always)]
fn each(mut group: Group, change: impl Fn(u32) -> u32) -> Group {
    for number in &mut group {
        *number = change(*number);
    }
    group
}

#[inline(always)]
fn both(mut group: Group, other: Group) -> Group {
    for (number, other) in group.iter_mut().zip(other) {
        *number |= other;
    }
    group
}

/// The first bytes, and zeros for any that are missing.
#[inline(always)]
fn window(bytes: &[u8]) -> [u8; WINDOW] {
    bytes.first_chunk().copied().unwrap_or_else(|| padded(bytes))
}

#[cold]
fn padded(bytes: &[u8]) -> [u8; WINDOW] {
    std::array::from_fn(|i| bytes.get(i).copied().unwrap_or(0))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Gives the bytes that the numbers take.
    fn round_trip(numbers: &[u32], cuts: Cuts) -> usize {
        let mut bytes = Vec::new();
        write(&mut [numbers, &[7; GROUP]].concat(), numbers.len(), cuts, &mut bytes);
        let mut unread = &bytes[..];
        let mut got = vec![9];
        read(&mut unread, numbers.len(), &mut got, 1).unwrap();
        assert_eq!((&got[..=numbers.len()], unread), (&[&[9], numbers].concat()[..], &[][..]));
        bytes.len()
    }

    #[test]
    fn a_few_large_numbers_do_not_widen_the_others() {
        let numbers = Vec::from_iter((0..256).map(|i| if i % 16 == 0 { u32::MAX } else { 5 }));
        assert_eq!(round_trip(&numbers, Cuts::suiting(&numbers)), 2 + (256 * (3 + 1) + 16 * 29) / 8);
    }

    proptest! {
        #[test]
        fn numbers_read_back_however_they_are_cut(numbers: Vec<(u32, u8)>, cuts: u32) {
            let shortened = |&(number, shift): &(u32, u8)| number.unbounded_shr(u32::from(shift) % 40);
            let numbers = Vec::from_iter(numbers.iter().map(shortened));
            for cuts in [Cuts(cuts), Cuts(u32::MAX), Cuts(0), Cuts::suiting(&numbers)] {
                round_trip(&numbers, cuts);
            }
        }

        #[test]
        fn any_bytes_are_refused_or_give_enough_numbers(bytes: Vec<u8>, count in 0..40usize) {
            let mut got = Vec::new();
            prop_assert!(read(&mut &bytes[..], count, &mut got, 0).is_none() || got.len() >= count);
        }
    }
}
