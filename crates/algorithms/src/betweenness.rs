//! Betweenness centrality from given or sampled sources: directed, unweighted and unnormalised.
//!
//! Brandes' algorithm (2001). From each source, a forward search counts the shortest paths σ to every vertex. A
//! backward pass, deepest level first, then gives each vertex its dependency
//!
//! ```text
//! δ(v) = σ(v) × Σ (1 + δ(w)) / σ(w), over the edges v → w that lead one level deeper
//! ```
//!
//! A vertex's score is the sum of its dependencies.

use phantom_engine::{Dependency, Graph, Narrowing, Needs, Result, Sample, ShortestPaths};
use serde::Deserialize;

use crate::algorithm::{Planned, SharedAlgorithm, Sources, kept};

/// No job joins a pass that has this many sources already. By then jobs with like filters can fill its lanes together.
const ENOUGH_SOURCES: usize = 16 * ShortestPaths::LANES;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Betweenness {
    samples: Option<u64>,
    seed: Option<i128>,
}

/// Brandes' equation for one vertex v, given σ(v) and the sum of what each next vertex w has passed back.
fn dependency(sigma: f64, sum: f64) -> Dependency {
    let delta = sigma * sum;
    Dependency { own: delta, passed_back: (1.0 + delta) / sigma }
}

impl SharedAlgorithm for Betweenness {
    const SOURCES: Sources = Sources::Optional;
    const LANES: usize = ShortestPaths::LANES;
    const SOURCES_A_LANE: usize = 3;

    fn columns(&self) -> &'static [&'static str] {
        &["score"]
    }

    async fn run(jobs: &[Self], graph: &mut Graph) -> Result<()> {
        let samples = Vec::from_iter(jobs.iter().map(Self::sample));
        let mut sources = graph.list_sources(&samples).await?;
        let mut paths = ShortestPaths::new(graph, &sources).await?;
        while let Some((job, score)) = paths.next_job(graph, dependency).await? {
            let mut output = graph.output(&graph.vertices_of(job), |v| score.get(v));
            output.sampled = std::mem::take(&mut sources[job].sampled);
            graph.answer(job, output).await;
        }
        Ok(())
    }

    fn needs(jobs: &[Planned<Self>], width: usize) -> Needs {
        needs(jobs, width, Narrowing::NONE)
    }

    fn narrowed_needs(jobs: &[Planned<Self>], width: usize, narrowing: Narrowing) -> Option<Needs> {
        Some(needs(jobs, width, narrowing))
    }

    fn can_share(jobs: &[Planned<Self>]) -> bool {
        sources_of(jobs[..jobs.len() - 1].iter()) < ENOUGH_SOURCES
    }

    fn check(&self, has_sources: bool) -> Result<(), String> {
        match (has_sources, self.samples, self.seed) {
            (true, None, None) | (false, Some(1..), _) => Ok(()),
            (false, Some(0), _) => Err("`samples` must be at least 1".into()),
            _ => Err("betweenness needs either `sources`, or `samples` and `seed`".into()),
        }
    }

    fn sweeps(&self, sources: usize) -> f64 {
        2.0 + 3.0 * self.count(sources) as f64
    }

    fn summed_sources(&self, sources: usize) -> Option<u64> {
        Some(self.count(sources))
    }
}

impl Betweenness {
    /// How many sources the whole job has at most, given how many it names.
    fn count(&self, named: usize) -> u64 {
        self.samples.unwrap_or(named as u64)
    }

    fn sample(&self) -> Option<Sample> {
        self.samples.map(|count| Sample { count, seed: self.seed.unwrap_or(0) as u64 })
    }
}

fn needs(jobs: &[Planned<Betweenness>], width: usize, narrowing: Narrowing) -> Needs {
    let kept = || kept(jobs, narrowing);
    ShortestPaths::needs(kept().count(), sources_of(kept()), width, narrowing.breadth)
}

/// How many sources some jobs have together.
fn sources_of<'a>(jobs: impl Iterator<Item = &'a Planned<Betweenness>>) -> usize {
    let count = |it: &Planned<Betweenness>| it.share.len_of(it.job.count(it.sources)) as usize;
    jobs.map(count).fold(0, usize::saturating_add)
}
