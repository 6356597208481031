//! Which lanes have which edges, so that jobs with different `edge_where`s share a pass over one layout.
//!
//! Beside each entry of the lists, and each terminal, lies a mask with a bit for each lane. A kernel that reads an entry for all
//! lanes at once ANDs the mask into what it finds there. One that works for a single lane [sifts](Masks::sift) entries as it unpacks them.
//! The node that lists an edge applies its mask, before a merging mirror and after a read copy, so no mask travels.

use std::ops::Range;
use std::sync::Arc;

use phantom_format::groups::GROUP;
use phantom_layout::{Beside, Census, Entry, Layout};
use phantom_runtime::{Pages, Workers, prefetch};

use crate::bits::transpose;
use crate::graph::Graph;

/// How many masks a thread makes at a time. It is a multiple of 64.
const TASK: usize = 1 << 16;

/// The masks of up to 64 lanes.
pub(crate) struct EdgeMasks {
    bytes: Beside<u8>,
    /// The bytes of one mask.
    stride: usize,
    /// A bit for each lane that has a filter. The others have every edge.
    filtered: u64,
}

/// What a lane's bit says of an entry.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Meaning {
    /// That its edge passes.
    Edge,
    /// That its edge or that edge's twin does. Undirected work can then go by [`Entry::mutual`], as it does without a filter.
    Pair,
}

fn stride_for(lanes: usize) -> usize {
    lanes.div_ceil(8).next_power_of_two()
}

/// What the masks of so many lanes take on a node, while they are made.
pub fn edge_mask_bytes(lanes: usize, census: &Census) -> u64 {
    // An edge has a mask by its number, and one beside each list that it is in.
    let masks = if census.slots == 0 { 3 * census.edges } else { 2 * (census.edge_ends + census.slots) };
    masks * stride_for(lanes) as u64
}

impl Graph {
    /// Masks with a lane for each of some jobs, unless none of them has an `edge_where`.
    pub(crate) fn edge_masks(&mut self, jobs: &[usize], meaning: Meaning) -> Option<Arc<EdgeMasks>> {
        let inputs = Vec::from_iter(jobs.iter().map(|&job| self.edges_of_graph(job)));
        let lanes = Vec::from_iter(inputs.iter().map(|input| input.as_ref()?.values.bits()));
        let filtered = lanes.iter().rfold(0, |all, lane| all << 1 | u64::from(lane.is_some()));
        let order = &inputs.iter().flatten().next().filter(|_| filtered != 0)?.order;
        let numbers = self.edge_numbers()?;
        let context = &self.engine.context;
        let twins = (meaning == Meaning::Pair).then(|| order.first_twins(&context.workers));
        let making = Making { lanes, twins, edges: order.edges(), workers: &context.workers };
        let stride = stride_for(jobs.len());
        let mut bytes = match stride {
            1 => making.beside::<1>(&numbers),
            2 => making.beside::<2>(&numbers),
            4 => making.beside::<4>(&numbers),
            _ => making.beside::<8>(&numbers),
        };
        // A mirrored terminal stands for edges that the peer lists.
        for (side, bytes) in context.layout.sides.iter().zip(&mut bytes.terminals) {
            for slots in &side.peers {
                bytes[slots.mirrored.start * stride..slots.mirrored.end * stride].fill(u8::MAX);
            }
        }
        Some(Arc::new(EdgeMasks { bytes, stride, filtered }))
    }
}

/// What masks are made from.
struct Making<'a> {
    /// For each lane that has a filter, a bit for each edge.
    lanes: Vec<Option<&'a [u64]>>,
    /// If twins are to pass together, a bit for each edge whose twin has the next number.
    twins: Option<Vec<u64>>,
    edges: usize,
    workers: &'a Workers,
}

