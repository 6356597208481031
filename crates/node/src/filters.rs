//! Evaluates filters on one shard.
//!
//! Filters run on a few chunks of properties at a time as they are stored, and only their verdicts, a bit each, are
//! moved into the order of the vertices. Those that read only the snapshot share one reading of it. One that also
//! reads other jobs' results runs by itself, in a [`Scan`].
//!
//! Whatever is wrong with a filter is among its verdicts, and fails only its own jobs. A [`Fault`] would fail the pass.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_filter::{self as filter, Filter, Predicate};
use phantom_format::columns::{Bitmap, Field};
use phantom_format::jobs::{UsedResult, as_written};
use phantom_protocol::memory::FILTER_WINDOW;
use phantom_protocol::{Fault, Snapshot};
use serde::{Deserialize, Serialize};

use crate::columns::ShardColumns;
use crate::scan::{Rows, Scan, properties_among};
use crate::used::Elsewhere;

/// At most so many chunks of columns are read together before the filters run on them.
const MOST_CHUNKS: usize = 8;

const LONGEST_REASON: usize = 1000;

/// Which of a shard's vertices pass a filter, or why the filter fails on one of its rows.
pub type Verdicts = Result<filter::Verdicts, String>;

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
    elsewhere: Elsewhere,
}

enum Prepared {
    /// With the columns that it reads.
    OnSnapshot(Predicate, BTreeSet<String>),
    /// Only a stored part says what types a result's columns have, so this is bound once that has been read.
    OnResults(Filter),
    /// Why it can run on no shard.
    Refused(String),
}

impl Filters {
    pub fn prepare(conditions: Arc<[Condition]>, snapshot: &Snapshot, elsewhere: Elsewhere) -> Self {
        let fields = snapshot.filterable();
        let prepare = |Condition { text, used }: &Condition| {
            let filter = Filter::parse(as_written(text, used))?;
            if !used.is_empty() {
                return Ok(Prepared::OnResults(filter));
            }
            Ok(Prepared::OnSnapshot(filter.bind(&fields)?, filter.columns_in(&fields)))
        };
        let or_refused = |it| prepare(it).unwrap_or_else(|error| Prepared::Refused(reason_of(&error)));
        let prepared = conditions.iter().map(or_refused).collect();
        Self { conditions, prepared, elsewhere }
    }

