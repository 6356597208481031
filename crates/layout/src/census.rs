//! What a layout holds, counted once it is built.

use serde::{Deserialize, Serialize};

use crate::keys::Keys;
use crate::layout::Layout;
use crate::side::Side;

/// What one node's layout holds. Summed over the nodes, each thing is counted once.
///
/// The catalogue stores it, so a field is never renamed, and a new one has a default.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Census {
    /// Masters.
    pub vertices: u64,
    /// Edges that leave those masters.
    pub edges: u64,
    /// Those edges, and the ones that arrive at those masters. Summed over the nodes, each edge is counted twice.
    pub edge_ends: u64,
    /// The ends that stored rows have at those masters. It is 0 unless the snapshot has counted them.
    #[serde(default)]
    pub row_ends: u64,
    /// Those of the masters that are [hubs](Self::is_hub).
    pub hubs: u64,
    /// Copies of remote vertices.
    pub mirrors: u64,
    /// Those of the mirrors that copy an edge's source; the rest merge updates for its destination.
    pub read_copies: u64,
    /// Edges that leave with no mirror at either end.
    pub phantoms: u64,
    /// The message slots of whichever side has more, be their ends here mirrors or terminals.
    pub slots: u64,
    /// The layout's memory.
    pub bytes: u64,
    /// The part of `bytes` that exists only because of mirrors, at both of their ends.
    pub mirror_bytes: u64,
}

impl Census {
    /// Whether a vertex with so many neighbours is counted as a hub: whether they are more than a byte can count.
    #[inline]
    pub fn is_hub(degree: u32) -> bool {
        degree > u8::MAX.into()
    }

    /// Combines two censuses, count by count.
    pub fn combine(self, other: Self, both: impl Fn(u64, u64) -> u64) -> Self {
        Self {
            vertices: both(self.vertices, other.vertices),
            edges: both(self.edges, other.edges),
            edge_ends: both(self.edge_ends, other.edge_ends),
            row_ends: both(self.row_ends, other.row_ends),
            hubs: both(self.hubs, other.hubs),
            mirrors: both(self.mirrors, other.mirrors),
            read_copies: both(self.read_copies, other.read_copies),
            phantoms: both(self.phantoms, other.phantoms),
            slots: both(self.slots, other.slots),
            bytes: both(self.bytes, other.bytes),
            mirror_bytes: both(self.mirror_bytes, other.mirror_bytes),
        }
    }
}

impl Layout {
    /// Counts what this layout holds.
    pub fn census(&self) -> Census {
        let vertices = self.numbering.vertices();
        let mut bytes = self.keys.iter().map(Keys::size).sum::<usize>() + self.degrees.size();
        let mut mirror_bytes = 0;
        for side in &self.sides {
            bytes += side.neighbours.size()
                + side.terminals_of.size()
                + side.members.size()
                + side.terminals.size();
            let mirrored = side.peers.iter().map(|slots| slots.mirrored.len()).sum::<usize>();
            // A terminal is listed twice, by its number and by its master.
            let terminal_bytes =
                side.terminals.size() + side.terminals_of.size() - side.terminals_of.offsets_size();
            let mirrored_share = mirrored as f64 / side.terminal_count().max(1) as f64;
            if side.members.rows() + mirrored > 0 {
                mirror_bytes +=
                    side.members.offsets_size() + (terminal_bytes as f64 * mirrored_share) as usize;
            }
        }
        let degrees = self.degrees.undirected_in(0..self.numbering.masters());
        Census {
            vertices: vertices as u64,
            edges: self.degrees.edges(),
            edge_ends: self.degrees.edge_ends,
            row_ends: 0,
            hubs: degrees.filter(|&degree| Census::is_hub(degree)).count() as u64,
            mirrors: (self.proxies() - self.numbering.masters()) as u64,
            read_copies: self.sides[1].members.rows() as u64,
            phantoms: self.sides[0].peers.iter().map(|slots| slots.phantoms.len() as u64).sum(),
            slots: self.sides.iter().map(Side::slots).max().unwrap_or(0) as u64,
            bytes: bytes as u64,
            mirror_bytes: mirror_bytes as u64,
        }
    }
}
