//! Between tasks and lanes.
//!
//! A task keeps its senders and receivers as sets of its own, while the kernels want one update for each vertex.
//! For 64 vertices and up to 64 lanes, going from one to the other is the transposition of a square of bits.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use phantom_runtime::prefetch;

use crate::bits::{Bits, ones, transpose};
use crate::buffers::Buffers;
use crate::engine::Engine;
use crate::sweep::{Grain, for_each_block, words_of};
use crate::update::Update;

/// Up to this many vertices of a word are handled one by one, which is quicker than transposing all 64.
const FEW: u32 = 4;

/// One task's part in a superstep.
pub(crate) struct Participant<'a> {
    pub lane: usize,
    pub sending: &'a Bits,
    /// All the vertices of its graph.
    pub subgraph: &'a Bits,
    pub targets: &'a Bits,
    /// Is empty, and gets the targets for which a message may have come.
    pub reached: &'a Bits,
}

/// What [`gather`] found.
pub(super) struct Gathered {
    /// The lanes in which any master sends.
    pub lanes: u64,
    /// How many masters send.
    pub senders: usize,
}

/// A lane, the masters that send in it, and all the vertices of its graph.
pub(super) type Source<'a> = (usize, &'a Bits, &'a Bits);

/// Marks every master that sends in any lane, and empties its other lanes.
///
/// Rewriting the outboxes takes a pass over memory, which a superstep that `is_repeat` of the last can mostly skip.
/// If a word's vertices sent in all their lanes both times, nothing has been written to their other lanes since.
pub(super) fn gather<U: Update>(
    buffers: &Buffers<U>,
    engine: &mut Engine,
    sources: &[Source],
    is_repeat: bool,
) -> Gathered {
    let masters = engine.context.masters();
    if !is_repeat {
        buffers.settled.iter().for_each(|words| words.store(0, Relaxed));
    }
    let sending = sources.iter().filter(|(_, set, _)| set.any(0..masters));
    let sending: Vec<(usize, &Bits)> = sending.map(|&(lane, set, _)| (lane, set)).collect();
    let sets: Vec<&Bits> = sending.iter().map(|(_, set)| *set).collect();
    let count = AtomicUsize::new(0);
    let grain = if U::LANES == 1 { Grain::Words } else { Grain::Members };
    for_each_block(&engine.context, &sets, grain, |block, occupied, _| {
        let were_settled = buffers.settled[block].load(Relaxed);
        let mut settled = 0;
        let mut in_block = 0;
        for first in words_of(block, occupied) {
            let senders = sets.iter().fold(0, |senders, set| senders | set.word(first));
            buffers.sending.insert_word(first, senders);
            in_block += senders.count_ones() as usize;
            if U::LANES > 1 {
                let is_full =
                    sources.iter().all(|(_, set, subgraph)| set.word(first) == subgraph.word(first));
                let word = u64::from(is_full) << (first / 64 % 64);
                settled |= word;
                if were_settled & word == 0 {
                    // SAFETY: the pass's lock is held, and each block goes to one thread.
                    empty_other_lanes::<U>(unsafe { buffers.outbox.share() }, first, senders, &sending);
                }
            }
        }
        buffers.settled[block].store(settled, Relaxed);
        count.fetch_add(in_block, Relaxed);
    });
    Gathered { lanes: sending.iter().map(|(lane, _)| 1 << lane).sum(), senders: count.into_inner() }
}

/// Leaves in the outbox of each of a word's `senders` only the lanes in which it sends.
#[inline]
fn empty_other_lanes<U: Update>(
    outbox: &[Cell<U::Wire>],
    first: usize,
    senders: u64,
    sending: &[(usize, &Bits)],
) {
    let write = |master: usize, lanes: u64| outbox[master].update(|written| U::outgoing(written, lanes));
    if senders.count_ones() <= FEW {
        for master in ones(first, senders) {
            write(master, sending.iter().map(|(lane, set)| u64::from(set.contains(master)) << lane).sum());
        }
        return;
    }
    let mut square = [0; 64];
    sending.iter().for_each(|(lane, set)| square[*lane] = set.word(first));
    transpose(&mut square);
    for bit in ones(0, senders) {
        prefetch(outbox, first + bit + 64);
        write(first + bit, square[bit]);
    }
}

/// The masters that are a target of any participant.
pub(super) fn unite_targets<'a, U: Update>(
    buffers: &'a Buffers<U>,
    engine: &mut Engine,
    participants: &[Participant],
) -> &'a Bits {
    let united = buffers.targets.get_or_init(|| engine.context.new_set());
    engine.clear(&[united]);
    let sets: Vec<&Bits> = participants.iter().map(|participant| participant.targets).collect();
    for_each_block(&engine.context, &sets, Grain::Words, |block, occupied, _| {
        for first in words_of(block, occupied) {
            united.insert_word(first, sets.iter().fold(0, |targets, set| targets | set.word(first)));
        }
    });
    united
}

/// Tells each participant which of its targets were reached, and forgets that. No mirror may be marked as reached.
pub(super) fn distribute<U: Update>(buffers: &Buffers<U>, engine: &mut Engine, participants: &[Participant]) {
    let grain = if U::LANES == 1 { Grain::Words } else { Grain::Members };
    for_each_block(&engine.context, &[&buffers.reached], grain, |block, occupied, _| {
        // SAFETY: the pass's lock is held, and nothing writes the inboxes.
        let inbox = unsafe { buffers.inbox.share() };
        for first in words_of(block, occupied) {
            let reached = buffers.reached.word(first);
            let tell = |participant: &Participant, reached: u64| {
                if reached != 0 {
                    participant.reached.insert_word(first, reached & participant.targets.word(first));
                }
            };
            if !U::IS_MASK {
                participants.iter().for_each(|participant| tell(participant, reached));
                continue;
            }
            let mut square = [0; 64];
            if reached.count_ones() <= FEW {
                for bit in ones(0, reached) {
                    ones(0, inbox[first + bit].get().lanes()).for_each(|lane| square[lane] |= 1 << bit);
                }
            } else {
                ones(0, reached).for_each(|bit| square[bit] = inbox[first + bit].get().lanes());
                transpose(&mut square);
            }
            participants.iter().for_each(|participant| tell(participant, square[participant.lane]));
        }
        buffers.reached.clear_block(block);
    });
}
