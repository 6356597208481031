//! Rounds over a node's edges in which both ends of each have a value, which their hash shards supply.

use std::ops::Range;

use phantom_bsp::{FrameReader, Outbox, Result};
use phantom_runtime::{Pages, prefetch};

use crate::edges::{Edges, Ends};
use crate::ghosts::Ghosts;
use crate::loader::{Loader, Rounds};

/// How many ends ahead of the one in hand have their values fetched from memory.
const LOOKAHEAD: usize = 96;

/// A section's values take at most a fifth of the memory that its dictionary took.
const KEPT_SECTIONS: usize = 3;

/// One value for each end of this node's edges.
pub struct EndValues<'a> {
    pub edges: &'a Edges,
    /// By section.
    ghosts: &'a [Ghosts],
    /// The values of this node's own vertices, by local shard and ordinal.
    own: Vec<Vec<u32>>,
    /// Those of the first sections, which are fetched only once.
    kept: Vec<SectionValues<'a>>,
}

/// The values of one section's ghosts.
pub struct SectionValues<'a> {
    /// By hash shard, where its ghosts begin in `values`.
    starts: Vec<u32>,
    values: Pages<u32>,
    /// Those of carried ends, which are numbered through all shards.
    hash_shards: Option<&'a [u32]>,
}

impl SectionValues<'_> {
    /// Puts each ghost's value in the place of its number.
    pub fn look_up(&self, Ends { shards, numbers }: &mut Ends) {
        let values = &self.values[..];
        if self.hash_shards.is_none() {
            for (number, &shard) in numbers.iter_mut().zip(&*shards) {
                *number += self.starts[shard as usize];
            }
        }
        for i in 0..numbers.len() {
            prefetch(values, numbers.get(i + LOOKAHEAD).map_or(0, |&place| place as usize));
            numbers[i] = values[numbers[i] as usize];
        }
    }
}

impl<'a> EndValues<'a> {
    pub fn new(edges: &'a Edges, ghosts: &'a [Ghosts], own: Vec<Vec<u32>>) -> Self {
        Self { edges, ghosts, own, kept: Vec::new() }
    }

    /// Runs a round for each section, in which `send` is called for each batch of edges. It gets its number, and the ends as
    /// [`Edges::ends`] lists them.
    pub async fn exchange(
        &mut self,
        loader: &Loader,
        rounds: &mut Rounds,
        progress: Range<f64>,
        send: impl Fn(usize, Ends, &SectionValues, &Outbox) -> Result<()> + Sync,
        receive: impl Fn(usize, &mut FrameReader) -> Result<()> + Sync,
    ) -> Result<()> {
        let edges = self.edges;
        let all_batches = edges.sections.last().map_or(0, |section| section.batches.end);
        for section in 0..self.ghosts.len() {
            if section >= self.kept.len() {
                self.kept.push(self.fetch(loader, rounds, section).await?);
            }
            let values = &self.kept[section.min(KEPT_SECTIONS)];
            let batches = edges.sections.get(section).map_or(0..0, |section| section.batches.clone());
            let send = |task: usize, outbox: &Outbox| {
                let batch = batches.start + task;
                loader.output.report_progress(progress.clone(), batch as f64 / all_batches as f64);
                let mut ends = edges.ends(batch)?;
                if let Some(hash_shards) = values.hash_shards {
                    ends.shards
                        .iter_mut()
                        .zip(&ends.numbers)
                        .for_each(|(shard, &end)| *shard = hash_shards[end as usize]);
                }
                send(batch, ends, values, outbox)
            };
            rounds.exchange(batches.len(), (), send, &receive).await?;
            if section >= KEPT_SECTIONS {
                self.kept.pop();
            }
        }
        Ok(())
    }

    async fn fetch(&self, loader: &Loader, rounds: &mut Rounds, section: usize) -> Result<SectionValues<'a>> {
        let ghosts = &self.ghosts[section];
        let mut values = ghosts.blank(loader);
        ghosts.fetch(loader, rounds, &self.own, &mut values).await?;
        self.edges.unsort(loader, section, &mut values)?;
        let starts = ghosts
            .counts
            .iter()
            .scan(0, |start, &count| Some(std::mem::replace(start, *start + count as u32)));
        let starts = Vec::from_iter(starts);
        let Some(relay) = self.edges.relay(section) else {
            return Ok(SectionValues { starts, values, hash_shards: None });
        };
        let value = |shard: u32, number: u32| values[(starts[shard as usize] + number) as usize];
        let values = relay.pass_on(loader, rounds, value).await?;
        Ok(SectionValues { starts, values, hash_shards: Some(&relay.hash_shards) })
    }
}
