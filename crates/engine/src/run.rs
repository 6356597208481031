//! Running programs: in earnest on a node, or in a rehearsal that finds out what they need.

use std::sync::{Arc, LazyLock};

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use phantom_bsp::Driver;
use phantom_format::columns::Bitmap;
use phantom_format::pass::{Copies, PassReport};
use phantom_layout::{Address, Assignment, Layout, Mirroring};
use phantom_runtime::Workers;
use phantom_transport::Broken;

use crate::checkpoint::Checkpoints;
use crate::confinement::Subgraph;
use crate::engine::Engine;
use crate::error::{Error, Result};
use crate::footprint::{Attempt, Needs, lanes_in};
use crate::graph::{Allowance, Graph, JobSetup, Output};
use crate::merge::Max;
use crate::meter::Meter;
use crate::numbers::Format;
use crate::pass::Pass;
use crate::tasks::{Ending, Scheduler, Session, Starter};
use crate::vertex::Context;

/// A program with its parameters. It gives one output for each job that it answers, and may be run more than once.
pub type Program = Arc<dyn Fn(Graph) -> BoxFuture<'static, Result<Vec<Output>>> + Send + Sync>;

/// The vertices that pass a job's filter.
#[derive(Clone)]
pub struct Selection(Subgraph);

/// A program, and what to run it on.
pub struct Work {
    /// The program.
    pub program: Program,
    /// Its graph.
    pub selection: Selection,
    /// Its distinct sources, all in its graph, if it names any.
    pub sources: Option<Vec<Address>>,
    /// Its sources if a filter has picked them, all in its graph. They may be too many for any node to list.
    pub source_set: Option<Selection>,
}

/// A vertex that a job names, as at most one node has found it: a shard's position, and an index in that shard.
pub type Found = Option<(usize, u32)>;

/// One node's side of a pass. Every node must make the same calls in the same order.
pub struct Runner(Arc<Session>);

impl Runner {
    /// Joins a pass.
    pub fn new(pass: Pass) -> Self {
        let driver = Driver::new(pass.exchange, pass.workers.clone());
        let checkpoints = Checkpoints::new(pass.keeper, pass.cadence, pass.resume);
        let context = Context::new(pass.layout, pass.workers);
        Self(Session::new(Engine::new(context, Some(driver), checkpoints, pass.copies)))
    }

    /// The vertices that one bitmap for each of the node's shards chooses, or else all of them.
    pub fn select(&mut self, chosen: Option<&[Bitmap]>) -> Selection {
        let mut engine = self.0.lock();
        let vertices = chosen.map_or_else(|| self.0.context.vertices.clone(), |chosen| engine.select(chosen));
        Selection(Subgraph { vertices, is_whole: chosen.is_none() })
    }

    /// Tells all nodes the address of each vertex that any of them has found, and whether it is in its selection.
    pub async fn locate(
        &mut self,
        found: &[(Found, &Selection)],
    ) -> Result<Vec<Option<(Address, bool)>>, Broken> {
        // The answers never change, so they are asked for again on resuming rather than kept in checkpoints.
        let numbering = &self.0.context.layout.numbering;
        let encode = |&(place, Selection(subgraph)): &(Found, &Selection)| {
            let Some((position, index)) = place else { return Max(0) };
            let master = numbering.master(position, index as usize);
            Max((numbering.address(master).0 + 1) << 1 | u64::from(subgraph.vertices.contains(master)))
        };
        let decode = |Max(code): Max<u64>| (code != 0).then(|| (Address((code >> 1) - 1), code & 1 == 1));
        let mut located = Vec::new();
        for chunk in found.chunks(4096) {
            let codes: Vec<_> = chunk.iter().map(encode).collect();
            located.extend(self.0.lock().channel.reduce(&codes).await?.into_iter().map(decode));
        }
        Ok(located)
    }

