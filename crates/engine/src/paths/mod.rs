//! Sums over the shortest paths from many sources: the two passes of Brandes' algorithm (2001).
//!
//! Sources go in *rounds* of up to sixteen, a lane each, whatever their jobs and filters. A round goes forward level by
//! level and counts the paths to each vertex, and then back through the same levels. Few of the edges that a
//! search reaches lie on a shortest path, so each level first finds those, with a bit for each lane, and touches
//! numbers only along them.
//!
//! - `round` takes the steps, and `course` decides which. `levels`, `arrays` and `numbers` are what a node keeps
//!   meanwhile, and `persist` saves that. `narrowing` restores it in fewer lanes. Its threads share a `workspace`.
//! - `carry` is one level: a `scan` finds its edges with a `sieve`, and `sums` adds along them. Its `local` half fills the waits
//!   of its `remote` half, which sends `letters` down the message `slots`. All threads share the slots of `hubs`. The backward
//!   pass sends only down those in the forward pass's `record`.
//! - Numbers travel in one of the `formats`, where the error bound is proved. `packing` makes bytes of their codes.
//! - `room` says what memory all that takes, and how many jobs a round can therefore have.
//! - `settle` applies the equation to a level whose sums are complete.
//! - `tail` finishes a deep, thin search with far fewer barriers than it has levels. It keeps `visits` in place of
//!   levels, `tails` runs its supersteps, and `saved_tails` is what checkpoints hold of it.

mod arrays;
mod carry;
mod course;
mod formats;
mod hubs;
mod letters;
mod levels;
mod local;
mod narrowing;
mod numbers;
mod packing;
mod persist;
mod record;
mod remote;
mod room;
mod round;
mod saved_tails;
mod scan;
mod settle;
mod sieve;
mod slots;
mod sums;
mod tail;
mod tails;
mod visits;
mod workspace;

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::RwLock;
use phantom_layout::Address;

use self::arrays::MOST_SOURCES;
use self::course::{IN, OUT};
use self::hubs::Hubs;
use self::levels::Levels;
use self::persist::Resting;
use self::record::Record;
use self::room::lanes_for;
use self::round::Rounds;
use self::visits::Visits;
use self::workspace::Arrays;
use crate::bits::Bits;
use crate::cells::Words;
use crate::error::Result;
use crate::graph::{Graph, SourceList};
use crate::merge::{Max, Sum};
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
    /// How many those are on all nodes.
    size: u64,
    sources: Vec<Address>,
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
    /// The most sources that are searched together.
    pub const LANES: usize = MOST_SOURCES;

    /// Prepares to search from the sources of each job of the pass, within that job's graph. Call it before the first superstep.
    pub async fn new(graph: &mut Graph, sources: &[SourceList]) -> Result<Self> {
        let masters = graph.engine.context.masters();
        let size = |job: usize| Sum(graph.vertices_of(job).bits.count(0..masters) as u64);
        let sizes = Vec::from_iter((0..sources.len()).map(size));
        let sizes = graph.engine.channel.reduce(&sizes).await?;
        let narrowing = graph.narrowing();
        let count = |job: usize| sources[job].addresses.len();
        let full_width = lanes_for((0..sources.len()).map(count).sum(), graph.width());
        let kept = (0..sources.len()).filter(|&job| narrowing.keeps(job));
        let width = lanes_for(kept.map(count).sum(), full_width.min(narrowing.breadth));
        let context = &graph.engine.context;
        let spare = usize::try_from(graph.spare_bytes()).unwrap_or(usize::MAX);
        let rounds = Rounds {
            course: Default::default(),
            started: vec![0; sources.len()],
            owed: Default::default(),
            totals: vec![None; sources.len()],
            arrays: Arrays::new(context.masters(), width, &context.workers),
            hubs: [OUT, IN].map(|side| Hubs::new(&context.layout, side, width, &context.workers)),
            levels: Levels::new(context.masters(), width),
            record: Record::new(spare.saturating_add(Visits::largest(context.masters()))),
            tails: None,
            tails_at_once: width,
            restored: None,
            narrowing,
            width,
            full_width,
            allowed_width: graph.width(),
            arrivals: 0,
        };
        let searches = |(job, list): (usize, &SourceList)| Searches {
            vertices: graph.vertices_of(job).bits,
            size: sizes[job].0,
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
    /// Totals are within 1e-6 of exact ones, if it only multiplies, divides and adds.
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
                    *self.rounds.0.write() = Some(rounds);
                    engine.end(total.with(Max({ total.value }.0 | self.ended)))
                }
            };
            self.ended = ended;
        }
        let job = (self.ended & graph.open_jobs()).trailing_zeros() as usize;
        let sums = self.rounds.0.write().as_mut().and_then(|rounds| rounds.totals[job].take());
        Ok(Some((job, Totals { sums, pass: graph.engine.context.pass })))
    }
}
