//! A superstep that works on ever coarser versions of the job's graph, as Louvain's and Leiden's methods do.
//!
//! A [`Level`] is an undirected graph with whole weights. Its vertices are *blocks* of the job's vertices, and each block is on
//! the node of the member that leads it. A [`Multilevel`] program is given the first level, in which every vertex is a block, and
//! a [`Coarsening`]. With that it reads and sends values ([`talk`]), and [`contract`]s a level to get the next. A level that is
//! small enough is [`replicate`]d, after which every node does the same work without a barrier.
//!
//! Levels last for one superstep, so no checkpoint holds them. A program that takes every choice from weights and
//! [keys](Level::key), and none from the numbers of blocks, gives the same answer on any layout.

mod contract;
mod level;
mod replicate;
mod talk;
mod weighted;

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_layout::Address;

use self::level::Head;
pub use self::level::{Block, Level, Link, Weights};
pub use self::talk::{Coarsening, Fetched, Outbox, Wanted};
use crate::direction::Direction;
use crate::error::Result;
use crate::footprint::Cost;
use crate::graph::Graph;
use crate::merge::{Merge, Sum};
use crate::sparse_push::{Edges, Protocol};
use crate::state::{Field, Row, Table};

/// What is done in a [multilevel](Graph::multilevel) superstep. Every node must make the same `async` calls.
pub trait Multilevel: Sync {
    /// What it tells the program. It must be the same on every node.
    type Outcome: Merge;

    /// Contracts the first level as often as it likes. `groups` names a block for each of this node's blocks.
    ///
    /// It may hold 56 bytes for each block, beside what the coarsening returns.
    fn run(
        &self,
        coarsening: &mut Coarsening,
        level: Level,
        groups: Vec<Block>,
    ) -> impl Future<Output = Result<Self::Outcome>> + Send;
}

/// Two levels and what a contraction holds between them, if it merges next to nothing. The room for a checkpoint and for the table of
/// neighbours, which are not held meanwhile, covers the rest of the links.
const COST: Cost = Cost {
    vertex_bits: 8 * BYTES_A_VERTEX,
    unsaved_bits: 8 * BYTES_A_VERTEX,
    cut_vertex_bits: 8 * 96,
    edge_end_bytes: 3 * size_of::<Link>() as u64 / 2,
    node_bytes: replicate::BYTES,
    ..Cost::NOTHING
};
const BYTES_A_VERTEX: u64 = 208;

impl Graph {
    /// Runs a program on the graph's [levels](Level), where two vertices are joined with a weight of 1 if any edge joins them.
    /// `degrees` are those in [both](Direction::Both) directions. It takes two supersteps.
    ///
    /// At first `leaders` names each vertex's group, by the address of one of the graph's vertices. Afterwards it names the
    /// leader of the last block that the vertex was in.
    pub async fn multilevel<P: Multilevel>(
        &mut self,
        program: &P,
        degrees: &Field<u32>,
        leaders: &Field<Address>,
    ) -> Result<P::Outcome> {
        let _charge = self.meter.charge(COST);
        let vertices = self.vertices();
        let neighbours = self.table(|v| degrees.get(v));
        self.vertex_map(&vertices, |v| neighbours.set(v, Listing { address: v.address(), listed: 0 }));
        self.sparse_push(&ListNeighbours, &neighbours, &vertices, &vertices).await?;
        if let Some(outcome) = self.engine.begin().await? {
            return Ok(outcome);
        }

        let first = self.first_level(neighbours, leaders);
        self.descend(program, first, leaders).await
    }

    /// As [`multilevel`](Self::multilevel), for a job that has asked which edges pass, or for the sums of their weights. Two
    /// vertices are joined with a weight in proportion to that of their edges both ways. It takes one superstep.
    pub async fn multilevel_by_value<P: Multilevel>(
        &mut self,
        program: &P,
        leaders: &Field<Address>,
    ) -> Result<P::Outcome> {
        // There is no table of neighbours to lend its room.
        let _charge = self.meter.charge(COST + Table::<Listing, Address>::cost());
        if let Some(outcome) = self.engine.begin().await? {
            return Ok(outcome);
        }
        let first = self.weighted_level(leaders).await?;
        self.descend(program, first, leaders).await
    }

    /// The rest of a superstep that has made its first level.
    async fn descend<P: Multilevel>(
        &mut self,
        program: &P,
        (mut level, groups): (Level, Vec<Block>),
        leaders: &Field<Address>,
    ) -> Result<P::Outcome> {
        let vertices = self.vertices();
        let context = self.engine.context.clone();
        let mut coarsening = Coarsening::new(&mut self.engine.channel, &context, &level);
        coarsening.measure(&mut level).await?;
        let outcome = program.run(&mut coarsening, level, groups).await?;
        let last: Vec<AtomicU64> = coarsening.leaders;
        self.vertex_map(&vertices, |v| leaders.set(v, Address(last[v.master].load(Relaxed))));

        let tally = self.engine.tally(Sum(0u32));
        let total = self.engine.channel.exchange(&crate::channel::Silence, &[tally]).await?;
        Ok(self.engine.end(total[0].with(outcome)))
    }

    /// Makes a block of each master. One that is not in the graph has no link.
    fn first_level(
        &mut self,
        neighbours: Table<Listing, Address>,
        leaders: &Field<Address>,
    ) -> (Level, Vec<Block>) {
        let context = self.engine.context.clone();
        let numbering = &context.layout.numbering;
        let block = |address| Block::at(numbering, address);
        let blank = || (Vec::new(), Vec::new());
        let lists = self.engine.fold(&self.vertices().bits.clone(), blank, |(list, links), v| {
            let row = neighbours.row(v);
            links.extend((0..row.columns()).map(|column| Link { to: block(row.get(column)), weight: 1 }));
            let head = Head { key: v.key(), volume: row.columns().into(), leader: v.address() };
            list.push((v.master, head, block(leaders.get(v))));
        });
        drop(neighbours);
        let mut level = Level::blank(numbering.rank(), numbering.masters());
        let mut groups = Vec::from_iter(level.indices().map(|index| level.block(index)));
        for (list, links) in lists {
            level.add_rows(links, list.iter().map(|&(master, head, _)| (master, head.volume as u32)));
            for (master, head, group) in list {
                level.heads[master] = head;
                groups[master] = group;
            }
        }
        (level, groups)
    }
}

/// A vertex's address, and how many of its neighbours' addresses its row holds so far.
#[derive(Clone, Copy, bytemuck::Pod, bytemuck::Zeroable)]
#[repr(C, packed)]
struct Listing {
    address: Address,
    listed: u32,
}

/// Every vertex sends its address to each neighbour, and lists those that it receives.
struct ListNeighbours;

impl Protocol for ListNeighbours {
    type State = Listing;
    type Item = Address;
    type Message = Address;

    fn edges(&self) -> Edges {
        Edges::Along(Direction::Both)
    }

    fn send(&self, listing: &mut Listing, _: Row<Address>) -> Address {
        listing.address
    }

    fn receive(&self, listing: &mut Listing, row: Row<Address>, address: Address, _: u32) {
        row.set(listing.listed, address);
        listing.listed += 1;
    }

    fn column(&self, listing: Listing, _: Address) -> Option<u32> {
        Some(listing.listed)
    }
}
