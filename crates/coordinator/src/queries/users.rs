//! Users' grants and quotas, with what they use of those.

use std::collections::BTreeSet;

use phantom_api::{Grant, Quota, Resource, Result};
use phantom_format::columns::Field;
use phantom_ingest::Source;
use phantom_protocol::Allowance;
use serde_json::Value;

use crate::job_line::JobLine;
use crate::tables::records::SnapshotRecord;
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
    quota.limits.insert(Resource::StoredBytes, storage_limit(view, user));
    quota
}

/// The quota for all users, and then that of each user who has a token, a limit or a job.
pub fn quotas(view: View) -> Vec<Quota> {
    let with_tokens = view.tables.tokens.iter().map(|token| token.user.as_str());
    let users: BTreeSet<_> = with_tokens.chain(view.tables.jobs.quotas().users()).collect();
    std::iter::once(None).chain(users.into_iter().map(Some)).map(|user| quota(view, user)).collect()
}

/// Refuses a user's new load if it is too large, or if they have all the snapshots that they may.
pub fn allow_load(view: View, user: &str, name: &str, bytes: u64) -> Result<()> {
    let quotas = view.tables.jobs.quotas();
    quotas.allow(user, Resource::Snapshots, snapshots_of(view, user, Some(name)) + 1)?;
    quotas.allow(user, Resource::LoadBytes, bytes)?;
    allow_in_all(view, user, stored_bytes(view, user, Some(name)).saturating_add(bytes))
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

/// What an attempt at a load may really take. The load was accepted on the estimate of its source, and counts at that.
pub fn allowance(view: View, user: &str, Load { source, splits, room_at_start, .. }: &Load) -> Allowance {
    /// No estimate counts the few bytes that every shard and column has.
    const LEAST: u64 = 1 << 20;
    /// The rows of a text file are estimated from a sample, and may be so many times more.
    const ROWS_FACTOR: u64 = 2;

    let quotas = view.tables.jobs.quotas();
    let others = stored_bytes(view, user, None).saturating_sub(source.bytes());
    let follows_room = quotas.chosen_limit(Some(user), Resource::StoredBytes).is_none();
    // What earlier attempts have left on the disks counts as taken, and must not lower the limit as well.
    let limit = storage_limit(view, Some(user)).max(room_at_start.filter(|_| follows_room).unwrap_or(0));
    let left = limit.saturating_sub(others);
    // The default limit falls by as much as the load stores, so the two meet half way.
    let on_disk = if follows_room { left / 2 } else { left };
    let accepted = source.bytes().max(LEAST);
    Allowance {
        bytes: on_disk.max(accepted).saturating_sub(splits.bytes()),
        // So many edges would have been accepted in a file that showed them all.
        edge_bytes: left.max(accepted.saturating_mul(ROWS_FACTOR)),
        scratch_bytes: left.max(accepted).saturating_sub(splits.bytes()),
        load_bytes: quotas.limit(user, Resource::LoadBytes).max(accepted),
    }
}

/// Refuses to queue jobs for any user who stores more than they may.
pub fn allow_results<'a>(view: View, lines: impl IntoIterator<Item = &'a JobLine>) -> Result<()> {
    let users: BTreeSet<_> = lines.into_iter().filter_map(|line| line.user.as_deref()).collect();
    users.into_iter().try_for_each(|user| allow_storage(view, user, 0))
}

/// Fails if so many more bytes would take a user over their limit on what they store.
pub fn allow_storage(view: View, user: &str, bytes: u64) -> Result<()> {
    allow_in_all(view, user, stored_bytes(view, user, None).saturating_add(bytes))
}

fn allow_in_all(view: View, user: &str, wanted: u64) -> Result<()> {
    if wanted == 0 {
        return Ok(());
    }
    let limit = storage_limit(view, Some(user));
    if wanted > limit { Err(Resource::StoredBytes.refusal(user, wanted, limit)) } else { Ok(()) }
}

/// Unless the operator has chosen a limit, a user may store as much as the disks still have room for. One user can
/// thus fill half of them, and each further one half of the rest. This is the dynamic threshold of Choudhury and Hahne.
fn storage_limit(view: View, user: Option<&str>) -> u64 {
    let chosen = view.tables.jobs.quotas().chosen_limit(user, Resource::StoredBytes);
    chosen.or_else(|| room(view)).unwrap_or(Resource::StoredBytes.default_limit())
}

/// How much more the disks can take in as many copies as are kept, if that is known.
pub fn room(view: View) -> Option<u64> {
    view.members.roster().free_disk_bytes().map(|bytes| bytes / view.members.copies() as u64)
}

fn stored_bytes(view: View, user: &str, asked_for: Option<&str>) -> u64 {
    // Only those whose results keep a removed snapshot can free it, so it is they who pay for it.
    let is_theirs = |snapshot: &&SnapshotRecord| match &snapshot.graph.user {
        Some(_) if snapshot.removed => view.tables.jobs.user_has_results_on(user, snapshot.id()),
        owner => owner.as_deref() == Some(user) && !is_being_replaced(view, snapshot, asked_for),
    };
    let mut counted = BTreeSet::new();
    let loaded = view.tables.snapshots.iter().filter(is_theirs).map(|snapshot| {
        let splits = snapshot.splits.objects().map(|split| (split.object(), split.bytes));
        let segments = snapshot.segments().map(|segment| (segment.id.objects()[0], segment.bytes));
        let shared = splits.chain(segments).filter(|&(object, _)| !counted.insert(object));
        snapshot.bytes_kept().saturating_sub(shared.map(|(_, bytes)| bytes).sum())
    });
    let loading = view.loads.of_user(user).map(|load| load.source.bytes());
    loaded.chain(loading).fold(view.tables.jobs.quotas().result_bytes(user), u64::saturating_add)
}

/// How many snapshots a user has loaded or is loading.
fn snapshots_of(view: View, user: &str, asked_for: Option<&str>) -> u64 {
    let loaded =
        view.tables.snapshots.listed().filter(|snapshot| snapshot.graph.user.as_deref() == Some(user));
    (loaded.filter(|snapshot| !is_being_replaced(view, snapshot, asked_for)).count()
        + view.loads.of_user(user).count()) as u64
}
