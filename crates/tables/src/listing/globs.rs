//! Finds what a path with wildcards names, one folder at a time, so that nothing beside the matches is listed.
//!
//! `*`, `?`, `[a-z]` and `{a,b}` stand for parts of one name, and `**` for any number of folders. A wildcard matches no
//! hidden name, but the search follows those that start with `_` all the same, to tell what it has passed over.

use std::collections::BTreeSet;
use std::io::{self, ErrorKind};
use std::path::Path;

use globset::{Glob, GlobBuilder};
use percent_encoding::percent_decode_str;
use phantom_store::file::{File, is_hidden, partitions_in};
use phantom_store::{Cause, Error, Outage, Walk};
use regex::{Regex, RegexBuilder};

use super::hidden::may_hide_rows;
use crate::paths::{ANY_FOLDERS, fixed_part, identity};

/// How many folders and files one glob may have looked into.
const MOST_LOOKS: usize = 1 << 20;
/// How many names it may have from its first wildcard on.
const MOST_NAMES: usize = 64;

/// What a glob has matched in one folder.
#[derive(Default)]
pub struct Match {
    pub folder: String,
    /// The path of each file or folder, and the file itself if the listing has told all about it.
    pub children: Vec<(String, Option<File>)>,
    /// The hidden entries beside them.
    pub hidden: Vec<File>,
    /// The files and folders that it would have matched, had no name on their way been hidden.
    pub passed_over: Vec<File>,
    /// How many entries are not hidden, or are named in full.
    pub visible: usize,
}

/// A folder to look into, which may turn out to be a file.
struct Lead {
    folder: String,
    /// Whether the way to it has a hidden name that a wildcard stood for.
    is_hidden: bool,
}

/// What `path` matches, unless it is no glob. Nor is it one if a file or a folder has that very name.
pub fn expand(path: &str, walk: &Walk) -> Result<Option<Vec<Match>>, Error> {
    let store = phantom_store::of(path);
    let base = fixed_part(path);
    if base == path || exists(path)? {
        return Ok(None);
    }
    let mut names = Vec::from_iter(path[base.len()..].split('/').filter(|name| !["", "."].contains(name)));
    if names.len() > MOST_NAMES || names.contains(&"..") {
        return Err(Error::at(
            path,
            format!("a glob has at most {MOST_NAMES} names after its first wildcard, and no `..`"),
        ));
    }
    // A folder stands for all that is below it.
    if let Some(last) = names.last_mut().filter(|last| **last == ANY_FOLDERS) {
        *last = "*";
    }
    let mut search = Search { glob: path, walk, looks: 0, dotted: Vec::new() };
    let mut folders =
        vec![Lead { folder: if base.is_empty() { "./" } else { base }.to_owned(), is_hidden: false }];
    let mut matches = Vec::new();
    for name in names {
        search.note_dotted(&matches);
        matches.clear();
        if name == ANY_FOLDERS {
            folders = search.with_all_below(folders)?;
        } else {
            matches = search.matches_in(&folders, name)?;
            folders = subfolders(&matches).collect();
        }
    }
    if path.ends_with('/') {
        for found in &mut matches {
            let is_file =
                |path: &str| store.names(path, "", 1).is_err_and(|it| it.kind() == ErrorKind::NotADirectory);
            found.children.retain(|(path, file)| file.is_none() && !is_file(path));
            found.passed_over.retain(|file| file.version.is_empty() && !is_file(&file.path));
        }
    }
    if matches.iter().all(|found| found.children.is_empty()) {
        // A folder that has not been mounted here looks the same.
        return Err(Error::at(path, Cause::Store("this glob matches nothing".into(), None)));
    }
    matches.append(&mut search.dotted);
    Ok(Some(matches))
}

/// Whether a file or a folder has this very name.
pub fn exists(path: &str) -> Result<bool, Error> {
    let store = phantom_store::of(path);
    Ok(is_so(path, store.names(path, "", 1).map(|names| !names.is_empty()))? || is_so(path, store.has(path))?)
}

/// A question about `path` that could not be answered counts as a no, unless that may pass.
fn is_so(path: &str, answer: io::Result<bool>) -> Result<bool, Error> {
    answer.or_else(|error| Outage::behind(&error).map_or(Ok(false), |_| Err(Error::at(path, error))))
}

struct Search<'a> {
    glob: &'a str,
    walk: &'a Walk,
    looks: usize,
    /// The names with a `.` in front that it has not followed.
    dotted: Vec<Match>,
}

