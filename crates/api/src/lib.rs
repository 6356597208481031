//! What clients and the coordinator say to each other: the JSON types of the HTTP API, and the
//! [`Service`] behind it.
//!
//! This crate knows nothing of HTTP, nor of how anything is done. Times are milliseconds since 1970.

mod access;
mod batches;
mod cluster;
pub mod column_list;
mod commands;
mod edges;
mod error;
mod exports;
mod first_value;
mod graphs;
mod jobs;
mod limits;
mod quotas;
mod reports;
mod results;
mod rows;
mod spec;
mod traces;
mod vertex;

use std::sync::Arc;
use std::time::Duration;

pub use access::*;
pub use async_trait::async_trait;
pub use batches::*;
use bytes::Bytes;
pub use cluster::*;
pub use commands::*;
pub use edges::*;
pub use error::*;
pub use exports::*;
pub use first_value::{FIRST_VALUE, read_job};
pub use graphs::*;
pub use jobs::*;
pub use limits::*;
pub use quotas::*;
pub use reports::*;
pub use results::*;
pub use rows::*;
pub use spec::{EdgeTable, VertexTable};
pub use traces::*;
pub use vertex::*;

/// What a coordinator does for its clients. A standby answers every call with [`ErrorKind::NotLeader`].
///
/// The server has already decided who is calling, and whose a job is. A call that is given a user decides what that user
/// may read of a snapshot; with none it is the operator's. Any call's future may be dropped
/// at any await, and a call whose answer was lost may be repeated.
#[async_trait]
pub trait Service: Send + Sync {
    /// The same service for one try of a command. Only the first try to be decided changes anything, and the others
    /// succeed or are refused as it was.
    fn for_command(self: Arc<Self>, command: Command) -> Arc<dyn Service>;

    /// The cluster's processes and their health.
    async fn status(&self) -> Result<Status>;

    /// Starts moving every copy off a node, which then leaves the cluster.
    async fn drain(&self, node: &str) -> Result<()>;

    /// What [`Self::give_up`] would lose now.
    async fn losses(&self, names: &[String]) -> Result<Losses>;

    /// Forgets the nodes that an [`Absentees`] with these names means, so that no job waits for them.
    async fn give_up(&self, names: &[String]) -> Result<()>;

    /// Tells a leader with a blank catalogue that the cluster is new, so that it waits for no older one's nodes. It changes nothing
    /// in a cluster that has been used.
    async fn init_catalogue(&self) -> Result<()>;

    /// Has a leader that [waits](Status::waiting) for machines go on with those that are up, although the others may know of writes
    /// that the catalogue lacks.
    async fn accept_loss(&self) -> Result<()>;

    /// The bytes of a backup of the catalogue, with everything in it that has been acknowledged.
    async fn backup(&self) -> Result<Bytes>;

    /// Starts a load, or joins the one with the same key, and waits at most `timeout` for its end.
    /// A failed load is an error and leaves nothing behind. A name that is taken is refused, unless the same
    /// input and flags made that snapshot or are making it.
    async fn load(&self, request: LoadRequest, timeout: Duration) -> Result<Load>;

    /// How this command's load came out, if it has. It touches no path, so it can be asked before a client is told to wait
    /// for one, which that client takes as proof that the load has not ended.
    async fn ended_load(&self, _request: &LoadRequest) -> Result<Option<Graph>> {
        Ok(None)
    }

    /// As [`Self::ended_load`], for an export.
    async fn has_exported(&self, _request: &ExportRequest) -> Result<bool> {
        Ok(false)
    }

    /// Notes that the server refuses this command for a reason that may cease, such as a job or a path that does not exist yet.
    /// A late try then changes nothing.
    async fn note_refusal(&self, _target: Target, _refusal: &Error) -> Result<()> {
        Ok(())
    }

    /// The loads that have not ended, oldest first.
    async fn loads(&self) -> Result<Vec<LoadStatus>>;

    /// The loads of the last day that failed, were refused or were cancelled, the newest first: one user's, or everyone's.
    async fn failed_loads(&self, user: Option<&str>) -> Result<Vec<FailedLoad>>;

