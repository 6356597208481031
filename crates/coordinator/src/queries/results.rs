//! Where a job's result is, and whether it still exists. A result is the job's output and its snapshot's ids.

use std::collections::{BTreeMap, BTreeSet};

use phantom_api::{
    Blob, ErrorKind, ExportRequest, JobId, MAX_BATCH_JOBS, MAX_DESTINATION_BYTES, MAX_EXPORT_COLUMNS,
    MAX_MANIFEST_CHUNKS, Manifest, ManifestPart, NOT_BY_VERTEX, ON_SEVERAL_SNAPSHOTS, Provenance, Result,
    WithSeries,
};
use phantom_format::columns::decimal;
use phantom_format::graph::Piece;
use phantom_protocol::{Answer, ChunkSeries, CutBlob, NamesSeries, Route, Snapshot, StoredResult, blob_name};
use phantom_storage::{BlobId, Object};
use phantom_transport::Address;

use crate::export_plan::{EndedJob, Subject};
use crate::ids::NodeId;
use crate::membership::Roster;
use crate::origin::are_proved_alike;
use crate::placement::ByShard;
use crate::replication::Survey;
use crate::rights;
use crate::tables::records::{End, JobRecord, SnapshotRecord};
use crate::view::View;

pub const LOST: &str =
    "both copies of a part of its output are lost or down; unless one returns, rerun the job";

/// A result is small if under one in so many vertices has a row, with a few rows added for what it costs to cut blobs.
const SMALL_ONE_IN: u64 = 16;
const FEW_ROWS: u64 = 4096;
/// A client keeps the ids of so many rows of a small result, to show those that its values name.
const MOST_IDS_KEPT: u64 = 1 << 18;

/// Whether a job is done, but some part of its result has no whole copy on a node that is up.
pub fn is_missing(view: View, job: &JobRecord) -> bool {
    objects(job).any(|object| view.replication.is_missing(object))
}

/// Whether it has been missing for long enough to say so.
pub fn is_lost(view: View, job: &JobRecord) -> bool {
    objects(job).any(|object| view.replication.is_lost(object, view.members))
}

/// A job's output, or why it has none.
pub fn output_of(job: &JobRecord) -> Result<(Object, &Answer)> {
    let state = match &job.end {
        Some((_, End::Done(output, answer))) => return Ok((*output, answer)),
        Some((_, End::Failed(reason))) => format!("failed: {reason}"),
        Some((_, End::Cancelled)) => "was cancelled".to_owned(),
        None => "has not ended; wait for it".to_owned(),
    };
    Err(ErrorKind::Conflict.because(format!("job {} {state}", job.id)))
}

/// A job's output, if all of its result can be read now.
fn present_output<'a>(view: View, job: &'a JobRecord) -> Result<(Object, &'a Answer)> {
    let output = output_of(job)?;
    match view.presence(&mut Survey::default(), objects(job)).refusal() {
        Some(kind) => Err(kind.because(format!("job {}: {LOST}", job.id))),
        None => Ok(output),
    }
}

/// A job's result by vertex, with the properties named in `with`, if `user` can read all of that. Its algorithm names its `columns`.
pub fn stored(
    view: View,
    id: JobId,
    columns: &[String],
    with: &[String],
    user: Option<&str>,
) -> Result<StoredResult> {
    let job = view.tables.jobs.job(id)?;
    if !view.algorithms.is_by_vertex(&job.line.algorithm) {
        return Err(ErrorKind::Invalid.because(format!("job {id}: {NOT_BY_VERTEX}")));
    }
    let (output, _) = present_output(view, job)?;
    // DuckDB and Spark ignore the case of a column's name.
    let mut names = BTreeSet::from_iter(columns.iter().map(|name| name.to_lowercase()).chain(["id".into()]));
    if let Some(name) = with.iter().find(|name| !names.insert(name.to_lowercase())) {
        return Err(
            ErrorKind::Invalid.because(format!("the result already has a column {name}; leave it out"))
        );
    }
    let record = &view.tables.snapshots[job.snapshot];
    let properties = properties(view, record, with, user)?;
    let columns = columns.to_vec();
    let has_chosen_columns = view.algorithms.has_chosen_columns(&job.line.algorithm);
    let first_value = job.line.first_value.as_deref().map(String::from);
    Ok(StoredResult {
        snapshot: record.shape.clone(),
        output,
        columns,
        has_chosen_columns,
        first_value,
        properties,
    })
}

