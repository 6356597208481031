//! Checks the `uses` of a batch's jobs: whom they name and that they make no circle.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_algorithms::Registry;
use phantom_api::{JobId, Submission};
use phantom_format::jobs::{Job, JobReference, MAX_USES};

use crate::job_line::JobLine;
use crate::tables::records::Use;

/// The jobs that a submission names by id, less any that do not exist or that its user may not read.
pub type EarlierJobs = BTreeMap<JobId, JobLine>;

/// The names of a result's columns beside `id`, unless its job is wrong.
type Columns = Option<Arc<[String]>>;

/// A [`Use`] in a batch whose jobs have no ids yet.
pub struct PlannedUse {
    alias: String,
    job: UsedJob,
    columns: Arc<[String]>,
}

enum UsedJob {
    /// At this position in the same batch.
    InBatch(usize),
    Earlier(JobId),
}

impl PlannedUse {
    /// What it is in a batch whose ids begin at `first`.
    pub fn in_batch_from(&self, first: JobId) -> Use {
        let job = match self.job {
            UsedJob::InBatch(position) => JobId(first.0 + position as u64),
            UsedJob::Earlier(id) => id,
        };
        Use { alias: self.alias.clone(), job, columns: self.columns.to_vec() }
    }
}

/// The jobs that a submission names by id.
pub fn ids_used_by(submission: &Submission) -> BTreeSet<JobId> {
    let uses = submission.jobs.iter().filter_map(|job| job["uses"].as_object());
    uses.flat_map(|uses| uses.values().take(MAX_USES)).filter_map(|id| id.as_u64().map(JobId)).collect()
}

/// Finds the jobs that `uses` names.
pub struct Resolver<'a> {
    /// The position and the columns of each job of the batch, by name.
    in_batch: BTreeMap<&'a str, (usize, Columns)>,
    earlier: BTreeMap<JobId, Columns>,
}

impl<'a> Resolver<'a> {
    pub fn new(
        lines: &'a [JobLine],
        parsed: &[Result<Job, String>],
        earlier: &EarlierJobs,
        algorithms: Registry,
    ) -> Self {
        let columns = |job: &Result<Job, String>| algorithms.columns(job.as_ref().ok()?).ok().map(Arc::from);
        let names = lines.iter().map(|line| line.name.as_str());
        Self {
            in_batch: names.zip(parsed.iter().map(columns).enumerate()).collect(),
            earlier: earlier.iter().map(|(&id, line)| (id, line.columns(algorithms))).collect(),
        }
    }

    pub fn resolve(&self, job: &Job) -> Result<Vec<PlannedUse>, String> {
        let resolve = |(alias, target): (&String, &JobReference)| {
            let (job, columns, name) = match target {
                JobReference::Name(name) => {
                    let missing = || format!("`uses`: this batch has no job named {name:?}");
                    let (position, columns) = self.in_batch.get(name.as_str()).ok_or_else(missing)?;
                    (UsedJob::InBatch(*position), columns, format!("{name:?}"))
                }
                &JobReference::Id(id) => {
                    let missing = || format!("`uses`: there is no job {id} whose result you may read");
                    let columns = self.earlier.get(&JobId(id)).ok_or_else(missing)?;
                    (UsedJob::Earlier(JobId(id)), columns, id.to_string())
                }
            };
            let columns = columns.clone().ok_or_else(|| format!("it uses job {name}, which failed"))?;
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
            .filter_map(|target| if let JobReference::Name(name) = target { Some(&**name) } else { None })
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
