//! Turns what a job says in its user's terms, its sources and its expressions, into places and values in this node's shards.
//!
//! The [`Lookups`] are kept shard by shard, so that they can go into a checkpoint and mean the same on any layout.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_algorithms::{Input, Readings, Registry, Stops};
use phantom_format::columns::{Bitmap, Value};
use phantom_format::graph::Piece;
use phantom_format::jobs::{Id, Job, UsedResult};
use phantom_protocol::{Fault, LaneSet, check_sampled_ids};

use crate::cache::Key;
use crate::columns::ShardColumns;
use crate::context::Context;
use crate::filters::{Condition, Verdicts};
use crate::id_index::IdIndex;
use crate::local_graph::LocalGraph;
use crate::lookup::{Answer, Question};
use crate::measures::{Measurement, Measuring};
use crate::run::Routes;
use crate::used::Elsewhere;

/// Filters are evaluated in batches of about this much text, so that a pass of long `IN` lists holds one at a time.
const BATCH_TEXT: usize = 256 << 10;

const WITHDRAWN: &str = "the job was withdrawn";

/// A shard's position among those that the node computes on, and an index in it.
type Place = (usize, u32);

/// For each of this node's shards, the isolated vertices that a job drops. Or else why a row fails the job.
pub type Dropped = Result<Vec<Bitmap>, String>;

/// What the filters and sources of a pass come to in each of this node's shards. Each shard's answer numbers them as
/// [`filters_of`] and [`sources_of`] do, and has the jobs' measures in order.
pub struct Lookups(Vec<Answer>);

/// The distinct filters of some jobs in order, each with the results that it reads.
fn filters_of<'j>(jobs: impl IntoIterator<Item = &'j Job>) -> BTreeMap<&'j str, &'j [UsedResult]> {
    jobs.into_iter().flat_map(|job| job.filters().map(|filter| (filter, &job.used[..]))).collect()
}

/// The distinct sources of some jobs in order.
fn sources_of(jobs: &[Job]) -> Vec<&Id> {
    BTreeSet::from_iter(jobs.iter().flat_map(|job| job.sources.iter().flatten())).into_iter().collect()
}

impl Lookups {
    /// Takes lookups from a checkpoint, unless they cannot be those of these jobs.
    pub fn checked(by_shard: Vec<Answer>, jobs: &[Job], algorithms: Registry) -> Option<Self> {
        let measures: usize = jobs.iter().map(|job| algorithms.measures(job).len()).sum();
        let filters = filters_of(jobs).len();
        let sources = sources_of(jobs).len();
        let fits = |shard: &Answer| {
            shard.verdicts.len() == filters
                && shard.measurements.len() == measures
                && shard.found.iter().all(|&(source, _)| source < sources)
        };
        by_shard.iter().all(fits).then_some(Self(by_shard))
    }

    pub fn by_shard(&self) -> &[Answer] {
        &self.0
    }

    /// For each shard, the vertices that pass the `where` of one of the jobs.
    pub fn graph_of(&self, job: &Job, jobs: &[Job], graph: &LocalGraph) -> Vec<Bitmap> {
        match filters_of(jobs).into_keys().position(|text| Some(text) == job.filter.as_deref()) {
            Some(filter) => self.select(filter, graph).vertices.to_vec(),
            None => graph.layout.numbering.sizes().map(Bitmap::ones).collect(),
        }
    }

    /// For each shard, the sources of one of the jobs that are among the vertices of its graph, if it has any sources. A vertex at which its
    /// `sources_where` overflows counts as one, and fails the job unless that drops it.
    pub fn sources_in(
        &self,
        job: &Job,
        jobs: &[Job],
        graph: &LocalGraph,
        in_graph: &[Bitmap],
    ) -> Option<Vec<Bitmap>> {
        let sets =
            match filters_of(jobs).into_keys().position(|text| Some(text) == job.sources_where.as_deref()) {
                Some(filter) => match self.select(filter, graph) {
                    Selection { vertices, overflowed: None, .. } => vertices,
                    Selection { vertices, overflowed: Some(doubtful), .. } => {
                        let either = |(a, b): (&Bitmap, &Bitmap)| Bitmap::from(a.as_arrow() | b.as_arrow());
                        Arc::new(vertices.iter().zip(&*doubtful).map(either).collect())
                    }
                },
                None => {
                    let (all, own) = (sources_of(jobs), BTreeSet::from_iter(job.sources.as_ref()?.iter()));
                    let named = |(shard, size): (&Answer, usize)| {
                        let found = shard.found.iter().filter(|&&(source, _)| own.contains(all[source]));
                        Bitmap::of_rows(found.map(|&(_, index)| index), size)
                    };
                    Arc::new(self.0.iter().zip(graph.layout.numbering.sizes()).map(named).collect())
                }
            };
        Some(sets.iter().zip(in_graph).map(|(set, in_graph)| set.intersection(in_graph)).collect())
    }

