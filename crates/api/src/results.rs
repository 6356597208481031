//! Where a result is. Its bytes go from nodes straight to the client.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

/// The header in which a node sends a blob's CRC-32C, in decimal.
pub const CHECKSUM_HEADER: &str = "phantom-crc32c";

/// Why a result of `rows` cannot be searched or joined.
pub const NOT_BY_VERTEX: &str = "a result of `rows` has a row for each edge row and none for a vertex, so --ids, --top, --path-to, --with \
    and --join do not apply; fetch all of it with --out or `export`, or narrow the job with `rows_where` and add columns with `values`";

/// How many ids each blob of a part's [`names`](ManifestPart::names) has, but for the last.
pub const NAMES_A_BLOB: usize = 1 << 15;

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
    /// A series of blobs with the string ids of the vertices that its rows name. Without it, those are sought in all parts' `ids`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub names: Option<Blob>,
    /// The same chunks for several columns, which nodes can then make together. `with` is empty if they are too many to list.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub with_series: Option<WithSeries>,
}

/// One shard's chunks of the vertex columns that were asked for.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct WithSeries {
    /// Says which chunk has each vertex.
    pub order: Blob,
    /// A series that has the first chunk of each column, then the second of each, and so on.
    pub chunks: Blob,
    /// How many columns there are.
    pub columns: usize,
}

/// Bytes that nodes hold: `GET {holder}/v1/blobs/{name}`. A name that ends in `-` before its signature is of a series, and takes a number there.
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

    /// The blob with this `number` in a series.
    pub fn numbered(&self, number: impl std::fmt::Display) -> Self {
        let (series, signature) = self.name.split_at(self.unsigned_name().len());
        Self { name: format!("{series}{number}{signature}"), holders: self.holders.clone() }
    }

    /// An unsigned `name` as that of a series and a number, if it may be that.
    pub fn in_series(name: &str) -> Option<(&str, &str)> {
        let series = name.trim_end_matches(|it: char| it.is_ascii_digit());
        series.ends_with('-').then(|| name.split_at(series.len()))
    }
}

impl Manifest {
    /// Every blob that it names.
    pub fn blobs_mut(&mut self) -> impl Iterator<Item = &mut Blob> {
        let of_parts = self.parts.iter_mut().flat_map(|part| {
            let chunks = part.ids.iter_mut().chain(&mut part.with).flatten();
            let series = part.with_series.iter_mut().flat_map(|it| [&mut it.order, &mut it.chunks]);
            [&mut part.output, &mut part.keys].into_iter().chain(chunks).chain(series).chain(&mut part.names)
        });
        of_parts.chain(&mut self.pieces)
    }
}
