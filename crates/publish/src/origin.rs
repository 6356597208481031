//! What a file's footer proves: that Phantom wrote it as a result, and of which job.

use std::io;

use serde_json::Value;

use phantom_store::Error;
use phantom_store::file::{File, Handle};
use phantom_store::{EntryKind, FolderEntry, Outage, Place};

/// A Parquet file ends with the length of its footer, and then one of these.
const MAGIC: [&[u8]; 2] = [b"PAR1", b"PARE"];
const TAIL_BYTES: u64 = 8;
/// No larger footer is read.
const LARGEST_FOOTER: u64 = 100 << 20;

/// What a file's label says of its table.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableOrigin {
    /// How the table was made.
    pub shape: Shape,
    /// The job's id and its time of submission, if the table is one job's and the label has both.
    pub job: Option<(u64, u64)>,
    /// The snapshot's name.
    pub graph: Option<String>,
}

/// The kinds of table.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Shape {
    /// A download of a few of a job's rows.
    Chosen,
    /// A download of all of them.
    Downloaded,
    /// An export of one job.
    Exported,
    /// An export with `--join`.
    Joined,
}

impl Shape {
    /// Why a table of this shape is no replacement for an `earlier` one, if it is none.
    pub(super) fn objection_to_replacing(self, earlier: Self) -> Option<&'static str> {
        match (self, earlier) {
            (Self::Joined, _) => None,
            (_, Self::Joined) => Some("this belongs to a joined export, which only another one replaces"),
            (Self::Chosen, Self::Exported) => {
                Some("this belongs to an export, which a few chosen rows do not replace")
            }
            _ => None,
        }
    }
}

impl TableOrigin {
    /// Whether the job with this id and time of submission supersedes the table. It does not if that is its own, or is of a later
    /// run that has overtaken it. A clock may be wrong, and another cluster may give lower ids, so a run is later only if both say so.
    pub fn is_superseded_by(&self, job: (u64, u64)) -> bool {
        !self.job.is_some_and(|own| own == job || (own.0 > job.0 && own.1 > job.1))
    }

    /// Reads the label of a file with these `columns`.
    pub(crate) fn from_label(label: &str, columns: &[String]) -> Self {
        let label: Value = serde_json::from_str(label).unwrap_or_default();
        let (shape, job) = match label["jobs"].as_array().map(Vec::as_slice) {
            None if ["top", "ids", "path_to"].iter().all(|key| label[key].is_null()) => {
                (Shape::Downloaded, &label)
            }
            None => (Shape::Chosen, &label),
            Some([job]) if !label["joined"].as_bool().unwrap_or_else(|| is_named_after(job, columns)) => {
                (Shape::Exported, job)
            }
            Some(_) => (Shape::Joined, &Value::Null),
        };
        let job = job["job"].as_u64().zip(job["submitted_at"].as_u64());
        Self { shape, job, graph: label["graph"].as_str().map(str::to_owned) }
    }

    /// The origin of a file, if Phantom wrote it as a result. A file that cannot be read is an error, and proves nothing.
    pub(super) fn of(place: &Place, entry: &FolderEntry) -> io::Result<Option<Self>> {
        let Some(length) = footer_length(place, entry)? else { return Ok(None) };
        let Some(start) = entry.len.checked_sub(length + TAIL_BYTES).filter(|_| length <= LARGEST_FOOTER)
        else {
            return Ok(None);
        };
        let footer = Handle::Fetched(start, place.read(entry, start..entry.len)?);
        let file = File::unpinned(place.show(&entry.name), entry.len);
        match phantom_tables::result_label(&file, &footer) {
            Ok(found) => Ok(found.map(|(label, columns)| Self::from_label(&label, &columns))),
            Err(error @ Error::Memory(_)) => Err(io::Error::other(error)),
            Err(_) => Ok(None),
        }
    }
}

/// Earlier builds did not say whether a table of one job was joined. If so its columns begin with the job's name, or
/// the name alone is that of the column for a result that has only ids.
fn is_named_after(job: &Value, columns: &[String]) -> bool {
    let (Some(name), Some(column)) = (job["name"].as_str(), columns.get(1)) else { return false };
    let has_only_ids = job["spec"]["algorithm"] == "kcore" && !job["spec"]["k"].is_null();
    column.starts_with(&format!("{name}_")) || (has_only_ids && column == name)
}

/// Whether a file ends as Parquet does, whatever its name.
pub(super) fn is_parquet(place: &Place, entry: &FolderEntry) -> io::Result<bool> {
    Ok(footer_length(place, entry)?.is_some())
}

/// Whether `place` has such a file of this `name`, as far as this process may know.
pub(super) fn is_parquet_at(place: &Place, name: &str) -> io::Result<bool> {
    let find = || match place.has(name)? {
        true => {
            place.entries()?.iter().find(|it| it.name == name).map_or(Ok(false), |it| is_parquet(place, it))
        }
        false => Ok(false),
    };
    find().or_else(|error| if Outage::behind(&error).is_some() { Err(error) } else { Ok(false) })
}

fn footer_length(place: &Place, entry: &FolderEntry) -> io::Result<Option<u64>> {
    if entry.kind != EntryKind::File || entry.len < TAIL_BYTES {
        return Ok(None);
    }
    let tail = place.read(entry, entry.len - TAIL_BYTES..entry.len)?;
    let (length, magic) = tail.split_first_chunk().expect("it has eight bytes");
    Ok(MAGIC.contains(&magic).then(|| u32::from_le_bytes(*length).into()))
}
