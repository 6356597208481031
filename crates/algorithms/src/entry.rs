//! An algorithm with its type hidden, so that jobs can name it.

use std::sync::Arc;

use phantom_engine::{Narrowing, Needs, Program};
use phantom_format::jobs::{EdgeQuery, Job, Measure, Numbers, SourceList, Wanted};
use phantom_runtime::contain;

use crate::algorithm::{Planned, SharedAlgorithm, Sources, Thinning};
use crate::spread::Spread;

type TypeCheck = fn(&Job, &[Option<Numbers>]) -> Result<(), String>;

/// The methods of a [`SharedAlgorithm`], on jobs as users write them. All but `check` need jobs that have passed it.
#[derive(Clone, Copy)]
pub struct Entry {
    /// What jobs call it.
    pub name: &'static str,
    pub lanes: usize,
    pub sources_a_lane: usize,
    pub is_dense: bool,
    pub has_chosen_columns: bool,
    pub thinning: Thinning,
    pub lanes_have_own_sums: bool,
    pub check: fn(&Job) -> Result<(), String>,
    /// The output's, beside `id`.
    pub columns: fn(&Job) -> Vec<String>,
    pub measures: fn(&Job) -> Vec<Measure>,
    pub check_types: TypeCheck,
    pub edge_query: fn(&Job) -> Option<EdgeQuery>,
    pub spreads: fn(&Job) -> Vec<Spread>,
    pub derives_layout: fn(&Job) -> bool,
    /// Is also told whether the snapshot has edge columns.
    pub needs_stored_rows: fn(&Job, bool) -> bool,
    pub counts_rows: fn(&Job) -> bool,
    pub sweeps: fn(&Job) -> f64,
    /// Of the whole job, whatever its share.
    pub summed_sources: fn(&Job) -> Option<u64>,
    pub can_share: fn(&[&Job]) -> bool,
    /// Is also given the width.
    pub needs: fn(&[&Job], usize) -> Needs,
    pub narrowed_needs: fn(&[&Job], usize, Narrowing) -> Option<Needs>,
    pub program: fn(&[&Job]) -> Program,
}

impl Entry {
    pub const fn of<A: SharedAlgorithm>(name: &'static str) -> Self {
        Self {
            name,
            lanes: A::LANES,
            sources_a_lane: A::SOURCES_A_LANE,
            is_dense: A::IS_DENSE,
            has_chosen_columns: A::HAS_CHOSEN_COLUMNS,
            thinning: A::THINNING,
            lanes_have_own_sums: A::LANES_HAVE_OWN_SUMS,
            check: |job| {
                contain(|| check::<A>(job)).map_err(|panic| format!("the algorithm panicked: {panic}"))?
            },
            columns: |job| {
                let job = parameters::<A>(job);
                job.columns().iter().map(|&name| name.to_owned()).chain(job.chosen_columns()).collect()
            },
            measures: |job| match job.reads_stored_rows {
                true => row_measures::<A>(job),
                false => parameters::<A>(job).measures(),
            },
            check_types: |job, types| parameters::<A>(job).check_types(types),
            edge_query: edge_query::<A>,
            spreads: |job| if job.has_sources() { parameters::<A>(job).spreads() } else { Vec::new() },
            derives_layout: |job| {
                job.edge_where.is_some()
                    && !job.reads_stored_rows
                    && parameters::<A>(job).edge_values(true).is_none()
            },
            needs_stored_rows: |job, has_edge_columns| {
                let algorithm = parameters::<A>(job);
                algorithm.needs_stored_rows(has_edge_columns)
                    || ((job.edge_where.is_some() || job.has_sources())
                        && !algorithm.row_measures().is_empty())
            },
            counts_rows: |job| parameters::<A>(job).needs_stored_rows(true),
            sweeps: |job| parameters::<A>(job).sweeps(planned_sources(job)),
            summed_sources: |job| parameters::<A>(job).summed_sources(planned_sources(job)),
            can_share: can_share::<A>,
            needs: |jobs, width| A::needs(&planned(jobs), width),
            narrowed_needs: |jobs, width, narrowing| A::narrowed_needs(&planned(jobs), width, narrowing),
            program: program::<A>,
        }
    }
}

/// A job whose algorithm wants nothing of the edges still needs to know which of them pass its `edge_where`.
fn edge_query<A: SharedAlgorithm>(job: &Job) -> Option<EdgeQuery> {
    let has_filter = job.edge_where.is_some() && !job.reads_stored_rows;
    let wanted = parameters::<A>(job).edge_values(has_filter).or(has_filter.then_some(Wanted::Presence))?;
    Some(EdgeQuery { filter: job.edge_where.clone(), wanted })
}

/// A job's measures over the stored rows that pass its `edge_where`.
fn row_measures<A: SharedAlgorithm>(job: &Job) -> Vec<Measure> {
    let mut measures = parameters::<A>(job).row_measures();
    for rows in measures.iter_mut().flat_map(|measure| &mut measure.rows) {
        rows.filter.clone_from(&job.edge_where);
    }
    measures
}

