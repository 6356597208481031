//! Leader election: a standby watches the head, and swaps it for its own once it has stopped changing.
//!
//! etcd can forget writes that it has acknowledged, if a member votes with an old or empty disk. A leader has the whole
//! catalogue in memory, so it keeps that when its term ends. If it then finds a head from which its own descends, it
//! writes the catalogue back. Any other head may have acknowledged writes of its own, whatever its term, and is left alone.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use crate::head::Head;
use crate::leader::Rescue;
use crate::log::Log;
use crate::term::HEARTBEAT;
use crate::{Backup, Contents, Deposed, Error, LAST_TERM_OF_CLOCK, Leader, Store, term_of_clock};

/// How this process's last term ended.
#[derive(Clone)]
struct Kept {
    last: Head,
    contents: Arc<Contents>,
    /// Whether the store has been seen to lack some of the contents.
    is_forgotten: bool,
    is_rescued: bool,
    /// The marks of the terms in which this process began to write the contents back.
    attempts: BTreeSet<u32>,
}

impl Kept {
    fn is_ahead_of(&self, head: &Head) -> bool {
        head.is_behind(&self.last, &self.attempts)
    }
}

/// A coordinator's handle on the catalogue.
#[derive(Clone)]
pub struct Catalogue {
    store: Arc<dyn Store>,
    /// The highest sequence number that this process has seen in the head.
    high_water: Arc<AtomicU64>,
    /// Every term that is won through this handle is higher than this one.
    spent_term: u64,
    /// It is held for as long as the store may need it written back.
    kept: Arc<Mutex<Option<Kept>>>,
    /// The last term in which a head with this process's name is its own, or an earlier process's. Later ones are a living namesake's.
    last_own_term: Arc<AtomicU64>,
    /// Where a coordinator's calls to the store run, if not on the caller's runtime.
    runtime: Option<Handle>,
    seed: u64,
    rescue: Rescue,
    has_witnesses: Arc<dyn Fn() -> bool + Send + Sync>,
}

impl Catalogue {
    /// The catalogue in this store.
    pub fn new(store: impl Store) -> Self {
        Self {
            store: Arc::new(store),
            high_water: Arc::default(),
            spent_term: 0,
            kept: Arc::default(),
            last_own_term: Arc::new(u64::MAX.into()),
            runtime: None,
            seed: 0,
            rescue: Arc::new(drop),
            has_witnesses: Arc::new(|| false),
        }
    }

    /// Has elections, commits and heartbeats run on a runtime of their own, where nothing else can delay them.
    pub fn on_runtime(self, runtime: Handle) -> Self {
        Self { runtime: Some(runtime), ..self }
    }

    /// Skips the terms up to this one, which a store that has gone back would otherwise hand out again.
    pub fn with_terms_after(self, spent_term: u64) -> Self {
        Self { spent_term, ..self }
    }

    /// Gives this process a random number, which tells its terms from those of an earlier process of the same name.
    pub fn with_seed(self, seed: u64) -> Self {
        Self { seed, ..self }
    }

    /// Says what to do with the catalogue as this process last led it, if the store has neither that nor an earlier state
    /// of it. The function must not block.
    pub fn with_rescue(self, rescue: impl Fn(Backup) + Send + Sync + 'static) -> Self {
        Self { rescue: Arc::new(rescue), ..self }
    }

    /// Lets this process lead on a shared store that it has seen go back, while the function says that others are at hand
    /// who know what was forgotten. They must keep it from acting on the old catalogue.
    pub fn with_witnesses(self, are_at_hand: impl Fn() -> bool + Send + Sync + 'static) -> Self {
        Self { has_witnesses: Arc::new(are_at_hand), ..self }
    }

    /// The name of the latest leader, which may have died since.
    pub async fn leader(&self) -> Result<Option<String>, Error> {
        let store = self.store.clone();
        let head = self.run(async move { store.head().await }).await?;
        head.map(|head| Ok(Head::decode(&head)?.leader)).transpose()
    }

