//! The traffic that counts the triangles of some middle corners, here and wherever they have lower neighbours.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytemuck::{Pod, Zeroable};
use phantom_layout::Entry;
use phantom_runtime::{prefetch, prefetch_to_write};
use phantom_transport::Exchange;

use super::marks::{Corners, Marks};
use super::ranked::{Ranked, higher};
use crate::adjacency::{Combiner, Listing, Name};
use crate::cells::AHEAD;
use crate::channel::{Traffic, WORTH_FORKING};
use crate::interleave::interleave;
use crate::merge::{Merge, Sum};
use crate::wire::Batch;

/// About how many lower neighbours are looked at together.
const TOGETHER: usize = 4096;

fn tasks(lists: &Ranked) -> Vec<Task<'_>> {
    let of_peer = |peer: usize| lists.subscribers.0[peer].chunks(512).map(move |middles| (peer, middles));
    let names = &lists.listing.names;
    let sends = interleave((0..names.nodes()).flat_map(of_peer).collect(), names.rank(), |it| it.0);
    let mut tasks = Vec::from_iter(sends.into_iter().map(|(peer, middles)| Task::Send { peer, middles }));
    for middles in &lists.listing.pieces {
        // Only the last row of a piece can be long.
        let parts = 1 + lists.listing.rows[middles.end - 1].len as usize / (2 * TOGETHER);
        tasks.extend((0..parts).map(|part| Task::Count { middles: middles.clone(), part, parts }));
    }
    tasks
}

enum Task<'a> {
    Send {
        peer: usize,
        middles: &'a [u32],
    },
    /// With one of so many parts of each one's lower neighbours.
    Count {
        middles: Range<usize>,
        part: usize,
        parts: usize,
    },
}

/// A higher neighbour as it travels: its name, and 1 if there is an edge each way.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, packed)]
struct Named(Name, u8);

pub(super) struct Counting<'a> {
    lists: &'a Ranked,
    tasks: Vec<Task<'a>>,
    /// For each 64 masters, whether they are this superstep's middles.
    is_due: Vec<bool>,
    /// By place.
    totals: &'a [[AtomicU64; 2]],
}

#[derive(Default)]
pub(super) struct Scratch {
    batch: Batch<Named>,
    marks: Marks,
}

/// A middle corner's place, some of its higher neighbours, and some of its lower ones.
type Middle<'a> = (usize, &'a [Entry], &'a [Entry]);

impl<'a> Counting<'a> {
    pub fn new(lists: &'a Ranked, is_due: Vec<bool>, totals: &'a [[AtomicU64; 2]]) -> Self {
        Self { lists, tasks: tasks(lists), is_due, totals }
    }

    #[inline]
    pub fn credit(&self, (place, corners): (u32, Corners)) {
        for (total, Sum(count)) in self.totals[place as usize].iter().zip(corners).filter(|it| it.1 != Sum(0))
        {
            total.fetch_add(count, Relaxed);
        }
    }

    /// An atomic addition waits for its cache line alone, so the lines are claimed well ahead.
    fn pay(&self, owed: &mut Vec<(u32, Corners)>) {
        for (at, &credit) in owed.iter().enumerate() {
            owed.get(at + AHEAD)
                .into_iter()
                .for_each(|later| prefetch_to_write(self.totals, later.0 as usize));
            self.credit(credit);
        }
        owed.clear();
    }

    fn count<'m>(&self, middles: impl Iterator<Item = Middle<'m>>, marks: &mut Marks) {
        let listing = &self.lists.listing;
        let mut combiner = Combiner::new(usize::MAX);
        let mut owed = Vec::new();
        let cut =
            |(place, higher, lower): Middle<'m>| lower.chunks(TOGETHER).map(move |it| (place, higher, it));
        let mut middles = middles.filter(|(_, higher, _)| !higher.is_empty()).flat_map(cut).peekable();
        let mut lower = vec![Entry::default(); 2 * TOGETHER];
        let mut lists = Vec::new();
        let mut runs = Vec::new();
        while middles.peek().is_some() {
            let mut len = 0;
            while let Some((place, higher, some)) = middles.next_if(|_| len < TOGETHER) {
                let start = len;
                for &entry in some {
                    lower[len] = entry;
                    len += usize::from(entry.number() < listing.rows.len());
                }
                runs.extend((start < len).then_some((place, higher, start..len)));
            }
            lists.clear();
            lists.extend(lower[..len].iter().map(|entry| higher(listing, entry.number())));
            let mut credit = |place: usize, corners| owed.extend(combiner.add(place as u32, corners));
            for (place, higher, run) in runs.drain(..) {
                marks.mark(higher);
                let mut of_middle = Corners::NOTHING;
                for position in run {
                    if let Some(later) = lists.get(position + 12) {
                        prefetch(later, 0);
                        prefetch(later, later.len().saturating_sub(1));
                    }
                    if let Some([low, middle]) = marks.close(higher, lower[position], lists[position]) {
                        credit(lower[position].number(), low);
                        of_middle = of_middle.merge(middle);
                    }
                }
                marks.unmark(higher, &mut credit);
                if of_middle != Corners::NOTHING {
                    credit(place, of_middle);
                }
            }
            self.pay(&mut owed);
        }
        owed.extend(combiner.into_rest());
        self.pay(&mut owed);
    }
}

impl Traffic for Counting<'_> {
    type Scratch = Scratch;

    const LARGE_BATCH: usize = 256;

    fn tasks(&self) -> usize {
        self.tasks.len()
    }

    fn heavy(&self) -> bool {
        self.lists.listing.entries.len() > WORTH_FORKING
    }

    fn produce(&self, task: usize, Scratch { batch, marks }: &mut Scratch, exchange: &Exchange) {
        let listing = &self.lists.listing;
        let is_due = |&master: &usize| self.is_due[master / 64];
        match self.tasks[task] {
            Task::Send { peer, middles } => {
                for master in middles.iter().map(|&master| master as usize).filter(is_due) {
                    for entry in higher(listing, master) {
                        let name = listing.ghosts.name(&listing.names, entry.number());
                        batch.add(master, Named(name, entry.mutual().into()), peer, exchange);
                    }
                }
                batch.send(peer, exchange);
            }
            Task::Count { ref middles, part, parts } => {
                let middle = |master| {
                    let lower = self.lists.lower(master);
                    let cut = |part| lower.len() * part / parts;
                    (
                        master,
                        higher(listing, master),
                        if parts > 1 { &lower[cut(part)..cut(part + 1)] } else { lower },
                    )
                };
                self.count(middles.clone().filter(is_due).map(middle), marks);
            }
        }
    }

    /// A list may be split between batches, since each higher neighbour closes triangles of its own.
    fn consume(&self, from: usize, bytes: &[u8], Scratch { batch, marks }: &mut Scratch, _: bool) {
        let Listing { names, ghosts, .. } = &self.lists.listing;
        batch.decode(bytes);
        let known = |(&master, &Named(name, mutual)): (&u32, &Named)| {
            Some((master, Entry::new(ghosts.place(names, name)?, mutual == 1)))
        };
        let (masters, entries): (Vec<_>, Vec<_>) =
            batch.slots.iter().zip(&batch.values).filter_map(known).unzip();
        batch.clear(0);
        let mut rest = &entries[..];
        let middle = |same: &[u32]| {
            let higher = rest.split_off(..same.len())?;
            let place = ghosts.place(names, names.name_on(from, same[0] as usize))?;
            Some((place, higher, self.lists.lower(place)))
        };
        self.count(masters.chunk_by(|a, b| a == b).filter_map(middle), marks);
    }
}
