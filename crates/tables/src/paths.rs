//! What a path or a file's name says by itself.

use std::path::{Path, PathBuf};

use phantom_store::file::File;

const WILDCARDS: [char; 4] = ['*', '?', '[', '{'];
pub const ANY_FOLDERS: &str = "**";
/// How the name of a file that Spark writes begins.
pub const PART: &str = "part-";

/// Something that is equal for all spellings of one path.
pub fn identity(path: &str) -> PathBuf {
    phantom_store::of(path).resolve(path).unwrap_or_else(|_| path.into())
}

/// The folder before the first name that has a wildcard, with its slash, or all of a `path` that has none.
pub fn fixed_part(path: &str) -> &str {
    path.find(WILDCARDS).map_or(path, |first| &path[..path[..first].rfind('/').map_or(0, |slash| slash + 1)])
}

pub fn starts_with_uuid(name: &str) -> bool {
    let is_hex = |part: &&str| part.bytes().all(|byte| byte.is_ascii_hexdigit());
    name.split('-').take(5).filter(is_hex).map(str::len).eq([8, 4, 4, 4, 12])
}

/// The id of the job that wrote a `file`, if it is named as Spark's are: `part-00000-UUID-c000.csv`.
pub fn job_of(file: &File) -> Option<&str> {
    let (_task, rest) = file.path.rsplit('/').next()?.strip_prefix(PART)?.split_once('-')?;
    rest.get(..36).filter(|id| starts_with_uuid(id))
}

pub fn extension(file: &File) -> Option<String> {
    Path::new(&file.path).extension().map(|extension| extension.to_string_lossy().to_ascii_lowercase())
}
