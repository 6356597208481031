//! The records whose latest changes are not acknowledged yet.
//!
//! A write may wait for long, if many voters have just been lost. An answer that shows none of its records need not wait with it, so
//! earlier results and snapshots stay readable. The catalogue notes the [`Extent`] of such writes, so that this holds under the next
//! leader too.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use phantom_api::JobId;
use phantom_catalogue::{Change, Contents};
use phantom_protocol::RunId;
use serde::{Deserialize, Serialize};

use super::History;
use crate::tables::records::{JobRecord, Record, SnapshotRecord};

/// The name under which the catalogue has its [`Extent`].
const EXTENT: &str = "unacknowledged";

/// How much of the catalogue an answer shows.
#[derive(Clone, Copy)]
pub enum Scope {
    Everything,
    Snapshots,
    /// How one job has ended, or that it has not.
    Ending(JobId),
}

/// The records that may have changes which are not acknowledged. No others have.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct Extent {
    snapshots: bool,
    jobs: Option<RangeInclusive<JobId>>,
}

impl Extent {
    const ALL: Self = Self { snapshots: true, jobs: Some(JobId(0)..=JobId(u64::MAX)) };

    fn overlaps(&self, scope: Scope) -> bool {
        match scope {
            Scope::Everything => true,
            Scope::Snapshots => self.snapshots,
            Scope::Ending(job) => self.jobs.as_ref().is_some_and(|jobs| jobs.contains(&job)),
        }
    }
}

/// What must hold before a client is given an answer.
#[derive(Clone, Copy)]
pub struct Condition {
    /// The stamp that must be acknowledged.
    stamp: Option<RunId>,
    /// The latest stamp of earlier leaders. Until it is acknowledged, most voters must at least follow this one.
    inherited: Option<RunId>,
}

impl Condition {
    pub fn holds(self, history: &History) -> bool {
        let is_followed = || history.quorum.is_majority(|node| history.turnout.is_up(node));
        history.acknowledged() >= self.stamp && (history.acknowledged() >= self.inherited || is_followed())
    }
}

pub struct Pending {
    /// The latest stamp of earlier leaders, and the records that may be of its write.
    inherited: (Option<RunId>, Extent),
    /// The stamp that the latest change to any snapshot needs.
    snapshots: Option<RunId>,
    /// The same for each job.
    jobs: BTreeMap<JobId, Option<RunId>>,
    /// What the catalogue says.
    noted: Extent,
}

impl Pending {
    /// For a leader that has yet to write.
    pub fn new(history: &History, contents: &Contents) -> Self {
        let noted = contents.get(EXTENT).and_then(|text| serde_json::from_slice(text).ok());
        let noted = noted.unwrap_or(Extent::ALL);
        Self { inherited: (history.visible(), noted.clone()), snapshots: None, jobs: BTreeMap::new(), noted }
    }

    /// Takes the changes of the write that has just been put together, and adds the extent if that has changed.
    pub fn note(&mut self, changes: &mut Vec<Change>, history: &History) {
        if history.visible() <= history.acknowledged() {
            return;
        }
        for Change::Put(name, _) | Change::Delete(name) in changes.iter() {
            match name.split_once('/') {
                Some((SnapshotRecord::TABLE, _)) => self.snapshots = history.visible(),
                Some((JobRecord::TABLE, id)) => {
                    self.jobs.extend(id.parse().map(|id| (JobId(id), history.visible())));
                }
                _ => {}
            }
        }
        let extent = self.extent(history.acknowledged());
        if extent != self.noted {
            changes.push(Change::Put(EXTENT.into(), serde_json::json!(extent).to_string().into()));
            self.noted = extent;
        }
    }

    pub fn forget_acknowledged(&mut self, history: &History) {
        self.jobs.retain(|_, stamp| *stamp > history.acknowledged());
    }

    /// What an answer of this scope, given now, must wait for.
    pub fn condition_for(&self, scope: Scope, history: &History) -> Condition {
        let (inherited, ref extent) = self.inherited;
        let own = match scope {
            Scope::Everything => history.visible(),
            Scope::Snapshots => self.snapshots,
            Scope::Ending(job) => self.jobs.get(&job).copied().flatten(),
        };
        let earlier = inherited.filter(|_| extent.overlaps(scope));
        Condition { stamp: own.max(earlier).max(history.stamp_of_lost_touch()), inherited }
    }

    fn extent(&self, acknowledged: Option<RunId>) -> Extent {
        let (stamp, inherited) = &self.inherited;
        let inherited = Some(inherited).filter(|_| *stamp > acknowledged);
        let earlier_jobs =
            inherited.iter().flat_map(|it| &it.jobs).flat_map(|jobs| [jobs.start(), jobs.end()]);
        let own_jobs = self.jobs.keys().next().into_iter().chain(self.jobs.keys().next_back());
        let ends = earlier_jobs.chain(own_jobs).copied();
        Extent {
            snapshots: self.snapshots > acknowledged || inherited.is_some_and(|it| it.snapshots),
            jobs: ends.clone().min().zip(ends.max()).map(|(first, last)| first..=last),
        }
    }
}
