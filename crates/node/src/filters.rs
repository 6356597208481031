//! Evaluates filters on one shard.
//!
//! Filters run on a few chunks of properties at a time as they are stored, and only their verdicts, a bit each, are
//! moved into the order of the vertices. Those that read only the snapshot share one reading of it. One that also
//! reads other jobs' results runs by itself, so that the node holds those of just one job at a time.
//!
//! Whatever is wrong with a filter is among its verdicts, and fails only its own jobs. A [`Fault`] would fail the pass.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_format::columns::{Bitmap, Column, Field};
use phantom_format::jobs::{UsedResult, as_written};
use phantom_io::filter::{self, Filter, Predicate};
use phantom_protocol::memory::FILTER_WINDOW;
use phantom_protocol::{Directory, Fault, Snapshot, used_output};
use serde::{Deserialize, Serialize};

use crate::allowance::Allowance;
use crate::columns::ShardColumns;
use crate::directory;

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

/// Whole columns of a shard by name, with a row for each vertex in index order.
type WholeColumns = BTreeMap<String, Arc<Column>>;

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
        let mut evaluated = evaluate(shard, &unknown, &self.columns, WholeColumns::new()).await?.into_iter();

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
        let mut whole = WholeColumns::new();
        for result in used {
            whole.extend(self.read_result(shard, result, &names).await?);
        }
        let mut fields = shard.snapshot.filterable();
        fields.extend(whole.iter().map(|(name, column)| Field::new(name, column.kind())));
        match filter.bind(&fields) {
            Ok(predicate) => Ok(evaluate(shard, &[&predicate], &names, whole).await?.remove(0)),
            Err(error) => Ok(Err(reason_of(&error))),
        }
    }

    /// Those of a result's columns that are `wanted`. They are NULL for a vertex that has no row.
    async fn read_result(
        &self,
        shard: &ShardColumns<'_>,
        used: &UsedResult,
        wanted: &BTreeSet<String>,
    ) -> Result<WholeColumns, Fault> {
        let name_if_wanted = |column: &str| wanted.get(&format!("{}.{column}", used.alias)).cloned();
        let id_name = name_if_wanted("id");
        let names: Vec<_> = used.columns.iter().map(|column| name_if_wanted(column)).collect();
        let mut whole = WholeColumns::new();
        if id_name.is_none() && names.iter().all(Option::is_none) {
            return Ok(whole);
        }
        // Its verdicts are kept, so the result itself need not be.
        let result = ShardColumns { sharing: false, ..*shard }.result(used_output(used)).await?;
        let rows = &result.has_row;
        if let Some(name) = id_name {
            let indices = (0..rows.len()).map(|index| rows.get(index).then_some(index as u32));
            whole.insert(name, shard.ids().await?.take(indices).into());
        }
        for (name, column) in names.into_iter().zip(result.columns.iter().cloned()) {
            let Some(name) = name else { continue };
            let column = directory::show(shard, &self.directory, column, Allowance::UNLIMITED).await?;
            whole.insert(name, column.take((0..rows.len() as u32).map(|index| result.row_of(index))).into());
        }
        Ok(whole)
    }
}

/// An error may quote much of a long filter, and is repeated for every shard in answers and checkpoints.
fn reason_of(error: &filter::Error) -> String {
    error.to_string().chars().take(LONGEST_REASON).collect()
}

/// The predicates read only the columns with these `names`: properties, `id`, and those that are `whole`.
async fn evaluate(
    shard: &ShardColumns<'_>,
    predicates: &[&Predicate],
    names: &BTreeSet<String>,
    mut whole: WholeColumns,
) -> Result<Vec<Verdicts>, Fault> {
    if predicates.is_empty() {
        return Ok(Vec::new());
    }
    if names.contains("id") {
        whole.insert("id".into(), shard.ids().await?);
    }
    let chunks = shard.chunks().await?;
    let mut verdicts = vec![Ok(vec![0; shard.vertices().div_ceil(64)]); predicates.len()];
    let field_of =
        |name: &str| shard.snapshot.fields.iter().position(|field| field.name == name && name != "id");
    let (properties, fields): (Vec<&str>, Vec<usize>) =
        names.iter().filter_map(|name| Some((name.as_str(), field_of(name)?))).unzip();
    let mut window = 0..1;
    while !window.is_empty() {
        let mut read = shard.properties(&fields, &chunks, window.clone()).await?.into_iter();
        let mut rows = Vec::new();
        for indices in &chunks[window.clone()] {
            let mut columns = BTreeMap::from_iter(properties.iter().copied().zip(&mut read));
            for name in names.iter().filter(|name| field_of(name).is_none()) {
                columns.insert(name, whole[name].take(indices.iter().copied().map(Some)).into());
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
