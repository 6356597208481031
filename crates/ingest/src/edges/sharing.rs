//! Lets quick nodes read more of the edges than slow ones.
//!
//! Some splits are *shared*: they are given to two nodes, of which one reads it. At a barrier every node says what it has opened,
//! and all work out the same *deal* of the rest. They do so at the start, and again when a node has opened all that it was dealt.

use std::collections::BTreeMap;

use phantom_bsp::{Gathered, Result};
use serde::{Deserialize, Serialize};

use super::Edges;
use crate::loader::{Loader, Rounds};
use crate::source::Table;

/// Where one node stands.
#[derive(Serialize, Deserialize)]
struct Standing {
    /// How many splits it has opened in this attempt.
    pace: usize,
    /// How many that are not shared it has yet to open.
    left: usize,
    /// Its shared splits, and whether it has opened each.
    shared: Vec<(usize, bool)>,
}

impl Edges {
    /// Settles which splits this node is to open from now on. Returns whether any could go to another node in a later deal.
    pub(super) async fn deal(&mut self, loader: &Loader, rounds: &mut Rounds, pace: usize) -> Result<bool> {
        loop {
            let is_left = |split: &usize| {
                !self.splits.contains(split) && loader.shared_splits.binary_search(split).is_err()
            };
            let mut unread = Vec::from_iter(loader.splits(Table::Edges).filter(is_left));
            let shared =
                loader.shared_splits.iter().map(|split| (*split, self.splits.contains(split))).collect();
            let own = (!loader.shared_splits.is_empty())
                .then_some((loader.rank, Standing { pace, left: unread.len(), shared }));
            let Gathered(standings) = rounds.reduce(Gathered(Vec::from_iter(own))).await?;
            match readers(&standings.into_iter().collect()) {
                Ok(readers) => {
                    unread.extend(
                        readers.iter().filter(|&(_, &rank)| rank == loader.rank).map(|(split, _)| split),
                    );
                    self.splits.extend(&unread);
                    self.reader.add(unread);
                    return Ok(!readers.is_empty());
                }
                Err(rank) if rank == loader.rank => *self = Self::new(loader),
                Err(_) => {}
            }
        }
    }

    /// Gives up the splits that it was dealt and has not opened. Returns how many it has opened.
    pub(super) fn withdraw(&mut self) -> usize {
        for split in self.reader.withdraw() {
            self.splits.remove(&split);
        }
        self.splits.len()
    }
}

/// The rank that is to read each shared split which nobody has opened. Two nodes may have opened the same one, in attempts
/// that the other missed. The error is then a rank that must start over.
fn readers(standings: &BTreeMap<usize, Standing>) -> Result<BTreeMap<usize, usize>, usize> {
    /// How often each choice is made again, in the light of the others.
    const SWEEPS: usize = 6;

    let mut candidates = BTreeMap::<usize, Vec<usize>>::new();
    let mut opened = BTreeMap::new();
    for (&rank, standing) in standings {
        for &(split, is_opened) in &standing.shared {
            candidates.entry(split).or_default().push(rank);
            if is_opened && opened.insert(split, rank).is_some() {
                return Err(rank);
            }
        }
    }
    candidates.retain(|split, _| !opened.contains_key(split));

    let mut left = BTreeMap::from_iter(standings.iter().map(|(&rank, standing)| (rank, standing.left)));
    let mut readers = BTreeMap::new();
    for (&split, ranks) in (0..SWEEPS).flat_map(|_| &candidates) {
        if let Some(&earlier) = readers.get(&split) {
            *left.entry(earlier).or_default() -= 1;
        }
        let end = |rank: &&usize| ((left[rank] + 1) << 20) / (standings[rank].pace + 1);
        let soonest = *ranks.iter().min_by_key(end).expect("some node has listed it");
        *left.entry(soonest).or_default() += 1;
        readers.insert(split, soonest);
    }
    Ok(readers)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_at_half_the_pace_is_left_half_as_many_splits() {
        let standing = |rank: usize| Standing {
            pace: if rank == 0 { 20 } else { 41 },
            left: 4,
            shared: (0..48).filter(|split| split % 3 != rank).map(|split| (split, false)).collect(),
        };
        let readers = readers(&(0..3).map(|rank| (rank, standing(rank))).collect()).unwrap();
        assert_eq!(
            [0, 1, 2].map(|rank| 4 + readers.values().filter(|&&reader| reader == rank).count()),
            [12, 24, 24]
        );
    }
}
