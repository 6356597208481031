//! One node's part in the rounds: starting one, and its steps forward and back.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use phantom_runtime::Workers;

use super::arrays::{Lanes, Member};
use super::carry::{Carry, Party, ROW_WEIGHT, sample, weight_of};
use super::course::{Course, IN, OUT, Phase, STEPS_ALONE, Survey};
use super::formats::Format;
use super::hubs::Hubs;
use super::levels::Levels;
use super::local::Local;
use super::narrowing::{NONE_SETTLED, Owed};
use super::record::Record;
use super::remote::Crossing;
use super::settle::Unsettled;
use super::slots::Request;
use super::tail::Tails;
use super::workspace::Arrays;
use super::{Dependency, Searches, room};
use crate::cells::Words;
use crate::channel::WORTH_FORKING;
use crate::engine::{Engine, Tally};
use crate::error::Result;
use crate::lanes::ones;
use crate::merge::Max;
use crate::pass::Narrowing;
use crate::plan::Plan;
use crate::vertex::Context;

/// Counts of paths are looked at in one level of so many, and those from 2^700 up are too large to go on with. A lane
/// that waits may miss a look, and each level multiplies a count by less than 2^32, so none passes 2^1000.
const LEVELS_BETWEEN_LOOKS: usize = 4;
const TOO_MANY_PATHS: f64 = f64::from_bits((1023 + 700) << 52);

