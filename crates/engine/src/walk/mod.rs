//! Random walks on the subgraphs of up to sixteen jobs at once.
//!
//! In each lane every vertex has an *amount*. A step shares each amount equally among the vertex's out-edges in that
//! lane's subgraph, and the program says what a vertex's next amount is, given the shares that reached it. A vertex's
//! shares lie side by side in one cache line, so a step of sixteen lanes reads no more lines than a step of one.
//!
//! Every vertex sends in every step, so nothing is pushed and nothing says who sends:
//!
//! - [`amounts`] holds the shares, in one of the forms of [`code`], and [`degrees`] what they were divided by.
//! - [`traffic`] carries them down the message [`slots`], as [`differences`] of some [`precision`], and takes the step's only barrier.
//! - [`kernel`] then has each master sum its row, in the [`blocks`] of a [`route`], and settles it at once. The next step's
//!   traffic may begin [`ahead`], beside that.
//!
//! Lanes may differ in their [`edges`]. If they have [`weights`], they share amounts in proportion to those, and each has one of the [`scales`].
//!
//! Lanes that share few vertices have [`compact`] copies in place of those [`rows`], and more of them fit in the same
//! [memory](needs). [`choice`] decides that. What is [`saved`] is the same either way.

mod ahead;
mod amounts;
mod blocks;
mod choice;
mod code;
mod columns;
mod compact;
mod degrees;
mod differences;
mod edges;
mod kernel;
mod needs;
mod precision;
mod route;
mod rows;
mod saved;
mod scales;
mod slots;
mod tiers;
mod traffic;
mod trend;
mod vectors;
mod weights;

use std::sync::Arc;

use phantom_transport::Exchange;

use self::choice::{SLACK, worth_copying};
use self::code::{Format, MOST_NARROW_STEPS};
use self::compact::{Copies, Shares};
use self::kernel::WORTH_COPYING;
use self::needs::room_of_rows;
pub use self::precision::Reading;
use self::rows::Rows;
use self::saved::Saved;
pub use self::scales::WeightScale;
pub(crate) use self::slots::SlotRun;
use crate::direction::Direction;
use crate::error::{Error, Result, Stop};
use crate::graph::Graph;
use crate::lanes::ones;
use crate::merge::{Max, Sum};
use crate::scatter::Stripes;
use crate::state::{Field, Vertices};
use crate::vertex::{Context, PassId, Vertex};

const MOST_LANES: usize = 16;

/// A walk is made at least this many times narrower or not at all, since half a row takes about as long to read as a whole one.
const NARROWING: usize = 4;

/// A walk in progress.
///
/// Amounts must never be negative, and those of one lane must sum to at most 1. If the program only adds them and scales
/// them by factors that are not negative, a [`Reading`] of x at one of n vertices is within 1e-6 × max(x, 1/n).
pub struct Walk {
    lanes: Lanes,
    /// The jobs that it was made for, of which those with a lane are some.
    places: Vec<usize>,
    /// How many sources each lane has.
    source_counts: Vec<u64>,
    /// Whether the attempt that first made it gave it compact copies.
    was_compact: bool,
    /// The jobs that their weights fail, and why.
    failures: Vec<(usize, String)>,
    form: Form,
    /// Whether the program has [promised](Self::will_step_again) a step after the next.
    will_step_again: bool,
    /// Whether it is the pass's [last](Self::be_last), and has yet to say how much memory it takes.
    owes_size: bool,
    is_last: bool,
    pass: PassId,
}

/// What a walk's lanes do, in whatever form.
#[derive(Clone)]
struct Lanes {
    /// The job whose subgraph and sources each has.
    jobs: Vec<usize>,
    /// That of each one's weights, if they have any.
    scales: Vec<WeightScale>,
    /// The side of the layout by which shares leave a vertex.
    side: usize,
    /// The most steps that it was made for.
    steps: u64,
    /// The most that memory has been reserved for, as rows.
    width: usize,
}

enum Form {
    Rows(Rows),
    /// The copies are absent in a replay.
    Compact(Arc<Shares>, Option<Copies>),
}

/// What one vertex has learnt in one lane during a step.
#[derive(Clone, Copy)]
pub struct Arrival {
    /// It is below [`Walk::MOST_LANES`], and may be one that the walk does not use.
    pub lane: usize,
    /// The sum of the shares that came along its in-edges.
    pub received: f64,
    /// The total amount of the lane's vertices that have no out-edge, and so sent nothing.
    pub dangling: f64,
    /// 1 if it is among the lane's sources, and else 0.
    pub is_source: f64,
}

