//! The memory that a pass needs: first for each vertex, mirror and edge, and then in bytes on a given layout.

use std::ops::{Add, Mul};

use bytemuck::{Pod, Zeroable};
use phantom_format::pass::Copies;
use phantom_layout::Census;

use crate::checkpoint::{HISTORY_BYTES, WAVES};

/// The bytes that a row of output takes until its part is packed.
const UNPACKED_ROW: u64 = 8;

/// The bytes for each vertex that finished outputs may take while they wait for the disk. Beyond that the pass waits.
pub(crate) const WAITING_OUTPUTS: u64 = 16;

/// The memory of some containers, on any graph.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Pod, Zeroable)]
#[repr(C)]
pub struct Cost {
    /// For each master.
    pub vertex_bits: u64,
    /// For each master, if the node has any message slot. Checkpoints leave them out.
    pub cut_vertex_bits: u64,
    /// For each mirror, if mirrors hold values.
    pub mirror_bits: u64,
    /// For each mirror, even if they do not.
    pub proxy_bits: u64,
    /// For each message slot of one side.
    pub slot_bits: u64,
    /// How many of the bits for each master it can do without, so that the slots have them.
    pub yielded_bits: u64,
    /// For each mirror of either side, and each phantom that leaves. Over all nodes, that is once for each message slot.
    pub owned_slot_bits: u64,
    /// For each merging mirror, and each slot that ends here, if [slots remember](slots_remember) their values.
    pub remembered_bits: u64,
    /// For each message slot of one side, if slots remember.
    pub trend_bits: u64,
    /// For each master, if slots bring values and do not remember them.
    pub inbox_bits: u64,
    /// For each edge that leaves a master.
    pub edge_bits: u64,
    /// For each end of each edge.
    pub edge_end_bytes: u64,
    /// The same, if the node has any message slot. Checkpoints leave them out.
    pub cut_end_bytes: u64,
    /// For each master with more neighbours than a byte can count.
    pub hub_bytes: u64,
    /// For each node, whatever it holds.
    pub node_bytes: u64,
    /// How many of the bits for each master checkpoints leave out.
    pub unsaved_bits: u64,
}

/// Whether message slots keep the last value that they carried, where a superstep can use that. They do if mirrors hold
/// values too.
pub(crate) fn slots_remember(census: &Census, copies: Copies) -> bool {
    copies == Copies::Stored && census.mirrors > 0 && slots_can_remember(census)
}

/// Whether all message slots, and all masters twice over, can be numbered in 31 bits.
pub(crate) fn slots_can_remember(census: &Census) -> bool {
    2 * census.vertices + census.mirrors + census.slots < 1 << 31
}

