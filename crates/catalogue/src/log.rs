//! The catalogue as a log of changes in a store.
//!
//! A write of any size is compressed frame by frame, and cut into records that are small enough for etcd. The records
//! count only once the head's `end` has moved past them, which happens in the swap that writes the last one. When
//! the log has grown well beyond the contents, it is compacted: the contents are appended as one write, and
//! everything before that write is discarded.
//!
//! Whatever takes time in proportion to the catalogue sends heartbeats between its steps. Standbys would otherwise
//! depose each other for ever once it is large.

use std::ops::Range;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use tokio::time::{Instant, sleep, timeout};

use crate::change::{Change, Contents, apply, as_changes, decode_frame, frames};
use crate::head::Head;
use crate::room::{Room, Sizes};
use crate::store::{Error, Space, Store, Swap};
use crate::tail::{Draft, Tail};
use crate::term::{Deposed, HEARTBEAT};

/// The largest record. etcd refuses requests over 1.5 MiB.
const RECORD_BYTES: usize = 256 << 10;
/// A shared store's records begin at this size, and double for as long as they are written quickly. Standbys see no heartbeat while
/// one is on its way.
const FIRST_RECORD_BYTES: usize = 16 << 10;
/// How many records are read at once. etcd's gateway refuses to send replies over 4 MiB.
const RECORDS_PER_READ: u64 = 12;
/// What a write costs besides its bytes, so that a log of many tiny writes is compacted too.
const WRITE_OVERHEAD: u64 = 1 << 10;
/// How many names are applied or copied between two looks at the clock.
const NAMES_PER_STEP: usize = 1 << 10;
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
    contents: Contents,
    tail: Tail,
    sizes: Sizes,
    space: Space,
    /// When the head was last swapped.
    swapped_at: Instant,
    /// The size at which a write is cut into records.
    record_bytes: usize,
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
        let swapped_at = Instant::now();
        let space = store.space().await;
        Ok(Self {
            record_bytes: if store.is_shared() { FIRST_RECORD_BYTES } else { RECORD_BYTES },
            store,
            high_water,
            head,
            contents: Contents::new(),
            tail: Tail::default(),
            sizes: Sizes::default(),
            space,
            swapped_at,
        })
    }

    pub fn term(&self) -> u64 {
        self.head.term
    }

    pub fn store(&self) -> Arc<dyn Store> {
        self.store.clone()
    }

    pub fn tail(&self) -> Tail {
        self.tail.clone()
    }

    /// The head as it was last acknowledged, and contents that have every write up to it and perhaps one more.
    pub fn into_parts(self) -> (Head, Contents) {
        (self.head, self.contents)
    }

    /// Reads all that earlier leaders committed.
    pub async fn replay(&mut self) -> Result<(), Deposed> {
        let mut bytes = Vec::new();
        for first in (self.head.start..self.head.end).step_by(RECORDS_PER_READ as usize) {
            let numbers = first..self.head.end.min(first + RECORDS_PER_READ);
            let records = self.read(numbers.clone()).await?;
            if records.len() != numbers.count() {
                // A rival that took over and compacted the log is no damage, and this swap would find it.
                self.heartbeat().await?;
                return Err(Error::damaged("records are missing from the catalogue's log").into());
            }
            self.sizes.stored += records.iter().map(stored_bytes).sum::<u64>();
            bytes.extend(records.concat());
            self.heartbeat_if_due().await?;
        }
        let mut rest = &bytes[..];
        while !rest.is_empty() {
            let draft = self.apply(next_frame(&mut rest)?).await?;
            self.remember_inherited(draft, rest.is_empty());
        }
        Ok(())
    }

    /// Sends heartbeats meanwhile, since the link may be slow.
    async fn read(&mut self, numbers: Range<u64>) -> Result<Vec<Bytes>, Deposed> {
        let store = self.store();
        let mut read = pin!(retry(&*store, || store.records(numbers.clone())));
        loop {
            if let Ok(records) = timeout(HEARTBEAT, &mut read).await {
                return Ok(records?);
            }
            let mut heartbeat = pin!(self.heartbeat_if_due());
            tokio::select! {
                biased;
                outcome = &mut heartbeat => outcome?,
                records = &mut read => return heartbeat.await.and(Ok(records?)),
            }
        }
    }

    /// A copy of all that has been committed.
    pub async fn copy_contents(&mut self) -> Result<Contents, Deposed> {
        let contents = std::mem::take(&mut self.contents);
        let copy = async {
            let mut copy = Contents::new();
            for (index, (name, value)) in contents.iter().enumerate() {
                copy.insert(name.clone(), value.clone());
                if index % NAMES_PER_STEP == 0 {
                    self.heartbeat_if_due().await?;
                }
            }
            Ok(copy)
        };
        let copy = copy.await;
        self.contents = contents;
        copy
    }

    /// Commits the changes atomically. With none, it only shows that the leader is alive.
    pub async fn append(&mut self, changes: Vec<Change>) -> Result<(), Deposed> {
        if changes.is_empty() {
            return self.heartbeat().await;
        }
        let before = self.sizes.plain;
        let draft = self.apply(changes.clone()).await?;
        if self.sizes.should_compact(self.space, self.sizes.plain - before) {
            self.compact().await?;
        } else {
            self.commit(changes.into_iter(), self.head.start).await?;
        }
        self.tail.push(draft, true);
        Ok(())
    }

    /// Atomically replaces a log that has not been replayed with these contents.
    pub async fn replace(&mut self, contents: &Contents) -> Result<(), Deposed> {
        let draft = self.apply(as_changes(contents)).await?;
        self.compact().await?;
        self.remember_inherited(draft, true);
        Ok(())
    }

    /// Goes on in a new term, which is after `spent_term`.
    pub async fn skip_terms(&mut self, spent_term: u64) -> Result<(), Deposed> {
        let mark = phantom_runtime::checksum(&self.head.encode());
        self.advance(self.head.successor(&self.head.leader, mark, spent_term), None).await
    }

    /// Records that the log now has all the writes of the term that ended at `last`.
    pub async fn descend_from(&mut self, last: &Head) -> Result<(), Deposed> {
        self.advance(Head { ancestors: last.as_ancestors(), ..self.head.clone() }, None).await
    }

    /// Marks this term as one that an earlier leader may write over.
    pub async fn disown(&mut self) -> Result<(), Deposed> {
        self.advance(Head { is_disowned: true, ..self.head.clone() }, None).await
    }

    /// Asks the store how much it can hold.
    pub async fn measure_room(&mut self) -> Room {
        self.space = self.store.space().await;
        self.room()
    }

    pub fn room(&self) -> Room {
        self.sizes.room(self.space)
    }

    async fn compact(&mut self) -> Result<(), Deposed> {
        self.sizes.plain = self.sizes.contents;
        self.sizes.stored = 0;
        let contents = std::mem::take(&mut self.contents);
        let outcome = self.commit(as_changes(&contents), self.head.end).await;
        self.contents = contents;
        outcome
    }

    /// Appends one write as one or more records. The log then begins at the record `start`.
    async fn commit(&mut self, changes: impl Iterator<Item = Change>, start: u64) -> Result<(), Deposed> {
        let mut number = self.head.end;
        let is_one_record = matches!(self.space, Space::Scraps(_));
        let mut unwritten = BytesMut::new();
        for frame in frames(changes) {
            unwritten.extend_from_slice(&frame);
            while !is_one_record && unwritten.len() > self.record_bytes {
                let record = unwritten.split_to(self.record_bytes).freeze();
                let began = Instant::now();
                self.advance(self.head.clone(), Some((number, record))).await?;
                let is_slow = self.store.is_shared() && began.elapsed() > HEARTBEAT;
                let bytes = if is_slow { self.record_bytes / 2 } else { self.record_bytes * 2 };
                self.record_bytes = bytes.clamp(FIRST_RECORD_BYTES, RECORD_BYTES);
                number += 1;
            }
            self.heartbeat_if_due().await?;
        }
        let head = Head { start, end: number + 1, is_damaged: false, ..self.head.clone() };
        self.advance(head, Some((number, unwritten.freeze()))).await
    }

    async fn heartbeat_if_due(&mut self) -> Result<(), Deposed> {
        let is_due = self.store.is_shared() && self.swapped_at.elapsed() > HEARTBEAT;
        if is_due { self.heartbeat().await } else { Ok(()) }
    }

    async fn heartbeat(&mut self) -> Result<(), Deposed> {
        self.advance(self.head.clone(), None).await
    }

    async fn advance(&mut self, mut head: Head, record: Option<(u64, Bytes)>) -> Result<(), Deposed> {
        head.sequence += 1;
        let discard_below = (head.start > self.head.start).then_some(head.start);
        self.sizes.stored += record.as_ref().map_or(0, |(_, record)| stored_bytes(record));
        let swap = Swap { expected: Some(self.head.encode()), head: head.encode(), record, discard_below };
        swap_until_known(&*self.store, swap).await?;
        self.high_water.fetch_max(head.sequence, Relaxed);
        self.head = head;
        self.swapped_at = Instant::now();
        Ok(())
    }

    /// What earlier leaders wrote is not held for this one's keepers.
    fn remember_inherited(&self, draft: Draft, is_last: bool) {
        self.tail.push(draft, is_last);
        self.tail.hold_from(self.tail.steps());
    }

    /// Makes all the changes in memory, even if a heartbeat between them fails. The draft is for the tail, once they have
    /// been committed.
    async fn apply(&mut self, changes: impl IntoIterator<Item = Change>) -> Result<Draft, Deposed> {
        let mut draft = self.tail.draft();
        self.sizes.plain += WRITE_OVERHEAD;
        let mut outcome = Ok(());
        for (index, change) in changes.into_iter().enumerate() {
            let name_bytes = change.name().len();
            draft.add(change.clone(), self.contents.get(change.name()).cloned());
            self.sizes.plain += change.bytes() as u64;
            if let Change::Put(..) = change {
                self.sizes.contents += change.bytes() as u64;
            }
            if let Some(old) = apply(&mut self.contents, change) {
                self.sizes.contents -= (name_bytes + old.len()) as u64;
            }
            if index % NAMES_PER_STEP == 0 && outcome.is_ok() {
                outcome = self.heartbeat_if_due().await;
            }
        }
        outcome.map(|()| draft)
    }
}

