//! A look at the edges of some vertices, which finds how often edges repeat and tests for locality. It costs a small
//! part of looking for that.
//!
//! All vertices are split in two halves, and each of a sample notes its first neighbour in either half, in one random
//! order (MinHash: Broder, 1997). In a graph without locality, that two vertices agree on one says nothing of whether
//! they agree on the other. With locality, the two are probably near each other, and agree on the other far more often.

use std::ops::Range;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, Frame, FrameReader, Outbox, Result, Turns};

use super::classes::{Classes, End};
use super::sample::Survey;
use super::votes::scramble;
use crate::edges::Ends;
use crate::edges::located::SectionValues;
use crate::ends::EndValues;
use crate::ids::KeyTable;
use crate::loader::{Loader, Rounds};
use crate::placement::HashedGraph;

const PROGRESS: Range<f64> = 0.42..0.45;

/// A graph in which a vertex has no more neighbours than this can be cut well even if it has no short cycles.
const SPARSE: f32 = 5.0;

/// There are as many pairs of observers as if so many vertices were each compared with all. Their number grows with the root of
/// the graph's size.
const COMPARED: u64 = 1 << 13;

/// Observers are in no fewer than one shard in so many, or a few nodes would receive all.
const SHARDS_ONE_IN: u64 = 16;

/// Degrees as multiples of the mean. Busier vertices take no notes, and much busier ones are not noted. They agree,
/// and are agreed on, so often that the rest would be drowned.
const BUSIEST_OBSERVER: f32 = 2.0;
const BUSIEST_NOTED: f32 = 4.0;

/// How many times more often than by chance vertices must agree on both, and by how many more besides. A graph with
/// weak locality shows only a dozen such pairs, and to overlook it costs far more than to search in vain.
const FACTOR: f64 = 3.0;
const MARGIN: u64 = 4;

/// A note is a neighbour's priority above its id, and the least is kept.
const NO_NOTE: u64 = u64::MAX;

/// Repeats are counted among about this many edges, and no pair counts as more than so
/// many rows.
const COUNTED_EDGES: u64 = 1 << 20;
const MOST_REPEATS: u32 = 256;
/// But at least about so many vertices count theirs.
const FEWEST_COUNTING: u64 = 1 << 11;

/// With fewer busy neighbours than these a vertex is *stranded*: an ordinary one could not follow them, and a busy one could not
/// be searched among them.
const FEWEST_BUSY_NEIGHBOURS: [u64; 2] = [3, 6];

/// What a probe has found.
pub struct Findings {
    /// About how many edges there are for each pair of neighbours.
    pub repeats: f32,
    pub has_locality: bool,
    /// Whether vertices have so few neighbours that searches are deep, and cross few nodes once they are placed.
    pub is_sparse: bool,
    /// The share of the ordinary vertices or of the busy ones that are stranded, whichever is greater.
    pub stranded: f32,
    /// For ordinary vertices and for busy ones, the share of their neighbours that are busy.
    pub busy_neighbours: [f32; 2],
}

/// Which vertices observe their neighbours.
struct Observers<'a> {
    survey: &'a Survey,
    classes: &'a Classes,
    /// They are in one shard in this many, which is a power of two.
    shards_one_in: usize,
    /// So many of those shards' vertices, also powers of two, have one that takes notes and one that counts its edges.
    noting_one_in: u32,
    counting_one_in: u32,
}

/// What the observers of one shard have seen.
struct Observations {
    /// For each that takes notes.
    notes: Vec<[AtomicU64; 2]>,
    /// How often each of those that count has seen each neighbour.
    pairs: Mutex<KeyTable>,
}

