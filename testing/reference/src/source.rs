//! Reading the graph that the cluster loaded.

use anyhow::{Result, ensure};
use phantom_format::jobs::Job;
use phantom_generate::Spec;
use phantom_tables::{Chunks, Plan};

use crate::Graph;
use crate::input::build;
use crate::partial::build_within;

/// Where a graph comes from.
#[expect(clippy::large_enum_variant, reason = "a check has one, and none is kept in a list")]
pub enum Source {
    /// Parquet or CSV tables.
    Files(phantom_tables::Input),
    /// A generator.
    Generated(Spec),
}

impl Graph {
    /// Reads a graph. Properties that no filter of `jobs` names may be left out.
    pub fn read(source: &Source, jobs: &[Job]) -> Result<Self> {
        Self::read_part(source, jobs, None)
    }

    /// Reads only the subgraph that `jobs` run on, which must be the same for all.
    pub fn read_subgraph(source: &Source, jobs: &[Job]) -> Result<Self> {
        let filter = jobs.first().and_then(|job| job.filter.as_deref());
        ensure!(
            filter.is_some() && jobs.iter().all(|job| job.filter.as_deref() == filter),
            "the jobs do not all have the same `where`"
        );
        Self::read_part(source, jobs, filter)
    }

    fn read_part(source: &Source, jobs: &[Job], within: Option<&str>) -> Result<Self> {
        let mut filters: Vec<_> = jobs.iter().flat_map(Job::filters).collect();
        for job in jobs {
            let values = job.params.get("values").and_then(|values| values.as_object()).into_iter().flatten();
            filters.extend(
                values
                    .map(|(_, call)| call)
                    .chain(["by", "start", "rows_where"].into_iter().filter_map(|it| job.params.get(it)))
                    .filter_map(|it| it.as_str()),
            );
        }
        let is_named = |name: &str| filters.iter().any(|filter| filter.contains(&name.replace('"', "\"\"")));
        match source {
            Source::Files(input) => {
                let mut plan = input.plan()?;
                plan.keep_columns(is_named);
                if !jobs.iter().any(needs_rows) {
                    plan.edge_fields.clear();
                }
                or_uncut(&plan, |plan| from_plan(plan, |split| split.read(), within))
            }
            Source::Generated(spec) => {
                let pad_bytes = if is_named("padding") { spec.pad_bytes } else { 0 };
                from_plan(&Spec { pad_bytes, ..spec.clone() }.plan()?, |split| split.read(), within)
            }
        }
    }
}

/// Whether a job's answer depends on more than which vertices are joined.
fn needs_rows(job: &Job) -> bool {
    job.edge_where.is_some()
        || ["weight", "time"].iter().any(|&field| job.params.contains_key(field))
        || ["aggregate", "degree", "rows"].contains(&job.algorithm.as_str())
}

/// Reads a plan, and if that fails reads it again with its text files whole, in case one was cut inside quotes.
pub(crate) fn or_uncut<T>(plan: &Plan, read: impl Fn(&Plan) -> Result<T>) -> Result<T> {
    read(plan).or_else(|error| read(&plan.uncut().ok_or(error)?))
}

fn from_plan<S: Sync>(
    plan: &Plan<S>,
    read: impl Fn(&S) -> Chunks + Sync,
    within: Option<&str>,
) -> Result<Graph> {
    // No one row of joined tables says whether its vertex passes a filter.
    let is_joined = plan.join.tables > 0;
    match within.filter(|_| !is_joined) {
        Some(filter) => build_within(plan, read, filter),
        None => build(
            [&plan.fields, &plan.edge_fields],
            &plan.vertices,
            &plan.edges,
            plan.edge_rows,
            is_joined,
            read,
        ),
    }
}
