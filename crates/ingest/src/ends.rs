//! Rounds over a node's edges in which both ends of each have a value, which their hash shards supply.

use std::ops::Range;

use phantom_bsp::{FrameReader, Outbox, Result};
use phantom_runtime::{Pages, prefetch};

use crate::edges::{Edges, GhostNames};
use crate::ghosts::Ghosts;
use crate::loader::{Loader, Rounds};

/// How many ends ahead of the one in hand have their values fetched from memory.
const LOOKAHEAD: usize = 32;

/// One value for each end of this node's edges.
pub struct EndValues<'a> {
    edges: &'a Edges,
    /// By section.
    ghosts: &'a [Ghosts],
    /// The values of this node's own vertices, by local shard and ordinal.
    own: Vec<Vec<u32>>,
    /// Only one section's are held. If there is only one section, they are fetched only once.
    fetched: Option<SectionValues>,
}

/// The values of one section's ghosts.
pub struct SectionValues {
    section: usize,
    pub names: GhostNames,
    /// By hash shard, where its ghosts begin in `values`.
    starts: Vec<usize>,
    values: Pages<u32>,
}

impl SectionValues {
    /// The value of each of some ghosts.
    pub fn of(&self, ghosts: &[i64]) -> Vec<u32> {
        let values = &self.values[..];
        let place = |&ghost: &i64| self.starts[self.names.shard(ghost)] + self.names.number(ghost);
        let places = Vec::from_iter(ghosts.iter().map(place));
        let value = |(i, &place): (usize, &usize)| {
            prefetch(values, places.get(i + LOOKAHEAD).copied().unwrap_or(place));
            values[place]
        };
        places.iter().enumerate().map(value).collect()
    }
}

impl<'a> EndValues<'a> {
    pub fn new(edges: &'a Edges, ghosts: &'a [Ghosts], own: Vec<Vec<u32>>) -> Self {
        Self { edges, ghosts, own, fetched: None }
    }

    /// Runs a round for each section, in which `send` is called for each batch of edges. It gets their ends as
    /// [`Edges::ends`] lists them.
    pub async fn exchange(
        &mut self,
        loader: &Loader,
        rounds: &mut Rounds,
        progress: Range<f64>,
        send: impl Fn(Vec<i64>, &SectionValues, &Outbox) -> Result<()> + Sync,
        receive: impl Fn(usize, &mut FrameReader) -> Result<()> + Sync,
    ) -> Result<()> {
        let edges = self.edges;
        let all_batches = edges.sections.last().map_or(0, |section| section.batches.end);
        for section in 0..self.ghosts.len() {
            let values = self.fetch(loader, rounds, section).await?;
            let batches = edges.sections.get(section).map_or(0..0, |section| section.batches.clone());
            let send = |task: usize, outbox: &Outbox| {
                let batch = batches.start + task;
                loader.output.report_progress(progress.clone(), batch as f64 / all_batches as f64);
                send(edges.ends(batch)?, values, outbox)
            };
            rounds.exchange(batches.len(), (), send, &receive).await?;
        }
        Ok(())
    }

    async fn fetch(
        &mut self,
        loader: &Loader,
        rounds: &mut Rounds,
        section: usize,
    ) -> Result<&SectionValues> {
        self.fetched.take_if(|fetched| fetched.section != section);
        if self.fetched.is_none() {
            let ghosts = &self.ghosts[section];
            let mut values = ghosts.blank(loader);
            ghosts.fetch(loader, rounds, &self.own, &mut values).await?;
            let starts =
                ghosts.counts.iter().scan(0, |start, count| Some(std::mem::replace(start, *start + count)));
            let names = GhostNames::new(loader.shards.count());
            self.fetched = Some(SectionValues { section, names, starts: starts.collect(), values });
        }
        Ok(self.fetched.as_ref().expect("they have just been fetched"))
    }
}
