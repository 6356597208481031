//! What is learned of each file before any is read in full.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use phantom_format::columns::Kind;
use phantom_store::file::File;

use crate::split::Format;
use crate::text::options::Marks;
use crate::text::sample::Sample;
use crate::{Error, MissingHeader, TextOptions};

/// What one file holds.
pub struct Survey {
    pub file: File,
    pub format: Format,
    /// Among the [surveys](super::surveys) of a table, only those that no earlier file has in the same form.
    pub columns: Vec<Found>,
    /// What its header calls the ids, if they were found only by their places.
    pub id_names: Vec<String>,
    /// The columns that it leaves to its folders, and that its writer calls ordered categories.
    pub ordered: Vec<String>,
    pub ranges: Vec<Range<u64>>,
    pub rows: u64,
    pub bytes: u64,
}

/// How much memory a survey may take. Light ones run side by side. One that finds its file too heavy for that ends with
/// any outcome, and is repeated by itself.
#[derive(Clone)]
pub struct Weight(Option<Arc<AtomicBool>>);

impl Weight {
    pub fn light() -> Self {
        Self(Some(Arc::default()))
    }

    pub fn any() -> Self {
        Self(None)
    }

    /// Fails in a light survey, which has found that its file is not.
    pub fn allow_heavy(&self, file: &File) -> Result<(), Error> {
        let Some(was_exceeded) = &self.0 else { return Ok(()) };
        was_exceeded.store(true, Relaxed);
        Err(Error::at(file, "it must be surveyed by itself"))
    }

    pub fn was_exceeded(&self) -> bool {
        self.0.as_ref().is_some_and(|was_exceeded| was_exceeded.load(Relaxed))
    }
}

/// What the surveys of one table's files share.
pub struct Reading<'a> {
    pub ids: &'a [IdColumn<'a>],
    /// The edge columns that are asked for, and that a header may have in other capitals since no file spells them so,
    /// and the leading columns of compound ids.
    pub respelled: &'a [String],
    pub missing_header: Option<MissingHeader>,
    pub text: &'a TextOptions,
    pub marks: Marks,
    /// Whether even a first line that names the ids is a row.
    pub has_no_headers: bool,
    /// Whether every edge is taken both ways, whatever its file says.
    pub is_undirected: bool,
}

/// One column of one file, and of the later files that have it in the same form.
pub struct Found {
    pub name: String,
    pub kind: Evidence,
}

/// What is known of a column's kind.
#[derive(PartialEq)]
pub enum Evidence {
    /// The file says so.
    Declared(Kind),
    /// The file declares decimals that have a fraction, or that no int64 holds.
    Decimal(phantom_format::columns::decimal::Precision),
    /// The file declares other decimals, which are held as integers.
    WholeDecimal,
    /// The file declares text, and its writer says that it holds ordered categories.
    Ordered,
    /// The file declares floats of 32 bits or fewer.
    Float32,
    /// The file declares integers, and its writer says that they count this unit of time.
    Duration(String),
    /// Its table's log declares a `char(n)`.
    Padded,
    /// The file declares UUIDs, which are read as text.
    Uuid,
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

/// Some `columns`, in a list for each name, in order of first appearance.
pub fn by_name<'a>(columns: impl Iterator<Item = (&'a File, &'a Found)>) -> Vec<Vec<(&'a File, &'a Found)>> {
    let mut lists = Vec::<Vec<_>>::new();
    let mut numbers = BTreeMap::new();
    for column in columns {
        let number = *numbers.entry(&column.1.name).or_insert(lists.len());
        match lists.get_mut(number) {
            None => lists.push(vec![column]),
            Some(list) => list.push(column),
        }
    }
    lists
}

/// The column called `name` in each file that is the first to have it in some form.
pub fn found<'a>(surveys: &'a [Survey], name: &'a str) -> impl Iterator<Item = (&'a File, &'a Found)> {
    surveys
        .iter()
        .filter_map(move |survey| Some((&survey.file, survey.columns.iter().find(|c| c.name == name)?)))
}

/// All that was sampled of one column, in any of its `forms`.
pub fn sampled(forms: &[(&File, &Found)]) -> Sample {
    let mut all = Sample::default();
    for (_, found) in forms {
        if let Evidence::Sampled(sample) = &found.kind {
            all.merge(sample);
        }
    }
    all
}

/// How many files are surveyed at once. Most of the time goes to waiting for a disk or for S3.
pub const SURVEY_THREADS: usize = 16;
