//! Files in which no header was recognised.
//!
//! Such a file has its ids first, and its other columns are named by position. But it may be a piece of a file whose
//! header is in another piece, or its header may start with `#`. Where that would give other rows, it is refused until
//! `--missing-header` says how to read it.

use std::collections::BTreeMap;
use std::sync::Arc;

use super::comments::Comment;
use super::records::{Cell, Records, excerpt};
use super::value;
use crate::split::Format;
use crate::survey::{IdColumn, Reading, Survey};
use crate::warnings::Warning;
use crate::{Error, MissingHeader};
use phantom_store::file::File;

/// The name of a column that has none.
pub fn numbered(position: usize) -> String {
    format!("column{}", position + 1)
}

/// The names of so many columns that have no header.
pub fn by_position(width: usize, ids: &[IdColumn]) -> Vec<String> {
    (0..width).map(|i| ids.get(i).map_or_else(|| numbered(i), |id| id.flag.to_owned())).collect()
}

/// Judges the comments from `records` on, which are above the first row of a file that seems to have no header. Returns
/// the names in the last of them if that is the header after all, as `#,src,dst` is.
pub fn in_comments(
    mut records: Records,
    file: &File,
    delimiter: u8,
    numeric: &[bool],
    reading: &Reading,
) -> Result<Option<Vec<String>>, Error> {
    let ids = reading.ids;
    let own_names = by_position(numeric.len(), ids);
    let own_names: Vec<_> = own_names.iter().map(String::as_bytes).collect();
    let mut header = None;
    while let Some((offset, line)) = records.next_comment()? {
        let comment = Comment::new(line, delimiter);
        let named = |names: &[&[u8]]| positions(names, ids).filter(|_| names.len() == numeric.len());
        let is_open_to_choice = reading.missing_header != Some(MissingHeader::Positions);
        if is_open_to_choice && !comment.is_prose() && named(&comment.fields).is_some() {
            header = Some(comment.fields.iter().map(|name| String::from_utf8_lossy(name).into()).collect());
        } else if let Some(places) = named(&comment.names()) {
            if is_open_to_choice && positions(&own_names, ids).is_some_and(|own| own != places) {
                let reason = format!(
                    "{:?} is a comment, and without a header ids come first; if it is the header, remove its `#`, \
                     and if not, pass --missing-header positions",
                    excerpt(line)
                );
                return Err(Error::at(file, reason));
            }
        } else if is_open_to_choice && names_ids_elsewhere(line, numeric.len(), ids) {
            reading.notes.add(Warning::commented_header(ids.len(), file, offset, &excerpt(line)));
        } else if comment.looks_like_row(numeric) && !is_caption(&comment, numeric) {
            reading.notes.add(Warning::comment(ids.len(), file, offset, &excerpt(line)));
        }
    }
    Ok(header)
}

/// Whether the last `width` words of a `comment` could name the columns, with the ids in other places than the first.
fn names_ids_elsewhere(comment: &[u8], width: usize, ids: &[IdColumn]) -> bool {
    const USUAL_ENDS: [[&str; 2]; 3] = [["source", "target"], ["from", "to"], ["sender", "receiver"]];
    let words = comment.rsplit(|byte| byte.is_ascii_whitespace() || b"#\",;|".contains(byte));
    let mut words = Vec::from_iter(words.filter(|word| !word.is_empty()).take(width));
    words.reverse();
    let is_elsewhere = |names: &[&str]| {
        let place = |name: &&str| words.iter().position(|word| word.eq_ignore_ascii_case(name.as_bytes()));
        let places: Option<Vec<_>> = names.iter().map(place).collect();
        places.is_some_and(|places| !places.into_iter().eq(0..names.len()))
    };
    is_elsewhere(&Vec::from_iter(ids.iter().map(|id| id.name)))
        || (ids.len() == 2 && USUAL_ENDS.iter().any(|ends| is_elsewhere(ends)))
}

/// Whether `comment` has two words above two columns of numbers, as `#FromNodeId ToNodeId` has. It is no row, and
/// there is no other column that it could put the ids in.
fn is_caption(comment: &Comment, numeric: &[bool]) -> bool {
    let is_word = |text| !value::may_be_number(Cell { text, quoted: false });
    numeric == [true; 2] && comment.names().len() == 2 && comment.names().into_iter().all(is_word)
}

/// Where each id is among `names`, if all are there.
fn positions(names: &[impl AsRef<[u8]>], ids: &[IdColumn]) -> Option<Vec<usize>> {
    ids.iter().map(|id| names.iter().position(|name| name.as_ref() == id.name.as_bytes())).collect()
}

/// Names the columns of each file that has no header beside files that have one, and as many columns.
/// `is_read` says whether a column other than the ids is wanted.
pub fn settle(
    surveys: &mut [Survey],
    reading: &Reading,
    is_read: impl Fn(&str) -> bool,
) -> Result<(), Error> {
    let mut headers = BTreeMap::<usize, BTreeMap<Arc<Vec<String>>, String>>::new();
    for survey in surveys.iter() {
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
    Ok(())
}
