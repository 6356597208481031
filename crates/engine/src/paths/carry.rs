//! One level's sums: each target adds up the numbers of its neighbours among the senders, lane by lane.
//!
//! Both passes are made of this. Forward, the senders are the frontier and the targets are the unseen vertices.
//! Backward, the senders are one level and the targets are the level before it. This module serves the edges within
//! the node, and [`remote`](super::remote) those that leave it.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_layout::{Layout, Side};
use phantom_runtime::{Workers, prefetch};

use super::arrays::{Lanes, Link, Masks, Member};
use super::numbers::{Numbers, View, blend, for_width, lanes_in};
use super::record::Record;
use super::remote::Letters;
use super::scan::{Chunk, RowIs, Scan};
use crate::bits::Bits;
use crate::channel::WORTH_FORKING;
use crate::plan::Plan;
use crate::scatter::{Sink, Staging, Stripes};

/// How many updates ahead their numbers are loaded.
const AHEAD: usize = 64;

/// Finding a row costs about as much as reading this many entries.
pub(super) const ROW_WEIGHT: usize = 4;

/// What each vertex holds during a round.
pub(super) struct Arrays {
    /// σ until the backward pass comes to the vertex, and then what it passes back.
    pub numbers: Numbers,
    pub senders: Masks,
    pub targets: Masks,
    /// The lanes in which the forward pass has reached a target in this level. The first term replaces the old number.
    pub reached: Masks,
    /// The targets that have any such lane.
    pub any_reached: Bits,
    /// How many rows, entries and links the pass has looked at.
    pub work: AtomicUsize,
    idle: Mutex<Vec<Scratch>>,
}

/// What one thread works in. It is kept, since making it would cost more than a thin level does.
#[derive(Default)]
pub(super) struct Scratch {
    pub chunk: Box<Chunk>,
    pub letters: Letters,
}

impl Arrays {
    pub fn new(masters: usize, width: usize, workers: &Workers) -> Self {
        Self {
            numbers: Numbers::new(masters, width, workers),
            senders: Masks::new(masters, workers),
            targets: Masks::new(masters, workers),
            reached: Masks::new(masters, workers),
            any_reached: Bits::with_workers(masters, workers),
            work: AtomicUsize::new(0),
            idle: Mutex::default(),
        }
    }

    /// Lends a scratch to `work`, which says how much it looked at.
    pub fn with_scratch(&self, work: impl FnOnce(&mut Scratch) -> usize) {
        let idle = self.idle.lock().pop();
        let mut scratch = idle.unwrap_or_default();
        self.work.fetch_add(work(&mut scratch), Relaxed);
        self.idle.lock().push(scratch);
    }
}

/// The senders or the targets of a level.
#[derive(Clone, Copy)]
pub(super) struct Party<'a> {
    pub masks: &'a Masks,
    /// The same in ascending order, if they have been listed.
    pub members: Option<&'a [Member]>,
    /// The side of the layout that leads from them to the other party.
    pub side: usize,
    /// About how many entries their rows have there.
    pub weight: usize,
}

/// What the threads of one level share.
pub(super) struct Carry<'a> {
    pub layout: &'a Layout,
    pub plan: &'a Plan,
    pub workers: &'a Workers,
    pub stripes: &'a Stripes,
    pub arrays: &'a Arrays,
    /// The lanes that take part.
    pub lanes: Lanes,
    pub is_forward: bool,
    pub senders: Party<'a>,
    pub targets: Party<'a>,
    /// Where to note the edges that it finds.
    pub record: Option<&'a Record>,
}

