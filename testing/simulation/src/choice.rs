//! Seeded choices.

use rand::Rng;
use rand::rngs::SmallRng;

pub(crate) fn pick<T: Copy, const N: usize>(random: &mut SmallRng, choices: [T; N]) -> T {
    choices[random.random_range(0..N)]
}
