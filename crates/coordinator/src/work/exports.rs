//! Exports, from their request until a while after their end.
//!
//! None is in the catalogue. The destination shows which files are whole, and the client repeats its request, so a new
//! leader goes on where the last one stopped.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use phantom_api::{ErrorKind, JobId, Result};
use phantom_protocol::{ExportFile, ExportPlan, Fault};
use phantom_storage::Object;

use super::cut_off::{CutOff, QUICK_SEARCH};
use crate::ids::{ExportKey, NodeId};
use crate::membership::Membership;

/// How long an outcome is kept for its client. One that asks later has the export checked and finished again.
const REMEMBERED: Duration = Duration::from_secs(60);

/// The pause after an attempt that staged nothing, which doubles with each further one.
const FIRST_BACKOFF: Duration = Duration::from_millis(100);
const LONGEST_BACKOFF: Duration = Duration::from_secs(4);

/// How often machines are left out of one export for a call that may be only slow.
const CHANGES_OF_WRITERS: u32 = 3;

pub struct Export {
    pub user: Option<String>,
    /// The jobs whose results it reads.
    pub jobs: BTreeSet<JobId>,
    pub plan: Arc<ExportPlan>,
    /// The files that have yet to be staged. It is empty before the destination is prepared, and while it is published.
    pub unstaged: BTreeSet<ExportFile>,
    pub is_prepared: bool,
    /// How many attempts have started since a file was last staged.
    pub fruitless_attempts: u32,
    /// When the first of them met a fault.
    pub faulty_since: Option<Duration>,
    pub last_fault: Option<Fault>,
    /// The machines that could not write to its destination.
    pub cut_off: CutOff,
    /// The machines that have staged a file.
    pub served: CutOff,
    /// Whether those have ever been most of the machines.
    has_failed_most: bool,
    /// How many attempts [`Self::change_writers`] has ended.
    changes_of_writers: u32,
    /// When its next attempt may start.
    pub not_before: Duration,
    /// When its client last asked about it.
    pub asked_at: Duration,
    /// Why it has no attempt.
    pub waiting: Option<String>,
    /// Whether an attempt at it has been stopped to make room for other work.
    pub was_suspended: bool,
}

impl Export {
    pub fn new(user: Option<String>, jobs: &[JobId], plan: Arc<ExportPlan>, now: Duration) -> Self {
        Self {
            user,
            jobs: jobs.iter().copied().collect(),
            plan,
            unstaged: BTreeSet::new(),
            is_prepared: false,
            fruitless_attempts: 0,
            faulty_since: None,
            last_fault: None,
            cut_off: CutOff::default(),
            served: CutOff::default(),
            has_failed_most: false,
            changes_of_writers: 0,
            not_before: now,
            asked_at: now,
            waiting: None,
            was_suspended: false,
        }
    }

    /// From 0 to 1.
    pub fn progress(&self) -> f64 {
        let files: usize = self.plan.tables.iter().map(|table| table.folder.shards as usize).sum();
        if self.is_prepared { 1.0 - self.unstaged.len() as f64 / files.max(1) as f64 } else { 0.0 }
    }

    /// All that its nodes read.
    pub fn objects(&self) -> Vec<Object> {
        let snapshot = self.plan.snapshot.id;
        let outputs = self.plan.tables.iter().flat_map(|table| &table.results).map(|result| result.output);
        let body = (!self.plan.properties.is_empty()).then_some(snapshot.body());
        let earlier_ids = self.plan.earlier_loads.iter().map(|earlier| earlier.id.ids());
        [snapshot.ids()].into_iter().chain(earlier_ids).chain(body).chain(outputs).collect()
    }

    /// Whether a table of either would lie at or inside one of the other.
    pub fn shares_a_folder_with(&self, plan: &ExportPlan) -> bool {
        let encloses = |outer: &ExportPlan, inner: &ExportPlan| {
            let folders = BTreeSet::from_iter(
                outer.tables.iter().map(|table| Path::new(&table.folder.path).as_os_str()),
            );
            let mut paths = inner.tables.iter().map(|table| Path::new(&table.folder.path));
            // The tables of one export have the same folders above them.
            let above = paths.next().into_iter().flat_map(Path::ancestors);
            above.chain(paths).any(|folder| folders.contains(folder.as_os_str()))
        };
        encloses(&self.plan, plan) || encloses(plan, &self.plan)
    }

