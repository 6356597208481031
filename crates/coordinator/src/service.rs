//! The calls of the API, each as a question to the state machine.
//!
//! The state machine is behind one lock, which every heartbeat takes. So whatever takes time in proportion to a
//! user's input, such as checking jobs or planning a load, runs on a blocking thread between two questions.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use phantom_api::{
    Batch, BatchId, BatchPage, BatchReport, Command, Edges, EdgesRequest, Error, ErrorKind, Estimate,
    EstimateRequest, Export, ExportRequest, FailedLoad, Grant, Graph, JobId, JobPage, JobReport, JobStatus,
    Load, LoadRequest, LoadStatus, Manifest, Mention, Moment, Quota, QuotaChange, Result, Revocation, Rows,
    RowsRequest, Service, Source, Status, Submission, Target, Token, Vertex, VertexRequest, async_trait,
};
use phantom_delegate::Task;
use phantom_delegate::tasks::Survey;
use phantom_protocol::PickRows;
use phantom_tables::{Input, Proof};
use serde::Serialize;
use tokio::task::JoinSet;

use crate::cluster::{Access, Cluster};
use crate::history::Scope;
use crate::leader::stamped;
use crate::queries::{batches, interrupted, jobs, load_roots, reports, reruns, results, snapshots, users};
use crate::tables::{Subject, Ticket, Tokens, bytes_of_write};
use crate::view::View;
use crate::{Coordinator, admission, edges, exporter, rights, rows, sizing, source};

/// How long one request waits for a load's plan, which finds most mistakes in the input. Clients wait longer.
const PLANNING: Duration = Duration::from_secs(5);

/// How many loads' files may be surveyed at once. Each holds one of the 512 threads that all requests block on.
pub const SURVEYS: usize = 64;

impl Coordinator {
    /// What names the receipt of this call, if it is a try of a command.
    fn ticket(&self, subject: Subject, arguments: &impl Serialize) -> Option<Ticket> {
        self.command.as_ref().map(|command| Ticket::new(command, subject, arguments))
    }

    /// The same for the load with this `key`, of a snapshot of this `name`.
    fn load_ticket(&self, key: &str, name: &str) -> Option<Ticket> {
        self.ticket(Subject::Load, &key).map(|ticket| ticket.for_snapshot(name))
    }

    /// Whether this call is a try that quotes a leader's clock.
    fn is_timed(&self) -> bool {
        self.command.as_ref().is_some_and(|command| command.timing.is_some())
    }

    /// Makes a change that has no answer, once for each command.
    async fn change_once(
        &self,
        subject: Subject,
        change: impl FnOnce(&mut Cluster) -> Result<()>,
    ) -> Result<()> {
        let ticket = self.ticket(subject, &());
        self.leadership()?.change(|cluster| cluster.once(ticket.as_ref(), change)).await
    }

    /// Commits the outcome of a command that takes more than one question, before its client is told.
    async fn settle(&self, ticket: Option<Ticket>, outcome: Result<()>) -> Result<()> {
        let is_passing = outcome.as_ref().is_err_and(|error| error.kind.is_passing());
        let Some(ticket) = ticket.filter(|_| !is_passing) else { return Ok(()) };
        let settle = |cluster: &mut Cluster| {
            cluster.settle(&ticket, outcome);
            Ok(())
        };
        self.leadership()?.ask(settle).await
    }

    /// The durable `outcome` of a command whose tries are timed, if it has one. Finding none costs no write.
    async fn ended<T>(&self, outcome: impl Fn(View) -> Option<Result<T>>) -> Result<Option<T>> {
        let leadership = self.leadership()?;
        if !self.is_timed() || leadership.peek(&outcome).is_none() {
            return Ok(None);
        }
        leadership.query(|view, _| outcome(view).transpose()).await
    }

