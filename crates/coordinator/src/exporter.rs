//! Sees an export through: prepares its folders, waits until the nodes have staged every file, and publishes them.
//!
//! Only names and footers pass through the coordinator, or through the node that [takes its place](Delegates).
//! [`staging`] says why each step may be interrupted and repeated.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use phantom_api::{ErrorKind, Export, ExportRequest, JobId, Result};
use phantom_delegate::tasks::{Abandon, Announce, Begin, Check, CreateDestination, Discard, Finish, Prepare};
use phantom_delegate::{Agent, Delegates, Task};
use phantom_protocol::{ExportFile, ExportPlan};
use phantom_publish::owners::{self, Owner, Taking};
use phantom_publish::staging::{self, Folder, Outcome, TurnId};
use phantom_runtime::Workers;
use phantom_runtime::mounts::{MountTable, Mounts};
use phantom_store::{Error, Outage};
use tokio::time::Instant;
use tracing::{info, warn};

use crate::cluster::Cluster;
use crate::ids::ExportKey;
use crate::leader::Leadership;
use crate::queries::results;
use crate::tables::Ticket;
use crate::view::View;
use crate::{export_plan, rights};

/// How many folders are worked on between two proofs that this coordinator still leads.
const FOLDERS_AT_ONCE: usize = 16;

/// How many calls on destinations may be under way. Each holds one of the 512 threads that all requests block on.
pub const CALLS: usize = 128;

