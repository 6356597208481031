//! How clients' recent commands came out, so that each takes effect once.
//!
//! A client repeats a request whose answer is overdue. The first try may have taken effect, or may yet arrive, and by then
//! its target's name may mean something else. So a command's receipt is committed together with its effect, and every other
//! try is answered from that. A refusal gets one too, or a late try could do what its client was told had not been done.
//!
//! Receipts are bounded for each caller and [`Subject`], so that neither another user nor a flood of commands about
//! something else can push one out. Nothing pushes out that of a removal while a try of it may still arrive.
//!
//! A try may still come after its receipt has gone. So one that finds none is [taken](Receipts::check_is_new) only by the
//! leader whose clock it quotes, and only if that can prove that the command never had one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_api::{BatchId, Command, ErrorKind, FailedLoad, JobId, MAX_FAILED_LOADS, Result, Timing};
use phantom_catalogue::Room;
use serde::{Deserialize, Serialize};

use super::receipts_gone::{Gone, is_trace, trace_key};
use super::records::{ReceiptRecord, Record, Subject};
use crate::context::Context;
use crate::fingerprint::Fingerprint;

/// For how much of the cluster's uptime a receipt is kept.
const KEPT_FOR: Duration = Duration::from_secs(24 * 3600);
/// For how long a receipt is *recent*. A client tries for two minutes, and TCP gives up on a request after a quarter of an hour.
const RECENT_FOR: Duration = Duration::from_secs(20 * 60);
/// How many receipts a caller keeps for one job, for all jobs together, and for each other subject.
const MOST_FOR_A_JOB: usize = 8;
const MOST_FOR_ALL_JOBS: usize = 8192;
const MOST_FOR_A_SUBJECT: usize = 256;
/// How many a caller keeps for a subject while they are recent, where a late try could undo something.
const MOST_RECENT: usize = 4096;
/// A store with less room than this is kept for removals. It takes no refusal, and only this part of the other receipts.
const SHORT_ROOM_BYTES: u64 = 1 << 20;
const PART_WHEN_SHORT: usize = 8;
/// How many old receipts go with each new one, for each reason. So they dwindle, and yet no write grows long.
const DROPPED_AT_ONCE: usize = 2;
/// How much of a refusal's message is kept.
const MESSAGE_BYTES: usize = 1000;

/// Names the receipt of one command.
#[derive(Clone, Serialize, Deserialize)]
pub struct Ticket {
    key: String,
    caller: String,
    pub subject: Subject,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    snapshot: Option<String>,
    #[serde(skip)]
    timing: Option<Timing>,
}

impl Ticket {
    /// A key that is used again with other `arguments` is that of another command.
    pub fn new(command: &Command, subject: Subject, arguments: &impl Serialize) -> Self {
        let key = Fingerprint::of(&(command.caller.as_str(), &command.key, subject, arguments));
        Self {
            key: key.as_str()[..32].to_owned(),
            caller: command.caller.clone(),
            subject,
            snapshot: None,
            timing: command.timing,
        }
    }

    /// The same, of a load that is to give its snapshot this name.
    pub fn for_snapshot(self, name: &str) -> Self {
        Self { snapshot: Some(name.to_owned()), ..self }
    }
}

/// Some of a caller's receipts, which are bounded together.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Pool {
    /// With none, it has the receipts for all jobs.
    subject: Option<Subject>,
    caller: String,
    /// These are kept apart, since pushing out a stored receipt would take a write.
    is_only_in_memory: bool,
}

impl Pool {
    /// The pools that a receipt counts in.
    fn all_of(record: &ReceiptRecord) -> Vec<Self> {
        if is_trace(record) {
            return Vec::new();
        }
        let all_jobs = matches!(record.subject, Subject::Job(_)).then_some(None);
        let pool = |subject| Self {
            subject,
            caller: record.caller.clone(),
            is_only_in_memory: record.is_only_in_memory,
        };
        [Some(record.subject)].into_iter().chain(all_jobs).map(pool).collect()
    }

    /// How many receipts it may have, given whether the oldest is recent and whether the store is short of room.
    fn most(&self, is_recent: bool, is_short: bool) -> usize {
        let part = if is_short && !self.is_only_in_memory { PART_WHEN_SHORT } else { 1 };
        match self.subject {
            None => MOST_FOR_ALL_JOBS / part,
            Some(Subject::Job(_)) => MOST_FOR_A_JOB,
            Some(Subject::Removal) if is_recent => MOST_RECENT,
            Some(Subject::Load | Subject::Export | Subject::RemovedBatch | Subject::Administration)
                if is_recent =>
            {
                MOST_RECENT / part
            }
            Some(_) => MOST_FOR_A_SUBJECT / part,
        }
    }
}

#[derive(Default)]
pub struct Receipts {
    by_key: BTreeMap<String, ReceiptRecord>,
    keys_by_number: BTreeMap<u64, String>,
    /// The numbers of each pool's receipts. No pool is empty.
    pools: BTreeMap<Pool, BTreeSet<u64>>,
    gone: Gone,
}

