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
//! - [`kernel`] then has each master sum its row, in the [`blocks`] of a [`route`], and settles it at once.
//!
//! Lanes may differ in their [`edges`]. Or else they all have the same weights, and share amounts in proportion to those.

mod amounts;
mod blocks;
mod code;
mod columns;
mod degrees;
mod differences;
mod edges;
mod kernel;
mod precision;
mod route;
mod slots;
mod tiers;
mod traffic;
mod trend;
mod vectors;

use std::sync::Arc;

use phantom_layout::Census;
use phantom_runtime::prefetch;

use self::amounts::{Amounts, Half};
use self::code::{Code, Double, Format, MOST_NARROW_STEPS, Narrow, for_format};
use self::degrees::Degrees;
use self::edges::Edges;
pub use self::edges::WeightScale;
use self::kernel::{Kernel, Settling, WORTH_COPYING};
pub use self::precision::Reading;
pub(crate) use self::slots::SlotRun;
use self::trend::Changes;
use crate::cells::{AHEAD, Cells};
use crate::checkpoint::Owner;
use crate::error::{Error, Result};
use crate::footprint::{Cost, Needs, slots_can_remember, slots_remember};
use crate::graph::Graph;
use crate::lanes::ones;
use crate::merge::Sum;
use crate::state::{Field, Vertices};
use crate::vertex::{PassId, Vertex};

const MOST_LANES: usize = 16;

/// A walk is made at least this many times narrower or not at all, since half a row takes about as long to read as a whole one.
const NARROWING: usize = 4;

/// What is reserved for plain copies of the rows. It holds all of a subgraph that has a third of the vertices.
const PLAIN: Cost = Cost { edge_bits: 4, vertex_bits: 16, ..Cost::NOTHING };

/// A walk in progress.
///
/// Amounts must never be negative, and those of one lane must sum to at most 1. If the program only adds them and scales
/// them by factors that are not negative, a [`Reading`] of x at one of n vertices is within 1e-6 × max(x, 1/n).
pub struct Walk {
    /// The job whose subgraph and sources each lane has.
    jobs: Vec<usize>,
    /// The jobs that it was made for, of which those are some.
    places: Vec<usize>,
    /// How many sources each lane has.
    source_counts: Vec<u64>,
    /// Absent in a replay.
    masks: Option<Masks>,
    is_filtered: bool,
    /// Whether shares go against the edges.
    is_reversed: bool,
    /// The most steps that it was made for.
    steps: u64,
    format: Format,
    amounts: Arc<Amounts>,
    /// Absent in a replay.
    kernel: Option<Kernel>,
    pass: PassId,
}

/// For each master, the lanes that it is in, and those that it is a source of. Checkpoints hold neither.
struct Masks {
    lanes: Field<u16>,
    sources: Field<u16>,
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

impl Walk {
    /// The most lanes of any walk.
    pub const MOST_LANES: usize = MOST_LANES;

    /// The number of steps to give for a walk whose amounts must have the full precision of `f64`.
    pub const ENDLESS: u64 = u64::MAX;

    /// The most lanes of a walk of so many steps. A long one stores its amounts more precisely, in more bytes.
    pub fn most_lanes(steps: u64) -> usize {
        MOST_LANES / Format::for_steps(steps).words()
    }

    /// The memory of a walk of so many lanes and steps.
    pub fn needs(lanes: usize, steps: u64) -> Needs {
        let width = lanes.next_power_of_two() as u64;
        let row_bits = 32 * width * Format::for_steps(steps).words() as u64;
        let is_narrow = Format::for_steps(steps) == Format::Narrow;
        let state = Cost {
            // Two rows, the degrees, three sets of lanes, and while it is made two sets for each lane.
            vertex_bits: 2 * row_bits + 8 * width + 3 * 16 + 1 + 2 * width,
            unsaved_bits: row_bits + 10 * width + 3 * 16,
            // The lanes of both sides.
            slot_bits: 2 * 16,
            trend_bits: Changes::bits(width) * u64::from(is_narrow),
            remembered_bits: row_bits,
            inbox_bits: 64 * width,
            edge_bits: Degrees::hub_bits(width),
            node_bytes: row_bits / 8,
            ..Cost::NOTHING
        };
        let copies_rows = steps >= WORTH_COPYING;
        let all_plain = Cost { edge_bits: if width < 8 { 32 } else { 16 }, vertex_bits: 32, ..Cost::NOTHING };
        Needs {
            state: if copies_rows { state + PLAIN } else { state },
            optional: if copies_rows { all_plain } else { Cost::NOTHING },
            // Lanes are set aside while the walk is narrowed.
            scratch_bytes: row_bits as usize / 8 / NARROWING,
            ..Needs::default()
        }
    }

