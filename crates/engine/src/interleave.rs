//! The order in which a node sends to its peers.

/// Orders some tasks so that each peer's are spread evenly over the whole, in the order that they had.
///
/// One peer's window lets through only a part of what the link can carry, so all must be in use until the end, however
/// unequal their shares. The first turn is that of the peer after `rank`, so that none hears from everyone at once.
pub(crate) fn interleave<T>(tasks: Vec<T>, rank: usize, peer_of: impl Fn(&T) -> usize) -> Vec<T> {
    let peers = tasks.iter().map(&peer_of).max().map_or(0, |last| last + 1);
    let mut totals = vec![0u64; peers];
    tasks.iter().for_each(|task| totals[peer_of(task)] += 1);
    let mut taken = vec![0u64; peers];
    let mut placed = Vec::from_iter(tasks.into_iter().map(|task| {
        let peer = peer_of(&task);
        let progress = (taken[peer] << u32::BITS) / totals[peer];
        taken[peer] += 1;
        ((progress, peer <= rank, peer), task)
    }));
    placed.sort_unstable_by_key(|&(place, _)| place);
    placed.into_iter().map(|(_, task)| task).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_peer_with_more_tasks_gets_more_turns_from_the_start() {
        let order = interleave(vec![0, 1, 2, 3, 4, 5, 20, 21], 1, |task| task / 10);
        assert_eq!(order, [20, 0, 1, 2, 21, 3, 4, 5]);
    }
}
