//! The first half of a step: every message slot carries its value to the other node.
//!
//! Where slots *remember*, the receiver keeps each slot's value, and only its difference from the last one travels. The
//! sender's base is what its master held a step ago, or what its merging mirror last sent. The transport delivers each
//! batch once, and a pass that resumes starts from bases of zero, so both ends always have the same base. Where slots
//! do not remember, whole values travel, and are added to their masters' inboxes as they arrive.

use std::cell::Cell;
use std::convert::identity;
use std::ops::Range;
use std::sync::atomic::{AtomicU16, AtomicU64, Ordering::Relaxed};

use phantom_format::groups::GROUP;
use phantom_runtime::prefetch;
use phantom_transport::Exchange;

use super::amounts::{Amounts, Half};
use super::blocks;
use super::code::{Code, Format, for_format};
use super::differences::{Codec, Run};
use super::precision::Precision;
use super::route::{Route, Section};
use super::slots::SlotRun;
use crate::cells::AHEAD;
use crate::channel::{Traffic, WORTH_FORKING};
use crate::scatter::{Sink, Staging, Stripes};
use crate::vertex::Context;

/// A batch is sent once it has this many bytes.
const FULL_BATCH: usize = 44 << 10;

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
    /// How many slots it has packed.
    pub packed: AtomicU64,
}

/// What a thread reuses from batch to batch.
#[derive(Default)]
pub(super) struct Scratch {
    blocks: blocks::Scratch,
    codec: Codec,
    differences: Vec<u32>,
    /// The positions of those of a section's slots that carry any lane. The other lists have an item for each of them.
    live: Vec<u32>,
    lanes: Vec<u16>,
    masters: Vec<u32>,
}

impl Traffic for Step<'_> {
    type Scratch = Scratch;

    const LARGE_BATCH: usize = 4 << 10;

    fn tasks(&self) -> usize {
        self.route.batches.len()
    }

    fn heavy(&self) -> bool {
        let side = &self.context.layout.sides[self.route.side];
        side.members.len() + side.terminal_count() >= 2 * WORTH_FORKING
    }

    fn produce(&self, task: usize, scratch: &mut Scratch, exchange: &Exchange) {
        let mut batch = None;
        let sections = &self.route.batches[task];
        for (position, section) in sections.iter().enumerate() {
            let out = batch.get_or_insert_with(|| exchange.buffer(FULL_BATCH + (20 << 10)));
            for_format!(self.format, self.amounts.width, self.write(section, scratch, out));
            let is_last = position + 1 == sections.len();
            if let Some(out) = batch.take_if(|out| out.len() >= FULL_BATCH || (is_last && !out.is_empty())) {
                exchange.send(section.slots.peer, out);
            }
        }
    }

    fn consume(&self, from: usize, mut bytes: &[u8], scratch: &mut Scratch, alone: bool) {
        while !bytes.is_empty() {
            let read =
                for_format!(self.format, self.amounts.width, self.read(from, &mut bytes, scratch, alone));
            read.expect("a batch is as it was written");
        }
    }
}

