//! Weakly connected components, each named by its smallest id.
//!
//! A short search from a hub takes the giant component at one bit a message, as Afforest's sampling does (Sutton et
//! al., IPDPS 2018). What is left is joined by hooking and shortcutting, in about log n rounds whatever the diameter
//! (FastSV: Zhang, Azad and Hu, SIAM PP 2020).

use phantom_engine::{
    Address, Direction, Field, Graph, Key, Merge, Min, Output, Result, Search, Sum, Vertex, Vertices,
};
use serde::Deserialize;

use crate::algorithm::Algorithm;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Components {}

/// Trees point towards smaller addresses, so their roots are hubs.
type Pointer = Min<Address>;

/// The search gives up after this many levels, since the graph may be a long path.
const SEARCH_LEVELS: u64 = 24;

impl Algorithm for Components {
    fn columns(&self) -> &'static [&'static str] {
        &["component"]
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        let hub = graph.smallest_address(&graph.vertices()).await?;
        let start = graph.set();
        graph.at(hub.0, |v| start.insert(v));
        let mut search = Search::new(graph, &start, Direction::Both);
        while search.depth() < SEARCH_LEVELS && search.advance(graph).await? {}

        // Each unseen vertex starts as its own tree. The frontier, if there still is one, is in the hub's.
        let unsettled = graph.copy(search.unseen());
        let root = graph.field();
        graph.vertex_map(&unsettled, |v| root.set(v, Min(v.address())));
        graph.vertex_map(search.frontier(), |v| {
            unsettled.insert(v);
            root.set(v, hub);
        });
        hook_and_shortcut(graph, &unsettled, hub, &root).await?;
        name(graph, &unsettled, hub, &root).await
    }

    fn sweeps(&self, _: usize) -> f64 {
        1.0
    }
}

/// Lowers each vertex's `grandparent` to the smallest address in its component.
async fn hook_and_shortcut(
    graph: &mut Graph,
    vertices: &Vertices,
    hub: Pointer,
    grandparent: &Field<Pointer>,
) -> Result<()> {
    let parent = graph.field();
    let next = graph.field();
    let mailbox = graph.mailbox();
    let has_neighbours = graph.set();
    graph.at(hub.0, |v| parent.set(v, hub));
    graph.vertex_map(vertices, |v| {
        parent.set(v, grandparent.get(v));
        mailbox.send(v, grandparent.get(v));
    });
    loop {
        // A vertex that hears of a smaller tree hooks its parent onto it, and then itself.
        graph.edge_map(Direction::Both, &mailbox, vertices).await?;
        let hooking = graph.set();
        graph.for_each_received(&mailbox, |v, smallest| {
            has_neighbours.insert(v);
            if smallest < grandparent.get(v) {
                hooking.insert(v);
            }
        });
        graph.send_to(&hooking, |v| (parent.get(v).0, mailbox.received(v)), &parent).await?;
        graph.vertex_map(&has_neighbours, |v| {
            parent.update(v, |parent| parent.min(grandparent.get(v)).min(mailbox.received(v)));
        });

        // Shortcutting: each vertex learns its parent's parent, and tells its neighbours if that has changed.
        graph.read(&has_neighbours, |v| parent.get(v).0, &parent, &next).await?;
        let changes = graph.reduce(&has_neighbours, |v| {
            let has_changed = next.get(v) < grandparent.get(v);
            if has_changed {
                grandparent.set(v, next.get(v));
                mailbox.send(v, next.get(v));
            }
            Sum(u64::from(has_changed))
        });
        if changes.await? == Sum(0) {
            return Ok(());
        }
    }
}

/// Names the giant by a reduction. The members of other components tell their roots their ids, and read the least back.
async fn name(
    graph: &mut Graph,
    unsettled: &Vertices,
    hub: Pointer,
    root: &Field<Pointer>,
) -> Result<Output> {
    let vertices = graph.vertices();
    let is_in_giant = |v: Vertex| !unsettled.contains(v) || root.get(v) == hub;
    let giant = graph.reduce(&vertices, |v| if is_in_giant(v) { Min(v.key()) } else { Min::NOTHING }).await?;

    let least_in_tree = graph.field();
    let least_at_root = graph.field();
    let members = graph.filter(unsettled, |v| root.get(v) != hub && root.get(v).0 != v.address());
    graph.vertex_map(unsettled, |v| least_in_tree.set(v, Min(v.key())));
    graph.send_to(&members, |v| (root.get(v).0, Min(v.key())), &least_in_tree).await?;
    graph.read(&members, |v| root.get(v).0, &least_in_tree, &least_at_root).await?;
    graph.vertex_map(&members, |v| least_in_tree.set(v, least_at_root.get(v)));
    Ok(graph.output(&vertices, |v| Key(if is_in_giant(v) { giant.0 } else { least_in_tree.get(v).0 })))
}
