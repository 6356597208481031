//! Evaluates filters on one shard.
//!
//! Filters run on a few chunks of properties at a time as they are stored, and only their verdicts, a bit each, are
//! moved into the order of the vertices. Those that read only the snapshot share one reading of it. One that also
//! reads other jobs' results runs by itself, on as many rows of those as are [read](crate::used) at a time.
//!
//! Whatever is wrong with a filter is among its verdicts, and fails only its own jobs. A [`Fault`] would fail the pass.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_filter::{self as filter, Filter, Predicate};
use phantom_format::columns::{Bitmap, Column};
use phantom_format::jobs::{UsedResult, as_written};
use phantom_protocol::memory::FILTER_WINDOW;
use phantom_protocol::{Directory, Fault, Snapshot};
use serde::{Deserialize, Serialize};

use crate::columns::ShardColumns;
use crate::used::UsedColumns;

/// At most so many chunks of columns are read together before the filters run on them.
const MOST_CHUNKS: usize = 8;

const LONGEST_REASON: usize = 1000;

/// Which of a shard's vertices pass a filter, or why the filter fails on one of its rows.
pub type Verdicts = Result<Bitmap, String>;

/// A filter, and the results that it may read. Its text alone tells it from any other: see
/// [`Job::bind`](phantom_format::jobs::Job::bind).
#[derive(Clone, Serialize, Deserialize)]
pub struct Condition {
    pub text: String,
    pub used: Vec<UsedResult>,
}

/// Some filters, ready to run on any shard of a snapshot.
pub struct Filters {
    conditions: Arc<[Condition]>,
    prepared: Vec<Prepared>,
    directory: Directory,
    /// The columns that any of those on the snapshot alone reads.
    columns: BTreeSet<String>,
}

enum Prepared {
    OnSnapshot(Predicate),
    /// Only a stored part says what types a result's columns have, so this is bound once that has been read.
    OnResults(Filter),
    /// Why it can run on no shard.
    Refused(String),
}

/// Some vertices of one shard, and the columns that the filters name.
struct Rows<'a> {
    indices: &'a [u32],
    columns: BTreeMap<&'a str, Arc<Column>>,
}

impl Filters {
    pub fn prepare(conditions: Arc<[Condition]>, snapshot: &Snapshot, directory: Directory) -> Self {
        let fields = snapshot.filterable();
        let mut columns = BTreeSet::new();
        let mut prepare = |Condition { text, used }: &Condition| {
            let filter = Filter::parse(as_written(text, used))?;
            if !used.is_empty() {
                return Ok(Prepared::OnResults(filter));
            }
            let predicate = filter.bind(&fields)?;
            columns.extend(filter.columns_in(&fields));
            Ok(Prepared::OnSnapshot(predicate))
        };
        let or_refused = |it| prepare(it).unwrap_or_else(|error| Prepared::Refused(reason_of(&error)));
        let prepared = conditions.iter().map(or_refused).collect();
        Self { conditions, prepared, directory, columns }
    }

    /// Each filter's verdicts.
    pub async fn select(&self, shard: &ShardColumns<'_>) -> Result<Vec<Verdicts>, Fault> {
        let cached: Vec<_> = self.conditions.iter().map(|it| shard.cached_verdicts(&it.text)).collect();
        let unknown = self.prepared.iter().zip(&cached).filter_map(|pair| match pair {
            (Prepared::OnSnapshot(predicate), None) => Some(predicate),
            _ => None,
        });
        let unknown: Vec<_> = unknown.collect();
        let mut evaluated = evaluate(shard, &unknown, &self.columns).await?.into_iter();

        let mut all = Vec::new();
        for ((condition, prepared), cached) in self.conditions.iter().zip(&self.prepared).zip(cached) {
            let verdicts = match (cached, prepared) {
                (Some(verdicts), _) => {
                    all.push(Ok(verdicts));
                    continue;
                }
                (None, Prepared::OnSnapshot(_)) => evaluated.next().expect("it was among the unknown"),
                (None, Prepared::Refused(reason)) => Err(reason.clone()),
                (None, Prepared::OnResults(filter)) => {
                    self.on_results(shard, filter, &condition.used).await?
                }
            };
            all.push(verdicts.inspect(|verdicts| shard.keep_verdicts(&condition.text, verdicts)));
        }
        Ok(all)
    }

    async fn on_results(
        &self,
        shard: &ShardColumns<'_>,
        filter: &Filter,
        used: &[UsedResult],
    ) -> Result<Verdicts, Fault> {
        let names = filter.columns_in(&shard.snapshot.fields);
        let chunks = shard.chunks().await?;
        let order = chunks.concat();
        let mut used = UsedColumns::open(shard, &self.directory, used, &names, &order).await?;
        let mut fields = shard.snapshot.filterable();
        fields.extend(used.fields());
        let predicate = match filter.bind(&fields) {
            Ok(predicate) => predicate,
            Err(error) => return Ok(Err(reason_of(&error))),
        };
        let (properties, fields) = properties_among(&names, shard.snapshot);
        let mut words = vec![0; shard.vertices().div_ceil(64)];
        for (chunk, indices) in chunks.iter().enumerate() {
            let of_chunk = shard.properties(&fields, &chunks, chunk..chunk + 1).await?;
            let mut done = 0;
            while done < indices.len() {
                let (count, columns) = used.next(indices.len() - done).await?;
                if let Some(reason) = used.excess() {
                    return Ok(Err(reason));
                }
                let mut columns = BTreeMap::from_iter(columns);
                let cut = |column: &Arc<Column>| match count == indices.len() {
                    true => column.clone(),
                    false => column.take((done as u32..).take(count).map(Some)).into(),
                };
                columns.extend(properties.iter().copied().zip(of_chunk.iter().map(cut)));
                let rows = Rows { indices: &indices[done..done + count], columns };
                if let Err(error) = rows.mark(&predicate, &mut words) {
                    return Ok(Err(reason_of(&error)));
                }
                done += count;
                // Nothing else here need wait, and a run that has been stopped ends only where it does.
                tokio::task::yield_now().await;
            }
        }
        Ok(Ok(Bitmap::from_words(words, shard.vertices())))
    }
}

