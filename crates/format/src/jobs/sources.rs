//! The sources that a job lists.
//!
//! There may be millions, and the leader copies, compares and measures jobs many times under its lock. So a list is
//! shared by all copies of its job, and what the leader asks of it is worked out once, when it is made.

use std::fmt;
use std::hash::{BuildHasher, RandomState};
use std::ops::Deref;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Deserializer, Serialize, Serializer};

use super::Id;

/// The keys of the digests. They never leave the process, so nobody can choose two lists that have the same one.
static KEYS: LazyLock<[RandomState; 2]> = LazyLock::new(Default::default);

/// A list of ids that is cloned, compared and measured in constant time.
#[derive(Clone)]
pub struct SourceList(Arc<Shared>);

struct Shared {
    ids: Box<[Id]>,
    texts: usize,
    text_bytes: usize,
    digest: [u64; 2],
    reads: AtomicU64,
}

impl SourceList {
    /// How many ids it has.
    pub fn len(&self) -> usize {
        self.0.ids.len()
    }

    /// Whether it has none.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// The length of all its ids that are strings.
    pub fn text_bytes(&self) -> usize {
        self.0.text_bytes
    }

    /// The size of all its ids, with eight bytes for an integer.
    pub fn bytes(&self) -> usize {
        self.text_bytes() + (self.len() - self.0.texts) * size_of::<i64>()
    }

    /// How often the ids themselves have been asked for, which lets a test bound that work on any machine.
    pub fn reads(&self) -> u64 {
        self.0.reads.load(Relaxed)
    }
}

impl From<Vec<Id>> for SourceList {
    fn from(ids: Vec<Id>) -> Self {
        let lengths =
            ids.iter().filter_map(|id| if let Id::Text(text) = id { Some(text.len()) } else { None });
        Self(Arc::new(Shared {
            texts: lengths.clone().count(),
            text_bytes: lengths.sum(),
            digest: KEYS.each_ref().map(|key| key.hash_one(&ids)),
            ids: ids.into(),
            reads: AtomicU64::new(0),
        }))
    }
}

impl FromIterator<Id> for SourceList {
    fn from_iter<I: IntoIterator<Item = Id>>(ids: I) -> Self {
        Vec::from_iter(ids).into()
    }
}

impl Deref for SourceList {
    type Target = [Id];

    fn deref(&self) -> &[Id] {
        self.0.reads.fetch_add(1, Relaxed);
        &self.0.ids
    }
}

impl<'a> IntoIterator for &'a SourceList {
    type Item = &'a Id;
    type IntoIter = std::slice::Iter<'a, Id>;

    fn into_iter(self) -> Self::IntoIter {
        self.iter()
    }
}

impl PartialEq for SourceList {
    fn eq(&self, other: &Self) -> bool {
        self.len() == other.len() && self.0.digest == other.0.digest
    }
}

impl fmt::Debug for SourceList {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.ids.fmt(f)
    }
}

impl Serialize for SourceList {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        self.deref().serialize(serializer)
    }
}

impl<'de> Deserialize<'de> for SourceList {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list(text: &str) -> SourceList {
        serde_json::from_str(text).unwrap()
    }

    #[test]
    fn lists_are_equal_only_if_they_have_the_same_ids_in_the_same_order() {
        let texts = ["[]", "[1]", "[1,1]", "[1,2]", "[2,1]", r#"["1"]"#, r#"["ab","c"]"#, r#"["a","bc"]"#];
        for a in texts {
            assert_eq!(serde_json::to_string(&list(a)).unwrap(), a);
            texts.iter().for_each(|&b| assert_eq!(list(a) == list(b), a == b, "{a} and {b}"));
        }
    }

    #[test]
    fn a_list_is_measured_without_being_read() {
        let list = list(r#"[7,"abc"]"#);
        assert_eq!((list.len(), list.text_bytes(), list.bytes(), list.reads()), (2, 3, 11, 0));
    }
}
