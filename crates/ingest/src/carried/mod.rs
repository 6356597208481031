//! Takes the rows of files that have not changed from an earlier snapshot, in place of reading them.
//!
//! Each *old shard* is read by the node that builds the new shard in its place, which nearly always has it on its disk. The rows
//! of the blocks that it holds become one more section of that node's [`Edges`]. From there they are like any others, and
//! reach their new blocks without crossing the network unless their ends have moved.
//!
//! No id is looked up for a row. The section's ghosts are the vertices of the node's old shards that some carried row names,
//! and a [`Relay`] passes their values on to the nodes that have those rows.

mod old_ends;
mod old_shard;

use std::hint::select_unpredictable;

use futures::future::try_join_all;
use phantom_bsp::{Error, Result, ShardMap};
use phantom_format::columns::{Bitmap, Column};
use phantom_format::graph::{Origins, RowOrigins};
use phantom_tables::Ids;
use serde::{Deserialize, Serialize};

use self::old_ends::{Marks, OldEnds};
use self::old_shard::{OldShard, StoredChunk};
use crate::budget::Portion;
use crate::edges::{Edges, Ends, Relay};
use crate::ids::IdList;
use crate::loader::{Loader, Rounds};
use crate::origins::Tally;

/// How many chunks are fetched at once for each thread.
const CHUNKS_A_THREAD: usize = 8;
/// About the most that a stored chunk takes.
const CHUNK_BYTES: usize = 4 << 20;

/// What a load takes from an earlier snapshot, whose ids and edge columns are of the same kinds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Carry {
    /// By origin of that snapshot, its number in the load and its tally, if its rows are taken.
    pub origins: Vec<Option<(u32, Tally)>>,
    /// By old shard, how many vertices and how many pieces of origins it has.
    pub shards: Vec<(u32, u32)>,
}

impl Carry {
    /// The rank that reads each of so many `old_shards`, given the `ranks` that build the new ones.
    pub fn readers(old_shards: usize, ranks: &[u32]) -> Vec<u32> {
        (0..old_shards).map(|old| ranks[old * ranks.len() / old_shards]).collect()
    }
}

/// The bad input that ends an attempt if anything is missing from the earlier snapshot. The next should read the files instead.
pub const EARLIER_IS_UNREADABLE: &str = "the earlier snapshot could not be read";

fn unreadable() -> Error {
    Error::Input(EARLIER_IS_UNREADABLE.into())
}

/// Adds the rows to `edges`, which has read the other files.
pub async fn carry(loader: &Loader, rounds: &mut Rounds, carry: &Carry, edges: &mut Edges) -> Result<()> {
    edges.begin_carrying(rounds).await?;
    let ranks = Vec::from_iter((0..loader.shards.count()).map(|shard| loader.shards.rank_of(shard) as u32));
    let old = Loader {
        shards: ShardMap::new(Carry::readers(carry.shards.len(), &ranks), loader.rank),
        ..loader.clone()
    };

    let marks = Marks::new(&old, carry)?;
    let shards = OldShard::fetch_all(&old, &marks).await?;
    let ends = OldEnds::new(&old, marks)?;
    let origins = carry.origins.iter().map(|origin| origin.as_ref().map(|&(number, _)| number)).collect();
    let carrier = Carrier { old: &old, origins, ends: &ends, edges };
    carrier.carry_all(carry, &shards).await?;
    drop(shards);

    let (ghosts, degrees) = ends.register(&old, rounds).await?;
    let mut vertices = Vec::new();
    // Ids may be large, so only one shard's are held for each thread.
    for some in Vec::from_iter(old.shards.local().iter().zip(&degrees)).chunks(loader.workers.threads()) {
        let stored = try_join_all(
            some.iter().map(|&(&shard, _)| old_shard::fetch(&old, shard, IdList::piece(loader))),
        );
        let add = |(stored, &(_, degrees)): (bytes::Bytes, &(_, &Vec<u32>))| {
            let ids = IdList::decode(loader, &stored).filter(|ids| ids.len() == degrees.len());
            let named = (0..degrees.len()).filter(|&index| degrees[index] > 0);
            edges.add_ghosts(&ids.ok_or_else(unreadable)?, named, |index| degrees[index])
        };
        vertices.extend(loader.workers.map(stored.await?.into_iter().zip(some), add));
    }
    let relay = Relay::new(&old, rounds, ghosts, vertices.into_iter().collect::<Result<_>>()?).await?;
    edges.end_carrying(relay);
    Ok(())
}

