//! The splits of its vertex table that a load need not store, because an earlier attempt, leader or snapshot has.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_ingest::Identity;
use phantom_protocol::StoredSplit;
use phantom_storage::Object;

use crate::ids::NodeId;
use crate::steps;
use crate::tables::records::SplitsRecord;

#[derive(Default)]
pub struct Splits {
    /// By split, whether it is stored or not.
    pub identities: Arc<[Option<Identity>]>,
    /// By split.
    stored: BTreeMap<u32, (Option<Identity>, StoredSplit)>,
    /// By object, one of those that are in it and how many they are. The load [holds](crate::replication::Replication::hold) each
    /// object, so the methods that gain or give up some return one split of each.
    objects: BTreeMap<Object, (StoredSplit, usize)>,
    /// One split of each object that was stored before the latest attempt began, with the nodes that must have it when it ends.
    pub inherited: Vec<(StoredSplit, Vec<NodeId>)>,
    /// What the catalogue has of them, and those that it has yet to be given.
    pub records: Vec<SplitsRecord>,
    pub unrecorded: Vec<(Identity, StoredSplit)>,
    /// Whether some could not be read, so that none is taken from the earlier snapshot again.
    pub distrusts_earlier: bool,
}

impl Splits {
    pub fn new(identities: Arc<[Option<Identity>]>) -> Self {
        Self { identities, ..Self::default() }
    }

    pub fn get(&self, number: u32) -> Option<StoredSplit> {
        self.stored.get(&number).map(|&(_, split)| split)
    }

    /// Those that are stored, ascending.
    pub fn iter(&self) -> impl Iterator<Item = StoredSplit> {
        steps::counted(self.stored.values()).map(|&(_, split)| split)
    }

    /// That of each of those.
    pub fn stored_identities(&self) -> impl Iterator<Item = Option<Identity>> {
        self.stored.values().map(|&(identity, _)| identity)
    }

    /// One split of each object.
    pub fn objects(&self) -> impl Iterator<Item = StoredSplit> {
        steps::counted(self.objects.values()).map(|&(split, _)| split)
    }

    /// What one copy of those objects takes.
    pub fn bytes(&self) -> u64 {
        self.objects().map(|split| split.bytes).sum()
    }

    pub fn were_inherited(&self) -> bool {
        !self.inherited.is_empty()
    }

    /// Takes the splits of an object that has just been stored. Returns the objects that it gains, and those that it gives up.
    pub fn note_stored(&mut self, splits: &[StoredSplit]) -> [Vec<StoredSplit>; 2] {
        let mut gained = Vec::new();
        let mut replaced = Vec::new();
        for &split in splits {
            let identity = self.identities.get(split.split as usize).copied().flatten();
            self.unrecorded.extend(identity.zip(Some(split)));
            replaced.extend(self.get(split.split));
            gained.extend(self.insert(identity, split).then_some(split));
        }
        replaced.retain(|split| self.note_removal(split));
        [gained, replaced]
    }

    /// Takes those of the `offered` splits that it lacks. It leaves those that are less than half of their
    /// object, since the rest would stay on the disks for their sake.
    pub fn adopt(&mut self, offered: &BTreeMap<Identity, StoredSplit>) -> Vec<StoredSplit> {
        let same = |(split, &identity): (u32, &Option<Identity>)| {
            Some((identity, StoredSplit { split, ..*offered.get(&identity?)? }))
        };
        let mut wanted = Vec::from_iter((0..).zip(&*self.identities).filter_map(same));
        let mut useful = BTreeMap::<Object, u64>::new();
        wanted.iter().for_each(|(_, it)| *useful.entry(it.object()).or_default() += it.own_bytes());
        wanted.retain(|(_, it)| 2 * useful[&it.object()] >= it.bytes && !self.stored.contains_key(&it.split));
        wanted
            .into_iter()
            .filter_map(|(identity, split)| self.insert(identity, split).then_some(split))
            .collect()
    }

    /// Gives up those that the next attempt cannot use.
    pub fn take_useless(&mut self, is_at_hand: impl Fn(&StoredSplit) -> bool) -> Vec<StoredSplit> {
        let far_off = BTreeSet::from_iter(self.objects().filter(|it| !is_at_hand(it)).map(|it| it.object()));
        let is_useless = |&number: &u32, (identity, split): &mut (Option<Identity>, StoredSplit)| {
            steps::take(1);
            identity.is_none()
                || self.identities.get(number as usize) != Some(identity)
                || far_off.contains(&split.object())
        };
        let useless = Vec::from_iter(self.stored.extract_if(.., is_useless).map(|(_, (_, split))| split));
        useless.into_iter().filter(|split| self.note_removal(split)).collect()
    }

    /// Gives up all.
    pub fn take_all(&mut self) -> Vec<StoredSplit> {
        self.unrecorded.clear();
        self.inherited.clear();
        self.stored.clear();
        std::mem::take(&mut self.objects).into_values().map(|(split, _)| split).collect()
    }

    /// Says whether the split's object is new.
    fn insert(&mut self, identity: Option<Identity>, split: StoredSplit) -> bool {
        self.stored.insert(split.split, (identity, split));
        let (_, count) = self.objects.entry(split.object()).or_insert((split, 0));
        *count += 1;
        *count == 1
    }

    /// Says whether the split was the last of its object.
    fn note_removal(&mut self, split: &StoredSplit) -> bool {
        let (_, count) = self.objects.get_mut(&split.object()).expect("it was stored");
        *count -= 1;
        *count == 0 && self.objects.remove(&split.object()).is_some()
    }
}
