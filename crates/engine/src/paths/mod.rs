//! Sums over the shortest paths from many sources: the two passes of Brandes' algorithm (2001).
//!
//! Sources go in *rounds* of up to 64, a lane each, whatever their jobs and filters. A round goes forward level by
//! level and counts the paths to each vertex, and then back through the same levels. Few of the edges that a
//! search reaches lie on a shortest path, so each step first finds those, with a bit for each lane, and touches
//! numbers only along them. A level has numbers only for the pairs of vertex and lane that it has reached.
//!
//! - `round` starts and ends one, `steps` takes its steps, and `course` decides which. A node keeps its `levels` in a `store`, and `persist`
//!   saves them. `narrowing` restores them in fewer lanes. Its threads share `arrays` in a `workspace`.
//! - `carry` is one step. Its `remote` half sends `letters` down the message `slots`, which then join the `senders`. The backward pass
//!   sends only down those in the forward pass's `record`. Its `local` half then has the targets pull, or sorts what is `pushed` to them.
//! - In both halves a `scan` finds the edges with a `sieve`, and `sums` adds along them.
//! - Numbers travel and are kept in one of the `formats`, where the error bound is proved. `packing` makes bytes of their codes.
//! - `room` says what memory all that takes, and how many sources a round can therefore have.
//! - `settle` applies the equation to a level whose sums are complete.
//! - `tail` finishes a deep, thin search with far fewer barriers than it has levels. It keeps `visits` in place of
//!   levels, `tails` runs its supersteps, and `saved_tails` is what checkpoints hold of it.

mod arrays;
mod carry;
mod course;
mod formats;
mod letters;
mod levels;
mod local;
mod narrowing;
mod packing;
mod persist;
mod pushed;
mod record;
mod remote;
mod room;
mod round;
mod saved_tails;
mod scan;
mod senders;
mod settle;
mod sieve;
mod slots;
mod steps;
mod store;
mod sums;
mod tail;
mod tails;
mod visits;
mod workspace;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use bytemuck::{Pod, Zeroable};
use parking_lot::RwLock;
use phantom_layout::Address;

use self::course::Phase;
use self::levels::Levels;
use self::persist::Resting;
use self::record::Record;
use self::room::{Grant, Room};
use self::round::Rounds;
use self::workspace::Arrays;
use crate::bits::Bits;
use crate::cells::Words;
use crate::error::Result;
use crate::graph::{Graph, SourceList};
use crate::merge::{Max, Merge};
use crate::pass::Narrowing;
use crate::vertex::{PassId, Vertex};

/// What the backward pass works out for one vertex and one source.
#[derive(Clone, Copy)]
pub struct Dependency {
    /// What it adds to the vertex's total.
    pub own: f64,
    /// What it adds to the sum of each vertex that is one step before it on a shortest path.
    pub passed_back: f64,
}

/// The searches from the sources of a pass's jobs.
pub struct ShortestPaths {
    searches: Vec<Searches>,
    rounds: Arc<Resting>,
    /// The jobs whose last round has ended.
    ended: u64,
}

/// What one job searches.
struct Searches {
    vertices: Arc<Bits>,
    /// The share that those are of the vertices on all nodes.
    share: f64,
    /// The same on the node where that is greatest.
    greatest_share: f64,
    sources: Vec<Address>,
}

/// How many vertices a job has on some nodes, and the greatest share that they are of any one's.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
struct Size {
    all: f64,
    greatest_share: f64,
}

impl Merge for Size {
    const NOTHING: Self = Self { all: 0.0, greatest_share: 0.0 };

    fn merge(self, other: Self) -> Self {
        Self { all: self.all + other.all, greatest_share: self.greatest_share.max(other.greatest_share) }
    }
}

/// The sum of each vertex's dependencies on all of one job's sources.
pub struct Totals {
    /// Absent if the job has no source.
    sums: Option<Arc<Words>>,
    pass: PassId,
}

impl Totals {
    /// The total of a vertex.
    #[inline]
    pub fn get(&self, v: Vertex) -> f64 {
        self.sums.as_ref().map_or(0.0, |sums| f64::from_bits(sums[v.place_in(self.pass)].load(Relaxed)))
    }
}

impl ShortestPaths {
    /// The greatest width that is worth its memory. Up to four times as many sources are searched together, as far as they fit in that.
    pub const LANES: usize = 16;

