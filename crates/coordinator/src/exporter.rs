//! Sees an export through: prepares its folders, waits until the nodes have staged every file, and publishes them.
//!
//! Only names and footers pass through the coordinator. [`staging`] says why each step may be interrupted and repeated.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use phantom_api::{ErrorKind, Export, ExportRequest, Result};
use phantom_protocol::{ExportFile, ExportPlan};
use phantom_publish::owners;
use phantom_publish::staging::{self, Folder, Outcome, Publishing};
use phantom_runtime::Workers;
use phantom_runtime::mounts::{MountTable, Mounts};
use phantom_store::Outage;
use phantom_tables::{self as tables};
use tokio::time::Instant;
use tracing::{info, warn};

use crate::cluster::Cluster;
use crate::export_plan;
use crate::ids::ExportKey;
use crate::leader::Leadership;
use crate::queries::results;
use crate::stores::Stores;
use crate::tables::Ticket;

/// How many folders are worked on between two proofs that this coordinator still leads.
const FOLDERS_AT_ONCE: usize = 16;

/// How many calls on destinations may be under way. Each holds one of the 512 threads that all requests block on.
pub const CALLS: usize = 128;

/// Starts an export or follows it, and waits at most `patience` for its end.
pub async fn export(
    leadership: Arc<Leadership>,
    workers: &Workers,
    turns: &Mounts,
    stores: &Arc<Stores>,
    request: ExportRequest,
    ticket: Option<Ticket>,
    patience: Duration,
) -> Result<Export> {
    let key = ExportKey(blake3::hash(format!("{request:?}").as_bytes()).to_hex().as_str().into());
    if leadership.act(|cluster| cluster.follow_export(&key)).is_none() {
        let subject = leadership.query(|view, _| results::export_subject(view, &request)).await?;
        let algorithms = leadership.peek(|view| view.algorithms);
        let own_request = request.clone();
        let plan = workers.blocking(move || export_plan::plan(&own_request, subject, algorithms));
        let plan = Arc::new(plan.await?);
        // Another try may have seen it through while this one was planning.
        let begin = |cluster: &mut Cluster| -> Result<_> {
            if let Some(outcome) = cluster.view().outcome_of(ticket.as_ref()) {
                return outcome.map(|_| None);
            }
            cluster.view().check_is_new(ticket.as_ref())?;
            Ok(Some(cluster.begin_export(&key, &request, plan.clone())))
        };
        let Some(begun) = leadership.act(begin)? else { return Ok(Export::Done) };
        match begun {
            Ok(true) => {
                let exporter = Exporter {
                    leadership: leadership.clone(),
                    turns: turns.clone(),
                    stores: stores.clone(),
                    mount: MountTable::read().mount_of(&request.to),
                    key: key.clone(),
                    plan,
                };
                tokio::spawn(exporter.run(request, ticket));
            }
            Ok(false) => {}
            Err(reason) => {
                tokio::time::sleep(patience.min(Duration::from_secs(1))).await;
                return Ok(Export::Running { progress: 0.0, waiting: Some(reason.into()) });
            }
        }
    }
    leadership.wait_for(patience, |cluster| cluster.exports().get(&key).is_none()).await;
    let forgotten =
        || Err(ErrorKind::Unavailable.because("the export has been forgotten; repeat the request"));
    leadership.ask(|cluster| cluster.follow_export(&key).unwrap_or_else(forgotten)).await
}

/// The outcome of a call on the destination.
type Called<T> = Result<T, tables::Error>;

/// How often one step has met an outage.
#[derive(Default)]
struct Tries {
    count: u32,
    first_failed_at: Option<Instant>,
}

struct Exporter {
    leadership: Arc<Leadership>,
    turns: Mounts,
    stores: Arc<Stores>,
    /// The mount or bucket of the destination.
    mount: String,
    key: ExportKey,
    plan: Arc<ExportPlan>,
}

