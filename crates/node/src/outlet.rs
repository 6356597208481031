//! Carries an export's bytes to its destination, which may hang as a network file system does.
//!
//! A driver encodes into memory, and every call on the destination is made on a thread that waits for disks. Exports get
//! only some of those threads, and over half of theirs are kept for destinations that have no call under way. So a destination
//! that hangs holds up its own exports, and neither jobs, the node's own disk nor other destinations. The folders of one mount
//! or bucket hang together, so they count as one destination.
//!
//! While other destinations hold all of those threads, a destination's one call is made on a driver instead. It takes one of
//! the turns that loads read in, so jobs keep their driver, and it leaves loads a turn too.

use std::collections::BTreeMap;
use std::io::{self, Write};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use phantom_io::tables::staging::{Folder, StagedFile};
use phantom_runtime::Workers;
use phantom_runtime::mounts::{MountTable, Mounts, Turn};
use tokio::runtime::Handle;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// Bytes are passed on once there are so many.
const PIECE_BYTES: usize = 1 << 20;

/// A call that takes longer fails its attempt, which gives its memory back to other work.
const PATIENCE: Duration = Duration::from_secs(300);

/// The calls that all of a node's exports may have under way.
pub struct Destinations {
    workers: Workers,
    turns: Arc<Semaphore>,
    /// Leave to make a call on a destination that already has one under way.
    further: Arc<Semaphore>,
    /// Leave to take one of the `input_turns`.
    borrowing: Arc<Semaphore>,
    input_turns: Mounts,
    /// Leave to make the first call, for each destination that is in use.
    firsts: Mutex<BTreeMap<String, Weak<Semaphore>>>,
}

impl Destinations {
    pub fn new(workers: Workers, input_turns: Mounts) -> Self {
        let turns = workers.threads() + 1;
        let further = Semaphore::new(turns / 2 - 1).into();
        let borrowing = Semaphore::new(input_turns.count() - 1).into();
        Self {
            workers,
            turns: Semaphore::new(turns).into(),
            further,
            borrowing,
            input_turns,
            firsts: Mutex::default(),
        }
    }

    /// Begins the file of one shard, as [`Folder::stage`] does.
    pub async fn stage(&self, folder: &Folder, shard: u32, writer: u64) -> io::Result<Outlet> {
        let caller = self.caller_of(folder.destination(), &MountTable::read());
        let folder = folder.clone();
        let own_caller = caller.clone();
        let stage =
            move || Ok(OpenFile { file: Some(folder.stage(shard, writer)?).into(), caller: own_caller });
        let file = caller.call(stage).await?;
        Ok(Outlet { file: Some(file), pending: Pending::default() })
    }

    fn caller_of(&self, folder: &str, mounts: &MountTable) -> Caller {
        let destination = mounts.mount_of(folder);
        let mut firsts = self.firsts.lock();
        firsts.retain(|_, first| first.strong_count() > 0);
        let first =
            firsts.get(&destination).and_then(Weak::upgrade).unwrap_or_else(|| Semaphore::new(1).into());
        firsts.insert(destination.clone(), Arc::downgrade(&first));
        Caller {
            workers: self.workers.clone(),
            runtime: Handle::current(),
            turns: self.turns.clone(),
            further: self.further.clone(),
            first,
            borrowing: self.borrowing.clone(),
            input_turns: self.input_turns.clone(),
            // A file system that is frozen can still be read, so loads from it are counted apart.
            place: format!("writes to {destination}"),
        }
    }
}

/// Makes the calls on one destination.
#[derive(Clone)]
struct Caller {
    workers: Workers,
    runtime: Handle,
    turns: Arc<Semaphore>,
    further: Arc<Semaphore>,
    first: Arc<Semaphore>,
    borrowing: Arc<Semaphore>,
    input_turns: Mounts,
    place: String,
}

/// What a call holds until it returns.
struct Turns {
    _permits: [OwnedSemaphorePermit; 2],
    /// Present if it is made on a driver.
    borrowed: Option<Turn>,
}

impl Caller {
    async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let silence = || io::Error::other(format!("it has not answered for {} s", PATIENCE.as_secs()));
        tokio::time::timeout(PATIENCE, self.in_turn(call)).await.map_err(|_| silence())?
    }

    /// A call keeps its turns until it returns, even if nobody waits for it any more.
    async fn in_turn<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> T {
        let turns = self.take_turn().await;
        let is_borrowed = turns.borrowed.is_some();
        let call = move || {
            let _turns = turns;
            call()
        };
        if is_borrowed {
            self.workers.blocking_a_driver(call).await
        } else {
            self.workers.blocking(call).await
        }
    }

    async fn take_turn(&self) -> Turns {
        let take = |permits: &Arc<Semaphore>| {
            permits.clone().acquire_owned().map(|it| it.expect("it is never closed"))
        };
        let (leave, is_first) = tokio::select! {
            biased;
            leave = take(&self.first) => (leave, true),
            leave = take(&self.further) => (leave, false),
        };
        let borrow =
            async { (take(&self.borrowing).await, Some(self.input_turns.turn_at(&self.place).await)) };
        let (permit, borrowed) = tokio::select! {
            biased;
            turn = take(&self.turns) => (turn, None),
            borrowed = borrow, if is_first => borrowed,
        };
        Turns { _permits: [leave, permit], borrowed }
    }
}

