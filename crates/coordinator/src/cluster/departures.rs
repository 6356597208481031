//! How nodes leave. One that is drained goes only when the cluster depends on it for nothing, and is remembered, so that
//! whatever starts it again does not bring it back.

use phantom_api::{ErrorKind, Result};
use phantom_protocol::NodeHello;
use tracing::warn;

use super::Cluster;
use crate::history::Custody;
use crate::ids::NodeId;
use crate::membership::Standing;
use crate::tables::records::Departure;

impl Cluster {
    /// Moves a node's copies elsewhere and then retires it. One that is down must have had them rebuilt already.
    pub fn drain(&mut self, name: &str) -> Result<()> {
        let roster = self.members.roster();
        match (roster.named(name), roster.departure_of(name)) {
            (Some(node), _) if roster.session_of(node).is_some() => {
                self.check_others_can_hold(node)?;
                self.check_folders_are_known(node)?;
                if roster.standing(node) == Standing::Unheard {
                    self.check_copies_are_rebuilt(name)?;
                }
                self.members.start_draining(node, &mut self.cx);
            }
            (Some(node), _) => {
                self.check_copies_are_rebuilt(name)?;
                self.members.start_draining(node, &mut self.cx);
                self.retire_nodes();
            }
            (None, Some(Departure::GivenUp | Departure::Withholding)) => {
                self.check_copies_are_rebuilt(name)?;
                if self.history.depends_on(name) {
                    return Err(ErrorKind::Unavailable.because(format!("{name} has yet to lose its vote")));
                }
                self.members.call_drained(name, &mut self.cx);
                self.tables.root.note_drain();
            }
            (None, Some(Departure::Drained)) => self.check_has_not_returned(name)?,
            (None, None) => {
                let reason = format!("there is no node {name}; `phantom status` lists them");
                return Err(ErrorKind::NotFound.because(reason));
            }
        }
        Ok(())
    }

    /// A node that was down when it was drained was never told, and a restored catalogue may not know either. The other nodes
    /// know only when the drain was, so every folder that has been away since then is drained.
    pub(super) fn repeat_forgotten_drains(&mut self, hello: &NodeHello) {
        for name in self.tables.root.learn_of_drains(hello, &mut self.cx) {
            if let Some(node) = self.members.roster().named(&name) {
                warn!(
                    node = name,
                    "a node has been away since a drain that a restore forgot, so it is drained"
                );
                self.members.start_draining(node, &mut self.cx);
            }
        }
    }

    fn check_has_not_returned(&self, name: &str) -> Result<()> {
        let left_at = self.members.roster().unconfirmed_departure(name);
        if left_at.is_some_and(|stamp| self.tables.root.was_restored_after(stamp)) {
            return Err(ErrorKind::Refused.because(format!(
                "{name} was drained before the catalogue was restored, and may have joined again and been given copies \
                 in between; start it, and it exits at once if not, or first give up what the backup lacks with \
                 `--abandon-term` (docs/backup.md)"
            )));
        }
        Ok(())
    }

    fn check_others_can_hold(&self, node: NodeId) -> Result<()> {
        let roster = self.members.roster();
        let usable = self.members.ring().nodes().iter().copied().chain(roster.shunned());
        let others = Vec::from_iter(usable.filter(|&other| other != node && !roster.is_draining(other)));
        if roster.count_machines(&others) >= self.members.copies() {
            return Ok(());
        }
        let name = &roster.process(node).id;
        let reason = format!("without {name} too few machines are left to hold its copies; add one first");
        Err(ErrorKind::Refused.because(reason))
    }

    fn check_folders_are_known(&self, node: NodeId) -> Result<()> {
        let roster = self.members.roster();
        if roster.is_draining(node) || !self.may_have_left_unlisted_data(node) {
            return Ok(());
        }
        let name = &roster.process(node).id;
        Err(ErrorKind::Refused.because(format!(
            "{name} has had another folder, which may hold the only copy of something that is kept for a newer backup, or \
             for a record that is set aside; stop it and use `phantom give-up`, or first give that data up with \
             `--abandon-term` (docs/backup.md)"
        )))
    }

