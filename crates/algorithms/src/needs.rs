//! What algorithms declare of a pass: which jobs can share it, and how much memory it needs. The coordinator chooses
//! the jobs and the width.

use std::collections::BTreeMap;

use phantom_engine::{Copies, Footprint, MOST_JOBS, Narrowing};
use phantom_format::jobs::Job;
use phantom_layout::Census;

use crate::edge_needs::{
    bytes_beside_lists, can_share_edges, deriving_bytes, edge_bytes, folding_bytes, timeline_bytes,
};
use crate::entry::Entry;
use crate::registry::Registry;

/// The most that the filters and sources of a shared pass may take, which also travel to each node as one message.
const MOST_WORDING: u64 = 64 << 20;

/// About what a job's filter and sources take on every node, in all the forms that a pass keeps of them.
fn wording(job: &Job) -> u64 {
    let sources = job.sources.as_ref().map_or(0, |list| 160 * list.len() + 3 * list.text_bytes());
    // A filter is kept in the pass's order and in its input, and is copied once more while it is evaluated.
    (sources + 3 * job.filters().chain(job.edge_where.as_deref()).map(str::len).sum::<usize>()) as u64
}

/// What the inputs of some jobs take on a node, apart from the engine's sets of their subgraphs.
fn input_bytes(entry: &Entry, jobs: &[&Job], census: &Census) -> u64 {
    // A filter's verdicts, those of them that are in the job's graph, and the engine's copy of those.
    let source_sets = jobs.iter().filter(|job| job.sources_where.is_some()).count() as u64;
    // A checkpoint has a copy of every filter's verdicts.
    let filters = jobs.iter().flat_map(|job| job.filters()).count() as u64;
    // Two sets, in the verdicts, in the input and in the engine.
    let stops = jobs.iter().filter(|job| job.stop_where.is_some()).count() as u64;
    // Those that may be dropped, those with a row, those without, and what is left of the graph.
    let dropping = jobs.iter().filter(|job| job.drops_isolated()).count() as u64;
    let words: usize = jobs.iter().flat_map(|job| (entry.measures)(job)).map(|it| it.most_words()).sum();
    let bits = 3 * source_sets + filters + 6 * stops + 4 * dropping + u64::from(u64::BITS) * words as u64;
    jobs.iter().map(|job| wording(job)).sum::<u64>() + bits * census.vertices / 8
}

/// What it takes to join the results of other snapshots that some jobs use.
fn joining_bytes(jobs: &[&Job], census: &Census) -> u64 {
    /// An entry of the index, in a list that has doubled.
    const INDEXED: usize = 48;
    let foreign = jobs.iter().flat_map(|job| &job.used).filter(|used| used.snapshot.is_some());
    let one_shard = foreign.clone().map(|used| used.shard_bytes).max();
    let widths = BTreeMap::from_iter(foreign.map(|used| ((used.run, used.lane), 1 + used.columns.len())));
    // A result is held twice while it is lined up.
    let words = widths.values().sum::<usize>() + widths.values().max().unwrap_or(&0);
    one_shard.map_or(0, |bytes| bytes + census.vertices * (INDEXED + words * size_of::<u64>()) as u64)
}

/// Adds the inputs of some jobs to their program's footprint. They have been made before the program takes any memory.
fn with_inputs(
    footprint: Footprint,
    entry: &Entry,
    jobs: &[&Job],
    census: &Census,
    copies: Copies,
) -> Footprint {
    let making = (deriving_bytes(entry, jobs, census)
        + joining_bytes(jobs, census)
        + folding_bytes(entry, jobs, census))
    .saturating_sub(footprint.total());
    let fixed = footprint.fixed + input_bytes(entry, jobs, census) + edge_bytes(entry, jobs, census, copies);
    let state = footprint.state + bytes_beside_lists(entry, jobs, census);
    let [timelines, more_timelines] = timeline_bytes(entry, jobs, census, copies);
    let optional = footprint.optional + more_timelines;
    Footprint { fixed: fixed + timelines, state, scratch: footprint.scratch + making, optional, ..footprint }
}

impl Registry {
    /// Whether `job` can join a pass.
    pub fn can_share(self, pass: &[&Job], job: &Job) -> bool {
        let Some(first) = pass.first() else { return true };
        if first.algorithm != job.algorithm || pass.len() >= MOST_JOBS {
            return false;
        }
        let jobs = [pass, &[job]].concat();
        jobs.iter().map(|job| wording(job)).sum::<u64>() <= MOST_WORDING
            && self
                .checked_all(&jobs)
                .is_ok_and(|entry| can_share_edges(entry, first, job) && (entry.can_share)(&jobs))
    }

    /// How many lanes a pass of jobs like this one runs at once, unless memory is short.
    pub fn width(self, job: &Job) -> usize {
        self.checked_all(&[job]).map_or(1, |entry| entry.lanes)
    }

    /// How many times its width a pass of jobs like this one [runs at once](crate::SharedAlgorithm::SOURCES_A_LANE).
    pub fn sources_a_lane(self, job: &Job) -> usize {
        self.checked_all(&[job]).map_or(1, |entry| entry.sources_a_lane)
    }

    /// Whether a job's algorithm is [dense](crate::SharedAlgorithm::IS_DENSE).
    pub fn is_dense(self, job: &Job) -> bool {
        self.checked_all(&[job]).is_ok_and(|entry| entry.is_dense)
    }

    /// The parts of a pass's memory on a node, if at most `width` of its lanes run at once.
    pub fn footprint(self, pass: &[&Job], census: &Census, copies: Copies, width: usize) -> Footprint {
        let Ok(entry) = self.checked_all(pass) else { return Footprint::default() };
        let footprint = match self.rows(pass[0]) {
            Some(rows) => rows.footprint(census),
            None => {
                Footprint::of((entry.needs)(pass, width.clamp(1, entry.lanes)), pass.len(), census, copies)
            }
        };
        with_inputs(footprint, entry, pass, census, copies)
    }

    /// As [`footprint`](Self::footprint), for a pass that resumes from a checkpoint which was made at this width, and holds
    /// less. There is none if its algorithm cannot be narrowed.
    pub fn narrowed_footprint(
        self,
        pass: &[&Job],
        census: &Census,
        copies: Copies,
        width: usize,
        narrowing: Narrowing,
    ) -> Option<Footprint> {
        let entry = self.checked_all(pass).ok()?;
        let width = width.clamp(1, entry.lanes);
        let needs = (entry.narrowed_needs)(pass, width, narrowing)?;
        let footprint = Footprint::of(needs, pass.len(), census, copies);
        let footprint = footprint.after_reading((entry.needs)(pass, width), census);
        Some(with_inputs(footprint, entry, pass, census, copies))
    }

    /// Whether any of the jobs of a pass can resume from its checkpoint without the others.
    pub fn can_narrow(self, pass: &[&Job]) -> bool {
        let can_narrow = |entry: &Entry| (entry.narrowed_needs)(pass, 1, Narrowing::NONE).is_some();
        self.checked_all(pass).is_ok_and(can_narrow)
    }

    /// The most memory that a pass takes on a node at its usual [`width`](Self::width), with a checkpoint or its outputs
    /// on their way to disk.
    pub fn memory(self, pass: &[&Job], census: &Census, copies: Copies) -> u64 {
        self.footprint(pass, census, copies, usize::MAX).total()
    }
}
