//! Cycles in time order: the fewest rows on a path that leaves a source and returns to it within a window.
//!
//! A search from every source would read a hub's rows again for each source that pays the hub. So each cycle is found from its
//! *pivot* instead: the first of its vertices in an order that has hubs first. A pivot [searches](search) forwards and backwards
//! among later vertices only. A vertex that both searches reach has a path to the pivot and one from it, and joins those if their
//! times fit. That is hub labelling for timetables (Wang et al., SIGMOD 2015), with [`labels`] that last for one batch of pivots.
//!
//! If only some vertices are sources, the pivots are those and the hubs that they would read too often. Once all lengths are
//! known, the same searches find the [`members`] of the shortest cycles, or [one such cycle](one_path).
//!
//! A cycle lies within the window. So if memory is short, all this is done for one [slice](Graph::slices) of time after another.

mod labels;
mod lengths;
mod members;
mod one_path;
mod retraced;
mod search;

use phantom_engine::{
    Address, Error, Graph, Key, Merge, Min, Output, Result, Sum, Vertex, VertexSet, Vertices,
};

use self::labels::Order;
use self::lengths::Lengths;
use self::members::Members;
use self::one_path::OnePath;
use self::search::{Batch, Searcher, Sequel, Setting};
use crate::batches::Batches;
use crate::membership::Membership;
use crate::spread::Spread;

/// About how many pivots the first batch has. Nothing is known yet of what they cost, and they are the greatest hubs.
const FIRST_BATCH: u64 = 8;

/// What a job asks.
pub struct Question {
    pub max_length: u8,
    /// Without one, all rows are at the same time.
    pub has_time: bool,
    pub ties: bool,
    /// In the units of the job's line.
    pub window: Option<u64>,
    pub members: bool,
    pub paths: bool,
    pub via: bool,
}

pub async fn find(graph: &mut Graph, question: Question) -> Result<Output> {
    let vertices = graph.vertices();
    let sources = graph.sources();
    let via = if question.via { Some(take_second(graph, &sources)?) } else { None };
    let Sum(ends) = graph.reduce(&vertices, |v| Sum(degree(v))).await?;
    let count = graph.count(&sources).await?;
    if question.paths && count > 1 {
        return Err(Error::Failed(format!("`paths` gives the cycle of one source, and the job has {count}")));
    }
    let pivots = graph.filter(&vertices, |v| sources.contains(v) || degree(v).saturating_mul(count) > ends);
    let Min(first_other) = graph.reduce(&vertices, |v| Min(v.address()).only_if(!pivots.contains(v))).await?;
    if let Some(window) = question.window {
        graph.check_window(window).await?;
    }
    let window = question.window.map(|window| Spread::span_of(window, graph.time_kind()));
    let slices = graph.slices(window).await?;
    let setting = Setting {
        order: Order { ties: question.ties || !question.has_time, window: window.unwrap_or(u64::MAX) },
        max_length: question.max_length,
        length: graph.field(),
        vertices: &vertices,
        pivots: &pivots,
        first_other,
    };
    graph.vertex_map(&sources, |v| setting.length.set(v, question.max_length + 1));

    let closing = graph.set();
    let searches = slices.len() * (1 + usize::from(question.members));
    let whole = |search: usize| move |done: f64| (search as f64 + done) / searches as f64;
    let lengths = Lengths { closing: question.members.then_some(&closing) };
    let mut searcher = Searcher::new(graph, &setting, &slices[0]);
    for (number, slice) in slices.iter().enumerate() {
        searcher = searcher.moved_to(graph, slice);
        search_from(graph, &searcher, &pivots, &lengths, whole(number)).await?;
    }
    let found = graph.filter(&sources, |v| setting.length.get(v) <= question.max_length);
    if question.paths {
        let path = OnePath { via, on_path: graph.set(), steps: graph.field() };
        for slice in &slices {
            searcher = searcher.moved_to(graph, slice);
            search_from(graph, &searcher, &found, &path, |_| 1.0).await?;
            if graph.count(&path.on_path).await? >= graph.count(&found).await? {
                break;
            }
        }
        let rest = |v: Vertex| (path.steps.get(v).length as u32, Key(path.steps.get(v).payer));
        return Ok(match question.has_time {
            true => graph.output_with_time(&path.on_path, |v| Some(path.steps.get(v).time), rest),
            false => graph.output(&path.on_path, rest),
        });
    }
    if !question.members {
        return Ok(graph.output(&found, |v| u32::from(setting.length.get(v))));
    }
    let members = Members { found: Membership::new(graph), retracing: graph.set() };
    for (number, slice) in (slices.len()..).zip(slices.iter().rev()) {
        searcher = searcher.moved_to(graph, slice);
        search_from(graph, &searcher, &closing, &members, whole(number)).await?;
    }
    Ok(members.found.output(graph))
}

/// Takes the second of the job's two sources out of their set. There is none in a rehearsal, or if the job has skipped both.
fn take_second(graph: &mut Graph, sources: &VertexSet) -> Result<Address> {
    match graph.listed_sources().as_deref() {
        Some(&[_, second]) => {
            graph.lend(second, |v| sources.remove(v));
            Ok(second)
        }
        Some([]) => Ok(Address(u64::MAX)),
        _ => Err(Error::Failed(
            "`via` needs two `sources` in the job's graph: the cycle's own, and one that it passes".into(),
        )),
    }
}

fn degree(v: Vertex) -> u64 {
    v.degree_in_snapshot().undirected.into()
}

/// Searches from all of some pivots, in batches that fit. `whole` turns the share of them that is done into that of the job.
async fn search_from(
    graph: &mut Graph,
    searcher: &Searcher<'_>,
    pivots: &Vertices,
    sequel: &impl Sequel,
    whole: impl Fn(f64) -> f64,
) -> Result<()> {
    let active =
        graph.filter(pivots, |v| searcher.timelines.iter().all(|timeline| !timeline.of(v).is_empty()));
    // A hub has more paths to start, and they may pass more of the other hubs.
    let mut batches =
        Batches::start(graph, &active, FIRST_BATCH, |v| 1 + degree(v) * degree(v).isqrt()).await?;
    loop {
        let batch = batches.take(graph).await?;
        let may_give_up = batch.size > 1;
        let outcome = graph.relay(&Batch { searcher, pivots: &batch.members, may_give_up, sequel }).await?;
        let load = f64::from_bits(outcome.0);
        if !batches.end(graph, batch, load, !may_give_up || load <= 1.0)? {
            return Ok(());
        }
        graph.report_progress(whole(batches.done()));
    }
}
