//! The algorithms that a binary knows, by the names that jobs use.

use phantom_format::jobs::{EdgeQuery, Job, Measure, Numbers, Wanted};
use serde::Deserialize;

use crate::algorithm::{Algorithm, Alone, SharedAlgorithm, Thinning};
use crate::entry::Entry;
use crate::rows::Rows;
use crate::spread::Spread;

const STANDARD: &[Entry] = &[
    Entry::of::<crate::bfs::Bfs>("bfs"),
    Entry::of::<crate::cc::Components>("cc"),
    Entry::of::<crate::kcore::Cores>("kcore"),
    Entry::of::<crate::pagerank::PageRank>("pagerank"),
    Entry::of::<crate::betweenness::Betweenness>("betweenness"),
    Entry::of::<Alone<crate::communities::Communities>>("communities"),
    Entry::of::<Alone<crate::leiden::Leiden>>("leiden"),
    Entry::of::<Alone<crate::scc::StrongComponents>>("scc"),
    Entry::of::<Alone<crate::degree::Degrees>>("degree"),
    Entry::of::<Alone<crate::triangles::Triangles>>("triangles"),
    Entry::of::<Alone<crate::cycles::Cycles>>("cycles"),
    Entry::of::<Alone<crate::sssp::ShortestPaths>>("sssp"),
    Entry::of::<Alone<crate::temporal_reach::TemporalReach>>("temporal_reach"),
    Entry::of::<crate::aggregate::Aggregate>("aggregate"),
    Entry::of::<crate::summary::Summary>("summary"),
    Entry::of::<Rows>(Rows::NAME),
];