/// Abandoning a file is a call on its destination too.
struct OpenFile {
    /// The lock only lets a driver hold a reference to it across an await.
    file: Mutex<Option<StagedFile>>,
    caller: Caller,
}

impl Drop for OpenFile {
    fn drop(&mut self) {
        let Some(file) = self.file.get_mut().take() else { return };
        let caller = self.caller.clone();
        self.caller.runtime.spawn(async move { caller.in_turn(move || drop(file)).await });
    }
}

/// One file of an export. Unless it is [committed](Self::commit), nothing of it remains.
pub struct Outlet {
    /// Absent after a failure.
    file: Option<OpenFile>,
    pending: Pending,
}

/// The bytes that have yet to be passed on.
#[derive(Clone, Default)]
pub struct Pending(Arc<Mutex<Vec<u8>>>);

impl Outlet {
    /// What the file's bytes are written to. That never blocks, so [`drain`](Self::drain) must be called often.
    pub fn buffer(&self) -> Pending {
        self.pending.clone()
    }

    /// Passes on what has been written, unless it is little.
    pub async fn drain(&mut self) -> io::Result<()> {
        if self.pending.0.lock().len() >= PIECE_BYTES {
            self.file = Some(self.write_and(Ok).await?);
        }
        Ok(())
    }

    /// Passes on the rest, and stages the file.
    pub async fn commit(mut self) -> io::Result<()> {
        self.write_and(|mut open| open.file.get_mut().take().expect("it is committed once").commit()).await
    }

    async fn write_and<T: Send + 'static>(&mut self, then: fn(OpenFile) -> io::Result<T>) -> io::Result<T> {
        let mut open = self.file.take().ok_or_else(|| io::Error::other("an earlier write has failed"))?;
        let bytes = std::mem::take(&mut *self.pending.0.lock());
        let caller = open.caller.clone();
        let write = move || {
            open.file.get_mut().as_mut().expect("it is open").write_all(&bytes)?;
            then(open)
        };
        caller.call(write).await
    }
}

impl Write for Pending {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.lock().write(bytes)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a call on a sound folder gets a turn at once, on a node of so many `threads`, while calls on the `hung` folders
    /// hold all that they can.
    fn goes_on_beside(threads: usize, hung: &[&str]) -> bool {
        let mounts =
            "disk / ext4 rw 0 0\na:/ /mnt/a\\040b nfs rw 0 0\nc:/ /mnt/c nfs rw 0 0\nd:/ /mnt/d nfs rw 0 0";
        let workers = Workers::new(threads);
        let destinations = Destinations::new(workers.clone(), workers.input_turns());
        let turn_at =
            |folder| destinations.caller_of(folder, &MountTable::parse(mounts)).take_turn().now_or_never();
        let _held = Vec::from_iter(hung.iter().flat_map(|folder| std::iter::from_fn(|| turn_at(*folder))));
        turn_at("/mnt/cold").is_some()
    }

    #[tokio::test]
    async fn two_folders_of_a_mount_that_hangs_hold_up_no_export_elsewhere() {
        assert!(goes_on_beside(1, &["/mnt/a b/monday", "/mnt/a b/tuesday"]));
    }

    #[tokio::test]
    async fn many_prefixes_of_a_bucket_that_hangs_hold_up_no_export_elsewhere() {
        assert!(goes_on_beside(1, &["s3://lake/monday", "s3://lake/tuesday", "s3://lake"]));
    }

    #[tokio::test]
    async fn several_mounts_that_hang_hold_up_no_export_elsewhere() {
        assert!((2..=8).all(|threads| goes_on_beside(threads, &["/mnt/a b/monday", "/mnt/c/monday"])));
        assert!(
            (4..=8).all(|threads| goes_on_beside(threads, &["/mnt/a b/monday", "/mnt/c/monday", "/mnt/d"]))
        );
    }

    #[tokio::test]
    async fn more_hung_mounts_than_threads_hold_up_no_export_elsewhere() {
        assert!(goes_on_beside(1, &["/mnt/a b/monday", "/mnt/c/monday"]), "they hold every turn");
    }

    #[tokio::test]
    async fn however_many_destinations_hang_jobs_have_a_driver_and_loads_a_turn() {
        let workers = Workers::new(1);
        let input_turns = workers.input_turns();
        let destinations = Destinations::new(workers.clone(), input_turns.clone());
        let caller = |bucket| destinations.caller_of(&format!("s3://{bucket}"), &MountTable::default());
        let mut hangs = Vec::new();
        for bucket in 0..10 {
            if bucket == 2 {
                assert_eq!(caller(10).call(|| Ok(7)).await.unwrap(), 7);
            }
            let (hang, answer) = std::sync::mpsc::channel::<()>();
            hangs.push(hang);
            assert!(caller(bucket).in_turn(move || answer.recv()).now_or_never().is_none());
        }
        workers.drive(async {}).await;
        assert!(input_turns.turn_at("/").now_or_never().is_some());
    }

    /// An open bug: see `journal/bugs/two-hung-mounts-stall-exports.md`.
    #[tokio::test]
    #[should_panic = "they hold every turn"]
    async fn any_number_of_hung_mounts_hold_up_no_export_elsewhere() {
        assert!(goes_on_beside(1, &["/mnt/a b/monday", "/mnt/c/monday", "/mnt/d"]), "they hold every turn");
    }
}