/// The blobs of that. A shard's own would show the ids of all its vertices, so a user who has no grant is given cut ones.
pub fn manifest(
    view: View,
    id: JobId,
    columns: &[String],
    with: &[String],
    user: Option<&str>,
) -> Result<Manifest> {
    if with.is_empty() && is_by_row(view, id) {
        return pieces_of(view, id, columns);
    }
    let result = stored(view, id, columns, with, user)?;
    let is_granted = rights::may_use(view, user, &view.tables.snapshots[result.snapshot.id]);
    blobs_of(view, id, result, !is_granted)
}

/// Cut blobs, whoever asks. They are as small as the result, where a shard's own are as large as the snapshot.
pub fn cut_manifest(view: View, id: JobId, columns: &[String]) -> Result<Manifest> {
    if is_by_row(view, id) {
        return pieces_of(view, id, columns);
    }
    blobs_of(view, id, stored(view, id, columns, &[], None)?, true)
}

fn is_by_row(view: View, id: JobId) -> bool {
    view.tables.jobs.job(id).is_ok_and(|job| !view.algorithms.is_by_vertex(&job.line.algorithm))
}

/// The blobs of a result that is not keyed by vertex. They hold nothing but its rows.
fn pieces_of(view: View, id: JobId, columns: &[String]) -> Result<Manifest> {
    let (output, answer) = present_output(view, view.tables.jobs.job(id)?)?;
    if answer.pieces.iter().map(|&count| count as usize).sum::<usize>() > MAX_MANIFEST_CHUNKS {
        return Err(ErrorKind::Refused.because(format!(
            "job {id} is stored in more than {MAX_MANIFEST_CHUNKS} pieces; use `phantom export`"
        )));
    }
    let holders = view.replication.holders(output).unwrap_or_default();
    let of_shard = |((shard, &count), holders): ((u32, &u32), Vec<NodeId>)| {
        (0..count)
            .map(move |piece| locate(view, blob_name(output.blob(shard, piece.into())), holders.clone()))
    };
    Ok(Manifest {
        columns: columns.to_vec(),
        has_chosen_columns: true,
        first_value: None,
        decimals: BTreeMap::new(),
        rows: answer.rows,
        parts: Vec::new(),
        pieces: (0..).zip(&answer.pieces).zip(holders).flat_map(of_shard).collect(),
    })
}

