//! All that a leading coordinator knows and decides, with no I/O and no clock of its own.
//!
//! Events change the state and nothing else. [`Cluster::reconcile`] then compares the state with what should
//! be, starts whatever is missing, and returns the [`Effects`]. Recovery is thus no separate path: a failure
//! only takes runs away, and the ordinary scheduler finds their jobs waiting.

mod backfill;
mod budget;
mod crashes;
mod cuts;
mod epochs;
mod hedge;
mod history;
mod inventory;
mod layouts;
mod loads;
mod members;
mod passes;
mod queue;
mod quotas;
mod records;
mod repair;
mod reports;
mod runs;
mod schedule;
mod set_aside;
mod silence;
mod snapshots;
mod stamps;
#[cfg(test)]
mod tests;
mod views;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use phantom_api::{BatchId, JobId, Process, Token};
use phantom_catalogue::{Change, Contents};
use phantom_protocol::{ClusterId, Order, RunId, Term};
use phantom_transport::Epoch;

use self::inventory::Inventory;
use self::members::Node;
use self::records::{
    BatchRecord, JobRecord, NodeRecord, PassRecord, Record, ReportRecord, Root, SnapshotRecord,
};
use crate::Config;
use crate::placement::{NodeId, Ring};

/// One connection from a node or a standby.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct SessionId(pub u64);

/// What the outside world must do to catch up with the state.
#[derive(Default)]
pub struct Effects {
    /// To be written to the catalogue, atomically.
    pub changes: Vec<Change>,
    /// To be sent at once. They start and stop runs, which nobody can observe until a commit.
    pub orders: Vec<(SessionId, Order)>,
    /// To be sent once the changes are durable and this is known still to be the leader. They destroy data.
    pub after_commit: Vec<(SessionId, Order)>,
    /// Sessions that are over.
    pub hang_ups: Vec<SessionId>,
    /// Whether a job or a load ended, which a client may be waiting for.
    pub ended: bool,
}

pub struct Cluster {
    config: Config,
    root: Root,
    epoch: Epoch,
    next_run: RunId,
    /// Why the catalogue cannot be trusted, once that is known.
    gone_back: Option<String>,
    /// The term in which the catalogue was restored from a backup, until the operator abandons that term.
    restored_in: Option<Term>,
    /// Since this coordinator started.
    now: Duration,
    effects: Effects,
    /// Whether anything has happened that might let more work start.
    stirred: bool,

    nodes: BTreeMap<NodeId, Node>,
    sessions: BTreeMap<SessionId, NodeId>,
    coordinators: BTreeMap<String, Process>,
    standbys: BTreeMap<SessionId, String>,
    /// Pairs of nodes that are both up, of which the first cannot reach the second.
    cuts: BTreeSet<(NodeId, NodeId)>,
    /// The nodes that are given work and new copies.
    ring: Ring,
    clocks: epochs::Clocks,
    vigil: silence::Vigil,
    hedge: Option<hedge::Hedge>,
    inventory: Inventory,
    /// The latest.
    scene: Option<Arc<crashes::Scene>>,
    charges: BTreeMap<crashes::Suspect, crashes::Charges>,
    /// Jobs whose pass reached the memory limit, and which run alone until they end.
    narrowed: BTreeSet<JobId>,

    snapshots: BTreeMap<RunId, snapshots::Stored>,
    loads: BTreeMap<String, loads::Load>,
    batches: BTreeMap<BatchId, BatchRecord>,
    jobs: BTreeMap<JobId, JobRecord>,
    queue: queue::Queue,
    reservation: Option<backfill::Reservation>,
    /// Why the jobs that the scheduler last passed over cannot start.
    waits: BTreeMap<JobId, String>,
    passes: BTreeMap<RunId, passes::Pass>,
    reports: BTreeMap<RunId, ReportRecord>,
    tokens: BTreeMap<String, Token>,
    quotas: quotas::Quotas,
    set_aside: set_aside::SetAside,
}

