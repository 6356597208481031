//! What follows when an attempt meets a fault: it is tried again, rerouted or narrowed, or its work is failed.

use std::time::Duration;

use phantom_api::ErrorKind;
use phantom_protocol::{Fault, Order, RunId};
use tracing::warn;

use super::{Cluster, SETTLING};
use crate::ids::{LoadKey, NodeId, PassId};
use crate::membership::Suspect;
use crate::runs::{Group, PassProgress, Work, memory};
use crate::scheduler::leeway;
use crate::tables::records::End;

/// How long nothing starts after a blob could not be read, so that repair can find or mend it.
const MENDING: Duration = Duration::from_secs(1);

impl Cluster {
    pub(super) fn on_fault(&mut self, run: RunId, work: Work, node: NodeId, fault: &Fault) {
        // A snapshot that cannot be laid out must not be committed without its layout.
        if let (Work::Load(key), Fault::Unreadable(_) | Fault::NoRoom(_) | Fault::OutOfMemory(_)) =
            (&work, fault)
        {
            self.forget_stored_snapshot(key);
        }
        let attempt = self.runs.get(run).expect("it has just reported");
        let group = attempt.group.clone();
        let limit = memory::limit(group.nodes(), self.members.roster());
        match (&work, fault) {
            (Work::Load(key), Fault::Inaccessible(reader, _)) => {
                let mut failed = attempt.held_up();
                failed.extend(self.members.roster().at(reader));
                if !self.change_readers(run, key, &failed, &fault.to_string()) {
                    self.give_up(work, fault);
                }
            }
            (Work::Load(key), _) if self.loads.get_mut(key).offered.give_up_rows(fault) => {
                warn!(%run, %fault, "a load is tried again, and reads all its files");
                self.runs.stop(run, self.members.roster(), &mut self.cx);
            }
            (Work::Load(key), Fault::Input(reason)) if self.loads.get_mut(key).uncut() => {
                warn!(%run, reason, "a load is tried again with each text file in one piece, in case one was cut inside quotes");
                self.runs.stop(run, self.members.roster(), &mut self.cx);
            }
            (Work::Load(key), Fault::Unreadable(reason)) if self.loads[key].splits.were_inherited() => {
                warn!(%run, reason, "a load is tried again without what was stored before");
                self.runs.stop(run, self.members.roster(), &mut self.cx);
                self.loads.get_mut(key).splits.distrusts_earlier = true;
                self.release_splits_of_load(key);
            }
            (Work::Load(key), Fault::NoRoom(_))
                if self.loads.get_mut(key).outgrow_estimate(group.nodes().len(), limit) =>
            {
                warn!(%run, %fault, "a load did not fit in its estimate, and is tried again with more");
                self.runs.stop(run, self.members.roster(), &mut self.cx);
            }
            (Work::Load(key), _)
                if self.loads.get_mut(key).ask_for_all_memory(fault, attempt.has_run_alone) =>
            {
                warn!(%run, %fault, "a load did not fit in a part of the memory, and is tried again with all of it");
                self.runs.stop(run, self.members.roster(), &mut self.cx);
            }
            (&Work::Layout(snapshot), Fault::OutOfMemory(_) | Fault::NoRoom(_)) if !group.spans_ring() => {
                self.enlarge_groups(run, snapshot);
            }
            (&Work::Pass(id), Fault::NoRoom(_)) if !group.spans_ring() => {
                self.enlarge_groups(run, self.passes[id].record.snapshot);
            }
            _ if self.is_excused(&work, fault) => self.recover_from(fault, node, &group),
            (&Work::Pass(id), Fault::RefusedCheckpoint(_)) => {
                // Another attempt may have committed a checkpoint of its own since this one began.
                let refused = attempt.pass().and_then(|(_, progress)| progress.resumed_from);
                if refused == self.passes[id].record.checkpoint {
                    self.replace_checkpoint(id, None);
                }
                self.recover_from(fault, node, &group);
            }
            (&Work::Pass(id), Fault::OutOfMemory(reason)) => self.narrow_pass(run, id, reason),
            (_, Fault::OutOfMemory(_) | Fault::NoRoom(_)) if self.lacks_recallable_nodes(attempt) => {
                self.retry_with_recalled_nodes(run);
            }
            (Work::Load(key), Fault::OutOfMemory(_) | Fault::NoRoom(_)) if self.may_outgrow(&group) => {
                warn!(%run, %fault, "a load does not fit without a machine that may be back, and is tried again");
                // A silent machine will soon have spoken or failed, so only the others are waited for.
                self.loads.get_mut(key).outgrown_ring =
                    self.members.bypassed().is_empty().then(|| group.ring_size());
                self.runs.stop(run, self.members.roster(), &mut self.cx);
            }
            // Repair keeps the table of another snapshot in memory, however wide that is.
            (Work::Layout(_), Fault::OutOfMemory(reason)) if self.replication.is_copying() => {
                warn!(%run, reason, "a layout reached the memory limit beside repair, and will be tried again");
                self.runs.stop(run, self.members.roster(), &mut self.cx);
            }
            _ if self.runs.count_fault(run, fault, self.cx.now()) => {
                if !(matches!(fault, Fault::OutOfMemory(_) | Fault::NoRoom(_))
                    && self.retry_on_other_nodes(run, &fault.to_string()))
                {
                    self.give_up(work, fault);
                }
            }
            (_, Fault::OutOfMemory(reason)) => {
                warn!(%run, reason, "a run reached the memory limit beside other work, and will be tried again");
                self.runs.stop(run, self.members.roster(), &mut self.cx);
            }
            _ => self.recover_from(fault, node, &group),
        }
    }

