//! The splits of its vertex table that a load need not store, because an earlier attempt, leader or snapshot has.

use std::collections::BTreeMap;
use std::sync::Arc;

use phantom_ingest::Identity;
use phantom_protocol::StoredSplit;

use crate::ids::NodeId;
use crate::tables::records::SplitsRecord;

#[derive(Default)]
pub struct Splits {
    /// By split, whether it is stored or not.
    pub identities: Arc<[Option<Identity>]>,
    /// By split. The load [holds](crate::replication::Replication::hold) each.
    pub stored: BTreeMap<u32, (Option<Identity>, StoredSplit)>,
    /// Those that were stored before the latest attempt began, with the nodes that must have them when it ends.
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

    /// Those that are stored, ascending.
    pub fn iter(&self) -> impl Iterator<Item = StoredSplit> {
        self.stored.values().map(|&(_, split)| split)
    }

    pub fn bytes(&self) -> u64 {
        self.iter().map(|split| split.bytes).sum()
    }

    pub fn were_inherited(&self) -> bool {
        !self.inherited.is_empty()
    }

    /// Takes those of the `offered` splits that it lacks, and returns them.
    pub fn adopt(&mut self, offered: &BTreeMap<Identity, StoredSplit>) -> Vec<StoredSplit> {
        let mut adopted = Vec::new();
        for (split, &identity) in (0..).zip(&*self.identities) {
            if let Some(&same) = identity.and_then(|identity| offered.get(&identity)) {
                self.stored.entry(split).or_insert_with(|| {
                    adopted.push(same);
                    (identity, StoredSplit { split, ..same })
                });
            }
        }
        adopted
    }

    /// Gives up those that the next attempt cannot use, and returns them.
    pub fn take_useless(&mut self, is_at_hand: impl Fn(&StoredSplit) -> bool) -> Vec<StoredSplit> {
        let is_useless = |&number: &u32, (identity, split): &mut (Option<Identity>, StoredSplit)| {
            identity.is_none() || self.identities.get(number as usize) != Some(identity) || !is_at_hand(split)
        };
        self.stored.extract_if(.., is_useless).map(|(_, (_, split))| split).collect()
    }
}
