//! The shortest cycles through very many sources at once, in a graph that has lost its hubs.
//!
//! A source's *balls* are the vertices that it reaches within some radius, and those that reach it. If it is on no cycle that a smaller
//! radius would have found, it is on one of up to twice the radius just when the rims of its balls meet. Each message names its source,
//! so the number of sources in a superstep grows with the graph.

use bytemuck::{Pod, Zeroable};
use phantom_engine::{
    Address, Courier, Direction, Edges, Field, Graph, Max, Piles, Protocol, Relay, Relayed, Result, Row,
    Table, Vertex, VertexSet, Vertices,
};

use crate::batches::{Batches, Tag};

/// Balls so large that fewer fit at once overlap much, and landmarks then do better.
const FEWEST_AT_ONCE: u64 = 512;

/// A batch with less load than this is cheap, however few sources it has.
const NOTICEABLE_LOAD: f64 = 0.1;

/// A number for each of a vertex's two sides: its out-edges and its in-edges.
pub type BySide = [u32; 2];

/// Each vertex's successors and then its predecessors.
pub struct Neighbours(Table<Listing, Address>);

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Listing {
    own: Address,
    /// How many neighbours its row has.
    counts: BySide,
}

impl Neighbours {
    /// Lists the edges among some vertices, which have at most these `degrees`.
    pub async fn list(graph: &mut Graph, vertices: &Vertices, degrees: &Field<BySide>) -> Result<Self> {
        let table: Table<Listing, Address> =
            graph.table(|v| if vertices.contains(v) { degrees.get(v).iter().sum() } else { 0 });
        graph.vertex_map(vertices, |v| table.set(v, Listing { own: v.address(), counts: [0; 2] }));
        for side in 0..2 {
            graph.sparse_push(&List { side }, &table, vertices, vertices).await?;
        }
        Ok(Self(table))
    }

    /// Sends some messages to each neighbour on a side.
    #[inline]
    pub fn spread<T: Pod>(&self, v: Vertex, side: usize, messages: &[T], courier: &mut Courier<T>) {
        let row = self.0.row(v);
        for number in 0..self.0.get(v).counts[side] {
            courier.send_all(row.get(column_of(&row, side, number)), messages);
        }
    }
}

/// Successors fill a row from its start, and predecessors from its end.
#[inline]
fn column_of(row: &Row<Address>, side: usize, number: u32) -> u32 {
    if side == 0 { number } else { row.columns() - 1 - number }
}

/// Every vertex tells its address to those that have it on one side.
struct List {
    side: usize,
}

impl Protocol for List {
    type State = Listing;
    type Item = Address;
    type Message = Address;

    fn edges(&self) -> Edges {
        Edges::Along([Direction::In, Direction::Out][self.side])
    }

    fn send(&self, state: &mut Listing, _: Row<Address>) -> Address {
        state.own
    }

    fn receive(&self, state: &mut Listing, row: Row<Address>, neighbour: Address, _: u32) {
        row.set(column_of(&row, self.side, state.counts[self.side]), neighbour);
        state.counts[self.side] += 1;
    }
}

/// The searches of one radius.
pub struct Balls<'a> {
    pub neighbours: &'a Neighbours,
    /// The shortest cycle through each vertex so far, or one more than the longest that is sought.
    pub length: &'a Field<u8>,
    pub radius: u8,
}

