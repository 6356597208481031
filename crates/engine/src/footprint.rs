//! The memory that a pass needs: first for each vertex, mirror and edge, and then in bytes on a given layout.

use std::ops::{Add, Mul};

use phantom_format::pass::Copies;
use phantom_layout::Census;

use crate::checkpoint::HISTORY_BYTES;

/// The bytes that a row of output takes until its part is packed.
const UNPACKED_ROW: u64 = 8;

/// The bytes for each vertex that finished outputs may take while they wait for the disk. Beyond that the pass waits.
pub(crate) const WAITING_OUTPUTS: u64 = 16;

/// The memory of some containers, on any graph.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Cost {
    /// For each master.
    pub vertex_bits: u64,
    /// For each mirror, if mirrors hold values.
    pub mirror_bits: u64,
    /// For each message slot of one side.
    pub slot_bits: u64,
    /// For each end of each edge.
    pub edge_end_bytes: u64,
    /// How many tables have a counter for each neighbour.
    pub counter_tables: u64,
    /// For each node, whatever it holds.
    pub node_bytes: u64,
}

impl Cost {
    /// So many bits for each vertex. A set takes one.
    pub fn bits(vertex_bits: usize) -> Self {
        Self { vertex_bits: vertex_bits as u64, ..Self::default() }
    }

    /// So many bytes for each vertex, as a field takes.
    pub fn bytes(vertex_bytes: usize) -> Self {
        Self::bits(vertex_bytes * 8)
    }

    /// What the larger of two needs, which are never held together.
    pub fn max(self, other: Self) -> Self {
        self.combine(other, u64::max)
    }

    /// Its bytes on a node.
    pub fn on(self, census: &Census, copies: Copies) -> u64 {
        let mirrors = if copies == Copies::Stored { census.mirrors } else { 0 };
        let bits =
            census.vertices * self.vertex_bits + mirrors * self.mirror_bits + census.slots * self.slot_bits;
        bits / 8
            + 2 * census.edges * self.edge_end_bytes
            + census.counter_bytes * self.counter_tables
            + self.node_bytes
    }

    pub(crate) fn combine(self, other: Self, both: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            vertex_bits: both(self.vertex_bits, other.vertex_bits),
            mirror_bits: both(self.mirror_bits, other.mirror_bits),
            slot_bits: both(self.slot_bits, other.slot_bits),
            edge_end_bytes: both(self.edge_end_bytes, other.edge_end_bytes),
            counter_tables: both(self.counter_tables, other.counter_tables),
            node_bytes: both(self.node_bytes, other.node_bytes),
        }
    }
}

impl Add for Cost {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        self.combine(other, Add::add)
    }
}

impl Mul<usize> for Cost {
    type Output = Self;

    fn mul(self, count: usize) -> Self {
        self.combine(self, |cost, _| cost * count as u64)
    }
}

/// What a program needs in order to run. It declares that, or else [`rehearse`](crate::rehearse) finds it out.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Needs {
    /// The most containers that it holds together.
    pub state: Cost,
    /// The most bytes a vertex that one operation holds until it ends.
    pub scratch_bytes: usize,
    /// The most bytes that a row of output takes.
    pub row_bytes: usize,
}

impl Needs {
    /// What it takes to run two programs one after the other.
    pub fn max(self, other: Self) -> Self {
        Self {
            state: self.state.max(other.state),
            scratch_bytes: self.scratch_bytes.max(other.scratch_bytes),
            row_bytes: self.row_bytes.max(other.row_bytes),
        }
    }
}

/// The most memory that a pass takes on a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    /// The program's containers, with mirrors' values.
    pub state: u64,
    /// The lists that one operation holds until it ends.
    pub scratch: u64,
    /// A checkpoint or the outputs, on their way to disk.
    pub leaving: u64,
    /// The jobs' subgraphs, and the history that checkpoints replay.
    pub fixed: u64,
}

impl Footprint {
    /// The footprint of a pass of so many jobs on a node with the given layout.
    pub fn of(needs: Needs, jobs: usize, census: &Census, copies: Copies) -> Self {
        // The confinement has a bit for each master, and for each message slot of both sides.
        let confinement = (census.vertices + 2 * census.slots) / 8;
        let row = needs.row_bytes as u64;
        let outputs = census.vertices
            * (UNPACKED_ROW + row + WAITING_OUTPUTS.min(row * (jobs as u64).saturating_sub(1)));
        let checkpoint = Cost { mirror_bits: 0, slot_bits: 0, ..needs.state }.on(census, copies);
        Self {
            state: needs.state.on(census, copies) + confinement,
            scratch: census.vertices * needs.scratch_bytes as u64,
            leaving: outputs.max(checkpoint),
            fixed: census.vertices * (jobs as u64 + 1) / 8 + HISTORY_BYTES,
        }
    }

    /// All of it.
    pub fn total(self) -> u64 {
        self.state + self.scratch + self.leaving + self.fixed
    }
}
