//! Works out a file's dialect, header and types from samples of it.

use std::collections::BTreeSet;
use std::sync::Arc;

use phantom_format::columns::Kind;
use phantom_store::file::File;

use super::headers::{self, Header};
use super::line::{Line, Shape};
use super::preface::{self, Preface};
use super::records::{Records, comment_or_row};
use super::{delimiter, doubts};
use crate::Error;
use crate::paths::job_of;
use crate::split::Format;
use crate::survey::{Evidence, Found, Reading, Survey, Weight};
use crate::text::cell::Cell;
use crate::text::dialect::{self, Compression, Dialect, Escape, Syntax};
use crate::text::notation::Notation;
use crate::text::nulls::Nulls;
use crate::text::sample::Sample;
use crate::text::value;

const SPLIT_BYTES: u64 = 8 << 20;
/// A large file is sampled in this many places, because files are often sorted by time and change along their length.
const PLACES_SAMPLED: u64 = 16;
/// More than a compressor needs for the first of a file's text.
const COMPRESSION_SLACK: u64 = 128 << 10;
/// The entries of a matrix whose text is longer than this are counted by its reader, since a survey must be short.
const COUNTED_BYTES: u64 = 1 << 30;
/// The survey of a file with more columns is not light.
const LIGHT_COLUMNS: usize = 4096;

/// Surveys `file` from about `sample_bytes` of it. A file with no header and no rows has no survey.
pub fn survey(
    file: &File,
    reading: &Reading,
    sample_bytes: u64,
    weight: &Weight,
) -> Result<Option<Survey>, Error> {
    let marks = reading.marks;
    let quote = marks.quote.unwrap_or(Some(b'"'));
    let escape = marks.escape.flatten().filter(|&byte| Some(byte) != quote);
    // Spark gives the files of a Hive table such names too, but without this ending.
    let is_by_spark =
        job_of(file).is_some() && file.path.rsplit('/').next().is_some_and(|it| it.contains(".csv"));
    let syntax = Syntax {
        compression: Compression::of(file, weight)?,
        delimiter: b',',
        quote,
        escape: escape.map(|byte| Escape { byte, is_only_in_quotes: is_by_spark, is_beside_quotes: false }),
        comment: marks.comment.unwrap_or(Some(b'#')),
        is_comment_given: marks.comment.is_some(),
    };
    let mut surveyor = Surveyor { file, reading, sample_bytes, weight, syntax, notations: Vec::new() };
    let mut records = surveyor.open(0)?;
    let preface = preface::read(&mut records, file, reading)?;
    surveyor.syntax = records.syntax;
    drop(records);
    let Some(start) = preface.end else { return surveyor.refuse_commented_rows().map(|()| None) };

    let mut samples = surveyor.sample(start)?;
    if marks.escape.is_none() && samples.as_ref().is_some_and(|samples| samples.needs_escape) {
        // It is malformed by RFC 4180. If it is sound as Spark writes, it can mean nothing else.
        surveyor.syntax.escape =
            Some(Escape { byte: b'\\', is_only_in_quotes: true, is_beside_quotes: true });
        samples = surveyor.sample(start)?;
    }
    if let Some(escape) = &mut surveyor.syntax.escape {
        escape.is_beside_quotes |= samples.as_ref().is_some_and(|samples| samples.saw_quotes);
    }
    let survey = samples.map(|samples| surveyor.conclude(samples, &preface)).transpose()?;
    let notation = reading.text.notation;
    let Some(Survey { columns, .. }) = survey.as_ref().filter(|_| !notation.is_plain()) else {
        return Ok(survey);
    };
    // Ids are read as they stand, and only now is it known where they are.
    let is_id = |column: &Found| reading.ids.iter().any(|id| id.name == column.name);
    surveyor.notations =
        columns.iter().map(|it| if is_id(it) { Notation::default() } else { notation }).collect();
    surveyor.sample(start)?.map(|samples| surveyor.conclude(samples, &preface)).transpose()
}

