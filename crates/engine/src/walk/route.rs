//! All that a walk prepares in order to move values one way along the edges, and the sums that reach the masters.

use std::cell::Cell;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU16, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_layout::Layout;

use super::amounts::{Amounts, Half};
use super::blocks::{Block, Scratch, Table};
use super::code::Code;
use super::edges::Edges;
use super::slots::SlotRun;
use crate::bits::Bits;
use crate::cells::Cells;
use crate::channel::WORTH_FORKING;
use crate::interleave::interleave;
use crate::vertex::Context;

/// The most words of values in a block's rows, or in a run of slots. Their sums fit in a core's first cache.
const WORDS_A_BLOCK: usize = 4096;

/// A thread takes this many consecutive blocks at a time, so that it stays within one community for a while.
const BLOCKS_A_TASK: usize = 16;

/// Is given some masters and their sums.
type Visitor<'a, const W: usize> = dyn Fn(Range<usize>, &[[f64; W]]) + Sync + 'a;

/// Slots to one peer whose values are worked out together.
pub(super) struct Section {
    pub slots: SlotRun,
    /// If they start at mirrors, the rows of those mirrors' members.
    pub members: Option<Block>,
}

pub(super) struct Route {
    /// The side by which values leave a vertex.
    pub side: usize,
    /// The masters' rows of the other side.
    blocks: Vec<Block>,
    /// Each is the work of filling about one batch.
    pub batches: Vec<Vec<Section>>,
    /// Those that have no merging mirror, each after the number of masters within which its own lie, and in order of that.
    pub early: Vec<(usize, usize)>,
    /// Where arrivals are added up, if message slots do not remember their values.
    pub inbox: Option<Cells<f64>>,
    edges: Arc<Edges>,
    width: usize,
}

impl Route {
    pub fn new(context: &Context, side: usize, amounts: &Amounts, edges: Arc<Edges>) -> Self {
        let Amounts { width, words, remembers, .. } = *amounts;
        let layout = &*context.layout;
        let masters = context.masters();
        let most_rows = (WORDS_A_BLOCK / words).min(2048);
        let stripe = BLOCKS_A_TASK * most_rows;
        let blocks = context.workers.map((0..masters).step_by(stripe), |first| {
            Block::cut(&layout.sides[1 - side].neighbours, first..masters.min(first + stripe), most_rows)
        });

        let first_mirror = layout.sides[side].mirror_proxies().start;
        let mut runs: Vec<(usize, SlotRun)> = Vec::new();
        SlotRun::all(layout, side).for_each(|run| runs.extend(run.split(stripe).enumerate()));
        runs.sort_by_key(|&(turn, _)| turn);
        let sections = context.workers.map(runs, |(_, run)| {
            if !run.starts_at_mirrors() {
                return Vec::from_iter(run.split(most_rows).map(|slots| Section { slots, members: None }));
            }
            let mirrors = run.marks.start - first_mirror..run.marks.end - first_mirror;
            let section = |block: Block| Section {
                slots: run.part(first_mirror + block.piece.rows.start..first_mirror + block.piece.rows.end),
                members: Some(block),
            };
            Block::cut(&layout.sides[side].members, mirrors, most_rows).into_iter().map(section).collect()
        });
        let mut batches: Vec<Vec<Section>> = Vec::new();
        for section in sections.into_iter().flatten() {
            match batches.last_mut() {
                Some(last) if last.len() < BLOCKS_A_TASK && last[0].slots.peer == section.slots.peer => {
                    last.push(section)
                }
                _ => batches.push(vec![section]),
            }
        }
        let batches = interleave(batches, layout.numbering.rank(), |sections| sections[0].slots.peer);

        let has_arrivals = layout.sides[1 - side].slots() > 0;
        let inbox = || Cells::pooled(masters * width, masters * width, &context.workers, &context.pool);
        let inbox = (has_arrivals && !remembers).then(inbox);
        let blocks = blocks.into_iter().flatten().collect();
        Self { side, blocks, batches, early: Vec::new(), inbox, edges, width }
    }

    /// Lists the [`early`](Self::early) batches.
    pub fn find_early(&mut self, context: &Context) {
        let layout = &*context.layout;
        let first = layout.first_terminal_marks()[self.side];
        let bound = |sections: &Vec<Section>| {
            let mut bound = 0;
            for Section { slots, members } in sections {
                members.is_none().then_some(())?;
                let terminals = slots.marks.start - first..slots.marks.end - first;
                layout.sides[self.side]
                    .terminals
                    .for_each(terminals, |_, it| bound = bound.max(it.number() + 1));
            }
            Some(bound)
        };
        let workers = context.workers.at_most(layout.sides[self.side].terminal_count() / (8 * WORTH_FORKING));
        let bounds = workers.map(&self.batches, bound).into_iter().zip(0..);
        self.early = bounds.filter_map(|(bound, batch)| Some((bound?, batch))).collect();
        self.early.sort_unstable();
    }

    /// The memory that it takes.
    pub fn size(&self) -> usize {
        let members = self.batches.iter().flatten().flat_map(|section| &section.members);
        let copies: usize = self.blocks.iter().chain(members).map(Block::size).sum();
        copies + self.inbox.as_ref().map_or(0, |inbox| inbox.len() * size_of::<f64>())
    }

    /// Whether shares may be so near the least `f64` that they have no bits to spare.
    pub fn has_extreme_weights(&self) -> bool {
        matches!(&*self.edges, Edges::Weighted(weights) if weights.are_extreme)
    }

    /// The index of the value that arrives at a mark. Terminals follow the proxies.
    pub fn index_of(&self, layout: &Layout, mark: usize) -> usize {
        if mark < layout.proxies() { mark } else { mark - self.terminal_marks_beyond_indices(layout) }
    }

