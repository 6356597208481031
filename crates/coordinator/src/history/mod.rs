//! How a leader knows that its catalogue lacks no acknowledged write, and keeps that so.
//!
//! etcd can forget writes, and the embedded store can be lost or put back from an old copy. So each write that matters draws a
//! [stamp](crate::tables::Root), which the nodes keep on their disks. A write is *acknowledged* once a majority of the
//! [`voters`] has its stamp. Until then no client is told of it, and nothing is deleted because of it.
//!
//! A leader has one [`Standing`]. It begins unproven, and answers only `status`. It is sound once it has heard so many voters that
//! one of them would have the stamp of any acknowledged write. A stamp that its catalogue never drew shows that it has gone back.
//!
//! - [`proof`] weighs what nodes tell a new leader, [`quorum`] counts the votes, and [`turnout`] says who should vote;
//! - [`keepers`] hold the writes themselves, and [`release`] holds back the orders that must wait for them or for the votes;
//! - [`pending`] says which answers must wait for a write;
//! - [`sequel`] says whether what a keeper gives back is a later state of the catalogue;
//! - [`strangers`] tells a new cluster from one that has lost its catalogue altogether;
//! - [`census`] has a restored catalogue wait for those who may have voted since its backup;
//! - [`touch`] shows that a leader with the embedded store has not been replaced.
//!
//! The rules are the same for both stores. The embedded one is on one machine, its *host*, so each write must also be kept
//! elsewhere. And that store is old only if the host's disk is, so until it is seen to have gone back no other disk is suspected.

mod census;
mod keepers;
mod pending;
mod proof;
mod quorum;
mod release;
mod sequel;
mod strangers;
#[cfg(test)]
mod tests;
mod touch;
mod turnout;
mod voters;

use std::cmp::Ordering::Greater;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;
use std::time::Duration;

use bytes::Bytes;
use phantom_api::{AWAITS_INIT, ErrorKind, Process, Result};
use phantom_catalogue::{Change, Contents};
use phantom_protocol::{Order, RunId};
use phantom_transport::Address;
use tracing::{info, warn};

use self::census::Census;
pub use self::keepers::{Content, Custody, Part};
pub use self::pending::{Condition, Pending, Scope};
pub use self::proof::TIME_TO_CALL;
use self::quorum::Quorum;
pub use self::release::{Commit, Release};
pub use self::sequel::{Descent, Sequel};
use self::strangers::Strangers;
use self::touch::Touch;
pub use self::turnout::Attendee;
use self::turnout::Turnout;
use self::voters::{Testimony, Voters};
use crate::Config;
use crate::context::Context;
use crate::tables::Root;
use crate::tables::records::{Record, Voter, VotersRecord};

/// A lease lasts this much longer than a failure timeout. It must outlast an election in etcd and then one among the coordinators.
const LEASE_BEYOND_TIMEOUT: Duration = Duration::from_secs(8);
/// How long a voter may lack a stamp that it has been sent, if that holds up answers. Otherwise it has a failure timeout.
const PATIENCE: Duration = Duration::from_secs(2);
/// How long voters that may only be restarting keep their votes, though the others are a majority with no slack.
const TIME_TO_RESTART: Duration = Duration::from_secs(2);
/// Each step sends stamps to every node. So among more than `FEW_NODES`, newcomers are gathered for this long for each further one.
const GATHERING: Duration = Duration::from_millis(5);
/// Late voters are gathered for longer, since the stamps of the step that drops some make others late.
const GATHERING_THE_LATE: Duration = Duration::from_millis(60);
const FEW_NODES: usize = 32;
/// The name of the mark that a catalogue has from when writes are given back to it, or it is moved, until it is sound.
const RECOVERING: &str = "recovering";
/// The name under which an embedded catalogue says on which machine and in which folder it was last led.
const HOME: &str = "home";
/// The name under which it has the [lock](Config::lock) of the last leader for which the nodes vouched.
const LOCK: &str = "lock";

/// What a leader's coordinator was started with.
pub struct Setting {
    /// Where that runs.
    pub place: Voter,
    pub folder: String,
    pub lock: Option<String>,
    /// Where nodes reach it.
    pub address: Address,
    /// On how many machines everything is stored.
    pub copies: usize,
    pub failure_timeout: Duration,
    pub founding_wait: Duration,
    pub is_beyond_loopback: bool,
}

