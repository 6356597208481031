//! Brings the [entries](super::entries) of each vertex and of each link together, and cuts them into pages that one thread can sort.
//!
//! A *bin* has those of some vertices of one shard, or of some neighbouring links. Most bins are one *page*. A larger one is cut by a
//! sample of its entries: between two vertices where that is near enough, and within a hub by time.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_algorithms::rows::{Axis, RowsPlan};
use phantom_bsp::{Buckets, Error, Frame, FrameReader, Outbox, Rounds, SpillBuffer};
use phantom_format::columns::Bitmap;
use phantom_format::graph::ROWS_A_CHUNK;

use super::entries::{self, Entries, Home, Position};
use super::sweep::{Batch, Ends, Sweeper};
use super::times_in;

/// A shard has no more bins than leave each so many rows of an average span, since every message to a bin has a price.
const ROWS_A_FRAME: u64 = 64;
/// One in about so many entries of the sample begins a page.
const SAMPLED_A_PAGE: usize = 32;

/// What is wanted of the entries on one side of an axis.
#[derive(Default)]
pub struct Side {
    pub has_probes: bool,
    pub has_facts: bool,
    /// The positions of the words that frames fold there.
    pub words: Vec<usize>,
}

pub struct Bins<'a> {
    sweeper: &'a Sweeper<'a>,
    plan: &'a RowsPlan,
    /// The entries on one side of a page are its list `2 * page + side`. A bin is numbered as a page is.
    waiting: &'a SpillBuffer,
    /// By axis.
    sides: [[Side; 2]; 2],
    page: usize,
    /// The low bits of a vertex's index that choose its bin, and those of a link's number that do not.
    vertex_bits: u32,
    link_bits: u32,
    /// How many entries each bin has. Those of the vertices come first, shard after shard.
    sizes: Vec<AtomicUsize>,
}

/// A bin that has been cut.
pub struct Pages<'a> {
    pub axis: Axis,
    pub sides: &'a [Side; 2],
    /// The least position of each page but the first.
    pub starts: Vec<Position>,
    first: u64,
    waiting: &'a SpillBuffer,
    /// A list of the buffer has one reader at a time.
    turns: Vec<Mutex<()>>,
}

fn sides_of(plan: &RowsPlan, axis: Axis) -> [Side; 2] {
    [0, 1].map(|side| {
        let with_role = |role: usize| {
            plan.frames
                .iter()
                .filter(move |it| it.axis == axis && it.looks.iter().any(|look| look[role] == side))
        };
        let words = BTreeSet::from_iter(with_role(1).flat_map(|frame| frame.words()));
        Side {
            has_probes: with_role(0).count() > 0,
            has_facts: with_role(1).count() > 0,
            words: Vec::from_iter(words),
        }
    })
}

impl Side {
    fn is_used(&self) -> bool {
        self.has_probes || self.has_facts
    }
}

impl<'a> Bins<'a> {
    /// Empty ones for the entries of some rows. Every member must call it.
    pub async fn new(
        sweeper: &'a Sweeper<'a>,
        rounds: &mut Rounds<()>,
        plan: &'a RowsPlan,
        facts: &[Bitmap],
        waiting: &'a SpillBuffer,
        page: usize,
    ) -> Result<Self, Error> {
        let sides = [Axis::Vertex, Axis::Link].map(|axis| sides_of(plan, axis));
        let own_rows: u64 = facts.iter().map(|rows| rows.count() as u64).sum();
        let [rows] = rounds.sum([own_rows]).await?;
        let shards = sweeper.reader.graph.snapshot.shards.len() as u64;
        let used_sides = sides[Axis::Vertex as usize].iter().filter(|side| side.is_used()).count() as u64;
        let span = (2 * rows / shards.pow(2)).min(ROWS_A_CHUNK as u64);
        let of_a_shard = (used_sides * rows / shards).div_ceil(page as u64).next_power_of_two();
        let vertex_bits = of_a_shard.min(span / ROWS_A_FRAME).max(1).ilog2();
        let edges = sweeper.order.edges() as u64;
        let link_bits = (page as u64 * edges / own_rows.max(1)).clamp(1, u32::MAX.into()).ilog2();
        let count = (sweeper.reader.routes.len() << vertex_bits) + (edges >> link_bits) as usize + 1;
        let sizes = (0..count).map(|_| AtomicUsize::new(0)).collect();
        Ok(Self { sweeper, plan, waiting, sides, page, vertex_bits, link_bits, sizes })
    }

    fn first_of_links(&self) -> usize {
        self.sweeper.reader.routes.len() << self.vertex_bits
    }

