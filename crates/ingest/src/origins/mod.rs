//! Keeps track of the *origin* of every row of edges, which is the run of files that it came from.
//!
//! A later load can then [inherit](crate::inherit) this one's segment, and tell which of its rows are dead. Origins travel in
//! the low bits of their edges, and are stored by the blocks' holders. A generated graph has none, and pays nothing.

mod record;
mod store;

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use phantom_bsp::{Frame, Reduce, Result, SpillBuffer};
use phantom_tables::SeenAmounts;
use serde::{Deserialize, Serialize};

pub use self::record::OriginRecord;
pub use self::store::{OpenOrigins, OriginPieces};
use crate::budget::Portion;
use crate::ids::IdList;
use crate::loader::{Loader, Rounds};
use crate::records::origins::Tally;
use crate::source::Table;

/// By origin.
#[derive(Default, Serialize, Deserialize)]
struct Tallies(Vec<Tally>);

impl Reduce for Tallies {
    fn merge(&mut self, other: Self) {
        self.0.resize(self.0.len().max(other.0.len()), Tally::default());
        for (own, other) in self.0.iter_mut().zip(other.0) {
            own.rows += other.rows;
            own.self_loops += other.self_loops;
            own.amounts.merge(&other.amounts);
            own.extents.widen(other.extents);
        }
    }
}

/// What a node knows of the origins, besides those of its edges.
pub struct Findings {
    /// By origin, for the rows that it has read. They have no extents.
    tallies: Mutex<Vec<Tally>>,
    /// Numbered lists of self-loops: their origins, and their ids.
    loops: SpillBuffer,
    loop_lists: AtomicUsize,
}

impl Findings {
    pub fn new(loader: &Loader) -> Self {
        Self {
            tallies: Mutex::new(vec![Tally::default(); loader.origins.first_splits.len()]),
            loops: loader.budget.shared_spill_buffer(Portion::Small, 4),
            loop_lists: AtomicUsize::new(0),
        }
    }

    pub fn count_rows(&self, origin: u32, rows: usize, amounts: &SeenAmounts) {
        let tally = &mut self.tallies.lock()[origin as usize];
        tally.rows += rows as u64;
        tally.amounts.merge(amounts);
    }

    pub fn count_loops(&self, origins: &[u32]) {
        let mut tallies = self.tallies.lock();
        origins.iter().for_each(|&origin| tallies[origin as usize].self_loops += 1);
    }

    /// Keeps some self-loops, each of which is an origin and a row of `ids`.
    pub fn keep_loops(&self, mut loops: Vec<(u32, usize)>, ids: &IdList) -> Result<()> {
        let key = |&(origin, row): &(u32, usize)| (origin, ids.hash_keys[row], ids.string(row));
        loops.sort_unstable_by_key(key);
        loops.dedup_by_key(|it| key(it));
        let frame = Frame::default().numbers(loops.iter().map(|&(origin, _)| origin));
        let list = self.loop_lists.fetch_add(1, Relaxed);
        self.loops.put(list as u64, &ids.write(frame, loops.iter().map(|&(_, row)| row)))
    }

    /// How often self-loops have been kept.
    pub fn loop_lists(&self) -> usize {
        self.loop_lists.load(Relaxed)
    }

    pub fn buffer(&self) -> &SpillBuffer {
        &self.loops
    }

    /// The tallies of all nodes together, and of the origins that are inherited.
    pub async fn add_up(&self, loader: &Loader, rounds: &mut Rounds) -> Result<Vec<Tally>> {
        if !loader.origins.are_tracked() {
            return Ok(Vec::new());
        }
        let mut own = self.tallies.lock().clone();
        for split in loader.splits(Table::Edges) {
            let extents = loader.source.extents(split, &loader.notes);
            own[loader.origins.of_split(split) as usize].extents.widen(extents);
        }
        let Tallies(mut all) = rounds.reduce(Tallies(own)).await?;
        for (origin, tally) in loader.origins.inherited() {
            all[*origin as usize] = tally.clone();
        }
        Ok(all)
    }
}