    /// Ends the load of the snapshot with this name, and leaves nothing of it behind. If a user is given, it
    /// must be that user's.
    async fn cancel_load(&self, name: Mention<'_>, user: Option<&str>) -> Result<()>;

    /// The snapshots that have been loaded, as far as `user` may know of them.
    async fn graphs(&self, user: Option<&str>) -> Result<Vec<Graph>>;

    /// Removes a snapshot, which must be `user`'s if one is given. Results computed on it stay readable.
    async fn remove_graph(&self, name: Mention<'_>, user: Option<&str>) -> Result<()>;

    /// Predicts a node's peak memory.
    async fn estimate(&self, request: EstimateRequest) -> Result<Estimate>;

    /// Queues a batch durably, or returns the one that was submitted with the same key. A bad job is
    /// recorded as failed, and the others are queued.
    async fn submit(&self, request: Submission) -> Result<Batch>;

    /// A batch, as soon as at least `ended` of its jobs have ended, or as it is after `timeout`.
    async fn batch(&self, id: BatchId, ended: usize, timeout: Duration) -> Result<Batch> {
        self.wait_for_batch(id, None, ended, timeout).await?;
        self.share_of_batch(id, None).await
    }

    /// A batch with only `user`'s jobs. It is refused if they have none in it.
    async fn share_of_batch(&self, id: BatchId, user: Option<&str>) -> Result<Batch>;

    /// Waits at most `timeout` for `ended` of `user`'s jobs in a batch to have ended.
    async fn wait_for_batch(
        &self,
        id: BatchId,
        user: Option<&str>,
        ended: usize,
        timeout: Duration,
    ) -> Result<()>;

    /// A bounded number of the batches of the jobs that follow `after`, oldest first. With a user, only their jobs count.
    async fn batch_page(&self, user: Option<&str>, after: JobId) -> Result<BatchPage>;

    /// All of those batches.
    async fn batches(&self, user: Option<&str>, after: JobId) -> Result<Vec<BatchSummary>> {
        let mut batches = Vec::new();
        let mut next = Some(after);
        while let Some(after) = next {
            let page = self.batch_page(user, after).await?;
            batches.extend(page.batches);
            next = page.next;
        }
        Ok(batches)
    }

    /// A bounded number of the jobs that follow `after`, oldest first: one user's, or everyone's.
    async fn job_page(&self, user: Option<&str>, after: JobId) -> Result<JobPage>;

    /// Every job, oldest first. There may be very many, so a server reads them by the page.
    async fn jobs(&self) -> Result<Vec<JobStatus>> {
        let mut jobs = Vec::new();
        let mut next = Some(JobId::default());
        while let Some(after) = next {
            let page = self.job_page(None, after).await?;
            jobs.extend(page.jobs);
            next = page.next;
        }
        Ok(jobs)
    }

    /// One job.
    async fn job(&self, id: JobId) -> Result<JobStatus>;

    /// Cancels a job. One that has ended stays as it is.
    async fn cancel(&self, id: JobId) -> Result<JobStatus>;

    /// Queues again, under the same id, a job that failed, was cancelled or lost its output. Any other stays as it is.
    ///
    /// So does one whose [`ended_at`](JobStatus::ended_at) is not the one given: it has been run again already.
    async fn rerun(&self, id: JobId, ended_at: Option<u64>, user: Option<&str>) -> Result<JobStatus>;

    /// Forgets a job that has ended, and deletes its output.
    async fn remove_job(&self, id: JobId) -> Result<()>;

    /// Where a done job's output is, together with the named vertex columns.
    async fn manifest(&self, id: JobId, with: &[String], user: Option<&str>) -> Result<Manifest>;

    /// The same with no vertex columns, in blobs that have only the result's own rows, however large its snapshot is.
    async fn cut_manifest(&self, id: JobId) -> Result<Manifest>;

    /// The snapshot that has the rows on which a job ran, if there still is one that `user` may use.
    async fn graph_of_job(&self, id: JobId, user: Option<&str>) -> Result<Option<Graph>>;

    /// A word for this user's download links, which holds until they lose their token or any right. Ask for it before the manifest.
    async fn permit(&self, user: &str) -> Result<String>;

    /// A few rows of a done job's result. If they take more than [`MAX_ROWS_BYTES`] it is [`ErrorKind::Refused`].
    async fn rows(&self, id: JobId, request: RowsRequest) -> Result<Rows>;

    /// A page of the rows of a snapshot at or among some vertices, as the `user` may see them. The operator is none.
    async fn edges(&self, name: &str, request: EdgesRequest, user: Option<&str>) -> Result<Edges>;

    /// One vertex of a snapshot, as the `user` may see it, with its rows in their results of a batch.
    async fn vertex(&self, name: &str, request: VertexRequest, user: Option<&str>) -> Result<Vertex>;

    /// Starts an export, or follows the one with the same key, and waits at most `timeout` for its end. The jobs must
    /// be those of the request's user, if it has one.
    async fn export(&self, request: ExportRequest, timeout: Duration) -> Result<Export>;

    /// What a job cost.
    async fn job_report(&self, id: JobId) -> Result<JobReport>;

    /// What a batch has cost so far.
    async fn batch_report(&self, id: BatchId) -> Result<BatchReport>;

    /// A user's quota. Called on every request by a user, so it should answer from memory.
    async fn quota(&self, user: &str) -> Result<Quota>;

    /// The quota of this user, from a proven leader. With none, the quota for all users, and then that of each.
    async fn quotas(&self, user: Option<&str>) -> Result<Vec<Quota>>;

    /// Changes limits durably, and returns the quota that results.
    async fn set_quota(&self, change: QuotaChange) -> Result<Quota>;

    /// The present by the leader's clock. Fails on a standby. Anyone can cause this call, so it neither writes nor waits.
    async fn check_lead(&self) -> Result<Moment> {
        Ok(Moment { term: 0, uptime: 0 })
    }

    /// The users' tokens.
    async fn tokens(&self) -> Result<Vec<Token>>;

    /// Whose token has this hash. Anybody can cause this call, so it should answer from memory, and as quickly however
    /// many users there are.
    async fn user_with_token(&self, hash: &str) -> Result<Option<String>> {
        Ok(self.tokens().await?.into_iter().find(|token| token.hash == hash).map(|token| token.user))
    }

    /// Stores a token durably, replacing any of the same user. Returns the `salt` that it was made from, which is an
    /// earlier try's if that stored its own.
    async fn put_token(&self, token: Token, salt: String) -> Result<String>;

    /// Forgets a user's token durably.
    async fn revoke_token(&self, user: &str) -> Result<()>;

    /// The grants that `user` has given or been given.
    async fn grants(&self, user: Option<&str>) -> Result<Vec<Grant>>;

    /// Stores a grant durably, replacing any with the same giver, user and pattern. Unless that is allowed, it must close
    /// no column that all the snapshots which it matches lack. The operator's closes none that lies in the `load_roots`.
    async fn grant(&self, grant: Grant, allows_unknown_columns: bool, load_roots: &[String]) -> Result<()>;

    /// Ends a grant of the `caller`'s durably, and fails the jobs that needed it.
    async fn revoke(&self, revocation: Revocation, caller: Option<&str>) -> Result<()>;
}

/// What a node does for clients: it hands out the blobs that a [`Manifest`] names.
#[async_trait]
pub trait Blobs: Send + Sync {
    /// Whether the node has joined, and the copies that were missing then have been rebuilt.
    fn is_ready(&self) -> bool;

    /// Asks the leader whether a [permit](Service::permit) still holds.
    async fn is_permitted(&self, permit: &str) -> Result<bool>;

    /// Up to `most` bytes of the blob with this [`Blob::name`], and the checksum of all of it. The bytes at offset 0 come only if
    /// the whole blob matches that. The others are not checked.
    async fn read(&self, name: &str, offset: u64, most: usize) -> Result<(Bytes, u32)>;

    /// How many bytes the blob has.
    async fn size(&self, name: &str) -> Result<u64>;
}
