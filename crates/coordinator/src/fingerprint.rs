//! Hashes by which a repeated request, or the same input, is told from another under the same name.

use serde::{Deserialize, Serialize};

/// The BLAKE3 hash of a value's JSON, in hexadecimal.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(String);

impl Fingerprint {
    /// Takes time in proportion to the value's size, so it is not called under the leader's lock.
    pub fn of(value: &impl Serialize) -> Self {
        let mut hasher = blake3::Hasher::new();
        serde_json::to_writer(&mut hasher, value).expect("the value is JSON");
        Self(hasher.finalize().to_hex().to_string())
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}
