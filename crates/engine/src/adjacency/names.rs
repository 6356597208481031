//! One range of numbers for the vertices of all nodes.

use bytemuck::{Pod, Zeroable};
use phantom_layout::{Address, Numbering};

/// Names a vertex, or a block of one level, on every node. It differs from one layout to another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(transparent)]
pub struct Name(pub(crate) u32);

impl Name {
    /// The name of nothing.
    pub const NONE: Self = Self(u32::MAX);
}

/// Which node has which names. A node's own are in the order of its *indices*.
#[derive(Clone)]
pub(crate) struct Names {
    /// The first name of each rank, and then the end.
    starts: Vec<u32>,
    rank: usize,
    first: u32,
    len: u32,
}

impl Names {
    /// Names so many on each rank, unless they are too many.
    pub fn new(lengths: impl IntoIterator<Item = u64>, rank: usize) -> Option<Self> {
        let mut starts = vec![0];
        let mut end = 0;
        for len in lengths {
            end += len;
            starts.push(u32::try_from(end).ok()?);
        }
        Some(Self { first: starts[rank], len: starts[rank + 1] - starts[rank], starts, rank })
    }

    /// The same names, once this node has all of them.
    pub fn whole(&self) -> Self {
        let len = self.total() as u32;
        Self { starts: vec![0, len], rank: 0, first: 0, len }
    }

    /// The same names, once the first node has all of them.
    pub fn on_first_rank(&self) -> Self {
        let lengths = (0..self.nodes()).map(|rank| if rank == 0 { self.total() as u64 } else { 0 });
        Self::new(lengths, self.rank).expect("they are no more than before")
    }

    pub fn is_whole(&self) -> bool {
        self.nodes() == 1
    }

    pub fn nodes(&self) -> usize {
        self.starts.len() - 1
    }

    pub fn rank(&self) -> usize {
        self.rank
    }

    /// How many this node has.
    #[inline]
    pub fn len(&self) -> usize {
        self.len as usize
    }

    /// How many all nodes have.
    pub fn total(&self) -> usize {
        self.starts[self.nodes()] as usize
    }

    #[inline]
    pub fn name(&self, index: usize) -> Name {
        Name(self.first + index as u32)
    }

    #[inline]
    pub fn name_on(&self, rank: usize, index: usize) -> Name {
        Name(self.starts[rank] + index as u32)
    }

    /// That of a vertex, if the indices are those of masters.
    #[inline]
    pub fn name_at(&self, numbering: &Numbering, address: Address) -> Name {
        let (rank, master) = numbering.locate(address);
        self.name_on(rank, master)
    }

    /// A name's index if it is this node's, and otherwise some number beyond those.
    #[inline]
    pub fn index(&self, name: Name) -> usize {
        name.0.wrapping_sub(self.first) as usize
    }

    #[inline]
    pub fn is_here(&self, name: Name) -> bool {
        self.index(name) < self.len()
    }

    /// A name's rank, and its index there.
    #[inline]
    pub fn locate(&self, name: Name) -> (usize, u32) {
        let rank = self.starts[1..].partition_point(|&end| end <= name.0);
        (rank, name.0 - self.starts[rank])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_beyond_31_bits_lead_back_to_their_nodes_and_those_beyond_32_are_refused() {
        const EACH: usize = 10_000_000;
        let names = |rank| Names::new([EACH as u64; 300], rank).unwrap();
        assert_eq!(names(0).total(), 3_000_000_000);
        // The names of the first of these have 2^31 among them.
        for (rank, index) in [(214, 0), (214, EACH - 1), (299, EACH - 1)] {
            let name = names(rank).name(index);
            assert_eq!(names(0).name_on(rank, index), name);
            assert_eq!(names(0).locate(name), (rank, index as u32));
            assert_eq!(Vec::from_iter((0..300).filter(|&other| names(other).is_here(name))), [rank]);
        }
        assert!(Names::new([EACH as u64; 430], 0).is_none());
    }
}
