//! The records of the cluster's identity, of the stamps that it has drawn, and of who votes on them.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};

use phantom_api::Process;
use phantom_protocol::{ClusterId, Milestones, Roll, RunId, Term};
use serde::{Deserialize, Serialize};

#[derive(Serialize, Deserialize)]
pub struct RootRecord {
    pub cluster: ClusterId,
    pub batches: u64,
    pub jobs: u64,
    #[serde(default)]
    pub history: History,
    /// The cluster's [uptime](crate::context::Context::uptime) when this was last noted.
    #[serde(default)]
    pub uptime: u64,
    /// See [`Milestones::first_use`].
    #[serde(default = "long_ago")]
    pub first_use: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub gone_back: Option<GoneBack>,
}

/// The latest point at which the operator had the cluster go on from a catalogue that may lack confirmed writes. Whatever was open
/// then may have ended in one of those.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct GoneBack {
    /// The latest term that went on from a catalogue which is known to lack some, or else 0.
    pub term: Term,
    /// The highest id of a batch so far.
    pub batch: u64,
}

fn long_ago() -> Option<u64> {
    Some(Milestones::LONG_AGO)
}

/// The stamps that this catalogue has drawn. See [`Root`](crate::tables::Root).
#[derive(Default, Serialize, Deserialize)]
pub struct History {
    /// Stamps of this term and earlier ones are not questioned.
    pub closed: Term,
    /// The first and the last of each later term.
    pub stamps: VecDeque<RangeInclusive<RunId>>,
    /// The stamp of the last write that revoked or replaced a token or a grant.
    #[serde(default)]
    pub revocation: Option<RunId>,
    /// The stamp of the last write that ended a job or a load. A folder with an earlier one may lack what that stored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub last_end: Option<RunId>,
    /// See [`Milestones::roll`].
    #[serde(default)]
    pub roll: Roll,
    /// See [`Milestones::drain`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub drain: Option<RunId>,
    /// The latest of those that only the nodes have known of, since a restore went past it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forgotten_drain: Option<RunId>,
    /// The stamps that restores have gone past, until the operator gives their writes up.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub skipped: Vec<Range<RunId>>,
    /// Where there may be revocations that the tokens and grants do not reflect, because writes may have been lost there.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub unheard_revocations: Vec<Range<RunId>>,
}

impl History {
    pub fn has_drawn(&self, stamp: RunId) -> bool {
        self.stamps.iter().any(|drawn| drawn.contains(&stamp))
    }

    pub fn knows(&self, stamp: RunId) -> bool {
        stamp.term() <= self.closed || self.has_drawn(stamp)
    }

    /// Whether this stamp's write may be missing, and has not been given up.
    pub fn misses(&self, stamp: RunId) -> bool {
        !self.knows(stamp) || self.skipped.iter().any(|gap| gap.contains(&stamp))
    }

    /// A later revocation of its own says nothing of one that was lost before it.
    pub fn lacks_revocation(&self, revocation: RunId) -> bool {
        let is_unheard = self.unheard_revocations.iter().any(|gap| gap.contains(&revocation));
        let is_own = Some(revocation) == self.revocation || self.has_drawn(revocation);
        Some(revocation) > self.revocation || (is_unheard && !is_own)
    }

    pub fn latest(&self) -> Option<RunId> {
        self.stamps.back().map(|drawn| *drawn.end())
    }
}

/// The first and the last stamp of a term that [`History`] has no room for, or whose writes a restore has replaced.
#[derive(Serialize, Deserialize)]
pub struct PastStamps(pub RangeInclusive<RunId>);

/// The nodes that must have a write's stamp before it is acknowledged. While they change there are several sets, the oldest first.
#[derive(Default, Serialize, Deserialize)]
pub struct VotersRecord {
    pub sets: Vec<Vec<Voter>>,
    /// The places of the sets of which half may never go on without the others.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub indivisible: Vec<usize>,
}

/// A node, and where it was when it was given its vote.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Voter {
    pub node: String,
    pub machine: String,
    pub rack: Option<String>,
}

impl Voter {
    pub fn of(process: &Process) -> Self {
        Self { node: process.id.clone(), machine: process.machine.clone(), rack: process.rack.clone() }
    }
}
