//! Works out a file's dialect, header and types from samples of it.

use std::io::Read;
use std::sync::Arc;

use phantom_format::columns::Kind;

use super::comments::Comment;
use super::records::{self, Cell, Records};
use super::value::Sample;
use super::{BYTE_ORDER_MARK, Dialect, headers};
use crate::Error;
use crate::split::Format;
use crate::survey::{Evidence, Found, IdColumn, Reading, Survey, Weight};
use crate::warnings::Warning;
use phantom_store::file::File;

const SPLIT_BYTES: u64 = 8 << 20;
/// A large file is sampled in this many places, because files are often sorted by time and change along their length.
const PLACES_SAMPLED: u64 = 16;
/// A survey cannot be cancelled, so it reads no more than this of the comments and blank lines before a file's first row.
const LONGEST_PREFACE: u64 = 16 << 20;
/// More than gzip puts before the first of a file's text.
const GZIP_SLACK: u64 = 128 << 10;
/// The survey of a file with more columns is not light.
const LIGHT_COLUMNS: usize = 4096;
/// Names that are a header's, not a vertex's, even above a column of string ids.
const USUAL_NAMES: [&str; 9] = ["src", "dst", "id", "source", "target", "from", "to", "sender", "receiver"];

/// Surveys `file` from about `sample_bytes` of it. A file with no header and no rows has no survey.
pub fn survey(
    file: &File,
    reading: &Reading,
    sample_bytes: u64,
    weight: &Weight,
) -> Result<Option<Survey>, Error> {
    let ids = reading.ids;
    let gzip = file.head(2)?[..] == [0x1f, 0x8b];
    let open = |delimiter, offset| {
        let mut records = Records::open(file, gzip, delimiter, offset)?;
        records.weight = weight.clone();
        Ok::<_, Error>(records)
    };
    let text_start = byte_order_mark(file, gzip)?;
    let mut records = open(b',', text_start)?;
    let Some(line) = records.next_line(LONGEST_PREFACE)? else {
        if records.end >= LONGEST_PREFACE {
            return Err(Error::at(file, format!("its first {LONGEST_PREFACE} bytes have no row")));
        }
        return doubt_comments(open(b',', text_start)?, file, reading).map(|()| None);
    };
    let first_line = records::excerpt(line);
    let Some(line) = str::from_utf8(line).ok().filter(|line| !line.contains('\0')) else {
        return Err(records.error("this is neither Parquet nor UTF-8 text"));
    };
    records.delimiter = delimiter(line);
    records.split()?;
    if records.width() > LIGHT_COLUMNS {
        weight.allow_heavy(file)?;
    }
    let mut sampler = Sampler { columns: vec![Sample::default(); records.width()], ..Sampler::default() };
    sampler.add(&records);
    let first_samples = std::mem::replace(&mut sampler.columns, vec![Sample::default(); records.width()]);
    let first: Vec<_> = records.cells().map(|cell| String::from_utf8_lossy(cell.text).into_owned()).collect();
    let quotes_all = records.cells().all(|cell| cell.quoted);
    let has_other_delimiter = records.cells().take(ids.len()).any(looks_like_fields);
    let first_start = records.start;
    let first_end = records.end;
    let delimiter = records.delimiter;
    if first.len() < ids.len() {
        return Err(records.error("an edge needs two fields, and there is only one"));
    }

    let places = if gzip || file.len <= sample_bytes { 1 } else { PLACES_SAMPLED };
    sampler.read(&mut records, sample_bytes / places, false);
    drop(records);
    for place in 1..places {
        let mut records = open(delimiter, (file.len / places * place).max(first_end))?;
        records.skip_line()?;
        sampler.read(&mut records, sample_bytes / places, true);
    }

    let numeric: Vec<_> = sampler.columns.iter().zip(&first_samples).map(is_numeric).collect();
    let mut header = is_header(&first, &first_samples, &sampler.columns, ids).then_some(first);
    let first_row = if header.is_some() { first_end } else { first_start };
    if header.is_none() {
        sampler.columns.iter_mut().zip(&first_samples).for_each(|(rest, first)| rest.merge(first));
        if first_start > text_start {
            header = headers::in_comments(open(b',', text_start)?, file, delimiter, &numeric, reading)?;
        }
    }
    if header.is_none() && first_samples.iter().all(|cell| cell.numbers == 0) {
        reading.notes.add(Warning::header(ids, file, &first_line));
    }
    if header.is_none() && has_other_delimiter {
        reading.notes.add(Warning::delimiter(ids.len(), file, &first_line, delimiter));
    }
    if let Some((offset, line)) = &sampler.possible_row {
        reading.notes.add(Warning::comment(ids.len(), file, *offset, line));
    }
    let has_header = header.is_some();
    let name =
        |(position, name): (_, String)| if name.is_empty() { headers::numbered(position) } else { name };
    let names = match header {
        Some(names) => names.into_iter().enumerate().map(name).collect(),
        None => headers::by_position(numeric.len(), ids),
    };
    let quotes_nulls = quotes_all && !sampler.saw_bare_null;
    let dialect = Dialect {
        delimiter,
        gzip,
        has_header,
        first_row,
        names: Arc::new(names),
        numeric,
        quotes_all,
        quotes_nulls,
    };
    let basis = 0..if gzip { file.len.min(2 * first_end + GZIP_SLACK) } else { first_end };
    Ok(Some(sampler.into_survey(&file.based_on(basis)?, dialect)))
}

