//! Choosing how many lanes a walk has, and whether they have rows or [compact copies](super::compact).

use super::compact::likely_bytes;
use super::{MOST_LANES, Walk};
use crate::error::Result;
use crate::graph::Graph;
use crate::merge::{Merge, Sum};

/// A walk that only fits in copies must leave so much of its room unused, since another layout may be less even.
pub(super) const SLACK: f64 = 0.25;

/// How many of the first of some jobs are likely to be quicker in compact copies than in rows of at most `width` lanes, and to
/// fit in the memory of those. It takes a barrier, which no replay needs.
pub(super) async fn worth_copying(
    graph: &mut Graph,
    jobs: &[usize],
    width: usize,
    steps: u64,
) -> Result<Option<usize>> {
    const MASTERS_A_TASK: usize = 1 << 16;
    if jobs.iter().any(|&job| graph.edges_of_graph(job).is_some()) {
        return Ok(None);
    }
    let context = &graph.engine.context;
    let subgraphs = Vec::from_iter(jobs.iter().map(|&job| graph.vertices_of(job).bits));
    let masters = context.masters();
    // The vertices of each job, those of any job up to it, and all.
    let parts = context.workers.map((0..masters).step_by(MASTERS_A_TASK), |first| {
        let mut counts = [[Sum(0); 3]; MOST_LANES];
        for first in (first..masters.min(first + MASTERS_A_TASK)).step_by(64) {
            let mut any = 0;
            for (counts, subgraph) in counts.iter_mut().zip(&subgraphs) {
                any |= subgraph.word(first);
                let words = [subgraph.word(first), any, context.vertices.word(first)];
                counts
                    .iter_mut()
                    .zip(words)
                    .for_each(|(count, word)| count.0 += u64::from(word.count_ones()));
            }
        }
        counts
    });
    let here = parts.into_iter().fold(Merge::NOTHING, Merge::merge);
    let counts: [[Sum<u64>; 3]; MOST_LANES] = graph.engine.channel.reduce(&[here]).await?[0];
    let counts = counts.map(|counts| counts.map(|Sum(count)| count as f64));

    let census = &graph.budget.census;
    let room = Walk::needs(width, steps).state.on(census, graph.engine.copies) as f64;
    let is_worth_it = |&lanes: &usize| {
        let [_, any, all] = counts[lanes - 1];
        let sizes = counts[..lanes].iter().map(|&[size, ..]| size);
        let bytes = sizes.clone().map(|size| likely_bytes(size / all.max(1.0), census)).sum::<f64>();
        let fits =
            bytes <= if lanes > width { room * (1.0 - SLACK) } else { room + graph.spare_bytes() as f64 };
        fits && sizes.sum::<f64>() <= any * most_overlap(lanes)
    };
    Ok((width.min(jobs.len()).max(2)..=jobs.len()).rev().find(is_worth_it))
}

/// If a vertex of any lane is in more than this many on average, rows are quicker.
fn most_overlap(lanes: usize) -> f64 {
    (lanes.next_power_of_two() as f64).sqrt() * 1.25
}
