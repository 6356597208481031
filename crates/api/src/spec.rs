//! A graph that is made of several kinds of table.

use serde::{Deserialize, Deserializer, Serialize};
use utoipa::ToSchema;

/// One kind of edge.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct EdgeTable {
    /// The paths that together make it. One may be given without a list.
    #[serde(deserialize_with = "one_or_many")]
    pub path: Vec<String>,
    /// The value of the text column `type` in all its rows.
    #[serde(rename = "type")]
    pub edge_type: Option<String>,
    /// Its source column, if not `src`.
    pub src: Option<String>,
    /// Its destination column, if not `dst`.
    pub dst: Option<String>,
    /// A SQL boolean over its columns; only rows for which it is true are loaded.
    #[serde(rename = "where")]
    pub filter: Option<String>,
    /// What goes before each source's id. With any prefix, all of the graph's ids are strings.
    pub src_prefix: Option<String>,
    /// The same for each destination.
    pub dst_prefix: Option<String>,
}

/// Some vertices, or some of their properties. Tables are joined by id.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct VertexTable {
    /// The paths that together make it. One may be given without a list.
    #[serde(deserialize_with = "one_or_many")]
    pub path: Vec<String>,
    /// Its id column, if not `id`.
    pub id: Option<String>,
    /// What goes before each id.
    pub prefix: Option<String>,
}

/// Reads a list of paths, a single path, or `null` for none.
pub(crate) fn one_or_many<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<String>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged, expecting = "expected a path or a list of paths")]
    enum Paths {
        One(Option<String>),
        Many(Vec<String>),
    }

    Ok(match Paths::deserialize(deserializer)? {
        Paths::One(path) => path.into_iter().collect(),
        Paths::Many(paths) => paths,
    })
}
