//! What a snapshot's passes have been seen to cost, and what the next ones should therefore take.
//!
//! A pass takes time for three things: walking edges, sending bytes, and waiting at barriers. Each is a count times a
//! rate. A rate starts as a round figure, and is replaced as soon as a pass of that algorithm has ended. Rates are for
//! one edge, one message slot or one doubling of the group, so what one group has measured holds for any other.
//!
//! Those are the times of machines that have their cores to themselves. A group goes at the *pace* of whichever member has
//! least of them, and all its passes wait for that same member. So the pace divides every term.

use std::collections::BTreeMap;

use phantom_api::Graph;
use phantom_format::pass::PassReport;
use phantom_layout::Census;
use phantom_protocol::RunId;

use super::routines::Routines;
use crate::effort::{Demand, Effort, FilterId};
use crate::ids::NodeId;
use crate::membership::BETWEEN_HOSTS;
use crate::runs::PassProgress;
use crate::sizing;
use crate::view::View;

/// What is assumed until it has been measured. The first two are one thread's time.
const SECONDS_TO_WALK_AN_EDGE: f64 = 5e-9;
const SECONDS_TO_LAY_OUT_AN_EDGE: f64 = 60e-9;
const BYTES_A_SLOT: f64 = 1.2;
/// On several hosts, the seconds that a member waits for the slowest, for each that it computes and each doubling.
const IMBALANCE: f64 = 0.25;
const KEPT_BY_A_FILTER: f64 = 0.5;
/// A turn takes a superstep for each sweep, and about this many more in which its frontier is thin, unless it is dense.
const THIN_SUPERSTEPS: f64 = 50.0;
/// Those figures were fitted on so many machines, and include what their hosts stole, which left them about this pace.
const FITTED_NODES: usize = 16;
const FITTED_PACE: f64 = 0.55;
/// The imbalance that is left once stolen time is counted by itself.
const LEAST_IMBALANCE: f64 = 0.05;

/// One thread's time for each superstep and each other host, however little it sends there. It is fitted to the processor time
/// of one night in groups of 32 and of 128.
const SECONDS_TO_SIGNAL: f64 = 1e-3;
const SECONDS_TO_SIGNAL_ON_ONE_HOST: f64 = 10e-6;
/// What one copy of a job's output takes for each vertex of the graph.
pub const OUTPUT_BYTES_A_VERTEX: f64 = 0.8;

/// The share of the message slots that placement by community leaves, until a layout has been counted.
const SLOTS_LEFT_BY_PLACEMENT: f64 = 0.4;
/// A message slot keeps the cores as busy as so many edges do.
const EDGES_A_SLOT: f64 = 6.0;
/// What forming any group takes, so that a moment's work is never divided.
const LEAST_SECONDS_TO_FORM: f64 = 1.0;
/// The stored topology of an edge, which the members that hold its ends must each fetch.
const STORED_BYTES_AN_EDGE: f64 = 2.25;
/// One connection does not fill a link, so a member with fewer peers than this cannot use all of its own.
const CONNECTIONS_TO_FILL_A_LINK: f64 = 3.0;
/// A group of so many doublings has a member that is about as slow as any.
const DOUBLINGS_TO_THE_SLOWEST: f64 = 4.0;
/// The most filters that are remembered for one snapshot.
const MOST_FILTERS: usize = 4096;

/// A job of fewer seconds than this does not decide when a night ends.
const WORTH_REMEMBERING: f64 = 1.0;

const MOST_TIMES: f64 = 1e6;

/// A group, as far as the time of a pass depends on it.
#[derive(Clone, Copy, Debug)]
pub struct Shape {
    pub nodes: usize,
    /// What each member holds, on average.
    pub census: Census,
    /// Whether its members are on several hosts, so that the cores idle while a pass sends or waits.
    pub is_spread: bool,
    /// Whether its members compute on shards that they do not store.
    fetches: bool,
    /// Of the member with the fewest.
    threads: f64,
    /// Each member's part of a host that they share.
    cores: f64,
    bytes_a_second: f64,
    round_trip_seconds: f64,
    /// The share of its time that its slowest member has, and that the average one has.
    pace: f64,
    speed: f64,
    /// The part of the assumed rates that is not for stolen time, if this cluster is like the one that they were fitted on.
    unstolen: f64,
}

