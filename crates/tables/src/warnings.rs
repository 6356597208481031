//! Guesses about text that would change the answers if they were wrong, and that no error would reveal.
//!
//! A plan warns of what its samples met. Readers look at every line, and warn of whatever the plan has not.

use std::collections::BTreeSet;
use std::fmt::Display;

use phantom_format::columns::{Field, Kind};
use serde::{Deserialize, Serialize};

use crate::csv::value::Sample;
use crate::survey::{self, Found, IdColumn, Survey};
use crate::{IdKind, Input, Notes};
use phantom_store::file::File;

/// A column of text with at least this many numbers for each other value was probably meant to hold numbers.
const NUMBERS_FOR_A_STRAY: u64 = 9;

/// How many columns of a table are named in warnings of one kind. A snapshot's warnings are in the catalogue and in every
/// list of snapshots, so each quotes only the start of a name too.
const MOST_COLUMNS_NAMED: usize = 50;

/// Something that is warned of once for a table, however many lines raise it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Doubt {
    /// How many id columns the table has, which tells the two tables apart.
    pub ids: usize,
    pub topic: Topic,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Topic {
    /// A first row has no number in it.
    Header,
    /// A later row is the same as the header.
    RepeatedHeader,
    /// A comment looks like a row.
    Comment,
    /// A string spells NULL in the id column with this number.
    NullId(usize),
    /// `""` is read as NULL in a column of text.
    QuotedNull,
    /// A number in a column of floats has more digits than those keep.
    LongNumber,
    /// An id in the first row holds another delimiter.
    Delimiter,
    /// A line within quotes looks like a row.
    QuotedRow,
    /// An id starts with a byte order mark.
    ByteOrderMark,
    /// A word for NULL is read as text.
    NullText,
}

/// A doubt about one line. They are ordered by their doubt and then by their place, whoever read them first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Warning {
    pub(crate) doubt: Doubt,
    place: (String, u64),
    text: String,
}

impl Warning {
    /// What to tell the user, given the warnings of all readers.
    pub fn first_of_each(mut all: Vec<Self>) -> Vec<String> {
        all.sort();
        all.dedup_by_key(|warning| warning.doubt);
        all.into_iter().map(|warning| warning.text).collect()
    }

    fn at(ids: usize, topic: Topic, file: impl Display, offset: u64, text: String) -> Self {
        Self {
            doubt: Doubt { ids, topic },
            text: format!("{file}: {text}"),
            place: (file.to_string(), offset),
        }
    }

    pub(crate) fn header(ids: &[IdColumn], file: impl Display, line: &str) -> Self {
        let flags = ids.iter().map(|id| format!("--{}", id.flag)).collect::<Vec<_>>().join(" and ");
        let text = format!("{line:?} is read as a row; if it is a header, name its ids with {flags}");
        Self::at(ids.len(), Topic::Header, file, 0, text)
    }

    pub(crate) fn commented_header(ids: usize, file: impl Display, offset: u64, line: &str) -> Self {
        let text = format!(
            "{line:?} is read as a comment, so the ids are taken from the start of each row; if they are elsewhere, give the file a header"
        );
        Self::at(ids, Topic::Header, file, offset, text)
    }

    pub(crate) fn delimiter(ids: usize, file: impl Display, line: &str, delimiter: u8) -> Self {
        let delimiter = char::from(delimiter);
        let text = format!(
            "{line:?} is cut into fields at {delimiter:?}; if another character parts them, give the file a header"
        );
        Self::at(ids, Topic::Delimiter, file, 0, text)
    }

    pub(crate) fn quoted_row(ids: usize, file: impl Display, offset: u64, line: &str) -> Self {
        let text = format!(
            "{line:?} is read as part of a quoted field, of the row at byte {offset}; if it is a row, a stray quote has joined them"
        );
        Self::at(ids, Topic::QuotedRow, file, offset, text)
    }

    pub(crate) fn byte_order_mark(ids: usize, file: impl Display, offset: u64) -> Self {
        let text = format!(
            "the byte order mark at byte {offset} is read as part of an id; if files were joined there, load them as a folder"
        );
        Self::at(ids, Topic::ByteOrderMark, file, offset, text)
    }

    pub(crate) fn null_text(ids: usize, file: impl Display, offset: u64, name: &str, word: &str) -> Self {
        let text = format!(
            "{word:?} in `{name:.200}` is read as text like any other; if it means NULL, leave the field empty"
        );
        Self::at(ids, Topic::NullText, file, offset, text)
    }

    pub(crate) fn repeated_header(ids: usize, file: impl Display, offset: u64) -> Self {
        let text = format!("the line at byte {offset} repeats the header, and is read as a row");
        Self::at(ids, Topic::RepeatedHeader, file, offset, text)
    }

    pub(crate) fn comment(ids: usize, file: impl Display, offset: u64, line: &str) -> Self {
        let text = format!("{line:?} is read as a comment; if it is a row, quote its first field");
        Self::at(ids, Topic::Comment, file, offset, text)
    }

    pub(crate) fn quoted_null(ids: usize, file: impl Display, offset: u64, name: &str) -> Self {
        let text = format!(
            "\"\" in `{name:.200}` is read as NULL, since the file shows no other way to write that; if it is the empty \
             string, write the first line without quotes"
        );
        Self::at(ids, Topic::QuotedNull, file, offset, text)
    }

