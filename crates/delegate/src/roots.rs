//! Where users may load from, and export to.

use std::collections::BTreeSet;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use percent_encoding::percent_decode_str;
use phantom_runtime::mounts::{LazyRoots, MountTable};
use phantom_store::{Cause, Cloud, Error};
use phantom_tables::{fixed_part, split_version};
use serde::{Deserialize, Serialize};

/// The folders and the prefixes in object stores that the operator has opened to users. By default there are none.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Roots(pub Vec<String>);

impl Roots {
    /// Fails unless the paths and everything in them lie under a root, wherever links lead. Blocks on the disk, and
    /// reads no folder twice.
    ///
    /// A path that is missing gets the same answer as one that is forbidden, so users cannot probe the disk.
    pub(crate) fn admit_all(&self, paths: &[String]) -> Result<(), Error> {
        let mut folders = BTreeSet::new();
        let roots = LazyRoots::existing(&self.0);
        let mut is_admitted = |path: &str| match Cloud::of(path).is_some() {
            true => self.holds_object(path),
            false => Self::admits_on_disk(path, &roots, &mut folders),
        };
        match paths.iter().find(|path| !is_admitted(path)) {
            None => Ok(()),
            Some(path) => {
                Err(Error::at(path, Cause::Store("it is missing or outside the roots".into(), None)))
            }
        }
    }

    /// Of a glob only the folder that it starts in is judged here. Its listing keeps to the roots, as every listing does.
    fn admits_on_disk(path: &str, roots: &LazyRoots, folders: &mut BTreeSet<PathBuf>) -> bool {
        if fs::symlink_metadata(path).is_ok() {
            return Self::resolve(Path::new(path), roots, 0, folders).is_some();
        }
        let is_within = |place: &Path| Some(roots.holding(&place.canonicalize().ok()?).is_some());
        let base = fixed_part(path);
        // A folder's name may look like a glob. What is missing behind it must be refused like what is there.
        let is_glob_within = || {
            is_within(Path::new(base)) == Some(true)
                && Path::new(path).ancestors().find_map(is_within) == Some(true)
        };
        split_version(path)
            .is_some_and(|(table, _)| Self::resolve(Path::new(table), roots, 0, folders).is_some())
            || (base != path && is_glob_within())
    }

    /// The `paths`, if all are spelled within the roots, and otherwise none. It asks no mount.
    pub(crate) fn if_spelled_within(&self, paths: &[String]) -> Vec<String> {
        if paths.iter().all(|path| self.holds_spelling(path)) { paths.to_vec() } else { Vec::new() }
    }

    fn holds_spelling(&self, path: &str) -> bool {
        path.split('/').all(|name| name != "..")
            && self.0.iter().any(|root| Path::new(path).starts_with(root))
    }

    /// The roots, for a message.
    pub fn describe(&self) -> String {
        if self.0.is_empty() { "none".to_owned() } else { self.0.join(", ") }
    }

    /// A `%` is part of the key, as in a partition's name. But a proxy before the store may decode it once more, so the
    /// path must not climb out even then.
    fn holds_object(&self, url: &str) -> bool {
        let climbs = percent_decode_str(url).decode_utf8_lossy().split(['/', '\\']).any(|name| name == "..");
        !climbs && !url.contains('\\') && self.holds_spelling(url)
    }

    /// Links can lead to one folder in exponentially many ways, so those that have been `admitted` are not read again.
    fn resolve(
        path: &Path,
        roots: &LazyRoots,
        depth: usize,
        admitted: &mut BTreeSet<PathBuf>,
    ) -> Option<PathBuf> {
        // Links can form a loop.
        const DEEPEST: usize = 16;
        let path = path.canonicalize().ok().filter(|_| depth < DEEPEST)?;
        roots.holding(&path)?;
        if path.is_dir() && !admitted.contains(&path) {
            for entry in fs::read_dir(&path).ok()? {
                let entry = entry.ok()?.path();
                let has_vanished =
                    || fs::symlink_metadata(&entry).is_err_and(|it| it.kind() == ErrorKind::NotFound);
                if Self::resolve(&entry, roots, depth + 1, admitted).is_none() && !has_vanished() {
                    return None;
                }
            }
            admitted.insert(path.clone());
        }
        Some(path)
    }
}

/// Carries out [`Locate`](crate::tasks::Locate).
pub(crate) fn destination(path: &str, roots: Option<&Roots>) -> Option<(String, Option<String>)> {
    spelling(path).and_then(|spelled| match roots {
        None => Some((spelled, None)),
        Some(roots) if Cloud::of(path).is_some() && !roots.holds_object(path) => None,
        Some(roots) => {
            let roots =
                LazyRoots::new(&roots.0, &MountTable::read(), |root| spelling(root).map(PathBuf::from));
            let innermost = roots.holding(Path::new(&spelled))?.to_str()?.to_owned();
            Some((spelled, Some(innermost)))
        }
    })
}

