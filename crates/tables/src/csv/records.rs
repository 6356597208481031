//! Cuts text into records and fields.
//!
//! The `csv` crate is not used because it never reports malformed text: after a quote that is not closed it takes all
//! later rows for one field. It also cannot tell `""` from an empty field, or split at runs of spaces.
//! `journal/arrow-columns.md` has the comparison.

use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;

use flate2::bufread::MultiGzDecoder;

use super::comments::Comment;
use crate::survey::Weight;
use crate::{Error, memory};
use phantom_store::file::{self, File};

/// Bounds the memory that an unclosed quote, or a file that is not text, can take.
pub const LONGEST_RECORD: u64 = 16 << 20;
/// Bounds the list of a record's fields, which takes 24 bytes for each delimiter.
pub const MOST_FIELDS: usize = 1 << 16;
/// A longer record is read only while the process has memory for it.
const RECORD_PIECE: u64 = 1 << 20;
/// A survey that meets a longer record is not light.
const LIGHT_RECORD: usize = 256 << 10;
/// How many copies of a record are held on its way to a shard: its text, its column, a message and a stored chunk.
const RECORD_COPIES: usize = 4;
/// Half of a disk's sector of zeros, which is more than a padded field has.
const HOLE: [u8; 256] = [0; 256];

/// One field of the current record.
#[derive(Clone, Copy)]
pub struct Cell<'a> {
    pub text: &'a [u8],
    pub quoted: bool,
}

/// The records of a file, from some offset on.
pub struct Records {
    pub delimiter: u8,
    /// Where the current record starts.
    pub start: u64,
    /// Where its last line starts: later than `start` if it has a quoted line break.
    pub last_line: u64,
    /// Where it ends.
    pub end: u64,
    /// Which of a row's fields are numbers. Comments are looked at only while this is given.
    pub numeric: Option<Vec<bool>>,
    /// The first comment passed over that looked like a row, and where it starts.
    pub possible_row: Option<(u64, String)>,
    /// Whether an error was in the text itself, so that it would come again.
    pub is_malformed: bool,
    /// That of the survey which reads it, if one does.
    pub weight: Weight,
    /// Whether an error names its line, for which all of the file before it is read.
    pub counts_lines: bool,
    file: File,
    gzip: bool,
    input: Box<dyn BufRead + Send>,
    text: Vec<u8>,
    cells: Vec<(Range<usize>, bool)>,
}

