//! One node's part in the rounds: starting one, ending it, and giving it up.

use std::iter::repeat_n;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use tracing::info;

use super::arrays::{MOST_SOURCES, Member};
use super::course::{Course, Phase};
use super::levels::{Level, Levels, Part};
use super::narrowing::{Kept, NONE_SETTLED, Owed};
use super::record::Record;
use super::room::{Lane, PLANNED_SOURCES, Room};
use super::store::Lifetime;
use super::tail::Tails;
use super::workspace::Arrays;
use super::{Dependency, Searches};
use crate::cells::Words;
use crate::engine::{Engine, Tally};
use crate::error::Result;
use crate::lanes::ones;
use crate::merge::Max;
use crate::pass::Narrowing;
use crate::vertex::Context;

/// A round that runs out of room in fewer steps than this has shared its levels, and has probably not missed by much.
const SHALLOW: usize = 24;

pub(super) struct Rounds {
    pub course: Course,
    /// How many of each job's sources have been given a lane.
    pub started: Vec<usize>,
    /// What is left to do for the sources that have lost theirs.
    pub owed: Owed,
    /// The sums of each job that has begun and not been answered, by master.
    pub totals: Vec<Option<Arc<Words>>>,
    pub arrays: Arrays,
    pub levels: Levels,
    pub record: Record,
    pub room: Room,
    /// Whether the store has refused a part of a level, or numbers that a level needed. The next barrier then gives the round up.
    pub has_overflowed: bool,
    /// The tails that are being searched.
    pub tails: Option<Tails>,
    /// It is halved whenever they turn out not to fit.
    pub tails_at_once: usize,
    /// The parts of each level that a checkpoint has given back, until they have been put in order.
    pub restored: Option<Vec<Vec<Part>>>,
    pub narrowing: Narrowing,
    /// The most lanes that a round would have if the pass had not been narrowed.
    pub full_width: usize,
    /// How many of the message slots that end here may have lain on a shortest path in the last step forward.
    pub arrivals: usize,
    /// The weight of the last frontier on this node.
    pub last_weight: usize,
}

impl Rounds {
    /// Runs one superstep, and gives the jobs whose last round it ended.
    pub async fn superstep(
        &mut self,
        engine: &mut Engine,
        searches: &[Searches],
        equation: &(impl Fn(f64, f64) -> Dependency + Sync),
    ) -> Result<Tally<Max<u64>>> {
        let context = engine.context.clone();
        let open_jobs = !(engine.closed_jobs | self.narrowing.left_out);
        if let Some(restored) = self.restored.take() {
            self.finish_restoring(restored);
            self.finish_restoring_tails(engine).await?;
        }
        ones(engine.closed_jobs)
            .take_while(|&job| job < searches.len())
            .for_each(|job| self.totals[job] = None);
        if self.course.phase == Phase::BetweenRounds {
            self.start(&context, searches, open_jobs);
        }
        let open = self.course.lanes_of(open_jobs);
        self.course.alive &= open;
        let total = match self.course.phase {
            Phase::Tails { lanes, must } => self.search_tails(engine, lanes & open, must, equation).await?,
            Phase::Backward => self.go_back(engine, open, equation).await?,
            _ => self.step_forward(engine).await?,
        };
        if total.value.has_overflowed != 0 {
            if context.layout.numbering.rank() == 0 {
                let [lanes, levels] = [self.course.jobs.len(), self.course.steps.len()];
                info!(
                    lanes,
                    levels, "a round of betweenness has not fitted, and begins again in fewer lanes"
                );
            }
            self.give_up(open_jobs);
            return Ok(total.with(Max(0)));
        }
        if self.course.phase == Phase::Forward && self.course.alive == 0 {
            self.course.turn_back();
            self.arrays.targets.fill(&[], &context.workers);
        }
        // The first level is the sources, which do not depend on themselves.
        let is_over = self.course.phase == Phase::Backward && (self.course.steps.len() <= 1 || open == 0);
        let mut ended = 0;
        if is_over {
            self.end();
            let has_ended = |&job: &usize| self.started[job] == searches[job].sources.len();
            ended = (0..searches.len()).filter(has_ended).fold(0, |ended, job| ended | 1 << job);
        }
        Ok(total.with(Max(ended)))
    }

    fn end(&mut self) {
        self.course = Course::default();
        self.levels.clear();
        self.record.restart(0);
        self.tails = None;
        self.has_overflowed = false;
    }

    /// Ends a round that has not fitted on some node. Its sources get lanes again in smaller ones.
    fn give_up(&mut self, open_jobs: u64) {
        let sixths = if self.course.steps.len() < SHALLOW { 4 } else { 3 };
        self.room.cap = self.room.cap.min(self.course.jobs.len() * sixths / 6).max(1);
        Kept::choose(&self.course, open_jobs, 0, &mut self.started, &mut self.owed)
            .expect("the sources of its lanes were started");
        self.owed.retain(|_, settled| *settled != NONE_SETTLED);
        for (job, totals) in self.totals.iter_mut().enumerate() {
            totals.take_if(|_| self.started[job] == 0 && self.owed.keys().all(|&(owed, _)| owed != job));
        }
        self.end();
    }

