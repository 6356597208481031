//! A piece of a file that one thread can read by itself.

use std::collections::BTreeSet;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use phantom_format::columns::{Column, Field, decimal};
use serde::{Deserialize, Serialize};

use crate::csv::notation::Notation;
use crate::edge_columns::EdgeRows;
use crate::folders::Folders;
use crate::logged::Entry;
use crate::partitions::Filled;
use crate::spec::Shape;
use crate::{Chunk, Chunks, Error, Excerpt, Extents, Identity, Ids, Notes, Plan, Stream, csv, parquet};
use phantom_filter::{Filter, Predicate};
use phantom_store::file::File;

/// This holds the usual row group, of 128 MiB, and its decoders.
const AMPLE_ALLOWANCE: usize = 512 << 20;

/// Some row groups of a Parquet file, or some bytes of a CSV file, with all that is needed to read them.
#[derive(Clone, Debug, PartialEq)]
pub struct Split {
    pub(crate) file: File,
    pub(crate) format: Format,
    pub(crate) range: Range<u64>,
    pub(crate) table: Arc<Table>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Format {
    Parquet,
    Csv(Arc<csv::Dialect>),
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
    /// Streams the rows, in as much memory as a process with no limit would want to spend.
    pub fn read(&self) -> Chunks {
        self.read_within(AMPLE_ALLOWANCE)
    }

    /// Streams the rows, and holds about `allowance` bytes at most beside the chunk that it returns. The same allowance
    /// always gives the same chunks.
    ///
    /// A Parquet page or a row that cannot be read in so little is read if the process's memory limit has room for it,
    /// and is otherwise an [`Error::Memory`].
    pub fn read_within(&self, allowance: usize) -> Chunks {
        self.read_noting(allowance, &Notes::default())
    }

    /// As [`read_within`](Self::read_within), with the `notes` that this process keeps for all splits of the plan.
    pub fn read_noting(&self, allowance: usize, notes: &Notes) -> Chunks {
        let mut reading = match self.open(allowance, notes) {
            Ok(reading) => Some(reading),
            Err(error) => return Box::new(std::iter::once(Err(error))),
        };
        let table = self.table.clone();
        let file = self.file.clone();
        let notes = notes.clone();
        let filtered = table.filtered_fields();
        let table_number = self.table_number();
        let chunks = Box::new(std::iter::from_fn(move || {
            let (batches, filter) = reading.as_mut()?;
            let keep = |columns: Vec<Column>| {
                if !filtered.is_empty() && !columns[0].is_empty() {
                    let named = filtered.iter().map(|&field| (&*table.fields[field].name, &columns[field]));
                    notes.widen_extents(table_number, &file.path, Extents::of(named));
                }
                table.chunk(columns, filter.as_ref()).map_err(|why| Error::at(&file, why))
            };
            let chunk = batches.next_batch().transpose()?.and_then(keep);
            if chunk.is_err() {
                reading = None;
            }
            Some(chunk)
        }));
        self.table.edge_rows.with_reverses(chunks)
    }

    /// Streams those properties of a vertex table that need not be decoded yet, one after another. The others have no excerpt.
    pub fn excerpts(&self, allowance: usize, notes: &Notes) -> Stream<Excerpt> {
        if matches!(self.format, Format::Csv(_)) || self.entry().is_some_and(Entry::has_deletions) {
            return Box::new(std::iter::empty());
        }
        let open = |file| parquet::Excerpts::open(&Self { file, ..self.clone() }, allowance);
        let mut state = Some(notes.pin(&self.file).and_then(open));
        Box::new(std::iter::from_fn(move || {
            let next = state.take()?.and_then(|mut excerpts| {
                let next = excerpts.next_excerpt()?;
                state = Some(Ok(excerpts));
                Ok(next)
            });
            next.transpose()
        }))
    }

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
        [&self.file].into_iter().chain(self.entry().into_iter().flat_map(Entry::files))
    }