    /// Stops what a group is doing because it has met a fault, and leaves the cause some time to pass.
    pub(super) fn recover_from(&mut self, fault: &Fault, reporter: NodeId, group: &Group) {
        warn!(node = self.members.roster().process(reporter).id, %fault, "a run has met a fault");
        // Other groups may share some of its nodes. If the fault concerns them too, they will meet it themselves.
        self.interrupt(|attempt| attempt.group.nodes() == group.nodes());
        self.let_cause_pass(fault);
    }

    /// Lets nothing start for a moment, and has a blob that could not be read looked for meanwhile.
    pub(super) fn let_cause_pass(&mut self, fault: &Fault) {
        self.members.pause(SETTLING);
        if let Fault::Unreadable(_) = fault {
            self.replication.request_all_listings();
            // Now, for a tick may never find the cluster steady between one such fault and the next.
            self.repair();
            self.members.pause(MENDING);
        }
    }

    /// A mount that hangs on most machines is waited for. One that hangs on a few is left to the others.
    pub(super) fn on_hung_input(&mut self, run: RunId, key: &LoadKey) {
        let attempt = self.runs.get(run).expect("it has just reported");
        let mount = attempt.hung_mount().expect("a member has said so").to_owned();
        if self.change_readers(run, key, &attempt.held_up(), &format!("{mount} does not answer")) {
            // It may hang on the next machine too, so the work that waits for its memory goes first.
            let load = self.loads.get_mut(key);
            load.hung_on = Some((mount, self.cx.now()));
            load.has_other_readers = true;
        }
    }

    /// Stops an attempt at a load if other machines may read what these nodes have `failed` to, and says whether so.
    fn change_readers(&mut self, run: RunId, key: &LoadKey, failed: &[NodeId], reason: &str) -> bool {
        let attempt = self.runs.get(run).expect("it has just reported");
        let age = self.cx.now() - attempt.started_at;
        let load = self.loads.get_mut(key);
        if !load.change_readers(failed, &attempt.held_up(), attempt.group.nodes(), age, &self.members) {
            return false;
        }
        let machines = Vec::from_iter(load.cut_off.machines());
        warn!(%run, ?machines, reason, "some machines cannot read a load's input, so the others will");
        self.runs.stop(run, self.members.roster(), &mut self.cx);
        true
    }

