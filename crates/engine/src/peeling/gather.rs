//! Finishing small subgraphs without barriers. Each is sent to one node, its *home*, which peels it [plainly](super::plain).
//!
//! The highest cores are many, and each takes a few barriers, but together they hold few of the edges. Nobody knows how
//! many barriers are to come, so a subgraph is gathered once that takes no longer than barriers have already cost.
//!
//! It takes three supersteps. Terminals tell the far ends of their slots what they are called in the subgraph, all edges
//! then go to its home, and the core numbers come back. No checkpoint is made in between, so none of it is ever replayed.

use std::cmp::Reverse;

use bytemuck::{Pod, Zeroable};
use phantom_layout::{Entry, Layout};
use phantom_runtime::varint;

use super::lane::Lane;
use super::plain::{PackedEdges, core_numbers};
use super::traffic::deliver;
use super::{Peeling, Shells};
use crate::error::Result;
use crate::graph::Graph;
use crate::merge::{Merge, Sum};
use crate::walk::SlotRun;
use crate::wire::SLOTS_A_BATCH;

/// The memory that a home takes for each end of an edge, and for each vertex. Other nodes take half for their parts.
const ENTRY_BYTES: u64 = 6;
const VERTEX_BYTES: u64 = 24;

/// So many bytes of that memory are gathered and peeled in about a millisecond.
const BYTES_A_MILLISECOND: u64 = 1 << 19;

/// The supersteps before the first try. Each later one comes after as many more, or a quarter more if that is longer.
pub(super) const STEPS_BETWEEN_TRIES: u64 = 16;

/// A lane that could number all of its remaining vertices at once.
#[derive(Clone, Copy)]
pub struct Remainder<'a> {
    /// Which lane it is.
    pub lane: usize,
    /// It is a part of this core.
    pub core: u32,
    /// It contains this core, and only the vertices of that get their numbers.
    pub first_core: u32,
    /// Where they get them.
    pub shells: &'a Shells,
}

/// What gathering a lane would take, and what it may.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
struct Estimate {
    bytes: u64,
    largest_part: u64,
    least_millis_waited: u64,
}

impl Merge for Estimate {
    const NOTHING: Self = Self { bytes: 0, largest_part: 0, least_millis_waited: u64::MAX };

    fn merge(self, other: Self) -> Self {
        Self {
            bytes: self.bytes + other.bytes,
            largest_part: self.largest_part.max(other.largest_part),
            least_millis_waited: self.least_millis_waited.min(other.least_millis_waited),
        }
    }
}

/// This node's part of a subgraph that is being gathered. The subgraph *names* its vertices from 0, by rank and master.
struct Part<'a> {
    remainder: Remainder<'a>,
    lane: &'a Lane,
    home: usize,
    /// The first name of each rank, and then the number of vertices.
    firsts: Vec<u32>,
    masters: Vec<u32>,
    /// The name of the first master of each word of the lane's remaining set.
    names: Vec<u32>,
}

impl Peeling {
    /// Whether it is time to try to [`gather`](Self::gather). It depends on the cluster, as [`Peeled`](super::Peeled) does.
    pub fn may_gather(&self) -> bool {
        self.supersteps >= self.next_try && self.room_to_gather() > 0
    }

    fn room_to_gather(&self) -> u64 {
        self.spare_bytes.saturating_sub(self.lanes.iter().flatten().count() as u64 * self.lane_bytes)
    }

