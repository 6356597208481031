//! The jobs of a pass, for a program that answers several together.
//!
//! No job waits for another: its output leaves as soon as the program has made it, and a job that is withdrawn is
//! closed at the next barrier, so that the program can drop its lanes.

use bytemuck::Pod;

use super::handle::Graph;
use super::output::Output;
use crate::bits::{ones, transpose};
use crate::checkpoint::Owner;
use crate::edge::EdgeInput;
use crate::footprint::WAITING_OUTPUTS;
use crate::lanes::LaneMask;
use crate::pass::{Answer, Narrowing};
use crate::state::{Field, Vertices};
use crate::sweep::{Grain, for_each_block, words_of};

impl Graph {
    /// A bit for each job that has been neither answered nor withdrawn. It is the same on every node.
    pub fn open_jobs(&self) -> u64 {
        u64::MAX >> (64 - self.jobs.len()) & !self.engine.closed_jobs
    }

    /// Whether a job is among the [`open_jobs`](Self::open_jobs).
    pub fn is_open(&self, job: usize) -> bool {
        self.open_jobs() >> job & 1 == 1
    }

    /// The most lanes that the program may run at once.
    pub fn width(&self) -> usize {
        self.budget.width.max(1)
    }

    /// What the pass leaves out of the checkpoint that it resumes from. That may differ from one attempt to the next, so it
    /// must not steer the program: a job that is left out stays open until the first barrier after the replay.
    pub fn narrowing(&self) -> Narrowing {
        self.budget.narrowing
    }

    /// A new field, all zero, that only one job needs. There is none if the pass has left that job out.
    pub fn field_of<T: Pod + Send + Sync>(&mut self, job: usize) -> Option<Field<T>> {
        let field = self.narrowing().keeps(job).then(|| self.field())?;
        field.assign(&self.engine, Owner::job(job));
        Some(field)
    }

    /// The bytes that the program may take on each node beyond what it declared. It is the same on every node, but may
    /// be different when the pass resumes, so it must not change what a checkpoint holds.
    pub fn spare_bytes(&self) -> u64 {
        self.spare_bytes
    }

    /// The vertices that pass a job's filter.
    pub fn vertices_of(&self, job: usize) -> Vertices {
        Vertices { bits: self.jobs[job].selection.0.vertices.clone(), ..self.vertices() }
    }

    /// The vertices of the whole snapshot.
    pub fn all_vertices(&self) -> Vertices {
        Vertices { bits: self.engine.context.vertices.clone(), ..self.vertices() }
    }

    /// Whether a job has a filter.
    pub fn is_filtered(&self, job: usize) -> bool {
        !self.jobs[job].selection.0.is_whole
    }

    /// Whether two jobs have the same filter, and are sure to have the same sources.
    pub fn has_same_graph(&self, job: usize, other: usize) -> bool {
        self.jobs[job].first_alike == self.jobs[other].first_alike
    }

    /// The values on the edges of a job's graph, if it has any.
    pub(crate) fn edges_of_graph(&self, job: usize) -> Option<EdgeInput> {
        self.jobs[job].edges.clone()
    }

    /// A new field that says which of some sets each vertex is in. The first set is the lowest bit.
    pub fn lane_masks<M: LaneMask>(&mut self, sets: &[Vertices]) -> Field<M> {
        assert!(sets.len() <= M::LANES, "the mask has a bit for each set");
        let masks = self.field();
        if self.engine.is_replaying() {
            return masks;
        }
        let context = &*self.engine.context;
        let sets: Vec<_> = sets.iter().map(|set| &*set.bits).collect();
        for_each_block(context, &sets, Grain::Members, |block, occupied, _| {
            // SAFETY: the engine is borrowed, and each block goes to one thread.
            let masks = unsafe { masks.share(context) };
            for first in words_of(block, occupied) {
                let mut square = [0; 64];
                sets.iter().zip(&mut square).for_each(|(set, row)| *row = set.word(first));
                let members = square.iter().fold(0, |members, row| members | row);
                transpose(&mut square);
                ones(0, members).for_each(|bit| masks[first + bit].set(M::of(square[bit])));
            }
        });
        masks
    }

    /// Shows the pass's users what share of its work is done, from 0 to 1.
    pub fn report_progress(&self, share: f64) {
        // The first report of a pass that resumes shows where it began.
        let keeper = self.answers.keeper.as_ref().filter(|_| !self.engine.is_replaying());
        keeper.into_iter().for_each(|keeper| keeper.share_done(share));
    }

    /// Ends a job with its output, unless it is closed already. It waits only if the disks are far behind.
    pub async fn answer(&mut self, job: usize, output: Output) {
        let skipped = std::mem::take(&mut self.jobs[job].skipped);
        let names = &self.jobs[job].columns;
        let answer = match output.columns {
            columns if columns == names.len() => Ok(Answer { skipped, ..output.into_answer() }),
            columns => Err(format!("the algorithm names the columns {names:?}, but gives {columns}")),
        };
        self.close(job, answer).await;
    }

    /// Ends a job with the reason why it has no output, unless it is closed already.
    pub async fn fail(&mut self, job: usize, reason: String) {
        self.close(job, Err(reason)).await;
    }

    /// Fails the jobs that are known to have no answer.
    pub(crate) async fn report_failures(&mut self) {
        for job in 0..self.jobs.len() {
            if let Some(reason) = self.jobs[job].failure.take() {
                self.fail(job, reason).await;
            }
        }
    }

    async fn close(&mut self, job: usize, answer: Result<Answer, String>) {
        let is_news = self.is_open(job) && self.narrowing().keeps(job) && !self.engine.is_replaying();
        self.engine.closed_jobs |= 1 << job;
        if is_news {
            self.answers.keeper.iter().for_each(|keeper| keeper.cost(self.engine.channel.cost()));
            self.answers.give(job, answer, self.budget.census.vertices * WAITING_OUTPUTS).await;
        }
    }
}
