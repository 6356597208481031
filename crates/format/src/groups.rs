//! Eight numbers in as many bits each as the largest needs, and the running sums that undo a delta encoding.
//!
//! A group of `width` bits is `width` bytes long, lowest bits first. Both operations take a few vector instructions.
//! Stored blocks of edges and a layout's adjacency lists are made of such groups.

#[cfg(not(target_feature = "avx2"))]
pub use self::plain::{keep, nonzero, running_sums, skip, spread, transpose, unpack};
#[cfg(target_feature = "avx2")]
pub use self::vector::{keep, nonzero, running_sums, skip, spread, transpose, unpack};

/// The numbers in a group.
pub const GROUP: usize = 8;

/// The bytes of the widest group. This many are read or written for any group.
pub const WINDOW: usize = 32;

/// A group, unpacked.
pub type Group = [u32; GROUP];

/// The bits that the largest of a group needs.
#[inline]
pub fn width(group: &Group) -> usize {
    (u32::BITS - group.iter().fold(0, |union, number| union | number).leading_zeros()) as usize
}

/// Keeps the first `count` numbers, and makes the others zero.
#[inline(always)]
pub fn take(numbers: Group, count: usize) -> Group {
    // A window into a table is one load, where comparing each place with the count is compiled to twenty instructions.
    static MASKS: [Group; 2] = [[u32::MAX; GROUP], [0; GROUP]];
    let masks = &MASKS.as_flattened()[GROUP - count.min(GROUP)..][..GROUP];
    std::array::from_fn(|i| numbers[i] & masks[i])
}

/// Writes a group to the first `width` bytes of a window, and may overwrite the rest.
#[inline]
pub fn pack(group: &Group, width: usize, window: &mut [u8; WINDOW]) {
    // The remainders change nothing, but spare the checks for longer shifts.
    let pair = |i: usize| u64::from(group[i]) | u64::from(group[i + 1]) << (width % 64);
    let four = |i: usize| u128::from(pair(i)) | u128::from(pair(i + 2)) << (2 * width % 128);
    window[..16].copy_from_slice(&four(0).to_le_bytes());
    // With an odd width the halves share a byte.
    let shared_bits = width % 2 * 4;
    let shared = window[width / 2] & ((1 << shared_bits) - 1);
    window[width / 2..][..16].copy_from_slice(&(four(4) << shared_bits | u128::from(shared)).to_le_bytes());
}

/// For each set of bits, their places in ascending order.
static KEPT: [[u8; GROUP]; 256] = PLACES.0;

/// For each set of bits and each place, how many bits come before it, or -1 if its own is clear.
static SPREAD: [[i8; GROUP]; 256] = PLACES.1;

const PLACES: ([[u8; GROUP]; 256], [[i8; GROUP]; 256]) = {
    let mut kept = [[0; GROUP]; 256];
    let mut spread = [[-1; GROUP]; 256];
    let mut next = 0;
    while next < kept.len() * GROUP {
        let bits = next / GROUP;
        let place = next % GROUP;
        if bits >> place & 1 == 1 {
            let before = (bits & ((1 << place) - 1)).count_ones();
            kept[bits][before as usize] = place as u8;
            spread[bits][place] = before as i8;
        }
        next += 1;
    }
    (kept, spread)
};

#[cfg(any(test, not(target_feature = "avx2")))]
mod plain {
    use super::*;

    /// Reads the group at the start of a window.
    #[inline]
    pub fn unpack(window: &[u8; WINDOW], width: usize) -> Group {
        let word =
            |i: usize| window.as_chunks().0.get(i).map_or(0, |&bytes| u64::from(u32::from_le_bytes(bytes)));
        std::array::from_fn(|i| {
            let bit = i * width;
            (((word(bit / 32) | word(bit / 32 + 1) << 32) >> (bit % 32)) & ((1 << width) - 1)) as u32
        })
    }

    /// Drops the first `count` numbers, and fills up with zeros at the end.
    #[inline]
    pub fn skip(numbers: Group, count: usize) -> Group {
        std::array::from_fn(|i| numbers.get(i + count).copied().unwrap_or(0))
    }

    /// Moves the numbers whose bit is set to the front. What follows them means nothing.
    #[inline]
    pub fn keep(numbers: Group, kept: u8) -> Group {
        KEPT[usize::from(kept)].map(|place| numbers[usize::from(place)])
    }

    /// The inverse of [`keep`], with zeros where the bit is clear.
    #[inline]
    pub fn spread(numbers: Group, kept: u8) -> Group {
        SPREAD[usize::from(kept)].map(|place| numbers.get(place as usize).copied().unwrap_or(0))
    }

    /// Swaps the rows and the columns of a square.
    #[inline]
    pub fn transpose(rows: [Group; GROUP]) -> [Group; GROUP] {
        std::array::from_fn(|column| rows.map(|row| row[column]))
    }

    /// A bit for each number that is not zero.
    #[inline]
    pub fn nonzero(numbers: Group) -> u8 {
        numbers.iter().rfold(0, |bits, &number| bits << 1 | u8::from(number != 0))
    }

