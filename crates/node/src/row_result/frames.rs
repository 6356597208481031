//! Folds the frames of each page's probes, and sends their cells to the rows' homes.
//!
//! A frame at a hub may reach back over many pages. Both of its ends only move forward, so over all of a bin only a few pages for each
//! lie partly in the frames of another. Those are sorted again. The pages between them lie wholly in every frame, and their totals come
//! from a tree that is filled as it is needed.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_algorithms::rows::{self, FrameTotals, Place, RowsPlan};
use phantom_bsp::{Error, Frame, FrameReader, Outbox, Rounds, SpillBuffer};
use phantom_format::jobs::Cell;

use super::bins::Pages;
use super::entries::{Entries, Sorted};

/// The cells that have come home. A row whose frame is empty gets none.
pub struct Replies<'a> {
    pub plan: &'a RowsPlan,
    pub waiting: &'a SpillBuffer,
}

impl Replies<'_> {
    /// No page has such a list.
    fn list(chunk: usize) -> u64 {
        !(chunk as u64)
    }

    fn receive(&self, message: &mut FrameReader) -> Result<(), Error> {
        while !message.is_empty() {
            self.waiting.put(Self::list(message.value()?), message.bytes()?)?;
        }
        Ok(())
    }

    /// By frame and call, the cells of a chunk's selected rows, of which there are so many.
    pub fn take(&self, chunk: usize, rows: usize) -> Result<Vec<Vec<Vec<Cell>>>, Error> {
        let mut cells = Vec::from_iter(self.plan.frames.iter().map(|frame| frame.empty_cells(rows)));
        self.waiting.take(Self::list(chunk), |reply| {
            let frame: usize = reply.value()?;
            let rows = reply.numbers()?;
            self.plan.frames[frame].set_cells(&mut cells[frame], &rows, || reply.numbers())
        })?;
        Ok(cells)
    }
}

/// Folds all of this node's pages, and takes in the replies to its own rows. Every member must call it.
pub async fn fold(rounds: &mut Rounds<()>, bins: &[Pages<'_>], replies: &Replies<'_>) -> Result<(), Error> {
    let bins = Vec::from_iter(bins.iter().map(|pages| Bin {
        pages,
        tree: Mutex::default(),
        unfolded: pages.count().into(),
    }));
    let tasks =
        Vec::from_iter(bins.iter().flat_map(|bin| (0..bin.pages.count()).map(move |page| (bin, page))));
    let fold_one = |task: usize, outbox: &Outbox| {
        let (bin, page) = tasks[task];
        let messages = bin.fold(page, replies.plan)?;
        if bin.unfolded.fetch_sub(1, Relaxed) == 1 {
            bin.pages.remove();
        }
        messages.iter().try_for_each(|(&rank, message)| outbox.send(rank, message))
    };
    rounds.exchange(tasks.len(), (), fold_one, |_, message| replies.receive(message)).await
}

struct Bin<'a> {
    pages: &'a Pages<'a>,
    /// The totals of some pages for one [`Look`], by its frame and side, and by the first page and the end.
    tree: Mutex<BTreeMap<[usize; 4], Arc<FrameTotals<'a>>>>,
    unfolded: AtomicUsize,
}

/// A frame, its position in the plan, and the side that its facts are on.
#[derive(Clone, Copy)]
struct Look<'a> {
    frame: &'a rows::Frame,
    number: usize,
    side: usize,
}

/// Those entries on one side of a page whose frames are wanted.
struct Probes {
    /// In order.
    places: Vec<Place>,
    /// In the order in which they came, and so chunk by chunk, each one's position there and among the places.
    arrivals: Vec<(u32, u32)>,
}

impl Probes {
    fn among(entries: &Entries, sorted: &Sorted) -> Self {
        const NONE: u32 = u32::MAX;
        let mut positions = vec![NONE; entries.len()];
        let mut places = Vec::with_capacity(entries.len());
        for (&place, &entry) in sorted.places.iter().zip(&sorted.arrivals) {
            if entries.home(entry).is_probe() {
                positions[entry as usize] = places.len() as u32;
                places.push(place);
            }
        }
        Self { places, arrivals: (0..).zip(positions).filter(|&(_, position)| position != NONE).collect() }
    }
}

impl<'a> Bin<'a> {
    fn sorted(&self, page: usize, side: usize) -> Result<Sorted, Error> {
        Ok(self.pages.read(page, side)?.sort(&self.pages.sides[side].words))
    }

