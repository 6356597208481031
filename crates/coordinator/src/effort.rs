//! How much work a pass is, before any hardware is considered.
//!
//! Work is counted in *sweeps*: one sweep is one job's visit to every edge of its snapshot, such as an iteration of
//! PageRank. Each algorithm says about how many a job takes, and the night shows how long they take.

use std::hash::{DefaultHasher, Hash, Hasher};

use phantom_format::jobs::Job;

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
    pub filter: Option<FilterId>,
}

impl Demand {
    pub fn new(job: &Job, sweeps: f64) -> Self {
        let identify = |filter: &String| {
            let mut hasher = DefaultHasher::new();
            filter.hash(&mut hasher);
            FilterId(hasher.finish())
        };
        Self { sweeps, filter: job.filter.as_ref().map(identify) }
    }
}

/// The jobs of a pass walk the edges together but each sends its own bytes, so both the longest and their sum matter.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    /// The sweeps of the longest job.
    pub longest: f64,
    /// The sweeps of all jobs.
    pub total: f64,
}

impl Effort {
    /// Of a pass whose jobs would each take so many sweeps alone.
    pub fn of(sweeps: impl IntoIterator<Item = f64>) -> Self {
        let add = |effort: Self, sweeps: f64| Self {
            longest: effort.longest.max(sweeps),
            total: effort.total + sweeps,
        };
        sweeps.into_iter().fold(Self::default(), add)
    }

    /// The sweeps of one job that would take as much computing.
    pub fn shared(self) -> f64 {
        self.longest + SHARED_SWEEP * (self.total - self.longest).max(0.0)
    }

    /// Of the same jobs, if they run in so many passes one after another.
    pub fn in_parts(self, parts: f64) -> Self {
        Self { longest: self.longest * parts, ..self }
    }
}
