//! A look at the edges of some vertices, which finds how often edges repeat and tests for locality. It costs a small
//! part of looking for that.
//!
//! All vertices are split in two halves, and each of a sample notes its first neighbour in either half, in one random
//! order (MinHash: Broder, 1997). In a graph without locality, that two vertices agree on one says nothing of whether
//! they agree on the other. With locality, the two are probably near each other, and agree on the other far more often.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, FrameReader, Outbox, Result};

use super::sample::{End, Survey};
use super::votes::scramble;
use crate::edges::Ends;
use crate::ends::{EndValues, SectionValues};
use crate::ids::KeyTable;
use crate::loader::{Loader, Rounds};
use crate::placement::HashedGraph;

const PROGRESS: Range<f64> = 0.42..0.45;

/// A graph in which a vertex has no more neighbours than this can be cut well even if it has no short cycles.
const SPARSE: f32 = 5.0;

/// One in this many shards is looked at, and more if shards are small: the pairs that it compares are
/// within shards, and there should be as many as if each had so many vertices.
const ONE_IN: u64 = 16;
const VERTICES_A_SHARD: u64 = 2048;

/// Degrees as multiples of the mean. Busier vertices take no notes, and much busier ones are not noted. They agree,
/// and are agreed on, so often that the rest would be drowned.
const BUSIEST_OBSERVER: f32 = 2.0;
const BUSIEST_NOTED: f32 = 4.0;

/// How many times more often than by chance vertices must agree on both, and by how many more besides. A graph with
/// weak locality shows only a dozen such pairs, and to overlook it costs far more than to search in vain.
const FACTOR: u64 = 3;
const MARGIN: u64 = 4;

/// A note is a neighbour's priority above its id, and the least is kept.
const NO_NOTE: u64 = u64::MAX;

/// Repeats are counted among about this many edges of each shard that is looked at, and no pair counts as more than so
/// many rows.
const COUNTED_EDGES: u64 = 1 << 14;
const MOST_REPEATS: u32 = 256;

/// What a probe has found.
pub struct Findings {
    /// About how many edges there are for each pair of neighbours.
    pub repeats: f32,
    pub has_locality: bool,
    /// Whether vertices have so few neighbours that searches are deep, and cross few nodes once they are placed.
    pub is_sparse: bool,
}

/// Which vertices observe their neighbours.
struct Observers<'a> {
    survey: &'a Survey,
    /// They are in one shard in this many, which is a power of two.
    shards_one_in: usize,
    /// One in this many of them, also a power of two, counts its repeated edges.
    counting_one_in: u32,
}

/// What the observers of one shard have seen.
struct Observations {
    /// By rank.
    notes: Vec<[AtomicU64; 2]>,
    /// How often each of those that count has seen each neighbour.
    pairs: Mutex<KeyTable>,
}

pub async fn probe(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
    survey: &Survey,
    ends: &mut EndValues<'_>,
) -> Result<Findings> {
    let observers = Observers::new(loader, survey);
    let blank = |&shard: &usize| {
        let notes = (0..graph.vertices.linked[shard]).map(|_| [NO_NOTE; 2].map(AtomicU64::new));
        observers.are_in(shard).then(|| Observations { notes: notes.collect(), pairs: Mutex::default() })
    };
    let observations = loader.workers.map(loader.shards.local(), blank);
    let send = |_, ends: Ends, values: &SectionValues, outbox: &Outbox| {
        observers.send(loader, &ends, values, outbox)
    };
    let receive = |_, message: &mut FrameReader| {
        let observations =
            observations[loader.shards.recipient(message)?].as_ref().ok_or_else(Error::malformed)?;
        observers.observe(observations, message)
    };
    ends.exchange(loader, rounds, PROGRESS, send, receive).await?;

    let counts = loader.workers.map(observations.into_iter().flatten(), Observations::count);
    let sums = std::array::from_fn(|field| counts.iter().map(|counts| counts[field]).sum());
    let [agreeing, by_chance, rows, pairs] = rounds.sum(sums).await?;
    let repeats = rows.max(1) as f32 / pairs.max(1) as f32;
    let is_sparse = survey.mean_degree / repeats <= SPARSE;
    let has_locality = is_sparse || agreeing >= FACTOR * by_chance / 1000 + MARGIN;
    Ok(Findings { repeats, has_locality, is_sparse })
}

impl<'a> Observers<'a> {
    fn new(loader: &Loader, survey: &'a Survey) -> Self {
        let shards = loader.shards.count() as u64;
        let vertices_a_shard = survey.vertices / shards;
        let counting_one_in = (2 * survey.edges / shards / COUNTED_EDGES).min(vertices_a_shard / 4).max(1);
        Self {
            survey,
            shards_one_in: 1 << (vertices_a_shard / VERTICES_A_SHARD).clamp(1, ONE_IN).ilog2(),
            counting_one_in: 1 << counting_one_in.ilog2(),
        }
    }

