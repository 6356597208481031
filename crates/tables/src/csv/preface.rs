//! What comes before a file's header or first row: comments, a title, and lines in which its writer says how to read it.

use phantom_store::file::File;

use super::delimiter;
use super::line::Line;
use super::records::Records;
use crate::Error;
use crate::survey::Reading;
use crate::text::cell::excerpt;
use crate::text::dialect::{Mirror, Syntax};

/// A survey cannot be cancelled, so it reads no more than this of the comments and blank lines before a file's first row.
const LONGEST_PREFACE: u64 = 16 << 20;
/// A title and a delimiter are looked for in so many lines, or so many bytes of them.
const HEAD_LINES: usize = 32;
const HEAD_BYTES: u64 = 64 << 10;

/// How a file starts.
#[derive(Default)]
pub struct Preface {
    /// Where its header or its first row starts, if it has one.
    pub end: Option<u64>,
    /// Whether comments come before that.
    pub has_comments: bool,
    /// Whether it is a Matrix Market file, which has no header.
    pub is_matrix: bool,
    /// How many rows such a file says that it has.
    pub entries: Option<u64>,
    /// Present if each row stands for an edge both ways.
    pub mirror: Option<Mirror>,
}

/// Reads the preface from `records`, which are at the start of the file, and completes their syntax.
pub fn read(records: &mut Records, file: &File, reading: &Reading) -> Result<Preface, Error> {
    let mut preface = Preface::default();
    let mut delimiter = reading.marks.delimiter;
    let mut awaits_size = false;
    let mut is_first = true;
    let first = loop {
        let Some(line) = records.next_line(LONGEST_PREFACE)? else {
            return match records.end >= LONGEST_PREFACE {
                true => Err(Error::at(file, format!("its first {LONGEST_PREFACE} bytes have no row"))),
                false => Ok(preface),
            };
        };
        let text = line.trim_ascii();
        if std::mem::take(&mut is_first) {
            if let [b's', b'e', b'p', b'=', stated, ..] = *line.strip_prefix(b"\"").unwrap_or(line)
                && text.len() <= b"\"sep=;\"".len()
            {
                delimiter = delimiter.or(Some(stated));
                continue;
            }
            preface.read_banner(text, reading).map_err(|reason| Error::at(file, reason))?;
            awaits_size = preface.is_matrix;
        }
        let is_percent = text.starts_with(b"%");
        if is_comment(text, reading) || (is_percent && preface.is_matrix) {
            preface.has_comments = true;
            if is_percent && reading.marks.comment.is_none() {
                records.syntax.comment = Some(b'%');
            }
        } else if std::mem::take(&mut awaits_size) {
            let size = Line::new(text, b' ', None).fields;
            preface.entries = size.get(2).and_then(|count| str::from_utf8(count).ok()?.parse().ok());
            if size.first() != size.get(1) && reading.marks.comment.is_none() {
                return Err(Error::at(file, two_sets("a matrix that is not square")));
            }
        } else {
            break line.to_vec();
        }
    };
    if !str::from_utf8(&first).is_ok_and(|line| !line.contains('\0')) {
        return Err(records.error("this is neither Parquet nor UTF-8 text"));
    }

    let limit = records.start + HEAD_BYTES;
    let mut head = vec![(records.start, first)];
    // What is wrong with a later line is for its reader to say.
    while head.len() < HEAD_LINES
        && let Ok(Some(line)) = records.next_line(limit)
    {
        if line.len() as u64 <= HEAD_BYTES && !is_comment(line.trim_ascii(), reading) {
            let line = line.to_vec();
            head.push((records.start, line));
        }
    }
    let lines = Vec::from_iter(head.iter().map(|(_, line)| &line[..]));
    let title = title_lines(&lines, delimiter, &records.syntax, reading);
    let found =
        delimiter.map_or_else(|| delimiter::find(&lines[title..], records.syntax.quote, reading.ids), Ok);
    records.syntax.delimiter = found.map_err(|candidates| {
        let candidates = Vec::from_iter(candidates.into_iter().map(delimiter::spell)).join(" or ");
        let line = excerpt(lines[title]);
        Error::at(file, format!("{line:?} may be cut into fields at {candidates}; choose with --delimiter"))
    })?;
    Ok(Preface { end: Some(head[title].0), ..preface })
}

