//! The edges that have reached a node's shards, in a form that outlasts an attempt.
//!
//! Packing a shard is a task whose only input is these lists. While there is room it reads them and leaves them, so a later attempt
//! that has the same numbering runs it again, and sends edges only to the shards that have lost theirs.

use std::collections::BTreeMap;
use std::sync::Arc;

use phantom_bsp::{Gathered, Result, ShardMap, SpillBuffer};

use crate::budget::Portion;
use crate::loader::{Loader, Rounds};

#[derive(Clone, Copy, Default)]
pub(super) struct Size {
    pub(super) rows: usize,
    /// The memory that sorting them takes.
    pub(super) bytes: usize,
}

pub struct HeldLists {
    /// They are named by [`ShardMap::list`].
    pub(super) lists: Arc<SpillBuffer>,
    /// The shards that have all their edges. If those are rows, each has the size of its list for each other shard.
    pub(super) whole: BTreeMap<usize, Vec<Size>>,
    /// Those of the sorter that has brought them, if they are bare edges.
    pub(super) band_bits: Option<u32>,
}

impl HeldLists {
    /// Goes on from what an `earlier` attempt has left of the shards that this node still builds.
    pub fn resume(loader: &Loader, earlier: Option<Self>) -> Self {
        let mut own = earlier.filter(|it| it.lists.is_whole()).unwrap_or_else(|| Self {
            lists: loader.budget.spill_buffer(Portion::Edges).into(),
            whole: BTreeMap::new(),
            band_bits: None,
        });
        own.retain(|shard| loader.shards.rank_of(shard) == loader.rank);
        own
    }

    pub(super) fn retain(&mut self, wanted: impl Fn(usize) -> bool) {
        self.whole.retain(|&shard, _| wanted(shard));
        self.lists.retain(|name| self.whole.contains_key(&ShardMap::shard_of_list(name)));
        self.band_bits.take_if(|_| self.whole.is_empty());
    }

    /// By shard, whether it must be sent its edges.
    pub(super) async fn lacking(&self, loader: &Loader, rounds: &mut Rounds) -> Result<Vec<bool>> {
        let Gathered(whole) = rounds.reduce(Gathered(self.whole.keys().copied().collect())).await?;
        let mut lacking = vec![true; loader.shards.count()];
        whole.into_iter().for_each(|shard: usize| lacking[shard] = false);
        Ok(lacking)
    }

    pub fn buffer(&self) -> &SpillBuffer {
        &self.lists
    }
}
