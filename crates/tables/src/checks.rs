//! Mistakes that only all of a table's rows together can show. Each table is checked by itself, so no other can hide its mistake.

use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{Error, Plan};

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
    /// The numbers of its [origins](Plan::origins), if it has edges and is of a spec.
    pub origins: Option<Range<usize>>,
}

impl Check {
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

impl Plan {
    /// Tells the checks of a spec's edge tables which origins are theirs. A load counts the rows of each origin.
    pub(crate) fn find_checked_origins(&mut self) {
        if self.checks.keeps_an_edge.iter().all(|check| check.place.is_none()) {
            return;
        }
        let tables =
            Vec::from_iter(self.origins().iter().map(|it| self.edges[it.splits.start].table_number()));
        let first_of = |table| tables.partition_point(|&other| other < table);
        for check in &mut self.checks.keeps_an_edge {
            check.origins = Some(first_of(check.table)..first_of(check.table + 1));
        }
    }
}
