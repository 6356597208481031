//! Counting each vertex's neighbours in 32 subgraphs with one reading of its rows.
//!
//! Each master and message slot gets a mask of the lanes that it is in. A row is counted by spreading each entry's mask
//! to a byte for each lane, and adding those as a vector. A mirror's members are counted on their own node.

use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_format::groups::GROUP;
use phantom_layout::{Entry, Layout, Lists, extract_bits};
use phantom_runtime::prefetch;
use phantom_transport::{Broken, Exchange};

use super::Subgraph;
use super::counts::{Hubs, flags_to_bits, spread};
use super::lane::{Lane, ROW_WORK};
use crate::bits::{BLOCK, ones};
use crate::cells::Cells;
use crate::channel::Traffic;
use crate::direction::Direction;
use crate::edge_map::sieve::CHUNK;
use crate::edge_masks::{LaneEdges, Masks};
use crate::engine::Engine;
use crate::merge::{Or, Sum};
use crate::vertex::Context;
use crate::walk::SlotRun;
use crate::wire::Batch;

/// The subgraphs that are counted together.
pub(super) const TOGETHER: usize = 32;

/// A byte for each of them, at its [`place`]. No sum is allowed to carry from one into the next.
type Bytes = [u32; 8];

/// How far ahead of the entry that is being counted a mask is fetched.
const AHEAD: usize = 96;

/// The rows that a thread counts at a time. They are few because hubs come together.
const ROWS: usize = 512;

/// What a lane is filled from. Either way, those that are known to have fewer neighbours than its least k are left out.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum Candidates {
    Subgraph,
    /// The vertices that it was last filled with.
    Remaining,
}

/// Those of some lanes, just filled, that will lose most of their rows and entries at once. It is quicker to count the
/// degrees of the rest again, than to have each vertex tell its neighbours that it leaves.
pub(super) async fn worth_recounting<'a>(
    engine: &mut Engine,
    lanes: Vec<(&'a Lane, &'a Subgraph)>,
) -> Result<Vec<(&'a Lane, &'a Subgraph)>, Broken> {
    // The stride of the sample is odd, because rows are in order of degree within windows whose size is a power of two.
    const STRIDE: usize = 61;
    let context = engine.context.clone();
    // A count visits every mark, however few remain.
    let overhead = (4 * context.layout.marks() / lanes.len()) as i64;
    let gains = context.workers.map(&lanes, |(lane, subgraph)| {
        let sample =
            (0..context.masters()).step_by(STRIDE).filter(|&master| lane.remaining().contains(master));
        let gain = |master| {
            let work = (ROW_WORK + context.layout.degrees.undirected_of(master) as usize) as i64;
            match lane.degrees.get(master) {
                0 => 0,
                degree if degree < subgraph.least_k => work,
                _ => -work,
            }
        };
        Sum(STRIDE as i64 * sample.map(gain).sum::<i64>() - overhead)
    });
    let gains = engine.channel.reduce(&gains).await?;
    Ok(lanes.into_iter().zip(gains).filter(|&(_, Sum(gain))| gain > 0).map(|(lane, _)| lane).collect())
}

/// Fills a lane with all vertices, whose degrees the layout knows.
pub(super) fn fill_with_all(context: &Context, lane: &Lane) {
    let masters = context.masters();
    context.workers.for_each(masters.div_ceil(BLOCK), |block| {
        let block = block * BLOCK..masters.min((block + 1) * BLOCK);
        context
            .vertices
            .words(block.clone())
            .for_each(|(first, bits)| lane.remaining().insert_word(first, bits));
        let degrees = context.layout.degrees.undirected_in(block.clone());
        block.zip(degrees).for_each(|(master, degree)| lane.degrees.set(master, degree));
    });
    lane.open_all_slots(&context.layout);
}

