//! What a program tells a sparse push, and what it is told.

use bytemuck::Pod;

use crate::direction::{Direction, EVERY_EDGE, Flow};
use crate::state::{Items, Row};

/// What the vertices of a frontier send in a [sparse push](crate::Graph::sparse_push), and what a message does to the
/// vertex that receives it. Each vertex is given by its value and its row in a table.
pub trait Protocol: Sync {
    /// A vertex's value.
    type State: Pod + Send;
    /// What its row holds.
    type Items: Items;
    /// Equal messages for one vertex may arrive as one, with a count.
    type Message: Pod + Ord + Send + Sync;

    /// Which edges messages travel along.
    fn edges(&self) -> Edges;

    /// The message of a vertex in the frontier. If the vertex is then made to wait, the change to its state is undone,
    /// so it must leave its row alone.
    fn send(&self, state: &mut Self::State, row: Row<Self::Items>) -> Self::Message;

    /// Gives a vertex a message that so many of its neighbours sent, and asks whether it joins the frontier.
    ///
    /// Messages come in any order, but a vertex never sends between two that a neighbour sent in the other order.
    fn receive(
        &self,
        state: &mut Self::State,
        row: Row<Self::Items>,
        message: Self::Message,
        copies: u32,
    ) -> bool;

    /// Which column of a row receiving a message works on, if any, so that it can be loaded ahead.
    fn column(&self, _state: Self::State, _message: Self::Message) -> Option<u32> {
        None
    }

    /// When a frontier is too large, those with the less urgent messages wait.
    fn urgency(&self, _message: Self::Message) -> u8 {
        0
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

/// What a sparse push did, on all nodes.
#[derive(Clone, Copy, Debug)]
pub struct Pushed {
    /// How many times a vertex was in the frontier, whether it sent or waited. It stops counting at `u32::MAX`.
    pub frontier: u64,
    /// The urgency of the most urgent message, or 0 if there was none.
    pub urgency: u8,
}
