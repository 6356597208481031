//! Loads that are under way, or have just failed.
//!
//! Only its record and its stored splits are in the catalogue until it ends. An interrupted load goes on from what its
//! nodes have saved, and one whose leader died is started again by its client's next request.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Index;
use std::sync::Arc;
use std::time::Duration;

use phantom_api::{Error, Graph, Property, Reused};
use phantom_format::columns::Field;
use phantom_ingest::{Identity, ShardSummary, Source, Summary};
use phantom_layout::Mirroring;
use phantom_protocol::memory::Shares;
use phantom_protocol::{Awaited, Event, Fault, Haste, RunId, ShardSize, Snapshot, Term};
use phantom_storage::Object;

use super::cut_off::{CutOff, QUICK_SEARCH};
use super::division::{Division, Hand};
use super::followers::Follower;
use super::numbered::NumberedAttempt;
use super::offered::Offered;
use super::splits::Splits;
use crate::fingerprint::Fingerprint;
use crate::ids::{LoadKey, Name, NodeId};
use crate::membership::Membership;
use crate::origin::{Asked, Origin};
use crate::placement::{ByShard, Ring};
use crate::runs::misfits::{Misfit, Misfits};
use crate::sizing::ample_for_load;
use crate::source::{Planned, Request};
use crate::tables::Ticket;
use crate::tables::records::{BatchRecord, LoadRecord, SnapshotRecord, SplitsRecord};

/// How long a failure is remembered, for a client that is still asking.
const REMEMBER_FAILURE: Duration = Duration::from_secs(600);
/// How many failures are remembered for one user.
const REMEMBERED_FAILURES: usize = 32;
/// How often a load is tried again with other readers, beyond the quick search. If it has few splits, few machines try them
/// at a time, and a store that nobody reaches would otherwise be waited for by half of the cluster in turn.
const CHANGES_OF_READERS: u32 = 2;

pub struct Load {
    pub key: LoadKey,
    pub name: String,
    pub user: Option<String>,
    pub request: Fingerprint,
    /// For the receipt that its end leaves, so that the command which asked for it cannot start it again.
    pub ticket: Option<Ticket>,
    /// See [`LoadRecord::body`].
    pub body: Option<serde_json::Value>,
    /// Whether it is the operator who makes this user's lost snapshot again.
    pub is_for_owner: bool,
    pub followers: Vec<Follower>,
    pub asked: Asked,
    pub source: Arc<Source>,
    pub mirroring: Mirroring,
    pub origins: Arc<[phantom_tables::Origin]>,
    /// The name of the snapshot that it may take from, and what its last attempt was offered of that.
    pub like: Option<String>,
    pub offered: Offered,
    /// The nodes whose copies of what it inherits its last attempt reads back.
    pub checked_holders: BTreeSet<NodeId>,
    /// Whether an attempt has been repeated because it needed the copies of others.
    pub has_checked_again: bool,
    pub asked_at: Duration,
    /// Of its input, and of its user if it has one. Jobs go over to another load or snapshot only if this is the same, so
    /// nobody can take over another's jobs by loading the same files.
    pub input: Fingerprint,
    /// Stands for the snapshot until an attempt has made one. The nodes save their work under this number.
    pub id: RunId,
    /// By this the nodes know what they saved for it under another leader.
    pub plan: Identity,
    /// The nodes of its last attempt, and how many of its attempts have lacked one that the attempt before had.
    pub nodes: Vec<NodeId>,
    pub losses: u32,
    /// Known from its first attempt on.
    pub division: Option<Division>,
    pub splits: Splits,
    pub numbered: Option<NumberedAttempt>,
    pub stored: Option<StoredSnapshot>,
    /// The [room](crate::queries::users::room) on the disks when its first attempt began.
    pub room_at_start: Option<u64>,
    /// What its nodes are told, once any job has been submitted to it.
    pub awaited: Option<Awaited>,
    /// The [sweeps](crate::effort) of those jobs, and whether any of them is its owner's.
    pub sweeps: f64,
    pub is_awaited_by_owner: bool,
    pub preview: Option<Preview>,
    /// Whether an attempt at it has been stopped to make room for other work.
    pub was_suspended: bool,
    /// Whether one has been while it held rows, and its mount had long been silent.
    pub has_yielded_rows: bool,
    /// The mount that hung when it was last stopped for that, and when that was.
    pub hung_on: Option<(String, Duration)>,
    /// Whether the attempt that hung there has left its reading to other machines.
    pub has_other_readers: bool,
    /// The machines that could not get at its input.
    pub cut_off: CutOff,
    /// How long the attempts that were stopped for that have taken, and how many of them count.
    pub search_time: Duration,
    pub changes_of_readers: u32,
    /// How many splits each node has in the latest attempt, and whether some that are its alone are new to it.
    pub hands: BTreeMap<NodeId, (usize, bool)>,
    /// Whether one has not fitted in a part of the memory.
    pub needs_all_memory: bool,
    /// Whether one has not fitted in what is ample for its number of rows, as with long ids.
    pub has_outgrown_estimate: bool,
    /// The size of a ring on which one has not fitted, while more nodes were expected.
    pub outgrown_ring: Option<usize>,
    /// The [floor](crate::runs::misfits) of its next attempt, and those on which it has not fitted.
    pub floor: u64,
    pub misfits: Misfits,
}

