//! A result with one row for each stored row: its own columns, those of its ends, and aggregates over *frames* of earlier rows.
//!
//! These are SQL's window functions with `RANGE` frames, but that a frame may be of another partition than its row's, as the payments
//! that arrive at a payer are. No state belongs to a vertex, so it is no program of the engine. A node moves the rows as the job's
//! [`RowsPlan`] says, within its [`RowsMemory`], and folds each frame as in `slide`.

mod memory;
mod plan;
mod slide;

use std::collections::{BTreeMap, BTreeSet};

use phantom_engine::{Error, Graph, Needs, Result};
use serde::Deserialize;

pub use self::memory::RowsMemory;
pub use self::plan::{Axis, EndColumn, Frame, RowsPlan};
pub use self::slide::{Facts, FrameTotals, Place};
use crate::algorithm::{Planned, SharedAlgorithm};
use crate::values::{MOST_VALUES, check_name};

const MOST_FRAMES: usize = 8;
const MOST_KEPT: usize = 256;
/// The columns that every such result begins with.
const ENDS: [&str; 2] = ["src", "dst"];

/// The parameters of a job of `rows`. Its expressions are parsed only when it is [bound](Self::bind).
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Rows {
    time: Option<String>,
    rows_where: Option<String>,
    keep: Option<Vec<String>>,
    frames: Option<BTreeMap<String, WrittenFrame>>,
    values: Option<BTreeMap<String, String>>,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(deny_unknown_fields, expecting = r#"a frame, such as {"of": "pair", "window": 86400}"#)]
struct WrittenFrame {
    of: Of,
    window: Option<u64>,
}

/// Which rows a frame of the row u → v has.
#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Of {
    Pair,
    Reverse,
    SrcOut,
    SrcIn,
    DstOut,
    DstIn,
}

impl Rows {
    /// What jobs call it.
    pub const NAME: &str = "rows";

    fn kept(&self) -> &[String] {
        self.keep.as_deref().unwrap_or_default()
    }

    fn frames(&self) -> impl Iterator<Item = (&String, &WrittenFrame)> {
        self.frames.iter().flatten()
    }

    /// In order of name.
    fn values(&self) -> impl Iterator<Item = (&String, &String)> {
        self.values.iter().flatten()
    }
}

impl SharedAlgorithm for Rows {
    const HAS_CHOSEN_COLUMNS: bool = true;
    const LANES: usize = 1;
    const IS_DENSE: bool = true;

    fn columns(&self) -> &'static [&'static str] {
        &ENDS
    }

    fn chosen_columns(&self) -> Vec<String> {
        self.kept().iter().chain(self.values().map(|(name, _)| name)).cloned().collect()
    }

    fn needs_stored_rows(&self, _: bool) -> bool {
        true
    }

    fn check(&self, _: bool) -> Result<(), String> {
        let counts = [
            ("frames", self.frames().count(), MOST_FRAMES),
            ("keep", self.kept().len(), MOST_KEPT),
            ("values", self.values().count(), MOST_VALUES),
        ];
        if let Some((field, count, most)) = counts.into_iter().find(|&(_, count, most)| count > most) {
            return Err(format!(
                "`{field}` may have {most} entries, and has {count}; split them among several jobs"
            ));
        }
        if self.time.is_none() && self.frames().next().is_some() {
            return Err("`frames` need `time`, the name of an edge column".into());
        }
        // DuckDB and Spark ignore the case of a column's name.
        let mut taken = BTreeSet::new();
        let kept = self.kept().iter().map(|name| ("keep", name));
        for (field, name) in kept.chain(self.values().map(|(name, _)| ("values", name))) {
            check_name(name, &ENDS).map_err(|reason| format!("`{field}`: {reason}"))?;
            if !taken.insert(name.to_lowercase()) {
                return Err(format!(
                    "`{field}`: the result would have two columns called `{name}`; rename one, or leave it out"
                ));
            }
        }
        Ok(())
    }

    async fn run(_: &[Self], _: &mut Graph) -> Result<()> {
        Err(Error::Failed("only a node can answer it, from the stored rows".into()))
    }

    /// The engine holds nothing of it. See [`RowsMemory`].
    fn needs(_: &[Planned<Self>], _: usize) -> Needs {
        Needs::default()
    }

    fn sweeps(&self, _: usize) -> f64 {
        8.0 + 8.0 * self.frames().count() as f64
    }
}
