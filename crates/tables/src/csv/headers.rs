//! What a file's columns are called, and whether its first line says so.
//!
//! A first line that names the ids is a header, and one that starts with numbers is a row. Any other is refused until
//! `--header` or `--no-header` is given. Without a header the ids come first, and the other columns are named by position.
//! But such a file may be a piece of one whose header is in another piece. Where that would give other rows, it is refused
//! until `--missing-header` says how to read it.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use phantom_store::file::File;

use super::line::{Line, Shape};
use super::preface;
use super::records::{Records, comment_or_row};
use crate::split::Format;
use crate::survey::{IdColumn, Reading, Survey};
use crate::text::cell::excerpt;
use crate::text::dialect::Syntax;
use crate::text::sample::Sample;
use crate::text::value;
use crate::{Error, MissingHeader};

/// What headers usually call the two ends of an edge.
const USUAL_ENDS: [[&str; 2]; 5] =
    [["src", "dst"], ["source", "target"], ["from", "to"], ["sender", "receiver"], ["payer", "payee"]];

/// Where a file's columns have their names from.
pub enum Header {
    FirstLine,
    /// A comment above the first row has these, as `#,src,dst` does.
    Comment(Vec<String>),
    Missing,
}

/// Decides what a file's `first` line is, given the samples of the `rest`, and the `comments` above it if there are any.
pub fn find(
    file: &File,
    first: &[String],
    rest: &[Sample],
    comments: Option<(Records, u64)>,
    reading: &Reading,
) -> Result<Header, Error> {
    let ids = reading.ids;
    let first = &*with_numbered_repeats(first, ids);
    // One name in other capitals is not enough, since `ID` is also Indonesia.
    let names_ends =
        || ids.len() == 2 && (twin_ends(first, ids).is_some() || in_other_capitals(first, ids).is_some());
    if (positions(first, ids).is_some() || names_ends()) && !reading.has_no_headers {
        return Ok(Header::FirstLine);
    }
    let first_ids = || first[..ids.len()].iter().map(String::as_bytes);
    let has_number = first_ids().any(value::is_number);
    // pandas numbers the columns that have no names.
    let is_numbering = first.iter().enumerate().all(|(position, field)| *field == position.to_string())
        && rest.iter().any(|column| column.numbers == 0 && column.others > 0);
    let is_row = has_number && first_ids().all(value::may_be_number) && !is_numbering;
    let mut is_known_to_lack_one =
        is_row || reading.text.header == Some(false) || reading.missing_header.is_some();
    if let Some((mut records, end)) = comments.filter(|_| reading.marks.comment.is_none()) {
        let shape = Shape { width: first.len(), integers: Vec::from_iter((0..ids.len()).filter(|_| is_row)) };
        let syntax = records.syntax;
        let mut last = Comment::Remark;
        while let Some(line) = records.next_line(end)? {
            let line = line.trim_ascii();
            match preface::is_comment(line, reading).then(|| Comment::new(line, &syntax, &shape, reading)) {
                Some(Comment::Doubtful(reason)) => return Err(records.error(reason)),
                Some(Comment::Remark) | None => {}
                Some(telling) => last = telling,
            }
        }
        match last {
            Comment::Header(names) => return Ok(Header::Comment(names)),
            Comment::Caption => is_known_to_lack_one = true,
            Comment::Remark | Comment::Doubtful(_) => {}
        }
    }
    let is_above_numbers = rest[..ids.len()].iter().all(Sample::is_mostly_numbers);
    match reading.text.header {
        Some(true) if reading.missing_header.is_some() => Err(Error::at(
            file,
            "--header says that its first line is a header, and --missing-header that it may be a row; leave --header out, and \
             name the ids with --src, --dst and --id",
        )),
        Some(true) => Ok(Header::FirstLine),
        None if !is_row && ids.iter().any(|id| first.iter().any(|name| name == id.name)) => {
            Ok(Header::FirstLine)
        }
        _ if is_known_to_lack_one || (is_above_numbers && has_number && !is_numbering) => Ok(Header::Missing),
        // Its names are then refused, unless they tell where the ids are.
        _ if is_above_numbers && !is_numbering => Ok(Header::FirstLine),
        _ => {
            let shown = Vec::from_iter(first.iter().take(4).map(|field| excerpt(field.as_bytes())));
            let flags = Vec::from_iter(ids.iter().map(|id| format!("--{}", id.flag))).join(" and ");
            Err(Error::at(
                file,
                format!(
                    "its first line starts with the fields {shown:?}, which may be a header or a row; if it is a header, \
                 pass --header or name its ids with {flags}, and if not, pass --no-header"
                ),
            ))
        }
    }
}

