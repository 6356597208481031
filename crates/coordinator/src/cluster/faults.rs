//! What follows when an attempt meets a fault: it is tried again, rerouted or narrowed, or its work is failed.
//! What only loads do is in [`load_faults`](super::load_faults), and what follows a lack of memory in [`misfits`](super::misfits).

use std::time::Duration;

use phantom_api::ErrorKind;
use phantom_protocol::{Fault, RunId};
use tracing::warn;

use super::{Cluster, SETTLING};
use crate::ids::{NodeId, PassId};
use crate::membership::Suspect;
use crate::runs::{Group, Work};
use crate::tables::records::End;

/// How long nothing starts after a blob could not be read, so that repair can find or mend it.
const MENDING: Duration = Duration::from_secs(1);

impl Cluster {
    pub(super) fn on_fault(&mut self, run: RunId, work: Work, node: NodeId, fault: &Fault) {
        if let Work::Load(key) = &work
            && self.settle_fault_of_load(run, key, fault)
        {
            return;
        }
        let attempt = self.runs.get(run).expect("it has just reported");
        let group = attempt.group.clone();
        let lacks_memory = matches!(fault, Fault::OutOfMemory(_) | Fault::NoRoom(_));
        match (&work, fault) {
            (&Work::Layout(snapshot), _) if lacks_memory && !group.spans_ring() => {
                self.enlarge_groups(run, snapshot);
            }
            (&Work::Pass(id), Fault::NoRoom(_)) if !group.spans_ring() => {
                self.enlarge_groups(run, self.passes[id].record.snapshot);
            }
            _ if self.is_excused(&work, fault) => self.recover_from(fault, node, &group),
            (&Work::Pass(id), Fault::RefusedCheckpoint(_)) => {
                self.replace_checkpoint(id, None);
                self.recover_from(fault, node, &group);
            }
            (&Work::Pass(id), Fault::OutOfMemory(reason)) => self.narrow_pass(run, id, reason),
            _ if lacks_memory && self.lacks_recallable_nodes(attempt) => self.retry_with_recalled_nodes(run),
            (Work::Load(key), _) if lacks_memory && self.await_more_nodes(key, &group) => {
                self.retry(
                    run,
                    fault,
                    "a load does not fit without a machine that may be back, and is tried again",
                );
            }
            // Repair keeps the table of another snapshot in memory, however wide that is.
            (Work::Layout(_), Fault::OutOfMemory(_)) if self.replication.is_copying() => {
                self.retry(
                    run,
                    fault,
                    "a layout reached the memory limit beside repair, and will be tried again",
                );
            }
            _ if self.runs.count_fault(run, fault, self.cx.now()) => {
                if !(lacks_memory && self.retry_on_other_nodes(run, &fault.to_string())) {
                    self.give_up(work, fault);
                }
            }
            (_, Fault::OutOfMemory(_)) => {
                self.retry(
                    run,
                    fault,
                    "a run reached the memory limit beside other work, and will be tried again",
                );
            }
            _ => self.recover_from(fault, node, &group),
        }
    }

    /// Stops one attempt, whose work the scheduler then finds waiting.
    pub(super) fn retry(&mut self, run: RunId, fault: &Fault, why: &str) {
        warn!(%run, %fault, "{why}");
        self.runs.stop(run, self.members.roster(), &mut self.cx);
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

    /// Whether a fault is not counted against its work, because waiting for a machine or a disk may end it.
    pub(super) fn is_excused(&self, work: &Work, fault: &Fault) -> bool {
        if let Fault::Network(peer, _) = fault {
            let peer = peer.as_ref().and_then(|peer| self.members.roster().at(peer));
            return self.members.is_strained() || peer.is_some_and(|peer| !self.members.is_at_hand(peer));
        }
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

    /// A node outside a pass's group has failed to store for it, or to answer it.
    pub(super) fn on_hindrance(&mut self, run: RunId, work: Work, fault: &Fault) {
        warn!(%run, %fault, "a pass needs other replicas");
        if !self.is_excused(&work, fault) && self.runs.count_fault(run, fault, self.cx.now()) {
            return self.give_up(work, fault);
        }
        self.runs.invalidate_routes_where(|attempt| attempt.run == run, &mut self.cx);
        self.members.pause(SETTLING);
    }

    pub(super) fn give_up(&mut self, work: Work, fault: &Fault) {
        match work {
            Work::Load(key) => {
                let kind = match fault {
                    Fault::Input(_) | Fault::Inaccessible(..) => ErrorKind::Invalid,
                    Fault::OverQuota(_) => ErrorKind::OverQuota,
                    _ => ErrorKind::Refused,
                };
                let reason = self.loads[&key].source.name_file_in(&fault.to_string());
                self.fail_load(&key, kind.because(reason));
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

    /// Gives up laying out a snapshot, for the jobs that wait for it now.
    pub(super) fn fail_build(&mut self, snapshot: RunId, reason: &str) {
        self.runs.abandon(&Work::Layout(snapshot), self.members.roster(), &mut self.cx);
        self.members.crashes_mut().clear(&Suspect::Layout(snapshot));
        self.fail_jobs_on(snapshot, reason);
    }

    pub(super) fn fail_pass(&mut self, id: PassId, reason: &str) {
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
