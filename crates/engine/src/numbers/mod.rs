//! Formats for real numbers that are not negative.
//!
//! Ranks and path counts are most of a night's bytes, and answers must be within 1e-6 of the exact ones. As the numbers
//! are never negative, nothing cancels and relative errors only add up. A superstep rounds a value at most twice, once
//! at its master and once at a merging mirror. A kernel may use [`Narrow`] for up to [`MOST_ROUNDINGS`].
#![allow(dead_code)]

mod formats;

/// How many times a value may be stored as [`Narrow`], on its way to an `f32`, and stay within 1e-6 of itself:
/// 62 × 2^-26 + 2^-24 is 9.84e-7.
pub(crate) const MOST_ROUNDINGS: u32 = 62;
