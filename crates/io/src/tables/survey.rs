//! What is learned of each file before any is read in full.

use std::collections::BTreeSet;
use std::ops::Range;

use phantom_format::columns::Kind;

use crate::tables::csv::value::Sample;
use crate::tables::file::File;
use crate::tables::split::Format;
use crate::tables::{MissingHeader, Notes};

/// What one file holds.
pub struct Survey {
    pub file: File,
    pub format: Format,
    pub columns: Vec<Found>,
    pub ranges: Vec<Range<u64>>,
    pub rows: u64,
    pub bytes: u64,
}

impl Survey {
    /// About how much memory its list of columns takes. Text has each name in its dialect too.
    pub fn column_bytes(&self) -> usize {
        self.columns.iter().map(|column| size_of::<Found>() + 2 * column.name.len()).sum()
    }
}

/// What the surveys of one table's files share.
pub struct Reading<'a> {
    pub ids: &'a [IdColumn<'a>],
    pub missing_header: Option<MissingHeader>,
    /// Where they put their doubts.
    pub notes: &'a Notes,
}

/// One column of one file.
pub struct Found {
    pub name: String,
    pub kind: Evidence,
}

/// What is known of a column's kind.
pub enum Evidence {
    /// The file says so.
    Declared(Kind),
    /// The file declares decimals that have a fraction.
    Decimal,
    /// Values were sampled; there may have been none.
    Sampled(Sample),
    /// The file declares a type that no [`Kind`] holds.
    Unsupported,
}

/// A column of ids, which every file of its table must have.
pub struct IdColumn<'a> {
    /// The flag that names the column, which is also its name if that flag is not given.
    pub flag: &'static str,
    pub name: &'a str,
}

impl<'a> IdColumn<'a> {
    pub fn new(flag: &'static str, chosen: &'a Option<String>) -> Self {
        Self { flag, name: chosen.as_deref().unwrap_or(flag) }
    }
}

/// Every column's name, in order of first appearance.
pub fn names(surveys: &[Survey]) -> Vec<&str> {
    let mut seen = BTreeSet::new();
    let all = surveys.iter().flat_map(|survey| &survey.columns).map(|column| column.name.as_str());
    all.filter(|name| seen.insert(*name)).collect()
}

/// The column called `name` in each file that has it.
pub fn found<'a>(surveys: &'a [Survey], name: &'a str) -> impl Iterator<Item = (&'a File, &'a Found)> {
    surveys
        .iter()
        .filter_map(move |survey| Some((&survey.file, survey.columns.iter().find(|c| c.name == name)?)))
}

/// All that was sampled of the column called `name`.
pub fn sampled(surveys: &[Survey], name: &str) -> Sample {
    let mut all = Sample::default();
    for (_, found) in found(surveys, name) {
        if let Evidence::Sampled(sample) = &found.kind {
            all.merge(sample);
        }
    }
    all
}
