//! Asks a store what a path names, and asks only once, however many of an input's tables name it.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use phantom_lake::split_version;
use phantom_runtime::mounts::LazyRoots;
use phantom_store::file::File;
use phantom_store::{Error, Walk};

use super::globs::{self, Match};
use super::unfinished::is_partition;
use crate::paths::{fixed_part, identity};

/// Some files that a path names, hidden ones included.
#[derive(Clone)]
pub struct Find {
    /// They are all at or below this.
    pub folder: String,
    pub files: Vec<File>,
    pub extent: Extent,
}

/// Which of a folder's files a [`Find`] has.
#[derive(Clone, Copy, PartialEq)]
pub enum Extent {
    Whole,
    /// A glob has picked the first of them, which may be all that the folder has. The hidden names beside those follow, and may
    /// show that others are still being written.
    Picked {
        has_all: bool,
    },
    /// A glob would have matched them, if a name on their way had not been hidden. They may be folders.
    Hidden,
}

/// The paths that more than one table names.
#[derive(Default)]
pub struct Shared {
    /// The [`identity`] of each.
    places: BTreeMap<String, PathBuf>,
    /// By identity, how it was spelled when it was listed, and what was found.
    finds: BTreeMap<PathBuf, (String, Vec<Find>)>,
}

impl Shared {
    pub fn among(tables: &[&[String]]) -> Self {
        let mut places = BTreeMap::new();
        let mut named_by = BTreeMap::<_, BTreeSet<_>>::new();
        let tables = Vec::from_iter(tables.iter().filter(|paths| !paths.is_empty()));
        for (number, paths) in tables.iter().enumerate().filter(|_| tables.len() > 1) {
            for path in paths.iter() {
                let place = places.entry(path.clone()).or_insert_with(|| identity(path));
                named_by.entry(place.clone()).or_default().insert(number);
            }
        }
        places.retain(|_, place| named_by[place].len() > 1);
        Self { places, finds: BTreeMap::new() }
    }

    /// What `path` names, or named when it was first asked for.
    pub fn find(&mut self, path: &str, walk: &mut Walk) -> Result<Vec<Find>, Error> {
        let Some(place) = self.places.get(path) else { return find(path, walk) };
        match self.finds.get(place).map(|(first, finds)| (first, &finds[..])) {
            Some((first, finds)) if first == path => Ok(finds.to_vec()),
            Some((first, [Find { folder, files, .. }])) if folder == first => {
                let respelled = |file: &File| match file.below(folder) {
                    "" => File { path: path.to_owned(), ..file.clone() },
                    below => File { path: format!("{}/{below}", path.trim_end_matches('/')), ..file.clone() },
                };
                Ok(vec![Find {
                    folder: path.to_owned(),
                    files: files.iter().map(respelled).collect(),
                    extent: Extent::Whole,
                }])
            }
            _ => {
                let finds = find(path, walk)?;
                self.finds.insert(place.clone(), (path.to_owned(), finds.clone()));
                Ok(finds)
            }
        }
    }
}

/// A folder that a glob matches is found as if it had been named.
fn find(path: &str, walk: &mut Walk) -> Result<Vec<Find>, Error> {
    let Some(matches) = globs::expand(path, walk)? else {
        let files = phantom_store::of(path).files_below(path, walk)?;
        return Ok(vec![Find { folder: path.to_owned(), files, extent: Extent::Whole }]);
    };
    let mut finds = Vec::new();
    for Match { folder, children, hidden, passed_over, visible } in matches {
        let mut picked = Vec::new();
        if !passed_over.is_empty() {
            finds.push(Find { folder: folder.clone(), files: passed_over, extent: Extent::Hidden });
        }
        for (path, known) in children {
            let list = || phantom_store::of(&path).files_below(&path, walk);
            let mut files = known.map_or_else(list, |file| Ok(vec![file]))?;
            match &files[..] {
                [file] if file.path == path => picked.append(&mut files),
                _ => finds.push(Find { folder: path, files, extent: Extent::Whole }),
            }
        }
        if !picked.is_empty() {
            let extent = Extent::Picked { has_all: picked.len() == visible };
            picked.extend(hidden);
            finds.push(Find { folder, files: picked, extent });
        }
    }
    Ok(finds)
}

/// Follows the links in some `paths` that must not be read as they are spelled.
///
/// A link to a partition, such as `current`, is followed so that its rows have their value. Within a user's `roots`, which all
/// machines see alike, any other is too, so that it may move during the load.
pub fn follow_links<'a>(paths: impl Iterator<Item = &'a mut String>, roots: Option<&[String]>) {
    let roots = roots.map(LazyRoots::existing);
    for path in paths.filter(|path| phantom_store::is_on_a_disk(path)) {
        let followed =
            roots.as_ref().map_or_else(|| partition_behind(path), |roots| place_within(path, roots));
        if let Some(followed) = followed {
            *path = followed;
        }
    }
}

fn partition_behind(path: &str) -> Option<String> {
    let link = Some(Path::new(path.trim_end_matches('/'))).filter(|link| !is_partition(link))?;
    let target = link.read_link().ok().filter(|target| is_partition(target))?;
    Some(link.with_file_name(target).to_str()?.to_owned())
}

/// `path` with its links resolved, unless it would lose a partition's name, gain a wildcard or leave the `roots`.
fn place_within(path: &str, roots: &LazyRoots) -> Option<String> {
    let mut parts =
        [path].into_iter().chain(split_version(path).map(|(table, _)| table)).chain([fixed_part(path)]);
    let part = parts.find(|part| fs::symlink_metadata(part).is_ok())?.trim_end_matches('/');
    let place = fs::canonicalize(part).ok().filter(|place| roots.holding(place).is_some())?;
    let place = place.to_str().filter(|&place| fixed_part(place) == place)?;
    let is_kept = |name: &str| !name.contains('=') || place.split('/').any(|own| own == name);
    part.split('/').all(is_kept).then(|| format!("{place}{}", &path[part.len()..]))
}
