//! Strongly connected components, each named by its smallest id.
//!
//! This is Multistep (Slota, Rajamanickam and Madduri, IPDPS 2014). Trimming removes the vertices that lie on no path
//! between cycles. A forward and a backward search from a hub take the giant component, at one bit a message. Rounds
//! of colouring (Orzan, 2004) take the rest. Every phase needs a superstep for each hop, so long chains are slow.

use phantom_engine::{
    Address, Direction, Extent, Field, Graph, Key, Max, Min, Output, Result, Sum, Vertex, VertexSet,
};
use serde::Deserialize;

use crate::algorithm::Algorithm;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StrongComponents {}

impl Algorithm for StrongComponents {
    fn columns(&self) -> &'static [&'static str] {
        &["component"]
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        let vertices = graph.vertices();
        let remaining = graph.copy(&vertices);
        trim(graph, &remaining).await?;
        graph.restrict(&remaining);
        let giant = take_giant(graph, &remaining).await?;
        let least_in_giant = graph.reduce(&giant, |v| Min(v.key())).await?;

        // A vertex that no round puts in a larger component is one by itself.
        let least = graph.field();
        graph.vertex_map(&vertices, |v| {
            least.set(v, if giant.contains(v) { least_in_giant } else { Min(v.key()) });
        });
        loop {
            trim(graph, &remaining).await?;
            take_by_colouring(graph, &remaining, &least).await?;
            if graph.count(&remaining).await? == 0 {
                return Ok(graph.output(&vertices, |v| Key(least.get(v).0)));
            }
        }
    }
}

/// Removes vertices that have no predecessor left, and then those that have no successor, until there are none.
async fn trim(graph: &mut Graph, remaining: &VertexSet) -> Result<()> {
    let degree = graph.field::<u32>();
    let mailbox = graph.mailbox();
    let keep_unless_zero = |v: Vertex, neighbours: u32| {
        degree.set(v, neighbours);
        if neighbours == 0 {
            remaining.remove(v);
            mailbox.send(v, Sum(1));
        }
    };
    for direction in [Direction::Out, Direction::In] {
        graph.vertex_map(remaining, |v| mailbox.send(v, Sum(1)));
        graph.edge_map(direction, &mailbox, remaining).await?;
        graph.vertex_map(remaining, |v| keep_unless_zero(v, mailbox.received(v).0));
        while graph.edge_map(direction, &mailbox, remaining).await? {
            graph.for_each_received(&mailbox, |v, Sum(lost)| keep_unless_zero(v, degree.get(v) - lost));
        }
    }
    Ok(())
}

/// Removes and returns the component of a hub: the vertices that it reaches, and that reach it.
async fn take_giant(graph: &mut Graph, remaining: &VertexSet) -> Result<VertexSet> {
    let hub = graph.hubs(std::slice::from_ref(remaining)).await?.remove(0);
    let forwards = graph.search(&hub, Direction::Out, Extent::Reach).await?;
    let backwards = graph.search(&hub, Direction::In, Extent::Reach).await?;
    let giant = graph.filter(forwards.members(), |v| backwards.members().contains(v));
    graph.vertex_map(&giant, |v| remaining.remove(v));
    Ok(giant)
}

/// Gives each vertex the smallest colour that reaches it. Then removes and names the component of each *root*, a
/// vertex that kept its own colour: it is the vertices of that colour that reach the root.
async fn take_by_colouring(graph: &mut Graph, remaining: &VertexSet, least: &Field<Min<i64>>) -> Result<()> {
    let colour = graph.field::<u64>();
    let forwards = graph.mailbox();
    let adopt = |v: Vertex, smaller: u64| {
        colour.set(v, smaller);
        forwards.send(v, Min(smaller));
    };
    graph.vertex_map(remaining, |v| adopt(v, colour_of(v.address())));
    while graph.edge_map(Direction::Out, &forwards, remaining).await? {
        graph.for_each_received(&forwards, |v, Min(smallest)| {
            if smallest < colour.get(v) {
                adopt(v, smallest);
            }
        });
    }
    drop(forwards);

    // Colours only fall along an edge, so if any successor sends a vertex its own colour, that is the largest to come.
    let taken = graph.set();
    let backwards = graph.mailbox();
    let take_if_coloured = |v: Vertex, wanted: u64| {
        if colour.get(v) == wanted {
            remaining.remove(v);
            taken.insert(v);
            backwards.send(v, Max(wanted));
        }
    };
    graph.vertex_map(remaining, |v| take_if_coloured(v, colour_of(v.address())));
    while graph.edge_map(Direction::In, &backwards, remaining).await? {
        graph.for_each_received(&backwards, |v, Max(largest)| take_if_coloured(v, largest));
    }
    drop(backwards);

    let root = |v: Vertex| root_of(colour.get(v));
    let least_at_root = graph.field();
    graph.send_to(&taken, |v| (root(v), Min(v.key())), least).await?;
    graph.read(&taken, root, least, &least_at_root).await?;
    graph.vertex_map(&taken, |v| least.set(v, least_at_root.get(v)));
    Ok(())
}

/// Colours are scrambled addresses. If they rose along a chain of components, each round would take only one.
const SCRAMBLE: u64 = 0x9e37_79b9_7f4a_7c15;
const UNSCRAMBLE: u64 = 0xf1de_83e1_9937_733d;
const _: () = assert!(SCRAMBLE.wrapping_mul(UNSCRAMBLE) == 1);

/// No vertex's colour is 0 or `u64::MAX`, which in a mailbox stand for no message.
fn colour_of(address: Address) -> u64 {
    (address.0 + 1).wrapping_mul(SCRAMBLE)
}

fn root_of(colour: u64) -> Address {
    Address(colour.wrapping_mul(UNSCRAMBLE) - 1)
}