/// Gives all of a table's files what some of them show of how their writer uses quotes.
pub fn agree_on_quotes(surveys: &mut [Survey]) {
    let dialects = surveys.iter_mut().filter_map(|survey| match &mut survey.format {
        Format::Csv(dialect) => Some(Arc::make_mut(dialect)),
        Format::Parquet | Format::Logged(_) => None,
    });
    let dialects = Vec::from_iter(dialects);
    let has_other_null = dialects.iter().any(|dialect| dialect.quotes_first_line && !dialect.quotes_nulls);
    let quoting = dialects.iter().filter(|dialect| dialect.means_quotes);
    let quoting = BTreeSet::from_iter(quoting.map(|dialect| dialect.syntax.delimiter));
    let has_proof = dialects.iter().any(|dialect| dialect.quotes_nulls && !dialect.doubts_quoted_nulls);
    for dialect in dialects {
        dialect.doubts_quoted_nulls &= !has_proof;
        dialect.quotes_nulls &= !has_other_null;
        dialect.means_quotes = quoting.contains(&dialect.syntax.delimiter);
    }
}

struct Surveyor<'a> {
    file: &'a File,
    reading: &'a Reading<'a>,
    sample_bytes: u64,
    weight: &'a Weight,
    syntax: Syntax,
    /// That of each column. If there are none, all are plain.
    notations: Vec<Notation>,
}

impl<'a> Surveyor<'a> {
    fn open(&self, offset: u64) -> Result<Records, Error> {
        let mut records = Records::open(self.file, self.syntax, offset)?;
        records.weight = self.weight.clone();
        Ok(records)
    }

    /// Fails if a file with nothing but comments may be one whose rows all start with their mark.
    fn refuse_commented_rows(&self) -> Result<(), Error> {
        let ids = self.reading.ids;
        let mut records = self.open(0)?;
        while let Some(line) = records.next_line(u64::MAX)?.filter(|_| !self.syntax.is_comment_given) {
            let line = line.trim_ascii();
            let is_row = |delimiter| {
                let unmarked = Line::new(&line[1..], delimiter, self.syntax.quote);
                let is_other =
                    unmarked.has_all(ids.iter().map(|id| id.name)) || unmarked.starts_with_numbers(ids.len());
                unmarked.fields.len() >= ids.len() && !is_other
            };
            let delimiter = delimiter::candidates(line, self.syntax.quote).first().copied();
            let is_marked = matches!(line, [b'#' | b'%', next, ..] if !b" \t#%".contains(next));
            if is_marked && is_row(delimiter.unwrap_or(b',')) {
                let reason = comment_or_row(line);
                return Err(records.error(reason));
            }
        }
        Ok(())
    }

