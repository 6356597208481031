//! What becomes of the edge table's rows: which of their columns are kept, and whether each is given both ways.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::findings::Findings;
use crate::survey::by_name;
use crate::{Chunk, Chunks, Error};

/// A row is held whole, and so is a piece of every column for each thread of a load.
pub const MOST_COLUMNS: usize = 256;

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct EdgeRows {
    /// How many of the table's fields are kept, after its two ids. The rest are read only for the filter.
    pub columns: usize,
    pub is_undirected: bool,
}

impl EdgeRows {
    /// Follows each chunk with its reverse, if rows are undirected.
    pub fn with_reverses(self, chunks: Chunks) -> Chunks {
        if !self.is_undirected {
            return chunks;
        }
        Box::new(chunks.flat_map(|chunk| {
            let reverse = match &chunk {
                Ok(Chunk::Edges { src, dst, columns }) => {
                    Some(Ok(Chunk::Edges { src: dst.clone(), dst: src.clone(), columns: columns.clone() }))
                }
                _ => None,
            };
            std::iter::once(chunk).chain(reverse)
        }))
    }

    /// The `identity` of a table, with these settings unless they are the default. Earlier releases stored its hash.
    pub fn identify<T: Serialize>(self, identity: T) -> impl Serialize + use<T> {
        #[derive(Serialize)]
        #[serde(untagged)]
        enum Identity<T> {
            Plain(T),
            With(T, EdgeRows),
        }
        if self == Self::default() { Identity::Plain(identity) } else { Identity::With(identity, self) }
    }
}

/// Fails unless the edge `tables` have columns with these `names` that may be kept.
pub(crate) fn check(names: &[String], tables: &[Findings]) -> Result<(), Error> {
    let refuse = |reason: String| Err(Error::Options(format!("--edge-columns: {reason}")));
    if names.len() > MOST_COLUMNS {
        return refuse(format!("at most {MOST_COLUMNS} can be kept"));
    }
    let offered = || tables.iter().flat_map(Findings::offered);
    let mut seen = BTreeSet::new();
    for name in names {
        if tables.iter().flat_map(|table| &table.ids).any(|end| end.name == name) {
            return refuse(format!("`{name:.200}` holds ids, which are always kept; leave it out"));
        }
        if name == "src" || name == "dst" {
            return refuse(format!(
                "`{name}` stands for an edge's end in filters and answers; rename it to keep it"
            ));
        }
        if !seen.insert(name) {
            return refuse(format!("`{name:.200}` is named twice"));
        }
        if !offered().any(|(_, found)| found.name == *name) {
            let known = by_name(offered()).into_iter().take(20);
            let known = Vec::from_iter(known.map(|forms| format!("`{:.100}`", forms[0].1.name)));
            let known = if known.is_empty() { "only its ids".to_owned() } else { known.join(", ") };
            return refuse(format!("there is no column `{name:.200}`; the edge table has {known}"));
        };
    }
    Ok(())
}
