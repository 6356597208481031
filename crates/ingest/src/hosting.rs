//! Takes hash shards from the nodes that have read slowly, and gives them to quick ones.
//!
//! Registering and placing are nearly half of a load. Their work lies with the hash shards, and each round waits for the slowest node.
//! But nothing of a hash shard is stored, so any node can *host* it, whichever builds the shard of that number.

use std::time::Duration;

use phantom_bsp::{Gathered, Result, ShardMap};
use serde::{Deserialize, Serialize};
use tracing::debug;

use crate::budget::Portion;
use crate::edges::Edges;
use crate::loader::{Loader, Rounds};
use crate::records::progress::Pace;
use crate::source::Table;

/// If the median node has read for less time, the paces say too little.
const TELLING: Duration = Duration::from_secs(2);

/// A node takes no more shards than it has divided by this, rounded up, and keeps as many.
const TAKEN_ONE_IN: usize = 8;

/// A node keeps what takes it no more than so many times the usual time. Some steps have one task for each shard, so a taker loses more than its share.
const TOLERATED: f64 = 1.25;

/// The most that the search holds for a vertex. Its entry in a table is less, even with a long string.
const BYTES_A_VERTEX: u64 = 400;

/// What all nodes hear of one.
#[derive(Serialize, Deserialize)]
struct Standing {
    pace: Pace,
    /// How many ghosts it has in all, and in its largest section.
    ghosts: [u64; 2],
    /// How many vertices it has the memory to host.
    room: u64,
}

/// This node as the host of hash shards, once the `edges` are read.
pub async fn choose(loader: &Loader, rounds: &mut Rounds, edges: &Edges) -> Result<Loader> {
    let sizes = edges.sections.iter().map(|section| section.ghosts.iter().sum::<usize>() as u64);
    let own = Standing {
        pace: loader.output.pace(),
        ghosts: [sizes.clone().sum(), sizes.max().unwrap_or(0)],
        room: loader.budget.of(Portion::Partition) as u64 / BYTES_A_VERTEX,
    };
    let Gathered(standings) = rounds.reduce(Gathered(vec![own])).await?;
    let listed = loader.source.rows_of(Table::Vertices);
    let may_list_all = standings.iter().all(|it| it.ghosts[1] <= listed);
    let vertices = listed + standings.iter().filter(|_| !may_list_all).map(|it| it.ghosts[0]).sum::<u64>();
    let room =
        standings.iter().map(|it| (it.room / (vertices / loader.shards.count() as u64).max(1)) as usize);

    let mut ranks =
        Vec::from_iter((0..loader.shards.count()).map(|shard| loader.shards.rank_of(shard) as u32));
    let speeds = speeds(&Vec::from_iter(standings.iter().map(|it| it.pace)));
    relieve(&mut ranks, &speeds, room.collect());
    let shards = ShardMap::new(ranks, loader.rank);
    debug!(built = loader.local_shards(), hosted = shards.local().len(), "the hash shards have their hosts");
    Ok(Loader { shards, ..loader.clone() })
}

/// Each node's speed against the median's. A node stores its part of the vertex table as it reads, which is the same work for all and
/// so widens the gaps between their paces. And a slow machine often recovers. So only the root of a pace counts.
fn speeds(paces: &[Pace]) -> Vec<f64> {
    let median = |mut values: Vec<f64>| *values.select_nth_unstable_by(paces.len() / 2, f64::total_cmp).1;
    if median(paces.iter().map(|it| it.time.as_secs_f64()).collect()) < TELLING.as_secs_f64() {
        return vec![1.0; paces.len()];
    }
    let rate = |pace: &Pace| (pace.rows > 0).then(|| pace.rows as f64 / pace.time.as_secs_f64().max(1e-3));
    let usual = median(paces.iter().map(|pace| rate(pace).unwrap_or(0.0)).collect());
    paces.iter().map(|pace| rate(pace).map_or(1.0, |rate| (rate / usual).sqrt())).collect()
}

/// Moves shards from the node that would end last to the one that would then end first, for as long as that is sooner. By node,
/// there is `room` for so many.
fn relieve(ranks: &mut [u32], speeds: &[f64], mut room: Vec<usize>) {
    let mut counts = vec![0usize; speeds.len()];
    ranks.iter().for_each(|&rank| counts[rank as usize] += 1);
    let margins = Vec::from_iter(counts.iter().map(|count| count.div_ceil(TAKEN_ONE_IN)));
    for ((room, count), margin) in room.iter_mut().zip(&counts).zip(&margins) {
        *room = (count + margin).min(*room);
    }
    let tolerated = TOLERATED * counts.iter().copied().max().unwrap_or(0) as f64;
    loop {
        let end = |node: usize, more: usize| (counts[node] + more) as f64 / speeds[node];
        let givers = (0..counts.len()).filter(|&node| counts[node] > margins[node]);
        let takers = (0..counts.len()).filter(|&node| counts[node] < room[node]);
        let last = givers.max_by(|&a, &b| end(a, 0).total_cmp(&end(b, 0)));
        let first = takers.min_by(|&a, &b| end(a, 1).total_cmp(&end(b, 1)));
        let Some((last, first)) = last.zip(first).filter(|&(a, b)| end(b, 1).max(tolerated) < end(a, 0))
        else {
            return;
        };
        let shard = ranks.iter().rposition(|&rank| rank as usize == last).expect("it has been counted");
        ranks[shard] = first as u32;
        counts[last] -= 1;
        counts[first] += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many shards each node hosts, if each builds eight and has read so many rows in so many `seconds`.
    fn hosted(rows: &[u64], seconds: u64, room: usize) -> Vec<usize> {
        let paces =
            Vec::from_iter(rows.iter().map(|&rows| Pace { rows, time: Duration::from_secs(seconds) }));
        let mut ranks = Vec::from_iter((0..8 * rows.len() as u32).map(|shard| shard / 8));
        relieve(&mut ranks, &speeds(&paces), vec![room; rows.len()]);
        (0..rows.len() as u32).map(|node| ranks.iter().filter(|&&rank| rank == node).count()).collect()
    }

    #[test]
    fn a_slow_node_hosts_less_and_no_node_much_more_or_more_than_it_has_room_for() {
        let uneven = [17, 100, 100, 100, 100, 120, 120, 120];
        assert_eq!(hosted(&uneven, 30, 100), [4, 9, 8, 8, 8, 9, 9, 9]);
        assert_eq!(hosted(&[1, 100, 100], 30, 100), [6, 9, 9]);
        assert_eq!(hosted(&uneven, 30, 8), [8; 8]);
        assert_eq!(hosted(&uneven, 1, 100), [8; 8]);
        assert_eq!(hosted(&[70, 100, 130, 0], 30, 100), [8; 4]);
    }
}
