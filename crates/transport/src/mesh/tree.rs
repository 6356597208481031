//! The tree along which a barrier travels.
//!
//! Every subtree is a range of consecutive ranks, and its root is the first of them. Rank 0 is the root of all. A
//! root divides the rest of its range evenly among its children. Nodes of one machine have adjacent ranks, so the
//! lowest edges of the tree tend to stay within a machine.

use std::ops::Range;

/// The most children of one member.
const FAN_OUT: usize = 8;

/// One member's place in the tree.
pub(super) struct Tree {
    pub parent: Option<usize>,
    /// The subtree of each child.
    pub children: Vec<Range<usize>>,
}

impl Tree {
    /// Finds the place of `rank` among `size` members, by descending from the root.
    pub fn new(size: usize, rank: usize) -> Self {
        let mut parent = None;
        let mut subtree = 0..size;
        while subtree.start != rank {
            parent = Some(subtree.start);
            subtree = children(subtree).find(|child| child.contains(&rank)).expect("rank is below size");
        }
        Self { parent, children: children(subtree).collect() }
    }

    /// The ranks of the parent and the children.
    pub fn neighbours(&self) -> impl Iterator<Item = usize> {
        self.parent.into_iter().chain(self.children.iter().map(|child| child.start))
    }
}

fn children(subtree: Range<usize>) -> impl Iterator<Item = Range<usize>> {
    let span = (subtree.len() - 1).div_ceil(FAN_OUT).max(1);
    (subtree.start + 1..subtree.end).step_by(span).map(move |start| start..subtree.end.min(start + span))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_thousand_nodes_are_within_four_steps_of_the_root() {
        for rank in 1..1000 {
            let parent = Tree::new(1000, rank).parent.unwrap();
            assert!(Tree::new(1000, parent).children.iter().any(|child| child.start == rank));
            assert!(std::iter::successors(Some(rank), |&rank| Tree::new(1000, rank).parent).count() <= 5);
        }
    }
}
