//! Layouts: built when a snapshot has work, and kept while their team is whole and memory allows.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use phantom_layout::Census;
use phantom_protocol::{Build, Event, Order, RunId};
use tracing::info;

use super::Cluster;
use super::crashes::Suspect;
use super::runs::{Roll, Strikes, Team};
use crate::placement::{self, NodeId};

pub struct Layout {
    pub run: RunId,
    pub team: Arc<Team>,
    pub censuses: Censuses,
    /// What it takes on each node: its peak while it is being built.
    pub memory: u64,
    pub used_at: Duration,
    /// The nodes that are still building it.
    unbuilt: Option<Roll>,
}

impl Layout {
    pub fn built(run: RunId, team: Arc<Team>, censuses: Censuses, now: Duration) -> Self {
        Self { run, team, memory: censuses.most.bytes, censuses, used_at: now, unbuilt: None }
    }
}

/// The censuses of a layout's nodes.
#[derive(Clone, Copy, Default)]
pub struct Censuses {
    pub total: Census,
    /// The most that any node has of each thing.
    pub most: Census,
}

impl Censuses {
    pub fn add(&mut self, census: Census) {
        self.total = self.total.combine(census, |a, b| a + b);
        self.most = self.most.combine(census, u64::max);
    }
}

/// Why a snapshot's jobs cannot start.
pub enum Obstacle {
    /// The layout is being built.
    Building,
    /// Building it needs so many bytes on each node, which running work holds.
    Memory(u64),
    /// It stays until machines are added, or copies are mended.
    Waiting(String),
    /// It stays unless a node that is down returns.
    Lasting(String),
}

impl Cluster {
    /// Succeeds if passes can start on the snapshot now, and otherwise does what it can towards that.
    pub(super) fn require_layout(&mut self, id: RunId) -> Result<(), Obstacle> {
        match (self.too_few_machines(), self.lacks_shards(id)) {
            (Some(few), true) => return Err(Obstacle::Waiting(format!("{few}; {}", self.loss_of(id)))),
            (Some(few), false) => return Err(Obstacle::Waiting(few)),
            (None, true) if self.is_mending(id) => return Err(Obstacle::Waiting(self.loss_of(id))),
            (None, true) => return Err(Obstacle::Lasting(self.loss_of(id))),
            (None, false) => {}
        }
        let candidates = self.ring.nodes().len();
        match &self.snapshots[&id].layout {
            Some(layout) if layout.unbuilt.is_some() => return Err(Obstacle::Building),
            // Nodes that have joined are worth a new layout, but not worth interrupting a pass for.
            Some(layout) if layout.team.candidates >= candidates || self.is_in_use(id) => return Ok(()),
            _ => self.drop_layout(id),
        }
        self.build_layout(id)?;
        Err(Obstacle::Building)
    }

    /// Whether nodes have joined since the snapshot was laid out, so that a new layout would leave more room.
    pub(super) fn is_layout_outgrown(&self, id: RunId) -> bool {
        let layout = self.snapshots[&id].layout.as_ref();
        layout.is_some_and(|layout| layout.team.candidates < self.ring.nodes().len())
    }

    pub(super) fn drop_layout(&mut self, id: RunId) {
        if let Some(layout) = self.snapshot(id).layout.take() {
            self.stop(layout.run, &layout.team);
        }
    }

    pub(super) fn drop_broken_layouts(&mut self) {
        let ring: BTreeSet<_> = self.ring.nodes().iter().copied().collect();
        for id in self.layouts_where(|layout| !layout.team.nodes.iter().all(|node| ring.contains(node))) {
            self.drop_layout(id);
        }
    }

    pub(super) fn interrupt_layouts(&mut self) {
        self.unbuilt_layouts().into_iter().for_each(|id| self.drop_layout(id));
    }

    /// The snapshots whose layouts are being built.
    pub(super) fn unbuilt_layouts(&self) -> Vec<RunId> {
        self.layouts_where(|layout| layout.unbuilt.is_some())
    }