fn blobs_of(view: View, id: JobId, result: StoredResult, only_its_rows: bool) -> Result<Manifest> {
    let StoredResult { snapshot, output, columns, has_chosen_columns, first_value, properties } = result;
    let (_, answer) = output_of(view.tables.jobs.job(id)?)?;
    let listed = if can_list_chunks(&snapshot, &properties)? { &properties[..] } else { &[] };
    let has_several = properties.len() > 1 && !snapshot.chunks.is_empty();
    let holders = |object| view.replication.holders(object).unwrap_or_default();
    let of_output = holders(output);
    let of_ids = holders(snapshot.id.ids());
    let of_body = holders(snapshot.id.body());
    let blob =
        |id: BlobId, holders: &ByShard| locate(view, blob_name(id), holders[id.shard as usize].clone());
    let is_cut = only_its_rows && answer.rows < snapshot.vertices();
    let cut_part = |shard: u32| {
        let mut nodes = of_output[shard as usize].clone();
        nodes.retain(|node| of_ids[shard as usize].contains(node));
        if nodes.is_empty() {
            return Err(
                ErrorKind::Unavailable.because(format!("job {id}: its copies are being moved; try again"))
            );
        }
        let part = output.blob(shard, 0);
        let cut = |whole| locate(view, CutBlob { whole, part }.name(), nodes.clone());
        let id_piece = |piece| cut(Snapshot::blob(snapshot.id, shard, piece));
        let ids = snapshot.text_ids.then(|| vec![id_piece(Piece::IDS)]);
        Ok(ManifestPart {
            output: cut(part),
            keys: id_piece(Piece::KEYS),
            ids,
            with: Vec::new(),
            names: None,
            with_series: None,
        })
    };
    let part = |shard| {
        let id_piece = |piece| blob(Snapshot::blob(snapshot.id, shard, piece), &of_ids);
        let chunks = |&property| snapshot.column(shard, property).map(|id| blob(id, &of_body)).collect();
        let series = || {
            let name = ChunkSeries { snapshot: snapshot.id, shard, columns: properties.clone() }.name();
            WithSeries {
                order: blob(Snapshot::blob(snapshot.id, shard, Piece::ORDER), &of_body),
                chunks: locate(view, name, of_body[shard as usize].clone()),
                columns: properties.len(),
            }
        };
        ManifestPart {
            output: blob(output.blob(shard, 0), &of_output),
            keys: id_piece(Piece::KEYS),
            ids: snapshot.text_ids.then(|| vec![id_piece(Piece::IDS)]),
            with: listed.iter().map(chunks).collect(),
            with_series: (listed.len() < properties.len() || has_several).then(series),
            names: None,
        }
    };
    let shards = 0..snapshot.shards.len() as u32;
    // A shard's own ids would be nearly all that a small result's reader fetches.
    let is_small = properties.is_empty()
        && answer.rows.saturating_add(FEW_ROWS).saturating_mul(SMALL_ONE_IN) < snapshot.vertices()
        && of_output
            .iter()
            .zip(&of_ids)
            .all(|(nodes, of_ids)| !nodes.is_empty() && nodes.iter().all(|node| of_ids.contains(node)));
    let mut parts: Vec<_> = match is_cut || is_small {
        true => shards.map(cut_part).collect::<Result<_>>()?,
        false => shards.map(part).collect(),
    };
    if snapshot.text_ids && !((is_cut || is_small) && answer.rows <= MOST_IDS_KEPT) {
        for (part, shard) in parts.iter_mut().zip(0..) {
            let name = NamesSeries { snapshot: snapshot.id, part: output.blob(shard, 0) }.name();
            part.names = Some(locate(view, name, of_ids[shard as usize].clone()));
        }
    }
    let fields = Vec::from_iter(properties.iter().map(|&field| snapshot.fields[field].clone()));
    let decimals = decimal::paired(&fields, &properties).filter(|(.., digits)| digits.is_some());
    let decimals = decimals.map(|(field, ..)| (field.name.clone(), field.precision)).collect();
    Ok(Manifest {
        columns,
        has_chosen_columns,
        first_value,
        decimals,
        rows: answer.rows,
        parts,
        pieces: Vec::new(),
    })
}

/// What a job's result says of its snapshot.
pub fn provenance(view: View, job: &JobRecord) -> Option<Provenance> {
    let graph = &job.output().and(view.tables.snapshots.get(job.snapshot))?.graph;
    let source = graph.source.as_ref().filter(|_| may_name_source(view, job));
    Some(Provenance { loaded_at: graph.loaded_at, source: source.cloned() })
}

/// A result goes to its job's user whoever fetches it, so it names its snapshot's source only if they may know that. A name
/// with neither a token nor a grant is only a label of the operator's.
fn may_name_source(view: View, job: &JobRecord) -> bool {
    let Some(snapshot) = view.tables.snapshots.get(job.snapshot) else { return false };
    let user = job.line.user.as_deref();
    let has_token = user.is_some_and(|user| view.tables.tokens.has_user(user));
    snapshot.may_be_removed_by(user)
        || !(job.needs_grant || has_token || rights::may_use(view, user, snapshot))
}

fn locate(view: View, name: String, mut holders: Vec<NodeId>) -> Blob {
    let roster = view.members.roster();
    // Clients ask the first holder first.
    holders.sort_by_key(|&node| (roster.is_mute(node), roster.is_slow(node)));
    Blob { name, holders: holders.into_iter().map(|node| roster.process(node).url.clone()).collect() }
}

/// Whether a manifest with each chunk of some properties is short enough to put together under the leader's lock. The chunks that an
/// early snapshot stores are no series, so too many of those are refused.
fn can_list_chunks(snapshot: &Snapshot, properties: &[usize]) -> Result<bool> {
    let shards = 0..snapshot.shards.len() as u32;
    let of_shard = |shard| properties.iter().flat_map(move |&property| snapshot.column(shard, property));
    let are_few = shards.flat_map(of_shard).nth(MAX_MANIFEST_CHUNKS).is_none();
    if !are_few && snapshot.chunks.is_empty() {
        return Err(ErrorKind::Refused.because(format!(
            "those columns are stored in more than {MAX_MANIFEST_CHUNKS} chunks; ask for fewer, or use `phantom export`"
        )));
    }
    Ok(are_few)
}