    /// Plans a load, or follows the plan that an earlier request with this `key` began. Says why, if it is not ready yet.
    async fn plan(
        &self,
        key: &str,
        user: Option<&str>,
        input: Source,
        earlier: Option<Proof>,
        pinned: Option<source::Pinned>,
    ) -> Result<Result<source::Planned, String>, String> {
        let mounts = match (self.plans.place_of(key), &input) {
            (None, Source::Files(files)) => self.survey_turns.turn_for(files.paths(), PLANNING / 2).await?.1,
            (mounts, _) => mounts.unwrap_or_else(|| "the generator".into()),
        };
        let survey_of = |versions| self.clone().survey(input.clone(), versions, mounts.clone(), earlier);
        let as_before = pinned.map(|pinned| (survey_of(pinned.versions.clone()), pinned));
        let afresh = survey_of(BTreeMap::new());
        let survey = async move {
            if let Some((survey, pinned)) = as_before
                && let Some(planned) = survey.await.ok().filter(|planned| pinned.confirms(planned))
            {
                return Ok(planned);
            }
            afresh.await
        };
        // It goes on between the requests that wait for it.
        let work = async move { JoinSet::from_iter([survey]).join_all().await.remove(0) };
        let planned = self.plans.join(key, user, &mounts, PLANNING, work).await;
        planned.ok_or_else(|| format!("the coordinator waits for {mounts}, to survey the input"))
    }

    /// Plans an `input`. If it is files, whoever can reach their `mounts` surveys them. They are hashed too, if only
    /// that could show them to be those of which the snapshot of that name has an `earlier` proof.
    async fn survey(
        self,
        input: Source,
        pinned: BTreeMap<String, i64>,
        mounts: String,
        earlier: Option<Proof>,
    ) -> Result<source::Planned, String> {
        let mut surveyed = None;
        if let Source::Files(files) = &input {
            let here =
                |task: Survey| async { self.survey_turns.turn_at(&mounts).await.call(|| task.run()).await };
            let mut task = Survey(Input { pinned, ..source::input(files.clone())? });
            let mut outcome = self.delegates.run(&task, here).await;
            if outcome
                .as_ref()
                .ok()
                .zip(earlier)
                .is_some_and(|((plan, _), earlier)| earlier.needs_contents_of(plan))
            {
                task.0.wants_contents = true;
                outcome = self.delegates.run(&task, here).await;
            }
            surveyed = Some(outcome);
        }
        let survey = |_: &_| surveyed.expect("files have been surveyed").map(|(plan, _)| plan);
        self.workers.blocking(move || source::plan_by(input, survey)).await
    }

    /// Starts a load or follows it, and waits at most `patience` for its end.
    pub(crate) async fn follow_load(&self, request: &source::Request, patience: Duration) -> Result<Load> {
        let leadership = self.leadership()?;
        if leadership.query(|view, _| snapshots::load_status(view, request)).await?.is_none() {
            let invalid = |reason| ErrorKind::Invalid.because(reason);
            let LoadRequest { mirroring, user, .. } = &request.load;
            let source = leadership.peek(|view| load_roots::source(view, &request.load));
            let mirroring = mirroring.as_deref().map(str::parse).transpose().map_err(invalid)?;
            let earlier = leadership.peek(|view| snapshots::meant_by_load(view, &request.load)?.origin.proof);
            let pinned =
                leadership.peek(|view| source::Pinned::of(interrupted::asked_for_by(view, request)?));
            let planned =
                match self.plan(request.fingerprint.as_str(), user.as_deref(), source, earlier, pinned).await
                {
                    Ok(planned) => planned.map_err(invalid)?,
                    Err(reason) => return Ok(Load::Loading { progress: 0.0, waiting: Some(reason) }),
                };
            let runs = leadership.peek(|view| crate::like::runs(view, &request.load));
            let planned = match runs.is_empty() {
                true => planned,
                false => self.workers.blocking(move || planned.keeping(&runs)).await,
            };
            let take = |cluster: &mut Cluster| {
                load_roots::check_load(cluster.view(), &request.load, &planned)?;
                let graph = cluster.take_load(request, planned, mirroring.unwrap_or_default())?;
                Ok(graph.map(|graph| snapshots::repeat_status(cluster.view(), graph)))
            };
            if let Some(status) = leadership.ask(take).await? {
                // A repeat that has to wait is decided by a later try.
                let is_due = |view: View| snapshots::is_repeat_due(view, &request.load);
                if !matches!(status, Load::Done { .. }) {
                    leadership.wait(patience, is_due).await;
                }
                return Ok(status);
            }
        }
        let is_loading =
            |view: View| matches!(snapshots::load_status(view, request), Ok(Some(Load::Loading { .. })));
        leadership.wait(patience, |view| !is_loading(view)).await;
        let status = |view: View, _: &_| match snapshots::load_status(view, request)? {
            Some(status) => Ok(status),
            // It has followed another's load and has no receipt. Its next try is a repeat of the snapshot.
            None if snapshots::meant_by_load(view, &request.load).is_some() => {
                Ok(Load::Loading { progress: 1.0, waiting: None })
            }
            None => Err(snapshots::removed_again(&request.load.name)),
        };
        leadership.query(status).await
    }

