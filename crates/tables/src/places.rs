//! Where the files lay that gave a graph its columns. Every user can load what lies in a load root, so no grant can close those.
//!
//! Places are found once, when the input is planned, and are then compared with the roots without asking their storage.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::os::unix::fs::{DirEntryExt, MetadataExt};
use std::path::{Component, Path, PathBuf};

use globset::Glob;
use phantom_lake::split_version;
use phantom_runtime::mounts::LazyRoots;
use phantom_store::{Error, is_on_a_disk};
use serde::{Deserialize, Serialize};

use crate::paths::{ANY_FOLDERS, identity};
use crate::{Input, Split};

/// More folders than this are joined, where that takes in no root.
const FEW: usize = 64;
/// More than this are joined in any case.
const MOST: usize = 1024;
/// A root with more names than this is taken to hold any hard link that it could.
const MOST_SEARCHED: usize = 1 << 20;

/// Folders that hold files. Each is a glob, so one that ends in `**` stands for all below it too.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Places(pub BTreeSet<String>);

/// The [`Places`] of a graph's columns.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnPlaces {
    /// Those of its edge columns.
    pub edges: Places,
    /// Those of its vertices' properties.
    pub vertices: Places,
}

impl Places {
    /// All that some `paths` of a load may name, unless through a link.
    pub fn below<'a>(paths: impl Iterator<Item = &'a str>) -> Self {
        let tables = paths.map(|path| split_version(path).map_or(path, |(table, _)| table));
        Self(tables.map(|path| text(&Path::new(path).join(ANY_FOLDERS))).collect())
    }

    /// Those of the `splits` that give a column, with their links resolved. A root that holds one, or a hard link to one, is added as it is spelled.
    pub(crate) fn of(splits: &[Split], roots: &[String]) -> Self {
        let with_columns = splits.iter().filter(|split| split.table.fields.len() > split.table.ids);
        let files = BTreeSet::from_iter(with_columns.map(|split| split.file.path.as_str()));
        if files.is_empty() {
            return Self::default();
        }
        let lazy_roots = LazyRoots::existing(roots);
        let mut resolved = BTreeMap::new();
        let mut folders = BTreeSet::new();
        let mut holders = BTreeSet::from_iter(roots_with_hard_links(&files, roots));
        for file in files {
            let file = without_links(file, &mut resolved);
            let holding = lazy_roots.on_the_way_to(&file).filter(|(_, root)| file.starts_with(root));
            holders.extend(holding.map(|(spelled, _)| spelled));
            folders.extend(file.parent().map(Path::to_owned));
        }
        let folders = joined(joined(folders, FEW, roots), MOST, &[]);
        Self(folders.iter().map(|folder| text(folder)).chain(holders.into_iter().map(Into::into)).collect())
    }

    /// One of the `roots` that holds any of these. It goes by their spelling.
    pub fn root_among<'a>(&self, roots: &'a [String]) -> Option<&'a String> {
        roots.iter().find(|root| self.0.iter().any(|place| lies_in(Path::new(place), Path::new(root))))
    }

    /// The same, for which the roots' links are followed too.
    fn root_behind_links(&self, roots: &[String]) -> Option<String> {
        let lazy_roots = LazyRoots::existing(roots);
        let holder = |place: &String| {
            let place = Path::new(place);
            lazy_roots.on_the_way_to(place).find(|(_, root)| lies_in(place, root)).map(|(spelled, _)| spelled)
        };
        self.root_among(roots).cloned().or_else(|| self.0.iter().find_map(holder).map(Into::into))
    }
}

impl Input {
    /// Refuses a user's load while a root holds a column that is closed to them, as it may if the root is newer than the grant.
    /// It opens no file, since an error may quote a value.
    pub(crate) fn check_roots_hold_nothing_closed(&self) -> Result<(), Error> {
        if self.closed.0.is_empty() {
            return Ok(());
        }
        let Some(root) = self.closed.root_behind_links(&self.load_roots) else { return Ok(()) };
        Err(Error::Options(format!(
            "you may load no files while the load root {root} holds a column that has not been granted to you; the operator \
             must move its files out of the root and load them anew, or grant it"
        )))
    }
}

/// Those of the `roots` in which any of the `files` has a name. None is looked at unless a file has several names.
fn roots_with_hard_links<'a>(files: &BTreeSet<&str>, roots: &'a [String]) -> Vec<&'a str> {
    let on_disks = files.iter().filter(|file| !roots.is_empty() && is_on_a_disk(file));
    let linked = on_disks.filter_map(|file| fs::metadata(file).ok()).filter(|file| file.nlink() > 1);
    let linked = BTreeSet::from_iter(linked.map(|file| (file.dev(), file.ino())));
    let roots = roots.iter().map(String::as_str);
    roots.filter(|root| !linked.is_empty() && is_on_a_disk(root) && holds_any(root, &linked)).collect()
}