    /// Adds each number, wrapping, to the sum before it, or to zero if its bit in `restarts` is set. The sum before
    /// the first is the last of `earlier`.
    #[inline]
    pub fn running_sums(numbers: Group, restarts: u8, earlier: Group) -> Group {
        let mut sum = earlier[GROUP - 1];
        std::array::from_fn(|i| {
            sum = numbers[i].wrapping_add(if restarts >> i & 1 == 1 { 0 } else { sum });
            sum
        })
    }
}

#[cfg(target_feature = "avx2")]
mod vector {
    use std::arch::x86_64::*;

    use bytemuck::cast;

    use super::*;

    /// Each number lies in two neighbouring 32-bit words of the window. This says how to join them, for one width.
    #[derive(Clone, Copy)]
    #[repr(align(32))]
    struct Recipe {
        low_word: Group,
        low_shift: Group,
        high_word: Group,
        high_shift: Group,
        mask: Group,
    }

    static RECIPES: [Recipe; WINDOW + 1] = {
        let zeros = [0; GROUP];
        let blank =
            Recipe { low_word: zeros, low_shift: zeros, high_word: zeros, high_shift: zeros, mask: zeros };
        let mut recipes = [blank; WINDOW + 1];
        let mut next = 0;
        while next < recipes.len() * GROUP {
            let width = next / GROUP;
            let lane = next % GROUP;
            let bit = (lane * width) as u32;
            recipes[width].low_word[lane] = bit / 32;
            recipes[width].low_shift[lane] = bit % 32;
            recipes[width].high_word[lane] = bit / 32 + 1;
            recipes[width].high_shift[lane] = 32 - bit % 32;
            recipes[width].mask[lane] = ((1u64 << width) - 1) as u32;
            next += 1;
        }
        recipes
    };

    /// For each set of restarts and each lane, the last restart up to that lane. Where there is none it is -8, which
    /// a permutation takes for lane 0.
    static LAST_RESTARTS: [[i8; GROUP]; 256] = {
        let mut table = [[-8; GROUP]; 256];
        let mut next = 0;
        while next < table.len() * GROUP {
            let restarts = next / GROUP;
            let lane = next % GROUP;
            if let Some(last) = (restarts & ((2 << lane) - 1)).checked_ilog2() {
                table[restarts][lane] = last as i8;
            }
            next += 1;
        }
        table
    };

    /// Reads the group at the start of a window.
    #[inline(always)]
    pub fn unpack(window: &[u8; WINDOW], width: usize) -> Group {
        let recipe = &RECIPES[width];
        // SAFETY: this module is compiled only for processors with these instructions, and none touches memory.
        unsafe {
            let words = |chosen: Group| _mm256_permutevar8x32_epi32(cast(*window), cast(chosen));
            let low = _mm256_srlv_epi32(words(recipe.low_word), cast(recipe.low_shift));
            let high = _mm256_sllv_epi32(words(recipe.high_word), cast(recipe.high_shift));
            cast(_mm256_and_si256(_mm256_or_si256(low, high), cast(recipe.mask)))
        }
    }

    /// Drops the first `count` numbers, and fills up with zeros at the end.
    #[inline(always)]
    pub fn skip(numbers: Group, count: usize) -> Group {
        // SAFETY: as in `unpack`.
        unsafe {
            let lanes = _mm256_add_epi32(cast([0u32, 1, 2, 3, 4, 5, 6, 7]), _mm256_set1_epi32(count as i32));
            let exists = _mm256_cmpgt_epi32(_mm256_set1_epi32(GROUP as i32), lanes);
            cast(_mm256_and_si256(_mm256_permutevar8x32_epi32(cast(numbers), lanes), exists))
        }
    }

    /// Moves the numbers whose bit is set to the front. What follows them means nothing.
    #[inline(always)]
    pub fn keep(numbers: Group, kept: u8) -> Group {
        // SAFETY: as in `unpack`.
        unsafe {
            let places = _mm256_cvtepu8_epi32(_mm_cvtsi64_si128(cast(KEPT[usize::from(kept)])));
            cast(_mm256_permutevar8x32_epi32(cast(numbers), places))
        }
    }

    /// The inverse of [`keep`], with zeros where the bit is clear.
    #[inline(always)]
    pub fn spread(numbers: Group, kept: u8) -> Group {
        // SAFETY: as in `unpack`.
        unsafe {
            let places = _mm256_cvtepi8_epi32(_mm_cvtsi64_si128(cast(SPREAD[usize::from(kept)])));
            cast(_mm256_andnot_si256(
                _mm256_srai_epi32::<31>(places),
                _mm256_permutevar8x32_epi32(cast(numbers), places),
            ))
        }
    }

