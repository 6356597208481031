//! Decides which file of metadata is a table's current one.
//!
//! A writer writes its file first, and commits it by having a catalogue point to it. So a folder also holds the files of writers
//! that failed or lost a race, and of tables that were dropped. This is the evidence:
//!
//! - Each file lists those that it was built on, and those were committed. What no file lists is a *head*.
//! - A writer that knows that it has failed removes its list of manifests, and one that crashes may leave half a file.
//! - A [`Pointer`] names a file that was committed.
//!
//! A writer that dies just before its commit leaves exactly what a commit does. So a file is taken only if a pointer names it, and
//! rules out all other heads. `journal/iceberg-commits.md` has the cases.

use std::collections::BTreeSet;

use serde::Deserialize;

use super::metadata::{json_in, name_of};
use super::pointers::{self, Pointer};
use crate::names::is_metadata;
use crate::{Reason, Storage};

const MOST_NAMED: usize = 4;

/// The path of the current metadata of the `table`. If a `snapshot` is wanted, any file will do that agrees with the others on that.
pub fn find(table: &str, snapshot: Option<i64>, storage: &Storage) -> Result<String, Reason> {
    let folder = format!("{table}/metadata");
    let candidates = candidates(&folder, snapshot, storage)?;
    let mut with_snapshot = candidates.iter().filter(|it| it.is_sound && it.wanted_list.is_some());
    let current = match (&candidates[..], with_snapshot.next()) {
        (_, Some(first)) if with_snapshot.all(|other| other.wanted_list == first.wanted_list) => first,
        ([only], _) if only.confirmed_by.is_some() => only,
        _ => return Err(doubt(&folder, &candidates).into()),
    };
    Ok(format!("{folder}/{}", current.name))
}

/// The paths of all sound metadata of the `table` that nothing shows to be out of date.
pub fn possibly_current(table: &str, storage: &Storage) -> Result<Vec<String>, Reason> {
    let folder = format!("{table}/metadata");
    let sound = candidates(&folder, None, storage)?.into_iter().filter(|it| it.is_sound);
    Ok(sound.map(|it| format!("{folder}/{}", it.name)).collect())
}

/// The files in a `folder` of metadata that no other rules out.
fn candidates(folder: &str, snapshot: Option<i64>, storage: &Storage) -> Result<Vec<Candidate>, Reason> {
    let listed = BTreeSet::from_iter(storage.listed_in(folder).map(|file| name_of(&file.path)));
    let mut names = Vec::from_iter(listed.iter().copied().filter(|name| is_metadata(name)));
    let mut pointers = pointers::find(folder, &names, storage)?;
    if let Some(name) = last_renamed(&names) {
        pointers.push(Pointer { source: folder.to_owned(), name: name.to_owned() });
        names.clear();
    }
    // A hint is written after the commit, and is left behind when a catalogue takes its table over.
    if !pointers.iter().all(Pointer::is_hint) {
        pointers.retain(|pointer| !pointer.is_hint());
    }
    names.extend(pointers.iter().map(|pointer| pointer.name.as_str()));
    names.sort_by_key(|&name| (number_of(name), name));
    names.dedup();

    let mut built_on = BTreeSet::new();
    let mut candidates = Vec::new();
    for name in names.into_iter().rev() {
        let pointer = pointers.iter().find(|pointer| pointer.name == name);
        if pointer.is_some() || !built_on.contains(name) {
            let path = format!("{folder}/{name}");
            let json = json_in(&path, storage.read(&path)?);
            let outline = json.ok().and_then(|json| serde_json::from_slice(&json).ok());
            let candidate = Candidate::new(name, pointer, outline, snapshot, &listed);
            // The last file before a failed attempt may still be current.
            built_on.extend(candidate.built_on.iter().rev().skip(usize::from(!candidate.is_sound)).cloned());
            if !candidates.iter().any(|other: &Candidate| other.rules_out(&candidate)) {
                candidates.retain(|other| !candidate.rules_out(other));
                candidates.push(candidate);
            }
        }
    }
    Ok(candidates)
}

/// Without a catalogue, a writer commits by renaming its draft, which has no number, to `v3.metadata.json`.
fn last_renamed<'n>(names: &[&'n str]) -> Option<&'n str> {
    let numbered = names.iter().copied().filter(|name| number_of(name).is_some());
    let is_renamed = |name: &str| name.starts_with('v') && !name.contains('-');
    numbered.clone().max_by_key(|name| number_of(name)).filter(|_| numbered.clone().all(is_renamed))
}

