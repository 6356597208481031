//! Some of a node's edges, which get numbers of their own.

use phantom_format::columns::{Bitmap, Kind};
use phantom_format::jobs::Wanted;
use phantom_runtime::Workers;

use super::fold::Folded;
use super::values::EdgeValues;

/// The edges that are present in any of some pieces. An edge's new number is how many of them come before it.
pub struct KeptEdges {
    bits: Bitmap,
    /// For each word of those, and for their end, how many are set in earlier words.
    before: Vec<u32>,
}

impl KeptEdges {
    /// Those among so many `edges`, from the pieces of some queries. Each piece has the number of its first.
    pub fn of<'a>(
        queries: impl Iterator<Item = &'a [(usize, Folded)]>,
        edges: usize,
        workers: &Workers,
    ) -> Self {
        let mut words = vec![0; edges.div_ceil(64)];
        for pieces in queries {
            let mut own = EdgeValues::new(Wanted::Presence, Kind::Bool, edges, workers);
            let filling = own.filling();
            workers.map(pieces, |(first, folded)| filling.add_bits(*first, &folded.present));
            drop(filling);
            words.iter_mut().zip(own.bits().into_iter().flatten()).for_each(|(all, own)| *all |= own);
        }
        let before = words
            .iter()
            .chain([&0])
            .scan(0, |count, word| Some(std::mem::replace(count, *count + word.count_ones())));
        Self { before: before.collect(), bits: Bitmap::from_words(words, edges) }
    }

    /// A bit for each of the node's edges.
    pub fn bits(&self) -> &Bitmap {
        &self.bits
    }

    /// How many are kept.
    pub fn count(&self) -> usize {
        self.before[self.before.len() - 1] as usize
    }

    pub(super) fn before(&self, edge: usize) -> usize {
        let earlier = self.bits.words()[edge / 64] & ((1 << (edge % 64)) - 1);
        (self.before[edge / 64] + earlier.count_ones()) as usize
    }
}

impl EdgeValues {
    /// Those of only the `kept` edges, which are numbered in their order, from all that was folded. Each piece has the number of its first
    /// edge among all, and only kept edges are present in it.
    pub fn among(
        kept: &KeptEdges,
        wanted: Wanted,
        kind: Kind,
        pieces: Vec<(usize, Folded)>,
        workers: &Workers,
    ) -> Self {
        let mut values = Self::new(wanted, kind, kept.count(), workers);
        let filling = values.filling();
        workers.map(pieces, |(first, folded)| {
            let present = folded.present.among(&kept.bits().slice(first, folded.present.len()));
            filling.add(kept.before(first), Folded { present, ..folded });
        });
        filling.finish(workers);
        values
    }
}
