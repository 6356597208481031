//! Users' grants and quotas, with what they use of those.

use std::collections::BTreeSet;

use phantom_api::{Grant, Quota, Resource, Result};
use phantom_format::columns::Field;
use phantom_ingest::Source;
use phantom_protocol::Allowance;
use serde_json::Value;

use crate::job_line::JobLine;
use crate::tables::records::{SegmentRecord, SnapshotRecord};
use crate::view::View;
use crate::work::Load;

/// About what a record takes to list a column, apart from its name.
const COLUMN_BYTES: u64 = 32;
/// So much is kept of the names of any user's columns, however much their jobs take.
const FREE_COLUMN_BYTES: u64 = 64 << 10;

/// The grants that a user has given or been given, or with `None` all.
pub fn grants(view: View, user: Option<&str>) -> Vec<Grant> {
    let is_shown =
        |grant: &&Grant| user.is_none_or(|it| grant.user == it || grant.granted_by.as_deref() == user);
    view.tables.grants.iter().map(|record| &record.grant).filter(is_shown).cloned().collect()
}

/// One user's quota, or with `None` that of every user who has no limits of their own.
pub fn quota(view: View, user: Option<&str>) -> Quota {
    let mut quota = view.tables.jobs.quotas().of(user);
    quota.used.extend(user.map(|user| (Resource::Snapshots, snapshots_of(view, user, None))));
    quota.used.extend(user.map(|user| (Resource::StoredBytes, stored_bytes(view, user, None))));
    quota.limits.insert(Resource::StoredBytes, storage_limit(view, user, room));
    quota
}

/// The quota for all users, and then that of each user who has a token, a limit or a job.
pub fn quotas(view: View) -> Vec<Quota> {
    let with_tokens = view.tables.tokens.iter().map(|token| token.user.as_str());
    let users: BTreeSet<_> = with_tokens.chain(view.tables.jobs.quotas().users()).collect();
    std::iter::once(None).chain(users.into_iter().map(Some)).map(|user| quota(view, user)).collect()
}

/// Refuses a user's new load if it is too large, or if they have all the snapshots that they may.
pub fn allow_load(view: View, user: &str, load: &Load) -> Result<()> {
    let quotas = view.tables.jobs.quotas();
    quotas.allow(user, Resource::Snapshots, snapshots_of(view, user, Some(&load.name)) + 1)?;
    quotas.allow(user, Resource::LoadBytes, load.source.bytes())?;
    allow_addition(view, user, load, load.accepted_bytes)
}

/// Fails if a user's load, which may have begun, would take them over their limit by adding so many `bytes`.
pub fn allow_addition(view: View, user: &str, load: &Load, bytes: u64) -> Result<()> {
    let counted = view.loads.get(&load.key).map_or(0, |load| load.accepted_bytes);
    let others = stored_bytes(view, user, Some(&load.name)).saturating_sub(counted);
    allow_in_all(view, user, others.saturating_add(bytes))
}

/// What these `segments` add to a user's stored bytes, if their `load` inherits them.
pub fn bytes_of_segments<'a>(
    view: View,
    user: &str,
    load: &Load,
    segments: impl Iterator<Item = &'a SegmentRecord>,
) -> u64 {
    let is_theirs = |id| is_charged(view, user, &view.tables.snapshots[id], Some(&load.name));
    let is_new = |segment: &&SegmentRecord| {
        !segment.objects().flat_map(|it| view.replication.listers(it)).any(is_theirs)
    };
    segments.filter(is_new).map(|segment| segment.bytes).sum()
}

/// A load counts in place of the lost snapshot that it will replace. One of the name `asked_for` is about to begin.
fn is_being_replaced(view: View, snapshot: &SnapshotRecord, asked_for: Option<&str>) -> bool {
    let name = snapshot.full_name();
    !snapshot.removed
        && (snapshot.is_superseded || asked_for == Some(name.text) || view.loads.named(name).is_some())
}

