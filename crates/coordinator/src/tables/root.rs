//! The catalogue's root: the cluster's id, the counters of ids, and the stamps that have been drawn.
//!
//! Each write that a client is told of draws a *stamp*, and the nodes keep the latest on their disks. A stamp that the
//! catalogue never drew proves it older than the nodes. The `history` module acts on that.
//!
//! The root names only the latest terms' stamps. Older ones, and those that a restore has replaced, get records of their own, by
//! which a catalogue shows that it is a later state of one that has gone back however far.
//!
//! The nodes also keep some [`Milestones`], so that no old catalogue brings a token or a drained node back, or gives out an id again.
//!
//! A catalogue that was restored from a backup is known to be old. The coordinator leads on it, but keeps the
//! snapshots and outputs that it does not list until the operator gives them up. A catalogue whose root cannot be read
//! is of unknown age, so it gets a new root and is treated in the same way. The root's name still gives the cluster's id.
//!
//! A restore or an abandonment *closes* the terms before it, whose stamps are then not questioned. It is itself a write that draws
//! a stamp, so the nodes can tell if it is forgotten. `--abandon-term` acts only on the catalogue that named that very term.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use phantom_api::{BatchId, JobId};
use phantom_catalogue::{
    Change, Contents, mark_as_restored, restored_in_term, term_of_clock, unmark_as_restored,
};
use phantom_protocol::{ClusterId, Milestones, NodeHello, Roll, RunId, Term};
use phantom_storage::{Kind, Object};
use tracing::warn;

use super::records::{BatchRecord, GoneBack, History, JobRecord, PastStamps, Record, RootRecord};
use super::upgrade;
use crate::context::Context;

/// The term of a restore counts seconds, and ids of jobs and batches go on from this many for each second. No
/// cluster gives out ids that fast, so an id that the backup has forgotten never names another job.
const IDS_PER_TERM: u64 = 10_000;

/// A node that slept through this many leaders is no longer checked against the history.
const TERMS_REMEMBERED: usize = 32;

/// The name under which a leader whose catalogue has gone back tells the next which term the operator has given up.
const ABANDONED: &str = "abandoned";

pub struct Root {
    term: Term,
    /// What this coordinator was given as `--abandon-term`.
    abandoned: Term,
    record: RootRecord,
    /// The term in which the catalogue was restored from a backup, until the operator abandons that term.
    restored_in: Option<Term>,
    /// By name, the latest drain that each node's folder knew of when it joined this leader.
    drains_heard: BTreeMap<String, Option<RunId>>,
}

impl Root {
    /// Reads the root for the leader of `term`. A blank catalogue becomes that of the cluster `new_id`.
    pub(super) fn read(
        contents: &Contents,
        term: Term,
        abandoned: Term,
        new_id: ClusterId,
        cx: &mut Context,
    ) -> Result<Self, String> {
        let mut restored_in = restored_in_term(contents).map(Term);
        let mut record = match RootRecord::rows(contents).next() {
            None => RootRecord::blank(new_id),
            Some((_, Ok(record))) => record,
            Some((name, Err(error))) => {
                let unreadable =
                    || format!("the catalogue's record {name} cannot be read, so restore a backup: {error}");
                let record = rebuild(contents, cx.timestamp()).ok_or_else(unreadable)?;
                let last_term = Term(term.0 - 1);
                cx.write(mark_as_restored(last_term.0));
                restored_in = Some(last_term);
                record
            }
        };
        cx.inherit_uptime(record.uptime);
        if let Some(given_up) = contents.get(ABANDONED).and_then(|text| serde_json::from_slice(text).ok()) {
            record.close(given_up);
            record.note_going_back(term);
            // Clients may still hold the ids that are given up.
            record.skip_ids_to(id_of_clock(cx.timestamp()));
            cx.write(Change::Delete(ABANDONED.into()));
        }
        if let Some(restored) = restored_in {
            if restored > record.history.closed {
                let latest = record.history.latest();
                add_gap(&mut record.history.skipped, latest, restored);
                record.close(restored);
                record.note_going_back(term);
            }
            record.note_missing_gap(restored);
            record.skip_ids_to(restored.0 * IDS_PER_TERM);
        } else {
            upgrade::root(&mut record, contents, cx);
        }
        if restored_in.take_if(|restored| *restored == abandoned).is_some() {
            record.history.skipped.clear();
            cx.write(unmark_as_restored());
        }
        cx.write(record.put());
        Ok(Self { term, abandoned, record, restored_in, drains_heard: BTreeMap::new() })
    }