/// A set of named algorithms. A process builds one when it starts, and keeps it until it ends.
#[derive(Clone, Copy)]
pub struct Registry(&'static [Entry]);

impl Registry {
    /// The algorithms that come with Phantom.
    pub const fn standard() -> Self {
        Self(STANDARD)
    }

    /// Adds an algorithm for one job.
    ///
    /// # Panics
    /// If the name is taken.
    pub fn with<A: Algorithm>(self, name: &'static str) -> Self {
        self.with_shared::<Alone<A>>(name)
    }

    /// As [`with`](Self::with), for an algorithm that answers several jobs together.
    pub fn with_shared<A: SharedAlgorithm>(self, name: &'static str) -> Self {
        assert!(self.names().all(|taken| taken != name), "two algorithms are called {name:?}");
        Self([self.0, &[Entry::of::<A>(name)]].concat().leak())
    }

    /// The names that jobs may use.
    pub fn names(self) -> impl Iterator<Item = &'static str> {
        self.0.iter().map(|entry| entry.name)
    }

    /// Refuses a job whose algorithm, fields or parameters are wrong, with a message for its user.
    pub fn check(self, job: &Job) -> Result<(), String> {
        let end = ["self", "other"].into_iter().find(|&end| job.uses.contains_key(end));
        if let Some(end) = end.filter(|_| ["aggregate", "rows"].contains(&job.algorithm.as_str())) {
            return Err(format!(
                "`uses`: `{end}` is an end of an edge in this job's values; choose another alias"
            ));
        }
        (self.find(job)?.check)(job)
    }

    /// The names of a job's output columns beside any `id`, or what is wrong with the job.
    pub fn columns(self, job: &Job) -> Result<Vec<String>, String> {
        Ok((self.checked(job)?.columns)(job))
    }

    /// Whether the jobs of an algorithm name their own columns.
    pub fn has_chosen_columns(self, algorithm: &str) -> bool {
        self.0.iter().any(|entry| entry.name == algorithm && entry.has_chosen_columns)
    }

    /// Whether an algorithm's results are keyed by vertex. Only those can be searched, joined and used.
    pub fn is_by_vertex(self, algorithm: &str) -> bool {
        algorithm != Rows::NAME
    }

    /// The parameters of a job whose result is not, if they can be read.
    pub fn rows(self, job: &Job) -> Option<Rows> {
        (!self.is_by_vertex(&job.algorithm)).then(|| Rows::deserialize(&*job.params).ok())?
    }

    /// What a job reads from the vertices' columns, beside its filters. A job that is wrong reads nothing.
    pub fn measures(self, job: &Job) -> Vec<Measure> {
        self.checked(job).map(|entry| (entry.measures)(job)).unwrap_or_default()
    }

    /// Refuses a job for the types of its [measures](Self::measures), as far as those are known.
    pub fn check_types(self, job: &Job, types: &[Option<Numbers>]) -> Result<(), String> {
        self.checked(job).map_or(Ok(()), |entry| (entry.check_types)(job, types))
    }

    /// What a job wants to know of each edge from its stored rows, if anything.
    pub fn edge_query(self, job: &Job) -> Option<EdgeQuery> {
        (self.checked(job).ok()?.edge_query)(job)
    }

    /// All that a job can get to from its sources. There are none if it may depend on its whole graph.
    pub fn spreads(self, job: &Job) -> Vec<Spread> {
        self.checked(job).map(|entry| (entry.spreads)(job)).unwrap_or_default()
    }

    /// Whether a job's output is sure to depend only on its vertices and its passing rows. Another crate's algorithm may also look at
    /// the degrees in the snapshot, or at edges that have no value.
    pub fn keeps_to_its_graph(self, job: &Job) -> bool {
        STANDARD.iter().any(|entry| entry.name == job.algorithm)
    }

    /// Whether a job runs on a layout of only those edges that pass its `edge_where`, because its algorithm does not apply that.
    pub fn derives_layout(self, job: &Job) -> bool {
        self.checked(job).is_ok_and(|entry| (entry.derives_layout)(job))
    }

    /// Whether each lane of a job's pass reads only its own job's values of the edges.
    pub fn lanes_have_own_values(self, job: &Job) -> bool {
        self.edge_query(job).is_none_or(|query| query.wanted == Wanted::Presence)
            || self.checked(job).is_ok_and(|entry| entry.lanes_have_own_sums)
    }

    /// What a job that wants values of the edges can do without.
    pub fn thinning(self, job: &Job) -> Thinning {
        let wants_values = |entry: &&Entry| job.edge_where.is_some() && !(entry.derives_layout)(job);
        self.checked(job).ok().filter(wants_values).map_or(Thinning::Never, |entry| entry.thinning)
    }

    /// Whether a job must be [answered from the stored rows](Algorithm::needs_stored_rows) of its snapshot.
    pub fn needs_stored_rows(self, job: &Job, snapshot_has_edge_columns: bool) -> bool {
        self.checked(job).is_ok_and(|entry| (entry.needs_stored_rows)(job, snapshot_has_edge_columns))
    }

    /// Whether a job goes by rows, among which are those of self-loops. To any other, no vertex has an edge to itself.
    pub fn counts_rows(self, job: &Job) -> bool {
        self.checked(job).is_ok_and(|entry| (entry.counts_rows)(job))
    }

    /// Whether a job has any expression over columns, or must know which vertices have rows.
    pub fn reads_columns(self, job: &Job) -> bool {
        job.filters().next().is_some()
            || job.drops_isolated()
            || self.edge_query(job).is_some()
            || !self.measures(job).is_empty()
            || !self.is_by_vertex(&job.algorithm)
    }

    /// About how many times a job visits every edge of its graph, if it runs alone. It is 0 for a job that is wrong.
    pub fn sweeps(self, job: &Job) -> f64 {
        let Ok(entry) = self.checked(job) else { return 0.0 };
        let fraction = |sources: u64| job.share.len_of(sources).max(1) as f64 / sources.max(1) as f64;
        (entry.sweeps)(job) * (entry.summed_sources)(job).map_or(1.0, fraction)
    }

    /// How many sources a job's share has, if its answer is a sum over them and so can be computed in pieces. Those that
    /// a filter picks are not known yet, and their number is a guess.
    pub fn summed_sources(self, job: &Job) -> Option<u64> {
        Some(job.share.len_of((self.checked(job).ok()?.summed_sources)(job)?))
    }

    /// A job's algorithm, if the job is right. A stored job may have been checked by another build.
    fn checked(self, job: &Job) -> Result<&'static Entry, String> {
        self.check(job).and_then(|()| self.find(job))
    }

    /// The algorithm of a pass, if all its jobs are right.
    pub(crate) fn checked_all(self, pass: &[&Job]) -> Result<&'static Entry, String> {
        let entries: Vec<_> = pass.iter().map(|job| self.checked(job)).collect::<Result<_, _>>()?;
        match entries[..] {
            [first, ..] if entries.iter().all(|entry| entry.name == first.name) => Ok(first),
            _ => Err("the jobs of a pass must have one algorithm".into()),
        }
    }

    fn find(self, job: &Job) -> Result<&'static Entry, String> {
        self.0.iter().find(|entry| entry.name == job.algorithm).ok_or_else(|| {
            let names: Vec<_> = self.names().collect();
            format!("unknown algorithm {:?}: use one of {}", job.algorithm, names.join(", "))
        })
    }
}

impl std::fmt::Debug for Registry {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.debug_list().entries(self.names()).finish()
    }
}
