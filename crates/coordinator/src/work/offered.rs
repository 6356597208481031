//! What an attempt at a load was offered of the snapshot that `--like` names, and what its user is told of that.

use std::ops::Range;

use phantom_ingest::Summary;
use phantom_protocol::Fault;

/// Why a snapshot has no placement to keep. That is no news if its rows are of use.
pub const NOT_PLACED: &str = "its vertices were not placed by community";

#[derive(Default)]
pub struct Offered {
    /// Why it was not offered the placement.
    pub why_no_placement: Option<&'static str>,
    /// The splits whose rows it carries over, ascending, and the size of their files.
    pub carried: Vec<Range<usize>>,
    pub carried_bytes: u64,
    /// Why no attempt at this load is offered rows any more.
    pub why_no_rows: Option<&'static str>,
}

impl Offered {
    /// Has later attempts read all files, if carrying rows may be what this `fault` is due to. Returns whether so.
    pub fn give_up_rows(&mut self, fault: &Fault) -> bool {
        let reason = match fault {
            _ if self.carried.is_empty() => return false,
            Fault::Input(reason) if reason == phantom_ingest::EARLIER_IS_UNREADABLE => {
                "they could not be read"
            }
            Fault::NoRoom(_) | Fault::OutOfMemory(_) => "memory was too short",
            _ => return false,
        };
        self.why_no_rows = Some(reason);
        true
    }

    /// What to say of the snapshot with this `name`, once the attempt has ended.
    pub fn warning(&self, name: &str, summary: &Summary) -> Option<String> {
        let unplaced = self.why_no_placement.map(str::to_owned).or(summary.not_kept.map(|it| it.to_string()));
        let (what, reason) = match (unplaced, self.why_no_rows) {
            (_, Some(reason)) => ("no rows were", reason.to_owned()),
            (Some(reason), None) if self.carried.is_empty() => ("nothing was", reason),
            (Some(reason), None) if reason != NOT_PLACED => ("no placement was", reason),
            _ => return None,
        };
        Some(format!("{what} taken from snapshot {name}, because {reason}; that only cost time"))
    }
}
