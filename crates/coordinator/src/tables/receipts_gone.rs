//! What a leader knows of the [receipts](super::Receipts) that have been dropped, by which it proves that a command never had one.
//!
//! Of those that it has dropped itself it keeps the keys, so that a caller's other commands cast no doubt on this one. Of
//! earlier terms it has only the catalogue's *traces*: for each caller and kind of subject, the time of the latest receipt that
//! was pushed out while it was recent.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::records::{ReceiptRecord, Subject};
use crate::fingerprint::Fingerprint;

/// How many keys are kept for one caller.
const MOST_KEYS: usize = 16_384;
/// A trace is stored as a receipt whose key begins so, which no command's does.
const TRACE_PREFIX: &str = "gone-";

#[derive(Default)]
pub struct Gone {
    in_this_term: BTreeMap<String, Keys>,
    /// The uptime in each trace when this leader took over, by the trace's key.
    in_earlier_terms: BTreeMap<String, u64>,
}

/// The keys of one caller's dropped receipts, cut to 64 bits.
#[derive(Default)]
struct Keys {
    all: BTreeSet<u64>,
    /// Each with its receipt's uptime, in the order in which they were dropped.
    queue: VecDeque<(u64, u64)>,
    /// The latest uptime among those that have had to make room.
    latest_unlisted: Option<u64>,
}

impl Gone {
    pub fn new<'a>(records: impl Iterator<Item = &'a ReceiptRecord>) -> Self {
        let traces = records.filter(|record| is_trace(record));
        Self { in_earlier_terms: traces.map(|it| (it.key.clone(), it.uptime)).collect(), ..Self::default() }
    }

    pub fn note(&mut self, caller: &str, key: &str, uptime: u64) {
        let keys = self.in_this_term.entry(caller.to_owned()).or_default();
        let key = shorten(key);
        keys.all.insert(key);
        keys.queue.push_back((key, uptime));
        if keys.queue.len() > MOST_KEYS
            && let Some((oldest, uptime)) = keys.queue.pop_front()
        {
            keys.all.remove(&oldest);
            keys.latest_unlisted = keys.latest_unlisted.max(Some(uptime));
        }
    }

    /// Whether this leader may have dropped a receipt with this key, given that none was made before the uptime `since`.
    pub fn may_be_in_this_term(&self, caller: &str, key: &str, since: u64) -> bool {
        let keys = self.in_this_term.get(caller);
        keys.is_some_and(|keys| keys.all.contains(&shorten(key)) || keys.latest_unlisted >= Some(since))
    }

    /// Whether an earlier leader may have pushed out a recent receipt that was made at the uptime `since` or later.
    pub fn may_be_in_earlier_terms(&self, caller: &str, subject: Subject, since: u64) -> bool {
        self.in_earlier_terms.get(&trace_key(caller, subject)).is_some_and(|&latest| latest >= since)
    }
}

pub fn is_trace(record: &ReceiptRecord) -> bool {
    record.key.starts_with(TRACE_PREFIX)
}

/// All jobs share one, so that a caller has only a few.
pub fn trace_key(caller: &str, subject: Subject) -> String {
    let kind = Some(subject).filter(|subject| !matches!(subject, Subject::Job(_)));
    format!("{TRACE_PREFIX}{}", &Fingerprint::of(&(caller, kind)).as_str()[..32])
}

/// A key is a hash in hexadecimal.
fn shorten(key: &str) -> u64 {
    key.get(..16).and_then(|digits| u64::from_str_radix(digits, 16).ok()).unwrap_or_default()
}
