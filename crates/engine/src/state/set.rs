//! Sets of vertices.

use std::ops::Deref;
use std::sync::Arc;

use crate::bits::Bits;
use crate::meter::Charge;
use crate::vertex::{PassId, Vertex};

/// A set of vertices that can only be read. Visiting it costs in proportion to its members.
#[derive(Clone)]
pub struct Vertices {
    pub(crate) bits: Arc<Bits>,
    pub(crate) pass: PassId,
    /// Absent if the program does not pay for the set, as with a job's subgraph.
    pub(crate) _charge: Option<Arc<Charge>>,
}

impl Vertices {
    /// Whether the vertex is a member.
    #[inline]
    pub fn contains(&self, v: Vertex) -> bool {
        // SAFETY: the vertex is of the set's pass, and is lent.
        unsafe { self.bits.contains_lent(v.place_in(self.pass)) }
    }
}

/// A set of vertices that a program may change, such as a frontier.
pub struct VertexSet(pub(crate) Vertices);

impl VertexSet {
    /// Adds the vertex.
    #[inline]
    pub fn insert(&self, v: Vertex) {
        self.bits.insert(v.place_in(self.pass));
    }

    /// Takes the vertex out.
    #[inline]
    pub fn remove(&self, v: Vertex) {
        self.bits.remove(v.place_in(self.pass));
    }
}

impl Deref for VertexSet {
    type Target = Vertices;

    #[inline]
    fn deref(&self) -> &Vertices {
        &self.0
    }
}
