//! A job's `where` and `stop_where`, tested only at the vertices that its search meets.

use std::collections::BTreeSet;

use phantom_algorithms::{Input, Stops};
use phantom_filter::{Filter, Predicate};
use phantom_format::columns::{Bitmap, Field};
use phantom_format::jobs::Job;
use phantom_protocol::{Fault, Snapshot};

use crate::row_reader::RowReader;
use crate::scan::{Rows, Scan};

/// A longer condition is looked up beforehand, where a pass holds only a few of those at a time.
const LONGEST: usize = 4096;

/// Its `where` and then its `stop_where`, each with the columns that it reads.
#[derive(Default)]
pub struct Conditions([Option<(Predicate, BTreeSet<String>)>; 2]);

/// For some vertices, which pass each of those that the job has.
#[derive(Default)]
pub struct Tested {
    pub in_graph: Option<Bitmap>,
    pub stops: Option<Bitmap>,
}

impl Conditions {
    /// There are none if every vertex must be looked at: to pick sources, or because one that the search never meets could fail the job.
    pub fn of(job: &Job, snapshot: &Snapshot) -> Option<Self> {
        let fields = snapshot.filterable();
        let bind = |text: &Option<String>| {
            let Some(text) = text else { return Some(None) };
            let filter = Filter::parse(text).ok()?;
            let predicate = filter.bind(&fields).ok().filter(|it| !it.may_fail())?;
            Some(Some((predicate, filter.columns_in(&fields))))
        };
        let is_plain =
            job.sources_where.is_none() && job.used.is_empty() && job.filters().all(|it| it.len() <= LONGEST);
        is_plain.then(|| Some(Self([bind(&job.filter)?, bind(&job.stop_where)?])))?
    }

    /// Tests the vertices at some indices of a local shard, unless a column is damaged.
    pub async fn test(
        &self,
        reader: &RowReader<'_>,
        shard: usize,
        indices: &[u32],
    ) -> Result<Option<Tested>, Fault> {
        let shard = &reader.columns(&reader.routes[shard]);
        let mut tested = Tested::default();
        for (condition, outcome) in self.0.iter().zip([&mut tested.in_graph, &mut tested.stops]) {
            let Some((predicate, names)) = condition else { continue };
            let mut passing = Vec::new();
            if !indices.is_empty() {
                let test = |passing: &mut Vec<bool>, rows: &Rows| {
                    let verdicts = predicate.select(rows.indices.len(), |name| &rows.columns[name])?;
                    passing.extend(verdicts.as_arrow());
                    Ok(())
                };
                let scan =
                    Scan { shard, elsewhere: &reader.elsewhere, used: &[], names, only: Some(indices) };
                let Ok(scanned) = scan.run(|_: &[Field]| Ok(Vec::new()), test).await? else {
                    return Ok(None);
                };
                passing = scanned;
            }
            *outcome = Some(passing.into_iter().collect());
        }
        Ok(Some(tested))
    }
}

/// Gives an input that was looked up without them its job's conditions, as they were tested at all the vertices of each local shard.
pub fn apply(input: &mut Input, job: &Job, shards: impl Iterator<Item = Tested>) {
    let (in_graph, stops): (Vec<_>, Vec<_>) = shards.map(|it| (it.in_graph, it.stops)).unzip();
    let [in_graph, stops] = [in_graph, stops].map(|sets| Vec::from_iter(sets.into_iter().flatten()));
    let doubtful = Vec::from_iter(stops.iter().map(|set| Bitmap::zeros(set.len())));
    if job.filter.is_some() {
        let not_dropped = input.selection.as_deref();
        let both =
            not_dropped.map(|sets| sets.iter().zip(&in_graph).map(|(a, b)| a.intersection(b)).collect());
        input.selection = Some(both.unwrap_or(in_graph).into());
    }
    input.stops = job.stop_where.as_ref().map(|_| Stops { certain: stops.into(), doubtful: doubtful.into() });
    input.job = job.clone();
}
