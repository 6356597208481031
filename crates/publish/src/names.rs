//! The names that Phantom gives to what it puts in a user's folder.

pub use phantom_tables::{NAMING_PREFIX, TURN_PREFIX};

use crate::{DRAFT_PREFIX, DRAFT_SUFFIX_LENGTH, RESULT_FILE, STAGED_PREFIX};

/// What follows the name of a file that is set aside. DuckDB looks into hidden folders, and would read `*.parquet` there.
pub const ASIDE_SUFFIX: &str = ".phantom-aside";
pub const ID_DIGITS: usize = 16;
pub(super) const MARK_PREFIX: &str = ".owner-";

/// Whether Phantom gives this name to a file of a table.
pub(super) fn is_table_name(name: &str) -> bool {
    is_download(name) || exported_part(name).is_some()
}

pub(super) fn is_download(name: &str) -> bool {
    without_aside_suffix(name) == RESULT_FILE
}

fn without_aside_suffix(name: &str) -> &str {
    name.strip_suffix(ASIDE_SUFFIX).unwrap_or(name)
}

/// Reads `part-VERSION-SHARD.parquet`, or `part-VERSION-SHARD-TURN.parquet`.
pub(super) fn exported_part(name: &str) -> Option<(&str, u32)> {
    let stem = without_aside_suffix(name).strip_prefix("part-")?.strip_suffix(".parquet")?;
    let before_turn = || stem.rsplit_once('-').filter(|(_, turn)| is_hash(turn)).map(|(rest, _)| rest);
    version_and_shard(stem).or_else(|| version_and_shard(before_turn()?))
}

/// Reads `VERSION-SHARD`.
pub fn version_and_shard(text: &str) -> Option<(&str, u32)> {
    let (version, shard) = text.split_once('-')?;
    let number = shard.parse().ok().filter(|number| format!("{number:05}") == shard)?;
    is_hash(version).then_some((version, number))
}

/// Whether `text` is sixteen hexadecimal digits.
pub(super) fn is_hash(text: &str) -> bool {
    text.len() == 16 && text.bytes().all(|byte| byte.is_ascii_hexdigit())
}

pub fn is_staged(name: &str) -> bool {
    name.strip_prefix(STAGED_PREFIX).and_then(|rest| version_and_shard(rest.split('.').next()?)).is_some()
}

pub fn is_draft(name: &str) -> bool {
    name.strip_prefix(DRAFT_PREFIX).is_some_and(|suffix| {
        suffix.len() == DRAFT_SUFFIX_LENGTH && suffix.bytes().all(|byte| byte.is_ascii_alphanumeric())
    })
}

pub(super) fn is_turn(name: &str) -> bool {
    name.strip_prefix(TURN_PREFIX).is_some_and(is_hash)
}

/// Whether a file of this `name` is a naming, which is called `.naming-VERSION-TURN`.
pub fn is_naming(name: &str) -> bool {
    version_and_turn(name).is_some()
}

pub fn version_and_turn(naming: &str) -> Option<(&str, &str)> {
    naming
        .strip_prefix(NAMING_PREFIX)?
        .split_once('-')
        .filter(|(version, id)| is_hash(version) && is_hash(id))
}
