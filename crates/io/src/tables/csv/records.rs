//! Cuts text into records and fields.
//!
//! The `csv` crate is not used because it never reports malformed text: after a quote that is not closed it takes all
//! later rows for one field. It also cannot tell `""` from an empty field, or split at runs of spaces.
//! `journal/arrow-columns.md` has the comparison.

use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;

use flate2::bufread::MultiGzDecoder;

use crate::tables::file::{self, File};
use crate::tables::{Error, memory};

/// Bounds the memory that an unclosed quote, or a file that is not text, can take.
const LONGEST_RECORD: u64 = 16 << 20;
/// Bounds the list of a record's fields, which takes 24 bytes for each delimiter.
const MOST_FIELDS: usize = 1 << 16;
/// A longer record is read a piece of this size at a time, and only while the process has memory for it.
const RECORD_PIECE: u64 = 1 << 20;
/// How many copies of a record are held on its way to a shard: its text, its column, a message and a stored chunk.
const RECORD_COPIES: usize = 4;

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
    /// The first comment passed over that had as many fields as the record before it, and no space after its `#`.
    pub possible_row: Option<String>,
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
            possible_row: None,
            file: file.clone(),
            gzip,
            input,
            text: vec![],
            cells: vec![],
        })
    }

    /// Passes over the rest of the current line.
    pub fn skip_line(&mut self) -> Result<(), Error> {
        self.end += self.input.skip_until(b'\n').map_err(|error| Error::at(&self.file, error))? as u64;
        Ok(())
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
            match self.text.trim_ascii() {
                [] | [b'#', b' ', ..] => {}
                line @ [b'#', ..] => {
                    let fields = line.split(|&byte| byte == self.delimiter).count();
                    if self.possible_row.is_none() && fields == self.width() {
                        self.possible_row = Some(excerpt(line));
                    }
                }
                _ => return Ok(Some(&self.text)),
            }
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
                return Err(self.error(format!("a row has more than {MOST_FIELDS} fields")));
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
                Some(_) => return Err(self.error("there is text after a closing quote")),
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
    pub fn error(&self, reason: impl std::fmt::Display) -> Error {
        let line =
            stream(&self.file, self.gzip, 0).ok().and_then(|all| count_lines(all.take(self.start)).ok());
        match line {
            Some(before) => Error::at(format!("{}, line {}", self.file, before + 1), reason),
            None => Error::at(format!("{}, byte {}", self.file, self.start), reason),
        }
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
                return Err(self.error("a quote is never closed"));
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
        let block = match self.input.fill_buf() {
            Ok(block) => block,
            Err(error) => return Err(self.error(error)),
        };
        // Nearly every line lies within the block that has been read.
        if let Some(last) = memchr::memchr(b'\n', block)
            && ((self.text.len() + last) as u64) < RECORD_PIECE
        {
            self.text.extend_from_slice(&block[..=last]);
            self.input.consume(last + 1);
            self.end += last as u64 + 1;
            return Ok(true);
        }
        loop {
            let mut piece = (&mut self.input).take(RECORD_PIECE);
            let count = piece.read_until(b'\n', &mut self.text).map_err(|error| self.error(error))? as u64;
            self.end += count;
            if self.text.len() as u64 >= RECORD_PIECE {
                self.admit_long_record()?;
            }
            if count < RECORD_PIECE || self.text.ends_with(b"\n") {
                return Ok(self.end > self.last_line);
            }
        }
    }

    #[cold]
    fn admit_long_record(&self) -> Result<(), Error> {
        if self.text.len() as u64 >= LONGEST_RECORD {
            return Err(
                self.error(format!("a row is longer than {LONGEST_RECORD} bytes; is a quote left open?"))
            );
        }
        let row = || format!("the row at byte {}, which may have a quote left open,", self.start);
        memory::check(RECORD_COPIES * self.text.len(), &self.file, row)
    }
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
    loop {
        let block = text.fill_buf()?;
        if block.is_empty() {
            return Ok(lines);
        }
        lines += block.iter().filter(|&&byte| byte == b'\n').count();
        let length = block.len();
        text.consume(length);
    }
}

/// As much of a field or a line as a message can hold.
pub fn excerpt(text: &[u8]) -> String {
    String::from_utf8_lossy(text[..text.len().min(60)].trim_ascii()).into()
}
