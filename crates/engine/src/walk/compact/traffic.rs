//! What crosses between the nodes' compact copies: each step's values, and before those the edges of the read copies.
//!
//! Both ends of a run of slots give its indices in the same order, so a section names them by their offset in that run.

use std::ops::Range;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::Relaxed};

use phantom_format::groups::GROUP;
use phantom_layout::Layout;
use phantom_runtime::{prefetch, varint};
use phantom_transport::Exchange;

use super::rows::Rows;
use super::{Copies, Shares, Subgraph};
use crate::cells::AHEAD;
use crate::channel::{Traffic, WORTH_FORKING};
use crate::engine::Engine;
use crate::error::Result;
use crate::interleave::interleave;
use crate::lanes::ones;
use crate::merge::Merge;
use crate::vertex::Context;
use crate::walk::code::{Code, Narrow};
use crate::walk::differences::{Codec, Form, Past};
use crate::walk::precision::{DroppedBits, Reading, round_sum};
use crate::walk::slots::{FROM_MIRRORS, PHANTOMS, far_kind};
use crate::walk::tiers::{self, Cuts};
use crate::walk::traffic::{FULL_BATCH, SAMPLES_A_SECTION, sampled};
use crate::walk::trend::{Trend, Trends};

/// The most slots in a section. They fit in what a batch has left once it is full.
pub(super) const SLOTS_A_SECTION: usize = 4096;

/// The slots and entries that make about one batch.
const BATCH_WEIGHT: usize = 1 << 15;

/// Consecutive slots of one lane and one kind, to one peer.
pub(super) struct Section {
    pub lane: usize,
    pub peer: usize,
    pub kind: usize,
    /// How many slots of its lane and kind with its peer come before it.
    pub offset: usize,
    pub indices: Range<usize>,
    /// If they start at merging mirrors, those mirrors' members.
    pub members: Option<Rows>,
}

impl Section {
    pub fn is_of_phantoms(&self) -> bool {
        self.kind == PHANTOMS
    }

    fn write_name(&self, out: &mut Vec<u8>) {
        for number in [3 * self.lane + self.kind, self.offset, self.indices.len()] {
            varint::put(out, number as u64);
        }
    }
}

/// Deals sections to batches, in which lane follows lane.
pub(super) fn batches(mut sections: Vec<Section>, layout: &Layout) -> Vec<Vec<Section>> {
    sections.sort_by_key(|section| (section.peer, section.lane));
    let mut batches: Vec<Vec<Section>> = Vec::new();
    let mut weight = 0;
    for section in sections {
        if weight >= BATCH_WEIGHT || batches.last().is_none_or(|last| last[0].peer != section.peer) {
            batches.push(Vec::new());
            weight = 0;
        }
        weight += section.indices.len() + section.members.as_ref().map_or(0, Rows::len);
        batches.last_mut().expect("one has just been made").push(section);
    }
    interleave(batches, layout.numbering.rank(), |sections| sections[0].peer)
}

/// Sends some sections in as few batches as hold them. Each batch has what `begin` writes, and then each section's name and
/// what `write` adds.
fn send<'a>(
    sections: impl Iterator<Item = &'a Section>,
    exchange: &Exchange,
    begin: impl Fn(&mut Vec<u8>),
    mut write: impl FnMut(&Section, &mut Vec<u8>),
) {
    let mut sections = sections.peekable();
    while let Some(peer) = sections.peek().map(|section| section.peer) {
        let mut out = exchange.buffer(FULL_BATCH + (20 << 10));
        begin(&mut out);
        while let Some(section) = sections.next_if(|_| out.len() < FULL_BATCH) {
            section.write_name(&mut out);
            write(section, &mut out);
        }
        exchange.send(peer, out);
    }
}

impl Copies {
    /// Sends the shares down the message slots, and merges a value across the cluster at the barrier.
    pub async fn send<M: Merge>(
        &mut self,
        engine: &mut Engine,
        shares: &Shares,
        readings: &[Reading],
        value: M,
    ) -> Result<M> {
        let has_bases = self.dropped_bits.is_some();
        let dropped_bits = *self.dropped_bits.get_or_insert_with(|| Reading::dropped_from_narrow(readings));
        let open = Reading::lanes(readings);
        let trends = Trends::default();
        let mut step = Step { copies: self, shares, open, has_bases, dropped_bits, trends, packed: 0.into() };
        step.fit_trends();
        let total = engine.channel.exchange(&step, &[value]).await?;
        engine.channel.report.work += step.packed.into_inner();
        Ok(total[0])
    }

