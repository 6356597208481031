//! Where signals for many lanes wait, a mask for each master, until a level's barrier has passed.

use std::sync::atomic::Ordering::Relaxed;

use phantom_runtime::Workers;

use super::lane::Lane;
use crate::bits::{Bits, ones, transpose};
use crate::cells::Words;
use crate::vertex::Context;

/// For each master, the lanes in which signals have come for it by their masks.
pub(super) struct Inbox {
    pub masks: Words,
    /// A bit for each 64 masters that may have any.
    pub used: Bits,
}

impl Inbox {
    pub fn new(context: &Context) -> Self {
        let masks = Words::zeroed(context.masters(), &Workers::inline());
        Self { masks, used: Bits::new(context.masters() / 64) }
    }

    /// Lets the signals reach their masters, and empties itself.
    pub fn deliver(&self, workers: &Workers, lanes: &[Lane]) {
        workers.map(self.used.words(0..self.masks.len() / 64), |(first_word, used)| {
            for first in ones(first_word, used).map(|word| word * 64) {
                let masks = &self.masks[first..first + 64];
                let mut square = std::array::from_fn(|master| masks[master].load(Relaxed));
                masks.iter().for_each(|mask| mask.store(0, Relaxed));
                transpose(&mut square);
                let reached = lanes.iter().zip(square).filter(|&(_, masters)| masters != 0);
                reached.for_each(|(lane, masters)| lane.reach(first, masters));
            }
        });
        self.used.clear_from(0);
    }
}
