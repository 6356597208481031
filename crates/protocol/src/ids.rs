//! Numbers that are never used twice, although only a leader's term is ever written down.
//!
//! An epoch or a run is the term in its upper half and a count in its lower half. So neither costs a write
//! to the catalogue, and whatever a later leader numbers is higher than anything an earlier one did.

use std::fmt;

use phantom_format::graph::Series;
use phantom_format::jobs::UsedResult;
use phantom_storage::{Kind, Object};
use phantom_transport::Epoch;
use serde::{Deserialize, Serialize};

/// Drawn when a catalogue is first used. It keeps a blank catalogue from adopting, and then sweeping, the
/// disks of another cluster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

/// One coordinator's time as leader.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Term(pub u64);

impl Term {
    /// The term that an epoch belongs to.
    pub fn of(epoch: Epoch) -> Self {
        Self(epoch.0 >> 32)
    }

    /// The epoch with which this term begins.
    pub fn first_epoch(self) -> Epoch {
        Epoch(self.0 << 32)
    }

    /// The first run of this term.
    pub fn first_run(self) -> RunId {
        RunId(self.0 << 32)
    }
}

/// One attempt at a load, a layout or a pass. It names the attempt's exchange and all that it stores, so two
/// attempts can never mix their messages or their files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RunId(pub u64);

impl RunId {
    /// The term in which it ran.
    pub fn term(self) -> Term {
        Term(self.0 >> 32)
    }

    /// One series of the pieces of the snapshot that this run loaded.
    pub fn series(self, series: Series) -> Object {
        Object { kind: Kind::Snapshot, run: self.0, number: series as u64 }
    }

    /// Every series that a snapshot may have. Those that this one lacks are never stored or listed.
    pub fn all_series(self) -> [Object; Series::ALL.len()] {
        Series::ALL.map(|series| self.series(series))
    }

    /// The ids of the snapshot that this run loaded. They outlive its body, for the sake of results.
    pub fn ids(self) -> Object {
        self.series(Series::Ids)
    }

    /// The topology and properties of the snapshot that this run loaded.
    pub fn body(self) -> Object {
        self.series(Series::Body)
    }

    /// The edge columns of the snapshot that this run loaded, if it keeps any.
    pub fn rows(self) -> Object {
        self.series(Series::Rows)
    }

    /// The origins of the rows of the snapshot that this run loaded, if that was from files.
    pub fn origins(self) -> Object {
        self.series(Series::Origins)
    }

    /// The output of one lane of this pass: one piece for each shard.
    pub fn output(self, lane: usize) -> Object {
        Object { kind: Kind::Output, run: self.0, number: lane as u64 }
    }

    /// The state of this pass at a superstep: one piece for each shard.
    pub fn checkpoint(self, superstep: u64) -> Object {
        Object { kind: Kind::Checkpoint, run: self.0, number: superstep }
    }
}

/// The output that a job has been bound to.
pub fn used_output(used: &UsedResult) -> Object {
    RunId(used.run).output(used.lane as usize)
}

impl fmt::Display for RunId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}.{}", self.term().0, self.0 as u32)
    }
}
