//! Work on one shard at a time, for what goes by the vertices' indices there: outputs, and the records of measures.

use super::handle::Graph;
use crate::bits::{Bits, ones};
use crate::shard::Shard;
use crate::state::Vertices;
use crate::vertex::Vertex;

/// The members of a set in one shard, all of whose vertices are lent to one thread. They are the rows of its part of an output.
#[derive(Clone, Copy)]
pub struct Members<'a> {
    pub(super) shard: Shard<'a>,
    pub(super) set: &'a Bits,
    /// About how many they are.
    pub(super) len: usize,
    pub(super) this_thread_only: std::marker::PhantomData<*const ()>,
}

impl<'a> Members<'a> {
    pub(crate) fn of(shard: Shard<'a>, set: &'a Bits) -> Self {
        Self { shard, set, len: 0, this_thread_only: std::marker::PhantomData }
    }

    /// A value for each, in the order of their rows.
    pub fn map<R>(self, map: impl FnMut(Vertex) -> R) -> Vec<R> {
        self.shard.map_members(self.set, self.len, map)
    }

    /// The position of their shard among the node's.
    pub fn shard(self) -> usize {
        self.shard.position
    }

    /// Their indices in the shard, ascending.
    pub fn indices(self) -> Vec<u32> {
        let mut indices = Vec::with_capacity(self.len);
        for (first, bits) in (0..).step_by(64).zip(self.shard.bitmap(self.set)) {
            match bits {
                u64::MAX => indices.extend(first as u32..first as u32 + 64),
                _ => indices.extend(ones(first, bits).map(|index| index as u32)),
            }
        }
        indices
    }

    /// The vertex at any index of the shard.
    #[inline]
    pub fn at(self, index: u32) -> Vertex<'a> {
        let master = self.shard.master_at(index as usize).expect("the shard has such an index");
        // SAFETY: the shard is lent to this thread, which its members cannot leave.
        unsafe { Vertex::lend(self.shard.context, master) }
    }

    /// Its [key](Vertex::key), which is quicker to find by its index.
    #[inline]
    pub fn key_at(self, index: u32) -> i64 {
        self.shard.context.layout.key_at(self.shard.position, index as usize)
    }
}

impl Graph {
    /// Calls `visit` on the members of a set in each shard, in parallel.
    pub fn shard_map(&mut self, set: &Vertices, visit: impl Fn(Members) + Sync) {
        if !self.engine.is_replaying() {
            self.engine.for_each_shard(|shard| visit(Members::of(shard, &set.bits)));
        }
    }
}
