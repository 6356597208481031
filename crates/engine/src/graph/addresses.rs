//! Messages to any vertex, neighbour or not.

use bytemuck::Pod;
use phantom_layout::Address;

use super::handle::Graph;
use crate::addressed::{self, Location};
use crate::error::Result;
use crate::merge::Merge;
use crate::state::{Field, Vertices};
use crate::vertex::Vertex;

impl Graph {
    /// Runs a superstep in which each member of a set sends a value to the vertex at any address, where it is merged
    /// into a field. All members choose their message before any arrives.
    pub async fn send_to<M: Merge>(
        &mut self,
        set: &Vertices,
        message: impl Fn(Vertex) -> (Address, M) + Sync,
        into: &Field<M>,
    ) -> Result<()> {
        // The list of messages doubles as it grows.
        self.note_scratch(size_of::<(Location, M)>() * 3 / 2);
        addressed::send_to(&mut self.engine, &set.bits, message, into).await
    }

    /// Runs a superstep in which each member of a set names the vertex at any address, and gets that vertex's value
    /// in `from` as its own in `into`.
    ///
    /// # Panics
    /// If the two fields are the same.
    pub async fn read<T: Pod + Send + Sync>(
        &mut self,
        set: &Vertices,
        address: impl Fn(Vertex) -> Address + Sync,
        from: &Field<T>,
        into: &Field<T>,
    ) -> Result<()> {
        self.note_scratch(size_of::<(Location, u32)>() * 2);
        addressed::read(&mut self.engine, &set.bits, address, from, into).await
    }
}
