//! Breadth-first searches from any number of sources, up to 64 at once with one barrier a superstep for all.
//!
//! Each search is a [`lane`] with sets of its own, so it has its own graph, direction and depth, and costs nothing once
//! it has ended. It moves in one of two ways, as the nodes agree at each barrier:
//!
//! - While its levels are thin it runs [`ahead`]: each node follows it for many levels on one thread, and corrects any
//!   distance that another node turns out to have a shorter way for (Moore, 1959).
//! - A level that is heavy on some node gets a superstep to itself ([`level`]), in which a message is a bit. It goes
//!   top-down or bottom-up as is cheaper (Beamer et al., SC 2012). The lanes that go bottom-up share one reading of the
//!   edges ([`pull`]), as in MS-BFS (Then et al., VLDB 2014).
//!
//! A checkpoint holds only the lanes' sets. What the nodes had agreed on is found out again by running ahead.

mod ahead;
mod hop;
mod hubs;
mod inbox;
mod lane;
mod level;
mod pull;
mod remote;
mod senders;
mod signals;

use std::ops::Add;
use std::sync::Arc;

use bytemuck::{Pod, Zeroable};

use self::hop::Room;
use self::lane::{Lane, Way};
use self::level::Level;
use self::remote::RemoteHalf;
use crate::checkpoint::Owner;
use crate::direction::Direction;
use crate::edge_masks::{EdgeMasks, LaneEdges, Meaning};
use crate::engine::Engine;
use crate::error::Result;
use crate::footprint::{Cost, Needs};
use crate::graph::Graph;
use crate::merge::{Merge, Or};
use crate::meter::Charge;
use crate::post::Post;
use crate::state::{Levels, VertexSet, Vertices};

/// How far a search goes, and what it records.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    /// It finds the distance of each vertex that is at most so many hops away.
    Hops(u64),
    /// It finds only which vertices can be reached, and gives them all the distance 0. That needs no corrections.
    Reach,
}

/// A search that has yet to begin.
pub struct Start {
    /// The job that it is for. It is dropped when that job is closed, and is empty if the pass has left that job out.
    pub job: usize,
    /// The vertices that it may visit.
    pub within: Vertices,
    /// Some of those.
    pub sources: VertexSet,
    /// Which way it follows the edges.
    pub direction: Direction,
    /// How far it goes.
    pub extent: Extent,
}

/// A search that has ended or has been stopped.
pub struct Searched {
    /// As it was given at the start.
    pub job: usize,
    /// What it has reached.
    pub levels: Levels,
    /// Those of them from which it has yet to go on. There are none if it has ended.
    pub frontier: Vertices,
    pub(crate) edges: Option<LaneEdges>,
}

/// Searches that advance together.
pub struct Searches {
    /// Those that have not been handed back.
    lanes: Vec<Lane>,
    room: Room,
    /// How many more supersteps may pass in finding out what the nodes had agreed before they resumed.
    to_catch_up: u32,
    _charge: Charge,
}

/// Where a lane stands on a node after a superstep. Merged, it decides the lane's next.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
struct Front {
    /// No vertex with a smaller distance has yet to go on. It is [`NOWHERE`] if no vertex at all has.
    nearest: u32,
    /// The nearest level that is heavy, if any is known to be.
    heavy: u32,
    /// The most levels that it should run ahead next time.
    horizon: u32,
    /// How many vertices its level has, if it went by a level.
    breadth: u32,
}

/// After a resume, one superstep finds each lane's nearest level, and the next may only find that it is heavy.
const CATCHING_UP: u32 = 2;

/// No vertex has this distance.
const NOWHERE: u32 = u32::MAX;

impl Merge for Front {
    const NOTHING: Self = Self { nearest: NOWHERE, heavy: NOWHERE, horizon: u32::MAX, breadth: 0 };

    fn merge(self, other: Self) -> Self {
        Self {
            nearest: self.nearest.min(other.nearest),
            heavy: self.heavy.min(other.heavy),
            horizon: self.horizon.min(other.horizon),
            breadth: self.breadth.saturating_add(other.breadth),
        }
    }
}

impl Searches {
    /// The most that can advance together.
    pub const LANES: usize = 64;

    /// The memory that searches of these extents take together.
    pub fn needs(extents: impl IntoIterator<Item = Extent>) -> Needs {
        let lanes: Vec<Cost> = extents.into_iter().map(Lane::cost).collect();
        let room = Room::needs(lanes.len());
        Needs { state: lanes.into_iter().fold(room.state, Cost::add), ..room }
    }

    /// Begins some searches. Each follows only the edges that pass its job's `edge_where`.
    pub fn new(graph: &mut Graph, starts: Vec<Start>) -> Self {
        let jobs = Vec::from_iter(starts.iter().map(|start| start.job));
        let masks = graph.edge_masks(&jobs, Meaning::Edge);
        Self::owned(graph, starts, masks, Owner::job)
    }

