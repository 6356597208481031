//! The memory that a round's lists are written to. Nobody knows beforehand how long they will be, so it has a limit and may refuse.
//!
//! Numbers are read at random, which is quick only in huge pages. So a large store hands out pieces of *slabs*, each of one such page.

use std::ptr::NonNull;

use parking_lot::{Mutex, MutexGuard};
use phantom_runtime::{Pages, Workers};

const SLAB: usize = 2 << 20;

/// A store that may hold less than this has no slabs, since its last ones would leave too much unused.
const WORTH_SLABS: usize = 16 * SLAB;

/// How long a piece is kept.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Lifetime {
    Round,
    Step,
}

/// Words that stay where they are until their lifetime is [ended](Store::end). Their owner says who may write them.
#[derive(Clone, Copy)]
pub(super) struct Piece(NonNull<u32>);

// SAFETY: it is only an address.
unsafe impl Send for Piece {}
// SAFETY: as above.
unsafe impl Sync for Piece {}

impl Piece {
    #[inline(always)]
    pub fn start(self) -> *mut u32 {
        self.0.as_ptr()
    }
}

pub(super) struct Store(Mutex<State>);

#[derive(Default)]
struct State {
    /// The most bytes that it hands out without being forced.
    limit: usize,
    /// How many of them are kept for the pieces of a later step.
    kept_for_a_step: usize,
    /// By lifetime.
    held: [Held; 2],
    free: Vec<Pages<u32>>,
}

#[derive(Default)]
struct Held {
    slabs: Vec<Pages<u32>>,
    /// The words that the last slab has left, and the first of them.
    left: Option<(usize, Piece)>,
    /// The pieces that are not in slabs.
    loose: Vec<Vec<u32>>,
    /// Of all its pieces, and of the ends of slabs that they have left unused.
    bytes: usize,
}

impl Store {
    pub fn new() -> Self {
        Self(Mutex::default())
    }

    /// Sets its limit for a new round. It must be empty.
    pub fn set_limit(&mut self, bytes: usize) {
        let state = self.0.get_mut();
        state.limit = bytes;
        state.kept_for_a_step = 0;
        state.free.truncate(if bytes < WORTH_SLABS { 0 } else { bytes / SLAB });
    }

    /// Keeps room, from now until the round ends, for a step's pieces of so many bytes.
    pub fn keep_for_a_step(&mut self, bytes: usize) {
        let state = self.0.get_mut();
        state.kept_for_a_step = state.kept_for_a_step.max(bytes);
    }

    /// The bytes that it holds.
    pub fn size(&self) -> usize {
        let state = self.0.lock();
        state.held[0].bytes + state.held[1].bytes + state.free.len() * SLAB
    }

    pub fn limit(&self) -> usize {
        self.0.lock().limit
    }

    /// How many more bytes it would hand out for this step.
    pub fn room_left(&self) -> usize {
        let state = self.0.lock();
        state.limit.saturating_sub(state.held[0].bytes + state.held[1].bytes)
    }

    /// Gives back the slabs that hold nothing.
    pub fn shrink(&mut self) {
        self.0.get_mut().free.clear();
    }

    /// A piece of so many words, which may hold anything. There is none if that passes the limit, unless it is `forced`.
    pub fn take(&self, words: usize, lifetime: Lifetime, is_forced: bool) -> Option<Piece> {
        let bytes = words * size_of::<u32>();
        let mut state = self.0.lock();
        let [of_round, of_step] = [0, 1].map(|held| state.held[held].bytes);
        let of_step = if lifetime == Lifetime::Round { of_step.max(state.kept_for_a_step) } else { of_step };
        (is_forced || of_round + of_step + bytes <= state.limit).then_some(())?;
        state.held[lifetime as usize].bytes += bytes;
        if state.limit < WORTH_SLABS || bytes > SLAB / 4 {
            let mut loose = MutexGuard::unlocked(&mut state, || vec![0; words]);
            let piece = NonNull::new(loose.as_mut_ptr()).map(Piece);
            state.held[lifetime as usize].loose.push(loose);
            return piece;
        }
        loop {
            let State { held, free, .. } = &mut *state;
            let held = &mut held[lifetime as usize];
            if let Some((left, first)) = held.left.filter(|&(left, _)| left >= words) {
                // SAFETY: the slab has that many words left.
                held.left = Some((left - words, Piece(unsafe { first.0.add(words) })));
                return Some(first);
            }
            match free.pop() {
                Some(mut slab) => {
                    held.bytes += held.left.map_or(0, |(left, _)| left * size_of::<u32>());
                    held.left = NonNull::new(slab.as_mut_ptr()).map(|first| (slab.len(), Piece(first)));
                    held.slabs.push(slab);
                }
                // Other threads go on meanwhile, and may fault in slabs of their own.
                None => {
                    let len = SLAB / size_of::<u32>();
                    let slab =
                        MutexGuard::unlocked(&mut state, || Pages::resident(len, len, &Workers::inline()));
                    state.free.push(slab);
                }
            }
        }
    }

    /// Takes back all pieces of a lifetime.
    ///
    /// # Safety
    /// None of them may be read or written any more.
    pub unsafe fn end(&mut self, lifetime: Lifetime) {
        let state = self.0.get_mut();
        state.free.extend(std::mem::take(&mut state.held[lifetime as usize]).slabs);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[cfg_attr(miri, ignore)]
    fn a_store_refuses_what_passes_its_limit_and_reuses_what_has_ended() {
        const WORDS: usize = 1 << 14;
        for limit in [WORTH_SLABS / 8, WORTH_SLABS] {
            let mut store = Store::new();
            store.set_limit(limit);
            let count =
                |store: &Store, lifetime| std::iter::from_fn(|| store.take(WORDS, lifetime, false)).count();
            assert_eq!(count(&store, Lifetime::Step), limit / 4 / WORDS);
            assert_eq!(count(&store, Lifetime::Round), 0);
            // SAFETY: the pieces are not used.
            unsafe { store.end(Lifetime::Step) };
            store.keep_for_a_step(limit / 2);
            assert_eq!([Lifetime::Round, Lifetime::Step].map(|it| count(&store, it)), [limit / 8 / WORDS; 2]);
            assert_eq!(store.size(), limit);
            assert!(store.take(WORDS, Lifetime::Step, true).is_some());
        }
    }
}