    /// Numbers all the vertices of at most one remainder from each list: the first that is small enough. Gives their lanes.
    ///
    /// Call it between a [`peel`](Self::peel) and the end of that round of a [`Loop`](crate::Loop).
    pub async fn gather(&mut self, graph: &mut Graph, lists: &[Vec<Remainder<'_>>]) -> Result<Vec<usize>> {
        self.next_try = self.supersteps + STEPS_BETWEEN_TRIES.max(self.supersteps / 4);
        let chosen = self.choose(graph, lists).await?;
        if !chosen.is_empty() {
            self.finish(graph, &chosen).await?;
        }
        Ok(chosen.iter().map(|(remainder, _)| remainder.lane).collect())
    }

    /// Gives the remainders to gather, each with its home.
    async fn choose<'a>(
        &mut self,
        graph: &mut Graph,
        lists: &[Vec<Remainder<'a>>],
    ) -> Result<Vec<(Remainder<'a>, usize)>> {
        let context = &graph.engine.context;
        let here = context.workers.map(lists.iter().flatten(), |remainder| {
            let lane = self.lane(remainder.lane);
            let bytes_of = |master| VERTEX_BYTES + ENTRY_BYTES * u64::from(lane.degrees.get(master));
            let bytes = lane.remaining().iter(0..context.masters()).map(bytes_of).sum();
            Estimate { bytes, largest_part: bytes / 2, least_millis_waited: self.millis_waited }
        });
        let mut loads = vec![0; context.layout.numbering.nodes()];
        let mut estimates = graph.engine.channel.reduce(&here).await?.into_iter();

        // The limit of 32 bits also bounds the names and the entries.
        let most_bytes = |it: &Estimate| (it.least_millis_waited * BYTES_A_MILLISECOND).min(u32::MAX.into());
        let mut room = self.room_to_gather();
        let mut chosen = Vec::new();
        for list in lists {
            let (home, &load) =
                loads.iter().enumerate().min_by_key(|&(_, load)| load).expect("there is a node");
            let fullest = loads.iter().copied().max().unwrap_or(0);
            let fits = |it: &Estimate| fullest.max(load + it.bytes) + it.largest_part <= room;
            let estimates = Vec::from_iter(estimates.by_ref().take(list.len()));
            let found = list.iter().zip(estimates).find(|(_, it)| it.bytes <= most_bytes(it) && fits(it));
            if let Some((&remainder, estimate)) = found {
                loads[home] += estimate.bytes;
                room -= estimate.largest_part;
                chosen.push((Reverse(estimate.bytes), remainder, home));
            }
        }
        chosen.sort_by_key(|&(bytes, ..)| bytes);
        let largest = chosen.first().map_or(0, |&(Reverse(bytes), ..)| bytes);
        self.millis_waited -= largest / BYTES_A_MILLISECOND;
        Ok(chosen.into_iter().map(|(_, remainder, home)| (remainder, home)).collect())
    }

    async fn finish(&self, graph: &mut Graph, chosen: &[(Remainder<'_>, usize)]) -> Result<()> {
        let context = graph.engine.context.clone();
        let channel = &mut graph.engine.channel;
        let layout = &*context.layout;
        let workers = &context.workers;
        let nodes = layout.numbering.nodes();
        let rank = layout.numbering.rank();

        let mut counts = vec![Sum(0u32); chosen.len() * nodes];
        for (counts, (remainder, _)) in counts.chunks_mut(nodes).zip(chosen) {
            counts[rank] = Sum(self.lane(remainder.lane).remaining().count(0..context.masters()) as u32);
        }
        let counts = channel.reduce(&counts).await?;
        let parts = workers.map(chosen.iter().zip(counts.chunks(nodes)), |(&(remainder, home), counts)| {
            Part::new(layout, self.lane(remainder.lane), remainder, home, counts)
        });

        // A phantom is spoken for by the end at which its edge arrives.
        let speaks = |run: &SlotRun| run.ends_at_mirrors() || !run.starts_at_mirrors() && run.side == 1;
        let runs = [0, 1].into_iter().flat_map(|side| SlotRun::all(layout, side)).filter(speaks);
        let names =
            workers.map(runs.flat_map(|run| run.split(SLOTS_A_BATCH)), |run| introduce(layout, &parts, &run));
        let names = deliver(channel, rank, names.into_iter().flatten().collect()).await?;

        let mut edges = workers.map(names, |(peer, names)| {
            let part = &parts[usize::from(names[0])];
            (part.home, part.cut_edges(layout, peer, &names).expect("a batch is as it was written"))
        });
        let pieces = parts
            .iter()
            .zip(0..)
            .flat_map(|(part, tag)| part.masters.chunks(SLOTS_A_BATCH).map(move |it| (part, tag, it)));
        edges.extend(
            workers.map(pieces, |(part, tag, masters)| (part.home, part.local_edges(layout, tag, masters))),
        );
        let edges =
            edges.into_iter().flat_map(|(home, edges)| edges.batches.into_iter().map(move |it| (home, it)));
        let mut by_part = vec![Vec::new(); parts.len()];
        for (_, batch) in deliver(channel, rank, edges.collect()).await? {
            by_part[usize::from(batch[0])].push(batch);
        }

        let at_home = parts.iter().zip(0..).zip(by_part).filter(|((part, _), _)| part.home == rank);
        let cores = workers.map(at_home, |((part, tag), edges)| part.peel(tag, edges));
        for (_, batch) in deliver(channel, rank, cores.into_iter().flatten().collect()).await? {
            parts[usize::from(batch[0])].number(&batch[1..]).expect("a batch is as it was written");
        }
        Ok(())
    }
}

/// Has some terminals tell their names, in a batch for each subgraph: its tag, the run, and each one's gap and name.
fn introduce(layout: &Layout, parts: &[Part], run: &SlotRun) -> Vec<(usize, Vec<u8>)> {
    let first_mark = layout.first_terminal_marks()[run.side];
    let terminals = run.marks.start - first_mark..run.marks.end - first_mark;
    let mut masters = Vec::with_capacity(terminals.len());
    layout.sides[run.side].terminals.for_each(terminals.clone(), |_, master| masters.push(master.number()));
    let mut batches = Vec::new();
    for (part, tag) in parts.iter().zip(0..) {
        let mut batch = vec![tag];
        run.write(layout, &mut batch);
        let header = batch.len();
        let mut previous = terminals.start;
        part.lane.open[1 + run.side].for_each(terminals.clone(), |terminal| {
            if let Some(name) = part.name(masters[terminal - terminals.start]) {
                varint::put(&mut batch, (terminal - previous) as u64);
                varint::put(&mut batch, name.into());
                previous = terminal;
            }
        });
        batches.extend((batch.len() > header).then_some((run.peer, batch)));
    }
    batches
}

impl<'a> Part<'a> {
    fn new(
        layout: &Layout,
        lane: &'a Lane,
        remainder: Remainder<'a>,
        home: usize,
        counts: &[Sum<u32>],
    ) -> Self {
        let mut firsts = vec![0];
        counts.iter().for_each(|Sum(count)| firsts.push(firsts[firsts.len() - 1] + count));
        let all = 0..layout.numbering.masters();
        let masters = Vec::from_iter(lane.remaining().iter(all.clone()).map(|master| master as u32));
        let mut names = vec![0; all.len() / 64];
        let mut next = firsts[layout.numbering.rank()];
        for (first, members) in lane.remaining().words(all) {
            names[first / 64] = next;
            next += members.count_ones();
        }
        Self { remainder, lane, home, firsts, masters, names }
    }

    /// The name of a proxy, if it is a master that remains.
    #[inline]
    fn name(&self, proxy: usize) -> Option<u32> {
        let word = self.lane.remaining().word(proxy);
        let bit = 1 << (proxy % 64);
        let first = self.names.get(proxy / 64).filter(|_| word & bit != 0)?;
        Some(first + (word & (bit - 1)).count_ones())
    }

    /// Adds the edges between a vertex and some entries. Of two twins, it keeps the one that leaves the lower name.
    #[inline]
    fn add_row(
        &self,
        edges: &mut PackedEdges,
        vertex: u32,
        is_source: bool,
        row: impl Iterator<Item = Entry>,
    ) {
        let counts = |entry: Entry, other: u32| !entry.mutual() || (vertex < other) == is_source;
        edges.add(
            vertex,
            row.filter_map(|entry| self.name(entry.number()).filter(|&other| counts(entry, other))),
        );
    }

    /// The edges that leave some of its masters for others here.
    fn local_edges(&self, layout: &Layout, tag: u8, masters: &[u32]) -> PackedEdges {
        let mut edges = PackedEdges::new(tag);
        layout.sides[0].neighbours.for_whole_rows(masters, 0, |i, row| {
            let name = self.name(masters[i] as usize).expect("it remains");
            self.add_row(
                &mut edges,
                name,
                true,
                row.take_while(|entry| entry.number() < layout.numbering.masters()),
            );
        });
        edges
    }

    /// The edges of the message slots on which a peer has told names.
    fn cut_edges(&self, layout: &Layout, peer: usize, mut bytes: &[u8]) -> Option<PackedEdges> {
        let mut edges = PackedEdges::new(*bytes.split_off_first()?);
        let run = SlotRun::read(layout, peer, &mut bytes)?;
        let side = &layout.sides[run.side];
        let mut mark = run.marks.start;
        while let Some(gap) = varint::read_u32(&mut bytes) {
            mark += gap as usize;
            let name = varint::read_u32(&mut bytes)?;
            if run.starts_at_mirrors() {
                self.add_row(
                    &mut edges,
                    name,
                    run.side == 1,
                    side.members.row(mark - side.mirror_proxies().start),
                );
            } else {
                let master = side.terminals.get(mark - layout.first_terminal_marks()[run.side]);
                self.add_row(&mut edges, name, run.side == 1, std::iter::once(master));
            }
        }
        Some(edges)
    }

    /// Peels the whole subgraph. Gives batches of a tag, a position among a node's masters, and their core numbers.
    fn peel(&self, tag: u8, edges: Vec<Vec<u8>>) -> Vec<(usize, Vec<u8>)> {
        let cores = core_numbers(self.firsts[self.firsts.len() - 1] as usize, edges);
        let mut batches = Vec::new();
        for (rank, names) in self.firsts.windows(2).enumerate() {
            let of_rank = &cores[names[0] as usize..names[1] as usize];
            for (cores, position) in of_rank.chunks(SLOTS_A_BATCH).zip((0..).step_by(SLOTS_A_BATCH)) {
                let mut batch = vec![tag];
                [position].iter().chain(cores).for_each(|&number| varint::put(&mut batch, number.into()));
                batches.push((rank, batch));
            }
        }
        batches
    }

    /// Takes in one of those batches. A number below `first_core` may have lost neighbours that the lane had removed.
    fn number(&self, mut bytes: &[u8]) -> Option<()> {
        let Remainder { core: least, first_core, shells, .. } = self.remainder;
        let masters = self.masters.get(varint::read_u32(&mut bytes)? as usize..)?;
        let cores = std::iter::from_fn(|| varint::read_u32(&mut bytes)).map(|core| core.max(least));
        for (core, &master) in cores.zip(masters).filter(|&(core, _)| core >= first_core) {
            shells.counts.set(master as usize, core);
        }
        Some(())
    }
}