/// Makes `""` the empty string in all of a table's files if one of them shows that their writer has another NULL.
pub fn agree_on_nulls(surveys: &mut [Survey]) {
    let dialects = surveys.iter_mut().filter_map(|survey| match &mut survey.format {
        Format::Csv(dialect) => Some(dialect),
        Format::Parquet => None,
    });
    let quoting: Vec<_> = dialects.filter(|dialect| dialect.quotes_all).collect();
    if quoting.iter().any(|dialect| !dialect.quotes_nulls) {
        quoting.into_iter().for_each(|dialect| Arc::make_mut(dialect).quotes_nulls = false);
    }
}

/// Whether a column has only numbers, judging by its first field only if it has no other.
fn is_numeric((rest, first): (&Sample, &Sample)) -> bool {
    matches!(rest.kind().or(first.kind()), Some(Kind::Int | Kind::Float))
}

/// Warns if a file with nothing but comments may be one whose rows all start with `#`.
fn doubt_comments(mut records: Records, file: &File, reading: &Reading) -> Result<(), Error> {
    while let Some((offset, line)) = records.next_comment()? {
        let comment = Comment::new(line, delimiter(&String::from_utf8_lossy(line)));
        let is_header = reading.ids.iter().all(|id| comment.names().contains(&id.name.as_bytes()));
        if !comment.is_prose() && !is_header && comment.fields.len() >= reading.ids.len() {
            reading.notes.add(Warning::comment(reading.ids.len(), file, offset, &records::excerpt(line)));
            break;
        }
    }
    Ok(())
}

#[derive(Default)]
struct Sampler {
    columns: Vec<Sample>,
    rows: u64,
    bytes: u64,
    /// Whether a quote was open at the end of a line. If so, the file cannot be cut into splits at line breaks.
    saw_open_quote: bool,
    /// Whether a field was empty and had no quotes.
    saw_bare_null: bool,
    possible_row: Option<(u64, String)>,
}

impl Sampler {
    /// Samples about `bytes` of records. A malformed row is not reported here: the reader will do that, with its line.
    ///
    /// If they `may_be_quoted`, they may have started inside a field. What comes before the likely end of one is then forgotten.
    fn read(&mut self, records: &mut Records, bytes: u64, may_be_quoted: bool) {
        let limit = records.end + bytes;
        let mut before = may_be_quoted.then(|| self.columns.clone());
        // It is not yet known which columns have words, so a comment that reads as prose is left for the reader to judge.
        records.numeric = Some(vec![true; self.columns.len()]);
        records.counts_lines = false;
        let mut has_added = false;
        loop {
            let outcome = records.advance(limit);
            let ends_field = match outcome {
                Ok(true) => {
                    self.add(records);
                    has_added |= records.width() == self.columns.len();
                    records.cells().any(|cell| !cell.quoted && cell.text.ends_with(b"\""))
                        || records.width() != self.columns.len()
                }
                Ok(false) => break,
                Err(_) => true,
            };
            if let Some(before) = before.as_ref().filter(|_| ends_field && has_added) {
                self.columns.clone_from(before);
                has_added = false;
            }
            if outcome.is_err() {
                self.saw_open_quote = true;
                break;
            }
            // Within a field quotes come in pairs, so what follows a single one is outside it.
            let last_quotes = |cell: Cell| cell.text.iter().rev().take_while(|&&byte| byte == b'"').count();
            before.take_if(|_| records.cells().any(|cell| !cell.quoted && last_quotes(cell) % 2 == 1));
        }
        self.possible_row = self.possible_row.take().or(records.possible_row.take());
    }

