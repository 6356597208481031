//! The phases of a load, in order. Every node runs this same program.

use futures::channel::oneshot;
use phantom_bsp::{Error, Gathered, Host, Result, Sums};
use phantom_transport::Exchange;
use tracing::debug;

use crate::load::Load;
use crate::loader::{Loader, Rounds};
use crate::numbering::{self, Numbering};
use crate::origins::{OriginPieces, Tally};
use crate::output::Sink;
use crate::placement::backup::Backup;
use crate::placement::kept::{self, Earlier, NotKept};
use crate::placement::migrate::{self, Migrated};
use crate::placement::record::Weights;
use crate::placement::{HashedGraph, Placement};
use crate::properties::{NumberedRows, VertexTable};
use crate::saved::{Saved, SavedWork};
use crate::source::Table;
use crate::string_ids::StringIds;
use crate::summary::{ShardSummary, Summary};
use crate::vertex_ids;
use crate::vertices::{HashShard, VertexTables};
use crate::{blocks, carried, copies, ghosts, partition};

/// Does this node's part of a load, except for the properties: all that a layout is built from. As soon as the input
/// may be read, it gives `properties` the rest of the load, which may run beside this or after it.
///
/// Once it has returned `Ok` on any node, every node's sink has been given its keys, ids and topologies. Unless the
/// exchange breaks, a failure on one node ends it on all, with one error. The summary counts no properties.
pub async fn load_topology(
    load: Load,
    sink: impl Sink,
    properties: oneshot::Sender<VertexTable>,
) -> Result<Summary> {
    let workers = load.workers.clone();
    let exchange = load.exchange.clone();
    let saved = load.saved.clone();
    let earlier = load.earlier.clone();
    workers
        .drive(
            async move { run(Loader::new(load, sink), exchange, saved, earlier.as_ref(), properties).await },
        )
        .await
}

async fn run(
    loader: Loader,
    exchange: Exchange,
    saved: Saved,
    earlier: Option<&Earlier>,
    properties: oneshot::Sender<VertexTable>,
) -> Result<Summary> {
    let mut rounds = Rounds::new(exchange, loader.workers.clone(), loader.output.clone());
    // The last attempt may hang in a read.
    let mut saved = loader.reading(Table::Both, saved.resume(&loader)).await;
    let saved = saved.as_mut().expect("it has been resumed");
    let outcome = store_topology(&loader, &mut rounds, saved, earlier, properties).await;
    agree(&mut rounds, outcome).await
}

/// Tells the other nodes of an error, and returns the one that all agree on.
pub(crate) async fn agree<T>(rounds: &mut Rounds, outcome: Result<T>) -> Result<T> {
    match outcome {
        Ok(value) => Ok(value),
        Err(error) => Err(rounds.abort(error).await),
    }
}

