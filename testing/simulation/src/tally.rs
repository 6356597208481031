//! What happened in a run.

use std::collections::BTreeMap;
use std::fmt;

/// How often each thing happened. Two runs of one seed have equal tallies.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Tally(BTreeMap<String, u64>);

impl Tally {
    /// How often `what` happened.
    pub fn get(&self, what: &str) -> u64 {
        self.0.get(what).copied().unwrap_or(0)
    }

    /// The sum of two.
    pub fn merge(mut self, other: Self) -> Self {
        other.0.iter().for_each(|(what, &count)| self.add(what, count));
        self
    }

    pub(crate) fn add(&mut self, what: &str, count: u64) {
        *self.0.entry(what.into()).or_default() += count;
    }
}

impl fmt::Display for Tally {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(what, count)| writeln!(f, "{count:>12}  {what}"))
    }
}
