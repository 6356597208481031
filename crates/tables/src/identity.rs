//! Hashes by which a later load knows that it would read the same rows again.

use serde::{Deserialize, Serialize};

use crate::{Plan, READERS_VERSION, Split};

/// A hash of all that decides which rows some input gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Identity([u64; 2]);

impl Identity {
    /// Hashes a description's JSON. If its form changes between releases, files are only read again.
    pub fn of(description: &impl Serialize) -> Self {
        let json = serde_json::to_vec(&(READERS_VERSION, description)).expect("it is JSON");
        let hash = blake3::hash(&json);
        let (words, _) = hash.as_bytes().as_chunks();
        Self([words[0], words[1]].map(u64::from_le_bytes))
    }
}

impl Plan {
    /// That of each split of the vertex table. One has none if nothing would show that its file has changed.
    pub fn vertex_identities(&self) -> Vec<Option<Identity>> {
        let table = self.vertices.first().map(|split| Identity::of(&split.table));
        let identity = |Split { file, format, range, table: _ }: &Split| {
            let description = (&file.path, file.len, &file.version, format, range, table);
            (!file.version.is_empty()).then(|| Identity::of(&description))
        };
        self.vertices.iter().map(identity).collect()
    }
}
