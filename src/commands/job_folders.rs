//! The folders of `submit --out`, and the earlier tables in them.
//!
//! An earlier table may be the only copy of its result, and yet must not pass for this batch's, wherever the command stops.
//! So it is set aside while its job is awaited, and removed only once that job has failed or its result is whole.

use std::path::Path;

use anyhow::Result;
use futures::{StreamExt, stream};
use phantom_api::JobStatus;
use phantom_publish::output::{self, Shape, TableOrigin};

use super::download::in_folder;
use crate::console::Console;

pub const FOLDERS_AT_ONCE: usize = 8;

/// The folder that holds one for each job.
#[derive(Clone, Copy)]
pub struct JobFolders<'a>(pub &'a Path);

impl JobFolders<'_> {
    /// Fails if a job of one of these `names` could not be downloaded. It removes nothing.
    pub async fn prepare(self, names: impl Iterator<Item = &str>) -> Result<()> {
        in_folder(self.0, output::create_parent).await?;
        let check = async |name| {
            in_folder(&self.0.join(name), |folder| output::check(folder, Shape::Downloaded)).await
        };
        all(names.map(check)).await.into_iter().collect()
    }

    /// Sets aside the table under each job's name, if that job's test says that it is stale, and returns those names. A table
    /// that cannot be moved stays until its job has ended.
    pub async fn set_aside<'n>(
        self,
        tests: impl Iterator<Item = (&'n str, impl Fn(&TableOrigin) -> bool + Send + 'static)>,
        console: &Console,
    ) -> Vec<&'n str> {
        let set_aside = async |(name, is_stale)| match in_folder(&self.0.join(name), move |folder| {
            output::set_aside(folder, is_stale)
        })
        .await
        {
            Ok(has_moved) => has_moved.then_some(name),
            Err(error) => {
                console.note(format!("warning: the earlier table of {name:?} stays for now: {error:#}"));
                None
            }
        };
        all(tests.map(set_aside)).await.into_iter().flatten().collect()
    }

    /// Sets the earlier tables aside while a batch waits to be `accepted`. They never come back, because another command may
    /// meanwhile have relied on their being aside, or have found that their job has failed.
    pub async fn empty_pending<T>(
        self,
        accepted: impl Future<Output = Result<T>>,
        names: impl Iterator<Item = &str>,
        console: &Console,
    ) -> Result<T> {
        let moved = self.set_aside(names.map(|name| (name, |_: &TableOrigin| true)), console).await;
        accepted.await.inspect_err(|_| {
            for name in moved {
                let aside = output::aside(&self.0.join(name).to_string_lossy());
                console.note(format!("The earlier table of {name:?} is kept in {aside}."));
            }
        })
    }

    /// Removes what was set aside for a job whose result is now in its folder.
    pub async fn forget_earlier(self, job: &JobStatus) -> Result<()> {
        let is_stale = is_superseded_by(job);
        let forget = move |folder: &str| output::forget_aside(folder, is_stale);
        in_folder(&self.0.join(&job.name), forget).await
    }

    /// Removes the earlier tables of a job that has no result. Such a job has no folder.
    pub async fn withdraw(self, job: &JobStatus) -> Result<()> {
        let is_stale = is_superseded_by(job);
        let withdraw = move |folder: &str| {
            output::withdraw_with_folder(folder, is_stale)?;
            output::forget_aside(folder, is_stale)
        };
        in_folder(&self.0.join(&job.name), withdraw).await
    }
}

/// Tells the tables that `job` supersedes from its own, and from those of a later run that has overtaken it.
pub fn is_superseded_by(job: &JobStatus) -> impl Fn(&TableOrigin) -> bool + Copy + Send + use<> {
    let own = (job.id.0, job.submitted_at);
    move |origin| origin.is_superseded_by(own)
}

/// Works on several folders at once. One that fails does not stop the others.
async fn all<T>(calls: impl Iterator<Item = impl Future<Output = T>>) -> Vec<T> {
    stream::iter(calls).buffered(FOLDERS_AT_ONCE).collect().await
}
