//! What becomes of the edge table's rows: which of their columns are kept, and whether each is given both ways.

use std::collections::{BTreeMap, BTreeSet};

use phantom_format::columns::{Field, decimal};
use serde::{Deserialize, Serialize};

use crate::{Chunk, Chunks, Error};

/// A row is held whole, and so is a piece of every column for each thread of a load.
const MOST_COLUMNS: usize = 256;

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

/// The fields with these `names`, and then their decimals' digits. The edge table has `fields`, its ends first, and has
/// the `skipped` columns in types that cannot be held.
pub(crate) fn choose(
    names: &[String],
    (fields, skipped): (Vec<Field>, Vec<String>),
) -> Result<Vec<Field>, Error> {
    let refuse = |reason: String| Err(Error::Options(format!("--edge-columns: {reason}")));
    if names.len() > MOST_COLUMNS {
        return refuse(format!("at most {MOST_COLUMNS} can be kept"));
    }
    let (ends, fields) = fields.split_at(2);
    let by_name = BTreeMap::from_iter(fields.iter().map(|field| (field.name.as_str(), field)));
    let mut seen = BTreeSet::new();
    let mut kept = Vec::new();
    for name in names {
        if ends.iter().any(|end| end.name == *name) {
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
        if skipped.contains(name) {
            return refuse(format!("`{name:.200}` is of a type that cannot be held, such as a list"));
        }
        let Some(&field) = by_name.get(name.as_str()).filter(|field| field.is_visible()) else {
            let visible = fields.iter().filter(|field| field.is_visible()).take(20);
            let known = Vec::from_iter(visible.map(|field| format!("`{:.100}`", field.name)));
            let known = if known.is_empty() { "only its ids".to_owned() } else { known.join(", ") };
            return refuse(format!("there is no column `{name:.200}`; the edge table has {known}"));
        };
        kept.push(field.clone());
    }
    let digits = names.iter().filter_map(|name| by_name.get(decimal::digits_name(name).as_str()));
    kept.extend(digits.map(|&field| field.clone()));
    Ok(kept)
}
