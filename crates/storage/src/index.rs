//! What stays in memory of each pack: which shards it holds, and which of its blobs are dead.
//!
//! Where a blob lies is in its pack's [table](crate::table), which is read from the disk when it is needed. So the
//! index grows with the number of packs and not with the number of blobs. It does no I/O, and is rebuilt at each start.
//!
//! A blob is *dead* once it has been deleted, or written again to a later pack. No blob is live in two packs.
//! One that the disk has failed to read or has delivered wrong is dead too, but is [withheld](crate::withheld) and may live again.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use itertools::Itertools;

use crate::pack::PackId;
use crate::table::SortedTable;
use crate::withheld::Withheld;
use crate::{BlobId, Holding, Kind, Object, Stock};

#[derive(Default)]
pub(crate) struct Index {
    packs: BTreeMap<PackId, Summary>,
    /// Each pack under the [key](key_of) of every object that it was written with.
    by_key: BTreeSet<(Object, PackId)>,
    /// Shards with blobs that are not yet durable or were damaged. They are listed because they take space, and
    /// what is never listed is never deleted.
    begun: BTreeSet<(Object, u32)>,
    /// The objects of which a blob has failed to be read, until that has been passed on.
    pub spoilt: BTreeSet<Object>,
    /// Rises whenever a pack is added or a blob revived, which are the only ways in which a blob moves.
    generation: u64,
}

/// The outputs of a pass are many and lie together, so the first stands for all.
fn key_of(object: Object) -> Object {
    if object.kind == Kind::Output { Object { number: 0, ..object } } else { object }
}

/// One pack.
pub(crate) struct Summary {
    /// Its live blobs.
    pub stock: Arc<Stock>,
    keys: Box<[Object]>,
    pub live_blobs: usize,
    pub live_bytes: u64,
    written_bytes: u64,
    /// A bit for each position in its table. It is empty while none is dead.
    dead: Vec<u64>,
    /// Whether its table has rotted on the disk.
    pub is_condemned: bool,
    /// What the disk has failed to read of it. While there is any, its file is kept.
    pub withheld: Withheld,
}

impl Summary {
    pub fn is_live(&self, position: usize) -> bool {
        self.live_blobs > 0
            && self.dead.get(position / 64).is_none_or(|word| word >> (position % 64) & 1 == 0)
    }

    /// Whether it should be deleted, after its live blobs have been copied.
    pub fn is_wasteful(&self) -> bool {
        let is_sparse = self.live_blobs == 0 || self.live_bytes < self.written_bytes.div_ceil(2);
        // The file stays while some of it is withheld, but a restart must still find the rest.
        self.is_endangered() || (is_sparse && self.withheld.is_empty())
    }

    /// Whether it has blobs that count, and that a restart would not find.
    pub fn is_endangered(&self) -> bool {
        self.is_condemned && self.live_blobs > 0
    }

    pub fn holds_outputs(&self) -> bool {
        self.stock.objects().next().is_some_and(|(object, _)| object.kind == Kind::Output)
    }

    pub fn holds(&self, object: Object, shard: u32) -> bool {
        self.stock.shards_of(object).binary_search_by_key(&shard, |copy| copy.shard).is_ok()
    }

    /// Derives the stock and the totals from the table and the dead bits.
    fn recount(&mut self, table: &SortedTable) {
        let entries = table.entries.iter().enumerate();
        let live = entries.filter(|&(position, _)| self.is_live(position)).map(|(_, entry)| entry);
        let stock =
            live.clone().map(|(id, _)| Holding { object: id.object, shard: id.shard, pieces: 1 }).collect();
        let live_bytes = live.clone().fold(0, |sum: u64, (_, extent)| sum.saturating_add(extent.size));
        self.live_blobs = live.count();
        self.live_bytes = live_bytes;
        self.stock = Arc::new(stock);
    }
}

impl Index {
    /// Adds a pack. The caller must [kill](Self::kill) the earlier copies of its blobs under the same lock.
    pub fn add(&mut self, pack: PackId, table: &SortedTable) {
        let mut summary = Summary {
            stock: Arc::default(),
            keys: table.entries.iter().map(|(id, _)| key_of(id.object)).dedup().collect(),
            live_blobs: table.entries.len(),
            live_bytes: 0,
            written_bytes: table.written_bytes,
            dead: Vec::new(),
            is_condemned: false,
            withheld: Withheld::default(),
        };
        summary.recount(table);
        for holding in summary.stock.holdings() {
            self.begun.remove(&(holding.object, holding.shard));
        }
        self.by_key.extend(summary.keys.iter().map(|&key| (key, pack)));
        self.packs.insert(pack, summary);
        self.generation += 1;
    }

    /// Marks as dead the blobs of one pack that `is_dead` picks.
    pub fn kill(&mut self, pack: PackId, table: &SortedTable, is_dead: impl Fn(BlobId) -> bool) {
        let Some(summary) = self.packs.get_mut(&pack) else { return };
        let mut has_changed = false;
        for (position, _) in table.entries.iter().enumerate().filter(|(_, (id, _))| is_dead(*id)) {
            summary.dead.resize(table.entries.len().div_ceil(64), 0);
            summary.dead[position / 64] |= 1 << (position % 64);
            has_changed = true;
        }
        if has_changed {
            summary.recount(table);
        }
    }

    /// Marks all of a pack's blobs as dead, which needs no table.
    pub fn kill_all(&mut self, pack: PackId) {
        if let Some(summary) = self.packs.get_mut(&pack) {
            summary.stock = Arc::default();
            summary.live_blobs = 0;
            summary.live_bytes = 0;
        }
    }

