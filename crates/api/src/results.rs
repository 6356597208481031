//! Where a result is. Its bytes go from nodes straight to the client.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The header in which a node sends a blob's CRC-32C, in decimal.
pub const CHECKSUM_HEADER: &str = "phantom-crc32c";

/// Why a result of `rows` cannot be searched or joined.
pub const NOT_BY_VERTEX: &str = "a result of `rows` has a row for each edge row and none for a vertex, so --ids, --top, --path-to, --with \
    and --join do not apply; fetch all of it with --out or `export`, or narrow the job with `rows_where` and add columns with `values`";

/// The blobs that make up one job's result.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Manifest {
    /// The names of the columns beside any `id`. The parts that an earlier release stored may lack the last ones.
    pub columns: Vec<String>,
    /// Whether the job chose those names, so that they mean nothing.
    #[serde(default)]
    pub has_chosen_columns: bool,
    /// The column by which rows lead, unless it is the first or another is asked for.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_value: Option<String>,
    /// The vertex columns that each part's `with` follows with one of digits, and their precision and scale where those are known.
    #[serde(default)]
    #[schema(value_type = Object)]
    pub decimals: BTreeMap<String, Option<[u8; 2]>>,
    /// How many rows the result has.
    pub rows: u64,
    /// One for each shard, in order, if it is keyed by vertex.
    pub parts: Vec<ManifestPart>,
    /// Otherwise it is one of `rows`, and has these instead.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub pieces: Vec<Blob>,
}

/// One shard's share of a result.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ManifestPart {
    /// The job's output.
    pub output: Blob,
    /// The shard's vertex keys.
    pub keys: Blob,
    /// The chunks of the shard's id column, if its ids are strings.
    pub ids: Option<Vec<Blob>>,
    /// The chunks of each vertex column that was asked for.
    pub with: Vec<Vec<Blob>>,
}

/// Bytes that nodes hold: `GET {holder}/v1/blobs/{name}`.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Blob {
    /// Opaque, and made of letters, digits, `-` and `_`. Before a client sees it, the server appends an
    /// expiry and a signature, which stand in for a token.
    pub name: String,
    /// The URLs of the nodes with a copy, those that are up first.
    pub holders: Vec<String>,
}

impl Blob {
    /// Its name without the server's signature, which always means the same bytes.
    pub fn unsigned_name(&self) -> &str {
        self.name.split('~').next().unwrap_or_default()
    }
}

impl Manifest {
    /// Every blob that it names.
    pub fn blobs_mut(&mut self) -> impl Iterator<Item = &mut Blob> {
        let of_parts = self.parts.iter_mut().flat_map(|part| {
            let chunks = part.ids.iter_mut().chain(&mut part.with).flatten();
            [&mut part.output, &mut part.keys].into_iter().chain(chunks)
        });
        of_parts.chain(&mut self.pieces)
    }
}
