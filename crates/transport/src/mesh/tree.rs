//! The trees along which a barrier travels.
//!
//! Every subtree is a range of consecutive ranks, and its root is the first of them. A root divides the rest of its
//! range evenly among its children.
//!
//! Each machine has a tree of its own, and the trees' roots report to each other, all at once. So a barrier crosses
//! the network once, where a single tree would cross it on the way up and again on the way down. That takes a frame
//! for each pair of roots. Among many machines those cost more than a second crossing, so there the other roots become
//! children of rank 0. `journal/thin-supersteps.md` has the measurements behind the constants.

use std::ops::Range;

/// The most children of a member within one tree.
const FAN_OUT: usize = 8;
/// The most roots that report to each other.
const MOST_ROOTS: usize = 16;
/// Beyond so many machines, several share a tree.
const MOST_TREES: usize = 128;

/// One member's place in its tree.
pub(super) struct Tree {
    pub parent: Option<usize>,
    /// The subtree of each child.
    pub children: Vec<Range<usize>>,
    /// For a root, all the other trees.
    pub others: Vec<Range<usize>>,
}

impl Tree {
    /// Finds the place of `rank`, given how many members each machine has in order of rank.
    pub fn new(machines: &[usize], rank: usize) -> Self {
        let mut others = trees(machines);
        let own = others.iter().position(|tree| tree.contains(&rank)).expect("the rank is a member's");
        let mut subtree = others.remove(own);
        let mut parent = None;
        while subtree.start != rank {
            parent = Some(subtree.start);
            subtree =
                children(subtree).find(|child| child.contains(&rank)).expect("the subtree has the rank");
        }
        let mut tree = Self { parent, children: children(subtree).collect(), others: Vec::new() };
        match parent {
            Some(_) => {}
            None if machines.len() <= MOST_ROOTS => tree.others = others,
            None if rank == 0 => tree.children.extend(others),
            None => tree.parent = Some(0),
        }
        tree
    }

    /// The ranks of the parent or the other roots, and of the children.
    pub fn neighbours(&self) -> impl Iterator<Item = usize> {
        self.parent.into_iter().chain(self.others.iter().chain(&self.children).map(|subtree| subtree.start))
    }
}

fn trees(machines: &[usize]) -> Vec<Range<usize>> {
    let count = machines.len().min(MOST_TREES);
    let first_rank = |tree: usize| machines[..tree * machines.len() / count].iter().sum();
    (0..count).map(|tree| first_rank(tree)..first_rank(tree + 1)).collect()
}

fn children(subtree: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let span = (subtree.len() - 1).div_ceil(FAN_OUT).max(1);
    (subtree.start + 1..subtree.end).step_by(span).map(move |start| start..subtree.end.min(start + span))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_nodes_are_within_four_steps_of_rank_0() {
        for (machines, steps) in [(&[1000][..], 4), (&[1; 1000], 3), (&[4; 250], 3), (&[8; 125], 3)] {
            let parent_of = |&rank: &usize| Tree::new(machines, rank).parent;
            for rank in 1..1000 {
                let parent = parent_of(&rank).unwrap();
                assert!(Tree::new(machines, parent).children.iter().any(|child| child.start == rank));
                assert!(std::iter::successors(Some(parent), parent_of).count() <= steps);
            }
        }
    }
}
