//! Peeling: removing the vertices that have fewer than k remaining neighbours, in many subgraphs at once.
//!
//! Each subgraph has a [`lane`], with a bit and a degree ([`counts`]) for each vertex. The first [`degrees`] of all lanes
//! are counted together. After that a lane reads the rows of each vertex once, when it is removed, to [`tell`] its
//! neighbours. Cascades run on within a node, so lanes share only the [`traffic`] and the barrier of each superstep.

mod counts;
mod degrees;
mod lane;
mod tell;
mod traffic;

use std::cmp::Reverse;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use self::counts::{Counts, Hubs};
use self::lane::Lane;
use self::traffic::{Removals, Routes};
use crate::channel::WORTH_FORKING;
use crate::error::Result;
use crate::footprint::{Cost, Needs};
use crate::graph::Graph;
use crate::merge::{Merge, Min};
use crate::state::{VertexSet, Vertices};
use crate::vertex::{PassId, Vertex};

/// Some subgraphs that are being peeled, a lane each.
pub struct Peeling {
    lanes: Vec<Lane>,
    hubs: Arc<Hubs>,
    routes: Routes,
    pass: PassId,
}

/// What a lane starts with.
pub struct Subgraph {
    /// Its vertices.
    pub vertices: Vertices,
    /// The least k that it will be peeled to. Vertices with fewer neighbours even in the snapshot may be left out.
    pub least_k: u32,
}

/// What one lane does in a superstep.
#[derive(Clone, Copy)]
pub struct Peel<'a> {
    /// Which lane it is.
    pub lane: usize,
    /// It removes the vertices that have fewer neighbours than this, which is at least 1.
    pub k: u32,
    /// Where those get the number k − 1, which must be no more than their degree in the snapshot.
    pub shells: Option<&'a Shells>,
}

/// How far a lane has come.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Peeled {
    /// It needs another superstep with the same k.
    Partly,
    /// What remains is the k-core, and also the core for every k up to this one.
    ToCore(u32),
    /// No vertex remains.
    Wholly,
}

/// For each vertex, the highest k for which it is known to be in the k-core. It is zero at first.
pub struct Shells {
    counts: Arc<Counts>,
    pass: PassId,
}

impl Shells {
    /// What one takes.
    pub const COST: Cost = Cost { vertex_bits: 8, hub_bytes: 4, ..Cost::NOTHING };

    /// A vertex's number.
    #[inline]
    pub fn get(&self, v: Vertex) -> u32 {
        self.counts.get(v.place_in(self.pass))
    }
}

/// What a barrier tells of a lane: 0 if it is partly peeled, the largest byte if wholly, and else one more than how far
/// its least degree is above k.
type Progress = [Min<u8>; Peeling::MOST_LANES];

impl Peeling {
    /// The most lanes that one can have.
    pub const MOST_LANES: usize = 64;

    /// What one with so many lanes takes.
    pub fn needs(lanes: usize) -> Needs {
        // A lane has its degrees, the remaining and the leaving, and two lists of a few. Both sides' slots have a bit.
        let unsaved_bits = (2 * u32::BITS as usize).div_ceil(lane::LISTED) as u64;

        let of_lane = Shells::COST
            + Cost { vertex_bits: 2 + unsaved_bits, unsaved_bits, slot_bits: 2, ..Cost::NOTHING };
        // All lanes have the hubs in common, and the masks by which degrees are counted. Later the notes take the place
        // of the slots' masks, and as much again while they are sorted.
        let unsaved_bits = 2 + degrees::TOGETHER as u64;
        let common = Cost {
            vertex_bits: unsaved_bits,
            unsaved_bits,
            slot_bits: 2 * u64::from(u32::BITS),
            ..Cost::NOTHING
        };
        Needs { state: of_lane * lanes + common, ..Needs::default() }
    }

    /// Puts some subgraphs in the first of so many lanes.
    pub async fn new(graph: &mut Graph, subgraphs: &[Subgraph], lanes: usize) -> Result<Self> {
        assert!(subgraphs.len() <= lanes && lanes <= Self::MOST_LANES, "each subgraph has a lane");
        let engine = &mut graph.engine;
        let context = engine.context.clone();
        let hubs = Arc::new(Hubs::new(&context));
        let lanes: Vec<Lane> = (0..lanes).map(|_| Lane::new(engine, &hubs)).collect();
        if engine.is_replaying() {
            context.workers.map(&lanes, |lane| lane.open_all_slots(&context.layout));
        } else {
            let is_whole = |(_, it): &(&Lane, &Subgraph)| Arc::ptr_eq(&it.vertices.bits, &context.vertices);
            let (whole, filtered): (Vec<_>, Vec<_>) = lanes.iter().zip(subgraphs).partition(is_whole);
            whole.iter().for_each(|(lane, _)| degrees::fill_with_all(&context, lane));
            for together in filtered.chunks(degrees::TOGETHER) {
                degrees::fill(engine, &hubs, together).await?;
            }
        }
        Ok(Self { lanes, hubs, routes: Routes::new(&context.layout), pass: context.pass })
    }