    /// Gives one of the jobs' measures its measurement in each shard.
    pub fn set_measurements(&mut self, measure: usize, by_shard: Vec<Measurement>) {
        self.0.iter_mut().zip(by_shard).for_each(|(shard, measured)| shard.measurements[measure] = measured);
    }

    /// Each job's input to the engine, given what any of them has `dropped`.
    pub fn inputs(
        &self,
        jobs: &[Job],
        dropped: &BTreeMap<usize, Dropped>,
        graph: &LocalGraph,
        algorithms: Registry,
    ) -> Vec<Input> {
        let filters = filters_of(jobs).into_keys().enumerate();
        let selections: BTreeMap<_, _> =
            filters.map(|(number, text)| (text, self.select(number, graph))).collect();
        let sources = sources_of(jobs);
        let mut places = BTreeMap::<&Id, Place>::new();
        for (position, shard) in self.0.iter().enumerate() {
            places.extend(shard.found.iter().map(|&(source, index)| (sources[source], (position, index))));
        }
        let mut measures = 0..0;
        let input = |(number, job): (usize, &Job)| {
            let [graph_filter, source_filter, stop_filter] =
                [&job.filter, &job.sources_where, &job.stop_where]
                    .map(|text| Some(&selections[text.as_deref()?]));
            let mut selection = graph_filter.map(|it| it.vertices.clone());
            let dropped = dropped.get(&number);
            if let Some(Ok(dropped)) = dropped {
                let left = |(shard, dropped): (usize, &Bitmap)| match &selection {
                    Some(graph) => graph[shard].without(dropped),
                    None => Bitmap::ones(dropped.len()).without(dropped),
                };
                selection = Some(Arc::new(dropped.iter().enumerate().map(left).collect()));
            }
            let within_graph = |shards: &[Bitmap]| match &selection {
                Some(graph) => shards.iter().zip(&**graph).map(|(a, b)| a.intersection(b)).collect(),
                None => shards.to_vec(),
            };
            // The graph's filter is needed at every vertex, and that of the sources only within the graph.
            let overflowed = |filter: Option<&Selection>| filter?.overflowed.clone();
            let has_overflowed = overflowed(graph_filter).is_some()
                || overflowed(source_filter)
                    .is_some_and(|it| within_graph(&it).iter().any(|it| it.count() > 0));
            measures = measures.end..measures.end + algorithms.measures(job).len();
            let (readings, failures): (Vec<_>, Vec<_>) = measures.clone().map(|it| self.readings(it)).unzip();
            let failures = job.filters().map(|filter| selections[filter].failure.clone()).chain(failures);
            let failures = failures.chain([dropped.and_then(|it| it.as_ref().err().cloned())]);
            let overflow = has_overflowed.then(|| phantom_filter::Error::overflow().to_string());
            Input {
                source_set: source_filter.map(|it| within_graph(&it.vertices)),
                selection,
                sources: job.sources.iter().flatten().map(|source| places.get(source).copied()).collect(),
                stops: stop_filter.map(|it| Stops {
                    certain: it.vertices.clone(),
                    doubtful: it.overflowed.clone().unwrap_or_else(|| self.bitmaps(graph, |_| None)),
                }),
                readings,
                edges: None,
                failure: failures.flatten().next().or(overflow),
                job: job.clone(),
            }
        };
        jobs.iter().enumerate().map(input).collect()
    }

