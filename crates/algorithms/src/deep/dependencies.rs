//! Brandes' dependencies without levels.
//!
//! Once distances are known, the edges that lead one step further from the source form an acyclic graph. Paths flow
//! down it and dependencies back up, and each vertex passes its sum on when all that it waits for has come.

use bytemuck::{Pod, Zeroable};
use phantom_engine::{Direction, Edges, Field, Graph, Protocol, Real, Result, Row, Table, Vertices};

use super::{HasDistance, UNREACHED, cascade, distances};

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct State {
    distance: u32,
    /// How many neighbours it has yet to hear from.
    awaited: u32,
    /// σ, as the bits of a [`Real`].
    paths: [u64; 2],
    /// Σ (1 + δ(w)) / σ(w) over the next vertices w, likewise.
    beyond: [u64; 2],
}

impl HasDistance for State {
    fn distance(&mut self) -> &mut u32 {
        &mut self.distance
    }
}

/// Adds each vertex's dependency on the graph's one source to its score.
pub async fn add_dependencies(graph: &mut Graph, source: &Vertices, score: &Field<f64>) -> Result<()> {
    let table: Table<State, ()> = distances(graph, source, Direction::Out, None).await?;
    let reached = graph.filter(&graph.vertices(), |v| table.get(v).distance != UNREACHED);
    graph.vertex_map(source, |v| table.set(v, State { paths: Real::ONE.to_bits(), ..table.get(v) }));

    flow(graph, Way::Down, &table, &reached).await?;
    flow(graph, Way::Up, &table, &reached).await?;
    graph.vertex_map(&reached, |v| {
        let State { distance, paths, beyond, .. } = table.get(v);
        if distance > 0 {
            score.update(v, |score| score + (Real::from_bits(paths) * Real::from_bits(beyond)).to_f64());
        }
    });
    Ok(())
}

/// Has each vertex count the neighbours that it must wait for, and then lets the sums flow.
async fn flow(graph: &mut Graph, way: Way, table: &Table<State, ()>, reached: &Vertices) -> Result<()> {
    let everyone = graph.copy(reached);
    graph.sparse_push(&Counting(way), table, &everyone, reached, u64::MAX).await?;
    let ready = graph.filter(reached, |v| table.get(v).awaited == 0);
    cascade(graph, &Summing(way), table, &ready).await
}

#[derive(Clone, Copy)]
enum Way {
    /// Away from the source.
    Down,
    Up,
}

impl Way {
    fn edges(self) -> Edges {
        Edges::Along(match self {
            Self::Down => Direction::Out,
            Self::Up => Direction::In,
        })
    }

    /// Whether an edge that goes this way between two distances is on a shortest path.
    #[inline]
    fn leads(self, from: u32, to: u32) -> bool {
        match self {
            Self::Down => from + 1 == to,
            Self::Up => from.checked_sub(1) == Some(to),
        }
    }
}

struct Counting(Way);

impl Protocol for Counting {
    type State = State;
    type Items = ();
    /// The sender's distance.
    type Message = u32;

    fn edges(&self) -> Edges {
        self.0.edges()
    }

    #[inline]
    fn send(&self, state: &mut State, _: Row<()>) -> u32 {
        state.distance
    }

    #[inline]
    fn receive(&self, state: &mut State, _: Row<()>, from: u32, neighbours: u32) -> bool {
        state.awaited += neighbours * u32::from(self.0.leads(from, state.distance));
        false
    }
}

/// One term of a neighbour's sum.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C, packed)]
struct Term {
    from: u32,
    value: [u64; 2],
}

struct Summing(Way);

impl Protocol for Summing {
    type State = State;
    type Items = ();
    type Message = Term;

    fn edges(&self) -> Edges {
        self.0.edges()
    }

    #[inline]
    fn send(&self, state: &mut State, _: Row<()>) -> Term {
        let paths = Real::from_bits(state.paths);
        let value = match self.0 {
            Way::Down => paths,
            // (1 + δ) / σ, where δ is σ × beyond.
            Way::Up => Real::ONE / paths + Real::from_bits(state.beyond),
        };
        Term { from: state.distance, value: value.to_bits() }
    }

    #[inline]
    fn receive(&self, state: &mut State, _: Row<()>, Term { from, value }: Term, neighbours: u32) -> bool {
        if !self.0.leads(from, state.distance) {
            return false;
        }
        let sum = match self.0 {
            Way::Down => &mut state.paths,
            Way::Up => &mut state.beyond,
        };
        *sum = (Real::from_bits(*sum) + Real::from_bits(value) * Real::new(neighbours.into())).to_bits();
        state.awaited -= neighbours;
        state.awaited == 0
    }
}
