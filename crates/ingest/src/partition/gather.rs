//! Brings a small level to one node, and its vertices' positions back.
//!
//! Each level costs some twenty barriers. Once a level is small, one node coarsens and refines it alone in less time
//! than those would take.

use parking_lot::Mutex;
use phantom_bsp::{Error, Frame, FrameReader, Gathered, Outbox, Result};

use super::arcs::{Arc, Arcs, Repeats};
use super::halo::IdSpace;
use super::level::Level;
use super::refine::Locality;
use super::votes::{ArcWeight, LONGEST_ROW};
use crate::loader::{Loader, Rounds};
use crate::numbering::Numbering;

/// How many shards a gathered level has, so that threads can share it.
const SHARDS: usize = 32;

/// A level on its way to rank 0 and back. There, a vertex's id is its place among all vertices, shard after shard.
pub struct Gathering {
    numbering: Numbering,
    /// Rank 0 on its own.
    pub alone: Loader,
    space: IdSpace,
}

impl Gathering {
    pub async fn new(loader: &Loader, rounds: &mut Rounds, level: &Level) -> Result<Self> {
        let own_sizes = loader.shards.local().iter().copied().zip(level.weights.iter().map(Vec::len));
        let Gathered(mut sizes) = rounds.reduce(Gathered(own_sizes.collect())).await?;
        sizes.sort_unstable();
        let numbering = Numbering::new(&Vec::from_iter(sizes.into_iter().map(|(_, size)| size)));
        let space =
            IdSpace::new(SHARDS, (level.vertices as usize).div_ceil(SHARDS)).ok_or_else(Error::malformed)?;
        Ok(Self { numbering, alone: loader.alone(SHARDS), space })
    }

    /// Returns the whole level on rank 0, and nothing elsewhere.
    pub async fn gather(&self, loader: &Loader, rounds: &mut Rounds, level: Level) -> Result<Option<Level>> {
        let weights = self.gather_weights(loader, rounds, &level).await?;
        let heads = Vec::from_iter(level.halo.ids.iter().map(|&id| {
            let (shard, rank) = level.space.locate(id);
            self.numbering.location(shard, rank) as u32
        }));
        let arcs = Arcs::new(&self.alone, rounds, self.space, level.arcs(), ArcWeight::HEAVIEST).await?;
        let send = |task: usize, outbox: &Outbox| {
            let run = &level.runs[task];
            let first = self.numbering.location(loader.shards.local()[run.local], 0) as u32;
            let mut renamed = Vec::new();
            run.for_each_arc(&heads, |rank, head, weight| {
                let (shard, tail) = self.space.locate(first + rank as u32);
                renamed.push(Arc { shard: shard as u32, tail, head, high: 0, weight });
            });
            arcs.send(outbox, &renamed)
        };
        rounds.exchange(level.runs.len(), (), send, |_, message| arcs.receive(message)).await?;
        arcs.finish(rounds).await?;
        if loader.rank != 0 {
            return Ok(None);
        }
        drop((level, heads));

        rounds.set_alone(true);
        let whole = Level::build(&self.alone, rounds, weights, arcs, Repeats::CountOnce, LONGEST_ROW).await;
        rounds.set_alone(false);
        whole.map(Some)
    }

    /// Returns them on rank 0, by the gathered level's shards and ranks.
    async fn gather_weights(
        &self,
        loader: &Loader,
        rounds: &mut Rounds,
        level: &Level,
    ) -> Result<Vec<Vec<u32>>> {
        let send = |local: usize, outbox: &Outbox| {
            let shard = loader.shards.local()[local];
            outbox.send(0, &Frame::new(shard).numbers(level.weights[local].iter().copied()))
        };
        let weights = Mutex::new(vec![0; if loader.rank == 0 { level.vertices as usize } else { 0 }]);
        let receive = |_, message: &mut FrameReader| {
            let first = self.numbering.location(loader.shards.read_shard(message)?, 0) as usize;
            message.numbers_into_start(weights.lock().get_mut(first..).ok_or_else(Error::malformed)?)
        };
        rounds.exchange(loader.local_shards(), (), send, receive).await?;
        let mut weights = weights.into_inner().into_iter();
        Ok((0..SHARDS).map(|_| weights.by_ref().take(self.space.first(1) as usize).collect()).collect())
    }

    /// Takes what rank 0 made of the gathered level, and returns it on every node, by local shard and rank.
    pub async fn scatter(
        &self,
        loader: &Loader,
        rounds: &mut Rounds,
        arranged: Option<(Vec<Vec<u32>>, Locality)>,
    ) -> Result<Option<(Vec<Vec<u32>>, Locality)>> {
        let locality = Gathered(arranged.iter().map(|(_, locality)| *locality).collect());
        let all = arranged.map(|(positions, _)| positions.concat());
        let send = |shard: usize, outbox: &Outbox| {
            let Some(all) = &all else { return Ok(()) };
            let positions = &all[self.numbering.location(shard, 0) as usize..][..self.numbering.size(shard)];
            loader.shards.send(outbox, shard, |frame| frame.numbers(positions.iter().copied()))
        };
        let blank = |&shard: &usize| Mutex::new(vec![0; self.numbering.size(shard)]);
        let positions = Vec::from_iter(loader.shards.local().iter().map(blank));
        let receive = |_, message: &mut FrameReader| {
            let local = loader.shards.recipient(message)?;
            message.numbers_into(&mut positions[local].lock())
        };
        let Gathered(mut locality) = rounds.exchange(loader.shards.count(), locality, send, receive).await?;
        Ok(locality.pop().map(|locality| (positions.into_iter().map(Mutex::into_inner).collect(), locality)))
    }
}
