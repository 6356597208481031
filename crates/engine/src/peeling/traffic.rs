//! Carrying all lanes' notes to the other nodes.
//!
//! A batch is a series of *sections*, so that a thin superstep sends one batch to a peer however many lanes it has. A
//! section names a lane and a run of slots. Then, for eight slots with notes at a time, it gives the gap from the slot
//! before each, and how many notes beyond one each has.

use std::hint::select_unpredictable;

use phantom_format::groups::{self, GROUP, Group, WINDOW};
use phantom_layout::Layout;
use phantom_runtime::varint;
use phantom_transport::Exchange;

use super::lane::{Lane, Notes};
use super::tell::Teller;
use crate::channel::Traffic;
use crate::direction::Direction;
use crate::interleave::interleave;
use crate::sparse_push::sort;
use crate::walk::SlotRun;
use crate::wire::{BATCH_BYTES, SLOTS_A_BATCH};

/// A section, with the peer that it is for.
pub(super) type Section = (usize, Vec<u8>);

/// All the message slots of a layout, in the order of their marks.
pub(super) struct Routes(Vec<SlotRun>);

impl Routes {
    pub fn new(layout: &Layout) -> Self {
        let mut runs: Vec<SlotRun> = [0, 1].into_iter().flat_map(|side| SlotRun::all(layout, side)).collect();
        runs.sort_unstable_by_key(|run| run.marks.start);
        Self(runs)
    }

    /// Packs some notes of one lane.
    pub fn pack(&self, layout: &Layout, lane: usize, notes: Notes) -> Vec<Section> {
        let mut sections = Vec::new();
        let mut spare = vec![0; notes.iter().map(Vec::len).max().unwrap_or(0)];
        let mut tallies = Tallies::default();
        for (mut notes, (first_mark, numbers)) in notes.into_iter().zip(Lane::slot_ranges(layout)) {
            let mut rest = sort(&mut notes, &mut spare, numbers.end, |&number| number);
            let mark = |&number: &u32| first_mark + number as usize;
            while let Some(first) = rest.first() {
                let run = &self.0[self.0.partition_point(|run| run.marks.end <= mark(first))];
                let len = rest.partition_point(|number| mark(number) < run.marks.end).min(SLOTS_A_BATCH);
                let mut bytes = Vec::with_capacity(2 * len + 2 * WINDOW);
                bytes.push(lane as u8);
                run.part(mark(first)..mark(&rest[len - 1]) + 1).write(layout, &mut bytes);
                tallies.write(&rest[..len], &mut bytes);
                sections.push((run.peer, bytes));
                rest = &rest[len..];
            }
        }
        sections
    }
}

/// Takes in the first of some sections.
fn hear(
    layout: &Layout,
    lanes: &[Option<Lane>],
    from: usize,
    bytes: &mut &[u8],
    tallies: &mut Tallies,
    alone: bool,
) -> Option<()> {
    let lane = lanes.get(usize::from(*bytes.split_off_first()?))?.as_ref()?;
    let run = SlotRun::read(layout, from, bytes)?;
    let set = if run.starts_at_mirrors() { 0 } else { 1 + run.side };
    let first_mark = Lane::slot_ranges(layout)[set].0;
    tallies.read((run.marks.start - first_mark) as u32, bytes)?;
    let Tallies { slots: numbers, repeats } = tallies;

    // Unless the far end is a mirror, it is one vertex, which has gone and need not be told of anything. Another
    // thread may undo this in a word that both change, which costs only a needless note.
    if !run.ends_at_mirrors() {
        numbers.iter().for_each(|&number| lane.open[set].remove(number as usize));
    }
    let mut teller = Teller::new(lane, layout, !alone);
    if run.starts_at_mirrors() {
        teller.tell_members(run.side, numbers, Direction::Both.flows()[1 - run.side].skip_mutual);
    } else {
        let terminals = &layout.sides[run.side].terminals;
        numbers.iter_mut().for_each(|number| *number = terminals.get(*number as usize).number() as u32);
        teller.tell_masters(numbers, repeats);
    }
    Some(())
}

/// The traffic of one superstep of peeling.
pub(super) struct Removals<'a> {
    layout: &'a Layout,
    lanes: &'a [Option<Lane>],
    batches: Vec<Section>,
}

