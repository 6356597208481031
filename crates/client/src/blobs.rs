//! Fetches blobs from whichever holder answers.
//!
//! Every blob has two holders. The first gets a short head start, and then the second is asked too, so a dead or
//! frozen node costs little time. Where both prove slow, that only doubles their work, so the head start is long for a while.
//! Blobs that many results need, a snapshot's ids, are kept in memory.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_api::ErrorKind::{Busy, Refused, Unavailable};
use phantom_api::{Blob, CHECKSUM_HEADER, CROWDED_HEADER, Error, Result};
use phantom_runtime::budget::Budget;
use phantom_runtime::holders::first_answer;
use tokio::time::{Instant, sleep};

use crate::http;
use crate::turns::Turns;

/// A dead holder refuses at once, but a frozen one is only silent. The next is asked too once this long has passed
/// without a healthy holder's progress. A large blob may take far longer in all, and must not be fetched twice for that.
const HEAD_START: Duration = Duration::from_millis(500);
const HEALTHY_BYTES_A_HEAD_START: u64 = 1 << 20;
const ANSWER_TIMEOUT: Duration = Duration::from_secs(20);

/// After two holders have both worked long on one blob, the first has a head start of so many times as long.
const SLOW_HEAD_START: u32 = 2;
/// That holds for so many times as long.
const PATIENCE: u32 = 8;

/// A blob that no holder gave is asked for this many times in all.
const TRIES: u32 = 3;
/// The same if a holder is only crowded, and has closed the connection. The pauses then come to about half a minute.
const TRIES_IN_A_CROWD: u32 = 30;

/// The most bytes of blobs that are kept.
const CACHE_BYTES: usize = 256 << 20;

/// The nodes of one cluster, as a client knows them. Clones share what they learn.
#[derive(Clone)]
pub struct Nodes {
    http: reqwest::Client,
    /// Holders that were slow or failed, which are asked last.
    suspects: Arc<Mutex<HashSet<String>>>,
    patience: Arc<Mutex<Option<Patience>>>,
    /// By holder, the turns to fetch from it.
    turns: Arc<Mutex<HashMap<String, Arc<Turns>>>>,
    budget: Arc<Budget<String>>,
    cache: Arc<Mutex<Cache>>,
    allowance: Option<Arc<Mutex<Allowance>>>,
}

/// What has been learnt from two holders that were both slow.
#[derive(Clone, Copy)]
struct Patience {
    head_start: Duration,
    until: Instant,
}

/// How many more bytes may be fetched. A blob counts once, however many holders are asked for it.
struct Allowance {
    bytes: u64,
    counted: HashSet<String>,
    refusal: Error,
}

impl Allowance {
    fn spend(&mut self, name: &str, bytes: u64) -> Result<()> {
        if !self.counted.contains(name) {
            self.bytes = self.bytes.checked_sub(bytes).ok_or_else(|| self.refusal.clone())?;
            self.counted.insert(name.to_owned());
        }
        Ok(())
    }
}

/// Keeps a blob from the second time that it is fetched.
#[derive(Default)]
struct Cache {
    /// By name. A blob that has been fetched once has no bytes here.
    blobs: HashMap<String, Option<Bytes>>,
    bytes: usize,
}

impl Cache {
    fn get(&self, name: &str) -> Option<Bytes> {
        self.blobs.get(name)?.clone()
    }

    fn note_fetch(&mut self, name: &str, blob: &Bytes) {
        let Some(entry) = self.blobs.get_mut(name) else {
            self.blobs.insert(name.to_owned(), None);
            return;
        };
        if entry.is_none() && self.bytes + blob.len() <= CACHE_BYTES {
            self.bytes += blob.len();
            *entry = Some(blob.clone());
        }
    }
}

impl Nodes {
    pub(crate) fn new(http: reqwest::Client) -> Self {
        Self {
            http,
            suspects: Arc::default(),
            patience: Arc::default(),
            turns: Arc::default(),
            budget: Arc::default(),
            cache: Arc::default(),
            allowance: None,
        }
    }

    /// For a process that gets its manifests without a [`Client`](crate::Client). The cluster's `authority` is in PEM.
    pub fn trusting(authority: Option<&[u8]>) -> Result<Self> {
        http::client(authority).map(Self::new)
    }

    /// The same nodes with an empty cache, for blobs of so many `bytes` in all. One that would pass that is not read, and
    /// gives the `refusal`.
    pub fn within(&self, bytes: u64, refusal: impl ToString) -> Self {
        let allowance = Allowance { bytes, counted: HashSet::new(), refusal: Refused.because(refusal) };
        Self { allowance: Some(Arc::new(allowance.into())), ..Self::new(self.http.clone()) }
    }