impl Cluster {
    /// Takes over from what earlier leaders committed. Every node is down until it says hello.
    pub fn restore(config: Config, term: Term, contents: &Contents, now: Duration) -> Result<Self, String> {
        let blank =
            || Root { cluster: ClusterId(config.seed), batches: 0, jobs: 0, history: Default::default() };
        // Without its root nothing shows that the catalogue is this cluster's, or that it is up to date.
        let root = Root::rows(contents).next().map(|(name, root)| {
            root.map_err(|error| {
                format!("the catalogue's record {name} cannot be read, so restore a backup: {error}")
            })
        });
        let mut root = root.transpose()?.unwrap_or_else(blank);
        root.history.close(Term(config.abandoned_term));
        let restored_in = history::resume_after_restore(&mut root, contents, Term(config.abandoned_term));
        let mut reader = set_aside::Reader::new(contents, term, Term(config.abandoned_term));
        let nodes = reader.table::<NodeRecord>().into_values().map(Node::absent);
        let snapshots = reader.table::<SnapshotRecord>();
        let batches = reader.table::<BatchRecord>();
        let jobs = reader.table_where(|job: &JobRecord| {
            let needs_snapshot = job.end.is_none() || job.output().is_some();
            if !batches.contains_key(&job.batch) {
                Some(format!("batch {}", job.batch))
            } else {
                (needs_snapshot && !snapshots.contains_key(&job.snapshot))
                    .then(|| format!("snapshot {}", job.snapshot))
            }
        });
        let passes = reader.table_where(|pass: &PassRecord| {
            (!snapshots.contains_key(&pass.snapshot)).then(|| format!("snapshot {}", pass.snapshot))
        });
        let mut cluster = Self {
            root,
            gone_back: None,
            restored_in,
            // A catalogue that was restored from an old disk hands out its terms a second time.
            next_run: RunId(term.first_run().0 + config.seed % (1 << 31)),
            clocks: epochs::Clocks::starting_at(now, config.failure_timeout),
            config,
            epoch: term.first_epoch(),
            now,
            effects: Effects::default(),
            stirred: true,
            nodes: (0..).map(NodeId).zip(nodes).collect(),
            sessions: BTreeMap::new(),
            coordinators: reader.table(),
            standbys: BTreeMap::new(),
            cuts: BTreeSet::new(),
            ring: Ring::default(),
            inventory: Inventory::default(),
            vigil: silence::Vigil::default(),
            hedge: None,
            scene: None,
            charges: BTreeMap::new(),
            narrowed: BTreeSet::new(),
            snapshots: BTreeMap::new(),
            loads: BTreeMap::new(),
            batches,
            jobs,
            queue: queue::Queue::default(),
            reservation: None,
            waits: BTreeMap::new(),
            passes: BTreeMap::new(),
            reports: reader.table(),
            tokens: reader.table(),
            quotas: quotas::Quotas::new(reader.table()),
            set_aside: Default::default(),
        };
        cluster.jobs.values().for_each(|job| cluster.quotas.charge(job));
        (cluster.set_aside, cluster.effects.changes) = reader.finish();
        snapshots.into_values().for_each(|record| cluster.adopt_snapshot(record, &[]));
        passes.into_values().rev().for_each(|record| cluster.adopt_stored_pass(record));
        cluster.adopt_jobs();
        cluster.effects.changes.push(cluster.root.put());
        cluster.enrol_coordinator(cluster.config.process.clone());
        Ok(cluster)
    }

    /// Sets the time for the events that follow.
    pub fn advance(&mut self, now: Duration) {
        self.now = now;
    }

    /// Starts whatever can start, and says what must be done about everything since the last call.
    pub fn reconcile(&mut self) -> Effects {
        if self.is_steady() && std::mem::take(&mut self.stirred) {
            self.forget_failed_loads();
            self.schedule();
        }
        let effects = std::mem::take(&mut self.effects);
        if self.gone_back.is_some() { Effects::default() } else { effects }
    }

    pub fn tokens(&self) -> Vec<Token> {
        self.tokens.values().cloned().collect()
    }

    pub fn put_token(&mut self, token: Token) {
        self.effects.changes.push(token.put());
        self.tokens.insert(token.user.clone(), token);
    }

    pub fn revoke_token(&mut self, user: &str) -> phantom_api::Result<()> {
        let unknown = || phantom_api::ErrorKind::NotFound.because(format!("{user} has no token"));
        self.effects.changes.push(self.tokens.remove(user).ok_or_else(unknown)?.delete());
        self.cancel_loads_of(user);
        Ok(())
    }

    fn fresh_run(&mut self) -> RunId {
        self.next_run.0 += 1;
        self.next_run
    }

    /// Milliseconds since 1970.
    fn timestamp(&self) -> u64 {
        self.config.started_at + self.now.as_millis() as u64
    }

    fn session_of(&self, node: NodeId) -> Option<SessionId> {
        Some(self.nodes.get(&node)?.presence.as_ref()?.session)
    }

    /// Sends an order to a node, if it is up.
    fn order(&mut self, node: NodeId, order: Order) {
        self.effects.orders.extend(self.session_of(node).map(|session| (session, order)));
    }

    fn order_after_commit(&mut self, node: NodeId, order: Order) {
        self.effects.after_commit.extend(self.session_of(node).map(|session| (session, order)));
    }
}
