//! What the programs of a pass need, and whether some of them fit beside a compact copy.
//!
//! A footprint has no part for a copy. That takes the place of the state that the vertices outside it would have had.

use phantom_format::pass::Copies;
use phantom_layout::Census;

use crate::confinement::Subgraph;
use crate::footprint::{Demand, Footprint};

/// One program of a pass, as far as planning goes.
pub(crate) struct Candidate<'a> {
    pub subgraph: &'a Subgraph,
    pub demand: Demand<'a>,
    /// About how many times it visits every edge of its graph, if it runs alone.
    pub sweeps: f64,
}

/// The memory that a pass has for each of its stages in turn.
pub(crate) struct StageMemory<'a> {
    pub candidates: &'a [Candidate<'a>],
    pub copies: Copies,
    /// The most tasks that run at once.
    pub width: usize,
    /// The bytes that were promised, less those that the pass holds throughout.
    pub room: u64,
}

impl StageMemory<'_> {
    /// Whether there is room for a copy with this census and a stage on it, beside the outputs of earlier stages.
    pub fn fits(&self, members: &[usize], copy: &Census, output_bytes: u64) -> bool {
        let demands: Vec<Demand> = members.iter().map(|&member| self.candidates[member].demand).collect();
        let footprint = Footprint::of(&demands, copy, self.copies, self.width);
        // Each subgraph, and perhaps a set of sources, is held again in the copy's numbers.
        let subgraphs = copy.vertices * (2 * members.len() as u64 + 1) / 8;
        copy.bytes + subgraphs + footprint.total() - footprint.fixed <= self.room_beside(output_bytes)
    }

    /// Outputs are in every later checkpoint too.
    pub fn room_beside(&self, output_bytes: u64) -> u64 {
        self.room.saturating_sub(2 * output_bytes)
    }
}
