//! The memory of a walk.

use super::code::Format;
use super::degrees::Degrees;
use super::kernel::WORTH_COPYING;
use super::trend::Changes;
use super::{NARROWING, Walk};
use crate::footprint::{Cost, Needs};
use crate::graph::Graph;

/// What is reserved for plain copies of the rows. It holds all of a subgraph that has a third of the vertices.
pub(super) const PLAIN: Cost = Cost { edge_bits: 4, vertex_bits: 16, ..Cost::NOTHING };

impl Walk {
    /// The memory of a walk of so many lanes and steps.
    pub fn needs(lanes: usize, steps: u64) -> Needs {
        let width = lanes.next_power_of_two() as u64;
        let row_bits = 32 * width * Format::for_steps(steps).words() as u64;
        let is_narrow = Format::for_steps(steps) == Format::Narrow;
        let state = Cost {
            // Two rows, the degrees, three sets of lanes, and while it is made two sets for each lane.
            vertex_bits: 2 * row_bits + 8 * width + 3 * 16 + 1 + 2 * width,
            unsaved_bits: row_bits + 10 * width + 3 * 16,
            // The lanes of both sides.
            slot_bits: 2 * 16,
            trend_bits: Changes::bits(width) * u64::from(is_narrow),
            remembered_bits: row_bits,
            inbox_bits: 64 * width,
            edge_bits: Degrees::hub_bits(width),
            node_bytes: row_bits / 8,
            ..Cost::NOTHING
        };
        let copies_rows = steps >= WORTH_COPYING;
        let all_plain = Cost { edge_bits: if width < 8 { 32 } else { 16 }, vertex_bits: 32, ..Cost::NOTHING };
        Needs {
            state: if copies_rows { state + PLAIN } else { state },
            optional: if copies_rows { all_plain } else { Cost::NOTHING },
            // Lanes are set aside while the walk is narrowed.
            scratch_bytes: row_bits as usize / 8 / NARROWING,
            ..Needs::default()
        }
    }

    /// What a walk needs beyond that if its jobs have values on their edges. One with weights must be [endless](Self::ENDLESS).
    pub fn with_edge_values(needs: Needs, lanes: usize, are_weights: bool) -> Needs {
        // Its slots remember, whatever the pass's copies.
        let row_bits = needs.state.remembered_bits;
        let state = Cost { remembered_bits: 0, trend_bits: 0, inbox_bits: 0, ..needs.state }
            + Cost { proxy_bits: row_bits, slot_bits: row_bits + needs.state.trend_bits, ..Cost::NOTHING };
        let sum_bits = 64 * lanes.next_power_of_two() as u64;
        let sums = Cost { vertex_bits: sum_bits, unsaved_bits: sum_bits, slot_bits: 2 * 8, ..Cost::NOTHING };
        let plain = Cost { edge_bits: if are_weights { 72 + 8 * lanes as u64 } else { 16 }, ..Cost::NOTHING };
        Needs { state: state + sums * usize::from(are_weights), optional: needs.optional + plain, ..needs }
    }

    /// As [`needs`](Self::needs), if only so many of its places [have a lane](Self::of_some).
    pub fn needs_of_some(places: usize, lanes: usize, steps: u64) -> Needs {
        // It is narrowed by its places, and may then have all its lanes to set aside.
        let needs = Self::needs(lanes, steps);
        let scratch_bytes = Self::needs(places, steps).scratch_bytes.min(NARROWING * needs.scratch_bytes);
        Needs { scratch_bytes, ..needs }
    }
}

/// The bytes that this node has for a walk in place of rows of so many lanes, without any that are spare.
pub(super) fn room_of_rows(graph: &Graph, lanes: usize, steps: u64) -> u64 {
    let state = Walk::needs(lanes, steps).state;
    let copies = graph.engine.copies;
    state.on(&graph.engine.context.census(), copies).min(state.on(&graph.budget.census, copies))
}
