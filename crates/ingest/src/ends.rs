//! Rounds over a node's edges in which both ends of each have a value, which their hash shards supply.

use std::ops::Range;
use std::sync::Arc;

use phantom_bsp::{FrameReader, Outbox, Result};
use phantom_runtime::Pages;

use crate::edges::located::SectionValues;
use crate::edges::{Edges, Ends};
use crate::ghosts::Ghosts;
use crate::loader::{Loader, Rounds};

/// A section's values take at most a fifth of the memory that its dictionary took.
const KEPT_SECTIONS: usize = 3;

/// One value for each end of this node's edges.
pub struct EndValues<'a> {
    /// This node as a [host](crate::hosting).
    host: Loader,
    pub edges: &'a Edges,
    /// By section.
    ghosts: Vec<Ghosts>,
    /// The values of this node's own vertices, by local shard and ordinal.
    own: Vec<Vec<u32>>,
    /// The bits above those, if values are wide.
    own_highs: Option<Vec<Vec<u32>>>,
    /// Those of the first sections, which are fetched only once.
    kept: Vec<Arc<SectionValues>>,
}

impl<'a> EndValues<'a> {
    pub fn new(host: &Loader, edges: &'a Edges, ghosts: Vec<Ghosts>, own: Vec<Vec<u32>>) -> Self {
        Self { host: host.clone(), edges, ghosts, own, own_highs: None, kept: Vec::new() }
    }

    /// The ends' final numbers, from those of this node's `own` vertices, by local shard and ordinal. Those of the first sections
    /// are fetched at once, unless the edges have them from an earlier attempt, and are left with the edges for a later one.
    pub async fn locate(
        loader: &Loader,
        rounds: &mut Rounds,
        edges: &'a Edges,
        ghosts: Vec<Ghosts>,
        own: Vec<Vec<i64>>,
        is_wide: bool,
    ) -> Result<Self> {
        let half =
            |shift: u32| loader.workers.map(&own, |it| it.iter().map(|it| (it >> shift) as u32).collect());
        let own_highs = is_wide.then(|| half(u32::BITS));
        let mut ends = Self { own_highs, ..Self::new(loader, edges, ghosts, half(0)) };
        drop(own);
        for section in 0..ends.ghosts.len().min(KEPT_SECTIONS) {
            // The other nodes may need to be served all the same.
            let fetched = Arc::new(ends.fetch(rounds, section).await?);
            let known = edges.locations(loader, section)?;
            if known.is_none() && section < edges.sections.len() {
                edges.keep_locations(fetched.clone());
            }
            ends.kept.push(known.unwrap_or(fetched));
        }
        Ok(ends)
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
                self.kept.push(self.fetch(rounds, section).await?.into());
            }
            let values = &self.kept[section.min(KEPT_SECTIONS)];
            let batches = edges.sections.get(section).map_or(0..0, |section| section.batches.clone());
            let send = |task: usize, outbox: &Outbox| {
                let batch = batches.start + task;
                loader.output.report_progress(progress.clone(), batch as f64 / all_batches as f64);
                send(batch, edges.ends(batch)?, values, outbox)
            };
            rounds.exchange(batches.len(), (), send, &receive).await?;
            if section >= KEPT_SECTIONS {
                self.kept.pop();
            }
        }
        Ok(())
    }

    async fn fetch_list(&self, rounds: &mut Rounds, section: usize, own: &[Vec<u32>]) -> Result<Pages<u32>> {
        let loader = &self.host;
        let mut values = self.ghosts[section].blank(loader);
        self.ghosts[section].fetch(loader, rounds, own, &mut values).await?;
        if !values.is_empty() {
            self.edges.unsort(loader, section, &mut values)?;
        }
        Ok(values)
    }

    async fn fetch(&self, rounds: &mut Rounds, section: usize) -> Result<SectionValues> {
        let values = self.fetch_list(rounds, section, &self.own).await?;
        let highs = match &self.own_highs {
            Some(own) => Some(self.fetch_list(rounds, section, own).await?),
            None => None,
        };
        Ok(SectionValues::new(&self.ghosts[section].counts, values, highs))
    }
}