    /// The lane and the indices of the slots that a peer has named, which end on this side.
    fn read_name(&self, side: usize, peer: usize, bytes: &mut &[u8]) -> Option<(usize, Range<usize>)> {
        let mut number = || varint::read_u32(bytes).map(|number| number as usize);
        let lane_and_kind = number()?;
        let lane = lane_and_kind / 3;
        let all = &self.lanes.get(lane)?.slots[side][peer][far_kind(lane_and_kind % 3)];
        let first = all.start + number()?;
        let indices = first..first + number()?;
        (indices.end <= all.end).then_some((lane, indices))
    }
}

/// One step's traffic.
struct Step<'a> {
    copies: &'a Copies,
    shares: &'a Shares,
    /// The lanes that still travel.
    open: u16,
    /// Whether the values are those of the last step.
    has_bases: bool,
    dropped_bits: DroppedBits,
    /// Those of the values that leave.
    trends: Trends,
    /// How many values it has packed.
    packed: AtomicU64,
}

/// What a thread reuses from batch to batch.
#[derive(Default)]
struct Scratch {
    codec: Codec,
    sums: Vec<f64>,
}

impl Step<'_> {
    /// Fits each lane's trend to some of its sections.
    fn fit_trends(&mut self) {
        if !self.has_bases {
            return;
        }
        let mut scratch = Scratch::default();
        let mut samples = Default::default();
        let mut by_lane = vec![Vec::new(); self.copies.lanes.len()];
        self.copies.batches.iter().flatten().for_each(|section| by_lane[section.lane].push(section));
        for sections in ones(self.open).map(|lane| &by_lane[lane]) {
            for section in sampled(sections.len()).map(|random| sections[random % sections.len()]) {
                self.gather(section, &mut scratch);
                // SAFETY: the step is borrowed exclusively.
                let form = unsafe { self.form(section.lane, section.indices.clone(), &self.trends) };
                scratch.codec.sample(form, SAMPLES_A_SECTION, &mut samples);
            }
        }
        self.trends = Trends(samples.map(|samples| Trend::fit(&samples)));
    }

    /// How some slots' values travel.
    ///
    /// # Safety
    /// No other thread may be at work on those slots.
    unsafe fn form<'a>(&'a self, lane: usize, indices: Range<usize>, trends: &'a Trends) -> Form<'a> {
        if !self.has_bases {
            return Form::Rounded(&self.dropped_bits);
        }
        let Subgraph { changes, degrees, .. } = &self.copies.lanes[lane];
        // SAFETY: by the caller's promise.
        let changes = unsafe { &changes.share()[indices.start - degrees.len()..][..indices.len()] };
        Form::Misses(&self.dropped_bits, Past { trends, changes })
    }

    /// Gives the codec a section's values and bases.
    fn gather(&self, section: &Section, Scratch { codec, sums }: &mut Scratch) {
        let shares = &self.shares.lanes[section.lane].shares;
        let last = &self.copies.lanes[section.lane].values;
        let slots = &last[section.indices.clone()];
        let [values, bases] = codec.begin_column(section.lane, slots.len());
        if let Some(members) = &section.members {
            sums.resize(slots.len(), 0.0);
            members.add_up(shares, sums);
            let dropped = self.dropped_bits[section.lane];
            for (value, sum) in values.iter_mut().zip(&*sums) {
                *value = bytemuck::cast(Narrow::of(round_sum(sum * Narrow::SCALE, dropped)));
            }
            return load_all(slots, bases);
        }
        let master = |slot: &AtomicU32| slot.load(Relaxed) as usize;
        for (position, (value, base)) in values.iter_mut().zip(bases).enumerate() {
            if let Some(later) = slots.get(position + AHEAD / 2).map(master) {
                prefetch(shares, later);
                prefetch(last, later);
            }
            *value = shares[master(&slots[position])].load(Relaxed);
            *base = last[master(&slots[position])].load(Relaxed);
        }
    }

    fn read(&self, from: usize, mut bytes: &[u8], codec: &mut Codec) -> Option<()> {
        let trends = Trends::read(&mut bytes)?;
        while !bytes.is_empty() {
            let (lane, indices) = self.copies.read_name(1 - self.copies.side, from, &mut bytes)?;
            let slots = &self.copies.lanes[lane].values[indices.clone()];
            load_all(slots, codec.begin_column(lane, slots.len())[1]);
            // SAFETY: a slot gets one value in a step.
            codec.read(unsafe { self.form(lane, indices, &trends) }, &mut bytes)?;
            store_all(&codec.values, slots);
        }
        Some(())
    }
}

