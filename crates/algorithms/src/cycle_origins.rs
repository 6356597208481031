//! The origins of all vertices, for a job without times, once their lengths are known.
//!
//! No vertex lies on a cycle that is shorter than its own. So its origin is the smallest vertex of its own length on any of its shortest
//! cycles, and it can find that by itself: its [balls](crate::cycle_balls) go half way round, and each message carries the least key that it
//! has passed. A vertex near hubs would send too many, and is *crowded*. It is told by the searches of [`Members`] instead, which are
//! then made from it and from all that share a cycle with it.

use bytemuck::{Pod, Zeroable};
use phantom_engine::{
    Courier, Direction, Field, Graph, Max, Output, Piles, Relay, Relayed, Result, Sum, Vertex, VertexSet,
    Vertices,
};

use crate::batches::{Batches, Tag};
use crate::cycle_balls::{BySide, Neighbours};
use crate::cycle_members::Members;

/// A source may send one message for so many edges, and a few more. That is about a fifth of its share of a search of [`Members`], which it
/// may yet have to make as well.
const EDGES_A_MESSAGE: u64 = 8000;
const FEW_MESSAGES: u64 = 64;

const FIRST_BATCH: u64 = 512;

/// The paths between a source and the vertex that holds this.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Trail {
    /// In the place of a length it has 1 if they pass a crowded vertex of the source's length, and otherwise 0.
    source: Tag,
    /// The least key among their vertices of that length.
    least: i64,
}

impl Trail {
    fn merged(self, other: Self) -> Self {
        Self { source: self.source.max(other.source), least: self.least.min(other.least) }
    }
}

/// Gives the `found` vertices, which have these `degrees` among each other, their lengths and origins. `whole` turns the share of them that is
/// done into that of the job.
pub async fn find(
    graph: &mut Graph,
    found: &Vertices,
    degrees: Field<BySide>,
    length: &Field<u8>,
    max_length: u8,
    whole: impl Fn(f64) -> f64,
) -> Result<Output> {
    let neighbours = &Neighbours::list(graph, found, &degrees).await?;
    let [Sum(all), Sum(edges)] = graph.reduce(found, |v| [Sum(1), Sum(u64::from(degrees.get(v)[0]))]).await?;
    let members = &Members::new(graph);
    let mut before = 0;
    for own in 2..=max_length {
        let sources = graph.filter(found, |v| length.get(v) == own);
        let among = graph.filter(found, |v| length.get(v) <= own);
        let walks = count_walks(graph, &among, own).await?;
        // The first hops of all sources together are only as many as the edges.
        let most = |v: Vertex| {
            FEW_MESSAGES + edges / EDGES_A_MESSAGE + degrees.get(v).map(u64::from).iter().sum::<u64>()
        };
        let crowded = &graph.filter(&sources, |v| walks.get(v) > most(v) as f64);
        drop(walks);
        let others = graph.filter(&sources, |v| !crowded.contains(v));
        let tellers = &graph.copy(crowded);
        let [count, count_of_others] = [graph.count(&sources).await?, graph.count(&others).await?];
        let whole = |done: f64| whole((before as f64 + done) / all.max(1) as f64);

        let mut batches = Batches::start(graph, &others, FIRST_BATCH, |_| 1).await?;
        loop {
            let batch = batches.take(graph).await?;
            let may_give_up = batch.size > 1;
            let search = Search {
                neighbours,
                length,
                own,
                crowded,
                tellers,
                members,
                sources: &batch.members,
                may_give_up,
            };
            let load = f64::from_bits(graph.relay(&search).await?.0);
            if !batches.end(graph, batch, load, !may_give_up || load <= 1.0)? {
                break;
            }
            graph.report_progress(whole(batches.done() * count_of_others as f64));
        }
        drop(batches);
        let of_rest = |done| whole(count_of_others as f64 + done * (count - count_of_others) as f64);
        members.add_those_of(graph, tellers, &among, own, of_rest).await?;
        before += count;
    }
    Ok(members.output(graph))
}

/// How far the search on each side goes, for cycles of some length.
fn radii(length: u8) -> [u8; 2] {
    [length.div_ceil(2), length / 2]
}

