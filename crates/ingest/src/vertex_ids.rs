//! The ids of the vertex table, which are read apart from its properties.
//!
//! A vertex exists if it has a row, so no shard can be numbered until all ids are known. Each chunk of ids is sent to
//! the hash shards as *requests*, which they keep until their vertices have locations. Their replies tell a reader
//! where the vertex of each of its rows is.

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, Frame, FrameReader, Outbox, Result, Round, SpillBuffer};
use phantom_format::columns::Column;
use phantom_tables::Chunk;

use crate::budget::Portion;
use crate::ids::IdList;
use crate::loader::{Loader, Rounds};
use crate::origins::Findings;
use crate::reader::{self, ChunkId, SplitReader};
use crate::source::{Columns, Table};
use crate::vertices::VertexTables;
use crate::{checks, claims};

/// Requests that have yet to be answered.
pub struct Requests {
    /// By chunk that this node read, its hash keys.
    keys: SpillBuffer,
    /// By local shard, frames of a reader, its chunk, and the ordinals of that chunk's keys in the shard.
    received: SpillBuffer,
}

/// The keys and the locations of the rows that this node reads.
pub struct RowLocations {
    keys: SpillBuffer,
    /// By chunk, frames of a hash shard and the locations of the chunk's keys that hash to it.
    replies: SpillBuffer,
}

/// Reads the ids, adds their vertices to `vertices`, which has the ends of all edges, and refuses an id that is repeated.
/// Then it makes the plan's checks.
pub async fn read(
    loader: &Loader,
    rounds: &mut Rounds,
    vertices: &VertexTables<'_>,
    findings: &Findings,
) -> Result<Requests> {
    let ends = vertices.sizes();
    let round = ReadIds {
        loader,
        reader: SplitReader::new(loader.splits(Table::Vertices)),
        vertices,
        has_row: loader.for_each_local(),
        claimed: loader.for_each_local(),
        requests: Requests {
            keys: loader.budget.spill_buffer(Portion::Small),
            received: loader.budget.spill_buffer(Portion::Small),
        },
    };
    rounds.run(&round).await?;
    let has_row = Vec::from_iter(round.has_row.into_iter().map(Mutex::into_inner));
    let claimed = Vec::from_iter(round.claimed.into_iter().map(Mutex::into_inner));
    let words = claims::words(loader);
    let describe = |local: usize, ordinal: usize| {
        let tables = match words {
            0 => u64::from(has_row[local][ordinal]),
            _ => claims::tables(loader, &claimed[local][ordinal * words..][..words]),
        };
        // Ordinals are given in order of arrival, so the ends have the first.
        (ordinal < ends[local], tables)
    };
    let of_shard = |local: usize| (0..has_row[local].len()).map(move |ordinal| describe(local, ordinal));
    let own_ends = ends.iter().sum::<usize>() as u64;
    checks::make(loader, rounds, findings, own_ends, || (0..has_row.len()).flat_map(of_shard)).await?;
    Ok(round.requests)
}

impl Requests {
    /// Answers them. `location` gives that of a vertex from its local shard and ordinal.
    pub async fn reply(
        self,
        loader: &Loader,
        rounds: &mut Rounds,
        location: impl Fn(usize, usize) -> i64 + Sync,
    ) -> Result<RowLocations> {
        let send = |local: usize, outbox: &Outbox| {
            self.received.take(local as u64, |request| {
                let (reader, chunk): (usize, u64) = request.value()?;
                let mut numbers = request.numbers()?;
                numbers.iter_mut().for_each(|number| *number = location(local, *number as usize));
                let shard = loader.shards.local()[local];
                outbox.send(reader, &Frame::new(chunk).value(shard).numbers(numbers.iter().copied()))
            })
        };
        let replies = loader.budget.spill_buffer(Portion::Small);
        let receive = |_, message: &mut FrameReader| replies.put(message.value()?, message.rest());
        rounds.exchange(loader.local_shards(), (), send, receive).await?;
        Ok(RowLocations { keys: self.keys, replies })
    }
}

impl RowLocations {
    /// The location of each row of a chunk of ids, unless its split had no such chunk.
    pub fn of(&self, loader: &Loader, chunk: ChunkId) -> Result<Option<Vec<i64>>> {
        let mut keys = None;
        self.keys.read(chunk.list(), |frame| frame.numbers().map(|read| keys = Some(read)))?;
        let Some(keys) = keys else { return Ok(None) };
        let rows_by_shard = by_hash_shard(loader, &keys, 0usize..);
        let mut rows = vec![0; keys.len()];
        let mut answered = 0;
        self.replies.read(chunk.list(), |reply| {
            let asked = rows_by_shard.get(loader.shards.read_shard(reply)?);
            for (&row, location) in asked.iter().zip(reply.numbers()?) {
                rows[row] = location;
                answered += 1;
            }
            Ok(())
        })?;
        if answered == rows.len() { Ok(Some(rows)) } else { Err(Error::malformed()) }
    }
}

