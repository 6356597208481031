//! A load's origins, and those of them that it takes from an earlier snapshot.

use phantom_tables::{Contents, Extents, Origin, SeenAmounts};
use serde::{Deserialize, Serialize};

/// A load's origins. It is the same on all nodes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Origins {
    /// The first split of each. With none, no track is kept.
    pub first_splits: Vec<usize>,
    /// The number of the table of each.
    pub tables: Vec<usize>,
    /// Those whose splits no node reads, because an earlier snapshot has their rows.
    pub inheritance: Option<Inheritance>,
}

impl Origins {
    /// What the nodes must know of a load's `origins`.
    pub fn new(origins: &[Origin], inheritance: Option<Inheritance>) -> Self {
        let (first_splits, tables) = origins.iter().map(|origin| (origin.splits.start, origin.table)).unzip();
        Self { first_splits, tables, inheritance }
    }

    /// Those that no node reads, each with its tally.
    pub fn inherited(&self) -> impl Iterator<Item = &(u32, Tally)> {
        self.inheritance.iter().flat_map(Inheritance::origins)
    }

    pub(crate) fn are_tracked(&self) -> bool {
        !self.first_splits.is_empty()
    }

    /// How many bits an origin's number takes.
    pub(crate) fn bits(&self) -> u32 {
        self.first_splits.len().next_power_of_two().ilog2()
    }

    pub(crate) fn of_split(&self, split: usize) -> u32 {
        self.first_splits.partition_point(|&first| first <= split) as u32 - 1
    }
}

/// What was found in one origin when it was read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Tally {
    /// How many rows the filter kept, with repeats and self-loops.
    pub rows: u64,
    /// How many of those were self-loops.
    pub self_loops: u64,
    /// Those of all its rows.
    pub extents: Extents,
    /// What the rows that were kept show of their amounts.
    #[serde(default)]
    pub amounts: SeenAmounts,
    /// Those of its files, if they were hashed.
    #[serde(default)]
    pub contents: Option<Contents>,
}

/// What a load takes from an earlier snapshot, which has as many shards.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Inheritance {
    /// Oldest first. There is at least one.
    pub segments: Vec<InheritedSegment>,
    /// How many segments that snapshot has inherited itself.
    pub edited_segments: usize,
    /// By shard, how many vertices it has.
    pub vertices: Vec<u32>,
    /// See [`Earlier::id_bytes`].
    pub id_bytes: u64,
    /// See [`Summary::was_hurried`](crate::Summary::was_hurried).
    pub was_hurried: bool,
}

impl Inheritance {
    /// The origins of the load that no node reads, each with its tally.
    pub fn origins(&self) -> impl Iterator<Item = &(u32, Tally)> {
        self.segments.iter().flat_map(|segment| segment.origins.iter().flatten())
    }
}

/// One that a load lists.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct InheritedSegment {
    /// Its place among the segments of the earlier snapshot, whose own is the last.
    pub place: usize,
    /// By the number that it stores for an origin, that origin's number in the load and its tally, if its rows are alive.
    pub origins: Vec<Option<(u32, Tally)>>,
    /// See [`OfferedSegment::origin_pieces`].
    pub origin_pieces: Vec<u32>,
}
