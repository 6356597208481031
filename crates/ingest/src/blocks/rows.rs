//! The rows that a node's shards hold, if the load keeps edge columns. They wait in one list for each block, and are
//! taken out in the order of their links, a portion at a time.
//!
//! A block that is too large to sort in memory is first divided at a sample of its links, as in a sample sort. The rows
//! of a sampled link need no sorting and may be cut anywhere, so one pair of vertices may have any number.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Frame, FrameReader, Result, SpillBuffer, sort_words};
use phantom_format::columns::Column;
use phantom_format::graph::{Link, Way};

use super::held::{HeldLists, Size};
use super::unsorted::{Unsorted, link};
use crate::budget::Portion;
use crate::loader::Loader;
use crate::values::{Batch, write_values};

/// What sorting takes for a row: its link, in a list that grows, and that link again with the row's number.
const BYTES_A_ROW: usize = 32;
/// How often its values are held meanwhile: in a list that grows, and in order.
const COPIES_OF_VALUES: usize = 3;
/// Rows are numbered in 32 bits while they are sorted.
const MOST_SORTED_BYTES: usize = 1 << 32;

/// A list is divided at up to so many links, which are chosen among so many samples.
const MOST_SPLITTERS: usize = 64;
const SAMPLES: usize = 16 * MOST_SPLITTERS;

pub struct BlockRows {
    blocks: Arc<SpillBuffer>,
    /// Whether rows stay in those lists when they are taken.
    pub(super) are_kept: bool,
    /// By local shard and other shard.
    sizes: Vec<Mutex<Vec<Size>>>,
    /// What large blocks have been divided into.
    parts: SpillBuffer,
    part_count: AtomicU64,
    /// The most memory in which one thread sorts.
    affordable: usize,
}

/// A list of rows of one block, in no order. Each frame has their links' rows, their links' columns with the
/// direction in the lowest bit, their origins, and then their values.
#[derive(Clone, Copy)]
pub struct List {
    name: u64,
    size: Size,
    is_part: bool,
    has_one_link: bool,
}

/// Some rows of one block. Each has the link of its own edge, so none goes both ways.
pub struct Rows {
    pub links: Vec<Link>,
    pub origins: Vec<u16>,
    pub columns: Vec<Column>,
}

impl Size {
    /// Counts a `frame`. In memory each of its values takes no more than a word beside its bytes there.
    fn add(&mut self, rows: usize, columns: usize, frame: &Frame) {
        self.rows += rows;
        self.bytes +=
            BYTES_A_ROW * rows + COPIES_OF_VALUES * (size_of::<u64>() * rows * columns + frame.len());
    }
}

impl BlockRows {
    /// Rows are added to those that are `held`.
    pub fn new(loader: &Loader, held: &HeldLists) -> Self {
        let empty = || vec![Size::default(); loader.shards.count()];
        let of_shard = |shard| Mutex::new(held.whole.get(shard).cloned().unwrap_or_else(empty));
        // The other half is for the block's distinct links.
        let affordable = loader.budget.of(Portion::Topology) / loader.workers.threads() / 2;
        Self {
            blocks: held.lists.clone(),
            are_kept: false,
            sizes: loader.shards.local().iter().map(of_shard).collect(),
            parts: loader.budget.spill_buffer(Portion::Small),
            part_count: AtomicU64::new(0),
            affordable: affordable.min(MOST_SORTED_BYTES),
        }
    }

    /// Adds rows to any of one holder's blocks.
    pub(super) fn add(&self, loader: &Loader, local: usize, mut rows: Unsorted) -> Result<()> {
        let shard = loader.shards.local()[local];
        let values = rows.values.finish();
        let blocks = Buckets::new(loader.shards.count(), &rows.far_shards, 0u32..);
        let mut frame = Frame::default();
        for other in (0..loader.shards.count()).filter(|&other| !blocks.get(other).is_empty()) {
            let chosen = blocks.get(other);
            let link = |&row: &u32| link(shard.cmp(&other), rows.near[row as usize], rows.far[row as usize]);
            let links = Vec::from_iter(chosen.iter().map(link));
            let origins = chosen.iter().map(|&row| rows.origins[row as usize] as u16);
            frame.clear();
            frame = write_values(write_links(frame, &links, origins), &values, chosen.iter().copied());
            self.sizes[local].lock()[other].add(links.len(), values.len(), &frame);
            self.blocks.put(loader.shards.list(local, other), &frame)?;
        }
        Ok(())
    }