/// Whether any of these devices and inodes lies below `root`. No link leads a user out of a root, so none is followed.
fn holds_any(root: &str, files: &BTreeSet<(u64, u64)>) -> bool {
    let mut unread = vec![PathBuf::from(root)];
    let mut searched = 0;
    while let Some(folder) = unread.pop() {
        let Ok(device) = fs::metadata(&folder).map(|folder| folder.dev()) else { continue };
        if files.range((device, 0)..=(device, u64::MAX)).next().is_none() {
            continue;
        }
        for entry in fs::read_dir(&folder).into_iter().flatten().flatten() {
            searched += 1;
            if searched > MOST_SEARCHED || files.contains(&(device, entry.ino())) {
                return true;
            }
            unread.extend(entry.file_type().is_ok_and(|kind| kind.is_dir()).then(|| entry.path()));
        }
    }
    false
}

/// Each folder is resolved once, and kept in `folders`.
fn without_links<'a>(file: &'a str, folders: &mut BTreeMap<&'a str, PathBuf>) -> PathBuf {
    match file.rsplit_once('/').filter(|_| is_on_a_disk(file) && !Path::new(file).is_symlink()) {
        Some((folder, name)) => {
            folders.entry(folder).or_insert_with(|| identity(&file[..=folder.len()])).join(name)
        }
        None => identity(file),
    }
}

/// Puts the folders above them in place of the deepest `folders`, until `most` are left or any more would take in one of the `roots`.
fn joined(mut folders: BTreeSet<PathBuf>, most: usize, roots: &[String]) -> BTreeSet<PathBuf> {
    let mut depth = folders.iter().map(|folder| folder.components().count()).max().unwrap_or(0);
    while folders.len() > most && depth > 1 {
        depth -= 1;
        let cut = |folder: PathBuf| {
            let above = PathBuf::from_iter(folder.components().take(depth));
            let takes_in = |root: &String| Path::new(root).starts_with(&above) && !above.starts_with(root);
            if above == folder || roots.iter().any(takes_in) { folder } else { above.join(ANY_FOLDERS) }
        };
        folders = folders.into_iter().map(cut).collect();
    }
    folders
}

/// Whether anything that the glob `place` stands for lies in `root`.
fn lies_in(place: &Path, root: &Path) -> bool {
    let mut names = place.components().map(Component::as_os_str);
    for of_root in root.components().map(Component::as_os_str) {
        let matches = |glob: Glob| glob.compile_matcher().is_match(of_root);
        match names.next().and_then(|name| name.to_str()) {
            Some(ANY_FOLDERS) => return true,
            Some(name) if name == of_root => {}
            Some(name) if crate::fixed_part(name) != name && Glob::new(name).is_ok_and(matches) => {}
            _ => return false,
        }
    }
    true
}

fn text(path: &Path) -> String {
    path.to_string_lossy().into_owned()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_held(places: &Places, root: &str) -> bool {
        places.root_among(&[root.to_owned()]).is_some()
    }

    #[test]
    fn a_path_lies_in_each_root_that_may_hold_one_of_its_files() {
        for (path, root, expected) in [
            ("/data/open/pay.csv", "/data/open/", true),
            ("/data/open-not/pay.csv", "/data/open", false),
            ("/data", "/data/open", true),
            ("/data/*/pay.csv", "/data/open", true),
            ("/data/pay-*.csv", "/data/open", false),
            ("/data/table@7", "/data/table", true),
            ("s3://bucket/open/pay", "s3://bucket/open", true),
            ("s3://bucket/pay", "s3://bucket/open", false),
            ("s3://other/open/pay", "s3://bucket", false),
        ] {
            assert_eq!(is_held(&Places::below([path].into_iter()), root), expected, "{path} in {root}");
        }
    }

    #[test]
    fn a_hard_link_counts_only_for_the_root_that_has_it() {
        let top = tempfile::tempdir().unwrap();
        let at = |name: &str| text(&top.path().join(name));
        ["open/deep", "other", "backup"].iter().for_each(|name| fs::create_dir_all(at(name)).unwrap());
        let (file, roots) = (at("pay.csv"), [at("open"), at("other")]);
        fs::write(&file, "wage").unwrap();
        let holders = || roots_with_hard_links(&[file.as_str()].into(), &roots);
        fs::hard_link(&file, at("backup/pay.csv")).unwrap();
        assert!(holders().is_empty());
        fs::hard_link(&file, at("open/deep/renamed.csv")).unwrap();
        assert_eq!(holders(), [at("open")]);
    }

    #[test]
    fn many_folders_are_joined_without_taking_in_a_root_beside_them() {
        for top in ["/data", "s3://bucket"] {
            let hours = (0..5000).map(|hour| format!("{top}/day={}/hour={hour}", hour / 50).into());
            let root = format!("{top}/open");
            let folders = joined(hours.collect(), FEW, std::slice::from_ref(&root));
            let places = Places(folders.iter().map(|folder| text(folder)).collect());
            assert_eq!(places.0.len(), 100);
            assert!(!is_held(&places, &root));
            assert!(is_held(&places, top) && is_held(&places, &format!("{top}/day=3/hour=151")));
        }
    }
}
