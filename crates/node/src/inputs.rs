//! Turns what a job says in its user's terms, `where`, `sources` and `sources_where`, into places in this node's shards.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_algorithms::Input;
use phantom_format::columns::{Bitmap, Value};
use phantom_format::jobs::{Id, Job, UsedResult};
use phantom_protocol::{Directory, Fault};

use crate::columns::ShardColumns;
use crate::context::Context;
use crate::filters::Condition;
use crate::local_graph::LocalGraph;
use crate::lookup::{Answer, Question};
use crate::run::Routes;

/// Filters are evaluated in batches of about this much text, so that a pass of long `IN` lists holds one at a time.
const BATCH_TEXT: usize = 256 << 10;

/// A shard's position among those that the node computes on, and an index in it.
type Place = (usize, u32);

/// The vertices that pass a filter, for each of those shards, or why the filter fails on one of their rows.
type Selection = Result<Arc<Vec<Bitmap>>, String>;

/// Looks up what the jobs of one pass name.
pub struct InputReader<'a> {
    pub node: &'a Context,
    pub graph: &'a LocalGraph,
    pub routes: Routes,
    pub directory: &'a Directory,
    /// Whether to use the nodes' caches.
    pub sharing: bool,
}

impl InputReader<'_> {
    /// Each job's input, and why its filter failed on this node, if it did.
    ///
    /// The other nodes do not know of such a failure, so the job still runs, on all of this node's vertices. Reporting
    /// the reason in place of its answer then fails that job alone.
    pub async fn inputs(&self, jobs: &[Job]) -> Result<(Vec<Input>, Vec<Option<String>>), Fault> {
        let filters = jobs.iter().flat_map(|job| job.filters().map(|filter| (filter, &job.used[..])));
        let selections = self.select(&filters.collect()).await?;
        let places = self.locate(jobs.iter().flat_map(|job| job.sources.iter().flatten()).collect()).await?;
        let everything = |_| {
            let shards = self.graph.layout.numbering.sizes();
            Arc::new(shards.map(Bitmap::ones).collect())
        };
        let failure = |job: &Job| job.filters().find_map(|filter| selections[filter].clone().err());
        let source_set = |job: &Job, graph: Option<&Vec<Bitmap>>| {
            let picked = selections[job.sources_where.as_deref()?].as_deref();
            let within = |position: usize| match (picked, graph) {
                (Ok(picked), Some(graph)) => Bitmap::intersection(&picked[position], &graph[position]),
                (Ok(picked), None) => picked[position].clone(),
                (Err(_), _) => Bitmap::zeros(self.graph.layout.numbering.shard_size(position)),
            };
            Some((0..self.routes.len()).map(within).collect())
        };
        let input = |job: &Job| {
            let selection =
                job.filter.as_deref().map(|filter| selections[filter].clone().unwrap_or_else(everything));
            Input {
                source_set: source_set(job, selection.as_deref()),
                selection,
                sources: job.sources.iter().flatten().map(|source| places.get(source).copied()).collect(),
                job: job.clone(),
            }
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
            let columns = ShardColumns {
                node: self.node,
                snapshot: &self.graph.snapshot,
                route: &self.routes[position],
                sharing: self.sharing,
            };
            if let Value::String(id) = columns.ids().await?.get(index as usize) {
                ids.push(Id::Text(String::from_utf8_lossy(id).into()));
            }
        }
        Ok(ids)
    }

    async fn select<'f>(
        &self,
        filters: &BTreeMap<&'f str, &[UsedResult]>,
    ) -> Result<BTreeMap<&'f str, Selection>, Fault> {
        let mut selections = BTreeMap::new();
        for batch in in_batches(filters.keys().copied().collect()) {
            let condition = |&text: &&str| Condition { text: text.into(), used: filters[text].to_vec() };
            let answers = self.ask(batch.iter().map(condition).collect(), [].into()).await?;
            for (number, filter) in batch.into_iter().enumerate() {
                let shards = answers.iter().map(|answer| answer.verdicts[number].clone());
                selections.insert(filter, shards.collect::<Result<_, _>>().map(Arc::new));
            }
        }
        Ok(selections)
    }

    /// The places of the vertices with these ids. Other nodes' vertices are left out.
    async fn locate(&self, ids: BTreeSet<&Id>) -> Result<BTreeMap<Id, Place>, Fault> {
        let mut keys = Vec::new();
        let mut texts = Vec::new();
        for id in ids {
            match id {
                Id::Int(key) => keys.push(*key),
                Id::Text(text) => texts.push(text.clone()),
            }
        }
        let mut places: BTreeMap<_, _> =
            self.find_keys(keys).into_iter().map(|(key, place)| (Id::Int(key), place)).collect();
        let texts: Arc<[String]> = texts.into();
        for (position, answer) in self.ask([].into(), texts.clone()).await?.into_iter().enumerate() {
            for (number, index) in answer.found {
                places.insert(Id::Text(texts[number].clone()), (position, index));
            }
        }
        Ok(places)
    }

    async fn ask(&self, filters: Arc<[Condition]>, ids: Arc<[String]>) -> Result<Vec<Answer>, Fault> {
        let question = Question {
            snapshot: self.graph.snapshot.clone(),
            filters,
            directory: self.directory.clone(),
            ids,
            sharing: self.sharing,
        };
        question.ask(self.node, &self.routes).await
    }

    /// A key says nothing of its shard, so every shard is searched. A Bloom filter with one hash spares nearly
    /// all other keys the lookup in the set.
    fn find_keys(&self, keys: impl IntoIterator<Item = i64>) -> Vec<(i64, Place)> {
        let wanted = BTreeSet::from_iter(keys);
        if wanted.is_empty() {
            return Vec::new();
        }
        let hash = |key: i64| ((key as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 49) as usize;
        let mut maybe_wanted = vec![false; 1 << 15];
        for &key in &wanted {
            maybe_wanted[hash(key)] = true;
        }
        let by_shard = self.node.workers.map(0..self.routes.len(), |position| {
            let mut found = Vec::new();
            self.graph.layout.keys(position).enumerate().for_each(|(index, key)| {
                if maybe_wanted[hash(key)] && wanted.contains(&key) {
                    found.push((key, (position, index as u32)));
                }
            });
            found
        });
        by_shard.concat()
    }
}

fn in_batches(filters: BTreeSet<&str>) -> Vec<Vec<&str>> {
    let mut batches: Vec<Vec<&str>> = Vec::new();
    let mut text = 0;
    for filter in filters {
        text += filter.len();
        match batches.last_mut() {
            Some(batch) if text <= BATCH_TEXT => batch.push(filter),
            _ => {
                batches.push(vec![filter]);
                text = filter.len();
            }
        }
    }
    batches
}
