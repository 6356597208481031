//! How snapshots and loads stand, and whether a load may go ahead.

use std::collections::BTreeSet;
use std::time::Duration;

use phantom_api::{
    self as api, ErrorKind, Graph, JobId, LoadRequest, LoadStatus, Mention, NOT_LOADED_LATELY, Result,
};
use phantom_ingest::Source;
use phantom_layout::{Census, Mirroring};
use phantom_protocol::{RunId, ShardSize};

use super::interrupted;
use super::presence::Presence;
use crate::admission::CheckedBatch;
use crate::definition::Definition;
use crate::ids::{LoadKey, Name};
use crate::names;
use crate::placement;
use crate::rights;
use crate::runs::{Group, Layout, Progress, memory};
use crate::scheduler::Scheduler;
use crate::sizing::Stored;
use crate::source::{Planned, Request};
use crate::tables::Ticket;
use crate::tables::records::SnapshotRecord;
use crate::view::View;
use crate::work::Load;

/// What has a name.
pub enum Holder<'a> {
    Load(&'a Load),
    Snapshot(&'a SnapshotRecord),
}

/// The snapshots that `user` may use.
pub fn graphs(view: View, user: Option<&str>) -> Vec<Graph> {
    let granted = view.tables.snapshots.listed().filter(|it| rights::may_use(view, user, it));
    let contested = names::contested(view);
    let is_shadowed = |name: Name| {
        contested.contains(name.text) && names::meant(view, user, name.text.into()).ok() != Some(name)
    };
    granted.map(|it| Graph { shadowed: is_shadowed(it.full_name()), ..graph(view, it, user) }).collect()
}

/// How many nodes would share a graph, and the snapshot with this name, which `user` must be able to use. Of the `used`
/// results, it knows those that they may read.
pub fn sizing_of(
    view: View,
    mention: Option<Mention>,
    user: Option<&str>,
    used: &BTreeSet<JobId>,
) -> Result<(usize, Option<Stored>)> {
    let used =
        used.iter().filter_map(|&id| view.tables.jobs.job(id).ok()).filter(|job| rights::owns(user, job));
    let snapshot =
        mention.map(|it| names::snapshot(view, user, it)).transpose()?.map(|(snapshot, _)| snapshot);
    let stored = |snapshot: &SnapshotRecord| Stored {
        graph: snapshot.graph.clone(),
        vertices: snapshot.shape.shards.iter().map(|&ShardSize(vertices, _)| vertices.into()).collect(),
        links: snapshot.links.clone(),
        most_pieces: snapshot
            .shape
            .objects()
            .filter_map(|(_, pieces)| pieces.into_iter().max())
            .map(u64::from)
            .sum(),
        id_bytes: snapshot.id_bytes,
        counted: census_on_ring(view, snapshot),
        row_ends: snapshot.shape.row_ends.clone(),
        has_edge_columns: !snapshot.shape.edge_fields.is_empty(),
        results: used.map(|job| (job.id, super::uses::shape_of_result(view, job, snapshot.id()))).collect(),
    };
    Ok((view.members.ring().nodes().len(), snapshot.map(stored)))
}

/// The census of the layout that the ring would build now, with each shard's rank, if that one has been built before.
fn census_on_ring(view: View, snapshot: &SnapshotRecord) -> Option<(Census, Vec<u32>)> {
    let ring = view.members.ring();
    if ring.nodes().is_empty() {
        return None;
    }
    let assignment = placement::assign(&view.replication.snapshot_holders(snapshot.id()), ring);
    let group = Group::new(&assignment, view.members);
    let ranks = group.peers(0).ranks;
    let is_same = |layout: &&Layout| layout.group.peers(0).ranks == ranks;
    let kept = view.runs.layouts_of(snapshot.id()).find(is_same).map(|layout| layout.censuses.most);
    let is_as_loaded = |&(nodes, _): &(usize, Census)| {
        nodes == group.nodes().len()
            && assignment == placement::assign_in_runs(assignment.len(), group.nodes())
    };
    let census = kept.or(snapshot.first_layout.filter(is_as_loaded).map(|(_, census)| census))?;
    Some((census, ranks.to_vec()))
}

/// The loads that have not ended, oldest first.
pub fn loads(view: View, scheduler: &Scheduler) -> Vec<LoadStatus> {
    let status = |load: &Load| LoadStatus {
        name: load.name.clone(),
        user: load.user.clone(),
        progress: progress(view, load),
        waiting: match view.attempt_at_load(load) {
            Some(_) => hindrance(view, load),
            None => Some(scheduler.why_load_waits(view, load)),
        },
        submitted_at: view.cx.timestamp_of(load.asked_at),
    };
    let interrupted = interrupted::loads(view).map(|record| LoadStatus {
        name: record.name.clone(),
        user: record.user.clone(),
        progress: 0.0,
        waiting: Some("the leader has changed, and it goes on once its client has asked again".into()),
        submitted_at: record.submitted_at,
    });
    let mut statuses: Vec<_> = view.loads.iter().map(status).chain(interrupted).collect();
    statuses.sort_by_key(|load| load.submitted_at);
    statuses
}

/// How the load with this request's key stands, or `None` if it is new, and may begin or be a repeat.
pub fn load_status(view: View, request: &Request) -> Result<Option<api::Load>> {
    let LoadRequest { key, name, user, .. } = &request.load;
    let check_is_repeat = |earlier: Option<_>, name: &str| {
        let reason = || format!("the key is that of another request, for snapshot {name}; choose a new key");
        if earlier == Some(&request.fingerprint) {
            Ok(())
        } else {
            Err(ErrorKind::Conflict.because(reason()))
        }
    };
    if let Some(snapshot) = view.tables.snapshots.listed().find(|snapshot| snapshot.key == *key) {
        check_is_repeat(snapshot.request.as_ref(), &snapshot.graph.name)?;
        return Ok(Some(api::Load::Done { graph: graph(view, snapshot, user.as_deref()) }));
    }
    let key = LoadKey::from(key.as_str());
    if let Some(load) = asked_for_with(view, &key) {
        check_is_repeat(load.request_with(&key), &load.name)?;
        return Ok(Some(api::Load::Loading {
            progress: progress(view, load),
            waiting: hindrance(view, load),
        }));
    }
    if let Some(failure) = view.loads.failure(&key) {
        check_is_repeat(Some(&failure.request), &failure.name)?;
        return Err(failure.error.clone());
    }
    if let Some(outcome) = view.outcome_of(request.ticket.as_ref()) {
        return made_by(view, &request.load, outcome).map(|graph| Some(repeat_status(view, graph)));
    }
    view.check_is_new(request.ticket.as_ref())?;
    if repeatable(view, name, user.as_deref()).is_none() && !interrupted::keeps_its_name(view, request) {
        check_may_take_name(view, name, user.as_deref(), None)?;
    }
    Ok(None)
}

/// How far a load is that repeats a snapshot. Like any other, it is done only when that is on two machines.
pub fn repeat_status(view: View, graph: Graph) -> api::Load {
    let name = Name { loader: graph.user.as_deref(), text: &graph.name };
    if view.tables.snapshots.named(name).is_ok_and(|snapshot| !is_durable(view, snapshot.id())) {
        let reason = "the snapshot is there, and the load waits until all of it is on two machines again";
        return api::Load::Loading { progress: 1.0, waiting: Some(reason.into()) };
    }
    api::Load::Done { graph }
}

/// The snapshot of which a load may be a repeat.
pub fn meant_by_load<'a>(view: View<'a>, request: &LoadRequest) -> Option<&'a SnapshotRecord> {
    view.tables.snapshots.named(names::repeatable(view, request.user.as_deref(), &request.name)?).ok()
}

