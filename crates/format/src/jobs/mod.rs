//! A job as its user wrote it, and the parser of batch files.
//!
//! This module knows no algorithm: each one reads its own parameters from [`Job::params`].

mod batch;
mod edge_query;
mod float_sum;
mod measure;
mod numbers;
mod params;
mod purpose;
mod rounding;
mod share;
mod sources;
mod tallies;
mod totals;
mod uses;

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

pub use batch::{
    BatchError, Line, WORK_FOLDERS, check_name, format_batch, parse_batch, parse_job, restore_integers,
};
pub use edge_query::{EdgeQuery, Wanted};
pub use float_sum::FloatSum;
pub use measure::{End, Measure, Measured, OverRows};
pub use numbers::{Cell, Number, Numbers, Units};
pub use params::Params;
pub use purpose::Purpose;
pub use share::Share;
pub use sources::SourceList;
pub use tallies::Tallies;
pub use totals::{Fold, Function, Packed, Totals};
pub use uses::{MAX_USES, Target, UsedResult, as_written};

/// A vertex as its user names it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(untagged, expecting = "a source must be an int64 or a string")]
pub enum Id {
    /// An id of a snapshot with int64 ids.
    Int(i64),
    /// An id of a snapshot with string ids.
    Text(String),
}

impl fmt::Display for Id {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Int(id) => id.fmt(f),
            Self::Text(id) => write!(f, "{id:?}"),
        }
    }
}

/// What a job does about a source that is unknown or filtered out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum MissingSources {
    /// It fails.
    Fail,
    /// It leaves it out, and lists it in its report.
    Skip,
}

/// What a job does about a vertex that has no passing row.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Isolated {
    /// It is in the job's graph.
    Keep,
    /// It is left out, as if by the job's `where`.
    Drop,
}

/// One line of a batch. It serialises as that line, so it needs a self-describing format.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Job {
    /// Unique in its batch.
    pub name: String,
    /// Whose share of the cluster the job uses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub user: Option<String>,
    /// The algorithm's name.
    pub algorithm: String,
    /// A SQL boolean over vertex columns; the job runs on the subgraph that it induces.
    #[serde(default, rename = "where", skip_serializing_if = "Option::is_none")]
    pub filter: Option<String>,
    /// A SQL boolean over edge columns, `src` and `dst`; the job's graph has the edges of which any row passes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub edge_where: Option<String>,
    /// Whether a vertex with no passing row is in the job's graph. By default it is.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub isolated: Option<Isolated>,
    /// The vertices that the algorithm starts from, if it takes any.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sources: Option<SourceList>,
    /// Instead of `sources`: a SQL boolean that picks them from the job's graph.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sources_where: Option<String>,
    /// What to do about a source that is unknown or filtered out. By default it fails the job.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub missing_sources: Option<MissingSources>,
    /// A SQL boolean for the vertices from which no path goes on, unless they are sources.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub stop_where: Option<String>,
    /// The jobs whose results its filters read, by the aliases that the filters give them.
    #[serde(default, deserialize_with = "uses::or_none", skip_serializing_if = "BTreeMap::is_empty")]
    pub uses: BTreeMap<String, Target>,
    /// Which of its `values` was written first, if that is not the first by name. Its leading rows go by that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_value: Option<String>,
    /// Where those results are stored. Only [`bind`](Self::bind) sets it, and no user can.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub used: Vec<UsedResult>,
    /// Which of its sources to run, if it is one piece of a job that was split. Only the coordinator sets it.
    #[serde(default, rename = "share_of_sources", skip_serializing_if = "Share::is_whole")]
    pub share: Share,
    /// Whether it is answered from the stored rows of the edges, and not from the layout. Only the coordinator sets it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub reads_stored_rows: bool,
    /// Whether its snapshot's load merged or dropped rows, for want of edge columns. Only the coordinator sets it.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub lacks_rows: bool,
    /// How many rows its snapshot stores for that many edges, if its memory may go by rows. Only the coordinator sets it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rows_per_hundred_edges: Option<u64>,
    /// Every other field of the line.
    #[serde(flatten)]
    pub params: Params,
}

impl Job {
    /// Its `where`, `sources_where` and `stop_where`, if it has them.
    pub fn filters(&self) -> impl Iterator<Item = &str> {
        self.filter.iter().chain(&self.sources_where).chain(&self.stop_where).map(String::as_str)
    }

    /// Whether it leaves out the sources that are not in its graph.
    pub fn skips_missing_sources(&self) -> bool {
        self.missing_sources == Some(MissingSources::Skip)
    }

    /// Whether it leaves out the vertices that have no passing row.
    pub fn drops_isolated(&self) -> bool {
        self.isolated == Some(Isolated::Drop)
    }

    /// Whether it says where to start, in either way.
    pub fn has_sources(&self) -> bool {
        self.sources.is_some() || self.sources_where.is_some()
    }
}
