//! Loads under way. Nothing of a load is in the catalogue until all of it is on disk: an interrupted one
//! starts again, and one whose leader died is started again by its client's next request.

use std::sync::Arc;
use std::time::Duration;

use phantom_api::{self as api, ErrorKind, Graph, LoadRequest, Property, Result};
use phantom_ingest::{Source, Summary};
use phantom_layout::Mirroring;
use phantom_protocol::{self as protocol, Event, Fault, Order, RunId, Snapshot};
use tracing::info;

use super::Cluster;
use super::crashes::Suspect;
use super::layouts::{Censuses, Layout};
use super::records::{Record, SnapshotRecord};
use super::runs::{Roll, Strikes, Team};
use crate::placement::{self, ByShard, NodeId};

/// How long a failure is remembered, for a client that is still asking.
const REMEMBER_FAILURE: Duration = Duration::from_secs(600);

/// How many failures are remembered at most, since each keeps its plan.
const REMEMBERED_FAILURES: usize = 32;

pub struct Load {
    name: String,
    user: Option<String>,
    source: Arc<Source>,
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

    fn attempt(&self) -> Option<&Attempt> {
        match &self.stage {
            Stage::Running(attempt) => Some(attempt),
            _ => None,
        }
    }
}

impl Cluster {
    /// How the load with this key stands, or `None` if it is new and may begin.
    pub fn load_status(&self, request: &LoadRequest) -> Result<Option<api::Load>> {
        let LoadRequest { key, name, .. } = request;
        if let Some(snapshot) = self.snapshots.values().find(|snapshot| snapshot.record.key == *key) {
            return Ok(Some(api::Load::Done { graph: snapshot.record.graph.clone() }));
        }
        match self.loads.get(key).map(|load| &load.stage) {
            Some(Stage::Waiting) => return Ok(Some(api::Load::Loading { progress: 0.0 })),
            Some(Stage::Running(attempt)) => {
                return Ok(Some(api::Load::Loading { progress: attempt.progress }));
            }
            Some(Stage::Failed(error, _)) => return Err(error.clone()),
            None => {}
        }
        let is_rival = |load: &Load| load.name == *name && !matches!(load.stage, Stage::Failed(..));
        if self.loads.values().any(is_rival) {
            return Err(ErrorKind::Conflict.because(format!("snapshot {name} is already being loaded")));
        }
        match self.snapshot_named(name).ok().filter(|&id| !self.is_lost(id)) {
            Some(id) if self.lacks_shards(id) => Err(ErrorKind::Unavailable.because(self.loss_of(id))),
            Some(_) => Err(ErrorKind::Conflict
                .because(format!("snapshot {name} exists; remove it or choose another name"))),
            None => Ok(None),
        }
    }

    pub fn begin_load(&mut self, request: &LoadRequest, source: Source, mirroring: Mirroring) -> Result<()> {
        if self.load_status(request)?.is_none() {
            if let Some(user) = &request.user {
                self.allow_load(user, source.bytes())?;
            }
            let user = request.user.clone();
            let (name, source, strikes) = (request.name.clone(), Arc::new(source), Strikes::default());
            let load =
                Load { name, user, source, mirroring, asked_at: self.now, strikes, stage: Stage::Waiting };
            self.loads.insert(request.key.clone(), load);
            self.stirred = true;
        }
        Ok(())
    }

    pub(super) fn start_loads(&mut self) {
        let now = self.now;
        self.loads
            .retain(|_, load| !matches!(load.stage, Stage::Failed(_, at) if now > at + REMEMBER_FAILURE));
        let waiting = self.loads.iter().filter(|(_, load)| matches!(load.stage, Stage::Waiting));
        for key in waiting.map(|(key, _)| key.clone()).collect::<Vec<_>>() {
            match self.too_few_machines() {
                Some(_) if self.expects_nodes() || self.is_forming() => {}
                Some(reason) => self.fail_load(&key, ErrorKind::Refused.because(reason)),
                None => self.start_load(&key),
            }
        }
    }

    /// Whether a load is waiting for passes to end and free their memory.
    pub(super) fn has_waiting_load(&self) -> bool {
        self.loads.values().any(|load| matches!(load.stage, Stage::Waiting))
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

    fn start_load(&mut self, key: &str) {
        // A load spills what does not fit, so it does not wait for all the memory that it could use.
        let nodes = self.ring.nodes().len();
        let ample = crate::sizing::ample_for_load(&self.loads[key].source, nodes);
        if !self.make_room(ample.min(self.budget() / 2), None) {
            return;
        }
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
        self.acquit(Suspect::Load(key.to_owned()));
        let Some((key, Load { name, user, source, mirroring, asked_at, stage: Stage::Running(attempt), .. })) =
            self.loads.remove_entry(key)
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
        let record = SnapshotRecord { shape: Arc::new(shape), key, graph, removed: false };
        self.effects.changes.push(record.put());
        self.stamp();
        self.adopt_snapshot(record, &homes);
        self.credit(&team.nodes);
        self.snapshot(run).layout = Some(Layout::built(run, team, censuses, self.now));
        (self.effects.ended, self.stirred) = (true, true);
    }
}