/// Whether a repeat that waits for the snapshot of this name can now succeed, or must load it afresh.
pub fn is_repeat_due(view: View, request: &LoadRequest) -> bool {
    let id = meant_by_load(view, request).map(SnapshotRecord::id);
    id.is_none_or(|id| is_durable(view, id) || view.presence_of(id) != Presence::Here)
}

/// Whether all of a snapshot would survive any one machine or rack.
pub fn is_durable(view: View, snapshot: RunId) -> bool {
    let View { replication, members, .. } = view;
    let mut objects = replication.objects_of(snapshot).filter(|&object| replication.lists(object));
    objects.all(|object| replication.is_durable(object, members))
}

/// The load that the request with this key began, or follows.
pub fn asked_for_with<'a>(view: View<'a>, key: &LoadKey) -> Option<&'a Load> {
    view.loads.iter().find(|load| load.request_with(key).is_some())
}

/// What has this name, if a load by `user` could be a repeat of it: their own load, or a whole snapshot to which they have
/// all rights.
pub fn repeatable<'a>(view: View<'a>, name: &str, user: Option<&str>) -> Option<Holder<'a>> {
    let name = names::repeatable(view, user, name)?;
    if let Some(load) = view.loads.named(name) {
        return load.loaders().any(|loader| loader == user).then_some(Holder::Load(load));
    }
    let (snapshot, rights) = rights::named(view, user, name).ok()?;
    let is_whole = view.presence_of(snapshot.id()) == Presence::Here;
    (rights.is_all() && is_whole).then_some(Holder::Snapshot(snapshot))
}

