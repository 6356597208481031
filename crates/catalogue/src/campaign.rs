//! Leader election: a standby watches the head, and swaps it for its own once it has stopped changing.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use bytes::Bytes;
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use crate::head::Head;
use crate::log::Log;
use crate::term::HEARTBEAT;
use crate::{Backup, Contents, Deposed, Error, Leader, Store};

/// A coordinator's handle on the catalogue.
#[derive(Clone)]
pub struct Catalogue {
    store: Arc<dyn Store>,
    /// The highest sequence number that this process has seen in the head.
    high_water: Arc<AtomicU64>,
    /// Every term that is won through this handle is higher than this one.
    spent_term: u64,
}

impl Catalogue {
    /// The catalogue in this store.
    pub fn new(store: impl Store) -> Self {
        Self { store: Arc::new(store), high_water: Arc::default(), spent_term: 0 }
    }

    /// Skips the terms up to this one, which a store that has gone back would otherwise hand out again.
    pub fn with_terms_after(self, spent_term: u64) -> Self {
        Self { spent_term, ..self }
    }

    /// The name of the latest leader, which may have died since.
    pub async fn leader(&self) -> Result<Option<String>, Error> {
        self.store.head().await?.map(|head| Ok(Head::decode(&head)?.leader)).transpose()
    }

    /// Stands by until the leader has been silent for `patience`, then takes over and returns all that
    /// earlier leaders committed. No two running coordinators may have the same `name`.
    pub async fn campaign(&self, name: &str, patience: Duration) -> (Leader, Contents) {
        loop {
            let seen = self.wait_for_vacancy(name, patience).await;
            match self.take_over(name, seen).await {
                Ok(log) => {
                    info!(term = log.term(), "leading");
                    let contents = log.contents.clone();
                    return (Leader::start(log, self.store.is_shared()), contents);
                }
                Err(reason) => warn!(%reason, "could not take the lead"),
            }
            sleep(HEARTBEAT).await;
        }
    }

    /// Replaces all that the store holds with a backup, atomically, and returns the term of the restore.
    ///
    /// This deposes any leader. It works on a damaged catalogue, but not on one in a newer format.
    pub async fn restore(&self, backup: Backup, now: SystemTime) -> Result<u64, Deposed> {
        let seen = self.store.head().await?;
        let old = match Head::decode_or_blank(seen.as_deref()) {
            Ok(head) => head,
            Err(error) if error.is_unsupported() => return Err(error.into()),
            Err(_) => Head::default(),
        };
        let head = old.successor("restore", backup.spent_term(now));
        let mut log = Log::take_over(self.store.clone(), self.high_water.clone(), seen, head).await?;
        log.replace(&backup.into_restored(log.term())).await?;
        Ok(log.term())
    }

    /// What the store holds. This deposes nobody.
    pub async fn peek(&self) -> Result<Contents, Error> {
        crate::log::peek(&*self.store).await
    }

    /// Whether nothing was ever written to the store.
    pub async fn is_blank(&self) -> Result<bool, Error> {
        Ok(self.store.head().await?.is_none())
    }

    /// Makes `name` the leader if the head is still `seen`, and reads the log.
    async fn take_over(&self, name: &str, seen: Option<Bytes>) -> Result<Log, Deposed> {
        let head = Head::decode_or_blank(seen.as_deref())?.successor(name, self.spent_term);
        let mut log = Log::take_over(self.store.clone(), self.high_water.clone(), seen, head).await?;
        log.replay().await?;
        Ok(log)
    }

    /// Reads the head, and fails if this process has already seen a later one. That happens when the store
    /// was put back to an old disk, and has forgotten writes that clients were told are stored.
    async fn head(&self) -> Result<Option<Bytes>, Error> {
        let head = self.store.head().await?;
        let now = Head::decode_or_blank(head.as_deref())?.sequence;
        match self.high_water.fetch_max(now, Relaxed) {
            seen if seen > now => Err(Error::new(format_args!(
                "the catalogue has gone back from write {seen} to write {now}; see docs/etcd.md"
            ))),
            _ => Ok(head),
        }
    }

    /// Waits until the leader seems to be gone, and returns the head as it then is.
    async fn wait_for_vacancy(&self, name: &str, patience: Duration) -> Option<Bytes> {
        let mut watched: Option<(Bytes, Instant)> = None;
        loop {
            match self.head().await {
                Ok(None) => return None,
                Ok(Some(head)) => {
                    let was_ours = Head::decode(&head).is_ok_and(|head| head.leader == name);
                    watched.take_if(|(seen, _)| *seen != head);
                    let (_, since) = watched.get_or_insert_with(|| (head.clone(), Instant::now()));
                    if was_ours || !self.store.is_shared() || since.elapsed() >= patience {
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