    /// New shells, all zero.
    pub fn shells(&self, graph: &mut Graph) -> Shells {
        let counts = Counts::new(&graph.engine.context, &self.hubs);
        Shells { counts: graph.engine.containers.track(counts), pass: self.pass }
    }

    /// One superstep, in which each of some lanes is peeled towards its k-core. Tells how far each has come.
    pub async fn peel(&mut self, graph: &mut Graph, peels: &[Peel<'_>]) -> Result<Vec<Peeled>> {
        assert!(graph.engine.context.pass == self.pass, "a peeling is used only in the pass that made it");
        let progress = match graph.engine.begin().await? {
            Some(progress) => progress,
            None => self.superstep(graph, peels).await?,
        };
        let peeled = |peel: &Peel| match progress[peel.lane] {
            Min(0) => Peeled::Partly,
            Min(u8::MAX) => Peeled::Wholly,
            Min(above) => Peeled::ToCore(peel.k + u32::from(above - 1)),
        };
        Ok(peels.iter().map(peeled).collect())
    }

    async fn superstep(&mut self, graph: &mut Graph, peels: &[Peel<'_>]) -> Result<Progress> {
        let engine = &mut graph.engine;
        let context = engine.context.clone();
        let layout = &*context.layout;
        let workers = &context.workers;
        let distinct = peels.iter().fold(0u64, |lanes, peel| lanes | 1 << peel.lane).count_ones();
        assert!(distinct as usize == peels.len(), "a lane is peeled to one k at a time");
        peels.iter().for_each(|peel| self.lanes[peel.lane].aim_at(peel.k));

        // A lane is quickest on one thread, so each has its own, and is helped only by those that have none left.
        let mut by_backlog =
            Vec::from_iter(peels.iter().map(|peel| (self.lanes[peel.lane].backlog(&context), peel)));
        by_backlog.sort_by_key(|&(backlog, _)| Reverse(backlog));
        let backlog: usize = by_backlog.iter().map(|(backlog, _)| backlog).sum();
        // All lanes together make about a note for each slot of one side.
        let most_notes = ((layout.marks() - context.masters()) / 2 / peels.len().max(1)).max(lane::FEW);
        let next = AtomicUsize::new(0);
        let unfinished = AtomicUsize::new(peels.len());
        let ended = parking_lot::Mutex::new((Progress::NOTHING, 0, Vec::new()));
        workers.fork(peels.len().min(backlog / WORTH_FORKING), || {
            while let Some((_, peel)) = by_backlog.get(next.fetch_add(1, Relaxed)) {
                let lane = &self.lanes[peel.lane];
                let shells = peel.shells.map(|shells| &*shells.counts);
                let turn = lane
                    .take_turn(&context, shells, most_notes, || workers.threads() / unfinished.load(Relaxed));
                let notes = std::mem::take(&mut *lane.notes.lock());
                let sections = workers.map(notes, |notes| self.routes.pack(layout, peel.lane, notes));
                unfinished.fetch_sub(1, Relaxed);
                let (progress, work, all_sections) = &mut *ended.lock();
                progress[peel.lane] = Min(match turn.least_degree {
                    None => 0,
                    Some(Lane::EMPTY) => u8::MAX,
                    Some(least) => (least - peel.k).min(u32::from(u8::MAX) - 2) as u8 + 1,
                });
                *work += turn.work;
                all_sections.extend(sections.into_iter().flatten());
            }
        });

        let (progress, work, sections) = ended.into_inner();
        engine.channel.report.work += work;
        let tally = engine.tally(progress);
        let traffic = Removals::new(layout, &self.routes, &self.lanes, sections);
        let total = engine.channel.exchange(&traffic, &[tally]).await?;
        Ok(engine.end(total[0]))
    }

    /// Replaces a lane with a copy of one that has been peeled to a core.
    pub fn copy(&mut self, graph: &mut Graph, from: usize, to: usize) {
        assert!(from != to, "a lane is copied to another");
        if !graph.engine.is_replaying() {
            self.lanes[to].copy_from(&self.lanes[from], &graph.engine.context);
        }
    }

    /// A new set, of the vertices that remain in a lane.
    pub fn remaining(&self, graph: &mut Graph, lane: usize) -> VertexSet {
        let set = graph.set();
        let words = self.lanes[lane].remaining().words(0..graph.engine.context.masters());
        words.for_each(|(first, members)| set.bits.insert_word(first, members));
        set
    }
}
