//! Hashes by which a repeated request, or the same input, is told from another under the same name.

use std::fmt::Display;

use serde::{Deserialize, Serialize};

/// The BLAKE3 hash of a value's JSON, in hexadecimal. That of input files goes on with a slash and the readers' version.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Fingerprint(String);

impl Fingerprint {
    /// Takes time in proportion to the value's size, so it is not called under the leader's lock.
    pub fn of(value: &impl Serialize) -> Self {
        let mut hasher = blake3::Hasher::new();
        serde_json::to_writer(&mut hasher, value).expect("the value is JSON");
        Self(hasher.finalize().to_hex().to_string())
    }

    /// The fingerprint of what this version of the readers makes of an input.
    pub fn read_by(self, readers: impl Display) -> Self {
        Self(format!("{}/{readers}", self.0))
    }

    /// The fingerprint of an input as this user loads it.
    pub fn loaded_by(&self, user: Option<&str>) -> Self {
        let Some(user) = user else { return self.clone() };
        let own = Self::of(&(user, self.hash()));
        self.readers().into_iter().fold(own, Self::read_by)
    }

    /// Without the readers' version.
    pub fn hash(&self) -> &str {
        self.0.split_once('/').map_or(&self.0, |(hash, _)| hash)
    }

    /// Says why an `earlier` load or snapshot is not taken for one of this input.
    pub fn difference_from(&self, earlier: Option<&Self>) -> &'static str {
        match earlier.is_some_and(|earlier| earlier.readers() == self.readers()) {
            true => "whose input or loader was different",
            false => {
                "whose input was different, or was read by another release and may have given other rows"
            }
        }
    }

    /// Earlier releases did not record this, and a generator has none.
    pub fn readers(&self) -> Option<&str> {
        self.0.split_once('/').map(|(_, readers)| readers)
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}
