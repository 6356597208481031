//! Sets of vertices.

use std::ops::Deref;
use std::sync::Arc;

use crate::bits::Bits;
use crate::meter::Charge;
use crate::vertex::Vertex;

/// A set of vertices that can only be read. Visiting it costs in proportion to its members.
#[derive(Clone)]
pub struct Vertices {
    pub(crate) bits: Arc<Bits>,
    /// Absent if no task pays for the set, as with a job's subgraph.
    pub(crate) _charge: Option<Arc<Charge>>,
}

impl Vertices {
    /// Whether the vertex is a member.
    #[inline]
    pub fn contains(&self, v: Vertex) -> bool {
        self.bits.contains(v.master)
    }
}

/// A set of vertices that a program may change, such as a frontier.
pub struct VertexSet(pub(crate) Vertices);

impl VertexSet {
    /// Adds the vertex.
    #[inline]
    pub fn insert(&self, v: Vertex) {
        self.bits.insert(v.master);
    }

    /// Takes the vertex out.
    #[inline]
    pub fn remove(&self, v: Vertex) {
        self.bits.remove(v.master);
    }
}

impl Deref for VertexSet {
    type Target = Vertices;

    #[inline]
    fn deref(&self) -> &Vertices {
        &self.0
    }
}