/// Those of the `names` that are properties, and their positions among the snapshot's fields.
fn properties_among<'n>(names: &'n BTreeSet<String>, snapshot: &Snapshot) -> (Vec<&'n str>, Vec<usize>) {
    let field_of = |name: &str| snapshot.fields.iter().position(|field| field.name == name && name != "id");
    names.iter().filter_map(|name| Some((name.as_str(), field_of(name)?))).unzip()
}

/// An error may quote much of a long filter, and is repeated for every shard in answers and checkpoints.
fn reason_of(error: &filter::Error) -> String {
    error.to_string().chars().take(LONGEST_REASON).collect()
}

/// The predicates read only the columns with these `names`: properties and `id`.
async fn evaluate(
    shard: &ShardColumns<'_>,
    predicates: &[&Predicate],
    names: &BTreeSet<String>,
) -> Result<Vec<Verdicts>, Fault> {
    if predicates.is_empty() {
        return Ok(Vec::new());
    }
    let ids = if names.contains("id") { Some(shard.ids().await?) } else { None };
    let chunks = shard.chunks().await?;
    let mut verdicts = vec![Ok(vec![0; shard.vertices().div_ceil(64)]); predicates.len()];
    let (properties, fields) = properties_among(names, shard.snapshot);
    let mut window = 0..1;
    while !window.is_empty() {
        let mut read = shard.properties(&fields, &chunks, window.clone()).await?.into_iter();
        let mut rows = Vec::new();
        for indices in &chunks[window.clone()] {
            let mut columns = BTreeMap::from_iter(properties.iter().copied().zip(&mut read));
            if let Some(ids) = &ids {
                columns.insert("id", ids.take(indices.iter().copied().map(Some)).into());
            }
            rows.push(Rows { indices, columns });
        }
        shard.node.workers.map(predicates.iter().zip(&mut verdicts), |(predicate, verdict)| {
            if let Ok(words) = verdict
                && let Err(error) = rows.iter().try_for_each(|rows| rows.mark(predicate, words))
            {
                *verdict = Err(reason_of(&error));
            }
        });
        // The next chunks are taken to be as large as the largest of these.
        let chunk_bytes =
            rows.iter().map(|rows| rows.columns.values().map(|it| it.memory()).sum()).fold(1, usize::max);
        let count = (FILTER_WINDOW / chunk_bytes).clamp(1, MOST_CHUNKS);
        window = window.end..chunks.len().min(window.end + count);
    }
    Ok(verdicts.into_iter().map(|words| Ok(Bitmap::from_words(words?, shard.vertices()))).collect())
}

impl Rows<'_> {
    /// Sets the bit of each of these vertices that passes, in the `words` of its shard.
    fn mark(&self, predicate: &Predicate, words: &mut [u64]) -> Result<(), filter::Error> {
        for row in predicate.select(self.indices.len(), |name| &self.columns[name])?.iter() {
            let index = self.indices[row] as usize;
            words[index / 64] |= 1 << (index % 64);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use phantom_format::jobs::Job;
    use phantom_protocol::RunId;

    use super::*;

    fn prepare(conditions: Vec<Condition>) -> Vec<Prepared> {
        let snapshot = Snapshot {
            id: RunId(1),
            shards: Vec::new(),
            fields: Vec::new(),
            text_ids: false,
            edge_fields: Vec::new(),
            row_pieces: Vec::new(),
            mirroring: Default::default(),
        };
        Filters::prepare(conditions.into(), &snapshot, Directory::default()).prepared
    }

    #[test]
    fn a_filter_that_cannot_be_parsed_or_bound_is_refused_alone_and_briefly() {
        let texts = ["id >".into(), format!("{} = 1", "x".repeat(100_000)), "id > 1".into()];
        let prepared = prepare(texts.map(|text| Condition { text, used: Vec::new() }).into());
        let [Prepared::Refused(_), Prepared::Refused(reason), Prepared::OnSnapshot(_)] = &prepared[..] else {
            panic!("the wrong filters were refused");
        };
        assert!(reason.len() <= LONGEST_REASON);
    }

    #[test]
    fn binding_a_job_does_not_take_its_filter_past_the_longest() {
        let text = format!("d.id > 0{}", " ".repeat((1 << 20) - 8));
        assert!(Filter::parse(&text).is_ok() && Filter::parse(&format!("{text} ")).is_err());
        let mut job = Job { filter: Some(text), ..Job::default() };
        job.bind(vec![UsedResult { alias: "d".into(), run: 1, lane: 0, columns: Vec::new() }]);
        let prepared = prepare(vec![Condition { text: job.filter.unwrap(), used: job.used }]);
        assert!(matches!(prepared[..], [Prepared::OnResults(_)]));
    }
}
