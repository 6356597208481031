//! What layouts and passes of the lifted graph cost on machines of 8 cores. The figures are fitted to the runs in
//! `journal/planning-a-real-night.md`, and the scheduler knows none of them.

use phantom_algorithms::has_same_graph;
use phantom_format::jobs::Job;
use phantom_protocol::Peers;

use super::*;
use crate::effort::Demand;

/// Message slots for each edge, on 1, 2, 4 and up to 256 nodes.
const SLOTS_AN_EDGE: [f64; 9] = [0.0, 0.015, 0.031, 0.053, 0.077, 0.103, 0.13, 0.155, 0.18];
/// The fullest node has so many times the share of its shards.
const FULLEST: f64 = 1.08;
const SECONDS_TO_LAY_OUT_AN_EDGE: f64 = 30e-9;
const FETCHED_BYTES_AN_EDGE: f64 = 4.5;
const STORED_BYTES_A_ROW: f64 = 1.6;
/// The share of its own sweeps that a lane adds to those of the longest.
const SHARED_SWEEP: f64 = 0.15;
const SWEEPS_A_SOURCE: f64 = 1.55;
/// A pass touches its memory for the first time, and prepares its arrays.
const SECONDS_TO_BEGIN_A_BYTE: f64 = 0.26e-9;

/// A turn's seconds of computing are those of so many cores.
pub const CORES_OF_A_PASS: f64 = 4.8;

/// What a member holds of a graph with so many edges, which has so many `times` the usual message slots.
pub fn census_of(edges: u64, times: f64, peers: &Peers) -> Census {
    let nodes = peers.members.len();
    let shards = peers.ranks.iter().filter(|&&rank| rank as usize == peers.rank).count();
    let share = shards as f64 / peers.ranks.len() as f64 * if peers.rank == 0 { FULLEST } else { 1.0 };
    let held = edges as f64 * share.min(1.0);
    let doublings = (nodes as f64).log2().min(SLOTS_AN_EDGE.len() as f64 - 1.0);
    let [fewer, more] = [doublings.floor(), doublings.ceil()].map(|it| SLOTS_AN_EDGE[it as usize]);
    let slots = held * times * (fewer + (more - fewer) * doublings.fract());
    Census {
        row_ends: 0,
        vertices: (held / 19.0) as u64,
        edges: held as u64,
        edge_ends: 2 * held as u64,
        hubs: (held / 900.0) as u64,
        mirrors: (slots / 2.0) as u64,
        read_copies: (slots * 0.18) as u64,
        phantoms: (slots / 2.0) as u64,
        slots: slots as u64,
        bytes: (6.3 * held + 4.0 * slots) as u64,
        mirror_bytes: (3.3 * slots) as u64,
    }
}

/// The seconds to build a layout, if the links carry so many bytes a second. Members of a group fetch their shards.
pub fn seconds_to_build(census: Census, link: f64, cores: usize, is_a_group: bool) -> f64 {
    let fetching = if is_a_group { FETCHED_BYTES_AN_EDGE / link } else { 0.0 };
    census.edges as f64 * (SECONDS_TO_LAY_OUT_AN_EDGE * 8.0 / cores as f64 + fetching)
}

/// The share of the vertices that a job's filter keeps.
pub fn kept_by(job: &Job) -> f64 {
    let draw = |filter: &String| f64::from(blake3::hash(filter.as_bytes()).as_bytes()[0]) / 255.0;
    job.filter.as_ref().map_or(1.0, |filter| 0.05 + 0.9 * draw(filter))
}

/// What the lanes that run together take on each member, if nothing else runs there.
#[derive(Default)]
pub struct Turn {
    pub computing: f64,
    /// The seconds for which it waits for the slowest member, for each that it computes.
    pub imbalance: f64,
    pub bytes: f64,
    pub output_bytes: f64,
    pub supersteps: f64,
    /// Those of a dense pass, however little its filters keep.
    iterations: Option<f64>,
    /// The lanes of the pass that are answered when it ends.
    pub answered: Vec<usize>,
}

