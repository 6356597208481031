//! Which message slots, and which lanes of them, lead to a vertex that some task's subgraph holds.
//!
//! Nothing else is worth sending. `edge_map::confine` finds this out, and it changes no answer.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use crate::bits::Bits;
use crate::cells::Words;
use crate::update::Update;

/// The vertices that a task runs on.
#[derive(Clone)]
pub(crate) struct Subgraph {
    pub vertices: Arc<Bits>,
    /// Whether those are all of the snapshot's.
    pub is_whole: bool,
}

/// What is known of the far end of each message slot, by the slot's mark.
#[derive(Default)]
pub(crate) struct Confinement {
    /// The lanes and subgraphs for which it was made. There are none if nothing is known.
    pub subgraphs: Vec<(usize, Weak<Bits>)>,
    /// The slots that lead into any of them. Absent if nearly all do, since skipping a few costs more than it saves.
    pub slots: Option<Bits>,
    /// The lanes whose subgraph each slot leads into, in 16 bits a slot.
    pub lanes: Option<Words>,
}

impl Confinement {
    /// The memory that it takes.
    pub fn size(&self) -> usize {
        self.slots.as_ref().map_or(0, Bits::size) + self.lanes.as_deref().map_or(0, size_of_val)
    }

    /// Whether it lets through all that a lane sends within its subgraph.
    pub fn covers(&self, lane: usize, subgraph: &Subgraph) -> bool {
        self.subgraphs.iter().any(|(known_lane, known)| {
            known.as_ptr() == Arc::as_ptr(&subgraph.vertices) && (self.lanes.is_none() || *known_lane == lane)
        })
    }

    /// Tells whether a slot may lead to a target.
    #[inline]
    pub fn is_live(&self) -> impl Fn(usize) -> bool + Copy {
        let slots = self.slots.as_ref().map(Bits::test);
        move |mark| slots.is_none_or(|slots| slots(mark))
    }

    /// Empties the lanes of a slot's value that lead out of their subgraph.
    #[inline]
    pub fn trim<U: Update>(&self) -> impl Fn(usize, U::Wire) -> U::Wire + Copy {
        let lanes = self.lanes.as_deref();
        move |mark, value| match lanes {
            Some(lanes) => U::keep(value, lanes[mark / 4].load(Relaxed) >> (mark % 4 * 16) & 0xffff),
            None => value,
        }
    }
}