    /// The sources that get the next round's lanes, each after its job.
    ///
    /// The jobs that need the fewest rounds go first. A round costs about what its largest graph does, so jobs are then
    /// taken by the size of their graph, and the lanes that must stay empty are those of the first round. Narrowing does
    /// not change this order, or more jobs would have sums at once.
    fn next_sources(&self, searches: &[Searches], open_jobs: u64) -> Vec<(usize, usize)> {
        let rounds_of = |job: usize| searches[job].sources.len().div_ceil(self.full_width);
        let mut order = Vec::from_iter(ones(open_jobs).take_while(|&job| job < searches.len()));
        // Floats that are not negative sort as their bits do.
        order
            .sort_by_key(|&job| (rounds_of(job), searches[job].share.to_bits(), searches[job].sources.len()));
        let left =
            |job: usize| (self.started[job]..searches[job].sources.len()).map(move |source| (job, source));
        let mut sources = Vec::from_iter(order.into_iter().flat_map(left).take(PLANNED_SOURCES + 1));
        let lanes = Vec::from_iter(sources.iter().map(|&(job, _)| Lane { job, share: searches[job].share }));
        sources.truncate(self.room.next_round(&lanes, self.jobs_with_sums()));
        sources
    }

    fn start(&mut self, context: &Context, searches: &[Searches], open_jobs: u64) {
        let of_job = |job: usize| {
            let left = searches[job].sources.len() - self.started[job];
            repeat_n(Lane { job, share: searches[job].greatest_share }, left.min(MOST_SOURCES))
        };
        self.room.shrink_to(ones(open_jobs).take_while(|&job| job < searches.len()).flat_map(of_job));
        self.record = Record::new(self.room.record());
        let lanes = self.next_sources(searches, open_jobs);
        let settled = lanes.iter().map(|source| self.owed.remove(source).unwrap_or(NONE_SETTLED)).collect();
        self.course = Course::starting(lanes.iter().map(|&(job, _)| job).collect(), settled);
        let with_sums = lanes.iter().fold(self.jobs_with_sums(), |jobs, &(job, _)| jobs | 1 << job);
        // The sums may need the pages that earlier rounds' levels have had.
        self.levels.store.set_limit(self.room.store(with_sums.count_ones() as usize));

        let mut subgraphs = Vec::new();
        for of_job in self.course.jobs.chunk_by(usize::eq) {
            let job = of_job[0];
            self.started[job] += of_job.len();
            self.totals[job]
                .get_or_insert_with(|| Arc::new(Words::zeroed(context.masters(), &context.workers)));
            subgraphs.push((&*searches[job].vertices, self.course.lanes_of(1 << job)));
        }
        let unseen = &self.arrays.targets;
        unseen.fill(&subgraphs, &context.workers);

        let numbering = &context.layout.numbering;
        let mut sources = Vec::new();
        for (lane, &(job, source)) in lanes.iter().enumerate() {
            let (rank, master) = numbering.locate(searches[job].sources[source]);
            if rank == numbering.rank() {
                unseen.set(master, unseen.get(master) & !(1 << lane));
                sources.push((master as u32, lane as u8, 1.0));
            }
        }
        let take = |words| self.levels.store.take(words, Lifetime::Round, true);
        let parts = Part::of_pairs(sources, take).expect("the store is forced");
        self.levels.all.push(Level::new(parts));
    }

    /// Stores some members of a level, unless the store refuses.
    pub fn store(&self, members: &[Member], numbers: &[f64], is_narrow: bool) -> Option<Part> {
        let is_forced = self.course.jobs.len() == 1;
        Part::new(members, numbers, is_narrow, |words| {
            self.levels.store.take(words, Lifetime::Round, is_forced)
        })
    }

    /// The share of all searches that is done, by the sizes of their graphs. It is given between two rounds.
    pub fn share_done(&self, searches: &[Searches]) -> f64 {
        let work = |job: &Searches, sources: usize| job.share * sources as f64;
        let done: f64 = searches.iter().zip(&self.started).map(|(job, &started)| work(job, started)).sum();
        done / searches.iter().map(|job| work(job, job.sources.len())).sum::<f64>().max(f64::MIN_POSITIVE)
    }

    /// A bit for each job that has begun and not been answered.
    pub fn jobs_with_sums(&self) -> u64 {
        self.totals.iter().rfold(0, |jobs, totals| jobs << 1 | u64::from(totals.is_some()))
    }

    /// The sums of the job of an open lane.
    pub fn totals_of(&self, lane: usize) -> &[AtomicU64] {
        self.totals[self.course.jobs[lane]].as_deref().expect("a job has sums from its first round on")
    }

    /// The bytes of the store and of the sums.
    pub fn held_bytes(&self) -> usize {
        let totals = self.totals.iter().flatten().map(|totals| size_of_val::<[AtomicU64]>(totals));
        self.levels.store.size() + totals.sum::<usize>()
    }
}
