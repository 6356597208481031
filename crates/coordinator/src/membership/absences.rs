//! For how long nodes that are not in the ring are waited for, before anything is concluded from their absence.
//!
//! A node that has failed was heard, and is given a little time to return. One that this leader has never heard is not
//! known to have failed at all: it may still follow the last leader, or its machine may be booting.

use std::time::Duration;

use phantom_storage::Object;

use super::node::Node;
use super::{Coordinators, Membership, Standing};
use crate::context::Context;
use crate::ids::NodeId;
use crate::tables::records::Record;

/// For how many failure timeouts a node that is down is expected back.
const PATIENCE: u32 = 8;
/// However short that is, a new leader waits this long. One that cannot reach the catalogue keeps its nodes for 15 s.
const LONGEST_HANDOVER: Duration = Duration::from_secs(25);
/// For so long it also keeps clients waiting, if several machines may still follow another coordinator.
const HANDOVER: Duration = Duration::from_secs(16);
/// A node is not taken for stranded sooner, because one that is turned away calls the leader only every few seconds.
const SHORTEST_STRANDING: Duration = Duration::from_secs(6);
/// For how long copies that a disk fails to read are expected back. Its node may take 20 s to notice that they are.
const READ_ERRORS_PASS_WITHIN: Duration = Duration::from_secs(90);

impl Membership {
    /// Whether waiting might bring more nodes, and with them their memory and their copies.
    pub fn expects_nodes(&self) -> bool {
        let mut nodes = self.roster.iter();
        let has_lately_lost_some = self.now < self.ring_changed_at + self.patience()
            && nodes.any(|(id, node)| {
                node.address().is_none()
                    || !(node.record.draining || node.standing == Standing::Shunned || self.ring.contains(id))
            });
        has_lately_lost_some || self.is_taking_over() || self.expects_copies() || self.keeps_hung_disks()
    }

    /// Whether a disk began to fail reads so lately that its copies may yet come back.
    pub fn expects_copies(&self) -> bool {
        self.roster.iter().any(|(id, _)| self.expects_copies_from(id))
    }

    /// Whether a node can be reached, and its listing has all that it has held.
    pub fn has_shown_all(&self, id: NodeId) -> bool {
        self.is_reached(id) && !self.withholds(id) && !self.roster.has_stand_in(id)
    }

    /// Whether a node can be reached, and has had the time to mount its disk and to read it.
    pub fn will_show_no_more(&self, id: NodeId) -> bool {
        let session = self.roster.get(id).and_then(|node| node.session.as_ref());
        let is_new = session.is_some_and(|session| self.now < session.began_at + READ_ERRORS_PASS_WITHIN);
        self.is_reached(id) && !self.expects_copies_from(id) && !(is_new && self.roster.has_stand_in(id))
    }

    fn is_reached(&self, id: NodeId) -> bool {
        self.roster.get(id).and_then(Node::address).is_some()
    }

    fn expects_copies_from(&self, id: NodeId) -> bool {
        let onset = self.roster.get(id).and_then(|node| node.session.as_ref()?.withholds_since);
        onset.is_some_and(|since| self.now < since + READ_ERRORS_PASS_WITHIN)
    }

    /// The name of a node that may yet be able to read a copy of an object, however long it has failed to.
    pub fn withholder_of(&self, object: Object) -> Option<&str> {
        let present = self.roster.up().find(|&id| self.withholds(id));
        present.map(|id| self.roster.process(id).id.as_str()).or_else(|| self.roster.withheld_by(object))
    }

    /// Whether a node that is up has copies that it fails to read.
    pub fn withholds(&self, id: NodeId) -> bool {
        self.roster.get(id).and_then(|node| node.session.as_ref()?.withholds_since).is_some()
    }

    /// Takes a node's word on whether it has copies that its disk fails to read.
    pub fn note_withholding(&mut self, id: NodeId, is_withholding: bool) {
        if let Some(session) = &mut self.roster.node_mut(id).session {
            session.withholds_since = session.withholds_since.or(Some(self.now)).filter(|_| is_withholding);
        }
    }

    /// Whether a job that lacks something must wait, and not fail. No time is too long while too few machines are up to
    /// run it anyway.
    pub fn awaits_nodes(&self) -> bool {
        let (heard, booting) = self.heard_and_booting();
        self.expects_nodes() || self.too_few_machines().is_some() || booting > heard
    }

    /// Whether this leader has yet to hear from half of the machines or more.
    pub fn may_be_booting(&self) -> bool {
        let (heard, booting) = self.heard_and_booting();
        booting >= heard.max(1)
    }

    /// How many machines this leader has heard, and how many others may be booting after a power cut. Those that had been replaced
    /// are not, and a leader that can write without the rest waits no longer for them than for any that fails.
    fn heard_and_booting(&self) -> (usize, usize) {
        let is_patient =
            self.now < self.took_over_at + self.longest_absence || self.doubt_about_catalogue.is_some();
        let heard = self.machines_where(|node| !node.is_unheard());
        let expected =
            self.machines_where(|node| !node.is_unheard() || (is_patient && !node.record.is_replaced));
        (heard, expected - heard)
    }

    /// The nodes that are down, and are not known to have been replaced.
    pub fn unreplaced_nodes(&self) -> Vec<NodeId> {
        let is_meant = |node: &Node| node.session.is_none() && !node.is_spot() && !node.record.is_replaced;
        self.roster.iter().filter(|(_, node)| is_meant(node)).map(|(id, _)| id).collect()
    }

