//! One lane of a peeling on one node, and the cascade of removals in it.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_layout::Layout;

use super::counts::{Counts, Hubs};
use super::tell::{Notes, Teller};
use crate::bits::{BLOCK, Bits, ones};
use crate::channel::WORTH_FORKING;
use crate::engine::Engine;
use crate::scatter::Stripes;
use crate::sweep::words_of;
use crate::vertex::Context;

/// Finding a vertex's rows takes about as long as reading so many of their entries.
pub(super) const ROW_WORK: usize = 32;

/// A list of vertices holds at most one master in this many. To find more, it is quicker to scan the degrees.
pub(super) const LISTED: usize = 128;

/// In one superstep a lane reads about one entry in this many, which bounds how long other lanes' answers wait.
const SHARE_OF_A_SUPERSTEP: usize = 8;

/// On a small layout, lists and notes may still be so many, and a superstep may read sixteen times as many entries.
pub(super) const FEW: usize = 1 << 16;

/// A subgraph that is being peeled.
pub(super) struct Lane {
    /// The proxies, and each side's terminals, that are worth telling of a removal: masters that remain, and message
    /// slots whose far end may. A checkpoint holds only the masters, so all slots are open after resuming.
    pub open: [Arc<Bits>; 3],
    /// For each master that remains, its neighbours that have not told it of their removal.
    pub degrees: Arc<Counts>,
    /// The masters that have been removed, and have yet to tell their neighbours.
    leaving: Arc<Bits>,
    /// No master before this one is leaving.
    first_leaving: AtomicUsize,
    /// What it is being peeled to.
    pub k: u32,
    /// Masters whose degree may have fallen below k. Absent if any may have.
    suspects: Mutex<Option<Vec<u32>>>,
    most_listed: usize,
    /// Threads that lower degrees at the same time go through these.
    pub stripes: Stripes,
    /// What its threads have to tell other nodes.
    pub notes: Mutex<Vec<Notes>>,
}

/// What is known of a lane on one node when it has had its turn in a superstep.
pub(super) struct Turn {
    /// A degree that every remaining vertex has, unless some have yet to be removed or told.
    pub least_degree: Option<u32>,
    pub work: u64,
}

impl Lane {
    /// The least degree in a lane that has no vertex.
    pub const EMPTY: u32 = u32::MAX;

    /// An empty lane.
    pub fn new(engine: &Engine, hubs: &Arc<Hubs>) -> Self {
        let context = &engine.context;
        let [proxies, out, back] =
            Self::slot_ranges(&context.layout).map(|(_, numbers)| Bits::new(numbers.end));
        Self {
            open: [engine.containers.track(proxies), out.into(), back.into()],
            degrees: engine.containers.track(Counts::new(context, hubs)),
            leaving: engine.containers.track(Bits::new(context.masters())),
            first_leaving: AtomicUsize::new(0),
            k: 0,
            suspects: Mutex::new(None),
            most_listed: (context.masters() / LISTED).max(FEW / 16),
            stripes: Stripes::new(context.workers.threads()),
            notes: Mutex::default(),
        }
    }

    /// For each of the [`open`](Self::open) sets: what to add to a number to get its mark, and the numbers of slots.
    pub fn slot_ranges(layout: &Layout) -> [(usize, Range<usize>); 3] {
        let terminals =
            |side: usize| (layout.first_terminal_marks()[side], 0..layout.sides[side].terminal_count());
        [(0, layout.numbering.masters()..layout.proxies()), terminals(0), terminals(1)]
    }

    /// The masters that remain, and beyond them some mirrors.
    pub fn remaining(&self) -> &Bits {
        &self.open[0]
    }

    pub fn open_all_slots(&self, layout: &Layout) {
        for (set, (_, numbers)) in self.open.iter().zip(Self::slot_ranges(layout)) {
            numbers.step_by(64).for_each(|first| set.insert_word(first, u64::MAX));
        }
    }

    /// Becomes a copy of a lane in which nobody has yet to be removed or told.
    pub fn copy_from(&self, other: &Self, context: &Context) {
        for (set, (own, theirs)) in self.open.iter().zip(&other.open).enumerate() {
            context.workers.for_each(own.as_words().len().div_ceil(BLOCK / 64), |block| {
                own.clear_block(block);
                for first in words_of(block, theirs.summary(block)).filter(|&first| theirs.word(first) != 0) {
                    own.insert_word(first, theirs.word(first));
                    if set == 0 && first < context.masters() {
                        self.degrees.copy_word(&other.degrees, first);
                    }
                }
            });
        }
        self.leaving.clear_from(0);
        *self.suspects.lock() = None;
    }

    pub fn aim_at(&mut self, k: u32) {
        if std::mem::replace(&mut self.k, k) != k {
            *self.suspects.get_mut() = None;
        }
    }

    /// Notes that some masters' degrees may have fallen below k.
    pub fn suspect(&self, masters: &[u32]) {
        let mut suspects = self.suspects.lock();
        match &mut *suspects {
            Some(listed) if listed.len() + masters.len() <= self.most_listed => {
                listed.extend_from_slice(masters)
            }
            _ => *suspects = None,
        }
    }

    /// About how long its next turn will take at least.
    pub fn backlog(&self, context: &Context) -> usize {
        let is_leaving = self.first_leaving.load(Relaxed) < context.masters();
        match &*self.suspects.lock() {
            Some(listed) if !is_leaving => listed.len() * (ROW_WORK + 2 * self.k as usize),
            _ => context.masters(),
        }
    }

