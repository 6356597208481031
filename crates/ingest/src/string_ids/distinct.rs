//! Finds the distinct ids of the input, and later tells the nodes that read them their keys.
//!
//! A reader encodes each chunk with a dictionary whose entries are ordered by hash partition. It keeps the codes, and
//! sends each partition its stretch of the dictionary as a *request*. The partition keeps the request, as ordinals,
//! until the ids have been ranked. Its reply is the keys of that stretch.

use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_bsp::{Buckets, Frame, FrameReader, Outbox, Result, Round, SpillBuffer};
use phantom_tables::{Chunk, Ids};
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

use super::table::StringTable;
use crate::budget::Portion;
use crate::columns::{ReadColumns, WriteColumns};
use crate::loader::{Loader, Rounds};
use crate::reader::{self, ChunkId, SplitReader};
use crate::source::{Columns, Table};

const FIND_PROGRESS: Range<f64> = 0.0..0.15;
const REPLY_PROGRESS: Range<f64> = 0.18..0.2;

/// How many ids one task replies for, give or take a request.
const IDS_A_TASK: usize = 1 << 16;

pub struct Found {
    /// The distinct ids of this node's hash partitions, by local shard.
    pub partitions: Vec<StringTable>,
    pub requests: Requests,
    /// The chunks of edges that this node read.
    pub edge_chunks: Vec<ChunkId>,
    /// Those of the vertex table.
    pub vertex_chunks: Vec<ChunkId>,
}

/// The requests to this node's partitions, in one list for each task that will reply to them.
pub struct Requests {
    lists: SpillBuffer,
    ids: AtomicUsize,
}

/// Which stretch of which chunk's dictionary a request is for.
#[derive(Serialize, Deserialize)]
struct Stretch {
    chunk: u64,
    first_code: usize,
}

/// Reads the ids of both tables, and leaves each chunk's codes in `codes`.
pub async fn find(loader: &Loader, rounds: &mut Rounds, codes: &SpillBuffer) -> Result<Found> {
    let round = FindDistinct {
        loader,
        reader: SplitReader::new(loader.splits(Table::Both)),
        codes,
        partitions: loader.for_each_local(),
        requests: Requests { lists: loader.budget.spill_buffer(Portion::Edges), ids: AtomicUsize::new(0) },
        edge_chunks: Mutex::default(),
        vertex_chunks: Mutex::default(),
    };
    rounds.run(&round).await?;
    Ok(Found {
        partitions: round.partitions.into_iter().map(Mutex::into_inner).collect(),
        requests: round.requests,
        edge_chunks: round.edge_chunks.into_inner(),
        vertex_chunks: round.vertex_chunks.into_inner(),
    })
}

/// Replies to `requests` from `keys`, which is by local shard and ordinal. The replies to this node's own requests are
/// left in `dictionary_keys`.
pub async fn reply(
    loader: &Loader,
    rounds: &mut Rounds,
    requests: Requests,
    keys: Vec<Vec<i64>>,
    dictionary_keys: &SpillBuffer,
) -> Result<()> {
    let tasks = requests.ids.load(Relaxed) / IDS_A_TASK + 1;
    let send = |task: usize, outbox: &Outbox| {
        loader.output.report_progress(REPLY_PROGRESS, task as f64 / tasks as f64);
        requests.lists.take(task as u64, |request| {
            let (reader, local, stretch): (usize, usize, Stretch) = request.value()?;
            let ordinals = request.numbers()?;
            let wanted = Vec::from_iter(ordinals.into_iter().map(|ordinal| keys[local][ordinal as usize]));
            outbox.send(reader, &Frame::new(stretch).numbers(wanted.into_iter()))
        })
    };
    // The stretch's chunk names the list, and its first code stays with the keys.
    let receive = |_, message: &mut FrameReader| dictionary_keys.put(message.value()?, message.rest());
    rounds.exchange(tasks, (), send, receive).await?;
    loader.budget.free_vertex_bytes(keys.iter().map(|keys| size_of_val(&keys[..])).sum());
    Ok(())
}

struct FindDistinct<'a> {
    loader: &'a Loader,
    reader: SplitReader,
    codes: &'a SpillBuffer,
    partitions: Vec<Mutex<StringTable>>,
    requests: Requests,
    edge_chunks: Mutex<Vec<ChunkId>>,
    vertex_chunks: Mutex<Vec<ChunkId>>,
}

impl Round for FindDistinct<'_> {
    type Total = ();

    fn produce(&self, outbox: &Outbox) -> Result<bool> {
        let loader = self.loader;
        let open = |split| reader::open(loader, split, Columns::Ids);
        let Some((chunk_id, chunk)) = self.reader.next(open)? else { return Ok(false) };
        let mut table = StringTable::default();
        let mut edge_columns = Vec::new();
        let ordinals: Vec<_> = match chunk {
            Chunk::Vertices { ids: Ids::Text(ids), .. } => {
                self.vertex_chunks.lock().push(chunk_id);
                ids.iter().map(|id| table.add(id)).collect()
            }
            Chunk::Edges { src: Ids::Text(sources), dst: Ids::Text(targets), columns } => {
                edge_columns = columns;
                self.edge_chunks.lock().push(chunk_id);
                sources.iter().chain(targets.iter()).map(|id| table.add(id)).collect()
            }
            _ => return Err(loader.source.changed(chunk_id.split)),
        };

        let ids = table.strings;
        let partition_of = |id| loader.hash_shard(XxHash3_64::oneshot(id) as i64) as u32;
        let dictionary =
            Buckets::new(loader.shards.count(), &Vec::from_iter(ids.iter().map(partition_of)), 0u32..);
        let mut code_of = vec![0u32; ids.len()];
        for (&ordinal, code) in dictionary.all().iter().zip(0..) {
            code_of[ordinal as usize] = code;
        }
        let codes = ordinals.iter().map(|&ordinal| code_of[ordinal as usize]);
        self.codes.put(
            chunk_id.list(),
            &Frame::default().numbers(codes).value(edge_columns.len()).columns(&edge_columns),
        )?;

        loader.shards.scatter(outbox, &dictionary, |frame, ordinals| {
            let stretch =
                Stretch { chunk: chunk_id.list(), first_code: code_of[ordinals[0] as usize] as usize };
            frame.value(stretch).strings(ordinals.iter().map(|&ordinal| ids.get(ordinal as usize)))
        })?;
        loader.output.report_progress(FIND_PROGRESS, self.reader.progress());
        Ok(true)
    }

    fn consume(&self, from: usize, message: &mut FrameReader) -> Result<()> {
        let local = self.loader.shards.recipient(message)?;
        let stretch: Stretch = message.value()?;
        let ids = message.strings()?;

        let mut partition = self.partitions[local].lock();
        let before = partition.memory();
        let ordinals = Vec::from_iter(ids.iter().map(|id| partition.add(id)));
        self.loader.budget.resize_vertex_table(before, partition.memory())?;
        // A hash partition has about as many ids as a shard will have vertices.
        self.loader.check_shard_size(partition.strings.len())?;
        drop(partition);

        let task = (self.requests.ids.fetch_add(ids.len(), Relaxed) + ids.len()) / IDS_A_TASK;
        self.requests
            .lists
            .put(task as u64, &Frame::new((from, local, stretch)).numbers(ordinals.into_iter()))
    }
}
