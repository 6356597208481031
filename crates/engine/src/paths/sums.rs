//! Adding numbers along links, from many threads, with no atomic operation for each.
//!
//! Targets are dealt to *stripes*, each with a lock. A thread sorts its terms by stripe, and adds a stripe's together.
//! That also lets it start loading each number well before it is needed.

use std::convert::identity;
use std::sync::atomic::Ordering::Relaxed;

use phantom_runtime::{prefetch, prefetch_to_write};

use super::arrays::{Lanes, Link};
use super::numbers::{LINE, View, for_width, lanes_in, load, only, plus, store};
use super::workspace::{Arrays, HELD, Held, Stripe, Term};

/// Masters go to the stripes in runs of this many: one cache line of their bits.
const RUN: usize = 512;

/// How many terms ahead their numbers are loaded.
const AHEAD: usize = 64;

/// One thread's way to the targets' numbers. It must be [finished](Self::finish).
pub(super) struct Sums<'a> {
    pub arrays: &'a Arrays,
    /// The senders' numbers, in rows as wide as the targets'.
    pub from: View<'a>,
    /// The lanes that take part.
    pub lanes: Lanes,
    pub is_forward: bool,
    /// One stripe will do for a thread that is alone.
    pub stripes: &'a [Stripe],
    pub held: &'a mut Vec<Held>,
}

impl Sums<'_> {
    /// Adds the numbers at the start of each link to the master at its end.
    #[inline]
    pub fn add(&mut self, links: &[Link]) {
        let stripes = self.stripes.len();
        let shift = self.from.shift();
        let taking_part = self.lanes;
        if self.held.len() < stripes {
            self.held.resize_with(stripes, || Held { len: 0, terms: [Term::default(); _] });
        }
        for links in links.chunks(HELD / 8) {
            let all = &mut self.held[..stripes];
            for link in links {
                let held = &mut all[(link.to as usize / RUN) & (stripes - 1)];
                let mut len = held.len;
                for line in 0..2 {
                    let lanes = lanes_in(line, link.lanes & taking_part);
                    let line_of = |row: u32| row << shift | line as u32;
                    held.terms[len % HELD] = Term { from: line_of(link.from), to: line_of(link.to), lanes };
                    len += usize::from(lanes != 0);
                }
                held.len = len;
            }
            for stripe in 0..stripes {
                let len = self.held[stripe].len;
                if len >= HELD / 2 {
                    self.flush(stripe, len >= HELD * 3 / 4);
                }
            }
        }
    }

    /// Adds the terms that it still holds.
    pub fn finish(mut self) {
        for may_wait in [false, true] {
            (0..self.stripes.len().min(self.held.len())).for_each(|stripe| self.flush(stripe, may_wait));
        }
    }

    fn flush(&mut self, stripe: usize, may_wait: bool) {
        let Held { len, terms } = &self.held[stripe];
        let lock = &self.stripes[stripe].0;
        if *len > 0
            && let Some(_lock) = lock.try_lock().or_else(|| may_wait.then(|| lock.lock()))
        {
            for_width!(self.from.width, self.add_terms(&terms[..*len]));
            self.held[stripe].len = 0;
        }
    }

    #[inline(never)]
    fn add_terms<const N: usize>(&self, terms: &[Term]) {
        let senders = self.from.lines::<N>();
        let targets = self.arrays.numbers.view().lines::<N>();
        let start_loading = |term: &Term| {
            prefetch(senders, term.from as usize);
            prefetch_to_write(targets, term.to as usize);
        };
        terms.iter().take(AHEAD).for_each(start_loading);
        let add = identity(
            #[inline(always)]
            |position: usize, kept: u8| {
                terms.get(position + AHEAD).into_iter().for_each(start_loading);
                let Term { from, to, lanes } = terms[position];
                let sums = &targets[to as usize];
                store(sums, plus(only(kept, load(sums)), only(lanes, load(&senders[from as usize]))));
            },
        );
        if !self.is_forward {
            return (0..terms.len()).for_each(|position| add(position, u8::MAX));
        }

        // A target's first term in a lane replaces what an earlier round left there.
        let shift = self.from.shift();
        let reached = self.arrays.reached.all();
        let note = self.arrays.any_reached.inserter();
        for (position, term) in terms.iter().enumerate() {
            terms
                .get(position + AHEAD)
                .into_iter()
                .for_each(|later| prefetch_to_write(reached, later.to as usize >> shift));
            let target = term.to as usize >> shift;
            let line = term.to as usize & shift;
            let earlier = reached[target].load(Relaxed);
            reached[target].store(earlier | Lanes::from(term.lanes) << (LINE * line), Relaxed);
            note(target);
            add(position, !term.lanes | lanes_in(line, earlier));
        }
    }
}