    /// The change that gives up the forgotten writes up to this stamp, if the operator has named its term.
    pub fn abandonment_of(&self, stamp: RunId) -> Option<Change> {
        let is_named = stamp.term() == self.abandoned;
        is_named.then(|| Change::Put(ABANDONED.into(), self.abandoned.0.to_string().into()))
    }

    /// Takes this for the root of another cluster, which has lost all its writes. Nothing is written until those are back.
    pub fn adopt(&mut self, cluster: ClusterId) {
        self.record = RootRecord::blank(cluster);
    }

    pub fn cluster(&self) -> ClusterId {
        self.record.cluster
    }

    pub fn term(&self) -> Term {
        self.term
    }

    /// Allows for writes that only absent nodes know of: clients may hold their ids, and they may have revoked something.
    pub fn accept_loss(&mut self, cx: &mut Context) {
        // Its loads go on as after any change of leader, since the catalogue is most often whole and their clients gone.
        self.record.note_going_back(self.record.gone_back.map_or(Term(0), |earlier| earlier.term));
        self.record.skip_ids_to(id_of_clock(cx.timestamp()));
        let History { revocation, unheard_revocations, .. } = &mut self.record.history;
        add_gap(unheard_revocations, *revocation, self.term);
        cx.write(self.record.put());
    }

    /// Draws the ids of a new batch and of its jobs.
    pub fn draw_ids(&mut self, jobs: usize, cx: &mut Context) -> (BatchId, Range<JobId>) {
        let first = JobId(self.record.jobs + 1);
        self.record.jobs += jobs as u64;
        self.record.batches += 1;
        cx.write(self.record.put());
        (BatchId(self.record.batches), first..JobId(self.record.jobs + 1))
    }

    /// Draws a stamp for the write that is being put together. Stamps are runs, which a term counts from a random
    /// start, so a term that is lived a second time does not draw the same ones.
    pub fn draw_stamp(&mut self, cx: &mut Context) -> RunId {
        let stamp = cx.fresh_run();
        let History { closed, stamps, .. } = &mut self.record.history;
        let this_term = stamps.pop_back_if(|drawn| drawn.end().term() == stamp.term());
        stamps.push_back(this_term.map_or(stamp, |drawn| *drawn.start())..=stamp);
        if stamps.len() > TERMS_REMEMBERED {
            *closed = stamps[0].end().term().max(*closed);
            stamps.pop_front().into_iter().for_each(|drawn| cx.write(PastStamps(drawn).put()));
        }
        self.note_uptime(cx);
        stamp
    }

    /// Writes the root with the present uptime, for the next leader to go on from.
    pub fn note_uptime(&mut self, cx: &mut Context) {
        self.record.uptime = cx.uptime();
        cx.write(self.record.put());
    }

    /// Notes that the write which is being put together revokes a token. A stamp must be drawn for it next.
    pub fn note_revocation(&mut self, cx: &mut Context) {
        self.record.history.revocation = self.record.history.revocation.max(Some(cx.fresh_run()));
    }

    /// Notes that the write which is being put together ends a job, a load or a repair, once it has drawn its stamp.
    pub fn note_end(&mut self, cx: &mut Context) {
        self.record.history.last_end = self.latest_stamp();
        cx.write(self.record.put());
    }

    /// Notes that the write which is being put together ends a drain. A stamp is then due.
    pub fn note_drain(&mut self) {
        self.record.history.drain = self.record.history.drain.max(self.latest_stamp());
    }

