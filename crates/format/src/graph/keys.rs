//! A shard's keys: their number, and then each key's difference from the one before, as a zigzag varint.
//!
//! Vertices of equal degree are in order of key, so most differences are small.

use phantom_runtime::varint;
use phantom_runtime::version::SHARD;

use crate::graph::codec::{Malformed, Reader, put_version};

/// Encodes a shard's keys, in index order.
pub fn encode_keys(keys: &[i64]) -> Vec<u8> {
    let mut out = Vec::with_capacity(keys.len() * 3);
    put_version(&mut out, SHARD);
    put(&mut out, keys);
    out
}

/// The inverse of [`encode_keys`].
pub fn decode_keys(bytes: &[u8]) -> Result<Vec<i64>, Malformed> {
    let mut reader = Reader::of_blob(bytes, SHARD)?;
    let keys = read(&mut reader)?;
    reader.finish().map(|()| keys)
}

/// Appends a list of keys, with its length.
pub(crate) fn put(out: &mut Vec<u8>, keys: &[i64]) {
    varint::put(out, keys.len() as u64);
    let mut previous = 0;
    for &key in keys {
        let step = key.wrapping_sub(previous);
        varint::put(out, ((step << 1) ^ (step >> 63)) as u64);
        previous = key;
    }
}

/// The inverse of [`put`].
pub(crate) fn read(reader: &mut Reader) -> Result<Vec<i64>, Malformed> {
    let mut keys = vec![0; reader.count(reader.rest.len())?];
    let mut previous = 0i64;
    for key in &mut keys {
        let zigzag = reader.varint()?;
        previous = previous.wrapping_add((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64));
        *key = previous;
    }
    Ok(keys)
}