    fn terminal_marks_beyond_indices(&self, layout: &Layout) -> usize {
        layout.first_terminal_marks()[1 - self.side] - layout.proxies()
    }

    /// For each master, what it hears from: its neighbours here, and the slots that end at it or at its read copies.
    fn arriving<'a>(&'a self, layout: &'a Layout) -> Table<'a> {
        let side = &layout.sides[1 - self.side];
        let has_terminals = self.inbox.is_none() && side.terminal_count() > 0;
        let [edges, phantoms, _] = self.edges.listed(1 - self.side);
        Table {
            lists: &side.neighbours,
            edges,
            width: self.width,
            beside: has_terminals.then_some((&side.terminals_of, phantoms, layout.proxies())),
        }
    }

    /// For each merging mirror, its members.
    pub fn merging<'a>(&'a self, layout: &'a Layout) -> Table<'a> {
        let [_, _, edges] = self.edges.listed(self.side);
        Table { lists: &layout.sides[self.side].members, edges, beside: None, width: self.width }
    }

    /// Copies as many blocks as `bytes` allow, of those that keep at most `most_eighths` of their entries.
    pub fn make_plain(&mut self, context: &Context, lanes: &[AtomicU16], most_eighths: usize, bytes: usize) {
        let layout = &*context.layout;
        let room = AtomicUsize::new(bytes);
        let proxies = layout.proxies();
        let beyond = self.terminal_marks_beyond_indices(layout);
        let lanes_at = |index: usize| lanes[index + if index < proxies { 0 } else { beyond }].load(Relaxed);
        let copy = |blocks: &mut dyn Iterator<Item = &mut Block>, table: Table, first_mark: usize| {
            let mut scratch = SCRATCH.take();
            // Neighbouring blocks are alike, so after one that is not copied the rest are not tried.
            for block in blocks {
                let lanes_of_row = |row: usize| lanes[first_mark + row].load(Relaxed);
                if !block.make_plain(table, lanes_of_row, lanes_at, most_eighths, &room, &mut scratch) {
                    break;
                }
            }
            SCRATCH.set(scratch);
        };
        let mut batches = std::mem::take(&mut self.batches);
        let mut blocks = std::mem::take(&mut self.blocks);
        let arriving = self.arriving(layout);
        let merging = self.merging(layout);
        let first_mirror = layout.sides[self.side].mirror_proxies().start;
        context.workers.map(&mut batches, |sections| {
            copy(&mut sections.iter_mut().flat_map(|section| &mut section.members), merging, first_mirror);
        });
        context
            .workers
            .map(blocks.chunks_mut(BLOCKS_A_TASK), |blocks| copy(&mut blocks.iter_mut(), arriving, 0));
        self.batches = batches;
        self.blocks = blocks;
    }

    /// Calls `visit`, in parallel, with disjoint ranges of masters that together hold all `members`, and with the sum of
    /// what has reached each. If no half was `sent`, the sums are zero. No vertex may be lent meanwhile.
    ///
    /// Now and then, until the last range has been begun, it tells `progress` how many of the first masters are done.
    pub fn for_sums<C: Code, const W: usize>(
        &self,
        context: &Context,
        amounts: &Amounts,
        sent: Option<Half>,
        members: &Bits,
        visit: &Visitor<W>,
        progress: Option<&(dyn Fn(usize) + Sync)>,
    ) {
        let table = self.arriving(&context.layout);
        let together = (self.blocks.len() / context.workers.threads() / 8).clamp(1, BLOCKS_A_TASK);
        let tasks = Vec::from_iter(self.blocks.chunks(together));
        let next = AtomicUsize::new(0);
        // Which tasks have ended, and the first that has not.
        let ended = Mutex::new((vec![false; tasks.len()], 0));
        let is_light = context.masters() + table.lists.len() < 2 * WORTH_FORKING;
        context.workers.fork_in_turns(if is_light { 1 } else { self.blocks.len() }, |turn| {
            let mut scratch = SCRATCH.take();
            let mut sum = |block: &Block| {
                let masters = block.piece.rows.clone();
                // SAFETY: nothing writes the half that was sent, or the slots.
                let values = sent.map(|half| unsafe { amounts.values::<[C; W]>(half) });
                let Some(sums) = block.sums(table, values, &mut scratch) else { return };
                if let Some(inbox) = &self.inbox {
                    // SAFETY: the barrier has passed, and a master's sum is given to one thread.
                    let inbox = unsafe { &inbox.share()[masters.start * W..] };
                    sums.as_flattened_mut()
                        .iter_mut()
                        .zip(inbox)
                        .for_each(|(sum, arrived)| *sum += arrived.take());
                }
                visit(masters, sums);
            };
            while !turn.should_end()
                && let task = next.fetch_add(1, Relaxed)
                && let Some(blocks) = tasks.get(task)
            {
                blocks.iter().filter(|block| members.any(block.piece.rows.clone())).for_each(&mut sum);
                let Some(progress) = progress.filter(|_| !is_light) else { continue };
                let first_open = {
                    let (has_ended, first_open) = &mut *ended.lock();
                    has_ended[task] = true;
                    *first_open += has_ended[*first_open..].iter().take_while(|&&it| it).count();
                    *first_open
                };
                if next.load(Relaxed) < tasks.len() {
                    progress(tasks.get(first_open).map_or(0, |blocks| blocks[0].piece.rows.start));
                }
            }
            SCRATCH.set(scratch);
        });
    }
}

thread_local! {
    /// This thread's scratch, kept from step to step because faulting it in would take longer than a small step.
    static SCRATCH: Cell<Scratch> = Cell::default();
}
