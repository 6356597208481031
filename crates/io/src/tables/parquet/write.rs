//! Writes columns as a Parquet file that any reader understands.

use std::io::{self, Write};
use std::sync::Arc;

use arrow_array::RecordBatch;
use arrow_schema::{Schema, SchemaRef};
use parquet::arrow::ArrowWriter;
use parquet::basic::Compression;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use parquet::schema::types::ColumnPath;
use phantom_format::columns::{Column, Field, Kind};

use super::convert;

/// Row groups are kept small, because readers divide a file by them and the writer holds one in memory.
const GROUP_ROWS: usize = 1 << 19;
const GROUP_BYTES: usize = 16 << 20;

/// Writes one Parquet file: Snappy-compressed, with dictionaries for text.
pub struct ParquetWriter<W: Write + Send> {
    schema: SchemaRef,
    writer: ArrowWriter<W>,
}

impl<W: Write + Send> ParquetWriter<W> {
    /// Starts a file of the given `fields` in `out`.
    pub fn new(out: W, fields: &[Field]) -> io::Result<Self> {
        let to_arrow =
            |field: &Field| arrow_schema::Field::new(&field.name, convert::type_of(field.kind), true);
        let schema = Arc::new(Schema::new(fields.iter().map(to_arrow).collect::<Vec<_>>()));
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::SNAPPY)
            .set_dictionary_enabled(false)
            .set_statistics_enabled(EnabledStatistics::Chunk)
            .set_max_row_group_row_count(Some(GROUP_ROWS))
            .set_max_row_group_bytes(Some(GROUP_BYTES));
        for field in fields.iter().filter(|field| field.kind == Kind::Text) {
            properties =
                properties.set_column_dictionary_enabled(ColumnPath::from(field.name.as_str()), true);
        }
        let writer = ArrowWriter::try_new(out, schema.clone(), Some(properties.build()))?;
        Ok(Self { schema, writer })
    }

    /// Adds a key and its value to the file's footer.
    pub fn annotate(&mut self, key: &str, value: &str) {
        self.writer.append_key_value_metadata(KeyValue::new(key.to_owned(), value.to_owned()));
    }

    /// Adds rows: one column for each field, all of one length.
    pub fn write(&mut self, columns: Vec<Column>) -> io::Result<()> {
        let arrays = columns.into_iter().map(convert::to_arrow).collect::<Result<_, _>>();
        let batch = arrays.and_then(|arrays| RecordBatch::try_new(self.schema.clone(), arrays));
        Ok(self.writer.write(&batch.map_err(io::Error::other)?)?)
    }

    /// Writes the footer, and returns the output, flushed but not synced.
    pub fn finish(self) -> io::Result<W> {
        let mut out = self.writer.into_inner()?;
        out.flush()?;
        Ok(out)
    }
}
