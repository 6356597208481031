//! An algorithm for the tests of lanes, which must not depend on which of the real ones share a pass.

use std::cell::Cell;

use phantom_algorithms::{Planned, SharedAlgorithm, Sources};
use phantom_engine::{Graph, Needs, Result};
use serde::Deserialize;

thread_local! {
    /// How often this test's leader has asked whether jobs can share a pass.
    pub static QUESTIONS: Cell<usize> = const { Cell::new(0) };
    /// And how often it has read a job's team.
    pub static READINGS: Cell<usize> = const { Cell::new(0) };
}

fn counting<'de, D: serde::Deserializer<'de>>(team: D) -> std::result::Result<Option<u32>, D::Error> {
    READINGS.set(READINGS.get() + 1);
    Option::deserialize(team)
}

/// Jobs of one `team` share a pass, and one that has sources can be split. A pass has up to `JOBS` of them,
/// and runs `LANES` of their sources at once. No pretended node runs it.
#[derive(Deserialize)]
pub struct Tally<const JOBS: usize, const LANES: usize> {
    #[serde(default, deserialize_with = "counting")]
    team: Option<u32>,
    /// The sweeps of each source, if not one.
    length: Option<f64>,
}

impl<const JOBS: usize, const LANES: usize> SharedAlgorithm for Tally<JOBS, LANES> {
    const SOURCES: Sources = Sources::Optional;
    const LANES: usize = LANES;

    fn columns(&self) -> &'static [&'static str] {
        &["score"]
    }

    async fn run(_: &[Self], _: &mut Graph) -> Result<()> {
        Ok(())
    }

    fn needs(_: &[Planned<Self>], _: usize) -> Needs {
        Needs::default()
    }

    fn can_share(jobs: &[Planned<Self>]) -> bool {
        QUESTIONS.set(QUESTIONS.get() + 1);
        jobs.len() <= JOBS && jobs.iter().all(|it| it.job.team == jobs[0].job.team)
    }

    fn sweeps(&self, sources: usize) -> f64 {
        sources.max(1) as f64 * self.length.unwrap_or(1.0)
    }

    fn summed_sources(&self, sources: usize) -> Option<u64> {
        Some(sources as u64)
    }
}
