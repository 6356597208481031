//! The catalogue as a log of changes in a store.
//!
//! A write of any size is compressed and cut into records that are small enough for etcd. The records count
//! only once the head's `end` has moved past them, which happens in the swap that writes the last one. When
//! the log has grown well beyond the contents, it is compacted: the contents are appended as one write, and
//! everything before that write is discarded.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use tokio::time::{Instant, sleep, timeout};

use crate::change::{Change, Contents, apply, as_changes, decode_write, encode_write};
use crate::head::Head;
use crate::store::{Error, Store, Swap};
use crate::term::{Deposed, HEARTBEAT};

/// The largest record. etcd refuses requests over 1.5 MiB.
const RECORD_BYTES: usize = 256 << 10;
/// How many records are read at once. etcd's gateway refuses to send replies over 4 MiB.
const RECORDS_PER_READ: u64 = 12;
/// What a write costs besides its bytes, so that a log of many tiny writes is compacted too.
const WRITE_OVERHEAD: usize = 1 << 10;
/// A log this short is not worth compacting.
const SHORT_LOG_BYTES: usize = 1 << 20;
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// How long a leader tries a store that does not answer. Its writes wait meanwhile, so this risks
/// nothing, and it outlasts an election in etcd with every member tried twice.
const STORE_TIMEOUT: Duration = Duration::from_secs(15);

/// The log, as the leader sees it. Nobody else may append to it.
pub(crate) struct Log {
    store: Arc<dyn Store>,
    /// The highest sequence number that this process has seen in the head.
    high_water: Arc<AtomicU64>,
    head: Head,
    pub contents: Contents,
    /// The size of the log before compression.
    log_bytes: usize,
    /// The size that the log would have after compaction, before compression.
    content_bytes: usize,
}

impl Log {
    /// Swaps the head from `seen` to `head`, which fences every earlier leader. The caller must then either
    /// [replay](Self::replay) the log or [replace](Self::replace) it.
    pub async fn take_over(
        store: Arc<dyn Store>,
        high_water: Arc<AtomicU64>,
        seen: Option<Bytes>,
        head: Head,
    ) -> Result<Self, Deposed> {
        let swap = Swap { expected: seen, head: head.encode(), record: None, discard_below: None };
        swap_until_known(&*store, swap).await?;
        Ok(Self { store, high_water, head, contents: Contents::new(), log_bytes: 0, content_bytes: 0 })
    }

    pub fn term(&self) -> u64 {
        self.head.term
    }

    /// Reads all that earlier leaders committed into [`Self::contents`].
    pub async fn replay(&mut self) -> Result<(), Deposed> {
        let mut bytes = Vec::new();
        let mut last_heartbeat = Instant::now();
        for first in (self.head.start..self.head.end).step_by(RECORDS_PER_READ as usize) {
            let numbers = first..self.head.end.min(first + RECORDS_PER_READ);
            let records = retry(|| self.store.records(numbers.clone())).await?;
            if records.len() != numbers.count() {
                // A rival that took over and compacted the log is no damage, and this swap would find it.
                self.heartbeat().await?;
                return Err(Error::damaged("records are missing from the catalogue's log").into());
            }
            bytes.extend(records.concat());
            // Without heartbeats, standbys would depose each other for ever while reading a long log.
            if last_heartbeat.elapsed() > HEARTBEAT {
                self.heartbeat().await?;
                last_heartbeat = Instant::now();
            }
        }
        Ok(for_each_write(&bytes, |changes| self.apply(changes))?)
    }

    /// Commits the changes atomically. With none, it only shows that the leader is alive.
    pub async fn append(&mut self, changes: Vec<Change>) -> Result<(), Deposed> {
        if changes.is_empty() {
            return self.heartbeat().await;
        }
        let write = encode_write(&changes);
        self.apply(changes);
        if self.log_bytes > SHORT_LOG_BYTES + 3 * self.content_bytes {
            return self.compact().await;
        }
        self.commit(write, self.head.start).await
    }

    /// Atomically replaces a log that has not been replayed with these contents.
    pub async fn replace(&mut self, contents: &Contents) -> Result<(), Deposed> {
        self.apply(as_changes(contents));
        self.compact().await
    }

