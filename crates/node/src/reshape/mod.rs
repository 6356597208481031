//! Brings a column of the vertex table to its vertices' shards, when something first names it.
//!
//! A load leaves the table in the order of its input. A node that wants one shard's chunks of a column must [`gather`] them:
//! it asks the leader for the [`whereabouts`] of the shards that are the rows' sources, and their holders for the rows. The
//! first such request has a holder [`scatter`] its source's part of the column by destination. Both keep what they have made
//! on a [`shelf`], so a column is decoded once, and crosses the network once for each node that reads a shard of it.
//!
//! No run owns this work, and the leader does not know of it. Whatever is lost of it is made again on demand.

mod gather;
mod repeats;
mod scatter;
mod shelf;
mod whereabouts;

use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use phantom_protocol::memory::Shares;
use phantom_protocol::{Fault, RunId};
use phantom_storage::Pace;
use phantom_transport::Server;
use tokio::sync::{Semaphore, SemaphorePermit};

use self::shelf::Shelves;
pub use self::shelf::tidy;
use self::whereabouts::Whereabouts;
use crate::context::Context;

/// How much of a node's slack it takes for one more source to be scattered at once, or one more shard to be gathered.
const SLACK_A_SCATTER: u64 = 32 << 20;
const SLACK_A_GATHER: u64 = 6 << 20;

/// About so many gathers still run side by side, however large they are.
const FEWEST_GATHERS: usize = 4;

/// One shard's part of one column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub struct ShardColumn {
    pub snapshot: RunId,
    pub shard: u32,
    pub column: usize,
}

/// A node's part in reshaping columns.
pub struct Reshaping {
    pub shelves: Shelves,
    pub whereabouts: Whereabouts,
    /// The work outlasts whoever has asked for it.
    node: OnceLock<Weak<Context>>,
    scatter_turns: Arc<Semaphore>,
    gather_turns: Arc<Semaphore>,
    /// The room for rows that are on their way has a part for each gather that may be under way.
    parts_of_room: Semaphore,
    part_bytes: usize,
    /// The most parts that one gather takes.
    most_parts: usize,
    /// How quickly other nodes' rows have lately come.
    pace: Pace,
}

/// Adds the handler through which other nodes ask this one for rows.
pub fn serve(node: &Arc<Context>, server: Server) -> Server {
    node.reshaping.node.get_or_init(|| Arc::downgrade(node));
    scatter::serve(node, server)
}

impl Reshaping {
    pub fn new(shares: Shares, threads: usize) -> Self {
        let gathers = ((shares.slack / SLACK_A_GATHER) as usize).clamp(1, 4 * threads);
        let scatters = ((shares.slack / SLACK_A_SCATTER) as usize).clamp(1, threads);
        Self {
            shelves: Shelves::default(),
            whereabouts: Whereabouts::default(),
            node: OnceLock::new(),
            scatter_turns: Semaphore::new(scatters).into(),
            gather_turns: Semaphore::new(gathers).into(),
            parts_of_room: Semaphore::new(gathers),
            part_bytes: shares.slack as usize / 4 / gathers,
            most_parts: gathers.div_ceil(FEWEST_GATHERS),
            pace: Pace::default(),
        }
    }

    /// Waits for room for about so many bytes of rows, and says for how many it is. Large gathers thus run fewer at a time.
    async fn window(&self, bytes: usize) -> (usize, SemaphorePermit<'_>) {
        let parts = bytes.div_ceil(self.part_bytes).clamp(1, self.most_parts);
        let room = self.parts_of_room.acquire_many(parts as u32).await.expect("the room is never closed");
        (parts * self.part_bytes, room)
    }

    /// Returns once this node has the chunks. A [`Fault::Input`] says that the column is damaged, which nothing will mend.
    pub async fn prepare(&self, wanted: ShardColumn) -> Result<(), Fault> {
        gather::chunks(&self.node(), wanted).await.map(drop)
    }

    /// One of those chunks, as an encoded column.
    pub async fn chunk(&self, wanted: ShardColumn, chunk: usize) -> Result<Bytes, Fault> {
        let node = &self.node();
        let chunks = gather::chunks(node, wanted).await?;
        let kept = chunks.get(chunk).ok_or_else(|| Fault::Unreadable("there is no such chunk".into()))?;
        Ok(shelf::read(node, wanted.snapshot, vec![kept.clone()]).await?.remove(0))
    }

    fn node(&self) -> Arc<Context> {
        self.node.get().and_then(Weak::upgrade).expect("a node serves before it reads")
    }
}

fn mismatch() -> Fault {
    Fault::Unreadable("the vertex table does not match its shards".into())
}
