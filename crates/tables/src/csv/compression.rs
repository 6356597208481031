//! A file's text, whether it is compressed or not.

use std::io::{self, BufRead, BufReader, Read};

use flate2::bufread::MultiGzDecoder;
use phantom_store::file::{self, File};

use crate::Error;
use crate::survey::Weight;
use crate::text::dialect::Compression;

/// The window of any of zstd's levels but the two highest takes 32 MiB at most, and that of its default level 2 MiB.
const LARGEST_WINDOW_LOG: u32 = 25;
const LIGHT_WINDOW_LOG: u32 = 21;
const BLOCK_BYTES: usize = 64 << 10;

/// How other files start that users may take for tables, and what to do with each.
const FOREIGN: [(&[u8], &str); 11] = [
    (b"\xff\xfe", "it is UTF-16; save it as UTF-8"),
    (b"\xfe\xff", "it is UTF-16; save it as UTF-8"),
    (b"PK\x03\x04", "it is a zip archive or a workbook; unpack it, or save it as CSV"),
    (b"\xd0\xcf\x11\xe0", "it is a workbook; save it as CSV"),
    (b"BZh91AY", "it is compressed with bzip2; unpack it, or use gzip or zstd"),
    (b"\xfd7zXZ", "it is compressed with xz; unpack it, or use gzip or zstd"),
    (b"\x04\x22\x4d\x18", "it is compressed with LZ4; unpack it, or use gzip or zstd"),
    (b"ORC\n", "it is ORC; write it as Parquet"),
    (b"Obj\x01", "it is Avro; write it as Parquet"),
    (b"ARROW1\0", "it is Arrow's own format; write it as Parquet"),
    (b"{\"", "it is JSON; write it as Parquet or CSV"),
];

impl Compression {
    /// That of `file`, by its first bytes. A file in some other known format is refused.
    pub fn of(file: &File, weight: &Weight) -> Result<Option<Self>, Error> {
        let head = file.head(8)?;
        match head[..] {
            [0x1f, 0x8b, ..] => Ok(Some(Self::Gzip)),
            // The second is a skippable frame, with which `pzstd` starts.
            [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50, 0x2a, 0x4d, 0x18, ..] => {
                let bytes = file::Reader::new(file.open()?, 0..file.len);
                if unzstd(bytes, LIGHT_WINDOW_LOG).and_then(|mut text| text.read(&mut [0])).is_err() {
                    weight.allow_heavy(file)?;
                }
                Ok(Some(Self::Zstd))
            }
            _ => match FOREIGN.iter().find(|(start, _)| head.starts_with(start)) {
                Some((_, reason)) => Err(Error::at(file, *reason)),
                None => Ok(None),
            },
        }
    }
}

fn unzstd(bytes: file::Reader, window_log: u32) -> io::Result<impl Read + Send> {
    let mut decoder = zstd::Decoder::with_buffer(bytes)?;
    decoder.window_log_max(window_log)?;
    Ok(decoder)
}

/// The file's text from `offset` on.
pub fn stream(
    file: &File,
    compression: Option<Compression>,
    offset: u64,
) -> Result<Box<dyn BufRead + Send>, Error> {
    let from = |offset| Ok::<_, Error>(file::Reader::new(file.open()?, offset..file.len));
    let failed = |error| Error::at(file, error);
    let text: Box<dyn Read + Send> = match compression {
        None => return Ok(Box::new(from(offset)?)),
        Some(Compression::Gzip) => Box::new(MultiGzDecoder::new(from(0)?)),
        Some(Compression::Zstd) => Box::new(unzstd(from(0)?, LARGEST_WINDOW_LOG).map_err(failed)?),
    };
    let mut text = BufReader::with_capacity(BLOCK_BYTES, text);
    io::copy(&mut text.by_ref().take(offset), &mut io::sink()).map_err(failed)?;
    Ok(Box::new(text))
}
