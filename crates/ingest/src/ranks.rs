//! The rounds that give each string id its key: its rank among all ids in byte order.
//!
//! 1. Readers send the distinct ids of each chunk to *groups*, by hash. That finds the distinct ids of the
//!    whole input with even load, whatever their order or skew.
//! 2. A sample of each group cuts the byte order into even *ranges*, and groups send their ids to those.
//! 3. Ranges sort their ids. They tell the groups the ranks, and the shards the ids that they will store.
//! 4. Groups answer the readers.
//!
//! There is a group and a range for each shard, on that shard's node.

mod group;
mod sort;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use phantom_format::columns::{Column, Strings};

use crate::Sink;
use crate::error::{Error, Result};
use crate::groups::Groups;
use crate::interner::Keys;
use crate::loader::{Loader, Share};
use crate::moves::Directory;
use crate::rounds::{Output, Rounds, Tally};
use crate::source::Place;
use crate::stash::Stash;
use crate::wire::{Fields, Frame, text};

/// The keys of the ids that this node read, and the ids of the keys that it owns.
pub struct Ranks {
    /// By chunk, each id's position among the chunk's distinct ids.
    positions: Stash,
    /// By chunk, runs of the keys of its distinct ids, each after its first position.
    answers: Stash,
    /// By shard, keys and their ids.
    ids: Stash,
    /// The chunks of the edge table. Their keys are all that is needed, so they are not read again.
    edges: Vec<Place>,
    edges_taken: AtomicUsize,
}

pub async fn rank(loader: &Loader, rounds: &mut Rounds<impl Sink>) -> Result<Ranks> {
    let [positions, answers, ids] = [(); 3].map(|()| loader.stash(Share::Small));
    let gathered = group::gather(loader, rounds, &positions).await?;
    let keys = sort::sort(loader, rounds, gathered.groups, &ids).await?;
    group::answer(loader, rounds, gathered.asked, &keys, &answers).await?;
    Ok(Ranks { positions, answers, ids, edges: gathered.edges, edges_taken: AtomicUsize::new(0) })
}

impl Ranks {
    /// The keys of a chunk's ids, once.
    pub fn keys(&self, chunk: Place) -> Result<Vec<i64>> {
        let mut keys = Vec::new();
        self.positions.take(chunk.name(), |frame| frame.numbers().map(|positions| keys = positions))?;
        let mut distinct = vec![0; keys.len()];
        self.answers.take(chunk.name(), |frame| {
            let (start, run): (usize, _) = (frame.value()?, frame.numbers()?);
            let slots = distinct.get_mut(start..).and_then(|rest| rest.get_mut(..run.len()));
            slots.ok_or_else(Error::garbled).map(|slots| slots.copy_from_slice(&run))
        })?;
        keys.iter_mut().for_each(|key| *key = distinct[*key as usize]);
        Ok(keys)
    }

    /// The sources and targets of another chunk of edges.
    pub fn next_edges(&self) -> Result<Option<(Vec<i64>, Vec<i64>)>> {
        let Some(&chunk) = self.edges.get(self.edges_taken.fetch_add(1, Relaxed)) else { return Ok(None) };
        let mut sources = self.keys(chunk)?;
        let targets = sources.split_off(sources.len() / 2);
        Ok(Some((sources, targets)))
    }

    /// How many of the edges have been taken, from 0 to 1.
    pub fn progress(&self) -> f64 {
        (self.edges_taken.load(Relaxed) as f64 / self.edges.len() as f64).min(1.0)
    }

    /// The ids of some keys of one of this node's shards, once.
    pub fn ids(&self, shard: usize, keys: &[i64]) -> Result<Column> {
        let (mut known, mut ids) = (Keys::default(), Strings::default());
        self.ids.take(shard as u64, |frame| {
            known.add(&frame.numbers()?, |_, _| {});
            frame.strings().map(|more| ids.append(&more))
        })?;
        let mut rows = Vec::with_capacity(keys.len());
        known.add(keys, |_, seen| rows.push(seen.ordinal() as usize));
        if known.len() != ids.len() {
            return Err(Error::garbled());
        }
        Ok(text(rows.into_iter().map(|row| ids.get(row)).collect()))
    }

    /// Sends the ids from their homes to the shards that their vertices have moved to.
    pub async fn follow(
        &mut self,
        loader: &Loader,
        rounds: &mut Rounds<impl Sink>,
        directory: &Directory<'_>,
    ) -> Result<()> {
        let at_home = std::mem::replace(&mut self.ids, loader.stash(Share::Small));
        let send = |slot: usize, out: &Output| {
            let (mut keys, mut ids) = (Vec::new(), Strings::default());
            at_home.take(loader.owned[slot].0.into(), |frame| {
                keys.extend(frame.numbers()?);
                frame.strings().map(|more| ids.append(&more))
            })?;
            let shards = Groups::new(loader.shards(), &directory.shards(slot, &keys), 0usize..);
            loader.shards_with(&shards).try_for_each(|(shard, rows)| {
                let frame = Frame::new(shard).numbers(rows.iter().map(|&row| keys[row]));
                out.send(loader.owner(shard), &frame.strings(rows.iter().map(|&row| ids.get(row))))
            })
        };
        let receive = |_, message: &mut Fields| self.ids.put(message.value()?, message.0);
        rounds.exchange(loader.owned.len(), Tally::default(), send, receive).await.map(drop)
    }

    /// One id, for the message that ends the load.
    pub fn quote(&self, shard: usize, key: i64) -> Result<String> {
        let mut quoted = String::new();
        self.ids.read(shard as u64, |frame| {
            let (keys, ids) = (frame.numbers()?, frame.strings()?);
            if let Some((_, id)) = keys.into_iter().zip(ids.iter()).find(|&(known, _)| known == key) {
                quoted = format!("{:?}", String::from_utf8_lossy(id));
            }
            Ok(())
        })?;
        Ok(quoted)
    }
}