    /// Learns from a joining node of a drain that a restore has forgotten. Returns the nodes that may be the drained one, since
    /// they have been away since before it.
    pub fn learn_of_drains(&mut self, hello: &NodeHello, cx: &mut Context) -> Vec<String> {
        if hello.cluster != Some(self.record.cluster) || hello.stamp.is_none() {
            self.drains_heard.remove(&hello.process.id);
            return Vec::new();
        }
        let heard = hello.milestones.drain;
        if heard > self.record.history.drain {
            self.record.history.drain = heard;
            self.record.history.forgotten_drain = heard;
            cx.write(self.record.put());
        }
        self.drains_heard.insert(hello.process.id.clone(), heard);
        let forgotten = self.record.history.forgotten_drain;
        self.drains_heard.extract_if(.., |_, heard| *heard < forgotten).map(|(name, _)| name).collect()
    }

    /// Notes that the write which is being put together is for a client. A stamp must be drawn for it next.
    pub fn note_use(&mut self, cx: &Context) {
        self.record.first_use.get_or_insert(cx.timestamp().max(Milestones::LONG_AGO));
    }

    pub fn milestones(&self) -> Milestones {
        let RootRecord { first_use, jobs, batches, ref history, .. } = self.record;
        Milestones {
            first_use,
            revocation: history.revocation,
            last_id: jobs.max(batches),
            roll: history.roll,
            drain: history.drain,
        }
    }

    /// The next stamp takes this along.
    pub fn note_roll(&mut self, roll: Roll) {
        self.record.history.roll = roll;
    }

    /// Whether a restore, an abandonment, a revocation or a drain has yet to be followed by a stamp.
    pub fn is_stamp_due(&self) -> bool {
        let latest = self.latest_stamp();
        let forgiven = self.record.history.closed.max(self.abandoned);
        latest < self.record.history.revocation
            || self.record.history.drain.is_some_and(|drain| latest <= Some(drain))
            || (forgiven > Term(0) && latest.is_none_or(|stamp| stamp.term() <= forgiven))
    }

    /// Catches up with the milestones of a joining node. Says whether those have a revocation that this catalogue has forgotten, in
    /// which case the same write must revoke everything.
    pub fn learn_from(&mut self, hello: &NodeHello, cx: &mut Context) -> bool {
        if hello.cluster != Some(self.record.cluster) {
            return false;
        }
        let Milestones { revocation, last_id, first_use, .. } = hello.milestones;
        self.record.first_use = self.record.first_use.or(first_use);
        if last_id > self.milestones().last_id {
            self.record.skip_ids_to(last_id);
            cx.write(self.record.put());
        }
        let history = &mut self.record.history;
        let is_news = revocation.is_some_and(|revocation| history.lacks_revocation(revocation));
        if is_news {
            history.unheard_revocations.clear();
            history.revocation = history.revocation.max(revocation);
            self.note_revocation(cx);
            cx.write(self.record.put());
        }
        is_news
    }

    pub fn latest_stamp(&self) -> Option<RunId> {
        self.record.history.latest()
    }

    pub fn stamps(&self) -> &History {
        &self.record.history
    }

    /// Whether a node is of this cluster, and knows of no write that the catalogue lacks.
    pub fn has_all_of(&self, hello: &NodeHello) -> bool {
        hello.cluster == Some(self.record.cluster)
            && hello.stamp.is_none_or(|stamp| self.stamps().knows(stamp))
    }

    /// Whether an object that the catalogue does not list may have been acknowledged after the backup from
    /// which the catalogue was restored. Such an object is not garbage: a newer backup may yet turn up.
    pub fn may_have_forgotten(&self, object: Object) -> bool {
        self.was_restored_after(RunId(object.run)) && object.kind != Kind::Checkpoint
    }

    pub fn was_restored_after(&self, run: RunId) -> bool {
        self.restored_in.is_some_and(|term| run.term() <= term)
    }

