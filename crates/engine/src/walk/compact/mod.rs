//! A walk whose lanes each have a *compact copy* of their subgraph.
//!
//! Lanes that share few vertices gain little from sharing rows, which are then mostly zeros. So each numbers its own masters
//! and message slots from zero, in the order of their marks, and lists its own edges by those *indices*. It then takes time
//! and memory in proportion to its subgraph. All lanes still step together, with one barrier.
//!
//! [`copying`] makes the copies, and [`rows`] adds up along them. [`traffic`] sends a lane's slots as one column, in the code
//! that rows have too.

mod copying;
mod rows;
mod traffic;

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

pub(super) use self::copying::likely_bytes;
use self::rows::Rows;
use self::traffic::Section;
use super::code::{Code, Narrow};
use super::precision::DroppedBits;
use super::saved::Saved;
use super::trend::Change;
use super::vectors::with_widest_vectors;
use super::{Arrival, MOST_LANES, Settling};
use crate::bits::Bits;
use crate::cells::Cells;
use crate::channel::WORTH_FORKING;
use crate::checkpoint::Persist;
use crate::lanes::ones;
use crate::ranks::Ranks;
use crate::shard::Shard;
use crate::vertex::Context;

/// A thread takes this many consecutive blocks of a lane at a time.
const BLOCKS_A_TASK: usize = 8;

/// What each master of each lane sends next. It is all that checkpoints hold.
pub(super) struct Shares {
    lanes: Vec<Lane>,
    saved: Saved,
    /// The memory of the copies.
    derived_bytes: AtomicUsize,
}

struct Lane {
    /// The index of each of its masters.
    indices: Ranks,
    /// Narrow numbers, by index.
    shares: Box<[AtomicU32]>,
}

/// What a walk derives from the layout.
pub(super) struct Copies {
    /// The side by which values leave a vertex.
    side: usize,
    lanes: Vec<Subgraph>,
    /// Each is the work of filling about one batch.
    batches: Vec<Vec<Section>>,
    /// Its entries and vertices.
    work: usize,
    /// The first step fixes them, and leaves bases for the next one's differences.
    dropped_bits: Option<DroppedBits>,
}

/// One lane's copy.
struct Subgraph {
    /// By index: what a master or a merging mirror last sent, what a slot last brought, and for a terminal that leaves the index
    /// of its master. A zero follows them.
    values: Box<[AtomicU32]>,
    /// By index, from the first slot on.
    changes: Cells<Change>,
    /// These two are by master's index.
    degrees: Box<[u32]>,
    is_source: Box<[u8]>,
    /// The indices of its slots, by side, peer and kind.
    slots: [Vec<[Range<usize>; 3]>; 2],
    blocks: Vec<Block>,
}

/// Those of some consecutive masters that a lane has, with what each hears from.
struct Block {
    masters: Range<usize>,
    rows: Rows,
}

impl Shares {
    /// All zeros, with a lane for each of the subgraphs.
    pub fn new(context: &Context, saved: Saved) -> Self {
        let lane = |members: &Arc<Bits>| {
            let indices = Ranks::new((0..context.masters()).step_by(64).map(|first| members.word(first)));
            Lane { shares: zeros(indices.count()), indices }
        };
        Self { lanes: context.workers.map(&saved.subgraphs, lane), saved, derived_bytes: AtomicUsize::new(0) }
    }

    /// For each lane, the amount on those masters here that have no out-edge.
    pub fn dangling(&self) -> &Mutex<[f64; MOST_LANES]> {
        &self.saved.dangling
    }

    fn cell(&self, master: usize, lane: usize) -> &AtomicU32 {
        &self.lanes[lane].shares[self.lanes[lane].indices.below(master)]
    }
}

impl Persist for Shares {
    fn size(&self) -> usize {
        let size = |lane: &Lane| lane.indices.size() + size_of_val(&*lane.shares);
        self.lanes.iter().map(size).sum::<usize>() + self.derived_bytes.load(Relaxed)
    }

    fn save(&self, shard: Shard, out: &mut Vec<u8>) {
        self.saved.save(shard, out, |master, lane| [self.cell(master, lane).load(Relaxed)]);
    }

    fn restore(&self, shard: Shard, bytes: &mut &[u8]) -> Option<()> {
        self.saved
            .restore(shard, bytes, |master, lane, [share]| self.cell(master, lane).store(share, Relaxed))
    }
}

impl Copies {
    /// The amount of a master in a lane.
    #[inline(always)]
    pub fn amount(&self, shares: &Shares, master: usize, lane: usize) -> f64 {
        let Lane { indices, shares } = &shares.lanes[lane];
        indices.of(master).map_or(0.0, |index| {
            term(&shares[index]) * Narrow::SCALE * f64::from(self.lanes[lane].degrees[index].max(1))
        })
    }