    #[inline]
    fn are_in(&self, shard: usize) -> bool {
        shard & (self.shards_one_in - 1) == 0
    }

    #[inline]
    fn counts(&self, rank: u32) -> bool {
        rank & (self.counting_one_in - 1) == 0
    }

    /// Tells the observers at the ends of some edges of their neighbours. An observer is sent as its rank, above a bit
    /// that says whether to note the neighbour.
    fn send(&self, loader: &Loader, ends: &Ends, values: &SectionValues, outbox: &Outbox) -> Result<()> {
        let mut observed = self.observed_edges(ends);
        values.look_up(&mut observed);
        let mut shards = Vec::new();
        let mut seen = Vec::new();
        for [(tail_shard, tail), (head_shard, head)] in observed.edges() {
            let [tail, head] = [tail, head].map(End);
            let is_noted = head.degree() <= BUSIEST_NOTED * self.survey.mean_degree;
            if tail.degree() <= BUSIEST_OBSERVER * self.survey.mean_degree
                && (is_noted || self.counts(tail.rank()))
            {
                let neighbour = self.survey.space.first(head_shard as usize) + head.rank();
                shards.push(tail_shard);
                seen.push((2 * tail.rank() + u32::from(is_noted), neighbour));
            }
        }
        loader.shards.scatter(
            outbox,
            &Buckets::new(loader.shards.count(), &shards, seen.into_iter()),
            |frame, seen| {
                frame
                    .numbers(seen.iter().map(|&(observer, _)| observer))
                    .numbers(seen.iter().map(|&(_, neighbour)| neighbour))
            },
        )
    }

    /// An edge from each end that is in an observers' shard to its other end.
    fn observed_edges(&self, ends: &Ends) -> Ends {
        let count = ends.shards.len();
        let mut tails = vec![0; count];
        let mut kept = 0;
        for (end, &shard) in (0u32..).zip(&ends.shards) {
            // Every end is written, so that the compiler needs no branch, which it could not predict.
            tails[kept] = end;
            kept += usize::from(self.are_in(shard as usize));
        }
        let tails = tails[..kept].iter().map(|&tail| tail as usize);
        let heads =
            tails.clone().map(|tail| if tail < count / 2 { tail + count / 2 } else { tail - count / 2 });
        let of = |list: &[u32]| tails.clone().chain(heads.clone()).map(|end| list[end]).collect();
        Ends { shards: of(&ends.shards), numbers: of(&ends.numbers) }
    }

    fn observe(&self, observations: &Observations, message: &mut FrameReader) -> Result<()> {
        let mut pairs = Vec::new();
        for (observer, neighbour) in message.numbers()?.into_iter().zip(message.numbers()?) {
            let rank = observer / 2;
            let notes = observations.notes.get(rank as usize).ok_or_else(Error::malformed)?;
            if observer % 2 == 1 {
                let draw = scramble(neighbour as u32, 0);
                notes[draw as usize % 2].fetch_min(u64::from(draw) << 32 | neighbour as u64, Relaxed);
            }
            if self.counts(rank as u32) {
                pairs.push(rank << 32 | neighbour);
            }
        }
        observations.pairs.lock().add(&pairs, |_, pair| pair.add(1));
        Ok(())
    }
}

impl Observations {
    /// The pairs of observers that agree, a thousand times those that would by chance, the edges that were counted, and
    /// the distinct ones among them.
    fn count(self) -> [u64; 4] {
        let noted = self.notes.into_iter().map(|both| both.map(AtomicU64::into_inner));
        let noted = noted.filter(|both| !both.contains(&NO_NOTE)).map(|both| both.map(|note| note as u32));
        let (agreeing, by_chance) = count_agreements(noted.collect());
        let pairs = self.pairs.into_inner();
        let rows = pairs.entries().map(|pair| u64::from(pair.count.min(MOST_REPEATS))).sum();
        [agreeing, (by_chance * 1000.0) as u64, rows, pairs.len() as u64]
    }
}

/// How many pairs of vertices agree on both notes, and how many would if the two notes were independent.
fn count_agreements(noted: Vec<[u32; 2]>) -> (u64, f64) {
    let [first, second] = [0, 1].map(|half| equal_pairs(noted.iter().map(|both| both[half]).collect()));
    let by_chance = first as f64 * second as f64 / pairs(noted.len()).max(1) as f64;
    (equal_pairs(noted), by_chance)
}

fn pairs(count: usize) -> u64 {
    count as u64 * count.saturating_sub(1) as u64 / 2
}

fn equal_pairs<T: Ord>(mut items: Vec<T>) -> u64 {
    items.sort_unstable();
    items.chunk_by(|a, b| a == b).map(|same| pairs(same.len())).sum()
}