    async fn compact(&mut self) -> Result<(), Deposed> {
        self.log_bytes = self.content_bytes;
        self.commit(encode_write(&as_changes(&self.contents)), self.head.end).await
    }

    /// Appends one write as one or more records. The log then begins at the record `start`.
    async fn commit(&mut self, mut write: Bytes, start: u64) -> Result<(), Deposed> {
        let mut number = self.head.end;
        while write.len() > RECORD_BYTES {
            self.advance(self.head.clone(), Some((number, write.split_to(RECORD_BYTES)))).await?;
            number += 1;
        }
        self.advance(Head { start, end: number + 1, ..self.head.clone() }, Some((number, write))).await
    }

    async fn heartbeat(&mut self) -> Result<(), Deposed> {
        self.advance(self.head.clone(), None).await
    }

    async fn advance(&mut self, mut head: Head, record: Option<(u64, Bytes)>) -> Result<(), Deposed> {
        head.sequence += 1;
        let discard_below = (head.start > self.head.start).then_some(head.start);
        let swap = Swap { expected: Some(self.head.encode()), head: head.encode(), record, discard_below };
        swap_until_known(&*self.store, swap).await?;
        self.high_water.fetch_max(head.sequence, Relaxed);
        self.head = head;
        Ok(())
    }

    fn apply(&mut self, changes: Vec<Change>) {
        self.log_bytes += WRITE_OVERHEAD;
        for change in changes {
            let (Change::Put(name, _) | Change::Delete(name)) = &change;
            let name_bytes = name.len();
            if let Change::Put(_, value) = &change {
                self.log_bytes += name_bytes + value.len();
                self.content_bytes += name_bytes + value.len();
            }
            if let Some(old) = apply(&mut self.contents, change) {
                self.content_bytes -= name_bytes + old.len();
            }
        }
    }
}

/// What the log holds, read without taking over. It fails if a leader compacts the log meanwhile.
pub(crate) async fn peek(store: &dyn Store) -> Result<Contents, Error> {
    let seen = store.head().await?;
    let head = Head::decode_or_blank(seen.as_deref())?;
    let mut bytes = Vec::new();
    for first in (head.start..head.end).step_by(RECORDS_PER_READ as usize) {
        let numbers = first..head.end.min(first + RECORDS_PER_READ);
        let records = store.records(numbers.clone()).await?;
        if records.len() != numbers.count() {
            return Err(match store.head().await? == seen {
                true => Error::damaged("records are missing from the catalogue's log"),
                false => Error::new("a coordinator is writing to the catalogue; stop it first"),
            });
        }
        bytes.extend(records.concat());
    }
    let mut contents = Contents::new();
    for_each_write(&bytes, |changes| {
        changes.into_iter().for_each(|change| _ = apply(&mut contents, change))
    })?;
    Ok(contents)
}

fn for_each_write(mut log: &[u8], mut visit: impl FnMut(Vec<Change>)) -> Result<(), Error> {
    while !log.is_empty() {
        visit(decode_write(&mut log).ok_or_else(|| Error::damaged("the catalogue's log is damaged"))?);
    }
    Ok(())
}

/// Repeats a swap until its outcome is known. If an earlier try got through, the head is already ours.
async fn swap_until_known(store: &dyn Store, swap: Swap) -> Result<(), Deposed> {
    match retry(|| store.swap(swap.clone())).await? {
        Some(head) if head == swap.head => Ok(()),
        Some(head) => Err(Deposed::By(Head::decode(&head)?.leader)),
        None => Err(Error::new("the catalogue has been erased").into()),
    }
}

/// Repeats a call until it succeeds or [`STORE_TIMEOUT`] has passed.
async fn retry<T, F: Future<Output = Result<T, Error>>>(call: impl Fn() -> F) -> Result<T, Error> {
    let mut last_error = Error::new("the catalogue's store does not answer");
    let tries = async {
        loop {
            match call().await {
                Ok(value) => return value,
                Err(error) => last_error = error,
            }
            sleep(RETRY_PAUSE).await;
        }
    };
    timeout(STORE_TIMEOUT, tries).await.map_err(|_| last_error)
}
