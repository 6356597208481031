//! What a snapshot's record has of its vertex table. There may be hundreds of thousands of splits, in far fewer objects.

use std::collections::BTreeMap;

use phantom_protocol::{RunId, StoredSplit};
use serde::{Deserialize, Serialize, Serializer};

use crate::steps;

#[derive(Clone, Default, Deserialize)]
#[serde(from = "Vec<ObjectRecord>")]
pub struct SplitList {
    /// Ascending.
    splits: Vec<StoredSplit>,
    /// One split of each object, in order of object.
    objects: Vec<StoredSplit>,
    bytes: u64,
}

/// One object, and those of its splits that are listed.
#[derive(Serialize, Deserialize)]
struct ObjectRecord {
    stored_as: (RunId, u32),
    pieces: u32,
    bytes: u64,
    /// The number, the first piece and the bytes of each.
    #[serde(default)]
    splits: Vec<(u32, u32, u64)>,
    /// Earlier releases stored each split by itself, and wrote only its number.
    #[serde(default, skip_serializing)]
    split: Option<u32>,
}

impl SplitList {
    pub fn is_empty(&self) -> bool {
        self.splits.is_empty()
    }

    pub fn get(&self, number: u32) -> Option<StoredSplit> {
        Some(self.splits[self.splits.binary_search_by_key(&number, |it| it.split).ok()?])
    }

    /// Ascending.
    pub fn iter(&self) -> impl Iterator<Item = StoredSplit> {
        steps::counted(self.splits.iter().copied())
    }

    /// One split of each object.
    pub fn objects(&self) -> impl Iterator<Item = StoredSplit> {
        steps::counted(self.objects.iter().copied())
    }

    /// What one copy of those objects takes, with any splits in them that are not listed.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }
}

impl FromIterator<StoredSplit> for SplitList {
    fn from_iter<I: IntoIterator<Item = StoredSplit>>(splits: I) -> Self {
        let mut splits = Vec::from_iter(splits);
        splits.sort_by_key(|it| it.split);
        let mut objects = BTreeMap::new();
        objects.extend(splits.iter().map(|&it| (it.object(), it)));
        let objects = Vec::from_iter(objects.into_values());
        Self { bytes: objects.iter().map(|it| it.bytes).sum(), splits, objects }
    }
}

impl From<Vec<ObjectRecord>> for SplitList {
    fn from(objects: Vec<ObjectRecord>) -> Self {
        let splits_of = |ObjectRecord { stored_as, pieces, bytes, splits, split }| {
            let listed = splits.into_iter().chain(split.map(|split| (split, 0, bytes)));
            listed.map(move |(split, first_piece, own_bytes)| {
                let bytes_of_others = bytes.saturating_sub(own_bytes);
                StoredSplit { split, stored_as, pieces, bytes, first_piece, bytes_of_others }
            })
        };
        objects.into_iter().flat_map(splits_of).collect()
    }
}

impl Serialize for SplitList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let mut objects = BTreeMap::new();
        for it @ StoredSplit { stored_as, pieces, bytes, .. } in self.iter() {
            let empty = ObjectRecord { stored_as, pieces, bytes, splits: Vec::new(), split: None };
            objects.entry(stored_as).or_insert(empty).splits.push((it.split, it.first_piece, it.own_bytes()));
        }
        serializer.collect_seq(objects.values())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn splits_that_were_stored_singly_are_read_beside_those_that_share_an_object() {
        let json = r#"[{"split": 1, "stored_as": [7, 3], "pieces": 2, "bytes": 50},
            {"stored_as": [9, 0], "pieces": 8, "bytes": 400, "splits": [[0, 0, 100], [2, 5, 120]]}]"#;
        let list: SplitList = serde_json::from_str(json).unwrap();
        let again: SplitList = serde_json::from_str(&serde_json::to_string(&list).unwrap()).unwrap();
        for list in [list, again] {
            let places = list.iter().map(|it| (it.blob(1).object.run, it.blob(1).piece, it.own_bytes()));
            assert_eq!(Vec::from_iter(places), [(9, 1, 100), (7, 1, 50), (9, 6, 120)]);
            assert_eq!((list.objects().count(), list.bytes()), (2, 450));
        }
    }
}
