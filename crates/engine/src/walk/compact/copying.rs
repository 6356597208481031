//! Making the copies of all lanes in one reading of the edges, unless they turn out not to fit.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, AtomicUsize, Ordering::Relaxed};

use phantom_layout::{Census, Layout, Lists};
use phantom_runtime::Workers;

use super::rows::{Rows, Sorter};
use super::traffic::{Counting, SLOTS_A_SECTION, Section, batches};
use super::{Block, Copies, Shares, Subgraph, zeros};
use crate::bits::{BLOCK, Bits};
use crate::cells::Cells;
use crate::engine::Engine;
use crate::error::Result;
use crate::merge::Or;
use crate::ranks::Ranks;
use crate::vertex::Context;
use crate::walk::slots::SlotRun;

/// The most rows and entries of the layout that are sorted into lanes together, unless they are one hub's.
const WEIGHT: usize = 1 << 15;

/// A thread takes this many masters at a time.
const MASTERS_A_TASK: usize = 4 * BLOCK;

/// The bytes of a lane's master: two shares, a degree and a flag.
const MASTER_BYTES: usize = 13;

/// The bytes of either end of a lane's message slot: a value and its last change.
const SLOT_BYTES: usize = 5;

/// About the bytes that a lane takes on a node, if it has some share of the vertices and those are chosen at random.
pub(in crate::walk) fn likely_bytes(share: f64, census: &Census) -> f64 {
    let marks = census.vertices + 2 * census.slots;
    let ends = census.vertices * (MASTER_BYTES as u64 + 2) + 2 * census.slots * SLOT_BYTES as u64;
    let ranks = Ranks::size_for((marks + census.vertices) as usize) as u64;
    ranks as f64 + share * ends as f64 + share * share * (4 * census.edges) as f64
}

/// The bytes that the copies may still take.
struct Room(AtomicUsize);

impl Room {
    /// Once it has refused any, it refuses all.
    fn take(&self, bytes: usize) -> Option<()> {
        let taken =
            self.0.try_update(Relaxed, Relaxed, |room| room.checked_sub(bytes + 1).map(|left| left + 1));
        taken.inspect_err(|_| self.0.store(0, Relaxed)).ok().map(drop)
    }

    fn give_back(&self, bytes: usize) {
        _ = self.0.try_update(Relaxed, Relaxed, |room| (room > 0).then_some(room + bytes));
    }
}

/// What all threads need in order to copy.
struct Copying<'a> {
    context: &'a Context,
    side: usize,
    /// The lanes of each mark, and then all for the zero.
    lanes: &'a [u16],
    /// For each lane, the index of each of its marks.
    indices: Vec<Ranks>,
    room: Room,
}

impl Copies {
    /// Makes the copies of some subgraphs, given their `sources` and the `side` by which values leave. There are none if
    /// any node would need more than its `room`, with the shares. It takes up to three barriers, which no replay needs.
    pub async fn new(
        engine: &mut Engine,
        subgraphs: &[Arc<Bits>],
        sources: &[Arc<Bits>],
        side: usize,
        room: usize,
    ) -> Result<Option<Self>> {
        let context = engine.context.clone();
        context.pool.empty();
        let lanes = lanes_of_masters(&context, subgraphs);
        engine.find_lanes_of_slots(&lanes, subgraphs.len(), None).await?;
        let lanes = Vec::from_iter(lanes.into_iter().map(AtomicU16::into_inner));
        let copies = Copying::new(&context, side, &lanes, sources.len(), room)
            .and_then(|copying| copying.copy(subgraphs, sources));
        drop(lanes);
        let lacks_room = engine.channel.reduce(&[Or(u8::from(copies.is_none()))]).await?[0] != Or(0);
        let Some(mut copies) = copies.filter(|_| !lacks_room) else {
            // Rows come next, and could not reuse the heap.
            context.workers.release_memory();
            return Ok(None);
        };

        copies.count_edges_here(&context);
        engine.channel.exchange::<Or<u8>>(&Counting::new(&context, &copies), &[]).await?;
        context.workers.map(&mut copies.lanes, |Subgraph { values, degrees, .. }| {
            degrees.iter_mut().zip(&**values).for_each(|(degree, count)| *degree = count.load(Relaxed));
        });
        Ok(Some(copies))
    }

    /// Has the shares report its memory with theirs.
    pub fn charge_to(&self, shares: &Shares) {
        let of_lane = |lane: &Subgraph| {
            let entries = lane.blocks.iter().map(|block| block.rows.len()).sum::<usize>();
            4 * (lane.values.len() + entries) + lane.changes.len() + 5 * lane.degrees.len()
        };
        let members = self.batches.iter().flatten().flat_map(|section| &section.members).map(Rows::len);
        let bytes = self.lanes.iter().map(of_lane).sum::<usize>() + 4 * members.sum::<usize>();
        shares.derived_bytes.store(bytes, Relaxed);
    }

