//! The head: the one value on which every change of the catalogue does a compare-and-swap.

use std::collections::BTreeSet;

use bytes::Bytes;
use phantom_runtime::version::CATALOGUE;
use serde::{Deserialize, Serialize};

use crate::store::Error;

/// How many earlier terms a head names. It is written twice a second, so it must stay small.
const ANCESTORS: usize = 8;

/// Names the leader and the extent of the log. It is stored as JSON, so that operators can read it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Head {
    /// The version of the whole catalogue. A leader raises it to its own as it takes over.
    #[serde(default = "unversioned")]
    pub format: u32,
    pub leader: String,
    pub term: u64,
    /// Rises with every swap, so no head ever recurs and a delayed swap can never apply out of turn.
    pub sequence: u64,
    /// The log is the records `start..end`.
    pub start: u64,
    pub end: u64,
    /// Set while a restore replaces a damaged head, so that the empty log is not taken for a new catalogue.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_damaged: bool,
    /// Tells this term from all others. A store that has gone back, or has been emptied, gives out terms again.
    #[serde(default)]
    pub mark: u32,
    /// The terms that led to this one, the latest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub ancestors: Vec<Position>,
    /// Set by a leader that gives up having told no client anything. The head then counts as the one that it took over.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_disowned: bool,
}

/// A term, its leader's mark, and a sequence number that it had reached.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Position(u64, u32, u64);

impl Position {
    fn has_reached(self, other: Self) -> bool {
        (self.0, self.1) == (other.0, other.1) && self.2 >= other.2
    }
}

/// The one field that a head has in every format.
#[derive(Deserialize)]
struct Versioned {
    #[serde(default = "unversioned")]
    format: u32,
}

/// The first format had no number.
fn unversioned() -> u32 {
    1
}

impl Head {
    pub fn decode(bytes: &[u8]) -> Result<Self, Error> {
        let damaged = |error| Error::damaged(format_args!("the catalogue's head is damaged ({error})"));
        let Versioned { format } = serde_json::from_slice(bytes).map_err(damaged)?;
        CATALOGUE.check(format).map_err(|error| Error::unsupported("the catalogue", error))?;
        serde_json::from_slice(bytes).map_err(damaged)
    }

    /// As [`Self::decode`], where a store that has no head yet counts as having an empty log.
    pub fn decode_or_blank(bytes: Option<&[u8]>) -> Result<Self, Error> {
        bytes.map_or_else(|| Ok(Self::default()), Self::decode)
    }

    pub fn encode(&self) -> Bytes {
        serde_json::to_vec(self).expect("a head can be encoded").into()
    }

    /// Fails if there is no log to read.
    pub fn check_log(&self) -> Result<(), Error> {
        match self.is_damaged {
            true => Err(Error::damaged("the catalogue was damaged, and its restore did not finish")),
            false => Ok(()),
        }
    }

    /// Whether this head shows that it came from the `other`, or is the same.
    fn descends_from(&self, other: &Self) -> bool {
        other.lineage().next().is_some_and(|other| self.lineage().any(|own| own.has_reached(other)))
    }

    /// Whether a store with this head has forgotten writes of the leader that ended at `last`, and has none of another's.
    /// That leader's `attempts` to write them back are known by their marks.
    pub fn is_behind(&self, last: &Self, attempts: &BTreeSet<u32>) -> bool {
        self.lineage().next().is_some_and(|Position(_, mark, _)| attempts.contains(&mark))
            || last.descends_from(self) && !self.descends_from(last)
    }

    /// As [`Self::descends_from`], where a term that is too old to be named gets the benefit of the doubt.
    pub fn may_descend_from(&self, other: &Self) -> bool {
        let is_too_old = self.ancestors.get(ANCESTORS - 1).is_some_and(|oldest| oldest.0 > other.term);
        is_too_old || self.descends_from(other)
    }

    /// The terms that count, the latest first.
    fn lineage(&self) -> impl Iterator<Item = Position> {
        let own = Position(self.term, self.mark, self.sequence);
        (!self.is_disowned).then_some(own).into_iter().chain(self.ancestors.iter().copied())
    }

    /// The ancestors of a head that descends directly from this one.
    pub fn as_ancestors(&self) -> Vec<Position> {
        self.lineage().filter(|position| position.0 > 0).take(ANCESTORS).collect()
    }

    /// The head with which `leader` takes over from this one, in a term after `spent_term`.
    pub fn successor(&self, leader: &str, mark: u32, spent_term: u64) -> Self {
        Self {
            format: CATALOGUE.current,
            leader: leader.into(),
            term: self.term.max(spent_term) + 1,
            sequence: self.sequence + 1,
            start: self.start,
            end: self.end,
            is_damaged: self.is_damaged,
            mark,
            is_disowned: false,
            ancestors: self.as_ancestors(),
        }
    }
}
