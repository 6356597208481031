//! An algorithm with its type erased, so that jobs can name it.

use futures::future::BoxFuture;
use phantom_engine::{Address, Broken, Graph, Output, VertexSet};
use phantom_format::jobs::Job;

use crate::algorithm::{Algorithm, Ask, Footprint, Sources, Task};

/// An algorithm under its name, with its type erased.
#[derive(Clone, Copy)]
pub struct Entry {
    /// What jobs call it.
    pub name: &'static str,
    pub check: fn(&Job) -> Result<Option<&'static str>, String>,
    pub can_share: fn(&[&Job], &Job) -> bool,
    pub footprint: fn(&[&Job]) -> Footprint,
    pub run: for<'a> fn(&'a mut Graph, Vec<Located<'a>>) -> Running<'a>,
}

pub type Running<'a> = BoxFuture<'a, Result<Vec<Output>, Broken>>;

/// A job with its subgraph and sources.
pub type Located<'a> = (&'a Job, VertexSet, Vec<Address>);

impl Entry {
    pub const fn of<A: Algorithm>(name: &'static str) -> Self {
        Self {
            name,
            check: |job| ask::<A>(job).map(|ask| ask.params.column()),
            can_share: |pass, job| ask::<A>(job).is_ok_and(|job| A::can_share(&asks(pass), &job)),
            footprint: |pass| A::footprint(&asks(pass)),
            run: |graph, jobs| Box::pin(async move { A::run(graph, &tasks(jobs)).await }),
        }
    }
}

fn ask<A: Algorithm>(job: &Job) -> Result<Ask<'_, A>, String> {
    let params = serde_path_to_error::deserialize(&job.params).map_err(plainly)?;
    let ask = Ask { params, filter: job.filter.as_deref(), sources: job.sources.as_deref() };
    match (A::SOURCES, ask.sources) {
        (Sources::Never, Some(_)) => Err(format!("unknown field `sources`: {} takes none", job.algorithm)),
        (Sources::Required, None) => Err(format!("{} needs `sources`, a list of vertex ids", job.algorithm)),
        (_, Some([])) => Err("`sources` is empty: name at least one vertex".into()),
        _ => A::check(&ask).map(|()| ask),
    }
}

/// Serde names Rust's types, which mean nothing to a job's user.
fn plainly(error: impl ToString) -> String {
    let text = error.to_string().replace("expected u64", "expected a whole number, 0 or more");
    text.replace("expected i128", "expected a whole number").replace("expected f64", "expected a number")
}

fn asks<'a, A: Algorithm>(jobs: &[&'a Job]) -> Vec<Ask<'a, A>> {
    distinct(jobs).into_iter().filter_map(|job| ask(job).ok()).collect()
}

fn tasks<A: Algorithm>(jobs: Vec<Located>) -> Vec<Task<A>> {
    let asks: Vec<_> =
        jobs.iter().map(|(job, ..)| ask(job).expect("a job is checked before it runs")).collect();
    let kin: Vec<_> = asks.iter().filter_map(|ask| asks.iter().position(|other| other.is_kin(ask))).collect();
    let task = |((ask, kin), (_, subgraph, sources)): ((Ask<A>, _), Located)| Task {
        params: ask.params,
        subgraph,
        filtered: ask.filter.is_some(),
        sources,
        kin,
    };
    asks.into_iter().zip(kin).zip(jobs).map(task).collect()
}

/// Whether two jobs are sure to have the same answer.
pub fn same(a: &Job, b: &Job) -> bool {
    (&a.algorithm, &a.filter, &a.sources, &a.params) == (&b.algorithm, &b.filter, &b.sources, &b.params)
}

pub fn distinct<'a>(jobs: &[&'a Job]) -> Vec<&'a Job> {
    let firsts =
        jobs.iter().enumerate().filter(|&(i, job)| !jobs[..i].iter().any(|earlier| same(earlier, job)));
    firsts.map(|(_, &job)| job).collect()
}