/// The jobs that an export names, if its user may read them and they can go into one export.
pub fn export_subject(view: View, request: &ExportRequest) -> Result<Subject> {
    let invalid = |reason: &str| Err(ErrorKind::Invalid.because(reason));
    if !(1..=MAX_BATCH_JOBS).contains(&request.jobs.len()) || request.with.len() > MAX_EXPORT_COLUMNS {
        return invalid(&format!(
            "an export has 1 to {MAX_BATCH_JOBS} jobs, and {MAX_EXPORT_COLUMNS} columns at most"
        ));
    }
    if request.to.len() > MAX_DESTINATION_BYTES {
        return invalid(&format!("an export's destination has at most {MAX_DESTINATION_BYTES} bytes"));
    }
    let mut jobs = Vec::new();
    let mut snapshots = BTreeSet::new();
    for &id in &request.jobs {
        let job = view.tables.jobs.job(id)?;
        if request.user.is_some() && job.line.user != request.user {
            return Err(ErrorKind::Forbidden.because(format!("job {id} is another user's")));
        }
        let submitted_at = view.tables.jobs.batch_of(job).submitted_at;
        if jobs.is_empty() && request.submitted_at.is_some_and(|expected| expected != submitted_at) {
            return Err(ErrorKind::NotFound.because(format!(
                "the cluster has forgotten job {id}, and has given its id to another; submit it again"
            )));
        }
        let output = match output_of(job) {
            _ if request.check_only => None,
            Err(error) if request.join || job.end.is_none() => return Err(error),
            outcome => outcome.ok().map(|(output, _)| output),
        };
        if is_lost(view, job) {
            return Err(ErrorKind::Lost.because(format!("job {id}: {LOST}")));
        }
        snapshots.extend(output.map(|_| job.snapshot));
        jobs.push(EndedJob {
            id,
            line: job.line_of_result(),
            submitted_at,
            output,
            pieces: job.output().map(|(_, answer)| answer.pieces.clone()).unwrap_or_default(),
            may_name_source: may_name_source(view, job),
        });
    }
    // Jobs that have no result may have outlived their snapshot.
    let record = snapshots.pop_last().map(|id| &view.tables.snapshots[id]);
    let earlier_loads = Vec::from_iter(snapshots.iter().map(|&id| &view.tables.snapshots[id]));
    // A batch that was rerun after its snapshot had been loaded again has results on both.
    let is_alike = |earlier: &&SnapshotRecord| record.is_some_and(|latest| are_loaded_alike(earlier, latest));
    if !earlier_loads.iter().all(|earlier| request.join && is_alike(earlier)) {
        return invalid(ON_SEVERAL_SNAPSHOTS);
    }
    let user = request.user.as_deref();
    if let Some(record) = record.filter(|_| request.join) {
        // It has a row for every vertex, and so tells more than the results do.
        rights::beyond_results(view, record, user)?;
    }
    let properties = record.map(|record| properties(view, record, &request.with, user)).transpose()?;
    Ok(Subject {
        cluster: view.tables.root.cluster(),
        graph: record.map(|record| record.graph.name.clone()).unwrap_or_default(),
        provenance: Provenance {
            loaded_at: record.and_then(|record| record.graph.loaded_at),
            source: record.and_then(|record| record.graph.source.clone()),
        },
        properties: properties.unwrap_or_default(),
        snapshot: record.map(|record| record.shape.clone()),
        earlier_loads: earlier_loads.iter().map(|record| record.shape.clone()).collect(),
        jobs,
    })
}

/// For each shard, the nodes to ask for it. Those that hold the first object come first, and of them those that take
/// work. Each of a shard's holders is first equally often.
pub fn routes(view: View, objects: &[Object]) -> Vec<Route> {
    routes_by(view, objects, |nodes| view.members.roster().addresses(nodes))
}

/// The same for a client's question, which nodes can answer while they sit out for a cut. Those that answer it call each other,
/// so all are of one side. That is the side that works, unless only the other has all of an object. Earlier objects weigh more.
/// If only both sides together have it, their calls to each other pass through the leader.
pub fn routes_on_either_side(view: View, objects: &[Object]) -> Vec<Route> {
    let roster = view.members.roster();
    let holders = Vec::from_iter(objects.iter().filter_map(|&object| view.replication.holders(object)));
    let whole_objects = |side: fn(&Roster, &[NodeId]) -> Vec<Address>| {
        let is_whole = |holders: &ByShard| holders.iter().all(|nodes| !side(roster, nodes).is_empty());
        Vec::from_iter(holders.iter().map(is_whole))
    };
    let either = |roster: &Roster, nodes: &[NodeId]| {
        let working = roster.addresses(nodes);
        if working.is_empty() { roster.cut_off_addresses(nodes) } else { working }
    };
    // Of equals, the last is taken.
    let sides = [either, Roster::cut_off_addresses, Roster::addresses];
    let side = sides.into_iter().max_by_key(|&side| whole_objects(side)).expect("there are sides");
    routes_by(view, objects, |nodes| side(roster, nodes))
}

