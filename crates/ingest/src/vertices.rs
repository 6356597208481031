//! The vertices whose hash shards are on a node: key tables while they arrive, and then lists in order of rank.

use parking_lot::Mutex;
use phantom_bsp::{Error, Gathered, Result};
use phantom_tables::Ids;

use crate::budget::Portion;
use crate::ids::{IdList, IdTable, KeyEntry, KeyOrder, KeyTable, PrefixIndex, Shortener};
use crate::loader::{Loader, Rounds};
use crate::source::Table;
use crate::string_ids::StringIds;

/// One key table for each local shard, charged to the load's budget as it grows. A key's count is its degree.
pub struct VertexTables<'a> {
    loader: &'a Loader,
    tables: Vec<Mutex<IdTable>>,
    /// The ordinals of the vertices that some node has seen only in self-loops.
    looped: Vec<Mutex<Vec<u32>>>,
}

/// One hash shard's vertices. Those with an edge have the first *ranks*, and both kinds are in [`KeyOrder`]. So ranks do not
/// depend on the order in which vertices arrived.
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

impl Vertices {
    /// By local shard, the keys in order of rank.
    pub fn keys(&self) -> Vec<&[i64]> {
        self.local.iter().map(|shard| &shard.keys[..]).collect()
    }
}

impl<'a> VertexTables<'a> {
    pub fn new(loader: &'a Loader) -> Self {
        // The vertex table's size is only an estimate, so it must not be what makes a load run out of memory.
        let affordable =
            KeyTable::keys_within(loader.budget.of(Portion::Vertices)) / loader.local_shards().max(1);
        let expected = loader.source.rows_of(Table::Vertices) as usize / loader.shards.count();
        let capacity = (expected + 4 * expected.isqrt()).min(loader.max_shard_vertices);
        let capacity = if capacity <= affordable { capacity } else { 0 };
        let tables = IdTable::several(loader, loader.local_shards(), capacity, &loader.workers);
        loader.budget.charge_vertex_bytes(tables.iter().map(IdTable::memory).sum());
        Self { loader, tables: tables.into_iter().map(Mutex::new).collect(), looped: loader.for_each_local() }
    }

    /// [`IdTable::add`] on one shard's table. Fails if the shard or the node now has too many vertices.
    #[inline]
    pub fn add(&self, local: usize, ids: &IdList, visit: impl FnMut(usize, &mut KeyEntry)) -> Result<()> {
        let mut table = self.tables[local].lock();
        let before = table.memory();
        table.add(&ids.hash_keys, |row| ids.string(row), visit);
        self.loader.budget.resize_vertex_table(before, table.memory(), ids.strings.is_some())?;
        self.loader.check_shard_size(table.len())
    }

    /// Adds ends of edges, which have these `counts` of them. Each count gives way to its vertex's ordinal.
    pub fn add_ends(&self, local: usize, ids: &IdList, counts: &mut [u32]) -> Result<()> {
        if counts.len() != ids.len() {
            return Err(Error::malformed());
        }
        let mut looped = Vec::new();
        self.add(local, ids, |row, vertex| {
            looped.extend((counts[row] == 0).then_some(vertex.ordinal()));
            vertex.add(std::mem::replace(&mut counts[row], vertex.ordinal()))
        })?;
        self.note_looped(local, looped);
        Ok(())
    }

    pub fn note_looped(&self, local: usize, ordinals: Vec<u32>) {
        self.looped[local].lock().extend(ordinals);
    }

    /// Adds to the degrees of a shard's first vertices.
    pub fn add_degrees(&self, local: usize, by_ordinal: &[u32]) {
        self.tables[local].lock().add_counts(by_ordinal);
    }

    /// By ordinal, whether each vertex of a shard is the end of an edge or of a self-loop.
    pub fn ends(&self, local: usize) -> Vec<bool> {
        let table = self.tables[local].lock();
        let mut are_ends = vec![false; table.len()];
        table.entries().for_each(|entry| are_ends[entry.ordinal() as usize] = entry.count > 0);
        self.looped[local].lock().iter().for_each(|&ordinal| are_ends[ordinal as usize] = true);
        are_ends
    }

    /// Of the vertices that a shard has so far.
    pub fn index(&self, local: usize, shortener: &Shortener) -> PrefixIndex {
        PrefixIndex::new(&self.tables[local].lock(), shortener)
    }

