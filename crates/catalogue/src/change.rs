//! The catalogue's contents, changes to them, and the bytes of a write in the log.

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

/// Some or all of one write: a checksum, and the compressed changes that it covers.
type Frame<'a> = (u32, &'a [u8]);

/// A frame ends with the change that takes it to this size. Its size is stored in 32 bits, and no heartbeat is sent
/// while it is encoded or decoded.
const FRAME_BYTES: usize = 1 << 20;

/// LZ4 never shrinks its input by more than this factor.
const BEST_COMPRESSION: usize = 255;

impl Change {
    /// The name that it changes.
    pub(crate) fn name(&self) -> &str {
        let (Self::Put(name, _) | Self::Delete(name)) = self;
        name
    }

    /// About how many bytes it takes before compression.
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Put(name, value) => name.len() + value.len(),
            Self::Delete(name) => name.len(),
        }
    }
}

/// Makes a change, and returns the value that the name had before.
pub(crate) fn apply(contents: &mut Contents, change: Change) -> Option<Bytes> {
    match change {
        Change::Put(name, value) => contents.insert(name, value),
        Change::Delete(name) => contents.remove(&name),
    }
}

/// The changes that turn an empty catalogue into these contents.
pub(crate) fn as_changes(contents: &Contents) -> impl Iterator<Item = Change> {
    contents.iter().map(|(name, value)| Change::Put(name.clone(), value.clone()))
}

/// Compresses and checksums the changes of one write, a frame at a time.
pub(crate) fn frames(mut changes: impl Iterator<Item = Change>) -> impl Iterator<Item = Vec<u8>> {
    std::iter::from_fn(move || {
        let mut framed = Vec::new();
        let mut bytes = 0;
        while bytes < FRAME_BYTES
            && let Some(change) = changes.next()
        {
            bytes += change.bytes();
            framed.push(change);
        }
        (!framed.is_empty()).then(|| encode_frame(&framed))
    })
}

fn encode_frame(changes: &[Change]) -> Vec<u8> {
    let plain = postcard::to_stdvec(changes).expect("changes can be encoded");
    assert!(u32::try_from(plain.len()).is_ok(), "no request is large enough to make a record of 4 GiB");
    let compressed = lz4_flex::compress_prepend_size(&plain);
    let frame: Frame = (phantom_runtime::checksum(&compressed), &compressed);
    postcard::to_stdvec(&frame).expect("a frame can be encoded")
}

/// Reads one frame from the front of `rest` and moves past it. Returns `None` if it is damaged.
pub(crate) fn decode_frame(rest: &mut &[u8]) -> Option<Vec<Change>> {
    let ((checksum, compressed), after): (Frame, _) = postcard::take_from_bytes(rest).ok()?;
    *rest = after;
    if phantom_runtime::checksum(compressed) != checksum {
        return None;
    }
    // Up to format 3 a write of any size was one frame, which kept only the low 32 bits of its size.
    let (low_bits, block) = compressed.split_first_chunk()?;
    let mut sizes =
        (u32::from_le_bytes(*low_bits) as usize..=block.len() * BEST_COMPRESSION).step_by(1 << 32);
    let plain = sizes.find_map(|size| lz4_flex::decompress(block, size).ok())?;
    postcard::from_bytes(&plain).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_frame_grows_with_the_catalogue() {
        let value = Bytes::from(vec![0; 100_000]);
        let contents: Contents = (0..100).map(|number| (number.to_string(), value.clone())).collect();
        let mut read = Vec::new();
        for frame in frames(as_changes(&contents)) {
            let changes = decode_frame(&mut &frame[..]).unwrap();
            assert!(changes.iter().map(Change::bytes).sum::<usize>() < 2 * FRAME_BYTES);
            read.extend(changes);
        }
        assert!(read.into_iter().eq(as_changes(&contents)));
    }
}
