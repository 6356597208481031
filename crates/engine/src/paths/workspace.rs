//! The memory that a round works in: the arrays that all threads share, and the scratch that each borrows.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;

use super::arrays::{Link, Masks, Member};
use super::letters::Letters;
use super::pushed::Pair;
use super::scan::Chunk;
use super::senders::Senders;
use super::sums::Sums;
use crate::vertex::Context;

/// What each vertex and message slot holds during a round.
pub(super) struct Arrays {
    /// It is empty between steps.
    pub senders: Senders,
    /// Going forward, the lanes in which each master is unseen. Going back they are empty, but while a step looks for its targets.
    pub targets: Masks,
    /// How many rows and entries the pass has looked at.
    pub work: AtomicUsize,
    idle: Mutex<Vec<Scratch>>,
}

/// What one thread works in. It is kept, since making it would cost more than a thin level does.
#[derive(Default)]
pub(super) struct Scratch {
    pub chunk: Box<Chunk>,
    pub sums: Box<Sums>,
    pub letters: Letters,
    pub listed: Vec<Member>,
    pub links: [Vec<Link>; 2],
    pub pairs: Vec<Pair>,
    pub spare_pairs: Vec<Pair>,
}

impl Arrays {
    /// Those for rounds of at most so many lanes.
    pub fn new(context: &Context, lanes: usize) -> Self {
        Self {
            senders: Senders::new(&context.layout, lanes, &context.workers),
            targets: Masks::new(context.masters(), lanes, &context.workers),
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