    /// The names of a job's columns beside `id`. There are none for a job that is unknown or wrong.
    async fn columns_of(&self, id: JobId) -> Result<Arc<[String]>> {
        let line = self.leadership()?.peek(|view| view.tables.jobs.job(id).map(|job| job.line_of_result()));
        let algorithms = self.algorithms;
        let columns = self.workers.blocking(move || line.ok()?.columns(algorithms)).await;
        Ok(columns.unwrap_or_default())
    }

    /// The same, to be shown `with` some properties. Only a stored result says whether an earlier release gave it the last of those.
    async fn columns_beside(&self, id: JobId, with: &[String]) -> Result<Arc<[String]>> {
        let columns = self.columns_of(id).await?;
        if !columns.last().is_some_and(|last| with.iter().any(|name| name.eq_ignore_ascii_case(last))) {
            return Ok(columns);
        }
        let stored = self.rows(id, RowsRequest { top: Some(1), ..RowsRequest::default() }).await?;
        Ok(stored.columns.into_iter().skip(1).map(|column| column.name).collect())
    }

    async fn read_tokens<T>(&self, read: impl FnOnce(&Tokens) -> T) -> Result<T> {
        let leadership = self.leadership()?;
        // The nodes may know of a revocation that a restored catalogue has forgotten.
        if leadership.peek(|view| view.tables.root.is_stamp_due()) && leadership.check(Access::Read).is_err()
        {
            leadership.ask(|_| Ok(())).await?;
        }
        leadership.check_is_not_outdated()?;
        // Anyone can cause this call, so it must not cost a write.
        Ok(leadership.peek(|view| read(&view.tables.tokens)))
    }

    /// A right that `replaces` another takes that one away, which must work on full disks too.
    async fn give_right(
        &self,
        body: &(impl Serialize + Sync),
        replaces: bool,
        give: impl FnOnce(&mut Cluster) -> Result<String>,
    ) -> Result<String> {
        let ticket = self.ticket(Subject::Administration, body);
        let once = |cluster: &mut Cluster| cluster.answer_once(ticket.as_ref(), give);
        match replaces {
            true => self.leadership()?.change(once).await,
            false => self.leadership()?.add(bytes_of_write([]), stamped(once)).await,
        }
    }

    async fn take_right(
        &self,
        body: &(impl Serialize + Sync),
        take: impl FnOnce(&mut Cluster) -> Result<()>,
    ) -> Result<()> {
        let ticket = self.ticket(Subject::Administration, body);
        self.leadership()?.change(|cluster| cluster.once(ticket.as_ref(), take)).await
    }
}

#[async_trait]
impl Service for Coordinator {
    fn for_command(self: Arc<Self>, command: Command) -> Arc<dyn Service> {
        Arc::new(Self { command: Some(command), ..Self::clone(&self) })
    }

    async fn status(&self) -> Result<Status> {
        self.leadership()?.status().await
    }

    async fn drain(&self, node: &str) -> Result<()> {
        self.change_once(Subject::Administration, |cluster| cluster.drain(node)).await
    }

    async fn losses(&self, names: &[String]) -> Result<phantom_api::Losses> {
        // It waits for no write, since one may be waiting for the very nodes that are to be given up.
        let losses = |cluster: &mut Cluster| {
            cluster.check(Access::Read).and_then(|()| crate::queries::losses::losses(cluster.view(), names))
        };
        self.leadership()?.answer(Access::Status, losses).await
    }

