//! A small fuzzer that runs as ordinary tests, on stable Rust.
//!
//! Under `cargo test` it mutates valid examples, the same way every time. `scripts/fuzz` builds the same
//! tests with the compiler's edge counters; the fuzzer then keeps each input that reaches new code, and
//! runs for as many cases as `FUZZ_CASES` says, from the seed in `FUZZ_SEED`.

mod coverage;
mod mutate;

use std::panic::{AssertUnwindSafe, catch_unwind};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use coverage::Coverage;

const DEFAULT_CASES: u64 = 20_000;

/// Gives `target` mutations of `examples`, and fails with the input if it panics. The target returns
/// whether it accepted its input; it must accept every example, or the fuzzing would only scratch it.
pub fn fuzz(examples: impl IntoIterator<Item = impl AsRef<[u8]>>, mut target: impl FnMut(&[u8]) -> bool) {
    let setting = |name| Some(std::env::var(name).ok()?.parse().expect("a number"));
    let cases = setting("FUZZ_CASES").unwrap_or(DEFAULT_CASES);
    let mut random = SmallRng::seed_from_u64(setting("FUZZ_SEED").unwrap_or(0));
    let mut corpus: Vec<_> = examples.into_iter().map(|example| example.as_ref().to_vec()).collect();
    corpus.iter().for_each(|example| assert!(target(example), "refused \"{}\"", example.escape_ascii()));

    let mut coverage = Coverage::default();
    let mut accepted = 0;
    for case in 0..cases {
        let mut input = corpus[random.random_range(0..corpus.len())].clone();
        for _ in 0..1 << random.random_range(0..3) {
            let donor = &corpus[random.random_range(0..corpus.len())];
            mutate::once(&mut input, donor, &mut random);
        }
        let outcome = catch_unwind(AssertUnwindSafe(|| target(&input)));
        accepted +=
            u64::from(outcome.unwrap_or_else(|_| panic!("case {case}: \"{}\"", input.escape_ascii())));
        if coverage.has_grown() {
            corpus.push(input);
        }
    }
    println!("{cases} cases, {accepted} accepted, {} edges, {} inputs kept", coverage.edges(), corpus.len());
}
