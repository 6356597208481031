//! Cycles in time order: the fewest rows on a path that leaves a source and returns to it within a window.
//!
//! A search from every source would read a hub's rows again for each source that pays the hub. So each cycle is found from its
//! *pivot* instead: the first of its vertices in an order that has hubs first. A pivot [searches](search) forwards and backwards
//! among later vertices only. A vertex that both searches reach has a path to the pivot and one from it, and joins those if their
//! times fit. That is hub labelling for timetables (Wang et al., SIGMOD 2015), with [`labels`] that last for one batch of pivots.
//!
//! If only some vertices are sources, the pivots are those and the hubs that they would read too often. Once all lengths are
//! known, the same searches find the [`members`] of the shortest cycles, or [one such cycle](one_path).

mod labels;
mod lengths;
mod members;
mod one_path;
mod search;

use bytemuck::{Pod, Zeroable};
use phantom_engine::{Error, Graph, Key, Max, Merge, Min, Output, Result, Sum, Vertex, Vertices};
use phantom_format::columns::Kind;

use self::labels::Order;
use self::lengths::Lengths;
use self::members::Members;
use self::one_path::OnePath;
use self::search::{Batch, Searcher, Sequel};

/// About how many pivots the first batch has. Nothing is known yet of what they cost, and they are the greatest hubs.
const FIRST_BATCH: u64 = 8;

/// The share of the relay's room that a batch aims to fill.
const LOAD: f64 = 0.25;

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
}

pub async fn find(graph: &mut Graph, question: Question) -> Result<Output> {
    let vertices = graph.vertices();
    let sources = graph.sources();
    let Sum(ends) = graph.reduce(&vertices, |v| Sum(degree(v))).await?;
    let count = graph.count(&sources).await?;
    if question.paths && count > 1 {
        return Err(Error::Failed(format!("`paths` gives the cycle of one source, and the job has {count}")));
    }
    let pivots = graph.filter(&vertices, |v| sources.contains(v) || degree(v).saturating_mul(count) > ends);
    let Min(first_other) = graph.reduce(&vertices, |v| Min(v.address()).only_if(!pivots.contains(v))).await?;
    let unit = if graph.time_kind() == Kind::Timestamp { 1_000_000 } else { 1 };
    let searcher = Searcher {
        order: Order {
            ties: question.ties || !question.has_time,
            window: question.window.unwrap_or(u64::MAX).saturating_mul(unit),
        },
        max_length: question.max_length,
        timelines: graph.timelines(),
        length: graph.field(),
        vertices: &vertices,
        pivots: &pivots,
        first_other,
    };
    graph.vertex_map(&sources, |v| searcher.length.set(v, question.max_length + 1));

    let closing = graph.set();
    let share = if question.members { 0.5 } else { 1.0 };
    let lengths = Lengths { closing: question.members.then_some(&closing) };
    search_from(graph, &searcher, &pivots, &lengths, |done| share * done).await?;
    let found = graph.filter(&sources, |v| searcher.length.get(v) <= question.max_length);
    if question.paths {
        let path = OnePath { on_path: graph.set(), steps: graph.field() };
        search_from(graph, &searcher, &found, &path, |_| 1.0).await?;
        let rest = |v: Vertex| (path.steps.get(v).length as u32, Key(path.steps.get(v).payer));
        return Ok(match question.has_time {
            true => graph.output_with_time(&path.on_path, |v| Some(path.steps.get(v).time), rest),
            false => graph.output(&path.on_path, rest),
        });
    }
    if !question.members {
        return Ok(graph.output(&found, |v| u32::from(searcher.length.get(v))));
    }
    let members = Members { found: graph.set(), least: graph.field(), retracing: graph.set() };
    search_from(graph, &searcher, &closing, &members, |done| share + share * done).await?;
    Ok(graph.output(&members.found, |v| u32::from(members.least.get(v))))
}

fn degree(v: Vertex) -> u64 {
    v.degree_in_snapshot().undirected.into()
}

/// How far the batches have come.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Progress {
    /// A batch has the pivots among so many consecutive [places](Vertex::place).
    stride: u64,
    /// The work of the pivots that wait.
    left: u64,
}

/// Searches from all of some pivots, in batches that fit. `whole` turns the share of them that is done into that of the job.
async fn search_from(
    graph: &mut Graph,
    searcher: &Searcher<'_>,
    pivots: &Vertices,
    sequel: &impl Sequel,
    whole: impl Fn(f64) -> f64,
) -> Result<()> {
    let waiting = graph.copy(pivots);
    // A hub has more paths to start, and they may pass more of the other hubs.
    let tally = |v: Vertex| [Sum(1), Sum(1 + degree(v) * degree(v).isqrt())];
    let [Sum(count), Sum(work)] = graph.reduce(&waiting, tally).await?;
    let Max(last) = graph.reduce(&waiting, |v| Max(v.place())).await?;
    let stride = FIRST_BATCH * (last + 1) / count.max(1);
    let mut progress = graph.start_loop(Progress { stride, left: work })?;
    loop {
        let Min(first) = graph.reduce(&waiting, |v| Min(v.place())).await?;
        let stride = progress.stride.min(last.saturating_sub(first) + 1);
        let pivots = graph.filter(&waiting, |v| v.place() - first < stride);
        let [Sum(size), Sum(done)] = graph.reduce(&pivots, tally).await?;
        let outcome =
            graph.relay(&Batch { searcher, pivots: &pivots, may_give_up: size > 1, sequel }).await?;
        let load = f64::from_bits(outcome.0);
        if size <= 1 || load <= 1.0 {
            graph.vertex_map(&pivots, |v| waiting.remove(v));
            progress.left -= done;
        }
        if progress.left == 0 {
            return Ok(());
        }
        graph.report_progress(whole(1.0 - progress.left as f64 / work as f64));
        progress.stride = ((stride as f64 * (LOAD / load).min(4.0)) as u64).max(1);
        drop(pivots);
        graph.next_round(&progress)?;
    }
}
