//! The memory of a pass that goes by its jobs' values for the edges, and by the rows that those are made of.

use std::collections::BTreeSet;

use phantom_engine::{Copies, Cost, SLICED_ONE_IN, TimedRow, edge_mask_bytes};
use phantom_format::jobs::{EdgeQuery, Job, Measure, OverRows, Tallies, Wanted};
use phantom_layout::{Census, CommonWeights};

use crate::entry::Entry;

/// A node's blocks, for each end of an edge.
const BLOCK_BYTES: u64 = 4;

/// A row takes so many bytes while its chunk is folded, and a node folds at most so many rows at once.
const FOLDED_ROW_BYTES: u64 = 16;
const FOLDED_AT_ONCE: u64 = 1 << 22;

/// The messages of a search from one hub that has all the rows, for each end of a row. No batch can be smaller than that.
const HUB_MESSAGE_BYTES: usize = 20;

/// What some jobs take on a node.
pub fn edge_bytes(entry: &Entry, jobs: &[&Job], census: &Census, copies: Copies) -> u64 {
    let of_isolated = jobs.iter().filter(|job| job.drops_isolated()).map(|job| EdgeQuery::presence_in(job));
    let queries = BTreeSet::from_iter(jobs.iter().flat_map(|job| (entry.edge_query)(job)).chain(of_isolated));
    let Some(job) = jobs.first().filter(|_| !queries.is_empty()) else { return 0 };
    let rows_of = |edges| rows_of(job, edges, census, copies);
    // An edge within a node has one value, and a census does not say how many of those there are.
    let edges = if census.slots == 0 { census.edges } else { census.edge_ends };
    let word = size_of::<u64>() as u64;
    let values = queries.iter().map(|query| match query.wanted {
        Wanted::Presence => edges / 8,
        Wanted::Sum(_) | Wanted::Least(_) => word * edges,
        // An edge's word holds its only time, so its second takes two more words.
        Wanted::Times(_) => word * (edges + 2 * rows_of(edges).saturating_sub(edges)),
    });
    // Several sums have their words in common as far as they agree, and are then merged into one more.
    let sums = queries.iter().filter(|query| matches!(query.wanted, Wanted::Sum(_))).count();
    values.sum::<u64>()
        + if sums > 1 { word * edges + CommonWeights::BITS_A_JOB * sums as u64 * edges / 8 } else { 0 }
        + if (entry.derives_layout)(job) { census.bytes } else { 0 }
        + BLOCK_BYTES * census.edge_ends
        + FOLDED_ROW_BYTES * rows_of(census.edges).min(FOLDED_AT_ONCE)
}

/// How many rows so many of a node's edges have. Many of a busy pair's may repeat a time or fail an `edge_where`. So if memory is
/// so short that copies are streamed, a job is tried with room for no more than the snapshot's average, and is not refused.
fn rows_of(job: &Job, edges: u64, census: &Census, copies: Copies) -> u64 {
    let average = job.rows_per_hundred_edges.unwrap_or(100);
    let counted = census.row_ends.saturating_mul(100).div_ceil(census.edge_ends.max(1));
    let density = match copies {
        _ if counted == 0 => average,
        Copies::Stored => counted,
        Copies::Streamed => counted.min(average),
    };
    edges.saturating_mul(density) / 100
}

/// What a program is promised for its timelines, and what it could use beyond that.
///
/// Nobody knows yet how many rows pass an `edge_where`, lie within a window or meet at one hub. So it is promised room for all, unless memory is so short
/// that copies are streamed. If it then has more rows than were guessed, it takes what its node has.
pub fn timeline_bytes(entry: &Entry, jobs: &[&Job], census: &Census, copies: Copies) -> [u64; 2] {
    let Some(job) = jobs.first().filter(|job| (entry.edge_query)(job).is_some()) else { return [0; 2] };
    let least = (entry.needs)(jobs, 1).row_end_bytes;
    if least == 0 {
        return [0; 2];
    }
    let all = size_of::<TimedRow>();
    let promised = match copies {
        Copies::Stored => all + HUB_MESSAGE_BYTES,
        Copies::Streamed if job.edge_where.is_some() => all / SLICED_ONE_IN,
        Copies::Streamed => least,
    };
    // They take half of what is spare.
    let optional = 2 * all.saturating_sub(promised);
    [promised, optional].map(|bytes| bytes as u64 * rows_of(job, census.edge_ends, census, copies))
}

/// What it takes to aggregate some jobs' measures over the stored rows, in the largest of their sweeps.
pub fn folding_bytes(entry: &Entry, jobs: &[&Job], census: &Census) -> u64 {
    let far_ends = if census.slots == 0 { 0 } else { OverRows::far_ends_at_once(census.edge_ends / 2) };
    let of_sweep = |measures: &[Measure]| {
        let tallies = measures.iter().map(|measure| Tallies::bytes_for(measure.purpose));
        let vertex = tallies.sum::<usize>() + size_of::<u64>() * Measure::most_words_of_parts(measures);
        (census.vertices + far_ends) * vertex as u64 + BLOCK_BYTES * census.edge_ends
    };
    let of_job = |job: &&Job| (entry.measures)(job).chunks(Measure::MOST_IN_A_SWEEP).map(of_sweep).max();
    jobs.iter().filter(|job| job.reads_stored_rows).filter_map(of_job).max().unwrap_or(0)
}

/// The state that a shared algorithm holds beside the lists: the edges' numbers and the lanes' masks. For any other, a rehearsal
/// finds out whether it needs the numbers.
pub fn bytes_beside_lists(entry: &Entry, jobs: &[&Job], census: &Census) -> u64 {
    let has_values = |job: &&Job| (entry.edge_query)(job).is_some() && !(entry.derives_layout)(job);
    let numbers = Cost::OF_EDGE_NUMBERS.on(census, Copies::Stored);
    let masks = edge_mask_bytes(entry.lanes.min(jobs.len()), census);
    if entry.lanes > 1 && jobs.iter().any(has_values) { numbers + masks } else { 0 }
}

/// What it takes to derive the layout of some jobs, beyond that layout: the blocks that are left, and the sorts.
pub fn deriving_bytes(entry: &Entry, jobs: &[&Job], census: &Census) -> u64 {
    /// The keys, degrees and counters of a master, and a slot's place in the cuts and among the sorted terminals.
    const VERTEX_BYTES: u64 = 48;
    const SLOT_BYTES: u64 = 32;
    let bytes =
        2 * BLOCK_BYTES * census.edge_ends + VERTEX_BYTES * census.vertices + SLOT_BYTES * census.slots;
    if jobs.iter().any(|job| (entry.derives_layout)(job)) { bytes } else { 0 }
}

/// Whether two jobs' edges let them share a pass. A pass has one layout, and its lanes differ at most in which rows they have.
pub fn can_share_edges(entry: &Entry, job: &Job, other: &Job) -> bool {
    let is_masked = |job: &Job| {
        !(entry.derives_layout)(job) && (entry.edge_query)(job).is_none_or(|it| it.wanted == Wanted::Presence)
    };
    match [job, other].map(entry.edge_query) {
        [Some(one @ EdgeQuery { wanted: Wanted::Sum(_), .. }), Some(other)] if entry.lanes_have_own_sums => {
            one.wanted == other.wanted
        }
        [one, of_other] => one == of_other || (is_masked(job) && is_masked(other)),
    }
}
