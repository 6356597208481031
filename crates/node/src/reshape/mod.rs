//! Brings a column of the vertex table to its vertices' shards, when something first names it.
//!
//! A load leaves the table in the order of its input. A node that wants one shard's chunks of a column must [`gather`] them:
//! it asks the leader for the [`whereabouts`] of the shards that are the rows' sources, and [`pull`]s the rows from their
//! holders. The first such request has a holder [`scatter`] its source's part of the column by destination. Both keep what they have made
//! on a [`shelf`], so a column is decoded once, and crosses the network once for each node that reads a shard of it.
//!
//! No run owns this work, and the leader does not know of it. Whatever is lost of it is made again on demand.

mod gather;
mod pull;
mod repeats;
mod scatter;
mod shelf;
mod whereabouts;

use std::sync::{Arc, OnceLock, Weak};

use bytes::Bytes;
use phantom_protocol::memory::Shares;
use phantom_protocol::{Fault, RunId};
use phantom_transport::Server;
use tokio::sync::Semaphore;

use self::pull::Asking;
use self::shelf::Shelves;
pub use self::shelf::tidy;
use self::whereabouts::Whereabouts;
use crate::context::Context;

/// How much of a node's slack it takes for one more source to be scattered at once, or one more shard to be gathered.
const SLACK_A_SCATTER: u64 = 32 << 20;
const SLACK_A_GATHER: u64 = 6 << 20;

/// How many columns are pulled at once. One whose holder hangs thus keeps no other waiting.
const PULLED_AT_ONCE: usize = 8;

/// One shard's part of one column.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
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
    pull_turns: Arc<Semaphore>,
    asking: Asking,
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
            pull_turns: Semaphore::new(PULLED_AT_ONCE).into(),
            asking: Asking::new(shares),
        }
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
