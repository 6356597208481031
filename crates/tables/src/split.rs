//! A piece of a file that one thread can read by itself.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use phantom_format::columns::{Column, Field, decimal};
use phantom_store::file::File;
use serde::{Deserialize, Serialize};

use crate::Error;
use crate::edge_rows::EdgeRows;
use crate::entry::Entry;
use crate::folders::Folders;
use crate::spec::Shape;
use crate::text::dialect::Dialect;
use crate::text::notation::Notation;

/// Some row groups of a Parquet file, or some bytes of a CSV file, with all that is needed to read them.
#[derive(Clone, Debug, PartialEq)]
pub struct Split {
    /// A plan is cloned and cut into shares, and may have hundreds of thousands.
    pub(crate) file: Arc<File>,
    pub(crate) format: Format,
    pub(crate) range: Range<u64>,
    pub(crate) table: Arc<Table>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Format {
    Parquet,
    Csv(Arc<Dialect>),
    /// Parquet, as a table's log describes it.
    Logged(Arc<Entry>),
}

impl Format {
    /// The same as any machine would have found it.
    pub fn without_stamps(&self) -> Self {
        match self {
            Self::Logged(entry) if entry.has_deletions() => Self::Logged(entry.without_stamps().into()),
            other => other.clone(),
        }
    }
}

/// What to read from every file of a table.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Table {
    /// Ids come first. A file that lacks one of the others has NULLs there.
    pub fields: Vec<Field>,
    /// How many of the fields are ids, which are never NULL in a row that is kept: one for vertices, two for edges.
    pub ids: usize,
    /// For each of those, the columns that come before it, if any id is [`compound`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub leading: Vec<Vec<Field>>,
    pub filter: Option<String>,
    pub edge_rows: EdgeRows,
    /// The columns whose kinds the user chose, in which alone a value may lose something, and the fields of decimals' digits.
    pub chosen: BTreeSet<String>,
    /// Whether the user has said what a backslash means.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_escape_given: bool,
    /// Whether some text file of the input has shown Spark's escapes, or one of this table is named as Spark's are.
    pub has_seen_escapes: bool,
    /// The words for NULL in text.
    pub nulls: Vec<String>,
    #[serde(default, skip_serializing_if = "Notation::is_plain")]
    pub notation: Notation,
    /// The columns of string ids among which some are integers, so that `2.0` may be meant as `2`.
    pub doubts_points: BTreeSet<String>,
    /// The columns that a file which lacks them takes from the names of its folders.
    pub partitions: Folders,
    /// Those of them that no file of the edge table has.
    pub in_folders: BTreeSet<String>,
    /// Those of them that only some files have. Those files must agree with their folders.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub partly_in_folders: BTreeSet<String>,
    /// Present if it is one table of a spec.
    pub shape: Option<Shape>,
}

/// Rows of one file, as one column for each of a [`Table`]'s fields.
pub(crate) trait Batches: Send {
    fn next_batch(&mut self) -> Result<Option<Vec<Column>>, Error>;

    /// Whether the file has the field with this number.
    fn has(&self, field: usize) -> bool;
}

impl Split {
    /// The same rows of a vertex table with only the properties that have these numbers. A split of the edge table is
    /// left as it is.
    pub fn with_properties(&self, numbers: &[usize]) -> Self {
        if self.table.ids != 1 {
            return self.clone();
        }
        Self { table: self.table.with_properties(numbers).into(), ..self.clone() }
    }

    /// Which of a spec's edge tables or vertex tables it is of.
    pub fn table_number(&self) -> usize {
        self.table.shape.as_ref().map_or(0, |shape| shape.number)
    }

    /// The split's file, as a value that can only be compared with that of another split.
    pub fn file(&self) -> &impl PartialEq {
        &self.file
    }

    /// Where its file is.
    pub fn path(&self) -> &str {
        &self.file.path
    }

    /// What a log says of its file, if one does.
    pub(crate) fn entry(&self) -> Option<&Entry> {
        if let Format::Logged(entry) = &self.format { Some(entry) } else { None }
    }

    /// How many characters the text of a `field` is padded to.
    pub(crate) fn width_of(&self, field: &Field) -> usize {
        self.entry().and_then(|entry| entry.widths.get(&field.name)).map_or(0, |&width| width.into())
    }

    /// Its file, and those that list the deleted rows of that.
    pub(crate) fn files(&self) -> impl Iterator<Item = &File> {
        [&*self.file].into_iter().chain(self.entry().into_iter().flat_map(Entry::files))
    }

    /// The proof of each of its [files](Self::files), if all have one.
    pub(crate) fn proofs(&self) -> Option<Vec<impl Serialize>> {
        self.files().map(File::proof).collect()
    }
}

/// The error of an edge filter that does not suit the files.
pub(crate) fn bad_filter(error: phantom_filter::Error) -> Error {
    Error::Options(format!("--edge-where: {error}"))
}

impl fmt::Display for Split {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.file.fmt(f)
    }
}

impl Table {
    /// Whether a field of a table [as it is read](Self::as_read) has ids, or a part of each.
    pub fn is_of_ids(&self, field: usize) -> bool {
        field < self.ids || field + self.leading.iter().map(Vec::len).sum::<usize>() >= self.fields.len()
    }

    /// The same vertex table with only the properties that have these `numbers` in its plan.
    pub(crate) fn with_properties(&self, numbers: &[usize]) -> Self {
        let (id, own) = self.fields.split_at(1);
        let all = self.shape.as_ref().map_or(own, |shape| &shape.fields);
        let wanted = Vec::from_iter(numbers.iter().map(|&number| all[number].clone()));
        let Some(mut shape) = self.shape.clone() else { return self.with_fields([id, &wanted].concat()) };
        let names = BTreeSet::from_iter(wanted.iter().map(|field| &field.name));
        let read = id.iter().chain(own.iter().filter(|field| names.contains(&field.name))).cloned().collect();
        shape.fields = wanted;
        Self { shape: Some(shape), ..self.with_fields(read) }
    }

    /// The number in its plan of the property that is one of its own fields.
    pub fn property_number(&self, field: usize) -> usize {
        let Some(shape) = &self.shape else { return field - self.ids };
        shape
            .fields
            .iter()
            .position(|it| it.name == self.fields[field].name)
            .expect("the whole has every column")
    }

    fn with_fields(&self, fields: Vec<Field>) -> Self {
        let Self { ids, filter, chosen, nulls, doubts_points, .. } = self;
        Self {
            fields,
            ids: *ids,
            leading: self.leading.clone(),
            filter: filter.clone(),
            chosen: chosen.clone(),
            is_escape_given: self.is_escape_given,
            has_seen_escapes: self.has_seen_escapes,
            nulls: nulls.clone(),
            notation: self.notation,
            doubts_points: doubts_points.clone(),
            edge_rows: self.edge_rows,
            partitions: self.partitions.clone(),
            in_folders: self.in_folders.clone(),
            partly_in_folders: self.partly_in_folders.clone(),
            shape: None,
        }
    }

    /// Whether a column's digits are kept apart, so that its floats may be rounded.
    pub fn keeps_digits_of(&self, name: &str) -> bool {
        self.chosen.contains(&decimal::digits_name(name))
    }

    /// The advice that ends the error for a row with no id in the column `name`.
    pub fn advice_on_missing(&self, name: &str) -> String {
        match self.ids {
            1 => String::new(),
            _ => format!("; to leave such edges out, use --edge-where '\"{name}\" IS NOT NULL'"),
        }
    }
}
