//! Cuts text into records and fields.
//!
//! The `csv` crate is not used because it never reports malformed text: after a quote that is not closed it takes all
//! later rows for one field. It also cannot tell `""` from an empty field, or split at runs of spaces.
//! `journal/arrow-columns.md` has the comparison.

use std::io::{self, BufRead, Read};
use std::ops::Range;

use phantom_store::file::File;

use super::compression::stream;
use super::line::{MOST_FIELDS, Shape};
use crate::survey::Weight;
use crate::text::cell::{Cell, excerpt};
use crate::text::dialect::{Escape, Syntax};
use crate::text::nulls;
use crate::{Error, memory};

/// Windows programs put this before UTF-8, so it starts a later line too where files have been joined.
pub const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// A byte order mark before a field without quotes counts as a space, since one at the start of a line may begin a joined file.
/// So does a no-break space on either side, which comes with whatever is pasted from a web page.
#[inline(always)]
pub fn without_padding(field: &[u8]) -> &[u8] {
    const NO_BREAK_SPACE: &[u8] = "\u{a0}".as_bytes();
    let mut field = field.strip_prefix(BYTE_ORDER_MARK).map_or(field, <[u8]>::trim_ascii_start);
    while let Some(rest) = field.strip_prefix(NO_BREAK_SPACE).or(field.strip_suffix(NO_BREAK_SPACE)) {
        field = rest.trim_ascii();
    }
    field
}

/// Windows' `copy` and programs from DOS end a file with this.
const CONTROL_Z: u8 = 0x1a;
/// Bounds the memory that an unclosed quote, or a file that is not text, can take.
pub const LONGEST_RECORD: u64 = 16 << 20;
/// A longer record is read only while the process has memory for it.
const RECORD_PIECE: u64 = 1 << 20;
/// A survey that meets a longer record is not light.
const LIGHT_RECORD: usize = 256 << 10;
/// How many copies of a record are held on its way to a shard: its text, its column, a message and a stored chunk.
const RECORD_COPIES: usize = 4;
/// Half of a disk's sector of zeros, which is more than a padded field has.
const HOLE: [u8; 256] = [0; 256];
/// As many zeros as the shortest edge has bytes.
const SHORT_HOLE: [u8; 4] = [0; 4];

/// The records of a file, from some offset on.
pub struct Records {
    pub syntax: Syntax,
    /// Where the current record starts.
    pub start: u64,
    /// Where its last line starts: later than `start` if it has a quoted line break.
    pub last_line: u64,
    /// Where it ends.
    pub end: u64,
    /// How many fields a row has. Between spaces, a further one that starts with `#` begins a remark.
    pub width: usize,
    /// If this is given, a comment that could be a row of this shape is an error, unless the user has said what one is.
    pub shape: Option<Shape>,
    /// Whether the current record has a backslash before what was taken for a quote.
    pub has_escaped_quote: bool,
    /// Whether an error was in the text itself, so that it would come again.
    pub is_malformed: bool,
    /// That of the survey which reads it, if one does.
    pub weight: Weight,
    /// Whether an error names its line, for which all of the file before it is read.
    pub counts_lines: bool,
    file: File,
    input: Box<dyn BufRead + Send>,
    text: Vec<u8>,
    cells: Vec<(Range<usize>, bool)>,
}

impl Records {
    pub fn open(file: &File, syntax: Syntax, offset: u64) -> Result<Self, Error> {
        let input = stream(file, syntax.compression, offset)?;
        Ok(Self {
            syntax,
            start: offset,
            last_line: offset,
            end: offset,
            width: 2,
            shape: None,
            has_escaped_quote: false,
            is_malformed: false,
            weight: Weight::any(),
            counts_lines: true,
            file: file.clone(),
            input,
            text: vec![],
            cells: vec![],
        })
    }

    /// Passes over the rest of the current line.
    pub fn skip_line(&mut self) -> Result<(), Error> {
        let limit = self.end.saturating_add(LONGEST_RECORD);
        while self.end <= limit {
            self.text.clear();
            if self.read_piece().map_err(|error| Error::at(&self.file, error))? {
                return Ok(());
            }
        }
        let place = format!("{}, byte {}", self.file, self.start);
        Err(Error::at(place, format!("a row is longer than {LONGEST_RECORD} bytes")))
    }

    /// Some of the text after the current record, which ends anywhere.
    pub fn peek(&mut self) -> Result<&[u8], Error> {
        self.input.fill_buf().map_err(|error| Error::at(&self.file, error))
    }

