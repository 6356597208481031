//! Carries an export's bytes to its destination, which may hang as a network file system does.
//!
//! A driver encodes into memory, and every call on the destination is made on a thread that waits for disks. Exports get
//! only some of those threads, and one destination fewer still. So a destination that hangs holds up its own exports, and
//! neither jobs nor the node's own disk. The folders of one mount hang together, so they count as one destination.

use std::collections::BTreeMap;
use std::fs;
use std::io::{self, Write};
use std::path::Path;
use std::sync::{Arc, Weak};
use std::time::Duration;

use parking_lot::Mutex;
use phantom_io::tables::staging::{Folder, StagedFile};
use phantom_runtime::Workers;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

/// Bytes are passed on once there are so many.
const PIECE_BYTES: usize = 1 << 20;

/// A call that takes longer fails its attempt, which gives its memory back to other work.
const PATIENCE: Duration = Duration::from_secs(300);

/// The kernel's list of mounts, which it gives without asking any of them.
const MOUNTS: &str = "/proc/self/mounts";

/// The calls that all of a node's exports may have under way.
pub struct Destinations {
    workers: Workers,
    turns: Arc<Semaphore>,
    /// The turns of each destination that is in use.
    shares: Mutex<BTreeMap<String, Weak<Semaphore>>>,
}

impl Destinations {
    pub fn new(workers: Workers) -> Self {
        Self { turns: Semaphore::new(workers.threads().max(2)).into(), shares: Mutex::default(), workers }
    }

    /// Begins the file of one shard, as [`Folder::stage`] does.
    pub async fn stage(&self, folder: &Folder, shard: u32, writer: u64) -> io::Result<Outlet> {
        let caller = self.caller_of(folder.destination(), &fs::read_to_string(MOUNTS).unwrap_or_default());
        let folder = folder.clone();
        let own_caller = caller.clone();
        let stage =
            move || Ok(OpenFile { file: Some(folder.stage(shard, writer)?).into(), caller: own_caller });
        let file = caller.call(stage).await?;
        Ok(Outlet { file: Some(file), pending: Pending::default() })
    }

    fn caller_of(&self, folder: &str, mounts: &str) -> Caller {
        let destination = mount_of(folder, mounts).unwrap_or_else(|| folder.to_owned());
        let mut shares = self.shares.lock();
        shares.retain(|_, share| share.strong_count() > 0);
        let share = shares.get(&destination).and_then(Weak::upgrade);
        let share = share.unwrap_or_else(|| Semaphore::new(self.workers.threads().max(2) - 1).into());
        shares.insert(destination, Arc::downgrade(&share));
        Caller { workers: self.workers.clone(), runtime: Handle::current(), turns: self.turns.clone(), share }
    }
}

/// The innermost of `mounts` that holds a folder on a disk.
fn mount_of(folder: &str, mounts: &str) -> Option<String> {
    let points = mounts.lines().filter_map(|line| Some(line.split(' ').nth(1)?.replace("\\040", " ")));
    points.filter(|point| Path::new(folder).starts_with(point)).max_by_key(String::len)
}

/// Makes the calls on one destination.
#[derive(Clone)]
struct Caller {
    workers: Workers,
    runtime: Handle,
    turns: Arc<Semaphore>,
    share: Arc<Semaphore>,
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
        let turns = (self.share.clone().acquire_owned().await, self.turns.clone().acquire_owned().await);
        let call = move || {
            let _turns = turns;
            call()
        };
        self.workers.blocking(call).await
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

    /// Whether a call on a sound folder gets a turn at once, while one on each of the `hung` folders holds all that it can.
    fn goes_on_beside(hung: [&str; 2]) -> bool {
        let mounts = "disk / ext4 rw 0 0\na:/ /mnt/a\\040b nfs rw 0 0\nc:/ /mnt/c nfs rw 0 0";
        let destinations = Destinations::new(Workers::inline());
        let turns_at = |folder| {
            let Caller { share, turns, .. } = destinations.caller_of(folder, mounts);
            Some((share.try_acquire_owned().ok()?, turns.try_acquire_owned().ok()?))
        };
        let _held = hung.map(turns_at);
        turns_at("/mnt/cold").is_some()
    }

    #[tokio::test]
    async fn two_folders_of_a_mount_that_hangs_hold_up_no_export_elsewhere() {
        assert!(goes_on_beside(["/mnt/a b/monday", "/mnt/a b/tuesday"]));
    }

    /// An open bug: see `journal/bugs/two-hung-mounts-stall-exports.md`.
    #[tokio::test]
    #[should_panic = "they hold every turn"]
    async fn two_mounts_that_hang_hold_up_no_export_elsewhere() {
        assert!(goes_on_beside(["/mnt/a b/monday", "/mnt/c/monday"]), "they hold every turn");
    }
}