    /// Gives up on building a snapshot's layout, for the jobs that wait for it now.
    pub(super) fn fail_layout(&mut self, id: RunId, reason: &str) {
        self.snapshot(id).strikes = Strikes::default();
        self.acquit(Suspect::Layout(id));
        self.drop_layout(id);
        self.fail_jobs_of(id, reason);
    }

    /// The snapshots with a layout that nothing uses, the most recently used first.
    pub(super) fn idle_layouts(&self) -> Vec<RunId> {
        let mut idle = self.layouts_where(|layout| layout.unbuilt.is_none());
        idle.retain(|&id| !self.is_in_use(id));
        idle.sort_by_key(|id| {
            std::cmp::Reverse(self.snapshots[id].layout.as_ref().map(|layout| layout.used_at))
        });
        idle
    }

    pub(super) fn building_in(&self, run: RunId) -> Option<RunId> {
        self.layouts_where(|layout| layout.run == run && layout.unbuilt.is_some()).pop()
    }

    pub(super) fn on_layout_event(&mut self, id: RunId, node: NodeId, event: Event) {
        let now = self.now;
        let snapshot = self.snapshot(id);
        let layout = snapshot.layout.as_mut().expect("it is being built");
        match event {
            Event::Built(census) => {
                layout.censuses.add(census);
                if layout.unbuilt.as_mut().is_some_and(|roll| roll.completes(node)) {
                    info!(run = %layout.run, seconds = (now - layout.used_at).as_secs_f64(), "a layout is built");
                    *layout = Layout::built(layout.run, layout.team.clone(), layout.censuses, now);
                    snapshot.strikes = Strikes::default();
                    self.acquit(Suspect::Layout(id));
                    self.stirred = true;
                }
            }
            Event::Failed(fault) if snapshot.strikes.is_out_after(&fault) => {
                self.fail_layout(id, &fault.to_string())
            }
            Event::Failed(fault) => self.recover_from(&fault, node),
            _ => {}
        }
    }

    fn build_layout(&mut self, id: RunId) -> Result<(), Obstacle> {
        let held = self.holders(id);
        if held.iter().any(|nodes| self.addresses(nodes).is_empty()) {
            return Err(Obstacle::Waiting("a shard is only on nodes that the others cannot reach".into()));
        }
        let snapshot = &self.snapshots[&id].record;
        let memory = crate::sizing::layout(&snapshot.graph, self.ring.nodes().len()).build_peak;
        if memory > self.budget() {
            let (name, shortfall) = (&snapshot.graph.name, self.shortfall(memory));
            return Err(Obstacle::Lasting(format!("snapshot {name} does not fit: {shortfall}")));
        }
        let shape = snapshot.shape.clone();
        if !self.make_room(memory, None) {
            return Err(Obstacle::Memory(memory));
        }
        let team = Arc::new(self.team(&placement::owners(&held, &self.ring)));
        let (run, homes) = (self.fresh_run(), self.homes(id));
        let ids = self.inventory.get(id.ids()).expect("a snapshot has ids").whole();
        self.dispatch(&team, &homes, &[&held, &ids], |rank, routes| {
            Order::Build(run, Build { snapshot: shape.clone(), crew: team.crew(rank), routes })
        });
        let (unbuilt, censuses) = (Some(team.roll()), Censuses::default());
        self.snapshot(id).layout = Some(Layout { run, team, censuses, memory, used_at: self.now, unbuilt });
        Ok(())
    }

    fn is_in_use(&self, id: RunId) -> bool {
        self.passes.values().any(|pass| pass.record.snapshot == id && pass.attempt.is_some())
    }

    fn layouts_where(&self, test: impl Fn(&Layout) -> bool) -> Vec<RunId> {
        let found = self.snapshots.iter().filter(|(_, snapshot)| snapshot.layout.as_ref().is_some_and(&test));
        found.map(|(&id, _)| id).collect()
    }
}
