//! Columns that lie in the names of folders, as Hive and Spark write them: `day=2026-03-01/country=GB/part-0.parquet`.
//!
//! A file that has a column of its own by that name keeps it. Otherwise its folder's value stands in every row. So a filter can
//! rule files out before they are opened, unless some that it keeps turn out to have such a column.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::iter::repeat_n;
use std::path::Path;

use percent_encoding::percent_decode_str;
use phantom_filter::Filter;
use phantom_format::columns::{Column, Field, Kind, Value, time};
use phantom_store::file::File;

use crate::csv::value;
use crate::listing::{Listed, refuse_emptied};
use crate::split::Batches;
use crate::survey::{Evidence, Found, Survey, found};
use crate::{Error, fixed_part};

/// How Hive, DuckDB and others name the folder of the rows that have no value.
const NULLS: [&str; 3] = ["__HIVE_DEFAULT_PARTITION__", "NULL", ""];
/// The most columns that one table's folders may give.
const MOST_KEYS: usize = 64;

/// The columns that the folders of one table give.
pub struct Partitions(Vec<Field>);

/// What a survey has made of the folders.
pub struct Pruning {
    /// Whether any file was ruled out.
    pub is_pruned: bool,
    /// The columns that no surveyed file has itself.
    pub in_folders: BTreeSet<String>,
}

impl Partitions {
    /// Those of the `files` that were listed for some `paths`. Folders above a path count only as far up as each is a partition,
    /// so `table/day=1` has a day and `run=7/table` has no run. A column has the kind that is in `types`, or else the first of
    /// integer, date and text that holds all its values apart.
    pub fn of(paths: &[String], files: &[File], types: &BTreeMap<String, Kind>) -> Result<Self, Error> {
        let named =
            BTreeSet::from_iter(paths.iter().flat_map(|path| [fixed_part(path), path]).map(Path::new));
        let mut keys = Vec::<Cow<str>>::new();
        for file in files.iter().filter(|file| file.path.contains('=')) {
            let path = Path::new(&file.path);
            let below_named = path.ancestors().enumerate().filter(|(_, it)| named.contains(it)).last();
            let below = below_named.map_or(0, |(depth, _)| depth.saturating_sub(1));
            let folders = file.path.rsplit('/').skip(1).filter(|name| !name.is_empty()).map(key_and_value);
            let counted = folders.enumerate().take_while(|(depth, pair)| *depth < below || pair.is_some());
            for (key, _) in Vec::from_iter(counted.filter_map(|(_, pair)| pair)).into_iter().rev() {
                if !keys.contains(&key) {
                    keys.push(key);
                }
            }
            if keys.len() > MOST_KEYS {
                return Err(Error::at(
                    file,
                    format!("the table's folders give more than {MOST_KEYS} columns"),
                ));
            }
        }
        let field = |key: Cow<str>| {
            let kind = types.get(&*key).copied().unwrap_or_else(|| infer_kind(files, &key));
            Field::new(key, kind)
        };
        Ok(Self(keys.into_iter().map(field).collect()))
    }

    /// The columns' names.
    pub fn keys(&self) -> BTreeSet<String> {
        self.0.iter().map(|field| field.name.clone()).collect()
    }

    /// Surveys those of the `files` of which `filter` may keep a row, or the first if it can keep none, since the table still
    /// needs its columns. The folders' columns are added to the surveys.
    pub fn survey(
        &self,
        Listed { files, emptied, .. }: &Listed,
        filter: Option<&Filter>,
        mut survey: impl FnMut(&[File]) -> Result<Vec<Survey>, Error>,
    ) -> Result<(Vec<Survey>, Pruning), Error> {
        let mut only_in_folders = self.0.clone();
        let mut kept = candidates(files, filter, &only_in_folders);
        loop {
            candidates(emptied, filter, &only_in_folders).iter().try_for_each(refuse_emptied)?;
            let mut surveys = survey(&kept)?;
            only_in_folders.retain(|field| found(&surveys, &field.name).next().is_none());
            let more = candidates(files, filter, &only_in_folders);
            if more.len() <= kept.len() {
                let in_folders = only_in_folders.iter().map(|field| field.name.clone()).collect();
                if let Some(first) = surveys.first_mut() {
                    let column = |Field { name, kind, .. }| Found { name, kind: Evidence::Declared(kind) };
                    first.columns.extend(only_in_folders.into_iter().map(column));
                }
                return Ok((surveys, Pruning { is_pruned: kept.len() < files.len(), in_folders }));
            }
            kept = more;
        }
    }
}