/// What a step adds to a sum at each vertex of a lane: its new amount, times a weight. A sum has terms from one lane only.
#[derive(Clone, Copy)]
pub struct Term<'a> {
    /// What it is added to.
    pub sum: &'a Field<f64>,
    /// Whose amounts it has.
    pub lane: usize,
    /// What those are multiplied by.
    pub weight: f64,
}

/// What all masters are settled with.
struct Settling<'a, F> {
    context: &'a Context,
    /// The lanes that go on.
    open: u16,
    /// Absent at the start, when nothing has been sent and all of each lane is dangling.
    dangling: Option<[f64; MOST_LANES]>,
    amount: F,
    terms: &'a [Term<'a>],
    /// Present if the next barrier is that of another step in the same lanes.
    onward: Option<(&'a Exchange, &'a Stripes)>,
}

impl Walk {
    /// The most lanes of any walk.
    pub const MOST_LANES: usize = MOST_LANES;

    /// The number of steps to give for a walk whose amounts must have the full precision of `f64`.
    pub const ENDLESS: u64 = u64::MAX;

    /// The most lanes of a walk of so many steps. A long one stores its amounts more precisely, in more bytes.
    pub fn most_lanes(steps: u64) -> usize {
        MOST_LANES / Format::for_steps(steps).words()
    }

    /// Makes a walk of at most so many steps, along the edges or against them. Call [`start`](Self::start) next.
    ///
    /// The first `width` of the jobs get a [place](Self::places), and more if their subgraphs are so small that they fit in what
    /// that many [need](Self::needs). Only those whose bit is set in `wanted` get a lane. The others keep their place, so
    /// that it takes the course of a walk that had them all, and can resume from the checkpoint of one.
    ///
    /// # Panics
    /// If the width is more than [`most_lanes`](Self::most_lanes), or the direction is both.
    pub async fn new(
        graph: &mut Graph,
        jobs: &[usize],
        wanted: u64,
        width: usize,
        steps: u64,
        direction: Direction,
    ) -> Result<Self> {
        assert!(
            width <= Self::most_lanes(steps) && direction != Direction::Both,
            "a walk has one row, and one way"
        );
        let jobs = &jobs[..jobs.len().min(MOST_LANES)];
        let lanes_of = |places: usize| {
            let jobs = Vec::from_iter(jobs[..places].iter().copied().filter(|job| wanted >> job & 1 == 1));
            let side = usize::from(direction == Direction::In);
            Lanes { width: width.min(jobs.len()), jobs, scales: Vec::new(), side, steps }
        };
        let mut copies = None;
        let mut compact_places = 0;
        if jobs.len() > 1 && (WORTH_COPYING..=MOST_NARROW_STEPS).contains(&steps) {
            if !graph.engine.is_replaying()
                && let Some(places) = worth_copying(graph, jobs, width, steps).await?
            {
                copies = lanes_of(places).copy(graph, SLACK).await?;
                compact_places = if copies.is_some() { places } else { 0 };
            }
            compact_places = graph.engine.reduce(&[Max(compact_places as u64)]).await?[0].0 as usize;
        }

        let was_compact = compact_places > 0;
        let places = if was_compact { compact_places } else { width.min(jobs.len()) };
        let mut lanes = lanes_of(places);
        let scales = graph.weight_scales(&jobs[..places]).await?;
        let of_lanes = scales.iter().zip(jobs).filter(|&(_, job)| wanted >> job & 1 == 1);
        lanes.scales.extend(of_lanes.map(|(scale, _)| *scale.as_ref().unwrap_or(&WeightScale::NONE)));
        let source_counts = count_sources(graph, &jobs[..places], wanted).await?;
        // Rows are sure to fit on the layout of a pass that resumes, so that has copies only if it must.
        let form = if copies.is_some() || lanes.jobs.len() > width {
            let shares = Shares::new(&graph.engine.context, Saved::new(graph, &lanes.jobs));
            copies.iter().for_each(|copies| copies.charge_to(&shares));
            Form::Compact(graph.engine.containers.track(shares), copies)
        } else {
            Form::Rows(Rows::new(graph, &lanes).await?)
        };
        let pass = graph.engine.context.pass;
        let places = jobs[..places].to_vec();
        let mut walk = Self {
            lanes,
            places,
            source_counts,
            was_compact,
            failures: Vec::new(),
            form,
            will_step_again: false,
            owes_size: false,
            is_last: false,
            pass,
        };
        walk.check_weights(graph, scales).await?;
        Ok(walk)
    }