impl Shape {
    /// Of a group on these nodes, whether it has been formed or not.
    pub fn of(view: View, snapshot: RunId, nodes: &[NodeId]) -> Self {
        let roster = view.members.roster();
        let shared_cores = roster.shared_cores(view.members.ring().nodes());
        let link = roster.link_among(view.members.ring().nodes());
        Self {
            nodes: nodes.len(),
            census: predict_census(view, snapshot, nodes.len()),
            is_spread: !roster.share_a_host(nodes),
            fetches: nodes.len() < view.members.ring().nodes().len(),
            threads: nodes.iter().map(|&node| roster.threads(node)).min().unwrap_or(1).max(1) as f64,
            cores: shared_cores.map_or(f64::INFINITY, |cores| cores as f64 / nodes.len().max(1) as f64),
            bytes_a_second: link.bytes_a_second,
            round_trip_seconds: link.round_trip_seconds,
            pace: roster.pace.of(nodes.len()),
            speed: roster.pace.of(1),
            unstolen: roster.pace.of(FITTED_NODES).max(FITTED_PACE),
        }
    }

    /// Of so many nodes of a `ring` that does not exist. Each has a host, and so many threads of those that the rates were fitted on.
    pub fn imagined(graph: &Graph, nodes: usize, ring: usize, threads: f64, bytes_a_second: f64) -> Self {
        let cut = (ring, slots(census_after(graph, ring, None)) * ring as f64);
        Self {
            nodes,
            census: census_after(graph, nodes, Some(cut)),
            is_spread: nodes > 1,
            fetches: nodes < ring,
            threads,
            cores: f64::INFINITY,
            bytes_a_second,
            round_trip_seconds: BETWEEN_HOSTS.round_trip_seconds,
            pace: 1.0,
            speed: 1.0,
            unstolen: 1.0,
        }
    }

    /// The same, if no member had fewer threads than most of the ring's nodes.
    pub fn without_stragglers(self, view: View) -> Self {
        let ring = view.members.ring().nodes();
        let mut threads = Vec::from_iter(ring.iter().map(|&node| view.members.roster().threads(node)));
        threads.sort_unstable();
        let usual = threads.get(ring.len().saturating_sub(1) / 2).copied().unwrap_or(1);
        Self { threads: self.threads.max(usual as f64), ..self }
    }

    fn edges_a_thread(self) -> f64 {
        ((self.census.edges + self.census.vertices).max(1) as f64 + EDGES_A_SLOT * self.slots())
            / self.threads.min(self.cores)
    }

    fn slots(self) -> f64 {
        slots(self.census)
    }

    fn seconds_to_send(self, bytes: f64) -> f64 {
        let peers = (self.nodes as f64 - 1.0).clamp(1.0, CONNECTIONS_TO_FILL_A_LINK);
        bytes / self.bytes_a_second * CONNECTIONS_TO_FILL_A_LINK / peers
    }

    /// The time that a member's cores spend on its peers in so many supersteps, apart from the bytes.
    fn seconds_to_signal(self, supersteps: f64) -> f64 {
        let each = if self.is_spread { SECONDS_TO_SIGNAL } else { SECONDS_TO_SIGNAL_ON_ONE_HOST };
        supersteps * self.nodes.saturating_sub(1) as f64 * each / self.threads.min(self.cores)
    }

    /// What a member sends to store the outputs of so many jobs. One of the two copies is its own, unless it has fetched the shard.
    fn output_bytes(self, jobs: usize) -> f64 {
        let copies = if self.fetches { 2.0 } else { self.nodes.min(2) as f64 - 1.0 };
        copies.max(0.0) * jobs as f64 * self.census.vertices as f64 * OUTPUT_BYTES_A_VERTEX
    }

    /// The doublings that add to the wait for the slowest member. Nodes on one host lend each other their cores.
    fn unevenness(self) -> f64 {
        if self.is_spread { self.doublings().min(DOUBLINGS_TO_THE_SLOWEST) } else { 0.0 }
    }

    /// A barrier takes about equally much longer with each doubling of the group.
    fn doublings(self) -> f64 {
        (self.nodes as f64).log2()
    }
}

