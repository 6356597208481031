//! Which pack holds each durable blob, and which packs are no longer worth their space.

use std::collections::{BTreeMap, BTreeSet};

use crate::pack::{PackId, Table};
use crate::{BlobId, Extent, Holding, Object};

/// Where a blob lies.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct Place {
    pub pack: PackId,
    pub extent: Extent,
}

/// Rebuilt from the packs' tables at each start.
#[derive(Default)]
pub(crate) struct Index {
    places: BTreeMap<BlobId, Place>,
    /// The size of all that was ever written to each pack.
    packs: BTreeMap<PackId, u64>,
    /// Every shard that takes space, even if none of it is usable: what is never listed is never deleted.
    begun: BTreeSet<(Object, u32)>,
}

impl Index {
    pub fn add(&mut self, pack: PackId, table: Table) {
        self.packs.insert(pack, table.iter().map(|(_, extent)| extent.size).sum());
        table.iter().for_each(|&(id, _)| self.begin(id));
        self.places.extend(table.into_iter().map(|(id, extent)| (id, Place { pack, extent })));
    }

    pub fn place(&self, id: BlobId) -> Option<Place> {
        self.places.get(&id).copied()
    }

    pub fn blobs(&self) -> Vec<BlobId> {
        self.places.keys().copied().collect()
    }

    pub fn pieces(&self, object: Object, shard: u32) -> Vec<u64> {
        self.places.range(object.blobs_of(shard)).map(|(id, _)| id.piece).collect()
    }

    pub fn inventory(&self) -> Vec<Holding> {
        let nothing = |(object, shard)| Holding { object, shard, pieces: 0 };
        let mut holdings: BTreeMap<_, _> = self.begun.iter().map(|&key| (key, nothing(key))).collect();
        for id in self.places.keys() {
            let holding = holdings.entry((id.object, id.shard)).or_insert_with_key(|&key| nothing(key));
            holding.pieces += 1;
        }
        holdings.into_values().collect()
    }

    pub fn begin(&mut self, id: BlobId) {
        self.begun.insert((id.object, id.shard));
    }

    pub fn has_begun(&self, id: BlobId) -> bool {
        self.begun.contains(&(id.object, id.shard))
    }

    pub fn forget(&mut self, id: BlobId) {
        self.places.remove(&id);
    }

    pub fn retain(&mut self, mut keep: impl FnMut(Object, u32) -> bool) {
        self.places.retain(|id, _| keep(id.object, id.shard));
        self.begun.retain(|&(object, shard)| keep(object, shard));
    }

    /// The packs that are empty or mostly dead, each with the blobs that still live in it.
    pub fn wasteful_packs(&self) -> Vec<(PackId, Vec<BlobId>)> {
        let mut live: BTreeMap<PackId, (u64, Vec<BlobId>)> = BTreeMap::new();
        for (&id, place) in &self.places {
            let (bytes, blobs) = live.entry(place.pack).or_default();
            *bytes += place.extent.size;
            blobs.push(id);
        }
        let wasteful = |(&pack, &size): (&PackId, &u64)| {
            let (bytes, blobs) = live.remove(&pack).unwrap_or_default();
            (blobs.is_empty() || 2 * bytes < size).then_some((pack, blobs))
        };
        self.packs.iter().filter_map(wasteful).collect()
    }

    pub fn packs(&self) -> Vec<PackId> {
        self.packs.keys().copied().collect()
    }

    /// Makes a pack count as wasteful, however much of it lives.
    pub fn condemn(&mut self, pack: PackId) {
        self.packs.entry(pack).and_modify(|size| *size = u64::MAX);
    }

    /// Call it once no blob lives in the pack.
    pub fn remove_pack(&mut self, pack: PackId) {
        self.packs.remove(&pack);
    }
}
