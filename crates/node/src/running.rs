//! Stopping a run, and knowing when its memory is free.
//!
//! A run that is stopped goes on computing until its next await. The coordinator has already given its memory to
//! other runs, so those wait here until the stopped one is gone. Only a load is not waited for without end, since
//! nothing can interrupt a read of its input from a mount that hangs. One that is stuck there before its first rows holds
//! little, and is not waited for at all. Nor is one whose mount is already taken to hang, since other work has waited long enough.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use phantom_runtime::memory;
use phantom_runtime::mounts::Reader;
use phantom_runtime::progress::Progress;
use tokio::sync::watch;
use tokio::task::AbortHandle;
use tokio::time::{Instant, timeout_at};

use crate::hung_mounts::HANG;

/// A load that is still there so long after it was stopped is taken to hang. The memory limit holds beside it all the same.
const LOAD_PATIENCE: Duration = Duration::from_secs(20);
/// How often a stopped load is looked at, since its mount may fall silent a moment later here than on another node.
const LOAD_POLL: Duration = Duration::from_secs(1);

/// Held by everything that holds some of a run's memory.
pub type Hold = watch::Receiver<()>;

/// Closes once the last [`Hold`] of a run has been dropped.
pub type Holders = watch::Sender<()>;

/// Has all the drivers that a run's `work` starts count among its holders. Each frees its memory only at its own next await.
pub fn with_its_drivers<F: Future>(holders: &Holders, work: F) -> impl Future<Output = F::Output> + use<F> {
    let hold: Hold = holders.subscribe();
    async move {
        memory::keep_until_freed(hold);
        work.await
    }
}

/// A run that was started. Dropping the handle stops it.
pub struct RunHandle {
    task: AbortHandle,
    holders: Holders,
    stopped_runs: StoppedRuns,
    /// Present if it is a load.
    pub input: Option<Reader>,
    pub progress: Progress,
}

impl RunHandle {
    pub fn new(task: AbortHandle, holders: Holders, stopped_runs: StoppedRuns) -> Self {
        Self { task, holders, stopped_runs, input: None, progress: Progress::default() }
    }

    pub fn has_ended(&self) -> bool {
        self.task.is_finished() && self.holders.is_closed()
    }
}

impl Drop for RunHandle {
    fn drop(&mut self) {
        self.task.abort();
        let mut stopped = self.stopped_runs.0.lock();
        let load = self.input.take().map(|input| (input, Instant::now() + LOAD_PATIENCE));
        stopped.push(Stopped { holders: self.holders.clone(), load });
        stopped.retain(|run| !run.holders.is_closed());
    }
}

/// The runs that were stopped and still hold memory.
#[derive(Clone, Default)]
pub struct StoppedRuns(Arc<Mutex<Vec<Stopped>>>);

#[derive(Clone)]
struct Stopped {
    holders: Holders,
    /// If it is a load: its input, and when it is no longer waited for.
    load: Option<(Reader, Instant)>,
}

impl Stopped {
    async fn wait_until_gone(self) {
        let Some((input, deadline)) = self.load else { return self.holders.closed().await };
        while !input.is_stuck_at_start() {
            let until = deadline.min(Instant::now() + LOAD_POLL);
            let is_gone = timeout_at(until, self.holders.closed()).await.is_ok();
            if is_gone || until == deadline || input.obstacle(HANG).is_some() {
                return;
            }
        }
    }
}

impl StoppedRuns {
    /// Waits until every run that has been stopped so far has let go of its memory, or is taken to hang.
    pub async fn wait_until_gone(&self) {
        let stopped = self.0.lock().clone();
        for run in stopped {
            run.wait_until_gone().await;
        }
    }

    /// Has `freeing` go on once the runs that were stopped so far are gone. Later runs wait for it as they do for those.
    pub fn followed_by<F: Future<Output = ()>>(&self, freeing: F) -> impl Future<Output = ()> + use<F> {
        let (holders, hold) = watch::channel(());
        let mut stopped = self.0.lock();
        let earlier = Self(Arc::new(Mutex::new(stopped.clone())));
        stopped.push(Stopped { holders, load: None });
        async move {
            earlier.wait_until_gone().await;
            freeing.await;
            drop(hold);
        }
    }
}

