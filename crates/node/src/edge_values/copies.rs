//! Copies of the rows that peers hold of the blocks with this node's shards.
//!
//! A job whose filter keeps most rows is sent about four bytes for each of those. So once a node has been sent as much as the rows
//! themselves take, it fetches them if it has room. From then on a holder only says which of them to fold.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_bsp::{Gathered, Rounds};
use phantom_format::graph::ShardId;
use phantom_layout::BlockRows;
use phantom_protocol::Fault;
use phantom_runtime::memory::{Precedence, has_to_spare};

use crate::cache::Key;
use crate::row_reader::RowReader;
use crate::shuffle::fault_of;
use crate::timelines::blocks;

/// Fetching copies costs about as much as being sent the values of so many queries.
const QUERIES_FOR_A_COPY: usize = 2;

/// By shard, its copies in order of their holders and places.
type ByShard = BTreeMap<u32, Vec<BlockRows>>;

/// What a pass knows of its members' copies.
#[derive(Default)]
pub struct Copies {
    own: Option<Arc<ByShard>>,
    /// By rank. It is empty if nobody was asked.
    have_copies: Vec<bool>,
    /// The bytes of values that this node has been sent since it last tried to fetch copies.
    pub received: Arc<AtomicU64>,
}

impl Copies {
    /// The pass wants values for most edges from so many `queries`. Every member must call it, from a driver.
    pub async fn agree(
        reader: &RowReader<'_>,
        rounds: &mut Rounds<()>,
        queries: usize,
    ) -> Result<Self, Fault> {
        let RowReader { node, graph, .. } = *reader;
        let snapshot = &graph.snapshot;
        let key = Key::Copies(reader.layout_digest());
        let received = node.cache.counter(snapshot.id, Key::ValuesReceived(reader.layout_digest()));
        let mut own = node.cache.get::<ByShard>(snapshot.id, key.clone());
        // Peers hold the rows at about a quarter of a node's ends, and a value mostly takes four bytes.
        let bytes = graph.census.row_ends * snapshot.edge_fields.len() as u64;
        let has_room = 2 * bytes <= node.cache.spare_bytes() / 2 && has_to_spare(4 * bytes as usize);
        let is_due = received.load(Relaxed) >= bytes || queries > QUERIES_FOR_A_COPY;
        let fetches = own.is_none() && has_room && bytes > 0 && is_due;
        let Gathered(states) =
            rounds.reduce(Gathered(vec![[own.is_some(), fetches]])).await.map_err(fault_of)?;
        let mut have_copies = Vec::from_iter(states.iter().map(|&[has, _]| has));
        if states.iter().any(|&[_, fetches]| fetches) {
            let directory = reader.gather_routes(rounds).await?;
            if fetches {
                received.store(0, Relaxed);
                let shards = Vec::from_iter(reader.routes.iter().map(|route| route.shard));
                let (context, snapshot, bytes) = (node.clone(), snapshot.clone(), reader.fetched.clone());
                let fetch = async move {
                    let is_on_peer = |holder| shards.binary_search(&holder).is_err();
                    blocks::fetch(&context, &snapshot, &directory, &shards, is_on_peer, &bytes).await
                };
                // Without them the values are sent as before.
                let fetched = node.workers.drive_in_spare_memory(Precedence::ForClient, fetch).await;
                own = fetched.ok().and_then(Result::ok).map(Arc::new);
            }
            if let Some(own) = own.as_ref().filter(|_| fetches) {
                node.cache.share(
                    snapshot.id,
                    key,
                    own.clone(),
                    own.values().flatten().map(BlockRows::size).sum(),
                );
            }
            have_copies = rounds.reduce(Gathered(vec![own.is_some()])).await.map_err(fault_of)?.0;
        }
        Ok(Self { own, have_copies, received })
    }

    pub fn are_on(&self, rank: usize) -> bool {
        self.have_copies.get(rank) == Some(&true)
    }

    /// The copy of the span at some place, in the block between one of this node's shards and a holder.
    pub fn find(&self, own: u32, holder: u32, place: [usize; 2]) -> Option<&BlockRows> {
        let copies = self.own.as_ref()?.get(&own)?;
        copies.get(copies.binary_search_by_key(&(ShardId(holder), place), |it| (it.other, it.place)).ok()?)
    }
}