impl Setting {
    pub fn of(config: &Config) -> Self {
        Self {
            place: Voter::of(&config.process),
            folder: config.process.dir.clone(),
            lock: config.lock.clone(),
            address: config.address.clone(),
            copies: config.copies,
            failure_timeout: config.failure_timeout,
            founding_wait: config.founding_wait,
            is_beyond_loopback: config.is_beyond_loopback,
        }
    }
}

/// What a leader knows of its catalogue.
enum Standing {
    /// With what each node that has called has said.
    Unproven(BTreeMap<String, Testimony>),
    Sound,
    GoneBack(Loss),
}

/// What has shown that a catalogue has gone back.
#[derive(Clone, Copy, PartialEq)]
enum Evidence {
    /// A node has a stamp that it never drew.
    Stamp,
    /// A keeper has a later write, of which no client need have been told.
    KeptWrite,
    /// It has confirmed nothing, and the nodes are of another cluster.
    Strangers,
}

struct Loss {
    evidence: Evidence,
    /// The latest stamp that has been shown so, and by which node.
    furthest: RunId,
    witness: String,
    /// The stamps of the last term that had drawn any by that moment. No later one is committed.
    last_committed: Option<RangeInclusive<RunId>>,
    /// The nodes that have called since, and so have been asked for their tails.
    callers: BTreeSet<String>,
    /// What those nodes have said that know of no such write.
    testimonies: BTreeMap<String, Testimony>,
}

pub struct History {
    standing: Standing,
    quorum: Quorum,
    turnout: Turnout,
    strangers: Strangers,
    touch: Touch,
    census: Census,
    setting: Setting,
    /// Whether the store is apart from the coordinator's machine.
    is_shared: bool,
    /// Whether the catalogue is known to have gone back or been moved, and has not been sound since.
    is_recovering: bool,
    /// Whether it has confirmed nothing, and the running nodes of another have not had the time to call.
    is_founding: bool,
    /// Whether it has confirmed nothing, and may be that of a cluster whose machines have yet to boot.
    awaits_init: bool,
    /// Its [`HOME`] and its [`LOCK`] when this leader took over.
    last_home: Option<Bytes>,
    last_lock: Option<String>,
    /// Whether it is embedded, and has yet to be vouched for under this leader's lock.
    has_new_lock: bool,
    took_over_at: Duration,
    /// When the last step began.
    stepped_at: Duration,
    /// The latest stamp of a write that clients can see. Those of steps do not hold up reads.
    visible: Option<RunId>,
    /// Since when some voters have been away, and what was visible then.
    absence: Option<(Duration, Option<RunId>)>,
    /// The latest of the catalogue's stamps that a node has shown.
    latest_shown: Option<RunId>,
    /// Why no write can be acknowledged, as of the last review.
    doubt: Option<String>,
}

/// Questions.
impl History {
    pub fn is_sound(&self) -> bool {
        matches!(self.standing, Standing::Sound)
    }

    pub fn is_unproven(&self) -> bool {
        matches!(self.standing, Standing::Unproven(_))
    }

    /// Where the store is, if it is on one machine. The nodes there tell its rack.
    pub fn host(&self) -> Option<&Voter> {
        let place = Some(&self.setting.place).filter(|_| !self.is_shared)?;
        let mut voters = self.quorum.sets().iter().rev().flat_map(Voters::iter);
        voters.find(|voter| voter.machine == place.machine).or(Some(place))
    }

    /// The host, unless the cluster has come down to its machine.
    pub fn host_to_outlast(&self) -> Option<&Voter> {
        let host = self.host()?;
        self.quorum.sets().last()?.iter().any(|voter| voter.machine != host.machine).then_some(host)
    }

    /// Whether this node may not leave yet. Once a list of voters without it is acknowledged, other keepers have taken its place too.
    pub fn depends_on(&self, node: &str) -> bool {
        !self.quorum.is_list_acknowledged() || self.quorum.sets().iter().any(|set| set.get(node).is_some())
    }