    async fn give_up(&self, names: &[String]) -> Result<()> {
        self.leadership()?.answer(Access::Status, |cluster| cluster.stop_awaiting(names)).await?;
        let ticket = self.ticket(Subject::Administration, &names);
        self.leadership()?
            .change(|cluster| cluster.once(ticket.as_ref(), |cluster| cluster.give_up_nodes(names)))
            .await
    }

    async fn init_catalogue(&self) -> Result<()> {
        let leadership = self.leadership()?;
        leadership.answer(Access::Status, Cluster::init_catalogue).await?;
        leadership.write(stamped(|_| Ok(()))).await
    }

    async fn accept_loss(&self) -> Result<()> {
        let leadership = self.leadership()?;
        let ticket = self.ticket(Subject::Administration, &());
        leadership.accept_loss(ticket.as_ref()).await?;
        self.settle(ticket, Ok(())).await
    }

    async fn backup(&self) -> Result<bytes::Bytes> {
        let backup = self.leadership()?.backup().await?;
        Ok(self.workers.blocking(move || backup.encode()).await)
    }

    async fn load(&self, request: LoadRequest, patience: Duration) -> Result<Load> {
        let ticket = self.load_ticket(&request.key, &request.name);
        let request = source::Request { ticket: ticket.clone(), ..source::Request::new(request) };
        let outcome = self.follow_load(&request, patience).await;
        if let Err(refusal) = &outcome {
            self.leadership()?.act(|cluster| cluster.note_refused_load(&request, refusal));
            self.settle(ticket, Err(refusal.clone())).await?;
        }
        outcome
    }

    async fn ended_load(&self, request: &LoadRequest) -> Result<Option<Graph>> {
        let Some(ticket) = self.load_ticket(&request.key, &request.name) else { return Ok(None) };
        self.ended(|view| snapshots::ended_load(view, request, &ticket)).await
    }

    async fn has_exported(&self, request: &ExportRequest) -> Result<bool> {
        let ticket = self.ticket(Subject::Export, &request.key);
        let outcome = |view: View| {
            view.outcome_of(ticket.as_ref()).or_else(|| view.check_is_new(ticket.as_ref()).err().map(Err))
        };
        Ok(self.ended(outcome).await?.is_some())
    }

    async fn note_refusal(&self, target: Target, refusal: &Error) -> Result<()> {
        if self.command.is_none() || refusal.kind.is_passing() {
            return Ok(());
        }
        if matches!(target, Target::Job(_)) {
            // Its client takes that for the success of an earlier try to remove the job.
            self.leadership()?.confirm_changes().await?;
        }
        if !self.is_timed() {
            return Ok(());
        }
        match target {
            Target::Load(key, name) => self.settle(self.load_ticket(&key, &name), Err(refusal.clone())).await,
            Target::Export(key) => {
                self.settle(self.ticket(Subject::Export, &key), Err(refusal.clone())).await
            }
            Target::Job(id) => {
                let ticket = self.ticket(Subject::Job(id), &()).expect("it is a command");
                self.leadership()?.act(|cluster| cluster.close_command(&ticket));
                Ok(())
            }
        }
    }

    async fn loads(&self) -> Result<Vec<LoadStatus>> {
        self.leadership()?.query(|view, scheduler| Ok(snapshots::loads(view, scheduler))).await
    }

    async fn failed_loads(&self, user: Option<&str>) -> Result<Vec<FailedLoad>> {
        self.leadership()?.query(|view, _| Ok(view.tables.receipts.failed_loads(user, view.cx))).await
    }

    async fn cancel_load(&self, name: Mention<'_>, user: Option<&str>) -> Result<()> {
        self.change_once(Subject::Removal, |cluster| cluster.cancel_load(name, user)).await
    }

    async fn graphs(&self, user: Option<&str>) -> Result<Vec<Graph>> {
        self.leadership()?
            .query_within(|view, _| Ok(snapshots::graphs(view, user)), |_| Scope::Snapshots)
            .await
    }

