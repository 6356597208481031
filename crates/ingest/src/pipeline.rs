//! The phases of a load, in order. Every node runs this same program.

mod number;

use futures::channel::oneshot;
use phantom_bsp::{Error, Gathered, Result, Sums};
use phantom_transport::Exchange;
use tracing::debug;

use crate::blocks::{self, HeldLists};
use crate::ends::EndValues;
use crate::load::Load;
use crate::loader::{Loader, Rounds, agree};
use crate::numbered::{Directory, StoredIds};
use crate::numbering::Numbering;
use crate::origins::OriginPieces;
use crate::output::Sink;
use crate::properties::{NumberedRows, VertexTable};
use crate::records::origins::Tally;
use crate::records::progress::Numbered;
use crate::saved::{Saved, SavedWork};
use crate::source::Table;
use crate::summary::{ShardSummary, Summary};
use crate::{copies, hosting};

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
    workers.drive(async move { run(Loader::new(load, sink), exchange, saved, properties).await }).await
}

async fn run(
    loader: Loader,
    exchange: Exchange,
    saved: Saved,
    properties: oneshot::Sender<VertexTable>,
) -> Result<Summary> {
    let mut rounds = Rounds::new(exchange, loader.workers.clone(), loader.output.clone());
    // The last attempt may hang in a read.
    let mut saved = loader.reading(Table::Both, saved.resume(&loader)).await;
    let saved = saved.as_mut().expect("it has been resumed");
    let outcome = store_topology(&loader, &mut rounds, saved, properties).await;
    agree(&mut rounds, outcome).await
}

async fn store_topology(
    loader: &Loader,
    rounds: &mut Rounds,
    saved: &mut SavedWork,
    properties: oneshot::Sender<VertexTable>,
) -> Result<Summary> {
    let stored_ids = match &loader.numbered {
        Some(numbered) => StoredIds::fetch(loader, rounds, numbered).await?,
        None => None,
    };
    saved.prepare(loader, stored_ids.as_ref().map(|ids| ids.numbered.digest))?;
    let SavedWork { edges, placement: backup, held, digest, .. } = saved;
    if edges.rows() > 0 {
        loader.input.note_rows();
    }
    let contents = copies::compare(loader, rounds).await?;
    // The table fills the links while the cores read the edges. Nobody may want it any more, if the load is being stopped.
    let (table, tie_rows) = VertexTable::new(loader);
    let _ = properties.send(table);
    loader.reading(Table::Edges, edges.read(loader, rounds)).await?;
    debug!(rows = edges.rows(), "the edges are read");
    // A node that has read none is now sent those of the others.
    loader.input.note_rows();
    let counts = [edges.rows(), edges.self_loops()];

    // An earlier snapshot's ids and segments are read by the nodes that build their shards, and are little work.
    let has_no_past =
        stored_ids.is_none() && loader.earlier.is_none() && loader.origins.inheritance.is_none();
    let host = &if has_no_past { hosting::choose(loader, rounds, edges).await? } else { loader.clone() };
    let (numbered, Directory { mut locations, ghosts, requests }, inherited) = match stored_ids {
        Some(ids) => (ids.numbered.clone(), ids.recall(host, rounds, edges).await?, None),
        None => number::number(host, rounds, edges, backup).await?,
    };
    // The rows that a load has read beside inherited segments are not all of the graph.
    let own_digest = inherited.is_none().then_some(numbered.digest);
    let is_same = std::mem::replace(digest, own_digest).is_some_and(|it| Some(it) == own_digest);
    let earlier_lists = held.take().filter(|_| is_same);
    let lists = held.insert(HeldLists::resume(loader, earlier_lists));

    let numbering = Numbering::new(&numbered.sizes);
    let rows = requests.reply(host, rounds, |local, ordinal| locations[local][ordinal]).await?;
    let has_migrated = numbered.has_migrated;
    if !has_migrated {
        // An end's shard is then known, so its index is enough.
        loader.workers.map(locations.iter_mut().zip(host.shards.local()), |(locations, &shard)| {
            locations.iter_mut().for_each(|it| *it = numbering.index_in(shard, *it).into())
        });
    }
    let is_wide = has_migrated && numbering.is_wide();
    let ends = EndValues::locate(host, rounds, edges, ghosts, locations, is_wide).await?;
    debug!("the ends are located");
    loader.output.end_ids(own_digest.map(|_| &numbered));

    let locate = |high, low| if has_migrated { numbering.locate(high, low) } else { (high, low) };
    let (mut block_edges, inside) = blocks::shuffle(loader, rounds, &numbering, ends, locate, lists).await?;
    // A node that has failed to take some edges says so here, so either all go on to the properties or none.
    let [inside, all] = rounds.sum([inside, counts[0] - counts[1]]).await?;
    debug!("the edges have reached their blocks");
    held.take_if(|_| own_digest.is_none());
    saved.make_room_for_shards(loader);
    if saved.held.is_some() {
        block_edges.keep();
    }
    let edges = &saved.edges;
    let Numbered { record, not_kept, not_placed, was_hurried, .. } = numbered;
    let _ = tie_rows.send(NumberedRows { numbering: numbering.clone(), locations: rows });

    let origins = OriginPieces::new(loader);
    let packed = blocks::store(loader, rounds, &numbering, block_edges, &origins, inherited.as_ref()).await?;
    // Rows that are inherited lack the repeats within a file, which must not pass for decay. A share of no rows
    // is NaN, and is passed over.
    let shares_inside =
        [[inside, all], rounds.sum(origins.rows_inside()).await?].map(|[part, all]| part as f64 / all as f64);
    let inside = shares_inside.into_iter().fold(1.0, f64::min);
    origins.finish(&edges.findings).await?;
    let mut tallies = edges.findings.add_up(loader, rounds).await?;
    let contents = copies::note_contents(loader, &contents, &mut tallies).map(Box::new);
    let summary = summarise(loader, rounds, &numbering, counts, tallies, &packed).await?;
    debug!("the blocks are packed");
    // A placement that is kept is still judged by the last search.
    let placement = record.map(|record| if record.age == 0 { record.with_inside(inside) } else { record });
    Ok(Summary {
        by_community: placement.is_some(),
        placement,
        not_kept,
        not_placed,
        was_hurried,
        contents,
        ..summary
    })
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
                key_bytes: stored.key_bytes,
                chunks: 0,
                row_pieces: stored.row_pieces,
                row_bytes: stored.row_bytes,
                origin_pieces: stored.origin_pieces,
                origin_bytes: stored.origin_bytes,
                block_bytes: stored.block_bytes,
                merged_bytes: stored.merged_bytes,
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
        not_placed: None,
        was_hurried: false,
        tallies,
        contents: None,
        shards: shards.into_iter().map(|(_, summary)| summary).collect(),
    })
}

#[cfg(test)]
mod tests;