fn slots(census: Census) -> f64 {
    (census.mirrors + census.phantoms) as f64
}

/// Counts alone do not show how well the vertices are placed, so the latest layout corrects the prediction.
fn predict_census(view: View, snapshot: RunId, nodes: usize) -> Census {
    let cut = view.runs.latest_cut(snapshot).map(|(members, total)| (members, slots(total)));
    census_after(&view.tables.snapshots[snapshot].graph, nodes, cut)
}

/// Takes the `cut` of any layout that is known: its members, and the message slots of them all.
fn census_after(graph: &Graph, nodes: usize, cut: Option<(usize, f64)>) -> Census {
    let census = sizing::layout(graph, nodes).census;
    let usual = if graph.by_community { SLOTS_LEFT_BY_PLACEMENT } else { 1.0 };
    let correction = cut.map_or(usual, |(members, total)| {
        let by_counts = total / (slots(sizing::layout(graph, members).census) * members as f64).max(1.0);
        // Each halving of a placed graph cuts about as much as the last, so small groups save less than counts suggest.
        let halvings = ((nodes as f64).log2() / (members as f64).log2()).powf(1.2);
        let by_halvings = total * halvings / (slots(census) * nodes as f64).max(1.0);
        if graph.by_community && nodes < members { by_counts.max(by_halvings) } else { by_counts }
    });
    let corrected = |count: u64| (count as f64 * correction) as u64;
    Census {
        mirrors: corrected(census.mirrors),
        read_copies: corrected(census.read_copies),
        phantoms: corrected(census.phantoms),
        slots: corrected(census.slots),
        ..census
    }
}

/// The seconds that a pass takes in some group.
#[derive(Clone, Copy, Debug)]
pub struct Time {
    /// On the cores and the links. Members wait for each other at both, so other passes gain little from either meanwhile.
    exclusive: f64,
    /// At barriers, when other passes can go on.
    shared: f64,
}

impl Time {
    /// If it has the group to itself.
    pub fn alone(self) -> f64 {
        self.among(1.0)
    }

    /// Its share of the group's time, if so many passes run at once.
    pub fn among(self, passes: f64) -> f64 {
        self.exclusive + self.shared / passes
    }

    pub fn times(self, factor: f64) -> Self {
        Self { exclusive: factor * self.exclusive, shared: factor * self.shared }
    }

    /// From its start to its end, if so many passes run at once.
    pub fn beside(self, passes: usize) -> f64 {
        self.among(passes as f64) * passes as f64
    }
}

/// One sum over another, so that each pass counts by its size.
#[derive(Clone, Copy, Default)]
struct Rate {
    amount: f64,
    units: f64,
}

impl Rate {
    fn add(&mut self, amount: f64, units: f64) {
        if units > 0.0 {
            self.amount += amount;
            self.units += units;
        }
    }

    fn or(self, assumed: f64) -> f64 {
        if self.units > 0.0 { self.amount / self.units } else { assumed }
    }
}

/// What one algorithm's sweeps cost.
#[derive(Clone, Copy, Default)]
struct SweepRates {
    seconds_an_edge: Rate,
    bytes_a_slot: Rate,
    /// For each that was [assumed](assumed_supersteps).
    supersteps: Rate,
    /// The time that its passes took, over what the three parts explain. It says nothing of another algorithm's assumed rates.
    slowdown: Rate,
}

/// What is known of one snapshot on this cluster.
#[derive(Clone, Default)]
pub struct Measurements {
    /// As they were when it was first used. Its own passes correct the rates instead.
    routines: Routines,
    by_algorithm: BTreeMap<String, SweepRates>,
    /// The share of the vertices that each filter keeps.
    kept: BTreeMap<FilterId, Rate>,
    /// For each doubling of a group.
    barrier_seconds: Rate,
    imbalance: Rate,
    seconds_to_lay_out_an_edge: Rate,
    /// The slowdown of the algorithms that have not been measured, if there is reason to presume one.
    presumed_slowdown: Option<f64>,
}

/// Predictions.
impl Measurements {
    pub fn after(routines: Routines) -> Self {
        Self { routines, ..Self::default() }
    }

