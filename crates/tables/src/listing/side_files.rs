//! Files that a warehouse writes beside a table's parts, and that hold no rows: Redshift's manifest and Athena's metadata.

use std::collections::BTreeSet;

use phantom_store::file::File;
use phantom_store::{Error, Walk};
use serde::Deserialize;

/// Redshift appends this to the prefix of the parts that it unloads.
const MANIFEST: &str = "manifest";
/// A longer file is not taken for a manifest.
const LONGEST_MANIFEST: u64 = 8 << 20;

#[derive(Deserialize)]
struct Manifest {
    entries: Vec<Part>,
}

#[derive(Deserialize)]
struct Part {
    url: String,
}

/// Takes the side files out of the sorted `files` below `path`. If the folder `is_whole`, a manifest must list just its parts.
pub fn remove(path: &str, files: &mut Vec<File>, is_whole: bool, walk: &Walk) -> Result<(), Error> {
    let mut side_files = BTreeSet::new();
    let mut manifests = Vec::new();
    let has = |path: &str| files.binary_search_by(|file| file.path.as_str().cmp(path)).is_ok();
    for file in files.iter().filter(|file| !file.below(path).is_empty()) {
        if let Some(query) = file.path.strip_suffix(".metadata") {
            let list = format!("{query}-manifest.csv");
            if has(query) || has(&list) {
                side_files.extend([file.path.clone(), list]);
            }
        } else if file.path.ends_with(MANIFEST) && file.len <= LONGEST_MANIFEST {
            let mut file = file.clone();
            walk.confine(&mut file).map_err(|error| Error::at(path, error))?;
            if serde_json::from_slice::<Manifest>(&file.head(file.len as _)?).is_ok() {
                side_files.insert(file.path.clone());
                manifests.push(file);
            }
        }
    }
    files.retain(|file| !side_files.contains(&file.path));
    manifests.iter().filter(|_| is_whole).try_for_each(|manifest| check_parts(manifest, files))
}

/// Fails if a part that a `manifest` lists is not among the sorted `files`, or if a file with its prefix is not listed. An
/// unload that overwrites a larger one leaves such files.
fn check_parts(manifest: &File, files: &[File]) -> Result<(), Error> {
    let Manifest { entries } = serde_json::from_slice(&manifest.head(manifest.len as _)?)
        .map_err(|error| Error::at(manifest, error.to_string()))?;
    let prefix = &manifest.path[..manifest.path.len() - MANIFEST.len()];
    let folder = prefix.rfind('/').map_or(0, |slash| slash + 1);
    let from_prefix = &files[files.partition_point(|file| file.path.as_str() < prefix)..];
    // Redshift numbers its parts, or puts them in partitions. Any other name has a longer prefix, and so another manifest.
    let is_part = |file: &&File| {
        let rest = &file.path[prefix.len()..];
        rest.starts_with(|first: char| first.is_ascii_digit()) || rest.contains('=')
    };
    let with_prefix = from_prefix.iter().take_while(|file| file.path.starts_with(prefix));
    let present = BTreeSet::from_iter(with_prefix.clone().map(|file| &file.path[folder..]));
    let mut unlisted = BTreeSet::from_iter(with_prefix.filter(is_part).map(|file| &file.path[folder..]));
    let refuse = |what: String| {
        let advice = "unload the table again into an empty folder, or choose its files with a glob";
        Err(Error::at(manifest, format!("this is Redshift's manifest, and {what}; {advice}")))
    };
    for Part { url } in &entries {
        // The folder may have been copied from where it was written.
        let mut ends = url.match_indices('/').map(|(slash, _)| &url[slash + 1..]);
        match ends.find(|end| present.contains(end)) {
            Some(part) => unlisted.remove(part),
            None => return refuse(format!("the part {url:.200} that it lists is not here")),
        };
    }
    unlisted.first().map_or(Ok(()), |part| refuse(format!("it does not list {part}")))
}