    fn add(&mut self, records: &Records) {
        self.saw_open_quote |= records.last_line > records.start;
        self.rows += 1;
        self.bytes += records.end - records.start;
        if records.width() == self.columns.len() {
            self.saw_bare_null |= records.cells().any(|cell| cell.text.is_empty() && !cell.quoted);
            self.columns.iter_mut().zip(records.cells()).for_each(|(column, cell)| column.add(cell));
        }
    }

    fn into_survey(self, file: &File, dialect: Dialect) -> Survey {
        let ranges = if dialect.gzip || self.saw_open_quote {
            std::iter::once(dialect.first_row..u64::MAX).collect()
        } else {
            let starts = (dialect.first_row..file.len).step_by(SPLIT_BYTES as usize);
            starts.map(|start| start..start + SPLIT_BYTES).collect()
        };
        // Gzip shrinks digits to about a third.
        let bytes = if dialect.gzip { file.len * 3 } else { file.len };
        let found = |(name, sample): (&String, _)| Found {
            name: name.clone(),
            kind: Evidence::Sampled(sample),
            null_spelled_in: None,
        };
        Survey {
            file: file.clone(),
            columns: dialect.names.iter().zip(self.columns).map(found).collect(),
            format: Format::Csv(Arc::new(dialect)),
            ranges,
            rows: (bytes as f64 * self.rows as f64 / self.bytes as f64) as u64,
            bytes,
        }
    }
}

/// A header names an id column, or has no number in it though a column below is mostly numbers.
fn is_header(first: &[String], first_samples: &[Sample], rest: &[Sample], ids: &[IdColumn]) -> bool {
    let is_usual = |name: &String| USUAL_NAMES.iter().any(|usual| name.eq_ignore_ascii_case(usual));
    let (id_columns, others) = rest.split_at(ids.len());
    let above_numbers =
        id_columns.iter().all(Sample::is_mostly_numbers) || others.iter().any(Sample::is_mostly_numbers);
    let has_number = first_samples.iter().any(|cell| cell.numbers > 0);
    let has_gap = first.iter().any(String::is_empty);
    ids.iter().any(|id| first.iter().any(|name| name == id.name))
        || (!has_number && (first.iter().any(is_usual) || (above_numbers && !has_gap)))
}

fn delimiter(line: &str) -> u8 {
    let unquoted = || line.trim().split('"').step_by(2);
    let is_used = |delimiter: &u8| unquoted().any(|part| part.as_bytes().contains(delimiter));
    b"\t,;| ".iter().copied().find(is_used).unwrap_or(b',')
}

/// Whether an `id` may be several fields, of a line that should have been cut at another delimiter. Names have spaces in them,
/// but seldom a number beside those.
fn looks_like_fields(id: Cell) -> bool {
    let mut words = id.text.split(|&byte| byte == b' ');
    let is_number = |word: &[u8]| word.first().is_some_and(u8::is_ascii_digit);
    let has_delimiter = id.text.iter().any(|byte| b",;|".contains(byte));
    !id.quoted && (has_delimiter || (id.text.contains(&b' ') && words.any(is_number)))
}

/// The length of the mark that Windows programs put before UTF-8, if it is there.
fn byte_order_mark(file: &File, gzip: bool) -> Result<u64, Error> {
    let mut head = Vec::new();
    records::stream(file, gzip, 0)?.take(3).read_to_end(&mut head).map_err(|error| Error::at(file, error))?;
    Ok(if head == BYTE_ORDER_MARK { 3 } else { 0 })
}
