//! Which message slots lead to a vertex of the job's subgraph.
//!
//! Nothing else is worth sending. `edge_map::confine` finds this out, and it changes no answer.

use std::sync::{Arc, Weak};

use crate::bits::Bits;

/// The vertices that a job runs on.
#[derive(Clone)]
pub(crate) struct Subgraph {
    pub vertices: Arc<Bits>,
    /// Whether those are all of the snapshot's.
    pub is_whole: bool,
}

/// What is known of the far end of each message slot, by the slot's mark.
#[derive(Default)]
pub(crate) struct Confinement {
    /// The subgraph for which it was made.
    pub subgraph: Weak<Bits>,
    /// The slots that lead into that. Absent if nearly all do, since skipping a few costs more than it saves.
    pub slots: Option<Bits>,
}

impl Confinement {
    /// The memory that it takes.
    pub fn size(&self) -> usize {
        self.slots.as_ref().map_or(0, Bits::size)
    }

    /// Tells whether a slot may lead to a target.
    #[inline]
    pub fn is_live(&self) -> impl Fn(usize) -> bool + Copy {
        let slots = self.slots.as_ref().map(Bits::test);
        move |mark| slots.is_none_or(|slots| slots(mark))
    }
}
