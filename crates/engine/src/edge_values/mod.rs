//! What a program can do with the values that its job has asked for on each edge: weights, or times.
//!
//! The values are on the nodes at both ends of an edge before the first superstep, and are read again when a pass resumes. So
//! they are in no message and no checkpoint. `map` applies them to messages, and `timeline` lists each vertex's rows by time, in one of the `slices`.

mod census;
mod map;
mod slices;
mod timeline;
mod within;

use std::sync::Arc;

use bytemuck::{Pod, Zeroable};
use phantom_format::columns::Kind;
use phantom_layout::{Address, Beside, EdgeValues};

pub use self::slices::{SLICED_ONE_IN, Slice};
pub use self::timeline::Timeline;
use crate::edge::EdgeInput;
use crate::footprint::Cost;
use crate::graph::Graph;

impl Cost {
    /// What the [numbers beside the lists](Graph::edge_numbers) take, with the sort that finds them.
    pub const OF_EDGE_NUMBERS: Self = Self { edge_bits: 8 * 24, slot_bits: 8 * 24, ..Self::NOTHING };

    /// What a mailbox takes if it goes through [`Graph::edge_map_with`], whose mirrors always hold values.
    pub fn with_stored_mirrors(self) -> Self {
        Self { proxy_bits: self.proxy_bits + self.mirror_bits, mirror_bits: 0, ..self }
    }
}

impl Graph {
    /// A job's values by the edges' numbers, if it has asked for any. There are none in a rehearsal, or if it has failed.
    pub fn edges_of(&self, job: usize) -> Option<Arc<EdgeValues>> {
        Some(self.jobs[job].edges.as_ref()?.values.clone())
    }

    /// The number of the edge at each position of the layout's lists, if any job has values.
    pub fn edge_numbers(&mut self) -> Option<Arc<Beside<u32>>> {
        let input = self.jobs.iter().find_map(|job| job.edges.as_ref())?;
        Some(self.edge_numbers.get_or_insert_with(|| (input.numbers)()).clone())
    }

    /// Whether the job has values.
    pub fn has_edge_values(&self) -> bool {
        self.jobs[self.job].edges.is_some()
    }

    /// Whether the job's times are integers, dates or timestamps.
    pub fn time_kind(&self) -> Kind {
        self.edge_input().map_or(Kind::Int, |input| input.values.kind())
    }

    /// Those of the job that it has entered.
    pub(crate) fn edge_input(&self) -> Option<EdgeInput> {
        self.jobs[self.job].edges.clone()
    }
}

/// One row, as one of its ends sees it.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct TimedRow {
    /// Its time if it leaves that end. If it arrives there, the complement, so that a search backwards also sees times rise.
    pub time: i64,
    /// Its other end, which may be outside the job's graph.
    pub to: Address,
}
