//! A small number for each vertex, in as few bits as the largest needs.

use std::sync::Arc;

use super::set::Vertices;
use crate::bits::Bits;
use crate::engine::Engine;
use crate::meter::Charge;
use crate::sweep::{Run, Visitor};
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
        let bits = engine.containers.track(Bits::new(engine.context.masters()));
        Self { members: Vertices { bits, _charge: Some(Arc::new(charge)) }, planes: Vec::new(), len: 0 }
    }

    /// The vertices that are in any level.
    pub fn members(&self) -> &Vertices {
        &self.members
    }

    /// The number of a member's level.
    #[inline]
    pub fn get(&self, v: Vertex) -> u32 {
        self.planes.iter().rfold(0, |level, plane| level << 1 | u32::from(plane.contains(v.master)))
    }

    pub(crate) fn add(&mut self, engine: &mut Engine, set: &Bits) {
        let level = self.len;
        self.len += 1;
        if level.is_power_of_two() {
            self.planes.push(engine.containers.track(Bits::new(engine.context.masters())));
        }
        let planes = self.planes.iter().enumerate().filter(|(bit, _)| level >> bit & 1 == 1);
        let sets: Vec<&Bits> = planes.map(|(_, plane)| &**plane).chain([&*self.members.bits]).collect();
        let visit = |run: Run| {
            for (first, bits) in run.words(set) {
                sets.iter().for_each(|set| set.insert_word(first, bits));
            }
        };
        engine.sweep(&[Visitor { set, visit: &visit }]);
    }
}