    /// Records that the cluster has gone on without a node, so that no later leader takes it to be booting.
    pub fn record_replacement(&mut self, node: NodeId, cx: &mut Context) {
        let record = &mut self.roster.node_mut(node).record;
        record.is_replaced = true;
        cx.write(record.put());
    }

    /// Why no write to the catalogue could be acknowledged now, if that is so.
    pub fn doubt_about_catalogue(&self) -> Option<&str> {
        self.doubt_about_catalogue.as_deref()
    }

    pub fn note_doubt(&mut self, doubt: Option<&str>) {
        self.doubt_about_catalogue = doubt.map(String::from);
    }

    /// Whether the ring changed so lately that nodes which have never been seen may still be starting.
    pub fn is_forming(&self) -> bool {
        self.now < self.ring_changed_at + self.failure_timeout
    }

    /// Whether nodes left so lately that they may only be reconnecting or restarting, or may be sound and only not reach this leader.
    pub fn is_in_flux(&self) -> bool {
        (self.is_forming() && self.expects_nodes())
            || self.is_taking_over()
            || self.may_be_cut_off
            || self.roster.iter().all(|(_, node)| node.is_unheard() || node.is_spot())
    }

    /// Whether a node is a spot node by its own word, and nobody will be told that its disk is not needed when it leaves.
    pub fn is_merely_forgotten(&self, id: NodeId) -> bool {
        self.roster.get(id).is_some_and(|node| node.record.process.spot && !node.record.draining)
    }

    /// The nodes that leave as soon as they are not needed: those that are being drained, and spot nodes that have gone.
    /// One that has gone down by itself is first given time to return.
    pub fn leaving_nodes(&self) -> Vec<NodeId> {
        let is_leaving = |&(id, node): &(NodeId, &Node)| match node.session {
            Some(_) => node.record.draining && !self.ring.contains(id) && node.standing != Standing::Bypassed,
            None => {
                let is_overdue = self.now >= node.failed_at.unwrap_or(self.took_over_at) + self.patience();
                node.is_written_off || (is_overdue && (node.record.draining || node.is_spot()))
            }
        };
        self.roster.iter().filter(is_leaving).map(|(id, _)| id).collect()
    }

    /// Whether it seems to be this leader that is cut off, and not the nodes that it lacks: a standby has long been called
    /// by one of those, or else this leader hears no standby, and has lost enough machines to lose a shard or hears under
    /// half. A successor that has never heard those machines does not pass the lead on for the first of those reasons.
    pub fn suspects_own_links(&self, coordinators: &Coordinators) -> bool {
        let Some(then) = self.now.checked_sub(self.stranding()) else { return false };
        let hears_few = coordinators.are_all_others_silent()
            && 2 * self.machines_where(|node| node.session.is_some()) < self.machines_where(|_| true);
        let is_long_lost =
            |node: &Node| node.session.is_none() && node.failed_at.is_some_and(|at| at <= then);
        let has_lost_several =
            coordinators.are_all_others_silent() && self.machines_where(is_long_lost) >= self.copies;
        coordinators.stranded_since(then).any(|name| self.is_down(name))
            || has_lost_several
            || (hears_few && self.ring_changed_at <= then)
    }

    /// Whether the sessions of several machines keep breaking, and those are most of the ones that run. All that they have
    /// in common is this leader's link.
    pub fn keeps_losing_sessions(&self, coordinators: &Coordinators) -> bool {
        let since = self.now.saturating_sub(self.patience());
        let flapping = self.machines_where(|node| node.keeps_reconnecting(since));
        let runs = |node: &Node| node.session.is_some() || node.failed_at.is_some_and(|at| at >= since);
        coordinators.has_others() && flapping > 1 && 2 * flapping > self.machines_where(runs)
    }

    /// Notes any sign that this leader is the one that is cut off. It counts until a standby would have taken over.
    pub fn review_own_links(&mut self, coordinators: &Coordinators) {
        let stranded = coordinators.stranded_since(self.now).filter(|name| self.is_down(name));
        self.stranded = stranded.filter_map(|name| self.roster.named(name)).collect();
        let has_sign = coordinators.are_all_others_silent() || !self.stranded.is_empty();
        let handed_over_at = self.ring_changed_at + self.stranding() + self.failure_timeout * 2;
        self.may_be_cut_off = has_sign && self.now < handed_over_at && self.expects_nodes();
    }

    /// Whether several machines may still follow the last leader, so that outputs would seem to be on too few.
    pub fn may_follow_another(&self, coordinators: &Coordinators) -> bool {
        self.now < self.took_over_at + HANDOVER
            && coordinators.has_others()
            && self.machines_where(Node::is_unheard) > 1
    }

    /// Whether this leader is new, and some nodes have yet to find it.
    fn is_taking_over(&self) -> bool {
        self.now < self.took_over_at + self.patience().max(LONGEST_HANDOVER)
            && self.roster.iter().any(|(_, node)| node.is_unheard())
    }

    pub(super) fn machines_where(&self, counts: impl Fn(&Node) -> bool) -> usize {
        let nodes = self.roster.iter().filter(|(_, node)| counts(node));
        self.roster.count_machines(&Vec::from_iter(nodes.map(|(id, _)| id)))
    }

    fn is_down(&self, name: &str) -> bool {
        self.roster.named(name).is_some_and(|node| self.roster.session_of(node).is_none())
    }

    /// For how long a sign that this leader is cut off must last before it offers the lead.
    fn stranding(&self) -> Duration {
        SHORTEST_STRANDING.max(self.failure_timeout * 2)
    }

    pub(super) fn patience(&self) -> Duration {
        self.failure_timeout * PATIENCE
    }
}