    /// Gives every master its next amount. No vertex may be lent.
    pub fn settle(&self, shares: &Shares, settling: &Settling<impl Fn(Arrival) -> f64 + Sync>) {
        let workers = settling.context.workers.at_most(self.work / WORTH_FORKING);
        let lanes = ones(settling.open).take_while(|&lane| lane < self.lanes.len());
        // Lane follows lane, so that the cache need hold only one's values.
        let tasks =
            lanes.flat_map(|lane| self.lanes[lane].blocks.chunks(BLOCKS_A_TASK).map(move |it| (lane, it)));
        let tasks = Vec::from_iter(tasks);
        workers.map(&tasks, |&(lane, blocks)| {
            let indices =
                shares.lanes[lane].of(blocks[0].masters.start..blocks[blocks.len() - 1].masters.end);
            let sent = shares.lanes[lane].shares[indices.clone()].iter().map(|share| share.load(Relaxed));
            self.lanes[lane].values[indices]
                .iter()
                .zip(sent)
                .for_each(|(value, sent)| value.store(sent, Relaxed));
        });
        let parts = workers.map(&tasks, |&(lane, blocks)| {
            let mut scratch = Default::default();
            blocks
                .iter()
                .map(|block| self.settle_block(shares, lane, block, settling, &mut scratch))
                .sum::<f64>()
        });
        let mut dangling = [0.0; MOST_LANES];
        tasks.iter().zip(parts).for_each(|(&(lane, _), part)| dangling[lane] += part);
        *shares.dangling().lock() = dangling;
    }

    /// Says how much of the block's new amounts is dangling.
    #[inline(never)]
    fn settle_block(
        &self,
        shares: &Shares,
        lane: usize,
        block: &Block,
        settling: &Settling<impl Fn(Arrival) -> f64>,
        (amounts, codes): &mut (Vec<f64>, Vec<Narrow>),
    ) -> f64 {
        let copy = &self.lanes[lane];
        let indices = shares.lanes[lane].of(block.masters.clone());
        amounts.clear();
        amounts.resize(indices.len(), 0.0);
        codes.resize(indices.len(), Narrow::of(0.0));
        if settling.dangling.is_some() {
            block.rows.add_up(&copy.values, amounts);
        }
        let lane = lane % MOST_LANES;
        let dangling = settling.dangling.map_or(1.0, |dangling| dangling[lane]);
        let degrees = &copy.degrees[indices.clone()];
        let arrival = |sum: f64, is_source: u8| Arrival {
            lane,
            received: sum * Narrow::SCALE,
            dangling,
            is_source: is_source.into(),
        };
        let now_dangling = with_widest_vectors(
            #[inline(always)]
            || {
                for (sum, &is_source) in amounts.iter_mut().zip(&copy.is_source[indices.clone()]) {
                    *sum = (settling.amount)(arrival(*sum, is_source));
                }
                share_out(amounts, degrees, codes)
            },
        );
        for (share, &code) in shares.lanes[lane].shares[indices].iter().zip(&*codes) {
            share.store(bytemuck::cast(code), Relaxed);
        }
        for term in settling.terms.iter().filter(|term| term.lane == lane) {
            // SAFETY: no vertex is lent, a sum has terms from one lane only, and each of its blocks goes to one thread.
            let sums = unsafe { term.sum.share(settling.context) };
            let masters = shares.saved.subgraphs[lane].iter(block.masters.clone());
            masters
                .zip(&*amounts)
                .for_each(|(master, amount)| sums[master].update(|sum| sum + term.weight * amount));
        }
        now_dangling
    }
}

impl Lane {
    /// The indices of those of some masters that it has.
    fn of(&self, masters: Range<usize>) -> Range<usize> {
        self.indices.below(masters.start)..self.indices.below(masters.end)
    }
}

/// Divides amounts by their degrees, and adds up those that have no edge to take.
#[inline(always)]
fn share_out(amounts: &[f64], degrees: &[u32], shares: &mut [Narrow]) -> f64 {
    for ((share, &amount), &degree) in shares.iter_mut().zip(amounts).zip(degrees) {
        *share = Narrow::of(amount / f64::from(degree.max(1)));
    }
    // One running sum would wait for each addition.
    let mut sums = [0.0; 8];
    let dangling = |amount: f64, degree: u32| std::hint::select_unpredictable(degree == 0, amount, 0.0);
    let (amounts, last_amounts) = amounts.as_chunks::<8>();
    let (degrees, last_degrees) = degrees.as_chunks::<8>();
    for (amounts, degrees) in amounts.iter().zip(degrees) {
        sums = std::array::from_fn(|i| sums[i] + dangling(amounts[i], degrees[i]));
    }
    last_amounts.iter().zip(last_degrees).map(|(&amount, &degree)| dangling(amount, degree)).chain(sums).sum()
}

#[inline(always)]
fn term(value: &AtomicU32) -> f64 {
    bytemuck::cast::<_, Narrow>(value.load(Relaxed)).term()
}

fn zeros(len: usize) -> Box<[AtomicU32]> {
    (0..len).map(|_| AtomicU32::new(0)).collect()
}