/// Starts an export or follows it, and waits at most `patience` for its end.
pub async fn export(
    leadership: Arc<Leadership>,
    workers: &Workers,
    turns: &Mounts,
    delegates: &Arc<Delegates>,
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
            rights::check_export(cluster.view(), request.user.as_deref(), &plan)?;
            Ok(Some(cluster.begin_export(&key, &request, plan.clone())))
        };
        let Some(begun) = leadership.act(begin)? else { return Ok(Export::Done) };
        match begun {
            Ok(true) => {
                let exporter = Exporter {
                    leadership: leadership.clone(),
                    turns: turns.clone(),
                    delegates: delegates.clone(),
                    mount: MountTable::read().mount_of(&request.to),
                    key: key.clone(),
                    owner: (request.user.clone().zip(request.root.clone()))
                        .map(|(user, root)| (Owner { user, key: request.owner_key }, root)),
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
type Called<T> = Result<T, Error>;

/// How often one step has met an outage.
#[derive(Default)]
struct Tries {
    count: u32,
    first_failed_at: Option<Instant>,
}

struct Exporter {
    leadership: Arc<Leadership>,
    turns: Mounts,
    delegates: Arc<Delegates>,
    /// The mount or bucket of the destination.
    mount: String,
    key: ExportKey,
    /// The user who exports, and the root in which they do.
    owner: Option<(Owner, String)>,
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
        self.delegates.check_mount(&request.to, |task| self.here(task)).await;
        self.claim(&Vec::from_iter(self.plan.tables.iter().map(|table| &table.folder)), Taking::IfFree)
            .await?;
        let may_have_a_result = self.plan.tables.iter().any(|table| table.folder.shards > 0)
            || (request.check_only && self.plan.tables.len() > 1);
        let checked =
            self.for_each_folder(|folder| self.call(Check(folder, may_have_a_result))).await.map(drop);
        if checked.is_err() && (request.check_only || !request.replace) {
            return checked;
        }
        if request.check_only {
            return self.announce().await;
        }
        for attempt in 0..staging::ATTEMPTS {
            tokio::time::sleep(staging::pause_before(attempt)).await;
            // The tables of jobs that have failed go first, whatever becomes of the others.
            if self.publish(|folder| folder.shards == 0, attempt).await? == Outcome::Overtaken {
                continue;
            }
            checked.clone()?;
            if let Err(error) = self.stage().await {
                return self.discard().await.and(Err(error));
            }
            match self.publish(|folder| folder.shards > 0, attempt).await {
                Ok(Outcome::Overtaken) => {}
                Err(refusal) if matches!(refusal.kind, ErrorKind::Invalid | ErrorKind::Forbidden) => {
                    return self.discard().await.and(Err(refusal));
                }
                outcome => return outcome.map(drop),
            }
        }
        Err(ErrorKind::Conflict.because(staging::contested(&request.to)))
    }

    /// Leaves word beside the folders of the jobs for which the client is about to wait.
    async fn announce(&self) -> Result<()> {
        let announce = |folder: Folder| async move {
            let is_open = |view: View, id| view.tables.jobs.job(JobId(id)).is_ok_and(|job| job.end.is_none());
            match folder.publisher.table.job {
                Some((id, _)) if self.leadership.peek(|view| is_open(view, id)) => {
                    self.call(Announce(folder)).await
                }
                _ => Ok(()),
            }
        };
        self.for_each_folder(announce).await.map(drop)
    }

    /// Removes what was staged. What cannot be removed is hidden, and the next export there removes it.
    async fn discard(&self) -> Result<()> {
        self.for_each_folder(|folder| self.call(Discard(folder)).map(|_| Ok(()))).await.map(drop)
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
        let begin = |folder| async move { self.delegates.run(&Begin(folder), |task| self.here(task)).await };
        let begun = join_all(Vec::from_iter(folders.iter().map(|&folder| begin(folder.clone())))).await;
        // Whoever is frozen after this proof has their turns ended by the next who publishes there.
        // So has one whose folder is given to another user after this look at its mark.
        let is_owner = self.claim(folders, Taking::Never).await;
        let leads = self.leadership.confirm().await;
        let may_publish = leads
            .and(is_owner)
            .and_then(|()| self.leadership.peek(|view| view.exports.check_not_failed(&self.key)));
        let must_stop = may_publish.is_err();
        let end = |folder: Folder, begun: Called<(Option<TurnId>, Agent)>| async move {
            let (Some(turn), agent) = begun? else { return Ok(Outcome::Done) };
            match must_stop {
                true => self.call_once(&agent, Abandon(folder, turn)).await.map(|()| Outcome::Overtaken),
                false => self.call_once(&agent, Finish(folder, turn, attempt > 0)).await,
            }
        };
        let ends =
            Vec::from_iter(folders.iter().zip(begun).map(|(&folder, begun)| end(folder.clone(), begun)));
        let outcomes = join_all(ends).await;
        may_publish.map(|()| outcomes)
    }

    /// Fails unless each of these lies in a folder that is the user's, or now becomes theirs.
    async fn claim(&self, folders: &[&Folder], taking: Taking) -> Result<()> {
        let Some((owner, root)) = &self.owner else { return Ok(()) };
        let folders = folders.iter().map(|folder| owners::top_folder(root, &folder.path));
        let shared =
            || ErrorKind::Forbidden.because(format!("all users share {root}; choose a folder in it"));
        for folder in folders.collect::<Option<BTreeSet<_>>>().ok_or_else(shared)? {
            let refusal = format!(
                "{folder} is not yours; choose another folder, or have the operator run `phantom give-folder {folder} {}`",
                owner.user
            );
            let claim = |folder| self.delegates.claim(folder, owner, taking, |task| self.here(task));
            if self.call_all(&[folder.as_str()], claim).await? != [true] {
                return Err(ErrorKind::Forbidden.because(refusal));
            }
        }
        Ok(())
    }

    async fn stage(&self) -> Result<()> {
        let first = self.plan.tables[0].folder.clone();
        self.call_all(&[first], |folder| self.call(CreateDestination(folder))).await?;
        let missing = self.for_each_folder(|folder| self.call(Prepare(folder))).await?;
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
    async fn for_each_folder<T, F>(&self, call: impl Fn(Folder) -> F) -> Result<Vec<T>>
    where
        F: Future<Output = Called<T>>,
    {
        let mut outcomes = Vec::new();
        for tables in self.plan.tables.chunks(FOLDERS_AT_ONCE) {
            let folders = Vec::from_iter(tables.iter().map(|table| table.folder.clone()));
            outcomes.extend(self.call_all(&folders, &call).await?);
        }
        Ok(outcomes)
    }

    /// Makes a call for all items at once, while this coordinator leads. All are repeated after an outage.
    async fn call_all<I: Clone, T, F>(&self, items: &[I], call: impl Fn(I) -> F) -> Result<Vec<T>>
    where
        F: Future<Output = Called<T>>,
    {
        let mut tries = Tries::default();
        loop {
            self.leadership.confirm().await?;
            let tried = join_all(Vec::from_iter(items.iter().cloned().map(&call))).await;
            if !self.waits_out(&tried, &mut tries).await? {
                return tried.into_iter().collect::<Called<_>>().map_err(invalid);
            }
        }
    }

    async fn call<T: Task>(&self, task: T) -> Called<T::Output> {
        Ok(self.delegates.run(&task, |task| self.here(task)).await?.0)
    }

    async fn call_once<T: Task>(&self, agent: &Agent, task: T) -> Called<T::Output> {
        self.delegates.run_once(agent, &task, |task| self.here(task)).await
    }

    async fn here<T: Task>(&self, task: T) -> Called<T::Output> {
        self.turns.turn_at(&self.mount).await.call(|| task.run()).await
    }

    /// Whether a step has met an outage, and must be tried again now. It fails if that has lasted too long.
    fn waits_out<T>(&self, tried: &[Called<T>], tries: &mut Tries) -> impl Future<Output = Result<bool>> {
        let mut errors = tried.iter().filter_map(|outcome| outcome.as_ref().err());
        let met = errors.find_map(|error| Some((error.to_string(), error.outage()?.clone())));
        async move {
            let reason = met.as_ref().map(|(error, _)| format!("it will be tried again: {error}"));
            self.leadership.act(|cluster| cluster.note_export_waiting(&self.key, reason));
            let Some((error, outage)) = met else { return Ok(false) };
            tries.count += 1;
            if !outage.may_pass(tries.count, tries.first_failed_at.get_or_insert_with(Instant::now).elapsed())
            {
                return Err(ErrorKind::Refused.because(error));
            }
            warn!(error, "an export waits for its destination");
            tokio::time::sleep(Outage::PAUSE).await;
            self.leadership.confirm().await.map(|()| true)
        }
    }
}

fn invalid(error: Error) -> phantom_api::Error {
    ErrorKind::Invalid.because(error)
}