    async fn graph_of_job(&self, id: JobId, user: Option<&str>) -> Result<Option<Graph>> {
        self.leadership()?
            .query_within(|view, _| Ok(snapshots::graph_of_job(view, id, user)), |_| Scope::Snapshots)
            .await
    }

    async fn remove_graph(&self, name: Mention<'_>, user: Option<&str>) -> Result<()> {
        self.change_once(Subject::Removal, |cluster| cluster.remove_graph(name, user)).await
    }

    async fn estimate(&self, request: EstimateRequest) -> Result<Estimate> {
        let used = admission::ids_used_by(&request.jobs);
        let (nodes, graph) = self
            .leadership()?
            .query(|view, _| {
                let loaded_by = request.loaded_by.as_deref();
                let mention = request.graph.as_deref().map(|name| Mention { name, loaded_by });
                snapshots::sizing_of(view, mention, request.user.as_deref(), &used)
            })
            .await?;
        let algorithms = self.algorithms;
        self.workers.blocking(move || sizing::estimate_on(request, graph, nodes, algorithms)).await
    }

    async fn submit(&self, request: Submission) -> Result<Batch> {
        let leadership = self.leadership()?;
        let is_new = |view: View, _: &_| Ok(view.tables.jobs.batch_with_key(&request.key).is_none());
        let is_trial = request.repeat_only && leadership.query(is_new).await?;
        let ticket = self.ticket(Subject::Submission, &request.key).filter(|_| !is_trial);
        let snapshot = leadership.peek(|view| jobs::snapshot_for(view, &request));
        let used = admission::ids_used_by(&request.jobs);
        let earlier = leadership.peek(|view| jobs::readable(view, &used, request.user.as_deref()));
        let algorithms = self.algorithms;
        let check = move || admission::check_granted_batch(request, snapshot, &earlier, algorithms);
        let checked = match self.workers.blocking(check).await {
            Ok(checked) => checked,
            Err(refusal) => return self.settle(ticket, Err(refusal.clone())).await.and(Err(refusal)),
        };
        if is_trial {
            leadership.check(Access::Write)?;
            leadership.query(|view, _| jobs::admit_new_batch(view, &checked)).await?;
            return Err(ErrorKind::NotFound.because(phantom_api::NO_REPEAT));
        }
        let is_repeat = leadership.peek(|view| view.tables.jobs.batch_with_key(&checked.key).is_some());
        let bytes = bytes_of_write(&checked.jobs);
        let accept = |cluster: &mut Cluster| {
            let id = cluster.accept_once(ticket.as_ref(), checked)?;
            jobs::batch_status(cluster.view(), cluster.scheduler(), id, None)
        };
        if is_repeat { leadership.repeat(accept).await } else { leadership.add(bytes, accept).await }
    }

    async fn share_of_batch(&self, id: BatchId, user: Option<&str>) -> Result<Batch> {
        self.leadership()?.query(|view, scheduler| jobs::batch_status(view, scheduler, id, user)).await
    }

    async fn wait_for_batch(
        &self,
        id: BatchId,
        user: Option<&str>,
        ended: usize,
        patience: Duration,
    ) -> Result<()> {
        self.leadership()?
            .wait(patience, |view| jobs::has_ended(view, id, user, ended).unwrap_or(true))
            .await;
        Ok(())
    }

    async fn batch_page(&self, user: Option<&str>, after: JobId) -> Result<BatchPage> {
        self.leadership()?.query(|view, _| Ok(batches::page(view, user, after))).await
    }

    async fn job_page(&self, user: Option<&str>, after: JobId) -> Result<JobPage> {
        self.leadership()?.query(|view, scheduler| Ok(jobs::page(view, scheduler, user, after))).await
    }

    async fn job(&self, id: JobId) -> Result<JobStatus> {
        let scope_of =
            |job: &JobStatus| if job.ended_at.is_some() { Scope::Ending(id) } else { Scope::Everything };
        self.leadership()?.query_within(|view, scheduler| jobs::status(view, scheduler, id), scope_of).await
    }

    async fn cancel(&self, id: JobId) -> Result<JobStatus> {
        let ticket = self.ticket(Subject::Job(id), &());
        let cancel = |cluster: &mut Cluster| {
            cluster.once(ticket.as_ref(), |cluster| cluster.cancel(id))?;
            jobs::status(cluster.view(), cluster.scheduler(), id)
        };
        self.leadership()?.change(cancel).await
    }

