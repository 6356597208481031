//! A round's steps forward and back.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use super::Dependency;
use super::arrays::{LIGHT_WORK, Lanes, Member};
use super::carry::{Carry, ROW_WEIGHT, weigh, weigh_masks};
use super::course::{IN, OUT, STEPS_ALONE, Survey};
use super::formats::{Format, are_exact_when_narrow};
use super::letters::Request;
use super::levels::{Level, Part, Segment};
use super::local::Targets;
use super::remote::{Cargo, Crossed, Crossing};
use super::round::Rounds;
use super::settle::Settling;
use super::store::Lifetime;
use crate::engine::{Engine, Tally};
use crate::error::Result;
use crate::lanes::ones;
use crate::plan::Plan;
use crate::vertex::Context;

/// Counts of paths are looked at in one level of so many, and those from 2^700 up are too large to go on with. A lane
/// that waits may miss a look, and each level multiplies a count by less than 2^32, so none passes 2^1000.
const LEVELS_BETWEEN_LOOKS: usize = 4;
const TOO_MANY_PATHS: f64 = f64::from_bits((1023 + 700) << 52);

impl Rounds {
    /// Counts the paths to the next level: σ(w) is the sum of σ(v) over the edges v → w from the frontier.
    pub async fn step_forward(&mut self, engine: &mut Engine) -> Result<Tally<Survey>> {
        let context = engine.context.clone();
        let plan = engine.plan.clone();
        let lanes = self.course.moving();
        let depth = self.course.steps.len();
        let places = self.course.last_levels(depth, lanes);
        let merged = (places.len() != 1).then(|| self.merge_levels(&context, &places));
        self.has_overflowed |= matches!(merged, Some(None));
        let merged = merged.map(Option::unwrap_or_default);
        let frontier = merged.as_ref().unwrap_or_else(|| &self.levels.all[places[0].0]);
        let survey = self.survey(&context, frontier, lanes);
        let weight = survey.weight as usize;
        self.last_weight = weight;
        let sending = if survey.has_withheld == 0 { lanes } else { 0 };
        self.arrays.senders.begin(frontier, sending, weight, &context.workers);
        let carry = self.carry(&context, &plan, frontier, sending, OUT, weight);
        let is_narrow = merged.is_none() && self.course.is_narrow(places[0].0);
        let cargo = Cargo { format: Format::Count, is_narrow, is_forced: false };
        let (total, mut crossed) = self.cross(engine, &carry, cargo, None, survey).await?;

        let nodes = context.layout.numbering.nodes();
        let moved = match total.value.has_overflowed {
            0 => self.course.advance(&{ total.value }, nodes, self.tails_at_once),
            _ => 0,
        };
        if moved != 0 {
            let weight = weight.min(ones(moved).map(|lane| survey.lane_weights[lane] as usize).sum());
            let carry = self.carry(&context, &plan, frontier, moved, OUT, weight);
            let unseen = Targets { level: None, lanes: moved, weight: survey.unseen as usize };
            let reached =
                (!crossed.has_overflowed).then(|| self.reach(&carry, unseen, &mut crossed.arrived)).flatten();
            self.has_overflowed = reached.is_none();
            self.levels.all.push(reached.unwrap_or_default());
            // About as many will come back as have left.
            self.levels.store.keep_for_a_step(crossed.sent_bytes);
            self.arrivals = crossed.arrived.iter().map(|request| request.len).sum();
            self.record.add_step(crossed.arrived);
        }
        drop(merged);
        self.end_step();
        Ok(total)
    }

    /// One level of what some levels have in some lanes each, for one step. There is none if the store refuses.
    fn merge_levels(&self, context: &Context, places: &[(usize, Lanes)]) -> Option<Level> {
        let members = places.iter().map(|&(level, _)| self.levels.all[level].len()).sum::<usize>();
        let stride = context.masters() / (1 + 4 * members / LIGHT_WORK) + 1;
        let parts = context.workers.map((0..context.masters()).step_by(stride), |first| {
            let mut pairs = Vec::new();
            for &(level, lanes) in places {
                for (member, numbers) in
                    self.levels.all[level].among(first..first + stride).flat_map(Segment::numbered)
                {
                    let wanted = ones(member.lanes).enumerate().filter(|(_, lane)| lanes >> lane & 1 == 1);
                    // SAFETY: the member has a number for each of its lanes, and none is being written.
                    pairs.extend(
                        wanted.map(|(at, lane)| (member.number, lane as u8, unsafe { numbers.get(at) })),
                    );
                }
            }
            Part::of_pairs(pairs, |words| self.levels.store.take(words, Lifetime::Step, false))
        });
        Some(Level::new(parts.into_iter().collect::<Option<Vec<_>>>()?.into_iter().flatten().collect()))
    }