impl Exporter {
    /// It goes on without its client, and ends with the leader's term.
    async fn run(self, request: ExportRequest, ticket: Option<Ticket>) {
        let outcome = self.write(&request).await;
        let error = outcome.as_ref().err().map(ToString::to_string);
        info!(destination = request.to, tables = self.plan.tables.len(), error, "an export has ended");
        self.leadership.act(|cluster| {
            // Its client may be gone, and a late try would write the tables again.
            if let Some(ticket) = ticket.filter(|_| outcome.is_ok()) {
                cluster.settle(&ticket, Ok(()));
            }
            cluster.end_export(&self.key, outcome);
        });
    }

    async fn write(&self, request: &ExportRequest) -> Result<()> {
        if let (Some(user), Some(root)) = (&request.user, &request.root) {
            self.claim(user, root).await?;
        }
        for attempt in 0..staging::ATTEMPTS {
            tokio::time::sleep(staging::pause_before(attempt)).await;
            // The tables of jobs that have failed go first, whatever becomes of the others.
            if self.publish(|folder| folder.shards == 0, attempt).await? == Outcome::Overtaken {
                continue;
            }
            if let Err(error) = self.stage().await {
                let discard = |folder: &Folder| {
                    folder.discard();
                    Ok(())
                };
                return self.for_each_folder(discard).await.and(Err(error));
            }
            if self.publish(|folder| folder.shards > 0, attempt).await? == Outcome::Done {
                return Ok(());
            }
        }
        Err(ErrorKind::Conflict.because(staging::contested(&request.to)))
    }

    /// Publishes the `chosen` tables. One that cannot be published does not leave the others stale.
    async fn publish(&self, chosen: fn(&Folder) -> bool, attempt: u32) -> Result<Outcome> {
        let folders =
            Vec::from_iter(self.plan.tables.iter().map(|table| &table.folder).filter(|it| chosen(it)));
        let mut outcomes = Vec::new();
        for folders in folders.chunks(FOLDERS_AT_ONCE) {
            let mut tries = Tries::default();
            outcomes.extend(loop {
                // Each try takes new turns and ends those of the last, whose late requests are then like a frozen leader's.
                let tried = self.take_turns(folders, attempt).await?;
                if !self.waits_out(&tried, &mut tries).await? {
                    break tried;
                }
            });
        }
        let outcomes = outcomes.into_iter().collect::<Result<Vec<_>, _>>().map_err(invalid)?;
        Ok(if outcomes.contains(&Outcome::Overtaken) { Outcome::Overtaken } else { Outcome::Done })
    }

    async fn take_turns(&self, folders: &[&Folder], attempt: u32) -> Result<Vec<Called<Outcome>>> {
        let begin = |&folder: &&Folder| {
            let folder = folder.clone();
            self.call(move || folder.begin_publishing())
        };
        let begun = join_all(folders.iter().map(begin)).await;
        // A leader that is frozen after this proof has its turns ended by whoever publishes there next.
        if let Err(error) = self.leadership.confirm().await {
            self.call(move || drop(begun)).await;
            return Err(error);
        }
        let finish = |begun: Called<Option<Publishing>>| {
            self.call(move || begun?.map_or(Ok(Outcome::Done), |it| it.finish(attempt > 0)))
        };
        Ok(join_all(begun.into_iter().map(finish)).await)
    }

    /// Fails unless every table lies in a folder that is the user's, or now becomes theirs.
    async fn claim(&self, user: &str, root: &str) -> Result<()> {
        let folders = self.plan.tables.iter().map(|table| owners::top_folder(root, &table.folder.path));
        let shared =
            || ErrorKind::Forbidden.because(format!("all users share {root}; choose a folder in it"));
        for folder in folders.collect::<Option<BTreeSet<_>>>().ok_or_else(shared)? {
            let refusal = format!(
                "{folder} is not yours; choose another folder, or have the operator create {}",
                owners::mark(&folder, user)
            );
            let user = user.to_owned();
            if self.call_all(&[move || owners::claim(&folder, &user)]).await? != [true] {
                return Err(ErrorKind::Forbidden.because(refusal));
            }
        }
        Ok(())
    }