impl<'a> Removals<'a> {
    pub fn new(layout: &'a Layout, lanes: &'a [Option<Lane>], mut sections: Vec<Section>) -> Self {
        sections.sort_by_key(|&(peer, _)| peer);
        let mut batches: Vec<Section> = Vec::new();
        for (peer, bytes) in sections {
            match batches.last_mut() {
                Some((to, batch)) if *to == peer && batch.len() < BATCH_BYTES / 3 => batch.extend(bytes),
                _ => batches.push((peer, bytes)),
            }
        }
        Self { layout, lanes, batches: interleave(batches, layout.numbering.rank(), |&(peer, _)| peer) }
    }
}

/// The notes of one section, slot by slot.
#[derive(Default)]
struct Tallies {
    /// By their numbers in a lane's open sets.
    slots: Vec<u32>,
    /// How many notes beyond one each has.
    repeats: Vec<u32>,
}

impl Tallies {
    /// Appends the bytes of some sorted notes, which are at least one.
    fn write(&mut self, notes: &[u32], out: &mut Vec<u8>) {
        let Self { slots: gaps, repeats } = self;
        gaps.resize(gaps.len().max(notes.len() + GROUP), 0);
        repeats.resize(gaps.len(), 0);
        // Each note is written, and a slot's last stays, which saves a branch that cannot be predicted.
        let mut len = 0;
        let mut previous = notes[0];
        let mut earlier = 0;
        for (i, &slot) in notes.iter().enumerate() {
            gaps[len] = slot - previous;
            repeats[len] = earlier;
            let is_last = notes.get(i + 1) != Some(&slot);
            len += usize::from(is_last);
            previous = select_unpredictable(is_last, slot, previous);
            earlier = select_unpredictable(is_last, 0, earlier + 1);
        }
        varint::put(out, len as u64);
        for first in (0..len).step_by(GROUP) {
            let count = GROUP.min(len - first);
            for numbers in [&gaps, &repeats] {
                let group =
                    groups::take(*numbers[first..].first_chunk().expect("there is a group more"), count);
                let width = groups::width(&group);
                let mut window = [0; WINDOW];
                groups::pack(&group, width, &mut window);
                let end = out.len() + 1 + (count * width).div_ceil(8);
                out.push(width as u8);
                out.extend_from_slice(&window);
                out.truncate(end);
            }
        }
    }

    /// Reads what was written of notes that start at a slot. A window of padding must follow them.
    fn read(&mut self, first_slot: u32, bytes: &mut &[u8]) -> Option<()> {
        let len = varint::read_u32(bytes).filter(|&len| len as usize <= SLOTS_A_BATCH)? as usize;
        self.slots.clear();
        self.repeats.clear();
        let mut slots = [first_slot; GROUP];
        for first in (0..len).step_by(GROUP) {
            let mut next_group = || -> Option<Group> {
                let width = usize::from(*bytes.split_off_first()?);
                let group = groups::unpack(bytes.first_chunk()?, width);
                bytes.split_off(..(GROUP.min(len - first) * width).div_ceil(8)).map(|_| group)
            };
            slots = groups::running_sums(next_group()?, 0, slots);
            self.slots.extend_from_slice(&slots);
            self.repeats.extend_from_slice(&next_group()?);
        }
        self.slots.truncate(len);
        self.repeats.truncate(len);
        Some(())
    }
}

/// What a thread reuses from batch to batch.
#[derive(Default)]
pub(super) struct Scratch {
    padded: Vec<u8>,
    tallies: Tallies,
}

impl Traffic for Removals<'_> {
    type Scratch = Scratch;

    fn tasks(&self) -> usize {
        self.batches.len()
    }

    fn heavy(&self) -> bool {
        false
    }

    fn produce(&self, task: usize, _: &mut Scratch, exchange: &Exchange) {
        let (peer, batch) = &self.batches[task];
        let mut out = exchange.buffer(batch.len());
        out.extend_from_slice(batch);
        exchange.send(*peer, out);
    }

    fn consume(&self, from: usize, batch: &[u8], Scratch { padded, tallies }: &mut Scratch, alone: bool) {
        padded.clear();
        padded.extend_from_slice(batch);
        padded.extend([0; WINDOW]);
        let mut bytes = &padded[..];
        while bytes.len() > WINDOW {
            hear(self.layout, self.lanes, from, &mut bytes, tallies, alone)
                .expect("a batch is as it was written");
        }
    }
}