    /// Runs the programs together, and gives each one's outputs or the reason why it has none.
    pub async fn run(&mut self, work: &[Work]) -> Result<Vec<Result<Vec<Output>, String>>, Broken> {
        let rehearse = |work: &Work| {
            let has_sources = work.sources.is_some() || work.source_set.is_some();
            rehearse(&work.program, !work.selection.0.is_whole, has_sources)
        };
        let needs: Vec<Needs> = work.iter().map(rehearse).collect();
        let first_format = needs.iter().map(|needs| needs.attempts[0].format).max();
        for format in Format::ALL.into_iter().filter(|&format| Some(format) >= first_format) {
            let results: Vec<Outcome> = work.iter().map(|_| Outcome::default()).collect();
            let jobs = work.iter().zip(&needs).zip(&results).map(|((work, needs), result)| {
                let Attempt { job, source, .. } = needs.attempt(format);
                let setup = JobSetup {
                    session: self.0.clone(),
                    format,
                    subgraph: work.selection.0.clone(),
                    sources: work.sources.as_deref().map(Arc::from),
                    source_set: work.source_set.as_ref().map(|Selection(set)| set.vertices.clone()),
                    allowance: Allowance::Limited { job: Arc::new(job.peak), source: Arc::new(source.peak) },
                    is_forked: false,
                };
                starter(work.program.clone(), setup, result.clone())
            });
            let scheduler = Scheduler::new(self.0.clone(), jobs, lanes_in(needs.iter(), format));
            if scheduler.run(u64::MAX).await? == Ending::Finished {
                return Ok(results
                    .iter()
                    .map(|result| result.lock().take().expect("every job has ended"))
                    .collect());
            }
        }
        unreachable!("the widest format holds every number")
    }

    /// Leaves the pass, and tells what it cost this node.
    pub fn finish(self) -> PassReport {
        self.0.lock().channel.finish()
    }

    #[cfg(test)]
    pub(crate) fn session(&self) -> Arc<Session> {
        self.0.clone()
    }
}

/// Where a job's task leaves its outputs, or the reason why it has none.
type Outcome = Arc<Mutex<Option<Result<Vec<Output>, String>>>>;

fn starter(program: Program, setup: JobSetup, outcome: Outcome) -> Starter {
    Box::new(move |task| {
        Box::pin(async move {
            let result = match program(Graph::new(setup, task)).await {
                Ok(outputs) => Ok(outputs),
                Err(Error::Failed(reason)) => Err(reason),
                Err(broken @ Error::Broken(_)) => return Err(broken),
            };
            *outcome.lock() = Some(result);
            Ok(())
        })
    })
}

/// A rehearsal is cut short after this many turns. That is more than the narrow format lasts for in a loop that
/// takes three turns a superstep.
const REHEARSED_TURNS: u64 = 128;

/// Finds out what a program needs, by running it on the empty graph and watching which containers it makes.
///
/// It takes microseconds and no network. The program is then held to what it was seen to use.
pub fn rehearse(program: &Program, is_filtered: bool, has_sources: bool) -> Needs {
    let mut attempts = Vec::new();
    for format in Format::ALL {
        let job = Meter::default();
        let source = Meter::default();
        let session = Session::new(empty_engine());
        let setup = JobSetup {
            subgraph: Subgraph { vertices: session.context.vertices.clone(), is_whole: !is_filtered },
            session: session.clone(),
            format,
            sources: has_sources.then(Arc::default),
            source_set: None,
            allowance: Allowance::Measured { job: job.clone(), source: source.clone() },
            is_forked: false,
        };
        let scheduler = Scheduler::new(session, [starter(program.clone(), setup, Outcome::default())], 1);
        let ending = scheduler.run(REHEARSED_TURNS).now_or_never();
        if ending.expect("a program waits only for its graph") == Ok(Ending::TooCoarse)
            || Some(format) < job.reading().narrowest_format
        {
            continue;
        }
        let attempt = Attempt { format, job: job.reading(), source: source.reading() };
        let widest_format = attempt.job.widest_format.max(attempt.source.widest_format);
        attempts.push(attempt);
        if widest_format <= Some(format) {
            break;
        }
    }
    Needs { attempts }
}

fn empty_engine() -> Engine {
    static EMPTY: LazyLock<Arc<Layout>> = LazyLock::new(|| {
        let assignment = Assignment { ranks: Vec::new(), sizes: Vec::new(), nodes: 1 };
        let layout = Layout::build(&assignment, 0, Vec::new(), Mirroring::None, &Workers::inline());
        Arc::new(layout.expect("the empty graph is not too large"))
    });
    let context = Context::new(EMPTY.clone(), Workers::inline());
    Engine::new(context, None, Checkpoints::rehearsal(), Copies::Stored)
}
