//! A *hop* carries a level along one kind of edge: from masters to their message slots, or from masters and read copies
//! to masters. Each lane either pushes from its frontier or pulls into its open proxies, and this module chooses which.
//!
//! Work is measured as *weight*: one for each entry that is read, and [`ROW`] for each row that is looked up.

use std::ops::Range;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_layout::{Entry, Layout, ListPiece, Lists};

use super::inbox::Inbox;
use super::lane::Lane;
use crate::bits::ones;
use crate::cells::Words;
use crate::edge_map::rows::Rows;
use crate::edge_masks::{LaneEdges, Masks};
use crate::footprint::{Cost, Needs};
use crate::stream::Stream;
use crate::vertex::Context;

/// Finding a row takes about as long as reading so many entries.
pub(super) const ROW: usize = 8;

/// A level of this weight takes about as long as a barrier.
pub(super) const WORTH_A_BARRIER: usize = 1 << 16;

/// The weight above which a level is heavy on a node. It is enough to pay for a scan of the lane's sets. After one more
/// level's `growth`, it is enough either to pay for a barrier or to be a large part of what the node has.
pub(super) fn heavy_weight(layout: &Layout, growth: usize) -> usize {
    let masters = layout.numbering.masters();
    let all = layout.sides[0].neighbours.len() + layout.sides[0].terminal_count() + ROW * masters;
    (WORTH_A_BARRIER.min(all / 16) / growth).max(masters / 64)
}

/// The bits of the narrowest mask for so many lanes. One lane needs none, since its frontier will do.
pub(super) fn mask_bits(lanes: usize) -> usize {
    if lanes > 1 { lanes.next_power_of_two().max(8) } else { 0 }
}

/// The memory that the lanes share.
#[derive(Default)]
pub(super) struct Room {
    /// The lanes of each edge, by their [places](Lane::place), if any lane lacks some.
    pub edges: Option<LaneEdges>,
    /// For each proxy, the lanes of a pull whose frontier it is in.
    pub masks: Mutex<Option<Words>>,
    /// It is made when it is first needed, which is never on one node or for one lane.
    pub inbox: OnceLock<Inbox>,
    /// Empty sets of marks, each of which a pushing thread has to itself.
    private_sets: Mutex<Vec<Vec<u64>>>,
    /// What has been counted in this superstep.
    pub work: AtomicUsize,
}

impl Room {
    pub fn new(edges: Option<LaneEdges>) -> Self {
        Self { edges, ..Self::default() }
    }

    pub fn needs(lanes: usize) -> Needs {
        // The private sets of 16 threads are reserved. A node with more threads has the memory for them.
        const PRIVATE_SETS: usize = 16;
        let inbox_bits = if lanes > 1 { u64::BITS as usize } else { 0 };
        let state =
            Cost { proxy_bits: mask_bits(lanes) as u64, slot_bits: 2 * PRIVATE_SETS as u64, ..Cost::NOTHING };
        Needs { state, scratch_bytes: (PRIVATE_SETS + mask_bits(lanes) + inbox_bits) / 8, ..Needs::default() }
    }

    /// Counts rows, entries or words of a set that have been read.
    pub fn count(&self, work: usize) {
        self.work.fetch_add(work, Relaxed);
    }
}

/// Lists with a row for each of some proxies.
#[derive(Clone, Copy)]
pub(super) struct Table<'a> {
    pub lists: &'a Lists,
    pub edges: Option<Masks<'a>>,
    pub pieces: &'a [ListPiece],
    /// The proxy of row 0.
    pub first_row: usize,
    /// The mark that entry 0 points at.
    pub first_entry: usize,
}

/// How many rows some proxies have, and how many entries.
#[derive(Clone, Copy, Default)]
pub(super) struct Size {
    pub rows: usize,
    pub entries: usize,
}

impl Size {
    pub fn weight(self) -> usize {
        ROW * self.rows + self.entries
    }
}

impl Table<'_> {
    pub fn proxies(&self) -> Range<usize> {
        self.first_row..self.first_row + self.lists.rows()
    }

    fn size(&self) -> Size {
        Size { rows: self.lists.rows(), entries: self.lists.len() }
    }

    /// Estimates the size of the rows of a set of proxies, given the word of the set that holds any proxy.
    pub fn sample(&self, word: impl Fn(usize) -> u64) -> Size {
        const SAMPLES: usize = 128;
        let proxies = self.proxies();
        let words = proxies.start / 64..proxies.end.div_ceil(64);
        let mut size = Size::default();
        let mut next = words.start;
        while next < words.end && self.lists.len() > 0 {
            // Hubs come first, so the first words are all looked at. The stride is odd, because rows are in order of
            // degree within windows whose size is a power of two.
            let stands_for = if next - words.start < SAMPLES / 2 { 1 } else { (words.len() / SAMPLES) | 1 };
            let rows = (next * 64).max(proxies.start) - proxies.start
                ..(next * 64 + 64).min(proxies.end) - proxies.start;
            let members =
                word(next * 64) >> ((rows.start + proxies.start) % 64) & u64::MAX >> (64 - rows.len());
            let count = members.count_ones() as usize;
            let entries = match count {
                ..=2 => ones(rows.start, members).map(|row| self.lists.positions(row).len()).sum(),
                _ => self.lists.span(rows.clone()).len() * count / rows.len(),
            };
            size.rows += stands_for * count;
            size.entries += stands_for * entries;
            next += stands_for;
        }
        size
    }
}