    /// Whether a node has written down a stamp since it joined, and has its vote.
    pub fn counts_on(&self, node: &str) -> bool {
        self.turnout.has_caught_up(node) && self.quorum.sets().iter().all(|set| set.get(node).is_some())
    }

    /// Fails for good once a node has shown that the catalogue has gone back.
    pub fn check(&self) -> Result<()> {
        self.loss().map_or(Ok(()), |loss| Err(ErrorKind::Unavailable.because(loss.reason())))
    }

    /// The stamp of a keeper's write, if only that has shown that the catalogue has gone back.
    pub fn sought(&self) -> Option<RunId> {
        self.loss_shown_by(Evidence::KeptWrite)
    }

    /// Whether the catalogue was blank, and is being sought whole.
    pub fn is_adopted(&self) -> bool {
        self.loss_shown_by(Evidence::Strangers).is_some()
    }

    /// The change that gives up what the catalogue has forgotten, if that is the very loss that the operator has named.
    pub fn abandonment(&self, root: &Root) -> Option<Change> {
        root.abandonment_of(self.loss_shown_by(Evidence::Stamp)?)
    }

    /// What must be written together with the writes that are given back.
    pub fn mark_as_recovering(&self) -> Option<Change> {
        self.host().map(|_| Change::Put(RECOVERING.into(), "true".into()))
    }

    /// Whether the catalogue has gone back, and some voter that may have kept what it lacks has yet to call.
    pub fn awaits_a_tail(&self) -> bool {
        self.loss().is_some_and(|loss| self.quorum.names().iter().any(|&node| !loss.callers.contains(node)))
    }

    /// Whether an embedded catalogue has gone back behind this leader's own last write, of which no client was told. That is how
    /// one that was replaced finds its successor's writes. Only a later term may give that write up for those.
    pub fn has_been_passed_over(&self, root: &Root) -> bool {
        let last = self.loss().and_then(|loss| Some(*loss.last_committed.as_ref()?.end()));
        !self.is_shared && last > self.acknowledged() && last.is_some_and(|last| last.term() == root.term())
    }

    /// Why no write can be acknowledged until more nodes are up, if that is so.
    pub fn doubt(&self) -> Option<&str> {
        self.doubt.as_deref()
    }

    /// What answers wait for, if that is more than the nodes' disks.
    pub fn waiting(&self) -> Option<String> {
        let is_halved = self.is_sound() && !self.quorum.is_majority(|it| self.turnout.is_prompt(it));
        let seconds = self.lease().as_secs();
        let halved = || {
            format!("half of the voters are away, so a write waits up to {seconds} s for their leases to end")
        };
        self.doubt.clone().or_else(|| is_halved.then(halved))
    }

    /// The stamp that must be acknowledged before a client is shown the catalogue as it now is.
    pub fn visible(&self) -> Option<RunId> {
        self.visible
    }

    pub fn acknowledged(&self) -> Option<RunId> {
        self.quorum.acknowledged()
    }

    /// The nodes whose votes count.
    pub fn voters(&self) -> Vec<String> {
        self.quorum.names().into_iter().map(String::from).collect()
    }

    fn loss(&self) -> Option<&Loss> {
        if let Standing::GoneBack(loss) = &self.standing { Some(loss) } else { None }
    }

    fn loss_shown_by(&self, evidence: Evidence) -> Option<RunId> {
        self.loss().filter(|loss| loss.evidence == evidence).map(|loss| loss.furthest)
    }

    fn lease(&self) -> Duration {
        self.setting.failure_timeout + LEASE_BEYOND_TIMEOUT
    }
}