    /// The bytes of a blob, checked against their checksum.
    ///
    /// The fetch is a task of its own. A caller often leaves some fetches unpolled while it awaits another, and
    /// those would otherwise keep their turns, and the node's memory, from the one that it awaits.
    pub async fn fetch(&self, blob: &Blob) -> Result<Bytes> {
        let name = blob.unsigned_name();
        if let Some(bytes) = self.cache.lock().get(name) {
            return Ok(bytes);
        }
        let mut task = tokio::task::JoinSet::new();
        task.spawn(self.clone().fetch_with_retries(blob.clone()));
        let bytes = task.join_next().await.expect("there is a task").expect("a fetch does not panic")?;
        self.cache.lock().note_fetch(name, &bytes);
        Ok(bytes)
    }

    async fn fetch_with_retries(self, blob: Blob) -> Result<Bytes> {
        let mut tries = 1;
        loop {
            match self.race(&blob).await {
                Err(failure) if tries < if failure.kind == Busy { TRIES_IN_A_CROWD } else { TRIES } => {}
                Err(failure) if failure.kind == Busy => return Err(Unavailable.because(failure.message)),
                outcome => return outcome,
            }
            http::pause(tries - 1).await;
            tries += 1;
        }
    }

    /// The blob's holders, those under suspicion last.
    fn preferred_holders<'a>(&self, blob: &'a Blob) -> Vec<&'a String> {
        let suspects = self.suspects.lock();
        let mut holders: Vec<_> = blob.holders.iter().collect();
        holders.sort_by_key(|&holder| suspects.contains(holder));
        holders
    }

    fn turns_at(&self, holder: &str) -> Arc<Turns> {
        self.turns.lock().entry(holder.to_owned()).or_default().clone()
    }

    async fn race(&self, blob: &Blob) -> Result<Bytes> {
        // The wait for a turn comes before the head start, or a queue here would look like a slow node.
        let turns = self.turns_at(self.preferred_holders(blob).first().map_or("", |holder| holder));
        let _turn = turns.take().await;

        let received = AtomicU64::new(0);
        self.first_answer(blob, &received, |holder| self.fetch_from(holder, &blob.name, &received)).await
    }

    /// Asks one holder after another, without giving up those before. They add to `received` as their bytes arrive.
    async fn first_answer<'h, F: Future<Output = Result<Bytes, (&'h str, Error)>>>(
        &self,
        blob: &'h Blob,
        received: &AtomicU64,
        ask: impl Fn(&'h str) -> F,
    ) -> Result<Bytes> {
        let holders = &self.preferred_holders(blob);
        let has_any_failed = &AtomicBool::new(false);
        let all_late_at = &OnceLock::new();
        let ask = |place: usize| {
            let asked = ask(holders[place]);
            async move {
                asked.await.inspect_err(|_| {
                    has_any_failed.store(true, Relaxed);
                    self.suspects.lock().insert(holders[place].clone());
                })
            }
        };
        let head_start = |place: usize| async move {
            self.head_start(&self.turns_at(holders[place]), received).await;
            self.suspects.lock().insert(holders[place].clone());
            if place > 0 && place + 1 == holders.len() {
                all_late_at.get_or_init(Instant::now);
            }
        };
        let is_final = |(_, failure): &(&str, Error)| failure.kind == Refused;
        let failures = match first_answer(holders.len(), ask, head_start, is_final).await {
            Ok((place, bytes)) => {
                self.suspects.lock().remove(holders[place]);
                let all_late_for = all_late_at.get().map_or(Duration::ZERO, Instant::elapsed);
                // A frozen holder would have failed by now, so the loser is at work too, or says so.
                if all_late_for > ANSWER_TIMEOUT && !has_any_failed.load(Relaxed) {
                    self.note_slow_holders(blob, all_late_for);
                }
                return Ok(bytes);
            }
            Err(failures) => failures,
        };
        if let Some((_, refusal)) = failures.iter().find(|failure| is_final(failure)) {
            return Err(refusal.clone());
        }
        let kind = if failures.iter().any(|(_, failure)| failure.kind == Busy) { Busy } else { Unavailable };
        let failures =
            Vec::from_iter(failures.iter().map(|(holder, failure)| format!("{holder}: {failure}")));
        Err(kind.because(format!("no holder of a part answered ({})", failures.join("; "))))
    }

    /// Returns once a holder that has just been asked is late. Its bytes are added to `received` as they arrive. One that is
    /// crowded has longer, since the loser of a race loses its connection.
    async fn head_start(&self, turns: &Turns, received: &AtomicU64) {
        let asked_at = Instant::now();
        let is_patient = |it: Patience| Instant::now() < it.until.min(asked_at + it.head_start);
        loop {
            sleep(HEAD_START * turns.restraint()).await;
            if received.swap(0, Relaxed) < HEALTHY_BYTES_A_HEAD_START
                && !self.patience.lock().is_some_and(is_patient)
            {
                return;
            }
        }
    }

    /// Notes that all of a blob's holders have worked on it for this `time`.
    fn note_slow_holders(&self, blob: &Blob, time: Duration) {
        let new = Patience { head_start: SLOW_HEAD_START * time, until: Instant::now() + PATIENCE * time };
        let mut patience = self.patience.lock();
        *patience = patience.filter(|old| old.until > new.until).or(Some(new));
        self.suspects.lock().retain(|suspect| !blob.holders.contains(suspect));
    }

    async fn fetch_from<'h>(
        &self,
        holder: &'h str,
        name: &str,
        received: &AtomicU64,
    ) -> Result<Bytes, (&'h str, Error)> {
        let fetch = async {
            let request = self.http.get(format!("{holder}/v1/blobs/{name}"));
            let response = match http::send_patiently(request, holder, ANSWER_TIMEOUT).await {
                Err(failure) if failure.was_hung_up_on => {
                    self.turns_at(holder).note_answer(true);
                    return Err(Busy.because(failure.error.message));
                }
                answer => answer?,
            };
            self.turns_at(holder).note_answer(response.headers().contains_key(CROWDED_HEADER));
            let checksum =
                response.headers().get(CHECKSUM_HEADER).and_then(|sum| sum.to_str().ok()?.parse().ok());
            if let Some(allowance) = self.allowance.as_ref().filter(|_| response.status().is_success()) {
                allowance.lock().spend(name, response.content_length().unwrap_or(u64::MAX))?;
            }
            // A large blob is read from the disk as it is sent, so any slice may take as long as the first.
            let bytes = http::read_counting(response, ANSWER_TIMEOUT, received).await?;
            if checksum != Some(phantom_runtime::checksum(&bytes)) {
                return Err(Unavailable.because("the bytes were damaged on the way"));
            }
            Ok(bytes)
        };
        let came_to_nothing =
            |outcome: &Result<Bytes>| outcome.as_ref().is_err_and(|failure| failure.kind == Busy);
        self.budget
            .request(&holder.to_owned(), fetch, came_to_nothing)
            .await
            .map_err(|failure| (holder, failure))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MINUTE: Duration = Duration::from_secs(60);

    /// Which holders of a blob are asked, in order, if `a` and `b` take these times. One that has none is frozen.
    async fn asked(nodes: &Nodes, times: [Option<Duration>; 2]) -> String {
        let blob = Blob { name: "part".into(), holders: vec!["a".into(), "b".into()] };
        let asked = Mutex::new(String::new());
        let ask = |holder| {
            asked.lock().push_str(holder);
            let time = times[usize::from(holder == "b")];
            async move {
                sleep(time.unwrap_or(ANSWER_TIMEOUT)).await;
                time.map(|_| Bytes::new()).ok_or((holder, Unavailable.because("it is silent")))
            }
        };
        nodes.first_answer(&blob, &AtomicU64::new(0), ask).await.unwrap();
        asked.into_inner()
    }

    #[tokio::test(start_paused = true)]
    async fn holders_that_are_both_slow_are_not_both_put_to_work_for_a_while() {
        let nodes = Nodes::trusting(None).unwrap();
        assert_eq!(asked(&nodes, [Some(2 * MINUTE), Some(MINUTE)]).await, "ab");
        assert_eq!(asked(&nodes, [Some(MINUTE); 2]).await, "a");
        sleep(PATIENCE * MINUTE).await;
        assert_eq!(asked(&nodes, [Some(MINUTE), Some(Duration::ZERO)]).await, "ab");
        assert_eq!(asked(&nodes, [Some(MINUTE), Some(Duration::ZERO)]).await, "b");
    }

    #[tokio::test(start_paused = true)]
    async fn a_stuck_holder_that_has_passed_for_a_slow_one_is_overtaken_and_then_asked_last() {
        let nodes = Nodes::trusting(None).unwrap();
        let stuck = Some(1000 * MINUTE);
        asked(&nodes, [stuck, Some(MINUTE)]).await;
        let began = Instant::now();
        assert_eq!(asked(&nodes, [stuck, Some(Duration::ZERO)]).await, "ab");
        assert!(began.elapsed() <= SLOW_HEAD_START * MINUTE, "{:?}", began.elapsed());
        assert_eq!(asked(&nodes, [stuck, Some(Duration::ZERO)]).await, "b");
    }

    #[tokio::test(start_paused = true)]
    async fn a_frozen_holder_is_asked_last_however_slow_the_other_is() {
        for time in [4 * HEAD_START, MINUTE] {
            let nodes = Nodes::trusting(None).unwrap();
            asked(&nodes, [Some(time); 2]).await;
            asked(&nodes, [None, Some(time)]).await;
            assert_eq!(asked(&nodes, [None, Some(Duration::ZERO)]).await, "b");
        }
    }
}
