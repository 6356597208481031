//! The lanes' turns in a superstep, in which removals cascade as far as they can within the node.

use std::ops::Range;
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use super::Peeling;
use super::counts::Counts;
use super::lane::{Lane, ROW_WORK, TOGETHER};
use super::tell::Teller;
use crate::bits::BLOCK;
use crate::channel::WORTH_FORKING;
use crate::vertex::Context;

/// In one superstep a lane does about one part in this many of the work of a whole graph, which bounds how long other lanes' answers wait.
const SHARE_OF_A_SUPERSTEP: usize = 8;

/// On a small layout a lane may still read so many entries in a superstep.
const LEAST_WORK: usize = 1 << 20;

/// A lane may make so many notes in a superstep, however many the others have made.
const OWN_NOTES: usize = 1 << 13;

/// The most masters that tell their neighbours before a lane checks whether its turn is over.
const TOLD_TOGETHER: usize = 256;

/// What the turns of one superstep share.
pub(super) struct CascadeTurns<'a> {
    context: &'a Context,
    /// For each lane.
    most_work: u64,
    /// For all lanes together: one for each slot of a side, and one for every two masters, since the members of a mirror
    /// each make their own.
    most_notes: usize,
    work: AtomicU64,
    notes: AtomicUsize,
    unfinished: AtomicUsize,
}

impl<'a> CascadeTurns<'a> {
    pub fn new(context: &'a Context, lanes: usize) -> Self {
        let layout = &*context.layout;
        let entries = layout.sides.iter().map(|side| side.neighbours.len() + side.terminals_of.len());
        let whole_graph = entries.sum::<usize>() + context.masters() * ROW_WORK;
        Self {
            context,
            most_work: (whole_graph / SHARE_OF_A_SUPERSTEP).max(LEAST_WORK) as u64,
            most_notes: layout.marks() / 2,
            work: AtomicU64::new(0),
            notes: AtomicUsize::new(0),
            unfinished: AtomicUsize::new(lanes),
        }
    }

    /// The work of those that have ended.
    pub fn work(&self) -> u64 {
        self.work.load(Relaxed)
    }

    /// Peels a lane towards its k-core. Those that it removes get k − 1 in `shells`. If there is no other node, it goes on
    /// with later values of k, up to the last. Gives the highest core that it has reached if all other nodes have too.
    pub fn take(&self, lane: &Lane, shells: Option<&Counts>, last_k: u32) -> u32 {
        let cascade = Cascade { turns: self, lane, shells, work: 0.into(), notes: 0.into() };
        let is_only_node = self.context.layout.numbering.nodes() == 1;
        let mut core = 0;
        while let Some(least_degree) = cascade.run() {
            core = least_degree;
            if !is_only_node || core >= last_k {
                break;
            }
            lane.aim_at(core + 1);
        }
        self.work.fetch_add(cascade.work.into_inner(), Relaxed);
        self.unfinished.fetch_sub(1, Relaxed);
        core
    }
}

/// One turn of a lane.
struct Cascade<'a> {
    turns: &'a CascadeTurns<'a>,
    lane: &'a Lane,
    shells: Option<&'a Counts>,
    work: AtomicU64,
    notes: AtomicUsize,
}