/// The snapshot of an attempt that has stored its topology, while jobs run on it ahead of its commit.
pub struct Preview {
    pub snapshot: RunId,
    /// What the passes on it have reported stored. They are heard when the snapshot has been committed.
    pub held_reports: Vec<(RunId, NodeId, Event)>,
}

/// The snapshot of an attempt that has stored all of it, and may yet be interrupted while it builds the layout.
pub struct StoredSnapshot {
    pub id: RunId,
    pub summary: Summary,
    /// Where it was stored, and where later attempts may have copied it since.
    pub replicas: Arc<ByShard>,
    pub possible_holders: ByShard,
}

/// A load that failed or was cancelled.
pub struct FailedLoad {
    pub name: String,
    pub request: Fingerprint,
    pub error: Error,
    user: Option<String>,
    at: Duration,
}

impl Load {
    pub fn new(request: &Request, planned: Planned, mirroring: Mirroring, id: RunId, now: Duration) -> Self {
        let input = planned.fingerprint.loaded_by(request.load.user.as_deref());
        // Saved edges have the numbers of their origins.
        let bounds = Vec::from_iter(planned.origins.iter().map(|origin| origin.splits.start));
        let plan =
            Identity::of(&(&planned.former_fingerprint, planned.asked.proof, &request.load.user, bounds));
        Self {
            key: request.load.key.as_str().into(),
            name: request.load.name.clone(),
            user: request.load.user.clone(),
            request: request.fingerprint.clone(),
            ticket: request.ticket.clone(),
            body: None,
            is_for_owner: false,
            followers: Vec::new(),
            asked: planned.asked,
            source: planned.source,
            mirroring,
            like: request.load.like.clone(),
            offered: Offered::default(),
            checked_holders: BTreeSet::new(),
            has_checked_again: false,
            origins: planned.origins,
            asked_at: now,
            input,
            id,
            plan,
            nodes: Vec::new(),
            losses: 0,
            division: None,
            numbered: None,
            stored: None,
            room_at_start: None,
            splits: Splits::new(planned.identities),
            awaited: None,
            sweeps: 0.0,
            is_awaited_by_owner: false,
            preview: None,
            was_suspended: false,
            has_yielded_rows: false,
            hung_on: None,
            has_other_readers: false,
            cut_off: CutOff::default(),
            search_time: Duration::ZERO,
            changes_of_readers: 0,
            hands: BTreeMap::new(),
            needs_all_memory: false,
            has_outgrown_estimate: false,
            outgrown_ring: None,
            floor: 0,
            misfits: Default::default(),
        }
    }