/// Whether a `line` above the first row is a comment.
pub fn is_comment(line: &[u8], reading: &Reading) -> bool {
    match reading.marks.comment {
        Some(mark) => line.first() == mark.as_ref(),
        None => matches!(line, [b'#' | b'%', ..]) && !crate::text::nulls::starts_with_formula_error(line),
    }
}

impl Preface {
    /// Heeds a first line that Matrix Market or KONECT has written. With `--comment`, KONECT's is a comment like any other.
    fn read_banner(&mut self, line: &[u8], reading: &Reading) -> Result<(), String> {
        const LONGEST_BANNER: usize = 200;
        let line = String::from_utf8_lossy(&line[..line.len().min(LONGEST_BANNER)]).to_ascii_lowercase();
        match Vec::from_iter(line.split_whitespace())[..] {
            ["%%matrixmarket" | "%matrixmarket", "matrix", "coordinate", numbers, symmetry, ..] => {
                self.is_matrix = true;
                self.mirror = match symmetry {
                    "general" => None,
                    "symmetric" => Some(Mirror::default()),
                    "skew-symmetric" if numbers != "complex" => Some(Mirror { negated: Some(2) }),
                    "hermitian" => Some(Mirror { negated: Some(3) }),
                    _ => {
                        return Err(format!(
                            "a {numbers} {symmetry} matrix is not understood; write it as `general`"
                        ));
                    }
                };
            }
            ["%%matrixmarket", ..] => {
                return Err("of Matrix Market's formats, only `matrix coordinate` lists edges".to_owned());
            }
            _ if reading.marks.comment.is_some() => {}
            ["%", "sym", _] => self.mirror = Some(Mirror::default()),
            ["%", "bip", _] => return Err(two_sets("a bipartite graph")),
            _ => {}
        }
        self.mirror = self.mirror.filter(|_| reading.ids.len() == 2 && !reading.is_undirected);
        Ok(())
    }
}

/// Fails unless the `count` of a matrix's entries is what its `file` says.
pub fn check_entries(file: &File, entries: u64, count: u64) -> Result<(), Error> {
    if count == entries {
        return Ok(());
    }
    let advice = "write it again, or correct the line that gives its size";
    Err(Error::at(file, format!("it should have {entries} entries, and has {count}; {advice}")))
}

fn two_sets(what: &str) -> String {
    format!(
        "it is {what}, whose two sides are each numbered from 1; give them different ids, or pass --comment % \
         if the same number is the same vertex"
    )
}

/// How many `lines` are a title: those with one field at most, which is no number, above a wider one that names the ids.
fn title_lines(lines: &[&[u8]], delimiter: Option<u8>, syntax: &Syntax, reading: &Reading) -> usize {
    let is_title_above = |header: usize, delimiter: u8| {
        let cut = |line| Line::new(line, delimiter, syntax.quote);
        let names = cut(lines[header]);
        let is_title = |line: Line| {
            line.fields[1..].iter().all(|field| field.is_empty())
                && !line.starts_with_numbers(1)
                && !line.has_all(reading.ids.iter().map(|id| id.name))
        };
        names.fields.len() > 1
            && names.has_all(reading.ids.iter().map(|id| id.name))
            && lines[..header].iter().copied().map(cut).all(is_title)
    };
    let is_header = |&header: &usize| {
        let candidates =
            delimiter.map_or_else(|| delimiter::candidates(lines[header], syntax.quote), |it| vec![it]);
        // Between spaces, any sentence with the word `id` in it would be a header.
        candidates.into_iter().any(|delimiter| delimiter != b' ' && is_title_above(header, delimiter))
    };
    (0..lines.len()).find(is_header).filter(|_| reading.text.header != Some(false)).unwrap_or(0)
}
