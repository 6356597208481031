//! The phases of a load, in order. Every node runs this same program.

use phantom_bsp::{Error, Gathered, Result, Sums};
use phantom_transport::Exchange;

use crate::edges::{self, EdgeCounts};
use crate::loader::{Load, Loader, Rounds};
use crate::output::Sink;
use crate::placement::{HashedGraph, Placement, migrate};
use crate::string_ids::StringIds;
use crate::summary::{ShardSummary, Summary};
use crate::vertices::Vertices;
use crate::{blocks, ghosts, numbering, partition, properties};

/// Does this node's part of a load. Once it has returned `Ok` on any node, every node's sink has been given all its
/// pieces. Unless the exchange breaks, a failure on one node ends the load on all, with one error.
pub async fn load(load: Load, sink: impl Sink) -> Result<Summary> {
    let workers = load.workers.clone();
    workers
        .drive(async move {
            let exchange = load.exchange.clone();
            run(Loader::new(load, sink), exchange).await
        })
        .await
}

async fn run(loader: Loader, exchange: Exchange) -> Result<Summary> {
    let mut rounds = Rounds::new(exchange, loader.workers.clone(), loader.output.clone());
    let outcome = match build_shards(&loader, &mut rounds).await {
        Ok(summary) => Ok(summary),
        Err(error) => Err(rounds.abort(error).await),
    };
    // The exchange's buffers are freed with it.
    drop(rounds);
    loader.workers.release_memory();
    outcome
}

async fn build_shards(loader: &Loader, rounds: &mut Rounds) -> Result<Summary> {
    let string_ids =
        if loader.source.has_text_ids() { Some(StringIds::assign_keys(loader, rounds).await?) } else { None };

    let vertices = Vertices::new(loader);
    let (edges, counts) = edges::read(loader, rounds, &vertices, string_ids.as_ref()).await?;
    let (edges, ghosts) = ghosts::register(loader, rounds, &vertices, edges).await?;
    let graph = HashedGraph { vertices, edges, ghosts, local_edges: counts.rows };

    let placement = match partition::place(loader, rounds, &graph).await? {
        Some(placement) if migrate::fits(loader, rounds, &graph.vertices, &placement).await? => {
            Some(placement)
        }
        _ => None,
    };
    let by_community = placement.is_some();
    let distinct_edges = match placement {
        Some(placement) => store_as_placed(loader, rounds, graph, placement, string_ids).await?,
        None => store_in_hash_shards(loader, rounds, graph, string_ids).await?,
    };
    summarise(loader, rounds, counts, distinct_edges, by_community).await
}

/// Stores every piece of this node's shards. Returns how many distinct edges it packed.
async fn store_in_hash_shards(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: HashedGraph<'_>,
    string_ids: Option<StringIds>,
) -> Result<u64> {
    let HashedGraph { vertices, edges, ghosts, .. } = graph;
    properties::store(loader, rounds, &vertices, None, string_ids.as_ref()).await?;
    let indices = numbering::number(loader, vertices, string_ids.as_ref()).await?;
    let indices = ghosts.finish(loader, rounds, indices).await?;
    blocks::store(loader, rounds, edges, Some(indices)).await
}

/// As [`store_in_hash_shards`], with every vertex in the shard that `placement` gives it.
async fn store_as_placed(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: HashedGraph<'_>,
    placement: Placement,
    mut string_ids: Option<StringIds>,
) -> Result<u64> {
    let HashedGraph { vertices, edges, ghosts, .. } = graph;
    let (vertices, directory) = migrate::vertices(loader, rounds, vertices, placement).await?;
    if let Some(string_ids) = &mut string_ids {
        string_ids.migrate(loader, rounds, &directory).await?;
    }
    properties::store(loader, rounds, &vertices, Some(&directory), string_ids.as_ref()).await?;
    numbering::number(loader, vertices, string_ids.as_ref()).await?;
    let edges = migrate::edges(loader, rounds, edges, ghosts, directory).await?;
    blocks::store(loader, rounds, edges, None).await
}

/// The last barrier. No node passes it until all have given their sinks every piece.
async fn summarise(
    loader: &Loader,
    rounds: &mut Rounds,
    counts: EdgeCounts,
    distinct_edges: u64,
    by_community: bool,
) -> Result<Summary> {
    let local_shards = loader.builders.iter().map(|builder| {
        let builder = builder.lock();
        let stored = loader.output.stored(builder.shard);
        let summary = ShardSummary {
            vertices: builder.vertices,
            links: builder.links,
            pieces: stored.pieces,
            bytes: stored.bytes,
        };
        (builder.shard, summary)
    });
    let contribution =
        (Gathered(local_shards.collect()), Sums(vec![counts.rows, counts.self_loops, distinct_edges]));
    let (Gathered(mut shards), Sums(sums)) = rounds.reduce(contribution).await?;
    let [rows, self_loops, edges] = sums.try_into().map_err(|_| Error::malformed())?;

    shards.sort_unstable_by_key(|&(shard, _)| shard);
    let shards = Vec::from_iter(shards.into_iter().map(|(_, summary)| summary));
    Ok(Summary {
        vertices: shards.iter().map(|shard| u64::from(shard.vertices)).sum(),
        edges,
        repeated_edges: rows - self_loops - edges,
        self_loops,
        by_community,
        shards,
    })
}

#[cfg(test)]
mod tests;