    /// What this node knows before some lanes step forward.
    fn survey(&self, context: &Context, frontier: &Level, lanes: Lanes) -> Survey {
        let [out, into] = &context.layout.sides;
        let mut survey = Survey {
            whole: (ROW_WEIGHT * context.masters() + out.neighbours.len() + out.terminal_count()) as u64,
            senders: frontier.len() as u64,
            arrivals: self.arrivals as u64,
            busy: frontier.lanes & lanes,
            has_too_many_paths: self.has_too_many_paths(context, frontier).into(),
            has_overflowed: self.has_overflowed.into(),
            ..Survey::default()
        };
        for (member, weight) in weigh(frontier, lanes, out) {
            survey.weight += weight as u64;
            ones(member.lanes).for_each(|lane| survey.lane_weights[lane] += weight as u64);
        }
        // Weighing the unseen vertices would take longer than a thin level does.
        survey.unseen = survey.whole;
        if survey.is_heavy() {
            survey.unseen = weigh_masks(&self.arrays.targets, lanes, into) as u64;
        }
        // What is sent for a lane that then waits is sent in vain. If that could be much, a barrier to find out costs less.
        let has_leapt = survey.is_heavy() && survey.weight as usize / 2 >= self.last_weight;
        survey.has_withheld =
            (has_leapt && self.course.may_wait() && !self.course.asks && out.slots() > 0).into();
        survey
    }

    /// Whether the frontier's counts have come near the end of `f64`'s range.
    fn has_too_many_paths(&self, context: &Context, frontier: &Level) -> bool {
        let depth = self.course.steps.len();
        let is_too_large = |segment: Segment| {
            let numbers = segment.numbers();
            // SAFETY: the segment has that many, and none is being written.
            (0..segment.members().map(Member::count).sum())
                .any(|at| unsafe { numbers.get(at) } >= TOO_MANY_PATHS)
        };
        depth * 32 >= 700
            && depth.is_multiple_of(LEVELS_BETWEEN_LOOKS)
            && context
                .workers
                .at_most(frontier.len() / LIGHT_WORK)
                .map(frontier.all(), is_too_large)
                .contains(&true)
    }

    /// The level that a step forward reaches, which is then no longer unseen. There is none if the store refuses.
    fn reach(&self, carry: &Carry, unseen: Targets, arrived: &mut Vec<Request>) -> Option<Level> {
        let masks = &self.arrays.targets;
        let is_narrow = self.course.is_narrow(self.course.steps.len());
        let pushed = carry.would_push(arrived, unseen.weight).then(|| carry.push(arrived, 0, true)).flatten();
        let is_refused = AtomicBool::new(false);
        let parts = carry.sum(unseen, pushed.as_ref(), |_, sum| {
            let mut parts = Vec::new();
            if !is_refused.load(Relaxed) {
                sum(&mut |members, counts| {
                    members.iter().for_each(|it| masks.set(it.number(), masks.get(it.number()) & !it.lanes));
                    match self.store(members, counts, is_narrow && are_exact_when_narrow(counts)) {
                        Some(part) => parts.push(part),
                        None => is_refused.store(true, Relaxed),
                    }
                });
            }
            parts
        });
        (!is_refused.into_inner()).then(|| Level::new(parts.into_iter().flatten().collect()))
    }

    /// Takes one step back, and then those that need no barrier.
    pub async fn go_back(
        &mut self,
        engine: &mut Engine,
        open: Lanes,
        equation: &(impl Fn(f64, f64) -> Dependency + Sync),
    ) -> Result<Tally<Survey>> {
        let mut total = self.step_back(engine, open, None, equation).await?;
        for _ in 0..STEPS_ALONE {
            if total.value.has_overflowed == 0 && self.course.can_retreat_alone() {
                total = self.step_back(engine, open, Some(total), equation).await?;
            }
        }
        Ok(total)
    }