    /// What a walk needs beyond that if its jobs have values on their edges. One with weights must be [endless](Self::ENDLESS).
    pub fn with_edge_values(needs: Needs, lanes: usize, are_weights: bool) -> Needs {
        // Its slots remember, whatever the pass's copies.
        let row_bits = needs.state.remembered_bits;
        let state = Cost { remembered_bits: 0, trend_bits: 0, inbox_bits: 0, ..needs.state }
            + Cost { proxy_bits: row_bits, slot_bits: row_bits + needs.state.trend_bits, ..Cost::NOTHING };
        let sum_bits = 64 * lanes.next_power_of_two() as u64;
        let sums = Cost { vertex_bits: sum_bits, unsaved_bits: sum_bits, slot_bits: 2 * 8, ..Cost::NOTHING };
        let plain = Cost { edge_bits: if are_weights { 80 } else { 16 }, ..Cost::NOTHING };
        Needs { state: state + sums * usize::from(are_weights), optional: needs.optional + plain, ..needs }
    }

    /// As [`needs`](Self::needs), if only so many of its places [have a lane](Self::of_some).
    pub fn needs_of_some(places: usize, lanes: usize, steps: u64) -> Needs {
        // It is narrowed by its places, and may then have all its lanes to set aside.
        let needs = Self::needs(lanes, steps);
        let scratch_bytes = Self::needs(places, steps).scratch_bytes.min(NARROWING * needs.scratch_bytes);
        Needs { scratch_bytes, ..needs }
    }

    /// Makes a walk of at most so many steps, with a lane for each of some jobs. Call [`start`](Self::start) next.
    ///
    /// # Panics
    /// If the jobs are more than [`most_lanes`](Self::most_lanes).
    pub async fn new(graph: &mut Graph, jobs: Vec<usize>, steps: u64) -> Result<Self> {
        Self::make(graph, jobs, u64::MAX, steps, false).await
    }

    /// As [`new`](Self::new), but only the jobs whose bit is set in `wanted` get a lane. The others keep a place in it, so
    /// that it takes the course of a walk that had them all, and can resume from the checkpoint of one.
    pub async fn of_some(graph: &mut Graph, places: Vec<usize>, wanted: u64, steps: u64) -> Result<Self> {
        Self::make(graph, places, wanted, steps, false).await
    }

    /// As [`of_some`](Self::of_some), on the graph with every edge reversed.
    pub async fn reversed(graph: &mut Graph, places: Vec<usize>, wanted: u64, steps: u64) -> Result<Self> {
        Self::make(graph, places, wanted, steps, true).await
    }

    async fn make(
        graph: &mut Graph,
        places: Vec<usize>,
        wanted: u64,
        steps: u64,
        is_reversed: bool,
    ) -> Result<Self> {
        assert!(places.len() <= Self::most_lanes(steps), "a walk has a place for each job");
        let is_wanted = |job: usize| wanted >> job & 1 == 1;
        let jobs = Vec::from_iter(places.iter().copied().filter(|&job| is_wanted(job)));
        let sources = |&job: &usize| match is_wanted(job) {
            true => graph.sources_of(job).clone(),
            false => graph.vertices_of(job),
        };
        let sources: Vec<Vertices> = places.iter().map(sources).collect();
        let counts = graph.count_each(&sources).await?.into_iter().zip(&places);
        drop(sources);
        let format = Format::for_steps(steps);
        // An inbox adds values up as they arrive, before their edges have had any effect.
        let has_edge_values = jobs.iter().any(|&job| graph.edges_of_graph(job).is_some());
        if has_edge_values && !slots_can_remember(&graph.budget.census) {
            return Err(Error::Failed(
                "a node has too many vertices and message slots for `edge_where` or `weight`; add nodes"
                    .into(),
            ));
        }
        let remembers = has_edge_values || slots_remember(&graph.budget.census, graph.engine.copies);
        let amounts = Amounts::new(&graph.engine.context, &jobs, format.words(), remembers);
        let mut walk = Self {
            source_counts: counts.filter(|&(_, &job)| is_wanted(job)).map(|(count, _)| count).collect(),
            masks: None,
            is_filtered: jobs.iter().any(|&job| graph.is_filtered(job)),
            is_reversed,
            jobs,
            places,
            steps,
            format,
            amounts: graph.engine.containers.track(amounts),
            kernel: None,
            pass: graph.engine.context.pass,
        };
        if !graph.engine.is_replaying() {
            walk.prepare(graph).await?;
        }
        Ok(walk)
    }