    /// Until the copies of a node that is down have been rebuilt from the others, nobody knows that those are sound.
    fn check_copies_are_rebuilt(&self, name: &str) -> Result<()> {
        if !self.replication.is_all_durable(&self.members) {
            return Err(ErrorKind::Refused.because(format!(
                "{name} is down and may hold the only sound copy of something; try again when `phantom status` \
                 shows nothing under-replicated, or first remove what is lost"
            )));
        }
        if self.may_hold_unlisted_data(name) {
            return Err(ErrorKind::Refused.because(format!(
                "{name} is down and may hold the only copy of something that is kept for a newer backup, or for a \
                 record that is set aside; start it, or use `phantom give-up`, or first give that data up with \
                 `--abandon-term` (docs/backup.md)"
            )));
        }
        let kind = match self.custody {
            Custody::Whole => return Ok(()),
            Custody::Awaited => ErrorKind::Unavailable,
            Custody::Lacking => ErrorKind::Refused,
        };
        Err(kind.because(format!(
            "{name} is down and may hold the nodes' only copy of the catalogue; another needs room for one, outside the \
             coordinator's machine and rack"
        )))
    }

    /// Whether a node may have the last copy of something that the catalogue does not list. Nothing would then seem to be missing,
    /// and nothing shows that the disk with the other copy was wiped or has rotted.
    fn may_hold_unlisted_data(&self, name: &str) -> bool {
        !self.tables.lists_everything() && self.members.has_unseen_disk(name)
    }

    /// The same of a folder for which it has a stand-in.
    fn may_have_left_unlisted_data(&self, node: NodeId) -> bool {
        !self.tables.lists_everything() && self.members.roster().has_unseen_folder(node)
    }

    /// Records which of the nodes that are down have had their votes and their copies taken over.
    pub(super) fn record_replaced_nodes(&mut self) {
        let mut replaced = self.members.unreplaced_nodes();
        replaced.retain(|&node| !self.history.depends_on(&self.members.roster().process(node).id));
        let can_go_on = self.members.too_few_machines().is_none() && !self.tables.room.is_exhausted;
        if !replaced.is_empty() && can_go_on && self.has_all_known_copies() {
            replaced.into_iter().for_each(|node| self.members.record_replacement(node, &mut self.cx));
        }
    }

    /// Retires each node that is to leave, and has no duty left.
    pub(super) fn retire_nodes(&mut self) {
        if self.members.has_stand_ins() && self.has_all_known_copies() {
            self.members.accept_stand_ins(self.tables.lists_everything(), &mut self.cx);
        }
        let mut free = self.members.leaving_nodes();
        free.retain(|&node| !self.has_duty(node));
        if free.is_empty() || self.members.doubt_about_catalogue().is_some() {
            return;
        }
        let is_all_durable = self.replication.is_all_durable(&self.members);
        for node in free {
            if let Some(departure) = self.way_out(node, is_all_durable) {
                self.retire(node, departure);
            }
        }
    }

    /// How a node without a duty leaves, unless it must wait. It is drained only if all that it has ever held is elsewhere.
    fn way_out(&self, node: NodeId, is_all_durable: bool) -> Option<Departure> {
        let Self { members, replication, .. } = self;
        if members.has_shown_all(node)
            || members.is_merely_forgotten(node)
            || (is_all_durable && !self.may_have_left_unlisted_data(node))
        {
            return Some(Departure::Drained);
        }
        // It may hold whatever lacks a copy. If neither it nor repair will bring that, the operator is told to keep its disk.
        let is_anything_missing =
            replication.is_anything_missing() || replication.is_anything_unlisted_missing();
        let is_beyond_repair = is_all_durable || (is_anything_missing && !replication.is_rebuilding(members));
        (members.will_show_no_more(node) && is_beyond_repair).then_some(Departure::Withholding)
    }

    /// Takes a node out of the cluster.
    pub(super) fn retire(&mut self, node: NodeId, departure: Departure) {
        if departure == Departure::Drained && self.members.roster().is_draining(node) {
            self.tables.root.note_drain();
        }
        self.replication.forget_node(node);
        self.members.retire(node, departure, self.tables.root.latest_stamp(), &mut self.cx);
        // It must be sent no later stamp.
        self.review_history();
    }

    /// Whether a node has a part in an attempt, a copy or a checkpoint to give, or a vote or a tail.
    fn has_duty(&self, node: NodeId) -> bool {
        let roster = self.members.roster();
        let name = &roster.process(node).id;
        // One that is cut off cannot have the others read their copies back, and so never drops its own.
        let has_copies = roster.standing(node).cut_from().is_none() && self.replication.depends_on(node);
        let is_at_work = self.runs.attempts().any(|attempt| attempt.nodes().contains(&node));
        let may_have_catalogue = self.custody != Custody::Whole && !roster.process(node).spot;
        has_copies
            || is_at_work
            || may_have_catalogue
            || self.history.depends_on(name)
            || self.may_hold_unlisted_data(name)
    }
}