/// Counts the runs that are computing, whether or not they have been stopped.
#[derive(Default)]
pub struct ComputingRuns(Arc<()>);

impl ComputingRuns {
    /// Counts one more, until the result is dropped.
    pub fn enter(&self) -> Arc<()> {
        self.0.clone()
    }

    pub fn any(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }
}

#[cfg(test)]
mod tests {
    use phantom_runtime::Workers;
    use phantom_runtime::mounts::{MountTable, SILENCE};
    use tokio::sync::oneshot;
    use tokio::time::timeout;

    use super::*;

    #[tokio::test]
    async fn a_stopped_run_is_waited_for_until_the_drivers_that_it_started_have_ended() {
        let workers = Workers::new(1);
        let (computing, is_computing) = oneshot::channel();
        let (let_go, is_let_go) = std::sync::mpsc::channel::<()>();
        let child = async move {
            computing.send(()).unwrap();
            is_let_go.recv().unwrap_err();
        };
        let (holders, _) = watch::channel(());
        let same = workers.clone();
        let work = with_its_drivers(&holders, async move { same.drive(child).await });
        let task = tokio::spawn(async move { workers.drive_within_budget(work).await });
        is_computing.await.unwrap();

        let stopped = StoppedRuns::default();
        drop(RunHandle::new(task.abort_handle(), holders, stopped.clone()));
        assert!(timeout(Duration::from_millis(500), stopped.wait_until_gone()).await.is_err());
        drop(let_go);
        stopped.wait_until_gone().await;
    }

    #[tokio::test(start_paused = true)]
    async fn a_stopped_load_that_hangs_is_waited_for_only_once_and_not_for_ever() {
        for is_load in [true, false] {
            let stopped = StoppedRuns::default();
            let (holders, _hold) = watch::channel(());
            let mut run = RunHandle::new(tokio::spawn(async {}).abort_handle(), holders, stopped.clone());
            run.input = is_load.then(Reader::default);
            drop(run);
            let ends_within = async |time| timeout(time, stopped.wait_until_gone()).await.is_ok();
            assert!(!ends_within(LOAD_PATIENCE / 2).await);
            assert_eq!(ends_within(LOAD_PATIENCE).await, is_load);
            assert_eq!(ends_within(Duration::from_millis(1)).await, is_load);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_stopped_load_is_waited_for_only_until_its_mount_is_silent_unless_it_holds_rows() {
        let cases = [
            (false, Duration::ZERO, SILENCE),
            (true, Duration::ZERO, LOAD_PATIENCE),
            (true, HANG, LOAD_POLL),
        ];
        for (holds_rows, silent_for, expected) in cases {
            let input = Reader::new(Workers::new(1).mount_turns(), MountTable::default());
            if holds_rows {
                input.note_rows();
            }
            let (_mount, answer) = std::sync::mpsc::channel::<()>();
            let (begun, has_begun) = std::sync::mpsc::channel();
            let runtime = tokio::runtime::Handle::current();
            let own_input = input.clone();
            std::thread::spawn(move || {
                let read =
                    async { own_input.call("s3://lake/edges", || begun.send(()).map(|()| answer.recv())) };
                runtime.block_on(own_input.in_turns(vec!["s3://lake/edges".into()], read))
            });
            has_begun.recv().unwrap();
            tokio::time::advance(silent_for).await;

            let stopped = StoppedRuns::default();
            let (holders, _hold) = watch::channel(());
            let mut run = RunHandle::new(tokio::spawn(async {}).abort_handle(), holders, stopped.clone());
            run.input = Some(input);
            drop(run);
            let stopped_at = Instant::now();
            stopped.wait_until_gone().await;
            assert_eq!(stopped_at.elapsed().as_secs(), expected.as_secs());
        }
    }
}