async fn store_topology(
    loader: &Loader,
    rounds: &mut Rounds,
    saved: &mut SavedWork,
    earlier: Option<&Earlier>,
    properties: oneshot::Sender<VertexTable>,
) -> Result<Summary> {
    let SavedWork { edges, placement: backup, .. } = saved;
    if edges.rows() > 0 {
        loader.input.note_rows();
    }
    let contents = copies::compare(loader, rounds).await?;
    // The table fills the links while the cores read the edges. Nobody may want it any more, if the load is being stopped.
    let (table, numbered) = VertexTable::new(loader);
    let _ = properties.send(table);
    loader.reading(Table::Edges, edges.read(loader, rounds)).await?;
    debug!(rows = edges.rows(), "the edges are read");
    // A node that has read none is now sent those of the others.
    loader.input.note_rows();
    if let Some(carry) = &loader.origins.carry {
        carried::carry(loader, rounds, carry, edges).await?;
        debug!("the rows of unchanged files are carried over");
    }
    let counts = [edges.rows(), edges.self_loops()];

    let tables = VertexTables::new(loader);
    let ghosts = ghosts::register_sections(loader, rounds, edges, &tables).await?;
    debug!("their ends are registered");
    if !edges.are_worth_keeping(loader) {
        edges.forget_ghosts();
    }
    let read_ids = vertex_ids::read(loader, rounds, &tables, &edges.findings);
    let requests = loader.reading(Table::Vertices, read_ids).await?;
    let recalled = match earlier {
        Some(earlier) => Some((&earlier.record, kept::recall(loader, rounds, earlier, &tables).await?)),
        None => None,
    };
    let (vertices, mut string_ids) = tables.rank(rounds).await?;
    let mut graph = HashedGraph { vertices, edges, ghosts };
    debug!("the vertices are ranked");

    let mut placement = None;
    let mut kept_from = None;
    let mut not_kept = None;
    if let Some((record, places)) = recalled {
        let kept = match places {
            Ok(places) => kept::place(loader, rounds, &graph, record, places).await?,
            Err(reason) => Err(reason),
        };
        kept_from = kept.is_ok().then_some(record);
        not_kept = kept.as_ref().err().copied();
        placement = kept.ok();
    }
    if placement.is_none() {
        placement = search(loader, rounds, &graph, backup).await?;
    }
    let mut weights = None;
    let mut migrated = None;
    if let Some(placement) = placement {
        weights = Some(Weights::of(loader, rounds, &graph.vertices, &placement).await?);
        migrated = migrate::migrate(loader, rounds, &graph.vertices, placement, string_ids.as_mut()).await?;
        debug!("the vertices have migrated");
    }

    let by_community = migrated.is_some();
    let (numbering, rows, (block_edges, inside)) = match migrated {
        Some(Migrated { numbering, locations }) => {
            let location =
                |local: usize, ordinal| locations[local][graph.vertices.rank(local, ordinal) as usize].into();
            let rows = requests.reply(loader, rounds, location).await?;
            let ends = graph.end_values(&loader.workers, |local, rank| locations[local][rank]);
            drop(locations);
            let locate = |_, location| numbering.locate(location);
            let edges = blocks::shuffle(loader, rounds, &numbering, ends, locate).await?;
            (numbering, rows, edges)
        }
        None => {
            loader.workers.map(&mut graph.vertices.local, HashShard::rank_by_degree);
            let numbering = Numbering::new(&graph.vertices.sizes);
            let location = |local: usize, ordinal| {
                numbering.location(loader.shards.local()[local], graph.vertices.rank(local, ordinal))
            };
            let rows = requests.reply(loader, rounds, location).await?;
            store_hashed_ids(loader, &graph, string_ids.as_ref()).await?;
            let ranks = graph.end_values(&loader.workers, |_, rank| rank as u32);
            let edges =
                blocks::shuffle(loader, rounds, &numbering, ranks, |shard, rank| (shard, rank)).await?;
            (numbering, rows, edges)
        }
    };
    // A node that has failed to take some edges says so here, so either all go on to the properties or none.
    let [inside, all] = rounds.sum([inside, counts[0] - counts[1]]).await?;
    debug!("the edges have reached their blocks");
    drop((graph, string_ids));
    if !edges.are_worth_keeping(loader) {
        edges.forget(loader);
    }
    let _ = numbered.send(NumberedRows { numbering: numbering.clone(), locations: rows });

    let origins = OriginPieces::new(loader);
    let packed = blocks::store(loader, rounds, &numbering, block_edges, &origins).await?;
    // Rows that are carried over lack the repeats within a file, which must not pass for decay. A share of no rows
    // is NaN, and is passed over.
    let shares_inside =
        [[inside, all], rounds.sum(origins.rows_inside()).await?].map(|[part, all]| part as f64 / all as f64);
    let inside = shares_inside.into_iter().fold(1.0, f64::min);
    origins.finish(&edges.findings).await?;
    let mut tallies = edges.findings.add_up(loader, rounds).await?;
    let contents = copies::note_contents(loader, &contents, &mut tallies).map(Box::new);
    edges.forget_carried();
    let summary = summarise(loader, rounds, &numbering, counts, tallies, &packed).await?;
    debug!("the blocks are packed");
    let placement = weights.filter(|_| by_community).map(|weights| match kept_from {
        Some(record) => weights.kept(record),
        None => weights.searched(inside),
    });
    // Only a lack of room keeps vertices from migrating.
    let not_kept = not_kept.or(kept_from.filter(|_| !by_community).map(|_| NotKept::NoRoom));
    Ok(Summary { by_community, placement, not_kept, contents, ..summary })
}

/// Searches for a placement, unless an earlier attempt has found one, and keeps it for the next attempt.
async fn search(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
    backup: &mut Backup,
) -> Result<Option<Placement>> {
    let mut placement = backup.restore(loader, rounds, &graph.vertices).await?;
    if placement.is_none() {
        placement = partition::place(loader, rounds, graph).await?;
    }
    debug!(is_found = placement.is_some(), "the search for a placement has ended");
    if let Some(placement) = &placement {
        backup.save(loader, rounds, placement).await?;
    }
    Ok(placement)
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

/// The barrier that ends the topology. `counts` has the rows and the self-loops that this node read.
async fn summarise(
    loader: &Loader,
    rounds: &mut Rounds,
    numbering: &Numbering,
    counts: [u64; 2],
    tallies: Vec<Tally>,
    packed: &blocks::Packed,
) -> Result<Summary> {
    let Sums(row_ends) = rounds.reduce(Sums(packed.row_ends.clone())).await?;
    let local_shards = loader.shards.local().iter().zip(&packed.links).map(|(&shard, &links)| {
        let stored = loader.output.stored(shard);
        let vertices = numbering.size(shard) as u32;
        (
            shard,
            ShardSummary {
                vertices,
                links,
                row_ends: row_ends[shard],
                pieces: stored.pieces,
                bytes: stored.bytes,
                id_bytes: stored.id_bytes,
                chunks: 0,
                row_pieces: stored.row_pieces,
                row_bytes: stored.row_bytes,
                origin_pieces: stored.origin_pieces,
                origin_bytes: stored.origin_bytes,
            },
        )
    });
    let gathered = Gathered(local_shards.collect());
    let contribution = (gathered, Sums([&counts[..], &[packed.distinct_edges]].concat()));
    let (Gathered(mut shards), Sums(sums)) = rounds.reduce(contribution).await?;
    let [mut rows, mut self_loops, edges] = sums.try_into().map_err(|_| Error::malformed())?;
    // Only the tallies count the repeats and self-loops of files that were not read.
    if !tallies.is_empty() {
        rows = tallies.iter().map(|tally| tally.rows).sum();
        self_loops = tallies.iter().map(|tally| tally.self_loops).sum();
    }
    shards.sort_unstable_by_key(|&(shard, _)| shard);
    Ok(Summary {
        vertices: numbering.vertices() as u64,
        edges,
        repeated_edges: rows - self_loops - edges,
        self_loops,
        by_community: false,
        placement: None,
        not_kept: None,
        tallies,
        contents: None,
        shards: shards.into_iter().map(|(_, summary)| summary).collect(),
    })
}

#[cfg(test)]
mod tests;
