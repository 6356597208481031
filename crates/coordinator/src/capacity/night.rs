//! The seconds and the disks that one night takes on so many machines.
//!
//! A night is its load and then its batch. The load computes, sends and writes, each at a rate for one edge or one byte. The batch
//! takes what the scheduler expects of it. All machines wait for the slowest, so both depend on what [`Hosts`] they have.
//! The figures are fitted to the runs in `journal/how-many-machines.md`.

use phantom_algorithms::Registry;
use phantom_api::{ErrorKind, Graph, Result};
use phantom_protocol::memory::Shares;
use serde_json::Value;

use crate::job_line::JobLine;
use crate::scheduler::{ImaginedBatch, ImaginedRing, Member, OUTPUT_BYTES_A_VERTEX};
use crate::sizing;

/// One core's time to read a row and lay it out.
const SECONDS_TO_LOAD_A_ROW: f64 = 0.55e-6;
/// One core's time to make a byte, send it, receive it and use it.
const SECONDS_TO_SEND_A_BYTE: f64 = 25e-9;
/// What a load's barriers and commits take, however small it is.
const LEAST_SECONDS_TO_LOAD: f64 = 2.0;
/// The scheduler's rates are for hosts that steal time. A core that loses none takes this share of the time to walk the edges.
const SHARE_OF_WALKING: f64 = 0.65;
/// The share of the bytes that the scheduler expects which a batch sends. The rest stands there for the cores' part in sending.
const SHARE_OF_BYTES: f64 = 0.7;
/// On busy hosts one machine computes for so many times as long, and the slowest of a group longer still for each doubling.
const BUSY_ALONE: f64 = 1.22;
const BUSY_DOUBLING: f64 = 0.25;
/// Cores differ so much in speed even if no time is stolen, which is what counts among a few machines.
const SLOW_CORES: f64 = 2.0;
/// At worst, the slowest link or disk takes so many times as long as its speed and an even share would say.
const UNEVEN: f64 = 1.3;
/// What a load sends for a row that leaves its machine, and more for each doubling, since its ends are then named by more machines.
const SENT_BYTES_A_ROW: f64 = 5.0;
const SENT_BYTES_A_DOUBLING: f64 = 4.0;
/// What a load keeps on disk for each row until it ends.
const SCRATCH_BYTES_A_ROW: f64 = 16.0;
/// An edge is stored in the shards of both its ends.
const STORED_BYTES_AN_EDGE: u64 = 5;
/// The fullest disk holds so many times the average.
const FULLEST_DISK: f64 = 1.2;

/// A vertex's id and about ten numbers, as stored.
pub const USUAL_VERTEX_BYTES: u64 = 32;

/// One of a cluster's machines, which are all alike.
#[derive(Clone, Copy, Debug)]
pub struct Machine {
    /// How many cores it has.
    pub cores: f64,
    /// Its node's `--memory`.
    pub memory: u64,
    /// The bytes that it sends in a second, while all the others send too.
    pub link: f64,
    /// The bytes that its disk writes in a second.
    pub disk_speed: f64,
    /// The free bytes on its disk, if those are known.
    pub disk: Option<u64>,
}

/// The two ends of an estimate.
#[derive(Clone, Copy)]
pub(super) enum Hosts {
    Quiet,
    Busy,
}

impl Hosts {
    /// How many cores' time the slowest of so many machines has.
    fn cores(self, machine: Machine, machines: usize) -> f64 {
        let slowdown = BUSY_ALONE + BUSY_DOUBLING * (machines as f64).log2();
        match self {
            Self::Quiet => machine.cores,
            Self::Busy => machine.cores / slowdown.max(SLOW_CORES),
        }
    }

    /// What each byte that it sends adds to that machine's time. At best its cores and its link work on it at once, and at worst in turn.
    fn seconds_a_byte(self, machine: Machine, machines: usize) -> f64 {
        let computing = SECONDS_TO_SEND_A_BYTE / self.cores(machine, machines);
        match self {
            Self::Quiet => computing.max(1.0 / machine.link),
            Self::Busy => computing + UNEVEN / machine.link,
        }
    }

    fn seconds_to_write(self, machine: Machine, bytes: f64) -> f64 {
        match self {
            Self::Quiet => bytes / machine.disk_speed,
            Self::Busy => UNEVEN * bytes / machine.disk_speed,
        }
    }
}

/// What a night takes.
#[derive(Clone, Copy)]
pub(super) struct Times {
    pub load: f64,
    pub batch: f64,
    pub groups: usize,
}

impl Times {
    pub fn night(self) -> f64 {
        self.load + self.batch
    }
}

/// A graph to load, and the jobs to run on it.
pub struct Night {
    graph: Graph,
    batch: ImaginedBatch,
}