/// Refuses a user's new load if the catalogue has no room for the names of its `fields`, beside those of the user's other
/// snapshots. One that has been removed keeps its record for as long as it has results. No quota bounds the number of
/// those, so their sources count too.
pub fn allow_columns(view: View, user: &str, source: &Source) -> Result<()> {
    // A record lists each column twice.
    let bytes = |fields: &[Field]| {
        fields.iter().map(|field| 2 * (field.name.len() as u64 + COLUMN_BYTES)).sum::<u64>()
    };
    let own = view.tables.snapshots.iter().filter(|snapshot| snapshot.graph.user.as_deref() == Some(user));
    let loaded = own.map(|snapshot| {
        let kept_source = snapshot.graph.source.as_ref().filter(|_| snapshot.removed);
        bytes(&snapshot.shape.fields)
            + kept_source.map_or(0, text_bytes)
            + bytes(&snapshot.shape.edge_fields)
            + snapshot.graph.warnings.iter().map(|it| it.len() as u64).sum::<u64>()
    });
    let of_source = |source: &Source| bytes(source.fields()) + bytes(source.edge_fields());
    let loading = view.loads.of_user(user).map(|load| of_source(&load.source));
    let (other, added) = (loaded.chain(loading).sum(), of_source(source));
    if other + added <= FREE_COLUMN_BYTES {
        return Ok(());
    }
    view.tables.jobs.quotas().allow_text(user, other, added, view.tables.room)
}

/// About how long a value is as JSON. Writing it out would take too long under the leader's lock.
fn text_bytes(value: &Value) -> u64 {
    const PUNCTUATION: u64 = 4;
    PUNCTUATION
        + match value {
            Value::String(text) => text.len() as u64,
            Value::Array(items) => items.iter().map(text_bytes).sum(),
            Value::Object(fields) => {
                fields.iter().map(|(name, it)| name.len() as u64 + PUNCTUATION + text_bytes(it)).sum()
            }
            _ => PUNCTUATION,
        }
}

/// What an attempt at a load may really take. The load was accepted on an estimate, and counts at that.
pub fn allowance(view: View, user: &str, load: &Load) -> Allowance {
    /// No estimate counts the few bytes that every shard and column has.
    const LEAST: u64 = 1 << 20;
    /// The rows of a text file are estimated from a sample, and may be so many times more.
    const ROWS_FACTOR: u64 = 2;

    let quotas = view.tables.jobs.quotas();
    let Load { source, splits, room_at_start, offered, accepted_bytes, .. } = load;
    let others = stored_bytes(view, user, None).saturating_sub(*accepted_bytes);
    let inherited = splits.bytes() + bytes_of_segments(view, user, load, offered.segments.iter());
    let follows_room = quotas.chosen_limit(Some(user), Resource::StoredBytes).is_none();
    // What earlier attempts have left on the disks counts as taken, and must not lower the limit as well.
    let limit =
        storage_limit(view, Some(user), room).max(room_at_start.filter(|_| follows_room).unwrap_or(0));
    let left = limit.saturating_sub(others);
    // The default limit falls by as much as the load stores, so the two meet half way.
    let on_disk = if follows_room { left / 2 } else { left };
    let accepted = source.bytes().max(LEAST);
    Allowance {
        bytes: on_disk.max(*accepted_bytes).max(LEAST).saturating_sub(inherited),
        // So many edges would have been accepted in a file that showed them all.
        edge_bytes: left.max(accepted.saturating_mul(ROWS_FACTOR)),
        scratch_bytes: left.max(accepted).saturating_sub(splits.bytes()),
        load_bytes: quotas.limit(user, Resource::LoadBytes).max(accepted),
    }
}

/// The most bytes that the one result of these jobs may have, if the operator has chosen a limit for all their users. The default
/// limit falls whenever a disk is briefly full, which must fail no job.
pub fn result_allowance<'a>(view: View, lines: impl Iterator<Item = &'a JobLine>) -> Option<u64> {
    /// Every shard has a few bytes, whatever its rows.
    const LEAST: u64 = 1 << 20;
    let left = |line: &JobLine| {
        let user = line.user.as_deref()?;
        let limit = view.tables.jobs.quotas().chosen_limit(Some(user), Resource::StoredBytes)?;
        Some(limit.saturating_sub(stored_bytes(view, user, None)).max(LEAST))
    };
    lines.map(left).collect::<Option<Vec<_>>>()?.into_iter().max()
}

