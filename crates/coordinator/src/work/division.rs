//! Which nodes read which of a load's splits.
//!
//! Machines of one kind can differ fivefold. So in a large load, seven eighths of the splits of edges have a second reader, and the
//! nodes settle among themselves which of the two reads each.

use std::collections::BTreeMap;
use std::ops::Range;

use phantom_ingest::Source;

use crate::ids::NodeId;

/// A node reads fewer rows than this too soon for another to help.
const FEWEST_ROWS_A_NODE: u64 = 1 << 22;

/// Every node hears of all splits that have two readers.
const MOST_SHARED: usize = 1 << 14;

/// How a load's work is divided. Each attempt keeps what it can of the last one's, so that the nodes' saved work fits.
pub struct Division {
    pub shards: usize,
    /// By split.
    readers: Vec<Option<NodeId>>,
    /// They are chosen once.
    second_readers: Option<BTreeMap<usize, NodeId>>,
}

/// One node's splits, ascending.
#[derive(Clone, Default)]
pub struct Hand {
    pub splits: Vec<usize>,
    /// Those of them that another node has too.
    pub shared: Vec<usize>,
}

impl Division {
    pub fn new(shards: usize, source: &Source) -> Self {
        Self { shards, readers: vec![None; source.split_count()], second_readers: None }
    }

    /// Deals the splits that none of `nodes` has to those in turn, and returns each node's. Nobody gets the `skipped` ones.
    pub fn deal(
        &mut self,
        source: &Source,
        nodes: &[NodeId],
        skipped: &[Range<usize>],
    ) -> BTreeMap<NodeId, Hand> {
        let mut hands = BTreeMap::from_iter(nodes.iter().map(|&node| (node, Hand::default())));
        let mut turns = nodes.iter().copied().cycle();
        let mut dealt = Vec::new();
        for (split, reader) in self.readers.iter_mut().enumerate() {
            let next = skipped.get(skipped.partition_point(|splits| splits.end <= split));
            if !next.is_some_and(|splits| splits.contains(&split)) {
                *reader = reader.filter(|node| hands.contains_key(node)).or_else(|| turns.next());
                dealt.push((split, reader.expect("a load has a node")));
            }
        }
        let second_readers = self.second_readers.get_or_insert_with(|| second_readers(source, nodes, &dealt));
        for (split, first) in dealt {
            let second =
                second_readers.get(&split).filter(|&&node| node != first && hands.contains_key(&node));
            for node in std::iter::once(&first).chain(second) {
                let hand = hands.get_mut(node).expect("it is one of the nodes");
                hand.splits.push(split);
                hand.shared.extend(second.map(|_| split));
            }
        }
        hands
    }
}

/// The splits were `dealt` to the nodes in turn. Each turn's go to nodes at another distance, so that all can help a slow one.
fn second_readers(source: &Source, nodes: &[NodeId], dealt: &[(usize, NodeId)]) -> BTreeMap<usize, NodeId> {
    if nodes.len() < 2 || source.rows() < FEWEST_ROWS_A_NODE * nodes.len() as u64 {
        return BTreeMap::new();
    }
    let count = dealt.iter().filter(|(split, _)| source.edge_splits().contains(split)).count();
    let turns = (count / 8 * 7).min(MOST_SHARED) / nodes.len();
    let others = nodes.len() - 1;
    let second = |(number, (place, &(split, _))): (usize, (usize, &(usize, NodeId)))| {
        let distance = 1 + number / nodes.len() * others / turns;
        (split, nodes[(place + distance) % nodes.len()])
    };
    dealt.iter().enumerate().rev().take(turns * nodes.len()).enumerate().map(second).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_split_has_one_reader_or_two_that_know_of_it_and_survivors_keep_theirs() {
        let spec = phantom_generate::Spec::new(phantom_generate::Model::Payments, 100_000_000);
        let source = Source::Generated(spec.plan().unwrap());
        let nodes = Vec::from_iter((0..5).map(NodeId));
        let mut division = Division::new(40, &source);
        let [before, after] = [&nodes[..], &nodes[1..]].map(|nodes| division.deal(&source, nodes, &[]));
        for hands in [&before, &after] {
            let mut listed = vec![[0, 0]; source.split_count()];
            for Hand { splits, shared } in hands.values() {
                splits.iter().for_each(|&split| listed[split][0] += 1);
                shared.iter().for_each(|&split| listed[split][1] += 1);
                assert!(
                    shared.len() > splits.len() / 3
                        && shared.iter().all(|it| source.edge_splits().contains(it))
                );
            }
            assert!(listed.iter().all(|counts| [[1, 0], [2, 2]].contains(counts)));
        }
        assert!(
            after.iter().all(|(node, hand)| before[node]
                .splits
                .iter()
                .all(|it| hand.splits.binary_search(it).is_ok()))
        );
    }
}