/// What a comment above the first row says of the columns.
enum Comment {
    Remark,
    /// It names the ids where they would be read from anyway, as `# src dst` does.
    Caption,
    Header(Vec<String>),
    /// Why it is refused.
    Doubtful(String),
}

impl Comment {
    fn new(text: &[u8], syntax: &Syntax, shape: &Shape, reading: &Reading) -> Self {
        let ids = reading.ids;
        let whole = Line::new(text, syntax.delimiter, syntax.quote);
        let unmarked = Line::new(&text[1..], syntax.delimiter, syntax.quote);
        let is_prose = text.get(1).is_none_or(|&next| next == b' ');
        let places = |line: &Line| positions(&line.fields, ids).filter(|_| line.fields.len() == shape.width);
        let header = |line: &Line| {
            Self::Header(line.fields.iter().map(|name| String::from_utf8_lossy(name).into()).collect())
        };
        let has_none =
            reading.text.header == Some(false) || reading.missing_header == Some(MissingHeader::Positions);
        let has_one = reading.text.header == Some(true);
        let could_be_names = unmarked.fields.len() == shape.width && !unmarked.starts_with_numbers(1);
        let shown = excerpt(text);
        if let Some(line) = [&unmarked, &whole].into_iter().find(|line| places(line).is_some()) {
            let own_places = positions(&by_position(shape.width, ids), ids);
            return match has_none || (own_places == places(line) && !has_one) {
                true => Self::Caption,
                false => header(line),
            };
        }
        if has_one && could_be_names && !shape.integers.is_empty() {
            header(&unmarked)
        } else if !is_prose && shape.may_begin_with(text, syntax) {
            Self::Doubtful(comment_or_row(text))
        } else if has_one && could_be_names {
            Self::Doubtful(format!(
                "{shown:?} may be the header; if so, remove its first character, and if it is a comment, pass --comment '{}'",
                char::from(text[0])
            ))
        } else if !has_none && !has_one && may_move_ids(text, &whole, shape.width, ids) {
            Self::Doubtful(format!(
                "the comment {shown:?} may name the columns, and without a header ids come first; if they do, pass \
                 --no-header, and if not, give the file a header"
            ))
        } else {
            Self::Remark
        }
    }
}

/// Whether a `comment` could name `width` columns, with the ids in other places than the first. A first column that is
/// called `#` numbers the rows.
fn may_move_ids(comment: &[u8], line: &Line, width: usize, ids: &[IdColumn]) -> bool {
    let words = comment.rsplit(|byte| byte.is_ascii_whitespace() || b"#%\",;|".contains(byte));
    let mut words = Vec::from_iter(words.filter(|word| !word.is_empty()).take(width));
    words.reverse();
    let numbers_rows = line.fields.len() == width
        && width > ids.len()
        && matches!(comment, [b'#', b',' | b';' | b'|' | b'\t', ..]);
    numbers_rows || names_ids_elsewhere(&words, ids)
}

/// Whether some `names` have those of the ids, or their usual ones, in other places than the first.
fn names_ids_elsewhere(names: &[impl AsRef<[u8]>], ids: &[IdColumn]) -> bool {
    let is_elsewhere = |wanted: &[&str]| {
        let place =
            |id: &&str| names.iter().position(|name| name.as_ref().eq_ignore_ascii_case(id.as_bytes()));
        let places: Option<Vec<_>> = wanted.iter().map(place).collect();
        places.is_some_and(|places| !places.into_iter().eq(0..wanted.len()))
    };
    is_elsewhere(&Vec::from_iter(ids.iter().map(|id| id.name)))
        || (ids.len() == 2 && USUAL_ENDS.iter().any(|ends| is_elsewhere(ends)))
}