    /// Finds the jobs whose weights are beyond a float, given the scale of each place.
    async fn check_weights(&mut self, graph: &mut Graph, scales: Vec<Result<WeightScale>>) -> Result<()> {
        let greatest_here = |job: &usize| match (&self.form, self.lanes.jobs.iter().position(|it| it == job))
        {
            (Form::Rows(rows), Some(lane)) => Max(rows.greatest_degree(lane).to_bits()),
            _ => Max(0),
        };
        let mut greatest = Vec::from_iter(self.places.iter().map(greatest_here));
        if scales.iter().flatten().any(|scale| scale.ceiling.is_some()) {
            greatest = graph.engine.reduce(&greatest).await?;
        }
        for ((scale, Max(greatest)), &job) in scales.into_iter().zip(greatest).zip(&self.places) {
            if let Err(Error::Failed(reason)) = scale.and_then(|it| it.check(f64::from_bits(greatest))) {
                self.failures.push((job, reason));
            }
        }
        Ok(())
    }

    /// Why a job that it was made for can have no answer, if its weights are to blame. The other lanes are none the worse.
    pub fn failure_of(&self, job: usize) -> Option<&str> {
        self.failures.iter().find(|(failed, _)| *failed == job).map(|(_, reason)| reason.as_str())
    }

    /// Says that the program will make no further container. The pass then gives back the memory that the walk turns out not to need.
    pub fn be_last(&mut self) {
        self.is_last = true;
        self.owes_size = true;
    }

    /// Promises that the next [step](Self::step) is followed by another with the same readings, and by no other barrier, unless a job is
    /// withdrawn in it. The two steps then overlap.
    pub fn will_step_again(&mut self) {
        self.will_step_again = true;
    }

    /// The job of each lane.
    pub fn jobs(&self) -> &[usize] {
        &self.lanes.jobs
    }

    /// Every job that it was made for, with or without a lane.
    pub fn places(&self) -> &[usize] {
        &self.places
    }

    /// How many sources a lane has. If its job names none, those are all its vertices.
    pub fn sources(&self, lane: usize) -> u64 {
        self.source_counts[lane]
    }

    /// Gives each vertex its first amount, as after a step in which nothing was received and 1 was dangling.
    pub fn start(&mut self, graph: &mut Graph, amount: impl Fn(Arrival) -> f64 + Sync, terms: &[Term]) {
        self.settle(&Settling {
            context: &graph.engine.context,
            open: u16::MAX,
            dangling: None,
            amount,
            terms,
            onward: None,
        });
    }

