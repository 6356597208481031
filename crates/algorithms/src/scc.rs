//! Strongly connected components, each named by its smallest id.
//!
//! This is Multistep (Slota, Rajamanickam and Madduri, IPDPS 2014). A forward and a backward search from a pivot take
//! the giant component, at one bit a message. Trimming removes the vertices that lie on no path between cycles, and comes
//! second because it then has far fewer edges to count. Rounds of colouring (Orzan, 2004) take the rest. Those two need
//! a superstep for each hop, so long chains are slow.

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
        // A vertex that nothing puts in a larger component is one by itself.
        let least = graph.field();
        graph.vertex_map(&vertices, |v| least.set(v, Min(v.key())));
        let taken = take_giant(graph, &remaining, &least).await?;
        graph.restrict(&remaining);
        trim(graph, &remaining).await?;
        // The first pivot may have been on no cycle at all.
        if graph.count(&remaining).await? >= taken {
            take_giant(graph, &remaining, &least).await?;
            trim(graph, &remaining).await?;
        }
        loop {
            take_by_colouring(graph, &remaining, &least).await?;
            if graph.count(&remaining).await? == 0 {
                return Ok(graph.output(&vertices, |v| Key(least.get(v).0)));
            }
            trim(graph, &remaining).await?;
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

/// Removes and names the component of the vertex with the most paths through it: those that it reaches, and that reach
/// it. Says how large that is.
async fn take_giant(graph: &mut Graph, remaining: &VertexSet, least: &Field<Min<i64>>) -> Result<u64> {
    let rank = |v: Vertex| {
        let degree = v.degree_in_snapshot();
        // The snapshot does not count the edges that come from a vertex's successors.
        let paths = u64::from(degree.out) * (u64::from(degree.undirected - degree.out) + 1);
        Min([!paths, v.address().0])
    };
    let Min([_, address]) = graph.reduce(remaining, rank).await?;
    let pivot = graph.set();
    graph.at(Address(address), |v| pivot.insert(v));
    let searches = graph.search_each_way(&pivot, &[Direction::Out, Direction::In], Extent::Reach).await?;
    let giant = graph.filter(searches[0].members(), |v| searches[1].members().contains(v));
    let name = graph.reduce(&giant, |v| Min(v.key())).await?;
    graph.vertex_map(&giant, |v| {
        remaining.remove(v);
        least.set(v, name);
    });
    graph.count(&giant).await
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
