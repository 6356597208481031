//! The one way to a commit: nothing is confirmed until all that is needed to read it would survive any one machine or rack.
//!
//! Only the copies count that their holders have said are synced. If those are too few, a second rack has come up since the attempt chose
//! its replicas, or one of them has found its copy damaged, the attempt stores again. A result also needs its snapshot's ids, and a snapshot its splits and segments. If those have lost a copy, the
//! commit is *held* until repair has made another. So it is while no keeper has room for the commit itself, and until
//! a second rack that [rests](super::refusals) has been tried.

use std::collections::BTreeSet;

use phantom_protocol::RunId;
use phantom_storage::Object;
use tracing::{info, warn};

use super::Cluster;
use crate::history::Custody;
use crate::ids::NodeId;
use crate::runs::{Attempt, Durable, Work};
use crate::tables::bytes_of_write;

impl Cluster {
    /// Commits what every member of an attempt at a load, a pass or a sum has stored, as soon as that is durable.
    pub(super) fn commit_when_durable(&mut self, run: RunId) {
        debug_assert!(!self.members.has_news(), "a commit would rest on standings that are out of date");
        let attempt = self.runs.get(run).expect("it is running");
        if attempt.awaits_commit() && self.must_try_resting_rack(&attempt.work.clone()) {
            self.held_commits.insert(run);
            return;
        }
        let attempt = self.runs.get(run).expect("it is running");
        if !self.stores_durably(attempt) {
            info!(%run, "a run's copies are damaged or too close together, so it stores them again");
            return self.store_again(run);
        }
        let mut lacking = if attempt.awaits_commit() { self.needed_objects(attempt) } else { Vec::new() };
        lacking.retain(|&object| !self.replication.is_durable(object, &self.members));
        if lacking.iter().any(|&object| !self.replication.is_reachable(object, self.members.roster())) {
            // The scheduler knows what to do about work that lacks a shard.
            return self.runs.stop(run, self.members.roster(), &mut self.cx);
        }
        let lacks_room =
            attempt.awaits_commit() && self.check_room_in_tails(self.bytes_of_commit(attempt)).is_err();
        if !lacking.is_empty() || lacks_room {
            self.held_commits.insert(run);
            return;
        }
        let Some(durable) = self.durable_objects(attempt) else {
            warn!(%run, "too few nodes have synced what a run has stored, so it stores that again");
            return self.store_again(run);
        };
        match attempt.work.clone() {
            Work::Load(key) if self.needs_unchecked_copy(&key) => {
                info!(%run, "a load needs copies that nobody has read back, so that is done first");
                self.loads.get_mut(&key).has_checked_again = true;
                self.store_again(run);
            }
            Work::Load(key) => self.commit_load(run, &key, &durable),
            Work::Pass(id) => self.commit_stored(run, id, attempt.is_complete(), &durable),
            Work::Sum(id) => self.commit_sum(run, id, &durable),
            Work::Layout(_) | Work::Export(_) => unreachable!("they store nothing on the nodes"),
        }
    }

    /// Tries the commits again that are held.
    pub(super) fn review_held_commits(&mut self) {
        crate::steps::review();
        self.due.held_commits = false;
        for run in std::mem::take(&mut self.held_commits) {
            if self.runs.get(run).is_some_and(Attempt::awaits_commit) {
                self.commit_when_durable(run);
            }
        }
    }

    /// Has passes and sums store elsewhere at once if their replicas will not do. A load first stores all that it has read.
    pub(super) fn review_replicas(&mut self) {
        let storing = self.runs.attempts().filter(|it| matches!(it.work, Work::Pass(_) | Work::Sum(_)));
        // One that waits for a member stores nothing meanwhile, and its replicas will do again if that returns.
        let going = storing.filter(|attempt| self.members.are_in_ring(attempt.group.nodes()));
        let misplaced = going.filter(|attempt| !self.stores_durably(attempt));
        Vec::from_iter(misplaced.map(|attempt| attempt.run))
            .into_iter()
            .for_each(|run| self.store_again(run));
    }

