//! The ids of the vertex table, which are read apart from its properties.
//!
//! A vertex exists if it has a row, so no shard can be numbered until all ids are known. Each chunk of ids is sent to
//! the hash shards as *requests*, which they keep until their vertices have locations. Their replies tell a reader
//! where the vertex of each of its rows is.

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Error, Frame, FrameReader, Outbox, Result, Round, SpillBuffer, Turns};
use phantom_tables::Chunk;

use crate::budget::Portion;
use crate::edges::batch_bytes;
use crate::ids::IdList;
use crate::loader::{Loader, Rounds};
use crate::origins::Findings;
use crate::reader::{self, ChunkId, Chunks, SplitReader};
use crate::source::{Columns, Table};
use crate::vertices::VertexTables;
use crate::{checks, claims};

/// A file's chunks are joined until they have so many ids for each shard, memory permitting. A message costs as much as dozens of ids.
const IDS_A_SHARD: usize = 256;

/// What a thread holds for each id of a chunk, beside its string.
const BYTES_AN_ID: usize = 32;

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

/// Which vertices have rows. Its lists are by local shard, and end with the last such vertex.
pub struct Listed {
    /// By ordinal.
    has_row: Vec<Vec<bool>>,
    /// The words of each ordinal's [`claims`].
    claimed: Vec<Vec<u32>>,
}

/// Reads the ids, adds their vertices to `vertices`, and refuses an id that is repeated.
pub async fn read(
    loader: &Loader,
    rounds: &mut Rounds,
    vertices: &VertexTables<'_>,
) -> Result<(Requests, Listed)> {
    let round = ReadIds {
        loader,
        reader: SplitReader::new(loader.splits(Table::Vertices)),
        vertices,
        has_row: loader.for_each_local(),
        claimed: loader.for_each_local(),
        turns: Turns::default(),
        requests: Requests {
            keys: loader.budget.spill_buffer(Portion::Small),
            received: loader.budget.spill_buffer(Portion::Small),
        },
    };
    rounds.run(&round).await?;
    let has_row = Vec::from_iter(round.has_row.into_iter().map(Mutex::into_inner));
    let claimed = Vec::from_iter(round.claimed.into_iter().map(Mutex::into_inner));
    Ok((round.requests, Listed { has_row, claimed }))
}

impl Listed {
    /// Makes the plan's checks, once `vertices` has the ends of all edges.
    pub async fn check(
        self,
        loader: &Loader,
        rounds: &mut Rounds,
        vertices: &VertexTables<'_>,
        findings: &Findings,
    ) -> Result<()> {
        let Self { has_row, claimed } = self;
        let ends = loader.map_local(|local| vertices.ends(local));
        let words = claims::words(loader);
        let describe = |local: usize, ordinal: usize| {
            let tables = match words {
                0 => u64::from(has_row[local][ordinal]),
                _ => claims::tables(loader, &claimed[local][ordinal * words..][..words]),
            };
            (ends[local][ordinal], tables)
        };
        let of_shard = |local: usize| (0..has_row[local].len()).map(move |ordinal| describe(local, ordinal));
        let own_ends = ends.iter().flatten().filter(|&&is_end| is_end).count() as u64;
        checks::make(loader, rounds, findings, own_ends, || (0..has_row.len()).flat_map(of_shard)).await
    }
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

/// Some rows of the vertex table.
struct Rows {
    ids: IdList,
    /// By word and row.
    claims: Vec<Vec<u32>>,
}

/// The rows of one split, in joined chunks.
struct JoinedChunks<'a> {
    loader: &'a Loader,
    split: usize,
    chunks: Chunks,
}

impl<'a> JoinedChunks<'a> {
    /// The ids come with the columns that several tables have.
    fn open(loader: &'a Loader, split: usize) -> Self {
        Self {
            loader,
            split,
            chunks: reader::open(loader, split, Columns::With(&loader.source.join().shared)),
        }
    }

    fn next_chunk(&mut self) -> Result<Option<Rows>> {
        let Self { loader, split, .. } = *self;
        match self.chunks.next().transpose()? {
            None => Ok(None),
            Some(Chunk::Vertices { ids, columns }) => {
                let claims = claims::of_rows(loader, split, ids.len(), &columns);
                Ok(Some(Rows { ids: IdList::of_split(loader, split, ids)?, claims }))
            }
            Some(_) => Err(loader.source.changed(split)),
        }
    }

    fn next_rows(&mut self) -> Result<Option<Rows>> {
        let loader = self.loader;
        let Some(mut rows) = self.next_chunk()? else { return Ok(None) };
        while rows.ids.len() < IDS_A_SHARD * loader.shards.count()
            && 2 * (BYTES_AN_ID * rows.ids.len() + rows.ids.string_bytes()) < batch_bytes(loader)
            && !loader.input.should_give_way()
            && let Some(more) = self.next_chunk()?
        {
            rows.ids.append(more.ids);
            rows.claims.iter_mut().zip(more.claims).for_each(|(word, more)| word.extend(more));
        }
        Ok(Some(rows))
    }
}

impl Iterator for JoinedChunks<'_> {
    type Item = Result<Rows>;

    fn next(&mut self) -> Option<Result<Rows>> {
        self.next_rows().transpose()
    }
}

struct ReadIds<'a> {
    loader: &'a Loader,
    reader: SplitReader<JoinedChunks<'a>>,
    vertices: &'a VertexTables<'a>,
    /// By local shard and ordinal.
    has_row: Vec<Mutex<Vec<bool>>>,
    /// By local shard, the words of each ordinal's [`claims`].
    claimed: Vec<Mutex<Vec<u32>>>,
    turns: Turns,
    requests: Requests,
}

impl ReadIds<'_> {
    fn receive(&self, from: usize, message: &mut FrameReader) -> Result<()> {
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
}

impl Round for ReadIds<'_> {
    type Total = ();

    fn produce(&self, outbox: &Outbox) -> Result<bool> {
        let next = self.reader.next(|split| JoinedChunks::open(self.loader, split))?;
        let Some((chunk, Rows { ids, claims })) = next else { return Ok(false) };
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
        self.turns.consume(from, message, |from, message| self.receive(from, message))
    }
}