    /// Swaps the rows and the columns of a square.
    #[inline(always)]
    pub fn transpose(rows: [Group; GROUP]) -> [Group; GROUP] {
        // SAFETY: as in `unpack`.
        unsafe {
            let rows: [__m256i; GROUP] = cast(rows);
            // Closures are left out, because the compiler does not inline those of `map` here.
            let mut pairs = rows;
            for row in [0, 2, 4, 6] {
                pairs[row] = _mm256_unpacklo_epi32(rows[row], rows[row + 1]);
                pairs[row + 1] = _mm256_unpackhi_epi32(rows[row], rows[row + 1]);
            }
            let mut fours = rows;
            for (four, pair) in [(0, 0), (2, 1), (4, 4), (6, 5)] {
                fours[four] = _mm256_unpacklo_epi64(pairs[pair], pairs[pair + 2]);
                fours[four + 1] = _mm256_unpackhi_epi64(pairs[pair], pairs[pair + 2]);
            }
            let mut columns = rows;
            for column in 0..4 {
                columns[column] = _mm256_permute2x128_si256::<0x20>(fours[column], fours[column + 4]);
                columns[column + 4] = _mm256_permute2x128_si256::<0x31>(fours[column], fours[column + 4]);
            }
            cast(columns)
        }
    }

    /// A bit for each number that is not zero.
    #[inline(always)]
    pub fn nonzero(numbers: Group) -> u8 {
        // SAFETY: as in `unpack`.
        unsafe { !_mm256_movemask_ps(cast(_mm256_cmpeq_epi32(cast(numbers), _mm256_setzero_si256()))) as u8 }
    }

    /// Adds each number, wrapping, to the sum before it, or to zero if its bit in `restarts` is set. The sum before
    /// the first is the last of `earlier`.
    #[inline(always)]
    pub fn running_sums(numbers: Group, restarts: u8, earlier: Group) -> Group {
        // SAFETY: as in `unpack`.
        unsafe {
            let numbers: __m256i = cast(numbers);
            let sums = _mm256_add_epi32(numbers, _mm256_slli_epi64::<32>(numbers));
            let sums = _mm256_add_epi32(sums, _mm256_slli_si256::<8>(_mm256_shuffle_epi32::<0x55>(sums)));
            let halves = _mm256_shuffle_epi32::<0xff>(sums);
            let sums = _mm256_add_epi32(sums, _mm256_permute2x128_si256::<0x08>(halves, halves));

            let last_restart =
                _mm256_cvtepi8_epi32(_mm_cvtsi64_si128(cast(LAST_RESTARTS[usize::from(restarts)])));
            let before_restart = _mm256_permutevar8x32_epi32(_mm256_sub_epi32(sums, numbers), last_restart);
            let carried = _mm256_permutevar8x32_epi32(cast(earlier), _mm256_set1_epi32(7));
            let carried = _mm256_and_si256(carried, _mm256_srai_epi32::<31>(last_restart));
            cast(_mm256_add_epi32(_mm256_sub_epi32(sums, before_restart), carried))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn random_group(seed: u64, bits: u32) -> Group {
        let number =
            |i: usize| (seed * 8 + i as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).unbounded_shr(64 - bits);
        std::array::from_fn(|i| number(i) as u32)
    }

    #[test]
    fn a_group_of_any_width_is_read_back_whatever_follows_it() {
        for bits in 0..=32 {
            for group in (0..200).map(|seed| random_group(seed, bits)) {
                let width = width(&group);
                let mut window = [0xff; WINDOW];
                pack(&group, width, &mut window);
                window[width..].fill(0xff);
                assert_eq!(unpack(&window, width), group);
                assert_eq!(plain::unpack(&window, width), group);
            }
        }
    }

    #[test]
    fn the_vector_instructions_move_numbers_as_the_plain_code_does() {
        for kept in 0..=u8::MAX {
            let numbers = random_group(kept.into(), 32);
            let count = kept.count_ones() as usize;
            assert_eq!(keep(numbers, kept)[..count], plain::keep(numbers, kept)[..count]);
            assert_eq!(spread(numbers, kept), plain::spread(numbers, kept));
        }
        let square = std::array::from_fn(|row| random_group(row as u64, 32));
        assert_eq!(transpose(square), plain::transpose(square));
        assert_eq!(transpose(square)[2][5], square[5][2]);
    }

    #[test]
    fn running_sums_start_again_at_each_restart() {
        assert_eq!(
            running_sums([1, 2, 3, 4, 5, 6, 7, 8], 0b0100_1000, [9; 8]),
            [10, 12, 15, 4, 9, 15, 7, 15]
        );
        for restarts in 0..=u8::MAX {
            let numbers = random_group(restarts.into(), 32);
            let sparse = random_group(restarts.into(), 1);
            assert_eq!(nonzero(sparse), plain::nonzero(sparse));
            assert_eq!(
                skip(numbers, usize::from(restarts % 8)),
                plain::skip(numbers, usize::from(restarts % 8))
            );
            let earlier = random_group(1000, 32);
            assert_eq!(
                running_sums(numbers, restarts, earlier),
                plain::running_sums(numbers, restarts, earlier)
            );
        }
    }
}
