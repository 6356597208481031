//! Running a pass's programs on a node, one [stage](crate::stages) after another.

use std::sync::Arc;

use phantom_bsp::Driver;
use phantom_format::columns::Bitmap;
use phantom_format::pass::PassReport;
use phantom_layout::Address;
use phantom_transport::Broken;

use crate::bits::Bits;
use crate::checkpoint::Checkpoints;
use crate::confinement::Subgraph;
use crate::engine::Engine;
use crate::error::Result;
use crate::footprint::{Attempt, Demand, Footprint, Needs, lanes_in};
use crate::graph::{Allowance, JobSetup, Output};
use crate::merge::Max;
use crate::numbers::Format;
use crate::pass::{Budget, Pass};
use crate::program::{Outcome, Program, starter};
use crate::rehearsal::rehearse;
use crate::stages::{Candidate, Planner, StageMemory, renumber};
use crate::tasks::{Ending, Scheduler, Session};
use crate::vertex::Context;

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
    /// How many sources its footprint was worked out for.
    pub planned_sources: usize,
    /// How many outputs it makes.
    pub outputs: usize,
    /// About how many times it visits every edge of its graph. This decides only how quickly it runs.
    pub sweeps: f64,
}

/// A program's outputs, or the reason why it has none.
type Answers = Result<Vec<Output>, String>;

/// A vertex that a job names, as at most one node has found it: a shard's position, and an index in that shard.
pub type Found = Option<(usize, u32)>;

/// One node's side of a pass. Every node must make the same calls in the same order.
pub struct Runner {
    /// On the whole layout.
    session: Arc<Session>,
    budget: Budget,
}

impl Runner {
    /// Joins a pass.
    pub fn new(pass: Pass) -> Self {
        let driver = Driver::new(pass.exchange, pass.workers.clone());
        let checkpoints = Checkpoints::new(pass.keeper, pass.cadence, pass.resume);
        let context = Context::new(pass.layout, pass.workers);
        let session = Session::new(Engine::new(context, Some(driver), checkpoints, pass.copies));
        Self { session, budget: pass.budget }
    }

    /// The vertices that one bitmap for each of the node's shards chooses, or else all of them.
    pub fn select(&mut self, chosen: Option<&[Bitmap]>) -> Selection {
        let mut engine = self.session.lock();
        let vertices =
            chosen.map_or_else(|| self.session.context.vertices.clone(), |chosen| engine.select(chosen));
        Selection(Subgraph { vertices, is_whole: chosen.is_none() })
    }

    /// Tells all nodes the address of each vertex that any of them has found, and whether it is in its selection.
    pub async fn locate(
        &mut self,
        found: &[(Found, &Selection)],
    ) -> Result<Vec<Option<(Address, bool)>>, Broken> {
        // The answers never change, so they are asked for again on resuming rather than kept in checkpoints.
        let numbering = &self.session.context.layout.numbering;
        let encode = |&(place, Selection(subgraph)): &(Found, &Selection)| {
            let Some((position, index)) = place else { return Max(0) };
            let master = numbering.master(position, index as usize);
            Max((numbering.address(master).0 + 1) << 1 | u64::from(subgraph.vertices.contains(master)))
        };
        let decode = |Max(code): Max<u64>| (code != 0).then(|| (Address((code >> 1) - 1), code & 1 == 1));
        let mut located = Vec::new();
        for chunk in found.chunks(4096) {
            let codes: Vec<_> = chunk.iter().map(encode).collect();
            located.extend(self.session.lock().channel.reduce(&codes).await?.into_iter().map(decode));
        }
        Ok(located)
    }

    /// Runs the programs, and gives each one's outputs or the reason why it has none.
    pub async fn run(&mut self, work: &[Work]) -> Result<Vec<Answers>, Broken> {
        if work.is_empty() {
            return Ok(Vec::new());
        }
        let rehearse = |work: &Work| {
            let has_sources = work.sources.is_some() || work.source_set.is_some();
            rehearse(&work.program, !work.selection.0.is_whole, has_sources)
        };
        let needs: Vec<Needs> = work.iter().map(rehearse).collect();
        let candidates = work.iter().zip(&needs).map(|(work, needs)| Candidate {
            subgraph: &work.selection.0,
            demand: Demand { needs, sources: work.planned_sources, outputs: work.outputs },
            sweeps: work.sweeps,
        });
        let candidates: Vec<Candidate> = candidates.collect();
        let mut memory = StageMemory {
            candidates: &candidates,
            copies: self.session.lock().copies,
            width: needs.iter().map(Needs::lanes).fold(self.budget.width, usize::min).max(1),
            room: self.budget.bytes.saturating_sub(Footprint::fixed(work.len(), &self.budget.census)),
        };
        let planner = Planner { candidates: &candidates, budget: &self.budget, memory: &memory };
        let plan = self.session.lock().plan_stages(&planner).await?;
        memory.width = plan.width;

        let stages = Stages { work, needs: &needs, width: plan.width };
        let mut answers = Vec::new();
        for (number, stage) in plan.stages.iter().enumerate() {
            let members = &stage.members;
            let subgraphs: Vec<_> = members.iter().map(|&member| work[member].selection.0.clone()).collect();
            self.session.lock().checkpoints.enter_stage(number);
            let of_stage = if stage.wants_copy {
                let (session, subgraphs) = self.open_own_session(members, subgraphs, &memory).await?;
                let of_stage = stages.run(&session, members, &subgraphs).await?;
                self.session.lock().trade_pass(&mut session.lock());
                of_stage
            } else {
                stages.run(&self.session, members, &subgraphs).await?
            };
            answers.extend(members.iter().zip(of_stage));
        }
        answers.sort_by_key(|&(member, _)| member);
        Ok(answers.into_iter().map(|(_, answers)| answers).collect())
    }