/// Fills each of some lanes with a subgraph and its degrees.
pub(super) async fn fill(
    engine: &mut Engine,
    hubs: &Hubs,
    edges: Option<&LaneEdges>,
    lanes: &[(&Lane, &Subgraph)],
    candidates: Candidates,
) -> Result<(), Broken> {
    let context = engine.context.clone();
    let layout = &*context.layout;
    let masters = context.masters();
    let masks = Cells::<u32>::pooled(layout.marks(), layout.marks(), &context.workers, &context.pool);
    // SAFETY: an atomic number is laid out as a cell of one, and this is the only view of the array.
    let masks = unsafe { &*(std::ptr::from_ref(masks.share()) as *const [AtomicU32]) };
    context.workers.for_each(masters.div_ceil(BLOCK), |block| {
        for first in (block * BLOCK..masters.min((block + 1) * BLOCK)).step_by(64) {
            choose_vertices(layout, lanes, candidates, first, masks);
        }
    });
    assert!(lanes.is_sorted_by_key(|(_, subgraph)| subgraph.lane), "masks have the lanes in order");
    let chosen = lanes.iter().map(|(_, subgraph)| 1 << subgraph.lane).sum();
    let lanes: Vec<&Lane> = lanes.iter().map(|&(lane, _)| lane).collect();
    lanes.iter().for_each(|lane| lane.close_all_slots(layout));
    engine.find_lanes_of_slots(masks, lanes.len(), None).await?;
    open_slots(&context, &lanes, masks);

    // A slot that ends at a peer's mirror stands for any number of neighbours, which that peer counts.
    let runs = [0, 1].into_iter().flat_map(|side| SlotRun::all(layout, side));
    let runs: Vec<SlotRun> = runs.flat_map(|run| run.split(4 * ROWS)).collect();
    context.workers.map(runs.iter().filter(|run| run.ends_at_mirrors()), |run| {
        masks[run.marks.clone()].iter().for_each(|mask| mask.store(0, Relaxed));
    });
    let counting = Counting {
        layout,
        hubs,
        masks,
        edges,
        chosen,
        mirrors: runs.into_iter().filter(SlotRun::starts_at_mirrors).collect(),
        locks: lanes.iter().map(|_| Mutex::new(())).collect(),
        lanes,
    };
    context.workers.for_each(masters.div_ceil(ROWS), |block| counting.count_masters(block * ROWS));
    engine.channel.exchange::<Or<u8>>(&counting, &[]).await?;
    Ok(())
}

/// Puts those of 64 masters in each lane that are in its subgraph, and makes their masks.
fn choose_vertices(
    layout: &Layout,
    lanes: &[(&Lane, &Subgraph)],
    candidates: Candidates,
    first: usize,
    masks: &[AtomicU32],
) {
    let mut degrees = [0; 64];
    degrees.iter_mut().zip(layout.degrees.undirected_in(first..first + 64)).for_each(|(to, from)| *to = from);
    let mut of_word = [0u32; 64];
    for (position, (lane, subgraph)) in lanes.iter().enumerate() {
        if candidates == Candidates::Subgraph {
            let has_enough = flags_to_bits(degrees.map(|degree| u8::from(degree >= subgraph.least_k)));
            lane.remaining().insert_word(first, subgraph.vertices.bits.word(first) & has_enough);
        } else {
            let below = lane.degrees.below(subgraph.least_k, first, lane.remaining().word(first));
            lane.remaining().remove_word_and_note(first, below);
        }
        let members = lane.remaining().word(first);
        let flags: [u8; 64] = bytemuck::cast(members.to_le_bytes().map(spread));
        of_word.iter_mut().zip(flags).for_each(|(mask, flag)| *mask |= u32::from(flag) << position);
    }
    masks[first..].iter().zip(of_word).for_each(|(mask, lanes)| mask.store(lanes, Relaxed));
}

/// Opens each message slot in the lanes of its mask.
fn open_slots(context: &Context, lanes: &[&Lane], masks: &[AtomicU32]) {
    for (set, (first_mark, numbers)) in Lane::slot_ranges(&context.layout).into_iter().enumerate() {
        context.workers.for_each(numbers.len().div_ceil(BLOCK), |block| {
            for first in numbers.clone().skip(block * BLOCK).take(BLOCK).step_by(64) {
                let masks = &masks[first_mark + first..first_mark + numbers.end];
                let masks: [u32; 64] =
                    std::array::from_fn(|i| masks.get(i).map_or(0, |mask| mask.load(Relaxed)));
                for (position, lane) in lanes.iter().enumerate() {
                    let open = flags_to_bits(masks.map(|mask| (mask >> position) as u8 & 1));
                    lane.open[set].merge_word(first / 64, open);
                }
            }
        });
    }
}

