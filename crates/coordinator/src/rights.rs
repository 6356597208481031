//! What a user may do with a snapshot. Every request that reads one, or tells of one, gets its [`Rights`] here.
//!
//! The operator and a snapshot's loader may use all of it. Anyone else needs a grant from one of those two, and without
//! one is answered as if there were no such snapshot. Throughout, no user means the operator.
//!
//! A grant with exceptions opens only the columns that its snapshots had when it was given, so none opens by changing its name.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::Arc;

use phantom_api::{Error, ErrorKind, Grant, Result};
use phantom_filter::names_in;
use phantom_format::columns::{Field, decimal};
use phantom_protocol::{ExportPlan, Snapshot};
use serde_json::Value;
use serde_json::value::RawValue;

use crate::ids::Name;
use crate::job_line::JobLine;
use crate::queries::interrupted;
use crate::tables::Tables;
use crate::tables::records::{GrantRecord, JobRecord, SnapshotRecord};
use crate::view::View;
use crate::work::Load;

/// The fields of a job that are known to name no column. Any other is searched, so a new field cannot be forgotten.
const FIELDS_WITHOUT_COLUMNS: [&str; 11] = [
    phantom_api::FIRST_VALUE,
    "name",
    "user",
    "algorithm",
    "sources",
    "uses",
    "direction",
    "over",
    "missing_sources",
    "isolated",
    "frames",
];

/// What may stand before the name of a snapshot's column. Any other qualifier is the alias of a result.
const QUALIFIERS: [&str; 2] = ["self.", "other."];

/// The right to run jobs on a snapshot, and to read all its columns but some.
#[derive(Clone, Debug, PartialEq)]
pub struct Rights {
    /// Each in its [`plain`] form, under its [`key`].
    closed: BTreeMap<u64, String>,
}

impl Rights {
    pub const ALL: Self = Self { closed: BTreeMap::new() };

    /// All but what a grant excepts by name.
    pub fn excepting(grant: &Grant) -> Self {
        Self::closing(grant.except.iter().map(|column| plain(column)))
    }

    fn closing(columns: impl Iterator<Item = String>) -> Self {
        Self { closed: columns.map(|column| (key(&column), column)).collect() }
    }

    pub fn is_all(&self) -> bool {
        self.closed.is_empty()
    }

    /// Whether these leave open all that the `others` do.
    pub fn includes(&self, others: &Self) -> bool {
        self.closed.keys().all(|key| others.closed.contains_key(key))
    }

    /// Whether a vertex or edge column may be read.
    pub fn is_open(&self, column: &str) -> bool {
        self.is_all() || !self.closed.contains_key(&key_of_column(column))
    }

    pub fn check_column(&self, column: &str) -> Result<()> {
        if self.is_open(column) { Ok(()) } else { Err(not_granted(column)) }
    }

    /// Refuses a text that is the name of a closed column, or an expression that reads one. It takes time in proportion
    /// to the text.
    pub fn check_expression(&self, text: &str) -> Result<()> {
        let mut keys = BTreeSet::new();
        if !self.is_all() {
            add_names_in(text, &mut keys);
        }
        self.check_keys(keys)
    }

    /// Refuses a job that names a closed column anywhere. Only the first call on a job [searches](names_of) its text.
    pub fn check_job(&self, line: &JobLine) -> Result<()> {
        if self.is_all() {
            return Ok(());
        }
        let keys = names_of(line).as_ref().map_err(|error| ErrorKind::Invalid.because(error))?;
        self.check_keys(keys.iter().copied())
    }

    fn check_keys(&self, keys: impl IntoIterator<Item = u64>) -> Result<()> {
        keys.into_iter().find_map(|key| self.closed.get(&key)).map_or(Ok(()), |it| Err(not_granted(it)))
    }

    /// The snapshot with its closed columns made invisible, so that no message lists them. The others keep their places.
    pub fn conceal(&self, mut snapshot: Arc<Snapshot>) -> Arc<Snapshot> {
        if !self.is_all() {
            let Snapshot { fields, edge_fields, .. } = Arc::make_mut(&mut snapshot);
            let fields = fields.iter_mut().chain(edge_fields);
            fields.filter(|it| !self.is_open(&it.name)).for_each(|it| it.name = decimal::digits_name(""));
        }
        snapshot
    }
}

