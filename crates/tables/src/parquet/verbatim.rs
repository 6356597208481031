//! Takes columns out of a file without decoding them, and decodes them later.
//!
//! A column's pages are cut into [`Excerpt`]s, each of which is a Parquet file of its own. Their headers and checksums are
//! checked on the way. A column is left to the ordinary reader if one of its values could be refused, or if it might take
//! far more room than its pages do. So all that can go wrong later is damage that has no checksum to show it.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use arrow_schema::{DataType, TimeUnit};
use bytes::Bytes;
use parquet::basic::{LogicalType, Type as PhysicalType};
use parquet::errors::ParquetError;
use parquet::file::metadata::{
    ColumnChunkMetaData, FileMetaData, ParquetMetaData, ParquetMetaDataWriter, RowGroupMetaData,
};
use parquet::schema::types::{SchemaDescriptor, Type};
use phantom_format::columns::{Column, Field, Kind};
use phantom_runtime::memory::safe_point;
use phantom_store::file::{File, Handle};
use polars_parquet_format::Encoding;

use super::calendar;
use super::column::{ROW_BYTES, Widths, dictionary_entries};
use super::contain::damaged;
use super::footer::{Footer, MAGIC};
use super::layout::PageSpan;
use super::open::OpenSplit;
use super::pages::ColumnChunk;
use super::read::{USUAL_PAGE, read_whole};
use crate::{Error, Split};

/// An excerpt ends with the page that takes it past this size.
const EXCERPT_BYTES: u64 = 2 << 20;
/// The most that a page and its dictionary may take, stored and decoded, however much memory the load has.
const LARGEST_PAGE: usize = 48 << 20;
/// A row may take this much once it is decoded, however small its page is.
const MODEST_ROW: usize = 256;
/// Beyond that, a page may grow so many times.
const MOST_EXPANSION: usize = 16;
/// About what an excerpt's footer takes for each row group.
const FOOTER_BYTES: usize = 512;
/// An excerpt is read as a split is with this allowance, which keeps its decoder open and has large pages sliced.
const READING_ALLOWANCE: usize = 16 * USUAL_PAGE;

/// Some consecutive rows of one column, in the input's own pages.
pub struct Excerpt {
    /// The number of the property.
    pub column: usize,
    /// What [`decode_excerpt`] reads.
    pub bytes: Vec<u8>,
    /// For each page, how many rows it has, and about the most bytes that one of them takes once it is decoded.
    pub widths: Vec<(usize, usize)>,
}

/// Some pages of one column chunk, each with the width of its rows.
struct Stretch {
    chunk: Arc<ColumnChunk>,
    pages: Vec<(PageSpan, usize)>,
}

/// A split's excerpts, column by column. A column has either all its rows in them, or none.
pub struct Excerpts {
    open: OpenSplit,
    allowance: usize,
    /// The table's fields that have not been begun.
    fields: Range<usize>,
    /// What is left of the latest one, by excerpt.
    planned: VecDeque<Vec<Stretch>>,
}

impl Excerpts {
    pub fn open(split: &Split, allowance: usize) -> Result<Self, Error> {
        let mut open = OpenSplit::new(split, split.file.open()?)?;
        open.fetch_if_remote(allowance / 2)?;
        let fields = split.table.ids..split.table.fields.len();
        Ok(Self { open, allowance, fields, planned: VecDeque::new() })
    }

    pub fn next_excerpt(&mut self) -> Result<Option<Excerpt>, Error> {
        loop {
            safe_point();
            if let Some(stretches) = self.planned.pop_front() {
                let pages = stretches.iter().flat_map(|stretch| &stretch.pages);
                return Ok(Some(Excerpt {
                    column: self.open.split.table.property_number(self.fields.start - 1),
                    widths: pages.map(|(page, width)| (page.rows, *width)).collect(),
                    bytes: assemble(&stretches)?,
                }));
            }
            let Some(field) = self.fields.next() else { return Ok(None) };
            self.planned = self.plan(field)?.unwrap_or_default().into();
        }
    }

