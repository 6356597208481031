//! The memory that a pass needs, derived from what its programs were seen to hold in a rehearsal.

use phantom_format::pass::Copies;
use phantom_layout::Census;

use crate::checkpoint::HISTORY_BYTES;
use crate::meter::{Cost, Reading, Usage, WIDTHS};
use crate::numbers::Format;

/// How many tasks run together if no mailbox of theirs says otherwise.
const DEFAULT_LANES: usize = 16;

/// The bytes that a row of output is taken to need if the rehearsal ended before the program did.
const WIDEST_ROW: usize = 8;

/// What one program needs in order to run. [`rehearse`](crate::rehearse) finds it out.
#[derive(Clone, Debug)]
pub struct Needs {
    /// One for each format in which it may come to run, the first to try first.
    pub(crate) attempts: Vec<Attempt>,
}

/// What a program did in a rehearsal in one format.
#[derive(Clone, Debug)]
pub(crate) struct Attempt {
    pub format: Format,
    /// The job's own task.
    pub job: Reading,
    /// The task for one source, if it has such tasks.
    pub source: Reading,
}

impl Attempt {
    pub fn lanes(&self) -> usize {
        self.job.lanes.into_iter().chain(self.source.lanes).min().unwrap_or(DEFAULT_LANES)
    }
}

impl Needs {
    /// How many tasks like the program's can share a superstep.
    pub fn lanes(&self) -> usize {
        self.attempts[0].lanes()
    }

    /// Whether two programs store numbers alike, so that neither makes the other's messages larger.
    pub fn has_format_of(&self, other: &Self) -> bool {
        self.attempts[0].format == other.attempts[0].format
    }

    /// If the program runs a task for each source, how many those are, given how many sources its job names.
    pub fn tasks_for_sources(&self, named: usize) -> Option<usize> {
        let job = &self.attempts[0].job;
        job.has_forked.then(|| job.samples.map_or(named, |samples| samples.try_into().unwrap_or(usize::MAX)))
    }

    /// What it needs in a format, or else in the nearest in which it was rehearsed.
    pub(crate) fn attempt(&self, format: Format) -> &Attempt {
        let last = &self.attempts[self.attempts.len() - 1];
        self.attempts.iter().find(|attempt| attempt.format >= format).unwrap_or(last)
    }
}

/// One program of a pass, as far as memory goes.
#[derive(Clone, Copy)]
pub struct Demand<'a> {
    /// What its rehearsal found.
    pub needs: &'a Needs,
    /// How many sources its job names.
    pub sources: usize,
    /// How many outputs it makes.
    pub outputs: usize,
}

/// The most memory that a pass takes on a node.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Footprint {
    /// The programs' containers, with mirrors' values.
    pub state: u64,
    /// The lists that one operation holds until it ends.
    pub scratch: u64,
    /// A checkpoint or the outputs, on their way to disk.
    pub leaving: u64,
    /// The jobs' subgraphs, and the history that checkpoints replay.
    pub fixed: u64,
}

impl Footprint {
    /// The footprint of a pass on a node with the given layout, if at most `width` of its tasks run at once.
    pub fn of(pass: &[Demand], census: &Census, copies: Copies, width: usize) -> Self {
        let attempts = || pass.iter().flat_map(|demand| &demand.needs.attempts);
        let is_possible = |format: &Format| attempts().any(|attempt| attempt.format == *format);
        let costs = Format::ALL.into_iter().filter(is_possible).map(|format| cost_in(pass, format, width));
        let cost = costs.fold(Cost::default(), |most, cost| most.combine(cost, u64::max));
        let readings = || attempts().flat_map(|attempt| [&attempt.job, &attempt.source]);

        let of_masters = census.vertices * cost.vertex_bits / 8
            + 2 * census.edges * cost.edge_end_bytes
            + census.counter_bytes * cost.counter_tables
            + cost.node_bytes;
        let of_mirrors = if copies == Copies::Stored { census.mirrors * cost.mirror_bits / 8 } else { 0 };
        // The census does not count the terminals of other nodes' mirrors, so they are taken to be up to twice as
        // many as this node's own. Sets of message slots also have a place for each master.
        let marks = census.vertices + 3 * (census.mirrors + census.phantoms);
        // A mark has a bit in the mailbox and one in the confinement, which may also know its lanes.
        let confines_lanes = pass.len() > 1 && readings().any(|reading| reading.confines_lanes);
        let of_slots = (marks * if confines_lanes { 18 } else { 2 } + census.mirrors) / 8;

        let scratch_bytes = readings().map(|reading| reading.scratch_bytes).max().unwrap_or(0);
        let scratch = census.vertices * scratch_bytes as u64;
        // The outputs of earlier gangs are held while the last runs, and are in its checkpoints too.
        let outputs: u64 = pass.iter().map(output_bytes).sum();
        let last_gang =
            pass.len().min(lanes_in(pass.iter().map(|demand| demand.needs), Format::Narrow, width));
        let held = outputs - pass.iter().map(output_bytes).min().unwrap_or(0) * last_gang as u64;
        let held = if last_gang < pass.len() { held } else { 0 };
        // A row takes its full size until its output is packed.
        let packing = census.vertices * (outputs + WIDEST_ROW as u64);
        Self {
            state: of_masters + of_mirrors + of_slots,
            scratch,
            leaving: packing.max(of_masters + 2 * census.vertices * held),
            fixed: Self::fixed(pass.len(), census),
        }
    }