fn not_granted(column: &str) -> Error {
    ErrorKind::Forbidden.because(format!(
        "the column `{column}` has not been granted to you; ask the operator, or whoever loaded the snapshot"
    ))
}

/// The keys of all the columns that a job may name. The line keeps them, so that closing a column need not search it under the
/// leader's lock.
pub fn names_of(line: &JobLine) -> &Result<Box<[u64]>, String> {
    let search = || {
        let mut fields: BTreeMap<String, &RawValue> = serde_json::from_str(line.json())?;
        fields.retain(|field, _| !FIELDS_WITHOUT_COLUMNS.contains(&field.as_str()));
        let mut keys = BTreeSet::new();
        for field in fields.values() {
            add_names_within(&serde_json::from_str(field.get())?, &mut keys);
        }
        Ok(keys.into_iter().collect())
    };
    line.names.get_or_init(|| search().map_err(|error: serde_json::Error| error.to_string()))
}

fn add_names_within(value: &Value, keys: &mut BTreeSet<u64>) {
    match value {
        Value::String(text) => add_names_in(text, keys),
        Value::Array(items) => items.iter().for_each(|item| add_names_within(item, keys)),
        Value::Object(fields) => fields.values().for_each(|field| add_names_within(field, keys)),
        _ => {}
    }
}

fn add_names_in(text: &str, keys: &mut BTreeSet<u64>) {
    for name in std::iter::once(text.to_owned()).chain(names_in(text)) {
        let name = name.to_lowercase();
        let unqualified = QUALIFIERS.iter().filter_map(|qualifier| name.strip_prefix(qualifier));
        keys.extend(unqualified.chain([name.as_str()]).map(key_of_column));
    }
}

/// The rights of `user` to a snapshot that is being loaded under this name.
pub fn to_load(view: View, user: Option<&str>, name: Name) -> Option<Rights> {
    let running = view.loads.named(name).into_iter().flat_map(columns_of_load);
    let recorded = view.tables.loads.iter().filter(|record| record.full_name() == name);
    let columns = running.chain(recorded.flat_map(|record| record.columns_read()));
    granted(view, user, name.loader, |pattern| pattern.matches(name.text), columns)
}

/// What the grants of `user` to a snapshot of this name all except by name.
pub fn excepted(view: View, user: &str, name: Name) -> Rights {
    granted(view, Some(user), name.loader, |pattern| pattern.matches(name.text), []).unwrap_or(Rights::ALL)
}

/// The rights of `user` to a snapshot.
pub fn to_snapshot(view: View, user: Option<&str>, snapshot: &SnapshotRecord) -> Option<Rights> {
    granted(view, user, snapshot.graph.user.as_deref(), |it| matches(it, snapshot), columns_of(snapshot))
}

/// Whether there are any. This looks at no column.
pub fn may_use(view: View, user: Option<&str>, snapshot: &SnapshotRecord) -> bool {
    granted(view, user, snapshot.graph.user.as_deref(), |pattern| matches(pattern, snapshot), []).is_some()
}

fn columns_of(snapshot: &SnapshotRecord) -> impl Iterator<Item = &str> {
    visible(&snapshot.shape.fields).chain(visible(&snapshot.shape.edge_fields))
}

fn columns_of_load(load: &Load) -> impl Iterator<Item = &str> {
    visible(load.source.fields()).chain(visible(load.source.edge_fields()))
}

/// The names of the columns among some `fields`.
pub fn visible(fields: &[Field]) -> impl Iterator<Item = &str> {
    fields.iter().filter(|field| field.is_visible()).map(|field| field.name.as_str())
}

/// A snapshot that had to give up its name keeps the grants that it had. Its new name, which nobody chose, is matched only
/// by a grant that spells it out.
pub fn matches(pattern: &glob::Pattern, snapshot: &SnapshotRecord) -> bool {
    pattern.matches(snapshot.first_name()) || pattern.as_str() == snapshot.graph.name
}

/// The rights of `user` to the load that has this name, or else to the snapshot. That is where a batch would run.
pub fn to_name(view: View, user: Option<&str>, name: Name) -> Result<Rights> {
    match view.loads.named(name) {
        Some(_) => to_load(view, user, name).ok_or_else(|| no_snapshot(name.text)),
        None => named(view, user, name).map(|(_, rights)| rights).map_err(|refusal| {
            let is_awaited = interrupted::resumable(view).any(|load| load.full_name() == name);
            match is_awaited && to_load(view, user, name).is_some() {
                // Its columns are known again once it goes on, and the client repeats its request until then.
                true => ErrorKind::Unavailable.because(format!(
                    "the leader has changed, and the load of {} has yet to go on; try again",
                    name.text
                )),
                false => refusal,
            }
        }),
    }
}

