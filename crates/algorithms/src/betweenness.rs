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

use phantom_engine::{Direction, Field, Graph, Output, Real, Result, Search, Vertices};
use serde::Deserialize;

use crate::algorithm::{Algorithm, Sources};
use crate::deep;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Betweenness {
    samples: Option<u64>,
    seed: Option<i128>,
}

impl Algorithm for Betweenness {
    const SOURCES: Sources = Sources::Optional;

    fn columns(&self) -> &'static [&'static str] {
        &["score"]
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        let (sources, sampled) = match self.samples {
            Some(samples) => graph.sample(samples, self.seed.unwrap_or(0) as u64).await?.into_iter().unzip(),
            None => (graph.list_sources().await?, Vec::new()),
        };
        let score = graph.field();
        // A job with no source still searches once, so that its rehearsal sees the containers.
        for source in 0..sources.len().max(1) {
            let start = graph.set();
            sources.get(source).into_iter().for_each(|&source| graph.at(source, |v| start.insert(v)));
            add_dependencies(graph, &start, &score).await?;
        }
        let mut output = graph.output(&graph.vertices(), |v| score.get(v));
        output.sampled = sampled;
        Ok(output)
    }

    fn check(&self, has_sources: bool) -> Result<(), String> {
        match (has_sources, self.samples, self.seed) {
            (true, None, None) | (false, Some(1..), _) => Ok(()),
            (false, Some(0), _) => Err("`samples` must be at least 1".into()),
            _ => Err("betweenness needs either `sources`, or `samples` and `seed`".into()),
        }
    }

    fn sweeps(&self, sources: usize) -> f64 {
        2.0 + 1.3 * self.samples.map_or(sources as f64, |samples| samples as f64)
    }
}

/// Adds each vertex's dependency on the graph's one source to its score.
async fn add_dependencies(graph: &mut Graph, source: &Vertices, score: &Field<f64>) -> Result<()> {
    let sigma = graph.field();
    let level = graph.set();
    let mut levels = graph.stack();

    // A vertex's paths are the sum of those of its neighbours one level nearer, which is what the search carries.
    let mut search = Search::carrying(graph, source, Direction::Out, Real::ONE);
    loop {
        if search.is_too_deep(graph, None).await? {
            drop(search);
            return deep::add_dependencies(graph, source, score).await;
        }
        if !search.advance_with(graph, |v, paths| sigma.set(v, paths)).await? {
            break;
        }
        graph.push_set(&mut levels, search.frontier());
    }
    // The last frontier was empty. The source is in no level, since it does not depend on itself.
    graph.pop_set(&mut levels, &level);

    let mailbox = search.into_mailbox();
    while graph.pop_set(&mut levels, &level) {
        graph.edge_map(Direction::In, &mailbox, &level).await?;
        graph.send(&mailbox, &level, |v| {
            let delta = (sigma.get(v) * mailbox.received(v)).to_f64();
            score.update(v, |score| score + delta);
            Real::new(1.0 + delta) / sigma.get(v)
        });
    }
    Ok(())
}