impl Step<'_> {
    fn precision(&self) -> Precision {
        match self.format {
            Format::Narrow => *self.amounts.precision.get_or_init(Precision::default),
            Format::Double | Format::Count => Precision::default(),
        }
    }

    /// Appends a section to a batch.
    fn write<C: Code, const W: usize, const WORDS: usize>(
        &self,
        section: &Section,
        scratch: &mut Scratch,
        out: &mut Vec<u8>,
    ) {
        let layout = &*self.context.layout;
        let marks = section.slots.marks.clone();
        self.find_live_slots(marks.clone(), WORDS, scratch);
        // The first step also empties the slots that carry nothing.
        if scratch.live.is_empty() && self.has_bases {
            return;
        }
        let differences = scratch.differences.as_chunks_mut::<WORDS>().0;
        let precision = self.precision();
        let less =
            |a: [u32; WORDS], b: [u32; WORDS]| std::array::from_fn(|word| a[word].wrapping_sub(b[word]));
        // SAFETY: nothing writes masters' values before the barrier, and a merging mirror's base is only this section's.
        let rows = unsafe { self.amounts.rows::<[u32; WORDS]>() };
        if let Some(block) = &section.members {
            // SAFETY: as above. Members are masters.
            let values = unsafe { self.amounts.values::<[C; W]>(self.half) };
            let Some(sums) = block.sums(self.route.merging(layout), Some(values), &mut scratch.blocks) else {
                return;
            };
            for (&slot, difference) in scratch.live.iter().zip(differences.iter_mut()) {
                let mark = marks.start + slot as usize;
                let sum = sums[slot as usize].map(|sum| sum * C::SCALE);
                let sum = if self.format == Format::Narrow { precision.round(sum) } else { sum };
                *difference = precision.shorten(bytemuck::cast(sum.map(C::of)));
                if self.amounts.remembers {
                    let base = rows[self.amounts.row_of_slot(mark)].replace(*difference);
                    *difference = if self.has_bases { less(*difference, base) } else { *difference };
                }
            }
        } else {
            let now = &rows[self.amounts.rows_of(self.half)];
            let before = &rows[self.amounts.rows_of(self.half.other())];
            let masters = self.masters_at(self.route.side, marks, &scratch.live, &mut scratch.masters);
            for (i, (&master, difference)) in masters.iter().zip(differences.iter_mut()).enumerate() {
                let later = masters[(i + AHEAD / 2).min(masters.len() - 1)] as usize;
                prefetch(now, later);
                *difference = precision.shorten(now[master as usize].get());
                if self.has_bases {
                    prefetch(before, later);
                    *difference = less(*difference, precision.shorten(before[master as usize].get()));
                }
            }
        }
        self.packed.fetch_add(scratch.live.len() as u64, Relaxed);
        section.slots.write(layout, out);
        scratch.codec.write(Run { differences, lanes: &scratch.lanes, words_a_lane: WORDS / W }, out);
    }

    /// Takes the next section from a batch.
    fn read<C: Code, const W: usize, const WORDS: usize>(
        &self,
        from: usize,
        bytes: &mut &[u8],
        scratch: &mut Scratch,
        alone: bool,
    ) -> Option<()> {
        let layout = &*self.context.layout;
        let marks = SlotRun::read(layout, from, bytes)?.marks;
        self.find_live_slots(marks.clone(), WORDS, scratch);
        let differences = scratch.differences.as_chunks_mut::<WORDS>().0;
        scratch.codec.read(Run { differences, lanes: &scratch.lanes, words_a_lane: WORDS / W }, bytes)?;
        let precision = self.precision();
        differences.iter_mut().for_each(|row| *row = precision.lengthen(*row));

        let Some(inbox) = &self.route.inbox else {
            let first = self.amounts.row_of_slot(self.route.index_of(layout, marks.start));
            // SAFETY: a slot gets one value in a step, and that is read only after the barrier.
            let rows = unsafe { &self.amounts.rows::<[u32; WORDS]>()[first..][..marks.len()] };
            if !self.has_bases {
                rows.iter().for_each(|row| row.set([0; WORDS]));
            }
            for (&slot, difference) in scratch.live.iter().zip(differences) {
                let row = &rows[slot as usize];
                let base = row.get();
                row.set(std::array::from_fn(|word| base[word].wrapping_add(difference[word])));
            }
            return Some(());
        };
        // SAFETY: before the barrier, an inbox is touched only with its stripe locked, or by the only thread at work.
        let inbox = unsafe { inbox.share() }.as_chunks().0;
        let adding = Adding::<C, W> { inbox, values: bytemuck::cast_slice(&scratch.differences) };
        let mut staging = Staging::to(adding, (!alone).then_some(self.stripes));
        let mut add = |position: usize, master: usize| {
            staging.add(scratch.lanes[position] & self.lanes[master].load(Relaxed) != 0, master, position);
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

    /// Notes which of some slots carry which lanes, and makes room for their differences.
    fn find_live_slots(&self, marks: Range<usize>, words: usize, scratch: &mut Scratch) {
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
        scratch.lanes.resize(len.next_multiple_of(GROUP), 0);
        scratch.differences.resize(scratch.lanes.len() * words, 0);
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