    /// Sends the entries of some rows of a chunk, of which these are `selected`.
    pub fn send(&self, batch: &Batch, selected: &Bitmap, outbox: &Outbox) -> Result<(), Error> {
        let column = |name: &str| &batch.columns[name];
        let words = self.plan.words(batch.rows.len(), column).map_err(Error::Input)?;
        let times =
            times_in(column(&self.plan.time.as_ref().expect("a plan that has frames has a time").name));
        let homes = self.homes_of(batch, selected);
        // Each of the `rows` has a key, and is in one of so many bins. The rows that no side wants are in one more.
        let frames = |side: &Side,
                      [keys, homes]: [&Vec<i64>; 2],
                      bins: &[u32],
                      count: usize,
                      file: &mut dyn FnMut(usize, usize, Frame) -> _| {
            let by_bin = Buckets::new(count + 1, bins, 0u32..);
            (0..count).filter(|&bin| !by_bin.get(bin).is_empty()).try_for_each(|bin| {
                let columns =
                    [keys, &times, homes].into_iter().chain(side.words.iter().map(|&word| &words[word]));
                file(bin, by_bin.get(bin).len(), entries::put(Frame::default(), columns, by_bin.get(bin)))
            })
        };
        let Ends { indices, ways, links, spans } = batch.ends;
        let [of_vertices, of_links] = &self.sides;
        let holder = self.sweeper.chunks[batch.chunk].holder;
        let rank = self.sweeper.reader.graph.peers.rank;

        if of_links[0].is_used() {
            let keys = Vec::from_iter(links.iter().map(|&link| i64::from(link)));
            let (least, most) = links.iter().fold((u32::MAX, 0), |(a, b), &link| (a.min(link), b.max(link)));
            let first = least >> self.link_bits;
            let count = (most >> self.link_bits) + 1 - first;
            let within_shard =
                spans.iter().filter(|(other, _)| *other == holder).flat_map(|(_, rows)| rows.clone());
            let loops = Vec::from_iter(within_shard.filter(|&row| indices[0][row] == indices[1][row]));
            for (number, side) in of_links.iter().enumerate() {
                let bin_of = |link: u32| (link >> self.link_bits) - first;
                let bin = |(&link, &way): (&u32, &u8)| {
                    if usize::from(way) == number { bin_of(link) } else { count }
                };
                let mut bins = Vec::from_iter(links.iter().zip(ways).map(bin));
                let mut homes = Cow::Borrowed(&homes);
                // A self-loop is its own reverse, so it is also a fact on the other side.
                for &row in loops.iter().filter(|&&row| usize::from(ways[row]) != number) {
                    bins[row] = bin_of(links[row]);
                    homes.to_mut()[row] = Home::new(rank, batch.chunk, batch.rows[row], false).0;
                }
                let first = self.first_of_links() + first as usize;
                frames(side, [&keys, &homes], &bins, count as usize, &mut |bin, size, frame| {
                    self.file(first + bin, number, size, &frame)
                })?;
            }
        }

        let shards = Vec::from_iter([holder].into_iter().chain(spans.iter().map(|&(other, _)| other)));
        let count = shards.len() << self.vertex_bits;
        let mut messages = BTreeMap::<usize, Frame>::new();
        for (number, side) in of_vertices.iter().enumerate().filter(|(_, side)| side.is_used()) {
            let mut keys = Vec::with_capacity(ways.len());
            let mut bins = Vec::with_capacity(ways.len());
            for (slot, (_, rows)) in (1..).zip(spans) {
                for row in rows.clone() {
                    let is_far = usize::from(ways[row]) != number;
                    let index = indices[usize::from(is_far)][row];
                    let bin =
                        ((slot * u32::from(is_far)) << self.vertex_bits) + index % (1 << self.vertex_bits);
                    keys.push(i64::from(index >> self.vertex_bits));
                    bins.push(if side.has_facts || Home(homes[row]).is_probe() { bin } else { count as u32 });
                }
            }
            frames(side, [&keys, &homes], &bins, count, &mut |bin, size, frame| {
                let shard = shards[bin >> self.vertex_bits];
                let message = messages.entry(self.sweeper.rank_of(shard)).or_default();
                *message = std::mem::take(message)
                    .value((shard.0, bin % (1 << self.vertex_bits), number, size))
                    .bytes(&frame);
                Ok(())
            })?;
        }
        messages.iter().try_for_each(|(&rank, message)| outbox.send(rank, message))
    }

    fn homes_of(&self, batch: &Batch, selected: &Bitmap) -> Vec<i64> {
        let rank = self.sweeper.reader.graph.peers.rank;
        let words = selected.words();
        let before =
            words.iter().scan(0, |count, word| Some(std::mem::replace(count, *count + word.count_ones())));
        let before = Vec::from_iter(before);
        let home = |&row: &u32| {
            let (word, bit) = (row as usize / 64, 1 << (row % 64));
            let is_probe = words[word] & bit != 0;
            let among_selected = before[word] + (words[word] & (bit - 1)).count_ones();
            Home::new(rank, batch.chunk, if is_probe { among_selected } else { row }, is_probe).0
        };
        batch.rows.iter().map(home).collect()
    }

    pub fn receive(&self, message: &mut FrameReader) -> Result<(), Error> {
        while !message.is_empty() {
            let (shard, bin, side, size): (u32, usize, usize, usize) = message.value()?;
            let local_shard = self.sweeper.reader.local_shard(shard).ok_or_else(Error::malformed)?;
            self.file(local_shard << self.vertex_bits | bin, side, size, message.bytes()?)?;
        }
        Ok(())
    }