    /// Kills the blobs of a pack whose table cannot be read, and keeps its file.
    pub fn withhold_all(&mut self, pack: PackId) {
        let summary = self.packs.get_mut(&pack).expect("it had blobs");
        summary.withheld.add_table();
        self.spoilt.extend(summary.stock.objects().map(|(object, _)| object));
        self.kill_all(pack);
    }

    /// A pack that is condemned counts as wasteful, however much of it lives.
    pub fn set_condemned(&mut self, pack: PackId, is_condemned: bool) {
        self.packs.entry(pack).and_modify(|summary| summary.is_condemned = is_condemned);
    }

    /// Keeps the bytes of a blob that has been [killed](Self::kill), and lists its shard so that it can be deleted.
    pub fn withhold(&mut self, pack: PackId, id: BlobId) {
        self.begin(id);
        self.spoilt.insert(id.object);
        self.packs.entry(pack).and_modify(|summary| summary.withheld.add_blob(id));
    }

    pub fn withheld_mut(&mut self, pack: PackId) -> Option<&mut Withheld> {
        self.packs.get_mut(&pack).map(|summary| &mut summary.withheld)
    }

    /// Makes blobs that were withheld live again. The caller must know that they are live in no other pack.
    pub fn revive(&mut self, pack: PackId, table: &SortedTable, ids: &[BlobId]) {
        let Some(summary) = self.packs.get_mut(&pack) else { return };
        let were_withheld = ids.iter().filter(|id| summary.withheld.blobs.remove(id));
        for position in were_withheld.filter_map(|&id| table.position(id)) {
            summary.dead[position / 64] &= !(1 << (position % 64));
            summary.live_blobs += 1;
        }
        // Its table probably failed to be read for the same reason. If not, the next scrub condemns it again.
        summary.is_condemned = false;
        summary.recount(table);
        for holding in summary.stock.holdings() {
            self.begun.remove(&(holding.object, holding.shard));
        }
        self.generation += 1;
    }

    pub fn remove(&mut self, pack: PackId) {
        for key in self.packs.remove(&pack).into_iter().flat_map(|summary| summary.keys) {
            self.by_key.remove(&(key, pack));
        }
    }

    pub fn generation(&self) -> u64 {
        self.generation
    }

    pub fn packs(&self) -> impl Iterator<Item = (PackId, &Summary)> {
        self.packs.iter().map(|(&pack, summary)| (pack, summary))
    }

    pub fn highest_pack(&self) -> Option<PackId> {
        self.packs.keys().next_back().copied()
    }

    pub fn summary(&self, pack: PackId) -> Option<&Summary> {
        self.packs.get(&pack)
    }

    pub fn is_live(&self, pack: PackId, position: usize) -> bool {
        self.packs.get(&pack).is_some_and(|summary| summary.is_live(position))
    }

    pub fn has_live_blobs(&self, pack: PackId) -> bool {
        self.packs.get(&pack).is_some_and(|summary| summary.live_blobs > 0)
    }

    /// The packs that have a live blob of an object.
    pub fn packs_of(&self, object: Object) -> impl Iterator<Item = (PackId, &Summary)> {
        let packs = self.candidates(object).map(|pack| (pack, &self.packs[&pack]));
        packs.filter(move |(_, summary)| !summary.stock.shards_of(object).is_empty())
    }

    /// The packs that a search for an object looks at.
    fn candidates(&self, object: Object) -> impl Iterator<Item = PackId> {
        let key = key_of(object);
        self.by_key.range((key, PackId(0))..=(key, PackId(u64::MAX))).map(|&(_, pack)| pack)
    }

    /// The packs that have a live piece of one shard.
    pub fn packs_of_shard(&self, object: Object, shard: u32) -> impl Iterator<Item = PackId> {
        self.packs_of(object).filter(move |(_, summary)| summary.holds(object, shard)).map(|(pack, _)| pack)
    }

    /// Stocks that add up to all that is on the disk.
    pub fn stocks(&self) -> Vec<Arc<Stock>> {
        let begun = self.begun.iter().map(|&(object, shard)| Holding { object, shard, pieces: 0 }).collect();
        self.packs.values().map(|summary| summary.stock.clone()).chain([Arc::new(begun)]).collect()
    }

    pub fn begin(&mut self, id: BlobId) {
        self.begun.insert((id.object, id.shard));
    }

    /// Whether the blob's shard is listed, and so has not been deleted since the blob was written.
    pub fn is_listed(&self, id: BlobId) -> bool {
        self.begun.contains(&(id.object, id.shard))
            || self.packs_of_shard(id.object, id.shard).next().is_some()
    }

    /// Forgets the shards that `keep` rejects among those that are begun or withheld.
    pub fn retain_unreadable(&mut self, keep: impl Fn(Object, u32) -> bool) {
        for summary in self.packs.values_mut() {
            summary.withheld.blobs.retain(|id| keep(id.object, id.shard));
        }
        self.begun.retain(|&(object, shard)| keep(object, shard));
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Extent;

    #[test]
    fn a_search_looks_only_at_the_packs_of_its_object_or_pass() {
        let objects = |number| {
            [
                Object { kind: Kind::Snapshot, run: 1, number },
                Object { kind: Kind::Output, run: number, number: 3 },
            ]
        };
        let extent = Extent { offset: 0, size: 1, checksum: 0 };
        let mut index = Index::default();
        for number in 0..1000 {
            index.add(
                PackId(number),
                &SortedTable::new(objects(number).map(|it| (it.blob(0, 0), extent)).into()),
            );
        }
        for sought in objects(7) {
            assert!(index.candidates(sought).eq([PackId(7)]));
            assert!(index.packs_of_shard(sought, 0).eq([PackId(7)]));
        }
        (0..1000).for_each(|number| index.remove(PackId(number)));
        assert!(index.by_key.is_empty());
    }
}
