//! Stores the vertex table where it is read, and ties its rows to their vertices.
//!
//! No value goes to its vertex's shard until a job names its column. So the [`copy`] needs no other node, and can be made
//! while the edges are being read. Once the vertices have their numbers, each shard learns the [`order`] in which its rows will come.

mod copy;
mod order;
mod split_writer;

use std::collections::BTreeMap;

use futures::channel::oneshot;
use phantom_bsp::{Gathered, Result};
use phantom_transport::Exchange;
use tracing::debug;

use crate::loader::{Loader, Rounds, agree};
use crate::numbering::Numbering;
use crate::output::Stored;
use crate::summary::Summary;
use crate::vertex_ids::RowLocations;

/// The size of one chunk of all of a shard's columns, memory permitting. Many columns get some bytes each.
const CHUNK_BYTES: usize = 1 << 20;
const CHUNK_BYTES_A_COLUMN: usize = 64 << 10;

/// About the most that one chunk takes, of all of so many columns together. Any one of them may have nearly all of it.
pub fn largest_chunk(columns: usize) -> usize {
    CHUNK_BYTES.max(columns * CHUNK_BYTES_A_COLUMN)
}

/// By split, the [widths](phantom_format::graph::SplitIndex::widths) of its rows.
type Widths = BTreeMap<usize, Vec<(u64, u32)>>;

/// This node's share of a vertex table.
pub struct VertexTable {
    loader: Loader,
    numbered: oneshot::Receiver<NumberedRows>,
}

/// Where the vertices of those rows are.
pub(crate) struct NumberedRows {
    pub numbering: Numbering,
    pub locations: RowLocations,
}

/// What the properties add to a snapshot's shards.
pub struct StoredProperties {
    /// Each shard, what it has stored, and how many chunks its order has.
    shards: Vec<(usize, Stored, u32)>,
}

impl VertexTable {
    pub(crate) fn new(loader: &Loader) -> (Self, oneshot::Sender<NumberedRows>) {
        let (sender, numbered) = oneshot::channel();
        (Self { loader: loader.for_properties(), numbered }, sender)
    }

    /// Stores it, beside the topology or after it. Once this has returned something on any node, every node's sink has been
    /// given all of it. It returns nothing if the topology fails first.
    ///
    /// The `exchange` must be used for nothing else. It is opened late, because a node's exchanges share its buffers.
    pub async fn store(self, exchange: impl FnOnce() -> Exchange) -> Result<Option<StoredProperties>> {
        let Self { loader, numbered } = self;
        let workers = loader.workers.clone();
        let copier = loader.clone();
        let copied = workers.drive(async move { Ok(copy::store(&copier).await) });
        let Ok((widths, rows)) = futures::try_join!(copied, numbered) else { return Ok(None) };
        let mut rounds = Rounds::new(exchange(), workers.clone(), loader.output.clone());
        let finish = async move {
            let outcome = async { tie(&loader, &mut rounds, rows, widths?).await }.await;
            let outcome = agree(&mut rounds, outcome).await;
            // The exchange's buffers are freed with it.
            drop(rounds);
            loader.workers.release_memory_if_much();
            outcome.map(Some)
        };
        workers.drive(finish).await
    }
}

async fn tie(
    loader: &Loader,
    rounds: &mut Rounds,
    rows: NumberedRows,
    widths: Widths,
) -> Result<StoredProperties> {
    let chunks = order::store(loader, rounds, &rows, &widths).await?;
    debug!("the rows are tied to their vertices");
    let own = loader.shards.local().iter().zip(chunks);
    let own = own.map(|(&shard, chunks)| (shard, loader.output.stored(shard), chunks));
    let Gathered(shards) = rounds.reduce(Gathered(own.collect())).await?;
    Ok(StoredProperties { shards })
}

impl StoredProperties {
    /// The summary of the whole snapshot, from that of its topology.
    pub fn add_to(self, mut summary: Summary) -> Summary {
        for (shard, stored, chunks) in self.shards {
            let shard = &mut summary.shards[shard];
            shard.pieces += stored.pieces;
            shard.bytes += stored.bytes;
            shard.chunks = chunks;
        }
        summary
    }
}
