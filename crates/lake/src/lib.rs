//! Reads the log of a Delta or an Iceberg table, which says what its columns are, and which files and rows count.
//!
//! Each format's own crate interprets the log, and `storage` gives it the bytes through `phantom_store`, so credentials, roots and
//! outages are as for any input. Both come to the same [`Table`]. No data file is opened here, and every call blocks.
//!
//! Whatever could change a table's rows and is not understood is an error.
//!
//! The formats' crates come with the feature `readers`. Without it a table is still recognised by its `names`, and is refused.

// Much of `storage` and `positions` serves only the readers.
#![cfg_attr(not(feature = "readers"), allow(dead_code))]

#[cfg(not(feature = "readers"))]
mod absent;
#[cfg(feature = "readers")]
mod delta;
#[cfg(feature = "readers")]
mod iceberg;
mod logs;
mod names;
mod positions;
mod storage;
mod vectors;

use std::collections::BTreeMap;
use std::sync::Arc;

use phantom_format::columns::Kind;
use phantom_store::file::File;
pub use roaring::RoaringTreemap as RowSet;
use serde::{Deserialize, Serialize};

pub use self::iceberg::find_in_catalogue;
pub use self::logs::Log;
use self::positions::SharedPositions;
pub use self::storage::{Storage, path_of};
pub use self::vectors::{read_inline_vector, read_vector};
#[cfg(not(feature = "readers"))]
use self::{absent as delta, absent as iceberg};

/// Which version of a table is to be read. By default it is the current one.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Wanted {
    /// As [`Table::version`].
    pub version: Option<i64>,
    /// As [`Table::schema`].
    pub schema: Option<i32>,
}

/// One version of a table.
#[derive(Clone)]
pub struct Table {
    /// Delta's version, or the id of Iceberg's snapshot. An Iceberg table that has never had rows has none.
    pub version: Option<i64>,
    /// The id of Iceberg's schema, unless it is the one with which that snapshot was written. A change of schema makes no snapshot.
    pub schema: Option<i32>,
    /// Its schema at that version.
    pub columns: Vec<Column>,
    /// The Parquet files that have its rows.
    pub files: Vec<DataFile>,
    /// Whether a file may spell a column's name in other capitals.
    pub ignores_capitals: bool,
}

/// One column of a table.
#[derive(Clone, PartialEq)]
pub struct Column {
    /// What users call it.
    pub name: String,
    /// What it holds.
    pub declared: Type,
    /// Its field id, if that is what finds it in a file that has ids.
    pub id: Option<i32>,
    /// What it may be called in any other file. A partition's column that files must not be asked for has neither.
    pub stored_names: Vec<String>,
}

/// The type of a [`Column`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Type {
    /// Any that a kind holds as it is.
    Plain(Kind),
    /// A float of 32 bits.
    Float32,
    /// A decimal that has a fraction.
    Decimal(phantom_format::columns::decimal::Precision),
    /// Text that is padded with spaces to so many characters.
    Char(u16),
    /// A UUID.
    Uuid,
    /// Any other, such as a list.
    Unsupported,
}

/// One file of a table.
#[derive(Clone, Default)]
pub struct DataFile {
    /// A path, or an object's URL.
    pub path: String,
    /// Its size, by the log.
    pub len: u64,
    /// By column, the value that all its rows have because of its partition, as text.
    pub partition: BTreeMap<String, Option<String>>,
    /// Those of these columns whose time is in its writer's zone, which the log does not name.
    pub local_times: Vec<String>,
    /// By column, the least and the greatest value that its partition allows, as text.
    pub bounds: BTreeMap<String, [String; 2]>,
    /// By column, the value of its rows if it was written before the column was added, as text or as its own bytes.
    pub defaults: BTreeMap<String, Vec<u8>>,
    /// Which of its rows do not count. Some are known only after [`Table::place_positions`].
    pub deletions: Vec<Deletion<String>>,
    shared_positions: Option<SharedPositions>,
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
    /// The file that lists the rows, if one does.
    pub fn file(&self) -> Option<&F> {
        match self {
            Self::Inline(_) => None,
            Self::Vector(file, _) | Self::Positions(file, _) | Self::Equal(file, _) => Some(file),
        }
    }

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
