//! Gives a smaller part of the graph to a node whose cores are slower.
//!
//! Every superstep waits for its slowest node, and machines of one kind can differ by a third. While the finest level is
//! clustered, each hash shard is the same work, and it reads memory at random as passes do. So the processor time that
//! this takes on each node says how long passes will take there.

use std::time::Duration;

use phantom_bsp::{Result, Sums};

use crate::loader::{Loader, Rounds};

/// The size of a shard whose node is not slow.
const USUAL_SIZE: u64 = 1000;

/// Less processor time than this on each node says too little, so a small graph is always placed the same way.
const TELLING: Duration = Duration::from_secs(5);

/// A node is slow if it takes so many times the median.
const SLOW: f64 = 1.1;

/// What is taken from a slow node's shards at most, and from all shards together. The other nodes must have room for that.
const MOST_RELIEF: f64 = 0.3;
const MOST_RELIEF_IN_ALL: f64 = 0.03;

/// Agrees on each shard's size against the others', given the processor time that this node has `spent` on its own.
pub async fn shard_sizes(loader: &Loader, rounds: &mut Rounds, spent: Duration) -> Result<Vec<u64>> {
    let each = spent.as_micros() as u64 / loader.local_shards().max(1) as u64;
    let mut micros = vec![0; loader.shards.count()];
    loader.builders.local().iter().for_each(|&shard| micros[shard] = each);
    let Sums(micros) = rounds.reduce(Sums(micros)).await?;
    Ok(sizes(&micros, loader.nodes))
}

fn sizes(micros: &[u64], nodes: usize) -> Vec<u64> {
    let median = *micros.to_vec().select_nth_unstable(micros.len() / 2).1;
    let is_telling = Duration::from_micros(median * micros.len() as u64 / nodes as u64) >= TELLING;
    // What it takes to bring a shard's time down to so many `times` the median.
    let relief = |micros: u64, times: f64| match micros as f64 / median as f64 {
        own if is_telling && own >= SLOW => (1.0 - times / own).clamp(0.0, MOST_RELIEF),
        _ => 0.0,
    };
    // All wait for the slowest, so those come first if there is not enough relief for all.
    let is_too_much = |&times: &f64| {
        micros.iter().map(|&it| relief(it, times)).sum::<f64>() > MOST_RELIEF_IN_ALL * micros.len() as f64
    };
    let times = std::iter::successors(Some(1.0), |times| Some(times + 0.001)).find(|it| !is_too_much(it));
    let times = times.expect("a time that is long enough needs no relief");
    micros.iter().map(|&it| (USUAL_SIZE as f64 * (1.0 - relief(it, times))).round() as u64).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The sizes of the first shards of 16 nodes, if those took so many hundredths of the others' seconds.
    fn first_sizes(hundredths: &[u64], seconds: u64) -> Vec<u64> {
        let micros =
            Vec::from_iter((0..16).map(|node| hundredths.get(node).unwrap_or(&100) * seconds * 10_000));
        sizes(&micros, 16)[..hundredths.len()].to_vec()
    }

    #[test]
    fn only_nodes_that_are_clearly_slow_at_much_work_get_less_and_the_others_get_little_more() {
        assert_eq!(first_sizes(&[125, 108, 80], 10), [800, 1000, 1000]);
        assert_eq!(first_sizes(&[125], 1), [1000]);
        assert_eq!(first_sizes(&[125], 0), [1000]);
        assert_eq!(first_sizes(&[900], 10), [700]);
        assert_eq!(first_sizes(&[200; 4], 10), [880; 4]);
        assert_eq!(first_sizes(&[150, 150, 112, 112], 10), [761, 761, 1000, 1000]);
    }
}
