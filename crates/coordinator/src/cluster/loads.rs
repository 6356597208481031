//! Loads under way. Nothing of a load is in the catalogue until all of it is on disk: an interrupted one
//! starts again, and one whose leader died is started again by its client's next request.

use std::sync::Arc;
use std::time::Duration;

use phantom_api::{self as api, ErrorKind, Graph, LoadRequest, LoadStatus, Property, Result};
use phantom_ingest::{Source, Summary};
use phantom_layout::Mirroring;
use phantom_protocol::{self as protocol, Event, Fault, Order, RunId, Snapshot};
use tracing::info;

use super::Cluster;
use super::backfill::{Claimant, Need};
use super::crashes::Suspect;
use super::layouts::{Censuses, Layout};
use super::records::{Record, SnapshotRecord};
use super::runs::{Roll, Strikes, Team};
use super::schedule::Next;
use crate::fingerprint::Fingerprint;
use crate::placement::{self, ByShard, NodeId};
use crate::source::{Planned, Request};

/// How long a failure is remembered, for a client that is still asking.
const REMEMBER_FAILURE: Duration = Duration::from_secs(600);

/// How many failures are remembered at most, since each keeps its plan.
const REMEMBERED_FAILURES: usize = 32;

pub struct Load {
    name: String,
    user: Option<String>,
    request: Fingerprint,
    source: Arc<Source>,
    input: Fingerprint,
    mirroring: Mirroring,
    asked_at: Duration,
    strikes: Strikes,
    stage: Stage,
}

enum Stage {
    Waiting,
    Running(Box<Attempt>),
    Failed(api::Error, Duration),
}

struct Attempt {
    run: RunId,
    team: Arc<Team>,
    homes: ByShard,
    memory: u64,
    progress: f64,
    unheard: Roll,
    censuses: Censuses,
    summary: Option<Summary>,
}

impl Load {
    /// What it has been promised on each node.
    pub fn memory(&self) -> u64 {
        self.attempt().map_or(0, |attempt| attempt.memory)
    }

    fn has_failed(&self) -> bool {
        matches!(self.stage, Stage::Failed(..))
    }

    fn attempt(&self) -> Option<&Attempt> {
        match &self.stage {
            Stage::Running(attempt) => Some(attempt),
            _ => None,
        }
    }
}

impl Cluster {
    /// How the load with this key stands, or `None` if it is new and may begin.
    pub fn load_status(&self, request: &Request) -> Result<Option<api::Load>> {
        let LoadRequest { key, name, user, .. } = &request.load;
        let reused = |other: &str| {
            let reason =
                format!("the key is that of another request, for snapshot {other}; choose a new key");
            Err(ErrorKind::Conflict.because(reason))
        };
        let mut records = self.snapshots.values().map(|snapshot| &snapshot.record);
        if let Some(record) = records.find(|record| record.key == *key && !record.removed) {
            if record.request.as_ref() != Some(&request.fingerprint) {
                return reused(&record.graph.name);
            }
            let graph = Graph { lost: self.is_lost(record.shape.id), ..record.graph.clone() };
            return Ok(Some(api::Load::Done { graph }));
        }
        if let Some(load) = self.loads.get(key) {
            return match &load.stage {
                _ if load.request != request.fingerprint => reused(&load.name),
                Stage::Waiting => Ok(Some(api::Load::Loading { progress: 0.0 })),
                Stage::Running(attempt) => Ok(Some(api::Load::Loading { progress: attempt.progress })),
                Stage::Failed(error, _) => Err(error.clone()),
            };
        }
        if self.load_named(name).is_some() {
            return Err(ErrorKind::Conflict.because(format!("snapshot {name} is already being loaded")));
        }
        self.check_name_is_free(name, user.as_deref()).map(|()| None)
    }

    /// A name is free if no snapshot has it, or if that one is lost and the user could remove it.
    fn check_name_is_free(&self, name: &str, user: Option<&str>) -> Result<()> {
        let Ok(id) = self.snapshot_named(name) else { return Ok(()) };
        let may_remove = user.is_none() || self.snapshots[&id].record.graph.user.as_deref() == user;
        if !may_remove || !self.lacks_shards(id) {
            let reason = format!("snapshot {name} exists; remove it or choose another name");
            Err(ErrorKind::Conflict.because(reason))
        } else if !self.is_lost(id) {
            Err(ErrorKind::Unavailable.because(self.loss_of(id)))
        } else {
            Ok(())
        }
    }

