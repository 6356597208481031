//! One direction of a node's edges: those that leave its masters, or those that arrive at them.
//!
//! `cover` gives the message slots with each peer, listed by mirror and by terminal. A side joins those of all peers,
//! and transposes them, with the local edges, into lists by master.

use std::ops::Range;

use phantom_format::graph::{Topology, Way};
use phantom_runtime::Workers;

use crate::cover::SlotEnds;
use crate::lists::Lists;
use crate::numbering::Numbering;
use crate::offsets::Offsets;
use crate::packed::{Entry, Packed};
use crate::sort::Pairs;

/// About how many entries one thread transposes at a time.
const PIECE: usize = 1 << 16;

/// One direction of a node's edges, indexed from both ends so that it can be pushed or pulled.
pub struct Side {
    /// For each master, the proxies at the other end of its edges: masters here, then mirrors.
    pub neighbours: Lists,
    /// For each master, its terminals.
    pub terminals_of: Lists,
    /// For each mirror, its members.
    pub members: Lists,
    /// For each terminal, its master.
    pub terminals: Packed,
    /// The message slots with each rank.
    pub peers: Vec<PeerSlots>,
    /// The proxy number of mirror 0.
    pub(crate) first_mirror: usize,
}

/// One side's message slots with one peer. The peer's opposite side has the same slots, seen from the other end.
#[derive(Clone, Debug)]
pub struct PeerSlots {
    /// Mirrors here, which are the peer's `mirrored`.
    pub mirrors: Range<usize>,
    /// Terminals of masters that the peer mirrors, which are the peer's `mirrors`.
    pub mirrored: Range<usize>,
    /// Terminals with no mirror at either end. They follow `mirrored` directly.
    pub phantoms: Range<usize>,
}

impl Side {
    /// The proxy numbers of this side's mirrors.
    #[inline]
    pub fn mirror_proxies(&self) -> Range<usize> {
        self.first_mirror..self.first_mirror + self.members.rows()
    }

    /// The number of terminals.
    pub fn terminal_count(&self) -> usize {
        self.terminals.len()
    }

    /// The side of the edges that go `way`, from its message slots with each rank.
    pub(crate) fn assemble(
        by_peer: Vec<SlotEnds>,
        local_edges: &[LocalEdges],
        way: Way,
        masters: usize,
        first_mirror: usize,
        workers: &Workers,
    ) -> Self {
        let mut peers = Vec::new();
        let mut mirror_sizes = Vec::new();
        let mut members = Vec::new();
        let mut terminals = Vec::new();
        let mut mirror_count = 0;
        let mut terminal_count = 0;
        for ends in by_peer {
            let first_phantom = terminal_count + ends.mirrored;
            peers.push(PeerSlots {
                mirrors: mirror_count..mirror_count + ends.mirror_count(),
                mirrored: terminal_count..first_phantom,
                phantoms: first_phantom..terminal_count + ends.terminals.len(),
            });
            mirror_count += ends.mirror_count();
            terminal_count += ends.terminals.len();
            mirror_sizes.push(ends.mirror_sizes);
            members.push(ends.members);
            terminals.push(ends.terminals);
        }
        let offsets = Offsets::from_lengths(mirror_count, mirror_sizes.into_iter().flatten());
        let members = Lists { offsets, entries: Packed::join(members, masters) };
        let terminals = Packed::join(terminals, masters);

        let mirror_pieces = members.cut(0..mirror_count, PIECE);
        let pairs = NeighbourPairs { local_edges, way, members: &members, mirror_pieces, first_mirror };
        let neighbours = Lists::from_pairs(masters, first_mirror + mirror_count, &pairs, workers);
        let terminals_of = Lists::from_pairs(masters, terminal_count, &TerminalPairs(&terminals), workers);
        Self { neighbours, terminals_of, members, terminals, peers, first_mirror }
    }
}

/// Some edges of one block whose ends are both masters here: source, target, source, and so on.
pub(crate) struct LocalEdges(Packed);

/// The edges among a node's own shards, in pieces that serve both sides.
pub(crate) fn local_edges(numbering: &Numbering, shards: &[Topology], workers: &Workers) -> Vec<LocalEdges> {
    let blocks = (0..shards.len()).flat_map(|first| (first..shards.len()).map(move |second| (first, second)));
    let pack =
        |ends: &mut Vec<Entry>| LocalEdges(Packed::collect(ends.len(), numbering.masters(), ends.drain(..)));
    let pieces = workers.map(blocks, |(first, second)| {
        let mut ends = Vec::new();
        let mut pieces = Vec::new();
        shards[first].links(shards[second].shard(), |here, there, way| {
            let is_mutual = way == Way::Both;
            let here = Entry::new(numbering.master(first, here as usize), is_mutual);
            let there = Entry::new(numbering.master(second, there as usize), is_mutual);
            ends.extend(if way == Way::In { [there, here] } else { [here, there] });
            if is_mutual {
                ends.extend([there, here]);
            }
            // After placement, a shard's block with itself holds most of its edges, which is too much for one piece.
            if ends.len() > 3 * PIECE {
                pieces.push(pack(&mut ends));
            }
        });
        pieces.push(pack(&mut ends));
        pieces
    });
    pieces.into_iter().flatten().collect()
}

/// Pairs of a master and a proxy at the other end of one of its edges: first the local edges, then mirrors' members.
struct NeighbourPairs<'a> {
    local_edges: &'a [LocalEdges],
    way: Way,
    members: &'a Lists,
    mirror_pieces: Vec<Range<usize>>,
    first_mirror: usize,
}

impl Pairs for NeighbourPairs<'_> {
    fn pieces(&self) -> usize {
        self.local_edges.len() + self.mirror_pieces.len()
    }

    fn read(&self, piece: usize, mut visit: impl FnMut(usize, Entry)) {
        if let Some(LocalEdges(ends)) = self.local_edges.get(piece) {
            // Leaving edges are listed by their source, and arriving ones by their target.
            let row_end = usize::from(self.way == Way::In);
            for edge in (0..ends.len()).step_by(2) {
                visit(ends.get(edge + row_end).number(), ends.get(edge + 1 - row_end));
            }
            return;
        }
        for mirror in self.mirror_pieces[piece - self.local_edges.len()].clone() {
            for member in self.members.row(mirror) {
                visit(member.number(), Entry::new(self.first_mirror + mirror, member.mutual()));
            }
        }
    }
}

/// Pairs of a master and one of its terminals.
struct TerminalPairs<'a>(&'a Packed);

impl Pairs for TerminalPairs<'_> {
    fn pieces(&self) -> usize {
        self.0.len().div_ceil(PIECE)
    }

    fn read(&self, piece: usize, mut visit: impl FnMut(usize, Entry)) {
        for terminal in piece * PIECE..self.0.len().min((piece + 1) * PIECE) {
            let master = self.0.get(terminal);
            visit(master.number(), Entry::new(terminal, master.mutual()));
        }
    }
}
