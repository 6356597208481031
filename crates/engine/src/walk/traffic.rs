//! The first half of a step: every message slot carries its value to the other node.
//!
//! Where slots *remember*, the receiver keeps each slot's value, and only its difference from the last one travels. The
//! sender's base is what its master held a step ago, or what its merging mirror summed then. The transport delivers each
//! batch once, and a pass that resumes starts from bases of zero, so both ends always have the same base. Where slots
//! do not remember, whole values travel, and are added to their masters' inboxes as they arrive.

use std::cell::Cell;
use std::convert::identity;
use std::ops::Range;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU16, AtomicU64};

use phantom_runtime::prefetch;
use phantom_transport::Exchange;

use super::amounts::{Amounts, Half};
use super::blocks;
use super::code::{Code, Format, for_format};
use super::differences::{Codec, Form, Past};
use super::precision::{DroppedBits, round_sum};
use super::route::{Route, Section};
use super::slots::SlotRun;
use super::trend::{Changes, Trend, Trends};
use crate::cells::AHEAD;
use crate::channel::{Traffic, WORTH_FORKING};
use crate::scatter::{Sink, Staging, Stripes};
use crate::vertex::Context;

/// A batch is sent once it has this many bytes.
pub(super) const FULL_BATCH: usize = 44 << 10;

/// Trends are fitted to at most so many sections, and to about so many values of each lane in each.
const SAMPLED_SECTIONS: usize = 8;
pub(super) const SAMPLES_A_SECTION: usize = 24;

/// What is left for a step to do.
pub(super) struct Left {
    /// Positions among the route's batches.
    pub batches: Vec<usize>,
    pub arrived: Vec<(usize, Vec<u8>)>,
}

/// A scattered number for each of so many sections that trends are to be fitted to.
pub(super) fn sampled(sections: usize) -> impl Iterator<Item = usize> {
    (1..=sections.div_ceil(32).min(SAMPLED_SECTIONS) as u32)
        .map(|turn| turn.wrapping_mul(0x9e37_79b9) as usize)
}

/// One step's traffic.
pub(super) struct Step<'a> {
    pub context: &'a Context,
    pub stripes: &'a Stripes,
    pub route: &'a Route,
    pub amounts: &'a Amounts,
    pub format: Format,
    /// Where the masters' values are.
    pub half: Half,
    /// By mark.
    pub lanes: &'a [AtomicU16],
    /// The lanes that still travel.
    pub open: u16,
    /// Whether every slot remembers the last step's value, and the other half has the masters'.
    pub has_bases: bool,
    /// Present if the numbers are narrow, and slots remember.
    pub changes: Option<&'a Changes>,
    pub dropped_bits: DroppedBits,
    /// How many slots have been packed.
    pub packed: &'a AtomicU64,
}

/// All of a step that was not done [ahead](super::ahead).
pub(super) struct Rest<'a> {
    step: Step<'a>,
    left: Left,
    /// Those of the values that leave.
    trends: Trends,
}

impl<'a> Rest<'a> {
    pub fn new(step: Step<'a>, left: Left) -> Self {
        // SAFETY: it owns the step.
        Self { trends: unsafe { step.fit_trends(&left.batches) }, step, left }
    }
}

/// What a thread reuses from batch to batch.
#[derive(Default)]
pub(super) struct Scratch {
    blocks: blocks::Scratch,
    codec: Codec,
    /// The positions of those of a section's slots that carry any lane. The other lists have an item for each of them.
    live: Vec<u32>,
    lanes: Vec<u16>,
    masters: Vec<u32>,
    rows: Vec<u32>,
}