    /// By shard and other shard.
    pub(super) fn sizes(&self, loader: &Loader) -> BTreeMap<usize, Vec<Size>> {
        loader.shards.local().iter().zip(&self.sizes).map(|(&shard, it)| (shard, it.lock().clone())).collect()
    }

    /// For each shard, how many ends of these rows are in it.
    pub fn ends_by_shard(&self, loader: &Loader) -> Vec<u64> {
        let mut ends = vec![0; loader.shards.count()];
        for (sizes, &holder) in self.sizes.iter().zip(loader.shards.local()) {
            for (other, size) in sizes.lock().iter().enumerate() {
                ends[holder] += size.rows as u64;
                ends[other] += size.rows as u64;
            }
        }
        ends
    }

    /// The rows of one block, if it has any and this shard holds it.
    pub fn block(&self, loader: &Loader, local: usize, other: usize) -> Option<List> {
        let size = self.sizes[local].lock()[other];
        (size.rows > 0).then(|| List {
            name: loader.shards.list(local, other),
            size,
            is_part: false,
            has_one_link: false,
        })
    }

    /// Takes the first rows of what is left of a block, in order. The `lists` hold ranges of its links, the lowest last.
    pub fn take_first(&self, loader: &Loader, lists: &mut Vec<List>) -> Result<Option<Rows>> {
        while let Some(list) = lists.pop() {
            if list.size.bytes > self.affordable && !list.has_one_link {
                lists.extend(self.divide(loader, list)?.into_iter().rev());
                continue;
            }
            let mut gathered = Gathered::new(loader, list.size.rows);
            self.take(list, |frame| gathered.read(frame))?;
            return Ok(Some(gathered.sorted()));
        }
        Ok(None)
    }

    /// Moves a list's rows to smaller ones, and returns those in the order of their links.
    fn divide(&self, loader: &Loader, list: List) -> Result<Vec<List>> {
        let splitters = self.choose_splitters(loader, list)?;
        // The links below each splitter, the splitter itself, and at the end those above the last.
        let mut ranges = vec![Vec::new(); 2 * splitters.len() + 1];
        let mut distribute = |rows: Rows| {
            let links = &rows.links;
            let bounds = splitters.iter().flat_map(|&splitter| {
                [
                    links.partition_point(|&link| link < splitter),
                    links.partition_point(|&link| link <= splitter),
                ]
            });
            let mut start = 0;
            for (range, end) in bounds.chain([links.len()]).enumerate() {
                if start < end {
                    self.add_to_range(&mut ranges[range], range % 2 == 1, &rows.slice(start..end))?;
                }
                start = end;
            }
            Ok(())
        };
        let mut gathered = Gathered::new(loader, 0);
        self.take(list, |frame| {
            gathered.read(frame)?;
            // A quarter, since the frames that come of them are read again, and must not be large.
            if BYTES_A_ROW * gathered.links.len() + COPIES_OF_VALUES * gathered.values.memory()
                < self.affordable / 4
            {
                return Ok(());
            }
            distribute(gathered.sorted())
        })?;
        distribute(gathered.sorted())?;
        Ok(ranges.concat())
    }

    /// Adds rows to the last of a range's `lists`, or to a new one if they can be cut there.
    fn add_to_range(&self, lists: &mut Vec<List>, has_one_link: bool, rows: &Rows) -> Result<()> {
        if lists.last().is_none_or(|last| has_one_link && last.size.bytes > self.affordable / 2) {
            let name = self.part_count.fetch_add(1, Relaxed);
            lists.push(List { name, size: Size::default(), is_part: true, has_one_link });
        }
        let last = lists.last_mut().expect("there is one now");
        let frame = rows.frame();
        last.size.add(rows.links.len(), rows.columns.len(), &frame);
        self.parts.put(last.name, &frame)
    }

    /// Some of a list's own links, ascending. There is at least one, so dividing always makes progress.
    fn choose_splitters(&self, loader: &Loader, list: List) -> Result<Vec<Link>> {
        let step = list.size.rows.div_ceil(SAMPLES);
        let mut sample = Vec::new();
        let mut seen = 0usize;
        self.buffer_of(list).read(list.name, |frame| {
            let mut gathered = Gathered::new(loader, 0);
            gathered.read(frame)?;
            let links = gathered.links;
            sample.extend(links.iter().skip(seen.next_multiple_of(step) - seen).step_by(step));
            seen += links.len();
            Ok(())
        })?;
        sample.sort_unstable();
        let count = (2 * list.size.bytes / self.affordable.max(1)).min(MOST_SPLITTERS);
        let mut splitters = Vec::from_iter((1..=count).map(|rank| sample[rank * sample.len() / (count + 1)]));
        splitters.dedup();
        Ok(splitters)
    }