    /// Counts in place of each value the edges that it crosses on this node. Those of a read copy are its master's, far away.
    fn count_edges_here(&self, context: &Context) {
        let blocks =
            self.lanes.iter().flat_map(|lane| lane.blocks.chunks(16).map(move |blocks| (lane, blocks)));
        context
            .workers
            .map(blocks, |(lane, blocks)| blocks.iter().for_each(|it| it.rows.count(&lane.values)));
        context.workers.map(&self.batches, |sections| {
            for section in sections {
                let values = &self.lanes[section.lane].values;
                if let Some(members) = &section.members {
                    members.count(values);
                } else if section.is_of_phantoms() {
                    let masters = values[section.indices.clone()].iter().map(|master| master.load(Relaxed));
                    masters.for_each(|master| _ = values[master as usize].fetch_add(1, Relaxed));
                }
            }
        });
    }
}

/// The lanes of each mark, where only the masters' are known.
fn lanes_of_masters(context: &Context, subgraphs: &[Arc<Bits>]) -> Vec<AtomicU16> {
    let masters = context.masters();
    let marks = context.layout.marks();
    let mut lanes =
        Vec::from_iter((0..=marks).map(|mark| AtomicU16::new(if mark < marks { 0 } else { u16::MAX })));
    context.workers.map(lanes[..masters].chunks_mut(MASTERS_A_TASK).enumerate(), |(task, lanes)| {
        let first = task * MASTERS_A_TASK;
        for (lane, subgraph) in subgraphs.iter().enumerate() {
            subgraph
                .for_each(first..first + lanes.len(), |master| *lanes[master - first].get_mut() |= 1 << lane);
        }
    });
    lanes
}

/// A bit for each of up to 64 marks, which says whether it has a lane.
fn bits_of(lanes: &[u16], lane: usize) -> u64 {
    let (fours, rest) = lanes.as_chunks::<4>();
    let of_four = |four: &[u16; 4]| {
        let four = four.iter().rfold(0, |word, &lanes| word << 16 | u64::from(lanes));
        // This moves the lowest bit of each quarter into the highest four.
        (four >> lane & 0x0001_0001_0001_0001).wrapping_mul(0x1000_2000_4000_8000) >> 60
    };
    let of_rest = rest.iter().rfold(0, |bits, &lanes| bits << 1 | u64::from(lanes >> lane & 1));
    fours.iter().rfold(of_rest, |bits, four| bits << 4 | of_four(four))
}

impl<'a> Copying<'a> {
    fn new(context: &'a Context, side: usize, lanes: &'a [u16], width: usize, room: usize) -> Option<Self> {
        let room = Room(AtomicUsize::new(if lanes.len() < 1 << 31 { room } else { 0 }));
        room.take(
            size_of_val(lanes) + width * (Ranks::size_for(lanes.len()) + Ranks::size_for(context.masters())),
        )?;
        let indices =
            context.workers.map(0..width, |lane| Ranks::new(lanes.chunks(64).map(|it| bits_of(it, lane))));
        for indices in &indices {
            let masters = indices.below(context.masters());
            room.take(masters * MASTER_BYTES + (indices.count() - masters) * SLOT_BYTES)?;
        }
        Some(Self { context, side, lanes, indices, room })
    }

    fn copy(&self, subgraphs: &[Arc<Bits>], sources: &[Arc<Bits>]) -> Option<Copies> {
        let Context { layout, workers, .. } = self.context;
        let masters = self.context.masters();
        let arriving = &layout.sides[1 - self.side];
        let lists = [
            (&arriving.neighbours, 0),
            (&arriving.terminals_of, layout.first_terminal_marks()[1 - self.side]),
        ];
        let lists = &lists[..1 + usize::from(arriving.terminal_count() > 0)];
        let tasks =
            (0..masters).step_by(MASTERS_A_TASK).map(|first| first..masters.min(first + MASTERS_A_TASK));
        let mut blocks = Vec::from_iter(subgraphs.iter().map(|_| Vec::new()));
        for part in workers.map(tasks, |masters| self.copy_rows(lists, masters, 0)) {
            part?.into_iter().for_each(|(lane, masters, rows)| blocks[lane].push(Block { masters, rows }));
        }

        let runs = SlotRun::all(layout, self.side).flat_map(|run| run.split(SLOTS_A_SECTION));
        let sections: Option<Vec<_>> = workers.map(runs, |run| self.sections(&run)).into_iter().collect();
        let batches = batches(sections?.into_iter().flatten().collect(), layout);
        let lanes = workers.map(blocks.into_iter().enumerate(), |(lane, blocks)| {
            let is_source =
                subgraphs[lane].iter(0..masters).map(|master| sources[lane].contains(master).into());
            self.subgraph(lane, blocks, is_source.collect())
        });
        let work = lanes.iter().flat_map(|lane| &lane.blocks).map(|block| block.rows.len()).sum();
        Some(Copies { side: self.side, lanes, batches, work, dropped_bits: None })
    }

