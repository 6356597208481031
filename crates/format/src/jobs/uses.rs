//! A job's `uses`: other jobs' results, which its filters read as the columns `alias.column`.
//!
//! A user names a [`Target`] for each alias. Once all those jobs are done, the coordinator [binds](Job::bind) the job
//! to their stored outputs.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Deserializer, Serialize};
use serde_json::Value;

use crate::jobs::Job;

/// The most results that one job may use.
pub const MAX_USES: usize = 16;

const LONGEST_ALIAS: usize = 64;

/// Another job, as a user names it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(untagged)]
pub enum Target {
    /// A job that was submitted earlier.
    Id(u64),
    /// A job of the same batch.
    Name(String),
}

/// A stored output that a job's filters read.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct UsedResult {
    /// What the filters call it.
    pub alias: String,
    /// The run that wrote it.
    pub run: u64,
    /// Which of that run's outputs it is.
    pub lane: u64,
    /// The names of its columns beside `id`, which all the jobs that use it share.
    pub columns: Arc<[String]>,
    /// The snapshot that it is of, if that is not the job's own. It is then joined by the users' ids.
    #[serde(default)]
    pub snapshot: Option<u64>,
    /// If so, the most that a node holds while it joins one shard of it. It is 0 in a pass that an earlier build began.
    #[serde(default)]
    pub shard_bytes: u64,
}

impl Job {
    /// Says which outputs the job's filters read.
    ///
    /// Each filter also gains a last line, a comment that names those outputs. An output never changes, so the text of
    /// a filter then decides its verdicts on a snapshot, as it does for every other job. Lanes, families and caches
    /// can therefore all go on comparing filters by their text.
    pub fn bind(&mut self, used: Vec<UsedResult>) {
        for filter in self.filter.iter_mut().chain(&mut self.sources_where).chain(&mut self.stop_where) {
            *filter += &last_line(&used);
        }
        self.used = used;
    }
}

/// A filter as its user wrote it, given the results that its job was [bound](Job::bind) to. Only that much counts against
/// the limit on a filter's length.
pub fn as_written<'a>(filter: &'a str, used: &[UsedResult]) -> &'a str {
    filter.strip_suffix(&last_line(used)).unwrap_or(filter)
}

fn last_line(used: &[UsedResult]) -> String {
    let describe = |used: &UsedResult| format!(" {}={}/{}", used.alias, used.run, used.lane);
    format!("\n--{}", String::from_iter(used.iter().map(describe)))
}

/// Reads `uses`, which like every optional field may be null.
pub(super) fn or_none<'de, D: Deserializer<'de>>(field: D) -> Result<BTreeMap<String, Target>, D::Error> {
    Option::deserialize(field).map(Option::unwrap_or_default)
}

/// Checks the value of a line's `uses`.
pub(super) fn check(uses: &Value) -> Result<(), String> {
    let Value::Object(uses) = uses else {
        return Err(r#"`uses` must be an object, such as {"c": "cores", "y": 1234}"#.into());
    };
    if uses.len() > MAX_USES {
        return Err(format!("`uses` names {} results, and a job may use {MAX_USES}", uses.len()));
    }
    for (alias, target) in uses {
        let is_word = alias.chars().all(|c| c.is_ascii_alphanumeric() || c == '_')
            && alias.starts_with(|c: char| !c.is_ascii_digit());
        if !is_word || alias.len() > LONGEST_ALIAS {
            return Err(format!(
                "`uses`: {alias:?} cannot be an alias; use 1 to {LONGEST_ALIAS} letters, digits and underscores, \
                 and no digit first"
            ));
        }
        if !target.is_string() && !target.is_u64() {
            return Err(format!("`uses`: {alias} must be the name of a job in this batch, or a job's id"));
        }
    }
    Ok(())
}