/// The `files` that `filter` does not rule out by these columns of their folders.
fn candidates<'f>(files: &'f [File], filter: Option<&Filter>, fields: &[Field]) -> Cow<'f, [File]> {
    let mut kept = Vec::new();
    // A mistake in the filter or in a value is reported once the files are read.
    let predicate =
        filter.filter(|_| !fields.is_empty()).and_then(|it| it.implied_on(fields).bind(fields).ok());
    let Some(predicate) = predicate else { return files.into() };
    for files in files.chunk_by(|a, b| Path::new(&a.path).parent() == Path::new(&b.path).parent()) {
        let path = &files[0].path;
        let column = |field: &Field| constant(path, field).ok()?;
        // A file that lacks one of the folders may have that column itself.
        let is_ruled_out = fields.iter().map(column).collect::<Option<Vec<_>>>().is_some_and(|columns| {
            let named =
                |name: &str| &columns[fields.iter().position(|it| it.name == name).expect("it was bound")];
            predicate.select(1, named).is_ok_and(|passing| passing.iter().next().is_none())
        });
        if !is_ruled_out {
            kept.extend_from_slice(files);
        }
    }
    if kept.is_empty() {
        kept.extend(files.iter().find(|file| file.len > 0).cloned());
    }
    kept.into()
}

/// A file's rows, with its partition's values in the columns that it lacks.
pub struct Filled {
    batches: Box<dyn Batches>,
    /// The number of each such column, and its one value.
    constants: Vec<(usize, Column)>,
}

impl Filled {
    /// Fills those of the `fields` that have a `constant`.
    pub fn wrap(
        batches: Box<dyn Batches>,
        fields: &[Field],
        constant: impl Fn(&Field) -> Result<Option<Column>, Error>,
    ) -> Result<Box<dyn Batches>, Error> {
        let mut constants = Vec::new();
        for (number, field) in fields.iter().enumerate().filter(|&(number, _)| !batches.has(number)) {
            constants.extend(constant(field)?.map(|column| (number, column)));
        }
        Ok(if constants.is_empty() { batches } else { Box::new(Self { batches, constants }) })
    }
}

impl Batches for Filled {
    fn next_batch(&mut self) -> Result<Option<Vec<Column>>, Error> {
        let Some(mut columns) = self.batches.next_batch()? else { return Ok(None) };
        let rows = columns[0].len();
        for (number, constant) in &self.constants {
            columns[*number] = constant.take(repeat_n(Some(0), rows));
        }
        Ok(Some(columns))
    }

    fn has(&self, field: usize) -> bool {
        self.batches.has(field) || self.constants.iter().any(|&(number, _)| number == field)
    }
}

/// The value that the innermost folder with this `key` gives the file at `path`.
pub fn text_of<'p>(path: &'p str, key: &str) -> Option<Cow<'p, str>> {
    path.rsplit('/').skip(1).filter_map(key_and_value).find(|(own, _)| own == key).map(|(_, text)| text)
}

/// That value as a column, if the file has such a folder.
pub fn constant(path: &str, field: &Field) -> Result<Option<Column>, Error> {
    let Field { name, kind, .. } = field;
    let Some(text) = text_of(path, name) else { return Ok(None) };
    let value =
        if NULLS.contains(&&*text) { Some(Value::Null) } else { value::parse(text.as_bytes(), *kind) };
    let misfit =
        || Error::at(path, format!("its folder gives `{name}` the value {text:?}, which is no {kind}"));
    Ok(Some(Column::from_values(*kind, [value.ok_or_else(misfit)?])))
}

fn key_and_value(folder: &str) -> Option<(Cow<'_, str>, Cow<'_, str>)> {
    let decode = |text| percent_decode_str(text).decode_utf8().unwrap_or(Cow::Borrowed(text));
    let (key, text) = folder.split_once('=').filter(|(key, _)| !key.is_empty())?;
    Some((decode(key), decode(text)))
}

/// `month=03` is the integer 3, unless another folder is `month=3`.
fn infer_kind(files: &[File], key: &str) -> Kind {
    let texts = files.iter().filter_map(|file| text_of(&file.path, key));
    let texts = BTreeSet::from_iter(texts.filter(|text| !NULLS.contains(&&**text)));
    let holds_apart = |parse: fn(&str) -> Option<i64>| {
        let values = texts.iter().map(|text| parse(text)).collect::<Option<BTreeSet<_>>>();
        values.is_some_and(|values| values.len() == texts.len())
    };
    if holds_apart(|text| text.parse().ok()) {
        Kind::Int
    } else if holds_apart(time::parse_date) {
        Kind::Date
    } else {
        Kind::Text
    }
}
