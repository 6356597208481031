//! The phases of a load, in order. Every node runs this same program.

use phantom_bsp::{Error, Gathered, Host, Result, Sums};
use phantom_transport::Exchange;
use tracing::debug;

use crate::ends::EndValues;
use crate::loader::{Load, Loader, Rounds};
use crate::numbering::{self, Numbering};
use crate::output::Sink;
use crate::partition::{self, End};
use crate::placement::HashedGraph;
use crate::placement::migrate::{self, Migrated};
use crate::properties::{LaterColumns, Properties};
use crate::saved::{Saved, SavedWork};
use crate::string_ids::StringIds;
use crate::summary::{ShardSummary, Summary};
use crate::vertex_ids::{self, RowLocations};
use crate::vertices::VertexTables;
use crate::{blocks, ghosts};

/// Does the first half of this node's part of a load: all that a layout is built from.
///
/// Once it has returned `Ok` on any node, every node's sink has been given its keys, ids and topologies. Unless the
/// exchange breaks, a failure on one node ends the load on all, with one error.
pub async fn load_topology(load: Load, sink: impl Sink) -> Result<HalfLoaded> {
    let workers = load.workers.clone();
    let exchange = load.exchange.clone();
    let saved = load.saved.clone();
    workers.drive(async move { run(Loader::new(load, sink), exchange, saved).await }).await
}

/// A load whose properties have yet to be stored.
pub struct HalfLoaded {
    loader: Loader,
    rounds: Rounds,
    stored: StoredTopology,
    /// Present if some columns have been stored already.
    later: Option<LaterColumns>,
}

struct StoredTopology {
    summary: Summary,
    numbering: Numbering,
    rows: RowLocations,
}

impl StoredTopology {
    fn properties<'a>(&'a self, loader: &'a Loader) -> Properties<'a> {
        Properties { loader, numbering: &self.numbering, locations: &self.rows }
    }
}

impl HalfLoaded {
    /// What the snapshot will be, except that its shards' pieces and bytes are only those stored so far.
    pub fn summary(&self) -> &Summary {
        &self.stored.summary
    }

    /// About the most memory that the rest of the load takes, with the work that is saved.
    pub fn memory(&self) -> u64 {
        self.loader.budget.for_properties() as u64
    }

    /// Stores the orders and the `named` columns ahead of the rest, if every node names some and that saves much
    /// waiting. Returns those that every node's sink has then been given. All nodes call it, or none.
    pub async fn load_first_columns(
        mut self,
        named: Option<Vec<usize>>,
    ) -> Result<(Self, Option<Vec<usize>>)> {
        let workers = self.loader.workers.clone();
        let store = async move {
            let properties = self.stored.properties(&self.loader);
            let outcome = properties.store_first(&mut self.rounds, named.as_deref()).await;
            let (first, later) = agree(&mut self.rounds, outcome).await?.unzip();
            Ok((Self { later, ..self }, first))
        };
        workers.drive(store).await
    }

    /// Does what is left of the second half. Once it has returned `Ok` on any node, every node's sink has been given all its pieces.
    pub async fn load_properties(self) -> Result<Summary> {
        let Self { loader, mut rounds, stored, later } = self;
        let workers = loader.workers.clone();
        let finish = async move {
            let outcome = store_properties(&loader, &mut rounds, stored, later).await;
            let outcome = agree(&mut rounds, outcome).await;
            // The exchange's buffers are freed with it.
            drop(rounds);
            loader.workers.release_memory();
            outcome
        };
        workers.drive(finish).await
    }
}

async fn run(loader: Loader, exchange: Exchange, saved: Saved) -> Result<HalfLoaded> {
    let mut rounds = Rounds::new(exchange, loader.workers.clone(), loader.output.clone());
    let mut saved = saved.resume(&loader).await;
    let outcome = store_topology(&loader, &mut rounds, &mut saved).await;
    let stored = agree(&mut rounds, outcome).await?;
    Ok(HalfLoaded { loader, rounds, stored, later: None })
}

/// Tells the other nodes of an error, and returns the one that all agree on.
async fn agree<T>(rounds: &mut Rounds, outcome: Result<T>) -> Result<T> {
    match outcome {
        Ok(value) => Ok(value),
        Err(error) => Err(rounds.abort(error).await),
    }
}

