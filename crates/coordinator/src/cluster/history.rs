//! What a leader may do, given what it knows of its catalogue's [history](crate::history).
//!
//! While there is any [doubt](History::doubt), it takes no write, starts nothing that stores, withdraws no exported table, and
//! deletes no garbage.

use std::collections::BTreeSet;

use phantom_api::{Error, ErrorKind, Result};
use phantom_catalogue::Change;
use phantom_protocol::{ClusterId, Milestones, NodeHello, Order, RunId};
use tracing::warn;

use super::{Cluster, REVIEW};
use crate::history::{Attendee, Custody, History};
use crate::ids::{NodeId, SessionId};
use crate::membership::Roster;
use crate::queries::losses;
use crate::tables::records::Departure;

/// A write draws a stamp once so much has been written without one.
const MOST_UNSTAMPED_BYTES: usize = 1 << 20;

/// A client's write of this size is acknowledged before more work starts.
const LARGE_WRITE: usize = 4 << 20;

/// What a client wants of the catalogue. Each needs all that those before it do.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
pub enum Access {
    /// To be told which processes are up, and what is awaited.
    Status,
    Read,
    Write,
}

/// The refusal of new work that the nodes could not give back.
pub fn no_room_in_tails() -> Error {
    ErrorKind::Unavailable.because(
        "the nodes' disks are too full to keep a copy of the catalogue, so no new work is confirmed; remove old jobs or \
         snapshots with `phantom rm`, or have the operator free a disk or add a machine, outside the coordinator's rack if \
         there are racks",
    )
}

impl Cluster {
    pub fn history(&self) -> &History {
        &self.history
    }

    /// Says where the catalogue is, before the first event.
    pub fn note_store(&mut self, is_shared: bool) {
        self.history.note_store(is_shared, &mut self.cx);
    }

    /// Fails with what must happen before a client can have this access.
    pub fn check(&self, access: Access) -> Result<()> {
        if access > Access::Status {
            self.check_not_lost()?;
        }
        let least_refused = if self.history.is_sound() { Access::Write } else { Access::Read };
        let doubt = self.history.doubt().filter(|_| access >= least_refused);
        doubt.map_or(Ok(()), |reason| Err(ErrorKind::Unavailable.because(reason)))
    }

    /// Sets how many bytes of new work the keepers can take.
    pub fn note_room_in_tails(&mut self, room: u64) {
        if std::mem::replace(&mut self.room_in_tails, room) > 0 && room == 0 {
            warn!("no node has room for a copy of the catalogue, so no work is taken or ends until one has");
        }
    }

    /// Sets what the keepers could give back.
    pub fn note_custody(&mut self, custody: Custody) {
        self.custody = custody;
    }

    /// Whether machines are being replaced, and the catalogue has yet to follow. A new leader sends every keeper a base, but that
    /// alone does not show that the last one is gone.
    pub(super) fn lacks_copy_of_catalogue(&self) -> bool {
        let roster = self.members.roster();
        let is_affected = |node| {
            roster.awaits_repair(node) || (self.custody == Custody::Lacking && roster.is_draining(node))
        };
        self.custody != Custody::Whole && roster.up().any(is_affected)
    }

    /// Fails unless the keepers can take so many `bytes`.
    pub fn check_room_in_tails(&self, bytes: u64) -> Result<()> {
        if bytes <= self.room_in_tails { Ok(()) } else { Err(no_room_in_tails()) }
    }

    /// See [`History::check_not_lost`].
    pub fn check_not_lost(&self) -> Result<()> {
        let lists_nothing =
            self.tables.snapshots.iter().next().is_none() && self.tables.jobs.all().next().is_none();
        self.history.check_not_lost(&self.tables.root, lists_nothing)
    }

    /// Why clients are not answered, or their writes not taken.
    pub(super) fn awaited_by_catalogue(&self) -> Option<String> {
        let refusal = self.check_history().and(self.check_not_lost()).err();
        refusal.map(|refusal| refusal.message).or_else(|| self.history.waiting())
    }

    /// Takes a node for a new one if all that it has of another cluster is that one's name.
    pub(super) fn unbind(&self, hello: &mut NodeHello) {
        if hello.cluster != Some(self.tables.root.cluster()) && hello.is_unbound() {
            hello.cluster = None;
            hello.stamp = None;
            hello.drained_at = None;
            hello.milestones = Milestones::default();
        }
    }