    /// Divides a field's pages among excerpts, unless it has to be decoded.
    fn plan(&self, field: usize) -> Result<Option<Vec<Vec<Stretch>>>, Error> {
        let OpenSplit { split, footer, positions, .. } = &self.open;
        let wanted = &split.table.fields[field];
        let is_safe =
            |&position: &usize| takes_any_value(footer, position, wanted) && split.width_of(wanted) == 0;
        let Some(position) = positions[field].filter(is_safe) else { return Ok(None) };
        let mut excerpts: Vec<Vec<Stretch>> = Vec::new();
        let mut bytes = EXCERPT_BYTES;
        let mut room_to_fetch = self.allowance / 4;
        for group in self.open.groups() {
            if self.open.rows_in(group)? == 0 {
                continue;
            }
            let room_left = room_to_fetch.checked_sub(self.open.stored_bytes(group, position)?);
            room_to_fetch = room_left.unwrap_or(room_to_fetch);
            let chunk = Arc::new(self.open.chunk(group, position, room_left.is_some(), USUAL_PAGE)?);
            let Some(widths) = modest_widths(&chunk, self.allowance.min(LARGEST_PAGE))? else {
                return Ok(None);
            };
            for (number, (page, width)) in chunk.layout.pages.iter().zip(widths).enumerate() {
                if bytes >= EXCERPT_BYTES {
                    excerpts.push(Vec::new());
                    bytes = 0;
                }
                let stretches = excerpts.last_mut().expect("one has been begun");
                if number == 0 || stretches.is_empty() {
                    stretches.push(Stretch { chunk: chunk.clone(), pages: Vec::new() });
                    bytes +=
                        chunk.layout.dictionary.iter().filter(|_| number == 0).map(stored_size).sum::<u64>();
                }
                stretches.last_mut().expect("one has been begun").pages.push((page.clone(), width));
                bytes += stored_size(page);
            }
        }
        Ok(Some(excerpts))
    }
}

fn stored_size(page: &PageSpan) -> u64 {
    page.body.end - page.start
}

/// Whether every value of the file's column at `position` can be read as `field`.
fn takes_any_value(footer: &Footer, position: usize, field: &Field) -> bool {
    use DataType::*;
    let file = footer.metadata.file_metadata();
    let column = file.schema_descr().column(position);
    let is_gregorian = calendar::first_sound_day(file, column.physical_type()).is_none();
    match (footer.schema.field(file.schema_descr().get_column_root_idx(position)).data_type(), field.kind) {
        _ if !field.is_visible() => false,
        (stored, _) if field.is_float32 => matches!(stored, Float16 | Float32),
        (Boolean, Kind::Bool)
        | (Int8 | Int16 | Int32 | UInt8 | UInt16 | UInt32, Kind::Int | Kind::Float)
        | (Int64, Kind::Int)
        | (Float16 | Float32 | Float64 | Decimal128(_, 1..), Kind::Float)
        | (Utf8, Kind::Text)
        | (Utf8 | Binary | FixedSizeBinary(_), Kind::Bytes) => true,
        (FixedSizeBinary(16), Kind::Text) => column.logical_type_ref() == Some(&LogicalType::Uuid),
        (Date32, Kind::Date | Kind::Timestamp)
        | (Timestamp(TimeUnit::Millisecond | TimeUnit::Microsecond, _), Kind::Timestamp) => is_gregorian,
        _ => false,
    }
}

/// The width of the rows in each of a chunk's pages, unless one needs more than `room`, or may be far larger than it looks.
fn modest_widths(chunk: &ColumnChunk, room: usize) -> Result<Option<Vec<usize>>, Error> {
    let layout = &chunk.layout;
    let size = |page: &PageSpan| stored_size(page) as usize + page.uncompressed;
    let largest =
        layout.pages.iter().map(size).max().unwrap_or(0) + layout.dictionary.as_ref().map_or(0, size);
    if largest > room || layout.held() + layout.transient() > READING_ALLOWANCE / 2 {
        return Ok(None);
    }
    let is_fixed = layout.chunk.column_type() != PhysicalType::BYTE_ARRAY;
    let widest_entry =
        if is_fixed { Widths::of(chunk)?.widest } else { ROW_BYTES + dictionary_entries(chunk)?.1 };
    let width_of = |page: &PageSpan| {
        let width = match page.encoding {
            _ if is_fixed || page.uses_dictionary() => widest_entry,
            // Any number of rows may repeat one long prefix.
            Encoding::DELTA_BYTE_ARRAY => return None,
            _ => ROW_BYTES + page.uncompressed.div_ceil(page.rows),
        };
        (width <= MODEST_ROW + MOST_EXPANSION * stored_size(page) as usize / page.rows).then_some(width)
    };
    Ok(layout.pages.iter().map(width_of).collect())
}

