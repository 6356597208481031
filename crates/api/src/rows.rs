//! A few rows of a result, which the nodes pick.

use serde::{Deserialize, Serialize};
use serde_json::Value;
use utoipa::ToSchema;

/// Which rows are wanted: exactly one of `top`, `ids` and `path_to` says. An id is a number or a string.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct RowsRequest {
    /// So many leading rows, the best first.
    pub top: Option<usize>,
    /// With `top`: the column of the result whose greatest values lead.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub by: Option<String>,
    /// The rows of these vertices, in this order. A vertex that has none is left out.
    pub ids: Option<Vec<Value>>,
    /// The rows that `parent` leads through from this vertex back to a source, the source first.
    /// In `temporal_reach` those may be more than `max_depth` allows, and `trace` then finds a path that keeps to it.
    pub path_to: Option<Value>,
    /// Vertex columns to add.
    pub with: Vec<String>,
    /// Who asks, unless it is the operator. The server sets it.
    #[serde(skip)]
    pub user: Option<String>,
}

/// Some rows, column by column.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct Rows {
    /// `id`, the job's own columns, and then those that were asked for.
    pub columns: Vec<RowsColumn>,
    /// If these rows are only the end of a long path, the `path_to` that gives what comes before them.
    pub rest_of_path: Option<Value>,
}

/// One column of some rows.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct RowsColumn {
    /// Its name.
    pub name: String,
    /// Its type.
    pub kind: String,
    /// Dates are days and timestamps are microseconds since 1970, bytes are hexadecimal, and the floats that JSON lacks
    /// are `"NaN"`, `"inf"` and `"-inf"`. A decimal of over 15 significant digits is a string of its digits.
    pub values: Vec<Value>,
    /// The precision and the scale, if these floats are decimals that may have over 15 digits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Vec<u32>>)]
    pub decimal: Option<[u8; 2]>,
}