    /// The proof of each of its [files](Self::files), if all have one.
    pub(crate) fn proofs(&self) -> Option<Vec<impl Serialize>> {
        self.files().map(File::proof).collect()
    }

    fn open(&self, allowance: usize, notes: &Notes) -> Result<(Box<dyn Batches>, Option<Predicate>), Error> {
        let pinned = Self { file: notes.pin(&self.file)?, ..self.clone() };
        let batches: Box<dyn Batches> = match &self.format {
            Format::Parquet => Box::new(parquet::Reader::open(&pinned, allowance)?),
            Format::Csv(dialect) => Box::new(csv::Reader::open(&pinned, dialect)?),
            Format::Logged(entry) => {
                let deleted = entry.deleted_rows(&pinned, allowance, notes)?;
                Box::new(parquet::Reader::open(&pinned, allowance)?.without(deleted))
            }
        };
        let constant = |field: &Field| match self.entry() {
            Some(entry) => entry.constant(&self.file, field),
            None => self.table.partitions.constant(
                &self.file.path,
                field,
                self.table.chosen.contains(&field.name),
            ),
        };
        let must_agree =
            |field: &Field| self.entry().is_none() && self.table.partly_in_folders.contains(&field.name);
        let batches = Filled::wrap(batches, &self.file, &self.table.fields, constant, must_agree)?;
        let bind = |text| Filter::parse(text)?.bind(&self.table.fields);
        Ok((batches, self.table.filter.as_deref().map(bind).transpose().map_err(bad_filter)?))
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
    /// The same vertex table with only the properties that have these `numbers` in its plan.
    fn with_properties(&self, numbers: &[usize]) -> Self {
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

    /// The numbers of the fields that the filter names.
    fn filtered_fields(&self) -> Vec<usize> {
        let filter = self.filter.as_deref().and_then(|text| Filter::parse(text).ok());
        let named = filter.as_ref().map(Filter::columns).unwrap_or_default();
        (0..self.fields.len()).filter(|&field| named.contains(&&*self.fields[field].name)).collect()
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

    /// Applies the filter to a batch, and separates its ids from its properties.
    fn chunk(&self, mut columns: Vec<Column>, filter: Option<&Predicate>) -> Result<Chunk, String> {
        self.fields.iter().zip(&columns).try_for_each(|(field, column)| check_width(field, column))?;
        let kept = if self.ids == 1 { columns.len() } else { self.ids + self.edge_rows.columns };
        if let Some(filter) = filter {
            let position = |name: &str| self.fields.iter().position(|field| field.name == name);
            let keep =
                filter.select(columns[0].len(), |name| &columns[position(name).expect("it was planned")]);
            let keep = keep.map_err(|error| bad_filter(error).to_string())?;
            columns = columns[..kept].iter().map(|column| column.filter(&keep)).collect();
        }
        if let Some((_, Field { name, .. })) =
            columns[..self.ids].iter().zip(&self.fields).find(|(ids, _)| ids.null_count() > 0)
        {
            return Err(format!("`{name}` is missing{}", self.advice_on_missing(name)));
        }
        for (ids, _) in columns[..self.ids].iter_mut().zip(&self.fields).filter(|(_, field)| field.is_padded)
        {
            *ids = phantom_filter::trimmed_column(ids);
        }
        let mut next_ids = || match columns.remove(0) {
            Column::Int(ids) => Ids::Int(ids.into_parts().1.into()),
            ids => Ids::Text(ids.to_strings().expect("ids are planned as integers or text")),
        };
        let chunk = match self.ids {
            1 => Chunk::Vertices { ids: next_ids(), columns },
            _ => Chunk::Edges { src: next_ids(), dst: next_ids(), columns },
        };
        Ok(match &self.shape {
            Some(shape) => shape.apply(chunk, &self.fields[self.ids..]),
            None => chunk,
        })
    }
}

/// Fails if a column of 32-bit floats has a value that is none, which a file of another type has given it.
fn check_width(Field { name, is_float32, .. }: &Field, column: &Column) -> Result<(), String> {
    let (true, Column::Float(floats)) = (is_float32, column) else { return Ok(()) };
    let is_wider = |float: &f64| f64::from(*float as f32) != *float && !float.is_nan();
    let Some(float) = floats.iter().flatten().find(is_wider) else { return Ok(()) };
    Err(format!(
        "`{name}` is {float}, which the 32-bit floats that other files have there cannot hold; write them in one type, or pass \
         --type {name}=float to read all as doubles, among which a 32-bit 0.7 is less than 0.7"
    ))
}

impl Plan {
    /// Which files are read, and for what. It leaves out warnings, estimates and cuts, and is the same on any machine. Its
    /// hash is stored, so its JSON must not change from one release to the next.
    pub fn identity(&self) -> impl Serialize {
        [&self.edges, &self.vertices].map(|splits| {
            let mut files = Vec::from_iter(splits);
            files.dedup_by_key(|split| (&split.file, split.table_number()));
            let of_spec = crate::identity::of_spec(splits);
            // A log or a spec can change a file's rows and leave the file as it is.
            let version = |split: &Split| match (
                split.entry().map(Entry::without_stamps),
                of_spec.get(&split.table_number()),
            ) {
                (None, None) => split.file.version.clone(),
                more => format!("{} {:?}", split.file.version, Identity::of(&more)),
            };
            let files = Vec::from_iter(files.into_iter().map(|it| (&it.file.path, it.file.len, version(it))));
            let headers = BTreeSet::from_iter(splits.iter().filter_map(|split| match &split.format {
                Format::Csv(dialect) => Some(&dialect.names),
                Format::Parquet | Format::Logged(_) => None,
            }));
            let table = splits.first().map(|Split { table, .. }| {
                let columns = table.fields.iter().map(|field| (&field.name, field.kind.to_string()));
                let chosen =
                    BTreeSet::from_iter(table.chosen.iter().map(|name| decimal::owner(name).unwrap_or(name)));
                table.edge_rows.identify((Vec::from_iter(columns), &table.filter, chosen))
            });
            (files, headers, table)
        })
    }

    /// The plan as any machine would have made it, for comparing with another. It is not fit to be read.
    pub fn without_stamps(&self) -> Self {
        let mut plan = self.clone();
        plan.edges.iter_mut().chain(&mut plan.vertices).for_each(|split| {
            (split.file.stamp, split.file.root) = (None, None);
            split.format = split.format.without_stamps();
        });
        plan
    }

    /// The same plan with each text file as one split, unless it is so already. Where a later split's first row starts is a
    /// guess, and a wrong one can show as any mistake in the rows. So a reading that fails is repeated with this.
    pub fn uncut(&self) -> Option<Self> {
        let mut plan = self.clone();
        for splits in [&mut plan.edges, &mut plan.vertices] {
            splits.dedup_by(|later, first| {
                let is_joined = matches!(first.format, Format::Csv(_))
                    && first.file == later.file
                    && first.table_number() == later.table_number();
                if is_joined {
                    first.range.end = later.range.end;
                }
                is_joined
            });
        }
        (plan.edges.len() + plan.vertices.len() < self.edges.len() + self.vertices.len()).then_some(plan)
    }

    /// Leaves out the properties whose names are not `wanted`, so that they are never read.
    pub fn keep_columns(&mut self, wanted: impl Fn(&str) -> bool) {
        let is_wanted = |field: &Field| wanted(decimal::owner(&field.name).unwrap_or(&field.name));
        let numbers =
            Vec::from_iter((0..self.fields.len()).filter(|&number| is_wanted(&self.fields[number])));
        self.fields.retain(is_wanted);
        self.join.shared = self.join.shared.iter().flat_map(|number| numbers.binary_search(number)).collect();
        for splits in self.vertices.chunk_by_mut(|a, b| a.table_number() == b.table_number()) {
            let table = Arc::new(splits[0].table.with_properties(&numbers));
            splits.iter_mut().for_each(|split| split.table = table.clone());
        }
    }
}
