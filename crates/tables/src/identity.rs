//! Hashes by which a later load knows that it would read the same rows again.

use std::collections::{BTreeMap, BTreeSet};

use phantom_format::columns::decimal;
use serde::{Deserialize, Serialize};

use crate::entry::Entry;
use crate::split::{Format, Split};
use crate::{Plan, READERS_VERSION};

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

impl Plan {
    /// Which files are read, and for what. It leaves out warnings, estimates and cuts, and is the same on any machine. Its
    /// hash is stored, so its JSON must not change from one release to the next.
    pub fn identity(&self) -> impl Serialize {
        [&self.edges, &self.vertices].map(|splits| {
            let mut files = Vec::from_iter(splits);
            files.dedup_by_key(|split| (&split.file, split.table_number()));
            let of_spec = crate::identity::of_spec(splits);
            // A log or a spec can change a file's rows and leave the file as it is.
            let version = |split: &Split| match (
                split.entry().map(Entry::without_stamps),
                of_spec.get(&split.table_number()),
            ) {
                (None, None) => split.file.version.clone(),
                more => format!("{} {:?}", split.file.version, Identity::of(&more)),
            };
            let files = Vec::from_iter(files.into_iter().map(|it| (&it.file.path, it.file.len, version(it))));
            let headers = BTreeSet::from_iter(splits.iter().filter_map(|split| match &split.format {
                Format::Csv(dialect) => Some(&dialect.names),
                Format::Parquet | Format::Logged(_) => None,
            }));
            let table = splits.first().map(|Split { table, .. }| {
                let columns = table.fields.iter().map(|field| (&field.name, field.kind.to_string()));
                let chosen =
                    BTreeSet::from_iter(table.chosen.iter().map(|name| decimal::owner(name).unwrap_or(name)));
                table.edge_rows.identify((Vec::from_iter(columns), &table.filter, chosen))
            });
            (files, headers, table)
        })
    }
}