    /// See [`History::note_stranger`].
    pub(super) fn note_stranger(&mut self, hello: &NodeHello) {
        if self.history.note_stranger(hello, &mut self.tables.root, self.cx.now())
            && let Err(error) = self.check_not_lost()
        {
            warn!(node = hello.process.id, %error, "a node has been turned away");
        }
    }

    /// Has the nodes remember the write that is being put together, so that they can tell if it is ever forgotten.
    pub fn stamp(&mut self) {
        if self.history.is_sound() {
            self.tables.root.note_use(&self.cx);
        }
        self.stamp_without_use();
    }

    /// The same for a write that gives no client anything, and so leaves a blank catalogue free to give way to a lost one.
    pub fn stamp_without_use(&mut self) {
        self.history.stamp(&mut self.tables.root, &mut self.cx);
    }

    /// See [`History::review_touch`].
    pub fn review_touch(&mut self) {
        self.history.review_touch(&mut self.tables.root, &mut self.cx);
    }

    /// See [`History::note_successor`].
    pub(super) fn note_successor(&mut self, cluster: ClusterId, is_sound: bool) {
        if cluster == self.tables.root.cluster() {
            self.history.note_successor(is_sound, &mut self.tables.root, &mut self.cx);
        }
    }

    /// Notes that a node has been seen not to run.
    pub fn note_stopped(&mut self, node: &str) {
        self.history.note_touch(node, self.cx.now());
    }

    /// See [`History::note_sent`].
    pub fn note_sent(&mut self, orders: &[(SessionId, Order)]) {
        self.history.note_sent(orders.iter().map(|(_, order)| order));
    }

    /// Notes how far a node has seen the catalogue come, whether or not it can be let in.
    pub fn take_testimony(&mut self, hello: &NodeHello) {
        self.history.take_testimony(hello, &self.tables.root, self.cx.now());
    }

    /// See [`History::seek_kept_write`].
    pub fn seek_kept_write(&mut self, hello: &NodeHello) -> bool {
        self.history.seek_kept_write(hello, &self.tables.root)
    }

    /// Takes the operator's word that a blank catalogue has not taken the place of a lost one, unless nodes have shown that it has.
    pub fn init_catalogue(&mut self) -> Result<()> {
        self.check_history()?;
        self.check_not_lost()?;
        if self.history.is_founding() {
            return Err(ErrorKind::Unavailable.because("the nodes of an older cluster may be about to call"));
        }
        if self.members.roster().up().next().is_none() {
            return self.check(Access::Write);
        }
        self.tables.root.note_use(&self.cx);
        self.review_history();
        Ok(())
    }

    /// See [`History::accept_loss`].
    pub fn accept_loss(&mut self) -> Result<()> {
        self.check_not_lost()?;
        self.review_history();
        self.history.accept_loss(&mut self.tables.root, &mut self.cx)?;
        self.review_history();
        Ok(())
    }

    /// Lets writes go on if they wait only for the nodes that the operator is about to give up, which takes a write.
    pub fn stop_awaiting(&mut self, names: &[String]) -> Result<()> {
        let nodes = losses::nodes_to_give_up(self.view(), names).unwrap_or_default();
        let roster = self.members.roster();
        let names = BTreeSet::from_iter(nodes.into_iter().map(|node| roster.process(node).id.as_str()));
        if self.history.waits_only_for(&names) { self.accept_loss() } else { Ok(()) }
    }

    pub(super) fn admit_to_history(&mut self, node: NodeId, hello: &NodeHello) {
        let attendee = attendee(self.members.roster(), node).expect("it has just joined");
        self.history.admit(attendee, hello.clock, &self.tables.root, &mut self.cx);
        self.due.history = true;
    }

    pub(super) fn on_witnessed(&mut self, node: NodeId, stamp: RunId) {
        self.members.note_witnessed(node, stamp);
        self.due.history |= self.history.hear(&self.members.roster().process(node).id, stamp, self.cx.now());
    }

