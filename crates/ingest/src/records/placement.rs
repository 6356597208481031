//! A snapshot's placement, and why a load has kept none or made none.

use serde::{Deserialize, Serialize};

/// Shares are stored as so many parts of a whole.
pub const WHOLE: f64 = 1e9;

/// What a later load must know of a snapshot's placement, besides its ids.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Record {
    /// By shard, the index from which on no vertex has an edge. Only those that have one were placed.
    pub linked: Vec<u32>,
    /// How many loads in a row have kept the placement since it was searched for.
    pub age: u32,
    /// The share of the edges that lay within one shard then.
    pub inside: u32,
    /// Each shard's share of the weight then.
    pub weights: Vec<u32>,
    /// The shards that have gained much weight since, ascending. No old vertex moves to them.
    pub crowded: Vec<u32>,
}

impl Record {
    /// The same, with this share of the edges `inside` one shard.
    pub(crate) fn with_inside(self, inside: f64) -> Self {
        Self { inside: (WHOLE * inside) as u32, ..self }
    }
}

/// An earlier snapshot with as many shards as the load has, and ids of the same kind.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Earlier {
    /// Of its placement.
    pub record: Record,
    /// About the most that the stored ids of one of its shards take.
    pub id_bytes: u64,
}

/// Why a load has not kept an earlier placement.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NotKept {
    /// Its ids or its segments could not be fetched.
    #[error("some of it could not be read")]
    Unreadable,
    /// The load has too little memory.
    #[error("memory was too short to follow it")]
    NoRoom,
    /// Too many vertices are new.
    #[error("it lacks too many of these vertices")]
    Unlike,
    /// It cuts more edges than it did.
    #[error("its placement no longer keeps neighbours together")]
    Decayed,
    /// One node would have too much.
    #[error("its placement no longer shares the graph evenly")]
    Uneven,
    /// It has no placement, and one is worth searching for now.
    #[error("its vertices were not placed by community")]
    Unplaced,
}

impl NotKept {
    pub(crate) const PREFIX: &str = "no segment can be inherited from the earlier snapshot: ";

    /// The reason, if this is the bad input that has ended an attempt which was to inherit segments. The next should read all files.
    pub fn of_error(text: &str) -> Option<Self> {
        let reason = text.strip_prefix(Self::PREFIX)?;
        let all = [Self::Unreadable, Self::NoRoom, Self::Unlike, Self::Decayed, Self::Uneven, Self::Unplaced];
        all.into_iter().find(|it| it.to_string() == reason)
    }
}

/// Why vertices stay in their hash shards.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum NotPlaced {
    /// They are as well off there, or the batch that waits would not win the time back.
    #[error("there is too little to gain")]
    NoGain,
    /// The load has too little memory.
    #[error("memory was too short to place them; raise --memory or add nodes")]
    NoRoom,
    /// In a shard, or in all.
    #[error("there are over 2^25 in a shard or 2^36 in all; more nodes give more shards")]
    TooManyVertices,
    /// Their weights would not fit in a barrier.
    #[error("there are more than 16,384 shards")]
    TooManyShards,
    /// The search names them in 32 bits.
    #[error("over 2^32 of them would have to be searched, since few follow busier ones")]
    TooManySearched,
    /// Its levels did not become small.
    #[error("the search found no way to group them")]
    DoesNotShrink,
}

impl NotPlaced {
    /// What to tell the user, unless nothing is lost by it.
    pub fn warning(self) -> Option<String> {
        (self != Self::NoGain)
            .then(|| format!("vertices were placed by hash, which may slow jobs down, because {self}"))
    }
}