impl Making<'_> {
    fn beside<const N: usize>(&self, numbers: &Beside<u32>) -> Beside<u8> {
        const AHEAD: usize = 64;
        let by_number = self.by_number::<N>();
        let by_number = by_number.as_chunks::<N>().0;
        let gather = |numbers: &Pages<u32>| {
            // The numbers' padding lets any mask be read as a whole word.
            let mut bytes = Pages::resident(numbers.len() * N, numbers.len() * N, self.workers);
            let tasks = bytes.as_chunks_mut().0.chunks_mut(TASK).zip(numbers.chunks(TASK));
            self.workers.map(tasks, |(masks, numbers)| {
                for (i, (mask, &number)) in masks.iter_mut().zip(numbers).enumerate() {
                    prefetch(by_number, *numbers.get(i + AHEAD).unwrap_or(&0) as usize);
                    *mask = by_number[number as usize];
                }
            });
            bytes
        };
        let [neighbours, members, terminals] = [&numbers.neighbours, &numbers.members, &numbers.terminals]
            .map(|sides| sides.each_ref().map(gather));
        Beside { neighbours, members, terminals }
    }

    fn by_number<const N: usize>(&self) -> Pages<u8> {
        let len = (self.edges + 1).next_multiple_of(64) * N;
        let mut bytes = Pages::resident(len, len, self.workers);
        self.workers.map(bytes.as_chunks_mut::<N>().0.chunks_mut(TASK).enumerate(), |(task, masks)| {
            for (masks, word) in masks.as_chunks_mut::<64>().0.iter_mut().zip(task * TASK / 64..) {
                let mut square = [u64::MAX; 64];
                for (row, lane) in square.iter_mut().zip(&self.lanes) {
                    *row = lane.map_or(u64::MAX, |bits| self.word_of(bits, word));
                }
                transpose(&mut square);
                *masks = square.map(|mask| *mask.to_le_bytes().first_chunk().expect("a mask fits in a word"));
            }
        });
        bytes
    }

    #[inline]
    fn word_of(&self, bits: &[u64], word: usize) -> u64 {
        let at = |bits: &[u64], word: usize| bits.get(word).copied().unwrap_or(0);
        let own = at(bits, word);
        let Some(twins) = &self.twins else { return own };
        let before = word.wrapping_sub(1);
        let of_first = (own & at(twins, word)) << 1 | (at(bits, before) & at(twins, before)) >> 63;
        let of_second = (own >> 1 | at(bits, word + 1) << 63) & at(twins, word);
        own | of_first | of_second
    }
}

impl EdgeMasks {
    /// The masks of all lanes.
    pub fn whole(self: &Arc<Self>) -> LaneEdges {
        LaneEdges { masks: self.clone(), lane: 0 }
    }

    /// The edges of one lane, unless it has them all.
    pub fn of_lane(self: &Arc<Self>, lane: usize) -> Option<LaneEdges> {
        (self.filtered >> lane & 1 == 1).then(|| LaneEdges { masks: self.clone(), lane })
    }
}

/// The masks as one lane sees them: its own bit is the lowest, and those of later lanes follow.
#[derive(Clone)]
pub(crate) struct LaneEdges {
    masks: Arc<EdgeMasks>,
    lane: usize,
}

impl LaneEdges {
    fn view<'a>(&self, bytes: &'a [u8], are_of_terminals: bool) -> Masks<'a> {
        Masks { bytes, stride: self.masks.stride, lane: self.lane, are_of_terminals }
    }

    pub fn neighbours(&self, side: usize) -> Masks<'_> {
        self.view(&self.masks.bytes.neighbours[side], false)
    }

    pub fn members(&self, side: usize) -> Masks<'_> {
        self.view(&self.masks.bytes.members[side], false)
    }

    /// They also sift the side's `terminals_of`.
    pub fn terminals(&self, side: usize) -> Masks<'_> {
        self.view(&self.masks.bytes.terminals[side], true)
    }
}