    /// Passes over so many of the bytes that were [peeked](Self::peek) at, which must end a record.
    pub fn consume(&mut self, count: usize) {
        self.input.consume(count);
        self.end += count as u64;
    }

    /// Moves to the next record that is no comment and has something in it, unless it starts at `limit` or later.
    pub fn advance(&mut self, limit: u64) -> Result<bool, Error> {
        while self.next_line(limit)?.is_some() {
            if !self.is_comment()? {
                self.split()?;
                // A spreadsheet writes the delimiters of an empty row.
                if self.cells.iter().any(|(range, quoted)| *quoted || !range.is_empty()) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// The next line before `limit` that is not blank.
    pub fn next_line(&mut self, limit: u64) -> Result<Option<&[u8]>, Error> {
        loop {
            self.text.clear();
            self.start = self.end;
            if self.start >= limit || !self.read_line()? {
                return Ok(None);
            }
            if self.text.starts_with(BYTE_ORDER_MARK) {
                self.text.drain(..BYTE_ORDER_MARK.len());
            }
            if !self.text.trim_ascii().is_empty() {
                return Ok(Some(&self.text));
            }
        }
    }

    /// A tab before the mark makes it a row, if fields are separated by tabs.
    #[inline]
    fn is_comment(&mut self) -> Result<bool, Error> {
        let Syntax { delimiter, comment, is_comment_given, .. } = self.syntax;
        let is_padding = |byte: u8| byte.is_ascii_whitespace() && (byte == b' ' || byte != delimiter);
        let line = &self.text[self.skip(0, is_padding)..];
        if line.first() != comment.as_ref() || (!is_comment_given && nulls::starts_with_formula_error(line)) {
            return Ok(false);
        }
        match &self.shape {
            Some(shape) if !is_comment_given && shape.may_begin_with(line, &self.syntax) => {
                Err(self.malformed(comment_or_row(line)))
            }
            _ => Ok(true),
        }
    }

    /// Cuts the current line into fields, reading on if a quote is open at its end.
    fn split(&mut self) -> Result<(), Error> {
        self.cells.clear();
        self.has_escaped_quote = false;
        let Syntax { delimiter, quote, escape, comment, .. } = self.syntax;
        let escape = escape.filter(|escape| !escape.is_only_in_quotes);
        let spaced = delimiter == b' ';
        if !spaced && self.split_unquoted(escape) {
            return Ok(());
        }
        let is_padding = |byte: u8| byte.is_ascii_whitespace() && (spaced || byte != delimiter);
        let mut at = self.skip(0, is_padding);
        loop {
            if self.cells.len() == MOST_FIELDS {
                return Err(self.malformed(format!("a row has more than {MOST_FIELDS} fields")));
            }
            at = match quote.filter(|quote| self.text.get(at) == Some(quote)) {
                Some(quote) => self.quoted(at + 1, quote)?,
                None => self.unquoted(at, escape)?,
            };
            let next = self.skip(at, is_padding);
            let is_remark = || {
                self.cells.len() >= self.width || self.text.get(next + 1).is_none_or(u8::is_ascii_whitespace)
            };
            at = match self.text.get(next) {
                None => return Ok(()),
                Some(&byte) if spaced && Some(byte) == comment && is_remark() => return Ok(()),
                Some(_) if spaced && next > at => next,
                Some(&byte) if byte == delimiter => self.skip(next + 1, is_padding),
                Some(_) => return Err(self.bad_quote("there is text after a closing quote")),
            };
        }
    }

    /// Cuts the usual line, which has no quote and no `escape`, by searching for delimiters. Returns false for any other.
    #[inline]
    fn split_unquoted(&mut self, escape: Option<Escape>) -> bool {
        let text = &self.text[..];
        let delimiter = self.syntax.delimiter;
        let trimmed = |start: usize, end: usize| {
            let field = text[start..end].trim_ascii_start();
            let start = end - field.len();
            (start..start + field.trim_ascii_end().len(), false)
        };
        let quote = self.syntax.quote.unwrap_or(delimiter);
        let mut start = 0;
        for at in memchr::memchr3_iter(delimiter, quote, escape.map_or(quote, |it| it.byte), text) {
            if text[at] != delimiter || self.cells.len() + 1 == MOST_FIELDS {
                self.cells.clear();
                return false;
            }
            self.cells.push(trimmed(start, at));
            start = at + 1;
        }
        self.cells.push(trimmed(start, text.len()));
        true
    }

    /// The number of fields in the current record.
    pub fn len(&self) -> usize {
        self.cells.len()
    }

    pub fn cell(&self, position: usize) -> Cell<'_> {
        let (range, quoted) = self.cells[position].clone();
        let text = &self.text[range];
        Cell { text: if quoted { text } else { without_padding(text) }, quoted }
    }

    pub fn cells(&self) -> impl DoubleEndedIterator<Item = Cell<'_>> {
        (0..self.len()).map(|position| self.cell(position))
    }

    /// An error in the current record. Its line is counted only now: a split does not know where it starts.
    pub fn error(&self, reason: impl Into<phantom_store::Cause>) -> Error {
        let count =
            || count_lines(stream(&self.file, self.syntax.compression, 0).ok()?.take(self.start)).ok();
        match self.counts_lines.then(count).flatten() {
            Some(before) => Error::at(format!("{}, line {}", self.file, before + 1), reason),
            None => Error::at(format!("{}, byte {}", self.file, self.start), reason),
        }
    }

    fn malformed(&mut self, reason: impl Into<phantom_store::Cause>) -> Error {
        self.is_malformed = true;
        self.error(reason)
    }

    fn skip(&self, from: usize, passes: impl Fn(u8) -> bool) -> usize {
        self.text[from..].iter().position(|&byte| !passes(byte)).map_or(self.text.len(), |count| from + count)
    }

    fn bad_quote(&mut self, reason: &str) -> Error {
        let advice = match self.has_escaped_quote {
            true => "if a backslash escapes quotes, pass --escape '\\'",
            false => "if quotes are part of the text, pass --quote ''",
        };
        self.malformed(format!("{reason}; {advice}"))
    }

    /// Unescapes in place the field without quotes that starts at `from`, and returns where it ends.
    #[inline]
    fn unquoted(&mut self, from: usize, escape: Option<Escape>) -> Result<usize, Error> {
        let Syntax { delimiter, quote, .. } = self.syntax;
        let ends = |byte: u8| byte == delimiter || (delimiter == b' ' && byte.is_ascii_whitespace());
        let has_quotes = escape.is_some_and(|escape| escape.is_beside_quotes);
        let escape = escape.map(|escape| escape.byte);
        let mut read = self.skip(from, |byte| !ends(byte) && Some(byte) != escape);
        let mut written = read;
        // Spark's files have a bare backslash as text, and they have quotes or no tabs.
        let is_as_postgres =
            escape == Some(b'\\') && ((delimiter == b'\t' && !has_quotes) || quote.is_none());
        let mut last_control = from;
        let is_escaped_null = is_as_postgres && self.text[from..].starts_with(br"\\N");
        while let Some(&byte) = self.text.get(read).filter(|&&byte| !ends(byte)) {
            let is_special =
                |&next: &u8| ends(next) || b"\r\n".contains(&next) || [quote, escape].contains(&Some(next));
            let escaped =
                self.text.get(read + 1).copied().filter(|next| Some(byte) == escape && is_special(next));
            let control = self.text.get(read + 1).filter(|_| is_as_postgres && Some(byte) == escape);
            let control = control.and_then(|&letter| control_character(letter));
            self.text[written] = escaped.or(control).unwrap_or(byte);
            written += 1;
            if control.is_some() {
                last_control = written;
            }
            read += 1 + usize::from(escaped.or(control).is_some());
            if read == self.text.len() && matches!(escaped, Some(b'\r' | b'\n')) {
                self.read_line()?;
            }
        }
        let end = last_control.max(from + self.text[from..written].trim_ascii_end().len());
        // Its escape sets it apart from NULL, as quotes would.
        self.cells.push((from..end, is_escaped_null && end - from == 2));
        Ok(read)
    }

    /// Unescapes in place the field whose opening `quote` is just before `from`, and returns where it ends.
    fn quoted(&mut self, from: usize, quote: u8) -> Result<usize, Error> {
        let Syntax { delimiter, escape, .. } = self.syntax;
        let escapes_breaks = escape.is_some_and(|escape| !escape.is_only_in_quotes);
        let escape = escape.map_or(quote, |escape| escape.byte);
        let mut read = from;
        let mut written = from;
        loop {
            if read == self.text.len() && !self.read_line()? {
                return Err(self.bad_quote("a quote is never closed"));
            }
            let mark = memchr::memchr2(quote, escape, &self.text[read..]).map(|count| read + count);
            let end = mark.unwrap_or(self.text.len());
            self.has_escaped_quote |=
                mark.is_some() && escape == quote && self.text[read..end].ends_with(b"\\");
            if written < read {
                self.text.copy_within(read..end, written);
            }
            written += end - read;
            read = end;
            let Some(&mark) = self.text.get(end) else { continue };
            // Two quotes stand for one.
            let is_escaped = |&next: &u8| {
                next == quote
                    || (mark != quote
                        && (next == escape || (escapes_breaks && [delimiter, b'\r', b'\n'].contains(&next))))
            };
            let escaped = self.text.get(end + 1).copied().filter(is_escaped);
            if mark == quote && escaped.is_none() {
                self.cells.push((from..written, true));
                return Ok(end + 1);
            }
            self.text[written] = escaped.unwrap_or(mark);
            written += 1;
            read += 1 + usize::from(escaped.is_some());
        }
    }

    /// Adds a line to the current record. Returns false at the end of the file.
    fn read_line(&mut self) -> Result<bool, Error> {
        self.last_line = self.end;
        let before = self.text.len();
        loop {
            let is_whole = self.read_piece().map_err(|error| self.error(error))?;
            if self.text.len() >= LIGHT_RECORD {
                self.admit_long_record()?;
            }
            if is_whole {
                if has_hole(&self.text[before..]) {
                    return Err(self.malformed("it has a run of zero bytes, so it was not written whole"));
                }
                self.text.pop_if(|last| *last == CONTROL_Z);
                return Ok(self.end > self.last_line);
            }
        }
    }

    /// Adds as much of a line as lies in the next block, which is nearly always all. Returns whether it has ended.
    #[inline]
    fn read_piece(&mut self) -> io::Result<bool> {
        let block = self.input.fill_buf()?;
        let last = memchr::memchr2(b'\n', b'\r', block);
        let count = last.map_or(block.len(), |last| last + 1);
        self.text.extend_from_slice(&block[..count]);
        self.input.consume(count);
        self.end += count as u64;
        if last.is_some() && self.text.ends_with(b"\r") && self.input.fill_buf()?.starts_with(b"\n") {
            self.text.push(b'\n');
            self.input.consume(1);
            self.end += 1;
        }
        Ok(last.is_some() || count == 0)
    }

    #[cold]
    fn admit_long_record(&mut self) -> Result<(), Error> {
        self.weight.allow_heavy(&self.file)?;
        if (self.text.len() as u64) < RECORD_PIECE {
            return Ok(());
        }
        if self.text.len() as u64 >= LONGEST_RECORD {
            return Err(
                self.malformed(format!("a row is longer than {LONGEST_RECORD} bytes; is a quote left open?"))
            );
        }
        let row = || format!("the row at byte {}, which may have a quote left open,", self.start);
        memory::check(RECORD_COPIES * self.text.len(), &self.file, row)
    }
}

/// What Postgres and MySQL mean by a backslash and this `letter`.
fn control_character(letter: u8) -> Option<u8> {
    b"bfnrtv".iter().position(|&it| it == letter).map(|at| b"\x08\x0c\n\r\t\x0b"[at])
}

/// Whether a `line` has zeros where a crash or an unfinished download has left rows out: within it, or up to the file's end.
/// Padding ends a field, so even a few zeros are a hole if a word or a number goes on after them.
#[inline]
fn has_hole(line: &[u8]) -> bool {
    let Some(first) = memchr::memchr(0, line) else { return false };
    let goes_on =
        |bytes: &[u8]| bytes.starts_with(&SHORT_HOLE) && bytes[SHORT_HOLE.len()].is_ascii_alphanumeric();
    line.last() == Some(&0)
        || memchr::memmem::find(line, &HOLE).is_some()
        || line[first..].windows(SHORT_HOLE.len() + 1).any(goes_on)
}

/// The refusal of a `line` that starts with the mark of a comment, and could be a row.
pub fn comment_or_row(line: &[u8]) -> String {
    let mark = char::from(line[0]);
    format!(
        "{:?} may be a comment or a row; pass --comment '{mark}' if such lines are comments, and --comment '' if none is",
        excerpt(line)
    )
}

fn count_lines(mut text: impl BufRead) -> io::Result<usize> {
    let mut lines = 0;
    let mut previous = 0;
    loop {
        let block = text.fill_buf()?;
        if block.is_empty() {
            return Ok(lines);
        }
        for at in memchr::memchr2_iter(b'\n', b'\r', block) {
            let before = at.checked_sub(1).map_or(previous, |before| block[before]);
            lines += usize::from((before, block[at]) != (b'\r', b'\n'));
        }
        previous = block[block.len() - 1];
        let length = block.len();
        text.consume(length);
    }
}