    fn owned(
        graph: &mut Graph,
        starts: Vec<Start>,
        masks: Option<Arc<EdgeMasks>>,
        owner_of: fn(usize) -> Owner,
    ) -> Self {
        assert!(starts.len() <= Self::LANES, "each search has a bit of a word");
        let room = Room::needs(starts.len());
        graph.meter.note(room);
        let to_catch_up = if graph.engine.is_replaying() { CATCHING_UP } else { 0 };
        let _charge = graph.meter.charge(room.state);
        let lanes = Lane::start_all(graph, starts, masks.as_ref(), owner_of);
        Self { lanes, room: Room::new(masks.map(|masks| masks.whole())), to_catch_up, _charge }
    }

    /// Whether all have been handed back or dropped.
    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    /// Takes one superstep, which moves each search on by at least a level. Hands back those that have ended.
    pub async fn advance(&mut self, graph: &mut Graph) -> Result<Vec<Searched>> {
        self.lanes.retain(|lane| graph.is_open(lane.job));
        let mut ended = self.advance_all(&mut graph.engine).await?;
        ended.retain(|searched| graph.is_open(searched.job));
        Ok(ended)
    }

    /// Hands back those that have not ended. Unless a search is of [`Extent::Reach`], its distances may be too large.
    pub fn stop(self) -> Vec<Searched> {
        self.lanes.into_iter().map(Lane::finish).collect()
    }

    async fn advance_all(&mut self, engine: &mut Engine) -> Result<Vec<Searched>> {
        if self.lanes.is_empty() {
            return Ok(Vec::new());
        }
        // The history has only which lanes go on. That seldom changes, so a deep search does not make it grow.
        let Or(mut going_on) = match engine.begin().await? {
            Some(recalled) => recalled,
            None => self.superstep(engine).await?,
        };
        let ended = self.lanes.extract_if(.., |_| {
            let has_ended = going_on & 1 == 0;
            going_on >>= 1;
            has_ended
        });
        Ok(ended.map(Lane::finish).collect())
    }

    /// Gives a bit for each lane that goes on.
    async fn superstep(&mut self, engine: &mut Engine) -> Result<Or<u64>> {
        let context = engine.context.clone();
        let layout = &*context.layout;
        self.lanes.iter_mut().enumerate().for_each(|(number, lane)| lane.number = number);
        let prepared = context.workers.map(&self.lanes, |lane| match lane.way {
            Way::Ahead => ahead::run(layout, lane, &self.room),
            Way::Turning | Way::ByLevel => (level::prepare(layout, lane, &self.room), Default::default()),
        });
        let (fronts, offers): (Vec<Front>, Vec<_>) = prepared.into_iter().unzip();
        let tallies: Vec<_> = fronts.into_iter().map(|front| engine.tally(front)).collect();

        let offers = Post::new(offers.into_flattened());
        let level = Level::new(&context, &engine.plan, &self.room, &self.lanes);
        let remote_half = RemoteHalf::prepare(&level, &offers);
        let totals = engine.channel.exchange(&remote_half, &tallies).await?;
        let pushed = remote_half.pushing();
        drop(remote_half);
        level.deliver(pushed);
        let arrived = offers.into_arrived();
        let arrived = self.lanes.iter().zip(arrived.as_chunks().0);
        let arrived = arrived.filter(|(_, offers)| offers.iter().any(|offers| !offers.is_empty()));
        context.workers.map(arrived, |(lane, offers)| ahead::accept(layout, lane, offers));

        engine.channel.report.work += std::mem::take(self.room.work.get_mut()) as u64;

        let mut going_on = 0;
        for (lane, total) in self.lanes.iter_mut().zip(&totals) {
            let front = total.value;
            lane.agree(front);
            going_on |= u64::from(front.nearest != NOWHERE) << lane.number;
        }
        if self.to_catch_up > 0 && going_on != 0 {
            self.to_catch_up -= 1;
            engine.checkpoints.put_off();
        }
        Ok(engine.end(totals[0].with(Or(going_on))))
    }
}

impl Graph {
    /// Searches the graph from a set of its vertices.
    pub async fn search(
        &mut self,
        sources: &Vertices,
        direction: Direction,
        extent: Extent,
    ) -> Result<Levels> {
        Ok(self.search_each_way(sources, &[direction], extent).await?.remove(0))
    }

    /// Makes a search from the same sources in each of some directions. They share their barriers.
    pub async fn search_each_way(
        &mut self,
        sources: &Vertices,
        directions: &[Direction],
        extent: Extent,
    ) -> Result<Vec<Levels>> {
        // All are for the job that has been entered, so `job` only keeps them in order.
        let start = |(job, &direction)| Start {
            job,
            within: self.vertices(),
            sources: self.copy(sources),
            direction,
            extent,
        };
        let starts = directions.iter().enumerate().map(start).collect();
        let mut searches = Searches::owned(self, starts, None, |_| Owner::PASS);
        let mut ended = Vec::new();
        while !searches.is_empty() {
            ended.extend(searches.advance_all(&mut self.engine).await?);
        }
        ended.sort_unstable_by_key(|searched| searched.job);
        Ok(ended.into_iter().map(|searched| searched.levels).collect())
    }
}
