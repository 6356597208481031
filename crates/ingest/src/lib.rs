//! Builds a snapshot's shards on all nodes at once, from tables or a generator.
//!
//! Every node calls [`load`], reads its share of the input, and goes through the same rounds:
//!
//! 1. `ranks`: string ids, if there are any, are sorted to give each its key.
//! 2. `edges`: each edge goes to the *home* of one of its ends, the shard that the end's key hashes to.
//! 3. `questions`: nodes tell the other ends' homes how often they saw them.
//! 4. `communities`: if the graph has any, each vertex is given a seat beside those that it is linked to.
//!    It then `moves` to that seat's shard, and its edges follow. Otherwise all stay at home.
//! 5. `properties`: each row of the vertex table goes to its shard, and from there straight to disk.
//! 6. `numbering`: every shard gives its vertices their indices.
//! 7. `blocks`: the *keeper* of each block, one of its two shards, sorts and packs it and sends it to the other.
//!
//! A row therefore crosses the network once. An edge crosses as two keys, as two indices if vertices move,
//! and packed. Whatever grows with the edges waits in a `Stash`, which overflows to disk; only a node's own
//! vertices must fit in its memory, and communities are looked for only if there is room to spare.
//!
//! This crate does not know where shards are stored or how they are copied: it hands them to a [`Sink`].

mod blocks;
mod communities;
mod dealer;
mod draft;
mod edges;
mod error;
mod groups;
mod interner;
mod kept;
mod loader;
mod moves;
mod numbering;
mod post;
mod properties;
mod questions;
mod ranks;
mod rounds;
mod source;
mod stash;
mod vertices;
mod wire;

use bytes::Bytes;
use phantom_format::graph::{Piece, ShardId};
use phantom_runtime::Workers;
use phantom_storage::Scratch;
use phantom_transport::Exchange;
use serde::{Deserialize, Serialize};

use crate::draft::Draft;
use crate::edges::Delivered;
pub use crate::error::Error;
use crate::error::Result;
use crate::loader::Loader;
use crate::rounds::{Rounds, Tally};
pub use crate::source::Source;
use crate::vertices::Vertices;

/// One node's part in a load. `owners` is the same on all nodes, and so is `source`, or else each has its share.
pub struct Load {
    /// The whole input.
    pub source: Source,
    /// For each shard, the rank that builds it. A rank that has none still reads its share of the input.
    pub owners: Vec<u32>,
    /// An exchange that is used for nothing else.
    pub exchange: Exchange,
    /// The node's threads.
    pub workers: Workers,
    /// The bytes that the load may use, besides the exchange's buffers and the sink's.
    pub memory: Option<u64>,
    /// Where edges wait when they do not fit in `memory`.
    pub scratch: Scratch,
}

/// Where a node's shards go.
pub trait Sink: Send + Sync + 'static {
    /// Takes one piece of a shard that this node builds. The load pauses while this waits.
    fn store(
        &self,
        shard: ShardId,
        piece: Piece,
        bytes: Bytes,
    ) -> impl Future<Output = Result<(), String>> + Send;

    /// Hears how far this node has come, from 0 to 1.
    fn progress(&self, fraction: f64);
}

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
    /// Whether vertices were moved to their communities.
    pub by_community: bool,
    /// One for each shard, in order.
    pub shards: Vec<ShardSummary>,
}

/// The size of one shard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardSummary {
    /// How many vertices it has.
    pub vertices: u32,
    /// How many linked pairs of vertices have an end in it.
    pub links: u64,
    /// How many pieces it has.
    pub pieces: u64,
    /// The size of all its pieces.
    pub bytes: u64,
}

/// Does this node's part of a load. Once it has returned `Ok` on any node, every node's sink has been given
/// all its pieces. Unless the exchange breaks, a failure on one node ends the load on all, with one error.
pub async fn load(load: Load, sink: impl Sink) -> Result<Summary> {
    let workers = load.workers.clone();
    let driver = async move {
        let exchange = load.exchange.clone();
        let loader = Loader::new(load);
        let mut rounds = Rounds::new(exchange, loader.workers.clone(), sink);
        let outcome = match build(&loader, &mut rounds).await {
            Ok(summary) => Ok(summary),
            Err(error) => Err(rounds.abort(error).await),
        };
        // The exchange's buffers go with it.
        drop(rounds);
        loader.workers.release_memory();
        outcome
    };
    workers.drive(driver).await
}

async fn build(loader: &Loader, rounds: &mut Rounds<impl Sink>) -> Result<Summary> {
    let mut ranks =
        if loader.source.has_text_ids() { Some(ranks::rank(loader, rounds).await?) } else { None };

    let homes = Vertices::new(loader);
    let Delivered { kept, input_edges, self_loops } =
        edges::deliver(loader, rounds, &homes, ranks.as_ref()).await?;
    let (kept, questions) = questions::ask(loader, rounds, &homes, kept).await?;

    let seats = communities::seat(loader, rounds, &homes, &kept, &questions, input_edges).await?;
    let by_community = seats.is_some();
    let edges = match seats {
        None => {
            properties::deliver(loader, rounds, &homes, None, ranks.as_ref()).await?;
            let indices = numbering::number(loader, rounds, homes, ranks.as_ref()).await?;
            let indices = questions.answer_finally(loader, rounds, indices).await?;
            blocks::pack(loader, rounds, kept, Some(indices)).await?
        }
        Some(seats) => {
            let (vertices, directory) = moves::vertices(loader, rounds, homes, seats).await?;
            if let Some(ranks) = &mut ranks {
                ranks.follow(loader, rounds, &directory).await?;
            }
            properties::deliver(loader, rounds, &vertices, Some(&directory), ranks.as_ref()).await?;
            numbering::number(loader, rounds, vertices, ranks.as_ref()).await?;
            let kept = moves::edges(loader, rounds, kept, questions, directory).await?;
            blocks::pack(loader, rounds, kept, None).await?
        }
    };

    let summarise = |draft: &Draft| {
        let (pieces, bytes) = rounds.stored(draft.shard);
        (draft.shard, ShardSummary { vertices: draft.vertices, links: draft.links, pieces, bytes })
    };
    let shards = loader.drafts().iter().map(|draft| summarise(&draft.lock())).collect();
    let mut total =
        rounds.barrier(Tally { shards, input_edges, self_loops, edges, ..Tally::default() }).await?;
    total.shards.sort_unstable_by_key(|&(shard, _)| shard);
    let shards: Vec<_> = total.shards.into_iter().map(|(_, summary)| summary).collect();
    Ok(Summary {
        vertices: shards.iter().map(|shard| u64::from(shard.vertices)).sum(),
        edges: total.edges,
        repeated_edges: total.input_edges - total.self_loops - total.edges,
        self_loops: total.self_loops,
        by_community,
        shards,
    })
}