/// For each of some vertices, how many walks among them its searches could take as their last hops.
async fn count_walks(graph: &mut Graph, among: &Vertices, length: u8) -> Result<Field<f64>> {
    let walks = graph.field::<f64>();
    let counts = graph.mailbox();
    for (radius, towards_it) in radii(length).into_iter().zip([Direction::In, Direction::Out]) {
        for hop in 0..radius {
            graph.vertex_map(among, |v| counts.send(v, if hop == 0 { Sum(1.0) } else { counts.received(v) }));
            graph.edge_map(towards_it, &counts, among).await?;
        }
        graph.vertex_map(among, |v| walks.update(v, |known| known + counts.received(v).0));
    }
    Ok(walks)
}

/// One batch. Its outcome is the bits of the relay's load. The cycles that it finds are real even if it has dropped messages.
struct Search<'a> {
    neighbours: &'a Neighbours,
    length: &'a Field<u8>,
    /// The length of its sources' cycles.
    own: u8,
    crowded: &'a Vertices,
    /// Gets those of its sources that share a cycle with a crowded vertex.
    tellers: &'a VertexSet,
    members: &'a Members,
    sources: &'a Vertices,
    may_give_up: bool,
}

impl Search<'_> {
    /// The trails that end at the radius on one side, one for each source and in their order.
    async fn rim(&self, relay: &mut Relay<'_>, side: usize) -> Result<Piles<Trail>> {
        let start = |v: Vertex, courier: &mut Courier<Trail>| {
            self.neighbours.spread(
                v,
                side,
                &[Trail { source: Tag::new(v.address(), 0), least: v.key() }],
                courier,
            );
        };
        let mut rim = relay.send_from(self.sources, start).await?;
        relay.sift(&mut rim, |v, trails| self.pass(v, trails));
        for _ in 1..radii(self.own)[side] {
            let next = relay
                .pass_on(&rim, |v, trails, courier| self.neighbours.spread(v, side, trails, courier))
                .await?;
            relay.sift(&mut std::mem::replace(&mut rim, next), |_, _| 0);
            relay.sift(&mut rim, |v, trails| self.pass(v, trails));
        }
        Ok(rim)
    }

    /// Merges the trails of each source that have come to a vertex, adds the vertex to them, and says how many they are.
    fn pass(&self, v: Vertex, trails: &mut [Trail]) -> usize {
        if self.length.get(v) > self.own {
            return 0;
        }
        let is_alike = self.length.get(v) == self.own;
        let mark = u8::from(self.crowded.contains(v));
        let least = if is_alike { v.key() } else { i64::MAX };
        trails.sort_unstable_by_key(|trail| trail.source);
        let mut kept = 0;
        for at in 0..trails.len() {
            let trail = trails[at];
            let source = trail.source.pivot();
            if kept > 0 && trails[kept - 1].source.pivot() == source {
                trails[kept - 1] = trails[kept - 1].merged(trail);
            } else {
                trails[kept] = trail.merged(Trail { source: Tag::new(source, mark), least });
                kept += 1;
            }
        }
        kept
    }
}

impl Relayed for Search<'_> {
    type Outcome = Max<u64>;

    async fn run(&self, relay: &mut Relay<'_>) -> Result<Max<u64>> {
        if self.may_give_up {
            relay.keep_within_room();
        }
        let forth = self.rim(relay, 0).await?;
        let back = self.rim(relay, 1).await?;
        let meet = |v: Vertex, trails: &[Trail], courier: &mut Courier<Trail>| {
            let mut piles = [trails, back.of(v)];
            piles.sort_by_key(|pile| pile.len());
            for trail in piles[0] {
                if let Ok(at) = piles[1].binary_search_by_key(&trail.source.pivot(), |it| it.source.pivot()) {
                    courier.send(trail.source.pivot(), trail.merged(piles[1][at]));
                }
            }
        };
        let told = relay.pass_on(&forth, meet).await?;
        relay.for_each(&told, |v, cycles| {
            let all = cycles.iter().fold(cycles[0], |all, &cycle| all.merged(cycle));
            self.members.found.add(v, self.own, all.least);
            if all.source.length() > 0 {
                self.tellers.insert(v);
            }
        });
        Ok(Max(relay.load().await?.to_bits()))
    }
}
