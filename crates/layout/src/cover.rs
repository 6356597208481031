//! Groups the edges between two nodes into as few lines as can be found quickly.
//!
//! The fewest lines would be a minimum vertex cover of those edges. Giving each edge to the end that has more
//! of them comes close, and depends only on counts, so both nodes reach the same answer in any order.

use parking_lot::Mutex;
use phantom_format::graph::{ShardId, Topology, Way};
use phantom_runtime::{Pages, Workers};

use crate::lists::{Entry, Packed};
use crate::numbering::Deal;
use crate::{Numbering, Rule};

/// This node's ends of its lines with one peer, in one direction. Each list is in the agreed order.
pub(crate) struct Lines {
    /// How many members each mirror here has.
    pub sizes: Vec<u32>,
    pub members: Packed,
    /// Masters that the peer mirrors, then this end of each phantom.
    pub terminals: Packed,
    /// How many of the terminals the peer mirrors.
    pub mirrored: usize,
}

/// The lines with each rank, for edges that leave this node and for those that arrive.
pub(crate) fn cover(
    numbering: &Numbering,
    shards: &[Topology],
    rule: Rule,
    workers: &Workers,
) -> [Vec<Lines>; 2] {
    let longest = (0..numbering.nodes()).map(|rank| numbering.longest(rank)).max().unwrap_or(0);
    let most = (0..numbering.nodes()).map(|rank| numbering.shards_of(rank).len()).max().unwrap_or(0);
    let spare = Mutex::new(Vec::new());
    let lines = workers.map(0..numbering.nodes(), |peer| {
        let mut tallies =
            spare.lock().pop().unwrap_or_else(|| [(); 2].map(|()| Pages::zeroed(2 * most * longest)));
        let theirs = if peer == numbering.rank() { &[] } else { numbering.shards_of(peer) };
        let lines = Cut { numbering, peer, shards, theirs, longest, rule }.lines(&mut tallies);
        spare.lock().push(tallies);
        lines
    });
    let (leaving, arriving) = lines.into_iter().map(|[leaving, arriving]| (leaving, arriving)).unzip();
    [leaving, arriving]
}

/// What is counted of one vertex, in one direction. Counts stop at 255, where no choice is close any more.
#[derive(Clone, Copy, Default, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C)]
struct Tally {
    edges: u8,
    /// The edges that would rather use a mirror of this vertex than of their other end.
    chosen: u8,
}

const HERE: usize = 0;
const THERE: usize = 1;
const LEAVING: usize = 0;

/// What an edge is at this node, unless it uses the peer's mirror.
const MEMBER: u8 = 1;
const PHANTOM: u8 = 2;

/// How many edges are unpacked at once.
const BATCH: usize = 512;

/// A cut edge within its block.
#[derive(Clone, Copy, Default)]
struct Edge {
    /// The place of each end's tally among those of its shard, this node's end first: twice the vertex's
    /// index, plus the side. The side is 0 if the edge leaves this node and 1 if it arrives, which is also
    /// which end is its source.
    places: [u32; 2],
    mutual: bool,
}

/// The two shards that a batch of edges lies between, this node's first.
struct Block<'a> {
    tallies: [&'a mut [Tally]; 2],
    /// How each shard's node deals its numbers, and the shard's position there.
    homes: [(Deal, u32); 2],
}

/// The edges between this node and one peer.
struct Cut<'a> {
    numbering: &'a Numbering,
    peer: usize,
    shards: &'a [Topology],
    theirs: &'a [u32],
    longest: usize,
    rule: Rule,
}

/// For each end, shard by shard.
type Tallies = [Pages<Tally>; 2];

