//! The signals of a level on the wire, and their way into the lanes at the other end.
//!
//! A level sends far too many to handle one by one. So a batch's value is a word of 64 message slots' signals in one
//! lane, and the words of all lanes for the same slots follow each other. Words of zeros are left out, and the batch
//! squeezes the zeros out of the others.

use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;

use phantom_layout::{Layout, Terminals};
use phantom_runtime::prefetch;
use phantom_transport::Exchange;

use super::inbox::Inbox;
use super::level::Level;
use crate::bits::{ones, transpose};
use crate::wire::Batch;

/// With more signals than this in all lanes, 64 terminals are served sooner by their masks than one signal at a time.
const WORTH_TRANSPOSING: u32 = 64;

/// The kinds of message slots, by what they end in at this node and at the other. Both number each kind alike.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Kind {
    MirrorHere,
    MirrorThere,
    Phantom,
}

impl Kind {
    pub const ALL: [Self; 3] = [Self::MirrorHere, Self::MirrorThere, Self::Phantom];

    /// The marks of a side's slots of this kind with one peer.
    pub fn marks(self, layout: &Layout, side: usize, peer: usize) -> Range<usize> {
        let [mirrors, terminals] = layout.marks_to(side, peer);
        let first_phantom = terminals.start + layout.sides[side].peers[peer].mirrored.len();
        match self {
            Self::MirrorHere => mirrors,
            Self::MirrorThere => terminals.start..first_phantom,
            Self::Phantom => first_phantom..terminals.end,
        }
    }
}

/// Sends signals down one kind of slots to one peer.
pub(super) struct Signals<'a> {
    batch: &'a mut Batch<u64>,
    exchange: &'a Exchange,
    peer: usize,
    lanes: usize,
    /// The word that holds the mark of the first such slot.
    first_word: usize,
}

impl<'a> Signals<'a> {
    pub fn new(
        level: &Level,
        side: usize,
        peer: usize,
        kind: Kind,
        batch: &'a mut Batch<u64>,
        exchange: &'a Exchange,
    ) -> Self {
        let first_mark = kind.marks(&level.context.layout, side, peer).start;
        batch.clear(first_tag(level) + ((first_mark % 64 * Kind::ALL.len() + kind as usize) * 2 + side));
        Self { batch, exchange, peer, lanes: level.lanes.len(), first_word: first_mark / 64 }
    }

    /// Adds a lane's signals for the 64 marks from `first` on. Words and then lanes must come in ascending order.
    #[inline]
    pub fn add(&mut self, lane: usize, first: usize, bits: u64) {
        if bits != 0 {
            self.batch.add(
                (first / 64 - self.first_word) * self.lanes + lane,
                bits,
                self.peer,
                self.exchange,
            );
        }
    }

    pub fn finish(self) {
        self.batch.send(self.peer, self.exchange);
    }
}

/// The tags below this are those of the offers, which have one for each lane and side.
pub(super) fn first_tag(level: &Level) -> usize {
    2 * level.lanes.len()
}

/// Takes in a batch. A signal puts its read copy in its lane's frontier, or else reaches its master.
pub(super) fn absorb(level: &Level, from: usize, batch: &Batch<u64>) {
    let mut arrivals = Arrivals { level, waiting: [(0, 0); _], len: 0, single: [(0, 0); _], singles: 0 };
    let layout = &*level.context.layout;
    let lanes = level.lanes;
    let tag = batch.tag - first_tag(level);
    let side = 1 - tag % 2;
    let kind = [Kind::MirrorThere, Kind::MirrorHere, Kind::Phantom][tag / 2 % Kind::ALL.len()];
    let skipped = tag / 2 / Kind::ALL.len();
    let marks = kind.marks(layout, side, from);
    let mut position = 0;
    while let Some(&slot) = batch.slots.get(position) {
        let word = slot as usize / lanes.len();
        let of_word = batch.slots[position..].iter().map(|&slot| slot as usize - word * lanes.len());
        let count = of_word.clone().take_while(|&lane| lane < lanes.len()).count();
        // The sender's first word begins before its first slot.
        let first = marks.start + (word * 64).saturating_sub(skipped);
        let words =
            batch.values[position..][..count].iter().map(|bits| bits >> if word == 0 { skipped } else { 0 });
        let signals = of_word.zip(words);
        position += count;

        if kind == Kind::MirrorHere {
            for (lane, bits) in signals {
                let spread = u128::from(bits) << (first % 64);
                lanes[lane].frontier.merge_word(first / 64, spread as u64);
                lanes[lane].frontier.merge_word(first / 64 + 1, (spread >> 64) as u64);
            }
            continue;
        }
        let terminals = &layout.sides[side].terminals;
        let first_terminal = first - level.plan.first_terminal[side];
        if signals.clone().map(|(_, bits)| bits.count_ones()).sum::<u32>() <= WORTH_TRANSPOSING {
            for (lane, bits) in signals {
                for master in ones(first_terminal, bits).map(|terminal| terminals.get(terminal).number()) {
                    arrivals.add_single(lane, master);
                }
            }
            continue;
        }
        let mut masks = [0; 64];
        signals.for_each(|(lane, bits)| masks[lane] = bits);
        transpose(&mut masks);
        arrivals.add(terminals, first_terminal..first_terminal + (marks.end - first).min(64), &masks);
    }
    arrivals.flush();
    arrivals.flush_singles();
}

/// Masters with the lanes that have signalled them, on their way into the inbox. An atomic operation waits for its cache
/// line before the next can start, so the lines of many are loaded first.
struct Arrivals<'a> {
    level: &'a Level<'a>,
    waiting: [(u32, u64); 256],
    len: usize,
    /// Masters with one lane each, which go straight into that.
    single: [(u32, u32); 64],
    singles: usize,
}

impl<'a> Arrivals<'a> {
    fn inbox(&self) -> &'a Inbox {
        self.level.room.inbox.get_or_init(|| Inbox::new(self.level.context))
    }

    /// Adds a mask for each of up to 64 terminals.
    fn add(&mut self, all: &Terminals, terminals: Range<usize>, masks: &[u64; 64]) {
        let inbox = &*self.inbox().masks;
        let first = terminals.start;
        let mut len = self.len;
        all.for_each(terminals, |terminal, master| {
            let mask = masks[(terminal - first) % 64];
            prefetch(inbox, master.number());
            self.waiting[len] = (master.number() as u32, mask);
            len += usize::from(mask != 0);
        });
        self.len = len;
        if self.len + 64 > self.waiting.len() {
            self.flush();
        }
    }

    #[inline]
    fn add_single(&mut self, lane: usize, master: usize) {
        let of_lane = &self.level.lanes[lane];
        prefetch(of_lane.open.as_words(), master / 64);
        prefetch(of_lane.reached().as_words(), master / 64);
        self.single[self.singles] = (master as u32, lane as u32);
        self.singles += 1;
        if self.singles == self.single.len() {
            self.flush_singles();
        }
    }

    fn flush_singles(&mut self) {
        for &(master, lane) in &self.single[..std::mem::take(&mut self.singles)] {
            self.level.lanes[lane as usize].reach(master as usize / 64 * 64, 1 << (master % 64));
        }
    }

    fn flush(&mut self) {
        if self.len > 0 {
            let inbox = self.inbox();
            let mut used = inbox.used.appender();
            for &(master, mask) in &self.waiting[..std::mem::take(&mut self.len)] {
                inbox.masks[master as usize].fetch_or(mask, Relaxed);
                used.insert(master as usize / 64);
            }
        }
    }
}