    async fn prepare(&mut self, graph: &mut Graph) -> Result<()> {
        let vertices: Vec<Vertices> = self.jobs.iter().map(|&job| graph.vertices_of(job)).collect();
        let sources: Vec<Vertices> = self.jobs.iter().map(|&job| graph.sources_of(job).clone()).collect();
        let masks = Masks { lanes: graph.lane_masks(&vertices), sources: graph.lane_masks(&sources) };
        drop(sources);
        [&masks.lanes, &masks.sources].iter().for_each(|mask| mask.assign(&graph.engine, Owner::NOBODY));

        let hubs = Cost { edge_bits: Degrees::hub_bits(self.amounts.width as u64), ..Cost::NOTHING };
        let context = &graph.engine.context;
        let here = Census {
            vertices: context.masters() as u64,
            edges: context.layout.sides[0].neighbours.len() as u64,
            ..Census::default()
        };
        let room = graph.spare_bytes() + (PLAIN + hubs).on(&here, graph.engine.copies);
        let edges = Arc::new(Edges::of(graph, &self.jobs).await?);
        // What it took to number the edges is free again. Without plain rows, weights would be gathered in every step.
        let numbering = Cost::OF_EDGE_NUMBERS.on(&graph.budget.census, graph.engine.copies);
        let numbers = (!matches!(*edges, Edges::All)).then(|| graph.edge_numbers()).flatten();
        let room = room + numbers.map_or(0, |numbers| numbering.saturating_sub(numbers.size() as u64));
        self.kernel =
            Some(Kernel::prepare(&mut graph.engine, self, &masks.lanes, edges, room as usize).await?);
        self.masks = Some(masks);
        Ok(())
    }

    /// The job of each lane.
    pub fn jobs(&self) -> &[usize] {
        &self.jobs
    }

    /// Every job that it was made for, with or without a lane.
    pub fn places(&self) -> &[usize] {
        &self.places
    }

    /// The lanes of some jobs, given a bit for each.
    fn lanes_of(&self, jobs: u64) -> u16 {
        self.jobs.iter().rfold(0, |lanes, job| lanes << 1 | (jobs >> job & 1) as u16)
    }

    /// How many sources a lane has. If its job names none, those are all its vertices.
    pub fn sources(&self, lane: usize) -> u64 {
        self.source_counts[lane]
    }

    /// Gives each vertex its first amount, as after a step in which nothing was received and 1 was dangling.
    pub fn start(
        &mut self,
        graph: &mut Graph,
        amount: impl Fn(Arrival) -> f64 + Sync,
        observe: impl Fn(Vertex, &[f64]) + Sync,
    ) {
        self.settle(graph, u16::MAX, None, amount, observe);
    }

    /// Takes a step in the lanes that are still to be read, and ends all others for good. It is one
    /// superstep.
    ///
    /// `observe` is shown each vertex that is in any lane, with its new amounts by lane, while those are in registers.
    pub async fn step(
        &mut self,
        graph: &mut Graph,
        readings: &[Reading],
        amount: impl Fn(Arrival) -> f64 + Sync,
        observe: impl Fn(Vertex, &[f64]) + Sync,
    ) -> Result<()> {
        assert!(graph.engine.context.pass == self.pass, "a walk is used only in the pass that made it");
        if graph.engine.begin::<[Sum<f64>; MOST_LANES]>().await?.is_some() {
            return Ok(());
        }
        if self.kernel.is_none() {
            self.prepare(graph).await?;
        }
        let kernel = self.kernel.as_mut().expect("it has been prepared");
        let dangling_here = self.amounts.dangling.lock().map(Sum);
        let tally = graph.engine.tally(dangling_here);
        let total = kernel.send(&mut graph.engine, self.format, &self.amounts, readings, tally).await?;
        let lanes = Reading::lanes(readings);
        self.settle(graph, lanes, Some(total.value.map(|Sum(dangling)| dangling)), amount, observe);
        graph.engine.end(total);
        Ok(())
    }

