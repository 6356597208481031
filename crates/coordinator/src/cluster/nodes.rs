//! What nodes say, and what is recorded when one joins or fails.

use phantom_protocol::{DiskState, Hello, NodeHello, Order, Report};
use phantom_transport::Address;

use super::standings::is_load_on;
use super::{Cluster, SETTLING};
use crate::ids::{NodeId, SessionId};
use crate::membership::Standing;
use crate::runs::Attempt;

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
        match report {
            Report::Heartbeat(vitals) => {
                self.history.note_clock(&self.members.roster().process(node).id, vitals.clock);
                self.members.note_vitals(node, vitals);
                self.on_disk_state(node, vitals.disk);
            }
            Report::Processor { used, sent, period } => {
                self.activity.usage.add(used, period);
                self.activity.note_sent(sent);
            }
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
            Report::Hello(_) | Report::Waiting | Report::Callers(_) | Report::Tail(_) => self.fail_node(node),
            Report::Silent(peer, silence) => {
                self.stalls.silence_at = Some(self.cx.now());
                self.on_silent_peer(node, &peer, silence);
            }
            Report::Probed(peer, reached) => {
                if let Some(peer) = self.members.roster().at(&peer).filter(|_| reached) {
                    self.members.note_reached(node, peer);
                }
                if self.members.note_probe(node, &peer, reached, &mut self.cx) {
                    self.runs.explain_network_faults();
                    self.reconcile_standings();
                    self.members.probe_from_spot_nodes(&mut self.cx);
                }
            }
        }
    }

    #[cfg(test)]
    pub fn goodbye(&mut self, session: SessionId) {
        self.end_sessions(vec![session]);
    }

    /// Ends sessions that broke. The nodes among them have failed.
    pub(super) fn end_sessions(&mut self, sessions: Vec<SessionId>) {
        let mut nodes = Vec::new();
        for session in sessions {
            self.coordinators.disconnect(session, &mut self.cx);
            match self.members.roster().node_of(session) {
                Some(node) => nodes.push(node),
                None => self.cx.hang_up(session),
            }
        }
        self.fail_nodes(nodes);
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
        self.consider_holding_back(node);
        self.note_seats(node, &hello.seats);
        self.cx.send(session, Order::Time(self.cx.timestamp()));
        if self.tables.root.learn_from(hello, &mut self.cx) {
            self.revoke_everything();
        }
        self.repeat_forgotten_drains(hello);
        self.admit_to_history(node, hello);
        // Only the catalogue knows from now on that its folder was blank or old, and the keepers get no write before a stamp.
        if self.members.roster().awaits_repair(node) && self.history.is_sound() {
            self.history.stamp(&mut self.tables.root, &mut self.cx);
        }
        if self.members.roster().has_stand_in(node) {
            self.replication.note_stand_in(node);
        }
        self.replication.add_node(node, &hello.stock, self.cx.now());
        self.attribute_crash(node, hello.crash.as_deref());
        self.tables.root.report_forgotten(&hello.process.id, self.replication.unlisted(&hello.stock));
        self.sweep(node, &hello.stock);
    }

    /// Ends the session of a node, if it is up, and every run that depends on it.
    pub(super) fn fail_node(&mut self, node: NodeId) {
        self.fail_nodes(vec![node]);
    }

    /// The same for several, which are judged together.
    pub(super) fn fail_nodes(&mut self, nodes: Vec<NodeId>) {
        if !nodes.is_empty() {
            nodes.into_iter().for_each(|node| self.end_session_of(node));
            // At once, since a node may join again within the same event.
            self.reconcile_standings();
        }
    }

    fn end_session_of(&mut self, node: NodeId) {
        let Some(session) = self.members.roster().session_of(node) else { return };
        self.cx.hang_up(session);
        self.forget_leaving(node);
        if self.members.standing(node) == Standing::StoresOnly {
            self.note_failure_to_store(node);
        }
        let repeats = self.runs.count_failure(node);
        let was_withholding = self.members.withholds(node);
        self.members.note_failure(node, repeats);
        self.members.record_folder(node, &mut self.cx);
        self.members.pause(SETTLING);
        self.replication.remove_node(node, was_withholding);
        self.due.history = true;
        // Only the first of a group to fail has interrupted its work, and the others are tied to that incident.
        let is_stopped = |it: &Attempt| it.group.overlaps(&[node]) || is_load_on(it, &[node]);
        let ends_epoch = self.runs.attempts().next().is_none() && self.members.is_engaged(node);
        if ends_epoch || self.runs.attempts().any(is_stopped) {
            self.reconcile_standings();
        }
        self.members.tie_to_incident(node);
    }

    fn on_disk_state(&mut self, node: NodeId, state: DiskState) {
        let was_hung = self.members.roster().is_hung(node);
        if self.members.note_disk_state(node, state) {
            self.fail_node(node);
        } else if was_hung != self.members.roster().is_hung(node) {
            self.replication.request_listing(node);
        }
    }

    pub(super) fn on_disk_fault(&mut self, address: &Address, reason: &str) {
        let Some(node) = self.members.roster().at(address) else { return };
        self.members.note_disk_fault(node, reason);
        self.replication.request_listing(node);
    }
}