    /// Copies some rows, the first of all having a mark. It gives each lane's part of each block of them, with its marks.
    fn copy_rows(
        &self,
        lists: &[(&Lists, usize)],
        rows: Range<usize>,
        first_mark: usize,
    ) -> Option<Vec<(usize, Range<usize>, Rows)>> {
        let mut pieces = lists[0].0.pieces(rows, WEIGHT);
        pieces.dedup_by(|piece, earlier| piece.rows == earlier.rows);
        let mut sorter = Sorter::default();
        let mut copies = Vec::new();
        let mut lent = 0;
        for rows in pieces.into_iter().map(|piece| piece.rows) {
            let marks = first_mark + rows.start..first_mark + rows.end;
            let of_rows = &self.lanes[marks.clone()];
            let lanes = of_rows.iter().fold(0, |all, lanes| all | lanes);
            if lanes == 0 {
                continue;
            }
            // A thread has a share of its own for the scratch of a usual block.
            let entries = lists.iter().map(|(lists, _)| lists.span(rows.clone()).len()).sum::<usize>();
            let more = (entries.saturating_sub(2 * WEIGHT) * Sorter::ENTRY_BYTES).saturating_sub(lent);
            self.room.take(more)?;
            lent += more;
            sorter.read(lists, rows.start, of_rows, self.lanes);
            for lane in crate::lanes::ones(lanes) {
                let rows = sorter.rows_of(lane, &self.indices[lane]);
                self.room.take(rows.len() * size_of::<u32>())?;
                copies.push((lane, marks.clone(), rows));
            }
        }
        self.room.give_back(lent);
        Some(copies)
    }

    /// Each lane's part of some slots that leave.
    fn sections(&self, run: &SlotRun) -> Option<Vec<Section>> {
        let layout = &*self.context.layout;
        let first = run.marks.start - run.offset(layout);
        let section = |lane: usize, marks: Range<usize>, members: Option<Rows>| {
            let indices = self.indices_of(lane, marks);
            let offset = indices.start - self.indices[lane].below(first);
            Section { lane, peer: run.peer, kind: run.kind, offset, indices, members }
        };
        if !run.starts_at_mirrors() {
            let sections = (0..self.indices.len()).map(|lane| section(lane, run.marks.clone(), None));
            return Some(sections.filter(|section| !section.indices.is_empty()).collect());
        }
        let side = &layout.sides[self.side];
        let first_mirror = side.mirror_proxies().start;
        let mirrors = run.marks.start - first_mirror..run.marks.end - first_mirror;
        let copies = self.copy_rows(&[(&side.members, 0)], mirrors, first_mirror)?;
        Some(copies.into_iter().map(|(lane, marks, rows)| section(lane, marks, Some(rows))).collect())
    }

    fn subgraph(&self, lane: usize, blocks: Vec<Block>, is_source: Box<[u8]>) -> Subgraph {
        let layout: &Layout = &self.context.layout;
        let indices = &self.indices[lane];
        let values = zeros(indices.count());
        let first = layout.first_terminal_marks()[self.side];
        let leaving = &layout.sides[self.side];
        let mut next = indices.below(first);
        leaving.terminals.for_each(0..leaving.terminal_count(), |terminal, master| {
            if self.lanes[first + terminal] >> lane & 1 == 1 {
                values[next].store(indices.below(master.number()) as u32, Relaxed);
                next += 1;
            }
        });
        let slots = [0, 1].map(|side| {
            let mut slots = vec![[0..0, 0..0, 0..0]; layout.numbering.nodes()];
            SlotRun::all(layout, side)
                .for_each(|run| slots[run.peer][run.kind] = self.indices_of(lane, run.marks));
            slots
        });
        let changes = indices.count() - is_source.len();
        let changes = Cells::new(changes, changes, &Workers::inline());
        Subgraph { values, changes, degrees: vec![0; is_source.len()].into(), is_source, slots, blocks }
    }

    fn indices_of(&self, lane: usize, marks: Range<usize>) -> Range<usize> {
        self.indices[lane].below(marks.start)..self.indices[lane].below(marks.end)
    }
}