    /// Hands the pass to a session that has only the subgraphs' vertices, on a compact copy if there is room for one.
    /// Also gives the subgraphs as they are numbered there.
    async fn open_own_session(
        &self,
        members: &[usize],
        mut subgraphs: Vec<Subgraph>,
        memory: &StageMemory<'_>,
    ) -> Result<(Arc<Session>, Vec<Subgraph>), Broken> {
        let mut engine = self.session.lock();
        let whole = &self.session.context;
        whole.pool.clear();
        let union = unite(&subgraphs, whole.masters());
        let copy = match engine.checkpoints.is_stage_over() {
            true => None,
            false => engine.copy_layout(&union, members, memory).await?,
        };
        let mut own = match copy {
            Some((layout, bytes)) => {
                let context = Context::new(layout, whole.workers.clone());
                subgraphs = move_to_copy(&subgraphs, &union, &context);
                engine.beside(context).on_copy(bytes)
            }
            None => engine.beside(Context::for_vertices(whole.layout.clone(), union, whole.workers.clone())),
        };
        engine.trade_pass(&mut own);
        Ok((Session::new(own), subgraphs))
    }

    /// Leaves the pass, and tells what it cost this node.
    pub fn finish(self) -> PassReport {
        self.session.lock().channel.finish()
    }

    #[cfg(test)]
    pub(crate) fn session(&self) -> Arc<Session> {
        self.session.clone()
    }
}

/// What all the stages of a pass go by.
struct Stages<'a> {
    work: &'a [Work],
    needs: &'a [Needs],
    width: usize,
}

impl Stages<'_> {
    /// Runs some of the programs in a session, in the narrowest number format that turns out to be good enough.
    async fn run(
        &self,
        session: &Arc<Session>,
        members: &[usize],
        subgraphs: &[Subgraph],
    ) -> Result<Vec<Answers>, Broken> {
        let is_on_copy = !session.context.layout.numbering.is_whole();
        let first_format = members.iter().map(|&member| self.needs[member].attempts[0].format).max();
        for format in Format::ALL.into_iter().filter(|&format| Some(format) >= first_format) {
            let outcomes: Vec<Outcome> = members.iter().map(|_| Outcome::default()).collect();
            let jobs = members.iter().zip(subgraphs).zip(&outcomes).map(|((&member, subgraph), outcome)| {
                let work = &self.work[member];
                let source_set = work.source_set.as_ref().map(|Selection(set)| match is_on_copy {
                    true => Arc::new(renumber(&set.vertices, &session.context)),
                    false => set.vertices.clone(),
                });
                let Attempt { job, source, .. } = self.needs[member].attempt(format);
                let setup = JobSetup {
                    session: session.clone(),
                    format,
                    subgraph: subgraph.clone(),
                    sources: work.sources.as_deref().map(Arc::from),
                    source_set,
                    allowance: Allowance::Limited { job: Arc::new(job.peak), source: Arc::new(source.peak) },
                    is_forked: false,
                };
                starter(work.program.clone(), setup, outcome.clone())
            });
            let lanes = lanes_in(self.needs.iter(), format, self.width);
            if Scheduler::new(session.clone(), jobs, lanes).run(u64::MAX).await? == Ending::Finished {
                let take = |outcome: &Outcome| outcome.lock().take().expect("every job has ended");
                return Ok(outcomes.iter().map(take).collect());
            }
        }
        unreachable!("the widest format holds every number")
    }
}

/// The masters that are in any of the subgraphs. If those are all the same, it is that very set.
fn unite(subgraphs: &[Subgraph], masters: usize) -> Arc<Bits> {
    let first = &subgraphs[0].vertices;
    if subgraphs.iter().all(|subgraph| Arc::ptr_eq(&subgraph.vertices, first)) {
        return first.clone();
    }
    let union = Bits::new(masters);
    let words = subgraphs.iter().flat_map(|subgraph| subgraph.vertices.words(0..masters));
    words.for_each(|(first, bits)| union.insert_word(first, bits));
    Arc::new(union)
}

/// The same subgraphs in a copy of their union. Those that were one set still are, which the engine relies on for speed.
fn move_to_copy(subgraphs: &[Subgraph], union: &Arc<Bits>, copy: &Context) -> Vec<Subgraph> {
    let mut moved: Vec<Subgraph> = Vec::new();
    for (position, subgraph) in subgraphs.iter().enumerate() {
        let earlier =
            subgraphs[..position].iter().position(|it| Arc::ptr_eq(&it.vertices, &subgraph.vertices));
        let vertices = match earlier {
            Some(earlier) => moved[earlier].vertices.clone(),
            None if Arc::ptr_eq(&subgraph.vertices, union) => copy.vertices.clone(),
            None => Arc::new(renumber(&subgraph.vertices, copy)),
        };
        moved.push(Subgraph { vertices, ..*subgraph });
    }
    moved
}