/// As [`Layout::for_each_master`], for those masters whose edge to the slot a lane has.
#[inline]
pub(crate) fn for_each_master(
    layout: &Layout,
    edges: Option<&LaneEdges>,
    side: usize,
    mark: usize,
    mut visit: impl FnMut(usize),
) {
    let Some(edges) = edges else { return layout.for_each_master(side, mark, visit) };
    let lists = &layout.sides[side];
    let (masks, mut place) = match mark.checked_sub(layout.first_terminal_marks()[side]) {
        Some(terminal) => (edges.terminals(side), terminal),
        None => (edges.members(side), lists.members.positions(mark - lists.mirror_proxies().start).start),
    };
    layout.for_each_master(side, mark, |master| {
        if masks.at(place) & 1 == 1 {
            visit(master);
        }
        place += 1;
    });
}

/// The masks beside one list, or those of one side's terminals.
#[derive(Clone, Copy)]
pub(crate) struct Masks<'a> {
    bytes: &'a [u8],
    stride: usize,
    lane: usize,
    are_of_terminals: bool,
}

impl Masks<'_> {
    /// The same, as they are seen by so many lanes later.
    pub fn skipping(self, lanes: usize) -> Self {
        Self { lane: self.lane + lanes, ..self }
    }

    /// The lanes of the entry at a position.
    #[inline(always)]
    pub fn of_entry(self, position: usize, entry: Entry) -> u64 {
        self.at(if self.are_of_terminals { entry.number() } else { position })
    }

    /// Appends the first sixteen lanes of the entries at some positions.
    #[inline]
    pub fn append_to(self, lanes: &mut Vec<u16>, positions: Range<usize>, entries: &[Entry]) {
        match (self.are_of_terminals, self.lane, self.stride) {
            (false, 0, 1) => lanes.extend(self.bytes[positions].iter().copied().map(u16::from)),
            (false, 0, 2) => {
                lanes.extend(self.bytes.as_chunks().0[positions].iter().copied().map(u16::from_le_bytes))
            }
            _ => {
                lanes.extend(positions.zip(entries).map(move |(at, &entry)| self.of_entry(at, entry) as u16))
            }
        }
    }

    /// Starts loading the masks of a row.
    #[inline(always)]
    pub fn prefetch(self, positions: Range<usize>) {
        if !self.are_of_terminals {
            prefetch(self.bytes, positions.start * self.stride);
            prefetch(self.bytes, positions.end * self.stride);
        }
    }

    /// Moves those that the first lane has, of a `run` of entries from a position on, to follow the first `kept`. Says how many
    /// are kept then.
    #[inline(always)]
    pub fn sift(self, position: usize, entries: &mut [Entry], run: Range<usize>, mut kept: usize) -> usize {
        let bytes = &self.bytes[self.lane / 8..];
        let bit = 1 << (self.lane % 8);
        for (i, position) in run.zip(position..) {
            let entry = entries[i];
            let place = if self.are_of_terminals { entry.number() } else { position };
            entries[kept] = entry;
            kept += usize::from(bytes[place * self.stride] & bit != 0);
        }
        kept
    }
}

/// The lanes of each entry of a list, or of each terminal. A kernel is compiled for both kinds, so a pass without masks pays nothing.
pub(crate) trait EdgeLanes: Copy {
    /// The bits beyond the lanes mean nothing.
    fn at(self, place: usize) -> u64;

    /// Those of the entries that a cursor's [`next_group`](phantom_layout::Cursor::next_group) gives, if it moves from one position to another.
    #[inline(always)]
    fn of_group(self, from: usize, to: usize) -> [u64; GROUP] {
        std::array::from_fn(|i| self.at((from + i).min(to.saturating_sub(1))))
    }
}

impl EdgeLanes for Masks<'_> {
    #[inline(always)]
    fn at(self, place: usize) -> u64 {
        let first = place * self.stride;
        u64::from_le_bytes(self.bytes[first..first + 8].try_into().expect("that is eight bytes")) >> self.lane
    }
}

/// Every lane has every edge.
#[derive(Clone, Copy)]
pub(crate) struct Unmasked;

impl EdgeLanes for Unmasked {
    #[inline(always)]
    fn at(self, _: usize) -> u64 {
        u64::MAX
    }
}
