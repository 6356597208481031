//! How much work a pass is, before any hardware is considered.
//!
//! Work is counted in *sweeps*: one sweep is one job's visit to every edge of its snapshot, such as an iteration of
//! PageRank. Each algorithm says about how many a job takes, and the night shows how long they take. A job takes one lane,
//! or one for each source if its answer is a sum over them. A pass with more lanes than its width runs them in *turns*.

use std::hash::{DefaultHasher, Hash, Hasher};

use phantom_algorithms::Registry;
use phantom_format::jobs::Job;

/// The widths at which a pass can run, widest first.
pub const WIDTHS: [usize; 7] = [64, 32, 16, 8, 4, 2, 1];

/// A job of more sweeps than this is very long.
pub const MANY_SWEEPS: f64 = 1000.0;

/// The share of its own sweeps that a job adds to a longer one's pass. Sixteen equal lanes cost about three times one.
const SHARED_SWEEP: f64 = 1.0 / 8.0;

/// Stands for the text of a filter, which may be very long.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct FilterId(u64);

/// What one job asks of a pass.
#[derive(Clone, Copy, Debug)]
pub struct Demand {
    /// If it ran alone, on the whole graph.
    pub sweeps: f64,
    pub lanes: usize,
    /// Whether its answer is a sum over its sources, so that it can be split.
    pub is_sum: bool,
    /// How many lanes its pass runs at once.
    pub width: usize,
    /// A turn has so many times that.
    pub sources_a_lane: usize,
    pub filter: Option<FilterId>,
    /// Whether it takes about one superstep for each sweep.
    pub is_dense: bool,
    /// Whether it shares a pass with no other job, not even with one like itself.
    pub is_solitary: bool,
    /// Equal for jobs that have the same parameters and `edge_where`.
    pub kin: u64,
    /// Equal for a job that its user runs again on another night, even with other filters.
    pub routine: u64,
}

impl Demand {
    /// At the algorithm's usual width.
    pub fn new(job: &Job, algorithms: Registry) -> Self {
        let sources = algorithms.summed_sources(job);
        Self {
            sweeps: algorithms.sweeps(job),
            lanes: sources.map_or(1, |sources| sources.clamp(1, u32::MAX.into()) as usize),
            is_sum: sources.is_some(),
            width: algorithms.width(job),
            sources_a_lane: algorithms.sources_a_lane(job),
            filter: job.filter.as_ref().map(|filter| FilterId(hash_of(filter))),
            is_dense: algorithms.is_dense(job),
            is_solitary: !algorithms.can_share(&[job], job),
            routine: hash_of((&job.user, &job.name, &job.algorithm, &job.params)),
            kin: hash_of((&job.params, &job.edge_where)),
        }
    }
}

fn hash_of(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

/// The lanes of a pass walk the edges together but each sends its own bytes, so both the longest and their sum matter.
#[derive(Clone, Copy, Debug)]
pub struct Effort {
    /// The sweeps of the longest lane.
    longest: f64,
    /// The sweeps of all lanes.
    pub total: f64,
    pub lanes: usize,
    pub width: usize,
    sources_a_lane: usize,
    /// Each stores an output.
    pub jobs: usize,
    pub is_dense: bool,
}

impl Effort {
    pub fn of(demands: impl IntoIterator<Item = Demand>) -> Self {
        let add = |effort: Self, demand: Demand| Self {
            longest: effort.longest.max(demand.sweeps / demand.lanes as f64),
            total: effort.total + demand.sweeps,
            lanes: effort.lanes + demand.lanes,
            width: demand.width,
            sources_a_lane: demand.sources_a_lane,
            jobs: effort.jobs + 1,
            is_dense: demand.is_dense,
        };
        demands.into_iter().fold(
            Self {
                longest: 0.0,
                total: 0.0,
                lanes: 0,
                width: 1,
                sources_a_lane: 1,
                jobs: 0,
                is_dense: false,
            },
            add,
        )
    }

    /// Of the same jobs, if at most so many lanes run at once.
    pub fn at_width(self, width: usize) -> Self {
        Self { width: width.clamp(1, self.width), ..self }
    }

    /// Of the same jobs, if a turn has about so many lanes at most.
    pub fn in_turns_of(self, lanes: usize) -> Self {
        self.at_width(lanes.div_ceil(self.sources_a_lane))
    }

    /// How many lanes a full turn has.
    pub fn turn(self) -> usize {
        self.width * self.sources_a_lane
    }

    /// Of the turn that has its longest lane.
    pub fn of_one_turn(self) -> Self {
        let lanes = self.lanes.min(self.turn());
        let total = (self.total * lanes as f64 / self.lanes.max(1) as f64).max(self.longest);
        Self { total, lanes, jobs: self.jobs.div_ceil(self.turns().max(1)), ..self }
    }

    pub fn turns(self) -> usize {
        self.lanes.div_ceil(self.turn())
    }

    /// The sweeps that must come one after another.
    pub fn in_series(self) -> f64 {
        self.longest.max(self.turns() as f64 * self.total / self.lanes.max(1) as f64)
    }

    /// The sweeps of one lane that would take as much computing.
    pub fn shared(self) -> f64 {
        self.in_series() + SHARED_SWEEP * (self.total - self.in_series()).max(0.0)
    }
}