    fn select(&self, filter: usize, graph: &LocalGraph) -> Selection {
        let passing = |shard: &Answer| Some(shard.verdicts[filter].as_ref().ok()?.passing.clone());
        let overflowed = |shard: &Answer| shard.verdicts[filter].as_ref().ok()?.overflowed.clone();
        Selection {
            vertices: self.bitmaps(graph, passing),
            overflowed: self.0.iter().find_map(overflowed).map(|_| self.bitmaps(graph, overflowed)),
            failure: self.0.iter().find_map(|shard| shard.verdicts[filter].clone().err()),
        }
    }

    /// A bitmap for each shard, which is empty unless one is picked from its answer.
    fn bitmaps(&self, graph: &LocalGraph, pick: impl Fn(&Answer) -> Option<Bitmap>) -> Arc<Vec<Bitmap>> {
        let shards = self.0.iter().zip(graph.layout.numbering.sizes());
        Arc::new(shards.map(|(shard, size)| pick(shard).unwrap_or_else(|| Bitmap::zeros(size))).collect())
    }

    /// One measure's records, or none and why it fails.
    fn readings(&self, measure: usize) -> (Readings, Option<String>) {
        match self.0.iter().map(|shard| shard.measurements[measure].clone()).collect() {
            Ok(shards) => (Readings(shards), None),
            Err(reason) => (Readings::default(), Some(reason)),
        }
    }
}

/// What one filter comes to on this node.
struct Selection {
    /// For each shard, those that pass it. There are none in a shard where it fails.
    vertices: Arc<Vec<Bitmap>>,
    /// For each shard, those that an overflow leaves in doubt, if there are any on this node.
    overflowed: Option<Arc<Vec<Bitmap>>>,
    /// Why it fails on some row, if it does.
    failure: Option<String>,
}

/// Looks up what the jobs of one pass name.
pub struct InputReader<'a> {
    pub node: &'a Arc<Context>,
    pub graph: &'a LocalGraph,
    pub routes: Routes,
    /// Whether to use the nodes' caches.
    pub sharing: bool,
}

