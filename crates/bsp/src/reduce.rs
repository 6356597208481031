//! Values that a round's barrier combines over all nodes, and how a failure travels in their place.

use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use crate::error::Result;
use crate::frame::{Frame, FrameReader};

/// A value to which every node contributes at a barrier.
pub trait Reduce: Default + Serialize + DeserializeOwned + Send + Sync {
    /// Adds the contribution of higher ranks. It must be associative, and quick: it runs on the thread that serves
    /// sockets.
    fn merge(&mut self, other: Self);
}

impl Reduce for () {
    fn merge(&mut self, (): ()) {}
}

impl<A: Reduce, B: Reduce> Reduce for (A, B) {
    fn merge(&mut self, other: Self) {
        self.0.merge(other.0);
        self.1.merge(other.1);
    }
}

/// Numbers that are added element by element. A shorter list counts as padded with zeros.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sums(pub Vec<u64>);

impl Reduce for Sums {
    fn merge(&mut self, other: Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        for (sum, more) in self.0.iter_mut().zip(other.0) {
            *sum += more;
        }
    }
}

/// The greatest of the nodes' numbers.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Greatest(pub u64);

impl Reduce for Greatest {
    fn merge(&mut self, other: Self) {
        self.0 = self.0.max(other.0);
    }
}

/// Every node's items, one node after another. All nodes get all of them, so they must be few.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Gathered<T>(pub Vec<T>);

impl<T> Default for Gathered<T> {
    fn default() -> Self {
        Self(Vec::new())
    }
}

impl<T: Serialize + DeserializeOwned + Send + Sync> Reduce for Gathered<T> {
    fn merge(&mut self, other: Self) {
        self.0.extend(other.0);
    }
}

/// What a node gives to a barrier: its value, or why it has failed.
pub(crate) fn encode<T: Reduce>(contribution: Result<T>) -> Vec<u8> {
    Frame::new(contribution).into_bytes()
}

/// A node that has failed does not know the type of the others' values. It uses `()`, which reads none of their bytes.
pub(crate) fn decode<T: Reduce>(bytes: &[u8]) -> Result<T> {
    FrameReader::new(bytes).value()?
}

/// Merges two encoded contributions. A failure wins over a value, and a lower rank's failure over a higher rank's.
pub(crate) fn merge<T: Reduce>(lower: &mut Vec<u8>, higher: &[u8]) {
    let merged = decode::<T>(lower).and_then(|mut total| {
        total.merge(decode(higher)?);
        Ok(total)
    });
    *lower = encode(merged);
}
