//! Keeps a placement in the memory of two machines, for the attempt that follows if one is lost.
//!
//! Ranks depend only on the graph and the number of shards, so a placement means the same to any attempt. And any
//! placement gives right answers, so one that is missing or out of date can only cost time.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use phantom_bsp::{Error, Frame, FrameReader, Outbox, Result, Sums};

use super::Placement;
use crate::loader::{Loader, Rounds};
use crate::vertices::Vertices;

/// By hash shard, the message that tells its node where its vertices go.
#[derive(Default)]
pub struct Backup(Mutex<BTreeMap<usize, Frame>>);

impl Backup {
    pub fn memory(&self) -> usize {
        self.0.lock().values().map(|message| message.len()).sum()
    }

    /// Replaces what was kept with `placement`.
    pub async fn save(&self, loader: &Loader, rounds: &mut Rounds, placement: &Placement) -> Result<()> {
        let send = |local: usize, outbox: &Outbox| {
            let Some(&Some(other)) = loader.backups.iter().cycle().nth(local) else { return Ok(()) };
            let message = Frame::new(loader.shards.local()[local])
                .value(placement.hub_degree)
                .numbers(placement.shards[local].iter().copied())
                .numbers(placement.positions[local].iter().copied());
            outbox.send(other, &message)?;
            outbox.send(loader.rank, &message)
        };
        let receive = |_, message: &mut FrameReader| {
            let whole = Frame::default().encoded(|bytes| bytes.extend_from_slice(message.rest()));
            self.0.lock().insert(loader.shards.read_shard(message)?, whole);
            Ok(())
        };
        self.0.lock().clear();
        rounds.exchange(loader.local_shards(), (), send, receive).await
    }

    /// The placement of an earlier attempt, if the nodes of this one have all of it between them.
    pub async fn restore(
        &mut self,
        loader: &Loader,
        rounds: &mut Rounds,
        vertices: &Vertices,
    ) -> Result<Option<Placement>> {
        let kept = Vec::from_iter(self.0.get_mut().iter());
        let send = |task: usize, outbox: &Outbox| {
            let (&shard, message) = kept[task];
            outbox.send(loader.shards.rank_of(shard), message)
        };
        let restored: Vec<Mutex<Option<_>>> = loader.for_each_local();
        let receive = |_, message: &mut FrameReader| {
            let local = loader.shards.recipient(message)?;
            let hub_degree: Option<u32> = message.value()?;
            let mut list =
                || Ok::<_, Error>(Vec::from_iter(message.numbers()?.into_iter().map(|n| n as u32)));
            let shards = list()?;
            let positions = list()?;
            // The input may have changed where it was read again.
            if [shards.len(), positions.len()] == [vertices.linked[loader.shards.local()[local]]; 2] {
                *restored[local].lock() = Some((hub_degree, (shards, positions)));
            }
            Ok(())
        };
        let Sums(sent) = rounds.exchange(kept.len(), Sums(vec![kept.len() as u64]), send, receive).await?;
        let restored: Option<Vec<_>> = restored.into_iter().map(Mutex::into_inner).collect();
        if sent == [0] || rounds.sum([restored.is_none().into()]).await? != [0] {
            return Ok(None);
        }
        let (hub_degrees, (shards, positions)): (Vec<Option<u32>>, _) =
            restored.into_iter().flatten().unzip();
        Ok(Some(Placement { shards, positions, hub_degree: hub_degrees.first().copied().flatten() }))
    }
}
