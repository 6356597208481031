//! The vertices whose hash shards are on a node: key tables while they arrive, and then lists in order of rank.

use std::cmp::Reverse;

use parking_lot::Mutex;
use phantom_bsp::{Gathered, Result};

use crate::budget::Portion;
use crate::key_table::{KeyEntry, KeyTable};
use crate::loader::{Loader, Rounds};
use crate::source::Table;

/// One key table for each local shard, charged to the load's budget as it grows. A key's count is its degree.
pub struct VertexTables<'a> {
    loader: &'a Loader,
    tables: Vec<Mutex<KeyTable>>,
}

/// One hash shard's vertices. Their *ranks* go by falling degree and then by key, and so do not depend on the order
/// in which they arrived. If vertices stay in their hash shards, ranks are indices.
pub struct HashShard {
    /// By rank.
    pub keys: Vec<i64>,
    /// By rank, with repeated edges.
    pub degrees: Vec<u32>,
    /// By ordinal.
    pub ranks: Vec<u32>,
}

/// This node's hash shards, and the sizes of all.
pub struct Vertices {
    /// By local shard.
    pub local: Vec<HashShard>,
    /// By shard, how many vertices it has.
    pub sizes: Vec<usize>,
    /// By shard, how many of those have an edge. They have the first ranks.
    pub linked: Vec<usize>,
}

impl<'a> VertexTables<'a> {
    pub fn new(loader: &'a Loader) -> Self {
        // The vertex table's size is only an estimate, so it must not be what makes a load run out of memory.
        let affordable =
            KeyTable::keys_within(loader.budget.of(Portion::Vertices)) / loader.local_shards().max(1);
        let expected = loader.source.rows_of(Table::Vertices) as usize / loader.shards.count();
        let capacity = (expected + 4 * expected.isqrt()).min(loader.max_shard_vertices);
        let capacity = if capacity <= affordable { capacity } else { 0 };
        let tables = KeyTable::several(loader.local_shards(), capacity, &loader.workers);
        loader.budget.charge_vertex_bytes(tables.iter().map(KeyTable::memory).sum());
        Self { loader, tables: tables.into_iter().map(Mutex::new).collect() }
    }

    /// [`KeyTable::add`] on one shard's table. Fails if the shard or the node now has too many vertices.
    #[inline]
    pub fn add(&self, local: usize, keys: &[i64], visit: impl FnMut(usize, &mut KeyEntry)) -> Result<()> {
        let mut table = self.tables[local].lock();
        let before = table.memory();
        table.add(keys, visit);
        self.loader.budget.resize_vertex_table(before, table.memory())?;
        self.loader.check_shard_size(table.len())
    }

    /// How many vertices each local shard has so far.
    pub fn sizes(&self) -> Vec<usize> {
        self.tables.iter().map(|table| table.lock().len()).collect()
    }

    /// Ranks the vertices, once all have arrived.
    pub async fn rank(self, rounds: &mut Rounds) -> Result<Vertices> {
        let Self { loader, tables } = self;
        let local = loader.workers.map(tables, |table| {
            let table = table.into_inner();
            loader.budget.free_vertex_bytes(table.memory());
            HashShard::new(table)
        });
        let own_sizes = loader.shards.local().iter().zip(&local).map(|(&shard, vertices)| {
            (shard, vertices.keys.len(), vertices.degrees.partition_point(|&degree| degree > 0))
        });
        let Gathered(mut sizes) = rounds.reduce(Gathered(own_sizes.collect())).await?;
        sizes.sort_unstable();
        let (sizes, linked) = sizes.into_iter().map(|(_, size, linked)| (size, linked)).unzip();
        Ok(Vertices { local, sizes, linked })
    }
}

impl HashShard {
    fn new(table: KeyTable) -> Self {
        let mut sorted = Vec::with_capacity(table.len());
        sorted.extend(table.entries());
        drop(table);
        sorted.sort_unstable_by_key(|vertex| (Reverse(vertex.count), vertex.key));
        let mut ranks = vec![0; sorted.len()];
        for (vertex, rank) in sorted.iter().zip(0..) {
            ranks[vertex.ordinal() as usize] = rank;
        }
        let keys = sorted.iter().map(|vertex| vertex.key).collect();
        Self { keys, degrees: sorted.iter().map(|vertex| vertex.count).collect(), ranks }
    }

    /// A value for each vertex by ordinal, which is how ghosts name them, from its value by rank.
    pub fn by_ordinal(&self, value: impl Fn(usize) -> u32) -> Vec<u32> {
        self.ranks.iter().map(|&rank| value(rank as usize)).collect()
    }
}
