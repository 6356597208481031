//! Carries an export's bytes to its destination, which may hang as a network file system does.
//!
//! A driver encodes into memory, and every call on the destination is made on another thread, in a
//! [turn](phantom_runtime::mounts) at its mount or bucket. So a destination that hangs holds up its own exports, and neither jobs,
//! the node's own disk nor other destinations. Loads have turns of their own, since a file system that is frozen can still be read.

use std::io::{self, Write};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use phantom_publish::staging::Folder;
use phantom_runtime::Workers;
use phantom_runtime::mounts::{MountTable, Mounts, SILENCE};
use phantom_store::NewFile;
use tokio::runtime::Handle;
use tokio::time::sleep;

use crate::hung_mounts::HANG;

/// Bytes are passed on once there are so many.
const PIECE_BYTES: usize = 1 << 20;

/// A call that takes longer fails its attempt once its destination hangs, which gives its memory back to other work. The leader
/// stops the attempt sooner if other machines can write in this one's place.
const PATIENCE: Duration = Duration::from_secs(300);

/// The calls that all of a node's exports may have under way.
pub struct Destinations {
    pub turns: Mounts,
}

impl Destinations {
    pub fn new(workers: &Workers) -> Self {
        Self { turns: workers.mount_turns() }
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

    /// The mount or bucket of a `folder`, if it has been silent for at least some `time`.
    pub fn obstacle(&self, folder: &Folder, time: Duration) -> Option<String> {
        let mut silent = self.turns.silent_for(time).into_iter();
        silent.find(|mount| *mount == MountTable::read().mount_of(folder.destination()))
    }

    fn caller_of(&self, folder: &str, mounts: &MountTable) -> Caller {
        Caller { runtime: Handle::current(), turns: self.turns.clone(), mount: mounts.mount_of(folder) }
    }
}

/// Makes the calls on one destination.
#[derive(Clone)]
struct Caller {
    runtime: Handle,
    turns: Mounts,
    mount: String,
}

impl Caller {
    async fn call<T: Send + 'static>(
        &self,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let silence = || io::Error::other(format!("it has not answered for {} s", PATIENCE.as_secs()));
        let hang = async {
            sleep(PATIENCE).await;
            while !self.turns.silent_for(HANG).contains(&self.mount) {
                sleep(SILENCE).await;
            }
        };
        tokio::select! { biased; outcome = self.in_turn(call) => outcome, () = hang => Err(silence()) }
    }

    async fn in_turn<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> T {
        self.turns.turn_at(&self.mount).await.call(call).await
    }
}

/// Abandoning a file is a call on its destination too.
struct OpenFile {
    /// The lock only lets a driver hold a reference to it across an await.
    file: Mutex<Option<Box<dyn NewFile>>>,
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
    use futures::FutureExt;
    use phantom_runtime::mounts::SILENCE;
    use tokio::sync::mpsc::unbounded_channel;
    use tokio::time::{advance, pause, resume, timeout};

    use super::*;

    /// Whether a call on a sound folder gets a turn at once, on a node of so many `threads`, while calls on the `hung` folders
    /// hold all that they can.
    fn goes_on_beside(threads: usize, hung: &[&str]) -> bool {
        let mounts =
            "disk / ext4 rw 0 0\na:/ /mnt/a\\040b nfs rw 0 0\nc:/ /mnt/c nfs rw 0 0\nd:/ /mnt/d nfs rw 0 0";
        let destinations = Destinations::new(&Workers::new(threads));
        let turn_at = |folder| {
            let caller = destinations.caller_of(folder, &MountTable::parse(mounts));
            caller.turns.turn_at(&caller.mount).now_or_never()
        };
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
    async fn any_number_of_hung_mounts_hold_up_no_export_elsewhere_nor_jobs_or_the_disk() {
        const MINUTE: Duration = Duration::from_secs(60);
        let workers = Workers::of_node(1);
        let destinations = Destinations::new(&workers);
        let caller = |bucket| destinations.caller_of(&format!("s3://{bucket}"), &MountTable::default());
        let mut hangs = Vec::new();
        let input_turns = workers.mount_turns();
        for bucket in 1..30 {
            let (hang, answer) = std::sync::mpsc::channel::<()>();
            hangs.push(hang);
            let (begun, mut has_begun) = unbounded_channel();
            let hung = caller(bucket);
            tokio::spawn(async move { hung.in_turn(move || begun.send(()).map(|()| answer.recv())).await });
            has_begun.recv().await;
            pause();
            advance(SILENCE).await;
            resume();

            assert!(destinations.turns.turn_at("s3://0").now_or_never().is_some(), "they hold every turn");
            assert!(timeout(MINUTE, caller(0).in_turn(|| ())).await.is_ok(), "they hold every thread");
            assert!(timeout(MINUTE, workers.drive(async {})).await.is_ok(), "they hold every driver");
            #[expect(clippy::disallowed_methods, reason = "it calls no disk")]
            let on_disk_thread = workers.blocking(|| ());
            assert!(timeout(MINUTE, on_disk_thread).await.is_ok(), "they hold every disk thread");
        }

        // Loads still have both their turns, each with a driver, and jobs have one even if those hang too.
        for bucket in 1..=2 {
            let turn = input_turns.turn_at(&format!("s3://{bucket}")).now_or_never().expect("it is free");
            let (hang, answer) = std::sync::mpsc::channel::<()>();
            hangs.push(hang);
            let (begun, mut has_begun) = unbounded_channel();
            let read = async move { turn.call_here(|| begun.send(()).map(|()| answer.recv())) };
            let workers = workers.clone();
            tokio::spawn(async move { workers.drive(read).await });
            assert!(timeout(MINUTE, has_begun.recv()).await.is_ok(), "they hold the drivers of loads");
        }
        assert!(timeout(MINUTE, workers.drive(async {})).await.is_ok(), "they hold every driver");
    }
}
