//! Where a column chunk's pages are, and how much memory decoding them will take.
//!
//! A footer gives only the size of a whole chunk. The page headers give the rest, and they are read first.

use std::io::{self, Read};
use std::ops::Range;

use parquet::basic::{CompressionCodec, Type};
use parquet::file::metadata::ColumnChunkMetaData;
use polars_parquet_format::thrift::protocol::TCompactInputProtocol;
use polars_parquet_format::{Encoding, PageHeader};

use super::inflate;
use phantom_store::file::{self, Handle};

/// A header holds its page's least and greatest values, which some writers do not shorten.
const LONGEST_HEADER: usize = 4 << 20;
/// About how large the pages are that a very large one is cut into.
pub const SLICE_BYTES: usize = 64 << 10;

/// One page, as its header describes it.
#[derive(Clone, Debug)]
pub struct PageSpan {
    /// Where its header starts in the file.
    pub start: u64,
    /// Where its compressed bytes are.
    pub body: Range<u64>,
    pub uncompressed: usize,
    pub checksum: Option<u32>,
    /// How many rows of the chunk come before it.
    pub first_row: usize,
    /// Its rows, or a dictionary's entries.
    pub rows: usize,
    pub encoding: Encoding,
    pub levels: Levels,
    /// Whether it is too large to hold, and is cut into slices as it is decompressed.
    pub is_sliced: bool,
}

/// Where a data page keeps the definition levels that say which of its rows are NULL.
#[derive(Clone, Copy, Debug)]
pub enum Levels {
    /// In version 1 they are compressed with the values, after their own length.
    Inside,
    /// In version 2 they come before the values, and are never compressed.
    Before { bytes: u64, values_are_compressed: bool },
    /// In an encoding that is long out of use, or not at all, as in a dictionary.
    Other,
}

impl PageSpan {
    pub fn uses_dictionary(&self) -> bool {
        matches!(self.encoding, Encoding::PLAIN_DICTIONARY | Encoding::RLE_DICTIONARY)
    }

    /// The memory that it takes while its rows are being decoded.
    fn held(&self, codec: CompressionCodec) -> usize {
        match self.is_sliced {
            true => inflate::memory(codec) + 2 * SLICE_BYTES + self.rows / 4,
            // The decoders of delta strings begin by unpacking the lengths of all of a page's values.
            false if self.encoding == Encoding::DELTA_LENGTH_BYTE_ARRAY => self.uncompressed + 4 * self.rows,
            false if self.encoding == Encoding::DELTA_BYTE_ARRAY => self.uncompressed + 8 * self.rows,
            false => self.uncompressed,
        }
    }

    /// The memory that it takes while it is being decompressed.
    fn inflating(&self, codec: CompressionCodec) -> usize {
        self.held(codec) + if self.is_sliced { 0 } else { (self.body.end - self.start) as usize }
    }
}

/// The pages of one flat column in one row group.
pub struct PageLayout {
    pub chunk: ColumnChunkMetaData,
    pub dictionary: Option<PageSpan>,
    pub pages: Vec<PageSpan>,
}

impl PageLayout {
    /// Reads the page headers of `chunk`, which lies at `range` and should have `rows` rows. Plain pages that are
    /// larger than `largest_whole` will be sliced.
    pub fn scan(
        handle: &Handle,
        chunk: &ColumnChunkMetaData,
        range: Range<u64>,
        rows: usize,
        largest_whole: usize,
    ) -> io::Result<Self> {
        let can_slice = chunk.column_type() != Type::BOOLEAN && inflate::supports(chunk.compression_codec());
        let mut layout = Self { chunk: chunk.clone(), dictionary: None, pages: Vec::new() };
        let mut start = range.start;
        let mut first_row = 0;
        while start < range.end {
            let (mut page, is_dictionary) = read_header(handle, start..range.end, first_row)?;
            start = page.body.end;
            if is_dictionary {
                if layout.dictionary.is_some() || first_row > 0 {
                    return Err(io::Error::other("a dictionary is out of place"));
                }
                layout.dictionary = Some(page);
            } else if page.rows > 0 {
                let is_plain = page.encoding == Encoding::PLAIN;
                let has_usual_levels =
                    chunk.column_descr().max_def_level() == 0 || !matches!(page.levels, Levels::Other);
                page.is_sliced =
                    can_slice && is_plain && has_usual_levels && page.uncompressed > largest_whole;
                first_row += page.rows;
                layout.pages.push(page);
            }
        }
        if first_row != rows {
            return Err(io::Error::other("a row group does not hold the rows that the footer counts"));
        }
        Ok(layout)
    }

    /// The memory that an open decoder holds between batches: its dictionary, and one page.
    pub fn held(&self) -> usize {
        let codec = self.chunk.compression_codec();
        let dictionary = self.dictionary.as_ref().map_or(0, |page| page.uncompressed + 4 * page.rows);
        dictionary + self.pages.iter().map(|page| page.held(codec)).max().unwrap_or(0)
    }

    /// The memory that it needs beyond that for a moment, to decompress a page while it still holds the last, and
    /// to decode a few rows.
    pub fn transient(&self) -> usize {
        let codec = self.chunk.compression_codec();
        let page =
            self.pages.iter().chain(&self.dictionary).map(|page| page.inflating(codec)).max().unwrap_or(0);
        // A NULL takes no room in a page, but the decoder pads it to the column's width, two rows at a time.
        let is_fixed = self.chunk.column_type() == Type::FIXED_LEN_BYTE_ARRAY;
        page + if is_fixed { 4 * self.chunk.column_descr().type_length().max(0) as usize } else { 0 }
    }
}

/// The page at the start of `rest`, and whether it is a dictionary.
fn read_header(handle: &Handle, rest: Range<u64>, first_row: usize) -> io::Result<(PageSpan, bool)> {
    let mut input = file::Reader::new(handle.clone(), rest.clone()).take(rest.end - rest.start);
    let header =
        PageHeader::read_from_in_protocol(&mut TCompactInputProtocol::new(&mut input, LONGEST_HEADER))
            .map_err(|error| io::Error::other(format!("a page header cannot be read: {error}")))?;
    let count =
        |number: i32| usize::try_from(number).map_err(|_| io::Error::other("a page has a negative size"));

    let (rows, encoding, levels) = if let Some(page) = &header.data_page_header {
        let levels =
            if page.definition_level_encoding == Encoding::RLE { Levels::Inside } else { Levels::Other };
        (page.num_values, page.encoding, levels)
    } else if let Some(page) = &header.data_page_header_v2 {
        let levels = match page.repetition_levels_byte_length {
            0 => Levels::Before {
                bytes: count(page.definition_levels_byte_length)? as u64,
                values_are_compressed: page.is_compressed.unwrap_or(true),
            },
            _ => Levels::Other,
        };
        (page.num_values, page.encoding, levels)
    } else if let Some(page) = &header.dictionary_page_header {
        (page.num_values, page.encoding, Levels::Other)
    } else {
        return Err(io::Error::other("a page is neither data nor a dictionary"));
    };

    let body_start = rest.end - input.limit();
    let body = body_start..body_start + count(header.compressed_page_size)? as u64;
    if body.end > rest.end {
        return Err(io::Error::other("a page reaches past the end of its column"));
    }
    let page = PageSpan {
        start: rest.start,
        body,
        uncompressed: count(header.uncompressed_page_size)?,
        checksum: header.crc.map(i32::cast_unsigned),
        first_row,
        rows: count(rows)?,
        encoding,
        levels,
        is_sliced: false,
    };
    Ok((page, header.dictionary_page_header.is_some()))
}
