//! The edges that leave a node's masters, or those that arrive at them.

use std::ops::Range;

use phantom_format::graph::{Topology, Way};
use phantom_runtime::{Pages, Workers};

use crate::Numbering;
use crate::cover::Lines;
use crate::gather::Pairs;
use crate::lists::{Entry, Lists, Packed};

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
    /// The message slots to each rank.
    pub peers: Vec<PeerSlots>,
    first_mirror: usize,
}

/// One side's message slots to one peer. The peer's opposite side has the same message slots, seen from the other end.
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

    pub(crate) fn assemble(
        lines: Vec<Lines>,
        local: &[LocalEdges],
        way: Way,
        masters: usize,
        first_mirror: usize,
        workers: &Workers,
    ) -> Self {
        let mut starts = Pages::<u32>::zeroed(lines.iter().map(|lines| lines.sizes.len()).sum::<usize>() + 1);
        let (mut links, mut members, mut terminals) = (Vec::new(), Vec::new(), Vec::new());
        let (mut mirror, mut terminal) = (0, 0);
        for lines in lines {
            links.push(PeerSlots {
                mirrors: mirror..mirror + lines.sizes.len(),
                mirrored: terminal..terminal + lines.mirrored,
                phantoms: terminal + lines.mirrored..terminal + lines.terminals.len(),
            });
            for size in lines.sizes {
                starts[mirror + 1] =
                    starts[mirror].checked_add(size).expect("a side has fewer than 2^32 edges");
                mirror += 1;
            }
            terminal += lines.terminals.len();
            members.push(lines.members);
            terminals.push(lines.terminals);
        }
        let members = Lists { starts, entries: Packed::join(members, masters) };
        let terminals = Packed::join(terminals, masters);

        let pieces = members.cut(0..mirror, PIECE);
        let near = Near { local, way, members: &members, pieces, first_mirror };
        let near = Lists::gather(masters, first_mirror + mirror, &near, workers);
        let far = Lists::gather(masters, terminal, &Far(&terminals), workers);
        Self { neighbours: near, terminals_of: far, members, terminals, peers: links, first_mirror }
    }
}

/// Entries that one thread takes at a time.
const PIECE: usize = 1 << 16;

/// Some edges of one block whose ends are both on this node: source, destination, source, and so on.
pub(crate) struct LocalEdges(Packed);

pub(crate) fn local_edges(numbering: &Numbering, shards: &[Topology], workers: &Workers) -> Vec<LocalEdges> {
    let blocks = (0..shards.len()).flat_map(|a| (a..shards.len()).map(move |b| (a, b)));
    let pack =
        |ends: &mut Vec<Entry>| LocalEdges(Packed::collect(ends.len(), numbering.masters(), ends.drain(..)));
    let pieces = workers.map(blocks, |(a, b)| {
        let (mut ends, mut pieces) = (Vec::new(), Vec::new());
        shards[a].links(shards[b].shard(), |here, there, way| {
            let entry = |position, index: u32| {
                Entry::new(numbering.master(position, index as usize), way == Way::Both)
            };
            let (here, there) = (entry(a, here), entry(b, there));
            ends.extend(if way == Way::In { [there, here] } else { [here, there] });
            if way == Way::Both {
                ends.extend([there, here]);
            }
            // Among communities, a shard's block with itself holds most of its edges.
            if ends.len() > 3 * PIECE {
                pieces.push(pack(&mut ends));
            }
        });
        pieces.push(pack(&mut ends));
        pieces
    });
    pieces.into_iter().flatten().collect()
}

/// Local edges and mirrors' members, turned round to be listed by master.
struct Near<'a> {
    local: &'a [LocalEdges],
    way: Way,
    members: &'a Lists,
    pieces: Vec<Range<usize>>,
    first_mirror: usize,
}

impl Pairs for Near<'_> {
    fn pieces(&self) -> usize {
        self.local.len() + self.pieces.len()
    }

    fn read(&self, piece: usize, mut visit: impl FnMut(usize, Entry)) {
        if let Some(LocalEdges(ends)) = self.local.get(piece) {
            let own = usize::from(self.way == Way::In);
            (0..ends.len()).step_by(2).for_each(|i| visit(ends.get(i + own).number(), ends.get(i + 1 - own)));
            return;
        }
        for mirror in self.pieces[piece - self.local.len()].clone() {
            for member in self.members.row(mirror) {
                visit(member.number(), Entry::new(self.first_mirror + mirror, member.mutual()));
            }
        }
    }
}

/// Terminals, turned round to be listed by master.
struct Far<'a>(&'a Packed);

impl Pairs for Far<'_> {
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