impl Receipts {
    pub(super) fn new(records: BTreeMap<String, ReceiptRecord>, cx: &mut Context) -> Self {
        records.values().for_each(|record| cx.inherit_uptime(record.uptime));
        let mut records = Vec::from_iter(records.into_values());
        records.sort_by_key(|record| record.number);
        let mut receipts = Self { gone: Gone::new(records.iter()), ..Self::default() };
        records.into_iter().for_each(|record| receipts.insert(record));
        receipts
    }

    /// How a command came out, if it has.
    pub fn outcome(&self, ticket: &Ticket) -> Option<Result<String>> {
        self.by_key.get(&ticket.key).map(|receipt| receipt.outcome.clone())
    }

    /// The loads that have ended badly within [`KEPT_FOR`], the newest first: one user's, or everyone's.
    pub fn failed_loads(&self, user: Option<&str>, cx: &Context) -> Vec<FailedLoad> {
        let subject = Some(Subject::Load);
        let first = Pool { subject, caller: user.unwrap_or_default().to_owned(), is_only_in_memory: false };
        let is_wanted = |pool: &Pool| pool.subject == subject && user.is_none_or(|user| pool.caller == user);
        let pools = self.pools.range(first..).take_while(|(pool, _)| is_wanted(pool));
        let numbers = BTreeSet::from_iter(pools.flat_map(|(_, numbers)| numbers));
        let failure = |&number: &u64| {
            let record = &self.by_key[&self.keys_by_number[&number]];
            Some(FailedLoad {
                name: record.snapshot.clone(),
                error: record.outcome.as_ref().err()?.message.clone(),
                user: Some(record.caller.clone()).filter(|caller| !caller.is_empty()),
                age_seconds: Some(self.age(number, cx)).filter(|&age| age <= KEPT_FOR)?.as_secs(),
            })
        };
        numbers.into_iter().rev().filter_map(failure).take(MAX_FAILED_LOADS).collect()
    }

    /// Refuses a try that has no receipt, unless its command certainly never had one.
    pub fn check_is_new(&self, ticket: &Ticket, cx: &Context) -> Result<()> {
        let Some(Timing { sent_at, in_doubt_since: since }) = ticket.timing else { return Ok(()) };
        let took_over = cx.first_moment();
        // Its client may have been told of an outcome that only that leader knew. One that still waits sends another try.
        if sent_at.term != took_over.term {
            return Err(ErrorKind::Unavailable.because("the request was meant for another leader; repeat it"));
        }
        // Only recent receipts leave a trace.
        let is_old = Duration::from_millis(took_over.uptime.saturating_sub(since.uptime)) >= RECENT_FOR;
        let is_lost_earlier = since.term != took_over.term
            && (is_old || self.gone.may_be_in_earlier_terms(&ticket.caller, ticket.subject, since.uptime));
        if is_lost_earlier || self.gone.may_be_in_this_term(&ticket.caller, &ticket.key, since.uptime) {
            return Err(ErrorKind::Conflict.because(
                "an earlier try of this command may have taken effect, and its outcome is no longer known; \
                 see whether it did before you run the command again",
            ));
        }
        Ok(())
    }

    /// Treats a command as if its receipt had gone.
    pub fn close(&mut self, ticket: &Ticket, cx: &Context) {
        self.gone.note(&ticket.caller, &ticket.key, cx.uptime());
    }

    /// Holds back a new removal whose receipt would push out a recent one.
    pub fn allow(&self, ticket: &Ticket, cx: &Context) -> Result<()> {
        let is_full = |is_only_in_memory| {
            let pool =
                Pool { subject: Some(ticket.subject), caller: ticket.caller.clone(), is_only_in_memory };
            let oldest =
                self.pools.get(&pool).filter(|own| own.len() >= MOST_RECENT).and_then(BTreeSet::first);
            oldest.is_some_and(|&oldest| self.age(oldest, cx) < RECENT_FOR)
        };
        if ticket.subject == Subject::Removal && (is_full(false) || is_full(true)) {
            return Err(ErrorKind::Busy.because(format!(
                "you have asked to remove snapshots or loads {MOST_RECENT} times in {} minutes; wait a while",
                RECENT_FOR.as_secs() / 60
            )));
        }
        Ok(())
    }

    /// Keeps a command's first outcome, unless that is a failure after which its client tries again. Says whether it wrote,
    /// which it does only if it `may_write`.
    pub fn note(
        &mut self,
        ticket: &Ticket,
        mut outcome: Result<String>,
        room: Room,
        may_write: bool,
        cx: &mut Context,
    ) -> bool {
        let is_passing = outcome.as_ref().is_err_and(|error| error.kind.is_passing());
        if is_passing || self.by_key.contains_key(&ticket.key) {
            return false;
        }
        if let Err(error) = &mut outcome {
            error.message.truncate(error.message.floor_char_boundary(MESSAGE_BYTES));
        }
        let is_short = room.bytes < SHORT_ROOM_BYTES;
        let Ticket { key, caller, subject, snapshot, .. } = ticket.clone();
        let is_only_in_memory = !may_write || (is_short && outcome.is_err());
        let mut record = ReceiptRecord {
            key,
            caller,
            subject,
            snapshot,
            number: 0,
            uptime: cx.uptime(),
            outcome,
            is_only_in_memory,
        };
        self.make_room_for(&record, is_short, cx);
        record.number = self.next_number();
        if !is_only_in_memory {
            cx.write(record.put());
        }
        self.insert(record);
        !is_only_in_memory
    }