impl Search<'_> {
    /// What matches a `pattern` for one name in each of `folders`. Those may have turned out to be files.
    fn matches_in(&mut self, folders: &[Lead], pattern: &str) -> Result<Vec<Match>, Error> {
        let glob = GlobBuilder::new(pattern).empty_alternates(true).build();
        let glob =
            glob.map_err(|error| Error::at(self.glob, format!("this is no glob: {}", error.kind())))?;
        let matcher = by_characters(&glob).ok_or_else(|| Error::at(self.glob, "this glob is too large"))?;
        self.looks += folders.len();
        if self.looks > MOST_LOOKS {
            return Err(Error::at(self.glob, format!("this glob leads into more than {MOST_LOOKS} folders")));
        }
        let mut matches = Vec::new();
        for &Lead { ref folder, is_hidden: is_in_hidden } in folders {
            let children = match phantom_store::of(folder).children(folder, self.walk) {
                Err(error) if error.kind() == ErrorKind::NotADirectory => continue,
                Err(error) if is_in_hidden && Outage::behind(&error).is_none() => continue,
                children => children.map_err(|error| Error::at(folder, error))?,
            };
            let mut found = Match { folder: folder.clone(), ..Match::default() };
            for (name, file) in children {
                let path = format!("{}/{name}", folder.trim_end_matches('/'));
                let is_hidden = is_hidden(&name) && name != pattern;
                let is_match = name == pattern || matcher.is_match(&name);
                let entry = || file.clone().unwrap_or_else(|| File::unpinned(path.clone(), 0));
                if is_hidden {
                    found.hidden.push(entry());
                    found.passed_over.extend((is_match && may_hide_rows(&name)).then(entry));
                } else if is_in_hidden {
                    found.passed_over.extend(is_match.then(entry));
                } else {
                    found.visible += 1;
                    found.children.extend(is_match.then_some((path, file)));
                }
            }
            matches.push(found);
        }
        Ok(matches)
    }

    /// The `folders` and all below them. Links may lead to one in many ways, or in a loop, and it is taken once in each partition.
    fn with_all_below(&mut self, mut folders: Vec<Lead>) -> Result<Vec<Lead>, Error> {
        let mut seen = BTreeSet::new();
        let mut all = Vec::new();
        while !folders.is_empty() {
            folders.retain(|it| seen.insert((identity(&it.folder), partitions_in(&it.folder), it.is_hidden)));
            let matches = self.matches_in(&folders, "*")?;
            self.note_dotted(&matches);
            all.extend(std::mem::replace(&mut folders, subfolders(&matches).collect()));
        }
        Ok(all)
    }

    /// Keeps the names with a `.` in front among some `matches` that are only on the way.
    fn note_dotted(&mut self, matches: &[Match]) {
        for Match { folder, passed_over, .. } in matches {
            let may_be_folder = |file: &&File| file.version.is_empty() && !Path::new(&file.path).is_file();
            let dotted = passed_over.iter().filter(|file| file.below(folder).starts_with('.'));
            let passed_over = Vec::from_iter(dotted.filter(may_be_folder).cloned());
            if !passed_over.is_empty() {
                self.dotted.push(Match { folder: folder.clone(), passed_over, ..Match::default() });
            }
        }
    }
}

/// The matches that are not known to be files.
fn subfolders(matches: &[Match]) -> impl Iterator<Item = Lead> {
    matches.iter().flat_map(|found| {
        let visible = found.children.iter().filter(|(_, file)| file.is_none());
        let is_followed =
            |file: &&File| file.version.is_empty() && !file.below(&found.folder).starts_with('.');
        let hidden = found.passed_over.iter().filter(is_followed);
        visible
            .map(|(path, _)| Lead { folder: path.clone(), is_hidden: false })
            .chain(hidden.map(|file| Lead { folder: file.path.clone(), is_hidden: true }))
    })
}

/// What matches a name as `glob` does, but a character at a time. Its own expression goes by bytes, which it spells as `\xc3`.
fn by_characters(glob: &Glob) -> Option<Regex> {
    let parts = glob.regex().strip_prefix("(?-u)")?.split(r"\\");
    let encoded = Vec::from_iter(parts.map(|part| part.replace('%', "%25").replace(r"\x", "%"))).join(r"\\");
    RegexBuilder::new(&percent_decode_str(&encoded).decode_utf8().ok()?)
        .dot_matches_new_line(true)
        .build()
        .ok()
}