    /// Each filter's verdicts.
    pub async fn select(&self, shard: &ShardColumns<'_>) -> Result<Vec<Verdicts>, Fault> {
        let cached: Vec<_> = self.conditions.iter().map(|it| shard.cached_verdicts(&it.text)).collect();
        let unknown = self.prepared.iter().zip(&cached).filter_map(|pair| match pair {
            (Prepared::OnSnapshot(predicate, names), None) => Some((predicate, names)),
            _ => None,
        });
        let unknown: Vec<_> = unknown.collect();
        let mut evaluated = evaluate(shard, &unknown).await?.into_iter();

        let mut all = Vec::new();
        for ((condition, prepared), cached) in self.conditions.iter().zip(&self.prepared).zip(cached) {
            let verdicts = match (cached, prepared) {
                (Some(verdicts), _) => {
                    all.push(Ok(verdicts));
                    continue;
                }
                (None, Prepared::OnSnapshot(..)) => evaluated.next().expect("it was among the unknown"),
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
        let begin = |fields: &[Field]| Ok((filter.bind(fields)?, Marks::new(shard.vertices())));
        let mark = |(predicate, marks): &mut (Predicate, Marks), rows: &Rows| marks.add(predicate, rows);
        let scanned = Scan { shard, elsewhere: &self.elsewhere, used, names: &names, only: None }
            .run(begin, mark)
            .await?;
        Ok(scanned.map(|(_, marks)| marks.into_verdicts()).map_err(|failure| failure.describe(reason_of)))
    }
}

/// An error may quote much of a long filter, and is repeated for every shard in answers and checkpoints.
fn reason_of(error: &filter::Error) -> String {
    error.to_string().chars().take(LONGEST_REASON).collect()
}

/// Each predicate comes with the names of the columns that it reads: properties and `id`.
async fn evaluate(
    shard: &ShardColumns<'_>,
    predicates: &[(&Predicate, &BTreeSet<String>)],
) -> Result<Vec<Verdicts>, Fault> {
    if predicates.is_empty() {
        return Ok(Vec::new());
    }
    let mut names = BTreeSet::from_iter(predicates.iter().flat_map(|&(_, names)| names).cloned());
    let (_, fields) = properties_among(&names, shard.snapshot);
    let prepared = match shard.prepare(&fields).await {
        Err(Fault::NoRoom(reason)) if predicates.len() == 1 => return Ok(vec![Err(reason)]),
        // The columns of fewer filters may fit.
        Err(Fault::NoRoom(_)) => {
            let mut verdicts = Vec::new();
            for half in predicates.chunks(predicates.len().div_ceil(2)) {
                verdicts.extend(Box::pin(evaluate(shard, half)).await?);
            }
            return Ok(verdicts);
        }
        prepared => prepared?,
    };
    let ids = if names.contains("id") { Some(shard.ids().await?) } else { None };
    let chunks = shard.chunks().await?;
    let mut verdicts = vec![Ok(Marks::new(shard.vertices())); predicates.len()];
    for (position, reason) in prepared.damaged() {
        let damaged = &shard.snapshot.fields[fields[position]].name;
        names.remove(damaged);
        let readers = predicates.iter().zip(&mut verdicts).filter(|((_, names), _)| names.contains(damaged));
        readers.for_each(|(_, verdict)| *verdict = Err(reason.clone()));
    }
    let (properties, fields) = properties_among(&names, shard.snapshot);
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
        shard.node.workers.map(predicates.iter().zip(&mut verdicts), |((predicate, _), verdict)| {
            if let Ok(marks) = verdict
                && let Err(error) = rows.iter().try_for_each(|rows| marks.add(predicate, rows))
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
    Ok(verdicts.into_iter().map(|marks| marks.map(Marks::into_verdicts)).collect())
}

/// A filter's verdicts on one shard, while they are being found.
#[derive(Clone)]
struct Marks {
    vertices: usize,
    passing: Vec<u64>,
    overflowed: Option<Vec<u64>>,
}

impl Marks {
    fn new(vertices: usize) -> Self {
        Self { vertices, passing: vec![0; vertices.div_ceil(64)], overflowed: None }
    }

    fn add(&mut self, predicate: &Predicate, rows: &Rows) -> Result<(), filter::Error> {
        let mark = |marked: Bitmap, words: &mut [u64]| {
            for index in marked.iter().map(|row| rows.indices[row] as usize) {
                words[index / 64] |= 1 << (index % 64);
            }
        };
        let verdicts = predicate.verdicts(rows.indices.len(), |name| &rows.columns[name])?;
        mark(verdicts.passing, &mut self.passing);
        if let Some(overflowed) = verdicts.overflowed {
            mark(overflowed, self.overflowed.get_or_insert_with(|| vec![0; self.passing.len()]));
        }
        Ok(())
    }

    fn into_verdicts(self) -> filter::Verdicts {
        let bitmap = |words| Bitmap::from_words(words, self.vertices);
        filter::Verdicts { passing: bitmap(self.passing), overflowed: self.overflowed.map(bitmap) }
    }
}

#[cfg(test)]
mod tests {
    use phantom_format::jobs::Job;
    use phantom_protocol::RunId;

    use super::*;

    fn prepare(conditions: Vec<Condition>) -> Vec<Prepared> {
        let snapshot = Snapshot::empty(RunId(1));
        Filters::prepare(conditions.into(), &snapshot, Elsewhere::default()).prepared
    }

    #[test]
    fn a_filter_that_cannot_be_parsed_or_bound_is_refused_alone_and_briefly() {
        let texts = ["id >".into(), format!("{} = 1", "x".repeat(100_000)), "id > 1".into()];
        let prepared = prepare(texts.map(|text| Condition { text, used: Vec::new() }).into());
        let [Prepared::Refused(_), Prepared::Refused(reason), Prepared::OnSnapshot(..)] = &prepared[..]
        else {
            panic!("the wrong filters were refused");
        };
        assert!(reason.len() <= LONGEST_REASON);
    }

    #[test]
    fn binding_a_job_does_not_take_its_filter_past_the_longest() {
        let text = format!("d.id > 0{}", " ".repeat((1 << 20) - 8));
        assert!(Filter::parse(&text).is_ok() && Filter::parse(&format!("{text} ")).is_err());
        let mut job = Job { filter: Some(text), ..Job::default() };
        job.bind(vec![UsedResult {
            shard_bytes: 0,
            alias: "d".into(),
            run: 1,
            lane: 0,
            columns: Default::default(),
            snapshot: None,
        }]);
        let prepared = prepare(vec![Condition { text: job.filter.unwrap(), used: job.used }]);
        assert!(matches!(prepared[..], [Prepared::OnResults(_)]));
    }
}
