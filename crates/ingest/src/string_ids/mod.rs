//! Gives each string id its key, which is its rank among all ids in byte order, and keeps the strings until they are stored.
//!
//! Edges and rows have been numbered by then, so only the distinct ids take part: `sort` ranks those that the hash shards
//! have gathered. Nothing is stored by key but the list of keys itself, so a new id shifts no other piece.

mod sort;

use phantom_bsp::{Buckets, Error, Frame, FrameReader, Outbox, Result, SpillBuffer};
use phantom_format::columns::{Column, Strings};

use crate::budget::Portion;
use crate::columns::{ReadColumns, WriteColumns, text_column};
use crate::ids::KeyTable;
use crate::loader::{Loader, Rounds};

const IDS_A_FRAME: usize = 1 << 10;

/// The ids of the vertices in this node's shards.
pub struct StringIds {
    /// By shard, frames of keys and their ids.
    ids: SpillBuffer,
}

impl StringIds {
    /// Takes the distinct ids of this node's hash shards. Also returns their keys, by local shard and ordinal as they are.
    pub async fn assign_keys(
        loader: &Loader,
        rounds: &mut Rounds,
        hashed: Vec<Strings>,
    ) -> Result<(Self, Vec<Vec<i64>>)> {
        let keys = sort::rank(loader, rounds, &hashed).await?;
        let own = Self { ids: loader.budget.spill_buffer(Portion::Small) };
        let keep = |(local, strings): (usize, Strings)| {
            own.add(loader.shards.local()[local], &keys[local], |ordinal| strings.get(ordinal))
        };
        loader.workers.map(hashed.into_iter().enumerate(), keep).into_iter().collect::<Result<()>>()?;
        Ok((own, keys))
    }

    /// Adds some `keys` to one of this node's shards. `id` gives that of the key with some position.
    pub fn add<'a>(&self, shard: usize, keys: &[i64], id: impl Fn(usize) -> &'a [u8] + Copy) -> Result<()> {
        keys.chunks(IDS_A_FRAME).zip((0..).step_by(IDS_A_FRAME)).try_for_each(|(keys, first)| {
            let strings = (first..first + keys.len()).map(id);
            self.ids.put(shard as u64, &Frame::default().numbers(keys.iter().copied()).strings(strings))
        })
    }

    /// The ids of one of this node's shards, in the order of its `keys`. They can be taken only once.
    pub fn take_column(&self, shard: usize, keys: &[i64]) -> Result<Column> {
        take_ids(&self.ids, shard, keys).map(text_column)
    }

    /// Sends the ids from their hash shards to their `new_shards`. Those are by local shard and rank. An id that has
    /// [none](crate::placement::migrate::no_shard) is dropped.
    pub async fn migrate(
        &mut self,
        loader: &Loader,
        rounds: &mut Rounds,
        keys: &[&[i64]],
        new_shards: &[Vec<u32>],
    ) -> Result<()> {
        let shards = &loader.shards;
        let hashed = std::mem::replace(&mut self.ids, loader.budget.spill_buffer(Portion::Small));
        let send = |local: usize, outbox: &Outbox| {
            let keys = keys[local];
            let ids = take_ids(&hashed, shards.local()[local], keys)?;
            let by_shard = Buckets::new(shards.count() + 1, &new_shards[local], 0usize..);
            loader.builders.scatter(outbox, &by_shard, |frame, rows| {
                frame.numbers(rows.iter().map(|&row| keys[row])).strings(rows.iter().map(|&row| ids.get(row)))
            })
        };
        let receive = |_, message: &mut FrameReader| self.ids.put(message.value()?, message.rest());
        rounds.exchange(loader.local_shards(), (), send, receive).await
    }
}

/// Removes a shard's ids from `lists`, and returns them in the order of its `keys`.
fn take_ids(lists: &SpillBuffer, shard: usize, keys: &[i64]) -> Result<Strings> {
    // Keys are distinct, so each one's ordinal in this table is the row of its id.
    let mut table = KeyTable::default();
    let mut ids = Strings::default();
    lists.take(shard as u64, |frame| {
        table.add(&frame.numbers()?, |_, _| {});
        ids.append(&frame.strings()?);
        Ok(())
    })?;
    let mut rows = Vec::with_capacity(keys.len());
    table.add(keys, |_, entry| rows.push(entry.ordinal() as usize));
    if table.len() != ids.len() {
        return Err(Error::malformed());
    }
    Ok(rows.into_iter().map(|row| ids.get(row)).collect())
}