/// A graph with other counts, and otherwise like this `snapshot`. Without one, it has communities and no edge columns.
pub fn graph_like(
    snapshot: Option<Graph>,
    vertices: Option<u64>,
    edges: Option<u64>,
    vertex_bytes: Option<u64>,
) -> Graph {
    let of_vertices = |graph: &Graph| {
        let of_edges = graph.edge_column_bytes + STORED_BYTES_AN_EDGE * graph.edges;
        graph.bytes.saturating_sub(of_edges) / graph.vertices.max(1)
    };
    let vertex_bytes = vertex_bytes.or(snapshot.as_ref().map(of_vertices)).unwrap_or(USUAL_VERTEX_BYTES);
    let like = snapshot.unwrap_or_else(|| Graph { by_community: true, ..Graph::default() });
    let vertices = vertices.unwrap_or(like.vertices);
    let edges = edges.unwrap_or(like.edges);
    let grown = |count: u64| (count as f64 * edges as f64 / like.edges.max(1) as f64) as u64;
    let edge_column_bytes = grown(like.edge_column_bytes);
    let bytes = (STORED_BYTES_AN_EDGE * edges)
        .saturating_add(vertices.saturating_mul(vertex_bytes))
        .saturating_add(edge_column_bytes);
    let rows = grown(like.rows).max(edges);
    let repeated_edges = grown(like.repeated_edges);
    Graph { vertices, edges, rows, repeated_edges, bytes, edge_column_bytes, ..like }
}

impl Night {
    /// Takes the jobs as the lines of a batch.
    pub fn new(graph: Graph, lines: &[Value], algorithms: Registry) -> Result<Self> {
        let job = |line| {
            let mut job = sizing::checked_job(line, algorithms)?;
            sizing::fit(&mut job, &graph, !graph.edge_columns.is_empty(), algorithms);
            let line = JobLine::new(line).map_err(|error| ErrorKind::Invalid.because(error.to_string()))?;
            Ok((job, line.question))
        };
        let batch = ImaginedBatch::new(lines.iter().map(job).collect::<Result<_>>()?, algorithms);
        Ok(Self { graph, batch })
    }

    /// The `--memory` that lays out the graph on so many nodes, unless they could not number its parts. Unlike an estimate
    /// from counts, it knows the properties that `full-records` copies.
    pub fn limit_for_layout(&self, nodes: usize) -> Option<u64> {
        let layout = sizing::layout(&Graph { by_community: false, ..self.graph.clone() }, nodes);
        layout.check().is_ok().then(|| Shares::limit_for(layout.build_peak))
    }

    pub(super) fn jobs(&self) -> usize {
        self.batch.jobs()
    }

    pub(super) fn times(&self, machines: usize, machine: Machine, hosts: Hosts) -> Times {
        let slowest = |members| Member {
            threads: hosts.cores(machine, members) / SHARE_OF_WALKING,
            bytes_a_second: 1.0 / (SHARE_OF_BYTES * hosts.seconds_a_byte(machine, members)),
        };
        let budget = Shares::of(Some(machine.memory)).work;
        let ring = ImaginedRing { nodes: machines, budget, slowest: &slowest };
        let (passes, groups) = self.batch.time(&self.graph, &ring);
        let writing = hosts.seconds_to_write(machine, share_of_copies(self.output_bytes(), machines));
        Times { load: self.seconds_to_load(machines, machine, hosts), batch: passes.max(writing), groups }
    }

    /// What the fullest of so many machines' disks holds at most. The load's scratch files are gone before most results come.
    pub(super) fn disk_bytes(&self, machines: usize) -> u64 {
        let scratch = SCRATCH_BYTES_A_ROW * self.rows() / machines as f64;
        let passing = scratch.max(share_of_copies(self.output_bytes(), machines));
        (FULLEST_DISK * (share_of_copies(self.graph.bytes as f64, machines) + passing)) as u64
    }

    /// A load's phases come one after another, so it computes and sends in turn. The disks write beside both.
    fn seconds_to_load(&self, machines: usize, machine: Machine, hosts: Hosts) -> f64 {
        let count = machines as f64;
        let rows = self.rows() / count;
        let stored = share_of_copies(self.graph.bytes as f64, machines);
        let columns = self.graph.bytes.saturating_sub(STORED_BYTES_AN_EDGE * self.graph.edges) as f64 / count;
        let of_rows = rows * (SENT_BYTES_A_ROW + SENT_BYTES_A_DOUBLING * count.log2());
        let sent = (of_rows + columns) * (1.0 - 1.0 / count);
        let computing = rows * SECONDS_TO_LOAD_A_ROW / hosts.cores(machine, machines);
        let sending = sent * hosts.seconds_a_byte(machine, machines);
        let writing = hosts.seconds_to_write(machine, stored + SCRATCH_BYTES_A_ROW * rows);
        LEAST_SECONDS_TO_LOAD + (computing + sending).max(writing)
    }

    /// The rows of the edge table, repeats included.
    fn rows(&self) -> f64 {
        self.graph.edges as f64 + self.graph.repeated_edges as f64
    }

    /// One copy of all results.
    fn output_bytes(&self) -> f64 {
        self.jobs() as f64 * self.graph.vertices as f64 * OUTPUT_BYTES_A_VERTEX
    }
}

/// What each of so many machines stores of something that is kept on two, if there are two.
fn share_of_copies(bytes: f64, machines: usize) -> f64 {
    bytes * machines.min(2) as f64 / machines as f64
}
