//! What nodes say, and what happens when one fails or falls silent.

use std::collections::BTreeSet;
use std::time::Duration;

use phantom_protocol::{Fault, Hello, NodeHello, Order, Report, RunId, Term};
use phantom_storage::{Object, Stock};
use phantom_transport::Address;
use tracing::{info, warn};

use super::Cluster;
use crate::ids::{NodeId, SessionId};
use crate::membership::{Overlap, RingChange, Suspect, Workload};
use crate::runs::Work;
use crate::view::View;

/// How long nothing starts after a failure. The nodes of a machine die together, and a layout that was built between
/// their deaths would be wasted.
const SETTLING: Duration = Duration::from_millis(200);
/// How long nothing starts after a blob could not be read, so that repair can find or mend it.
const MENDING: Duration = Duration::from_secs(1);
/// About how fast two threads build a layout.
const LAYOUT_BYTES_A_SECOND: f64 = 100e6;

impl Cluster {
    /// Opens a session, or turns it away.
    pub fn hello(&mut self, session: SessionId, hello: Hello) {
        let hello = match hello {
            Hello::Standby(process) => return self.coordinators.connect(session, process, &mut self.cx),
            Hello::Node(hello) => hello,
        };
        self.tables.root.check_stamp_of(&hello);
        match self.members.objection_to(&hello, self.tables.root.cluster()) {
            Some(reason) => {
                self.cx.send(session, Order::Refuse(reason));
                self.cx.hang_up(session);
            }
            None => self.admit(session, &hello),
        }
    }

    /// Takes in what a session brought. One that has ended is fenced: nothing that it still says counts.
    pub fn hear(&mut self, session: SessionId, report: Report) {
        let Some(node) = self.members.roster().node_of(session) else { return };
        self.members.note_sign_of_life(node);
        if self.members.bypassed().contains(&node) {
            self.call_off_hedge();
        }
        match report {
            Report::Heartbeat(memory) => self.members.note_memory(node, memory),
            Report::Run(run, event) => self.on_run_event(run, node, event),
            Report::Stock(stock, fault) => self.on_repair_done(node, &stock, fault),
            Report::Damage => self.replication.request_listing(node),
            Report::Hello(_) => self.fail_node(node),
            Report::Probed(peer, reached) => {
                if self.members.note_probe(node, &peer, reached) {
                    self.update_ring();
                }
            }
        }
    }

    /// Ends a session that broke. If it is a node's, the node has failed.
    pub fn goodbye(&mut self, session: SessionId) {
        self.coordinators.disconnect(session);
        match self.members.roster().node_of(session) {
            Some(node) => self.fail_node(node),
            None => self.cx.hang_up(session),
        }
    }

    fn admit(&mut self, session: SessionId, hello: &NodeHello) {
        // Whoever was at this address is gone, even if its connection has not said so.
        if let Some(earlier) = self.members.roster().at(&hello.address) {
            self.fail_node(earlier);
        }
        let node = self.members.join(session, hello, self.tables.root.cluster(), &mut self.cx);
        if let Some(stamp) = self.tables.root.latest_stamp() {
            self.cx.send_after_commit(session, Order::Stamp(stamp));
        }
        self.replication.add_node(node, &hello.stock, self.cx.now());
        self.attribute_crash(node, hello.crash.as_deref());
        let objects = hello.stock.objects().map(|(object, _)| object);
        self.tables
            .root
            .report_forgotten(&hello.process.id, objects.filter(|&object| !self.replication.lists(object)));
        self.sweep(node, &hello.stock);
        self.update_ring();
    }

    /// Ends the session of a node, if it is up, and every run that depends on it.
    pub(super) fn fail_node(&mut self, node: NodeId) {
        let Some(session) = self.members.roster().session_of(node) else { return };
        self.cx.hang_up(session);
        let was_bypassed = self.members.bypassed().contains(&node);
        let bypassed = if was_bypassed { self.settle_hedge() } else { BTreeSet::new() };
        let was_engaged = self.members.is_engaged(node);
        if was_engaged {
            self.end_epoch();
        }
        self.members.note_failure(node, was_engaged || was_bypassed);
        self.members.pause(SETTLING);
        self.replication.remove_node(node);
        // A machine that was bypassed fails as one, or the rest of it would be given work again.
        bypassed.into_iter().for_each(|other| self.fail_node(other));
        self.update_ring();
    }

    pub(super) fn update_ring(&mut self) {
        self.cx.wake_scheduler();
        let change = self.members.update_ring();
        if change == RingChange::LostEngagedNode {
            self.end_epoch();
        }
        if change != RingChange::None {
            self.replication.note_ring_change();
            self.runs.drop_broken_layouts(&self.members, &mut self.cx);
        }
    }

    /// Ends every attempt. Layouts that were built stay.
    fn end_epoch(&mut self) {
        self.note_incident();
        self.settle_hedge();
        self.members.next_epoch(&mut self.cx);
        self.runs.stop_where(|_| true, self.members.roster(), &mut self.cx);
    }

    /// Ends the epoch because an attempt met a fault, and leaves the cause some time to pass.
    pub(super) fn recover_from(&mut self, fault: &Fault, reporter: NodeId) {
        warn!(node = self.members.roster().process(reporter).id, %fault, "a run has met a fault");
        self.end_epoch();
        self.members.pause(SETTLING);
        if let Fault::Unreadable(_) = fault {
            self.replication.request_all_listings();
            // Now, for a tick may never find the cluster steady between one such fault and the next.
            self.repair();
            self.members.pause(MENDING);
        }
    }