pub async fn probe(
    loader: &Loader,
    rounds: &mut Rounds,
    graph: &HashedGraph<'_>,
    survey: &Survey,
    classes: &Classes,
    ends: &mut EndValues<'_>,
) -> Result<Findings> {
    let observers = Observers::new(loader, survey, classes);
    let blank = |&shard: &usize| {
        let notes = (0..graph.vertices.linked[shard])
            .step_by(observers.noting_one_in as usize)
            .map(|_| [NO_NOTE; 2].map(AtomicU64::new));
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
    ends.exchange(loader, rounds, PROGRESS, send, Turns::of(receive)).await?;

    let observed = observations.into_iter().enumerate().filter_map(|(local, it)| Some((local, it?)));
    let count =
        |(local, it): (usize, Observations)| it.count(survey, classes, graph.linked_degrees(loader, local));
    let (noted, counts): (Vec<_>, Vec<_>) = loader.workers.map(observed, count).into_iter().unzip();
    let [agreeing, first, second] = count_agreements(loader, rounds, &noted).await?;
    let mut own = [[0; 4]; 4];
    counts.iter().for_each(|counts| add(&mut own.as_flattened_mut()[4..], counts.as_flattened()));
    own[0] = [agreeing, first, second, noted.iter().map(|noted| noted.len() as u64).sum()];
    let [[agreeing, first, second, noting], [rows, pairs, ..], by_class @ ..]: [[u64; 4]; 4] =
        bytemuck::cast(rounds.sum::<16>(bytemuck::cast(own)).await?);
    let by_chance = first as f64 * second as f64 / pairs_among(noting).max(1) as f64;
    let share = |part: u64, whole: u64| part as f32 / whole.max(1) as f32;
    let stranded =
        by_class.map(|[counting, stranded, ..]| share(stranded, counting)).into_iter().fold(0.0, f32::max);
    let busy_neighbours = by_class.map(|[.., neighbours, busy]| share(busy, neighbours));
    let repeats = rows.max(1) as f32 / pairs.max(1) as f32;
    let is_sparse = survey.mean_degree / repeats <= SPARSE;
    let has_locality = is_sparse || agreeing >= (FACTOR * by_chance) as u64 + MARGIN;
    Ok(Findings { repeats, has_locality, is_sparse, stranded, busy_neighbours })
}

impl<'a> Observers<'a> {
    fn new(loader: &Loader, survey: &'a Survey, classes: &'a Classes) -> Self {
        let power_of_two = |number: u64| 1u64 << number.max(1).ilog2();
        let one_in = power_of_two((survey.vertices / COMPARED).isqrt());
        let shards_one_in = one_in.min(SHARDS_ONE_IN).min(power_of_two(loader.shards.count() as u64));
        let counting_one_in = (2 * survey.edges / COUNTED_EDGES).min(survey.vertices / FEWEST_COUNTING);
        Self {
            survey,
            classes,
            shards_one_in: shards_one_in as usize,
            noting_one_in: (one_in / shards_one_in) as u32,
            counting_one_in: power_of_two(counting_one_in / shards_one_in) as u32,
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

    /// Tells the observers at the ends of some edges of their neighbours. An observer is sent as its rank, above bits
    /// that say whether it could follow the neighbour and whether to note that.
    fn send(&self, loader: &Loader, ends: &Ends, values: &SectionValues, outbox: &Outbox) -> Result<()> {
        let mut observed = self.observed_edges(ends);
        values.look_up(&mut observed);
        let mut shards = Vec::new();
        let mut seen = Vec::new();
        for [(tail_shard, tail), (head_shard, head)] in observed.edges().filter(|[tail, head]| tail != head) {
            let [tail, head] = [tail, head].map(End);
            let is_noted = tail.rank() & (self.noting_one_in - 1) == 0
                && takes_notes(self.survey, tail)
                && head.degree() <= BUSIEST_NOTED * self.survey.mean_degree;
            if is_noted || self.counts(tail.rank()) && !self.classes.is_hub(tail) {
                let neighbour = self.survey.space.first(head_shard as usize).wrapping_add(head.rank());
                shards.push(tail_shard);
                let flags = 2 * u32::from(self.classes.is_followed(head)) + u32::from(is_noted);
                seen.push((4 * tail.rank() + flags, neighbour));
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
            let rank = observer / 4;
            let notes = observations
                .notes
                .get(rank as usize / self.noting_one_in as usize)
                .ok_or_else(Error::malformed)?;
            if observer % 2 == 1 {
                let draw = scramble(neighbour as u32, 0);
                notes[draw as usize % 2].fetch_min(u64::from(draw) << 32 | neighbour as u64, Relaxed);
            }
            if self.counts(rank as u32) {
                pairs.push((observer / 2) << 32 | neighbour);
            }
        }
        observations.pairs.lock().add(&pairs, |_, pair| pair.add(1));
        Ok(())
    }
}

#[inline]
fn takes_notes(survey: &Survey, observer: End) -> bool {
    observer.degree() <= BUSIEST_OBSERVER * survey.mean_degree
}

impl Observations {
    /// Returns the notes of those that have both, and some counts. The first are of the edges that were counted, and of the distinct
    /// ones among them. Then, for observers that are not busy and for those that are: how many counted, how many of those are
    /// stranded, their neighbours, and the busy ones among those.
    fn count(self, survey: &Survey, classes: &Classes, degrees: &[u32]) -> (Vec<[u32; 2]>, [[u64; 4]; 3]) {
        let noted = self.notes.into_iter().map(|both| both.map(AtomicU64::into_inner));
        let noted = noted.filter(|both| !both.contains(&NO_NOTE)).map(|both| both.map(|note| note as u32));
        let mut counts = [[0; 4]; 3];
        let mut pairs = Vec::from_iter(self.pairs.into_inner().entries());
        pairs.sort_unstable_by_key(|pair| pair.key);
        for pairs in pairs.chunk_by(|a, b| a.key >> 33 == b.key >> 33) {
            let observer = End::new(0, degrees[(pairs[0].key >> 33) as usize]);
            if takes_notes(survey, observer) {
                counts[0][0] += pairs.iter().map(|pair| u64::from(pair.count.min(MOST_REPEATS))).sum::<u64>();
                counts[0][1] += pairs.len() as u64;
            }
            let class = usize::from(classes.is_busy(observer));
            let busy = pairs.iter().filter(|pair| pair.key >> 32 & 1 == 1).count() as u64;
            let is_stranded =
                busy < FEWEST_BUSY_NEIGHBOURS[class] && !classes.is_quiet(End::new(0, pairs.len() as u32));
            add(&mut counts[1 + class], &[1, is_stranded.into(), pairs.len() as u64, busy]);
        }
        (noted.collect(), counts)
    }
}

fn add(sums: &mut [u64], more: &[u64]) {
    sums.iter_mut().zip(more).for_each(|(sum, more)| *sum += more);
}

/// This node's part of how many pairs of observers agree on both notes, on the first and on the second. Equal notes meet on one node.
async fn count_agreements(loader: &Loader, rounds: &mut Rounds, noted: &[Vec<[u32; 2]>]) -> Result<[u64; 3]> {
    let send = |task: usize, outbox: &Outbox| {
        let (noted, half) = (&noted[task / 2], task % 2);
        let nodes = Vec::from_iter(noted.iter().map(|both| scramble(both[half], 1) % loader.nodes as u32));
        let by_node = Buckets::new(loader.nodes, &nodes, noted.iter().copied());
        (0..loader.nodes).filter(|&node| !by_node.get(node).is_empty()).try_for_each(|node| {
            let notes = |half: usize| by_node.get(node).iter().map(move |both| both[half]);
            outbox.send(node, &Frame::new(half == 1).numbers(notes(0)).numbers(notes(1)))
        })
    };
    let arrived: [Mutex<Vec<(i64, i64)>>; 2] = Default::default();
    let receive = |_, message: &mut FrameReader| {
        let half = usize::from(message.value::<bool>()?);
        let notes = message.numbers()?.into_iter().zip(message.numbers()?);
        arrived[half].lock().extend(notes);
        Ok(())
    };
    rounds.exchange(2 * noted.len(), (), send, receive).await?;
    let [by_first, by_second] = arrived.map(Mutex::into_inner);
    let first = equal_pairs(by_first.iter().map(|both| both.0).collect());
    Ok([equal_pairs(by_first), first, equal_pairs(by_second.iter().map(|both| both.1).collect())])
}

fn pairs_among(count: u64) -> u64 {
    count * count.saturating_sub(1) / 2
}

fn equal_pairs<T: Ord>(mut items: Vec<T>) -> u64 {
    items.sort_unstable();
    items.chunk_by(|a, b| a == b).map(|same| pairs_among(same.len() as u64)).sum()
}