/// Refuses to queue jobs for any user who stores more than they may.
pub fn allow_results<'a>(view: View, lines: impl IntoIterator<Item = &'a JobLine>) -> Result<()> {
    let users: BTreeSet<_> = lines.into_iter().filter_map(|line| line.user.as_deref()).collect();
    users.into_iter().try_for_each(|user| allow_in_all(view, user, stored_bytes(view, user, None)))
}

/// Fails if a user stores so much that even the jobs which have been accepted must not run. A rack that is full is no reason for that.
pub fn allow_queued_jobs(view: View, user: &str) -> Result<()> {
    allow_within(user, stored_bytes(view, user, None), || storage_limit(view, Some(user), room_in_all_racks))
}

fn allow_in_all(view: View, user: &str, wanted: u64) -> Result<()> {
    allow_within(user, wanted, || storage_limit(view, Some(user), room))
}

fn allow_within(user: &str, wanted: u64, limit: impl FnOnce() -> u64) -> Result<()> {
    if wanted == 0 {
        return Ok(());
    }
    let limit = limit();
    if wanted > limit { Err(Resource::StoredBytes.refusal(user, wanted, limit)) } else { Ok(()) }
}

/// Unless the operator has chosen a limit, a user may store as much as the disks still have room for. One user can
/// thus fill half of them, and each further one half of the rest. This is the dynamic threshold of Choudhury and Hahne.
fn storage_limit(view: View, user: Option<&str>, room: fn(View) -> Option<u64>) -> u64 {
    let chosen = view.tables.jobs.quotas().chosen_limit(user, Resource::StoredBytes);
    chosen.or_else(|| room(view)).unwrap_or(Resource::StoredBytes.default_limit())
}

/// How much more the disks can take in as many copies as are kept, if that is known. One copy lies outside any rack, but a full rack
/// leaves everyone a little.
pub fn room(view: View) -> Option<u64> {
    const LEAST_SHARE: u64 = 32;
    let in_all = room_in_all_racks(view)?;
    let outside = view.members.roster().free_bytes_outside_any_rack().filter(|_| view.members.copies() > 1);
    Some(outside.map_or(in_all, |outside| outside.clamp(in_all / LEAST_SHARE, in_all)))
}

fn room_in_all_racks(view: View) -> Option<u64> {
    view.members.roster().free_disk_bytes().map(|bytes| bytes / view.members.copies() as u64)
}

/// Only those whose results keep a removed snapshot can free it, so it is they who pay for it.
fn is_charged(view: View, user: &str, snapshot: &SnapshotRecord, asked_for: Option<&str>) -> bool {
    match &snapshot.graph.user {
        Some(_) if snapshot.removed => view.tables.jobs.user_has_results_on(user, snapshot.id()),
        owner => owner.as_deref() == Some(user) && !is_being_replaced(view, snapshot, asked_for),
    }
}

fn stored_bytes(view: View, user: &str, asked_for: Option<&str>) -> u64 {
    let is_theirs = |snapshot: &&SnapshotRecord| is_charged(view, user, snapshot, asked_for);
    let mut counted = BTreeSet::new();
    let loaded = view.tables.snapshots.iter().filter(is_theirs).map(|snapshot| {
        let splits = snapshot.splits.objects().map(|split| (split.object(), split.bytes));
        let segments = snapshot.segments().map(|segment| (segment.id.objects()[0], segment.bytes));
        let shared = splits.chain(segments).filter(|&(object, _)| !counted.insert(object));
        snapshot.bytes_kept().saturating_sub(shared.map(|(_, bytes)| bytes).sum())
    });
    let loading = view.loads.of_user(user).map(|load| load.accepted_bytes);
    loaded.chain(loading).fold(view.tables.jobs.quotas().result_bytes(user), u64::saturating_add)
}

/// How many snapshots a user has loaded or is loading.
fn snapshots_of(view: View, user: &str, asked_for: Option<&str>) -> u64 {
    let loaded =
        view.tables.snapshots.listed().filter(|snapshot| snapshot.graph.user.as_deref() == Some(user));
    (loaded.filter(|snapshot| !is_being_replaced(view, snapshot, asked_for)).count()
        + view.loads.of_user(user).count()) as u64
}
