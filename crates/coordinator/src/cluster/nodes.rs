//! What nodes say, and what happens when one fails or falls silent.

use std::collections::BTreeSet;
use std::time::Duration;

use phantom_protocol::{DiskState, Fault, Hello, NodeHello, Order, Report, RunId, Term};
use phantom_storage::{Kind, Object, Stock};
use phantom_transport::Address;
use tracing::{info, warn};

use super::{Cluster, SETTLING};
use crate::ids::{NodeId, SessionId};
use crate::membership::{Overlap, RingChange, Suspect, Workload};
use crate::runs::{Attempt, Group, PassProgress, Work};
use crate::view::View;
use crate::work::Pass;

/// How long nothing starts after a blob could not be read, so that repair can find or mend it.
const MENDING: Duration = Duration::from_secs(1);
/// About how fast two threads build a layout.
const LAYOUT_BYTES_A_SECOND: f64 = 100e6;

impl Cluster {
    /// Opens a session, or turns it away.
    pub fn hello(&mut self, session: SessionId, hello: Hello) {
        let mut hello = match hello {
            Hello::Standby(process) => {
                return self.coordinators.connect(session, process, &mut self.cx);
            }
            Hello::Successor(cluster, is_sound) => {
                self.note_successor(cluster, is_sound);
                return self.cx.hang_up(session);
            }
            Hello::Node(hello) => hello,
        };
        self.coordinators.note_own_caller(&hello.process.id);
        hello.process.id = self.members.name_for(&hello);
        self.unbind(&mut hello);
        self.take_testimony(&hello);
        if self.check_history().is_err() {
            return;
        }
        match self.members.objection_to(&hello, self.tables.root.cluster()) {
            Some(reason) => {
                self.members.note_refusal(&hello);
                self.note_stranger(&hello);
                self.cx.send(session, Order::Refuse(reason));
                self.cx.hang_up(session);
            }
            None if self.members.roster().was_drained(&hello) => {
                self.members.dismiss(&hello.process.id);
                self.cx.send(session, Order::Retire);
                self.cx.hang_up(session);
            }
            None => self.admit(session, &hello),
        }
    }

    /// Notes that a long report is arriving, behind which the node's heartbeats wait.
    pub fn hear_part(&mut self, session: SessionId) {
        if let Some(node) = self.members.roster().node_of(session) {
            self.members.note_sign_of_life(node);
        }
    }

    /// Takes in what a session brought. One that has ended is fenced: nothing that it still says counts.
    pub fn hear(&mut self, session: SessionId, report: Report) {
        if let Report::Callers(names) = report {
            return self.coordinators.note_callers(session, names, self.cx.now());
        }
        let Some(node) = self.members.roster().node_of(session) else { return };
        self.members.note_sign_of_life(node);
        self.history.note_touch(&self.members.roster().process(node).id, self.cx.now());
        if self.members.bypassed().contains(&node) {
            self.call_off_hedge();
        }
        match report {
            Report::Heartbeat(vitals) => {
                self.history.note_clock(&self.members.roster().process(node).id, vitals.clock);
                self.members.note_vitals(node, vitals);
                self.on_disk_state(node, vitals.disk);
            }
            Report::Processor { used, period } => self.activity.usage.add(used, period),
            Report::Measured(resource, round, speed) => self.members.note_speed(node, resource, round, speed),
            Report::Run(run, event) => self.on_run_event(run, node, event),
            Report::Stock(stock, fault) => self.on_repair_done(node, &stock, fault),
            Report::Leaving => self.on_leaving(node),
            Report::Damage => self.replication.note_damage(node),
            Report::Spoilt(objects) => self.on_spoilt(node, &objects),
            Report::Seek(sought) => {
                let found = self.find(&sought);
                self.cx.send(session, Order::Found(found));
            }
            Report::Witnessed(stamp) => self.on_witnessed(node, stamp),
            Report::Kept(_) | Report::LacksBase | Report::WantsBase | Report::TailRoom(_) => {}
            Report::Permit(_) => {}
            Report::Hello(_) | Report::Callers(_) | Report::Tail(_) => self.fail_node(node),
            Report::Probed(peer, reached) => {
                if let Some(peer) = self.members.roster().at(&peer).filter(|_| reached) {
                    self.runs.note_sound_link(node, peer);
                }
                if self.members.note_probe(node, &peer, reached) {
                    self.update_ring();
                    self.members.probe_from_spot_nodes(&mut self.cx);
                }
            }
        }
    }

