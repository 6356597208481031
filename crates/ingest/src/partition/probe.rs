//! A test for locality that costs a small part of looking for it.
//!
//! All vertices are split in two halves, and each of a sample notes its first neighbour in either half, in one random
//! order (MinHash: Broder, 1997). In a graph without locality, that two vertices agree on one says nothing of whether
//! they agree on the other. With locality, the two are probably near each other, and agree on the other far more often.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_bsp::Result;

use super::sample::{End, Survey};
use super::votes::scramble;
use crate::ghosts::EndValues;
use crate::loader::{Loader, Rounds};
use crate::placement::HashedGraph;

/// A graph in which a vertex has no more neighbours than this can be cut well even if it has no short cycles.
const SPARSE: f32 = 5.0;

/// One in this many of a node's shards is looked at, and more if shards are small: the pairs that it compares are
/// within shards, and there should be as many as if each had so many vertices.
const ONE_IN: u64 = 8;
const VERTICES_A_SHARD: u64 = 2048;

/// Degrees as multiples of the mean. Busier vertices take no notes, and much busier ones are not noted. They agree,
/// and are agreed on, so often that the rest would be drowned.
const BUSIEST_OBSERVER: f32 = 2.0;
const BUSIEST_NOTED: f32 = 4.0;

/// How many times more often than by chance vertices must agree on both, and by how many more besides.
const FACTOR: u64 = 3;
const MARGIN: u64 = 8;

/// A note is a neighbour's priority above its id, and the least is kept.
const NO_NOTE: u64 = u64::MAX;

pub async fn finds_locality(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
    survey: &Survey,
    ends: &EndValues<End>,
) -> Result<bool> {
    if survey.mean_degree / survey.repeats <= SPARSE {
        return Ok(true);
    }
    let one_in = (survey.vertices / loader.shards.count() as u64 / VERTICES_A_SHARD).clamp(1, ONE_IN);
    let probed = Vec::from_iter((0..loader.local_shards()).step_by(one_in as usize));
    let blank = |&local: &usize| ends.near[local].iter().map(|_| [NO_NOTE; 2].map(AtomicU64::new)).collect();
    let notes: Vec<Vec<[AtomicU64; 2]>> = probed.iter().map(blank).collect();
    let take_notes = |other: usize| {
        let far = ends.read_far(other)?;
        probed.iter().zip(&notes).try_for_each(|(&local, notes)| {
            graph.edges.read(local, other, |near_ends, far_ends| {
                for (near_end, &ghost) in near_ends.iter().zip(far_ends) {
                    let neighbour = far[ghost as usize];
                    if neighbour.degree() <= BUSIEST_NOTED * survey.mean_degree {
                        let id = survey.space.first(other) + neighbour.rank();
                        let note = u64::from(scramble(id, 0)) << 32 | u64::from(id);
                        notes[near_end.vertex()][id as usize % 2].fetch_min(note, Relaxed);
                    }
                }
                Ok(())
            })
        })
    };
    loader.workers.map(0..loader.shards.count(), take_notes).into_iter().collect::<Result<()>>()?;

    // Only vertices of one shard are compared, since only they see the same half of the graph's edges.
    let counts = loader.workers.map(probed.into_iter().zip(notes), |(local, notes)| {
        let is_observer = |end: &End| end.degree() <= BUSIEST_OBSERVER * survey.mean_degree;
        let observed = notes.into_iter().zip(&ends.near[local]).filter(|(_, end)| is_observer(end));
        let noted = observed.map(|(both, _)| both.map(AtomicU64::into_inner));
        let noted = noted.filter(|both| !both.contains(&NO_NOTE)).map(|both| both.map(|note| note as u32));
        count_agreements(noted.collect())
    });
    let agreeing = counts.iter().map(|counts| counts.0).sum();
    let by_chance: f64 = counts.iter().map(|counts| counts.1).sum();
    // In thousandths, since one node's may be far below one.
    let [agreeing, by_chance] = rounds.sum([agreeing, (by_chance * 1000.0) as u64]).await?;
    Ok(agreeing >= FACTOR * by_chance / 1000 + MARGIN)
}

/// How many pairs of vertices agree on both notes, and how many would if the two notes were independent.
fn count_agreements(noted: Vec<[u32; 2]>) -> (u64, f64) {
    let [first, second] = [0, 1].map(|half| equal_pairs(noted.iter().map(|both| both[half]).collect()));
    let by_chance = first as f64 * second as f64 / pairs(noted.len()).max(1) as f64;
    (equal_pairs(noted), by_chance)
}

fn pairs(count: usize) -> u64 {
    count as u64 * count.saturating_sub(1) as u64 / 2
}

fn equal_pairs<T: Ord>(mut items: Vec<T>) -> u64 {
    items.sort_unstable();
    items.chunk_by(|a, b| a == b).map(|same| pairs(same.len())).sum()
}