/// Each output with the holders of its part for the shard of a `route`, on the same side of any cut as that.
pub fn parts_at(view: View, outputs: &[Object], route: &Route) -> Vec<(Object, Vec<Address>)> {
    let roster = view.members.roster();
    let addresses = |nodes: Vec<NodeId>| {
        let cut_off = roster.cut_off_addresses(&nodes);
        if cut_off.iter().any(|node| route.sources.contains(node)) {
            cut_off
        } else {
            roster.addresses(&nodes)
        }
    };
    outputs
        .iter()
        .copied()
        .zip(view.replication.holders_of_shard(outputs, route.shard).into_iter().map(addresses))
        .collect()
}

fn routes_by(view: View, objects: &[Object], addresses: impl Fn(&[NodeId]) -> Vec<Address>) -> Vec<Route> {
    let holders: Vec<_> = objects.iter().filter_map(|&object| view.replication.holders(object)).collect();
    let route = |shard: usize| {
        let mut sources = Vec::new();
        for holders in &holders {
            let mut holders = holders[shard].clone();
            if shard % 2 == 1 {
                holders.reverse();
            }
            holders.retain(|node| !sources.contains(node));
            sources.extend(holders);
        }
        sources.sort_by_key(|&node| !view.members.ring().contains(node));
        Route { shard: shard as u32, sources: addresses(&sources), replicas: None }
    };
    (0..holders.first().map_or(0, Vec::len)).map(route).collect()
}

pub fn objects(job: &JobRecord) -> impl Iterator<Item = Object> {
    job.output().into_iter().flat_map(|(output, _)| [output, job.snapshot.ids()])
}

/// Whether two snapshots are of one input, and have shards of the same sizes.
fn are_loaded_alike(one: &SnapshotRecord, other: &SnapshotRecord) -> bool {
    let sizes = |record: &SnapshotRecord| Vec::from_iter(record.shape.shards.iter().map(|shard| shard.0));
    one.input.is_some()
        && one.input == other.input
        && are_proved_alike(one.origin.proof, other.origin.proof)
        && sizes(one) == sizes(other)
}

/// The positions of some properties, if `user` can read them.
fn properties(
    view: View,
    snapshot: &SnapshotRecord,
    names: &[String],
    user: Option<&str>,
) -> Result<Vec<usize>> {
    if names.is_empty() {
        return Ok(Vec::new());
    }
    let rights = rights::beyond_results(view, snapshot, user)?;
    names.iter().try_for_each(|name| rights.check_column(name))?;
    let id = snapshot.id();
    if snapshot.is_superseded && view.tables.snapshots.has_equal_of(snapshot) {
        let refusal = if snapshot.removed { Some(ErrorKind::Lost) } else { view.presence_of(id).refusal() };
        if let Some(kind) = refusal {
            return Err(kind.because(
                "the job's snapshot was lost with its columns, and has been loaded again; rerun the job by its id",
            ));
        }
    }
    if snapshot.removed {
        return Err(ErrorKind::Conflict.because("the job's snapshot was removed, and its columns with it"));
    }
    if let Some(kind) = view.presence_of(id).refusal() {
        return Err(kind.because(view.describe_loss(id)));
    }
    let fields = snapshot.shape.fields.iter().enumerate().filter(|(_, field)| field.is_visible());
    let positions: BTreeMap<_, _> = fields.map(|(position, field)| (&field.name, position)).collect();
    let unknown = |name| {
        ErrorKind::Invalid
            .because(format!("the snapshot has no column `{name}`; `phantom graphs` lists them"))
    };
    let positions = names.iter().map(|name| positions.get(name).copied().ok_or_else(|| unknown(name)));
    Ok(decimal::with_digits(&snapshot.shape.fields, positions.collect::<Result<Vec<_>>>()?))
}