impl Cascade<'_> {
    /// Removes masters of a degree below k and tells their neighbours, until none is left or the turn is over. Gives a
    /// degree that every remaining master has, unless some have yet to be removed, or other nodes to be told.
    fn run(&self) -> Option<u32> {
        let lane = self.lane;
        let context = self.turns.context;
        let mut teller = Teller::new(lane, &context.layout, false);
        let mut frontier = Vec::new();
        let mut least_degree = lane.k();
        while !self.is_over() {
            frontier.clear();
            lane.take_leaving(context.masters(), &mut frontier);
            if frontier.is_empty() {
                if !lane.take_suspects(&mut frontier) {
                    if !self.remove_all_below_k() {
                        least_degree = self.least_degree();
                    }
                    continue;
                }
                self.remove_suspects(&mut frontier);
            }
            if frontier.is_empty() {
                return (self.notes.load(Relaxed) == 0).then_some(least_degree);
            }
            self.tell(&frontier, &mut teller);
        }
        None
    }

    fn is_over(&self) -> bool {
        let turns = self.turns;
        self.work.load(Relaxed) >= turns.most_work
            || self.notes.load(Relaxed) >= OWN_NOTES && turns.notes.load(Relaxed) >= turns.most_notes
    }

    /// How many threads it may use just now.
    fn threads(&self) -> usize {
        self.turns.context.workers.threads() / self.turns.unfinished.load(Relaxed)
    }

    /// Removes the suspects whose degree is below k, and keeps in the list those of them that have neighbours to tell.
    fn remove_suspects(&self, suspects: &mut Vec<u32>) {
        let lane = self.lane;
        suspects.sort_unstable();
        suspects.retain(|&suspect| {
            let master = suspect as usize;
            let degree = lane.degrees.get(master);
            let goes = degree < lane.k() && lane.remaining().contains(master);
            if goes {
                lane.remaining().remove(master);
                self.shells.iter().for_each(|shells| shells.set(master, lane.k() - 1));
            }
            goes && degree > 0
        });
    }

    /// Makes all masters leave whose degree is below k, and says whether there were any.
    fn remove_all_below_k(&self) -> bool {
        let lane = self.lane;
        let k = lane.k();
        let has_removed = AtomicBool::new(false);
        self.scan(|masters| {
            let mut removed = 0;
            lane.remaining().words(masters).for_each(|(first, members)| {
                let below = lane.degrees.below(k, first, members);
                if below != 0 {
                    removed = below;
                    lane.remove_word(first, below, below & !lane.degrees.below(1, first, below));
                    self.shells.iter().for_each(|shells| shells.set_word(first, below, k - 1));
                }
            });
            has_removed.fetch_or(removed != 0, Relaxed);
        });
        lane.rewind_leaving();
        has_removed.into_inner()
    }

    fn least_degree(&self) -> u32 {
        let lane = self.lane;
        let least = AtomicU32::new(Peeling::EMPTY_CORE);
        self.scan(|masters| {
            let members = lane.remaining().words(masters);
            let degrees = members.map(|(first, members)| lane.degrees.least(first, members));
            least.fetch_min(degrees.min().unwrap_or(Peeling::EMPTY_CORE), Relaxed);
        });
        least.into_inner()
    }

    /// Calls `visit` with all masters, in ranges of whole blocks.
    fn scan(&self, visit: impl Fn(Range<usize>) + Sync) {
        let context = self.turns.context;
        let masters = context.masters();
        let next = AtomicUsize::new(0);
        context.workers.fork(self.threads().min(masters / TOGETHER / 4), || {
            while let start = next.fetch_add(TOGETHER, Relaxed)
                && start < masters
            {
                let end = masters.min(start + TOGETHER);
                let words_in = |block| u64::from(self.lane.remaining().summary(block).count_ones());
                self.work.fetch_add((start / BLOCK..end.div_ceil(BLOCK)).map(words_in).sum(), Relaxed);
                visit(start..end);
            }
        });
    }

    /// Has the frontier tell its neighbours, or wait if the turn is over. `teller` is used if one thread is enough.
    fn tell(&self, frontier: &[u32], teller: &mut Teller) {
        let context = self.turns.context;
        let layout = &*context.layout;
        // A sample is enough to tell how many threads are worth waking.
        let step = frontier.len() / 16 + 1;
        let work_of =
            |&master: &u32| step * (ROW_WORK + layout.degrees.undirected_of(master as usize) as usize);
        let worth = || frontier.iter().step_by(step).map(work_of).sum::<usize>() / (4 * WORTH_FORKING);
        let threads = self.threads().min(frontier.len());
        let threads = if threads > 1 { threads.min(worth()) } else { 1 };

        let part = if threads > 1 { frontier.len().div_ceil(8 * threads) } else { TOLD_TOGETHER };
        let waiting = Mutex::new(frontier);
        let next_part = || {
            let mut waiting = waiting.lock();
            let len = waiting.len().min(part).min(TOLD_TOGETHER);
            if len == 0 || self.is_over() { None } else { waiting.split_off(..len) }
        };
        let tell = |teller: &mut Teller| {
            while let Some(masters) = next_part() {
                let (work, notes) = teller.tell_neighbours(masters);
                self.work.fetch_add(work as u64, Relaxed);
                if notes > 0 {
                    self.notes.fetch_add(notes, Relaxed);
                    self.turns.notes.fetch_add(notes, Relaxed);
                }
            }
        };
        if threads > 1 {
            context.workers.fork(threads, || tell(&mut Teller::new(self.lane, layout, true)));
        } else {
            tell(teller);
        }
        self.lane.put_back(waiting.into_inner());
    }
}
