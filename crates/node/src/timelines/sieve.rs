//! Tests a query on just some rows of a shard's timelines.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use phantom_filter::{RowAnswers, RowQuery};
use phantom_format::columns::Bitmap;
use phantom_format::jobs::EdgeQuery;
use phantom_layout::{Band, Timelines};
use phantom_protocol::Snapshot;

/// An [`EdgeQuery`] that is ready for a snapshot's timelines.
pub struct Sieve {
    pub query: RowQuery,
    /// The columns that it reads, each with its position among the edge columns.
    columns: Vec<(String, usize)>,
    /// No row passes unless the time by which timelines are ordered is among these.
    pub times: RangeInclusive<i64>,
    /// Whether every row passes whose time is.
    pub passes_all_in_time: bool,
    /// Whether the query's values are those times.
    pub gives_times_of_timelines: bool,
}

impl Sieve {
    /// There is none for a query that is wrong, or that reads `src` or `dst`: timelines have no ids.
    pub fn new(query: &EdgeQuery, snapshot: &Snapshot) -> Option<Self> {
        let fields = &snapshot.edge_fields;
        let query = RowQuery::bind(query, &snapshot.row_fields()).ok()?;
        let place =
            |name: &String| Some((name.clone(), fields.iter().position(|field| field.name == *name)?));
        let columns = query.columns().iter().map(place).collect::<Option<_>>()?;
        let time = Timelines::time_among(fields).map(|at| &fields[at].name);
        let times = time.map_or(i64::MIN..=i64::MAX, |name| query.bounds_on(name));
        let gives_times_of_timelines = time.is_some_and(|name| query.time() == Some(name));
        let passes_all_in_time = query.passes_all_within_bounds(time.map_or("", String::as_str));
        Some(Self { query, columns, times, passes_all_in_time, gives_times_of_timelines })
    }

    /// What it says of the rows at some positions of a band, which are within its times, unless one of them makes it fail.
    pub fn test(&self, band: &Band, positions: &[u32]) -> Option<RowAnswers> {
        if self.passes_all_in_time {
            return Some(RowAnswers {
                passing: Bitmap::ones(positions.len()),
                values: Vec::new().into(),
                flawed: Vec::new(),
            });
        }
        let columns = self.columns.iter().map(|(name, at)| (name.as_str(), band.column(*at, positions)));
        let columns = BTreeMap::from_iter(columns);
        self.query.evaluate(positions.len(), |name| &columns[name]).ok().filter(|it| it.flawed.is_empty())
    }
}