    async fn stage(&self) -> Result<()> {
        let first = self.plan.tables[0].folder.clone();
        self.call_all(&[move || first.create_destination()]).await?;
        let missing = self.for_each_folder(Folder::prepare).await?;
        let of_table = |(table, shards): (u32, Vec<u32>)| {
            shards.into_iter().map(move |shard| ExportFile { table, shard })
        };
        let unstaged = (0..).zip(missing).flat_map(of_table).collect();
        self.leadership.act(|cluster| cluster.note_export_prepared(&self.key, unstaged));

        let outcome = |cluster: &Cluster| cluster.exports().staging_outcome(&self.key);
        loop {
            self.leadership.wait_for(Duration::from_secs(60), |cluster| outcome(cluster).is_some()).await;
            if let Some(outcome) = self.leadership.ask(|cluster| Ok(outcome(cluster))).await? {
                return outcome;
            }
        }
    }

    /// Stops at the first failure, once no call is under way. A coordinator that has been deposed touches no more.
    async fn for_each_folder<T: Send + 'static>(&self, call: fn(&Folder) -> Called<T>) -> Result<Vec<T>> {
        let mut outcomes = Vec::new();
        for tables in self.plan.tables.chunks(FOLDERS_AT_ONCE) {
            let folders = tables.iter().map(|table| table.folder.clone());
            let calls = Vec::from_iter(folders.map(|folder| move || call(&folder)));
            outcomes.extend(self.call_all(&calls).await?);
        }
        Ok(outcomes)
    }

    /// Makes calls at once, while this coordinator leads. All are repeated after an outage.
    async fn call_all<T: Send + 'static>(
        &self,
        calls: &[impl FnOnce() -> Called<T> + Clone + Send + Sync + 'static],
    ) -> Result<Vec<T>> {
        let mut tries = Tries::default();
        loop {
            self.leadership.confirm().await?;
            let calls = Vec::from_iter(calls.iter().map(|call| self.call(call.clone())));
            let tried = join_all(calls).await;
            if !self.waits_out(&tried, &mut tries).await? {
                return tried.into_iter().collect::<Called<_>>().map_err(invalid);
            }
        }
    }

    async fn call<T: Send + 'static>(&self, call: impl FnOnce() -> T + Send + 'static) -> T {
        self.turns.turn_at(&self.mount).await.call(call).await
    }

    /// Whether a step has met an outage, and must be tried again now. It fails if that has lasted too long.
    fn waits_out<T>(&self, tried: &[Called<T>], tries: &mut Tries) -> impl Future<Output = Result<bool>> {
        let met = tried.iter().find_map(|outcome| match outcome {
            Err(error @ tables::Error::Outage(_, outage)) => Some((error.to_string(), outage.clone())),
            _ => None,
        });
        async move {
            let reason = met.as_ref().map(|(error, _)| format!("it will be tried again: {error}"));
            self.leadership.act(|cluster| cluster.note_export_waiting(&self.key, reason));
            let Some((error, outage)) = met else { return Ok(false) };
            tries.count += 1;
            if !outage.may_pass(tries.count, tries.first_failed_at.get_or_insert_with(Instant::now).elapsed())
            {
                return Err(ErrorKind::Refused.because(error));
            }
            if tries.count == 1 && !outage.has_answered {
                self.stores.confirm_endpoint(&self.leadership, std::slice::from_ref(&self.mount)).await;
            }
            warn!(error, "an export waits for its destination");
            tokio::time::sleep(Outage::PAUSE).await;
            self.leadership.confirm().await.map(|()| true)
        }
    }
}

fn invalid(error: tables::Error) -> phantom_api::Error {
    ErrorKind::Invalid.because(error)
}
