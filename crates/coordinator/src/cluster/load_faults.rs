//! The faults after which a load is tried again in another way: with other readers, other pieces or more memory.

use phantom_protocol::{Fault, Order, RunId};
use tracing::warn;

use super::Cluster;
use crate::ids::{LoadKey, NodeId};
use crate::runs::{Group, Work, memory};

impl Cluster {
    /// Deals with a fault if it is one of those, and says whether so.
    pub(super) fn settle_fault_of_load(&mut self, run: RunId, key: &LoadKey, fault: &Fault) -> bool {
        // A snapshot that cannot be laid out must not be committed without its layout.
        if matches!(fault, Fault::Unreadable(_) | Fault::NoRoom(_) | Fault::OutOfMemory(_)) {
            self.forget_stored_snapshot(key);
        }
        // A placement that has not fitted is made anew, perhaps for more nodes.
        self.loads
            .get_mut(key)
            .numbered
            .take_if(|_| matches!(fault, Fault::NoRoom(_) | Fault::OutOfMemory(_)));
        let attempt = self.runs.get(run).expect("it has just reported");
        let nodes = attempt.group.nodes();
        let limit = memory::limit(nodes, self.members.roster());
        let load = self.loads.get_mut(key);
        let why = match fault {
            Fault::Inaccessible(reader, _) => {
                let mut failed = attempt.held_up();
                failed.extend(self.members.roster().at(reader));
                if !self.change_readers(run, key, &failed, &fault.to_string()) {
                    self.give_up(Work::Load(key.clone()), fault);
                }
                return true;
            }
            _ if load.offered.give_up_segments(fault) => "a load is tried again, and reads all its files",
            Fault::Input(_) if load.uncut() => {
                "a load is tried again with each text file in one piece, in case one was cut inside quotes"
            }
            Fault::Unreadable(_) if load.splits.were_inherited() => {
                load.splits.distrusts_earlier = true;
                self.retry(run, fault, "a load is tried again without what was stored before");
                self.release_splits_of_load(key);
                return true;
            }
            Fault::NoRoom(_) if load.outgrow_estimate(nodes.len(), limit) => {
                "a load did not fit in its estimate, and is tried again with more"
            }
            _ if load.ask_for_all_memory(fault, attempt.has_run_alone) => {
                "a load did not fit in a part of the memory, and is tried again with all of it"
            }
            _ => return false,
        };
        self.retry(run, fault, why);
        true
    }

    /// Says whether the ring has grown since a load's group was chosen from it, or will if a machine speaks or comes back. Its
    /// next attempt then waits for that.
    pub(super) fn await_more_nodes(&mut self, key: &LoadKey, group: &Group) -> bool {
        let members = &self.members;
        let is_any_silent = !members.bypassed().is_empty();
        let may_grow =
            group.ring_size() < members.ring().nodes().len() || is_any_silent || members.expects_nodes();
        if may_grow {
            // A silent machine will soon have spoken or failed, so only the others are waited for.
            self.loads.get_mut(key).outgrown_ring = (!is_any_silent).then(|| group.ring_size());
        }
        may_grow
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

    /// Tells every node that a load has ended. Any of them may have been in one of its attempts.
    pub(super) fn forget_saved_work(&mut self, key: &LoadKey) {
        for session in self.members.roster().sessions() {
            self.cx.send(session, Order::ForgetLoad(self.loads[key].id));
        }
    }
}