    /// Keeps a submission's receipt where later submissions cannot push it out, if nothing else could tell a late try of it.
    pub fn keep_with_batch(&mut self, ticket: &Ticket, id: BatchId, room: Room, cx: &mut Context) {
        if let Some(receipt) = self.by_key.get(&ticket.key).filter(|_| ticket.timing.is_none()) {
            self.refile(receipt.number, Subject::Batch(id), room, cx);
        }
    }

    /// Counts such a receipt among those of its caller's removed batches.
    pub fn note_removed_batch(&mut self, id: BatchId, room: Room, cx: &mut Context) {
        for number in self.numbers_about(Subject::Batch(id)) {
            self.refile(number, Subject::RemovedBatch, room, cx);
        }
    }

    fn refile(&mut self, number: u64, subject: Subject, room: Room, cx: &mut Context) {
        let ReceiptRecord { key, caller, snapshot, outcome, .. } = self.remove(number, cx);
        self.note(&Ticket { key, caller, subject, snapshot, timing: None }, outcome, room, true, cx);
    }

    /// Drops the receipts of a job that has been removed.
    pub fn forget_job(&mut self, id: JobId, cx: &mut Context) {
        self.numbers_about(Subject::Job(id)).into_iter().for_each(|number| drop(self.remove(number, cx)));
    }

    fn numbers_about(&self, subject: Subject) -> Vec<u64> {
        let subject = Some(subject);
        let first = Pool { subject, caller: String::new(), is_only_in_memory: false };
        let pools = self.pools.range(first..).take_while(|(pool, _)| pool.subject == subject);
        pools.flat_map(|(_, numbers)| numbers).copied().collect()
    }

    fn make_room_for(&mut self, record: &ReceiptRecord, is_short: bool, cx: &mut Context) {
        for _ in 0..DROPPED_AT_ONCE {
            for pool in Pool::all_of(record) {
                if let Some(own) = self.pools.get(&pool)
                    && let Some(&oldest) = own.first()
                    && own.len() >= pool.most(self.age(oldest, cx) < RECENT_FOR, is_short)
                {
                    self.push_out(oldest, cx);
                }
            }
            if !record.is_only_in_memory
                && let Some((&oldest, _)) = self.keys_by_number.first_key_value()
                && self.age(oldest, cx) > KEPT_FOR
            {
                self.push_out(oldest, cx);
            }
        }
    }

    /// Drops a receipt though a try of its command may yet come.
    fn push_out(&mut self, number: u64, cx: &mut Context) {
        let is_recent = self.age(number, cx) < RECENT_FOR;
        let record = self.remove(number, cx);
        if !is_trace(&record) {
            self.gone.note(&record.caller, &record.key, record.uptime);
        }
        if is_recent && !record.is_only_in_memory {
            let key = trace_key(&record.caller, record.subject);
            let last =
                self.by_key.remove(&key).inspect(|last| drop(self.keys_by_number.remove(&last.number)));
            let uptime = last.map_or(record.uptime, |last| last.uptime.max(record.uptime));
            let outcome = Ok(String::new());
            let trace = ReceiptRecord { key, number: self.next_number(), uptime, outcome, ..record };
            cx.write(trace.put());
            self.insert(trace);
        }
    }

    fn age(&self, number: u64, cx: &Context) -> Duration {
        Duration::from_millis(cx.uptime().saturating_sub(self.by_key[&self.keys_by_number[&number]].uptime))
    }

    fn next_number(&self) -> u64 {
        self.keys_by_number.last_key_value().map_or(0, |(last, _)| last + 1)
    }

    fn insert(&mut self, mut record: ReceiptRecord) {
        // One that was set aside for a while may have the number of another.
        record.number = record.number.max(self.next_number());
        for pool in Pool::all_of(&record) {
            self.pools.entry(pool).or_default().insert(record.number);
        }
        self.keys_by_number.insert(record.number, record.key.clone());
        self.by_key.insert(record.key.clone(), record);
    }

    fn remove(&mut self, number: u64, cx: &mut Context) -> ReceiptRecord {
        let key = self.keys_by_number.remove(&number).expect("the receipt exists");
        let record = self.by_key.remove(&key).expect("the receipt exists");
        for pool in Pool::all_of(&record) {
            let own = self.pools.get_mut(&pool).expect("the receipt is indexed");
            own.remove(&number);
            if own.is_empty() {
                self.pools.remove(&pool);
            }
        }
        if !record.is_only_in_memory {
            cx.write(record.delete());
        }
        record
    }
}
