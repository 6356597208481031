//! The end of a superstep: a reduction up each [tree](super::tree), one exchange among their roots, and a broadcast down.
//!
//! Going up, a subtree reports how many batches it sent to each rank. Coming down, each rank learns how many to
//! expect. So nobody acknowledges a batch, nobody sends an empty one, and the barrier runs while the last batches
//! are still on their way. The consumers' own value, such as a count of active vertices, is reduced with the counts.

use std::collections::BTreeMap;
use std::ops::Range;

use phantom_runtime::varint;

use super::Merge;
use super::route::{Hop, LEGS, Leg};

/// How many batches go to each rank on each leg. Zeros at the end are left out, so an idle superstep allocates nothing.
#[derive(Default)]
pub(super) struct Counts(Vec<u32>);

impl Counts {
    fn index(hop: Hop) -> usize {
        hop.neighbour * LEGS + hop.leg as usize
    }

    pub fn add(&mut self, hop: Hop) {
        self.add_at(Self::index(hop), 1);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn add_at(&mut self, index: usize, count: u32) {
        if self.0.len() <= index {
            self.0.resize(index + 1, 0);
        }
        self.0[index] = self.0[index].wrapping_add(count);
    }

    /// The counts of some ranks that are not zero, each after its index.
    fn of(&self, ranks: Range<usize>) -> impl Iterator<Item = (usize, u32)> {
        let indices = self.0.iter().copied().enumerate().take(ranks.end * LEGS).skip(ranks.start * LEGS);
        indices.filter(|&(_, count)| count > 0)
    }

    fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(count, &more)| *count = count.wrapping_add(more));
    }
}

/// What a subtree reports to its parent, or a root to the others, and what each root then broadcasts.
pub(super) struct Report {
    pub counts: Counts,
    /// The consumers' values, merged.
    pub value: Vec<u8>,
    pub last_to_arrive: usize,
}

impl Report {
    /// Writes the value, and then each count of `ranks` that is not zero, after the gap from the index of the last.
    pub fn encode(&self, ranks: Range<usize>, out: &mut Vec<u8>) {
        varint::put(out, self.value.len() as u64);
        out.extend_from_slice(&self.value);
        let mut previous = 0;
        for (index, count) in self.counts.of(ranks) {
            varint::put(out, (index - previous) as u64);
            varint::put(out, count.into());
            previous = index;
        }
    }

    pub fn decode(mut bytes: &[u8], members: usize, last_to_arrive: usize) -> Option<Self> {
        let len = varint::read(&mut bytes)? as usize;
        let (value, mut bytes) = bytes.split_at_checked(len)?;
        let mut counts = Counts::default();
        let mut index = 0usize;
        while !bytes.is_empty() {
            index = index
                .checked_add(varint::read(&mut bytes)? as usize)
                .filter(|&index| index < members * LEGS)?;
            counts.add_at(index, varint::read(&mut bytes)?.try_into().ok()?);
        }
        Some(Self { counts, value: value.to_vec(), last_to_arrive })
    }

    /// How many batches `rank` must receive on `leg`.
    pub fn expected(&self, rank: usize, leg: Leg) -> usize {
        self.counts.0.get(Counts::index(Hop { neighbour: rank, leg })).map_or(0, |&count| count as usize)
    }
}

/// The reports that one member collects in one superstep: its own, and one from each child or from each other root.
#[derive(Default)]
pub(super) struct Reduction {
    /// By rank.
    reports: BTreeMap<usize, Report>,
    /// Set when this member arrives.
    merge: Option<Merge>,
    last_to_arrive: usize,
    complete: bool,
}

impl Reduction {
    pub fn has_arrived(&self) -> bool {
        self.merge.is_some()
    }

    pub fn arrive(&mut self, rank: usize, report: Report, merge: Merge) {
        assert!(self.merge.replace(merge).is_none(), "a node arrives once in each superstep");
        self.add(rank, report);
    }

    /// Adds a report, unless it is a replay.
    pub fn add(&mut self, from: usize, report: Report) {
        if !self.complete && !self.reports.contains_key(&from) {
            self.last_to_arrive = report.last_to_arrive;
            self.reports.insert(from, report);
        }
    }

    /// Returns the merged report once this member has arrived and so many `others` have reported, and only once.
    ///
    /// Values merge in rank order whatever order they came in, so a sum of floats has the same bits in every run.
    pub fn take_if_complete(&mut self, others: usize) -> Option<(Report, Merge)> {
        let merge = self.merge.filter(|_| self.reports.len() > others)?;
        self.complete = true;
        let whole = std::mem::take(&mut self.reports).into_values().reduce(|mut whole, part| {
            merge(&mut whole.value, &part.value);
            whole.counts.merge(&part.counts);
            whole
        })?;
        Some((Report { last_to_arrive: self.last_to_arrive, ..whole }, merge))
    }
}
