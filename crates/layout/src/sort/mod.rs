//! Sorts pairs of a row and an entry into the rows of adjacency lists, a few shards at a time and with no comparison.
//!
//! A [`Table`] is the rows of one shard, on both sides. Its pairs are sorted in two passes, each within a core's cache:
//!
//! 1. A thread reads some [`Source`]s and puts their pairs into a `chunk`, in buckets by *band* of rows and by the run
//!    of the entry.
//! 2. A thread gathers one band from all chunks, puts each entry into its row, and packs the rows as a [`Part`].
//!
//! Both passes keep the order of equal items. Sources come in order of shard and list a row's entries in order of
//! index, and the second pass takes them run by run. That is the order in which nodes number things, so each row comes
//! out sorted.

mod chunk;

use parking_lot::Mutex;
use phantom_runtime::{Pages, Workers};

pub(crate) use self::chunk::Batch;
use self::chunk::{Buckets, Chunk, Pair};
use crate::lists::{Lists, Part};
use crate::runs::RunMap;

/// About how many pairs one task takes, in either pass.
const TASK: usize = 1 << 16;

/// Small tables are sorted together, until they have this many pairs for each thread.
const PAIRS_A_THREAD: usize = 4 * TASK;

/// Some pairs of one table.
pub(crate) trait Source: Send + Sync {
    /// The sources of a table are in *stretches*. Every entry of one stretch is below those of the next, in any row.
    fn stretch(&self) -> usize;

    /// Exactly how many pairs it has. One pair may be on both sides.
    fn pairs(&self) -> usize;

    /// Adds them to a batch.
    fn read(&self, batch: &mut Batch);
}

/// The rows of one shard.
pub(crate) struct Table<S> {
    /// For each side, which row of the finished lists each index is.
    pub rows: [RunMap; 2],
    /// How many runs the entries lie in.
    pub entry_runs: usize,
    pub sources: Vec<S>,
}

impl<S: Source> Table<S> {
    fn pairs(&self) -> usize {
        self.sources.iter().map(S::pairs).sum()
    }

    /// Deals the sources out to tasks, each within one stretch.
    fn tasks(&self) -> impl Iterator<Item = &[S]> {
        let mut rest = &self.sources[..];
        std::iter::from_fn(move || {
            let first = rest.first()?;
            let mut pairs = first.pairs();
            let joining = rest[1..].iter().take_while(|source| {
                pairs += source.pairs();
                pairs <= TASK && source.stretch() == first.stretch()
            });
            rest.split_off(..1 + joining.count())
        })
    }
}

/// Sorts tables, and keeps their rows until all are there.
#[derive(Default)]
pub(crate) struct Sorter {
    /// The fewest tables that are sorted together, if that many are given.
    least_tables: usize,
    /// The pairs between the two passes. Reusing it spares the kernel from clearing fresh pages for each table.
    room: Option<Pages<Pair>>,
    /// By side, each with its first row.
    parts: [Vec<(u32, Part)>; 2],
}

impl Sorter {
    /// A sorter that will be given this many tables in all. It takes a small share of them at a time, which has enough
    /// bands to keep threads busy while one of them sorts a hub.
    pub fn for_tables(tables: usize) -> Self {
        Self { least_tables: tables / 32, ..Self::default() }
    }

    /// Sorts tables. Each is dropped as soon as it is done, so that its sources' memory can serve the next.
    pub fn sort<S: Source>(&mut self, tables: impl IntoIterator<Item = Table<S>>, workers: &Workers) {
        let mut tables = tables.into_iter().peekable();
        while tables.peek().is_some() {
            let mut together = Vec::new();
            let mut pairs = 0;
            while (pairs < PAIRS_A_THREAD * workers.threads() || together.len() < self.least_tables)
                && let Some(table) = tables.next()
            {
                pairs += table.pairs();
                together.push(table);
            }
            self.sort_together(together, pairs, workers);
        }
    }

    /// The lists of each side. The tables must have left out no row.
    pub fn finish(self, workers: &Workers) -> [Lists; 2] {
        drop(self.room);
        self.parts.map(|mut parts| {
            parts.sort_unstable_by_key(|&(first_row, _)| first_row);
            Lists::join(parts.into_iter().map(|(_, part)| part).collect(), workers)
        })
    }

    fn sort_together<S: Source>(&mut self, tables: Vec<Table<S>>, pairs: usize, workers: &Workers) {
        self.room.take_if(|room| room.len() < pairs);
        // Tables are of about one size, so a little slack saves most of the growing.
        let room = self.room.get_or_insert_with(|| Pages::resident(pairs + pairs / 8, pairs, workers));
        let mut room = &mut room[..];

        let buckets_of = |table: &Table<S>| {
            let row_runs = table.rows.iter().map(RunMap::runs).max().unwrap_or(0);
            Buckets::new(row_runs, table.entry_runs, table.pairs() / TASK)
        };
        let buckets = Vec::from_iter(tables.iter().map(buckets_of));
        let mut tasks = Vec::new();
        let mut tasks_of = Vec::new();
        for (table, &buckets) in tables.iter().zip(&buckets) {
            let first = tasks.len();
            for sources in table.tasks() {
                let share = room.split_off_mut(..sources.iter().map(S::pairs).sum());
                tasks.push((sources, buckets, share.expect("there is room for all pairs")));
            }
            tasks_of.push(first..tasks.len());
        }
        let chunks = workers.map(tasks, |(sources, buckets, share)| {
            let mut batch = Batch::new(buckets, share.len());
            sources.iter().for_each(|source| source.read(&mut batch));
            batch.into_chunk(sources[0].stretch(), share)
        });

        let mut bands = Vec::new();
        for ((table, buckets), tasks) in tables.iter().zip(buckets).zip(tasks_of) {
            let chunks: &[Chunk] = &chunks[tasks];
            for band in buckets.bands() {
                let rows = table.rows.each_ref().map(|rows| rows.numbers(band.indices.clone()));
                if rows.iter().any(|rows| !rows.is_empty()) {
                    bands.push((band, rows, chunks));
                }
            }
        }
        bands.sort_by_key(|(band, ..)| band.indices.start);
        // Giving memory back takes a while, so the first thread to start does it while the others sort.
        let tables = Mutex::new(tables);
        let parts = workers.map(bands, |(band, rows, chunks)| {
            let spent = std::mem::take(&mut *tables.lock());
            drop(spent);
            let sorted = band.gather(rows[0].len().max(rows[1].len()), chunks);
            [0, 1].map(|side| {
                let (lengths, entries) = sorted.side(side, rows[side].len());
                (!lengths.is_empty()).then(|| (rows[side].start, Part::new(&lengths, entries)))
            })
        });
        for by_side in parts {
            self.parts.iter_mut().zip(by_side).for_each(|(parts, part)| parts.extend(part));
        }
    }
}
