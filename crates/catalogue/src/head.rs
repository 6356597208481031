//! The head: the one value on which every change of the catalogue does a compare-and-swap.

use bytes::Bytes;
use phantom_runtime::version::CATALOGUE;
use serde::{Deserialize, Serialize};

use crate::store::Error;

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

    /// Whether a store that has this head has forgotten the `later` one. Another leader in the same term is a rival, which
    /// took over after the store went back and may have writes of its own.
    pub fn precedes(&self, later: &Self) -> bool {
        let is_same_term = self.term == later.term && self.leader == later.leader;
        self.term < later.term || is_same_term && self.sequence < later.sequence
    }

    /// The head with which `leader` takes over from this one, in a term after `spent_term`.
    pub fn successor(&self, leader: &str, spent_term: u64) -> Self {
        Self {
            format: CATALOGUE.current,
            leader: leader.into(),
            term: self.term.max(spent_term) + 1,
            sequence: self.sequence + 1,
            start: self.start,
            end: self.end,
            is_damaged: self.is_damaged,
        }
    }
}
