//! What a batch would take on a ring that does not exist, by the sums with which the scheduler divides a real one.

use phantom_algorithms::Registry;
use phantom_api::{BatchId, Graph, JobId};
use phantom_format::jobs::Job;
use phantom_layout::Mirroring;
use phantom_protocol::RunId;

use super::drafts::{Draft, Packing};
use super::grouping::WORTH_FORMING;
use super::measurements::{Measurements, Shape};
use super::queue::Queued;
use super::weights::{self, Work};
use crate::effort::Demand;
use crate::tables::records::Options;

/// Weighing a pass may take a rehearsal, so of more passes than this only a sample is weighed.
const MOST_DRAFTS: usize = 128;

/// Machines that are all alike, with one node each.
pub struct ImaginedRing<'a> {
    pub nodes: usize,
    /// The memory that a node has for layouts and passes.
    pub budget: u64,
    /// The slowest of so many members.
    pub slowest: &'a dyn Fn(usize) -> Member,
}

/// A node, measured against those that the scheduler's rates were fitted on.
pub struct Member {
    pub threads: f64,
    pub bytes_a_second: f64,
}

/// Jobs that all wait, packed into passes.
pub struct ImaginedBatch {
    algorithms: Registry,
    /// A job's id is its index.
    jobs: Vec<Queued>,
    packing: Packing,
}

impl ImaginedBatch {
    /// Takes each job with its [question](Queued::question).
    pub fn new(jobs: Vec<(Job, u64)>, algorithms: Registry) -> Self {
        let queued = |(id, (job, question))| Queued {
            id: JobId(id),
            demand: Demand::new(&job, algorithms),
            job,
            question,
            snapshot: RunId(0),
            batch: BatchId(0),
            options: Options { checkpoint_every: None, sharing: true, groups: None },
        };
        let jobs = Vec::from_iter((0..).zip(jobs).map(queued));
        let packing = Packing::new(algorithms, jobs.iter().collect(), &Measurements::default());
        Self { algorithms, jobs, packing }
    }

    pub fn jobs(&self) -> usize {
        self.jobs.len()
    }

    /// The seconds from the end of the graph's load to that of the last job, and in how many groups it runs.
    pub fn time(&self, graph: &Graph, ring: &ImaginedRing) -> (f64, usize) {
        let measured = &Measurements::default();
        let all = self.packing.drafts_of(|(id, _)| self.jobs.get(id.0 as usize), measured);
        let lanes: usize = all.iter().map(|draft| draft.effort.lanes).sum();
        let all_sweeps = sweeps(&all);
        // They are in order of length, so an even sample has some of each kind.
        let stride = all.len().div_ceil(MOST_DRAFTS).max(1);
        let drafts = &Vec::from_iter(all.into_iter().step_by(stride));
        let scale = all_sweeps / sweeps(drafts);
        let work = Work { graph, drafts, measured, algorithms: self.algorithms };
        let in_groups = |count: usize| {
            let nodes = ring.nodes / count;
            let Member { threads, bytes_a_second } = (ring.slowest)(nodes);
            let shape = Shape::imagined(graph, nodes, ring.nodes, threads, bytes_a_second);
            let weight = work.weigh(shape, ring.budget, ring.nodes)?.times(scale);
            Some((weights::bound(&vec![(weight, measured.seconds_to_form(shape)); count])?, count))
        };
        let holds_records = graph.mirroring.parse() == Ok(Mirroring::FullRecords);
        let most = if holds_records { 1 } else { lanes.clamp(1, ring.nodes) };
        let counts = std::iter::successors(Some(1), |&count| {
            (count < most).then(|| (count + count / 2).clamp(2, most))
        });
        // If the graph does not fit in so many groups, it fits in no more.
        let times = Vec::from_iter(counts.map_while(in_groups));
        let whole = times[0];
        let divided = times.into_iter().filter(|&(seconds, _)| seconds * WORTH_FORMING < whole.0);
        divided.min_by(|a, b| a.0.total_cmp(&b.0)).unwrap_or(whole)
    }
}

fn sweeps(drafts: &[Draft]) -> f64 {
    drafts.iter().map(|draft| draft.effort.shared()).sum::<f64>() + f64::EPSILON
}