    /// The footprint of a pass that has just enough programs like one, or sources of it, to fill a width.
    pub fn of_gang(needs: &Needs, census: &Census, width: usize) -> Self {
        let mut needs = needs.clone();
        needs.attempts.iter_mut().for_each(|attempt| attempt.job.samples = None);
        let programs = if needs.tasks_for_sources(width).is_some() { 1 } else { width };
        let pass = vec![Demand { needs: &needs, sources: width, outputs: 1 }; programs];
        Self::of(&pass, census, Copies::Stored, width)
    }

    /// What a pass of so many programs holds from its start to its end.
    pub(crate) fn fixed(programs: usize, census: &Census) -> u64 {
        census.vertices * (programs as u64 + 1) / 8 + HISTORY_BYTES
    }

    /// All of it.
    pub fn total(self) -> u64 {
        self.state + self.scratch + self.leaving + self.fixed
    }
}

/// How many tasks of a pass run at once in a format, if `width` may in the format that it starts in.
pub(crate) fn lanes_in<'a>(
    pass: impl Iterator<Item = &'a Needs> + Clone,
    format: Format,
    width: usize,
) -> usize {
    let at_first = pass.clone().map(Needs::lanes).min().unwrap_or(1);
    let in_format = pass.map(|needs| needs.attempt(format).lanes()).min().unwrap_or(1);
    (in_format * width.min(at_first) / at_first).max(1)
}

/// The most that a pass's tasks hold together in a format.
fn cost_in(pass: &[Demand], format: Format, width: usize) -> Cost {
    let add = |total: Cost, more: Cost| total.combine(more, |total, more| total + more);
    let lanes = lanes_in(pass.iter().map(|demand| demand.needs), format, width);
    let mut jobs = Cost::default();
    let mut most_for_a_job = Usage::default();
    let mut most_for_a_source = Usage::default();
    let mut sources = 0usize;
    for demand in pass {
        let attempt = demand.needs.attempt(format);
        jobs = add(jobs, attempt.job.peak.own);
        most_for_a_job = most_for_a_job.combine(attempt.job.peak, u64::max);
        most_for_a_source = most_for_a_source.combine(attempt.source.peak, u64::max);
        sources = sources.saturating_add(demand.needs.tasks_for_sources(demand.sources).unwrap_or(0));
    }
    let jobs = jobs.combine(most_for_a_job.own, |all, most| all.min(most * lanes as u64));
    let shared =
        |usage: Usage, tasks: usize| usage.shared[WIDTHS.partition_point(|&width| width < tasks.min(lanes))];
    let for_sources =
        most_for_a_source.own.combine(Cost::default(), |own, _| own * sources.min(lanes) as u64);
    [shared(most_for_a_job, pass.len()), for_sources, shared(most_for_a_source, sources)]
        .into_iter()
        .fold(jobs, add)
}

/// The bytes of a program's outputs for each vertex.
fn output_bytes(demand: &Demand) -> u64 {
    (demand.outputs * demand.needs.attempts[0].job.row_bytes.unwrap_or(WIDEST_ROW)) as u64
}