    fn buffer_of(&self, list: List) -> &SpillBuffer {
        if list.is_part { &self.parts } else { &self.blocks }
    }

    fn take(&self, list: List, visit: impl FnMut(&mut FrameReader) -> Result<()>) -> Result<()> {
        self.buffer_of(list).read_or_take(list.name, self.are_kept && !list.is_part, visit)
    }
}

impl Rows {
    fn slice(&self, rows: Range<usize>) -> Self {
        let columns = self.columns.iter().map(|column| column.slice(rows.start, rows.len())).collect();
        Self { links: self.links[rows.clone()].to_vec(), origins: self.origins[rows].to_vec(), columns }
    }

    fn frame(&self) -> Frame {
        let frame = write_links(Frame::default(), &self.links, self.origins.iter().copied());
        write_values(frame, &self.columns, 0..self.links.len() as u32)
    }
}

fn write_links(frame: Frame, links: &[Link], origins: impl ExactSizeIterator<Item = u16> + Clone) -> Frame {
    frame
        .numbers(links.iter().map(|link| link.row()))
        .numbers(links.iter().map(column_and_way))
        .numbers(origins)
}

#[inline]
fn column_and_way(link: &Link) -> u32 {
    2 * link.column() + u32::from(link.way().has_in())
}

/// The places of `links`, in the order of the links.
fn order_of(links: &[Link]) -> Vec<u32> {
    // A word has as many of a link's bits as leave room for its place.
    let place_mask = (links.len() as u64).next_power_of_two() - 1;
    let unused =
        |field: fn(&Link) -> u32| links.iter().fold(1, |bits, link| bits | field(link)).leading_zeros();
    let row_shift = unused(|link| link.row());
    let column_shift = unused(column_and_way);
    let word = |(link, place): (&Link, u64)| {
        (u64::from(link.row()) << 32 | u64::from(column_and_way(link) << column_shift)) << row_shift
            & !place_mask
            | place
    };
    let mut words = Vec::from_iter(links.iter().zip(0..).map(word));
    sort_words(&mut words, &mut Vec::new());
    if place_mask >> (row_shift + column_shift) != 0 {
        for tied in words.chunk_by_mut(|a, b| a ^ b <= place_mask) {
            tied.sort_unstable_by_key(|word| links[(word & place_mask) as usize]);
        }
    }
    words.iter().map(|word| (word & place_mask) as u32).collect()
}

/// The rows of some frames.
struct Gathered {
    links: Vec<Link>,
    origins: Vec<u16>,
    values: Batch,
}

impl Gathered {
    fn new(loader: &Loader, rows: usize) -> Self {
        let values = Batch::new(loader.source.edge_fields());
        Self { links: Vec::with_capacity(rows), origins: Vec::with_capacity(rows), values }
    }

    fn read(&mut self, frame: &mut FrameReader) -> Result<()> {
        let rows = frame.numbers()?;
        let link = |(&row, column): (&i64, i64)| {
            Link::new(row as u32, column as u32 / 2, if column % 2 == 0 { Way::Out } else { Way::In })
        };
        self.links.extend(rows.iter().zip(frame.numbers()?).map(link));
        self.origins.extend(frame.numbers()?.into_iter().map(|origin| origin as u16));
        self.values.read(frame, rows.len())
    }

    /// Takes all the rows out, in order.
    fn sorted(&mut self) -> Rows {
        let unsorted = std::mem::take(&mut self.links);
        let order = order_of(&unsorted);
        let links = order.iter().map(move |&row| unsorted[row as usize]).collect();
        let origins = order.iter().map(|&row| self.origins[row as usize]).collect();
        self.origins.clear();
        let order = order.into();
        let columns = self.values.finish().into_iter().map(|column| column.take_rows(&order)).collect();
        Rows { links, origins, columns }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn links_that_are_too_wide_for_a_word_beside_their_places_are_ordered_all_the_same() {
        let index = |draw: u32| ((draw % 2) << 26) + draw % 23;
        let link =
            |i: u32| Link::new(index(i), index(i * 7919 % 1009), [Way::In, Way::Out][i as usize / 3 % 2]);
        let links = Vec::from_iter((0..5000).map(link));
        let mut order = order_of(&links);
        assert!(order.is_sorted_by_key(|&place| links[place as usize]));
        order.sort_unstable();
        assert!(order.into_iter().eq(0..5000));
    }
}
