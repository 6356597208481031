//! A radix sort of messages by their message slot, in a few passes that take no branch.

/// The number of a message, and the mirror or terminal that it is for.
#[derive(Clone, Copy, Default)]
pub(super) struct Note {
    pub to: u32,
    pub message: u32,
}

/// A pass's counts fit in a core's first cache, as do the places that it writes to.
const DIGIT_BITS: u32 = 11;

/// Below this many, clearing the counts costs more than comparing.
const FEW: usize = 200;

/// Sorts notes whose `slot` is below `limit`, and keeps the order of those for one slot.
pub(crate) fn sort<'a, T: Copy>(
    mut notes: &'a mut [T],
    mut spare: &'a mut [T],
    limit: usize,
    slot: impl Fn(&T) -> u32,
) -> &'a [T] {
    if notes.len() < FEW {
        notes.sort_by_key(slot);
        return notes;
    }
    let bits = usize::BITS - limit.leading_zeros();
    let width = bits.div_ceil(bits.div_ceil(DIGIT_BITS));
    spare = &mut spare[..notes.len()];
    for shift in (0..bits).step_by(width as usize) {
        let digit = |note: &T| (slot(note) >> shift & ((1 << width) - 1)) as usize % (1 << DIGIT_BITS);
        let mut places = [0u32; 1 << DIGIT_BITS];
        notes.iter().for_each(|note| places[digit(note)] += 1);
        places[..1 << width].iter_mut().fold(0, |before, count| before + std::mem::replace(count, before));
        for note in &*notes {
            let place = &mut places[digit(note)];
            spare[*place as usize] = *note;
            *place += 1;
        }
        std::mem::swap(&mut notes, &mut spare);
    }
    notes
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn notes_come_out_by_slot_and_otherwise_in_their_order(
            slots in prop::collection::vec(any::<u32>(), 0..1000), limit in 1..1u32 << 31, narrower in 0..31u32,
        ) {
            let limit = (limit >> narrower).max(1);
            let mut notes: Vec<_> = slots.iter().zip(0..).map(|(slot, message)| Note { to: slot % limit, message }).collect();
            let pairs = |notes: &[Note]| notes.iter().map(|note| (note.to, note.message)).collect::<Vec<_>>();
            let mut expected = pairs(&notes);
            expected.sort();
            prop_assert_eq!(pairs(sort(&mut notes, &mut [Note::default(); 1000], limit as usize, |note| note.to)), expected);
        }
    }
}
