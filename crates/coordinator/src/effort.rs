//! How much work a pass is, before any hardware is considered.
//!
//! Work is counted in *sweeps*: one sweep is one job's visit to every edge of its snapshot, such as an iteration of
//! PageRank. Each algorithm says about how many a job takes.

/// The jobs of a pass walk the edges together, so both the longest and their sum matter.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effort {
    /// The sweeps of the longest job.
    pub longest: f64,
    /// The sweeps of all jobs.
    pub total: f64,
    pub jobs: usize,
}

impl Effort {
    /// Of a pass whose jobs would each take so many sweeps alone.
    pub fn of(sweeps: impl IntoIterator<Item = f64>) -> Self {
        sweeps.into_iter().fold(Self::default(), Self::with)
    }

    /// With one more job.
    pub fn with(self, sweeps: f64) -> Self {
        Self { longest: self.longest.max(sweeps), total: self.total + sweeps, jobs: self.jobs + 1 }
    }
}
