//! What a load reports of the snapshot that it made.

use phantom_format::columns::Field;
use phantom_tables::SeenAmounts;
use serde::{Deserialize, Serialize};

use crate::records::origins::Tally;
use crate::records::placement::{NotKept, NotPlaced, Record};

/// What a load made. It is the same on all nodes.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    /// How many vertices there are.
    pub vertices: u64,
    /// How many distinct edges there are.
    pub edges: u64,
    /// How many edges of the input repeated another.
    pub repeated_edges: u64,
    /// How many edges of the input were self-loops.
    pub self_loops: u64,
    /// Whether vertices were placed by their communities, and not by the hash of their keys.
    pub by_community: bool,
    /// What a later load needs to keep the placement, if vertices were placed.
    pub placement: Option<Record>,
    /// Why that of an earlier snapshot was not kept, if there was one to keep.
    pub not_kept: Option<NotKept>,
    /// Why its vertices were placed by hash, if this load decided that.
    pub not_placed: Option<NotPlaced>,
    /// Whether its vertices were not placed, in this load or in one whose segments it has, while little work waited.
    pub was_hurried: bool,
    /// One for each origin.
    pub tallies: Vec<Tally>,
    /// Those of the input, if its files were hashed.
    pub contents: Option<Box<phantom_tables::Contents>>,
    /// One for each shard, in order.
    pub shards: Vec<ShardSummary>,
}

impl Summary {
    /// The edge columns that were read as these `fields`, with the types that all their rows decide.
    pub fn settle(&self, fields: &[Field]) -> Vec<Field> {
        let mut amounts = SeenAmounts::default();
        self.tallies.iter().for_each(|tally| amounts.merge(&tally.amounts));
        amounts.settle(fields)
    }
}

/// The size of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSummary {
    /// How many vertices it has.
    pub vertices: u32,
    /// How many linked pairs of vertices have an end in it.
    pub links: u64,
    /// How many ends of stored rows it has. It is 0 without edge columns.
    pub row_ends: u64,
    /// How many pieces it has, besides those of its edge columns.
    pub pieces: u64,
    /// The size of those pieces.
    pub bytes: u64,
    /// The size of its string ids, if it has those.
    pub id_bytes: u64,
    /// The size of its keys.
    pub key_bytes: u64,
    /// How many chunks each of its properties is read in.
    pub chunks: u32,
    /// How many pieces its edge columns have.
    pub row_pieces: u64,
    /// The size of those.
    pub row_bytes: u64,
    /// How many pieces its origins have.
    pub origin_pieces: u64,
    /// The size of those.
    pub origin_bytes: u64,
    /// The size of the topology of the load's own segment, if it inherits others. Otherwise that is among the `bytes`.
    pub block_bytes: u64,
    /// The size of the topology of all those segments together, which is not stored.
    pub merged_bytes: u64,
}
