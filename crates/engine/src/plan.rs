//! A layout cut into tasks.

use std::ops::Range;

use phantom_layout::{Layout, PeerSlots, Piece, Side};

/// Rows and entries in one task: enough to bury the cost of handing it out, and few enough to balance.
const WEIGHT: usize = 1 << 16;

/// The most owners in one task. A search leaves most rows at their first entry, so its time goes by rows.
const ROWS: usize = 1 << 15;

/// Terminals in one task.
const TERMINALS: usize = 1 << 14;

/// A pass's tasks, for each side.
pub(crate) struct Plan {
    pub near: [Vec<Piece>; 2],
    pub far: [Vec<Piece>; 2],
    pub members: [Vec<Piece>; 2],
    /// Peers take turns, starting after this node, so that no peer hears from everyone at once.
    pub spans: [Vec<Span>; 2],
    /// Every line has a *mark*, a bit in a set: its mirror's slot, or its terminal's place after all slots. This is
    /// the mark of each side's first terminal.
    pub first_terminal: [usize; 2],
    /// The number of marks.
    pub marks: usize,
}

/// Some of a side's lines to one peer: a run of mirrors, then a run of terminals.
pub(crate) struct Span {
    pub peer: usize,
    pub mirrors: Piece,
    pub terminals: Range<usize>,
}

impl Plan {
    pub fn new(layout: &Layout, threads: usize) -> Self {
        let (sides, owners) = (layout.sides.each_ref(), layout.numbering.masters());
        let [leaving, arriving] = sides.map(Side::terminal_count);
        // The longer a thread stays in one community, the more of its reads hit in the cache.
        let near = |side: &Side| (side.neighbours.len() / threads / 12).clamp(WEIGHT, 8 * WEIGHT);
        Self {
            first_terminal: [layout.proxies(), layout.proxies() + leaving],
            marks: layout.proxies() + leaving + arriving,
            near: sides.map(|side| {
                let blocks = (0..owners).step_by(ROWS).map(|first| first..owners.min(first + ROWS));
                blocks.flat_map(|rows| side.neighbours.pieces(rows, near(side))).collect()
            }),
            far: sides.map(|side| side.terminals_of.pieces(0..owners, WEIGHT)),
            members: sides.map(|side| side.members.pieces(0..side.members.rows(), WEIGHT)),
            spans: sides.map(|side| spans(side, layout.numbering.rank())),
        }
    }
}

fn spans(side: &Side, rank: usize) -> Vec<Span> {
    let mut spans = Vec::new();
    for peer in (rank + 1..side.peers.len()).chain(0..rank) {
        let link = &side.peers[peer];
        let terminals = link.mirrored.start..link.phantoms.end;
        let mut mirrors = side.members.pieces(link.mirrors.clone(), WEIGHT);
        // The last mirrors share a task with the first terminals, so that a small link is a single batch.
        let mut last = mirrors.pop();
        let mut of_peer: Vec<_> =
            mirrors.into_iter().map(|mirrors| Span { peer, mirrors, terminals: 0..0 }).collect();
        for start in terminals.clone().step_by(TERMINALS) {
            let mirrors = last.take().unwrap_or_else(|| side.members.piece(0..0));
            of_peer.push(Span { peer, mirrors, terminals: start..terminals.end.min(start + TERMINALS) });
        }
        of_peer.extend(last.map(|mirrors| Span { peer, mirrors, terminals: 0..0 }));
        spans.extend(of_peer.into_iter().enumerate());
    }
    spans.sort_by_key(|&(turn, _)| turn);
    spans.into_iter().map(|(_, span)| span).collect()
}

/// A run of a batch's lines that all end the same way at the receiver.
pub(crate) struct Stretch {
    /// Their positions in the batch.
    pub positions: Range<usize>,
    /// Whether they end at mirrors rather than terminals.
    pub mirrors: bool,
    offset: usize,
}

impl Stretch {
    /// Splits a batch's lines. The sender numbered its mirrors first, then its terminals.
    pub fn split(lines: &[u32], link: &PeerSlots) -> [Self; 3] {
        let (merged, copied) = (link.mirrored.len(), link.mirrored.len() + link.mirrors.len());
        let [a, b] = [merged, copied].map(|bound| lines.partition_point(|&line| (line as usize) < bound));
        [
            Self { positions: 0..a, mirrors: false, offset: link.mirrored.start },
            Self { positions: a..b, mirrors: true, offset: link.mirrors.start.wrapping_sub(merged) },
            Self {
                positions: b..lines.len(),
                mirrors: false,
                offset: link.phantoms.start.wrapping_sub(copied),
            },
        ]
    }

    /// The mirror or terminal at which one of its lines ends.
    #[inline]
    pub fn end(&self, line: u32) -> usize {
        self.offset.wrapping_add(line as usize)
    }
}
