//! Hands one column's pages to the Arrow decoder, from any row on.

use std::fmt::Display;
use std::io::{self, Read};
use std::sync::{Arc, OnceLock};

use parquet::arrow::arrow_reader::{ParquetRecordBatchReader, RowGroups, RowSelector};
use parquet::arrow::{ProjectionMask, parquet_to_arrow_field_levels};
use parquet::basic::{Compression, CompressionCodec, Encoding, Type as PhysicalType};
use parquet::column::page::{Page, PageIterator, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ParquetMetaData, RowGroupMetaData};
use parquet::file::serialized_reader::SerializedPageReader;
use parquet::schema::types::{SchemaDescriptor, Type};

use super::contain::contain;
use super::delta;
use super::inflate::{self, Inflater};
use super::layout::{Layout, Levels, PageSpan};
use super::slicer::Slicer;
use super::wide_deltas;
use crate::{Error, memory};
use phantom_store::file::{File, Handle};

/// How an LZ4 frame begins. The `parquet` crate would inflate one without bound.
const LZ4_FRAME: [u8; 4] = [0x04, 0x22, 0x4d, 0x18];
const INT96_BYTES: usize = 12;

/// One column of one row group, and all that is needed to decode it.
pub struct ColumnChunk {
    pub file: File,
    pub handle: Handle,
    pub footer: Arc<ParquetMetaData>,
    pub group: usize,
    pub layout: Layout,
    /// Why a value was not read. The decoder would turn this error into text, so it is kept here.
    pub shortage: OnceLock<Error>,
}

impl ColumnChunk {
    pub fn name(&self) -> &str {
        self.layout.chunk.column_descr().name()
    }

    /// Runs `decode` on the chunk. If a read or a want of memory has made it fail, that is the error.
    pub fn contain<T, E: Display>(&self, decode: impl FnOnce() -> Result<T, E>) -> Result<T, Error> {
        let outcome = contain(&self.file, decode);
        outcome.map_err(|error| self.shortage.get().cloned().unwrap_or_else(|| self.handle.cause_of(error)))
    }

    pub fn rows(&self) -> usize {
        self.layout.pages.last().map_or(0, |page| page.first_row + page.rows)
    }

    /// A decoder that gives `batch_rows` rows at a time, from `row` on. It reads no page before the one that has `row`.
    pub fn decoder(self: &Arc<Self>, row: usize, batch_rows: usize) -> Result<ParquetRecordBatchReader> {
        let first_page = self.layout.pages.partition_point(|page| page.first_row + page.rows <= row);
        let skipped = row - self.layout.pages[first_page].first_row;
        let selection = (skipped > 0)
            .then(|| vec![RowSelector::skip(skipped), RowSelector::select(self.rows() - row)].into());
        let levels = parquet_to_arrow_field_levels(&self.schema()?, ProjectionMask::all(), None)?;
        let remainder = Remainder { chunk: self.clone(), first_page };
        ParquetRecordBatchReader::try_new_with_row_groups(&levels, &remainder, batch_rows, selection)
    }

    /// The schema that the decoder is shown, which has only this column.
    fn schema(&self) -> Result<SchemaDescriptor> {
        let mut column = self.layout.chunk.column_descr().self_type_ptr();
        // The decoder would make 64 bits of nanoseconds of an INT96, which wrap around in 2262. As twelve bytes, it is
        // stored in the same way.
        if column.get_physical_type() == PhysicalType::INT96 {
            let bytes = Type::primitive_type_builder(self.name(), PhysicalType::FIXED_LEN_BYTE_ARRAY)
                .with_length(INT96_BYTES as i32);
            column = Arc::new(bytes.with_repetition(column.get_basic_info().repetition()).build()?);
        } else if wide_deltas::is_widened(&self.layout) {
            let wide = Type::primitive_type_builder(self.name(), PhysicalType::INT64);
            column = Arc::new(wide.with_repetition(column.get_basic_info().repetition()).build()?);
        }
        Ok(SchemaDescriptor::new(Arc::new(
            Type::group_type_builder("schema").with_fields(vec![column]).build()?,
        )))
    }

    /// Reads, checks and decompresses one page, by showing it to the `parquet` crate as a chunk of its own.
    pub fn read_page(&self, page: &PageSpan) -> Result<Page> {
        let bytes = self.handle.read(page.start..page.body.end)?;
        let codec = self.layout.chunk.compression_codec();
        let mut alone = self.layout.chunk.clone().into_builder();
        // The crate inflates these to their end, however much more that is than the page's header says. Nor does it
        // know Hadoop's LZ4 blocks of several chunks.
        let is_inflated_here =
            matches!(codec, CompressionCodec::GZIP | CompressionCodec::BROTLI | CompressionCodec::LZ4);
        if is_inflated_here {
            alone = alone.set_compression(Compression::UNCOMPRESSED);
        }
        let levels_bytes = if let Levels::Before { bytes, .. } = page.levels { bytes } else { 0 };
        let values = bytes.get((page.body.start - page.start + levels_bytes) as usize..).unwrap_or_default();
        if codec == CompressionCodec::LZ4 && values.starts_with(&LZ4_FRAME) {
            return Err(ParquetError::General("a page is an LZ4 frame, which Parquet does not allow".into()));
        }
        let alone = alone
            .set_dictionary_page_offset(None)
            .set_data_page_offset(0)
            .set_total_compressed_size(bytes.len() as i64)
            .build()?;
        let read = SerializedPageReader::new(Arc::new(bytes), &alone, page.rows, None)?.get_next_page()?;
        let mut read = read.ok_or_else(|| ParquetError::General("a page is empty".into()))?;
        if is_inflated_here {
            inflate_page(&mut read, codec, page.uncompressed)?;
        }
        let is_nullable = self.layout.chunk.column_descr().max_def_level() > 0;
        if !delta::has_honest_counts(&read, is_nullable) {
            return Err(ParquetError::General("a page lists more strings than it has rows".into()));
        }
        if self.layout.chunk.column_type() == PhysicalType::INT96 {
            drop_padding(&mut read, is_nullable);
        }
        Ok(read)
    }