impl Balls<'_> {
    /// Searches from the `open` sources, none of which is on a cycle that a smaller radius finds, and removes those whose lengths are then
    /// final. Says whether it came to the end of them. `report` is told what share it has done.
    pub async fn settle(
        &self,
        graph: &mut Graph,
        open: &VertexSet,
        report: impl Fn(&Graph, f64),
    ) -> Result<bool> {
        let mut batches = Batches::start(graph, open, FEWEST_AT_ONCE, |_| 1).await?;
        loop {
            let batch = batches.take(graph).await?;
            let Max(load) = graph.relay(&Search { balls: self, sources: &batch.members }).await?;
            let load = f64::from_bits(load);
            if load <= 1.0 {
                graph.vertex_map(&batch.members, |v| {
                    if self.length.get(v) <= 2 * self.radius + 1 {
                        open.remove(v);
                    }
                });
            }
            if load > NOTICEABLE_LOAD && (batch.size as f64) < FEWEST_AT_ONCE as f64 * load {
                return Ok(false);
            }
            if !batches.end(graph, batch, load, load <= 1.0)? {
                return Ok(true);
            }
            report(graph, batches.done());
        }
    }

    fn shorten(&self, v: Vertex, length: u8) {
        self.length.update(v, |known| known.min(length));
    }
}

/// One batch. Its outcome is the bits of the relay's load. The cycles that it finds are real even if it has dropped messages.
struct Search<'a> {
    balls: &'a Balls<'a>,
    sources: &'a Vertices,
}

impl Search<'_> {
    /// The rims of the balls on one side, just within the radius and at it. A tag has the longest cycle that would be news to its source, and
    /// takes the last hop only if that is at least `shortest`.
    async fn rims(&self, relay: &mut Relay<'_>, side: usize, shortest: u8) -> Result<[Piles<Tag>; 2]> {
        let Balls { neighbours, length, radius } = *self.balls;
        let start = |v: Vertex, courier: &mut Courier<Tag>| {
            if length.get(v) >= 2 * radius {
                neighbours.spread(v, side, &[Tag::new(v.address(), length.get(v) - 1)], courier);
            }
        };
        let mut inner = relay.send_from(self.sources, start).await?;
        relay.sift(&mut inner, keep_distinct);
        for _ in 2..radius {
            let next =
                relay.pass_on(&inner, |v, tags, courier| neighbours.spread(v, side, tags, courier)).await?;
            relay.sift(&mut std::mem::replace(&mut inner, next), |_, _| 0);
            relay.sift(&mut inner, keep_distinct);
        }
        let last_hop = |v: Vertex, tags: &[Tag], courier: &mut Courier<Tag>| {
            let going_on = Vec::from_iter(tags.iter().copied().filter(|tag| tag.length() >= shortest));
            if !going_on.is_empty() {
                neighbours.spread(v, side, &going_on, courier);
            }
        };
        let mut outer = relay.pass_on(&inner, last_hop).await?;
        relay.sift(&mut outer, keep_distinct);
        Ok([inner, outer])
    }
}

impl Relayed for Search<'_> {
    type Outcome = Max<u64>;

    async fn run(&self, relay: &mut Relay<'_>) -> Result<Max<u64>> {
        relay.keep_within_room();
        let longest = 2 * self.balls.radius;
        let [_, forth] = self.rims(relay, 0, longest - 1).await?;
        let back = self.rims(relay, 1, longest).await?;
        let meet = |v: Vertex, tags: &[Tag], courier: &mut Courier<u8>| {
            for (rim, length) in back.iter().zip([longest - 1, longest]) {
                let mut piles = [tags, rim.of(v)];
                piles.sort_by_key(|pile| pile.len());
                for tag in piles[0].iter().filter(|tag| piles[1].binary_search(tag).is_ok()) {
                    self.balls.shorten(v, length);
                    courier.send(tag.pivot(), length);
                }
            }
        };
        let told = relay.pass_on(&forth, meet).await?;
        relay.for_each(&told, |v, lengths| lengths.iter().for_each(|&it| self.balls.shorten(v, it)));
        Ok(Max(relay.load().await?.to_bits()))
    }
}

fn keep_distinct(_: Vertex, tags: &mut [Tag]) -> usize {
    tags.sort_unstable();
    let mut kept = 1;
    for at in 1..tags.len() {
        tags[kept] = tags[at];
        kept += usize::from(tags[kept] != tags[kept - 1]);
    }
    kept
}
