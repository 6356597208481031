//! The merged rows of the shards that have several [segments](crate::segments), while they are in use.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use phantom_format::columns::Column;
use phantom_format::graph::{MergedRows, Piece};
use phantom_protocol::RunId;
use tokio::sync::OnceCell;
use tokio::time::{Instant, sleep};

/// Work may go so long between two chunks of a shard. Until then its merged rows are held even if memory is short.
const IN_USE: Duration = Duration::from_secs(10);

/// The merged rows that are in use. They cannot be left to the cache alone, or a reader might merge them again for each chunk.
#[derive(Default)]
pub struct OpenShards(Mutex<BTreeMap<(RunId, u32), LastUse>>);

type LastUse = (Arc<OpenShard>, Instant);

/// A column of a stored chunk, which the first of its readers decodes.
pub type Decoded = OnceCell<Arc<Column>>;

#[derive(Default)]
pub struct OpenShard {
    pub(crate) rows: OnceCell<Arc<MergedRows>>,
    /// By segment and piece. Neighbouring chunks are read together, and have most of their sources in common.
    pub(crate) decoding: Mutex<BTreeMap<(usize, Piece), Weak<Decoded>>>,
}

impl OpenShards {
    pub(crate) fn open(&self, snapshot: RunId, shard: u32) -> Arc<OpenShard> {
        let mut shards = self.0.lock();
        let (open, used_at) =
            shards.entry((snapshot, shard)).or_insert_with(|| (Arc::default(), Instant::now()));
        *used_at = Instant::now();
        open.clone()
    }

    /// Leaves those that have not been used lately to the cache, for as long as it is polled.
    pub async fn tidy(&self) {
        loop {
            sleep(IN_USE / 2).await;
            self.0.lock().retain(|_, (open, used_at)| {
                if Arc::strong_count(open) > 1 {
                    *used_at = Instant::now();
                }
                used_at.elapsed() < IN_USE
            });
        }
    }
}
