//! The folders of `submit --out` and `result --batch`, and the earlier tables in them.
//!
//! An earlier table may be the only copy of its result, and yet must not pass for this batch's, wherever the command stops.
//! So it is set aside while its job is awaited, and removed only once that job has failed or its result is whole.

use std::path::Path;

use anyhow::Result;
use futures::{StreamExt, stream};
use phantom_api::{JobState, JobStatus, RowsRequest};
use phantom_format::jobs::check_name;
use phantom_publish::awaited;
use phantom_publish::output::{self, Origin, Publisher};
use phantom_store::Place;

use super::batch_file::has_no_result;
use super::download::{Replace, in_folder};
use super::held_signals::HeldSignals;
use crate::console::Console;

pub const FOLDERS_AT_ONCE: usize = 8;

/// The folder that holds one for each job.
#[derive(Clone, Copy)]
pub struct JobFolders<'a> {
    pub parent: &'a Path,
    pub replace: Replace,
}

impl JobFolders<'_> {
    /// Fails if a new job of one of these `names` could not be downloaded. It removes nothing.
    pub async fn prepare(self, names: impl Iterator<Item = &str>) -> Result<()> {
        in_folder(self.parent, output::create_parent).await?;
        let publisher = self.next_publisher();
        let check =
            async |name| in_folder(&self.parent.join(name), move |it| output::check(it, publisher)).await;
        all(names.map(check)).await.into_iter().collect()
    }

    /// Whether a job of one of these `names` may have a table to replace.
    pub async fn may_hold_tables(self, names: impl Iterator<Item = &str>) -> bool {
        let is_empty = async |name| {
            let is_unmarked =
                |folder: &str| Ok(matches!(Place::at(folder).has(output::SUCCESS_FILE), Ok(false)));
            in_folder(&self.parent.join(name), is_unmarked).await.unwrap_or(false)
        };
        self.replace.replace && all(names.map(is_empty)).await.contains(&false)
    }

    /// Fails if the `rows` of none of these `jobs` may be saved. Any other obstacle fails only its own job.
    pub async fn prepare_for(self, jobs: &[JobStatus], rows: &RowsRequest) -> Result<()> {
        in_folder(self.parent, output::create_parent).await?;
        let may_have_a_result = !jobs.iter().all(has_no_result);
        let check = async |job: &JobStatus| {
            let publisher = self.replace.publisher(job, rows);
            let check = move |folder: &str| output::check_for_batch(folder, publisher, may_have_a_result);
            in_folder(&self.parent.join(&job.name), check).await
        };
        all(jobs.iter().filter(|job| check_name(&job.name).is_ok()).map(check)).await.into_iter().collect()
    }

    /// Sets aside the earlier table under each job's name, and leaves word that the job is awaited. A batch that `may_be_old` is
    /// first checked against later ones.
    pub async fn empty(self, jobs: &[JobStatus], may_be_old: bool, console: &Console) -> Result<()> {
        let held = HeldSignals::begin();
        if may_be_old {
            self.prepare_for(jobs, &RowsRequest::default()).await?;
        }
        self.set_aside(jobs.iter().map(|job| (job.name.as_str(), self.publisher(job))), console).await;
        drop(held);
        self.note(jobs, |folder, table, _| awaited::begin(folder, table)).await
    }

    /// Takes that word back.
    pub async fn stop_awaiting(self, jobs: &[JobStatus]) -> Result<()> {
        self.note(jobs, |folder, table, state| awaited::end(folder, table, state == JobState::Done)).await
    }

    async fn note(
        self,
        jobs: &[JobStatus],
        call: fn(&str, Origin, JobState) -> Result<(), phantom_tables::Error>,
    ) -> Result<()> {
        let note = async |job: &JobStatus| {
            let table = self.publisher(job).table;
            let state = job.state;
            in_folder(&self.parent.join(&job.name), move |folder| call(folder, table, state)).await
        };
        all(jobs.iter().filter(|job| check_name(&job.name).is_ok()).map(note)).await.into_iter().collect()
    }

    /// Returns the names whose tables it has set aside. A table that cannot be moved stays until its job has ended.
    async fn set_aside<'n>(
        self,
        publishers: impl Iterator<Item = (&'n str, Publisher)>,
        console: &Console,
    ) -> Vec<&'n str> {
        let set_aside = async |(name, publisher)| match in_folder(&self.parent.join(name), move |folder| {
            output::set_aside(folder, publisher)
        })
        .await
        {
            Ok(has_moved) => has_moved.then_some(name),
            Err(error) => {
                console.note(format!("warning: the earlier table of {name:?} stays for now: {error:#}"));
                None
            }
        };
        all(publishers.map(set_aside)).await.into_iter().flatten().collect()
    }

    /// Sets the earlier tables aside while a batch waits to be `accepted`. They never come back, because another command may
    /// meanwhile have relied on their being aside, or have found that their job has failed.
    pub async fn empty_pending<T>(
        self,
        accepted: impl Future<Output = Result<T>>,
        names: impl Iterator<Item = &str>,
        console: &Console,
    ) -> Result<T> {
        let held = HeldSignals::begin();
        let moved = self.set_aside(names.map(|name| (name, self.next_publisher())), console).await;
        drop(held);
        accepted.await.inspect_err(|_| {
            for name in moved {
                let aside = output::aside(&self.parent.join(name).to_string_lossy());
                console.note(format!("The earlier table of {name:?} is kept in {aside}."));
            }
        })
    }

    /// Removes what was set aside for a job whose result is now in its folder.
    pub async fn forget_earlier(self, job: &JobStatus) -> Result<()> {
        let publisher = self.publisher(job);
        in_folder(&self.parent.join(&job.name), move |folder| output::forget_aside(folder, publisher)).await
    }

    /// Removes the earlier tables of a job that has no result. Such a job has no folder.
    pub async fn withdraw(self, job: &JobStatus) -> Result<()> {
        let publisher = self.publisher(job);
        let withdraw = move |folder: &str| {
            output::withdraw_with_folder(folder, publisher)?;
            output::forget_aside(folder, publisher)
        };
        in_folder(&self.parent.join(&job.name), withdraw).await
    }

    fn publisher(self, job: &JobStatus) -> Publisher {
        self.replace.publisher(job, &RowsRequest::default())
    }

    fn next_publisher(self) -> Publisher {
        Publisher { table: Origin::of_next_job(), replace: self.replace.replace }
    }
}

/// Works on several folders at once. One that fails does not stop the others.
async fn all<T>(calls: impl Iterator<Item = impl Future<Output = T>>) -> Vec<T> {
    stream::iter(calls).buffered(FOLDERS_AT_ONCE).collect().await
}
