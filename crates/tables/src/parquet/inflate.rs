//! Decompresses a page as a stream, so that a page may be larger than memory.
//!
//! Gzip, Brotli and Zstandard have streaming decoders. Parquet uses Snappy and LZ4 as single blocks, which their
//! crates decode only whole. Both are LZ77 with a window of 64 KiB, so one small decoder here streams the two.

use std::io::{self, BufRead, Read};

use parquet::basic::CompressionCodec;

/// How far back a copy may reach. LZ4 cannot say more, and Snappy's compressors work in blocks of this size.
const WINDOW: usize = 64 << 10;
/// Zstandard's window is at most 8 MiB up to level 19. A larger one is refused.
const ZSTD_WINDOW_LOG: u32 = 23;
/// The most that is read from a disk at a time.
const INPUT_BYTES: usize = 256 << 10;

/// Whether pages of this codec can be streamed.
pub fn supports(codec: CompressionCodec) -> bool {
    !matches!(codec, CompressionCodec::LZO | CompressionCodec::LZ4)
}

/// About how much memory a stream takes, at the usual settings of its compressor.
pub fn memory(codec: CompressionCodec) -> usize {
    INPUT_BYTES
        + match codec {
            CompressionCodec::ZSTD => 5 << 19,
            CompressionCodec::BROTLI => 4 << 20,
            _ => 3 * WINDOW,
        }
}

/// Decompresses `input`, which must be of a [supported](supports) codec.
pub enum Inflater<R: BufRead> {
    Stored(R),
    Lz77(Lz77<R>),
    Gzip(Box<flate2::bufread::MultiGzDecoder<R>>),
    Brotli(Box<brotli::Decompressor<R>>),
    Zstd(zstd::stream::read::Decoder<'static, R>),
}

impl<R: BufRead> Inflater<R> {
    pub fn new(codec: CompressionCodec, mut input: R) -> io::Result<Self> {
        Ok(match codec {
            CompressionCodec::UNCOMPRESSED => Self::Stored(input),
            CompressionCodec::SNAPPY => {
                // A Snappy block opens with its length as a varint, which the page's header has already given.
                while byte(&mut input)? >= 0x80 {}
                Self::Lz77(Lz77::new(input, Grammar::Snappy))
            }
            CompressionCodec::LZ4_RAW => Self::Lz77(Lz77::new(input, Grammar::Lz4 { copy_length: None })),
            CompressionCodec::GZIP => Self::Gzip(Box::new(flate2::bufread::MultiGzDecoder::new(input))),
            CompressionCodec::BROTLI => Self::Brotli(Box::new(brotli::Decompressor::new(input, WINDOW))),
            CompressionCodec::ZSTD => {
                let mut decoder = zstd::stream::read::Decoder::with_buffer(input)?;
                decoder.window_log_max(ZSTD_WINDOW_LOG)?;
                Self::Zstd(decoder)
            }
            CompressionCodec::LZO | CompressionCodec::LZ4 => return Err(io::ErrorKind::Unsupported.into()),
        })
    }

    /// The compressed stream, at the point that decompression has reached.
    pub fn input(&mut self) -> &mut R {
        match self {
            Self::Stored(input) => input,
            Self::Lz77(decoder) => &mut decoder.input,
            Self::Gzip(decoder) => decoder.get_mut(),
            Self::Brotli(decoder) => decoder.get_mut(),
            Self::Zstd(decoder) => decoder.get_mut(),
        }
    }
}

impl<R: BufRead> Read for Inflater<R> {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        match self {
            Self::Stored(input) => input.read(into),
            Self::Lz77(decoder) => decoder.read(into),
            Self::Gzip(decoder) => decoder.read(into),
            Self::Brotli(decoder) => decoder.read(into),
            Self::Zstd(decoder) => decoder.read(into),
        }
    }
}

/// Adds to `output` what a page of the codec `LZ4` holds, which should be `size` bytes. Writers mean two things by that name:
/// Hadoop's framing, or one bare block.
pub fn older_lz4(input: &[u8], size: usize, output: &mut Vec<u8>) -> io::Result<()> {
    let start = output.len();
    if hadoop_lz4(input, start + size, output).is_none() {
        output.truncate(start);
        Inflater::new(CompressionCodec::LZ4_RAW, input)?.take(size as u64 + 1).read_to_end(output)?;
    }
    Ok(())
}

/// Fills `output` up to `end`. Each of Hadoop's blocks has its whole size, and then chunks, each after its compressed size.
fn hadoop_lz4(mut input: &[u8], end: usize, output: &mut Vec<u8>) -> Option<()> {
    let size = |input: &mut &[u8]| Some(u32::from_be_bytes(input.split_off(..4)?.try_into().ok()?) as usize);
    while !input.is_empty() {
        let block_end = Some(output.len() + size(&mut input)?).filter(|&block_end| block_end <= end)?;
        while output.len() < block_end {
            let compressed = size(&mut input)?;
            let chunk = Inflater::new(CompressionCodec::LZ4_RAW, input.split_off(..compressed)?).ok()?;
            chunk.take((block_end + 1 - output.len()) as u64).read_to_end(output).ok()?;
        }
        (output.len() == block_end).then_some(())?;
    }
    (output.len() == end).then_some(())
}

