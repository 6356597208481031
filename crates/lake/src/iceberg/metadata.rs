//! Finds a table's current metadata without its catalogue: it is the file with the highest number.

use std::io::Read;

use iceberg::spec::TableMetadata;

use crate::storage::LARGEST_WHOLE;
use crate::{Reason, Storage};

const LATEST_FORMAT: u64 = 3;

/// Whether a name is that of a file of metadata.
pub fn is_metadata(name: &str) -> bool {
    name.ends_with(".metadata.json") || name.ends_with(".metadata.json.gz")
}

/// The metadata that `path` is, or the current one of the table there. It comes after the table's folder, if that is known.
pub fn read<'p>(path: &'p str, storage: &Storage) -> Result<(Option<&'p str>, TableMetadata), Reason> {
    let (root, file) = match is_metadata(path) {
        true => {
            (path.rsplit_once('/').and_then(|(folder, _)| folder.strip_suffix("/metadata")), path.to_owned())
        }
        false => (Some(path), current(&format!("{path}/metadata"), storage)?),
    };
    let mut bytes = storage.read(&file)?;
    if file.ends_with(".gz") || file.ends_with(".gz.metadata.json") {
        let mut plain = Vec::new();
        flate2::read::GzDecoder::new(&bytes[..]).take(LARGEST_WHOLE).read_to_end(&mut plain)?;
        bytes = plain.into();
    }

    #[derive(serde::Deserialize)]
    #[serde(rename_all = "kebab-case")]
    struct Head {
        format_version: u64,
    }
    match serde_json::from_slice(&bytes)? {
        Head { format_version: ..=LATEST_FORMAT } => Ok((root, serde_json::from_slice(&bytes)?)),
        Head { format_version } => {
            Err(format!("it has format version {format_version}, and Phantom reads up to {LATEST_FORMAT}")
                .into())
        }
    }
}

/// Files are called `v3.metadata.json` or `00003-UUID.metadata.json`.
fn current(folder: &str, storage: &Storage) -> Result<String, Reason> {
    let number = |path: &str| {
        path.rsplit('/').next()?.trim_start_matches('v').split(['-', '.']).next()?.parse::<u64>().ok()
    };
    let paths = storage.listed_in(folder).map(|file| &file.path).filter(|path| is_metadata(path));
    let mut numbered = Vec::from_iter(paths.map(|path| (number(path), path)));
    numbered.sort();
    match numbered[..] {
        // A commit that failed leaves a second file with the last number, and a table that was made anew one with the first.
        [.., (a, _), (b, _)] if a == b => {}
        [(Some(0), _), (Some(0), _), ..] | [(None, _), _, ..] | [] => {}
        [.., (_, last)] => return Ok(last.clone()),
    }
    Err(format!("only its catalogue knows which file in {folder} is current; give that file's path instead")
        .into())
}