pub(super) struct Rounds {
    pub course: Course,
    /// How many of each job's sources have been given a lane.
    pub started: Vec<usize>,
    /// What is left to do for the sources that have lost theirs.
    pub owed: Owed,
    /// The sums of each job that has begun and not been answered, by master.
    pub totals: Vec<Option<Arc<Words>>>,
    pub arrays: Arrays,
    /// Those of each side.
    pub hubs: [Hubs; 2],
    pub levels: Levels,
    pub record: Record,
    /// The tails that are being searched.
    pub tails: Option<Tails>,
    /// It is halved whenever they turn out not to fit.
    pub tails_at_once: usize,
    /// What a checkpoint has given back, until it has been put in order: the members of each level, and then the waiting ones.
    pub restored: Option<Vec<Vec<Member>>>,
    pub narrowing: Narrowing,
    /// How many lanes it has, and how many it would have if it had not been narrowed.
    pub width: usize,
    pub full_width: usize,
    /// The width of its pass, which says how many jobs a round has [room](room::fits) for.
    pub allowed_width: usize,
    /// How many of the message slots that end here lay on a shortest path in the last step forward.
    pub arrivals: usize,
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
            self.finish_restoring(restored, &context.workers);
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
        if self.course.phase == Phase::Forward && self.course.alive == 0 {
            self.course.turn_back();
            self.arrays.targets.fill(&[], &context.workers);
        }
        // The first level is the sources, which do not depend on themselves.
        let is_over = self.course.phase == Phase::Backward && (self.course.steps.len() <= 1 || open == 0);
        let mut ended = 0;
        if is_over {
            self.course = Course::default();
            self.levels.clear(&self.arrays.senders, &context.workers);
            let has_ended = |&job: &usize| self.started[job] == searches[job].sources.len();
            ended = (0..searches.len()).filter(has_ended).fold(0, |ended, job| ended | 1 << job);
        }
        Ok(total.with(Max(ended)))
    }

    /// Gives the lanes to the next sources.
    ///
    /// The jobs that need the fewest rounds go first. A round costs about what its largest graph does, so jobs are then
    /// taken by the size of their graph, and the lanes that must stay empty are those of the first round. Narrowing does
    /// not change this order, or more jobs would have sums at once.
    fn start(&mut self, context: &Context, searches: &[Searches], open_jobs: u64) {
        let rounds_of = |job: usize| searches[job].sources.len().div_ceil(self.full_width);
        let mut order = Vec::from_iter(ones(open_jobs).take_while(|&job| job < searches.len()));
        order.sort_by_key(|&job| (rounds_of(job), searches[job].size));
        let left = |job: usize| self.started[job]..searches[job].sources.len();
        let all_left = order.iter().map(|&job| left(job).len()).sum::<usize>();
        let sources = order.into_iter().flat_map(|job| left(job).map(move |source| (job, source)));
        let mut with_sums = self.jobs_with_sums();
        let mut lanes = Vec::new();
        for (job, source) in sources.take(self.width) {
            with_sums |= 1 << job;
            if !lanes.is_empty()
                && !room::fits(lanes.len() + 1, with_sums.count_ones() as usize, self.allowed_width)
            {
                break;
            }
            lanes.push((job, source));
        }
        if lanes.len() == self.width {
            lanes.truncate((all_left - 1) % self.width + 1);
        }
        let settled = lanes.iter().map(|source| self.owed.remove(source).unwrap_or(NONE_SETTLED)).collect();
        self.course = Course::starting(lanes.iter().map(|&(job, _)| job).collect(), settled);
        self.record.restart(0);
        let with_sums = lanes.iter().fold(self.jobs_with_sums(), |jobs, &(job, _)| jobs | 1 << job);
        if !room::fits(self.width, with_sums.count_ones() as usize, self.allowed_width) {
            // Their sums need the pages that earlier rounds' levels have touched.
            self.levels = Levels::new(context.masters(), self.width);
        }

        let mut subgraphs = Vec::new();
        for of_job in self.course.jobs.chunk_by(usize::eq) {
            let job = of_job[0];
            self.started[job] += of_job.len();
            self.totals[job]
                .get_or_insert_with(|| Arc::new(Words::zeroed(context.masters(), &context.workers)));
            subgraphs.push((&*searches[job].vertices, self.course.lanes_of(1 << job)));
        }
        let Arrays { numbers, senders, targets: unseen, .. } = &self.arrays;
        unseen.fill(&subgraphs, &context.workers);

        let numbering = &context.layout.numbering;
        let mut sources = Vec::new();
        for (lane, &(job, source)) in lanes.iter().enumerate() {
            let (rank, master) = numbering.locate(searches[job].sources[source]);
            if rank == numbering.rank() {
                numbers.set(master, lane, 1.0);
                unseen.set(master, unseen.get(master) & !(1 << lane));
                senders.set(master, senders.get(master) | 1 << lane);
                sources.push(master);
            }
        }
        sources.sort_unstable();
        sources.dedup();
        self.levels
            .push(&Vec::from_iter(sources.iter().map(|&master| Member::new(master, senders.get(master)))));
    }

    /// Counts the paths to the next level: σ(w) is the sum of σ(v) over the edges v → w from the frontier.
    async fn step_forward(&mut self, engine: &mut Engine) -> Result<Tally<Survey>> {
        let context = engine.context.clone();
        let plan = engine.plan.clone();
        let layout = &*context.layout;
        let lanes = self.course.moving();
        self.levels.select(lanes, &self.arrays.senders, &context.workers);
        let frontier = self.levels.top();
        let out = &layout.sides[OUT];
        let mut survey = Survey {
            whole: (ROW_WEIGHT * context.masters() + out.neighbours.len() + out.terminal_count()) as u64,
            senders: frontier.len() as u64,
            arrivals: self.arrivals as u64,
            idle_micros: engine.channel.last_wait.as_micros() as u64 * context.workers.threads() as u64,
            busy: self.levels.lanes(),
            has_too_many_paths: self.has_too_many_paths(&context.workers).into(),
            ..Survey::default()
        };
        for (position, stands_for) in sample(frontier.len()) {
            let weight = (weight_of(out, frontier[position].number()) * stands_for) as u64;
            survey.weight += weight;
            ones(frontier[position].lanes).for_each(|lane| survey.lane_weights[lane] += weight);
        }
        self.arrays.numbers.prepare_for(survey.weight as usize, self.levels.all(), &context.workers);
        // Weighing the unseen vertices would take longer than a thin level does.
        survey.unseen = survey.whole;
        if survey.is_heavy() {
            let unseen =
                sample(context.masters()).filter(|&(master, _)| self.arrays.targets.get(master) & lanes != 0);
            let weights =
                unseen.map(|(master, stands_for)| weight_of(&layout.sides[IN], master) * stands_for);
            survey.unseen = weights.sum::<usize>() as u64;
        }

        let senders = Party {
            masks: &self.arrays.senders,
            members: Some(frontier),
            side: OUT,
            weight: survey.weight as usize,
        };
        let weight = survey.unseen as usize;
        let targets = Party { masks: &self.arrays.targets, members: None, side: IN, weight };
        let carry =
            Carry { record: Some(&self.record), ..self.carry(&context, &plan, lanes, senders, targets) };
        let (total, arrivals) = self.cross(engine, &carry, Format::Count, None, survey).await?;
        let steps = self.course.steps.len();
        self.course.advance(&{ total.value }, layout.numbering.nodes(), self.tails_at_once);
        if self.course.steps.len() > steps {
            self.arrivals = arrivals;
            self.record.end_level();
            self.levels.retire_top(&self.arrays.senders, &context.workers);
            self.levels.push_reached(&self.arrays, &context.workers);
            std::mem::swap(&mut self.arrays.senders, &mut self.arrays.reached);
        }
        Ok(total)
    }

    /// Whether the frontier's counts have come near the end of `f64`'s range.
    fn has_too_many_paths(&self, workers: &Workers) -> bool {
        let depth = self.course.steps.len();
        let numbers = &self.arrays.numbers;
        let is_too_large = |member: &Member| {
            ones(member.lanes).any(|lane| numbers.get(member.number(), lane) >= TOO_MANY_PATHS)
        };
        depth * 32 >= 700
            && depth.is_multiple_of(LEVELS_BETWEEN_LOOKS)
            && workers
                .map(self.levels.top().chunks(WORTH_FORKING), |part| part.iter().any(is_too_large))
                .contains(&true)
    }

    /// Takes one step back, and then those that need no barrier.
    async fn go_back(
        &mut self,
        engine: &mut Engine,
        open: Lanes,
        equation: &(impl Fn(f64, f64) -> Dependency + Sync),
    ) -> Result<Tally<Survey>> {
        let mut total = self.step_back(engine, open, None, equation).await?;
        for _ in 0..STEPS_ALONE {
            if self.course.can_retreat_alone() {
                total = self.step_back(engine, open, Some(total), equation).await?;
            }
        }
        Ok(total)
    }

    /// Settles the level below the top one, from what the top one passes back. It takes a barrier, unless it is given
    /// the tally of the last.
    async fn step_back(
        &mut self,
        engine: &mut Engine,
        open: Lanes,
        last: Option<Tally<Survey>>,
        equation: &(impl Fn(f64, f64) -> Dependency + Sync),
    ) -> Result<Tally<Survey>> {
        let context = engine.context.clone();
        let plan = engine.plan.clone();
        let workers = &context.workers;
        let depth = self.course.steps.len() - 1;
        let lanes = self.course.steps[depth].lanes;
        self.levels.select(lanes, &self.arrays.senders, &context.workers);
        let unsettled = Unsettled::new(&mut self.levels, lanes & open, &self.arrays, workers);
        let level = self.levels.below_top();

        let party = |masks, members: &'_ [Member], side: usize| {
            let weight = |(position, stands_for): (usize, usize)| {
                weight_of(&context.layout.sides[side], members[position].number()) * stands_for
            };
            Party { masks, members: None, side, weight: sample(members.len()).map(weight).sum() }
        };
        let top = self.levels.top();
        let senders = Party { members: Some(top), ..party(&self.arrays.senders, top, IN) };
        let targets = Party { members: Some(level), ..party(&self.arrays.targets, level, OUT) };
        let carry = self.carry(&context, &plan, lanes & open, senders, targets);
        let total = match last {
            Some(total) => {
                Local::new(&carry).finish();
                total
            }
            None => {
                let lacks_record = self.course.later_heavy_level().is_some_and(|it| !self.record.has(it));
                let survey = Survey { lacks_record: lacks_record.into(), ..Survey::default() };
                let requests = self.record.take(depth);
                self.cross(engine, &carry, self.course.backward_format(), requests, survey).await?.0
            }
        };

        let totals_of = |lane: usize| {
            self.course.is_owed(lane, -1).then(|| self.totals[self.course.jobs[lane]].as_deref())?
        };
        let totals = std::array::from_fn(|lane| totals_of(lane).map_or(&[][..], |totals| totals));
        unsettled.settle(&mut self.levels, &self.arrays, &totals, equation, workers);
        self.levels.retire_top(&self.arrays.senders, workers);
        self.levels.pop(lanes);
        std::mem::swap(&mut self.arrays.senders, &mut self.arrays.targets);
        self.course.retreat(&{ total.value });
        Ok(total)
    }

    fn carry<'a>(
        &'a self,
        context: &'a Context,
        plan: &'a Plan,
        lanes: Lanes,
        senders: Party<'a>,
        targets: Party<'a>,
    ) -> Carry<'a> {
        let Context { layout, workers, .. } = context;
        let is_forward = self.course.phase == Phase::Forward;
        Carry {
            layout,
            plan,
            workers,
            arrays: &self.arrays,
            lanes,
            is_forward,
            senders,
            targets,
            record: None,
        }
    }

    /// Makes a level's sums, with those that cross between nodes. Gives the barrier's tally, and how many slots brought any of use.
    async fn cross(
        &self,
        engine: &mut Engine,
        carry: &Carry<'_>,
        format: Format,
        mut requests: Option<Vec<Request>>,
        survey: Survey,
    ) -> Result<(Tally<Survey>, usize)> {
        let local = Local::new(carry);
        if self.course.asks && carry.layout.numbering.nodes() > 1 {
            let asking = Crossing::new(carry, &local, &self.hubs, None, None);
            engine.channel.exchange::<Survey>(&asking, &[]).await?;
            requests = Some(asking.requests.into_inner());
        }
        let sending = Crossing::new(carry, &local, &self.hubs, Some(format), requests);
        let tally = engine.tally(survey);
        let total = engine.channel.exchange(&sending, &[tally]).await?;
        Ok((total[0], sending.finish()))
    }

    /// A bit for each job that has begun and not been answered.
    pub fn jobs_with_sums(&self) -> u64 {
        self.totals.iter().rfold(0, |jobs, totals| jobs << 1 | u64::from(totals.is_some()))
    }

    /// The sums of the job of an open lane.
    pub fn totals_of(&self, lane: usize) -> &[AtomicU64] {
        self.totals[self.course.jobs[lane]].as_deref().expect("a job has sums from its first round on")
    }
}
