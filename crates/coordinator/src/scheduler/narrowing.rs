//! Going on from a checkpoint that no longer fits as it is.
//!
//! A pass that resumes holds nothing of its closed lanes, so some of its lanes can become a pass of their own and need only
//! their own memory. A job that has many lanes itself, as one with many sources has, can also run fewer of them at once.

use phantom_algorithms::Narrowing;
use phantom_protocol::LaneSet;

use super::decision::Grant;
use super::lanes::Room;
use crate::effort::WIDTHS;
use crate::tables::records::PassRecord;

/// How a pass can go on in less memory.
pub enum Narrower {
    /// With all its jobs, at a smaller breadth.
    Whole(Grant),
    /// Without these lanes, which go on as a later pass.
    Without(Vec<usize>),
}

impl Narrower {
    /// Whether at least half as many lanes run at once as before.
    pub fn is_mild(&self, pass: &PassRecord) -> bool {
        match self {
            Self::Whole(grant) => 2 * grant.breadth >= grant.width,
            Self::Without(lanes) => 2 * lanes.len() <= pass.open_lanes().count(),
        }
    }
}

/// What the open lanes of a pass need to resume from its checkpoint, which was made at `width`.
pub fn grant(room: &Room, pass: &PassRecord, width: usize, breadth: usize) -> Grant {
    grant_for(room, pass, &Vec::from_iter(pass.open_lanes().map(|(lane, _)| lane)), width, breadth)
}

fn grant_for(room: &Room, pass: &PassRecord, kept: &[usize], width: usize, breadth: usize) -> Grant {
    let LaneSet(left_out) = (0..pass.lanes.len()).filter(|lane| !kept.contains(lane)).collect();
    room.grant_narrowed(&Vec::from_iter(pass.lanes.iter()), width, Narrowing { left_out, breadth })
}

/// The next step towards fitting a pass in the room, unless it is down to one lane that does not fit at any breadth.
pub fn to_fit(room: &Room, pass: &PassRecord, width: usize) -> Option<Narrower> {
    let open = Vec::from_iter(pass.open_lanes().map(|(lane, _)| lane));
    let fits =
        |count: usize, breadth| grant_for(room, pass, &open[..count], width, breadth).bytes <= room.bytes;
    // A smaller breadth costs some work that was under way, and going on apart costs none.
    let breadth = WIDTHS.into_iter().filter(|&breadth| breadth <= width).find(|&breadth| fits(1, breadth));
    let Some(breadth) = breadth else {
        // The others may be smaller than the first.
        return (open.len() > 1).then(|| Narrower::Without(open[1..].to_vec()));
    };
    let count = 1 + Vec::from_iter(2..=open.len()).partition_point(|&count| fits(count, breadth));
    Some(match count == open.len() {
        true => Narrower::Whole(grant(room, pass, width, breadth)),
        false => Narrower::Without(open[count..].to_vec()),
    })
}
