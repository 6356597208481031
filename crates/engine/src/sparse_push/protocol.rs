//! What a program tells a sparse push.

use bytemuck::Pod;

use crate::direction::{Direction, EVERY_EDGE, Flow};
use crate::state::Row;

/// What vertices send in a [sparse push](crate::Graph::sparse_push), and what a message does to the
/// vertex that receives it. Each vertex is given by its value and its row in a table.
pub trait Protocol: Sync {
    /// A vertex's value.
    type State: Pod + Send;
    /// What its row holds.
    type Item: Pod + Send + Sync;
    /// Equal messages for one vertex may arrive as one, with a count.
    type Message: Pod + Ord + Send + Sync;

    /// Which edges messages travel along.
    fn edges(&self) -> Edges;

    /// The message of a sender. All are made before any is received.
    fn send(&self, state: &mut Self::State, row: Row<Self::Item>) -> Self::Message;

    /// Gives a vertex a message that so many of its neighbours sent. Messages come in any order.
    fn receive(&self, state: &mut Self::State, row: Row<Self::Item>, message: Self::Message, copies: u32);

    /// Which column of a row receiving a message works on, if any, so that it can be loaded ahead.
    fn column(&self, _state: Self::State, _message: Self::Message) -> Option<u32> {
        None
    }
}

/// The edges that a sparse push uses.
#[derive(Clone, Copy, Debug)]
pub enum Edges {
    /// As in an edge map.
    Along(Direction),
    /// All of them in both directions, so that a neighbour on both sides gets two messages.
    EachBothWays,
}

impl Edges {
    pub(super) fn flows(self) -> &'static [Flow] {
        match self {
            Self::Along(direction) => direction.flows(),
            Self::EachBothWays => EVERY_EDGE,
        }
    }
}
