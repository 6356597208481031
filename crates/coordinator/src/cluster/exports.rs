//! The life of an export in the state machine: it is admitted, and attempts stage its files until none is left.
//!
//! Preparing and publishing its destination are I/O, which the [exporter](crate::exporter) does before and after.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use phantom_api::{self as api, Error, ExportRequest, Result};
use phantom_protocol::{self as protocol, Directory, ExportFile, ExportPlan, Fault, Order, Route, RunId};
use tracing::{info, warn};

use super::Cluster;
use crate::ids::{ExportKey, NodeId};
use crate::queries::results;
use crate::runs::{Group, Launch, Milestone, Progress, Work};
use crate::scheduler::exports::{Step, next_step, waiting};
use crate::work::{Export, Exports};

/// How many exports one user may have under way. Further ones wait.
const EXPORTS_PER_USER: usize = 4;

/// Requests.
impl Cluster {
    pub fn exports(&self) -> &Exports {
        &self.exports
    }

    /// How an export stands, if it is known. Asking shows that its client still wants it.
    pub fn follow_export(&mut self, key: &ExportKey) -> Option<Result<api::Export>> {
        if let Some(outcome) = self.exports.outcome(key) {
            return Some(outcome.clone().map(|()| api::Export::Done));
        }
        let export = self.exports.get_mut(key)?;
        export.asked_at = self.cx.now();
        Some(Ok(api::Export::Running { progress: export.progress(), waiting: export.waiting.clone() }))
    }

    /// Admits an export, and says whether it is new. It fails with the reason that it must ask again later.
    pub fn begin_export(
        &mut self,
        key: &ExportKey,
        request: &ExportRequest,
        plan: Arc<ExportPlan>,
    ) -> Result<bool, &'static str> {
        if self.follow_export(key).is_some() {
            return Ok(false);
        }
        // A job that has failed may have been run again since. Exporting a result only reads the cluster, as a download does.
        let withdraws = !request.check_only && plan.tables.iter().any(|table| table.folder.shards == 0);
        if withdraws && self.members.doubt_about_catalogue().is_some() {
            return Err("too few machines are up to show that the catalogue has not gone back");
        }
        if self.exports.iter().any(|(_, other)| other.shares_a_folder_with(&plan)) {
            return Err("another export is writing to the same folder");
        }
        let of_its_user = self.exports.iter().filter(|(_, other)| other.user == request.user).count();
        if request.user.is_some() && of_its_user >= EXPORTS_PER_USER {
            return Err("its user has too many exports under way");
        }
        self.exports
            .insert(key.clone(), Export::new(request.user.clone(), &request.jobs, plan, self.cx.now()));
        Ok(true)
    }

    /// Tells an export's client why its exporter waits, or that it no longer does.
    pub fn note_export_waiting(&mut self, key: &ExportKey, reason: Option<String>) {
        self.exports.get_mut(key).expect("only its exporter ends an export").waiting = reason;
    }

    /// Lets the nodes begin on the files that the destination lacks.
    pub fn note_export_prepared(&mut self, key: &ExportKey, unstaged: Vec<ExportFile>) {
        let export = self.exports.get_mut(key).expect("only its exporter ends an export");
        export.unstaged = unstaged.into_iter().collect();
        export.is_prepared = true;
        self.cx.wake_scheduler();
    }

    /// Ends an export at any stage. A leader that is deposed ends it while the nodes still write and report.
    pub fn end_export(&mut self, key: &ExportKey, outcome: Result<()>) {
        self.end_staging(key);
        self.exports.end(key, outcome, self.cx.now());
    }
}

/// Attempts.
impl Cluster {
    pub(super) fn start_exports(&mut self) {
        for key in waiting(self.view()).cloned().collect::<Vec<_>>() {
            let waiting = loop {
                match next_step(self.view(), self.exports.get(&key).expect("it is open")) {
                    Step::MakeRoom(_) | Step::Start { .. } if self.scheduler.holds_exports() => {
                        break Some("it waits while room is made for work that has waited longer".into());
                    }
                    Step::MakeRoom(decision) => self.carry_out(decision),
                    Step::Wait(reason, _) => break Some(reason),
                    Step::Fail(error) => {
                        self.fail_export(&key, error);
                        break None;
                    }
                    Step::Start { assignment, writers, memory } => {
                        self.start_export(&key, &assignment, writers, memory);
                        break None;
                    }
                }
            };
            self.exports.get_mut(&key).expect("it is open").waiting = waiting;
        }
    }

