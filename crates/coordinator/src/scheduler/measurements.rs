//! What a snapshot's passes have been seen to cost, and what the next ones should therefore take.
//!
//! A pass takes time for three things: walking edges, sending bytes, and waiting at barriers. Each is a count times a
//! rate. A rate starts as a round figure, and is replaced as soon as a pass of that algorithm has ended. Rates are for
//! one edge, one message slot or one doubling of the group, so what one group has measured holds for any other.

use std::collections::BTreeMap;

use phantom_format::pass::PassReport;
use phantom_layout::Census;
use phantom_protocol::RunId;

use crate::effort::{Demand, Effort, FilterId};
use crate::ids::NodeId;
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
/// A turn takes a superstep for each sweep, and about this many more in which its frontier is thin.
const THIN_SUPERSTEPS: f64 = 50.0;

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
    bytes_a_second: f64,
    round_trip_seconds: f64,
}

impl Shape {
    /// Of a group on these nodes, whether it has been formed or not.
    pub fn of(view: View, snapshot: RunId, nodes: &[NodeId]) -> Self {
        let roster = view.members.roster();
        let link = roster.link_among(view.members.ring().nodes());
        Self {
            nodes: nodes.len(),
            census: predict_census(view, snapshot, nodes.len()),
            is_spread: !roster.share_a_host(nodes),
            fetches: nodes.len() < view.members.ring().nodes().len(),
            threads: nodes.iter().map(|&node| roster.threads(node)).min().unwrap_or(1).max(1) as f64,
            bytes_a_second: link.bytes_a_second,
            round_trip_seconds: link.round_trip_seconds,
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
            / self.threads
    }

    fn slots(self) -> f64 {
        slots(self.census)
    }

    fn seconds_to_send(self, bytes: f64) -> f64 {
        let peers = (self.nodes as f64 - 1.0).clamp(1.0, CONNECTIONS_TO_FILL_A_LINK);
        bytes / self.bytes_a_second * CONNECTIONS_TO_FILL_A_LINK / peers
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
    let graph = &view.tables.snapshots[snapshot].graph;
    let correction = view.runs.latest_cut(snapshot).map_or(1.0, |(members, total)| {
        slots(total) / (slots(sizing::layout(graph, members).census) * members as f64).max(1.0)
    });
    let census = sizing::layout(graph, nodes).census;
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
#[derive(Default)]
pub struct Measurements {
    by_algorithm: BTreeMap<String, SweepRates>,
    /// The share of the vertices that each filter keeps.
    kept: BTreeMap<FilterId, Rate>,
    /// For each doubling of a group.
    barrier_seconds: Rate,
    imbalance: Rate,
    seconds_to_lay_out_an_edge: Rate,
}

/// Predictions.
impl Measurements {
    /// The sweeps of one job on what its filter keeps, and one more for its filter and its output.
    pub fn sweeps(&self, demand: Demand) -> f64 {
        let kept = |filter| self.kept.get(&filter).map_or(KEPT_BY_A_FILTER, |kept| kept.or(KEPT_BY_A_FILTER));
        demand.sweeps * demand.filter.map_or(1.0, kept) + 1.0
    }

    pub fn effort(&self, demands: impl IntoIterator<Item = Demand>) -> Effort {
        Effort::of(demands.into_iter().map(|demand| Demand { sweeps: self.sweeps(demand), ..demand }))
    }

    pub fn time(&self, algorithm: &str, effort: Effort, shape: Shape) -> Time {
        let rates = self.by_algorithm.get(algorithm).copied().unwrap_or_default();
        let walking =
            effort.shared() * shape.edges_a_thread() * rates.seconds_an_edge.or(SECONDS_TO_WALK_AN_EDGE);
        let bytes = effort.total * shape.slots() * rates.bytes_a_slot.or(BYTES_A_SLOT);
        let supersteps = assumed_supersteps(effort) * rates.supersteps.or(1.0);
        let slowdown = rates.slowdown.or(1.0);
        let waiting = self.waiting(walking, supersteps, shape);
        Time { exclusive: slowdown * (walking + shape.seconds_to_send(bytes)), shared: slowdown * waiting }
    }

    /// Whether a pass of this algorithm has been measured.
    pub fn knows(&self, algorithm: &str) -> bool {
        self.by_algorithm.contains_key(algorithm)
    }

    /// The time to fetch a group's topology and to lay it out.
    pub fn seconds_to_form(&self, shape: Shape) -> f64 {
        let laying_out = self.seconds_to_lay_out_an_edge.or(SECONDS_TO_LAY_OUT_AN_EDGE);
        shape.edges_a_thread() * laying_out + fetching(shape)
    }

    /// The time to store a checkpoint of so many bytes a member in one group, and to read it in another.
    pub fn seconds_to_move(bytes: u64, from: Shape, to: Shape) -> f64 {
        let bytes_there = bytes as f64 * from.nodes as f64 / to.nodes as f64;
        (2.0 * bytes as f64 + bytes_there) / from.bytes_a_second
    }

    /// The seconds at barriers of a pass that computes for so many.
    fn waiting(&self, walking: f64, supersteps: f64, shape: Shape) -> f64 {
        let imbalance = shape.unevenness() * self.imbalance.or(IMBALANCE);
        walking * imbalance
            + supersteps * shape.doublings() * self.barrier_seconds.or(shape.round_trip_seconds)
    }
}

fn assumed_supersteps(effort: Effort) -> f64 {
    effort.in_series() + THIN_SUPERSTEPS * effort.turns() as f64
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
        let walking = (at_work as f64 / 1e6).min(progress.served);
        let bytes = report.bytes_sent as f64 / shape.nodes as f64;
        let rates = self.by_algorithm.entry(algorithm.to_owned()).or_default();
        rates.seconds_an_edge.add(walking, effort.shared() * shape.edges_a_thread());
        rates.bytes_a_slot.add(bytes, effort.total * shape.slots());
        rates.supersteps.add(report.supersteps as f64, assumed_supersteps(effort));
        let supersteps = report.supersteps as f64;
        let barriers = supersteps * quick_barrier(report);
        self.barrier_seconds.add(barriers, supersteps * shape.doublings());
        let waiting: u64 = report.timeline.iter().map(|step| step.barrier_micros).sum();
        self.imbalance
            .add((waiting as f64 / 1e6 - barriers).max(0.0), at_work as f64 / 1e6 * shape.unevenness());

        let time = Time {
            exclusive: walking + shape.seconds_to_send(bytes),
            shared: self.waiting(walking, supersteps, shape),
        };
        let rates = self.by_algorithm.get_mut(algorithm).expect("it has just been entered");
        rates.slowdown.add(progress.served, time.among((seconds / progress.served).max(1.0)));
    }
}

/// The lower quartile of a pass's waits at barriers, in seconds. Longer ones are mostly for other members' work.
fn quick_barrier(report: &PassReport) -> f64 {
    let mut waits: Vec<_> =
        report.timeline.iter().map(|step| step.barrier_micros / step.supersteps.max(1)).collect();
    waits.sort_unstable();
    waits.get(waits.len() / 4).map_or(0.0, |&micros| micros as f64 / 1e6)
}
