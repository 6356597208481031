//! Cuts a very large page of plain values into small pages, as it is decompressed.
//!
//! DuckDB writes a whole column of a row group as one page, of up to 100 MiB. Plain values stand end to end, so a
//! run of them with its definition levels is itself a valid page, and the decoder never learns of the large one.

use std::io::{self, BufReader, Read};

use bytes::Bytes;
use flate2::CrcReader;
use parquet::basic::{CompressionCodec, Encoding, Type};
use parquet::column::page::Page;
use parquet::file::metadata::ColumnChunkMetaData;
use phantom_runtime::varint;

use super::inflate::Inflater;
use super::layout::{Levels, PageSpan, SLICE_BYTES};
use phantom_store::file::{self, Handle};

/// The page's compressed bytes. Their checksum is taken as they pass.
type Body = BufReader<CrcReader<file::Reader>>;

pub struct Slicer {
    values: io::Take<Inflater<Body>>,
    /// Which rows have a value, unless the column cannot be NULL.
    levels: Option<LevelReader>,
    /// The size of each value, unless they are strings, which start with their lengths.
    width: Option<usize>,
    rows_left: usize,
    checksum: Option<u32>,
}

impl Slicer {
    pub fn open(handle: &Handle, chunk: &ColumnChunkMetaData, page: &PageSpan) -> io::Result<Self> {
        let column = chunk.column_descr();
        let is_nullable = column.max_def_level() > 0;
        let mut body = BufReader::new(CrcReader::new(file::Reader::new(handle.clone(), page.body.clone())));
        let mut codec = chunk.compression_codec();
        let mut levels = Vec::new();
        if let Levels::Before { bytes, values_are_compressed } = page.levels {
            levels = read_levels(&mut body, bytes, page.rows)?;
            if !values_are_compressed {
                codec = CompressionCodec::UNCOMPRESSED;
            }
        }
        let mut values = Inflater::new(codec, body)?.take(page.uncompressed as u64);
        if is_nullable && matches!(page.levels, Levels::Inside) {
            let bytes = read_length(&mut values)?;
            levels = read_levels(&mut values, bytes.into(), page.rows)?;
        }
        let width = match column.physical_type() {
            Type::INT32 | Type::FLOAT => Some(4),
            Type::INT64 | Type::DOUBLE => Some(8),
            Type::INT96 => Some(12),
            Type::FIXED_LEN_BYTE_ARRAY => Some(column.type_length() as usize),
            Type::BYTE_ARRAY => None,
            Type::BOOLEAN => unreachable!("booleans are never sliced"),
        };
        let levels =
            is_nullable.then_some(LevelReader { bytes: levels, next: 0, run: Run::Repeated(false, 0) });
        Ok(Self { values, levels, width, rows_left: page.rows, checksum: page.checksum })
    }

    /// The next small page. `admit` is asked before a value is read that is larger than a slice.
    pub fn next_slice(&mut self, admit: impl Fn(usize) -> io::Result<()>) -> io::Result<Option<Page>> {
        if self.rows_left == 0 {
            return Ok(None);
        }
        let mut levels = Vec::new();
        let mut values = Vec::new();
        let mut rows = 0;
        while rows < self.rows_left && levels.len() + values.len() + rows < SLICE_BYTES {
            rows += 1;
            if let Some(reader) = &mut self.levels {
                let has_value = reader.next().ok_or_else(|| io::Error::other("a page's levels end early"))?;
                // This is a run of one level.
                levels.extend([1 << 1, u8::from(has_value)]);
                if !has_value {
                    continue;
                }
            }
            self.copy_value(&mut values, &admit)?;
        }
        self.rows_left -= rows;
        if self.rows_left == 0 {
            self.verify_checksum()?;
        }

        let levels_length = self.levels.as_ref().map(|_| (levels.len() as u32).to_le_bytes());
        Ok(Some(Page::DataPage {
            buf: Bytes::from([levels_length.as_slice().as_flattened(), &levels, &values].concat()),
            num_values: rows as u32,
            encoding: Encoding::PLAIN,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        }))
    }

    fn copy_value(&mut self, out: &mut Vec<u8>, admit: impl Fn(usize) -> io::Result<()>) -> io::Result<()> {
        let length = match self.width {
            Some(width) => width,
            None => {
                let length = read_length(&mut self.values)?;
                out.extend(length.to_le_bytes());
                length as usize
            }
        };
        if length as u64 > self.values.limit() {
            return Err(io::Error::other("a value reaches past the end of its page"));
        }
        if length > SLICE_BYTES {
            admit(length)?;
        }
        let start = out.len();
        out.resize(start + length, 0);
        self.values.read_exact(&mut out[start..])
    }

    fn verify_checksum(&mut self) -> io::Result<()> {
        let Some(expected) = self.checksum else { return Ok(()) };
        let body = self.values.get_mut().input();
        io::copy(body, &mut io::sink())?;
        if body.get_ref().crc().sum() == expected {
            Ok(())
        } else {
            Err(io::Error::other("a page's checksum is wrong"))
        }
    }
}

fn read_length(input: &mut impl Read) -> io::Result<u32> {
    let mut bytes = [0; 4];
    input.read_exact(&mut bytes)?;
    Ok(u32::from_le_bytes(bytes))
}

fn read_levels(input: &mut impl Read, bytes: u64, rows: usize) -> io::Result<Vec<u8>> {
    // The most wasteful encoding takes two bytes a row, and a writer may pad the last run.
    if bytes > 2 * rows as u64 + 64 {
        return Err(io::Error::other("a page has more levels than rows"));
    }
    let mut levels = Vec::new();
    input.take(bytes).read_to_end(&mut levels)?;
    Ok(levels)
}

/// Reads levels of one bit from Parquet's hybrid of run lengths and bit packing.
struct LevelReader {
    bytes: Vec<u8>,
    /// Where the next run starts.
    next: usize,
    run: Run,
}

/// What is left of a run of levels.
enum Run {
    /// One level, and how many more times it comes.
    Repeated(bool, u64),
    /// The positions of some bits among all the levels' bytes.
    Packed(std::ops::Range<usize>),
}

impl Iterator for LevelReader {
    type Item = bool;

    fn next(&mut self) -> Option<bool> {
        loop {
            match &mut self.run {
                Run::Repeated(level, left) if *left > 0 => {
                    *left -= 1;
                    return Some(*level);
                }
                Run::Packed(bits) if bits.start < bits.end => {
                    let bit = bits.next()?;
                    return Some(self.bytes.get(bit / 8)? >> (bit % 8) & 1 == 1);
                }
                _ => self.start_run()?,
            }
        }
    }
}

impl LevelReader {
    /// A run's header is its length and, in the lowest bit, whether it is packed. A packed run counts bytes.
    fn start_run(&mut self) -> Option<()> {
        let mut rest = self.bytes.get(self.next..)?;
        let header = varint::read_u32(&mut rest)?;
        let start = self.bytes.len() - rest.len();
        if header & 1 == 1 {
            self.next = start + (header >> 1) as usize;
            self.run = Run::Packed(8 * start..8 * self.next);
        } else {
            self.next = start + 1;
            self.run = Run::Repeated(*rest.first()? == 1, (header >> 1).into());
        }
        Some(())
    }
}
