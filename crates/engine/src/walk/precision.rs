//! How coarsely each lane's message slots may round in each step.
//!
//! A result x must be within 1e-6 × max(x, 1/n), among n vertices. Masters and the output round to the nearest, which
//! takes some of that and leaves S × max(x, 1/n) for the slots. Those round a small value up or down at random, on a
//! [grid](super::grid), so that it is right on average. Their errors then mostly cancel, on any graph:
//!
//! - Let a unit in a slot add w to x. No w is above the step's *influence* times the number of masters that read the
//!   slot. Nothing is negative, so the values y of one step's slots have Σ y·w ≤ x.
//! - A grid's gap at y is at most √(κ·y / readers). So the step's Σ (gap·w / 2)² is at most κ·influence·x / 4, and each
//!   step's κ is chosen so that all add up to V·x / n, which is at most V × max(x, 1/n)².
//! - Values too large for any gap are rounded to the nearest, by at most A ≥ steps × 2^-26 of x in all. What goes
//!   through those does not go through the others.
//! - By the inequality of Azuma and Hoeffding, with V = 2·A·(S − A) / L, both together exceed S with a chance of at most
//!   2·e^−L. L is chosen so that this is below [`RISK`] for all n vertices together.

use super::grid::Grid;
use super::{MOST_LANES, Walk};

/// A bound on the chance that any vertex of a result misses the tolerance, on the worst graph.
const RISK: f64 = 1e-9;

/// The tolerance, less a margin for products of errors and for sums in `f64`.
const TOLERANCE: f64 = 0.995e-6;

/// The most by which a narrow number is rounded to the nearest, relatively.
const UNIT: f64 = 1.0 / (1 << 26) as f64;

/// A result that a program will take from a lane: a vertex's amounts after some steps, weighted and added up.
pub struct Reading<F> {
    lane: usize,
    steps: u64,
    influence: F,
}

impl Walk {
    /// A result that is taken from a lane, and is complete after so many steps. One that is [endless](Self::ENDLESS)
    /// keeps the full precision of `f64`.
    ///
    /// `influence` is given the number of a step, from 1. It says the most that a unit which one vertex receives then adds to
    /// the result, and must give the same bits on every node.
    pub fn reading<F: Fn(u64) -> f64>(lane: usize, steps: u64, influence: F) -> Reading<F> {
        Reading { lane, steps, influence }
    }
}

/// For each word of a row, how many of its lowest bits do not travel.
pub(super) type DroppedBits = [u32; MOST_LANES];

/// The grid of each lane in one step.
#[derive(Clone, Copy)]
pub(super) struct Precision {
    /// The number of the step, which chooses its random numbers.
    pub step: u64,
    pub grids: [Grid; MOST_LANES],
}

impl Precision {
    /// The coarsest that all readings allow, given the number of vertices in each lane.
    pub fn of(step: u64, readings: &[Reading<impl Fn(u64) -> f64>], vertices: &[u64; MOST_LANES]) -> Self {
        let mut grids = [Grid::COARSEST; MOST_LANES];
        for reading in readings {
            grids[reading.lane] = grids[reading.lane].min(reading.grid(step, vertices[reading.lane]));
        }
        Self { step, grids }
    }
}

impl<F: Fn(u64) -> f64> Reading<F> {
    /// A bit for each lane that any of these reads.
    pub(super) fn lanes(readings: &[Self]) -> u16 {
        readings.iter().fold(0, |lanes, reading| lanes | 1 << reading.lane)
    }

    /// What lanes of `f64` may cut from their lower words, so that all steps together take less than 2^-23 of any result.
    pub(super) fn dropped_bits(readings: &[Self]) -> DroppedBits {
        std::array::from_fn(|word| {
            let steps =
                readings.iter().filter(|reading| 2 * reading.lane == word).map(|reading| reading.steps);
            steps.max().map_or(0, |steps| (52 - 23u32).saturating_sub(steps.max(1).ilog2() + 1))
        })
    }

    /// Each step takes at most an equal part of what the earlier ones have left.
    fn grid(&self, step: u64, vertices: u64) -> Grid {
        let mut left = 4.0 * variance(self.steps, vertices) / vertices.max(1) as f64;
        let mut grid = Grid::COARSEST;
        for earlier in 1..=step {
            let influence = (self.influence)(earlier);
            grid = Grid::within(left / (self.steps - earlier + 1) as f64 / influence);
            left -= grid.coarseness() * influence;
        }
        grid
    }
}

/// V. Every node must find the same, so it calls nothing that a mathematical library may round in its own way.
fn variance(steps: u64, vertices: u64) -> f64 {
    // Masters round in every step and at the start, and the output's `f32` is four times as coarse.
    let for_slots = TOLERANCE - (steps + 1 + 4) as f64 * UNIT;
    let nearest = (steps as f64 * UNIT).max(for_slots / 2.0);
    let odds = (2.0 * vertices.max(1) as f64 / RISK) as u128;
    2.0 * nearest * (for_slots - nearest) / (f64::from(odds.ilog2() + 1) * std::f64::consts::LN_2)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::code::MOST_NARROW_STEPS;
    use super::*;

    proptest! {
        #[test]
        fn the_steps_together_keep_to_the_risk(
            steps in 1..=MOST_NARROW_STEPS,
            vertices in 1..1u64 << 36,
            damping in 0.0..1.0f64,
        ) {
            let influence = |step| damping.powi((steps - step + 1) as i32);
            let reading = Reading { lane: 0, steps, influence };
            let of_step = |step| reading.grid(step, vertices).coarseness() * influence(step) / 4.0;
            let variance = (1..=steps).map(of_step).sum::<f64>() * vertices as f64;
            // Any part of a result may have gone through slots that round to the nearest.
            for nearest in (0..20).map(|part| f64::from(part) / 20.0) {
                let left = 1e-6 - (steps as f64 * (1.0 + nearest) + 5.0) * UNIT;
                let chance = 2.0 * (-left * left / (2.0 * variance * (1.0 - nearest))).exp();
                prop_assert!(left > 0.0 && chance * vertices as f64 <= RISK);
            }
        }
    }
}