    /// Samples the file from the line at `start` on, unless it has no record there.
    fn sample(&self, start: u64) -> Result<Option<Sampler<'a>>, Error> {
        let Self { file, sample_bytes, .. } = *self;
        let mut records = self.open(start)?;
        let has_record = match records.advance(u64::MAX) {
            Err(_)
                if records.has_escaped_quote
                    && self.reading.marks.escape.is_none()
                    && self.syntax.escape.is_none() =>
            {
                return Ok(Some(Sampler { needs_escape: true, ..Sampler::new(&records, self.reading) }));
            }
            outcome => outcome?,
        };
        if !has_record {
            return Ok(None);
        }
        if records.len() > LIGHT_COLUMNS {
            self.weight.allow_heavy(file)?;
        }
        if records.len() < self.reading.ids.len() {
            return Err(records.error(
                "an edge needs two fields, and there is only one; if another character parts them, pass --delimiter",
            ));
        }
        let mut sampler = Sampler::new(&records, self.reading);
        sampler.notations.iter_mut().zip(&self.notations).for_each(|(own, given)| *own = *given);
        let is_whole = self.syntax.compression.is_some() || file.len <= sample_bytes;
        let places = if is_whole { 1 } else { PLACES_SAMPLED };
        sampler.read(&mut records, sample_bytes / places, false);
        sampler.has_seen_all = is_whole && records.peek().is_ok_and(|rest| rest.is_empty());
        drop(records);
        for place in 1..places {
            let mut records = self.open((file.len / places * place).max(sampler.first.end))?;
            records.skip_line()?;
            sampler.read(&mut records, sample_bytes / places, true);
        }
        if places > 1 && sampler.longest_broken >= sample_bytes / places / 4 {
            // A later sample may have lain wholly inside a field, so only what follows the start is believed.
            sampler.columns.fill(Sample::default());
            let mut records = self.open(sampler.first.end)?;
            sampler.read(&mut records, sample_bytes, false);
        }
        Ok(Some(sampler))
    }

    /// Fails unless a matrix has so many `entries` from `start` on, as it says. Returns them if it is too long to count.
    fn check_count(&self, start: u64, entries: u64) -> Result<Option<u64>, Error> {
        if self.file.len > COUNTED_BYTES {
            return Ok(Some(entries));
        }
        let mut records = self.open(start)?;
        let mut count = 0;
        while let Some(line) = records.next_line(COUNTED_BYTES)? {
            count += u64::from(!matches!(line.trim_ascii(), [b'%' | b'#', ..]));
        }
        if records.end >= COUNTED_BYTES {
            return Ok(Some(entries));
        }
        preface::check_entries(self.file, entries, count).map(|()| None)
    }

    fn conclude(&self, mut sampler: Sampler, preface: &Preface) -> Result<Survey, Error> {
        let Self { file, reading, syntax, .. } = *self;
        let first = std::mem::take(&mut sampler.first);
        if let Some(mark) = first.stray_control.filter(|_| sampler.rows == 0) {
            let reason = format!(
                "it has only one line, in which the character U+{:04X} may end rows; end them with line breaks, or if it is text, \
                 put its field in quotes",
                u32::from(mark)
            );
            return Err(Error::at(file, reason));
        }
        let comments =
            preface.has_comments.then(|| self.open(0)).transpose()?.map(|records| (records, first.start));
        let header = match preface.is_matrix {
            true => Header::Missing,
            false => headers::find(file, &first.fields, &sampler.columns, comments, reading)?,
        };
        let is_first_a_row = !matches!(header, Header::FirstLine);
        if is_first_a_row {
            let fields = first.fields.iter().zip(first.are_null).zip(&mut sampler.columns);
            for (((text, is_null), column), &notation) in fields.zip(&sampler.notations) {
                if !is_null {
                    column.add(text.as_bytes(), notation);
                }
            }
            sampler.rows += 1;
            sampler.bytes += first.end - first.start;
        }
        let is_id = |name: &String| reading.ids.iter().any(|id| id.name == name);
        let has_header_of_numbers = !is_first_a_row
            && first.fields[..reading.ids.len()].iter().all(|name| value::is_number(name.as_bytes()))
            && !first.fields.iter().any(is_id);
        let has_header = !matches!(header, Header::Missing);
        let spelled = match &header {
            Header::FirstLine => first.fields[..reading.ids.len()].to_vec(),
            Header::Comment(names) => names[..reading.ids.len()].to_vec(),
            Header::Missing => Vec::new(),
        };
        let names = match header {
            Header::FirstLine => headers::names(first.fields, &sampler.columns, reading),
            Header::Comment(names) => headers::names(names, &sampler.columns, reading),
            Header::Missing => headers::by_position(first.fields.len(), reading.ids),
        };
        let is_renamed = spelled.iter().zip(&names).all(|(own, name)| !own.eq_ignore_ascii_case(name));
        let id_names = if is_renamed && spelled.first() != spelled.get(1) { spelled } else { Vec::new() };
        let uncounted_entries =
            preface.entries.map_or(Ok(None), |entries| self.check_count(first.start, entries))?;
        let dialect = Dialect {
            syntax,
            has_header,
            header_mark: (!is_first_a_row).then_some(first.mark),
            has_header_of_numbers,
            is_header_given: reading.text.header == Some(true),
            first_row: if is_first_a_row { first.start } else { first.end },
            names: Arc::new(names),
            has_sampled_rows: sampler.rows > 0,
            mirror: preface.mirror,
            uncounted_entries,
            means_quotes: sampler.saw_needed_quotes
                || first.is_quoted
                || reading.marks.quote.or(reading.marks.escape).is_some(),
            quotes_first_line: first.is_quoted,
            quotes_all: first.is_quoted && !sampler.saw_bare_field,
            quotes_nulls: first.is_quoted && !sampler.saw_bare_null,
            doubts_quoted_nulls: first.is_quoted && sampler.saw_bare_field && !sampler.has_quoted_null(),
        };
        let is_compressed = syntax.compression.is_some();
        let basis =
            0..if is_compressed { file.len.min(2 * first.end + COMPRESSION_SLACK) } else { first.end };
        Ok(Survey { id_names, ..sampler.into_survey(&file.based_on(basis)?, dialect) })
    }
}