/// The edges of one hop on one side, indexed from both ends.
pub(super) struct Hop<'a> {
    /// By sender.
    pub forwards: [Table<'a>; 2],
    /// By receiver.
    pub backwards: Table<'a>,
    /// What a pull costs beside reading those rows.
    pub pull_overhead: usize,
    /// A bit for each lane that has already pushed along the first of the forward tables.
    pub half_done: u64,
}

/// A lane that pushes. Several threads may, each taking the next piece that is left.
pub(super) struct Push<'a> {
    pub lane: &'a Lane,
    pub weight: usize,
    /// How many threads it is worth.
    pub threads: usize,
    next_pieces: [AtomicUsize; 2],
}

impl Hop<'_> {
    /// The forward tables that a lane has yet to push along.
    fn left_for(&self, lane: &Lane) -> &[Table<'_>] {
        &self.forwards[(self.half_done >> lane.number & 1) as usize..]
    }

    /// Splits lanes into those that push and those that pull.
    pub fn choose<'l>(&self, lanes: &[&'l Lane], context: &Context) -> (Vec<Push<'l>>, Vec<&'l Lane>) {
        let layout = &*context.layout;
        let threads = context.workers.threads();
        let all = self.backwards.size();
        let weigh = |lane: &&'l Lane| {
            let senders = self.forwards.map(|table| table.sample(|proxy| lane.frontier.word(proxy)));
            let push: usize =
                senders.iter().rev().take(self.left_for(lane).len()).map(|size| size.weight()).sum();
            let receivers = self.backwards.sample(|proxy| lane.wanted(layout, proxy));
            // A pull leaves a row at its first sender.
            let entries_to_a_sender = all.entries / (senders[0].entries + senders[1].entries).max(1);
            let read = receivers.entries.min(receivers.rows * entries_to_a_sender);
            (*lane, push, ROW * receivers.rows + read + self.pull_overhead)
        };
        let has_senders =
            |lane: &&&Lane| self.left_for(lane).iter().any(|table| lane.frontier.any(table.proxies()));
        let weights: Vec<_> = lanes.iter().filter(has_senders).map(weigh).collect();

        // One reading of every row serves any number of lanes, and then one more costs only its share of the masks.
        // A push reads scattered rows, which takes twice as long as reading them in order.
        let apart: usize = weights.iter().map(|&(_, push, pull)| pull.min(2 * push)).sum();
        let sweep = all.weight() + self.pull_overhead;
        let pulls =
            |push: usize, pull: usize| 2 * push > if apart > sweep { pull.min(sweep / 64) } else { pull };
        let (pulling, pushing): (Vec<_>, Vec<_>) =
            weights.into_iter().partition(|&(_, push, pull)| pulls(push, pull));

        // Each thread of a push ends by scanning its private set.
        let pushed: usize = pushing.iter().map(|&(_, push, _)| push).sum();
        let share = (pushed / threads).max(WORTH_A_BARRIER).max(layout.marks() / 16);
        let push = |(lane, weight, _): (&'l Lane, usize, usize)| Push {
            lane,
            weight,
            threads: weight.div_ceil(share).clamp(1, threads),
            next_pieces: Default::default(),
        };
        (pushing.into_iter().map(push).collect(), pulling.into_iter().map(|(lane, ..)| lane).collect())
    }

    /// Does one thread's part of a push. The masters that this part has marked are reached, and `finish` is shown a bit
    /// for each mark.
    pub fn push(&self, push: &Push, layout: &Layout, room: &Room, finish: impl FnOnce(&[u64])) {
        let private = room.private_sets.lock().pop();
        let mut marks = private.unwrap_or_else(|| vec![0; layout.marks().div_ceil(64)]);
        let mut stream = Stream::new();
        for (table, next_piece) in self.left_for(push.lane).iter().zip(&push.next_pieces) {
            // Setting a bit costs less than asking whether it is wanted.
            let mut mark = |entries: &mut [Entry]| {
                for mark in entries.iter().map(|entry| table.first_entry + entry.number()) {
                    marks[mark / 64] |= 1 << (mark % 64);
                }
            };
            let edges = push.lane.edges.as_ref().and(table.edges).map(|all| all.skipping(push.lane.place));
            let whole = [table.lists.piece(0..table.lists.rows())];
            let pieces = if push.threads == 1 { &whole } else { table.pieces };
            while let Some(piece) =
                pieces.get(next_piece.fetch_add(1, Relaxed)).filter(|_| table.lists.len() > 0)
            {
                let senders = Rows::In(&push.lane.frontier, table.first_row);
                senders.read(table.lists, piece, |_, entries| stream.add(entries, edges, &mut mark));
            }
            stream.flush(mark);
        }
        room.count(stream.read_so_far() + marks.len());
        let masters = marks[..layout.numbering.masters() / 64].iter().enumerate();
        masters.filter(|(_, bits)| **bits != 0).for_each(|(word, &bits)| push.lane.reach(word * 64, bits));
        finish(&marks);
        marks.fill(0);
        room.private_sets.lock().push(marks);
    }
}
