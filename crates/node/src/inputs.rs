//! Turns what a job says in its user's terms, `where` and `sources`, into places in this node's shards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;

use phantom_algorithms::Input;
use phantom_format::columns::{Bitmap, Column, Value};

use phantom_format::graph::Piece;
use phantom_format::jobs::{Id, Job};
use phantom_protocol::{Fault, Route, Snapshot};

use crate::cache::Key;
use crate::local_graph::LocalGraph;
use crate::run::Run;

/// A shard's position among those that the node owns, and an index in it.
type Place = (usize, u32);

/// Reads a graph's columns for one pass.
pub struct InputReader<'a> {
    pub run: &'a Run,
    pub graph: &'a LocalGraph,
    pub routes: &'a [Route],
    /// Whether to use the node's cache.
    pub sharing: bool,
}

impl InputReader<'_> {
    /// Each job's input, and why its filter failed on this node, if it did.
    ///
    /// The other nodes do not know of such a failure, so the job still runs, on all of this node's vertices. Reporting
    /// the reason in place of its answer then fails that job alone.
    pub async fn inputs(&self, jobs: &[Job]) -> Result<(Vec<Input>, Vec<Option<String>>), Fault> {
        let selections = self.select(jobs.iter().filter_map(|job| job.filter.as_deref()).collect()).await?;
        let places = self.locate(jobs.iter().flat_map(|job| job.sources.iter().flatten()).collect()).await?;
        let everything = |_| {
            let shards = (0..self.routes.len()).map(|position| self.graph.layout.keys(position).len());
            Arc::new(shards.map(Bitmap::ones).collect())
        };
        let failure = |job: &Job| selections[job.filter.as_deref()?].clone().err();
        let input = |job: &Job| Input {
            selection: job
                .filter
                .as_deref()
                .map(|filter| selections[filter].clone().unwrap_or_else(everything)),
            sources: job.sources.iter().flatten().map(|source| places.get(source).copied()).collect(),
            job: job.clone(),
        };
        Ok(jobs.iter().map(|job| (input(job), failure(job))).unzip())
    }

    /// The user's ids of the vertices with these keys. Keys of other nodes' vertices are left out.
    pub async fn ids_of(&self, keys: &[i64]) -> Result<Vec<Id>, Fault> {
        let mut ids = Vec::new();
        for (key, (position, index)) in self.find_keys(keys.iter().copied()) {
            if !self.graph.snapshot.text_ids {
                ids.push(Id::Int(key));
                continue;
            }
            let column = self.ids(position).await?;
            ids.extend(
                text(column.get(index as usize)).map(|id| Id::Text(String::from_utf8_lossy(id).into())),
            );
        }
        Ok(ids)
    }

    /// The places of the vertices with these ids. Other nodes' vertices are left out.
    async fn locate(&self, ids: BTreeSet<&Id>) -> Result<BTreeMap<Id, Place>, Fault> {
        let mut keys = Vec::new();
        let mut texts = BTreeMap::new();
        for id in ids {
            match id {
                Id::Int(key) => keys.push(*key),
                Id::Text(text) => {
                    texts.insert(text.as_bytes(), id);
                }
            }
        }
        let mut places: BTreeMap<_, _> =
            self.find_keys(keys).into_iter().map(|(key, place)| (Id::Int(key), place)).collect();
        for position in (0..self.routes.len()).filter(|_| !texts.is_empty()) {
            let column = self.ids(position).await?;
            let found =
                column.iter().zip(0..).filter_map(|(id, index)| Some((*texts.get(text(id)?)?, index)));
            places.extend(found.map(|(id, index)| (id.clone(), (position, index))));
        }
        Ok(places)
    }

    /// A key says nothing of its shard, so every shard is searched. A Bloom filter with one hash spares nearly
    /// all other keys the lookup in the set.
    fn find_keys(&self, keys: impl IntoIterator<Item = i64>) -> Vec<(i64, Place)> {
        let wanted = BTreeSet::from_iter(keys);
        let hash = |key: i64| ((key as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 49) as usize;
        let mut maybe_wanted = vec![false; 1 << 15];
        for &key in &wanted {
            maybe_wanted[hash(key)] = true;
        }
        let scans = (0..self.routes.len()).filter(|_| !wanted.is_empty()).flat_map(|position| {
            let keys = self.graph.layout.keys(position).iter().zip(0..);
            let found = keys.filter(|&(&key, _)| maybe_wanted[hash(key)] && wanted.contains(&key));
            found.map(move |(&key, index)| (key, (position, index)))
        });
        scans.collect()
    }

    /// One shard's ids, in index order.
    pub async fn ids(&self, position: usize) -> Result<Arc<Column>, Fault> {
        if self.graph.snapshot.text_ids {
            self.column(position, Piece::IDS).await
        } else {
            Ok(Column::ints(self.graph.layout.keys(position).to_vec()).into())
        }
    }

    pub async fn piece(&self, position: usize, piece: Piece) -> Result<Bytes, Fault> {
        let route = &self.routes[position];
        Ok(self
            .run
            .node
            .replicas
            .fetch(Snapshot::blob(self.graph.snapshot.id, route.shard, piece), &route.sources)
            .await?)
    }

    pub fn cached<T: Send + Sync + 'static>(&self, key: Key) -> Option<Arc<T>> {
        self.sharing.then(|| self.run.node.cache.get(self.graph.id, key))?
    }

    pub fn keep<T: Send + Sync + 'static>(&self, key: Key, value: T, bytes: usize) -> Arc<T> {
        let value = Arc::new(value);
        if self.sharing {
            self.run.node.cache.put(self.graph.id, key, value.clone(), bytes);
        }
        value
    }
}

fn text(id: Value<'_>) -> Option<&[u8]> {
    if let Value::String(bytes) = id { Some(bytes) } else { None }
}
