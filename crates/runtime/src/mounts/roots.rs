//! Finds which of the folders that are open to users holds a path. One of them may be on a mount that hangs, which must
//! not hold up the use of the others.

use std::cell::OnceCell;
use std::path::{Path, PathBuf};

use super::MountTable;

/// Some roots, each of which has its links resolved when it is first needed.
pub struct LazyRoots {
    roots: Vec<Root>,
    resolve: fn(&str) -> Option<PathBuf>,
}

struct Root {
    path: String,
    mount: String,
    resolved: OnceCell<Option<PathBuf>>,
}

impl LazyRoots {
    /// Roots that count only if they exist.
    pub fn existing(roots: &[String]) -> Self {
        Self::new(roots, &MountTable::read(), |root| Path::new(root).canonicalize().ok())
    }

    /// Roots whose links are resolved by `resolve`.
    pub fn new(roots: &[String], table: &MountTable, resolve: fn(&str) -> Option<PathBuf>) -> Self {
        let root = |path: &String| Root {
            path: path.clone(),
            mount: table.mount_behind_links(path),
            resolved: OnceCell::new(),
        };
        Self { roots: roots.iter().map(root).collect(), resolve }
    }

    /// The innermost root that holds a `path` which has no links. A root on another mount can hold it only by being a link,
    /// and is asked only if no other does.
    pub fn holding(&self, path: &Path) -> Option<&Path> {
        [true, false].into_iter().find_map(|is_on_the_way| {
            let roots = self.roots.iter().filter(|root| path.starts_with(&root.mount) == is_on_the_way);
            let resolved = roots.filter_map(|root| self.resolved(root));
            resolved.filter(|root| path.starts_with(root)).max_by_key(|root| root.as_os_str().len())
        })
    }

    /// The roots whose mounts are on the way to `path`, each as it is spelled and with its links resolved. No other mount is asked.
    pub fn on_the_way_to<'a>(&'a self, path: &Path) -> impl Iterator<Item = (&'a str, &'a Path)> {
        let roots = self.roots.iter().filter(|root| path.starts_with(&root.mount));
        roots.filter_map(|root| Some((root.path.as_str(), self.resolved(root)?)))
    }

    fn resolved<'a>(&self, root: &'a Root) -> Option<&'a Path> {
        root.resolved.get_or_init(|| (self.resolve)(&root.path)).as_deref()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_root_on_another_mount_is_not_asked_about_a_path_that_a_root_on_its_own_holds() {
        let table = MountTable::parse("a:/ /a nfs rw 0 0\nb:/ /b nfs rw 0 0");
        let paths = ["/a/open", "/b/open", "/b/open/inner"].map(String::from);
        let resolve = |root: &str| {
            assert!(root.starts_with("/b"), "it hangs");
            Some(root.into())
        };
        let roots = LazyRoots::new(&paths, &table, resolve);
        assert_eq!(roots.holding(Path::new("/b/open/inner/edges")), Some(Path::new("/b/open/inner")));

        let linked = LazyRoots::new(&paths[..1], &table, |_| Some("/b/target".into()));
        assert!(linked.holding(Path::new("/b/target/edges")).is_some());
        assert!(linked.holding(Path::new("/b/other")).is_none());
    }
}