    /// The sweeps of one job on what its filter keeps, and one more for its filter and its output.
    pub fn sweeps(&self, demand: Demand) -> f64 {
        let kept = |filter| self.kept.get(&filter).map_or(KEPT_BY_A_FILTER, |kept| kept.or(KEPT_BY_A_FILTER));
        // What the filter keeps is part of a routine's length.
        match self.routines.length_of(demand) {
            Some(length) => length * (demand.sweeps * demand.filter.map_or(1.0, |_| KEPT_BY_A_FILTER) + 1.0),
            None => demand.sweeps * demand.filter.map_or(1.0, kept) + 1.0,
        }
    }

    pub fn effort(&self, demands: impl IntoIterator<Item = Demand>) -> Effort {
        Effort::of(demands.into_iter().map(|demand| Demand { sweeps: self.sweeps(demand), ..demand }))
    }

    pub fn time(&self, algorithm: &str, effort: Effort, shape: Shape) -> Time {
        let rates = self.by_algorithm.get(algorithm).copied().unwrap_or_default();
        let walking = effort.shared()
            * shape.edges_a_thread()
            * rates.seconds_an_edge.or(SECONDS_TO_WALK_AN_EDGE * shape.unstolen);
        let bytes = effort.total * shape.slots() * rates.bytes_a_slot.or(BYTES_A_SLOT * shape.unstolen);
        let supersteps = assumed_supersteps(effort) * rates.supersteps.or(1.0);
        let time = self.explain(walking, bytes + shape.output_bytes(effort.jobs), supersteps, shape);
        time.times(rates.slowdown.or(self.presumed_slowdown.unwrap_or(1.0)))
    }

    /// The same, if some algorithms took so many times as long as predicted, and those that are unknown `otherwise` times.
    pub fn corrected<'a>(&self, ratios: impl Iterator<Item = (&'a str, f64)>, otherwise: f64) -> Self {
        let mut corrected = Self { presumed_slowdown: Some(otherwise), ..self.clone() };
        for (algorithm, ratio) in ratios {
            let slowdown = &mut corrected.by_algorithm.entry(algorithm.to_owned()).or_default().slowdown;
            *slowdown = Rate { amount: ratio * slowdown.or(1.0), units: 1.0 };
        }
        corrected
    }

    /// Whether a pass of this algorithm has been measured.
    pub fn knows(&self, algorithm: &str) -> bool {
        self.by_algorithm.contains_key(algorithm)
    }

    /// The time to fetch a group's topology and to lay it out.
    pub fn seconds_to_form(&self, shape: Shape) -> f64 {
        let laying_out = self.seconds_to_lay_out_an_edge.or(SECONDS_TO_LAY_OUT_AN_EDGE);
        (shape.edges_a_thread() * laying_out + fetching(shape)) / shape.pace
    }

    /// The time to store a checkpoint of so many bytes a member in one group, and to read it in another.
    pub fn seconds_to_move(bytes: u64, from: Shape, to: Shape) -> f64 {
        let bytes_there = bytes as f64 * from.nodes as f64 / to.nodes as f64;
        (2.0 * bytes as f64 / from.pace + bytes_there / to.pace) / from.bytes_a_second
    }

    /// The time of a pass whose members each compute for so many seconds, and send so many bytes.
    fn explain(&self, walking: f64, bytes: f64, supersteps: f64, shape: Shape) -> Time {
        let stolen = (1.0 / shape.unstolen - 1.0) / DOUBLINGS_TO_THE_SLOWEST;
        let imbalance = shape.unevenness() * self.imbalance.or((IMBALANCE - stolen).max(LEAST_IMBALANCE));
        let barriers = supersteps * shape.doublings() * self.barrier_seconds.or(shape.round_trip_seconds);
        let at_work = walking + shape.seconds_to_send(bytes) + shape.seconds_to_signal(supersteps);
        Time { exclusive: at_work / shape.pace, shared: walking * imbalance + barriers }
    }
}

fn assumed_supersteps(effort: Effort) -> f64 {
    effort.in_series() + if effort.is_dense { 0.0 } else { THIN_SUPERSTEPS * effort.turns() as f64 }
}

fn fetching(shape: Shape) -> f64 {
    let holders = if shape.fetches { 2.0 - 1.0 / shape.nodes as f64 } else { 0.0 };
    LEAST_SECONDS_TO_FORM + holders * shape.census.edges as f64 * STORED_BYTES_AN_EDGE / shape.bytes_a_second
}