struct Carrier<'a> {
    /// It has the old shards.
    old: &'a Loader,
    /// By old origin.
    origins: Vec<Option<u32>>,
    ends: &'a OldEnds,
    edges: &'a Edges,
}

impl Carrier<'_> {
    async fn carry_all(&self, carry: &Carry, shards: &[OldShard]) -> Result<()> {
        let Loader { workers, budget, .. } = self.old;
        let pieces = |shard: &OldShard| 0..carry.shards[shard.number()].1 as usize;
        let mut chunks =
            Vec::from_iter(shards.iter().flat_map(|shard| pieces(shard).map(move |it| (it, shard))));
        // Threads that worked on one shard would wait for its counts.
        chunks.sort_by_key(|&(number, _)| number);
        let at_once = (CHUNKS_A_THREAD * workers.threads()).min(budget.of(Portion::Threads) / CHUNK_BYTES);
        for some in chunks.chunks(at_once.max(1)) {
            let stored =
                try_join_all(some.iter().map(|&(number, shard)| shard.fetch_chunk(self.old, number))).await?;
            let carry = |(stored, &(_, shard))| self.carry_chunk(shard, stored);
            workers.map(stored.into_iter().zip(some), carry).into_iter().collect::<Result<()>>()?;
        }
        Ok(())
    }

    fn carry_chunk(&self, shard: &OldShard, stored: StoredChunk) -> Result<()> {
        let decoded = Origins::decode(&stored.origins).map_err(|_| unreadable())?;
        let (Origins::Rows(RowOrigins { origins, .. }) | Origins::Loops(origins, _)) = &decoded;
        if origins.iter().max().is_some_and(|&last| last as usize >= self.origins.len()) {
            return Err(unreadable());
        }
        let origins = Vec::from_iter(origins.iter().map(|&origin| self.origins[origin as usize]));
        let taken = Bitmap::matching(&origins, |origin| origin.is_some());
        match decoded {
            _ if taken.count() == 0 => Ok(()),
            Origins::Rows(rows) => {
                let columns = stored.columns(self.old, origins.len())?;
                let columns = Vec::from_iter(columns.iter().map(|column| column.filter(&taken)));
                let ends = self.ends_of(shard, &rows, &taken)?;
                self.edges.add_carried(&ends, &Vec::from_iter(origins.into_iter().flatten()), &columns)
            }
            Origins::Loops(_, ids) => {
                let ids = IdList::from(match ids {
                    Column::Int(keys) => Ids::Int(keys.values().to_vec()),
                    strings => Ids::Text(strings.to_strings().ok_or_else(unreadable)?),
                });
                self.edges.add_ghosts(&ids, taken.iter(), |_| 0)?;
                let loops = origins.into_iter().zip(0..).filter_map(|(origin, row)| Some((origin?, row)));
                self.edges.keep_loops(loops.collect(), &ids)
            }
        }
    }

    /// The ends of the rows that are `taken`, each of which it counts.
    fn ends_of(&self, shard: &OldShard, rows: &RowOrigins, taken: &Bitmap) -> Result<Ends> {
        let mut numbers = vec![0; 2 * taken.count()];
        let (sources, targets) = numbers.split_at_mut(taken.count());
        let mut slots = sources.iter_mut().zip(targets);
        // By row, how many edges further on it is than the row before.
        let mut steps = vec![1u8; rows.origins.len()];
        rows.repeats.iter().for_each(|&row| steps[row as usize] = 0);
        let mut edges = Vec::new();
        let mut of_span = Vec::new();
        let mut first = 0;
        for &(other, first_edge, count) in &rows.spans {
            let steps = &mut steps[first..first + count];
            *steps.first_mut().ok_or_else(unreadable)? = 0;
            let edge_count = 1 + steps.iter().map(|&step| u64::from(step)).sum::<u64>();
            let edges = shard.edges(other, first_edge..first_edge + edge_count, &mut edges)?;
            let mut edge = 0;
            of_span.clear();
            for (row, &step) in (first..).zip(&*steps) {
                edge += usize::from(step);
                if taken.get(row) {
                    of_span.push(edges[edge]);
                }
            }
            self.ends.number_and_count(shard.number(), of_span.iter_mut().map(|edge| &mut edge.near));
            self.ends.number_and_count(other.index(), of_span.iter_mut().map(|edge| &mut edge.far));
            for (edge, (source, target)) in of_span.iter().zip(&mut slots) {
                (*source, *target) =
                    select_unpredictable(edge.leaves, (edge.near, edge.far), (edge.far, edge.near));
            }
            first += count;
        }
        Ok(Ends { shards: vec![0; numbers.len()], numbers })
    }
}
