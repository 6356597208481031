//! What a multilevel program can do on one level.

use std::ops::Range;

use bytemuck::Pod;
use parking_lot::Mutex;

use super::level::Level;
use super::lineage::Lineage;
use super::sums::Sums;
use crate::adjacency::{Name, Names, Outbox, Talk};
use crate::error::Result;
use crate::merge::Merge;

/// A [multilevel](crate::Graph::multilevel) program's threads, and its connection to the other nodes.
pub struct Coarsening<'a> {
    pub(super) talk: Talk<'a>,
    pub(super) lineage: Lineage,
    /// The lineage up to the level that was [gathered](super::gather), and the names that its blocks had.
    pub(super) before_gathering: Option<(Lineage, Names)>,
    /// How much memory a gathered level and its successors may take.
    pub(super) room_to_gather: u64,
    pub(super) idle_sums: Mutex<Vec<Sums>>,
}

impl Coarsening<'_> {
    /// Cuts so many items into ranges, and gives what `task` makes of each, in order. It runs in parallel.
    pub fn in_tasks<R: Send>(&self, items: usize, task: impl Fn(Range<usize>) -> R + Sync) -> Vec<R> {
        self.talk.in_tasks(items, |_, items| task(items))
    }

    /// Makes a value for each of so many items, in parallel.
    pub fn map<R: Send>(&self, items: usize, value: impl Fn(usize) -> R + Sync) -> Vec<R> {
        self.talk.map(items, value)
    }

    /// Merges a value of each node that has a part of a level.
    pub async fn merge<M: Merge>(&mut self, level: &Level, value: M) -> Result<M> {
        self.talk.merge(&level.names, value).await
    }

    /// A value for each of a level's [places](Level::places). `value` gives that of a block here.
    pub async fn share<T: Pod + Send + Sync>(
        &mut self,
        level: &Level,
        value: impl Fn(usize) -> T + Sync,
    ) -> Result<Vec<T>> {
        let mut values =
            self.map(level.places(), |it| if it < level.blocks() { value(it) } else { T::zeroed() });
        level.subscribers.share(&mut self.talk, &level.names, &mut values).await?;
        Ok(values)
    }

    /// For each of so many items, the `value` of the block that it `wants`. That means nothing if it wants [none](Name::NONE).
    pub async fn read(
        &mut self,
        level: &Level,
        items: usize,
        wants: impl Fn(usize) -> Name + Sync,
        value: impl Fn(usize) -> u64 + Sync,
    ) -> Result<Vec<u64>> {
        let mut values = self.map(items, |item| wants(item).0.into());
        self.talk.read(&level.names, &mut values, |name| Name(name as u32), value).await?;
        Ok(values)
    }

    /// Has each of so many items send any messages to blocks. `receive` is called with each and with its block's index, on any
    /// thread and in any order, and perhaps before all are sent.
    pub async fn send<M: Merge, F: Fn(usize, M) + Sync>(
        &mut self,
        level: &Level,
        items: usize,
        write: impl Fn(usize, &mut Outbox<M, F>) + Sync,
        receive: F,
    ) -> Result<()> {
        self.talk.send(&level.names, items, write, receive, Vec::new()).await.map(drop)
    }

    /// As [`send`](Self::send), with an item for each of the `moves`: some indices in order, each with its new group. Gives the same
    /// for the places of other nodes' blocks.
    pub async fn announce<M: Merge, F: Fn(usize, M) + Sync>(
        &mut self,
        level: &Level,
        moves: &[(u32, Name)],
        write: impl Fn(usize, Name, &mut Outbox<M, F>) + Sync,
        receive: F,
    ) -> Result<Vec<(u32, Name)>> {
        let parcels = level.subscribers.pack(&self.talk, moves);
        let write =
            |item: usize, outbox: &mut Outbox<M, F>| write(moves[item].0 as usize, moves[item].1, outbox);
        let parcels = self.talk.send(&level.names, moves.len(), write, receive, parcels).await?;
        Ok(level.ghosts.unpack(&self.talk, &level.names, parcels))
    }

    pub(super) fn with_sums<R>(&self, work: impl FnOnce(&mut Sums) -> R) -> R {
        let mut sums = self.idle_sums.lock().pop().unwrap_or_default();
        let outcome = work(&mut sums);
        self.idle_sums.lock().push(sums);
        outcome
    }
}
