//! What follows from the nodes' listings of their disks: repairs, and the deletion of what belongs to nothing.

use phantom_protocol::{Fault, Order, RunId, Term};
use phantom_storage::{Kind, Object, Stock};
use tracing::warn;

use super::Cluster;
use crate::ids::NodeId;
use crate::view::View;

impl Cluster {
    pub(super) fn repair(&mut self) {
        let in_use = self.objects_in_use();
        let awaited = self.awaited_objects();
        self.retire_nodes();
        self.reconcile_standings();
        self.replication.repair(&self.members, &in_use, &awaited, &mut self.cx);
    }

    pub(super) fn on_repair_done(&mut self, node: NodeId, stock: &Stock, fault: Option<Fault>) {
        self.members.note_withholding(node, stock.is_withholding);
        let has_fetched = self.replication.is_fetching(node);
        let fault = self.replication.finish_task(node, stock, fault, &mut self.cx);
        self.repaired.0 |= has_fetched && fault.is_none();
        self.members.note_danger(node, stock.is_endangered);
        self.reconcile_standings();
        self.sweep(node, stock);
        self.discard_rotten_packs(node, stock);
        self.due.held_commits = true;
        let Some(fault) = fault else { return };
        warn!(node = self.members.roster().process(node).id, %fault, "a copy could not be rebuilt");
        self.note_refusal(node, &fault);
        if let Fault::Disk(address, reason) = fault {
            self.on_disk_fault(&address, &reason);
        }
    }

    /// A pack whose table fails its checksum may hold the last copy of anything, and may yet be read. So it is kept while
    /// anything lacks a copy, and while the catalogue may not list all that needs one. The other copies are known only from
    /// listings, so all nodes first list their disks again.
    fn discard_rotten_packs(&mut self, node: NodeId, stock: &Stock) {
        if !stock.rotten_packs.is_empty() && self.has_all_copies() {
            self.replication.propose_discard(node, &stock.rotten_packs, self.cx.now());
        }
        for (node, packs) in self.replication.take_due_discards(self.members.roster()) {
            if let Some(session) = self.members.roster().session_of(node).filter(|_| self.has_all_copies()) {
                self.cx.send_after_commit(session, Order::Discard(packs));
            }
        }
    }

    fn has_all_copies(&self) -> bool {
        self.tables.lists_everything() && self.has_all_known_copies()
    }

    pub(super) fn has_all_known_copies(&self) -> bool {
        self.members.is_assembled()
            && self.members.doubt_about_catalogue().is_none()
            && self.replication.is_all_durable(&self.members)
    }

    /// Has a node delete whatever it lists that belongs to nothing, and has what may belong to something repaired.
    pub(super) fn sweep(&mut self, node: NodeId, stock: &Stock) {
        let (mut kept, mut garbage): (Vec<_>, Vec<_>) =
            self.replication.unlisted(stock).partition(|&object| self.tables.may_be_unlisted(object));
        garbage.retain(|&object| is_garbage(self.view(), object));
        kept.retain(|object| object.kind != Kind::Checkpoint);
        self.replication.note_unlisted(node, stock, &kept);
        let Some(session) = self.members.roster().session_of(node).filter(|_| !garbage.is_empty()) else {
            return;
        };
        // A node that has yet to arrive may prove that the catalogue has forgotten these. Every later listing brings them up again.
        if !self.members.is_assembled() {
            self.replication.request_listing(node);
        } else if self.members.doubt_about_catalogue().is_none() {
            garbage.into_iter().for_each(|object| self.cx.delete_after_commit(session, object));
        } else {
            self.has_spared_garbage = true;
        }
    }
}

fn is_garbage(view: View, object: Object) -> bool {
    let run = RunId(object.run);
    // What a later leader wrote is unknown here, and this one has been deposed without knowing it yet.
    run.term() <= Term::of(view.members.epoch())
        && !view.replication.lists(object)
        && view.runs.get(run).is_none()
        && !view.loads.iter().any(|load| load.goes_on_from(object))
        && !view.tables.may_be_unlisted(object)
}
