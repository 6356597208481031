//! Writes columns as a Parquet file that any reader understands.

use std::collections::{BTreeMap, HashMap};
use std::io::{self, Write};
use std::ops::Range;
use std::sync::Arc;

use arrow_array::{ArrayRef, RecordBatch};
use arrow_cast::CastOptions;
use arrow_schema::{ArrowError, DECIMAL128_MAX_PRECISION, DataType, Schema, SchemaRef};
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::{ArrowColumnWriter, ArrowRowGroupWriterFactory, compute_leaves};
use parquet::basic::Compression;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties, WriterPropertiesBuilder};
use parquet::file::writer::{SerializedFileWriter, SerializedRowGroupWriter};
use parquet::schema::types::ColumnPath;
use phantom_format::columns::{Column, Field, Kind, Origin};
use phantom_runtime::memory::with_room;
use serde_json::json;

use super::checksum::{self, Checked};
use super::convert;

/// Row groups are kept small, because readers divide a file by them and the writer holds one in memory.
const GROUP_ROWS: usize = 1 << 19;
const GROUP_BYTES: usize = 16 << 20;

/// Strings are encoded about so many bytes at a time, so that work can be stopped at the memory limit in between.
const STRING_BYTES_AT_ONCE: i64 = 128 << 10;
/// The encoder may hold so many copies of them: as the least and the greatest, in a dictionary, and in a page before and after compression.
const COPIES_IN_ENCODING: usize = 5;

fn usual_settings() -> WriterPropertiesBuilder {
    WriterProperties::builder()
        .set_compression(Compression::SNAPPY)
        .set_dictionary_enabled(false)
        .set_statistics_enabled(EnabledStatistics::Chunk)
        .set_max_row_group_row_count(Some(GROUP_ROWS))
        .set_max_row_group_bytes(Some(GROUP_BYTES))
}

/// Writes one Parquet file: Snappy-compressed, with dictionaries for text.
pub struct ParquetWriter<W: Write + Send> {
    schema: SchemaRef,
    writer: ArrowWriter<Checked<W>>,
}

impl<W: Write + Send> ParquetWriter<W> {
    /// Starts a file of the given `fields` in `out`.
    pub fn new(out: W, fields: &[Field]) -> io::Result<Self> {
        Self::with_metadata(out, fields, HashMap::new(), usual_settings())
    }

    /// The same as a lake would have a table of many columns: with zstd, and in row groups of the usual 128 MiB.
    pub fn for_wide_table(out: W, fields: &[Field]) -> io::Result<Self> {
        let settings = usual_settings()
            .set_compression(Compression::ZSTD(Default::default()))
            .set_max_row_group_bytes(Some(128 << 20));
        Self::with_metadata(out, fields, HashMap::new(), settings)
    }

    /// Starts a file of a job's result, whose first field is `id`.
    pub fn for_result(out: W, fields: &[Field]) -> io::Result<Self> {
        let mut metadata = HashMap::from([("pandas".to_owned(), pandas_types(&fields[1..]))]);
        let origins = BTreeMap::from_iter(fields.iter().filter_map(|it| Some((&it.name, it.origin?))));
        if !origins.is_empty() {
            metadata.insert(Origin::KEY.to_owned(), json!(origins).to_string());
        }
        Self::with_metadata(out, fields, metadata, usual_settings())
    }

    fn with_metadata(
        out: W,
        fields: &[Field],
        metadata: HashMap<String, String>,
        mut properties: WriterPropertiesBuilder,
    ) -> io::Result<Self> {
        let to_arrow = |field: &Field| arrow_schema::Field::new(&field.name, type_of(field), true);
        let schema =
            Arc::new(Schema::new_with_metadata(Vec::from_iter(fields.iter().map(to_arrow)), metadata));
        for field in fields.iter().filter(|field| field.kind == Kind::Text) {
            properties =
                properties.set_column_dictionary_enabled(ColumnPath::from(field.name.as_str()), true);
        }
        let writer = ArrowWriter::try_new(Checked::new(out), schema.clone(), Some(properties.build()))?;
        Ok(Self { schema, writer })
    }

    /// Adds a key and its value to the file's footer.
    pub fn annotate(&mut self, key: &str, value: &str) {
        self.writer.append_key_value_metadata(KeyValue::new(key.to_owned(), value.to_owned()));
    }

    /// Adds rows: one column for each field, all of one length.
    pub fn write(&mut self, columns: Vec<Column>) -> io::Result<()> {
        let arrays =
            columns.into_iter().zip(self.schema.fields()).map(|(column, field)| to_arrow(column, field));
        let arrays = arrays.collect::<Result<_, _>>();
        let batch = arrays.and_then(|arrays| RecordBatch::try_new(self.schema.clone(), arrays));
        Ok(self.writer.write(&batch.map_err(io::Error::other)?)?)
    }

    /// Goes on a column at a time.
    pub fn columnwise(self) -> io::Result<ColumnwiseWriter<W>> {
        let (file, encoders) = self.writer.into_serialized_writer()?;
        Ok(ColumnwiseWriter { schema: self.schema, file, encoders })
    }