/// The snapshot with this name, if `user` has any rights to it.
pub fn named<'a>(view: View<'a>, user: Option<&str>, name: Name) -> Result<(&'a SnapshotRecord, Rights)> {
    let with_rights = |snapshot| Some((snapshot, to_snapshot(view, user, snapshot)?));
    view.tables.snapshots.named(name).ok().and_then(with_rights).ok_or_else(|| {
        match view.tables.snapshots.once_named(name).filter(|_| name.loader == user) {
            Some(own) => ErrorKind::NotFound.because(format!(
                "your snapshot {} is now called {}; use that name, or remove it if you mean another's",
                name.text, own.graph.name
            )),
            None => no_snapshot(name.text),
        }
    })
}

/// The rights with which a job that has not ended would be accepted now.
pub fn of_open_job(view: View, job: &JobRecord) -> Option<Rights> {
    let user = job.acting_user();
    let batch = view.tables.jobs.batch_of(job);
    match job.awaits_load {
        true => to_load(view, user, batch.snapshot_name()),
        false => to_snapshot(view, user, &view.tables.snapshots[job.snapshot]),
    }
}

/// Whether `user` may see a job, act on it and read its result.
pub fn owns(user: Option<&str>, job: &JobRecord) -> bool {
    user.is_none() || job.line.user.as_deref() == user
}

/// Refuses to run a job with the rights of `user` if it uses a result that is not theirs.
pub fn check_uses(view: View, user: Option<&str>, job: &JobRecord) -> Result<()> {
    let mut used = job.uses.iter().filter_map(|used| view.tables.jobs.job(used.job).ok());
    let Some(foreign) = used.find(|used| !owns(user, used)) else { return Ok(()) };
    Err(ErrorKind::Forbidden.because(format!(
        "job {} uses job {}, which is another user's, so it runs only with the operator's rights",
        job.id, foreign.id
    )))
}

/// A user's results are theirs whatever they have been granted, but the rest of the snapshot is not.
pub fn beyond_results(view: View, snapshot: &SnapshotRecord, user: Option<&str>) -> Result<Rights> {
    to_snapshot(view, user, snapshot).ok_or_else(|| {
        ErrorKind::Forbidden
            .because("you have no grant of the job's snapshot, so leave out `with` and `join`")
    })
}

/// Refuses an export whose user has lost a right that it needs since it was planned.
pub fn check_export(view: View, user: Option<&str>, plan: &ExportPlan) -> Result<()> {
    if user.is_some_and(|user| !view.tables.tokens.has_user(user)) {
        return Err(ErrorKind::Forbidden.because("the export has ended with its user's token"));
    }
    let needs_grant = plan.is_joined || !plan.properties.is_empty();
    let Some(snapshot) = view.tables.snapshots.get(plan.snapshot.id).filter(|_| needs_grant) else {
        return Ok(());
    };
    let rights = beyond_results(view, snapshot, user)?;
    plan.properties.iter().try_for_each(|&field| rights.check_column(&plan.snapshot.fields[field].name))
}

/// The [`plain`] names of the columns of all that a `grant` matches now: snapshots, recorded loads, and those that are `running`.
fn columns_matched<'a>(
    tables: &'a Tables,
    running: impl IntoIterator<Item = &'a Load>,
    grant: &Grant,
) -> BTreeSet<String> {
    let pattern = glob::Pattern::new(&grant.pattern).unwrap_or_default();
    let may_give = |loader: &Option<String>| grant.granted_by.is_none() || grant.granted_by == *loader;
    let loaded = tables.snapshots.listed().filter(|it| may_give(&it.graph.user) && matches(&pattern, it));
    let recorded = tables.loads.iter().filter(|load| may_give(&load.user) && pattern.matches(&load.name));
    let running = running.into_iter().filter(|load| may_give(&load.user) && pattern.matches(&load.name));
    let mut columns = BTreeSet::from_iter(loaded.flat_map(columns_of));
    columns.extend(recorded.flat_map(|load| load.columns_read()));
    columns.extend(running.flat_map(columns_of_load));
    columns.into_iter().map(plain).collect()
}

