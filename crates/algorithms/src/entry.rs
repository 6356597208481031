//! An algorithm with its type hidden, so that jobs can name it.

use std::any::TypeId;
use std::sync::Arc;

use phantom_engine::{Error, Program};
use phantom_format::jobs::Job;

use crate::algorithm::{Algorithm, Sources};

/// The methods of an [`Algorithm`], on jobs as users write them. All but `check` need jobs that have passed it.
#[derive(Clone, Copy)]
pub struct Entry {
    /// What jobs call it.
    pub name: &'static str,
    pub algorithm: TypeId,
    /// Gives the output's columns.
    pub check: fn(&Job) -> Result<&'static [&'static str], String>,
    pub sweeps: fn(&Job) -> f64,
    pub is_alike: fn(&Job, &Job) -> bool,
    pub is_family: fn(&[&Job]) -> bool,
    /// The program that answers one job, or a family.
    pub program: fn(&[&Job]) -> Program,
}

impl Entry {
    pub const fn of<A: Algorithm>(name: &'static str) -> Self {
        Self {
            name,
            algorithm: TypeId::of::<A>(),
            check: check::<A>,
            sweeps: |job| parameters::<A>(job).sweeps(planned_sources(job)),
            is_alike: |job, other| parameters::<A>(job).is_alike(&parameters(other)),
            is_family: |jobs| A::is_family(&Vec::from_iter(jobs.iter().copied().map(parameters))),
            program: program::<A>,
        }
    }
}

/// How many sources to plan for. Nobody knows yet how many a filter will pick, so that counts as enough to fill any
/// pass's lanes.
pub fn planned_sources(job: &Job) -> usize {
    const PICKED: usize = 64;
    if job.sources_where.is_some() { PICKED } else { job.sources.as_ref().map_or(0, Vec::len) }
}

fn check<A: Algorithm>(job: &Job) -> Result<&'static [&'static str], String> {
    let algorithm: A = serde_path_to_error::deserialize(&job.params).map_err(plainly)?;
    let name = &job.algorithm;
    match (A::SOURCES, job.sources.as_deref()) {
        (Sources::Never, Some(_)) => return Err(format!("unknown field `sources`: {name} takes none")),
        (Sources::Never, None) if job.has_sources() => {
            return Err(format!("unknown field `sources_where`: {name} takes no sources"));
        }
        (Sources::Required, None) if !job.has_sources() => {
            return Err(format!("{name} needs `sources`, a list of vertex ids, or `sources_where`"));
        }
        (_, Some([])) => return Err("`sources` is empty: name at least one vertex".into()),
        _ => algorithm.check(job.has_sources())?,
    }
    Ok(algorithm.columns())
}

/// Serde names Rust's types, which mean nothing to a job's user.
fn plainly(error: impl ToString) -> String {
    let text = error.to_string().replace("expected u64", "expected a whole number, 0 or more");
    text.replace("expected i128", "expected a whole number").replace("expected f64", "expected a number")
}

fn parameters<A: Algorithm>(job: &Job) -> A {
    A::deserialize(&job.params).expect("a job is checked before it is planned or run")
}

fn program<A: Algorithm>(jobs: &[&Job]) -> Program {
    let jobs: Arc<[A]> = jobs.iter().copied().map(parameters).collect();
    Arc::new(move |mut graph| {
        let jobs = jobs.clone();
        Box::pin(async move {
            let outputs = match &jobs[..] {
                [job] => vec![job.run(&mut graph).await?],
                family => A::run_family(family, &mut graph).await?,
            };
            for (job, output) in jobs.iter().zip(&outputs) {
                if output.columns != job.columns().len() {
                    let names = job.columns();
                    let reason =
                        format!("the algorithm names the columns {names:?}, but gives {}", output.columns);
                    return Err(Error::Failed(reason));
                }
            }
            Ok(outputs)
        })
    })
}
