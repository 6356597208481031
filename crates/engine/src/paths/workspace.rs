//! The memory that a round works in: the arrays that all threads share, and the scratch that each borrows.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_runtime::Workers;

use super::arrays::{Link, Masks};
use super::letters::Letters;
use super::numbers::Numbers;
use super::scan::Chunk;
use crate::bits::Bits;

/// How many links a thread can hold for a stripe. From half of that on, it adds them if the lock is free.
pub(super) const HELD: usize = 1024;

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
    /// How many rows and entries the pass has looked at.
    pub work: AtomicUsize,
    pub stripes: Vec<Stripe>,
    idle: Mutex<Vec<Scratch>>,
}

/// What one thread works in. It is kept, since making it would cost more than a thin level does.
pub(super) struct Scratch {
    pub chunk: Box<Chunk>,
    pub held: Vec<Held>,
    pub letters: Letters,
}

impl Arrays {
    pub fn new(masters: usize, width: usize, workers: &Workers) -> Self {
        Self {
            numbers: Numbers::new(masters, width),
            senders: Masks::new(masters, workers),
            targets: Masks::new(masters, workers),
            reached: Masks::new(masters, workers),
            any_reached: Bits::with_workers(masters, workers),
            work: AtomicUsize::new(0),
            stripes: Stripe::all(workers.threads()),
            idle: Mutex::default(),
        }
    }

    /// Lends a scratch to `work`, which says how much it looked at.
    pub fn with_scratch(&self, work: impl FnOnce(&mut Scratch) -> usize) {
        let idle = self.idle.lock().pop();
        let mut scratch = idle.unwrap_or_else(|| Scratch {
            chunk: Box::default(),
            held: Vec::new(),
            letters: Letters::new(self.numbers.width()),
        });
        self.work.fetch_add(work(&mut scratch), Relaxed);
        self.idle.lock().push(scratch);
    }
}

/// The lock on some of the targets, to which [sums](super::sums) are added.
#[derive(Default)]
#[repr(align(64))]
pub(super) struct Stripe(pub Mutex<()>);

impl Stripe {
    fn all(threads: usize) -> Vec<Self> {
        (0..(2 * threads - 1).next_power_of_two().min(64)).map(|_| Self::default()).collect()
    }
}

/// One thread's links for one stripe.
pub(super) struct Held {
    pub len: usize,
    pub links: [Link; HELD],
}
