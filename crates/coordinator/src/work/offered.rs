//! What an attempt at a load was offered of the snapshot that `--like` names, and what its user is told of that.

use std::ops::Range;
use std::sync::Arc;

use phantom_ingest::{NotKept, Origins, Summary};
use phantom_protocol::Fault;
use phantom_storage::Object;

use crate::tables::records::SegmentRecord;

/// Why a snapshot has no placement to keep.
pub const NOT_PLACED: &str = "its vertices were not placed by community";

#[derive(Default)]
pub struct Offered {
    /// Why it was not offered the placement.
    pub why_no_placement: Option<&'static str>,
    pub origins: Arc<Origins>,
    /// Those that it inherits.
    pub segments: Vec<SegmentRecord>,
    /// The splits whose rows those have, ascending, and the size of their files.
    pub skipped: Vec<Range<usize>>,
    pub skipped_bytes: u64,
    /// Why no attempt at this load is offered segments any more.
    pub gave_up: Option<NotKept>,
}

impl Offered {
    /// All that its segments are stored as.
    pub fn objects(&self) -> impl Iterator<Item = Object> {
        self.segments.iter().flat_map(SegmentRecord::objects)
    }

    /// Has later attempts read all files, if inheriting segments may be what this `fault` is due to. Returns whether so.
    pub fn give_up_segments(&mut self, fault: &Fault) -> bool {
        let reason = match fault {
            _ if self.segments.is_empty() || self.gave_up.is_some() => None,
            Fault::Input(reason) => NotKept::of_error(reason),
            Fault::Unreadable(_) => Some(NotKept::Unreadable),
            Fault::NoRoom(_) | Fault::OutOfMemory(_) => Some(NotKept::NoRoom),
            _ => None,
        };
        self.gave_up = self.gave_up.or(reason);
        reason.is_some()
    }

    /// What to say of the snapshot with this `name`, once the attempt has ended.
    pub fn warning(&self, name: &str, summary: &Summary) -> Option<String> {
        if !self.segments.is_empty() {
            return None;
        }
        let unplaced = self.why_no_placement.map(str::to_owned).or(summary.not_kept.map(|it| it.to_string()));
        let has_kept_placement = summary.placement.as_ref().is_some_and(|record| record.age > 0);
        let (what, reason) = match (self.gave_up, unplaced) {
            (Some(reason), _) if has_kept_placement => ("no rows were", reason.to_string()),
            (Some(reason), _) => ("nothing was", reason.to_string()),
            (None, reason) => ("nothing was", reason?),
        };
        Some(format!("{what} taken from snapshot {name}, because {reason}; that only cost time"))
    }
}
