//! The values in the names of folders, as Hive and Spark write them: `day=2026-03-01/country=GB/part-0.parquet`.
//!
//! A value is read as a text file's would be: it loses nothing unless its kind was chosen, and a word that may be NULL is refused.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use percent_encoding::percent_decode_str;
use phantom_format::columns::{Column, Field, Kind, Value, decimal, time};
use phantom_store::file::File;
use serde::{Deserialize, Serialize};

use crate::text::{amounts, nulls, value};
use crate::{Error, Input, fixed_part};

/// How Hive, Spark and DuckDB name the folder of the rows that have no value.
const NO_VALUE: &str = "__HIVE_DEFAULT_PARTITION__";
/// How earlier releases of DuckDB did.
const NULL: &str = "NULL";
/// The most columns that one table's folders may give.
const MOST_KEYS: usize = 64;
/// Numbers of these are padded so that their folders sort. Elsewhere a leading zero is part of a code.
const PARTS_OF_TIME: [&str; 7] = ["year", "month", "week", "day", "hour", "minute", "second"];
const SHORT_PARTS_OF_TIME: &str = "y yy yr m mm mo mon w wk d dd h hh hr mi min sec";

/// What a reader must know of one table's folders.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Folders {
    keys: BTreeSet<String>,
    /// Paths at or above the table's own, in which those keys give no value.
    uncounted: BTreeSet<String>,
    /// By key, whether the word `NULL` stands for NULL, if a folder has that word and something says.
    word_is_null: BTreeMap<String, bool>,
}

