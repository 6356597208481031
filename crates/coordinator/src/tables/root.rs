//! The catalogue's root: the cluster's id, the counters of ids, and the stamps that have been drawn.
//!
//! Each write that a client is told of draws a *stamp*, and the nodes keep the latest on their disks. A stamp that the
//! catalogue never drew proves it older than the nodes. The `history` module acts on that.
//!
//! The root names only the latest terms' stamps. Older ones, and those that a restore has replaced, get records of their own, by
//! which a catalogue shows that it is a later state of one that has gone back however far.
//!
//! The nodes also keep the stamp of the last revocation of a token, so that no old catalogue brings one back.
//!
//! A catalogue that was restored from a backup is known to be old. The coordinator leads on it, but keeps the
//! snapshots and outputs that it does not list until the operator gives them up. A catalogue whose root cannot be read
//! is of unknown age, so it gets a new root and is treated in the same way. The root's name still gives the cluster's id.

use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use phantom_api::{BatchId, Grant, JobId};
use phantom_catalogue::{Contents, mark_as_restored, restored_in_term, term_of_clock};
use phantom_protocol::{ClusterId, NodeHello, RunId, Term};
use phantom_storage::{Kind, Object};
use tracing::warn;

use super::records::{
    BatchRecord, History, JobRecord, NodeRecord, PastStamps, Record, RootRecord, TokenRecord, VotersRecord,
};
use crate::context::Context;

/// The term of a restore counts seconds, and ids of jobs and batches go on from this many for each second. No
/// cluster gives out ids that fast, so an id that the backup has forgotten never names another job.
const IDS_PER_TERM: u64 = 10_000;

/// A node that slept through this many leaders is no longer checked against the history.
const TERMS_REMEMBERED: usize = 32;

pub struct Root {
    term: Term,
    record: RootRecord,
    /// The term in which the catalogue was restored from a backup, until the operator abandons that term.
    restored_in: Option<Term>,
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
            None => {
                RootRecord { cluster: new_id, batches: 0, jobs: 0, history: History::default(), uptime: 0 }
            }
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
        if abandoned > record.history.closed {
            record.history.closed = abandoned;
            // Clients may still hold the ids that are given up.
            record.skip_ids_to(id_of_clock(cx.timestamp()));
        }
        if let Some(restored) = restored_in {
            record.history.closed = record.history.closed.max(restored);
            record.skip_ids_to(restored.0 * IDS_PER_TERM);
        }
        cx.write(record.put());
        Ok(Self { term, record, restored_in: restored_in.filter(|&term| term > abandoned) })
    }

    pub fn cluster(&self) -> ClusterId {
        self.record.cluster
    }

    pub fn term(&self) -> Term {
        self.term
    }

    /// Has ids go on from the clock, beyond any that the catalogue may have forgotten.
    pub fn skip_ids(&mut self, cx: &mut Context) {
        self.record.skip_ids_to(id_of_clock(cx.timestamp()));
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
        self.record.history.revocation = Some(cx.fresh_run());
    }

    pub fn latest_revocation(&self) -> Option<RunId> {
        self.record.history.revocation
    }

    /// Whether the catalogue may have lost writes without a coordinator stopping for it.
    pub fn has_forgiven_a_loss(&self) -> bool {
        self.record.history.closed > Term(0)
    }

    /// Whether a joining node remembers a revocation that this catalogue has forgotten. It says so only once.
    pub fn learn_of_revocation(&mut self, hello: &NodeHello, cx: &mut Context) -> bool {
        let is_news =
            hello.cluster == Some(self.record.cluster) && hello.revocation > self.record.history.revocation;
        if is_news {
            self.record.history.revocation = hello.revocation;
            cx.write(self.record.put());
        }
        is_news
    }

    pub fn latest_stamp(&self) -> Option<RunId> {
        self.record.history.stamps.back().map(|drawn| *drawn.end())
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
        let is_from_before = self.restored_in.is_some_and(|term| RunId(object.run).term() <= term);
        is_from_before && object.kind != Kind::Checkpoint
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
    fn skip_ids_to(&mut self, id: u64) {
        self.jobs = self.jobs.max(id);
        self.batches = self.batches.max(id);
    }
}

fn table_of(name: &str) -> Option<&str> {
    name.split_once('/').map(|(table, _)| table)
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
    })
}

/// A number beyond every id that was given out before this time.
fn id_of_clock(timestamp: u64) -> u64 {
    term_of_clock(UNIX_EPOCH + Duration::from_millis(timestamp)) * IDS_PER_TERM
}

/// The numbers in the names of a table's records, whether or not those can be read.
fn keys<R: Record>(contents: &Contents) -> impl Iterator<Item = u64> {
    contents.keys().filter_map(|name| name.strip_prefix(R::TABLE)?.strip_prefix('/')?.parse().ok())
}

/// Gives a `backup` what must outlast the `stored` catalogue that it is about to replace.
pub fn prepare_restore(backup: &mut Contents, stored: &Contents) {
    let (Some(mut old), Some(new)) = (root_of(backup), root_of(stored)) else { return };
    if old.cluster != new.cluster {
        return;
    }
    let past = PastStamps::rows(stored).filter_map(|(_, past)| past.ok());
    let replaced = new.history.stamps.iter().cloned().map(PastStamps).chain(past);
    backup.extend(
        replaced.map(|past| (past.name(), serde_json::to_vec(&past).expect("a record is JSON").into())),
    );
    // The backup's voters may have been replaced since.
    backup.extend(VotersRecord::rows(stored).map(|(name, _)| (name.clone(), stored[name].clone())));
    if new.history.revocation > old.history.revocation {
        old.history.revocation = new.history.revocation;
        keep_tokens(backup, stored);
    }
    // The clock may have been ahead at an earlier restore, and is then no bound on the ids that were given out.
    old.jobs = old.jobs.max(new.jobs);
    old.batches = old.batches.max(new.batches);
    backup.insert(old.name(), serde_json::to_vec(&old).expect("a record is JSON").into());
}

/// Gives a `backup` the tokens and grants of a catalogue that has revoked one since.
fn keep_tokens(backup: &mut Contents, stored: &Contents) {
    let is_token = |name: &str| matches!(table_of(name), Some(TokenRecord::TABLE | Grant::TABLE));
    backup.retain(|name, _| !is_token(name));
    let tokens = stored.iter().filter(|(name, _)| is_token(name));
    backup.extend(tokens.map(|(name, value)| (name.clone(), value.clone())));
}

/// Whether restoring `backup` would destroy another cluster's catalogue. One that no node has joined does not count,
/// because a coordinator that starts on an empty disk makes such a one.
pub fn is_of_another_cluster(backup: &Contents, stored: &Contents) -> bool {
    let has_nodes = NodeRecord::rows(stored).next().is_some();
    let cluster = |contents| keys::<RootRecord>(contents).next();
    has_nodes && cluster(stored).is_some_and(|own| Some(own) != cluster(backup))
}

/// Whether an `earlier` backup has writes that a `later` one lacks, and that no restore or operator has given up.
pub fn has_forgotten(later: &Contents, earlier: &Contents) -> bool {
    let latest = root_of(earlier).and_then(|root| Some(*root.history.stamps.back()?.end()));
    let is_known = |stamp| root_of(later).is_some_and(|root| root.history.knows(stamp));
    is_of_another_cluster(later, earlier) || latest.is_some_and(|stamp| !is_known(stamp))
}

fn root_of(contents: &Contents) -> Option<RootRecord> {
    RootRecord::rows(contents).next()?.1.ok()
}