/// What nodes say.
impl History {
    /// A catalogue that has been used and lists no voters, as those of earlier formats do, has all its `nodes` for them.
    pub fn new<'a>(
        listed: Option<VotersRecord>,
        nodes: impl Iterator<Item = &'a Process>,
        root: &Root,
        contents: &Contents,
        setting: Setting,
        cx: &mut Context,
    ) -> Self {
        let is_used = root.milestones().first_use.is_some();
        let listed = listed.unwrap_or_else(|| {
            let everyone = nodes.filter(|process| is_used && !process.spot).map(Voter::of);
            let record = VotersRecord { sets: vec![everyone.collect()], ..Default::default() };
            cx.write(record.put());
            record
        });
        let awaits_init = setting.is_beyond_loopback && !is_used;
        if awaits_init {
            warn!(reason = AWAITS_INIT, "the leader waits");
        }
        let mut history = Self {
            standing: Standing::Unproven(BTreeMap::new()),
            quorum: Quorum::new(listed, root.latest_stamp()),
            turnout: Turnout::default(),
            strangers: Strangers::default(),
            touch: Touch::new(contents),
            census: Census::default(),
            last_lock: contents.get(LOCK).and_then(|text| serde_json::from_slice(text).ok()),
            has_new_lock: false,
            setting,
            is_shared: false,
            is_founding: false,
            awaits_init,
            is_recovering: contents.contains_key(RECOVERING),
            last_home: contents.get(HOME).cloned(),
            took_over_at: cx.now(),
            stepped_at: cx.now(),
            visible: root.latest_stamp(),
            absence: None,
            latest_shown: None,
            doubt: None,
        };
        history.doubt = history.find_doubt();
        history
    }

    /// Says where the catalogue is, before the first event. If an embedded one was last led elsewhere, this may be a copy, and the
    /// original may still have its leader.
    pub fn note_store(&mut self, is_shared: bool, cx: &mut Context) {
        self.is_shared = is_shared;
        self.has_new_lock = !is_shared && (self.last_lock.is_none() || self.last_lock != self.setting.lock);
        self.record_address(cx);
        let home =
            Bytes::from(serde_json::json!([self.setting.place.machine, self.setting.folder]).to_string());
        if is_shared || self.last_home.as_ref() == Some(&home) {
            return;
        }
        if let Some(mark) = self.mark_as_recovering().filter(|_| self.last_home.is_some()) {
            self.is_recovering = true;
            cx.write(mark);
        }
        cx.write(Change::Put(HOME.into(), home));
    }

    /// Has a node that has been let in catch up.
    pub fn admit(&mut self, attendee: Attendee, clock: Duration, root: &Root, cx: &mut Context) {
        self.turnout.admit(attendee, clock);
        self.strangers.forget(&attendee.process.machine);
        if self.is_sound() {
            self.bring_up_to_date(|node| node == attendee.process.id, root, cx);
        }
    }

    /// Takes a node's word on how long it has run, from which its next lease counts.
    pub fn note_clock(&mut self, node: &str, clock: Duration) {
        self.turnout.note_clock(node, clock);
    }

    /// Notes that these orders are going out. From then on a node that lacks a stamp among them is behind.
    pub fn note_sent<'a>(&mut self, orders: impl Iterator<Item = &'a Order>) {
        for order in orders {
            if let Order::Stamp(stamp, _) = order {
                self.turnout.note_sent(*stamp);
            }
        }
    }

    /// Takes a node's word that a stamp is on its disk, and says whether that may have let a step begin or end.
    pub fn hear(&mut self, node: &str, stamp: RunId, now: Duration) -> bool {
        let before = self.quorum.acknowledged();
        let is_first = self.turnout.hear(node, stamp);
        self.quorum.hear(node, stamp, now);
        is_first || (self.quorum.is_stepping() && self.quorum.acknowledged() > before)
    }
}

/// What the leader does.
impl History {
    /// Has the nodes remember the write that is being put together, so that they can tell if it is ever forgotten.
    pub fn stamp(&mut self, root: &mut Root, cx: &mut Context) {
        self.visible = Some(root.draw_stamp(cx));
        if self.is_sound() {
            self.turnout.send_stamp(|_| true, root, cx);
        }
    }

    /// Draws a stamp that only dates the nodes' folders. No answer waits for it.
    pub fn date_folders(&mut self, root: &mut Root, cx: &mut Context) {
        root.draw_stamp(cx);
        self.turnout.send_stamp(|_| true, root, cx);
    }

    /// Renews the nodes' leases, and has those that are behind try their disks again.
    pub fn renew(&self, root: &Root, cx: &mut Context) {
        if self.is_sound() {
            self.turnout.send_stamp(|node| !self.turnout.is_prompt(node), root, cx);
            self.turnout.send_leases(|_| true, cx);
        }
    }