    pub(super) fn review_history(&mut self) {
        crate::steps::review();
        self.due.history = false;
        let roster = self.members.roster();
        let up = roster.up().filter_map(|node| attendee(roster, node));
        let are_back = self.members.is_assembled();
        let has_room = !self.tables.room.is_exhausted;
        let may_vote = |&node: &NodeId| !roster.process(node).spot && !roster.is_draining(node);
        let nodes = roster.up().chain(roster.down()).filter(may_vote).count();
        let given_up = roster.former(&[Departure::GivenUp]).len();
        let gives_rights =
            self.tables.tokens.iter().next().is_some() || self.tables.grants.iter().next().is_some();
        self.history.take_census(nodes + given_up, gives_rights);
        self.history.review(up, are_back, has_room, &mut self.tables.root, &mut self.cx);
        let is_ambiguous = self.tables.root.latest_stamp().is_some_and(|it| roster.would_seem_drained(it));
        if is_ambiguous && self.history.is_sound() {
            self.history.stamp(&mut self.tables.root, &mut self.cx);
        }
        let doubt = self.history.doubt();
        if doubt == self.members.doubt_about_catalogue() {
            return;
        }
        self.members.note_doubt(doubt);
        if doubt.is_none() {
            self.cx.wake_scheduler();
            if std::mem::take(&mut self.has_spared_garbage) {
                self.replication.request_all_listings();
            }
        }
    }

    /// Every write that ends something draws a stamp, whoever decided it. So does any other, once much has been written without one.
    ///
    /// Whether a large write is still on its way to the keepers. The orders and records of new passes would take the same
    /// connections, and make its client wait several times as long. Later writes do not lengthen the wait.
    pub(super) fn awaits_large_write(&mut self) -> bool {
        let bytes = |change: &Change| if let Change::Put(_, value) = change { value.len() } else { 0 };
        if self.cx.changes().iter().map(bytes).sum::<usize>() >= LARGE_WRITE {
            self.large_write = self.large_write.or(self.history.visible());
        }
        let is_on_its_way =
            |stamp| Some(stamp) > self.history.acknowledged() && self.history.doubt().is_none();
        self.large_write = self.large_write.filter(|&stamp| is_on_its_way(stamp));
        self.large_write.is_some()
    }

    /// Keepers are sent writes only with a stamp, and until then the leader's tail must hold on to them. That
    /// also holds the records that are deleted, which may be of any size.
    pub(super) fn stamp_if_due(&mut self) {
        let bytes = |change: &Change| match change {
            Change::Put(name, value) => name.len() + value.len(),
            Change::Delete(_) => MOST_UNSTAMPED_BYTES,
        };
        let (stamp, unstamped) = &mut self.unstamped;
        *unstamped += self.cx.changes().iter().map(bytes).sum::<usize>();
        let is_stamped = *stamp != self.history.visible();
        let is_much = *unstamped >= MOST_UNSTAMPED_BYTES
            && self.history.doubt().is_none()
            && self.members.too_few_machines().is_none();
        if !is_stamped && (is_much || (self.cx.writes_an_end() && self.history.is_sound())) {
            self.history.stamp(&mut self.tables.root, &mut self.cx);
        }
        if self.cx.writes_an_end() {
            self.note_end();
        }
        if self.unstamped.0 != self.history.visible() {
            self.unstamped = (self.history.visible(), 0);
        }
    }

    /// Draws a stamp soon after repair has given a node copies, by which an earlier image of its folder is known to lack them.
    pub(super) fn date_repaired_folders(&mut self) {
        let (is_undated, dated_at) = self.repaired;
        let may_write = self.history.doubt().is_none() && !self.tables.room.is_exhausted;
        if is_undated && may_write && self.cx.now() >= dated_at + REVIEW {
            self.repaired = (false, self.cx.now());
            self.history.date_folders(&mut self.tables.root, &mut self.cx);
            self.note_end();
        }
    }

    /// Notes that a folder without the latest stamp may lack something.
    fn note_end(&mut self) {
        self.members.record_unheard_folders(self.tables.root.stamps().last_end, &mut self.cx);
        self.tables.root.note_end(&mut self.cx);
    }
}

fn attendee(roster: &Roster, node: NodeId) -> Option<Attendee<'_>> {
    let session = roster.session_of(node)?;
    Some(Attendee { session, process: roster.process(node), is_draining: roster.is_draining(node) })
}