/// Postgres' `\\N` counts as quoted too, since it is no NULL.
fn has_quotes(cell: Cell) -> bool {
    cell.quoted && cell.text != br"\N"
}

/// A file's first record, which may be its header.
#[derive(Default)]
struct First {
    fields: Vec<String>,
    are_null: Vec<bool>,
    is_quoted: bool,
    mark: dialect::Mark,
    /// The first character outside quotes that may stand for a line break.
    stray_control: Option<char>,
    start: u64,
    end: u64,
}

/// What the records after a file's first looked like.
struct Sampler<'a> {
    first: First,
    /// Whether the first has a number, as a header that is repeated does not.
    is_first_numeric: bool,
    nulls: Nulls<'a>,
    columns: Vec<Sample>,
    notations: Vec<Notation>,
    rows: u64,
    bytes: u64,
    /// Whether a record went on past the end of a line. If so, the file cannot be cut into splits at line breaks.
    saw_open_quote: bool,
    /// The bytes of the longest such record.
    longest_broken: u64,
    /// Whether a field had a delimiter or a line break in quotes, which cannot have been stray ones.
    saw_needed_quotes: bool,
    /// Whether a field had no quotes, and whether such a field was NULL or R's `NA`.
    saw_bare_field: bool,
    saw_bare_null: bool,
    /// Whether a field had quotes.
    saw_quotes: bool,
    /// For each column, whether it had `""`.
    saw_quoted_empty: Vec<bool>,
    /// Whether a malformed record had a backslash before a quote.
    needs_escape: bool,
    has_seen_all: bool,
}

impl<'a> Sampler<'a> {
    fn new(records: &Records, reading: &'a Reading) -> Self {
        let nulls = Nulls::in_samples(&reading.text.nulls);
        // Hive parts the items of a list with the bytes that follow its delimiter.
        let is_of_list = |mark: char| records.syntax.delimiter == 1 && ('\u{2}'..='\u{8}').contains(&mark);
        let may_end_row = |&mark: &char| {
            (mark.is_control() && mark != '\t' && !is_of_list(mark))
                || matches!(mark, '\u{2028}' | '\u{2029}')
        };
        let mut bare = records.cells().filter(|cell| !cell.quoted);
        let first = First {
            stray_control: bare.find_map(|cell| String::from_utf8_lossy(cell.text).chars().find(may_end_row)),
            fields: records.cells().map(|cell| String::from_utf8_lossy(cell.text).into_owned()).collect(),
            are_null: records.cells().map(|cell| nulls.has(cell)).collect(),
            is_quoted: records.cells().all(|cell| cell.quoted),
            mark: dialect::Mark::of(records),
            start: records.start,
            end: records.end,
        };
        Self {
            first,
            is_first_numeric: records.cells().any(|cell| value::is_number(cell.text)),
            nulls,
            columns: vec![Sample::default(); records.len()],
            notations: vec![Notation::default(); records.len()],
            rows: 0,
            bytes: 0,
            saw_open_quote: records.last_line > records.start,
            longest_broken: 0,
            saw_needed_quotes: false,
            saw_bare_field: false,
            saw_bare_null: false,
            saw_quotes: records.cells().any(has_quotes),
            saw_quoted_empty: vec![false; records.len()],
            has_seen_all: false,
            needs_escape: records.has_escaped_quote && records.last_line > records.start,
        }
    }

