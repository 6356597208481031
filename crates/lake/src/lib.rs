//! Reads the log of a Delta or an Iceberg table, which says what its columns are, and which files and rows count.
//!
//! Each format's own crate interprets the log, and `storage` gives it the bytes through `phantom_store`, so credentials, roots and
//! outages are as for any input. Both come to the same [`LakeTable`]. No data file is opened here, and every call blocks.
//!
//! Whatever could change a table's rows and is not understood is an error.

mod delta;
mod iceberg;
mod storage;
mod vectors;

use std::collections::BTreeMap;
use std::sync::Arc;

use phantom_format::columns::Kind;
use phantom_store::Error;
use phantom_store::file::File;
pub use roaring::RoaringTreemap as RowSet;
use serde::{Deserialize, Serialize};

pub use self::storage::{Storage, path_of};
pub use self::vectors::{read_inline_vector, read_vector};

/// One version of a table.
pub struct LakeTable {
    /// Delta's version, or the id of Iceberg's snapshot. An Iceberg table that has never had rows has none.
    pub version: Option<i64>,
    /// Its schema at that version.
    pub columns: Vec<LakeColumn>,
    /// The Parquet files that have its rows.
    pub files: Vec<DataFile>,
    /// What its user should know of how the version was chosen.
    pub warning: Option<String>,
}

/// One column of a table.
pub struct LakeColumn {
    /// What users call it.
    pub name: String,
    /// What it holds.
    pub declared: Type,
    /// Its field id, if that is what finds it in a file that has ids.
    pub id: Option<i32>,
    /// What it may be called in any other file. A partition's column that files must not be asked for has neither.
    pub stored_names: Vec<String>,
}

/// The type of a [`LakeColumn`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Type {
    /// Any that a kind holds as it is.
    Plain(Kind),
    /// A float of 32 bits.
    Float32,
    /// A decimal that has a fraction.
    Decimal,
    /// A UUID.
    Uuid,
    /// Any other, such as a list.
    Unsupported,
}

/// One file of a table.
#[derive(Default)]
pub struct DataFile {
    /// A path, or `s3://bucket/key`.
    pub path: String,
    /// Its size, by the log.
    pub len: u64,
    /// By column, the value that all its rows have because of its partition, as text.
    pub partition: BTreeMap<String, Option<String>>,
    /// By column, the least and the greatest value that its partition allows, as text.
    pub bounds: BTreeMap<String, [String; 2]>,
    /// By column, the value of its rows if it was written before the column was added.
    pub defaults: BTreeMap<String, String>,
    /// Which of its rows do not count.
    pub deletions: Vec<Deletion<String>>,
}

/// Some deleted rows of one data file. An `F` names the file that lists them.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Deletion<F = File> {
    /// For [`read_inline_vector`].
    Inline(Vec<u8>),
    /// Some bytes of a file, for [`read_vector`].
    Vector(F, (u64, u64)),
    /// A Parquet file of `file_path` and `pos`, and how that spells the data file's path.
    Positions(F, String),
    /// A Parquet file of these columns. Every row that equals one of its rows in them is deleted.
    Equal(F, Arc<[KeyColumn]>),
}

/// One of the columns by which equal rows are deleted.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct KeyColumn {
    /// Its field id.
    pub id: i32,
    /// What the table calls it now.
    pub name: String,
    /// What it is compared as.
    pub kind: Kind,
}

impl<F> Deletion<F> {
    /// The same with another name for its file.
    pub fn try_map<G, E>(&self, rename: impl FnOnce(&F) -> Result<G, E>) -> Result<Deletion<G>, E> {
        Ok(match self {
            Self::Inline(bytes) => Deletion::Inline(bytes.clone()),
            Self::Vector(file, range) => Deletion::Vector(rename(file)?, *range),
            Self::Positions(file, path) => Deletion::Positions(rename(file)?, path.clone()),
            Self::Equal(file, key) => Deletion::Equal(rename(file)?, key.clone()),
        })
    }
}

/// The formats whose logs can be read.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Log {
    /// Delta Lake.
    Delta,
    /// Apache Iceberg.
    Iceberg,
}

impl Log {
    /// That of the table at `path`, if there is one. `files` are all at or below it. Iceberg's may be named by a file of metadata.
    pub fn at(path: &str, files: &[File]) -> Option<Self> {
        let mut below = files.iter().map(|file| file.below(path));
        if below.clone().any(|below| below.split('/').next() == Some(delta::LOG_FOLDER)) {
            return Some(Self::Delta);
        }
        let is_metadata = |below: &str| match below.split_once('/') {
            Some(("metadata", name)) => iceberg::is_metadata(name) && !name.contains('/'),
            _ => below.is_empty() && iceberg::is_metadata(path),
        };
        below.any(is_metadata).then_some(Self::Iceberg)
    }

    /// Reads one `version` of the table at `path`, or else the current one.
    pub fn read(self, path: &str, version: Option<i64>, storage: &Storage) -> Result<LakeTable, Error> {
        let path = path.trim_end_matches('/');
        let read = || match self {
            Self::Delta => delta::read(path, version, storage),
            Self::Iceberg => iceberg::read(path, version, storage),
        };
        // A user's file must not be able to end the process.
        let table = phantom_runtime::contain(read).unwrap_or_else(|_| Err("its log is damaged".into()));
        let mut table = table.map_err(|reason| {
            let reason = reason.to_string();
            storage.failure().unwrap_or_else(|| {
                Error::at(path, format!("this {self:?} table cannot be read: {reason:.2000}"))
            })
        })?;
        table.files.sort_by(|a, b| a.path.cmp(&b.path));
        Ok(table)
    }
}

/// A path without the `@V` at its end, and that version, if it has one.
pub fn split_version(path: &str) -> Option<(&str, i64)> {
    let (table, version) = path.trim_end_matches('/').rsplit_once('@')?;
    Some((table, version.parse().ok()?))
}

/// Why a log cannot be read.
type Reason = Box<dyn std::error::Error + Send + Sync>;

/// A range of a file, which a log gives as signed numbers.
fn range_at(offset: i64, length: i64) -> Result<(u64, u64), Reason> {
    Ok((offset.try_into()?, offset.saturating_add(length).try_into()?))
}