impl Traffic for Rest<'_> {
    type Scratch = Scratch;

    const LARGE_BATCH: usize = 4 << 10;

    fn tasks(&self) -> usize {
        self.left.batches.len().max(self.left.arrived.len())
    }

    fn heavy(&self) -> bool {
        let side = &self.step.context.layout.sides[self.step.route.side];
        side.members.len() + side.terminal_count() >= 2 * WORTH_FORKING || self.left.arrived.len() > 1
    }

    /// What came early is read between the batches that leave, so that the links have work meanwhile.
    fn produce(&self, task: usize, scratch: &mut Scratch, exchange: &Exchange) {
        let share = |len: usize| task * len / self.tasks()..(task + 1) * len / self.tasks();
        for &batch in &self.left.batches[share(self.left.batches.len())] {
            self.step.send(batch, &self.trends, scratch, exchange);
        }
        for (from, bytes) in &self.left.arrived[share(self.left.arrived.len())] {
            self.consume(*from, bytes, scratch, false);
        }
    }

    fn consume(&self, from: usize, mut bytes: &[u8], scratch: &mut Scratch, alone: bool) {
        let step = &self.step;
        let trends = Trends::read(&mut bytes).expect("a batch is as it was written");
        while !bytes.is_empty() {
            let read = for_format!(
                step.format,
                step.amounts.width,
                step.read(from, &trends, &mut bytes, scratch, alone)
            );
            read.expect("a batch is as it was written");
        }
    }
}