    pub fn full_name(&self) -> Name<'_> {
        Name { loader: self.user.as_deref(), text: &self.name }
    }

    /// Divides it for an attempt with so many `shards` in which these `nodes` read. Returns the splits of each.
    pub fn divide(&mut self, shards: usize, nodes: &[NodeId]) -> BTreeMap<NodeId, Hand> {
        let division = self.division.get_or_insert_with(|| Division::new(shards, &self.source));
        division.shards = shards;
        let hands = division.deal(&self.source, nodes, &self.offered.skipped);
        let size = |hand: &Hand| hand.splits.len() - hand.shared.len();
        let has_grown = |node, hand| size(hand) > self.hands.get(node).map_or(0, |&(splits, _)| splits);
        self.hands =
            hands.iter().map(|(node, hand)| (*node, (hand.splits.len(), has_grown(node, hand)))).collect();
        hands
    }

    /// Whether the store has served a node with something new to read, while it has `held_up` others for long.
    fn has_served_others(&self, held_up: &[NodeId]) -> bool {
        !held_up.is_empty() && self.hands.iter().any(|(node, &(_, is_new))| is_new && !held_up.contains(node))
    }

    /// Returns whether an attempt of this `age` is to be followed by one in which the machines of the `failed` ones of its
    /// `nodes` read nothing. If not, nothing is held against them.
    pub fn change_readers(
        &mut self,
        failed: &[NodeId],
        held_up: &[NodeId],
        nodes: &[NodeId],
        age: Duration,
        members: &Membership,
    ) -> bool {
        let mut cut_off = self.cut_off.with(failed, members);
        let is_quick = self.search_time + age < QUICK_SEARCH && cut_off != self.cut_off;
        // There is then no doubt about the store, and each such change leaves out another machine.
        let is_sure =
            self.has_served_others(held_up) && cut_off != self.cut_off && !cut_off.is_most_of(nodes, members);
        if !is_quick && cut_off.is_most_of(nodes, members) {
            // The machines that were left out earlier may have recovered since.
            cut_off = CutOff::default().with(failed, members);
        }
        if cut_off.is_most_of(nodes, members)
            || (!is_quick && !is_sure && self.changes_of_readers >= CHANGES_OF_READERS)
        {
            return false;
        }
        self.cut_off = cut_off;
        self.search_time += age;
        self.changes_of_readers += u32::from(!is_quick);
        true
    }

    /// Whether a later attempt may use an object of one that has been stopped.
    pub fn goes_on_from(&self, object: Object) -> bool {
        self.stored.as_ref().is_some_and(|stored| stored.id.0 == object.run)
            || self.numbered.as_ref().is_some_and(|numbered| numbered.run.ids() == object)
    }

    /// Notes that an attempt by these `nodes` begins.
    pub fn note_attempt(&mut self, nodes: &[NodeId]) {
        self.losses += u32::from(self.nodes.iter().any(|node| !nodes.contains(node)));
        self.nodes = nodes.to_vec();
    }

    /// After a single loss, the copies are best replaced beside the rest, which then leaves the links idle.
    pub fn haste(&self) -> Haste {
        match self.losses {
            0..2 => Haste::None,
            2..4 => Haste::CopiesLast,
            _ => Haste::SkipsSearch,
        }
    }

    /// Makes each of its text files one split from now on. Returns false if that changes nothing.
    pub fn uncut(&mut self) -> bool {
        let Some(source) = self.source.uncut() else { return false };
        let runs = Vec::from_iter(self.origins.iter().filter_map(|it| Some((it.run, it.identity?))));
        self.origins = source.origins_like(&runs).into();
        self.splits.identities = source.vertex_identities().into();
        self.source = Arc::new(source);
        self.division = None;
        self.numbered = None;
        true
    }

    /// Lets it have more than its estimate from now on, if that is less than so many `nodes` with this `limit` have. Returns
    /// false if that changes nothing.
    pub fn outgrow_estimate(&mut self, nodes: usize, limit: Option<u64>) -> bool {
        limit.is_some()
            && ample_for_load(&self.source, nodes) < Shares::of(limit).work
            && !std::mem::replace(&mut self.has_outgrown_estimate, true)
    }

    /// The nodes of its next attempt.
    pub fn ring(&self, members: &Membership) -> Ring {
        let larger = members.ring_from(self.floor);
        if members.stores_as_safely(&larger) { larger } else { members.ring().clone() }
    }

    /// Takes in that it has not fitted on those nodes, and says whether it may on others.
    pub fn change_floor(&mut self, members: &Membership) -> bool {
        self.misfits.add(Misfit::overrun(self.ring(members).nodes(), members.roster()));
        let floor = self.misfits.next_floor(members, |_, ring| members.stores_as_safely(ring));
        self.floor = floor.unwrap_or(0);
        floor.is_some()
    }

    /// Has it wait for all the memory from now on, if an attempt may have met this fault only because of other work.
    /// Returns false if that changes nothing.
    pub fn ask_for_all_memory(&mut self, fault: &Fault, has_run_alone: bool) -> bool {
        let has_given_up_memory = self.user.is_none() && (self.was_suspended || !has_run_alone);
        let may_help = match fault {
            // Every load lays its graph out in as much memory as that takes, whatever it was granted.
            Fault::OutOfMemory(_) => has_given_up_memory || !has_run_alone,
            Fault::NoRoom(_) => has_given_up_memory,
            _ => false,
        };
        may_help && !std::mem::replace(&mut self.needs_all_memory, true)
    }

    /// Enough of the snapshot to check jobs against. Its one shard has about the most vertices that the input can name.
    pub fn expected_shape(&self) -> Snapshot {
        let vertices = self.source.rows().saturating_mul(2).min(u32::MAX.into()) as u32;
        let shape = Snapshot::loaded(self.id, &self.source, self.mirroring, &Summary::default());
        Snapshot { shards: vec![ShardSize(vertices, 0)], ..shape }
    }

    /// Whether a batch that awaits a load may run on this one's snapshot. After a change of leader, it is not the load
    /// that the batch was submitted to.
    pub fn serves(&self, batch: &BatchRecord) -> bool {
        batch.graph == self.name && batch.input.as_ref() == Some(&self.input)
    }

    /// The snapshot that the attempt `run` has made.
    pub fn snapshot(&self, run: RunId, summary: &Summary, now: Duration) -> SnapshotRecord {
        let inherited = self.offered.segments.clone();
        let shape = Snapshot {
            inherited: inherited.iter().map(|segment| segment.id).collect(),
            ..Snapshot::loaded(run, &self.source, self.mirroring, summary)
        };
        let sum = |bytes: fn(&ShardSummary) -> u64| summary.shards.iter().map(bytes).sum::<u64>();
        let property = |field: &Field| Property { name: field.name.clone(), kind: field.kind.to_string() };
        let not_reused = self.like.as_ref().and_then(|name| self.offered.warning(name, summary));
        let has_kept_placement = summary.placement.as_ref().is_some_and(|record| record.age > 0);
        let graph = Graph {
            name: self.name.clone(),
            user: self.user.clone(),
            vertices: summary.vertices,
            edges: summary.edges,
            rows: summary.edges
                + if shape.edge_fields.is_empty() { 0 } else { summary.repeated_edges + summary.self_loops },
            repeated_edges: summary.repeated_edges,
            self_loops: summary.self_loops,
            columns: shape.fields.iter().filter(|field| field.is_visible()).map(property).collect(),
            edge_columns: shape.edge_fields.iter().filter(|field| field.is_visible()).map(property).collect(),
            warnings: self
                .source
                .warnings()
                .iter()
                .cloned()
                .chain(not_reused)
                .chain(summary.not_placed.and_then(|it| it.warning()))
                .collect(),
            reused: Reused { placement: has_kept_placement, input_bytes: self.offered.skipped_bytes },
            mirroring: self.mirroring.to_string(),
            shards: summary.shards.len() as u32,
            by_community: summary.by_community,
            bytes: sum(|shard| shard.bytes + shard.row_bytes + shard.origin_bytes + shard.block_bytes)
                + inherited.iter().map(|segment| segment.bytes).sum::<u64>()
                + self.splits.bytes(),
            edge_column_bytes: sum(|shard| shard.row_bytes)
                + inherited.iter().map(|it| it.row_bytes).sum::<u64>(),
            load_seconds: (now - self.asked_at).as_secs_f64(),
            loaded_at: None,
            source: Some(self.asked.source.clone()),
            lost: false,
            may_return: false,
            shadowed: false,
        };
        let origin_pieces = summary.shards.iter().map(|shard| shard.origin_pieces as u32);
        SnapshotRecord {
            shape: Arc::new(shape),
            key: self.key.0.to_string(),
            request: Some(self.request.clone()),
            input: Some(self.input.clone()),
            origin: Origin::new(&self.asked, &self.source, summary.contents.as_deref().copied()),
            graph,
            former_names: Vec::new(),
            has_had_namesake: false,
            removed: false,
            is_superseded: false,
            links: summary.shards.iter().map(|shard| shard.links).collect(),
            id_bytes: summary.shards.iter().map(|shard| shard.id_bytes).max().unwrap_or(0),
            first_layout: None,
            placement: summary.placement.clone(),
            splits: self.splits.iter().collect(),
            origins: self.source.record_origins(
                &self.origins,
                &summary.tallies,
                self.offered.origins.inheritance.as_ref(),
            ),
            origin_pieces: origin_pieces.filter(|_| !summary.tallies.is_empty()).collect(),
            // The segment of a first load has its whole body.
            unshared_bytes: Some(if inherited.is_empty() {
                sum(|it| it.key_bytes + it.id_bytes)
            } else {
                sum(|it| it.bytes)
            }),
            inherited,
            was_hurried: summary.was_hurried,
            split_identities: self.splits.stored_identities().collect(),
        }
    }
}

