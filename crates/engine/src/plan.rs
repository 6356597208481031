//! A layout cut into pieces of work that threads take one at a time.

use std::ops::Range;

use phantom_layout::{Layout, ListPiece, PeerSlots, Side};

use crate::interleave::interleave;
use crate::wire::SLOTS_A_BATCH;

/// Rows and entries in one piece: enough to bury the cost of handing it out, and few enough to balance.
pub(crate) const WEIGHT: usize = 1 << 16;

/// The most masters in one piece. A search leaves most rows at their first entry, so its time goes by rows.
const ROWS: usize = 1 << 15;

/// The pieces of each of a side's lists, for both sides.
pub(crate) struct Plan {
    pub neighbours: [Vec<ListPiece>; 2],
    pub terminals_of: [Vec<ListPiece>; 2],
    pub members: [Vec<ListPiece>; 2],
    /// The peers' are [interleaved](interleave).
    pub spans: [Vec<Span>; 2],
    /// The [mark](Layout::marks) of each side's first terminal.
    pub first_terminal: [usize; 2],
}

/// Some of a side's message slots to one peer: a run of mirrors, then a run of terminals.
pub(crate) struct Span {
    pub peer: usize,
    pub mirrors: ListPiece,
    pub terminals: Range<usize>,
}

impl Plan {
    pub fn new(layout: &Layout, threads: usize) -> Self {
        let sides = layout.sides.each_ref();
        let masters = layout.numbering.masters();
        // The longer a thread stays in one community, the more of its reads hit in the cache.
        let weight = |side: &Side| (side.neighbours.len() / threads / 12).clamp(WEIGHT, 8 * WEIGHT);
        Self {
            first_terminal: layout.first_terminal_marks(),
            neighbours: sides.map(|side| {
                let blocks = (0..masters).step_by(ROWS).map(|first| first..masters.min(first + ROWS));
                blocks.flat_map(|rows| side.neighbours.pieces(rows, weight(side))).collect()
            }),
            terminals_of: sides.map(|side| side.terminals_of.pieces(0..masters, WEIGHT)),
            members: sides.map(|side| side.members.pieces(0..side.members.rows(), WEIGHT)),
            spans: sides.map(|side| spans(side, layout.numbering.rank())),
        }
    }
}

fn spans(side: &Side, rank: usize) -> Vec<Span> {
    let mut spans = Vec::new();
    for (peer, peer_slots) in side.peers.iter().enumerate().filter(|&(peer, _)| peer != rank) {
        let terminals = peer_slots.mirrored.start..peer_slots.phantoms.end;
        let mut mirrors = side.members.pieces(peer_slots.mirrors.clone(), WEIGHT);
        // The last mirrors share a span with the first terminals, so that a few slots are a single batch.
        let mut last = mirrors.pop();
        spans.extend(mirrors.into_iter().map(|mirrors| Span { peer, mirrors, terminals: 0..0 }));
        for start in terminals.clone().step_by(SLOTS_A_BATCH) {
            let mirrors = last.take().unwrap_or_else(|| side.members.piece(0..0));
            spans.push(Span { peer, mirrors, terminals: start..terminals.end.min(start + SLOTS_A_BATCH) });
        }
        spans.extend(last.map(|mirrors| Span { peer, mirrors, terminals: 0..0 }));
    }
    interleave(spans, rank, |span| span.peer)
}

/// A run of a batch's message slots that all end the same way at the receiver.
pub(crate) struct Stretch {
    /// Their positions in the batch.
    pub positions: Range<usize>,
    /// Whether they end at mirrors rather than terminals.
    pub mirrors: bool,
    /// What to add, wrapping, to a slot to get its end.
    offset: usize,
}

impl Stretch {
    /// Splits a batch's message slots. The sender numbered its mirrors first, then its terminals.
    pub fn split(slots: &[u32], peer_slots: &PeerSlots) -> [Self; 3] {
        let merged = peer_slots.mirrored.len();
        let copied = peer_slots.mirrored.len() + peer_slots.mirrors.len();
        let [first_copy, first_phantom] =
            [merged, copied].map(|bound| slots.partition_point(|&slot| (slot as usize) < bound));
        [
            Self { positions: 0..first_copy, mirrors: false, offset: peer_slots.mirrored.start },
            Self {
                positions: first_copy..first_phantom,
                mirrors: true,
                offset: peer_slots.mirrors.start.wrapping_sub(merged),
            },
            Self {
                positions: first_phantom..slots.len(),
                mirrors: false,
                offset: peer_slots.phantoms.start.wrapping_sub(copied),
            },
        ]
    }

    /// The mirror or terminal at which one of its slots ends.
    #[inline]
    pub fn end(&self, slot: u32) -> usize {
        self.offset.wrapping_add(slot as usize)
    }
}
