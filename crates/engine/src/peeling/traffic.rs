//! Carrying all lanes' notes to the other nodes.
//!
//! A batch is a series of *sections*, so that a thin superstep sends one batch to a peer however many lanes it has. A
//! section names a lane and a run of slots. Then, for each slot with a note, it gives the gap from the one before, and
//! the number of notes if that is more than one.

use phantom_layout::Layout;
use phantom_runtime::varint;
use phantom_transport::Exchange;

use super::lane::Lane;
use super::tell::{Notes, Teller};
use crate::channel::Traffic;
use crate::direction::Direction;
use crate::sparse_push::sort;
use crate::walk::SlotRun;

/// The most notes in a section, and about the most bytes in a batch.
const MOST: usize = 1 << 14;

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
        for (mut notes, (first_mark, numbers)) in notes.into_iter().zip(Lane::slot_ranges(layout)) {
            let mut spare = vec![0; notes.len()];
            let mut rest = sort(&mut notes, &mut spare, numbers.end, |&number| number);
            let mark = |&number: &u32| first_mark + number as usize;
            while let Some(first) = rest.first() {
                let run = &self.0[self.0.partition_point(|run| run.marks.end <= mark(first))];
                let len = rest.partition_point(|number| mark(number) < run.marks.end).min(MOST);
                let mut bytes = Vec::with_capacity(2 * len + 16);
                bytes.push(lane as u8);
                run.part(mark(first)..mark(&rest[len - 1]) + 1).write(layout, &mut bytes);
                let mut last = *first;
                for same in rest[..len].chunk_by(u32::eq) {
                    varint::put(&mut bytes, u64::from(same[0] - last) << 1 | u64::from(same.len() > 1));
                    if same.len() > 1 {
                        varint::put(&mut bytes, same.len() as u64);
                    }
                    last = same[0];
                }
                sections.push((run.peer, bytes));
                rest = &rest[len..];
            }
        }
        sections
    }

    /// Takes in the first of some sections.
    fn hear(
        &self,
        traffic: &Removals,
        from: usize,
        bytes: &mut &[u8],
        scratch: &mut Scratch,
        alone: bool,
    ) -> Option<()> {
        let layout = traffic.layout;
        let lane = traffic.lanes.get(usize::from(*bytes.split_off_first()?))?.as_ref()?;
        let marks = SlotRun::read(layout, from, bytes)?;
        let run = self.0.get(self.0.partition_point(|run| run.marks.end <= marks.start))?;
        let set = if run.starts_at_mirrors() { 0 } else { 1 + run.side };
        let first_mark = Lane::slot_ranges(layout)[set].0;
        let Scratch { numbers, losses } = scratch;
        numbers.clear();
        losses.clear();
        let mut mark = marks.start;
        loop {
            let code = varint::read(bytes)?;
            mark += (code >> 1) as usize;
            numbers.push((mark - first_mark) as u32);
            losses.push((0, if code & 1 == 1 { varint::read_u32(bytes)? } else { 1 }));
            if mark + 1 >= marks.end {
                break;
            }
        }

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
            numbers.iter().for_each(|&terminal| terminals.prefetch(terminal as usize));
            for (&terminal, (master, _)) in numbers.iter().zip(&mut *losses) {
                *master = terminals.get(terminal as usize).number() as u32;
            }
            teller.tell_masters(losses);
        }
        Some(())
    }
}

/// The traffic of one superstep.
pub(super) struct Removals<'a> {
    layout: &'a Layout,
    routes: &'a Routes,
    lanes: &'a [Option<Lane>],
    batches: Vec<Section>,
}

impl<'a> Removals<'a> {
    pub fn new(
        layout: &'a Layout,
        routes: &'a Routes,
        lanes: &'a [Option<Lane>],
        mut sections: Vec<Section>,
    ) -> Self {
        // Peers take turns, starting after this node, so that none hears from everyone at once.
        sections.sort_by_key(|&(peer, _)| (peer < layout.numbering.rank(), peer));
        let mut batches: Vec<Section> = Vec::new();
        for (peer, bytes) in sections {
            match batches.last_mut() {
                Some((to, batch)) if *to == peer && batch.len() < MOST => batch.extend(bytes),
                _ => batches.push((peer, bytes)),
            }
        }
        Self { layout, routes, lanes, batches }
    }
}

/// What a thread reuses from section to section.
#[derive(Default)]
pub(super) struct Scratch {
    /// The slots, by their numbers in a lane's open sets.
    numbers: Vec<u32>,
    /// For each slot that ends at a terminal, its master and how many neighbours that has lost.
    losses: Vec<(u32, u32)>,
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

    fn consume(&self, from: usize, mut bytes: &[u8], scratch: &mut Scratch, alone: bool) {
        while !bytes.is_empty() {
            self.routes.hear(self, from, &mut bytes, scratch, alone).expect("a batch is as it was written");
        }
    }
}
