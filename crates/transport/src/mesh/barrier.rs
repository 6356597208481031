//! The end of a superstep: one reduction up a tree and one broadcast down.
//!
//! Going up, a subtree reports how many batches it sent to each rank. Coming down, each rank learns how many
//! to expect. So nobody acknowledges a batch, nobody sends an empty one, and the barrier runs while the last
//! batches are still on their way.

use std::collections::BTreeMap;
use std::ops::Range;

use phantom_runtime::varint;

use super::Merge;
use super::route::{Hop, LEGS, Leg, Tree};

/// Batches sent to each hop's far end. It is only as long as its last that is not zero.
#[derive(Default)]
pub(super) struct Counts(Vec<u32>);

impl Counts {
    fn slot(hop: Hop) -> usize {
        hop.neighbour * LEGS + hop.leg as usize
    }

    pub fn add(&mut self, hop: Hop) {
        self.add_at(Self::slot(hop), 1);
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn add_at(&mut self, slot: usize, count: u32) {
        if self.0.len() <= slot {
            self.0.resize(slot + 1, 0);
        }
        self.0[slot] = self.0[slot].wrapping_add(count);
    }

    /// The slots of some ranks that are not zero, with their counts.
    fn of(&self, ranks: Range<usize>) -> impl Iterator<Item = (usize, u32)> {
        let slots = self.0.iter().copied().enumerate().take(ranks.end * LEGS).skip(ranks.start * LEGS);
        slots.filter(|&(_, count)| count > 0)
    }

    fn merge(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(count, &more)| *count = count.wrapping_add(more));
    }
}

/// What travels in either direction.
pub(super) struct Report {
    pub counts: Counts,
    pub tally: Vec<u8>,
    pub last_to_arrive: usize,
}

impl Report {
    /// Writes the tally, and the counts of `ranks` as gaps and values in LEB128.
    pub fn encode(&self, ranks: Range<usize>, out: &mut Vec<u8>) {
        varint::put(out, self.tally.len() as u64);
        out.extend_from_slice(&self.tally);
        let mut previous = 0;
        for (slot, count) in self.counts.of(ranks) {
            varint::put(out, (slot - previous) as u64);
            varint::put(out, count.into());
            previous = slot;
        }
    }

    pub fn decode(mut bytes: &[u8], members: usize, last_to_arrive: usize) -> Option<Self> {
        let len = varint::read(&mut bytes)? as usize;
        let (tally, mut bytes) = bytes.split_at_checked(len)?;
        let (mut counts, mut slot) = (Counts::default(), 0usize);
        while !bytes.is_empty() {
            slot =
                slot.checked_add(varint::read(&mut bytes)? as usize).filter(|&slot| slot < members * LEGS)?;
            counts.add_at(slot, varint::read(&mut bytes)?.try_into().ok()?);
        }
        Some(Self { counts, tally: tally.to_vec(), last_to_arrive })
    }

    /// How many batches `rank` must receive on `leg`.
    pub fn expected(&self, rank: usize, leg: Leg) -> usize {
        self.counts.0.get(Counts::slot(Hop { neighbour: rank, leg })).map_or(0, |&count| count as usize)
    }
}

/// The way up, at one node, for one superstep.
#[derive(Default)]
pub(super) struct Gathering {
    /// By rank. This node's own report comes first, because it leads its subtree.
    reports: BTreeMap<usize, Report>,
    merge: Option<Merge>,
    last_to_arrive: usize,
    complete: bool,
}

impl Gathering {
    pub fn has_arrived(&self) -> bool {
        self.merge.is_some()
    }

    pub fn arrive(&mut self, rank: usize, report: Report, merge: Merge) {
        assert!(self.merge.replace(merge).is_none(), "a node arrives once in each superstep");
        self.hear(rank, report);
    }

    pub fn hear(&mut self, from: usize, report: Report) {
        if !self.complete && !self.reports.contains_key(&from) {
            self.last_to_arrive = report.last_to_arrive;
            self.reports.insert(from, report);
        }
    }

    /// The whole subtree's report, once. Tallies merge in rank order whatever order they came in, so a sum
    /// of floats has the same bits in every run.
    pub fn complete(&mut self, tree: &Tree) -> Option<Report> {
        let merge = self.merge.filter(|_| self.reports.len() > tree.children.len())?;
        self.complete = true;
        let whole = std::mem::take(&mut self.reports).into_values().reduce(|mut whole, part| {
            merge(&mut whole.tally, &part.tally);
            whole.counts.merge(&part.counts);
            whole
        })?;
        Some(Report { last_to_arrive: self.last_to_arrive, ..whole })
    }
}