fn stored_bytes(record: &Bytes) -> u64 {
    record.len() as u64 + WRITE_OVERHEAD
}

/// What the log holds, read without taking over. It fails if a leader compacts the log meanwhile.
pub(crate) async fn peek(store: &dyn Store) -> Result<Contents, Error> {
    let seen = store.head().await?;
    let head = Head::decode_or_blank(seen.as_deref())?;
    head.check_log()?;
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
    let mut rest = &bytes[..];
    while !rest.is_empty() {
        next_frame(&mut rest)?.into_iter().for_each(|change| _ = apply(&mut contents, change));
    }
    Ok(contents)
}

fn next_frame(log: &mut &[u8]) -> Result<Vec<Change>, Error> {
    decode_frame(log).ok_or_else(|| Error::damaged("the catalogue's log is damaged"))
}

/// Repeats a swap until its outcome is known. If an earlier try got through, the head is already ours.
async fn swap_until_known(store: &dyn Store, swap: Swap) -> Result<(), Deposed> {
    match retry(store, || store.swap(swap.clone())).await? {
        Some(head) if head == swap.head => Ok(()),
        Some(head) => Err(Deposed::By(Head::decode(&head)?.leader)),
        None => Err(Error::new("the catalogue has been erased").into()),
    }
}

/// Repeats a call until it succeeds or [`STORE_TIMEOUT`] has passed. One that is then making progress may end.
async fn retry<T, F: Future<Output = Result<T, Error>>>(
    store: &dyn Store,
    call: impl Fn() -> F,
) -> Result<T, Error> {
    let mut last_error = Error::new("the catalogue's store does not answer");
    let began = Instant::now();
    let tries = async {
        while began.elapsed() < STORE_TIMEOUT {
            match call().await {
                Ok(value) => return Some(value),
                Err(error) => last_error = error,
            }
            sleep(RETRY_PAUSE).await;
        }
        None
    };
    let limit = if store.times_out_on_silence() { Duration::MAX } else { STORE_TIMEOUT };
    timeout(limit, tries).await.ok().flatten().ok_or(last_error)
}