impl Folders {
    /// Those of the `files` that were listed for some `paths`, and their columns. Folders above a path count only as far up as
    /// each is a partition, so `table/day=1` has a day and `run=7/table` has no run.
    pub fn of(paths: &[String], files: &[File], input: &Input) -> Result<(Self, Vec<Field>), Error> {
        let named =
            BTreeSet::from_iter(paths.iter().flat_map(|path| [fixed_part(path), path]).map(Path::new));
        let mut keys = Vec::<Cow<str>>::new();
        let mut uncounted = BTreeSet::new();
        for file in files.iter().filter(|file| file.path.contains('=')) {
            let path = Path::new(&file.path);
            let top = path.ancestors().filter(|it| named.contains(it)).last().unwrap_or(path);
            let is_partition =
                |it: &Path| it.file_name().is_some_and(|name| pair(&name.to_string_lossy()).is_some());
            let above = top.ancestors().find(|&it| it != path && !is_partition(it));
            let (above, below) = file.path.split_at(above.map_or(0, |it| it.as_os_str().len()));
            uncounted.insert(above);
            for (key, _) in pairs(below) {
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
        uncounted.retain(|above| above.split('/').filter_map(pair).any(|(key, _)| keys.contains(&key)));
        let mut folders = Self {
            keys: keys.iter().map(|key| key.to_string()).collect(),
            uncounted: uncounted.into_iter().map(str::to_owned).collect(),
            word_is_null: BTreeMap::new(),
        };
        let fields = keys.iter().map(|key| folders.judge(key, files, input)).collect();
        Ok((folders, fields))
    }

    /// The column of one `key`. It has the kind that was chosen, or else the first of integer, date and text that loses nothing.
    fn judge(&mut self, key: &str, files: &[File], input: &Input) -> Field {
        let mut texts = BTreeSet::from_iter(files.iter().filter_map(|file| self.text_of(&file.path, key)));
        let has_own_null = texts.remove(NO_VALUE);
        let is_told_null = input.text.nulls.iter().any(|word| word == NULL);
        if texts.contains(NULL) && (has_own_null || !input.text.nulls.is_empty()) {
            self.word_is_null.insert(key.to_owned(), is_told_null);
        }
        texts.retain(|text| text != NULL || (has_own_null && !is_told_null));
        let is_untyped = texts.is_empty();
        texts.retain(|text| !text.is_empty() || has_own_null);
        let holds_apart = |parse: &dyn Fn(&str) -> Option<i64>| {
            let values = texts.iter().map(|text| parse(text)).collect::<Option<BTreeSet<_>>>();
            !texts.is_empty() && values.is_some_and(|values| values.len() == texts.len())
        };
        if let Some(&chosen) = input.types.get(key) {
            Field::new(key, chosen)
        } else if holds_apart(&|text| text.parse().ok().filter(|_| loss(key, text, Kind::Int).is_none())) {
            Field::new(key, Kind::Int)
        } else if holds_apart(&time::parse_date) {
            Field::new(key, Kind::Date)
        } else {
            Field { is_untyped, ..Field::new(key, Kind::Text) }
        }
    }

    /// Whether any folder gives a column of this name.
    pub fn has(&self, key: &str) -> bool {
        self.keys.contains(key)
    }

    /// By key, the value that the innermost folder with that key gives the file at `path`.
    pub fn texts_of<'p>(&self, path: &'p str) -> BTreeMap<Cow<'p, str>, Cow<'p, str>> {
        pairs(self.counted(path)).filter(|(key, _)| self.has(key)).collect()
    }

    /// One of those values.
    pub fn text_of<'p>(&self, path: &'p str, key: &str) -> Option<Cow<'p, str>> {
        pairs(self.counted(path)).rfind(|(own, _)| own == key && self.has(key)).map(|(_, text)| text)
    }

    /// That value as one row of a `field`, if the file has such a folder.
    pub fn constant(&self, path: &str, field: &Field, is_chosen: bool) -> Result<Option<Column>, Error> {
        let &Field { ref name, kind, is_untyped, .. } = field;
        let owner = decimal::owner(name);
        let Some(text) = self.text_of(path, owner.unwrap_or(name)) else { return Ok(None) };
        if let Some(owner) = owner {
            let misfit = |reason| Error::at(path, format!("its folder's `{owner}` {reason}"));
            let digits = amounts::digits(text.as_bytes(), owner, field.places).map_err(misfit)?;
            return Ok(Some(Column::Text([digits].into_iter().collect())));
        }
        let refusal =
            |why| Error::at(path, format!("its folder gives `{name}` the value {text:?}, which {why}"));
        let is_text = matches!(kind, Kind::Text | Kind::Bytes) && !is_untyped;
        let is_null = match &*text {
            NULL if is_text => {
                *self.word_is_null.get(name).ok_or_else(|| Error::at(path, nulls::doubt(name, NULL)))?
            }
            NULL | "" => !is_text,
            text => text == NO_VALUE,
        };
        let value = if is_null { Some(Value::Null) } else { value::parse(text.as_bytes(), kind) };
        let value = value.ok_or_else(|| refusal(format!("is no {kind}")))?;
        match loss(name, &text, kind).filter(|_| !is_chosen && value != Value::Null) {
            None => Ok(Some(Column::from_values(kind, [value]))),
            Some(lost) => Err(refusal(format!(
                "would lose {lost}; pass --type {name}=text to keep it, or --type {name}={kind} to do without"
            ))),
        }
    }

    /// The end of a file's `path` in which folders give values.
    fn counted<'p>(&self, path: &'p str) -> &'p str {
        let end =
            path.rmatch_indices('/').map(|(end, _)| end).find(|&end| self.uncounted.contains(&path[..end]));
        &path[end.unwrap_or(0)..]
    }
}

/// What the value `text` of a `key` would lose as one of `kind`.
fn loss(key: &str, text: &str, kind: Kind) -> Option<&'static str> {
    let key = key.to_ascii_lowercase();
    let is_time = PARTS_OF_TIME.iter().any(|part| key.ends_with(part))
        || SHORT_PARTS_OF_TIME.split(' ').any(|part| key.rsplit('_').next() == Some(part));
    let is_padded_time = is_time && text.len() <= 3 && text.bytes().all(|byte| byte.is_ascii_digit());
    value::loss(text.as_bytes(), kind).filter(|_| !is_padded_time)
}

/// The keys and values of the folders in a file's `path`, from the outermost on.
fn pairs(path: &str) -> impl DoubleEndedIterator<Item = (Cow<'_, str>, Cow<'_, str>)> {
    path[..path.rfind('/').unwrap_or(0)].split('/').filter_map(pair)
}

fn pair(folder: &str) -> Option<(Cow<'_, str>, Cow<'_, str>)> {
    let decode = |text| percent_decode_str(text).decode_utf8().unwrap_or(Cow::Borrowed(text));
    let (key, text) = folder.split_once('=').filter(|(key, _)| !key.is_empty())?;
    Some((decode(key), decode(text)))
}