    /// An attempt that was stopped for other work does not count towards giving up.
    pub fn note_suspension(&mut self) {
        self.was_suspended = true;
        self.fruitless_attempts = self.fruitless_attempts.saturating_sub(1);
    }

    /// Leaves the files of a node's machine to the others. If most have failed, the earlier ones are forgiven.
    pub fn note_cut_off(&mut self, node: NodeId, members: &Membership) {
        let is_new = self.cut_off.with(&[node], members) != self.cut_off;
        // The destination has served most machines and never this one, so the attempt has only found another that is cut off.
        if is_new
            && self.served.is_most_of(members.ring().nodes(), members)
            && !self.served.contains(node, members)
        {
            self.fruitless_attempts = self.fruitless_attempts.saturating_sub(1);
        }
        self.cut_off = self.cut_off.with(&[node], members);
        if self.cut_off.is_most_of(members.ring().nodes(), members) {
            self.cut_off = CutOff::default().with(&[node], members);
            self.has_failed_most = true;
        }
    }

    /// Returns whether the attempt is to be followed by one in which the machines of the nodes that are `held_up` write nothing.
    ///
    /// Nobody is forgiven here, and the attempt does not count towards giving up. So a destination that is slow for all machines,
    /// or a file that is slow wherever it is written, costs a few attempts and is then waited for.
    pub fn change_writers(&mut self, held_up: &[NodeId], members: &Membership) -> bool {
        let cut_off = self.cut_off.with(held_up, members);
        if self.changes_of_writers == CHANGES_OF_WRITERS
            || cut_off == self.cut_off
            || cut_off.is_most_of(members.ring().nodes(), members)
        {
            return false;
        }
        self.changes_of_writers += 1;
        self.cut_off = cut_off;
        self.fruitless_attempts = self.fruitless_attempts.saturating_sub(1);
        true
    }

    /// Whether its latest faults may be those of a few machines, and it has not been long in finding them.
    pub fn is_searching(&self, now: Duration) -> bool {
        !self.has_failed_most && self.faulty_since.is_some_and(|since| now < since + QUICK_SEARCH)
    }

    pub fn note_fault(&mut self, fault: &Fault, now: Duration) {
        self.faulty_since.get_or_insert(now);
        self.last_fault = Some(fault.clone());
        self.not_before = now + (FIRST_BACKOFF * (1 << self.fruitless_attempts.min(8))).min(LONGEST_BACKOFF);
    }
}

#[derive(Default)]
pub struct Exports {
    open: BTreeMap<ExportKey, Export>,
    /// Why these open ones have failed. They keep their folders until what they staged has been removed.
    failures: BTreeMap<ExportKey, phantom_api::Error>,
    /// When and how these ended.
    ended: BTreeMap<ExportKey, (Duration, Result<()>)>,
}

impl Exports {
    pub fn get(&self, key: &ExportKey) -> Option<&Export> {
        self.open.get(key)
    }

    pub fn get_mut(&mut self, key: &ExportKey) -> Option<&mut Export> {
        self.open.get_mut(key)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&ExportKey, &Export)> {
        self.open.iter()
    }

    /// How staging has come out, once it is over.
    pub fn staging_outcome(&self, key: &ExportKey) -> Option<Result<()>> {
        let is_staged = self.get(key).is_some_and(|export| export.is_prepared && export.unstaged.is_empty());
        self.failures.get(key).cloned().map(Err).or(is_staged.then_some(Ok(())))
    }

    pub fn check_not_failed(&self, key: &ExportKey) -> Result<()> {
        self.failures.get(key).cloned().map_or(Ok(()), Err)
    }

    pub fn outcome(&self, key: &ExportKey) -> Option<&Result<()>> {
        self.ended.get(key).map(|(_, outcome)| outcome)
    }

    pub fn insert(&mut self, key: ExportKey, export: Export) {
        self.open.insert(key, export);
    }

    pub fn fail_staging(&mut self, key: &ExportKey, error: phantom_api::Error) {
        self.failures.insert(key.clone(), error);
    }

    pub fn end(&mut self, key: &ExportKey, outcome: Result<()>, now: Duration) {
        self.open.remove(key);
        self.failures.remove(key);
        // A client that is told to ask again must not find the same answer.
        if !outcome.as_ref().is_err_and(|error| error.kind == ErrorKind::Unavailable) {
            self.ended.insert(key.clone(), (now, outcome));
        }
    }

    pub fn forget_old_outcomes(&mut self, now: Duration) {
        self.ended.retain(|_, (ended_at, _)| now < *ended_at + REMEMBERED);
    }
}