async fn store_topology(
    loader: &Loader,
    rounds: &mut Rounds,
    saved: &mut Option<SavedWork>,
) -> Result<StoredTopology> {
    let SavedWork { edges, placement: backup } = saved.as_mut().expect("it has been resumed");
    let mut string_ids =
        if loader.source.has_text_ids() { Some(StringIds::assign_keys(loader, rounds).await?) } else { None };
    edges.read(loader, rounds, string_ids.as_ref()).await?;
    debug!("the edges are read");
    let counts = [edges.rows(), edges.self_loops()];

    let tables = VertexTables::new(loader);
    let ghosts = ghosts::register_sections(loader, rounds, edges, &tables).await?;
    debug!("their ends are registered");
    let requests = vertex_ids::read(loader, rounds, &tables, string_ids.as_ref()).await?;
    let graph = HashedGraph { vertices: tables.rank(rounds).await?, edges, ghosts };
    debug!("the vertices are ranked");

    let mut described_ends = None;
    let mut placement = backup.restore(loader, rounds, &graph.vertices).await?;
    if placement.is_none() {
        placement = partition::place(loader, rounds, &graph, &mut described_ends).await?;
    }
    debug!(is_found = placement.is_some(), "the search for a placement has ended");
    let mut migrated = None;
    if let Some(placement) = placement {
        backup.save(loader, rounds, &placement).await?;
        migrated = migrate::migrate(loader, rounds, &graph.vertices, placement, string_ids.as_mut()).await?;
        debug!("the vertices have migrated");
    }

    let by_community = migrated.is_some();
    let ranks = |local: usize, ordinal: usize| graph.vertices.local[local].ranks[ordinal];
    let (numbering, rows, block_edges) = match migrated {
        Some(Migrated { numbering, locations }) => {
            let location = |local, ordinal| locations[local][ranks(local, ordinal) as usize].into();
            let rows = requests.reply(loader, rounds, location).await?;
            let ends = graph.end_values(&loader.workers, |local, rank| locations[local][rank]);
            drop(locations);
            let edges =
                blocks::shuffle(loader, rounds, &numbering, ends, |_, location| location.into()).await?;
            (numbering, rows, edges)
        }
        None => {
            let numbering = Numbering::new(&graph.vertices.sizes);
            let location =
                |local, ordinal| numbering.location(loader.shards.local()[local], ranks(local, ordinal));
            let rows = requests.reply(loader, rounds, location).await?;
            store_hashed_ids(loader, &graph, string_ids.as_ref()).await?;
            let edges = shuffle_by_rank(loader, rounds, &graph, &numbering, described_ends.take()).await?;
            (numbering, rows, edges)
        }
    };
    debug!("the edges have reached their blocks");
    drop(described_ends);
    drop((graph, string_ids));
    if loader.nodes == 1 {
        // No attempt can follow the loss of the only node.
        *saved = None;
    }

    let packed = blocks::store(loader, rounds, &numbering, block_edges).await?;
    let summary = summarise(loader, rounds, &numbering, counts, &packed).await?;
    debug!("the blocks are packed");
    Ok(StoredTopology { summary: Summary { by_community, ..summary }, numbering, rows })
}

/// Stores the ids of vertices that stay in their hash shards.
async fn store_hashed_ids(
    loader: &Loader,
    graph: &HashedGraph<'_>,
    string_ids: Option<&StringIds>,
) -> Result<()> {
    // One shard for each thread at a time, so that few pieces wait for the sink.
    for some in Vec::from_iter(0..loader.local_shards()).chunks(loader.workers.threads()) {
        let store = |&local: &usize| {
            numbering::store_ids(loader, local, &graph.vertices.local[local].keys, string_ids)
        };
        loader.workers.map(some, store).into_iter().collect::<Result<()>>()?;
        loader.output.flush().await?;
    }
    Ok(())
}

/// Shuffles the edges of vertices that stay in their hash shards. Placement may have fetched their ranks already.
async fn shuffle_by_rank(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
    numbering: &Numbering,
    described_ends: Option<EndValues<'_>>,
) -> Result<blocks::BlockEdges> {
    if let Some(ends) = described_ends {
        let locate = |shard, end| numbering.location(shard, End(end).rank());
        return blocks::shuffle(loader, rounds, numbering, ends, locate).await;
    }
    let ranks = graph.end_values(&loader.workers, |_, rank| rank as u32);
    blocks::shuffle(loader, rounds, numbering, ranks, |shard, rank| numbering.location(shard, rank)).await
}

/// The barrier that ends the first half. `counts` has the rows and the self-loops that this node read.
async fn summarise(
    loader: &Loader,
    rounds: &mut Rounds,
    numbering: &Numbering,
    counts: [u64; 2],
    packed: &blocks::Packed,
) -> Result<Summary> {
    let local_shards = loader.shards.local().iter().zip(&packed.links).map(|(&shard, &links)| {
        let stored = loader.output.stored(shard);
        let vertices = numbering.size(shard) as u32;
        (shard, ShardSummary { vertices, links, pieces: stored.pieces, bytes: stored.bytes })
    });
    let contribution =
        (Gathered(local_shards.collect()), Sums([&counts[..], &[packed.distinct_edges]].concat()));
    let (Gathered(mut shards), Sums(sums)) = rounds.reduce(contribution).await?;
    let [rows, self_loops, edges] = sums.try_into().map_err(|_| Error::malformed())?;
    shards.sort_unstable_by_key(|&(shard, _)| shard);
    Ok(Summary {
        vertices: numbering.vertices() as u64,
        edges,
        repeated_edges: rows - self_loops - edges,
        self_loops,
        by_community: false,
        shards: shards.into_iter().map(|(_, summary)| summary).collect(),
    })
}

/// Ends with the last barrier, which no node passes until all have given their sinks every piece.
async fn store_properties(
    loader: &Loader,
    rounds: &mut Rounds,
    stored: StoredTopology,
    later: Option<LaterColumns>,
) -> Result<Summary> {
    match later {
        Some(later) => stored.properties(loader).store_later(rounds, &later).await?,
        None => stored.properties(loader).store_all(rounds).await?,
    }
    let mut summary = stored.summary;
    debug!("the rows have reached their shards");
    let own = loader.shards.local().iter().map(|&shard| (shard, loader.output.stored(shard)));
    let Gathered(all) = rounds.reduce(Gathered(own.collect())).await?;
    for (shard, stored) in all {
        let shard = summary.shards.get_mut(shard).ok_or_else(Error::malformed)?;
        shard.pieces = stored.pieces;
        shard.bytes = stored.bytes;
    }
    Ok(summary)
}

#[cfg(test)]
mod tests;
