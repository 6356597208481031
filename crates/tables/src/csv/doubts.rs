//! Records that may not be the rows that they seem. Every record is looked at, and not only those in the samples.

use super::line::{Line, Shape};
use super::records::Records;
use crate::text::cell::{Cell, excerpt};
use crate::text::dialect::Mark;

/// A row is taken for a header if it has the ids' names and so many of the first, in any order.
const NAMES_COMPARED: usize = 8;

impl Mark {
    /// That of the current record.
    pub fn of(records: &Records) -> Self {
        let mut hasher = blake3::Hasher::new();
        for cell in records.cells() {
            hasher.update(cell.text).update(&[u8::from(cell.quoted)]);
        }
        let hash = u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0]);
        Self { start: Self::start_of(records.cells().next_back()), hash }
    }

    #[inline]
    pub fn is_of(&self, records: &Records) -> bool {
        self.may_end_in(records.cells().next_back()) && *self == Self::of(records)
    }

    /// Whether it could be that of a record with this `last` field.
    #[inline]
    pub fn may_end_in(&self, last: Option<Cell>) -> bool {
        self.start == Self::start_of(last)
    }

    #[inline]
    fn start_of(last: Option<Cell>) -> u64 {
        let text = last.map_or(&[][..], |cell| cell.text);
        let short = || text.iter().fold(0, |start, &byte| start << 8 | u64::from(byte));
        text.first_chunk().map_or_else(short, |&start| u64::from_be_bytes(start))
    }
}

/// Whether the current record has the `names` of a header, of which `ids` are at these positions. Quotes set a row apart from
/// a header that has none.
#[inline]
pub fn is_like_header(records: &Records, names: &[String], ids: &[usize], is_quoted: bool) -> bool {
    let is_there = |name: &String| {
        records
            .cells()
            .any(|cell| (is_quoted || !cell.quoted) && cell.text.eq_ignore_ascii_case(name.as_bytes()))
    };
    ids.iter().map(|&position| &names[position]).all(is_there)
        && names.iter().filter(|name| !name.is_empty()).take(NAMES_COMPARED).all(is_there)
}

/// If the current record has several lines, and each would be a row were its quotes mere text, the second of them.
pub fn row_in_quotes(records: &Records, shape: &Shape) -> Option<String> {
    let delimiter = records.syntax.delimiter;
    let hidden_row = |(position, cell): (usize, Cell<'_>)| {
        let mut lines = cell.text.split(|byte| b"\r\n".contains(byte));
        let first = lines.next()?;
        let last = lines.next_back()?;
        let mut between = lines.filter(|line| !line.is_empty());
        // The first row has the fields before the quote too, and the last has those after it.
        let are_rows = position + Line::new(first, delimiter, None).fields.len().max(1) == shape.width
            && between.clone().all(|line| Line::new(line, delimiter, None).fits(shape))
            && is_start_of_row(Line::new(last, delimiter, None), position + 1, shape);
        (are_rows && shape.width > 1).then(|| excerpt(between.next().unwrap_or(last)))
    };
    records.cells().enumerate().find_map(hidden_row)
}

fn is_start_of_row(line: Line, width: usize, shape: &Shape) -> bool {
    line.fields.len() == width && line.has_integers(shape)
}

/// Where `text` first has two backslashes that do not begin Snowflake's NULL, `\\N`.
#[inline]
pub fn first_backslash_pair(text: &[u8]) -> Option<usize> {
    let is_null = |at: usize| {
        let is_in_word =
            |byte: Option<&u8>| byte.is_some_and(|it| it.is_ascii_alphanumeric() || !it.is_ascii());
        text.get(at + 2) == Some(&b'N') && !is_in_word(text[..at].last()) && !is_in_word(text.get(at + 3))
    };
    let first = memchr::memchr(b'\\', text)?;
    memchr::memmem::find_iter(&text[first..], br"\\").map(|at| first + at).find(|&at| !is_null(at))
}

/// Whether a `field` has backslashes, and may have had each of them doubled. A path such as `\\server\share` has not.
#[inline]
pub fn has_only_paired_backslashes(field: &[u8]) -> bool {
    first_backslash_pair(field).is_some()
        && field.chunk_by(|a, b| a == b).all(|run| run[0] != b'\\' || run.len() % 2 == 0)
}