    /// Prepares to search from the sources of each job of the pass, within that job's graph. Call it before the first superstep.
    pub async fn new(graph: &mut Graph, sources: &[SourceList]) -> Result<Self> {
        let masters = graph.engine.context.masters();
        let sets = (0..sources.len()).map(|job| graph.vertices_of(job)).chain([graph.all_vertices()]);
        let masters_here = graph.all_vertices().bits.count(0..masters).max(1);
        let size =
            |count: usize| Size { all: count as f64, greatest_share: count as f64 / masters_here as f64 };
        let sizes = Vec::from_iter(sets.map(|set| size(set.bits.count(0..masters))));
        let sizes = graph.engine.channel.reduce(&sizes).await?;
        let narrowing = graph.narrowing();
        let grant = |narrowing: Narrowing| {
            let kept = (0..sources.len()).filter(|&job| narrowing.keeps(job));
            let count = kept.clone().map(|job| sources[job].addresses.len()).sum();
            Grant { jobs: kept.count(), sources: count, width: graph.width(), breadth: narrowing.breadth }
        };
        let room = Room::new(graph, grant(narrowing));
        let rounds = Rounds {
            course: Default::default(),
            started: vec![0; sources.len()],
            owed: Default::default(),
            totals: vec![None; sources.len()],
            arrays: Arrays::new(&graph.engine.context, room.most_lanes()),
            levels: Levels::new(),
            record: Record::new(room.record()),
            has_overflowed: false,
            tails: None,
            tails_at_once: room.most_lanes(),
            room,
            restored: None,
            narrowing,
            full_width: grant(Narrowing::NONE).most_lanes(),
            arrivals: 0,
            last_weight: 0,
        };
        let searches = |(job, list): (usize, &SourceList)| Searches {
            vertices: graph.vertices_of(job).bits,
            share: sizes[job].all / sizes[sources.len()].all.max(1.0),
            greatest_share: sizes[job].greatest_share,
            sources: list.addresses.clone(),
        };
        Ok(Self {
            searches: sources.iter().enumerate().map(searches).collect(),
            rounds: graph.engine.containers.track(Resting(RwLock::new(Some(rounds)))),
            ended: 0,
        })
    }

    /// Searches until some open job has had all its sources, and gives that job with its totals. The job must be
    /// answered before the next call. Jobs with fewer sources come first.
    ///
    /// `equation` is called for each source with each other vertex that it reaches. It is given the number of shortest
    /// paths to the vertex, and the sum of what was passed back to it. To keep them in range, the first may have been
    /// divided by some factor and the second multiplied by it, which must multiply `passed_back` and leave `own` alone.
    /// Totals are within 1e-6 of exact ones, if it only multiplies, divides and adds. If nothing was passed back, `own` must be
    /// zero. `passed_back` times the number of paths must be from 1 to 2^60.
    pub async fn next_job(
        &mut self,
        graph: &mut Graph,
        equation: impl Fn(f64, f64) -> Dependency + Sync,
    ) -> Result<Option<(usize, Totals)>> {
        // The history holds only which jobs have ended, so it has a few entries for each job however long they take.
        while self.ended & graph.open_jobs() == 0 {
            if graph.open_jobs() == 0 {
                return Ok(None);
            }
            let engine = &mut graph.engine;
            self.rounds.announce_round(engine, &self.searches);
            let Max(ended) = match engine.begin().await? {
                Some(recalled) => recalled,
                None => {
                    let mut rounds = self.rounds.0.write().take().expect("no superstep has failed");
                    let total = rounds.superstep(engine, &self.searches, &equation).await?;
                    engine.channel.report.work += std::mem::take(rounds.arrays.work.get_mut()) as u64;
                    let bytes = rounds.room.bytes();
                    let is_between = rounds.course.phase == Phase::BetweenRounds;
                    let share_done = is_between.then(|| rounds.share_done(&self.searches));
                    *self.rounds.0.write() = Some(rounds);
                    let ended = engine.end(total.with(Max({ total.value }.0 | self.ended)));
                    graph.lower_state(bytes);
                    share_done.into_iter().for_each(|share| graph.report_progress(share));
                    ended
                }
            };
            self.ended = ended;
        }
        let job = (self.ended & graph.open_jobs()).trailing_zeros() as usize;
        let sums = self.rounds.0.write().as_mut().and_then(|rounds| rounds.totals[job].take());
        Ok(Some((job, Totals { sums, pass: graph.engine.context.pass })))
    }
}