impl Records {
    pub fn open(file: &File, gzip: bool, delimiter: u8, offset: u64) -> Result<Self, Error> {
        let input = stream(file, gzip, offset)?;
        Ok(Self {
            delimiter,
            start: offset,
            last_line: offset,
            end: offset,
            numeric: None,
            possible_row: None,
            is_malformed: false,
            weight: Weight::any(),
            counts_lines: true,
            file: file.clone(),
            gzip,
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

    /// Moves to the next record, unless it starts at `limit` or later.
    pub fn advance(&mut self, limit: u64) -> Result<bool, Error> {
        Ok(self.next_line(limit)?.is_some() && self.split().map(|()| true)?)
    }

    /// The next line before `limit` that is neither blank nor a comment, not yet cut into fields.
    pub fn next_line(&mut self, limit: u64) -> Result<Option<&[u8]>, Error> {
        loop {
            self.text.clear();
            self.start = self.end;
            if self.start >= limit || !self.read_line()? {
                return Ok(None);
            }
            if self.is_comment() {
                self.judge_comment();
            } else if !self.text.trim_ascii().is_empty() {
                return Ok(Some(&self.text));
            }
        }
    }

    /// The next comment and where it starts, unless a record comes first.
    pub fn next_comment(&mut self) -> Result<Option<(u64, &[u8])>, Error> {
        loop {
            self.text.clear();
            self.start = self.end;
            if !self.read_line()? || !self.text.trim_ascii().is_empty() {
                return Ok(self.is_comment().then_some((self.start, self.text.trim_ascii_start())));
            }
        }
    }

    /// A tab before the `#` makes it a row, if fields are separated by tabs.
    #[inline]
    fn is_comment(&self) -> bool {
        let is_padding = |byte: u8| byte.is_ascii_whitespace() && (byte == b' ' || byte != self.delimiter);
        self.text.get(self.skip(0, is_padding)) == Some(&b'#')
    }

    fn judge_comment(&mut self) {
        let line = self.text.trim_ascii_start();
        if self
            .numeric
            .take_if(|numeric| Comment::new(line, self.delimiter).looks_like_row(numeric))
            .is_some()
        {
            self.possible_row = Some((self.start, excerpt(line)));
        }
    }

    /// Cuts the current line into fields, reading on if a quote is open at its end.
    pub fn split(&mut self) -> Result<(), Error> {
        self.cells.clear();
        let delimiter = self.delimiter;
        let spaced = delimiter == b' ';
        if !spaced && self.split_unquoted() {
            return Ok(());
        }
        let is_padding = |byte: u8| byte.is_ascii_whitespace() && (spaced || byte != delimiter);
        let mut at = self.skip(0, is_padding);
        loop {
            if self.cells.len() == MOST_FIELDS {
                return Err(self.malformed(format!("a row has more than {MOST_FIELDS} fields")));
            }
            if self.text.get(at) == Some(&b'"') {
                at = self.quoted(at + 1)?;
            } else {
                let end = self.skip(at, |byte| byte != delimiter && !(spaced && byte.is_ascii_whitespace()));
                self.cells.push((at..at + self.text[at..end].trim_ascii_end().len(), false));
                at = end;
            }
            let next = self.skip(at, is_padding);
            at = match self.text.get(next) {
                None => return Ok(()),
                Some(b'#') if spaced => return Ok(()),
                Some(_) if spaced && next > at => next,
                Some(&byte) if byte == delimiter => self.skip(next + 1, is_padding),
                Some(_) => return Err(self.malformed("there is text after a closing quote")),
            };
        }
    }

    /// Cuts the usual line, which has no quote, by searching for delimiters. Returns false for any other line.
    #[inline]
    fn split_unquoted(&mut self) -> bool {
        let text = &self.text[..];
        let trimmed = |start: usize, end: usize| {
            let field = text[start..end].trim_ascii_start();
            let start = end - field.len();
            (start..start + field.trim_ascii_end().len(), false)
        };
        let mut start = 0;
        for at in memchr::memchr2_iter(self.delimiter, b'"', text) {
            if text[at] == b'"' || self.cells.len() + 1 == MOST_FIELDS {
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
    pub fn width(&self) -> usize {
        self.cells.len()
    }

    pub fn cell(&self, position: usize) -> Cell<'_> {
        let (range, quoted) = self.cells[position].clone();
        Cell { text: &self.text[range], quoted }
    }

    pub fn cells(&self) -> impl Iterator<Item = Cell<'_>> {
        (0..self.width()).map(|position| self.cell(position))
    }

    /// An error in the current record. Its line is counted only now: a split does not know where it starts.
    pub fn error(&self, reason: impl Into<phantom_store::Cause>) -> Error {
        let count = || count_lines(stream(&self.file, self.gzip, 0).ok()?.take(self.start)).ok();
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

    /// Unescapes in place the field whose opening quote is just before `from`, and returns where it ends.
    fn quoted(&mut self, from: usize) -> Result<usize, Error> {
        let mut read = from;
        let mut written = from;
        loop {
            if read == self.text.len() && !self.read_line()? {
                return Err(self.malformed("a quote is never closed"));
            }
            let quote = memchr::memchr(b'"', &self.text[read..]).map(|count| read + count);
            let end = quote.unwrap_or(self.text.len());
            if written < read {
                self.text.copy_within(read..end, written);
            }
            written += end - read;
            read = end;
            if quote.is_some() {
                if self.text.get(end + 1) != Some(&b'"') {
                    self.cells.push((from..written, true));
                    return Ok(end + 1);
                }
                // Two quotes stand for one.
                self.text[written] = b'"';
                written += 1;
                read += 2;
            }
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

/// Whether a `line` has zeros where a crash or an unfinished download has left rows out: within it, or up to the file's end.
#[inline]
fn has_hole(line: &[u8]) -> bool {
    line.last() == Some(&0) || (line.len() >= HOLE.len() && memchr::memmem::find(line, &HOLE).is_some())
}

/// The file's text from `offset` on.
pub fn stream(file: &File, gzip: bool, offset: u64) -> Result<Box<dyn BufRead + Send>, Error> {
    if !gzip {
        return Ok(Box::new(file::Reader::new(file.open()?, offset..file.len)));
    }
    let mut text = BufReader::new(MultiGzDecoder::new(file::Reader::new(file.open()?, 0..file.len)));
    io::copy(&mut text.by_ref().take(offset), &mut io::sink()).map_err(|error| Error::at(file, error))?;
    Ok(Box::new(text))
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

/// As much of a field or a line as a message can hold.
pub fn excerpt(text: &[u8]) -> String {
    String::from_utf8_lossy(text[..text.len().min(60)].trim_ascii()).into()
}
