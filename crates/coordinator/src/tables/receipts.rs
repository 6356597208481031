//! How clients' recent commands came out, so that each takes effect once.
//!
//! A client repeats a request whose answer is overdue. The first try may have taken effect, or may yet arrive, and by then
//! its target's name may mean something else. So a command's receipt is committed together with its effect, and every other
//! try is answered from that. A refusal gets one too, or a late try could do what its client was told had not been done.
//!
//! Receipts are bounded for each caller and [`Subject`], so that neither another user nor a flood of commands about
//! something else can push one out.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use phantom_api::{Command, JobId, Result};
use phantom_catalogue::Room;
use serde::{Deserialize, Serialize};

use super::records::{ReceiptRecord, Record};
use crate::context::Context;
use crate::fingerprint::Fingerprint;

/// For how much of the cluster's uptime a receipt is kept. TCP gives up on a request after a quarter of an hour.
const KEPT_FOR: Duration = Duration::from_secs(24 * 3600);
/// How many receipts a caller keeps for one job, and for each other subject.
const MOST_FOR_A_JOB: usize = 8;
const MOST_FOR_A_SUBJECT: usize = 256;
/// A store with less room than this is kept for removals. It takes no refusal, and only this part of the other receipts.
const SHORT_ROOM_BYTES: u64 = 1 << 20;
const PART_WHEN_SHORT: usize = 8;
/// How many old receipts go with each new one, for each reason. So they dwindle, and yet no write grows long.
const DROPPED_AT_ONCE: usize = 2;
/// How much of a refusal's message is kept.
const MESSAGE_BYTES: usize = 1000;

/// What a command is about.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Subject {
    /// Its receipts go with it, since its id never names another.
    Job(JobId),
    Submission,
    Load,
    /// Of a snapshot or a load.
    Removal,
    Export,
    Administration,
}

/// Names the receipt of one command.
#[derive(Clone)]
pub struct Ticket {
    key: String,
    caller: String,
    pub subject: Subject,
}

impl Ticket {
    /// A key that is used again with other `arguments` is that of another command.
    pub fn new(command: &Command, subject: Subject, arguments: &impl Serialize) -> Self {
        let key = Fingerprint::of(&(command.caller.as_str(), &command.key, subject, arguments));
        Self { key: key.as_str()[..32].to_owned(), caller: command.caller.clone(), subject }
    }
}

#[derive(Default)]
pub struct Receipts {
    by_key: BTreeMap<String, ReceiptRecord>,
    keys_by_number: BTreeMap<u64, String>,
    /// The numbers of each caller's receipts, oldest first.
    by_subject: BTreeMap<Subject, BTreeMap<String, VecDeque<u64>>>,
}

impl Receipts {
    pub(super) fn new(records: BTreeMap<String, ReceiptRecord>) -> Self {
        let mut records = Vec::from_iter(records.into_values());
        records.sort_by_key(|record| record.number);
        let mut receipts = Self::default();
        records.into_iter().for_each(|record| receipts.insert(record));
        receipts
    }

    /// How a command came out, if it has.
    pub fn outcome(&self, ticket: &Ticket) -> Option<Result<String>> {
        self.by_key.get(&ticket.key).map(|receipt| receipt.outcome.clone())
    }

    /// Keeps a command's first outcome, unless that is a failure after which its client tries again. Says whether it wrote.
    pub fn note(
        &mut self,
        ticket: &Ticket,
        mut outcome: Result<String>,
        room: Room,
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
        self.make_room_for(ticket, is_short, cx);
        let Ticket { key, caller, subject } = ticket.clone();
        let is_only_in_memory = is_short && outcome.is_err();
        let record = ReceiptRecord {
            key,
            caller,
            subject,
            number: self.next_number(),
            uptime: cx.uptime(),
            outcome,
            is_only_in_memory,
        };
        if !is_only_in_memory {
            cx.write(record.put());
        }
        self.insert(record);
        !is_only_in_memory
    }

    /// Drops the receipts of a job that has been removed.
    pub fn forget_job(&mut self, id: JobId, cx: &mut Context) {
        let callers = self.by_subject.get(&Subject::Job(id)).into_iter().flat_map(BTreeMap::values);
        Vec::from_iter(callers.flatten().copied()).into_iter().for_each(|number| self.remove(number, cx));
    }

    fn make_room_for(&mut self, ticket: &Ticket, is_short: bool, cx: &mut Context) {
        let most = if let Subject::Job(_) = ticket.subject { MOST_FOR_A_JOB } else { MOST_FOR_A_SUBJECT };
        let most = if is_short { most / PART_WHEN_SHORT } else { most };
        for _ in 0..DROPPED_AT_ONCE {
            let own = self.by_subject.get(&ticket.subject).and_then(|callers| callers.get(&ticket.caller));
            if let Some(oldest) = own.filter(|own| own.len() >= most).map(|own| own[0]) {
                self.remove(oldest, cx);
            }
            if let Some((&oldest, key)) = self.keys_by_number.first_key_value()
                && Duration::from_millis(cx.uptime().saturating_sub(self.by_key[key].uptime)) > KEPT_FOR
            {
                self.remove(oldest, cx);
            }
        }
    }

    fn next_number(&self) -> u64 {
        self.keys_by_number.last_key_value().map_or(0, |(last, _)| last + 1)
    }

    fn insert(&mut self, mut record: ReceiptRecord) {
        // One that was set aside for a while may have the number of another.
        record.number = record.number.max(self.next_number());
        let callers = self.by_subject.entry(record.subject).or_default();
        callers.entry(record.caller.clone()).or_default().push_back(record.number);
        self.keys_by_number.insert(record.number, record.key.clone());
        self.by_key.insert(record.key.clone(), record);
    }

    fn remove(&mut self, number: u64, cx: &mut Context) {
        let key = self.keys_by_number.remove(&number).expect("the receipt exists");
        let record = self.by_key.remove(&key).expect("the receipt exists");
        let callers = self.by_subject.get_mut(&record.subject).expect("the receipt is indexed");
        let own = callers.get_mut(&record.caller).expect("the receipt is indexed");
        own.retain(|&other| other != number);
        if own.is_empty() {
            callers.remove(&record.caller);
        }
        if callers.is_empty() {
            self.by_subject.remove(&record.subject);
        }
        if !record.is_only_in_memory {
            cx.write(record.delete());
        }
    }
}
