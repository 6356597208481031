//! Keeps a user's load out of the files that hold a column which is closed to that user.

use std::cell::LazyCell;
use std::collections::BTreeSet;
use std::path::PathBuf;

use phantom_lake::split_version;
use phantom_runtime::mounts::MountTable;
use phantom_store::{Error, Walk, is_on_a_disk};

use crate::finds::identity;
use crate::{Input, globs};

/// The files and folders that [`Input::closed`] leads to now.
pub struct Closed(BTreeSet<PathBuf>);

impl Closed {
    /// Fails if a path of the `input` is one of them, lies in one or holds one. It opens no file, since an error may quote a value.
    pub fn apart_from(input: &Input) -> Result<Self, Error> {
        let mut closed = Self(BTreeSet::new());
        let roots = input.roots.as_deref();
        let mounts = LazyCell::new(MountTable::read);
        for path in input.closed.iter().filter(|path| may_lead_into(path, roots, &mounts)) {
            closed.add(path).map_err(without_its_place)?;
        }
        let walk = Walk::within(roots);
        for path in input.paths().iter().filter(|_| !closed.0.is_empty()) {
            if places(path, &walk)?.iter().any(|place| closed.overlaps(place)) {
                return Err(refusal(path));
            }
        }
        Ok(closed)
    }

    /// Fails if a log or a link has led to one of them all the same.
    pub fn check(&self, file: &str) -> Result<(), Error> {
        if !self.0.is_empty() && self.overlaps(&identity(file)) { Err(refusal(file)) } else { Ok(()) }
    }

    /// Adds what a path of the operator's names, and where the links below that lead. No root confines the operator.
    fn add(&mut self, path: &str) -> Result<(), Error> {
        let mut walk = Walk::default();
        for place in places(path, &walk)? {
            if let Some(path) = place.to_str().filter(|path| is_on_a_disk(path)) {
                let below =
                    phantom_store::of(path).files_below(path, &mut walk).or_else(nothing_if_lasting)?;
                self.0.extend(below.iter().map(|file| identity(&file.path)));
            }
            self.0.insert(place);
        }
        Ok(())
    }

    fn overlaps(&self, place: &PathBuf) -> bool {
        place.ancestors().any(|above| self.0.contains(above))
            || self.0.range::<PathBuf, _>(place..).next().is_some_and(|next| next.starts_with(place))
    }
}

/// What a `path` names, with its links resolved. One version of a lake's table stands for the table.
fn places(path: &str, walk: &Walk) -> Result<Vec<PathBuf>, Error> {
    match globs::expand(path, walk) {
        Ok(Some(matches)) => {
            Ok(matches.iter().flat_map(|found| &found.children).map(|(path, _)| identity(path)).collect())
        }
        Ok(None) => {
            let of_metadata =
                path.rsplit_once("/metadata/").filter(|(_, name)| name.contains(".metadata.json"));
            let table = split_version(path).map(|(table, _)| table).or(of_metadata.map(|(table, _)| table));
            Ok([path].into_iter().chain(table).map(identity).collect())
        }
        Err(error) => nothing_if_lasting(error),
    }
}

/// Whether `path` overlaps one of the `roots`, or leads to the mount of one. Other storage is not asked, so its outage holds no load up.
fn may_lead_into(path: &str, roots: Option<&[String]>, mounts: &MountTable) -> bool {
    let fixed = globs::fixed_part(path);
    let is_reached = |root: &String| {
        fixed.starts_with(root.as_str())
            || root.starts_with(fixed)
            || (is_on_a_disk(path) && mounts.mount_behind_links(fixed) == mounts.mount_behind_links(root))
    };
    roots.is_none_or(|roots| roots.iter().any(is_reached))
}

fn nothing_if_lasting<T>(error: Error) -> Result<Vec<T>, Error> {
    if error.outage().is_some() { Err(error) } else { Ok(Vec::new()) }
}

/// A snapshot's source is shown only to its loader.
fn without_its_place(error: Error) -> Error {
    match error {
        Error::Access { reason, outage, .. } => {
            Error::Access { place: "the operator's input".into(), reason, outage }
        }
        other => other,
    }
}

fn refusal(path: &str) -> Error {
    Error::at(path, "this holds a column that has not been granted to you; use the operator's snapshot of it")
}
