//! The part of a load that stores the properties, on an exchange of its own.

use phantom_bsp::{Gathered, Result};
use phantom_transport::Exchange;
use tracing::debug;

use super::Properties;
use super::later::LaterColumns;
use crate::loader::{Loader, Rounds};
use crate::numbering::Numbering;
use crate::output::Stored;
use crate::pipeline::agree;
use crate::summary::Summary;
use crate::vertex_ids::RowLocations;

/// A load whose vertices have their numbers, and whose properties have yet to be stored. All nodes make the same calls.
pub struct PropertyLoad {
    loader: Loader,
    rounds: Rounds,
    numbering: Numbering,
    locations: RowLocations,
    /// Present if some columns have been stored already.
    later: Option<LaterColumns>,
}

/// What the properties add to each shard.
pub struct StoredProperties(Vec<(usize, Stored)>);

impl PropertyLoad {
    pub(crate) fn new(
        loader: &Loader,
        exchange: Exchange,
        numbering: Numbering,
        locations: RowLocations,
    ) -> Self {
        let loader = loader.with_own_output();
        let rounds = Rounds::new(exchange, loader.workers.clone(), loader.output.clone());
        Self { loader, rounds, numbering, locations, later: None }
    }

    /// Stores the orders and the `named` columns ahead of the rest, if every node names some and that saves much
    /// waiting. Returns those that every node's sink has then been given.
    pub async fn store_first(mut self, named: Option<Vec<usize>>) -> Result<(Self, Option<Vec<usize>>)> {
        let workers = self.loader.workers.clone();
        let store = async move {
            let Self { loader, rounds, numbering, locations, .. } = &mut self;
            let outcome =
                Properties { loader, numbering, locations }.store_first(rounds, named.as_deref()).await;
            let (first, later) = agree(rounds, outcome).await?.unzip();
            Ok((Self { later, ..self }, first))
        };
        workers.drive(store).await
    }

    /// Stores all that is left. Once it has returned `Ok` on any node, every node's sink has been given all of it.
    pub async fn finish(mut self) -> Result<StoredProperties> {
        let workers = self.loader.workers.clone();
        let finish = async move {
            let outcome = self.store_rest().await;
            let outcome = agree(&mut self.rounds, outcome).await;
            // The exchange's buffers are freed with it.
            drop(self.rounds);
            self.loader.workers.release_memory();
            outcome
        };
        workers.drive(finish).await
    }

    async fn store_rest(&mut self) -> Result<StoredProperties> {
        let Self { loader, rounds, numbering, locations, later } = self;
        let properties = Properties { loader, numbering, locations };
        match later {
            Some(later) => properties.store_later(rounds, later).await?,
            None => properties.store_all(rounds).await?,
        }
        debug!("the rows have reached their shards");
        let own = loader.shards.local().iter().map(|&shard| (shard, loader.output.stored(shard)));
        let Gathered(all) = rounds.reduce(Gathered(own.collect())).await?;
        Ok(StoredProperties(all))
    }
}

impl StoredProperties {
    /// The summary of the whole snapshot, from that of its topology.
    pub fn add_to(mut self, mut summary: Summary) -> Summary {
        self.0.sort_unstable_by_key(|&(shard, _)| shard);
        for (shard, (_, stored)) in summary.shards.iter_mut().zip(self.0) {
            shard.pieces += stored.pieces;
            shard.bytes += stored.bytes;
        }
        summary
    }
}
