//! The memory that the rounds are given, and how a round stays within it.
//!
//! A lane takes a number and at most one member of a level for each master, and a job takes a sum. Room is reserved for the
//! sums of a few jobs. A round of more has fewer lanes, whose levels' room those jobs take.

use super::ShortestPaths;
use super::arrays::{Lanes, MOST_SOURCES, Member};
use super::formats::Aside;
use super::visits::TAIL_BYTES;
use crate::footprint::{Cost, Needs};
use crate::graph::OutputValue;

const NUMBER: usize = size_of::<f64>();
const MEMBER: usize = size_of::<Member>();

/// What a checkpoint takes for each master and lane, on average over its plain and its compressed copies. The senders'
/// numbers take more, but if they are most of all, then the levels have left their room unused.
const SAVED_LANE: usize = size_of::<Aside>();

impl ShortestPaths {
    /// The memory that it takes at a width and a [breadth](crate::Narrowing::breadth), for so many jobs that have at most so
    /// many sources together.
    pub fn needs(jobs: usize, sources: usize, width: usize, breadth: usize) -> Needs {
        let lanes = lanes_for(sources, width.min(breadth));
        // A round that was saved with more lanes keeps the sums of all its jobs.
        let jobs =
            jobs.min(lanes_for(sources, width)).min(room_for_sums_and_levels(width) / (NUMBER + MEMBER));
        let sums_and_levels = (jobs * NUMBER + lanes * MEMBER).min(room_for_sums_and_levels(width));
        let held = lanes * NUMBER + sums_and_levels + size_of::<Aside>() + 3 * size_of::<Lanes>();
        let saved = lanes * SAVED_LANE + (sums_and_levels - lanes * MEMBER) + size_of::<Lanes>();
        let state = Cost {
            slot_bits: 8 * MEMBER as u64,
            unsaved_bits: 8 * (held - saved) as u64,
            ..Cost::bytes(held)
        };
        Needs {
            state: state + Cost::bits(1),
            // The thin tails of all lanes can then be searched together, or a third of those that reach everything.
            optional: Cost::bytes(lanes / 3 * TAIL_BYTES),
            // Searches that have long tails have few levels, and all others share theirs. So a tail is not given all its
            // room again beside that for the most levels, and for a checkpoint of those.
            scratch_bytes: TAIL_BYTES.saturating_sub(lanes * MEMBER * 2 / 3),
            row_bytes: f64::VALUE_BYTES,
            ..Needs::default()
        }
    }
}

pub(super) fn lanes_for(sources: usize, width: usize) -> usize {
    sources.min(width).clamp(1, MOST_SOURCES).next_power_of_two()
}

/// Whether a pass of some width has room for a round of so many lanes, while so many jobs have sums.
pub(super) fn fits(lanes: usize, jobs: usize, width: usize) -> bool {
    jobs * NUMBER + lanes * MEMBER <= room_for_sums_and_levels(width)
}

/// In bytes for each master.
fn room_for_sums_and_levels(width: usize) -> usize {
    let lanes = lanes_for(width, width);
    lanes.min(3 + lanes / 8) * NUMBER + lanes * MEMBER
}