impl Step<'_> {
    /// Sends one of the route's batches. No other thread may be given the same in this step.
    pub fn send(&self, number: usize, trends: &Trends, scratch: &mut Scratch, exchange: &Exchange) {
        let mut batch = None;
        let sections = &self.route.batches[number];
        for (position, section) in sections.iter().enumerate() {
            if for_format!(self.format, self.amounts.width, self.gather(section, scratch, true)) {
                let out = batch.get_or_insert_with(|| {
                    let mut out = exchange.buffer(FULL_BATCH + (20 << 10));
                    trends.write(&mut out);
                    out
                });
                self.packed.fetch_add(scratch.live.len() as u64, Relaxed);
                section.slots.write(&self.context.layout, out);
                // SAFETY: in a step, only one section gathers a slot.
                let form = unsafe { self.form(&section.slots, trends) };
                scratch.codec.write(form, out);
            }
            let is_last = position + 1 == sections.len();
            if let Some(out) = batch.take_if(|out| out.len() >= FULL_BATCH || is_last) {
                exchange.send(section.slots.peer, out);
            }
        }
    }

    /// Fits trends to sections from all over some of the route's batches.
    ///
    /// # Safety
    /// No other thread may be at work on those batches.
    pub unsafe fn fit_trends(&self, batches: &[usize]) -> Trends {
        let none = Trends::default();
        if !self.has_bases || self.changes.is_none() {
            return none;
        }
        let mut scratch = Scratch::default();
        let mut samples = Default::default();
        let sections: usize = batches.iter().map(|&batch| self.route.batches[batch].len()).sum();
        // A few batches that are ready may stand for many that are not.
        for random in sampled(sections * if batches.len() < self.route.batches.len() { 16 } else { 1 }) {
            let batch = &self.route.batches[batches[random % batches.len()]];
            let section = &batch[(random >> 24) % batch.len()];
            // Summing a part of a hub would count towards its whole.
            if section.members.as_ref().is_none_or(|block| !block.piece.partial)
                && for_format!(self.format, self.amounts.width, self.gather(section, &mut scratch, false))
            {
                // SAFETY: by the caller's promise.
                let form = unsafe { self.form(&section.slots, &none) };
                scratch.codec.sample(form, SAMPLES_A_SECTION, &mut samples);
            }
        }
        Trends(samples.map(|samples| Trend::fit(&samples)))
    }

    /// How some slots' values travel.
    ///
    /// # Safety
    /// No other thread may be at work on those slots.
    unsafe fn form<'a>(&'a self, slots: &SlotRun, trends: &'a Trends) -> Form<'a> {
        match self.changes {
            Some(changes) if self.has_bases => {
                // SAFETY: by the caller's promise.
                let changes = unsafe { changes.of(self.lanes, slots.marks.clone()) };
                Form::Misses(&self.dropped_bits, Past { trends, changes })
            }
            _ if self.format == Format::Narrow => Form::Rounded(&self.dropped_bits),
            _ if self.has_bases => Form::DifferencesOfBits(&self.dropped_bits),
            _ => Form::Bits(&self.dropped_bits),
        }
    }

    /// Gives the codec a section's values and bases, and says whether there are any to send. Its merging mirrors remember
    /// their sums only if it `will_send`.
    fn gather<C: Code, const W: usize, const WORDS: usize>(
        &self,
        section: &Section,
        scratch: &mut Scratch,
        will_send: bool,
    ) -> bool {
        let marks = section.slots.marks.clone();
        self.find_live_slots(&section.slots, scratch);
        // The first step also empties the slots that carry nothing.
        if scratch.live.is_empty() && self.has_bases {
            return false;
        }
        let Scratch { codec: Codec { columns, values, bases, .. }, live, .. } = scratch;
        // SAFETY: nothing writes the values of a section's masters before the barrier, and a merging mirror's base is only this section's.
        let rows = unsafe { self.amounts.rows::<[u32; WORDS]>() };
        let Some(block) = &section.members else {
            let masters = self.masters_at(self.route.side, marks, live, &mut scratch.masters);
            columns.split(&rows[self.amounts.rows_of(self.half)], masters, values);
            if self.has_bases {
                columns.split(&rows[self.amounts.rows_of(self.half.other())], masters, bases);
            }
            return true;
        };

        // SAFETY: as above. Members are masters.
        let members = unsafe { self.amounts.values::<[C; W]>(self.half) };
        let merging = self.route.merging(&self.context.layout);
        let Some(sums) = block.sums(merging, Some(members), &mut scratch.blocks) else { return false };
        let mirrors =
            if self.amounts.remembers { &rows[self.amounts.row_of_slot(marks.start)..] } else { &[] };
        if self.has_bases {
            columns.split(mirrors, live, bases);
        }
        let stored = if self.amounts.remembers && will_send {
            mirrors
        } else {
            spare_rows(&mut scratch.rows, marks.len())
        };
        for slot in live.iter().map(|&slot| slot as usize) {
            let mut sum = sums[slot];
            if self.format == Format::Narrow {
                sum.iter_mut()
                    .zip(self.dropped_bits)
                    .for_each(|(sum, bits)| *sum = round_sum(*sum * C::SCALE, bits));
            }
            stored[slot].set(bytemuck::cast(sum.map(C::of)));
        }
        columns.split(stored, live, values);
        true
    }

    /// Takes the next section from a batch.
    fn read<C: Code, const W: usize, const WORDS: usize>(
        &self,
        from: usize,
        trends: &Trends,
        bytes: &mut &[u8],
        scratch: &mut Scratch,
        alone: bool,
    ) -> Option<()> {
        let layout = &*self.context.layout;
        let slots = SlotRun::read(layout, from, bytes)?;
        self.find_live_slots(&slots, scratch);
        // SAFETY: a slot gets one value in a step.
        let form = unsafe { self.form(&slots, trends) };
        let marks = slots.marks;
        let Scratch { codec, live, .. } = scratch;

        let Some(inbox) = &self.route.inbox else {
            let first = self.amounts.row_of_slot(self.route.index_of(layout, marks.start));
            // SAFETY: as above, and that value is read only after the barrier.
            let rows = unsafe { &self.amounts.rows::<[u32; WORDS]>()[first..][..marks.len()] };
            if self.has_bases {
                codec.columns.split(rows, live, &mut codec.bases);
            } else {
                rows.iter().for_each(|row| row.set([0; WORDS]));
            }
            codec.read(form, bytes)?;
            codec.columns.join(&codec.values, rows, live);
            return Some(());
        };
        codec.read(form, bytes)?;
        codec.columns.join(&codec.values, spare_rows::<WORDS>(&mut scratch.rows, marks.len()), live);
        // SAFETY: before the barrier, an inbox is touched only with its stripe locked, or by the only thread at work.
        let inbox = unsafe { inbox.share() }.as_chunks().0;
        let adding = Adding::<C, W> { inbox, values: bytemuck::cast_slice(&scratch.rows) };
        let mut staging = Staging::to(adding, (!alone).then_some(self.stripes));
        let mut add = |position: usize, master: usize| {
            staging.add(
                scratch.lanes[position] & self.lanes[master].load(Relaxed) != 0,
                master,
                scratch.live[position] as usize,
            );
        };
        let entering = 1 - self.route.side;
        if marks.start < layout.proxies() {
            let side = &layout.sides[entering];
            side.members.for_rows(
                &scratch.live,
                |&slot| marks.start + slot as usize - side.mirror_proxies().start,
                identity,
                |position, members| {
                    members.for_each(|member| add(position, member.number()));
                },
            );
        } else {
            let masters = self.masters_at(entering, marks, &scratch.live, &mut scratch.masters);
            masters.iter().enumerate().for_each(|(position, &master)| add(position, master as usize));
        }
        Some(())
    }

    /// Notes which of some slots carry which lanes, and tells the codec.
    fn find_live_slots(&self, slots: &SlotRun, scratch: &mut Scratch) {
        let marks = slots.marks.clone();
        scratch.live.resize(marks.len(), 0);
        scratch.lanes.resize(marks.len(), 0);
        let mut len = 0;
        // Which slots are live is too random for a branch, so each is written and only those are counted.
        for (slot, lanes) in (0..).zip(&self.lanes[marks]) {
            let lanes = lanes.load(Relaxed) & self.open;
            scratch.live[len] = slot;
            scratch.lanes[len] = lanes;
            len += usize::from(lanes != 0);
        }
        scratch.live.truncate(len);
        scratch.lanes.truncate(len);
        scratch.codec.columns.reset(&scratch.lanes, self.amounts.words, self.format.words());
    }

    /// The masters at the live ones among some of a side's terminals.
    fn masters_at<'m>(
        &self,
        side: usize,
        marks: Range<usize>,
        live: &[u32],
        masters: &'m mut Vec<u32>,
    ) -> &'m [u32] {
        let layout = &self.context.layout;
        let first = layout.first_terminal_marks()[side];
        masters.clear();
        let terminals = marks.start - first..marks.end - first;
        layout.sides[side].terminals.for_each(terminals, |_, master| masters.push(master.number() as u32));
        live.iter().enumerate().for_each(|(i, &slot)| masters[i] = masters[slot as usize]);
        &masters[..live.len()]
    }
}

/// So many rows, in a thread's scratch.
fn spare_rows<const WORDS: usize>(words: &mut Vec<u32>, rows: usize) -> &[Cell<[u32; WORDS]>] {
    words.resize(rows * WORDS, 0);
    Cell::from_mut(words.as_chunks_mut().0).as_slice_of_cells()
}

/// Adds `values[value]` to a master's inbox.
struct Adding<'a, C, const W: usize> {
    inbox: &'a [[Cell<f64>; W]],
    values: &'a [[C; W]],
}

impl<C: Code, const W: usize> Sink for Adding<'_, C, W> {
    fn apply<Guard>(&self, updates: &[(u32, u32)], lock: impl FnOnce() -> Guard) {
        let load = |&(master, _): &(u32, u32)| prefetch(self.inbox, master as usize);
        updates.iter().take(AHEAD / 2).for_each(load);
        let _lock = lock();
        for (i, &(master, value)) in updates.iter().enumerate() {
            updates.get(i + AHEAD / 2).into_iter().for_each(load);
            let terms = self.values[value as usize].map(C::term);
            self.inbox[master as usize].iter().zip(terms).for_each(|(sum, term)| sum.set(sum.get() + term));
        }
    }
}
