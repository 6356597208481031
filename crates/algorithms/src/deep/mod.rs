//! Searches of deep graphs, such as roads, in far fewer supersteps than levels.
//!
//! Here a vertex acts as soon as it can, so a search runs on within a node, and takes a barrier only to cross to
//! another. [`Search::is_too_deep`](phantom_engine::Search::is_too_deep) says when that pays.

use std::marker::PhantomData;

use bytemuck::Pod;
use phantom_engine::{Direction, Edges, Graph, Protocol, Result, Row, Table, VertexSet, Vertices};

/// The distance of a vertex that no source reaches.
pub const UNREACHED: u32 = u32::MAX;

/// A vertex's distance from the sources, and whatever else an algorithm keeps beside it.
pub trait HasDistance: Pod + Send + Sync {
    fn distance(&mut self) -> &mut u32;
}

impl HasDistance for u32 {
    fn distance(&mut self) -> &mut u32 {
        self
    }
}

/// Finds distances by label correction (Moore, 1959): a vertex that hears of a shorter way tells its neighbours.
pub async fn distances<T: HasDistance>(
    graph: &mut Graph,
    sources: &Vertices,
    direction: Direction,
    max_depth: Option<u64>,
) -> Result<Table<T, ()>> {
    let table = graph.table(|_| 0);
    graph.vertex_map(&graph.vertices(), |v| {
        let mut state = T::zeroed();
        *state.distance() = if sources.contains(v) { 0 } else { UNREACHED };
        table.set(v, state);
    });
    let frontier = graph.copy(sources);
    let relaxation = Relaxation { direction, max_depth: max_depth.unwrap_or(u64::MAX), state: PhantomData };
    cascade(graph, &relaxation, &table, &frontier).await?;
    Ok(table)
}

/// Pushes until the frontier stays empty.
async fn cascade<P: Protocol>(
    graph: &mut Graph,
    protocol: &P,
    table: &Table<P::State, P::Items>,
    frontier: &VertexSet,
) -> Result<()> {
    let vertices = graph.vertices();
    while graph.sparse_push(protocol, table, frontier, &vertices, u64::MAX).await?.frontier > 0 {}
    Ok(())
}

struct Relaxation<T> {
    direction: Direction,
    max_depth: u64,
    state: PhantomData<T>,
}

impl<T: HasDistance> Protocol for Relaxation<T> {
    type State = T;
    type Items = ();
    /// The distance that the sender offers.
    type Message = u32;

    fn edges(&self) -> Edges {
        Edges::Along(self.direction)
    }

    #[inline]
    fn send(&self, state: &mut T, _: Row<()>) -> u32 {
        *state.distance() + 1
    }

    #[inline]
    fn receive(&self, state: &mut T, _: Row<()>, offer: u32, _: u32) -> bool {
        let is_shorter = offer < *state.distance();
        *state.distance() = offer.min(*state.distance());
        is_shorter && u64::from(offer) < self.max_depth
    }
}