    pub(super) fn on_disk_fault(&mut self, address: &Address) {
        let Some(node) = self.members.roster().at(address) else { return };
        self.members.note_disk_fault(node);
        self.replication.request_listing(node);
        self.update_ring();
    }

    pub(super) fn repair(&mut self) {
        for node in self.replication.repair(&self.members, &mut self.cx) {
            self.members.retire(node, &mut self.cx);
        }
    }

    fn on_repair_done(&mut self, node: NodeId, stock: &Stock, fault: Option<Fault>) {
        let fault = self.replication.finish_task(node, stock, fault, &mut self.cx);
        self.sweep(node, stock);
        let Some(fault) = fault else { return };
        warn!(node = self.members.roster().process(node).id, %fault, "a copy could not be rebuilt");
        if let Fault::Disk(address, _) = fault {
            self.on_disk_fault(&address);
        }
    }

    /// Has a node delete whatever it lists that belongs to nothing.
    fn sweep(&mut self, node: NodeId, stock: &Stock) {
        let objects = stock.objects().map(|(object, _)| object);
        let garbage: Vec<_> = objects.filter(|&object| is_garbage(self.view(), object)).collect();
        let Some(session) = self.members.roster().session_of(node).filter(|_| !garbage.is_empty()) else {
            return;
        };
        if self.members.is_assembled() {
            garbage.into_iter().for_each(|object| self.cx.delete_after_commit(session, object));
        } else {
            // A node that has yet to arrive may prove that the catalogue has forgotten these.
            self.replication.request_listing(node);
        }
    }

    /// Every pass is stalled while a member is silent, so the others have nothing better to do than to start the same
    /// passes again among themselves. If the machine speaks the first attempts go on, so that a pause still costs no
    /// more than its length.
    pub(super) fn consider_hedging(&mut self) {
        let passes = self.view().running_passes().count();
        if passes == 0 || passes < self.runs.attempts().count() || !self.members.bypassed().is_empty() {
            return;
        }
        // A layout that is begun cannot be stopped, so the silence must already have cost as much.
        let largest = self.runs.layouts().map(|layout| layout.memory()).max().unwrap_or(0);
        let build_time = Duration::from_secs_f64(largest as f64 / LAYOUT_BYTES_A_SECOND);
        let Some(silent) = self.members.silent_machine(build_time) else { return };
        self.note_incident();
        self.runs.stall(&silent);
        self.members.bypass(silent);
        self.update_ring();
    }

    fn call_off_hedge(&mut self) {
        info!("the silent machine has spoken");
        let bypassed = self.members.end_bypass();
        let reports = self.runs.resume_stalled(self.members.roster(), &mut self.cx);
        self.members.engage(&bypassed);
        self.update_ring();
        // It may have been drained or cut off meanwhile.
        if !bypassed.iter().all(|&node| self.members.ring().contains(node)) {
            self.end_epoch();
        }
        self.runs.drop_broken_layouts(&self.members, &mut self.cx);
        reports.into_iter().for_each(|(run, node, event)| self.on_run_event(run, node, event));
    }

    /// Gives up what was stalled, and returns the nodes that were bypassed.
    fn settle_hedge(&mut self) -> BTreeSet<NodeId> {
        self.runs.drop_stalled(self.members.roster(), &mut self.cx);
        self.members.end_bypass()
    }

    fn note_incident(&mut self) {
        if let Some(workload) = workload(self.view()) {
            self.members.note_incident(workload);
        }
    }

    fn attribute_crash(&mut self, node: NodeId, cause: Option<&str>) {
        let is_open = |suspect: &Suspect| match suspect {
            Suspect::Job(id) => self.tables.jobs.is_open(*id),
            Suspect::Load(key) => self.loads.get(key).is_some(),
            Suspect::Layout(id) => self.tables.snapshots.get(*id).is_some_and(|snapshot| !snapshot.removed),
        };
        for (suspect, what_it_did) in self.members.attribute_crash(node, cause, is_open) {
            self.fail_suspect(suspect, &what_it_did);
        }
    }
}

fn is_garbage(view: View, object: Object) -> bool {
    let run = RunId(object.run);
    // What a later leader wrote is unknown here, and this one has been deposed without knowing it yet.
    run.term() <= Term::of(view.members.epoch())
        && !view.replication.lists(object)
        && view.runs.get(run).is_none()
        && !view.tables.may_be_unlisted(object)
}

/// What is running, if anything is.
fn workload(view: View) -> Option<Workload> {
    let mut suspects = Vec::new();
    for attempt in view.runs.attempts() {
        match &attempt.work {
            Work::Load(key) => suspects.push(Suspect::Load(key.clone())),
            Work::Layout(snapshot) => suspects.push(Suspect::Layout(*snapshot)),
            Work::Pass(id) => suspects.extend(view.passes[*id].jobs().map(Suspect::Job)),
        }
    }
    let passes: Vec<_> = view.running_passes().map(|(pass, _)| pass).collect();
    let overlap = match passes[..] {
        [] => Overlap::None,
        _ if view.runs.attempts().count() > 1 => Overlap::Several,
        [only] if only.record.lanes.len() == 1 => Overlap::None,
        _ => Overlap::OnePass,
    };
    let superstep =
        passes.iter().flat_map(|pass| pass.jobs()).map(|job| view.tables.jobs[job].superstep).max();
    (!suspects.is_empty()).then(|| Workload { suspects, overlap, superstep: superstep.unwrap_or(0) })
}