    fn admit_value(&self, bytes: usize) -> io::Result<()> {
        // It is held by the slicer, its page, the decoder's batch and the column's buffer.
        memory::check(4 * bytes, &self.file, || format!("one value of `{}`", self.name())).map_err(|error| {
            self.shortage.get_or_init(|| error);
            io::ErrorKind::OutOfMemory.into()
        })
    }
}

/// Cuts off what follows the last whole value in a page of INT96s. fastparquet adds eight bytes to each page, which the
/// decoder allows after any values but the plain bytes that these are shown as.
fn drop_padding(page: &mut Page, is_nullable: bool) {
    if page.is_dictionary_page() || page.encoding() == Encoding::PLAIN {
        let padding = delta::values_of(page, is_nullable).map_or(0, |values| values.len() % INT96_BYTES);
        let (Page::DataPage { buf, .. } | Page::DataPageV2 { buf, .. } | Page::DictionaryPage { buf, .. }) =
            page;
        buf.truncate(buf.len() - padding);
    }
}

/// Decompresses a page that should come to `size` bytes, and never takes more memory than that.
fn inflate_page(page: &mut Page, codec: CompressionCodec, size: usize) -> io::Result<()> {
    let (bytes, levels_bytes) = match page {
        Page::DataPageV2 { is_compressed: false, .. } => return Ok(()),
        Page::DataPageV2 { buf, def_levels_byte_len, rep_levels_byte_len, .. } => {
            (buf, *def_levels_byte_len as usize + *rep_levels_byte_len as usize)
        }
        Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. } => (buf, 0),
    };
    let wrong_size = || io::Error::other("a page does not have the size that its header says");
    let (levels, values) = bytes.split_at_checked(levels_bytes).ok_or_else(wrong_size)?;
    let wanted = size.checked_sub(levels_bytes).ok_or_else(wrong_size)?;
    let mut inflated = Vec::with_capacity(size + 1);
    inflated.extend(levels);
    // A page of NULLs may have no compressed stream at all.
    if wanted > 0 && codec == CompressionCodec::LZ4 {
        inflate::older_lz4(values, wanted, &mut inflated)?;
    } else if wanted > 0 {
        // Asking for one more byte makes the decoder reach the stream's end, and check its checksum.
        Inflater::new(codec, values)?.take(wanted as u64 + 1).read_to_end(&mut inflated)?;
    }
    if inflated.len() != size {
        return Err(wrong_size());
    }
    *bytes = inflated.into();
    Ok(())
}

/// A column chunk from some page on, which the decoder takes for a whole row group.
struct Remainder {
    chunk: Arc<ColumnChunk>,
    first_page: usize,
}

impl RowGroups for Remainder {
    fn num_rows(&self) -> usize {
        self.chunk.rows() - self.chunk.layout.pages[self.first_page].first_row
    }

    fn column_chunks(&self, _: usize) -> Result<Box<dyn PageIterator>> {
        let layout = &self.chunk.layout;
        // Writers give a dictionary up when it grows too large, and the later pages then do without it.
        let needs_dictionary = layout.pages[self.first_page..].iter().any(PageSpan::uses_dictionary);
        let dictionary = layout.dictionary.as_ref().filter(|_| needs_dictionary);
        let peeked = dictionary.map(|page| self.chunk.read_page(page)).transpose()?;
        Ok(Box::new(OneChunk(Some(Pages {
            chunk: self.chunk.clone(),
            next: self.first_page,
            slicer: None,
            peeked,
        }))))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(std::iter::once(self.chunk.footer.row_group(self.chunk.group)))
    }

    fn metadata(&self) -> &ParquetMetaData {
        &self.chunk.footer
    }
}

struct OneChunk(Option<Pages>);

impl Iterator for OneChunk {
    type Item = Result<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        Some(Ok(Box::new(self.0.take()?)))
    }
}

impl PageIterator for OneChunk {}

/// The pages that the decoder sees: those of the file, but with slices in place of the very large ones.
struct Pages {
    chunk: Arc<ColumnChunk>,
    /// The number of the next page of the file.
    next: usize,
    slicer: Option<Slicer>,
    /// A page that has been read, and that the decoder has not yet taken.
    peeked: Option<Page>,
}

impl PageReader for Pages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        if let Some(page) = self.peeked.take() {
            return Ok(Some(page));
        }
        loop {
            if let Some(slicer) = &mut self.slicer {
                match slicer.next_slice(|bytes| self.chunk.admit_value(bytes))? {
                    Some(slice) => return Ok(Some(slice)),
                    None => self.slicer = None,
                }
            }
            let Some(page) = self.chunk.layout.pages.get(self.next) else { return Ok(None) };
            self.next += 1;
            if !page.is_sliced {
                return self.chunk.read_page(page).map(Some);
            }
            self.slicer = Some(Slicer::open(&self.chunk.handle, &self.chunk.layout.chunk, page)?);
        }
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.peeked = self.get_next_page()?;
        Ok(self.peeked.as_ref().map(|page| {
            // In a flat column each level is a row.
            let rows = page.is_data_page().then_some(page.num_values() as usize);
            PageMetadata { num_rows: rows, num_levels: rows, is_dict: page.is_dictionary_page() }
        }))
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.get_next_page().map(drop)
    }
}

impl Iterator for Pages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Result<Page>> {
        self.get_next_page().transpose()
    }
}