impl Cost {
    /// No memory at all.
    pub const NOTHING: Self = Self {
        vertex_bits: 0,
        cut_vertex_bits: 0,
        mirror_bits: 0,
        proxy_bits: 0,
        slot_bits: 0,
        yielded_bits: 0,
        owned_slot_bits: 0,
        remembered_bits: 0,
        trend_bits: 0,
        inbox_bits: 0,
        edge_bits: 0,
        edge_end_bytes: 0,
        cut_end_bytes: 0,
        hub_bytes: 0,
        node_bytes: 0,
        unsaved_bits: 0,
    };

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
        Self { yielded_bits: self.yielded_bits.min(other.yielded_bits), ..self.combine(other, u64::max) }
    }

    /// Its bytes on a node.
    pub fn on(self, census: &Census, copies: Copies) -> u64 {
        let mirrors = if copies == Copies::Stored { census.mirrors } else { 0 };
        let arriving = match slots_remember(census, copies) {
            true => (census.mirrors + census.slots) * self.remembered_bits + census.slots * self.trend_bits,
            false => census.vertices * self.inbox_bits * u64::from(census.slots > 0),
        };
        let bits = census.vertices * self.vertex_bits
            + census.vertices * self.cut_vertex_bits * u64::from(census.slots > 0)
            + census.edge_ends * 8 * self.cut_end_bytes * u64::from(census.slots > 0)
            + mirrors * self.mirror_bits
            + census.mirrors * self.proxy_bits
            + (census.slots * self.slot_bits).saturating_sub(census.vertices * self.yielded_bits)
            + (census.mirrors + census.phantoms) * self.owned_slot_bits
            + census.edges * self.edge_bits
            + arriving;
        bits / 8 + self.bytes_of_tables(census)
    }

    /// The bytes of a checkpoint of it, before they are compressed.
    fn saved(self, census: &Census) -> u64 {
        census.vertices * self.vertex_bits.saturating_sub(self.unsaved_bits) / 8
            + self.bytes_of_tables(census)
    }

    fn bytes_of_tables(self, census: &Census) -> u64 {
        census.edge_ends * self.edge_end_bytes + census.hubs * self.hub_bytes + self.node_bytes
    }

    pub(crate) fn combine(self, other: Self, both: impl Fn(u64, u64) -> u64) -> Self {
        let mut combined = self;
        let counts: &mut [u64] = bytemuck::cast_slice_mut(std::slice::from_mut(&mut combined));
        let others: &[u64] = bytemuck::cast_slice(std::slice::from_ref(&other));
        counts.iter_mut().zip(others).for_each(|(count, &other)| *count = both(*count, other));
        combined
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
    /// What it would use beyond that, for speed, if so much were [spare](crate::Graph::spare_bytes).
    pub optional: Cost,
    /// The most bytes a vertex that one operation holds until it ends.
    pub scratch_bytes: usize,
    /// The most bytes that a row of output takes.
    pub row_bytes: usize,
    /// The bytes for each end of each stored row. A census counts no rows, so no [`Footprint`] has these yet.
    pub row_end_bytes: usize,
}

impl Needs {
    /// What it takes to run two programs one after the other.
    pub fn max(self, other: Self) -> Self {
        Self {
            state: self.state.max(other.state),
            optional: self.optional.max(other.optional),
            scratch_bytes: self.scratch_bytes.max(other.scratch_bytes),
            row_bytes: self.row_bytes.max(other.row_bytes),
            row_end_bytes: self.row_end_bytes.max(other.row_end_bytes),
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
    /// What would make it quicker if it were granted as well. It is no part of the [`total`](Self::total).
    pub optional: u64,
}

impl Footprint {
    /// The footprint of a pass of so many jobs on a node with the given layout.
    pub fn of(needs: Needs, jobs: usize, census: &Census, copies: Copies) -> Self {
        // The confinement has a bit for each master, and for each message slot of both sides.
        let confinement = (census.vertices + 2 * census.slots) / 8;
        let row = needs.row_bytes as u64;
        let outputs = census.vertices
            * (UNPACKED_ROW + row + WAITING_OUTPUTS.min(row * (jobs as u64).saturating_sub(1)));
        // Of a checkpoint, one wave is being compressed while another is on its way.
        let checkpoint = needs.state.saved(census) * 3 / WAVES as u64;
        Self {
            state: needs.state.on(census, copies) + confinement,
            scratch: census.vertices * needs.scratch_bytes as u64,
            leaving: outputs.max(checkpoint),
            fixed: census.vertices * (jobs as u64 + 1) / 8 + HISTORY_BYTES,
            optional: needs.optional.on(census, copies),
        }
    }

    /// The same, for a pass that must first read a checkpoint of a wider one, which needed this.
    pub fn after_reading(self, wider: Needs, census: &Census) -> Self {
        // One wave is held as it was stored, and once more while it is unpacked.
        Self { leaving: self.leaving.max(wider.state.saved(census) * 2 / WAVES as u64), ..self }
    }

    /// All that it cannot do without.
    pub fn total(self) -> u64 {
        self.state + self.scratch + self.leaving + self.fixed
    }
}