    /// Whether a load that the catalogue has as open is from before writes that are known to be lost, one of which may have ended it.
    pub fn may_have_ended(&self, load: RunId) -> bool {
        self.record.gone_back.is_some_and(|since| load.term() < since.term)
    }

    /// Whether clients may have answers to a batch's jobs of which the catalogue knows nothing.
    pub fn may_have_answered(&self, batch: BatchId) -> bool {
        self.record.gone_back.is_some_and(|since| batch.0 <= since.batch)
    }

    pub fn may_have_forgotten_any(&self) -> bool {
        self.restored_in.is_some()
    }

    /// Tells the operator how many of a node's `unlisted` objects are kept only because of a restore.
    pub fn report_forgotten(&self, node: &str, unlisted: impl Iterator<Item = Object>) {
        let Some(Term(term)) = self.restored_in else { return };
        let count = unlisted.filter(|&object| self.may_have_forgotten(object)).count();
        if count > 0 {
            warn!(
                node,
                "keeping {count} outputs or parts of snapshots that the restored catalogue does not list; \
                 restore a newer backup to get them back, or delete them with --abandon-term {term}"
            );
        }
    }
}

impl RootRecord {
    fn blank(cluster: ClusterId) -> Self {
        Self {
            cluster,
            batches: 0,
            jobs: 0,
            history: History::default(),
            uptime: 0,
            first_use: None,
            gone_back: None,
        }
    }

    fn note_going_back(&mut self, term: Term) {
        self.gone_back = Some(GoneBack { term, batch: self.batches });
    }

    /// Stops questioning the stamps up to this term.
    fn close(&mut self, term: Term) {
        let History { closed, revocation, unheard_revocations, .. } = &mut self.history;
        *closed = term.max(*closed);
        add_gap(unheard_revocations, *revocation, term);
    }

    /// If a release that kept no gaps has led on it since it was `restored`, any earlier write may be missing.
    pub(super) fn note_missing_gap(&mut self, restored: Term) {
        if restored <= self.history.closed && self.history.skipped.is_empty() {
            add_gap(&mut self.history.skipped, None, restored);
        }
    }

    fn skip_ids_to(&mut self, id: u64) {
        self.jobs = self.jobs.max(id);
        self.batches = self.batches.max(id);
    }
}

/// Adds the stamps that come `after` one, up to the end of a term.
fn add_gap(gaps: &mut Vec<Range<RunId>>, after: Option<RunId>, Term(term): Term) {
    let start = RunId(after.map_or(0, |stamp| stamp.0 + 1));
    let end = Term(term + 1).first_run();
    let end = gaps.pop_if(|last| last.start == start).map_or(end, |last| last.end.max(end));
    gaps.push(start..end);
}

/// A root in place of one that cannot be read, with counters beyond every id that was given out. Removed jobs leave no
/// record, so as after a restore it is the clock that keeps their ids from being used again.
fn rebuild(contents: &Contents, timestamp: u64) -> Option<RootRecord> {
    let by_clock = id_of_clock(timestamp);
    Some(RootRecord {
        cluster: ClusterId(keys::<RootRecord>(contents).next()?),
        batches: keys::<BatchRecord>(contents).fold(by_clock, u64::max),
        jobs: keys::<JobRecord>(contents).fold(by_clock, u64::max),
        history: History::default(),
        uptime: 0,
        first_use: Some(Milestones::LONG_AGO),
        gone_back: None,
    })
}

/// A number beyond every id that was given out before this time.
fn id_of_clock(timestamp: u64) -> u64 {
    term_of_clock(UNIX_EPOCH + Duration::from_millis(timestamp)) * IDS_PER_TERM
}

/// The numbers in the names of a table's records, whether or not those can be read.
pub(super) fn keys<R: Record>(contents: &Contents) -> impl Iterator<Item = u64> {
    contents.keys().filter_map(|name| name.strip_prefix(R::TABLE)?.strip_prefix('/')?.parse().ok())
}
