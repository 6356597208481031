//! What a pass's nodes agree once, so that relays can merge the lines of their rows.

use std::ops::Range;

use phantom_layout::{Packed, PeerSlots};
use phantom_transport::Exchange;

/// How a pass's lines along out-edges are merged.
pub struct Relays {
    pub exchange: Exchange,
    pub rows: Vec<Range<usize>>,
    /// By rank.
    pub row_of: Vec<usize>,
    /// By destination: this node's relay.
    pub relay: Vec<usize>,
    /// As a destination: the merged lines from each row, and the owners at which they end.
    pub links: Vec<PeerSlots>,
    pub terminals: Packed,
    /// As a relay, by destination.
    pub duties: Vec<Duty>,
    /// The most merged lines that any relay has.
    pub most: usize,
}

/// One destination for which this node is its row's relay.
pub struct Duty {
    pub to: usize,
    /// For each node of the row, the merged line that each of its lines joins.
    pub joins: Vec<Vec<u32>>,
    pub merged: usize,
}
