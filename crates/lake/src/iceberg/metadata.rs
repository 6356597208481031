//! Reads a table's files of metadata. Each attempt to commit writes one, and `current` says which counts.

use std::io::Read;

use bytes::Bytes;
use iceberg::spec::TableMetadata;

use crate::storage::LARGEST_WHOLE;
use crate::{Reason, Storage};

const LATEST_FORMAT: u64 = 3;

/// Whether a name is that of a file of metadata.
pub fn is_metadata(name: &str) -> bool {
    name.ends_with(".metadata.json") || name.ends_with(".metadata.json.gz")
}

/// The last name in a path or a URL.
pub fn name_of(location: &str) -> &str {
    location.rsplit('/').next().unwrap_or_default()
}

/// The folder of the table that has this `file`, if it lies where that is known.
pub fn table_of(file: &str) -> Option<&str> {
    file.rsplit_once('/')?.0.strip_suffix("/metadata")
}

pub fn read(file: &str, storage: &Storage) -> Result<TableMetadata, Reason> {
    #[derive(serde::Deserialize)]
    #[serde(rename_all = "kebab-case")]
    struct Head {
        format_version: u64,
    }

    let json = json_in(file, storage.read(file)?)?;
    match serde_json::from_slice(&json)? {
        Head { format_version: ..=LATEST_FORMAT } => Ok(serde_json::from_slice(&json)?),
        Head { format_version } => {
            Err(format!("it has format version {format_version}, and Phantom reads up to {LATEST_FORMAT}")
                .into())
        }
    }
}

/// The text of a `file` that has these `bytes`.
pub fn json_in(file: &str, bytes: Bytes) -> Result<Bytes, Reason> {
    if !file.ends_with(".gz") && !file.ends_with(".gz.metadata.json") {
        return Ok(bytes);
    }
    let mut plain = Vec::new();
    flate2::read::GzDecoder::new(&bytes[..]).take(LARGEST_WHOLE).read_to_end(&mut plain)?;
    Ok(plain.into())
}