    /// Settles what the last step forward sent from, by what the level that it reached passes back. It takes a barrier, unless
    /// it is given the tally of the last.
    async fn step_back(
        &mut self,
        engine: &mut Engine,
        open: Lanes,
        last: Option<Tally<Survey>>,
        equation: &(impl Fn(f64, f64) -> Dependency + Sync),
    ) -> Result<Tally<Survey>> {
        let context = engine.context.clone();
        let plan = engine.plan.clone();
        let [out, into] = &context.layout.sides;
        let depth = self.course.steps.len() - 1;
        let lanes = self.course.steps[depth].lanes & open;
        let requests = self.record.take(depth);
        let top = &self.levels.all[depth + 1];
        let weight = weigh(top, lanes, into).map(|(_, weight)| weight).sum();
        self.arrays.senders.begin(top, lanes, weight, &context.workers);
        let carry = self.carry(&context, &plan, top, lanes, IN, weight);
        let targets =
            Vec::from_iter(self.course.last_levels(depth, lanes).into_iter().map(|(level, lanes)| {
                let level = &self.levels.all[level];
                Targets {
                    level: Some(level),
                    lanes,
                    weight: weigh(level, lanes, out).map(|(_, weight)| weight).sum(),
                }
            }));

        let asks = last.is_none() && self.asks(&carry);
        asks.then(|| self.mark(&carry, &targets, true));
        let (total, mut crossed) = match last {
            Some(total) => (total, Crossed::default()),
            None => {
                let lacks_record = self.course.later_heavy_level().is_some_and(|it| !self.record.has(it));
                let has_overflowed = self.has_overflowed.into();
                let survey =
                    Survey { lacks_record: lacks_record.into(), has_overflowed, ..Survey::default() };
                let format = self.course.backward_format();
                let cargo = Cargo { format, is_narrow: self.course.is_narrow(depth + 1), is_forced: true };
                self.cross(engine, &carry, cargo, requests, survey).await?
            }
        };
        if total.value.has_overflowed == 0 {
            let pushes = carry.would_push(&crossed.arrived, targets.iter().map(|it| it.weight).sum());
            (pushes && !asks).then(|| self.mark(&carry, &targets, true));
            self.settle(&carry, &targets, pushes.then_some(&mut crossed.arrived), equation);
            (pushes || asks).then(|| self.mark(&carry, &targets, false));
            self.levels.all.pop();
            self.course.retreat(&{ total.value });
        }
        self.end_step();
        Ok(total)
    }

    /// Puts some targets into the masks, or empties their masks again.
    fn mark(&self, carry: &Carry, targets: &[Targets], is_set: bool) {
        let masks = &self.arrays.targets;
        for (level, lanes) in targets.iter().filter_map(|it| Some((it.level?, it.lanes))) {
            carry.workers.at_most(level.len() / LIGHT_WORK).map(level.all(), |segment| {
                for member in segment.members() {
                    masks.set(
                        member.number(),
                        if is_set { masks.get(member.number()) | member.lanes & lanes } else { 0 },
                    );
                }
            });
        }
    }

    /// Makes the targets' sums and applies the equation. It pushes if it is given the slots that have brought numbers.
    fn settle(
        &self,
        carry: &Carry,
        targets: &[Targets],
        arrived: Option<&mut Vec<Request>>,
        equation: &(impl Fn(f64, f64) -> Dependency + Sync),
    ) {
        let members = targets.iter().flat_map(|it| it.level).map(Level::len).sum();
        let pushed = arrived.and_then(|arrived| carry.push(arrived, members, false));
        let mut totals = [&[][..]; _];
        ones(carry.lanes)
            .filter(|&it| self.course.is_owed(it, -1))
            .for_each(|it| totals[it] = self.totals_of(it));
        // A master may be in several of the levels, so they take turns at its totals.
        for (level, &targets) in targets.iter().filter_map(|it| Some((it.level?, it))) {
            carry.sum(targets, pushed.as_ref(), |masters, sum| {
                let mut settling = Settling::new(level.among(masters), targets.lanes, &totals, equation);
                sum(&mut |rows, sums| settling.take(rows, sums));
                settling.finish();
            });
        }
    }

    fn carry<'a>(
        &'a self,
        context: &'a Context,
        plan: &'a Plan,
        level: &'a Level,
        lanes: Lanes,
        side: usize,
        weight: usize,
    ) -> Carry<'a> {
        let Context { layout, workers, .. } = context;
        Carry {
            layout,
            plan,
            workers,
            arrays: &self.arrays,
            store: &self.levels.store,
            lanes,
            level,
            side,
            weight,
        }
    }

    fn asks(&self, carry: &Carry) -> bool {
        self.course.asks && carry.layout.numbering.nodes() > 1
    }

    /// Sends a step's numbers to other nodes and holds theirs, after the targets have asked if they are to.
    async fn cross(
        &self,
        engine: &mut Engine,
        carry: &Carry<'_>,
        cargo: Cargo,
        mut requests: Option<Vec<Request>>,
        survey: Survey,
    ) -> Result<(Tally<Survey>, Crossed)> {
        if self.asks(carry) {
            let asking = Crossing::asking(carry);
            engine.channel.exchange::<Survey>(&asking, &[]).await?;
            requests = Some(asking.finish().arrived);
        }
        let sending = Crossing::sending(carry, cargo, requests);
        let tally = engine.tally(survey);
        let total = engine.channel.exchange(&sending, &[tally]).await?;
        Ok((total[0], sending.finish()))
    }

    fn end_step(&mut self) {
        self.arrays.senders.clear();
        // SAFETY: the senders are gone, and so are the step's links and its merged level.
        unsafe { self.levels.store.end(Lifetime::Step) };
    }
}