    /// The replies to one page's probes, by rank.
    fn fold(&self, page: usize, plan: &'a RowsPlan) -> Result<BTreeMap<usize, Frame>, Error> {
        let entries = [self.pages.read(page, 0)?, self.pages.read(page, 1)?];
        let sorted = [0, 1].map(|side| entries[side].sort(&self.pages.sides[side].words));
        let mut messages = BTreeMap::new();
        for own_side in (0..2).filter(|&side| self.pages.sides[side].has_probes) {
            let probes = Probes::among(&entries[own_side], &sorted[own_side]);
            for (number, frame) in plan.frames.iter().enumerate().filter(|(_, it)| it.axis == self.pages.axis)
            {
                for &[_, side] in frame.looks.iter().filter(|look| look[0] == own_side) {
                    let mut totals = FrameTotals::of(frame, &probes.places, sorted[side].facts());
                    self.add_earlier_pages(&mut totals, Look { frame, number, side }, page, &probes.places)?;
                    reply(&mut messages, number, &totals, &probes, &entries[own_side]);
                }
            }
        }
        Ok(messages)
    }

    fn add_earlier_pages(
        &self,
        totals: &mut FrameTotals<'a>,
        look: Look<'a>,
        page: usize,
        probes: &[Place],
    ) -> Result<(), Error> {
        let Some((&first, &last)) = probes.first().zip(probes.last()) else { return Ok(()) };
        let starts = &self.pages.starts[..page];
        // The pages before this one end at a place or earlier.
        let ended_by = |place: Place| starts.partition_point(|&start| start <= (place, i64::MIN));
        // The pages from this one on begin at a place or later.
        let begun_from =
            |place: Place| page.min(1 + starts.partition_point(|&start| start < (place, i64::MIN)));
        let touched = ended_by(look.frame.start(first))..begun_from(last);
        let covered = begun_from(look.frame.start(last))..ended_by(first);
        let covered = if covered.is_empty() { touched.end..touched.end } else { covered };
        for earlier in (touched.start..covered.start).chain(covered.end..touched.end) {
            totals.add(&FrameTotals::of(look.frame, probes, self.sorted(earlier, look.side)?.facts()));
        }
        if !covered.is_empty() {
            let mut whole = FrameTotals::of_nothing(look.frame);
            let mut start = covered.start;
            while start < covered.end {
                let size = 1 << start.trailing_zeros().min((covered.end - start).ilog2());
                whole.add(&*self.totals_of(look, start..start + size)?);
                start += size;
            }
            totals.add(&whole);
        }
        Ok(())
    }

    /// The totals of all the facts in some pages, which are a node of the tree.
    fn totals_of(&self, look: Look<'a>, pages: Range<usize>) -> Result<Arc<FrameTotals<'a>>, Error> {
        let key = [look.number, look.side, pages.start, pages.end];
        if let Some(known) = self.tree.lock().get(&key) {
            return Ok(known.clone());
        }
        let totals = if pages.len() == 1 {
            FrameTotals::of_all(look.frame, self.sorted(pages.start, look.side)?.facts())
        } else {
            let middle = pages.start.midpoint(pages.end);
            let mut totals = FrameTotals::of_nothing(look.frame);
            totals.add(&*self.totals_of(look, pages.start..middle)?);
            totals.add(&*self.totals_of(look, middle..pages.end)?);
            totals
        };
        Ok(self.tree.lock().entry(key).or_insert(totals.into()).clone())
    }
}

/// Adds to the `messages` the cells of one frame, for each chunk that has any.
fn reply(
    messages: &mut BTreeMap<usize, Frame>,
    frame: usize,
    totals: &FrameTotals,
    probes: &Probes,
    entries: &Entries,
) {
    let answered = probes.arrivals.iter().filter(|&&(_, probe)| !totals.is_empty(probe as usize));
    let (arrivals, answered): (Vec<u32>, Vec<u32>) = answered.copied().unzip();
    let words = totals.words(&answered);
    let homes = Vec::from_iter(arrivals.into_iter().map(|entry| entries.home(entry)));
    let mut reply = Frame::default();
    let mut done = 0;
    for homes in homes.chunk_by(|one, other| one.rank_and_chunk() == other.rank_and_chunk()) {
        let (rank, chunk) = homes[0].rank_and_chunk();
        reply.clear();
        reply = reply.value(frame).numbers(homes.iter().map(|home| home.row()));
        reply = words
            .iter()
            .fold(reply, |reply, words| reply.numbers(words[done..][..homes.len()].iter().copied()));
        done += homes.len();
        let message = messages.entry(rank).or_default();
        *message = std::mem::take(message).value(chunk).bytes(&reply);
    }
}