    /// Writes the footer, and returns the output, flushed but not synced.
    pub fn finish(mut self) -> io::Result<W> {
        self.writer.flush()?;
        self.writer.sync()?;
        self.annotate(checksum::KEY, &self.writer.inner().value());
        let mut out = self.writer.into_inner()?.out;
        out.flush()?;
        Ok(out)
    }
}

/// Text that has a precision is a [merged](phantom_format::columns::decimal::merge) decimal.
fn type_of(field: &Field) -> DataType {
    match (field.kind, field.precision) {
        (Kind::Text, Some([digits @ ..=DECIMAL128_MAX_PRECISION, scale])) => {
            DataType::Decimal128(digits, scale as i8)
        }
        (Kind::Text, Some([digits, scale])) => DataType::Decimal256(digits, scale as i8),
        (kind, _) => convert::type_of(kind),
    }
}

fn to_arrow(column: Column, field: &arrow_schema::Field) -> Result<ArrayRef, ArrowError> {
    let failing = CastOptions { safe: false, ..CastOptions::default() };
    arrow_cast::cast_with_options(&convert::to_arrow(column)?, field.data_type(), &failing)
}

/// Tells pandas to read these fields into types that can hold a NULL. Left to itself, it reads a column of integers
/// that has one as floats, which rounds every id above 2^53.
fn pandas_types(nullable: &[Field]) -> String {
    let describe = |Field { name, kind, .. }: &Field| {
        let (logical, held_as) = match kind {
            Kind::Int => ("int64", "Int64"),
            Kind::Bool => ("bool", "boolean"),
            _ => return None,
        };
        Some(json!({"name": name, "field_name": name, "pandas_type": logical, "numpy_type": held_as}))
    };
    json!({"index_columns": [], "columns": Vec::from_iter(nullable.iter().filter_map(describe))}).to_string()
}

/// Writes a file while holding only one column of one row group, however many columns there are.
pub struct ColumnwiseWriter<W: Write + Send> {
    schema: SchemaRef,
    file: SerializedFileWriter<Checked<W>>,
    encoders: ArrowRowGroupWriterFactory,
}

/// Some rows of a file, of which each column is given in turn.
pub struct RowGroup<'a, W: Write + Send> {
    group: SerializedRowGroupWriter<'a, Checked<W>>,
    fields: std::slice::Iter<'a, arrow_schema::FieldRef>,
    encoders: std::vec::IntoIter<ArrowColumnWriter>,
}

impl<W: Write + Send> ColumnwiseWriter<W> {
    /// Starts the next row group.
    pub fn row_group(&mut self) -> io::Result<RowGroup<'_, W>> {
        let encoders = self.encoders.create_column_writers(self.file.flushed_row_groups().len())?.into_iter();
        Ok(RowGroup { group: self.file.next_row_group()?, fields: self.schema.fields().iter(), encoders })
    }

    /// Writes the footer, and returns the output.
    pub fn finish(self) -> io::Result<W> {
        Ok(self.file.into_inner()?.out)
    }
}

impl<W: Write + Send> RowGroup<'_, W> {
    /// Encodes some rows of the next field's column. The last are given to [`write`](Self::write).
    pub fn encode(&mut self, rows: Column) -> io::Result<()> {
        let next = self.fields.as_slice().first().zip(self.encoders.as_mut_slice().first_mut());
        let (field, encoder) = next.ok_or_else(|| io::Error::other("a row group has too many columns"))?;
        let batches = batches(&rows);
        let array = to_arrow(rows, field).map_err(io::Error::other)?;
        for (rows, string_bytes) in batches {
            for leaf in compute_leaves(field, &array.slice(rows.start, rows.len()))? {
                with_room(COPIES_IN_ENCODING * string_bytes, || encoder.write(&leaf))?;
            }
        }
        Ok(())
    }

    /// Encodes the next field's column, or the rest of it, and writes it out.
    pub fn write(&mut self, column: Column) -> io::Result<()> {
        let is_of_strings = column.string_parts().is_some();
        self.encode(column)?;
        let (_, encoder) = self.fields.next().zip(self.encoders.next()).expect("it has just encoded");
        // The output may be in memory too. Other kinds take a few bytes a row.
        let bytes = if is_of_strings { encoder.get_estimated_total_bytes() } else { 0 };
        Ok(with_room(bytes, || encoder.close()?.append_to_row_group(&mut self.group))?)
    }

    /// Fails unless every field has been given a column.
    pub fn finish(self) -> io::Result<()> {
        Ok(self.group.close().map(drop)?)
    }
}

/// The rows that are encoded together, and how many bytes of strings they have.
fn batches(column: &Column) -> Vec<(Range<usize>, usize)> {
    let Some((offsets, _)) = column.string_parts() else { return vec![(0..column.len(), 0)] };
    let mut batches = Vec::new();
    let mut first = 0;
    while first < column.len() {
        let fitting = offsets.partition_point(|&offset| offset <= offsets[first] + STRING_BYTES_AT_ONCE) - 1;
        let end = fitting.max(first + 1);
        batches.push((first..end, (offsets[end] - offsets[first]) as usize));
        first = end;
    }
    batches
}