/// The names of the columns under a `header`. If it names no id, and shows where they are, those get their usual names.
pub fn names(mut header: Vec<String>, samples: &[Sample], reading: &Reading) -> Vec<String> {
    let ids = reading.ids;
    if let Cow::Owned(numbered) = with_numbered_repeats(&header, ids) {
        header = numbered;
    }
    if let Some(places) = in_other_capitals(&header, ids) {
        places.into_iter().zip(ids).for_each(|(place, id)| id.name.clone_into(&mut header[place]));
    }
    for name in reading.respelled {
        if let Some(place) = only_place(&header, name) {
            name.clone_into(&mut header[place]);
        }
    }
    if ids.iter().all(|id| id.name == id.flag && !header.iter().any(|name| name == id.name)) {
        let (first, others) = samples.split_at(ids.len());
        let is_rival = |other: &Sample| {
            other
                .could_hold()
                .is_some_and(|kind| first.iter().all(|id| id.could_hold().is_none_or(|its| its == kind)))
        };
        let come_first = reading.text.header == Some(true)
            && !others.iter().any(is_rival)
            && !names_ids_elsewhere(&header, ids)
            && (others.is_empty() || first.iter().all(|id| id.could_hold() == first[0].could_hold()));
        if let Some(start) = twin_ends(&header, ids).or(come_first.then_some(0)) {
            header[start..].iter_mut().zip(ids).for_each(|(name, id)| id.name.clone_into(name));
        }
    }
    let name = |(position, name): (_, String)| if name.is_empty() { numbered(position) } else { name };
    header.into_iter().enumerate().map(name).collect()
}

/// Calls the second `Account` of a `header` `Account.1`, and so on, as pandas does. It does so only if one of the `ids` is asked
/// for by such a name, which shows that the user knows of the repeats.
fn with_numbered_repeats<'h>(header: &'h [String], ids: &[IdColumn]) -> Cow<'h, [String]> {
    let has = |names: &[String], id: &IdColumn| names.iter().any(|name| name.eq_ignore_ascii_case(id.name));
    let lacking = Vec::from_iter(ids.iter().filter(|id| id.name.contains('.') && !has(header, id)));
    if lacking.is_empty() {
        return header.into();
    }
    let mut counts = BTreeMap::<&str, usize>::new();
    let numbered = Vec::from_iter(header.iter().map(|name| {
        let earlier = *counts.entry(name).and_modify(|count| *count += 1).or_default();
        if earlier == 0 || name.is_empty() { name.clone() } else { format!("{name}.{earlier}") }
    }));
    if lacking.iter().any(|id| has(&numbered, id)) { numbered.into() } else { header.into() }
}

/// Where a `header` has the ids if capitals are ignored, provided that it has each once.
fn in_other_capitals(header: &[String], ids: &[IdColumn]) -> Option<Vec<usize>> {
    ids.iter().map(|id| only_place(header, id.name)).collect()
}

fn only_place(header: &[String], name: &str) -> Option<usize> {
    let mut places = (0..header.len()).filter(|&place| header[place].eq_ignore_ascii_case(name));
    places.next().filter(|_| places.next().is_none())
}

/// Where a `header` has the two ends of an edge, if it calls both after the vertices' id, as LDBC's `Person.id|Person.id` does.
fn twin_ends(header: &[String], ids: &[IdColumn]) -> Option<usize> {
    header.windows(2).position(|pair| ids.len() == 2 && pair[0] == pair[1] && pair[0].ends_with(".id"))
}

/// The name of a column that has none.
fn numbered(position: usize) -> String {
    format!("column{}", position + 1)
}

/// The names of so many columns that have no header. The ids come first, unless they are named by their positions.
pub fn by_position(width: usize, ids: &[IdColumn]) -> Vec<String> {
    let mut names = Vec::from_iter((0..width).map(numbered));
    let is_chosen = |name: &String| ids.iter().any(|id| id.name == name);
    let unplaced = Vec::from_iter(ids.iter().map(|id| !names.iter().any(|name| name == id.name)));
    for ((name, id), is_unplaced) in names.iter_mut().zip(ids).zip(unplaced) {
        if is_unplaced && !is_chosen(name) {
            id.flag.clone_into(name);
        }
    }
    names
}