    async fn rerun(&self, id: JobId, ended_at: Option<u64>, user: Option<&str>) -> Result<JobStatus> {
        let leadership = self.leadership()?;
        if let Some(rerun) = leadership.query(|view, _| reruns::prepare(view, id, ended_at, user)).await? {
            let algorithms = self.algorithms;
            let turn =
                if rerun.line.is_large() { Some(self.large_rerun.clone().lock_owned().await) } else { None };
            // The thread keeps the turn, because it goes on even if the client hangs up.
            let check = move || (rerun.verdict(algorithms), rerun, turn);
            let (verdict, rerun, _turn) = self.workers.blocking(check).await;
            let accept = |cluster: &mut Cluster| cluster.accept_rerun(id, ended_at, user, &rerun, verdict);
            leadership.add(bytes_of_write([&rerun.line]), stamped(accept)).await?;
        } else {
            leadership.repeat(|_| Ok(())).await?;
        }
        self.job(id).await
    }

    async fn remove_job(&self, id: JobId) -> Result<()> {
        self.change_once(Subject::Job(id), |cluster| cluster.remove_job(id)).await
    }

    async fn manifest(&self, id: JobId, with: &[String], user: Option<&str>) -> Result<Manifest> {
        let columns = self.columns_beside(id, with).await?;
        self.leadership()?
            .query_within(|view, _| results::manifest(view, id, &columns, with, user), |_| Scope::Ending(id))
            .await
    }

    async fn permit(&self, user: &str) -> Result<String> {
        Ok(self.leadership()?.act(|cluster| cluster.permits().issue(user)))
    }

    async fn cut_manifest(&self, id: JobId) -> Result<Manifest> {
        let columns = self.columns_of(id).await?;
        self.leadership()?
            .query_within(|view, _| results::cut_manifest(view, id, &columns), |_| Scope::Ending(id))
            .await
    }

    async fn rows(&self, id: JobId, request: RowsRequest) -> Result<Rows> {
        let columns = self.columns_beside(id, &request.with).await?;
        let locate = |view: View, _: &_| {
            let result = results::stored(view, id, &columns, &request.with, request.user.as_deref())?;
            let snapshot = result.snapshot.id;
            let routes =
                results::routes_on_either_side(view, &[result.output, snapshot.ids(), snapshot.body()]);
            Ok((result, routes))
        };
        let (result, routes) = self.leadership()?.query_within(locate, |_| Scope::Ending(id)).await?;
        let request = PickRows { pick: rows::pick_of(&request, &result)?, result, routes };
        let encoded = rows::ask(&self.nodes, &request).await?;
        self.workers.blocking(move || rows::describe(&request, &encoded)).await
    }

    async fn edges(&self, name: &str, request: EdgesRequest, user: Option<&str>) -> Result<Edges> {
        let (snapshot, routes, rights) = self
            .leadership()?
            .query_within(
                |view, _| {
                    edges::locate(view, Mention { name, loaded_by: request.loaded_by.as_deref() }, user)
                },
                |_| Scope::Snapshots,
            )
            .await?;
        let request =
            self.workers.blocking(move || edges::pick_of(request, snapshot, routes, &rights)).await?;
        let turn = request.query.snapshot.id.0;
        let (found, encoded) = rows::ask_at(&self.nodes, &request.query.routes, turn, &request).await?;
        self.workers.blocking(move || edges::describe(&request, found, &encoded)).await
    }

    async fn vertex(&self, name: &str, request: VertexRequest, user: Option<&str>) -> Result<Vertex> {
        self.look_up(name, request, user).await
    }

    async fn export(&self, request: ExportRequest, patience: Duration) -> Result<Export> {
        let leadership = self.leadership()?;
        let ticket = self.ticket(Subject::Export, &request.key);
        if let Some(outcome) = leadership.peek(|view| view.outcome_of(ticket.as_ref())) {
            return leadership.ask(|_| outcome.map(|_| Export::Done)).await;
        }
        let outcome = exporter::export(
            leadership,
            &self.workers,
            &self.export_turns,
            &self.delegates,
            request,
            ticket.clone(),
            patience,
        )
        .await;
        if !matches!(outcome, Ok(Export::Running { .. })) {
            self.settle(ticket, outcome.clone().map(drop)).await?;
        }
        outcome
    }

