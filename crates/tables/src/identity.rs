//! Hashes by which a later load knows that it would read the same rows again.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::{Plan, READERS_VERSION, Split};

/// A hash of all that decides which rows some input gives.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Identity([u64; 2]);

impl Identity {
    /// Hashes a description's JSON. If its form changes between releases, files are only read again.
    pub fn of(description: &impl Serialize) -> Self {
        Self::lasting(&(READERS_VERSION, description))
    }

    /// The same for what does not depend on the readers.
    pub(crate) fn lasting(description: &impl Serialize) -> Self {
        let json = serde_json::to_vec(description).expect("it is JSON");
        let hash = blake3::hash(&json);
        let (words, _) = hash.as_bytes().as_chunks();
        Self([words[0], words[1]].map(u64::from_le_bytes))
    }
}

/// By its number, that of each table of some `splits`. Only a spec has more than one.
pub(crate) fn of_tables(splits: &[Split]) -> BTreeMap<usize, Identity> {
    let firsts = splits.chunk_by(|a, b| a.table_number() == b.table_number()).map(|splits| &splits[0]);
    firsts.map(|split| (split.table_number(), Identity::of(&split.table))).collect()
}

/// The same, unless they are of no spec.
pub(crate) fn of_spec(splits: &[Split]) -> BTreeMap<usize, Identity> {
    of_tables(if splits.first().is_some_and(|split| split.table.shape.is_some()) { splits } else { &[] })
}

impl Plan {
    /// That of each split of the vertex table. One has none if nothing would show that its file has changed.
    pub fn vertex_identities(&self) -> Vec<Option<Identity>> {
        let tables = of_tables(&self.vertices);
        let identity = |split @ Split { file, format, range, table: _ }: &Split| {
            Some(Identity::of(&(
                &file.path,
                split.proofs()?,
                format.without_stamps(),
                range,
                tables[&split.table_number()],
            )))
        };
        self.vertices.iter().map(identity).collect()
    }
}