    /// Takes a step in the lanes that are still to be read, and ends all others for good. It is one superstep.
    pub async fn step(
        &mut self,
        graph: &mut Graph,
        readings: &[Reading],
        amount: impl Fn(Arrival) -> f64 + Sync,
        terms: &[Term<'_>],
    ) -> Result<()> {
        assert!(graph.engine.context.pass == self.pass, "a walk is used only in the pass that made it");
        let will_step_again = std::mem::take(&mut self.will_step_again);
        if graph.engine.begin::<[Sum<f64>; MOST_LANES]>().await?.is_some() {
            return Ok(());
        }
        let total = match &mut self.form {
            Form::Rows(rows) => rows.send(graph, &self.lanes, readings).await?,
            Form::Compact(shares, copies) => {
                if copies.is_none() {
                    let made = self.lanes.copy(graph, 0.0).await?.ok_or(Stop::ForeignCheckpoint)?;
                    copies.insert(made).charge_to(shares);
                }
                let tally = graph.engine.tally(shares.dangling().lock().map(Sum));
                let copies = copies.as_mut().expect("they have been made");
                copies.send(&mut graph.engine, shares, readings, tally).await?
            }
        };
        let dangling = Some(total.value.map(|Sum(dangling)| dangling));
        let open = Reading::lanes(readings);
        if std::mem::take(&mut self.owes_size) {
            graph.keep_present_size().await?;
        }
        let engine = &mut graph.engine;
        let goes_ahead = will_step_again && matches!(self.form, Form::Rows(_)) && !engine.closes_jobs(&total);
        let exchange = goes_ahead.then(|| engine.channel.begin_ahead()).flatten();
        let onward = exchange.as_ref().map(|exchange| (exchange, &engine.stripes));
        self.settle(&Settling { context: &engine.context, open, dangling, amount, terms, onward });
        graph.engine.end(total);
        Ok(())
    }

    /// It does nothing in a replay.
    fn settle(&mut self, settling: &Settling<impl Fn(Arrival) -> f64 + Sync>) {
        assert!(settling.context.pass == self.pass, "a walk is used only in the pass that made it");
        let is_apart = |a: &Term, b: &Term| a.lane == b.lane || !a.sum.is(b.sum);
        let terms = settling.terms;
        assert!(terms.iter().all(|a| terms.iter().all(|b| is_apart(a, b))), "a sum has terms from one lane");
        match &self.form {
            Form::Rows(rows) => rows.settle(settling),
            Form::Compact(shares, copies) => copies.iter().for_each(|copies| copies.settle(shares, settling)),
        }
    }

    /// The amount of a vertex in a lane whose subgraph has it.
    #[inline(always)]
    pub fn amount(&self, v: Vertex, lane: usize) -> f64 {
        let master = v.place_in(self.pass);
        match &self.form {
            Form::Rows(rows) => rows.amount(v, lane, false),
            Form::Compact(shares, copies) => {
                copies.as_ref().map_or(0.0, |it| it.amount(shares, master, lane))
            }
        }
    }

    /// Its amount before the last step of an [endless](Self::ENDLESS) walk, unless that has been narrowed since.
    #[inline(always)]
    pub fn last_amount(&self, v: Vertex, lane: usize) -> f64 {
        v.place_in(self.pass);
        let Form::Rows(rows) = &self.form else { panic!("only an endless walk has its last amounts") };
        rows.amount(v, lane, true)
    }

    /// Whether [`narrow`](Self::narrow) would make steps cheaper if only these jobs went on, given a bit for each.
    pub fn can_narrow(&self, jobs: u64) -> bool {
        !self.was_compact && NARROWING * jobs.count_ones() as usize <= self.places.len().next_power_of_two()
    }

    /// A walk of only some of its jobs, in the same order and with the same amounts. It [must gain](Self::can_narrow).
    pub async fn narrow(mut self, graph: &mut Graph, jobs: u64) -> Result<Self> {
        assert!(graph.engine.context.pass == self.pass, "a walk is used only in the pass that made it");
        let Form::Rows(rows) = self.form else { panic!("a walk is narrowed only if that gains") };
        let kept = self.lanes.jobs.iter().rfold(0, |lanes, job| lanes << 1 | (jobs >> job & 1) as u16);
        self.source_counts = ones(kept).map(|lane| self.source_counts[lane]).collect();
        self.lanes.scales = ones(kept).filter_map(|lane| self.lanes.scales.get(lane).copied()).collect();
        self.lanes.jobs.retain(|job| jobs >> job & 1 == 1);
        self.places.retain(|job| jobs >> job & 1 == 1);
        self.form = Form::Rows(rows.narrow(graph, kept, &self.lanes).await?);
        self.owes_size = self.is_last;
        Ok(self)
    }
}

impl Lanes {
    /// Their compact copies, if those fit. If the lanes are more than rows would have, they must leave some `slack`.
    async fn copy(&self, graph: &mut Graph, slack: f64) -> Result<Option<Copies>> {
        let reserved = room_of_rows(graph, self.width, self.steps);
        let room = match self.jobs.len() > self.width && slack > 0.0 {
            true => (reserved as f64 * (1.0 - slack)) as u64,
            false => reserved.saturating_add(graph.spare_bytes()),
        };
        let subgraphs = Vec::from_iter(self.jobs.iter().map(|&job| graph.vertices_of(job).bits));
        let sources = Vec::from_iter(self.jobs.iter().map(|&job| graph.sources_of(job).bits.clone()));
        Copies::new(&mut graph.engine, &subgraphs, &sources, self.side, room as usize).await
    }
}

/// How many sources each of those jobs has whose bit is set in `wanted`.
async fn count_sources(graph: &mut Graph, jobs: &[usize], wanted: u64) -> Result<Vec<u64>> {
    let is_wanted = |job: usize| wanted >> job & 1 == 1;
    let sources = |&job: &usize| match is_wanted(job) {
        true => graph.sources_of(job).clone(),
        false => graph.vertices_of(job),
    };
    let sources: Vec<Vertices> = jobs.iter().map(sources).collect();
    let counts = graph.count_each(&sources).await?.into_iter().zip(jobs);
    Ok(counts.filter(|&(_, &job)| is_wanted(job)).map(|(count, _)| count).collect())
}

impl Format {
    fn for_steps(steps: u64) -> Self {
        if steps <= MOST_NARROW_STEPS { Self::Narrow } else { Self::Double }
    }
}
