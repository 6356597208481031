//! The catalogue's contents, changes to them, and the bytes of one write in the log.

use std::collections::BTreeMap;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Everything in the catalogue.
pub type Contents = BTreeMap<String, Bytes>;

/// A change to one name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Change {
    /// Sets its value.
    Put(String, Bytes),
    /// Removes it, if it exists.
    Delete(String),
}

/// One write in the log: a checksum, and the compressed changes that it covers.
type Frame<'a> = (u32, &'a [u8]);

/// Makes a change, and returns the value that the name had before.
pub(crate) fn apply(contents: &mut Contents, change: Change) -> Option<Bytes> {
    match change {
        Change::Put(name, value) => contents.insert(name, value),
        Change::Delete(name) => contents.remove(&name),
    }
}

/// The changes that turn an empty catalogue into these contents.
pub(crate) fn as_changes(contents: &Contents) -> Vec<Change> {
    contents.iter().map(|(name, value)| Change::Put(name.clone(), value.clone())).collect()
}

/// Compresses and checksums the changes of one write.
pub(crate) fn encode_write(changes: &[Change]) -> Bytes {
    let plain = postcard::to_stdvec(changes).expect("changes can be encoded");
    let compressed = lz4_flex::compress_prepend_size(&plain);
    let frame: Frame = (phantom_runtime::checksum(&compressed), &compressed);
    postcard::to_stdvec(&frame).expect("a frame can be encoded").into()
}

/// Reads one write from the front of `rest` and moves past it. Returns `None` if it is damaged.
pub(crate) fn decode_write(rest: &mut &[u8]) -> Option<Vec<Change>> {
    let ((checksum, compressed), after): (Frame, _) = postcard::take_from_bytes(rest).ok()?;
    *rest = after;
    if phantom_runtime::checksum(compressed) != checksum {
        return None;
    }
    let plain = lz4_flex::decompress_size_prepended(compressed).ok()?;
    postcard::from_bytes(&plain).ok()
}
