//! What a file's footer proves: that Phantom wrote it as a result, and of which job.

use std::io;

use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use phantom_store::Error;
use phantom_store::file::{File, Handle};
use phantom_store::{Entry, Kind, Outage, Place};

/// A Parquet file ends with the length of its footer, and then one of these.
const MAGIC: [&[u8]; 2] = [b"PAR1", b"PARE"];
const TAIL_BYTES: u64 = 8;
/// No larger footer is read.
const LARGEST_FOOTER: u64 = 100 << 20;

/// What a file's label says of its table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Origin {
    /// How the table was made.
    pub shape: Shape,
    /// The id and the time of submission of its job, or of the latest of its jobs.
    pub job: Option<(u64, u64)>,
    /// A hash of its jobs, and of the rows and properties that were asked for.
    question: [u8; 32],
}

/// The kinds of table.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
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

impl Origin {
    /// The download of a job that has yet to be submitted. No table is its own, and none is later.
    pub fn of_next_job() -> Self {
        Self { shape: Shape::Downloaded, job: None, question: Default::default() }
    }

    /// The table whose files will have this `label`.
    pub fn labelled(label: &str) -> Self {
        Self::from_label(label, &[])
    }

    /// A clock may be wrong, and another cluster may give lower ids, so a batch is later only if both say so.
    pub(crate) fn is_later_than(&self, other: &Self) -> bool {
        self.job.zip(other.job).is_some_and(|(own, other)| own.0 > other.0 && own.1 > other.1)
    }

    /// Reads the label of a file with these `columns`.
    pub(crate) fn from_label(label: &str, columns: &[String]) -> Self {
        let label: Value = serde_json::from_str(label).unwrap_or_default();
        let choices = ["top", "by", "ids", "path_to"].map(|key| &label[key]);
        let listed = label["jobs"].as_array().map(Vec::as_slice);
        let shape = match listed {
            None if choices.iter().all(|choice| choice.is_null()) => Shape::Downloaded,
            None => Shape::Chosen,
            Some([job]) if !label["joined"].as_bool().unwrap_or_else(|| is_named_after(job, columns)) => {
                Shape::Exported
            }
            Some(_) => Shape::Joined,
        };
        let identify = |job: &Value| job["job"].as_u64().zip(job["submitted_at"].as_u64());
        let jobs = Vec::from_iter(listed.unwrap_or(std::slice::from_ref(&label)).iter().filter_map(identify));
        let question = json!([jobs, choices, label["with"], label["with_hash"]]);
        let question = blake3::hash(question.to_string().as_bytes()).into();
        Self { shape, job: jobs.into_iter().max(), question }
    }

    /// The origin of a file, if Phantom wrote it as a result. A file that cannot be read is an error, and proves nothing.
    pub(super) fn of(place: &Place, entry: &Entry) -> io::Result<Option<Self>> {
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
pub(super) fn is_parquet(place: &Place, entry: &Entry) -> io::Result<bool> {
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

fn footer_length(place: &Place, entry: &Entry) -> io::Result<Option<u64>> {
    if entry.kind != Kind::File || entry.len < TAIL_BYTES {
        return Ok(None);
    }
    let tail = place.read(entry, entry.len - TAIL_BYTES..entry.len)?;
    let (length, magic) = tail.split_first_chunk().expect("it has eight bytes");
    Ok(MAGIC.contains(&magic).then(|| u32::from_le_bytes(*length).into()))
}
