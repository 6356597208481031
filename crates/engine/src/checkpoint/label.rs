//! What each part of a checkpoint says of the pass that made it.
//!
//! The containers are raw memory, and two passes may well have containers of the same sizes with other jobs in their lanes.
//! So a part names all that its replay depends on, and is refused by a pass that differs in any of it. The layout, the
//! spare memory and whether mirrors hold values are left out, because no program may let them change what it saves.

use bytemuck::{Pod, Zeroable};

/// A hash of what the jobs of a pass ask, in their order: algorithms, parameters, filters and sources.
pub type JobsDigest = [u8; 16];

/// What decides a program's course and its number formats, beside the build and what its barriers return.
#[derive(Clone, Copy, Default, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(crate) struct Identity {
    pub snapshot: u64,
    pub width: u64,
    pub jobs: JobsDigest,
}

/// The start of every part.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
pub(super) struct Label {
    pub identity: Identity,
    pub superstep: u64,
    /// A replay that has closed other jobs by this superstep has taken another course.
    pub closed_jobs: u64,
    /// The jobs of which the part holds nothing.
    pub left_out: u64,
}

impl Label {
    /// Whether a pass that has come to this point can go on from a part that was saved under another label.
    pub fn accepts(self, saved: Self) -> bool {
        saved.left_out & !self.left_out == 0 && self == Self { left_out: self.left_out, ..saved }
    }
}
