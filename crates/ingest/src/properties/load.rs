//! The part of a load that stores the properties, on an exchange of its own.

use phantom_bsp::{Gathered, Result};
use phantom_transport::Exchange;
use tracing::debug;

use super::later::LaterColumns;
use crate::loader::{Loader, Rounds};
use crate::numbering::Numbering;
use crate::output::Stored;
use crate::pipeline::agree;
use crate::summary::Summary;
use crate::vertex_ids::RowLocations;

/// The rows of a load whose vertices have their numbers.
pub struct NumberedRows {
    pub(super) loader: Loader,
    pub(super) numbering: Numbering,
    pub(super) locations: RowLocations,
}

/// A load whose properties have yet to be stored. All nodes make the same calls.
pub struct PropertyLoad {
    rows: NumberedRows,
    rounds: Rounds,
    /// Present if some columns have been stored already.
    later: Option<LaterColumns>,
}

/// What the properties add to a snapshot.
pub struct StoredProperties {
    shards: Vec<(usize, Stored)>,
}

impl NumberedRows {
    pub(crate) fn new(loader: &Loader, numbering: Numbering, locations: RowLocations) -> Self {
        Self { loader: loader.for_properties(), numbering, locations }
    }

    /// Prepares to store them over an exchange of their own. Open it no sooner, because a node's exchanges share its buffers.
    pub fn over(self, exchange: Exchange) -> PropertyLoad {
        let rounds = Rounds::new(exchange, self.loader.workers.clone(), self.loader.output.clone());
        PropertyLoad { rows: self, rounds, later: None }
    }
}

impl PropertyLoad {
    /// Stores the orders and the `named` columns ahead of the rest, if every node names some and that saves much
    /// waiting. Returns those that every node's sink has then been given.
    pub async fn store_first(mut self, named: Option<Vec<usize>>) -> Result<(Self, Option<Vec<usize>>)> {
        let workers = self.rows.loader.workers.clone();
        let store = async move {
            let outcome = self.rows.store_first(&mut self.rounds, named.as_deref()).await;
            let (first, later) = agree(&mut self.rounds, outcome).await?.unzip();
            Ok((Self { later, ..self }, first))
        };
        workers.drive(store).await
    }

    /// Stores all that is left. Once it has returned `Ok` on any node, every node's sink has been given all of it.
    pub async fn finish(mut self) -> Result<StoredProperties> {
        let workers = self.rows.loader.workers.clone();
        let finish = async move {
            let outcome = self.store_rest().await;
            let outcome = agree(&mut self.rounds, outcome).await;
            // The exchange's buffers are freed with it.
            drop(self.rounds);
            self.rows.loader.workers.release_memory_if_much();
            outcome
        };
        workers.drive(finish).await
    }

    async fn store_rest(&mut self) -> Result<StoredProperties> {
        let Self { rows, rounds, later } = self;
        let loader = &rows.loader;
        match later {
            Some(later) => rows.store_later(rounds, later).await?,
            None => rows.store_all(rounds).await?,
        }
        debug!("the rows have reached their shards");
        let own = loader.shards.local().iter().map(|&shard| (shard, loader.output.stored(shard)));
        let Gathered(shards) = rounds.reduce(Gathered(own.collect())).await?;
        Ok(StoredProperties { shards })
    }
}

impl StoredProperties {
    /// The summary of the whole snapshot, from that of its topology.
    pub fn add_to(mut self, mut summary: Summary) -> Summary {
        self.shards.sort_unstable_by_key(|&(shard, _)| shard);
        for (shard, (_, stored)) in summary.shards.iter_mut().zip(self.shards) {
            shard.pieces += stored.pieces;
            shard.bytes += stored.bytes;
        }
        summary
    }
}
