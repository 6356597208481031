//! What a walk's edges do to the shares that cross them: nothing, stop some lanes, or multiply them by [weights](super::weights).
//!
//! It happens where a row is summed, so at a merging mirror before the wire, and at a read copy or a phantom after it.

use std::ops::Range;

use phantom_layout::Entry;

use super::Lanes;
use super::code::Code;
use super::weights::{Effects, Weights};
use crate::edge_masks::{LaneEdges, Masks, Meaning};
use crate::graph::Graph;

/// The edges of a walk.
pub(super) enum Edges {
    All,
    Masked(LaneEdges),
    Weighted(Weights),
}

/// The same, for the entries of one list.
#[derive(Clone, Copy)]
pub(super) enum Listed<'a> {
    All,
    Masked(Masks<'a>),
    /// With the edges' numbers by position.
    Weighted(&'a Weights, &'a [u32]),
    /// The entries are terminals of this side.
    WeightedTerminals(&'a Weights, usize),
}

impl Edges {
    /// Those of a walk's lanes.
    pub fn of(graph: &mut Graph, lanes: &Lanes) -> Self {
        match graph.edge_masks(&lanes.jobs, Meaning::Edge) {
            Some(masks) => Self::Masked(masks.whole()),
            None if lanes.scales.is_empty() => Self::All,
            None => Self::Weighted(Weights::new(graph, lanes)),
        }
    }

    pub fn masks(&self) -> Option<&LaneEdges> {
        if let Self::Masked(masks) = self { Some(masks) } else { None }
    }

    /// Those of a side's `neighbours`, `terminals_of` and `members`.
    pub fn listed(&self, side: usize) -> [Listed<'_>; 3] {
        match self {
            Self::All => [Listed::All; 3],
            Self::Masked(it) => {
                [it.neighbours(side), it.terminals(side), it.members(side)].map(Listed::Masked)
            }
            Self::Weighted(it) => [
                Listed::Weighted(it, &it.numbers.neighbours[side]),
                Listed::WeightedTerminals(it, side),
                Listed::Weighted(it, &it.numbers.members[side]),
            ],
        }
    }
}

/// A row with zeros in place of the lanes that a mask lacks.
#[inline(always)]
pub(super) fn masked<C: Code, const W: usize>(mut row: [C; W], lanes: u16) -> [C; W] {
    // Testing the bits themselves makes the compiler branch on the highest.
    static KEPT_WORDS: [[[u32; 8]; 256]; 2] = [kept_words(1), kept_words(2)];
    let words_a_lane = size_of::<C>() / size_of::<u32>();
    for (part, words) in bytemuck::cast_slice_mut::<C, u32>(&mut row).chunks_mut(8).enumerate() {
        let kept = &KEPT_WORDS[words_a_lane - 1][usize::from((lanes >> (part * 8 / words_a_lane)) as u8)];
        words.iter_mut().zip(kept).for_each(|(word, kept)| *word &= kept);
    }
    row
}

/// For each mask of eight lanes, ones in those of the first eight words whose lane it has.
const fn kept_words(words_a_lane: usize) -> [[u32; 8]; 256] {
    let mut table = [[0; 8]; 256];
    let mut i = 0;
    while i < 256 * 8 {
        table[i / 8][i % 8] = (((i / 8) >> (i % 8 / words_a_lane)) as u32 & 1).wrapping_neg();
        i += 1;
    }
    table
}

impl Effects {
    /// Appends those of the entries at some positions.
    #[inline]
    pub fn extend(&mut self, listed: Listed, positions: Range<usize>, entries: &[Entry]) {
        match listed {
            Listed::All => {}
            Listed::Masked(masks) => masks.append_to(&mut self.lanes, positions, entries),
            Listed::Weighted(weights, numbers) => weights.append_edges(self, numbers, positions),
            Listed::WeightedTerminals(weights, side) => weights.append_terminals(self, side, entries),
        }
    }
}
