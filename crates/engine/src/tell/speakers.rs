//! Who speaks in a superstep, and in which tasks.

use std::ops::Range;

use phantom_layout::Lists;

use crate::vertex::Vertex;

/// Entries in one task. More would merge more words, but their notes would not stay in a core's own cache.
const WEIGHT: usize = 1 << 16;

#[derive(Clone, Copy)]
pub(super) struct Speaker {
    pub owner: u32,
    /// About the entries in its rows, and no fewer than those on either side.
    weight: u32,
    pub word: u16,
}

impl Speaker {
    #[inline]
    pub fn new(Vertex { owner, layout, .. }: Vertex, word: u16) -> Self {
        // A hub's edges are mostly listed on other nodes. For the rest, one read will do in place of four.
        let lists = layout.sides.iter().flat_map(|side| [&side.neighbours, &side.terminals_of]);
        let weight = match layout.degrees[owner].undirected as usize {
            degree @ ..1024 => degree,
            _ => lists.map(|lists| lists.span(owner..owner + 1).len()).sum(),
        };
        Self { owner: owner as u32, weight: weight.try_into().unwrap_or(u32::MAX), word }
    }

    /// Its time, counted in entries. Finding a row takes as long as reading a few dozen.
    pub fn cost(&self) -> usize {
        self.weight as usize + 32
    }
}

/// Given how many have words of each urgency, the least word that leaves at most `most` speakers, or only the most urgent.
pub(super) fn least_to_speak(urgencies: &[[u64; 256]], most: u64) -> u16 {
    let mut speakers = 0;
    for urgency in (0..256).rev() {
        let more: u64 = urgencies.iter().map(|counts| counts[urgency]).sum();
        if speakers > 0 && speakers + more > most {
            return (urgency as u16 + 1) << 8;
        }
        speakers += more;
    }
    0
}

/// Some speakers, or one of several equal parts of a hub's rows.
pub(super) struct Task<'a> {
    pub speakers: &'a [Speaker],
    pub part: usize,
    pub parts: usize,
    pub weight: usize,
    /// Whether the owners here have yet to hear.
    pub local: bool,
}

impl Task<'_> {
    /// Calls `visit` with the positions of its part of each speaker's row, and that speaker's word.
    #[inline]
    pub fn for_rows(&self, lists: &Lists, mut visit: impl FnMut(Range<usize>, u32)) {
        let owner = |speaker: &Speaker| speaker.owner as usize;
        lists.for_rows(self.speakers, owner, |i, row| {
            let cut = |part| row.start + row.len() * part / self.parts;
            visit(
                if self.parts > 1 { cut(self.part)..cut(self.part + 1) } else { row },
                self.speakers[i].word.into(),
            );
        });
    }
}

/// Cuts the speakers into tasks. Those who `whispered` have been heard on this node.
pub(super) fn tasks<'a>(lists: &'a [Vec<Speaker>], whispered: &'a [Speaker]) -> Vec<Task<'a>> {
    let mut tasks = Vec::new();
    for (mut rest, local) in lists.iter().map(|list| (&list[..], true)).chain([(whispered, false)]) {
        while let Some(first) = rest.first() {
            let (mut weight, mut count) = (first.weight as usize, 1);
            while let Some(next) = rest.get(count)
                && weight + next.weight as usize <= WEIGHT
            {
                (weight, count) = (weight + next.weight as usize, count + 1);
            }
            let ((speakers, later), parts) = (rest.split_at(count), weight.div_ceil(WEIGHT));
            tasks.extend((0..parts).map(|part| Task {
                speakers,
                part,
                parts,
                weight: weight / parts,
                local,
            }));
            rest = later;
        }
    }
    tasks
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_most_urgent_always_speak_and_others_while_there_is_room() {
        let mut counts = [0; 256];
        (counts[255], counts[7], counts[0]) = (5, 2, 1);
        let speaking = |most| (0..256).filter(move |&i| i << 8 >= least_to_speak(&[counts; 2], most));
        let speakers = |most| speaking(most).map(|i| 2 * counts[usize::from(i)]).sum::<u64>();
        assert_eq!([0, 13, 14, 15, 16].map(speakers), [10, 10, 14, 14, 16]);
    }
}
