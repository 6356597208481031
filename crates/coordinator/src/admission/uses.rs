//! Checks the `uses` of a batch's jobs: whom they name and that they make no circle.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_algorithms::Registry;
use phantom_api::JobId;
use phantom_format::jobs::{Job, MAX_USES, Target};
use serde_json::Value;

use crate::job_line::JobLine;
use crate::tables::records::Use;

/// The jobs that a submission names by id, less any that do not exist or that its user may not read.
pub type EarlierJobs = BTreeMap<JobId, JobLine>;

/// A [`Use`] in a batch whose jobs have no ids yet.
pub struct PlannedUse {
    pub(super) alias: String,
    job: UsedJob,
    /// The names of that result's columns beside `id`.
    pub(super) columns: Arc<[String]>,
}

enum UsedJob {
    /// At this position in the same batch.
    InBatch(usize),
    Earlier(JobId),
}

impl PlannedUse {
    /// That of a job which is checked again.
    pub(super) fn again(used: &Use, earlier: &EarlierJobs, algorithms: Registry) -> Result<Self, String> {
        let id = used.job;
        let line = earlier.get(&id).ok_or_else(|| format!("it uses job {id}, which has been removed"))?;
        let columns = line.columns(algorithms).ok_or_else(|| format!("it uses job {id}, which failed"))?;
        Ok(Self { alias: used.alias.clone(), job: UsedJob::Earlier(id), columns })
    }

    /// What it is in a batch whose ids begin at `first`.
    pub fn in_batch_from(&self, first: JobId) -> Use {
        let job = match self.job {
            UsedJob::InBatch(position) => JobId(first.0 + position as u64),
            UsedJob::Earlier(id) => id,
        };
        Use { alias: self.alias.clone(), job }
    }
}

/// The jobs that the lines of a batch name by id.
pub fn ids_used_by(lines: &[Value]) -> BTreeSet<JobId> {
    let uses = lines.iter().filter_map(|job| job["uses"].as_object());
    uses.flat_map(|uses| uses.values().take(MAX_USES)).filter_map(|id| id.as_u64().map(JobId)).collect()
}

/// Finds the jobs that `uses` names.
pub struct Resolver<'a> {
    /// The position of each job of the batch by name, and its line unless that is no job.
    in_batch: BTreeMap<&'a str, (usize, Option<&'a JobLine>)>,
    earlier: &'a EarlierJobs,
    algorithms: Registry,
}

impl<'a> Resolver<'a> {
    pub fn new(
        lines: &'a [JobLine],
        parsed: &[Result<Job, String>],
        earlier: &'a EarlierJobs,
        algorithms: Registry,
    ) -> Self {
        let names = lines.iter().map(|line| line.name.as_str());
        let sound = lines.iter().zip(parsed).map(|(line, job)| job.is_ok().then_some(line));
        Self { in_batch: names.zip(sound.enumerate()).collect(), earlier, algorithms }
    }

    pub fn resolve(&self, job: &Job) -> Result<Vec<PlannedUse>, String> {
        let resolve = |(alias, target): (&String, &Target)| {
            let (job, line, name) = match target {
                Target::Name(name) => {
                    let missing = || format!("`uses`: this batch has no job named {name:?}");
                    let &(position, line) = self.in_batch.get(name.as_str()).ok_or_else(missing)?;
                    (UsedJob::InBatch(position), line, format!("{name:?}"))
                }
                &Target::Id(id) => {
                    let missing = || format!("`uses`: there is no job {id} whose result you may read");
                    let line = self.earlier.get(&JobId(id)).ok_or_else(missing)?;
                    (UsedJob::Earlier(JobId(id)), Some(line), id.to_string())
                }
            };
            if line.is_some_and(|line| !self.algorithms.is_by_vertex(&line.algorithm)) {
                return Err(format!(
                    "`uses`: job {name} is of `rows`, whose result has no row for a vertex; use a job of `aggregate` instead"
                ));
            }
            let columns = line.and_then(|line| line.columns(self.algorithms));
            let columns = columns.ok_or_else(|| format!("it uses job {name}, which failed"))?;
            Ok(PlannedUse { alias: alias.clone(), job, columns })
        };
        job.uses.iter().map(resolve).collect()
    }
}

/// Fails if some jobs of a batch would wait for each other, and names them.
pub fn refuse_circles(parsed: &[Result<Job, String>]) -> Result<(), String> {
    fn names_used_by(job: &Job) -> impl Iterator<Item = &str> {
        job.uses
            .values()
            .filter_map(|target| if let Target::Name(name) = target { Some(&**name) } else { None })
    }
    let mut unvisited: BTreeMap<_, _> =
        parsed.iter().flatten().map(|job| (job.name.as_str(), names_used_by(job))).collect();
    // A depth-first search with a stack of its own, because a chain may be as long as the batch.
    while let Some(root) = unvisited.pop_first() {
        let mut on_path = BTreeSet::from([root.0]);
        let mut path = vec![root];
        while let Some((name, used)) = path.last_mut() {
            let Some(next) = used.next() else {
                on_path.remove(name);
                path.pop();
                continue;
            };
            if on_path.contains(next) {
                let circle = path.iter().map(|&(name, _)| name).skip_while(|&name| name != next);
                let circle: Vec<_> = circle.chain([next]).map(|name| format!("{name:?}")).collect();
                return Err(format!(
                    "`uses` makes a circle, so no job of it could start: {}",
                    circle.join(" uses ")
                ));
            }
            if let Some(step) = unvisited.remove_entry(next) {
                on_path.insert(next);
                path.push(step);
            }
        }
    }
    Ok(())
}