fn spelling(path: &str) -> Option<String> {
    match Cloud::of(path).is_some() {
        true => Some(path.trim_end_matches('/').to_owned()),
        false => resolve_new(Path::new(path))?.to_str().map(str::to_owned),
    }
}

/// A path with the links resolved in as much of it as exists.
fn resolve_new(path: &Path) -> Option<PathBuf> {
    let existing = path.ancestors().find(|ancestor| ancestor.symlink_metadata().is_ok())?;
    let mut resolved = existing.canonicalize().ok()?;
    resolved.extend(path.strip_prefix(existing).ok()?);
    Some(resolved)
}

#[cfg(test)]
mod tests {
    use super::*;

    impl Roots {
        fn admit(&self, path: &str) -> Result<(), Error> {
            self.admit_all(&[path.to_owned()])
        }
    }

    #[test]
    fn a_folder_that_is_named_countless_times_is_admitted() {
        let dir = tempfile::tempdir().unwrap();
        (0..2000).for_each(|number| fs::write(dir.path().join(number.to_string()), "").unwrap());
        let path = dir.path().display().to_string();
        assert!(Roots(vec![path.clone()]).admit_all(&vec![path; 100_000]).is_ok());
    }

    #[test]
    fn no_path_or_link_leads_out_of_a_root() {
        let dir = tempfile::tempdir().unwrap();
        let at = |path: &str| dir.path().join(path).display().to_string();
        for folder in ["open/edges", "open/[old]", "open/trap", "open-not"] {
            fs::create_dir_all(at(folder)).unwrap();
        }
        fs::write(at("open-not/secret.csv"), "").unwrap();
        std::os::unix::fs::symlink(at("open-not/secret.csv"), at("open/trap/edges.csv")).unwrap();

        let roots = Roots(vec![at("open")]);
        assert!(roots.admit(&at("open/edges")).is_ok());
        assert!(roots.admit(&at("open/e*/*.csv")).is_ok());
        for path in [
            "open*/edges",
            "open-not/*",
            "open-not",
            "open/../open-not",
            "open/trap",
            "open/trap/edges.csv",
            "open/missing",
            "open/[old]/../../open-not",
            "open/[old]/../../missing",
        ] {
            assert!(roots.admit(&at(path)).is_err(), "{path}");
        }
    }

    #[test]
    fn a_folder_that_links_lead_to_in_countless_ways_is_admitted() {
        let dir = tempfile::tempdir().unwrap();
        let level = |number: usize| dir.path().join(number.to_string());
        (0..15).for_each(|number| fs::create_dir(level(number)).unwrap());
        for (number, link) in (0..14).flat_map(|number| (0..10).map(move |link| (number, link))) {
            std::os::unix::fs::symlink(level(number + 1), level(number).join(link.to_string())).unwrap();
        }
        let roots = Roots(vec![dir.path().display().to_string()]);
        assert!(roots.admit(&level(0).display().to_string()).is_ok());
    }

    #[test]
    fn only_paths_that_are_spelled_within_the_roots_are_taken_to_a_node() {
        let roots = Roots(vec!["/shared/open".into(), "s3://bucket/graphs".into()]);
        let within = ["/shared/open/edges", "s3://bucket/graphs/monday"].map(String::from);
        assert_eq!(roots.if_spelled_within(&within), within);
        assert!(Roots::default().if_spelled_within(&within).is_empty());
        for outside in
            ["/shared", "/shared/open-not", "/shared/open/../b", "s3://bucket", "s3://other/graphs"]
        {
            assert!(roots.if_spelled_within(&[within[0].clone(), outside.into()]).is_empty(), "{outside}");
        }
    }

    #[test]
    fn a_prefix_opens_only_whole_segments_below_it() {
        let roots = Roots(vec!["s3://bucket/graphs".into()]);
        assert!(roots.admit("s3://bucket/graphs/monday").is_ok());
        for url in
            ["s3://bucket/graphs-2", "s3://bucket/graphs/../x", "s3://bucket/graphs/%2e%2e/x", "s3://b"]
        {
            assert!(roots.admit(url).is_err(), "{url}");
        }
    }

    #[test]
    fn a_key_may_have_escapes_that_lead_nowhere_else() {
        let roots = Roots(vec!["s3://bucket/graphs".into(), "s3://bucket/50%25".into()]);
        for (key, is_within) in [
            ("graphs/hour=10%3A00", true),
            ("graphs/100%", true),
            ("graphs/to=a%2Fb%5Cc", true),
            ("50%25/edges", true),
            ("graphs/.%2E%2Fx", false),
            ("graphs/..%5cx", false),
            ("graphs%2Fx", false),
            ("%67raphs/x", false),
        ] {
            let url = format!("s3://bucket/{key}");
            assert_eq!(roots.admit(&url).is_ok(), is_within, "{url}");
            assert_eq!(destination(&url, Some(&roots)).is_some(), is_within, "{url}");
        }
    }
}