    /// Samples about `bytes` of records. A malformed row is not reported here: the reader will do that, with its line.
    ///
    /// If they `may_be_quoted`, they may have started inside a field. What comes before the likely end of one is then forgotten.
    fn read(&mut self, records: &mut Records, bytes: u64, may_be_quoted: bool) {
        let limit = records.end + bytes;
        let width = self.columns.len();
        let mut before = may_be_quoted.then(|| self.columns.clone());
        records.width = width;
        records.counts_lines = false;
        let mut has_added = false;
        loop {
            let outcome = records.advance(limit);
            let is_malformed = match outcome {
                Ok(true) => records.len() != width,
                Ok(false) => break,
                Err(_) => true,
            };
            if outcome.is_ok() {
                self.add(records);
                has_added |= !is_malformed;
            }
            // A sample that starts inside quotes is malformed whatever the file is.
            self.needs_escape |=
                is_malformed && records.has_escaped_quote && !(may_be_quoted && self.saw_open_quote);
            let ends_field =
                || is_malformed || records.cells().any(|cell| !cell.quoted && cell.text.ends_with(b"\""));
            if let Some(before) = before.as_ref().filter(|_| has_added && ends_field()) {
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
    }

    fn add(&mut self, records: &Records) {
        let has_line_break = records.last_line > records.start;
        self.saw_open_quote |= has_line_break;
        self.longest_broken =
            self.longest_broken.max(u64::from(has_line_break) * (records.end - records.start));
        self.rows += 1;
        self.bytes += records.end - records.start;
        let width = self.columns.len();
        let repeats_first = !self.is_first_numeric && self.first.mark.is_of(records);
        if records.len() != width || repeats_first {
            return;
        }
        let has_delimiter = |cell: Cell| cell.quoted && cell.text.contains(&records.syntax.delimiter);
        self.saw_needed_quotes = self.saw_needed_quotes
            || match has_line_break {
                true => doubts::row_in_quotes(records, &Shape { width, integers: Vec::new() }).is_none(),
                false => records.cells().any(has_delimiter),
            };
        self.saw_quoted_empty
            .iter_mut()
            .zip(records.cells())
            .for_each(|(saw, cell)| *saw |= cell.quoted && cell.text.is_empty());
        for ((column, cell), &notation) in self.columns.iter_mut().zip(records.cells()).zip(&self.notations) {
            let is_null = self.nulls.has(cell);
            self.saw_bare_field |= !cell.quoted;
            self.saw_quotes |= has_quotes(cell);
            self.saw_bare_null |= !cell.quoted && (is_null || cell.text == b"NA");
            if !is_null {
                column.add(cell.text, notation);
            }
        }
    }

    /// Whether it has seen `""` among numbers or times, where that can only be NULL.
    fn has_quoted_null(&self) -> bool {
        self.columns
            .iter()
            .zip(&self.saw_quoted_empty)
            .any(|(column, &saw)| saw && column.kind().is_some_and(|kind| kind != Kind::Text))
    }

    fn into_survey(mut self, file: &File, dialect: Dialect) -> Survey {
        let is_compressed = dialect.syntax.compression.is_some();
        let ranges = if is_compressed || self.saw_open_quote || dialect.uncounted_entries.is_some() {
            std::iter::once(dialect.first_row..u64::MAX).collect()
        } else {
            let starts = (dialect.first_row..file.len).step_by(SPLIT_BYTES as usize);
            starts.map(|start| start..start + SPLIT_BYTES).collect()
        };
        // Compression shrinks digits to about a third.
        let bytes = if is_compressed { file.len * 3 } else { file.len };
        let rows = (bytes as f64 * self.rows as f64 / self.bytes.max(1) as f64) as u64;
        let has_decimal_commas = self.columns.iter().any(|column| column.floats.has_decimal_comma);
        for column in &mut self.columns {
            column.floats.conclude(dialect.syntax.delimiter, has_decimal_commas, column.has_integer);
            column.amounts.is_partial = !self.has_seen_all;
        }
        let found =
            |(name, sample): (&String, _)| Found { name: name.clone(), kind: Evidence::Sampled(sample) };
        Survey {
            ordered: Vec::new(),
            file: file.clone(),
            columns: dialect.names.iter().zip(self.columns).map(found).collect(),
            rows: rows.max(self.rows) << u32::from(dialect.mirror.is_some()),
            format: Format::Csv(Arc::new(dialect)),
            id_names: Vec::new(),
            ranges,
            bytes,
        }
    }
}