impl InputReader<'_> {
    /// An expression that only `withdrawn` lanes have is not evaluated, since the results that it reads may be gone.
    pub async fn look_up(
        &self,
        jobs: &[Job],
        withdrawn: LaneSet,
        elsewhere: &Elsewhere,
    ) -> Result<Lookups, Fault> {
        let open = jobs.iter().enumerate().filter(|&(lane, _)| !withdrawn.contains(lane));
        let mut verdicts = self.select(&filters_of(open.map(|(_, job)| job)), elsewhere).await?;
        let mut shards = self.locate(&sources_of(jobs)).await?;
        for filter in filters_of(jobs).into_keys() {
            let skipped = || vec![Err(WITHDRAWN.to_owned()); shards.len()];
            let by_shard = verdicts.remove(filter).unwrap_or_else(skipped);
            shards.iter_mut().zip(by_shard).for_each(|(shard, verdicts)| shard.verdicts.push(verdicts));
        }
        for (lane, job) in jobs.iter().enumerate() {
            for measure in self.node.config.algorithms.measures(job) {
                let measuring = Measuring {
                    snapshot: self.graph.snapshot.clone(),
                    measure,
                    used: job.used.clone(),
                    elsewhere: elsewhere.clone(),
                    sharing: self.sharing,
                    only: Arc::default(),
                };
                let by_shard = match withdrawn.contains(lane) {
                    true => vec![Err(WITHDRAWN.to_owned()); shards.len()],
                    // All members aggregate these together, once each has its filters' verdicts.
                    false if job.reads_stored_rows => vec![Err(String::new()); shards.len()],
                    false => measuring.run(self.node, &self.routes).await?,
                };
                shards
                    .iter_mut()
                    .zip(by_shard)
                    .for_each(|(shard, measured)| shard.measurements.push(measured));
            }
        }
        Ok(Lookups(shards))
    }

    /// The user's ids of the sampled vertices with these keys, or why they are too many to list. Keys of other nodes'
    /// vertices are left out.
    pub async fn ids_of(&self, keys: &[i64]) -> Result<Result<Vec<Id>, String>, Fault> {
        let found = self.find_keys(keys.iter().copied());
        if !self.graph.snapshot.text_ids {
            return Ok(Ok(found.into_iter().map(|(key, _)| Id::Int(key)).collect()));
        }
        let mut ids = Vec::new();
        let mut bytes = 0;
        for in_shard in found.chunk_by(|(_, (one, _)), (_, (other, _))| one == other) {
            let (_, (position, _)) = in_shard[0];
            let columns = ShardColumns {
                node: self.node,
                snapshot: &self.graph.snapshot,
                route: &self.routes[position],
                sharing: self.sharing,
            };
            let column = columns.ids().await?;
            for &(_, (_, index)) in in_shard {
                let Value::String(id) = column.get(index as usize) else { continue };
                bytes += id.len();
                if let Err(reason) = check_sampled_ids(bytes) {
                    return Ok(Err(reason));
                }
                ids.push(Id::Text(String::from_utf8_lossy(id).into()));
            }
        }
        Ok(Ok(ids))
    }

    /// Each filter's verdicts on each shard.
    async fn select<'f>(
        &self,
        filters: &BTreeMap<&'f str, &[UsedResult]>,
        elsewhere: &Elsewhere,
    ) -> Result<BTreeMap<&'f str, Vec<Verdicts>>, Fault> {
        let mut verdicts = BTreeMap::new();
        for batch in in_batches(filters.keys().copied().collect()) {
            let condition = |&text: &&str| Condition { text: text.into(), used: filters[text].to_vec() };
            let answers =
                self.ask(batch.iter().map(condition).collect(), elsewhere.clone(), [].into()).await?;
            for (number, filter) in batch.into_iter().enumerate() {
                verdicts
                    .insert(filter, answers.iter().map(|answer| answer.verdicts[number].clone()).collect());
            }
        }
        Ok(verdicts)
    }

    /// For each shard, an answer with no verdicts that says which of these ids it has, and where.
    async fn locate(&self, ids: &[&Id]) -> Result<Vec<Answer>, Fault> {
        let mut keys = BTreeMap::new();
        let mut texts = Vec::new();
        let mut numbers_of_texts = Vec::new();
        for (number, id) in ids.iter().enumerate() {
            match id {
                // A job that skips missing sources may name ids of the wrong type.
                _ if matches!(id, Id::Text(_)) != self.graph.snapshot.text_ids => {}
                Id::Int(key) => drop(keys.insert(*key, number)),
                Id::Text(text) => {
                    texts.push(text.clone());
                    numbers_of_texts.push(number);
                }
            }
        }
        let mut shards = self.ask([].into(), Elsewhere::default(), texts.into()).await?;
        for (number, _) in shards.iter_mut().flat_map(|shard| &mut shard.found) {
            *number = numbers_of_texts[*number];
        }
        for (key, (position, index)) in self.find_keys(keys.keys().copied()) {
            shards[position].found.push((keys[&key], index));
        }
        Ok(shards)
    }

    async fn ask(
        &self,
        filters: Arc<[Condition]>,
        elsewhere: Elsewhere,
        ids: Arc<[String]>,
    ) -> Result<Vec<Answer>, Fault> {
        let question = Question {
            snapshot: self.graph.snapshot.clone(),
            filters,
            elsewhere,
            ids,
            sharing: self.sharing,
        };
        question.ask(self.node, &self.routes).await
    }

    /// A key says nothing of its shard, so every shard is asked. The layout has their keys, so nothing is read.
    fn find_keys(&self, keys: impl IntoIterator<Item = i64>) -> Vec<(i64, Place)> {
        let wanted = BTreeSet::from_iter(keys);
        if wanted.is_empty() {
            return Vec::new();
        }
        let layout = &self.graph.layout;
        let by_shard = self.node.workers.map(self.routes.iter().enumerate(), |(position, route)| {
            let shard = ShardColumns {
                node: self.node,
                snapshot: &self.graph.snapshot,
                route,
                sharing: self.sharing,
            };
            let index = shard.cached(Key::IdIndex(route.shard, Piece::KEYS)).unwrap_or_else(|| {
                let keys = || layout.keys(position).map(Value::Int);
                shard.keep_index(Piece::KEYS, IdIndex::new(shard.vertices(), keys))
            });
            let find = |&key: &i64| {
                let mut candidates = index.candidates(Value::Int(key));
                Some((key, (position, candidates.find(|&it| layout.key_at(position, it as usize) == key)?)))
            };
            let mut found = Vec::from_iter(wanted.iter().filter_map(find));
            found.sort_unstable_by_key(|&(_, place)| place);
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