    /// Stands by until the leader has been silent for `patience`, then takes over and returns all that
    /// earlier leaders committed. A leader of the same `name` is not waited for, unless it has deposed this process.
    pub async fn campaign(&self, name: &str, patience: Duration) -> (Leader, Contents) {
        let catalogue = self.clone();
        let name = name.to_owned();
        self.run(async move {
            loop {
                let seen = catalogue.wait_for_vacancy(&name, patience).await;
                match catalogue.take_over(&name, seen, patience).await {
                    Ok(won) => return won,
                    Err(reason) => warn!(%reason, "could not take the lead"),
                }
                sleep(HEARTBEAT).await;
            }
        })
        .await
    }

    /// Replaces all that the store holds with a backup, atomically, and returns the term of the restore.
    ///
    /// This deposes any leader. It works on a damaged catalogue, but not on one in a newer format.
    pub async fn restore(&self, backup: Backup, now: SystemTime) -> Result<u64, Deposed> {
        if term_of_clock(now) > LAST_TERM_OF_CLOCK {
            return Err(Error::new("this machine's clock is decades ahead; set it, and try again").into());
        }
        let seen = self.store.head().await?;
        let old = match Head::decode_or_blank(seen.as_deref()) {
            Ok(head) => head,
            Err(error) if error.is_unsupported() => return Err(error.into()),
            Err(_) => Head { is_damaged: true, ..Head::default() },
        };
        let head = self.successor(&old, "restore", backup.spent_term(now));
        if head.term > u32::MAX.into() {
            let reason =
                "the store's term is from a wrong clock; restore into an empty store, as docs/backup.md says";
            return Err(Error::new(reason).into());
        }
        let mut log = Log::take_over(self.store.clone(), self.high_water.clone(), seen, head).await?;
        log.replace(&backup.into_restored(log.term())).await?;
        Ok(log.term())
    }

    /// What the store holds. This deposes nobody.
    pub async fn peek(&self) -> Result<Contents, Error> {
        crate::log::peek(&*self.store).await
    }

    /// Whether nothing was ever committed to the store. A restore that was interrupted has committed nothing.
    pub async fn is_blank(&self) -> Result<bool, Error> {
        Ok(self.store.head().await?.is_none_or(|head| Head::decode(&head).is_ok_and(|head| head.end == 0)))
    }