pub struct Loads {
    open: BTreeMap<LoadKey, Load>,
    failed: BTreeMap<LoadKey, FailedLoad>,
    /// This leader's term, for as long as clients may still ask it for the loads that the last one took with it.
    pub new_term: Option<Term>,
    /// What those loads had stored. Each split is held.
    pub left_splits: Vec<SplitsRecord>,
}

impl Loads {
    pub fn new(term: Term, left_splits: Vec<SplitsRecord>) -> Self {
        Self { open: BTreeMap::new(), failed: BTreeMap::new(), new_term: Some(term), left_splits }
    }

    /// Whether the load with this id was an earlier leader's, and its client may yet ask for it again.
    pub fn may_return(&self, id: RunId) -> bool {
        self.new_term.is_some_and(|term| id.term() < term)
    }

    pub fn get(&self, key: &LoadKey) -> Option<&Load> {
        self.open.get(key)
    }

    pub fn failure(&self, key: &LoadKey) -> Option<&FailedLoad> {
        self.failed.get(key)
    }

    /// The loads that are waiting or running.
    pub fn iter(&self) -> impl Iterator<Item = &Load> {
        self.open.values()
    }

    pub fn of_user(&self, user: &str) -> impl Iterator<Item = &Load> {
        self.iter().filter(move |load| load.user.as_deref() == Some(user))
    }

