//! Guesses about text that would change the answers if they were wrong, and that no error would reveal.

use phantom_format::columns::Field;

use crate::tables::csv::value::Sample;
use crate::tables::survey::{self, IdColumn, Survey};
use crate::tables::{IdKind, Input};

/// A column of text with at least this many numbers for each other value was probably meant to hold numbers.
const NUMBERS_FOR_A_STRAY: u64 = 9;

/// What a table's user should know of how it is read. Each doubt is given once, however many files raise it.
pub fn about(
    input: &Input,
    surveys: &[Survey],
    read: &[Field],
    id_columns: &[IdColumn],
    ids: IdKind,
) -> Vec<String> {
    let flags = id_columns.iter().map(|id| format!("--{}", id.flag)).collect::<Vec<_>>().join(" and ");
    let header = surveys.iter().find_map(|Survey { file, doubts, .. }| {
        let row = doubts.possible_header.as_ref()?;
        Some(format!("{file}: {row:?} is read as a row; if it is a header, name its ids with {flags}"))
    });
    let comment = surveys.iter().find_map(|Survey { file, doubts, .. }| {
        let line = doubts.possible_row.as_ref()?;
        Some(format!("{file}: {line:?} is read as a comment; if it is a row, quote its first field"))
    });
    let columns = read.iter().filter_map(|Field { name, .. }| {
        let Sample { numbers, others, stray, spelled_null, .. } = survey::sampled(surveys, name);
        if id_columns.iter().any(|id| id.name == name) {
            let null = spelled_null.filter(|_| ids == IdKind::Text)?;
            return Some(format!(
                "{null:?} in `{name}` is read as an id like any other, not as a missing one"
            ));
        }
        let stray =
            stray.filter(|_| numbers >= others * NUMBERS_FOR_A_STRAY && !input.types.contains_key(name))?;
        Some(format!("`{name}` is read as text, since it has {stray:?} among its numbers"))
    });
    header.into_iter().chain(comment).chain(columns).collect()
}
