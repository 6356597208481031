//! How much memory a job of `rows` needs on a node, and how it divides what it is granted.
//!
//! It needs a little for each vertex and each row, and room for one thread. All else can wait on disk, so more only buys speed.

use phantom_engine::Footprint;
use phantom_format::graph::ROWS_A_CHUNK;
use phantom_layout::Census;

use super::Rows;

/// The fewest entries of a page, and the most unless replies would be too short.
const SMALLEST_PAGE: u64 = 64;
const USUAL_PAGE: u64 = 1 << 15;
/// A page's replies go to about as many chunks as there are shards, and each should be for so many rows.
const ROWS_A_REPLY: u64 = 64;

/// A wave has so many chunks for each thread.
const CHUNKS_A_THREAD: u64 = 3;
/// With less room for entries and replies, they would go to disk in crumbs.
const LEAST_WAITING: u64 = 8 << 20;
/// Memory is asked for no more threads than this.
const MOST_THREADS: u64 = 32;

/// How a node divides a job's memory.
#[derive(Clone, Copy, Debug)]
pub struct RowsMemory {
    /// How many threads work at once.
    pub threads: usize,
    /// How many chunks are read between two barriers.
    pub chunks_a_wave: usize,
    /// About how many entries are sorted together. It is the same on all nodes.
    pub page: usize,
    /// The bytes of the entries and replies that need not go to disk.
    pub waiting: usize,
}

/// What a job's text says of its sizes. It is found without parsing an expression.
struct Sizes {
    /// About how many a node holds.
    rows: u64,
    calls: u64,
    kept: u64,
    columns: u64,
    /// How many columns it reads at a vertex, with the id.
    at_ends: u64,
}

impl Sizes {
    fn of(job: &Rows, census: &Census) -> Self {
        const MOST_AT_ENDS: u64 = 32;
        let texts = Vec::from_iter(
            job.values().map(|(_, text)| text).chain(&job.rows_where).map(|it| it.to_lowercase()),
        );
        let count = |word: &str| texts.iter().map(|text| text.matches(word).count() as u64).sum::<u64>();
        Self {
            rows: census.row_ends.max(census.edge_ends) / 2,
            calls: count("over")
                .min(job.values().count() as u64 * phantom_filter::Calculation::MOST_CALLS as u64),
            kept: job.kept().len() as u64,
            columns: (3 + job.kept().len() + job.values().count()) as u64,
            at_ends: 1 + (count("self") + count("other")).min(MOST_AT_ENDS),
        }
    }

    /// What a thread holds of one chunk: where its rows' ends are, its columns, and a cell for each call.
    fn of_a_thread(&self) -> u64 {
        let row = 32 + 12 * self.columns + 16 * self.at_ends + 16 * self.calls;
        (row * self.rows.min(ROWS_A_CHUNK as u64)).max(2 * SMALLEST_PAGE * self.of_an_entry())
    }

    /// That, and the chunks that wait for the thread: their stored columns, and their ends.
    fn of_a_thread_and_its_wave(&self) -> u64 {
        let row = 40 + 8 * self.kept + 16 * self.at_ends;
        self.of_a_thread() + CHUNKS_A_THREAD * row * self.rows.min(ROWS_A_CHUNK as u64)
    }

    fn least_waiting(&self) -> u64 {
        self.of_a_thread().min(LEAST_WAITING)
    }

    /// What an entry of a page takes, as it came and sorted, with its frame's totals.
    fn of_an_entry(&self) -> u64 {
        96 + 240 * self.calls
    }

    fn footprint(&self, census: &Census) -> Footprint {
        let thread = self.of_a_thread_and_its_wave();
        let chunks = self.rows.div_ceil(ROWS_A_CHUNK as u64);
        Footprint {
            // The vertices' columns, the blocks, and three bits a row.
            fixed: 16 * self.at_ends * census.vertices + 4 * census.edge_ends + 3 * self.rows / 8,
            scratch: thread + self.least_waiting(),
            // Threads take half of what is spare.
            optional: 2 * thread * chunks.min(MOST_THREADS)
                + self.rows * self.calls.min(1) * (48 + 24 * self.calls),
            ..Footprint::default()
        }
    }
}

impl Rows {
    pub(crate) fn footprint(&self, census: &Census) -> Footprint {
        Sizes::of(self, census).footprint(census)
    }

    /// Divides its memory on a node of so many `threads`, if it has `spare` bytes beyond its footprint.
    pub fn memory(&self, census: &Census, spare: u64, threads: usize, shards: usize) -> RowsMemory {
        let sizes = Sizes::of(self, census);
        let thread = sizes.of_a_thread_and_its_wave();
        let more_threads = (spare / (2 * thread)).min(threads as u64 - 1);
        let entries_in = |bytes: u64| bytes / (2 * sizes.of_an_entry());
        let for_long_replies = entries_in(spare / (4 * MOST_THREADS)).min(ROWS_A_REPLY * shards as u64);
        let page = entries_in(thread).min(USUAL_PAGE).max(for_long_replies);
        let pages = (2 * page * sizes.of_an_entry()).saturating_sub(thread) * (1 + more_threads);
        RowsMemory {
            threads: 1 + more_threads as usize,
            chunks_a_wave: (CHUNKS_A_THREAD * (1 + more_threads)) as usize,
            page: page as usize,
            waiting: (sizes.least_waiting() + spare.saturating_sub(thread * more_threads + pages)) as usize,
        }
    }
}
