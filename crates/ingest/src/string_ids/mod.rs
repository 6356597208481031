//! Gives each string id its key, which is its rank among all ids in byte order. The rest of the load sees only keys.
//!
//! 1. `distinct`: the nodes that read the tables send each chunk's ids to *hash partitions*. That finds the distinct
//!    ids of the whole input with even load, whatever their order or skew.
//! 2. `sort`: a sample sort sends the distinct ids to *range partitions*, which rank them. These tell the hash
//!    partitions the keys, and send each id to the hash shard of its key, to be stored.
//! 3. `distinct` again: the hash partitions reply to the readers with the keys of their chunks.
//!
//! There is one partition of each kind for every shard, on that shard's node and under its number.

mod distinct;
mod sort;
mod table;

use phantom_bsp::{Buckets, Error, FrameReader, Outbox, Result, SpillBuffer, Tasks};
use phantom_format::columns::{Column, Strings};

use crate::budget::Portion;
use crate::columns::{ReadColumns, WriteColumns, text_column};
use crate::key_table::KeyTable;
use crate::loader::{Loader, Rounds};
use crate::reader::ChunkId;
use crate::vertices::Vertices;

/// The keys of some edges' sources, those of their targets, and their columns.
pub type KeyedEdges = (Vec<i64>, Vec<i64>, Vec<Column>);

/// The keys of the ids that this node read, and the ids of the vertices in its shards.
pub struct StringIds {
    /// By chunk, each id's code in the chunk's dictionary of distinct ids, and then its edge columns.
    codes: SpillBuffer,
    /// By chunk, the keys of its dictionary, in frames of a first code and the keys from there on.
    dictionary_keys: SpillBuffer,
    /// By shard, frames of keys and their ids.
    ids: SpillBuffer,
    /// The chunks of the edge table. Their keys are all that is needed, so they are not read again.
    edge_chunks: Vec<ChunkId>,
    edge_chunks_taken: Tasks,
    /// The same for the ids of the vertex table.
    vertex_chunks: Vec<ChunkId>,
    vertex_chunks_taken: Tasks,
}

impl StringIds {
    /// Reads the ids of both tables, and gives each its key.
    pub async fn assign_keys(loader: &Loader, rounds: &mut Rounds) -> Result<Self> {
        let codes = loader.budget.spill_buffer(Portion::Small);
        let dictionary_keys = loader.budget.spill_buffer(Portion::Small);
        let ids = loader.budget.spill_buffer(Portion::Small);

        let found = distinct::find(loader, rounds, &codes).await?;
        let keys = sort::rank(loader, rounds, found.partitions, &ids).await?;
        distinct::reply(loader, rounds, found.requests, keys, &dictionary_keys).await?;

        Ok(Self {
            codes,
            dictionary_keys,
            ids,
            edge_chunks_taken: Tasks::new(found.edge_chunks.len()),
            edge_chunks: found.edge_chunks,
            vertex_chunks_taken: Tasks::new(found.vertex_chunks.len()),
            vertex_chunks: found.vertex_chunks,
        })
    }

    /// The keys of the ids of a chunk that this node read, and its edge columns. They can be taken only once.
    fn take_keys(&self, chunk: ChunkId) -> Result<(Vec<i64>, Vec<Column>)> {
        let mut codes = Vec::new();
        let mut columns = Vec::new();
        self.codes.take(chunk.list(), |frame| {
            frame.numbers_in(&mut codes)?;
            (0..frame.value::<usize>()?).try_for_each(|_| frame.column().map(|column| columns.push(column)))
        })?;
        let mut dictionary = vec![0; codes.len()];
        self.dictionary_keys.take(chunk.list(), |frame| {
            let first_code: usize = frame.value()?;
            let keys = frame.numbers()?;
            let entries = dictionary.get_mut(first_code..).and_then(|rest| rest.get_mut(..keys.len()));
            entries.ok_or_else(Error::malformed)?.copy_from_slice(&keys);
            Ok(())
        })?;
        Ok((codes.into_iter().map(|code| dictionary[code as usize]).collect(), columns))
    }

    /// The keys of the sources and of the targets of another chunk of edges, and its columns.
    pub fn next_edges(&self) -> Result<Option<KeyedEdges>> {
        let Some(next) = self.edge_chunks_taken.next() else { return Ok(None) };
        let (mut sources, columns) = self.take_keys(self.edge_chunks[next])?;
        let targets = sources.split_off(sources.len() / 2);
        Ok(Some((sources, targets, columns)))
    }

    /// Another chunk of the vertex table, and its keys.
    pub fn next_vertices(&self) -> Result<Option<(ChunkId, Vec<i64>)>> {
        let Some(next) = self.vertex_chunks_taken.next() else { return Ok(None) };
        let chunk = self.vertex_chunks[next];
        Ok(Some((chunk, self.take_keys(chunk)?.0)))
    }

    /// How many of the edges have been taken, from 0 to 1.
    pub fn edge_progress(&self) -> f64 {
        self.edge_chunks_taken.progress()
    }

    /// The ids of one of this node's shards, in the order of its `keys`. They can be taken only once.
    pub fn take_column(&self, shard: usize, keys: &[i64]) -> Result<Column> {
        take_ids(&self.ids, shard, keys).map(text_column)
    }

    /// Sends the ids from their hash shards to their `new_shards`, which are by local shard and rank.
    pub async fn migrate(
        &mut self,
        loader: &Loader,
        rounds: &mut Rounds,
        vertices: &Vertices,
        new_shards: &[Vec<u32>],
    ) -> Result<()> {
        let shards = &loader.shards;
        let hashed = std::mem::replace(&mut self.ids, loader.budget.spill_buffer(Portion::Small));
        let send = |local: usize, outbox: &Outbox| {
            let keys = &vertices.local[local].keys;
            let ids = take_ids(&hashed, shards.local()[local], keys)?;
            let by_shard = Buckets::new(shards.count(), &new_shards[local], 0usize..);
            shards.scatter(outbox, &by_shard, |frame, rows| {
                frame.numbers(rows.iter().map(|&row| keys[row])).strings(rows.iter().map(|&row| ids.get(row)))
            })
        };
        let receive = |_, message: &mut FrameReader| self.ids.put(message.value()?, message.rest());
        rounds.exchange(loader.local_shards(), (), send, receive).await
    }

    /// The id of a key in one of this node's shards, in quotes. It is slow, and meant for the error that ends a load.
    pub fn quote(&self, shard: usize, key: i64) -> Result<String> {
        let mut quoted = String::new();
        self.ids.read(shard as u64, |frame| {
            let keys = frame.numbers()?;
            let ids = frame.strings()?;
            if let Some((_, id)) = keys.into_iter().zip(ids.iter()).find(|&(known, _)| known == key) {
                quoted = format!("{:?}", String::from_utf8_lossy(id));
            }
            Ok(())
        })?;
        Ok(quoted)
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