/// Files are called `v3.metadata.json` or `00003-UUID.metadata.json`. A bare UUID may begin with digits too.
fn number_of(name: &str) -> Option<u64> {
    let stem = name.split('.').next()?;
    let is_uuid = stem.split('-').map(str::len).eq([8, 4, 4, 4, 12]);
    stem.trim_start_matches('v').split('-').next()?.parse().ok().filter(|_| !is_uuid)
}

/// What tells one attempt to commit from another.
#[derive(Default, Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Outline {
    table_uuid: Option<String>,
    location: String,
    last_updated_ms: i64,
    current_snapshot_id: Option<i64>,
    snapshots: Option<Vec<Snapshot>>,
    metadata_log: Option<Vec<Logged>>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Snapshot {
    snapshot_id: i64,
    manifest_list: Option<String>,
}

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Logged {
    metadata_file: String,
}

/// A head, or a file that something points to.
struct Candidate {
    name: String,
    /// The source of a pointer to it.
    confirmed_by: Option<String>,
    table: Option<String>,
    written_at: i64,
    /// The names of the last files before it, oldest first.
    built_on: Vec<String>,
    /// Whether it is whole, and so is not known to lack its list of manifests.
    is_sound: bool,
    has_rows: bool,
    /// The list of manifests of the snapshot that the user has asked for.
    wanted_list: Option<String>,
}

impl Candidate {
    /// It has no `outline` if it is damaged. These names are `listed` in its folder.
    fn new(
        name: &str,
        pointer: Option<&Pointer>,
        outline: Option<Outline>,
        wanted: Option<i64>,
        listed: &BTreeSet<&str>,
    ) -> Self {
        let is_whole = outline.is_some();
        let outline = outline.unwrap_or_default();
        let snapshots = outline.snapshots.unwrap_or_default();
        let list_of = |id| snapshots.iter().find(|it| Some(it.snapshot_id) == id)?.manifest_list.as_deref();
        let own_folder = format!("{}/metadata/", outline.location.trim_end_matches('/'));
        let list = list_of(outline.current_snapshot_id).and_then(|list| list.strip_prefix(&own_folder));
        let log = outline.metadata_log.iter().flatten();
        Self {
            name: name.to_owned(),
            confirmed_by: pointer.map(|pointer| pointer.source.clone()),
            table: outline.table_uuid,
            written_at: outline.last_updated_ms,
            built_on: log.map(|logged| name_of(&logged.metadata_file).to_owned()).collect(),
            is_sound: is_whole && list.is_none_or(|list| list.contains('/') || listed.contains(list)),
            has_rows: !snapshots.is_empty(),
            wanted_list: list_of(wanted).map(str::to_owned),
        }
    }

    /// Whether it shows that an `other` is not current. Pointers that disagree show nothing, since either may be an old copy.
    fn rules_out(&self, other: &Self) -> bool {
        // Each attempt to create a table that exists already leaves a first file.
        let is_bare_creation = other.built_on.is_empty() && !other.has_rows && self.table != other.table;
        // What follows a pointer's file may have been committed to another catalogue.
        let follows = other.written_at > self.written_at || other.built_on.contains(&self.name);
        self.confirmed_by.is_some()
            && other.confirmed_by.is_none()
            && (!other.is_sound || is_bare_creation || !follows)
    }
}

/// Says why none of the `candidates` is taken, and what to give in place of the table's folder. It names no file that may not have
/// been committed.
fn doubt(folder: &str, candidates: &[Candidate]) -> String {
    let tables = BTreeSet::from_iter(candidates.iter().filter_map(|it| it.table.as_ref()));
    let describe = |it: &Candidate| Some(format!(" {} names {}.", it.confirmed_by.as_ref()?, it.name));
    let pointers = Vec::from_iter(candidates.iter().filter_map(describe).take(MOST_NAMED));
    let cause = match (pointers.len(), tables.len()) {
        (0, _) => "nothing here shows whether its last write was committed",
        (2.., _) => "the catalogues and hints near it disagree",
        (_, ..=1) => "a writer failed, lost a race or has yet to commit",
        _ => "the table was created more than once in this folder",
    };
    format!(
        "{cause}, so only its catalogue knows which metadata is current. Ask that for the path, {folder}/….metadata.json, and give \
         it in place of the table's: it is `table.metadata_location` in pyiceberg, the property `metadata_location` in Hive and Glue, \
         and the last `file` of `TABLE.metadata_log_entries` in Spark. If it is a REST catalogue, give iceberg://CATALOGUE/NAMESPACE.TABLE.{}",
        pointers.concat()
    )
}
