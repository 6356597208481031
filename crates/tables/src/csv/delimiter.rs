//! Which character parts a file's fields, if its first lines leave no doubt.

use super::line::Line;
use crate::survey::IdColumn;
use crate::text::value;

/// Tabs, commas, semicolons, bars and control characters, such as Hive's byte 1. A space is a delimiter only if it must be.
fn is_delimiter(byte: u8) -> bool {
    b",;|".contains(&byte) || (byte.is_ascii_control() && !b"\0\r\n".contains(&byte))
}

/// The delimiters that a `line` has outside quotes.
pub fn candidates(line: &[u8], quote: Option<u8>) -> Vec<u8> {
    let mut is_used = [false; 256];
    let unquoted = line.trim_ascii().split(|&byte| Some(byte) == quote).step_by(2);
    unquoted.flatten().for_each(|&byte| is_used[usize::from(byte)] = true);
    let all = (0..=u8::MAX).filter(|&byte| is_delimiter(byte)).chain([b' ']);
    all.filter(|&byte| is_used[usize::from(byte)]).collect()
}

/// The delimiter of a file that starts with these `lines`, or those that it might have.
pub fn find(lines: &[&[u8]], quote: Option<u8>, ids: &[IdColumn]) -> Result<u8, Vec<u8>> {
    let candidates = candidates(lines[0], quote);
    let first = |delimiter| Line::new(lines[0], delimiter, quote);
    match candidates[..] {
        [] => return Ok(b','),
        [only] => return Ok(only),
        _ => {}
    }
    let names_ids = |delimiter: &&u8| first(**delimiter).has_all(ids.iter().map(|id| id.name));
    // One number before a space may be the start of an address.
    let gives_numbers = |&&delimiter: &&u8| {
        first(delimiter).starts_with_numbers(if delimiter == b' ' { 2 } else { ids.len() })
    };
    if let Some(&evident) =
        candidates.iter().find(names_ids).or_else(|| candidates.iter().find(gives_numbers))
    {
        return Ok(evident);
    }

    let cuts_evenly = |&delimiter: &u8| {
        let lines = lines.iter().map(|line| Line::new(line, delimiter, quote));
        let width = first(delimiter).fields.len();
        lines.take_while(|line| !line.is_open).all(|line| line.fields.len() == width)
    };
    let has_tab = candidates.contains(&b'\t');
    // `ann bob<TAB>5` may be two ids and a weight.
    let may_end_in_weight = || {
        let [by_tab, by_space] = [b'\t', b' '].map(|delimiter| first(delimiter).fields);
        by_tab.len() == 2 && by_space.len() == 3 && value::is_number(by_tab[1]) && cuts_evenly(&b' ')
    };
    if has_tab && ids.len() == 2 && may_end_in_weight() {
        return Err(candidates);
    }
    let mut rivals = candidates.clone();
    rivals.retain(|&delimiter| delimiter != b' ' || !has_tab);
    if rivals.iter().any(|delimiter| *delimiter != b' ' && cuts_evenly(delimiter)) {
        rivals.retain(cuts_evenly);
    }
    // Ids come first, and may have spaces. If they hold another delimiter, the line was cut at the wrong one.
    let leaves_ids_whole = |&&delimiter: &&u8| {
        let is_other = |byte: &u8| *byte != b' ' && *byte != delimiter && rivals.contains(byte);
        !first(delimiter).fields.iter().take(2).any(|id| id.iter().any(is_other))
    };
    match Vec::from_iter(rivals.iter().filter(leaves_ids_whole))[..] {
        [&only] if only != b' ' => Ok(only),
        _ => Err(candidates),
    }
}

/// A delimiter as `--delimiter` takes it.
pub fn spell(delimiter: u8) -> String {
    format!("'{}'", delimiter.escape_ascii())
}