/// What is stored of a `grant` that is given now. What the one that it replaces has opened stays open, unless it is excepted.
pub fn record_of<'a>(
    tables: &'a Tables,
    running: impl IntoIterator<Item = &'a Load>,
    grant: Grant,
) -> GrantRecord {
    let opens = (!grant.except.is_empty()).then(|| {
        let replaced = tables.grants.get(grant.granted_by.as_deref(), &grant.user, &grant.pattern);
        let mut opens = columns_matched(tables, running, &grant);
        opens.extend(replaced.and_then(|replaced| replaced.opens.clone()).into_iter().flatten());
        grant.except.iter().for_each(|column| _ = opens.remove(&plain(column)));
        opens
    });
    GrantRecord { grant, opens }
}

/// Refuses a grant that would not close all that it names. A name that no snapshot has is most likely misspelt, and would
/// leave open the column that was meant, so it is taken only if its giver `allows_unknown` ones.
pub fn check_exceptions(view: View, grant: &Grant, allows_unknown: bool) -> Result<()> {
    glob::Pattern::new(&grant.pattern).map_err(|error| {
        ErrorKind::Invalid.because(format!("{:?} is no pattern: {}", grant.pattern, error.msg))
    })?;
    let mut unknown = BTreeMap::from_iter(grant.except.iter().map(|column| (plain(column), column)));
    if !unknown.is_empty() {
        let known = columns_matched(view.tables, view.loads.iter(), grant);
        unknown.retain(|column, _| !known.contains(column));
    }
    if let Some(end) = ["src", "dst"].into_iter().find(|&end| unknown.contains_key(end)) {
        return Err(ErrorKind::Invalid.because(format!("`{end}` cannot be closed, since every edge has it")));
    }
    let Some(column) = unknown.into_values().next().filter(|_| !allows_unknown) else { return Ok(()) };
    Err(ErrorKind::Invalid.because(format!(
        "no snapshot that matches {} has a column `{column:.200}`, so nothing was changed; `phantom graphs` lists the \
         columns, and for one that is still to come say --allow-unknown-columns",
        grant.pattern
    )))
}

/// The one answer for a snapshot that does not exist, and for one that has not been granted.
pub fn no_snapshot(name: &str) -> Error {
    ErrorKind::NotFound.because(format!(
        "there is no snapshot {name} that you may use; `phantom graphs` lists them, and another's needs a grant"
    ))
}

/// A grant that spells a column a little differently from tonight's table still closes it. Capitals make one of `ß` and `ss`, and
/// of `ı` and `i`, and the small `İ` is an `i` with a further dot.
pub fn plain(column: &str) -> String {
    column.trim().to_lowercase().to_uppercase().to_lowercase().replace("i\u{307}", "i")
}

/// A hash of a [`plain`] name. Two that are alike would only close a column too many.
fn key(plain: &str) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(plain)
}

fn key_of_column(column: &str) -> u64 {
    key(&plain(decimal::owner(column).unwrap_or(column)))
}

/// The rights to something that has these `columns`. One is open if any grant that `applies` opens it.
fn granted<'a>(
    view: View,
    user: Option<&str>,
    loader: Option<&str>,
    applies: impl Fn(&glob::Pattern) -> bool,
    columns: impl IntoIterator<Item = &'a str>,
) -> Option<Rights> {
    let Some(user) = user.filter(|_| user != loader) else { return Some(Rights::ALL) };
    let grants = &view.tables.grants;
    let of_loader = loader.into_iter().flat_map(|loader| grants.between(Some(loader), user));
    let applying = grants.between(None, user).chain(of_loader).filter(|(pattern, _)| applies(pattern));
    let applying = Vec::from_iter(applying.map(|(_, record)| record));
    if applying.iter().any(|record| record.grant.except.is_empty()) {
        return Some(Rights::ALL);
    }
    let excepted =
        |record: &&GrantRecord| BTreeSet::from_iter(record.grant.except.iter().map(|it| plain(it)));
    let excepted = applying.iter().map(excepted).reduce(|some, others| &some & &others)?;
    let is_opened = |column: &String| {
        column == "id" || applying.iter().flat_map(|record| &record.opens).any(|opens| opens.contains(column))
    };
    let unopened = columns.into_iter().map(plain).filter(|column| !is_opened(column));
    Some(Rights::closing(excepted.into_iter().chain(unopened)))
}