    /// Ends a session that broke. If it is a node's, the node has failed.
    pub fn goodbye(&mut self, session: SessionId) {
        self.coordinators.disconnect(session, &mut self.cx);
        match self.members.roster().node_of(session) {
            Some(node) => self.fail_node(node),
            None => self.cx.hang_up(session),
        }
    }

    /// Whether this leader cannot keep its nodes, and another might.
    pub fn keeps_losing_sessions(&self) -> bool {
        self.members.keeps_losing_sessions(&self.coordinators)
    }

    /// Whether this leader lacks nodes that work cannot do without, and another might have them.
    pub fn should_offer_lead(&self) -> bool {
        let mut snapshots = self.tables.snapshots.iter();
        self.members.suspects_own_links(&self.coordinators)
            && (self.members.too_few_machines().is_some()
                || self.history.doubt().is_some()
                || snapshots.any(|snapshot| self.replication.lacks_shards(snapshot.id())))
    }

    fn admit(&mut self, session: SessionId, hello: &NodeHello) {
        // Whoever was at this address is gone, even if its connection has not said so.
        if let Some(earlier) = self.members.roster().at(&hello.address) {
            self.fail_node(earlier);
        }
        let node = self.members.join(session, hello, &self.tables.root, &mut self.cx);
        self.cx.send(session, Order::Time(self.cx.timestamp()));
        if self.tables.root.learn_from(hello, &mut self.cx) {
            self.revoke_everything();
        }
        self.admit_to_history(node, hello);
        // Only the catalogue knows from now on that it was blank, and the keepers get no write before a stamp.
        if self.members.roster().awaits_repair(node) && self.history.is_sound() {
            self.history.stamp(&mut self.tables.root, &mut self.cx);
        }
        self.replication.add_node(node, &hello.stock, self.cx.now());
        self.attribute_crash(node, hello.crash.as_deref());
        self.tables.root.report_forgotten(&hello.process.id, self.replication.unlisted(&hello.stock));
        self.sweep(node, &hello.stock);
        self.update_ring();
    }

    /// Ends the session of a node, if it is up, and every run that depends on it.
    pub(super) fn fail_node(&mut self, node: NodeId) {
        let Some(session) = self.members.roster().session_of(node) else { return };
        self.cx.hang_up(session);
        self.forget_leaving(node);
        let only_stored = self.members.only_stores(node);
        if only_stored {
            self.note_failure_to_store(node);
        }
        let repeats = self.runs.count_failure(node);
        let was_bypassed = self.members.bypassed().contains(&node);
        let bypassed = if was_bypassed { self.settle_hedge() } else { BTreeSet::new() };
        let was_engaged = self.members.is_engaged(node);
        if was_engaged {
            self.go_on_without(&[node]);
        }
        let was_withholding = self.members.withholds(node);
        self.members.note_failure(node, (was_engaged && !only_stored) || was_bypassed, repeats);
        self.members.pause(SETTLING);
        self.replication.remove_node(node, was_withholding);
        self.review_history();
        // A machine that was bypassed fails as one, or the rest of it would be given work again.
        bypassed.into_iter().for_each(|other| self.fail_node(other));
        self.update_ring();
    }

    pub(super) fn update_ring(&mut self) {
        self.cx.wake_scheduler();
        let change = self.members.update_ring(|node| self.runs.refusals_by(node));
        if let RingChange::LostEngagedNodes(nodes) = &change {
            self.go_on_without(nodes);
        }
        if change != RingChange::None {
            self.replication.note_ring_change();
            self.review_replicas();
            self.runs.drop_broken_layouts(&self.members, &mut self.cx);
        }
    }

    /// Stops the attempts that cannot end without these nodes, and reroutes the passes that only store on them.
    fn go_on_without(&mut self, nodes: &[NodeId]) {
        self.interrupt(|attempt| attempt.group.overlaps(nodes) || is_load_on(attempt, nodes));
        self.reroute_around(nodes);
    }

    fn reroute_around(&mut self, nodes: &[NodeId]) {
        let stores_there =
            |attempt: &Attempt| attempt.replicas.iter().flatten().any(|node| nodes.contains(node));
        // A sum is too short to be worth rerouting.
        let is_doomed = |attempt: &Attempt| matches!(attempt.work, Work::Sum(_)) && stores_there(attempt);
        self.runs.stop_where(is_doomed, self.members.roster(), &mut self.cx);
        self.runs.invalidate_routes_where(stores_there, &mut self.cx);
    }