    /// Whether a fault is not counted against its work, because waiting for a machine or a disk may end it.
    pub(super) fn is_excused(&self, work: &Work, fault: &Fault) -> bool {
        let Fault::Unreadable(_) = fault else {
            return self.members.excuses(fault, matches!(work, Work::Load(_)));
        };
        let snapshot = match *work {
            Work::Layout(snapshot) => Some(snapshot),
            Work::Pass(id) => Some(self.passes[id].record.snapshot),
            _ => None,
        };
        let is_out_of_reach = |object| {
            self.replication.lists(object) && !self.replication.is_reachable(object, self.members.roster())
        };
        // The copy that can be read may be on a node that is about to return, or that sits out.
        self.members.expects_nodes()
            || (self.members.may_regain_a_machine()
                && snapshot.is_some_and(|id| self.replication.objects_of(id).any(is_out_of_reach)))
    }

    /// Counts a fault of the network against the nodes at its ends.
    pub(super) fn judge_link(&mut self, work: &Work, reporter: NodeId, fault: &Fault) {
        let Fault::Network(Some(peer), reason) = fault else { return };
        let Some(peer) = self.members.roster().at(peer) else { return };
        // On a starved host any link may fall silent, and a node whose disk hangs refuses its callers.
        if !self.members.is_strained() && !self.members.roster().is_hung(peer) {
            let (node, times) = self.runs.count_link_fault(work, reporter, peer);
            self.members.note_setbacks(node, times, reason);
        }
    }

    /// Whether the ring has grown since a group was chosen from it, or will if a machine speaks or comes back.
    fn may_outgrow(&self, group: &Group) -> bool {
        group.ring_size() < self.members.ring().nodes().len()
            || !self.members.bypassed().is_empty()
            || self.members.expects_nodes()
    }

    /// A node outside a pass's group has failed to store for it, or to answer it.
    pub(super) fn on_hindrance(&mut self, run: RunId, work: Work, fault: &Fault) {
        warn!(%run, %fault, "a pass needs other replicas");
        if !self.is_excused(&work, fault) && self.runs.count_fault(run, fault, self.cx.now()) {
            return self.give_up(work, fault);
        }
        self.runs.invalidate_routes_where(|attempt| attempt.run == run, &mut self.cx);
        self.members.pause(SETTLING);
    }

    /// Stops an attempt that has not fitted in one of several groups. In a larger group each node has less to hold.
    fn enlarge_groups(&mut self, run: RunId, snapshot: RunId) {
        let nodes = self.runs.get(run).expect("it has just reported").group.nodes().len();
        warn!(%run, nodes, "a group is too small for its work");
        self.scheduler.require_larger_groups(snapshot, nodes);
        self.runs.stop(run, self.members.roster(), &mut self.cx);
    }