    /// [`IdTable::find`] on one shard's table.
    pub fn find(&self, local: usize, ids: &IdList, visit: impl FnMut(usize, u32)) {
        self.tables[local].lock().find(ids, visit);
    }

    /// How many vertices each local shard has so far.
    pub fn sizes(&self) -> Vec<usize> {
        self.tables.iter().map(|table| table.lock().len()).collect()
    }

    /// Ranks the vertices, once all have arrived. If their ids are strings, it first gives those their keys.
    pub async fn rank(self, rounds: &mut Rounds) -> Result<(Vertices, Option<StringIds>)> {
        let Self { loader, tables, .. } = self;
        let mut keys = Vec::new();
        let mut strings = Vec::new();
        let mut degrees = Vec::new();
        for (ids, counts) in loader.workers.map(tables, |table| table.into_inner().into_lists()) {
            degrees.push(counts);
            match ids {
                Ids::Int(ids) => keys.push(ids),
                Ids::Text(ids) => strings.push(ids),
            }
        }
        let mut string_ids = None;
        if loader.source.has_text_ids() {
            let (ids, ranks) = StringIds::assign_keys(loader, rounds, strings).await?;
            string_ids = Some(ids);
            keys = ranks;
        }
        let local = loader
            .workers
            .map(keys.into_iter().zip(degrees), |(keys, degrees)| HashShard::new(loader, keys, degrees));
        let own_sizes = loader.shards.local().iter().zip(&local).map(|(&shard, vertices)| {
            (shard, vertices.keys.len(), vertices.degrees.partition_point(|&degree| degree > 0))
        });
        let Gathered(mut sizes) = rounds.reduce(Gathered(own_sizes.collect())).await?;
        sizes.sort_unstable();
        let (sizes, linked) = sizes.into_iter().map(|(_, size, linked)| (size, linked)).unzip();
        Ok((Vertices { local, sizes, linked }, string_ids))
    }
}

impl HashShard {
    /// Both lists are by ordinal.
    fn new(loader: &Loader, keys: Vec<i64>, degrees: Vec<u32>) -> Self {
        let linked = keys.iter().zip(&degrees).filter(|&(_, &degree)| degree > 0);
        let order = KeyOrder::of(
            linked.map(|(&key, _)| key),
            loader.shards.count(),
            loader.source.rows_of(Table::Vertices),
        );
        Self::sorted_by(keys, degrees, |key, degree| (u32::from(degree == 0), order.word(key)))
    }

    /// Ranks vertices by what `order` makes of their keys and degrees.
    fn sorted_by(keys: Vec<i64>, degrees: Vec<u32>, order: impl Fn(i64, u32) -> (u32, u64)) -> Self {
        let sortable = |((&key, &degree), number): ((&i64, &u32), u32)| {
            let (major, minor) = order(key, degree);
            u128::from(major) << 96 | u128::from(minor) << 32 | u128::from(number)
        };
        let mut sorted = Vec::from_iter(keys.iter().zip(&degrees).zip(0..).map(sortable));
        sorted.sort_unstable();
        let numbers = Vec::from_iter(sorted.iter().map(|&sortable| sortable as u32));
        drop(sorted);
        let mut ranks = vec![0; numbers.len()];
        numbers.iter().zip(0..).for_each(|(&number, rank)| ranks[number as usize] = rank);
        let keys = numbers.iter().map(|&number| keys[number as usize]).collect();
        Self { keys, degrees: numbers.iter().map(|&number| degrees[number as usize]).collect(), ranks }
    }

    /// Ranks them anew, by falling degree and then by key. Those are their indices if they stay in this shard.
    pub fn rank_by_degree(&mut self) {
        let order = |key, degree: u32| (!degree, KeyOrder::ByKey.word(key));
        let new = Self::sorted_by(std::mem::take(&mut self.keys), std::mem::take(&mut self.degrees), order);
        *self = Self { ranks: self.by_ordinal(|rank| new.ranks[rank]), ..new };
    }

    /// A value for each vertex by ordinal, which is how ghosts name them, from its value by rank.
    pub fn by_ordinal<T>(&self, value: impl Fn(usize) -> T) -> Vec<T> {
        self.ranks.iter().map(|&rank| value(rank as usize)).collect()
    }
}