    /// Removes masters of a degree below k and tells their neighbours, until none is left or it has had its share of the
    /// superstep or of the notes. Those that it removes get k − 1 in `shells`. `threads` says how many it may use just now.
    pub fn take_turn(
        &self,
        context: &Context,
        shells: Option<&Counts>,
        most_notes: usize,
        threads: impl Fn() -> usize,
    ) -> Turn {
        let layout = &*context.layout;
        let entries: usize =
            layout.sides.iter().map(|side| side.neighbours.len() + side.terminals_of.len()).sum();
        let most_work = (entries / SHARE_OF_A_SUPERSTEP).max(16 * FEW) as u64;

        let cascade = Cascade { lane: self, context, shells, work: 0.into(), notes: 0.into() };
        let mut teller = Teller::new(self, layout, false);
        let mut frontier = Vec::new();
        let mut least_degree = self.k;
        let mut is_finished = false;
        while !is_finished
            && cascade.work.load(Relaxed) < most_work
            && cascade.notes.load(Relaxed) < most_notes
        {
            self.take_leaving(context.masters(), &mut frontier);
            if frontier.is_empty() && !cascade.remove_suspects(&mut frontier) {
                least_degree = cascade.remove_all_below_k(threads()).max(self.k);
                continue;
            }
            is_finished = frontier.is_empty();
            cascade.tell(&frontier, &mut teller, threads());
            frontier.clear();
        }
        let is_settled = is_finished && cascade.notes.load(Relaxed) == 0;
        Turn { least_degree: is_settled.then_some(least_degree), work: cascade.work.into_inner() }
    }

    /// Moves a list's worth of the leaving masters to the frontier.
    fn take_leaving(&self, masters: usize, frontier: &mut Vec<u32>) {
        let mut next = self.first_leaving.load(Relaxed);
        while next < masters && frontier.len() < self.most_listed {
            for first in words_of(next / BLOCK, self.leaving.summary(next / BLOCK)) {
                frontier.extend(ones(first, self.leaving.word(first)).map(|master| master as u32));
            }
            self.leaving.clear_block(next / BLOCK);
            next += BLOCK;
        }
        self.first_leaving.store(next, Relaxed);
    }
}

/// One turn of a lane.
struct Cascade<'a> {
    lane: &'a Lane,
    context: &'a Context,
    shells: Option<&'a Counts>,
    work: AtomicU64,
    notes: AtomicUsize,
}

impl Cascade<'_> {
    /// Removes the suspects whose degree is below k, and lists them. It is false if the suspects are not known.
    fn remove_suspects(&self, frontier: &mut Vec<u32>) -> bool {
        let lane = self.lane;
        let mut suspects = lane.suspects.lock();
        let Some(listed) = &mut *suspects else { return false };
        listed.sort_unstable();
        for suspect in listed.drain(..) {
            let master = suspect as usize;
            if lane.remaining().contains(master) && lane.degrees.get(master) < lane.k {
                lane.remaining().remove(master);
                self.shells.iter().for_each(|shells| shells.set(master, lane.k - 1));
                frontier.push(suspect);
            }
        }
        true
    }

    /// Scans the remaining masters, and makes those leave whose degree is below k. Gives the least degree of them all.
    fn remove_all_below_k(&self, threads: usize) -> u32 {
        const BLOCKS_AT_ONCE: usize = 32;
        let lane = self.lane;
        let masters = self.context.masters();
        let blocks = masters.div_ceil(BLOCK);
        let least_of_all = AtomicU32::new(u32::MAX);
        let next = AtomicUsize::new(0);
        self.context.workers.fork(threads.min(blocks / BLOCKS_AT_ONCE), || {
            let mut least = u32::MAX;
            let mut words = 0;
            while let start = next.fetch_add(BLOCKS_AT_ONCE, Relaxed) * BLOCK
                && start < masters
            {
                for (first, members) in
                    lane.remaining().words(start..masters.min(start + BLOCKS_AT_ONCE * BLOCK))
                {
                    let (below, least_here) = lane.degrees.below(lane.k, first, members);
                    least = least.min(least_here);
                    words += 1;
                    lane.remaining().remove_word(first, below);
                    lane.leaving.insert_word(first, below);
                    if let Some(shells) = self.shells {
                        ones(first, below).for_each(|master| shells.set(master, lane.k - 1));
                    }
                }
            }
            least_of_all.fetch_min(least, Relaxed);
            self.work.fetch_add(words, Relaxed);
        });
        lane.first_leaving.store(0, Relaxed);
        *lane.suspects.lock() = Some(Vec::new());
        least_of_all.into_inner()
    }

    /// Has the frontier tell its neighbours. `teller` does that if one thread is enough.
    fn tell(&self, frontier: &[u32], teller: &mut Teller, threads: usize) {
        let layout = &*self.context.layout;
        let tell = |teller: &mut Teller, masters: &[u32]| {
            let (work, notes) = teller.tell_neighbours(masters);
            self.work.fetch_add(work as u64, Relaxed);
            self.notes.fetch_add(notes, Relaxed);
        };
        // A sample is enough to tell how many threads are worth waking.
        let step = frontier.len() / 16 + 1;
        let work_of =
            |&master: &u32| step * (ROW_WORK + layout.degrees.undirected_of(master as usize) as usize);
        let worth = || frontier.iter().step_by(step).map(work_of).sum::<usize>() / (4 * WORTH_FORKING);
        let threads = if threads > 1 { threads.min(frontier.len()).min(worth()) } else { 1 };
        if threads <= 1 {
            return tell(teller, frontier);
        }
        let parts = Mutex::new(frontier.chunks(frontier.len().div_ceil(8 * threads)));
        let next_part = || parts.lock().next();
        self.context.workers.fork(threads, || {
            let mut teller = Teller::new(self.lane, layout, true);
            std::iter::from_fn(next_part).for_each(|masters| tell(&mut teller, masters));
        });
    }
}
