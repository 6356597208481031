//! Where users may load from, and export to.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use phantom_api::{ErrorKind, Result};
use phantom_runtime::mounts::{LazyRoots, MountTable};

use crate::access::Caller;

/// How the name of the file begins that gives a folder in an export root to a user.
const MARK_PREFIX: &str = ".owner-";

/// The folders and `s3://` prefixes that the operator has opened to users. By default there are none.
#[derive(Clone, Default)]
pub struct Roots(pub Vec<String>);

impl Roots {
    /// The paths with their links resolved, if they and everything in them lie under a root. Blocks on the disk, and
    /// reads no folder twice.
    ///
    /// A path that is missing gets the same answer as one that is forbidden, so users cannot probe the disk.
    pub(crate) fn admit_all(&self, paths: &[String]) -> Result<Vec<String>> {
        let mut folders = BTreeSet::new();
        let roots = LazyRoots::existing(&self.0);
        paths.iter().map(|path| self.admit_beside(path, &roots, &mut folders)).collect()
    }

    fn admit_beside(&self, path: &str, roots: &LazyRoots, folders: &mut BTreeSet<PathBuf>) -> Result<String> {
        let admitted = match path.starts_with("s3://") {
            true => self.holds_object(path).then(|| path.to_owned()),
            false => Self::resolve(Path::new(path), roots, 0, folders)
                .and_then(|path| path.to_str().map(str::to_owned)),
        };
        admitted.ok_or_else(|| {
            let allowed = self.describe();
            ErrorKind::Forbidden.because(format!(
                "{path} is missing or outside the roots that users may load from ({allowed}); \
                 the operator adds one with --load-root"
            ))
        })
    }

    /// Those of the `paths` that the `caller` may name, to judge by their spelling. It asks no mount.
    pub(crate) fn spelled_within(&self, caller: &Caller, mut paths: Vec<String>) -> Vec<String> {
        if caller.user().is_some() {
            paths.retain(|path| self.0.iter().any(|root| Path::new(path).starts_with(root)));
        }
        paths
    }

    fn describe(&self) -> String {
        if self.0.is_empty() { "none".to_owned() } else { self.0.join(", ") }
    }

    fn holds_object(&self, url: &str) -> bool {
        let plain = !url.contains(['%', '\\']) && url.split('/').all(|segment| segment != "..");
        plain && self.0.iter().any(|root| Path::new(url).starts_with(root))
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
                Self::resolve(&entry.ok()?.path(), roots, depth + 1, admitted)?;
            }
            admitted.insert(path.clone());
        }
        Some(path)
    }
}

/// The one spelling of a folder that an export writes to, which need not exist yet. If `roots` are given, it must lie
/// under one of them once its links are resolved, and that root is returned too. Blocks on the disk.
pub(crate) fn destination(path: &str, roots: Option<&Roots>) -> Result<(String, Option<String>)> {
    const LONGEST: usize = 1024;
    if path.len() > LONGEST || path.split('/').any(|segment| segment == "..") {
        return Err(
            ErrorKind::Invalid.because(format!("a destination has at most {LONGEST} bytes, and no `..`"))
        );
    }
    if let Some(name) = path.split('/').find(|segment| segment.starts_with(MARK_PREFIX)) {
        let reason = format!("a name like `{name}` says whose a folder is, so no destination may have one");
        return Err(ErrorKind::Invalid.because(reason));
    }
    let admitted = spelling(path).and_then(|spelled| match roots {
        None => Some((spelled, None)),
        Some(roots) if path.starts_with("s3://") && !roots.holds_object(path) => None,
        Some(roots) => {
            let roots =
                LazyRoots::new(&roots.0, &MountTable::read(), |root| spelling(root).map(PathBuf::from));
            let innermost = roots.holding(Path::new(&spelled))?.to_str()?.to_owned();
            Some((spelled, Some(innermost)))
        }
    });
    admitted.ok_or_else(|| match roots {
        None => ErrorKind::Invalid.because(format!("cannot write to {path}: it leads through a broken link")),
        Some(roots) => ErrorKind::Forbidden.because(format!(
            "{path} is outside the roots that users may export to ({}); the operator adds one with --export-root",
            roots.describe()
        )),
    })
}

fn spelling(path: &str) -> Option<String> {
    match path.starts_with("s3://") {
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
        fn admit(&self, path: &str) -> Result<Vec<String>> {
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
        for folder in ["open/edges", "open/trap", "open-not"] {
            fs::create_dir_all(at(folder)).unwrap();
        }
        fs::write(at("open-not/secret.csv"), "").unwrap();
        std::os::unix::fs::symlink(at("open-not/secret.csv"), at("open/trap/edges.csv")).unwrap();

        let roots = Roots(vec![at("open")]);
        assert!(roots.admit(&at("open/edges")).is_ok());
        for path in ["open-not", "open/../open-not", "open/trap", "open/trap/edges.csv", "open/missing"] {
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
    fn a_user_has_only_the_stores_of_the_roots_watched() {
        let roots = Roots(vec!["/shared/open".into(), "s3://bucket/graphs".into()]);
        let within = ["/shared/open/edges", "s3://bucket/graphs/monday"].map(String::from);
        let outside = ["/shared", "/shared/open-not", "s3://bucket", "s3://other/graphs"].map(String::from);
        let all = [&within[..], &outside].concat();
        let user = Caller::User("eve".into());
        assert_eq!(roots.spelled_within(&user, all.clone()), within);
        assert!(Roots::default().spelled_within(&user, all.clone()).is_empty());
        assert_eq!(roots.spelled_within(&Caller::Operator, all.clone()), all);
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
}