    fn file(&self, bin: usize, side: usize, size: usize, frame: &[u8]) -> Result<(), Error> {
        self.sizes.get(bin).ok_or_else(Error::malformed)?.fetch_add(size, Relaxed);
        self.waiting.put((2 * bin + side) as u64, frame)
    }

    /// Cuts each bin that has entries, the largest first. Every member must call it.
    pub async fn cut(&self, rounds: &mut Rounds<()>) -> Result<Vec<Pages<'_>>, Error> {
        let mut bins = Vec::from_iter(
            self.sizes.iter().map(|size| size.load(Relaxed)).enumerate().filter(|&(_, size)| size > 0),
        );
        bins.sort_by_key(|&(_, size)| std::cmp::Reverse(size));
        let next_page = AtomicU64::new(self.sizes.len() as u64);
        let cut = Mutex::new(BTreeMap::new());
        let cut_one = |task: usize, _: &Outbox| {
            let (bin, size) = bins[task];
            let axis = if bin < self.first_of_links() { Axis::Vertex } else { Axis::Link };
            let mut pages =
                Pages::new(axis, &self.sides[axis as usize], Vec::new(), bin as u64, self.waiting);
            if size > 2 * self.page {
                let starts = pages.sample(self.page)?;
                let first = next_page.fetch_add(starts.len() as u64 + 1, Relaxed);
                let whole = std::mem::replace(
                    &mut pages,
                    Pages::new(axis, &self.sides[axis as usize], starts, first, self.waiting),
                );
                pages.fill_from(&whole, 2 * self.page)?;
            }
            cut.lock().insert(task, pages);
            Ok(())
        };
        rounds.exchange(bins.len(), (), cut_one, |_, message| super::no_message(message)).await?;
        Ok(cut.into_inner().into_values().collect())
    }
}

impl<'a> Pages<'a> {
    fn new(
        axis: Axis,
        sides: &'a [Side; 2],
        starts: Vec<Position>,
        first: u64,
        waiting: &'a SpillBuffer,
    ) -> Self {
        Self {
            axis,
            sides,
            turns: (0..=starts.len()).map(|_| Mutex::default()).collect(),
            starts,
            first,
            waiting,
        }
    }

    pub fn count(&self) -> usize {
        self.turns.len()
    }

    fn list(&self, page: usize, side: usize) -> u64 {
        2 * (self.first + page as u64) + side as u64
    }

    /// The entries on one side of a page, in the order in which they came.
    pub fn read(&self, page: usize, side: usize) -> Result<Entries, Error> {
        let mut entries = Entries::new(self.sides[side].words.len());
        let _turn = self.turns[page].lock();
        self.waiting.read(self.list(page, side), |frame| entries.append(frame))?;
        Ok(entries)
    }

    /// Frees the entries of all its pages.
    pub fn remove(&self) {
        (self.list(0, 0)..self.list(self.count(), 0)).for_each(|list| self.waiting.remove(list));
    }

    /// Where to cut its one page into some of about so many entries.
    fn sample(&self, page: usize) -> Result<Vec<Position>, Error> {
        let stride = page.div_ceil(SAMPLED_A_PAGE);
        let mut sample = Vec::new();
        let mut next = 0;
        for side in 0..2 {
            let mut entries = Entries::new(self.sides[side].words.len());
            self.waiting.read(self.list(0, side), |frame| {
                entries.clear();
                entries.append(frame)?;
                while next < entries.len() {
                    sample.push(entries.position(next));
                    next += stride;
                }
                next -= entries.len();
                Ok(())
            })?;
        }
        sample.sort_unstable();
        let cuts = Vec::from_iter(sample.into_iter().step_by(SAMPLED_A_PAGE));
        // A page that begins with the first entry of a key needs no other page.
        let start = |pair: &[Position]| match *pair {
            [((before, _), _), ((key, _), _)] if before < key => ((key, i64::MIN), i64::MIN),
            _ => pair[1],
        };
        Ok(cuts.windows(2).map(start).collect())
    }

    /// Moves the entries of a bin that is one page to their pages here, so many at once.
    fn fill_from(&self, whole: &Self, at_once: usize) -> Result<(), Error> {
        for side in 0..2 {
            let deal = |entries: &mut Entries| {
                let page_of = |entry| {
                    let position = entries.position(entry);
                    self.starts.partition_point(|&start| start <= position) as u32
                };
                let by_page =
                    Buckets::new(self.count(), &Vec::from_iter((0..entries.len()).map(page_of)), 0u32..);
                for page in (0..self.count()).filter(|&page| !by_page.get(page).is_empty()) {
                    let frame = entries::put(Frame::default(), entries.columns(), by_page.get(page));
                    self.waiting.put(self.list(page, side), &frame)?;
                }
                entries.clear();
                Ok(())
            };
            let mut entries = Entries::new(self.sides[side].words.len());
            self.waiting.take(whole.list(0, side), |frame| {
                entries.append(frame)?;
                if entries.len() < at_once { Ok(()) } else { deal(&mut entries) }
            })?;
            deal(&mut entries)?;
        }
        Ok(())
    }
}
