//! What becomes of the edge table's rows: which of their columns are kept, and whether each is given both ways.

use serde::{Deserialize, Serialize};

use crate::{Chunk, Chunks};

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
