//! Sorts words by their highest bits that differ, and then mends the few that those leave out of order.
//!
//! While the words fit a core's caches, that takes a third of the time of comparing them.

/// Fewer words than this do not repay their counters.
const FEWEST: usize = 256;
/// The counters of a digit, and one line of the output for each, stay in the caches.
const WIDEST_DIGIT: u32 = 11;

/// Sorts `words`. `spare` is room that the next call can use again.
pub fn sort_words(words: &mut [u64], spare: &mut Vec<u64>) {
    if words.len() < FEWEST || words.len() > u32::MAX as usize {
        return words.sort_unstable();
    }
    let differing = words.iter().fold(0, |bits, word| bits | (word ^ words[0]));
    let digit_bits = (words.len().ilog2() / 2 + 4).min(WIDEST_DIGIT);
    let low_bits = (u64::BITS - differing.leading_zeros()).saturating_sub(2 * digit_bits);
    let digit = |word: u64, number: u32| {
        (word >> (low_bits + number * digit_bits)) as usize
            & ((1 << digit_bits) - 1)
            & ((1 << WIDEST_DIGIT) - 1)
    };

    let mut cursors = [[0u32; 1 << WIDEST_DIGIT]; 2];
    for &word in words.iter() {
        cursors[0][digit(word, 0)] += 1;
        cursors[1][digit(word, 1)] += 1;
    }
    let mut distribute = |from: &[u64], to: &mut [u64], number: u32| {
        let cursors = &mut cursors[number as usize];
        let mut start = 0;
        for cursor in &mut cursors[..1 << digit_bits] {
            start += std::mem::replace(cursor, start);
        }
        for &word in from {
            let cursor = &mut cursors[digit(word, number)];
            to[*cursor as usize] = word;
            *cursor += 1;
        }
    };
    if spare.len() < words.len() {
        *spare = Vec::new();
        spare.resize(words.len(), 0);
    }
    distribute(words, spare, 0);
    distribute(&spare[..words.len()], words, 1);
    sort_ties(words, low_bits, spare);
}

/// Finishes sorting words that are in order but for so many `low_bits`.
fn sort_ties(mut words: &mut [u64], low_bits: u32, spare: &mut Vec<u64>) {
    while let Some(fall) = words.windows(2).position(|pair| pair[0] > pair[1]) {
        let high = words[fall] >> low_bits;
        let is_tied = |word: &&u64| **word >> low_bits == high;
        let start = fall - words[..fall].iter().rev().take_while(is_tied).count();
        let end = fall + words[fall..].iter().take_while(is_tied).count();
        sort_words(&mut words[start..end], spare);
        words = &mut words[end..];
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn words_are_sorted_however_they_are_spread() {
        let spreads: [fn(u64) -> u64; 5] =
            [|x| x, |x| x >> (x % 64), |x| x % 3, |_| 7, |x| x & 0x8000_0100_0000_ffff];
        for spread in spreads {
            for count in [0, 1, 255, 256, 1000, 70_000] {
                let random = (0..count).map(|i: u64| i.wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(29));
                let mut words = Vec::from_iter(random.map(spread));
                let mut expected = words.clone();
                expected.sort_unstable();
                sort_words(&mut words, &mut Vec::new());
                assert!(words == expected, "{count} words");
            }
        }
    }
}
