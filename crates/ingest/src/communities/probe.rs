//! A test for communities that costs a small part of looking for them.
//!
//! Labels are split in two halves, and each of some vertices notes its neighbours' greatest label in either
//! half. Without communities, that two vertices agree on one says nothing of whether they agree on the other.
//! With them, the two are probably in the same community, and so agree on the other far more often.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use phantom_bsp::{Error, FrameReader, Result};

use super::level::{Degrees, HUB_LABEL, Label};
use crate::edges::EdgeStore;
use crate::ghosts::Ghosts;
use crate::loader::{Loader, Rounds};
use crate::vertices::Vertices;

/// One in this many of a node's shards is looked at.
const ONE_IN: usize = 8;

/// How many times more often than by chance vertices must agree on both, and by how many more besides.
const FACTOR: u64 = 3;
const MARGIN: u64 = 4;

/// Whether the graph shows signs of communities.
pub async fn is_promising(
    loader: &Loader,
    rounds: &mut Rounds,
    hashed: &Vertices<'_>,
    kept: &EdgeStore,
    ghosts: &Ghosts,
    degrees: Degrees,
) -> Result<bool> {
    let labels = loader.map_local(|local| {
        let table = hashed.table(local);
        let mut labels = vec![HUB_LABEL; table.len()];
        table
            .entries()
            .for_each(|seen| labels[seen.ordinal() as usize] = degrees.shared_label(seen.key, seen.count));
        labels
    });
    let local_shards = Vec::from_iter((0..loader.local_shards()).step_by(ONE_IN));
    let blank = |&local: &usize| labels[local].iter().map(|_| [HUB_LABEL; 2].map(AtomicU32::new)).collect();
    let greatest: Vec<Vec<[AtomicU32; 2]>> = local_shards.iter().map(blank).collect();
    let receive = |shard: usize, answer: &mut FrameReader| {
        let ghost_labels = answer.numbers()?;
        if ghost_labels.len() != ghosts.counts[shard] {
            return Err(Error::malformed());
        }
        local_shards.iter().zip(&greatest).try_for_each(|(&local, greatest)| {
            kept.read(local, shard, |ends, positions| {
                for (&end, &position) in ends.iter().zip(positions) {
                    let label = ghost_labels[position as usize] as Label;
                    greatest[end.vertex()][label as usize % 2].fetch_max(label, Relaxed);
                }
            })
        })
    };
    ghosts.update(loader, rounds, &labels, (), receive).await?;

    let counts = loader.workers.map(local_shards.into_iter().zip(greatest), |(local, greatest)| {
        // Busy vertices agree more often on everything, which would look like a community.
        let table = hashed.table(local);
        let ordinary = table.entries().filter(|seen| u64::from(seen.count) <= 2 * degrees.mean);
        let noted =
            ordinary.map(|seen| greatest[seen.ordinal() as usize].each_ref().map(|half| half.load(Relaxed)));
        let noted = Vec::from_iter(noted.filter(|both| !both.contains(&HUB_LABEL)));
        let [first, second] = [0, 1].map(|half| equal_pairs(noted.iter().map(|both| both[half]).collect()));
        let by_chance = first as f64 * second as f64 / pairs(noted.len()).max(1) as f64;
        (equal_pairs(noted), by_chance)
    });
    let (agreeing, by_chance) =
        counts.into_iter().fold((0, 0.0), |sum, more| (sum.0 + more.0, sum.1 + more.1));
    // In thousandths, since one node's may be far below one.
    let [agreeing, by_chance] = rounds.sum([agreeing, (by_chance * 1000.0) as u64]).await?;
    Ok(agreeing >= FACTOR * by_chance / 1000 + MARGIN)
}

pub fn pairs(count: usize) -> u64 {
    count as u64 * count.saturating_sub(1) as u64 / 2
}

pub fn equal_pairs<T: Ord>(mut items: Vec<T>) -> u64 {
    items.sort_unstable();
    items.chunk_by(|a, b| a == b).map(|same| pairs(same.len())).sum()
}
