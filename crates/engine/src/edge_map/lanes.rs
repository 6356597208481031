//! Between tasks and lanes.
//!
//! A task keeps its senders and receivers as sets of its own, while the kernels want one update for each vertex.
//! For 64 vertices and up to 64 lanes, going from one to the other is the transposition of a square of bits.

use crate::bits::{BLOCK, Bits, ones, transpose};
use crate::buffers::Buffers;
use crate::engine::Engine;
use crate::sweep::for_each_block;
use crate::update::Update;
use crate::vertex::Context;

/// Up to this many vertices of a word are handled one by one, which is quicker than transposing all 64.
const FEW: u32 = 4;

/// One task's part in a superstep.
pub(crate) struct Participant<'a> {
    pub lane: usize,
    pub sending: &'a Bits,
    pub targets: &'a Bits,
    /// Is empty, and gets the targets for which a message may have come.
    pub reached: &'a Bits,
}

/// Marks every master that sends in any lane, and empties its other lanes. Returns the lanes in which any sends.
pub(super) fn gather<U: Update>(
    buffers: &Buffers<U>,
    engine: &mut Engine,
    sending: &[(usize, &Bits)],
) -> u64 {
    let masters = engine.context.masters();
    let sending: Vec<_> = sending.iter().filter(|(_, set)| set.any(0..masters)).collect();
    let sets: Vec<&Bits> = sending.iter().map(|(_, set)| *set).collect();
    for_each_block(&engine.context, &sets, |block, occupied, _| {
        // SAFETY: the pass's lock is held, and each block goes to one thread.
        let outbox = unsafe { buffers.outbox.share() };
        let write = |master: usize, lanes: u64| outbox[master].update(|written| U::outgoing(written, lanes));
        for first in ones(0, occupied).map(|word| block * BLOCK + word * 64) {
            let senders = sets.iter().fold(0, |senders, set| senders | set.word(first));
            buffers.sending.insert_word(first, senders);
            if U::LANES == 1 {
                continue;
            }
            if senders.count_ones() <= FEW {
                for master in ones(first, senders) {
                    let lanes = sending.iter().map(|(lane, set)| u64::from(set.contains(master)) << lane);
                    write(master, lanes.sum());
                }
            } else {
                let mut square = [0; 64];
                sending.iter().for_each(|(lane, set)| square[*lane] = set.word(first));
                transpose(&mut square);
                ones(0, senders).for_each(|bit| write(first + bit, square[bit]));
            }
        }
    });
    sending.iter().map(|(lane, _)| 1 << lane).sum()
}

/// The masters that are a target of any participant.
pub(super) fn unite_targets(context: &Context, participants: &[Participant]) -> Bits {
    let united = Bits::new(context.masters());
    let sets: Vec<&Bits> = participants.iter().map(|participant| participant.targets).collect();
    for_each_block(context, &sets, |block, occupied, _| {
        for first in ones(0, occupied).map(|word| block * BLOCK + word * 64) {
            united.insert_word(first, sets.iter().fold(0, |targets, set| targets | set.word(first)));
        }
    });
    united
}

/// Tells each participant which of its targets were reached. No mirror may be marked as reached any more.
pub(super) fn distribute<U: Update>(buffers: &Buffers<U>, engine: &mut Engine, participants: &[Participant]) {
    for_each_block(&engine.context, &[&buffers.reached], |block, occupied, _| {
        // SAFETY: the pass's lock is held, and nothing writes the inboxes.
        let inbox = unsafe { buffers.inbox.share() };
        for first in ones(0, occupied).map(|word| block * BLOCK + word * 64) {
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
    });
}