    /// The load that is making a snapshot of this name.
    pub fn named<'n>(&self, name: impl Into<Name<'n>>) -> Option<&Load> {
        let name = name.into();
        self.iter().find(|load| load.full_name() == name)
    }

    pub fn insert(&mut self, load: Load) {
        self.open.insert(load.key.clone(), load);
    }

    pub fn get_mut(&mut self, key: &LoadKey) -> &mut Load {
        self.open.get_mut(key).expect("the load is open")
    }

    /// The load that has a preview with this snapshot, if there is one.
    pub fn previewed_as(&self, snapshot: RunId) -> Option<&Load> {
        self.iter().find(|load| load.preview.as_ref().is_some_and(|preview| preview.snapshot == snapshot))
    }

    /// The preview with this snapshot, if there is one.
    pub fn preview_mut(&mut self, snapshot: RunId) -> Option<&mut Preview> {
        self.open
            .values_mut()
            .find_map(|load| load.preview.as_mut().filter(|preview| preview.snapshot == snapshot))
    }

    pub fn remove(&mut self, key: &LoadKey) -> Load {
        self.open.remove(key).expect("the load is open")
    }

    pub fn note_failure(
        &mut self,
        LoadRecord { name, user, requests, .. }: LoadRecord,
        error: &Error,
        at: Duration,
    ) {
        for Follower { key, request, .. } in requests {
            let failure =
                FailedLoad { name: name.clone(), request, error: error.clone(), user: user.clone(), at };
            self.remember(key, failure);
        }
    }

    fn remember(&mut self, key: LoadKey, failure: FailedLoad) {
        let earlier = self.failed.iter().filter(|(_, earlier)| earlier.user == failure.user);
        if earlier.clone().count() >= REMEMBERED_FAILURES
            && let Some(oldest) = earlier.min_by_key(|(_, failure)| failure.at).map(|(key, _)| key.clone())
        {
            self.failed.remove(&oldest);
        }
        self.failed.insert(key, failure);
    }

    pub fn forget_old_failures(&mut self, now: Duration) {
        self.failed.retain(|_, failure| now <= failure.at + REMEMBER_FAILURE);
    }
}

impl Index<&LoadKey> for Loads {
    type Output = Load;

    fn index(&self, key: &LoadKey) -> &Load {
        &self.open[key]
    }
}