/// The operator's request as that of a user, if it would make that user's lost snapshot again. Their jobs can run only on their own.
pub fn reload_for_owner(
    view: View,
    request: &Request,
    planned: &Planned,
    mirroring: Mirroring,
) -> Option<Request> {
    if request.load.user.is_some() {
        return None;
    }
    let text = request.load.name.as_str();
    let begun = interrupted::asked_for_by(view, request).map(|load| load.full_name());
    let has_own = names::meant(view, None, text.into()).is_ok_and(|name| name.loader.is_none());
    let is_due = |lost: &&SnapshotRecord| match begun {
        Some(name) => name == lost.full_name(),
        None => !has_own && view.presence_of(lost.id()) != Presence::Here,
    };
    let is_same = |lost: &&SnapshotRecord| {
        let asked = Definition::of_plan(planned, mirroring, lost.graph.user.as_deref());
        view.loads.named(lost.full_name()).is_none()
            && Definition::of_snapshot(lost).check_is_same(&asked).is_ok()
    };
    let lost = view.tables.snapshots.namesakes(text).filter(is_due).rfind(is_same)?;
    let mut request = request.clone();
    request.load.user = Some(lost.graph.user.clone()?);
    Some(request)
}

/// What `user` is told of the snapshot that has the rows on which a job ran.
pub fn graph_of_job(view: View, id: JobId, user: Option<&str>) -> Option<Graph> {
    let job = view.tables.jobs.job(id).ok()?;
    let snapshot = view.tables.snapshots.standing_for(job, view.tables.jobs.batch_of(job))?;
    rights::to_snapshot(view, user, snapshot).map(|_| graph(view, snapshot, user))
}

/// Refuses a new load whose name is taken. What it has `asked` for is known only once its input has been surveyed.
pub fn check_may_take_name(
    view: View,
    name: &str,
    user: Option<&str>,
    asked: Option<&Definition>,
) -> Result<()> {
    let taken = names::taken_for(view, user, name);
    if view.loads.named(taken).is_some() {
        return Err(ErrorKind::Conflict.because(format!("snapshot {name} is already being loaded")));
    }
    view.tables
        .snapshots
        .named(taken)
        .map_or(Ok(()), |snapshot| check_may_replace(view, snapshot, user, asked))
}