/// The counting of masters' rows, and the traffic that adds what peers' mirrors have counted.
struct Counting<'a> {
    layout: &'a Layout,
    hubs: &'a Hubs,
    /// By mark.
    masks: &'a [AtomicU32],
    edges: Option<&'a LaneEdges>,
    /// The bits of its lanes in the masks of those.
    chosen: u64,
    mirrors: Vec<SlotRun>,
    lanes: Vec<&'a Lane>,
    /// A thread adds to a lane's degrees only while it holds that lane's lock.
    locks: Vec<Mutex<()>>,
}

impl Counting<'_> {
    /// As [`count_rows`], given the masks beside the lists if there are any.
    fn count_rows(
        &self,
        (lists, edges): (&Lists, Option<Masks>),
        rows: &[u32],
        masks: &[AtomicU32],
        skip_mutual: bool,
        visit: &mut impl FnMut(usize, Bytes),
    ) {
        let unless_skipped = |entry: Entry| u32::from(skip_mutual & entry.mutual()).wrapping_sub(1);
        let Some(edges) = edges else {
            return count_rows(lists, rows, masks, |_, entry| unless_skipped(entry), visit);
        };
        let lanes = |position, entry| extract_bits(edges.of_entry(position, entry), self.chosen) as u32;
        count_rows(lists, rows, masks, |position, it| lanes(position, it) & unless_skipped(it), visit);
    }

    /// Sets the degrees of some masters to the neighbours that their own rows tell of.
    fn count_masters(&self, first: usize) {
        let masters = first..self.layout.numbering.masters().min(first + ROWS);
        let rows = masters.clone().filter(|&master| self.masks[master].load(Relaxed) != 0);
        let rows = Vec::from_iter(rows.map(|master| master as u32));
        let mut totals: [Bytes; ROWS] = [[0; _]; ROWS];
        let hubs = rows.iter().map(|&master| master as usize).filter(|&master| self.hubs.contains(master));
        let mut of_hubs = Vec::from_iter(hubs.map(|hub| (hub, [0u32; TOGETHER])));
        let mut add = |master: usize, counts: Bytes| {
            if !self.hubs.contains(master) {
                return totals[master - first] = sum(totals[master - first], counts);
            }
            let position = of_hubs.partition_point(|&(hub, _)| hub < master);
            let (_, totals) = &mut of_hubs[position];
            let counts: [u8; TOGETHER] = bytemuck::cast(counts);
            totals.iter_mut().zip(counts).for_each(|(total, count)| *total += u32::from(count));
        };
        for flow in Direction::Both.flows() {
            let side = &self.layout.sides[1 - flow.side];
            let of_terminals = &self.masks[self.layout.first_terminal_marks()[1 - flow.side]..];
            let [listed, phantoms] = [LaneEdges::neighbours, LaneEdges::terminals]
                .map(|of| self.edges.map(|edges| of(edges, 1 - flow.side)));
            self.count_rows((&side.neighbours, listed), &rows, self.masks, flow.skip_mutual, &mut add);
            self.count_rows((&side.terminals_of, phantoms), &rows, of_terminals, flow.skip_mutual, &mut add);
        }
        let totals: &[[u8; TOGETHER]] = bytemuck::cast_slice(&totals);
        for (position, lane) in self.lanes.iter().enumerate() {
            let degrees = lane.degrees.low()[masters.clone()].iter();
            degrees.zip(totals).for_each(|(degree, total)| degree.store(total[place(position)], Relaxed));
            of_hubs.iter().for_each(|&(hub, totals)| lane.degrees.set(hub, totals[place(position)]));
        }
    }
}