    /// A node stopped a pass at its memory limit, so some estimate was too low. Each of its jobs runs again with
    /// nothing beside it, from the checkpoint if there is one, and one that reaches the limit even then fails. Repair is no
    /// attempt, but counts as beside it, and so does work that has only just been stopped.
    fn narrow_pass(&mut self, run: RunId, id: PassId, reason: &str) {
        let pass = &self.passes[id];
        let lanes = pass.record.lanes_at_work(self.algorithms);
        let mut was_narrowed = false;
        for job in pass.jobs() {
            was_narrowed |= self.members.crashes_mut().note_over_memory(job);
        }
        let attempt = self.runs.get(run).expect("it has just reported");
        let mut is_to_blame =
            lanes == 1 && was_narrowed && attempt.has_run_alone && !self.replication.is_copying();
        for job in pass.jobs().filter(|_| lanes == 1) {
            let crashes = self.members.crashes_mut();
            let own = crashes.replace_own_pass(job, id).map(Work::Pass);
            if is_to_blame && attempt.follows.iter().any(|work| Some(work) != own.as_ref()) {
                is_to_blame = !crashes.excuse_over_memory(job);
            }
        }
        if is_to_blame {
            if !attempt.group.spans_ring() {
                return self.enlarge_groups(run, pass.record.snapshot);
            }
            if self.lacks_recallable_nodes(attempt) {
                return self.retry_with_recalled_nodes(run);
            }
            let is_narrower =
                |(_, it): (_, &PassProgress)| it.demands.values().any(|demand| demand.width < it.width);
            if pass.record.lanes.len() > 1 || attempt.pass().is_some_and(is_narrower) {
                // Reading the checkpoint of a wider pass takes memory that the job does not need if it starts again.
                return self.split_pass(id);
            }
            let layout = self.runs.layouts().find(|layout| Some(layout.id) == attempt.layout());
            let shortfall = layout.and_then(|layout| leeway::shortfall(self.view(), pass, layout));
            let reason = shortfall.as_deref().unwrap_or(reason);
            if !self.retry_on_other_nodes(run, reason) {
                self.fail_pass(id, &format!("the job does not fit: {reason}"));
            }
            return;
        }
        warn!(pass = %id, lanes, reason, "a pass reached the memory limit, and its jobs will run one by one");
        self.runs.stop(run, self.members.roster(), &mut self.cx);
        if lanes == 1 {
            return;
        }
        let record = &self.passes[id].record;
        if record.checkpoint.is_none() || !self.algorithms.can_narrow(&Vec::from_iter(record.lanes.iter())) {
            return self.split_pass(id);
        }
        let others = Vec::from_iter(record.open_lanes().map(|(lane, _)| lane).skip(1));
        others.into_iter().for_each(|lane| self.divide_pass(id, [lane]));
    }

    fn give_up(&mut self, work: Work, fault: &Fault) {
        match work {
            Work::Load(key) => {
                let kind = match fault {
                    Fault::Input(_) | Fault::Inaccessible(..) => ErrorKind::Invalid,
                    Fault::OverQuota(_) => ErrorKind::OverQuota,
                    _ => ErrorKind::Refused,
                };
                self.fail_load(&key, kind.because(fault));
            }
            Work::Layout(snapshot) => self.fail_build(snapshot, &fault.to_string()),
            Work::Pass(id) => self.fail_pass(id, &fault.to_string()),
            Work::Sum(_) | Work::Export(_) => unreachable!("sums and exports count their own faults"),
        }
    }

    /// Fails work that has been found to crash its nodes.
    pub(super) fn fail_suspect(&mut self, suspect: Suspect, what_it_did: &str) {
        match suspect {
            Suspect::Job(id) => self.withdraw(id, End::Failed(format!("the job {what_it_did}"))),
            Suspect::Load(key) => {
                self.fail_load(&key, ErrorKind::Refused.because(format!("the load {what_it_did}")))
            }
            Suspect::Layout(snapshot) => {
                self.fail_build(snapshot, &format!("laying out the snapshot {what_it_did}"))
            }
        }
    }

    /// Tells every node that a load has ended. Any of them may have been in one of its attempts.
    pub(super) fn forget_saved_work(&mut self, key: &LoadKey) {
        for session in self.members.roster().sessions() {
            self.cx.send(session, Order::ForgetLoad(self.loads[key].id));
        }
    }

    /// Gives up laying out a snapshot, for the jobs that wait for it now.
    pub(super) fn fail_build(&mut self, snapshot: RunId, reason: &str) {
        self.runs.abandon(&Work::Layout(snapshot), self.members.roster(), &mut self.cx);
        self.members.crashes_mut().clear(&Suspect::Layout(snapshot));
        self.fail_jobs_on(snapshot, reason);
    }

    fn fail_pass(&mut self, id: PassId, reason: &str) {
        for job in self.close_pass(id).jobs_by_lane.concat() {
            self.withdraw(job, End::Failed(reason.to_owned()));
        }
    }

    pub(super) fn fail_jobs_on(&mut self, snapshot: RunId, reason: &str) {
        for job in self.view().open_jobs_on(snapshot) {
            self.withdraw(job, End::Failed(reason.to_owned()));
        }
    }
}
