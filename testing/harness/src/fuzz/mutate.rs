//! Small changes to an input, of the kinds that tend to upset a decoder.

use rand::Rng;
use rand::rngs::SmallRng;

const LONGEST_INPUT: usize = 1 << 14;

/// Numbers at the limits of their types: little-endian, as varints, and as text.
const EXTREMES: &[&[u8]] = &[
    &[0],
    &[0x7f],
    &[0x80],
    &[0xff],
    &[0; 8],
    &[0xff; 4],
    &[0xff; 8],
    &i64::MAX.to_le_bytes(),
    &[0xff, 0xff, 0xff, 0xff, 0x0f],
    &[0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0x01],
    b"-9223372036854775808",
    b"18446744073709551616",
    b"1e999",
    "é😀".as_bytes(),
];

pub fn once(input: &mut Vec<u8>, donor: &[u8], random: &mut SmallRng) {
    let start = random.random_range(0..=input.len());
    let short = random.random_range(0..=(input.len() - start).min(16));
    let from = random.random_range(0..=donor.len());
    let extreme = EXTREMES[random.random_range(0..EXTREMES.len())];
    let old = input.get(start).copied().unwrap_or(0);
    let (removed, added) = match random.random_range(0..10) {
        0 => (1, vec![old ^ 1 << random.random_range(0..8)]),
        1 => (1, vec![old.wrapping_add_signed(random.random_range(-4..=4))]),
        2 => (1, vec![random.random()]),
        3 => (extreme.len(), extreme.to_vec()),
        4 => (short.min(2), extreme.to_vec()),
        5 => (short, Vec::new()),
        6 => (0, input[start..start + short].repeat(1 << random.random_range(0..11))),
        7 => (short, donor[from..].iter().copied().take(random.random_range(1..32)).collect()),
        8 => (input.len(), donor[from..].to_vec()),
        _ => (input.len(), Vec::new()),
    };
    input.splice(start..input.len().min(start + removed), added);
    input.truncate(LONGEST_INPUT);
}