    /// Runs `work` on the catalogue's runtime, until it ends or the future is dropped. A connection to the store is
    /// served by the runtime that opened it, so even reads go there.
    async fn run<T: Send + 'static>(&self, work: impl Future<Output = T> + Send + 'static) -> T {
        let Some(runtime) = &self.runtime else { return work.await };
        let mut task = JoinSet::new();
        task.spawn_on(work, runtime);
        task.join_all().await.pop().expect("one task was spawned")
    }

    /// One process may lead two catalogues that have parted, so it has a new mark for each head that it takes over.
    fn successor(&self, head: &Head, name: &str, spent_term: u64) -> Head {
        let sequence = head.sequence.max(self.high_water.load(Relaxed)) + 1;
        let mark = phantom_runtime::checksum(
            format!("{} {name} {sequence} {} {}", self.seed, head.mark, head.sequence).as_bytes(),
        );
        let mut successor = Head { sequence, ..head.successor(name, mark, spent_term) };
        // A store that is not shared cannot go back under a running leader, and its room may be short.
        if !self.store.is_shared() {
            successor.ancestors.clear();
        }
        successor
    }

    /// Makes `name` the leader if the head is still `seen`, and reads the log or writes it back.
    async fn take_over(
        &self,
        name: &str,
        seen: Option<Bytes>,
        patience: Duration,
    ) -> Result<(Leader, Contents), Deposed> {
        let found = Head::decode_or_blank(seen.as_deref())?;
        let forgotten = self.forgotten_by(&found);
        let head = match &forgotten {
            // The log stays the store's until the contents have been written, and so do the ancestors.
            Some(Kept { last, .. }) => {
                let head = self.successor(&found, name, last.term.max(self.spent_term));
                self.kept.lock().iter_mut().for_each(|kept| _ = kept.attempts.insert(head.mark));
                head
            }
            None => {
                found.check_log()?;
                self.successor(&found, name, self.spent_term)
            }
        };
        let mut log = Log::take_over(self.store.clone(), self.high_water.clone(), seen, head).await?;
        match forgotten {
            Some(Kept { last, contents, .. }) => {
                warn!("the store has forgotten writes, which are now written again; see docs/etcd.md");
                log.replace(&contents).await?;
                log.descend_from(&last).await?;
            }
            None => log.replay().await?,
        }
        let contents = log.copy_contents().await?;
        *self.kept.lock() = None;
        info!(term = log.term(), "leading");
        let kept = self.kept.clone();
        let last_own_term = self.last_own_term.clone();
        last_own_term.store(u64::MAX, Relaxed);
        let bequeath = move |log: Log| {
            let (last, contents) = log.into_parts();
            last_own_term.store(last.term, Relaxed);
            *kept.lock() = Some(Kept {
                last,
                contents: contents.into(),
                is_forgotten: false,
                is_rescued: false,
                attempts: BTreeSet::new(),
            });
        };
        Ok((Leader::start(log, patience, self.rescue.clone(), bequeath), contents))
    }

    /// Reads the head, and fails if this process has already seen a later one. That happens when the store
    /// was put back to an old disk, and has forgotten writes that clients were told are stored. It does not fail if
    /// this process can write them again, or has witnesses who can.
    async fn head(&self) -> Result<Option<Bytes>, Error> {
        let head = self.store.head().await?;
        let found = Head::decode_or_blank(head.as_deref())?;
        self.review_kept(&found);
        let now = found.sequence;
        let can_mend =
            || self.forgotten_by(&found).is_some() || self.store.is_shared() && (self.has_witnesses)();
        match self.high_water.fetch_max(now, Relaxed) {
            seen if seen > now && !can_mend() => Err(Error::new(format_args!(
                "the catalogue has gone back from write {seen} to write {now}; see docs/etcd.md"
            ))),
            _ => Ok(head),
        }
    }

    /// What must be written back over a store with this head.
    fn forgotten_by(&self, found: &Head) -> Option<Kept> {
        self.kept.lock().clone().filter(|kept| kept.is_ahead_of(found))
    }

    /// Rescues the kept catalogue if it is needed and may not be written back, and lets it go unless that can still change.
    fn review_kept(&self, found: &Head) {
        let mut slot = self.kept.lock();
        let Some(kept) = slot.as_mut() else { return };
        if kept.is_ahead_of(found) {
            kept.is_forgotten = true;
            return;
        }
        if !kept.is_rescued && (kept.is_forgotten || !found.may_descend_from(&kept.last)) {
            kept.is_rescued = true;
            (self.rescue)(Backup { term: kept.last.term, contents: Contents::clone(&kept.contents) });
        }
        // A rival that took over on the old catalogue may yet disown its term.
        slot.take_if(|kept| !kept.is_ahead_of(&Head { is_disowned: true, ..found.clone() }));
    }

    /// Waits until the leader seems to be gone, and returns the head as it then is.
    async fn wait_for_vacancy(&self, name: &str, patience: Duration) -> Option<Bytes> {
        let mut watched: Option<(Bytes, Instant)> = None;
        loop {
            match self.head().await {
                Ok(None) => return None,
                Ok(Some(head)) => {
                    let is_own =
                        |head: &Head| head.leader == name && head.term <= self.last_own_term.load(Relaxed);
                    let is_ours_to_take = Head::decode(&head)
                        .is_ok_and(|head| is_own(&head) || self.forgotten_by(&head).is_some());
                    watched.take_if(|(seen, _)| *seen != head);
                    let (_, since) = watched.get_or_insert_with(|| (head.clone(), Instant::now()));
                    if is_ours_to_take || !self.store.is_shared() || since.elapsed() >= patience {
                        return Some(head);
                    }
                }
                Err(error) => {
                    warn!(%error, "cannot read the catalogue");
                    // The leader could not write either, so its silence meanwhile means nothing.
                    watched = None;
                }
            }
            sleep(HEARTBEAT / 2).await;
        }
    }
}