    /// A blank catalogue calls no node ready while it may have taken the place of one that lists data.
    pub(super) fn announce_readiness(&mut self) {
        let may_be_lost = self.history.may_yet_hear_strangers(&self.tables.root, self.cx.now());
        if !may_be_lost && self.check_not_lost().is_ok() {
            let Self { members, replication, history, custody, cx, .. } = self;
            let is_missing = || replication.is_anything_missing();
            let is_rebuilding =
                |members: &_| *custody == Custody::Awaited || replication.is_rebuilding(members);
            let has_history = |node: &str| *custody == Custody::Whole && history.counts_on(node);
            members.announce_readiness(is_rebuilding, is_missing, has_history, cx);
        }
    }

    /// What must be repaired before the attempts that are running can commit.
    pub(super) fn awaited_objects(&self) -> BTreeSet<Object> {
        let mut needs =
            BTreeSet::from_iter(self.runs.attempts().flat_map(|attempt| self.needed_objects(attempt)));
        needs.retain(|&object| !self.replication.is_durable(object, &self.members));
        needs
    }

    /// Takes in that a node has found its copies of these objects damaged.
    pub(super) fn on_spoilt(&mut self, node: NodeId, objects: &BTreeSet<Object>) {
        self.replication.note_spoilt(node, objects);
        let uncommitted = objects.iter().filter(|&&object| !self.replication.lists(object));
        let writers = BTreeSet::from_iter(uncommitted.map(|object| RunId(object.run)));
        let loads = self.loads.iter().filter(|load| {
            load.stored.as_ref().is_some_and(|stored| writers.contains(&stored.id))
                || load.splits.inherited.iter().any(|(split, _)| objects.contains(&split.object()))
        });
        let heirs = loads.filter_map(|load| Some(self.view().attempt_at_load(load)?.run));
        for run in BTreeSet::from_iter(heirs.chain(writers.iter().copied())) {
            match self.runs.get(run) {
                None => {}
                Some(Attempt { work: Work::Load(_), .. }) => self.runs.note_spoilt(run),
                Some(_) => self.store_again(run),
            }
        }
    }

    /// About the most that an attempt's commit writes. It writes the records of the jobs that end again.
    fn bytes_of_commit(&self, attempt: &Attempt) -> u64 {
        let jobs = match attempt.work {
            Work::Pass(id) => self.passes[id].jobs().collect(),
            Work::Sum(id) => vec![id],
            _ => Vec::new(),
        };
        let lines = jobs.into_iter().map(|id| &self.tables.jobs[id].line);
        // The names that a job has chosen for its columns are written once more, with its result.
        let naming = lines.clone().filter(|line| self.algorithms.has_chosen_columns(&line.algorithm));
        bytes_of_write(lines) + naming.map(|line| line.json().len() as u64).sum::<u64>()
    }

    /// The holders of all that an attempt's members have reported stored, unless any of that must not be confirmed.
    pub(super) fn durable_objects(&self, attempt: &Attempt) -> Option<Durable> {
        let objects = match &attempt.work {
            Work::Load(key) => self.loaded_snapshot(attempt, key).series().collect(),
            Work::Sum(_) => vec![(attempt.run.output(0), vec![1; attempt.replicas.len()])],
            _ => attempt.reported_objects(),
        };
        attempt.synced.durable(&objects, &self.members)
    }

    /// Whether an attempt's replicas would make its own objects durable.
    fn stores_durably(&self, attempt: &Attempt) -> bool {
        !attempt.is_spoilt && attempt.replicas.iter().all(|nodes| self.members.are_spread(nodes))
    }

    /// The other objects without which an attempt's own cannot be read. A load sees to the copies of its splits itself, until it
    /// is complete.
    fn needed_objects(&self, attempt: &Attempt) -> Vec<Object> {
        match &attempt.work {
            Work::Pass(id) => vec![self.passes[*id].record.snapshot.ids()],
            Work::Sum(id) => vec![self.tables.jobs[*id].snapshot.ids()],
            Work::Load(key) if attempt.is_complete() => {
                let load = &self.loads[key];
                load.splits.objects().map(|it| it.object()).chain(load.offered.objects()).collect()
            }
            _ => Vec::new(),
        }
    }

    /// A pass is rerouted. A sum starts again, and a load is [completed](super::completion) from what it has stored.
    fn store_again(&mut self, run: RunId) {
        match self.runs.get(run).and_then(Attempt::pass) {
            Some(_) => self.runs.invalidate_routes_where(|attempt| attempt.run == run, &mut self.cx),
            None => self.runs.stop(run, self.members.roster(), &mut self.cx),
        }
    }
}
