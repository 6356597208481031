//! A small number for each vertex, in as few bits as the largest needs.

use std::sync::Arc;

use super::set::Vertices;
use crate::bits::Bits;
use crate::engine::Engine;
use crate::meter::Charge;
use crate::vertex::Vertex;

/// Disjoint sets of vertices, numbered from 0 as they are added, such as the levels of a search.
///
/// It keeps one set for each bit of the numbers, so a search of depth 7 takes 3 bits a vertex where a
/// [`Field`](crate::Field) would take 32.
pub struct Levels {
    members: Vertices,
    /// `planes[b]` holds the vertices whose level has bit `b` set.
    planes: Vec<Arc<Bits>>,
    len: u32,
}

impl Levels {
    /// What is reserved for each vertex: enough for 256 levels. More use the room that is kept for checkpoints.
    pub(crate) const VERTEX_BITS: usize = 1 + 8;

    pub(crate) fn new(engine: &Engine, charge: Charge) -> Self {
        let bits = engine.containers.track(engine.context.new_set());
        let members = Vertices { bits, pass: engine.context.pass, _charge: Some(Arc::new(charge)) };
        Self { members, planes: Vec::new(), len: 0 }
    }

    /// The vertices that are in any level.
    pub fn members(&self) -> &Vertices {
        &self.members
    }

    /// The number of a member's level.
    #[inline]
    pub fn get(&self, v: Vertex) -> u32 {
        let master = v.place_in(self.members.pass);
        // SAFETY: the vertex is of the planes' pass, and is lent.
        let bit = |plane: &Bits| u32::from(unsafe { plane.contains_lent(master) });
        self.planes.iter().rfold(0, |level, plane| level << 1 | bit(plane))
    }

    /// Begins the next level, and gives the sets that its members must join.
    pub(crate) fn add(&mut self, engine: &Engine) -> Vec<&Bits> {
        let level = self.len;
        self.len += 1;
        if level.is_power_of_two() {
            self.planes.push(engine.containers.track(engine.context.new_set()));
        }
        let planes = self.planes.iter().enumerate().filter(|(bit, _)| level >> bit & 1 == 1);
        planes.map(|(_, plane)| &**plane).chain([&*self.members.bits]).collect()
    }
}