    pub(super) fn start_export(
        &mut self,
        key: &ExportKey,
        assignment: &[NodeId],
        writers: usize,
        memory: u64,
    ) {
        let export = self.exports.get(key).expect("it is open");
        let plan = &export.plan;
        let directory: Directory = match plan.snapshot.text_ids {
            true => results::routes(self.view(), &[plan.snapshot.id.ids()]).into(),
            false => Directory::default(),
        };
        let mut files_by_shard = BTreeMap::<u32, Vec<ExportFile>>::new();
        export.unstaged.iter().for_each(|&file| files_by_shard.entry(file.shard).or_default().push(file));
        let order = |run, _, routes: Vec<Route>| {
            let files = routes
                .iter()
                .filter_map(|route| files_by_shard.get(&route.shard))
                .flatten()
                .copied()
                .collect();
            Order::Export(
                run,
                protocol::Export { plan: plan.clone(), files, routes, directory: directory.clone(), writers },
            )
        };
        let launch = Launch {
            work: Work::Export(key.clone()),
            group: Arc::new(Group::new(assignment, &self.members)),
            inputs: export
                .objects()
                .into_iter()
                .filter_map(|object| self.replication.holders(object))
                .collect(),
            // It stores nothing on any node.
            replicas: Arc::new(vec![Vec::new(); assignment.len()]),
            memory,
            progress: Progress::Export(BTreeSet::new()),
        };
        let run = self.runs.start(launch, order, &mut self.members, &mut self.cx);
        info!(%run, tables = plan.tables.len(), files = export.unstaged.len(), writers, "an export starts");
        let export = self.exports.get_mut(key).expect("it is open");
        export.fruitless_attempts += 1;
        export.waiting = None;
    }

    /// A fault stops this attempt and no other work, and what it has staged stays.
    pub(super) fn on_export_milestone(
        &mut self,
        run: RunId,
        key: &ExportKey,
        node: NodeId,
        milestone: Milestone,
    ) {
        let export = self.exports.get_mut(key).expect("an export has attempts only while it is open");
        match milestone {
            Milestone::Staged(file) => {
                export.unstaged.remove(&file);
                export.served.add(node, &self.members);
                export.fruitless_attempts = 0;
                export.faulty_since = None;
                if export.unstaged.is_empty() {
                    self.end_staging(key);
                }
            }
            Milestone::Failed(fault) => {
                warn!(%run, %fault, "an export has met a fault");
                export.note_fault(&fault, self.cx.now());
                match fault {
                    Fault::Unreadable(_) => self.replication.request_all_listings(),
                    Fault::Input(_) | Fault::Network(None, _) => export.note_cut_off(node, &self.members),
                    _ => {}
                }
                self.runs.stop(run, self.members.roster(), &mut self.cx);
            }
            Milestone::Hung => {
                let held_up = self.runs.get(run).expect("it has just reported").held_up();
                if export.change_writers(&held_up, &self.members) {
                    let machines = Vec::from_iter(export.cut_off.machines());
                    warn!(%run, ?machines, "an export's destination does not answer some machines, so the others will write");
                    self.runs.stop(run, self.members.roster(), &mut self.cx);
                }
            }
            _ => self.runs.stop(run, self.members.roster(), &mut self.cx),
        }
    }

    pub(super) fn fail_export(&mut self, key: &ExportKey, error: Error) {
        self.exports.fail_staging(key, error);
        self.end_staging(key);
    }

    fn end_staging(&mut self, key: &ExportKey) {
        self.runs.abandon(&Work::Export(key.clone()), self.members.roster(), &mut self.cx);
        self.cx.announce_end();
    }
}
