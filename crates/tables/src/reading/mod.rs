//! Streams a [`Split`]'s rows. It needs nothing but the split, so any process can do it.
//!
//! `parquet` and `csv` decode a file, `deletions` leaves out the rows that its table's log has deleted, and `filled` adds the values
//! of its partition. The filter is applied last. [`Notes`] hold each file to the version that was planned. Machines that may have
//! their own copies of a file compare them as an `original`, and a `proof` shows that a later plan has found the same bytes.

mod deletions;
mod equality;
mod filled;
pub mod notes;
pub mod original;
pub mod positions;
pub mod proof;

use std::sync::Arc;

use phantom_filter::{Filter, Predicate};
use phantom_format::columns::{Column, Field};

use self::filled::Filled;
use crate::entry::Entry;
use crate::split::{Batches, Format, Split, Table, bad_filter};
use crate::{Chunk, Chunks, Error, Excerpt, Extents, Ids, Notes, Stream, compound, csv, parquet};

/// This holds the usual row group, of 128 MiB, and its decoders.
const AMPLE_ALLOWANCE: usize = 512 << 20;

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
        let mut state = Some(notes.pin(&self.file).map(Into::into).and_then(open));
        Box::new(std::iter::from_fn(move || {
            let next = state.take()?.and_then(|mut excerpts| {
                let next = excerpts.next_excerpt()?;
                state = Some(Ok(excerpts));
                Ok(next)
            });
            next.transpose()
        }))
    }

    fn open(&self, allowance: usize, notes: &Notes) -> Result<(Box<dyn Batches>, Option<Predicate>), Error> {
        let pinned =
            Self { file: notes.pin(&self.file)?.into(), table: Table::as_read(&self.table), ..self.clone() };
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
        let batches = Filled::wrap(batches, &self.file, &pinned.table.fields, constant, must_agree)?;
        let bind = |text| {
            let mut fields = self.table.fields.clone();
            // Padded ones have yet to lose their spaces.
            fields[..self.table.ids].iter_mut().for_each(|id| id.is_id = !id.is_padded);
            Filter::parse(text)?.bind(&fields)
        };
        Ok((batches, self.table.filter.as_deref().map(bind).transpose().map_err(bad_filter)?))
    }
}

impl Table {
    /// What a file's reader is asked for: the leading columns of its ids are its last fields.
    fn as_read(table: &Arc<Self>) -> Arc<Self> {
        if table.leading.is_empty() {
            return table.clone();
        }
        Arc::new(Self {
            fields: [table.fields.clone(), table.leading.concat()].concat(),
            ..Self::clone(table)
        })
    }

    /// The numbers of the fields that the filter names.
    fn filtered_fields(&self) -> Vec<usize> {
        let filter = self.filter.as_deref().and_then(|text| Filter::parse(text).ok());
        let named = filter.as_ref().map(Filter::columns).unwrap_or_default();
        (0..self.fields.len()).filter(|&field| named.contains(&&*self.fields[field].name)).collect()
    }

    /// Applies the filter to a batch, and separates its ids from its properties.
    fn chunk(&self, mut columns: Vec<Column>, filter: Option<&Predicate>) -> Result<Chunk, String> {
        self.fields.iter().zip(&columns).try_for_each(|(field, column)| check_width(field, column))?;
        let mut leading = columns.split_off(self.fields.len());
        let kept = if self.ids == 1 { columns.len() } else { self.ids + self.edge_rows.columns };
        if let Some(filter) = filter {
            let position = |name: &str| self.fields.iter().position(|field| field.name == name);
            let keep =
                filter.select(columns[0].len(), |name| &columns[position(name).expect("it was planned")]);
            let keep = keep.map_err(|error| bad_filter(error).to_string())?;
            columns = columns[..kept].iter().map(|column| column.filter(&keep)).collect();
            leading = leading.iter().map(|column| column.filter(&keep)).collect();
        }
        let own = columns[..self.ids].iter_mut().zip(&self.fields);
        for (ids, Field { name, is_padded, .. }) in
            own.chain(leading.iter_mut().zip(self.leading.iter().flatten()))
        {
            if ids.null_count() > 0 {
                return Err(format!("`{name}` is missing{}", self.advice_on_missing(name)));
            }
            if *is_padded {
                *ids = phantom_filter::trimmed_column(ids);
            }
        }
        let mut ids_of = |end: usize| {
            let last = match columns.remove(0) {
                Column::Int(ids) => Ids::Int(ids.into_parts().1.into()),
                ids => Ids::Text(ids.to_strings().expect("ids are planned as integers or text")),
            };
            let fields = self.leading.get(end).into_iter().flatten();
            compound::join(&Vec::from_iter(fields.map(|field| (&*field.name, leading.remove(0)))), last)
        };
        let chunk = match self.ids {
            1 => Chunk::Vertices { ids: ids_of(0)?, columns },
            _ => Chunk::Edges { src: ids_of(0)?, dst: ids_of(1)?, columns },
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