/// A Parquet file with a row group for each of the `stretches`, of which there is at least one.
fn assemble(stretches: &[Stretch]) -> Result<Vec<u8>, Error> {
    let pages_bytes: u64 = stretches.iter().flat_map(Stretch::all_pages).map(stored_size).sum();
    let mut out = Vec::with_capacity(pages_bytes as usize + FOOTER_BYTES * stretches.len());
    out.extend(MAGIC);
    let mut places = Vec::new();
    for stretch in stretches {
        let ColumnChunk { file, handle, .. } = &*stretch.chunk;
        let start = out.len();
        for page in stretch.all_pages() {
            let bytes = handle.read(page.start..page.body.end).map_err(|error| Error::at(file, error))?;
            let body = &bytes[(page.body.start - page.start) as usize..];
            if page.checksum.is_some_and(|expected| expected != checksum(body)) {
                return Err(damaged(
                    file,
                    format!("a page of `{}` fails its checksum", stretch.chunk.name()),
                ));
            }
            out.extend_from_slice(&bytes);
        }
        places.push(start..out.len());
    }
    stretches[0]
        .chunk
        .contain(|| ParquetMetaDataWriter::new(&mut out, &footer_of(stretches, places)?).finish())?;
    Ok(out)
}

impl Stretch {
    /// Its pages, after the dictionary if they need that.
    fn all_pages(&self) -> impl Iterator<Item = &PageSpan> {
        let pages = self.pages.iter().map(|(page, _)| page);
        let needs_dictionary = pages.clone().any(PageSpan::uses_dictionary);
        self.chunk.layout.dictionary.iter().filter(move |_| needs_dictionary).chain(pages)
    }
}

fn checksum(bytes: &[u8]) -> u32 {
    let mut crc = flate2::Crc::new();
    crc.update(bytes);
    crc.sum()
}

fn footer_of(stretches: &[Stretch], places: Vec<Range<usize>>) -> Result<ParquetMetaData, ParquetError> {
    let column = stretches[0].chunk.layout.chunk.column_descr().self_type_ptr();
    let root = Type::group_type_builder("schema").with_fields(vec![column]).build()?;
    let schema = Arc::new(SchemaDescriptor::new(root.into()));
    let group_of = |(stretch, place): (&Stretch, Range<usize>)| {
        let rows = stretch.pages.iter().map(|(page, _)| page.rows as i64).sum();
        let chunk = ColumnChunkMetaData::builder(schema.column(0))
            .set_compression_codec(stretch.chunk.layout.chunk.compression_codec())
            .set_num_values(rows)
            .set_data_page_offset(place.start as i64)
            .set_total_compressed_size(place.len() as i64)
            .build()?;
        RowGroupMetaData::builder(schema.clone()).set_num_rows(rows).set_column_metadata(vec![chunk]).build()
    };
    let groups = stretches.iter().zip(places).map(group_of).collect::<Result<Vec<_>, _>>()?;
    let rows = groups.iter().map(RowGroupMetaData::num_rows).sum();
    Ok(ParquetMetaData::new(FileMetaData::new(1, rows, None, None, schema, None), groups))
}

/// The rows of an [`Excerpt`] of `field`, about a [chunk](crate::CHUNK_BYTES) at a time. Stop at the first error.
pub fn decode_excerpt(
    bytes: Bytes,
    field: &Field,
) -> Result<impl Iterator<Item = Result<Column, Error>> + Send + use<>, Error> {
    let file = File::unpinned(field.name.clone(), bytes.len() as u64);
    let handle = Handle::Fetched(0, bytes);
    // The column has the name that its file gave it, which its table's log may have changed.
    let name = Footer::read(&file, &handle)?.schema.fields().iter().map(|it| it.name().as_str()).collect();
    let batches = read_whole(file, handle, vec![Field { name, ..field.clone() }], READING_ALLOWANCE)?;
    Ok(batches.map(|batch| Ok(batch?.remove(0))))
}