/// One instruction of an LZ77 stream.
#[derive(Clone, Copy)]
enum Step {
    /// Takes this many bytes from the input.
    Literal(usize),
    /// Repeats `length` bytes of the output, from `distance` bytes back.
    Copy { distance: usize, length: usize },
}

/// How a stream writes its steps.
enum Grammar {
    Snappy,
    /// One token opens both a literal and the copy after it, so the copy's half of it waits here.
    Lz4 {
        copy_length: Option<u8>,
    },
}

pub struct Lz77<R> {
    input: R,
    grammar: Grammar,
    /// What is left of the current step.
    step: Step,
    /// The last [`WINDOW`] bytes that were handed out, or more, and then from `unread` on those that were not.
    output: Vec<u8>,
    unread: usize,
}

impl<R: BufRead> Lz77<R> {
    fn new(input: R, grammar: Grammar) -> Self {
        Self { input, grammar, step: Step::Literal(0), output: Vec::with_capacity(3 * WINDOW), unread: 0 }
    }

    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        if self.unread == self.output.len() {
            self.output.drain(..self.output.len().saturating_sub(WINDOW));
            self.unread = self.output.len();
            self.decode_until(3 * WINDOW)?;
        }
        let count = (&self.output[self.unread..]).read(into)?;
        self.unread += count;
        Ok(count)
    }

    /// Runs steps until the output has `size` bytes, or the input ends.
    fn decode_until(&mut self, size: usize) -> io::Result<()> {
        while self.output.len() < size {
            let room = size - self.output.len();
            match &mut self.step {
                Step::Literal(0) | Step::Copy { length: 0, .. } => {
                    if self.input.fill_buf()?.is_empty() {
                        break;
                    }
                    self.step = match &mut self.grammar {
                        Grammar::Snappy => snappy_step(&mut self.input)?,
                        Grammar::Lz4 { copy_length } => lz4_step(&mut self.input, copy_length)?,
                    };
                }
                Step::Literal(length) => {
                    let ready = self.input.fill_buf()?;
                    let count = ready.len().min(room).min(*length);
                    if count == 0 {
                        return Err(io::ErrorKind::UnexpectedEof.into());
                    }
                    self.output.extend_from_slice(&ready[..count]);
                    self.input.consume(count);
                    *length -= count;
                }
                Step::Copy { distance, length } => {
                    let start =
                        self.output.len().checked_sub(*distance).filter(|_| (1..=WINDOW).contains(distance));
                    let start = start.ok_or_else(|| {
                        io::Error::other("a compressed page refers to bytes out of its reach")
                    })?;
                    let end = self.output.len() + room.min(*length);
                    *length -= end - self.output.len();
                    // A copy may overlap its own output. What lies after `start` then repeats, and doubles each time.
                    while self.output.len() < end {
                        let count = (self.output.len() - start).min(end - self.output.len());
                        self.output.extend_from_within(start..start + count);
                    }
                }
            }
        }
        Ok(())
    }
}

/// The low two bits of a tag give the kind of step, and the rest start its length and its distance.
fn snappy_step(input: &mut impl BufRead) -> io::Result<Step> {
    let tag = usize::from(byte(input)?);
    let upper = tag >> 2;
    Ok(match tag & 3 {
        0 if upper < 60 => Step::Literal(upper + 1),
        0 => Step::Literal(little_endian(input, upper - 59)? + 1),
        1 => Step::Copy { distance: (upper >> 3) << 8 | little_endian(input, 1)?, length: (upper & 7) + 4 },
        2 => Step::Copy { distance: little_endian(input, 2)?, length: upper + 1 },
        _ => Step::Copy { distance: little_endian(input, 4)?, length: upper + 1 },
    })
}

/// Literals and copies alternate. A token's high half starts the literal's length, and its low half the copy's.
fn lz4_step(input: &mut impl BufRead, copy_length: &mut Option<u8>) -> io::Result<Step> {
    const SHORTEST_COPY: usize = 4;
    match copy_length.take() {
        None => {
            let token = byte(input)?;
            *copy_length = Some(token & 15);
            Ok(Step::Literal(lz4_length(input, token >> 4)?))
        }
        Some(start) => {
            let distance = little_endian(input, 2)?;
            Ok(Step::Copy { distance, length: lz4_length(input, start)? + SHORTEST_COPY })
        }
    }
}

/// A length of 15 goes on in the following bytes, up to the first that is not 255.
fn lz4_length(input: &mut impl BufRead, start: u8) -> io::Result<usize> {
    let mut length = usize::from(start);
    let mut goes_on = start == 15;
    while goes_on {
        let more = byte(input)?;
        length += usize::from(more);
        goes_on = more == 255;
    }
    Ok(length)
}

#[inline]
fn byte(input: &mut impl BufRead) -> io::Result<u8> {
    let first = *input.fill_buf()?.first().ok_or(io::ErrorKind::UnexpectedEof)?;
    input.consume(1);
    Ok(first)
}

#[inline]
fn little_endian(input: &mut impl BufRead, bytes: usize) -> io::Result<usize> {
    (0..bytes).try_fold(0, |number, place| Ok(number | usize::from(byte(input)?) << (8 * place)))
}