    /// Stops some attempts after a failure. If that is all of them, the epoch ends too. Layouts that were built stay.
    fn interrupt(&mut self, is_doomed: impl Fn(&Attempt) -> bool) {
        self.note_incident(&is_doomed);
        self.settle_hedge();
        self.is_epoch_overdue = !self.runs.attempts().all(&is_doomed);
        if !self.is_epoch_overdue {
            self.members.next_epoch(&mut self.cx);
        }
        self.runs.stop_where(is_doomed, self.members.roster(), &mut self.cx);
    }

    /// Once nothing runs, has the nodes drop whatever the runs that a failure stopped have left on their links.
    pub(super) fn end_overdue_epoch(&mut self) {
        if self.is_epoch_overdue
            && self.runs.attempts().next().is_none()
            && self.members.bypassed().is_empty()
        {
            self.interrupt(|_| true);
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

    fn on_disk_state(&mut self, node: NodeId, state: DiskState) {
        let was_hung = self.members.roster().is_hung(node);
        if self.members.note_disk_state(node, state) {
            self.fail_node(node);
        } else if was_hung != self.members.roster().is_hung(node) {
            self.replication.request_listing(node);
            self.update_ring();
        }
    }

    pub(super) fn on_disk_fault(&mut self, address: &Address, reason: &str) {
        let Some(node) = self.members.roster().at(address) else { return };
        self.members.note_disk_fault(node, reason);
        self.replication.request_listing(node);
        self.update_ring();
    }

    pub(super) fn repair(&mut self) {
        let in_use = self.splits_in_use();
        let awaited = self.awaited_objects();
        self.retire_nodes();
        self.replication.repair(&self.members, &in_use, &awaited, &mut self.cx);
    }

    fn on_repair_done(&mut self, node: NodeId, stock: &Stock, fault: Option<Fault>) {
        self.members.note_withholding(node, stock.is_withholding);
        let fault = self.replication.finish_task(node, stock, fault, &mut self.cx);
        if self.members.note_danger(node, stock.is_endangered) {
            self.update_ring();
        }
        self.sweep(node, stock);
        self.discard_rotten_packs(node, stock);
        self.review_held_commits();
        let Some(fault) = fault else { return };
        warn!(node = self.members.roster().process(node).id, %fault, "a copy could not be rebuilt");
        let is_refusal = self.note_refusal(node, &fault);
        if let Fault::Disk(address, reason) = fault {
            self.on_disk_fault(&address, &reason);
        } else if is_refusal {
            self.update_ring();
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
        self.members.is_assembled()
            && self.members.doubt_about_catalogue().is_none()
            && self.tables.lists_everything()
            && self.replication.is_all_durable(&self.members)
    }

    /// Has a node delete whatever it lists that belongs to nothing, and has what may belong to something repaired.
    fn sweep(&mut self, node: NodeId, stock: &Stock) {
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

    /// A group is stalled while a member is silent, so its passes are started again without that machine. If the machine
    /// speaks the first attempts go on, so that a pause still costs no more than its length.
    ///
    /// A load's next attempt needs what the last has saved, so that one is stopped for good.
    pub(super) fn consider_hedging(&mut self) {
        let is_load = |attempt: &Attempt| matches!(attempt.work, Work::Load(_));
        let oldest_load = self.runs.attempts().find(|attempt| is_load(attempt));
        let is_idle = oldest_load.is_none() && self.view().running_passes().next().is_none();
        if is_idle || !self.members.bypassed().is_empty() {
            return;
        }
        let has_groups = self.runs.attempts().any(|attempt| !attempt.group.spans_ring());
        let least_silence = if let Some(load) = oldest_load {
            // The silence must have lasted as long as the work before it, which is the most that stopping can waste.
            (self.cx.now() - load.started_at) / 2
        } else if has_groups {
            // Other groups need only store elsewhere, which costs little.
            Duration::ZERO
        } else if self.runs.attempts().all(|attempt| matches!(attempt.work, Work::Pass(_) | Work::Sum(_))) {
            // A layout that is begun cannot be stopped, so the silence must already have cost as much.
            let largest = self.runs.layouts().map(|layout| layout.memory()).max().unwrap_or(0);
            Duration::from_secs_f64(largest as f64 / LAYOUT_BYTES_A_SECOND)
        } else {
            return;
        };
        let Some(silent) = self.members.silent_machines(least_silence) else { return };
        let nodes = Vec::from_iter(silent.iter().copied());
        self.note_incident(|attempt| attempt.group.overlaps(&nodes));
        self.runs.stop_where(|attempt| is_load_on(attempt, &nodes), self.members.roster(), &mut self.cx);
        self.runs.stall(&nodes, &mut self.cx);
        // Spot machines seldom speak again, so the memory of what they have stalled is better given to the new attempts.
        if self.members.roster().count_machines(&nodes) == 0 {
            self.runs.drop_stalled(self.members.roster(), &mut self.cx);
        }
        self.reroute_around(&nodes);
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
        let left: Vec<_> = bypassed.into_iter().filter(|&node| !self.members.ring().contains(node)).collect();
        if !left.is_empty() {
            self.go_on_without(&left);
        }
        self.runs.drop_broken_layouts(&self.members, &mut self.cx);
        reports.into_iter().for_each(|(run, node, event)| self.on_run_event(run, node, event));
    }

    /// Gives up what was stalled, and returns the nodes that were bypassed.
    fn settle_hedge(&mut self) -> BTreeSet<NodeId> {
        self.runs.drop_stalled(self.members.roster(), &mut self.cx);
        self.members.abandon_bypass()
    }

    fn note_incident(&mut self, is_involved: impl Fn(&Attempt) -> bool) {
        let attempts: Vec<_> = self.runs.attempts().filter(|attempt| is_involved(attempt)).collect();
        if !attempts.is_empty() {
            let nodes = attempts.iter().flat_map(|attempt| attempt.group.nodes()).copied().collect();
            self.members.note_incident(workload(self.view(), &attempts), nodes);
            self.note_interruption();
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

/// Whether it is an attempt at a load that computes or stores on any of these nodes. A load cannot be rerouted.
fn is_load_on(attempt: &Attempt, nodes: &[NodeId]) -> bool {
    matches!(attempt.work, Work::Load(_)) && attempt.nodes().iter().any(|node| nodes.contains(node))
}

fn is_garbage(view: View, object: Object) -> bool {
    let run = RunId(object.run);
    // What a later leader wrote is unknown here, and this one has been deposed without knowing it yet.
    run.term() <= Term::of(view.members.epoch())
        && !view.replication.lists(object)
        && view.runs.get(run).is_none()
        && !view.loads.iter().any(|load| load.stored.as_ref().is_some_and(|stored| stored.id == run))
        && !view.tables.may_be_unlisted(object)
}

/// What these attempts are running.
fn workload(view: View, attempts: &[&Attempt]) -> Workload {
    let mut suspects = Vec::new();
    for attempt in attempts {
        match &attempt.work {
            Work::Load(key) => suspects.push(Suspect::Load(key.clone())),
            Work::Layout(snapshot) => suspects.push(Suspect::Layout(*snapshot)),
            Work::Pass(id) => suspects.extend(view.passes[*id].jobs().map(Suspect::Job)),
            Work::Sum(id) => suspects.push(Suspect::Job(*id)),
            // One that crashes its nodes stages nothing, and is given up for that.
            Work::Export(_) => {}
        }
    }
    let passes: Vec<_> =
        attempts.iter().filter_map(|attempt| Some(&view.passes[attempt.pass()?.0])).collect();
    let has_left_out_all_but_one = |pass: &Pass| {
        let began_with_one = |(_, it): (_, &PassProgress)| it.resumed_from.is_some() && it.demands.len() == 1;
        attempts[0].pass().is_some_and(began_with_one) && pass.record.lanes_at_work(view.algorithms) == 1
    };
    let overlap = match passes[..] {
        [] => Overlap::None,
        _ if attempts.len() > 1 => Overlap::Several,
        [only] if only.record.lanes.len() == 1 || has_left_out_all_but_one(only) => Overlap::None,
        _ => Overlap::OnePass,
    };
    let superstep =
        passes.iter().flat_map(|pass| pass.jobs()).map(|job| view.tables.jobs[job].superstep).max();
    Workload { suspects, overlap, superstep: superstep.unwrap_or(0) }
}
