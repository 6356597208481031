//! What `cycles` with `members` says of each vertex: the least length among the sources' shortest cycles that it is on, and its *origin*,
//! the smallest source that has such a cycle through it.

use phantom_engine::{Field, Graph, Key, Output, Vertex, VertexSet};

pub struct Membership {
    members: VertexSet,
    length: Field<u8>,
    /// As its key.
    origin: Field<i64>,
}

impl Membership {
    pub fn new(graph: &mut Graph) -> Self {
        Self { members: graph.set(), length: graph.field(), origin: graph.field() }
    }

    /// Notes that a vertex is on a shortest cycle of the source with this key.
    #[inline]
    pub fn add(&self, v: Vertex, length: u8, source: i64) {
        if !self.members.contains(v) || (length, source) < (self.length.get(v), self.origin.get(v)) {
            self.members.insert(v);
            self.length.set(v, length);
            self.origin.set(v, source);
        }
    }

    pub fn output(&self, graph: &mut Graph) -> Output {
        graph.output(&self.members, |v| (u32::from(self.length.get(v)), Key(self.origin.get(v))))
    }
}
