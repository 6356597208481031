//! What users are told of data that is missing, and what would be lost without the nodes that are down.

use std::collections::BTreeSet;

use phantom_api::{ErrorKind, JobId, Losses, MAX_BATCHES_IN_LOSSES, Result};
use phantom_protocol::RunId;
use phantom_storage::Object;

use super::results;
use crate::ids::NodeId;
use crate::replication::{Evidence, Survey};
use crate::view::View;

/// A message names so many machines, and counts the rest.
const MOST_NAMED: usize = 6;

impl View<'_> {
    /// What to tell the user of a snapshot that lacks a shard.
    pub fn describe_loss(self, snapshot: RunId) -> String {
        let name = &self.tables.snapshots[snapshot].graph.name;
        if self.replication.is_mending(snapshot) {
            return format!("both copies of a shard of snapshot {name} are damaged, and are being joined");
        }
        let loss = format!("both copies of a shard of snapshot {name} are lost or down");
        if let Some(wait) = self.describe_wait(self.replication.missing_of(snapshot)) {
            return format!("{loss}; {wait}, or load {name} again");
        }
        let withheld = self.members.withholder_of(snapshot.ids()).map_or_else(String::new, |id| {
            format!(
                ", or unreadable for now: node {id} holds back data that it cannot read, and its log says why"
            )
        });
        let blank = self.machines_of(self.members.blank_nodes()).map_or_else(String::new, |machines| {
            format!("; {machines} came back with blank folders, so see whether their disks are mounted")
        });
        format!("{loss}{withheld}{blank}; unless one returns, load {name} again")
    }

    /// Whom the jobs that need these objects wait for, if all that is missing may return.
    pub fn describe_wait(self, objects: impl IntoIterator<Item = Object>) -> Option<String> {
        let machines = self.possible_holders(objects, &self.members.awaited_nodes())?;
        let limit = humantime::format_duration(self.members.longest_absence());
        Some(format!(
            "jobs wait up to {limit} for {machines}, which may have one; to end that, run `phantom give-up`"
        ))
    }

    /// The machines of those `absent` nodes that may have what is missing of these objects, if they may have all of it.
    pub fn possible_holders(
        self,
        objects: impl IntoIterator<Item = Object>,
        absent: &[NodeId],
    ) -> Option<String> {
        let holders = self.absent_holders(&mut Survey::default(), objects, absent)?;
        self.machines_of(holders.into_iter())
    }

    fn absent_holders(
        self,
        survey: &mut Survey,
        objects: impl IntoIterator<Item = Object>,
        absent: &[NodeId],
    ) -> Option<BTreeSet<NodeId>> {
        let mut holders = BTreeSet::new();
        for object in objects.into_iter().filter(|&object| self.replication.is_missing(object)) {
            holders.extend(survey.absent_holders(self.replication, object, absent, Evidence::Possible)?);
        }
        Some(holders)
    }

    fn machines_of(self, nodes: impl Iterator<Item = NodeId>) -> Option<String> {
        let machines = BTreeSet::from_iter(nodes.map(|node| &*self.members.roster().process(node).machine));
        let named = Vec::from_iter(machines.iter().copied().take(MOST_NAMED)).join(", ");
        match machines.len() {
            0 => None,
            1..=MOST_NAMED => Some(named),
            count => Some(format!("{named} and {} more", count - MOST_NAMED)),
        }
    }
}

/// The nodes that are down, and have one of these names or are on a machine or in a rack that has. No name means all.
pub fn nodes_to_give_up(view: View, names: &[String]) -> Result<BTreeSet<NodeId>> {
    let roster = view.members.roster();
    if names.is_empty() {
        return Ok(roster.down().collect());
    }
    let mut down = BTreeSet::new();
    let mut unmatched = BTreeSet::from_iter(names);
    let names = unmatched.clone();
    for node in roster.down() {
        let process = roster.process(node);
        for name in [&process.id, &process.machine].into_iter().chain(&process.rack) {
            if names.contains(name) {
                unmatched.remove(name);
                down.insert(node);
            }
        }
    }
    match unmatched.first() {
        None => Ok(down),
        Some(name) => Err(ErrorKind::NotFound.because(format!(
            "{name:.200} names no node that has failed, and no machine or rack of one; `phantom status` lists them, \
             and `phantom drain` removes a node that is up"
        ))),
    }
}

/// What is missing now, and is not known to be on any node that is still waited for once these are given up.
pub fn losses(view: View, names: &[String]) -> Result<Losses> {
    let nodes = nodes_to_give_up(view, names)?;
    let others =
        Vec::from_iter(view.members.awaited_nodes().into_iter().filter(|node| !nodes.contains(node)));
    let mut survey = Survey::default();
    let mut unless_on = BTreeSet::new();
    let mut is_lost = |objects: &mut dyn Iterator<Item = Object>| {
        let beyond_repair = Vec::from_iter(objects.filter(|&object| !view.replication.may_be_joined(object)));
        let is_lost = !survey.is_on(view.replication, beyond_repair.iter().copied(), &others, Evidence::Seen);
        if is_lost {
            unless_on.extend(view.absent_holders(&mut survey, beyond_repair, &others).into_iter().flatten());
        }
        is_lost
    };
    let listed = view.tables.snapshots.listed();
    let snapshots = Vec::from_iter(listed.filter(|it| is_lost(&mut view.replication.missing_of(it.id()))));
    let jobs = &view.tables.jobs;
    let lost_results = jobs.all().filter(|job| is_lost(&mut job.with_former().flat_map(results::objects)));
    let lost_results = Vec::from_iter(lost_results.map(|job| job.id));

    let lost_ids = BTreeSet::from_iter(snapshots.iter().map(|snapshot| snapshot.id()));
    let on_lost_snapshots = jobs.open().filter(|job| lost_ids.contains(&job.snapshot)).map(|job| job.id);
    let mut failing = BTreeSet::<JobId>::from_iter(on_lost_snapshots);
    // Those that use a job which is being rerun wait for its new result.
    let ended = lost_results.iter().filter(|&&id| !jobs.is_open(id));
    let mut causes = Vec::from_iter(ended.chain(&failing).copied());
    while let Some(cause) = causes.pop() {
        causes.extend(jobs.dependants(cause).filter(|&dependant| failing.insert(dependant)));
    }
    let batches = BTreeSet::from_iter(lost_results.iter().chain(&failing).map(|&id| jobs[id].batch));
    let machines = unless_on.into_iter().map(|node| view.members.roster().process(node).machine.clone());
    let may_hold_unlisted = |&node: &NodeId| {
        view.members.has_unseen_disk(&view.members.roster().process(node).id)
            || view.replication.needs_unlisted_of(node)
    };
    Ok(Losses {
        may_lose_unlisted: !view.tables.lists_everything() && nodes.iter().any(may_hold_unlisted),
        nodes: nodes.iter().map(|&node| view.members.roster().process(node).id.clone()).collect(),
        snapshots: snapshots.iter().map(|snapshot| snapshot.graph.name.clone()).collect(),
        results: lost_results.len() as u64,
        jobs: failing.len() as u64,
        batches: batches.into_iter().rev().take(MAX_BATCHES_IN_LOSSES).collect(),
        unless_on: BTreeSet::from_iter(machines).into_iter().collect(),
    })
}