/// Sorts one item for each of `keys` by that key's hash shard.
fn by_hash_shard<T: Copy + Default>(
    loader: &Loader,
    keys: &[i64],
    items: impl Iterator<Item = T>,
) -> Buckets<T> {
    let shards = Vec::from_iter(keys.iter().map(|&key| loader.hash_shard(key) as u32));
    Buckets::new(loader.shards.count(), &shards, items)
}

struct ReadIds<'a> {
    loader: &'a Loader,
    reader: SplitReader,
    vertices: &'a VertexTables<'a>,
    /// By local shard and ordinal.
    has_row: Vec<Mutex<Vec<bool>>>,
    /// By local shard, the words of each ordinal's [`claims`].
    claimed: Vec<Mutex<Vec<u32>>>,
    requests: Requests,
}

impl ReadIds<'_> {
    /// Notes that some vertices have a row, whose claims follow in the `message`. Returns the first row that clashes, and why.
    fn note_rows(
        &self,
        local: usize,
        ordinals: &[u32],
        message: &mut FrameReader,
    ) -> Result<Option<(usize, String)>> {
        let words = claims::words(self.loader);
        let mut has_row = self.has_row[local].lock();
        let known = ordinals.iter().map(|&ordinal| ordinal as usize + 1).fold(has_row.len(), usize::max);
        has_row.resize(known, false);
        for (row, &ordinal) in ordinals.iter().enumerate() {
            if std::mem::replace(&mut has_row[ordinal as usize], true) && words == 0 {
                return Ok(Some((row, claims::REPEATED.to_owned())));
            }
        }
        let mut claimed = self.claimed[local].lock();
        claimed.resize(known * words, 0);
        for word in 0..words {
            for (row, (&ordinal, bits)) in ordinals.iter().zip(message.numbers()?).enumerate() {
                let earlier = &mut claimed[ordinal as usize * words + word];
                if let twice @ 1.. = *earlier & bits as u32 {
                    return Ok(Some((row, claims::describe(self.loader, word, twice))));
                }
                *earlier |= bits as u32;
            }
        }
        Ok(None)
    }

    /// The ids come with the columns that several tables have.
    fn next_chunk(&self) -> Result<Option<(ChunkId, IdList, Vec<Column>)>> {
        let shared = Columns::With(&self.loader.source.join().shared);
        match self.reader.next(|split| reader::open(self.loader, split, shared))? {
            None => Ok(None),
            Some((chunk, Chunk::Vertices { ids, columns })) => {
                Ok(Some((chunk, IdList::of_split(self.loader, chunk.split, ids)?, columns)))
            }
            Some((chunk, _)) => Err(self.loader.source.changed(chunk.split)),
        }
    }
}

impl Round for ReadIds<'_> {
    type Total = ();

    fn produce(&self, outbox: &Outbox) -> Result<bool> {
        let Some((chunk, ids, shared)) = self.next_chunk()? else { return Ok(false) };
        let claims = claims::of_rows(self.loader, chunk.split, ids.len(), &shared);
        let keys = &ids.hash_keys;
        self.requests.keys.put(chunk.list(), &Frame::default().numbers(keys.iter().copied()))?;
        let by_shard = by_hash_shard(self.loader, keys, 0usize..);
        self.loader.shards.scatter(outbox, &by_shard, |frame, rows| {
            let frame = ids.write(frame.value((chunk.split, chunk.list())), rows.iter().copied());
            claims.iter().fold(frame, |frame, word| frame.numbers(rows.iter().map(|&row| word[row])))
        })?;
        Ok(true)
    }

    fn consume(&self, from: usize, message: &mut FrameReader) -> Result<()> {
        let local = self.loader.shards.recipient(message)?;
        let (split, chunk): (usize, u64) = message.value()?;
        let ids = IdList::read(self.loader, message)?;
        let mut ordinals = Vec::with_capacity(ids.len());
        self.vertices.add(local, &ids, |_, vertex| ordinals.push(vertex.ordinal()))?;

        if let Some((row, reason)) = self.note_rows(local, &ordinals, message)? {
            let file = self.loader.source.describe(split);
            return Err(Error::Input(format!("{file}: the vertex id {} {reason}", ids.quote(row))));
        }
        self.requests.received.put(local as u64, &Frame::new((from, chunk)).numbers(ordinals.into_iter()))
    }
}