/// How the load of a command came out. It is `None` if that certainly has not ended.
pub fn ended_load(view: View, request: &LoadRequest, ticket: &Ticket) -> Option<Result<api::Graph>> {
    if asked_for_with(view, &LoadKey::from(request.key.as_str())).is_some() {
        return None;
    }
    let outcome = view.outcome_of(Some(ticket)).or_else(|| view.check_is_new(Some(ticket)).err().map(Err))?;
    Some(match view.tables.snapshots.listed().find(|snapshot| snapshot.key == request.key) {
        Some(snapshot) => Ok(graph(view, snapshot, request.user.as_deref())),
        None => match made_by(view, request, outcome).map(|graph| repeat_status(view, graph)) {
            Ok(api::Load::Done { graph }) => Ok(graph),
            Ok(api::Load::Loading { .. }) => return None,
            Err(error) => Err(error),
        },
    })
}

/// The snapshot that the receipt of a load names by its id.
fn made_by(view: View, request: &LoadRequest, outcome: Result<String>) -> Result<Graph> {
    let user = request.user.as_deref();
    let snapshot = outcome?.parse().ok().and_then(|id| view.tables.snapshots.get(RunId(id)));
    let listed = snapshot.filter(|it| !it.removed && rights::may_use(view, user, it));
    let snapshot = listed.ok_or_else(|| removed_again(&request.name))?;
    if view.presence_of(snapshot.id()) > Presence::Away {
        return Err(ErrorKind::Lost.because(view.describe_loss(snapshot.id())));
    }
    Ok(graph(view, snapshot, user))
}

/// What the client of a load is told, if the snapshot is gone before it has heard of it.
pub fn removed_again(name: &str) -> api::Error {
    ErrorKind::NotFound.because(format!("snapshot {name} has been removed again"))
}

/// A load may take the place of a snapshot that its user could remove, if it makes the same or if that is gone for good.
pub fn check_may_replace(
    view: View,
    snapshot: &SnapshotRecord,
    user: Option<&str>,
    asked: Option<&Definition>,
) -> Result<()> {
    let name = &snapshot.graph.name;
    if !snapshot.may_be_removed_by(user) {
        return Err(
            ErrorKind::Conflict.because(format!("snapshot {name} exists; remove it or choose another name"))
        );
    }
    match (
        asked.map(|asked| Definition::of_snapshot(snapshot).check_is_same(asked)),
        view.presence_of(snapshot.id()),
    ) {
        (Some(Ok(())), _) | (_, Presence::Gone) => Ok(()),
        (_, Presence::Imminent) => Err(ErrorKind::Unavailable.because(view.describe_loss(snapshot.id()))),
        (Some(Err(difference)), _) => Err(name_is_taken(view, snapshot, difference)),
        (None, _) => Ok(()),
    }
}

/// The refusal of a load that would make another snapshot than the one that has its name.
pub fn name_is_taken(view: View, snapshot: &SnapshotRecord, difference: &str) -> api::Error {
    let down = Vec::from_iter(view.members.roster().down());
    let holders = view.possible_holders(view.replication.missing_of(snapshot.id()), &down);
    let absence = holders.map_or_else(String::new, |machines| {
        format!(". It may come back with {machines}; if they are gone for good, run `phantom give-up`")
    });
    let name = &snapshot.graph.name;
    ErrorKind::Conflict
        .because(format!("snapshot {name} exists, {difference}; remove it or choose another name{absence}"))
}

