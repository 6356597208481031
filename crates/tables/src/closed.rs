//! Keeps a user's load out of the files that hold a column which is closed to that user.

use std::collections::BTreeSet;
use std::path::PathBuf;

use phantom_lake::split_version;
use phantom_store::{Error, Walk};

use crate::finds::identity;
use crate::{Input, globs};

/// The files and folders that [`Input::closed`] leads to now.
pub struct Closed(BTreeSet<PathBuf>);

impl Closed {
    /// Fails if a path of the `input` is one of them, lies in one or holds one. It opens no file, since an error may quote a value.
    pub fn apart_from(input: &Input) -> Result<Self, Error> {
        let walk = Walk::within(input.roots.as_deref());
        let mut closed = Self(BTreeSet::new());
        for path in &input.closed {
            closed.0.extend(places(path, &walk)?);
        }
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
        Err(error) if error.outage().is_some() => Err(error),
        Err(_) => Ok(Vec::new()),
    }
}

fn refusal(path: &str) -> Error {
    Error::at(path, "this holds a column that has not been granted to you; use the operator's snapshot of it")
}
