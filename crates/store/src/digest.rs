//! A hash by which machines compare their copies of a file.

use std::ops;

use serde::{Deserialize, Serialize};

/// A hash of some blocks of a file and of their places. Those of several blocks are joined with `^=`, in any order.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Digest(pub(crate) [u64; 2]);

impl ops::BitXorAssign for Digest {
    fn bitxor_assign(&mut self, other: Self) {
        self.0 = [self.0[0] ^ other.0[0], self.0[1] ^ other.0[1]];
    }
}
