//! Evaluates what an algorithm [measures](Measure), on the shards that this node computes on.
//!
//! A measure's records are about as large as the columns that it names. So unlike a filter it is evaluated here, and only
//! those columns are fetched if the shard is on another disk.

use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::Either;
use futures::{StreamExt, TryStreamExt, stream};
use phantom_filter::{Quantity, Recorder};
use phantom_format::columns::{Column, Field};
use phantom_format::jobs::{Measure, Measured, UsedResult};
use phantom_protocol::memory::SHARDS_FOR_ONE_AT_ONCE;
use phantom_protocol::{Fault, Route, Snapshot};

use crate::columns::{ShardColumns, numbers_of};
use crate::context::Context;
use crate::scan::{Rows, Scan};
use crate::used::Elsewhere;

/// A measure's records in one shard, or why it fails there.
pub type Measurement = Result<Arc<Measured>, String>;

/// One measure of one job.
pub struct Measuring {
    pub snapshot: Arc<Snapshot>,
    pub measure: Measure,
    pub used: Vec<UsedResult>,
    pub elsewhere: Elsewhere,
    /// Whether to use the node's cache.
    pub sharing: bool,
    /// For some shards, the only indices whose records are needed. A shard that has none has no records at all.
    pub only: Arc<BTreeMap<u32, Vec<u32>>>,
}

impl Measuring {
    /// Gives a measurement for each route.
    pub async fn run(self, node: &Arc<Context>, routes: &[Route]) -> Result<Vec<Measurement>, Fault> {
        let quantity = match Quantity::parse(&self.measure) {
            Ok(quantity) => quantity,
            Err(error) => return Ok(vec![Err(error.in_measure(&self.measure.text)); routes.len()]),
        };
        let shared = Arc::new((self, quantity, node.clone()));
        let measure = |route: Route| {
            let shared = shared.clone();
            let is_few = shared.0.only.contains_key(&route.shard);
            let work = async move { shared.0.in_shard(&shared.1, &shared.2, &route).await };
            // Handing a few vertices to another thread would take longer than they do.
            if is_few { Either::Left(work) } else { Either::Right(node.workers.drive(work)) }
        };
        let at_once = routes.len().div_ceil(SHARDS_FOR_ONE_AT_ONCE).clamp(1, node.workers.threads());
        stream::iter(routes.to_vec()).map(measure).buffered(at_once).try_collect().await
    }

    async fn in_shard(
        &self,
        quantity: &Quantity,
        node: &Context,
        route: &Route,
    ) -> Result<Measurement, Fault> {
        let shard = &ShardColumns { node, snapshot: &self.snapshot, route, sharing: self.sharing };
        let names = &quantity.columns_in(&self.snapshot.fields);
        let only = self.only.get(&route.shard).map(Vec::as_slice);
        let vertices = if only == Some(&[]) { 0 } else { shard.vertices() };
        let begin = |fields: &[Field]| {
            quantity.bind(fields, &self.snapshot.edge_fields).map(|it| (it.blank(vertices), it))
        };
        let keys = if quantity.reads_keys() && vertices > 0 { Some(shard.keys().await?) } else { None };
        let keys = keys.as_deref().map_or(&[][..], numbers_of);
        let record = |(measured, recorder): &mut (Measured, Recorder), rows: &Rows| {
            let keys =
                Column::ints(rows.indices.iter().filter_map(|&it| keys.get(it as usize).copied()).collect());
            let column = |name: &str| if name == Quantity::KEY { &keys } else { &*rows.columns[name] };
            recorder.record(rows.indices, column, measured)
        };
        let scanned = Scan { shard, elsewhere: &self.elsewhere, used: &self.used, names, only }
            .run(begin, record)
            .await?;
        let reason = |error: &phantom_filter::Error| error.in_measure(&self.measure.text);
        Ok(scanned.map(|(measured, _)| measured.into()).map_err(|failure| failure.describe(reason)))
    }
}