    pub(crate) fn long_number(ids: usize, file: impl Display, offset: u64, name: &str, number: &str) -> Self {
        let text = format!(
            "{number} in `{name:.200}` is rounded to a float, and so are the column's other values; to keep their digits, \
             write it to Parquet as a decimal"
        );
        Self::at(ids, Topic::LongNumber, file, offset, text)
    }

    /// `column` has the number and the name of an id column.
    pub(crate) fn null_id(
        ids: usize,
        file: impl Display,
        offset: u64,
        column: (usize, &str),
        id: &str,
    ) -> Self {
        let (number, name) = column;
        let text = format!("{id:?} in `{name:.200}` is read as an id like any other, not as a missing one");
        Self::at(ids, Topic::NullId(number), file, offset, text)
    }
}

/// Notes the string ids that spell NULL in a table's samples.
pub fn note_null_ids(surveys: &[Survey], id_columns: &[IdColumn], ids: IdKind, notes: &Notes) {
    for (number, IdColumn { name, .. }) in id_columns.iter().enumerate().filter(|_| ids == IdKind::Text) {
        for (file, found) in survey::found(surveys, name) {
            if let survey::Evidence::Sampled(Sample { spelled_null: Some(id), .. }) = &found.kind {
                let file = found.null_spelled_in.as_deref().unwrap_or(file);
                notes.add(Warning::null_id(id_columns.len(), file, 0, (number, name), id));
            }
        }
    }
}

/// Names the columns that no property can hold.
pub fn about_left_out(names: &[String]) -> Vec<String> {
    let warn = |name| format!("the column `{name:.200}` was left out; a property cannot have its type");
    first_few(names.iter().map(warn), "were left out, since a property cannot have their types")
}

/// Names those of a table's `properties` that another of its files spells in other capitals.
pub fn about_case(surveys: &[Survey], properties: &[Field]) -> Vec<String> {
    fn folded(name: &str) -> impl Iterator<Item = char> {
        name.chars().flat_map(char::to_lowercase)
    }
    let read = BTreeSet::from_iter(properties.iter().map(|field| &field.name));
    let columns =
        surveys.iter().flat_map(|survey| survey.columns.iter().map(|found| (&found.name, &survey.file)));
    let mut columns = Vec::from_iter(columns);
    columns.sort_by(|(a, _), (b, _)| folded(a).cmp(folded(b)));
    let warn = |alike: &[(&String, &File)]| {
        let (name, file) = alike.iter().find(|(name, _)| read.contains(name))?;
        let is_in_file = |other| alike.iter().any(|(name, place)| name == other && place == file);
        let (other, other_file) =
            alike.iter().take(MOST_COLUMNS_NAMED).find(|(other, _)| !is_in_file(other))?;
        Some(format!("`{name:.200}` of {file} and `{other:.200}` of {other_file} are read as two columns"))
    };
    let groups = columns.chunk_by(|(a, _), (b, _)| folded(a).eq(folded(b)));
    first_few(groups.filter_map(warn), "are spelled in two ways")
}

/// Names an id in text that is not spelled as the UUIDs are which another of the `id_columns` declares.
pub fn about_uuids(id_columns: &[(&File, &Found)]) -> Option<String> {
    let (first, _) = id_columns.iter().find(|(_, found)| matches!(found.kind, survey::Evidence::Uuid))?;
    let is_usual = |id: &str| id.len() == 36 && !id.bytes().any(|byte| byte.is_ascii_uppercase());
    id_columns.iter().find_map(|(file, found)| match &found.kind {
        survey::Evidence::Sampled(Sample { stray: Some(id), .. }) if !is_usual(id) => Some(format!(
            "{file}: the id {id:?} is none of the UUIDs in {first}, which are read in small letters and with hyphens"
        )),
        _ => None,
    })
}

/// The first of some `warnings` about columns, and then how many others `suffered` the same.
fn first_few(mut warnings: impl Iterator<Item = String>, suffered: &str) -> Vec<String> {
    let mut few = Vec::from_iter(warnings.by_ref().take(MOST_COLUMNS_NAMED));
    let others = warnings.count();
    few.extend((others > 0).then(|| format!("{others} more columns {suffered}")));
    few
}

/// Names those of a table's `properties` that a few words have made text of.
pub fn about_strays(input: &Input, surveys: &[Survey], properties: &[Field]) -> Vec<String> {
    let warn = |Field { name, kind, .. }: &Field| {
        let Sample { numbers, others, stray, spelled_null, .. } = survey::sampled(surveys, name);
        if let Some(null) = spelled_null.filter(|_| numbers + others == 0 && *kind == Kind::Text) {
            let advice =
                format!("if that means NULL, give its kind with --type {name:.200}=float or the like");
            return Some(format!(
                "`{name:.200}` is read as text, since its samples have only {null:?}; {advice}"
            ));
        }
        let stray = stray.filter(|_| numbers >= others * NUMBERS_FOR_A_STRAY)?;
        Some(format!("`{name:.200}` is read as text, since it has {stray:?} among its numbers"))
    };
    let inferred = properties.iter().filter(|field| !input.types.contains_key(&field.name));
    first_few(inferred.filter_map(warn), "are read as text for such reasons")
}