    pub fn begin_load(&mut self, request: &Request, planned: Planned, mirroring: Mirroring) -> Result<()> {
        if self.load_status(request)?.is_some() {
            return Ok(());
        }
        if let Some(user) = &request.load.user {
            self.allow_load(user, planned.source.bytes())?;
            self.refuse_if_hopeless(&planned.source, mirroring)?;
        }
        let load = Load {
            name: request.load.name.clone(),
            user: request.load.user.clone(),
            request: request.fingerprint.clone(),
            source: planned.source,
            input: planned.fingerprint,
            mirroring,
            asked_at: self.now,
            strikes: Strikes::default(),
            stage: Stage::Waiting,
        };
        self.loads.insert(request.load.key.clone(), load);
        self.stirred = true;
        Ok(())
    }

    /// A generated graph costs its user nothing, and would fill the disks long before its nodes refused it.
    fn refuse_if_hopeless(&self, source: &Source, mirroring: Mirroring) -> Result<()> {
        let Source::Generated(plan) = source else { return Ok(()) };
        let nodes = self.nodes.len().max(1);
        // Repeated edges collapse, so only a graph that is many times too large is refused unseen.
        let least =
            protocol::memory::layout(plan.vertex_rows, plan.edge_rows / 8, 0, nodes, mirroring, false);
        if least.build_peak > self.budget() {
            let shortfall = self.shortfall(least.build_peak);
            return Err(ErrorKind::Refused.because(format!("the graph does not fit: {shortfall}")));
        }
        Ok(())
    }

    pub fn load_statuses(&self) -> Vec<LoadStatus> {
        let status = |load: &Load| LoadStatus {
            name: load.name.clone(),
            user: load.user.clone(),
            progress: load.attempt().map_or(0.0, |attempt| attempt.progress),
            waiting: load.attempt().is_none().then(|| match self.too_few_machines() {
                Some(reason) => reason,
                None if !self.is_steady() => "the cluster is recovering from a failure".into(),
                None if self.waits_for_another_load(load) => "users' loads run one at a time".into(),
                None => "it waits for memory that running work holds".into(),
            }),
            submitted_at: self.config.started_at + load.asked_at.as_millis() as u64,
        };
        let mut statuses: Vec<_> =
            self.loads.values().filter(|load| !load.has_failed()).map(status).collect();
        statuses.sort_by_key(|load| load.submitted_at);
        statuses
    }

    pub fn cancel_load(&mut self, name: &str, user: Option<&str>) -> Result<()> {
        let key =
            self.load_named(name).filter(|key| user.is_none() || self.loads[key].user.as_deref() == user);
        let key = key.ok_or_else(|| {
            let kind = if user.is_some() { ErrorKind::Forbidden } else { ErrorKind::NotFound };
            kind.because(format!("no load of {name} is yours to cancel; `phantom loads` lists them"))
        })?;
        self.fail_load(&key, ErrorKind::Conflict.because(format!("the load of {name} was cancelled")));
        Ok(())
    }