    async fn job_report(&self, id: JobId) -> Result<JobReport> {
        self.leadership()?.query(|view, _| reports::of_job(view, id)).await
    }

    async fn batch_report(&self, id: BatchId) -> Result<BatchReport> {
        self.leadership()?.ask(|cluster| reports::of_batch(cluster.view(), cluster.activity(), id)).await
    }

    async fn quota(&self, user: &str) -> Result<Quota> {
        Ok(self.leadership()?.peek(|view| users::quota(view, Some(user))))
    }

    async fn quotas(&self, user: Option<&str>) -> Result<Vec<Quota>> {
        self.leadership()?
            .query(|view, _| {
                Ok(if user.is_some() { vec![users::quota(view, user)] } else { users::quotas(view) })
            })
            .await
    }

    async fn set_quota(&self, change: QuotaChange) -> Result<Quota> {
        let ticket = self.ticket(Subject::Administration, &change);
        let set = |cluster: &mut Cluster| {
            cluster.once(ticket.as_ref(), |cluster| {
                cluster.set_quota(&change);
                Ok(())
            })?;
            Ok(users::quota(cluster.view(), change.user.as_deref()))
        };
        self.leadership()?.add(bytes_of_write([]), stamped(set)).await
    }

    async fn check_lead(&self) -> Result<Moment> {
        let leadership = self.leadership()?;
        leadership.check_not_lost()?;
        Ok(leadership.moment())
    }

    async fn tokens(&self) -> Result<Vec<Token>> {
        self.leadership()?.ask(|_| Ok(())).await?;
        self.read_tokens(|tokens| tokens.iter().cloned().collect()).await
    }

    async fn user_with_token(&self, hash: &str) -> Result<Option<String>> {
        // The nodes may yet give back a token that the catalogue lacks, and to call it wrong would end a command that has only to wait.
        // This is asked first, since the node that ends the doubt may be the one that shows a loss.
        let is_list_whole = self.leadership()?.check_is_current();
        match self.read_tokens(|tokens| tokens.user_with(hash).cloned()).await? {
            Some(user) => Ok(Some(user)),
            None => is_list_whole.map(|()| None),
        }
    }

    async fn put_token(&self, token: Token, salt: String) -> Result<String> {
        let replaces = self.leadership()?.peek(|view| view.tables.tokens.has_user(&token.user));
        self.give_right(&(), replaces, |cluster| {
            cluster.put_token(token);
            Ok(salt)
        })
        .await
    }

    async fn revoke_token(&self, user: &str) -> Result<()> {
        self.take_right(&(), |cluster| cluster.revoke_token(user)).await
    }

    async fn grants(&self, user: Option<&str>) -> Result<Vec<Grant>> {
        self.leadership()?.query(|view, _| Ok(users::grants(view, user))).await
    }

    async fn grant(&self, grant: Grant, allows_unknown_columns: bool, roots: &[String]) -> Result<()> {
        let paths = self.leadership()?.peek(|view| load_roots::paths_closed_by(view, &grant));
        let gone = self.gone_from_roots(paths, roots).await?;
        let give = |cluster: &mut Cluster| {
            rights::check_exceptions(cluster.view(), &grant, allows_unknown_columns)?;
            load_roots::check_grant(cluster.view(), &grant, roots, &gone)?;
            cluster.grant(grant.clone()).map(|()| String::new())
        };
        let Grant { granted_by, user, pattern, .. } = &grant;
        let replaces = self
            .leadership()?
            .peek(|view| view.tables.grants.get(granted_by.as_deref(), user, pattern).is_some());
        self.give_right(&grant, replaces, give).await.map(drop)
    }

    async fn revoke(&self, revocation: Revocation, caller: Option<&str>) -> Result<()> {
        self.take_right(&revocation, |cluster| cluster.revoke(&revocation, caller)).await
    }
}