/// Whether two jobs have the same filters and sources.
pub fn has_same_graph(a: &Job, b: &Job) -> bool {
    a.filter == b.filter
        && a.edge_where == b.edge_where
        && a.drops_isolated() == b.drops_isolated()
        && a.sources == b.sources
        && a.sources_where == b.sources_where
        && a.share == b.share
        && a.missing_sources == b.missing_sources
}

/// The position of the first of some jobs that has the same filter and sources as one of them.
pub fn first_alike(jobs: &[&Job], job: &Job) -> usize {
    jobs.iter().position(|other| has_same_graph(other, job)).expect("the job is among them")
}

fn planned<A: SharedAlgorithm>(jobs: &[&Job]) -> Vec<Planned<A>> {
    let plan = |&job: &&Job| Planned {
        job: parameters(job),
        // A job that has skipped all its sources runs on the empty graph.
        is_filtered: job.filter.is_some() || job.drops_isolated() || job.skips_missing_sources(),
        has_edge_filter: job.edge_where.is_some(),
        has_stops: job.stop_where.is_some(),
        // However small a share of the picked sources is, it may still fill the lanes.
        sources: planned_sources(job)
            * if job.sources_where.is_some() { job.share.count as usize } else { 1 },
        share: job.share,
        first_alike: first_alike(jobs, job),
    };
    jobs.iter().map(plan).collect()
}

/// Each job was planned alone before it was queued. If planning them together panics, they run apart.
fn can_share<A: SharedAlgorithm>(jobs: &[&Job]) -> bool {
    let jobs = planned::<A>(jobs);
    let needs = contain(|| A::can_share(&jobs).then(|| A::needs(&jobs, A::LANES)));
    matches!(needs, Ok(Some(_)))
}

/// How many sources to plan for. Nobody knows yet how many a filter will pick, so that counts as enough to fill any
/// pass's lanes.
fn planned_sources(job: &Job) -> usize {
    const PICKED: usize = 64;
    if job.sources_where.is_some() { PICKED } else { job.sources.as_ref().map_or(0, SourceList::len) }
}

fn check<A: SharedAlgorithm>(job: &Job) -> Result<(), String> {
    let explain = |error| with_shared_fields::<A>(job, plainly(error));
    let algorithm: Arc<A> =
        job.params.read(|params| serde_path_to_error::deserialize(params)).map_err(explain)?;
    let name = &job.algorithm;
    if !job.share.is_whole() && algorithm.summed_sources(planned_sources(job)).is_none() {
        return Err(format!("a job of {name} cannot be split"));
    }
    if job.stop_where.is_some() && !A::HAS_STOPS {
        return Err(format!("unknown field `stop_where`: {name} takes none"));
    }
    if job.missing_sources.is_some() && A::SOURCES == Sources::Never {
        return Err(format!("unknown field `missing_sources`: {name} takes no sources"));
    }
    match (A::SOURCES, job.sources.as_ref().map(SourceList::len)) {
        (Sources::Never, Some(_)) => return Err(format!("unknown field `sources`: {name} takes none")),
        (Sources::Never, None) if job.has_sources() => {
            return Err(format!("unknown field `sources_where`: {name} takes no sources"));
        }
        (Sources::Required, None) if !job.has_sources() => {
            return Err(format!("{name} needs `sources`, a list of vertex ids, or `sources_where`"));
        }
        (_, Some(0)) => return Err("`sources` is empty: name at least one vertex".into()),
        _ => algorithm.check(job.has_sources())?,
    }
    Ok(())
}

/// In the error of an unknown field, serde lists only those that the algorithm itself reads. Nested ones have no others beside them.
fn with_shared_fields<A: SharedAlgorithm>(job: &Job, error: String) -> String {
    let unknown = error.split_once(": unknown field `");
    let Some((field, _)) = unknown.filter(|(path, rest)| rest.starts_with(&format!("{path}`"))) else {
        return error;
    };
    if let Some(advice) = crate::advice::instead_of(&job.algorithm, field) {
        return format!("unknown field `{field}`: {advice}");
    }
    let of_sources =
        (A::SOURCES != Sources::Never).then_some("`sources`, `sources_where`, `missing_sources`, ");
    let of_stops = A::HAS_STOPS.then_some("`stop_where`, ");
    let own = String::from_iter(of_sources.into_iter().chain(of_stops));
    format!("{error}; the job may also have {own}`where`, `edge_where`, `isolated` and `uses`")
}

/// Serde names Rust's types, which mean nothing to a job's user.
fn plainly(error: impl ToString) -> String {
    let text = error.to_string().replace("expected u64", "expected a whole number, 0 or more");
    text.replace("expected i128", "expected a whole number").replace("expected f64", "expected a number")
}

const IS_CHECKED: &str = "a job is checked before it is planned or run";

fn parameters<A: SharedAlgorithm>(job: &Job) -> Arc<A> {
    job.params.read(|params| A::deserialize(params)).expect(IS_CHECKED)
}

fn program<A: SharedAlgorithm>(jobs: &[&Job]) -> Program {
    let jobs: Arc<[A]> = jobs.iter().map(|job| A::deserialize(&*job.params).expect(IS_CHECKED)).collect();
    Box::new(move |graph| {
        let jobs = jobs.clone();
        Box::pin(async move { A::run(&jobs, graph).await })
    })
}