impl Traffic for Counting<'_> {
    type Scratch = Batch<Bytes>;

    fn tasks(&self) -> usize {
        self.mirrors.len()
    }

    fn heavy(&self) -> bool {
        self.mirrors.len() > 1
    }

    fn produce(&self, task: usize, batch: &mut Self::Scratch, exchange: &Exchange) {
        let run = &self.mirrors[task];
        let side = &self.layout.sides[run.side];
        let first = side.mirror_proxies().start;
        let mask = |mirror: usize| self.masks[first + mirror].load(Relaxed);
        let rows = run.marks.clone().map(|mark| mark - first).filter(|&row| mask(row) != 0);
        let rows = Vec::from_iter(rows.map(|row| row as u32));
        let skip_mutual = Direction::Both.flows()[run.side].skip_mutual;
        batch.clear(run.side);
        let members = (&side.members, self.edges.map(|edges| edges.members(run.side)));
        self.count_rows(members, &rows, self.masks, skip_mutual, &mut |mirror, counts| {
            let slot = mirror - side.peers[run.peer].mirrors.start;
            let wanted = bytes_of(mask(mirror)).map(|flags| flags * 0xff);
            batch.add(slot, std::array::from_fn(|i| counts[i] & wanted[i]), run.peer, exchange);
        });
        batch.send(run.peer, exchange);
    }

    fn consume(&self, from: usize, bytes: &[u8], batch: &mut Self::Scratch, _: bool) {
        batch.decode(bytes);
        let side = &self.layout.sides[1 - batch.tag];
        let master_of =
            |&slot: &u32| side.terminals.get(side.peers[from].mirrored.start + slot as usize).number();
        let masters: Vec<usize> = batch.slots.iter().map(master_of).collect();
        let counts: &[[u8; TOGETHER]] = bytemuck::cast_slice(&batch.values);
        let mut waiting = (1u64 << self.lanes.len()) - 1;
        while waiting != 0 {
            let free =
                ones(0, waiting).find_map(|position| Some((position, self.locks[position].try_lock()?)));
            let first = waiting.trailing_zeros() as usize;
            let (position, _lock) = free.unwrap_or_else(|| (first, self.locks[first].lock()));
            waiting &= !(1 << position);
            let degrees = &*self.lanes[position].degrees;
            let low = degrees.low();
            for (&master, counts) in masters.iter().zip(counts) {
                let count = counts[place(position)];
                match low[master].load(Relaxed).checked_add(count) {
                    Some(sum) => low[master].store(sum, Relaxed),
                    None => degrees.add(master, count.into()),
                }
            }
        }
    }
}

/// A byte for each lane, which is 1 if the mask has that lane.
#[inline(always)]
fn bytes_of(mask: u32) -> Bytes {
    std::array::from_fn(|i| mask >> i & 0x0101_0101)
}

/// Where [`bytes_of`] puts a lane.
#[inline(always)]
fn place(lane: usize) -> usize {
    const { assert!(cfg!(target_endian = "little")) };
    lane % 8 * 4 + lane / 8 % 4
}

#[inline(always)]
fn sum(a: Bytes, b: Bytes) -> Bytes {
    std::array::from_fn(|i| a[i].wrapping_add(b[i]))
}

/// Counts the entries of some rows that are in each lane. A row comes to `visit` in parts of at most 255 entries.
///
/// `counts_in` gives the lanes in which the entry at a position may count.
fn count_rows(
    lists: &Lists,
    rows: &[u32],
    masks: &[AtomicU32],
    counts_in: impl Fn(usize, Entry) -> u32,
    visit: &mut impl FnMut(usize, Bytes),
) {
    const PART: usize = u8::MAX as usize;
    const ROOM: usize = CHUNK + PART + AHEAD;
    if lists.len() == 0 {
        return;
    }
    let mut count = |entries: &[Entry; ROOM], parts: &mut Vec<(usize, usize, usize)>| {
        let mut start = 0;
        for (row, position, end) in parts.drain(..) {
            let counts_in = |i, entry| counts_in(position + i, entry);
            visit(row, count_part(&entries[start..end], &entries[start + AHEAD..], masks, counts_in));
            start = end;
        }
    };
    let mut entries = [Entry::default(); ROOM];
    let mut len = 0;
    let mut parts = Vec::with_capacity(ROWS);
    lists.for_whole_rows(rows, 0, |i, mut row| {
        while !row.is_empty() {
            let position = row.positions().start;
            len += row.unpack(&mut entries[len..len + PART + GROUP]);
            parts.push((rows[i] as usize, position, len));
            if len >= CHUNK {
                count(&entries, &mut parts);
                len = 0;
            }
        }
    });
    count(&entries, &mut parts);
}

/// Counts at most 255 entries, and starts to fetch the masks of as many later ones.
#[inline(always)]
fn count_part(
    entries: &[Entry],
    later: &[Entry],
    masks: &[AtomicU32],
    counts_in: impl Fn(usize, Entry) -> u32,
) -> Bytes {
    let mut total = [0; _];
    for (i, (&entry, later)) in entries.iter().zip(later).enumerate() {
        prefetch(masks, later.number());
        total = sum(total, bytes_of(masks[entry.number()].load(Relaxed) & counts_in(i, entry)));
    }
    total
}