impl Turn {
    /// What it takes each of so many members that have all their time, and that pay for their messages with their cores.
    /// The figures are fitted to the two nights in `journal/small-groups.md`.
    pub fn free_of_stolen_time(&mut self, members: usize) {
        const SHARE_OF_BYTES: f64 = 0.75;
        const SHARE_OF_COMPUTING: f64 = 0.55;
        const SHARE_OF_IMBALANCE: f64 = 0.1;
        const CORE_SECONDS_A_BYTE: f64 = 21e-9;
        const CORE_SECONDS_A_MESSAGE: f64 = 450e-6;
        self.supersteps = self.iterations.unwrap_or(self.supersteps);
        self.bytes *= SHARE_OF_BYTES;
        let messages = self.supersteps * (members - 1) as f64;
        let sending =
            (self.bytes + self.output_bytes) * CORE_SECONDS_A_BYTE + messages * CORE_SECONDS_A_MESSAGE;
        self.computing = self.computing * SHARE_OF_COMPUTING + sending / CORES_OF_A_PASS;
        self.imbalance *= SHARE_OF_IMBALANCE;
    }
}

/// The turns of a pass's `open` lanes, in order. Outputs go to so many other machines.
pub fn turns_of(order: &Pass, open: &[usize], remote_copies: f64, has_wide_rounds: bool) -> Vec<Turn> {
    let sources_a_lane = config().algorithms.sources_a_lane(&order.jobs[0]);
    let breadth = order.breadth * if has_wide_rounds { sources_a_lane } else { 1 };
    // For a sweep: nanoseconds an edge and bytes a slot. For a turn: supersteps, and more for each sweep of its longest lane.
    let (nanoseconds, bytes, supersteps, more_supersteps, imbalance) = match order.jobs[0].algorithm.as_str()
    {
        "pagerank" => (1.43, 1.2, 2.0, 1.0, 0.35),
        "betweenness" => (2.47, 1.1, 75.0, 0.0, 0.65),
        "kcore" => (1.7, 0.17, 50.0, 30.0, 0.6),
        "bfs" => (5.2, 0.9, 35.0, 0.0, 0.9),
        // It meets far more rings than anybody could know beforehand.
        "cycles" => (10.0, 1.0, 300.0, 0.0, 0.9),
        _ => (5.85, 0.9, 100.0, 0.0, 0.9),
    };
    let is_dense = config().algorithms.is_dense(&order.jobs[0]);
    let tasks_of = |&lane: &usize| {
        let job = &order.jobs[lane];
        let Demand { sweeps, lanes, is_sum, .. } = Demand::new(job, config().algorithms);
        vec![(lane, kept_by(job) * if is_sum { SWEEPS_A_SOURCE } else { sweeps }); lanes]
    };
    // The longest of the PageRanks on one graph answers them all.
    let leader_of = |lane: usize| {
        let family =
            open.iter().copied().filter(|&it| is_dense && has_same_graph(&order.jobs[it], &order.jobs[lane]));
        family.max_by_key(|&it| config().algorithms.sweeps(&order.jobs[it]) as u64).unwrap_or(lane)
    };
    let mut tasks = Vec::from_iter(open.iter().filter(|&&lane| leader_of(lane) == lane).flat_map(tasks_of));
    tasks.sort_by(|a, b| kept_by(&order.jobs[b.0]).total_cmp(&kept_by(&order.jobs[a.0])));
    let [vertices, edges, slots] =
        [order.census.vertices, order.census.edges, order.census.slots].map(|it| it as f64 / FULLEST);
    let turn = |tasks: &[(usize, f64)]| {
        let total: f64 = tasks.iter().map(|task| task.1).sum();
        let longest = tasks.iter().map(|task| task.1).fold(0.0, f64::max);
        Turn {
            computing: (longest + SHARED_SWEEP * (total - longest)) * (edges + 6.0 * slots) * nanoseconds
                / 1e9,
            imbalance,
            bytes: total * slots * bytes,
            supersteps: supersteps + more_supersteps * longest,
            iterations: tasks
                .iter()
                .map(|task| task.1 / kept_by(&order.jobs[task.0]))
                .reduce(f64::max)
                .filter(|_| is_dense),
            ..Turn::default()
        }
    };
    let mut turns = Vec::from_iter(tasks.chunks(breadth).map(turn));
    turns.iter_mut().take(1).for_each(|turn| turn.computing += order.memory as f64 * SECONDS_TO_BEGIN_A_BYTE);
    for &lane in open {
        let leader = leader_of(lane);
        let last = &mut turns[tasks.iter().rposition(|task| task.0 == leader).unwrap() / breadth];
        last.answered.push(lane);
        last.output_bytes += kept_by(&order.jobs[lane]) * vertices * STORED_BYTES_A_ROW * remote_copies;
    }
    turns
}
