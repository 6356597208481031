//! Mistakes that only all of a table's rows together can show. Each table is checked by itself, so no other can hide its mistake.

use serde::{Deserialize, Serialize};

use crate::Error;

/// What must hold once all ids have been read.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checks {
    /// The edge tables of which some row must pass the filter.
    pub keeps_an_edge: Vec<Check>,
    /// The vertex tables that must share an id with the rest of the graph, if both have any.
    pub shares_an_id: Vec<Check>,
}

/// One table that is checked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Check {
    /// Its number among those of its kind.
    pub table: usize,
    /// Its first path, if it is of a spec.
    pub(crate) place: Option<String>,
}

impl Check {
    /// Whether its table may be one of several.
    pub fn is_of_spec(&self) -> bool {
        self.place.is_some()
    }

    /// The refusal of an edge table whose filter keeps no row.
    pub fn keeps_no_edge(&self) -> Error {
        Error::Options(match &self.place {
            None => "--edge-where keeps none of the edge table's rows; if the graph is to have no edges, pass --allow-empty".to_owned(),
            Some(place) => format!("the `where` of {place} keeps none of its rows; if the graph is to have none of them, pass --allow-empty"),
        })
    }

    /// The refusal of a vertex table that shares no id.
    pub fn shares_no_id(&self) -> Error {
        let (table, settings) = match &self.place {
            None => ("the vertex table", "--id"),
            Some(place) => (place.as_str(), "`id` and `prefix`"),
        };
        Error::Options(format!(
            "no id in {table} is an end of any edge; name the column that has the same ids, spelled the same way, \
             with {settings}, or pass --allow-unmatched"
        ))
    }
}