impl Traffic for Step<'_> {
    type Scratch = Scratch;

    const LARGE_BATCH: usize = 4 << 10;

    fn tasks(&self) -> usize {
        self.copies.batches.len()
    }

    fn heavy(&self) -> bool {
        self.copies.work >= 2 * WORTH_FORKING
    }

    fn produce(&self, task: usize, scratch: &mut Scratch, exchange: &Exchange) {
        let sections = self.copies.batches[task].iter().filter(|section| self.open >> section.lane & 1 == 1);
        let write = |section: &Section, out: &mut Vec<u8>| {
            self.gather(section, scratch);
            if section.members.is_some() {
                store_all(
                    &scratch.codec.values,
                    &self.copies.lanes[section.lane].values[section.indices.clone()],
                );
            }
            self.packed.fetch_add(section.indices.len() as u64, Relaxed);
            // SAFETY: in a step, only one section gathers a slot.
            scratch
                .codec
                .write(unsafe { self.form(section.lane, section.indices.clone(), &self.trends) }, out);
        };
        send(sections, exchange, |out| self.trends.write(out), write);
    }

    fn consume(&self, from: usize, bytes: &[u8], scratch: &mut Scratch, _: bool) {
        self.read(from, bytes, &mut scratch.codec).expect("a batch is as it was written");
    }
}

/// Each read copy tells its master how many edges it serves.
pub(super) struct Counting<'a> {
    copies: &'a Copies,
    batches: Vec<Vec<Section>>,
}

impl<'a> Counting<'a> {
    /// The copies have the counts in place of their values.
    pub fn new(context: &Context, copies: &'a Copies) -> Self {
        let mut sections = Vec::new();
        for (lane, copy) in copies.lanes.iter().enumerate() {
            for (peer, slots) in copy.slots[1 - copies.side].iter().enumerate() {
                let all = &slots[FROM_MIRRORS];
                sections.extend(all.clone().step_by(SLOTS_A_SECTION).map(|first| {
                    let indices = first..all.end.min(first + SLOTS_A_SECTION);
                    Section {
                        lane,
                        peer,
                        kind: FROM_MIRRORS,
                        offset: first - all.start,
                        indices,
                        members: None,
                    }
                }));
            }
        }
        Self { copies, batches: batches(sections, &context.layout) }
    }

    fn read(&self, from: usize, mut bytes: &[u8], counts: &mut Vec<u32>) -> Option<()> {
        while !bytes.is_empty() {
            let (lane, indices) = self.copies.read_name(self.copies.side, from, &mut bytes)?;
            tiers::read(&mut bytes, indices.len(), counts, 0)?;
            let values = &self.copies.lanes[lane].values;
            for (master, &count) in values[indices].iter().zip(&*counts) {
                values[master.load(Relaxed) as usize].fetch_add(count, Relaxed);
            }
        }
        Some(())
    }
}

impl Traffic for Counting<'_> {
    type Scratch = Vec<u32>;

    fn tasks(&self) -> usize {
        self.batches.len()
    }

    fn heavy(&self) -> bool {
        self.copies.work >= 2 * WORTH_FORKING
    }

    fn produce(&self, task: usize, counts: &mut Vec<u32>, exchange: &Exchange) {
        let write = |section: &Section, out: &mut Vec<u8>| {
            let len = section.indices.len();
            counts.resize(len + GROUP, 0);
            load_all(&self.copies.lanes[section.lane].values[section.indices.clone()], counts);
            let cuts = Cuts::suiting(&counts[..len]);
            tiers::write(counts, len, cuts, out);
        };
        send(self.batches[task].iter(), exchange, |_| (), write);
    }

    fn consume(&self, from: usize, bytes: &[u8], counts: &mut Vec<u32>, _: bool) {
        self.read(from, bytes, counts).expect("a batch is as it was written");
    }
}

fn load_all(cells: &[AtomicU32], numbers: &mut [u32]) {
    numbers.iter_mut().zip(cells).for_each(|(number, cell)| *number = cell.load(Relaxed));
}

fn store_all(numbers: &[u32], cells: &[AtomicU32]) {
    cells.iter().zip(numbers).for_each(|(cell, &number)| cell.store(number, Relaxed));
}