/// Where each id is among `names`, if all are there.
fn positions(names: &[impl AsRef<[u8]>], ids: &[IdColumn]) -> Option<Vec<usize>> {
    ids.iter().map(|id| names.iter().position(|name| name.as_ref() == id.name.as_bytes())).collect()
}

/// Names the columns of each file that has no header beside files that have one, and as many columns.
/// Those may be `ruled_out` by a filter. `is_read` says whether a column other than the ids is wanted.
/// Returns whether there was such a file.
pub fn settle(
    surveys: &mut [Survey],
    ruled_out: &[Survey],
    reading: &Reading,
    is_read: impl Fn(&str) -> bool,
) -> Result<bool, Error> {
    let mut headers = BTreeMap::<usize, BTreeMap<Arc<Vec<String>>, String>>::new();
    for survey in surveys.iter().chain(ruled_out) {
        if let Format::Csv(dialect) = &survey.format
            && dialect.has_header
        {
            let of_width = headers.entry(dialect.names.len()).or_default();
            of_width.entry(dialect.names.clone()).or_insert_with(|| survey.file.path.clone());
        }
    }
    let mut settled = BTreeMap::<usize, Arc<Vec<String>>>::new();
    for Survey { file, format, columns, .. } in surveys {
        let Format::Csv(dialect) = format else { continue };
        let Some(headers) = headers.get(&dialect.names.len()).filter(|_| !dialect.has_header) else {
            continue;
        };
        if let Some(names) = settled.get(&dialect.names.len()) {
            // The first such file has the columns of all.
            Arc::make_mut(dialect).names = names.clone();
            continue;
        }
        let mut own = dialect.names.to_vec();
        if positions(&own, reading.ids).is_none() {
            // The ids were named for the files that have a header.
            own.iter_mut().zip(reading.ids).for_each(|(name, id)| id.name.clone_into(name));
        }
        let matters = |name: &str| is_read(name) || reading.ids.iter().any(|id| id.name == name);
        let differ =
            |a: &[String], b: &[String]| a.iter().zip(b).any(|(a, b)| a != b && (matters(a) || matters(b)));
        let (first, first_file) = headers.first_key_value().expect("a width is listed for a header");
        let names = match reading.missing_header {
            Some(MissingHeader::Positions) => Arc::new(own),
            Some(MissingHeader::Shared) => match headers.iter().find(|(other, _)| differ(first, other)) {
                None => first.clone(),
                Some((_, other)) => {
                    let reason = format!(
                        "it has no header, and those of {first_file} and {other} differ; give it its own"
                    );
                    return Err(Error::at(file, reason));
                }
            },
            None => match headers.iter().find(|(header, _)| differ(&own, header)) {
                None => Arc::new(own),
                Some((_, other)) => {
                    let reason = format!(
                        "it has no header, and as many columns as {other}; if they are that file's, pass \
                         --missing-header shared, and if its ids come first and the others have no names, \
                         --missing-header positions"
                    );
                    return Err(Error::at(file, reason));
                }
            },
        };
        columns.iter_mut().zip(names.iter()).for_each(|(column, name)| column.name.clone_from(name));
        settled.insert(names.len(), names.clone());
        Arc::make_mut(dialect).names = names;
    }
    Ok(!settled.is_empty())
}

/// Fails if `--header` would take numbers for one file's header though another file's is words. The flag is then as likely
/// meant for that other file alone.
pub fn refuse_numbers_beside_words<'a>(
    surveys: impl Iterator<Item = &'a Survey> + Clone,
) -> Result<(), Error> {
    let with_header = |is_of_numbers| {
        surveys.clone().find(|survey| {
            matches!(&survey.format, Format::Csv(it) if it.has_header && it.has_header_of_numbers == is_of_numbers)
        })
    };
    let Some((numbers, words)) = with_header(true).zip(with_header(false)) else { return Ok(()) };
    let reason = format!(
        "its first line is numbers, and --header may be meant only for {}; leave that flag out, and name the ids \
         of each header with --src, --dst and --id",
        words.file
    );
    Err(Error::at(&numbers.file, reason))
}
