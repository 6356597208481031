//! The last section of a node's edges, if some are [carried](crate::carried) over from an earlier snapshot.
//!
//! It depends on which nodes take part, so the next attempt forgets it, and goes on from the sections that were read.

use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};

use phantom_bsp::{Buckets, Frame, Greatest, Result, ShardMap};
use phantom_format::columns::Column;
use phantom_format::graph::shard_of;
use phantom_runtime::Pages;

use super::read::ghosts_a_frame;
use super::{Edges, Ends, ORIGINS, Section};
use crate::ghosts::Ghosts;
use crate::ids::IdList;
use crate::loader::{Loader, Rounds};

/// The number of a vertex that is no ghost.
const NO_GHOST: u32 = u32::MAX;

pub(super) struct Carried {
    /// How many sections, batches and lists of self-loops were read.
    read: [usize; 3],
    pub rows: AtomicU64,
    /// By hash shard, how many ghosts the section has.
    ghosts: Vec<AtomicUsize>,
    relay: Option<Relay>,
}

/// The ends of carried edges are not ghosts of their section. They are vertices of old shards, and it is the readers of
/// those that have them as ghosts. So values come in two steps, of which this is the second.
pub struct Relay {
    old_shards: ShardMap,
    ends: Ghosts,
    /// By local old shard, the ghost of each vertex.
    vertices: Vec<Ends>,
    /// By end.
    pub hash_shards: Pages<u32>,
}

impl Relay {
    /// `old` has the old shards, with which the `ends` are registered.
    pub async fn new(old: &Loader, rounds: &mut Rounds, ends: Ghosts, vertices: Vec<Ends>) -> Result<Self> {
        let mut hash_shards = ends.blank(old);
        let own = Vec::from_iter(vertices.iter().map(|vertices| vertices.shards.clone()));
        ends.fetch(old, rounds, &own, &mut hash_shards).await?;
        Ok(Self { old_shards: old.shards.clone(), ends, vertices, hash_shards })
    }

    /// The values of this node's ends. `value` gives that of one of its ghosts, by hash shard and number.
    pub async fn pass_on(
        &self,
        loader: &Loader,
        rounds: &mut Rounds,
        value: impl Fn(u32, u32) -> u32 + Sync,
    ) -> Result<Pages<u32>> {
        let old = Loader { shards: self.old_shards.clone(), ..loader.clone() };
        let own = loader.workers.map(&self.vertices, |Ends { shards, numbers }| {
            // Nobody looks at the value of a vertex that has gone, and one like its neighbour's packs best.
            let mut last = 0;
            Vec::from_iter(shards.iter().zip(numbers).map(|(&shard, &number)| {
                last = if number == NO_GHOST { last } else { value(shard, number) };
                last
            }))
        });
        let mut values = self.ends.blank(&old);
        self.ends.fetch(&old, rounds, &own, &mut values).await?;
        Ok(values)
    }
}

impl Edges {
    /// Opens the section, which has the same number on all nodes.
    pub async fn begin_carrying(&mut self, rounds: &mut Rounds) -> Result<()> {
        let Greatest(sections) = rounds.reduce(Greatest(self.sections.len() as u64)).await?;
        let batches = self.batches.load(Relaxed);
        self.carried = Some(Carried {
            read: [self.sections.len(), batches, self.findings.loop_lists()],
            rows: AtomicU64::new(0),
            ghosts: (0..self.shards).map(|_| AtomicUsize::new(0)).collect(),
            relay: None,
        });
        let empty = || Section { ghosts: vec![0; self.shards], batches: batches..batches };
        self.sections.resize_with(sections as usize, empty);
        Ok(())
    }

    /// Adds a batch. The numbers of its `ends` are those of the relay's, and their shards are zero.
    pub fn add_carried(&self, ends: &Ends, origins: &[u32], columns: &[Column]) -> Result<()> {
        self.carried().rows.fetch_add(origins.len() as u64, Relaxed);
        self.step(|| self.put_batch(ends, origins, columns))
    }

    /// Makes ghosts of some `rows` of `ids`, each with a `count` of edges. Returns the ghost of every row.
    pub fn add_ghosts(
        &self,
        ids: &IdList,
        rows: impl Iterator<Item = usize>,
        count: impl Fn(usize) -> u32,
    ) -> Result<Ends> {
        let hash_shard = |&key: &i64| shard_of(key, self.shards as u32).0;
        let mut ghosts = Ends {
            shards: ids.hash_keys.iter().map(hash_shard).collect(),
            numbers: vec![NO_GHOST; ids.len()],
        };
        let (rows, hash_shards): (Vec<_>, Vec<_>) = rows.map(|row| (row as u32, ghosts.shards[row])).unzip();
        let by_shard = Buckets::new(self.shards, &hash_shards, rows.into_iter());
        for shard in 0..self.shards {
            for rows in by_shard.get(shard).chunks(ghosts_a_frame(ids.string_bytes(), ids.len())) {
                let first = self.carried().ghosts[shard].fetch_add(rows.len(), Relaxed);
                let rows = rows.iter().map(|&row| row as usize);
                rows.clone().zip(first as u32..).for_each(|(row, number)| ghosts.numbers[row] = number);
                let lists =
                    ids.write(Frame::default(), rows.clone()).skewed(&Vec::from_iter(rows.map(&count)));
                let list = self.ghost_list(self.sections.len(), shard);
                self.step(|| self.ghosts().put(list, &Frame::new(first).bytes(&lists)))?;
            }
        }
        Ok(ghosts)
    }

    pub fn end_carrying(&mut self, relay: Relay) {
        let carried = self.carried.as_mut().expect("it has begun");
        carried.relay = Some(relay);
        let ghosts = carried.ghosts.iter().map(|count| count.load(Relaxed)).collect();
        self.sections.push(Section { ghosts, batches: carried.read[1]..self.batches.load(Relaxed) });
    }

    /// That of a section, if it is the carried one.
    pub fn relay(&self, section: usize) -> Option<&Relay> {
        self.carried.as_ref()?.relay.as_ref().filter(|_| section + 1 == self.sections.len())
    }

    /// Forgets the section, or as much as there is of it.
    pub fn forget_carried(&mut self) {
        let Some(Carried { read: [sections, batches, loop_lists], .. }) = self.carried.take() else { return };
        for batch in batches as u64..self.batches.swap(batches, Relaxed) as u64 {
            self.lists.remove(batch);
            self.lists.remove(ORIGINS + batch);
            self.columns.iter().for_each(|columns| columns.remove(batch));
        }
        for list in self.ghost_list(sections, 0)..self.ghost_list(self.sections.len() + 1, 0) {
            self.ghosts.iter().for_each(|ghosts| ghosts.remove(list));
        }
        self.sections.truncate(sections);
        self.findings.forget_loops_after(loop_lists);
    }

    fn carried(&self) -> &Carried {
        self.carried.as_ref().expect("it has begun")
    }
}