    pub(super) fn cancel_loads_of(&mut self, user: &str) {
        let theirs =
            self.loads.iter().filter(|(_, load)| load.user.as_deref() == Some(user) && !load.has_failed());
        for key in theirs.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            self.fail_load(&key, ErrorKind::Conflict.because("the load was cancelled with its user's token"));
        }
    }

    /// The key of the load that is making a snapshot of this name.
    pub(super) fn load_named(&self, name: &str) -> Option<String> {
        let mut loads = self.loads.iter();
        loads.find(|(_, load)| load.name == name && !load.has_failed()).map(|(key, _)| key.clone())
    }

    pub(super) fn forget_failed_loads(&mut self) {
        let now = self.now;
        self.loads
            .retain(|_, load| !matches!(load.stage, Stage::Failed(_, at) if now > at + REMEMBER_FAILURE));
    }

    /// Their keys: the operator's first, and then the oldest.
    pub(super) fn waiting_loads(&self) -> Vec<String> {
        let mut waiting: Vec<_> =
            self.loads.iter().filter(|(_, load)| matches!(load.stage, Stage::Waiting)).collect();
        waiting.sort_by_key(|(_, load)| (load.user.is_some(), load.asked_at));
        waiting.into_iter().map(|(key, _)| key.clone()).collect()
    }

    pub(super) fn try_load(&mut self, key: &str) -> Next {
        let Some(load) = self.loads.get(key).filter(|load| matches!(load.stage, Stage::Waiting)) else {
            return Next::Another;
        };
        match self.too_few_machines() {
            Some(_) if self.expects_nodes() || self.is_forming() => {}
            Some(reason) => self.fail_load(key, ErrorKind::Refused.because(reason)),
            None if self.waits_for_another_load(load) => {}
            None => return self.start_load(key),
        }
        Next::Another
    }

    /// Users' loads run one at a time, so that together they hold at most half of the memory.
    fn waits_for_another_load(&self, load: &Load) -> bool {
        load.user.is_some()
            && self.loads.values().any(|other| other.user.is_some() && other.attempt().is_some())
    }

    pub(super) fn is_loading(&self, key: &str) -> bool {
        self.loads.get(key).is_some_and(|load| !matches!(load.stage, Stage::Failed(..)))
    }

    /// How many of a user's loads are waiting or running.
    pub(super) fn loads_under_way_of(&self, user: &str) -> usize {
        let theirs = self.loads.values().filter(|load| load.user.as_deref() == Some(user));
        theirs.filter(|load| !matches!(load.stage, Stage::Failed(..))).count()
    }

    /// Forgets a user's oldest failed load, if they have too many.
    fn forget_a_failure(&mut self, user: &Option<String>) {
        let failures = self.loads.iter().filter_map(|(key, load)| match load.stage {
            Stage::Failed(_, at) if load.user == *user => Some((at, key.clone())),
            _ => None,
        });
        if failures.clone().count() >= REMEMBERED_FAILURES
            && let Some((_, oldest)) = failures.min()
        {
            self.loads.remove(&oldest);
        }
    }

    /// Their keys.
    pub(super) fn running_loads(&self) -> impl Iterator<Item = String> {
        self.loads.iter().filter(|(_, load)| load.attempt().is_some()).map(|(key, _)| key.clone())
    }

    pub(super) fn load_in(&self, run: RunId) -> Option<String> {
        let mut loads = self.loads.iter();
        loads.find(|(_, load)| load.attempt().is_some_and(|it| it.run == run)).map(|(key, _)| key.clone())
    }

    pub(super) fn interrupt_loads(&mut self) {
        for key in self.running_loads().collect::<Vec<_>>() {
            self.abandon_attempt(&key);
        }
    }

    pub(super) fn on_load_event(&mut self, key: &str, node: NodeId, event: Event) {
        let Some(Load { stage: Stage::Running(attempt), strikes, .. }) = self.loads.get_mut(key) else {
            return;
        };
        match event {
            Event::Loading(progress) => attempt.progress = progress,
            Event::Loaded(census, summary) => {
                attempt.censuses.add(census);
                attempt.summary = attempt.summary.take().or(summary);
                if attempt.unheard.completes(node) {
                    self.commit_load(key);
                }
            }
            Event::Failed(fault) if strikes.is_out_after(&fault) => {
                let kind =
                    if matches!(fault, Fault::Input(_)) { ErrorKind::Invalid } else { ErrorKind::Refused };
                self.fail_load(key, kind.because(fault));
            }
            Event::Failed(fault) => self.recover_from(&fault, node),
            _ => {}
        }
    }

    fn start_load(&mut self, key: &str) -> Next {
        // A load spills what does not fit, so it does not wait for all the memory that it could use.
        let nodes = self.ring.nodes().len();
        let ample = crate::sizing::ample_for_load(&self.loads[key].source, nodes);
        let least = ample.min(self.budget() / 2);
        if !self.make_room(least, None) {
            return self.reserve(Claimant::Load(key.to_owned()), Need::Memory(least, None));
        }
        let ample = if self.loads[key].user.is_some() { least } else { ample };
        self.make_room(ample, None);
        let memory = self.memory_limit().map(|_| self.free_memory().min(ample));
        let unplaced = vec![Vec::new(); placement::shard_count(nodes)];
        let homes = placement::homes(&unplaced, &self.ring, self.config.copies);
        let team = Arc::new(self.team(&homes.iter().map(|homes| homes[0]).collect::<Vec<_>>()));
        let run = self.fresh_run();
        let Load { name, source, mirroring, .. } = &self.loads[key];
        info!(%run, snapshot = name, nodes, "a load starts");
        let (source, mirroring) = (source.clone(), *mirroring);
        self.dispatch(&team, &homes, &[], |rank, routes| {
            let (source, crew) = (source.share(rank, team.nodes.len()), team.crew(rank));
            Order::Load(run, protocol::Load { source, mirroring, crew, routes, memory })
        });
        let (unheard, censuses, memory) = (team.roll(), Censuses::default(), memory.unwrap_or(0));
        let attempt = Attempt { run, team, homes, memory, progress: 0.0, unheard, censuses, summary: None };
        self.loads.get_mut(key).expect("it is waiting").stage = Stage::Running(attempt.into());
        Next::Another
    }

    fn abandon_attempt(&mut self, key: &str) {
        let load = self.loads.get_mut(key).expect("the load is known");
        let Some(&Attempt { run, ref team, .. }) = load.attempt() else { return };
        let team = team.clone();
        load.stage = Stage::Waiting;
        self.stop(run, &team);
        for &node in &team.nodes {
            self.order(node, Order::Delete(vec![run.ids(), run.body()]));
        }
    }

    pub(super) fn fail_load(&mut self, key: &str, error: api::Error) {
        self.acquit(Suspect::Load(key.to_owned()));
        self.abandon_attempt(key);
        self.forget_a_failure(&self.loads[key].user.clone());
        self.loads.get_mut(key).expect("the load is known").stage = Stage::Failed(error, self.now);
        (self.effects.ended, self.stirred) = (true, true);
    }

    fn commit_load(&mut self, key: &str) {
        // The snapshot that seemed lost may have come back meanwhile, and is then not replaced.
        let Load { name, user, .. } = &self.loads[key];
        if let Err(error) = self.check_name_is_free(name, user.as_deref()) {
            return self.fail_load(key, ErrorKind::Conflict.because(error.message));
        }
        self.acquit(Suspect::Load(key.to_owned()));
        let Some((
            key,
            Load {
                name,
                user,
                request,
                source,
                input,
                mirroring,
                asked_at,
                stage: Stage::Running(attempt),
                ..
            },
        )) = self.loads.remove_entry(key)
        else {
            unreachable!("only a running load is committed");
        };
        let Attempt { run, team, homes, censuses, summary, .. } = *attempt;
        let summary = summary.expect("rank 0 has reported");
        let shape = Snapshot::loaded(run, &source, mirroring, &summary);
        let property = |field: &phantom_format::columns::Field| Property {
            name: field.name.clone(),
            kind: field.kind.to_string(),
        };
        let graph = Graph {
            vertices: summary.vertices,
            edges: summary.edges,
            repeated_edges: summary.repeated_edges,
            self_loops: summary.self_loops,
            columns: shape.fields.iter().map(property).collect(),
            warnings: source.warnings().to_vec(),
            mirroring: mirroring.to_string(),
            shards: homes.len() as u32,
            by_community: summary.by_community,
            bytes: summary.shards.iter().map(|shard| shard.bytes).sum(),
            load_seconds: (self.now - asked_at).as_secs_f64(),
            lost: false,
            user,
            name,
        };
        info!(%run, snapshot = graph.name, seconds = graph.load_seconds, "a load has ended");
        // The name was free, or that of a snapshot that had lost a shard.
        if let Ok(replaced) = self.snapshot_named(&graph.name) {
            self.remove_snapshot(replaced);
        }
        let record = SnapshotRecord {
            shape: Arc::new(shape),
            key,
            request: Some(request),
            input: Some(input),
            graph,
            removed: false,
        };
        self.effects.changes.push(record.put());
        self.stamp();
        self.adopt_snapshot(record, &homes);
        self.credit(&team.nodes);
        self.snapshot(run).layout = Some(Layout::built(run, team, censuses, self.now));
        (self.effects.ended, self.stirred) = (true, true);
    }
}