    /// Draws the consequences from who is `up`. Nothing is proven until the nodes `are_back`, since a keeper among them may have a write
    /// that is worth taking back. Unless the store `has_room`, the voters change only if no write can be acknowledged otherwise.
    pub fn review<'a>(
        &mut self,
        up: impl Iterator<Item = Attendee<'a>>,
        are_back: bool,
        has_room: bool,
        root: &mut Root,
        cx: &mut Context,
    ) {
        self.turnout.review(up, cx.now(), PATIENCE, self.setting.failure_timeout);
        self.is_founding = root.milestones().first_use.is_none()
            && cx.now() < self.took_over_at + self.setting.founding_wait;
        self.awaits_init &= root.milestones().first_use.is_none();
        if let Standing::Unproven(testimonies) = &self.standing
            && are_back
            && !self.may_yet_hear_strangers(root, cx.now())
            && self.is_proven(testimonies)
        {
            self.become_sound(root, cx);
            self.bring_up_to_date(|_| true, root, cx);
        }
        if self.strangers.machines() > 0 && self.own_machines() >= self.setting.copies {
            self.strangers.forget_silent(cx.now());
        }
        if self.is_sound() {
            self.census.review(root);
        }
        if self.is_sound() && root.is_stamp_due() {
            self.stamp(root, cx);
        }
        let may_change = has_room || !self.quorum.is_majority(|node| self.turnout.is_prompt(node));
        if self.is_sound() && may_change && self.change_voters(cx.now()) {
            self.list_voters(root, cx);
        }
        let doubt = self.find_doubt();
        if let Some(reason) = doubt.as_ref().filter(|_| are_back && !self.is_founding && doubt != self.doubt)
        {
            warn!(reason, "the leader waits");
        }
        self.doubt = doubt;
    }

    /// Goes on with the nodes that are up, on the operator's word that those which are awaited will not return.
    pub fn accept_loss(&mut self, root: &mut Root, cx: &mut Context) -> Result<()> {
        self.check()?;
        if self.doubt.is_none() {
            return Ok(());
        }
        if self.awaits_init {
            return Err(ErrorKind::Refused.because(AWAITS_INIT));
        }
        let voters = self.turnout.eligible();
        if voters.is_empty() {
            return Err(
                ErrorKind::Refused.because("no node is up to go on with; start one, if need be a new one")
            );
        }
        warn!(waited_for = self.doubt, "the operator has accepted that writes may have been lost");
        if self.is_unproven() {
            root.accept_loss(cx);
        }
        self.become_sound(root, cx);
        self.doubt = None;
        self.quorum.replace(self.set_of(voters));
        self.list_voters(root, cx);
        self.stamp(root, cx);
        Ok(())
    }

    /// Whether writes wait only for these nodes.
    pub fn waits_only_for(&self, nodes: &BTreeSet<&str>) -> bool {
        self.is_sound()
            && self.quorum.can_go_on_with(|node| self.turnout.is_able(node) || nodes.contains(node))
    }

    fn become_sound(&mut self, root: &mut Root, cx: &mut Context) {
        if std::mem::take(&mut self.has_new_lock) {
            cx.write(Change::Put(LOCK.into(), serde_json::json!(self.setting.lock).to_string().into()));
            // Whoever has this leader's lease can then show the last that it has been replaced, should that be started again.
            if root.latest_stamp().is_some() {
                self.census.review(root);
                self.stamp(root, cx);
            }
        }
        // No node can be given a vote until it has a stamp.
        if root.latest_stamp().is_none() {
            root.draw_stamp(cx);
        }
        self.standing = Standing::Sound;
        if std::mem::take(&mut self.is_recovering) {
            cx.write(Change::Delete(RECOVERING.into()));
        }
    }

    /// Ends or begins a step if one is due, and says whether it has.
    fn change_voters(&mut self, now: Duration) -> bool {
        let wanted = self.turnout.wanted(&self.quorum);
        // If a step left out a voter that is back, the cluster would depend on fewer machines until the next.
        let has_returned =
            wanted.iter().any(|it| self.turnout.has_caught_up(&it.node) && self.quorum.is_dropping(&it.node));
        if !has_returned && self.quorum.try_to_end_step(now, self.lease()) {
            return true;
        }
        let last = self.quorum.sets().last();
        let is_as_wanted =
            |set: &Voters| set.iter().eq(&wanted) && set.is_indivisible == self.should_be_indivisible(set);
        if wanted.is_empty() || last.is_some_and(is_as_wanted) {
            self.absence = None;
            return false;
        }
        let names = BTreeSet::from_iter(wanted.iter().map(|voter| voter.node.as_str()));
        let is_due = match last {
            None => !self.turnout.is_catching_up(),
            Some(last) if self.is_gathering(last, &names, now) => false,
            Some(_) if has_returned => true,
            Some(last) if self.quorum.is_stepping() => last.share_of(|node| names.contains(node)) != Greater,
            Some(last) => {
                // Voters that have only just gone, and have missed nothing, stay. Otherwise a cluster that is shut down would
                // come to depend on the machine that stops last. They may even miss writes while the others have slack,
                // or for the time of a restart, since after a power cut a smaller set can spare fewer machines.
                let (since, visible) = *self.absence.get_or_insert((now, self.visible));
                let stays =
                    |voter: &Voter| names.contains(voter.node.as_str()) || !self.turnout.is_up(&voter.node);
                let only_lacks_some =
                    last.iter().all(stays) && wanted.iter().all(|it| last.get(&it.node) == Some(it));
                !only_lacks_some
                    || now >= since + self.setting.failure_timeout
                    || (self.visible > visible && !self.may_miss_writes(last, now - since))
            }
        };
        if !is_due || !self.quorum.can_go_on_with(|node| self.turnout.is_able(node)) {
            return false;
        }
        self.absence = None;
        self.stepped_at = now;
        self.quorum.begin_step(self.set_of(wanted));
        true
    }

    /// Whether it is too soon for a step that would only add a few to the `last` voters, or drop late ones that hold nobody up.
    fn is_gathering(&self, last: &Voters, wanted: &BTreeSet<&str>, now: Duration) -> bool {
        let dropped = Vec::from_iter(last.iter().filter(|voter| !wanted.contains(voter.node.as_str())));
        let may_stay = || {
            dropped.iter().all(|voter| self.turnout.is_only_late(&voter.node))
                && last.has_slack(|node| self.turnout.is_prompt(node))
        };
        let for_each_node = if dropped.is_empty() { GATHERING } else { GATHERING_THE_LATE };
        now < self.stepped_at + for_each_node * self.turnout.count().saturating_sub(FEW_NODES) as u32
            && wanted.len() < 2 * last.iter().count()
            && (dropped.is_empty() || may_stay())
    }

    fn set_of(&self, voters: Vec<Voter>) -> Voters {
        let mut set = Voters::new(voters);
        set.is_indivisible = self.should_be_indivisible(&set);
        set
    }

    fn should_be_indivisible(&self, set: &Voters) -> bool {
        set.gain_by_being_indivisible(|machine| self.may_be_old(machine))
    }

    /// Whether the absent among these voters stay though they have missed a write, when some have been away for this long.
    fn may_miss_writes(&self, voters: &Voters, absence: Duration) -> bool {
        let is_prompt = |node: &str| self.turnout.is_prompt(node);
        let awaits_restart = absence < TIME_TO_RESTART
            && voters.can_spare_a_machine_after_a_power_cut()
            && voters.share_of(is_prompt) == Greater;
        awaits_restart || voters.has_slack(is_prompt)
    }

    fn list_voters(&mut self, root: &mut Root, cx: &mut Context) {
        cx.write(self.quorum.record().put());
        if !self.quorum.is_stepping() {
            info!(voters = self.quorum.names().len(), "the voters have changed");
        }
        self.census.call_roll(root);
        self.quorum.note_listed(root.draw_stamp(cx));
        self.turnout.send_stamp(|_| true, root, cx);
    }

    /// A lease says that the node has been sent every stamp, so it comes second.
    fn bring_up_to_date(&self, concerns: impl Fn(&str) -> bool, root: &Root, cx: &mut Context) {
        self.turnout.send_stamp(&concerns, root, cx);
        self.turnout.send_leases(&concerns, cx);
    }
}

/// Whether an order only tells a node of a write, and so goes out before that is acknowledged.
fn is_news(order: &Order) -> bool {
    matches!(order, Order::Stamp(..) | Order::Lease(_))
}