/// Refuses a batch that awaits a load, unless one is running or has just succeeded. Tonight's may have failed where nobody
/// looks, and the name may still be last night's.
pub fn check_is_recent(view: View, batch: &CheckedBatch) -> Result<()> {
    let user = batch.user.as_deref();
    let meant = names::meant(view, user, batch.mention());
    let is_loading = meant.as_ref().is_ok_and(|&name| view.loads.named(name).is_some());
    let Some(within) = batch.loaded_within.filter(|_| !is_loading) else {
        return Ok(());
    };
    // One that is submitted again under its key may be joined for as long as it runs, and as long after as a load counts.
    let now = view.cx.timestamp();
    let earlier = view.tables.jobs.batch_with_key(&batch.key);
    let since_end = earlier.map(|earlier| now.saturating_sub(view.tables.jobs.end_of(earlier, now)));
    if since_end.is_some_and(|millis| Duration::from_millis(millis) <= within) {
        return Ok(());
    }
    let (snapshot, _) = rights::named(view, user, meant?)?;
    let name = &batch.graph;
    let age = snapshot.origin.age([snapshot.graph.user.as_deref(), user], view.cx);
    if age.is_some_and(|age| age <= within) {
        return Ok(());
    }
    let when = age.map_or_else(|| "an earlier release".into(), |age| format!("{} s ago", age.as_secs()));
    Err(ErrorKind::Conflict.because(format!(
        "snapshot {name} {NOT_LOADED_LATELY}, and is from {when}; see whether its `load` has failed, or leave out \
         `--await-load` to use it as it is"
    )))
}

/// Refuses a generated graph that could never fit. It costs its user nothing, and would fill the disks long before
/// its nodes refused it.
pub fn check_may_fit(view: View, source: &Source, mirroring: Mirroring) -> Result<()> {
    let Source::Generated(plan) = source else { return Ok(()) };
    let roster = view.members.roster();
    let ring = view.members.ring().nodes();
    // Repeated edges collapse, so only a graph that is many times too large is refused unseen.
    let fewest_edges = plan.edge_rows / 8;
    let layout = phantom_layout::estimate(plan.vertex_rows, fewest_edges, roster.count().max(1), mirroring);
    if ring
        .iter()
        .map(|&node| memory::budget(&[node], roster))
        .max()
        .is_some_and(|most| layout.build_peak > most)
    {
        let shortfall = memory::shortfall(layout.build_peak, ring, roster);
        return Err(ErrorKind::Refused.because(format!("the graph does not fit: {shortfall}")));
    }
    Ok(())
}

/// What `user` is told of a snapshot.
pub fn graph(view: View, snapshot: &SnapshotRecord, user: Option<&str>) -> Graph {
    let lost = view.is_lost(snapshot.id());
    let may_return = lost && view.presence_of(snapshot.id()) != Presence::Gone;
    let mut graph = Graph { lost, may_return, ..snapshot.graph.clone() };
    if !snapshot.may_be_removed_by(user) {
        let rights = rights::to_snapshot(view, user, snapshot);
        for columns in [&mut graph.columns, &mut graph.edge_columns] {
            columns.retain(|column| rights.as_ref().is_some_and(|rights| rights.is_open(&column.name)));
        }
        // These quote paths, filters and lines of files that another user may not be able to read.
        graph.warnings.clear();
        graph.source = None;
    }
    graph
}

/// Why a load that is running does not get on, or is slower than it might be.
fn hindrance(view: View, load: &Load) -> Option<String> {
    let attempt = view.attempt_at_load(load)?;
    let Some((node, mount)) = attempt.silent_mount() else {
        let machines = Vec::from_iter(load.cut_off.machines()).join(", ");
        let is_spared = !machines.is_empty() && !load.cut_off.is_most_of(attempt.group.nodes(), view.members);
        return is_spared.then(|| format!("{machines} could not read the input, so the other machines do"));
    };
    let node = &view.members.roster().process(node).id;
    Some(format!("it waits for {}, from which {node} gets no answer", mount.name))
}

fn progress(view: View, load: &Load) -> f64 {
    match view.attempt_at_load(load).map(|attempt| &attempt.progress) {
        Some(Progress::Load(progress)) => progress.fraction,
        _ => 0.0,
    }
}
