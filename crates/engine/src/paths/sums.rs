//! Adding numbers along links, in two ways.
//!
//! If a link's row is its target, the row [pulls](Pull) from its masters, and its sum is made in registers. If the row is
//! the sender, it [pushes](Push) to masters that other threads are adding to as well. Those are dealt to *stripes*, each
//! with a lock. A thread sorts its links by stripe, and adds a stripe's together.

use std::sync::atomic::{AtomicU16, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_runtime::prefetch_to_write;

use super::arrays::{Lanes, Link, Member};
use super::numbers::{Numbers, Rows, with_rows};
use super::workspace::{Arrays, HELD, Held, Stripe};
use crate::cells::AHEAD;

/// Masters go to the stripes in runs of this many, so that no cache line of theirs is in two.
const RUN: usize = 512;

/// Calls `visit` with each item, and `expect` well before that, so that it can start loading what `visit` needs.
#[inline(always)]
pub(super) fn look_ahead<T: Copy>(items: &[T], expect: impl Fn(T), mut visit: impl FnMut(T)) {
    items.iter().take(AHEAD).for_each(|&item| expect(item));
    for (position, &item) in items.iter().enumerate() {
        if let Some(&later) = items.get(position + AHEAD) {
            expect(later);
        }
        visit(item);
    }
}

/// Gives `take` each row of some links, with the sum of its masters' numbers. There must be a link.
#[inline(always)]
pub(super) fn gather<const W: usize>(
    senders: Rows<W>,
    links: &[Link],
    expect: impl Fn(Link),
    mut take: impl FnMut(Member, [f64; W]),
) {
    let mut row = Member { number: links[0].row, lanes: 0 };
    let mut sums = [0.0; W];
    look_ahead(
        links,
        #[inline(always)]
        |link| {
            senders.prefetch(link.master as usize);
            expect(link);
        },
        #[inline(always)]
        |link| {
            if link.row != row.number {
                take(row, sums);
                row = Member { number: link.row, lanes: 0 };
                sums = [0.0; W];
            }
            row.lanes |= link.lanes;
            let terms = senders.read(link.master as usize, link.lanes);
            sums = std::array::from_fn(|lane| sums[lane] + terms[lane]);
        },
    );
    take(row, sums);
}

/// One thread's way to the numbers of targets that no other thread is adding to.
struct Targets<'a, const W: usize> {
    rows: Rows<'a, W>,
    /// The lanes in which each has been reached. Only the forward pass needs to know.
    reached: Option<&'a [AtomicU16]>,
}

impl<'a, const W: usize> Targets<'a, W> {
    fn new(arrays: &'a Arrays, is_forward: bool) -> Self {
        Self { rows: arrays.numbers.rows(), reached: is_forward.then(|| arrays.reached.all()) }
    }

    /// Adds terms that are zero but in the target's lanes. Says whether that is the first time that it is reached.
    #[inline(always)]
    fn add(&self, target: Member, terms: [f64; W]) -> bool {
        let mut earlier = Lanes::MAX;
        if let Some(reached) = self.reached {
            earlier = reached[target.number()].load(Relaxed);
            reached[target.number()].store(earlier | target.lanes, Relaxed);
        }
        // A lane's first term replaces what an earlier round left there.
        self.rows.add(target.number(), target.lanes, target.lanes & !earlier, terms);
        earlier == 0
    }
}

/// One thread's way to add the numbers of links' masters to their rows, which are masters too.
pub(super) struct Pull<'a> {
    pub arrays: &'a Arrays,
    pub is_forward: bool,
    /// Present if other threads have the same row.
    pub lock: Option<&'a Mutex<()>>,
}

impl Pull<'_> {
    pub fn add(&self, links: &[Link]) {
        with_rows!(self.arrays.numbers, |rows| self.pull(rows, links));
    }

    #[inline(never)]
    fn pull<const W: usize>(&self, rows: Rows<W>, links: &[Link]) {
        let targets = Targets::new(self.arrays, self.is_forward);
        let mut any_reached = self.arrays.any_reached.appender();
        gather(
            rows,
            links,
            #[inline(always)]
            |link| rows.prefetch(link.row as usize),
            #[inline(always)]
            |target, sums| {
                let _lock = self.lock.map(Mutex::lock);
                if targets.add(target, sums) {
                    any_reached.insert(target.number());
                }
            },
        );
    }
}

/// One thread's way to add the numbers of links' rows to their masters. It must be [finished](Self::finish).
pub(super) struct Push<'a> {
    pub arrays: &'a Arrays,
    /// The senders' numbers, in rows as wide as the targets'.
    pub from: &'a Numbers,
    pub is_forward: bool,
    /// One stripe will do for a thread that is alone.
    pub stripes: &'a [Stripe],
    pub held: &'a mut Vec<Held>,
}

impl Push<'_> {
    pub fn add(&mut self, links: &[Link]) {
        let stripes = self.stripes.len();
        if stripes == 1 {
            let _lock = self.stripes[0].0.lock();
            return with_rows!(self.from, |senders| self.push(senders, links));
        }
        if self.held.len() < stripes {
            self.held.resize_with(stripes, || Held { len: 0, links: [Link::default(); _] });
        }
        for links in links.chunks(HELD / 4) {
            let all = &mut self.held[..stripes];
            for &link in links {
                let held = &mut all[(link.master as usize / RUN) & (stripes - 1)];
                held.links[held.len % HELD] = link;
                held.len += 1;
            }
            for stripe in 0..stripes {
                let len = self.held[stripe].len;
                if len >= HELD / 2 {
                    self.flush(stripe, len >= HELD * 3 / 4);
                }
            }
        }
    }

    /// Adds along the links that it still holds.
    pub fn finish(mut self) {
        for may_wait in [false, true] {
            (0..self.stripes.len().min(self.held.len())).for_each(|stripe| self.flush(stripe, may_wait));
        }
    }

    fn flush(&mut self, stripe: usize, may_wait: bool) {
        let Held { len, links } = &self.held[stripe];
        let lock = &self.stripes[stripe].0;
        if *len > 0
            && let Some(_lock) = lock.try_lock().or_else(|| may_wait.then(|| lock.lock()))
        {
            with_rows!(self.from, |senders| self.push(senders, &links[..*len]));
            self.held[stripe].len = 0;
        }
    }

    #[inline(never)]
    fn push<const W: usize>(&self, senders: Rows<W>, links: &[Link]) {
        let targets = Targets::new(self.arrays, self.is_forward);
        let note = self.arrays.any_reached.inserter();
        // The numbers of a batch have only just been written.
        let are_senders_cold = std::ptr::eq(self.from, &self.arrays.numbers);
        look_ahead(
            links,
            #[inline(always)]
            |link| {
                if are_senders_cold {
                    senders.prefetch(link.row as usize);
                }
                targets.rows.prefetch_lanes(link.master as usize, link.lanes);
                targets
                    .reached
                    .into_iter()
                    .for_each(|reached| prefetch_to_write(reached, link.master as usize));
            },
            #[inline(always)]
            |Link { row, master, lanes }| {
                if targets.add(Member { number: master, lanes }, senders.read(row as usize, lanes)) {
                    note(master as usize);
                }
            },
        );
    }
}