impl Cut<'_> {
    /// Takes zeroed tallies, and leaves them so.
    fn lines(&self, tallies: &mut Tallies) -> [Lines; 2] {
        let threshold = self.rule.threshold;
        if self.rule.two_sided {
            self.visit(tallies, |block, edges| {
                for (end, tallies) in block.tallies.iter_mut().enumerate() {
                    for edge in edges {
                        let tally = &mut tallies[edge.places[end] as usize];
                        tally.edges = tally.edges.saturating_add(1);
                    }
                }
            });
        }

        let mut found = [Found::default(), Found::default()];
        let (mut verdicts, mut kept) = ([0u8; BATCH], [0; BATCH]);
        self.visit(tallies, |block, edges| {
            // Reading a tally just after a part of it was written would stall, so all reads come first.
            edges
                .iter()
                .zip(&mut verdicts)
                .for_each(|(&edge, end)| *end = edge.choice(block.read(edge)) as u8);
            let newly_mirrored = |i: usize| {
                let end = usize::from(verdicts[i]) % 2;
                let chosen = &mut block.tallies[end][edges[i].places[end] as usize].chosen;
                let before = std::mem::replace(chosen, chosen.saturating_add(1));
                (u16::from(before) + 1 == threshold) & (end == HERE)
            };
            for &position in keep(edges.len(), newly_mirrored, &mut kept) {
                let edge = edges[usize::from(position)];
                found[edge.side()].mirrored.push(block.master(edge, HERE));
            }
        });

        self.visit(tallies, |block, edges| {
            for (&edge, verdict) in edges.iter().zip(&mut verdicts) {
                let tallies = block.read(edge);
                let mirrored = |end: usize| u16::from(tallies[end].chosen) >= threshold;
                // An edge whose first choice got no mirror still rides free on a mirror of its other end.
                let member = mirrored(THERE) & ((edge.choice(tallies) == THERE) | !mirrored(HERE));
                *verdict = u8::from(member) * MEMBER + u8::from(!mirrored(HERE) & !mirrored(THERE)) * PHANTOM;
            }
            for &position in keep(edges.len(), |i| verdicts[i] == MEMBER, &mut kept) {
                let edge = edges[usize::from(position)];
                found[edge.side()].members.push(block.record(edge, THERE));
            }
            for &position in keep(edges.len(), |i| verdicts[i] == PHANTOM, &mut kept) {
                let edge = edges[usize::from(position)];
                found[edge.side()].phantoms.push(block.record(edge, 1 - edge.side()));
            }
        });

        let links =
            self.shards.iter().flat_map(|shard| self.theirs.iter().map(|&s| shard.link_count(ShardId(s))));
        if links.sum::<usize>() * 64 < tallies[HERE].len() {
            self.visit(tallies, |block, edges| {
                for (end, tallies) in block.tallies.iter_mut().enumerate() {
                    edges.iter().for_each(|edge| tallies[edge.places[end] as usize] = Tally::default());
                }
            });
        } else {
            tallies.iter_mut().for_each(|tallies| tallies.fill(Tally::default()));
        }
        [0, 1].map(|side| std::mem::take(&mut found[side]).sort(side, self.numbering.masters()))
    }

    /// Calls `visit` with every edge, in batches. What happens to an edge is as hard to predict as a coin,
    /// so it is decided in loops with no branch, where the processor can work on many edges at once.
    fn visit(&self, [here, there]: &mut Tallies, mut visit: impl FnMut(&mut Block, &[Edge])) {
        let mut batch = [Edge::default(); BATCH];
        for (mine, shard) in self.shards.iter().enumerate() {
            for (theirs, &other) in self.theirs.iter().enumerate() {
                let tallies = [&mut here[2 * mine * self.longest..], &mut there[2 * theirs * self.longest..]];
                let homes = [(self.numbering.rank(), mine), (self.peer, theirs)];
                let homes = homes.map(|(rank, position)| (self.numbering.deal(rank), position as u32));
                let mut block = Block { tallies, homes };
                let mut len = 0;
                shard.links(ShardId(other), |here, there, way| {
                    let mutual = way == Way::Both;
                    batch[len % BATCH] = Edge { places: [2 * here, 2 * there], mutual };
                    len += usize::from(way.has_out());
                    batch[len % BATCH] = Edge { places: [2 * here + 1, 2 * there + 1], mutual };
                    len += usize::from(way.has_in());
                    if len > BATCH - 2 {
                        visit(&mut block, &batch[..std::mem::take(&mut len)]);
                    }
                });
                if len > 0 {
                    visit(&mut block, &batch[..len]);
                }
            }
        }
    }
}

/// The positions below `count` that pass `test`, found without a branch.
#[inline]
fn keep(count: usize, mut test: impl FnMut(usize) -> bool, kept: &mut [u16; BATCH]) -> &[u16] {
    let mut len = 0;
    for position in 0..count.min(BATCH) {
        kept[len % BATCH] = position as u16;
        len += usize::from(test(position));
    }
    &kept[..len]
}

impl Edge {
    #[inline]
    fn side(self) -> usize {
        self.places[HERE] as usize % 2
    }

    /// The end that the edge would rather have mirrored: its destination, unless its source has more edges.
    #[inline]
    fn choice(self, tallies: [Tally; 2]) -> usize {
        let leaves = u16::from(self.side() == LEAVING);
        usize::from(u16::from(tallies[THERE].edges) + leaves > u16::from(tallies[HERE].edges))
    }
}

impl Block<'_> {
    #[inline]
    fn read(&self, edge: Edge) -> [Tally; 2] {
        [self.tallies[HERE][edge.places[HERE] as usize], self.tallies[THERE][edge.places[THERE] as usize]]
    }

    /// The number of one end on its own node.
    #[inline]
    fn master(&self, edge: Edge, end: usize) -> u32 {
        let (deal, position) = self.homes[end];
        deal.master(position, edge.places[end] / 2)
    }

    /// The edge as one integer, which sorts by the given end and then by the other.
    #[inline]
    fn record(&self, edge: Edge, first: usize) -> u64 {
        let second = Entry::new(self.master(edge, 1 - first) as usize, edge.mutual);
        u64::from(self.master(edge, first)) << 32 | u64::from(second.0)
    }
}

/// One direction's lines, not yet in order.
#[derive(Default)]
struct Found {
    /// Records of the edges that use a mirror here, by the mirrored vertex.
    members: Vec<u64>,
    /// Masters that the peer mirrors.
    mirrored: Vec<u32>,
    /// Records of the edges with no mirror, by destination.
    phantoms: Vec<u64>,
}

impl Found {
    fn sort(mut self, side: usize, masters: usize) -> Lines {
        self.members.sort_unstable();
        self.mirrored.sort_unstable();
        self.phantoms.sort_unstable();
        let mirrored = self.mirrored.iter().map(|&master| Entry::new(master as usize, false));
        let phantoms = self.phantoms.iter().map(|&record| match Entry(record as u32) {
            source if side == LEAVING => source,
            source => Entry::new((record >> 32) as usize, source.mutual()),
        });
        Lines {
            sizes: self
                .members
                .chunk_by(|a, b| a >> 32 == b >> 32)
                .map(|mirror| mirror.len() as u32)
                .collect(),
            members: Packed::collect(
                self.members.len(),
                masters,
                self.members.iter().map(|&m| Entry(m as u32)),
            ),
            terminals: Packed::collect(
                self.mirrored.len() + self.phantoms.len(),
                masters,
                mirrored.chain(phantoms),
            ),
            mirrored: self.mirrored.len(),
        }
    }
}