/// Observations.
impl Measurements {
    /// Takes in that a filter keeps so many of one node's vertices.
    pub fn note_kept(&mut self, filter: FilterId, kept: u64, vertices: u64) {
        if self.kept.len() == MOST_FILTERS && !self.kept.contains_key(&filter) {
            self.kept.pop_first();
        }
        self.kept.entry(filter).or_default().add(kept as f64, vertices as f64);
    }

    pub fn note_build(&mut self, shape: Shape, seconds: f64) {
        let seconds = seconds * shape.pace;
        self.seconds_to_lay_out_an_edge
            .add((seconds - fetching(shape)).max(seconds / 2.0), shape.edges_a_thread());
    }

    /// Takes in a pass that has run from its start to its end in one attempt of so many seconds.
    pub fn note_pass(&mut self, algorithm: &str, shape: Shape, progress: &PassProgress, seconds: f64) {
        let report = &progress.report;
        // Members that last spoke of different supersteps give no timeline.
        if report.timeline.is_empty() && report.supersteps > 0 {
            return;
        }
        let effort = self.effort(progress.demands.values().copied());
        let at_work: u64 = report.timeline.iter().map(|step| step.compute_micros).sum();
        // A pass that shares the cores is at work for longer than it needs them.
        let walking = (at_work as f64 / 1e6 * shape.speed).min(progress.served * shape.pace);
        let bytes = report.bytes_sent as f64 / shape.nodes as f64;
        let rates = self.by_algorithm.entry(algorithm.to_owned()).or_default();
        rates.seconds_an_edge.add(walking, effort.shared() * shape.edges_a_thread());
        rates.bytes_a_slot.add(bytes, effort.total * shape.slots());
        rates.supersteps.add(report.supersteps as f64, assumed_supersteps(effort));
        let supersteps = report.supersteps as f64;
        let barriers = supersteps * quick_barrier(report);
        self.barrier_seconds.add(barriers, supersteps * shape.doublings());
        let waiting: u64 = report.timeline.iter().map(|step| step.barrier_micros).sum();
        let for_stolen_cores = at_work as f64 / 1e6 * (shape.speed / shape.pace - 1.0);
        let unexplained = (waiting as f64 / 1e6 - barriers - for_stolen_cores).max(0.0);
        self.imbalance.add(unexplained, at_work as f64 / 1e6 * shape.unevenness());

        let time = self.explain(walking, bytes + shape.output_bytes(effort.jobs), supersteps, shape);
        let rates = self.by_algorithm.get_mut(algorithm).expect("it has just been entered");
        rates.slowdown.add(progress.served, time.among(progress.overlap(seconds)));
    }
}

/// The lower quartile of a pass's waits at barriers, in seconds. Longer ones are mostly for other members' work.
fn quick_barrier(report: &PassReport) -> f64 {
    let mut waits: Vec<_> =
        report.timeline.iter().map(|step| step.barrier_micros / step.supersteps.max(1)).collect();
    waits.sort_unstable();
    waits.get(waits.len() / 4).map_or(0.0, |&micros| micros as f64 / 1e6)
}

impl Routines {
    /// Takes in a pass that has run from its start to its end. It counts only if its job could have shared it with no other.
    pub fn note_pass(&mut self, algorithm: &str, shape: Shape, progress: &PassProgress, overlap: f64) {
        let Some(&demand) = progress.demands.values().next().filter(|demand| demand.is_solitary) else {
            return;
        };
        if progress.served < WORTH_REMEMBERING && self.length_of(demand).is_none() {
            return;
        }
        let assumed = Measurements::default();
        let effort = assumed.effort([demand]);
        let seconds = |times: f64| {
            let effort = Effort::of([Demand { sweeps: times * effort.total, ..demand }]);
            assumed.time(algorithm, effort, shape).among(overlap)
        };
        // Thin supersteps and the output take as long however many sweeps there are.
        let length = (progress.served - seconds(0.0)) / (seconds(1.0) - seconds(0.0));
        self.remember(demand, length.clamp(1.0 / effort.total, MOST_TIMES));
    }
}