    fn settle(
        &mut self,
        graph: &mut Graph,
        open: u16,
        dangling: Option<[f64; MOST_LANES]>,
        amount: impl Fn(Arrival) -> f64 + Sync,
        observe: impl Fn(Vertex, &[f64]) + Sync,
    ) {
        let (Some(kernel), Some(masks)) = (&self.kernel, &self.masks) else { return };
        let context = &*graph.engine.context;
        assert!(context.pass == self.pass, "a walk is used only in the pass that made it");
        let settling = Settling {
            context,
            amounts: &self.amounts,
            sources: &masks.sources,
            open,
            dangling,
            amount,
            observe,
        };
        for_format!(amounts: self.format, self.amounts.width, kernel.settle(&settling));
    }

    /// The amount of a vertex in a lane whose subgraph has it.
    #[inline(always)]
    pub fn amount(&self, v: Vertex, lane: usize) -> f64 {
        self.amount_in(self.amounts.half(), v, lane)
    }

    /// Its amount before the last step, unless the walk has been narrowed since.
    #[inline(always)]
    pub fn last_amount(&self, v: Vertex, lane: usize) -> f64 {
        self.amount_in(self.amounts.half().other(), v, lane)
    }

    #[inline(always)]
    fn amount_in(&self, half: Half, v: Vertex, lane: usize) -> f64 {
        let master = v.place_in(self.pass);
        let is_in_lane = self.masks.as_ref().is_some_and(|masks| masks.lanes.get(v) >> lane & 1 == 1);
        let Some(kernel) = self.kernel.as_ref().filter(|_| is_in_lane) else {
            return 0.0;
        };
        let place = (self.amounts.rows_of(half).start + master) * self.amounts.width + lane;
        // SAFETY: amounts are written only while the walk is borrowed exclusively.
        let share = unsafe {
            // Vertices are visited in order, but too few of a subgraph's for the processor to see that.
            let rows = self.amounts.rows::<u32>();
            prefetch(rows, place * self.format.words() + AHEAD * self.amounts.words);
            match self.format {
                Format::Double => self.amounts.rows::<Double>()[place].get().term(),
                _ => self.amounts.rows::<Narrow>()[place].get().term() * Narrow::SCALE,
            }
        };
        let degree = kernel.degrees.in_lane(master, lane);
        if degree > 0.0 { share * degree } else { share }
    }

    /// Whether [`narrow`](Self::narrow) would make steps cheaper if only these jobs went on, given a bit for each.
    pub fn can_narrow(&self, jobs: u64) -> bool {
        NARROWING * jobs.count_ones() as usize <= self.places.len().next_power_of_two()
    }

    /// A walk of only some of its jobs, in the same order and with the same amounts. It [must gain](Self::can_narrow).
    pub async fn narrow(self, graph: &mut Graph, jobs: u64) -> Result<Self> {
        let context = graph.engine.context.clone();
        assert!(context.pass == self.pass, "a walk is used only in the pass that made it");
        let places: Vec<usize> = self.places.iter().copied().filter(|job| jobs >> job & 1 == 1).collect();
        let lanes = self.lanes_of(jobs);
        let wanted = ones(lanes).fold(0, |wanted, lane| wanted | 1 << self.jobs[lane]);
        let words_a_lane = self.format.words();
        let kept: Vec<usize> =
            ones(lanes).flat_map(|lane| lane * words_a_lane..(lane + 1) * words_a_lane).collect();
        let dangling: Vec<f64> = ones(lanes).map(|lane| self.amounts.dangling.lock()[lane]).collect();
        let len = context.masters() * kept.len();
        let aside = Cells::<u32>::new(len, len, &context.workers);
        self.amounts.for_each_row(&mut graph.engine, |master, row| {
            // SAFETY: the master is lent to this thread.
            let aside = unsafe { &aside.share()[master * kept.len()..] };
            kept.iter().zip(aside).for_each(|(&word, aside)| aside.set(row[word].get()));
        });
        let Self { steps, is_reversed, .. } = self;
        drop(self);

        let narrower = Self::make(graph, places, wanted, steps, is_reversed).await?;
        narrower.amounts.for_each_row(&mut graph.engine, |master, row| {
            // SAFETY: as above.
            let aside = unsafe { &aside.share()[master * kept.len()..][..kept.len()] };
            aside.iter().zip(row).for_each(|(aside, word)| word.set(aside.get()));
        });
        narrower.amounts.dangling.lock()[..dangling.len()].copy_from_slice(&dangling);
        Ok(narrower)
    }
}

impl Format {
    fn for_steps(steps: u64) -> Self {
        if steps <= MOST_NARROW_STEPS { Self::Narrow } else { Self::Double }
    }
}