impl Carry<'_> {
    /// Finds the edges within this node from the party that has fewer (Beamer et al., SC 2012), and adds along them.
    pub fn search_locally(&self) {
        // Edges that are found from the senders' side come in no order of their targets, which costs more.
        let (near, far, row_is) = match self.senders.weight * 3 / 2 <= self.targets.weight {
            true => (self.senders, self.targets, RowIs::From),
            false => (self.targets, self.senders, RowIs::To),
        };
        let lists = &self.layout.sides[near.side].neighbours;
        let pieces = &self.plan.neighbours[near.side];
        // Pieces share out a hub's row, but look at every master's mask.
        let members = near.members.filter(|_| near.weight < lists.rows().max(WORTH_FORKING));
        let parts = members.map(|members| Vec::from_iter(split(members, near.weight)));
        let tasks = parts.as_ref().map_or(pieces.len(), Vec::len);
        let next = AtomicUsize::new(0);
        let take = |links: &[Link]| {
            self.record.into_iter().for_each(|record| record.add_links(links));
            self.add(links, false, self.arrays.numbers.view(), tasks == 1);
        };
        self.workers.fork(tasks, || {
            self.arrays.with_scratch(|scratch| {
                let mut scan = Scan::new(&mut scratch.chunk, row_is, far.masks, take);
                while let task = next.fetch_add(1, Relaxed)
                    && task < tasks
                {
                    match &parts {
                        Some(parts) => scan.rows(lists, parts[task], 0, |i| parts[task][i].number),
                        None => scan.piece(lists, &pieces[task], near.masks, self.lanes),
                    }
                }
                scan.finish()
            });
        });
    }

    /// Adds backward along the links that the forward pass recorded.
    pub fn retrace(&self, runs: &[&[Link]]) {
        let links = runs.iter().map(|run| run.len()).sum::<usize>();
        let is_alone = links < WORTH_FORKING || runs.len() == 1;
        let add = |task: usize| self.add(runs[task], true, self.arrays.numbers.view(), is_alone);
        if is_alone {
            (0..runs.len()).for_each(add)
        } else {
            self.workers.for_each(runs.len(), add)
        }
        self.arrays.work.fetch_add(links, Relaxed);
    }

    /// Adds the numbers at one end of each link to the master at the other. `is_alone` promises that no other thread
    /// is doing so.
    pub fn add(&self, links: &[Link], is_reversed: bool, from: View, is_alone: bool) {
        let stripes = (!is_alone && self.workers.threads() > 1).then_some(self.stripes);
        let sums = Sums { arrays: self.arrays, links, from, is_forward: self.is_forward };
        let mut staging = Staging::to(sums, stripes);
        for (position, link) in links.iter().enumerate() {
            let target = if is_reversed { link.from } else { link.to } as usize;
            let lanes = link.lanes & self.lanes;
            staging.add(lanes_in(0, lanes) != 0, target, 2 * position);
            if lanes_in(1, self.lanes) != 0 {
                staging.add(lanes_in(1, lanes) != 0, target, 2 * position + 1);
            }
        }
    }
}

/// Cuts members whose rows have about `weight` entries into parts that are worth a thread each.
pub(super) fn split(members: &[Member], weight: usize) -> impl Iterator<Item = &[Member]> {
    members.chunks(members.len().div_ceil((weight / WORTH_FORKING).max(1)).max(1))
}

/// What reading a master's rows on one side costs, in entries.
#[inline]
pub(super) fn weight_of(side: &Side, master: usize) -> usize {
    ROW_WEIGHT + side.neighbours.positions(master).len() + side.terminals_of.positions(master).len()
}

/// Some positions below `len`, each with the number of positions that it stands for. Hubs come first in any list of
/// masters, so the first few hundred are all taken, and later ones ever more sparsely.
pub(super) fn sample(len: usize) -> impl Iterator<Item = (usize, usize)> {
    let stride = move |position: usize| (1 + position / 256).min(len - position);
    let next = move |&position: &usize| Some(position + stride(position)).filter(|&next| next < len);
    std::iter::successors((len > 0).then_some(0), next).map(move |position| (position, stride(position)))
}

/// Takes updates that name a target, and one line of a link's lanes.
struct Sums<'a> {
    arrays: &'a Arrays,
    links: &'a [Link],
    from: View<'a>,
    is_forward: bool,
}

impl Sink for Sums<'_> {
    #[inline]
    fn apply<Guard>(&self, updates: &[(u32, u32)], lock: impl FnOnce() -> Guard) {
        let mut lock = Some(lock);
        let mut guard = None;
        let mut lock = || guard = lock.take().map(|lock| lock());
        for_width!(self.arrays.numbers.view().width, self.add(updates, &mut lock));
    }
}

impl Sums<'_> {
    fn add<const N: usize>(&self, updates: &[(u32, u32)], lock: &mut dyn FnMut()) {
        let Self { arrays, links, from, is_forward } = *self;
        let numbers = arrays.numbers.view();
        let reached = arrays.reached.all();
        let read = |&(target, half): &(u32, u32)| {
            let link = links[half as usize / 2];
            ((link.from ^ link.to ^ target) as usize, target as usize, half as usize % 2, link.lanes)
        };
        let load = |(sender, target, line, _)| {
            from.prefetch_line(sender, line);
            numbers.prefetch_line(target, line);
            if is_forward {
                prefetch(reached, target);
            }
        };
        updates.iter().take(AHEAD).map(read).for_each(load);
        lock();
        for (i, (sender, target, line, lanes)) in updates.iter().map(read).enumerate() {
            updates.get(i + AHEAD).map(read).into_iter().for_each(load);
            let mut first_terms = 0;
            if is_forward {
                let earlier = reached[target].load(Relaxed);
                let lanes = lanes & 0xff << (8 * line);
                reached[target].store(earlier | lanes, Relaxed);
                first_terms = lanes & !earlier;
                if earlier == 0 {
                    arrays.any_reached.insert(target);
                }
            }
            let terms = from.line::<N>(sender, line).load();
            let sums = numbers.line::<N>(target, line);
            let old = sums.load();
            let added = std::array::from_fn(|lane| old[lane] + terms[lane]);
            sums.store(blend(lanes_in(line, first_terms), terms, blend(lanes_in(line, lanes), added, old)));
        }
    }
}
