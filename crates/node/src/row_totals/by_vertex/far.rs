//! Fetches a record of each vertex at the far end of a row that this node will read, and whether it is in the job's graph.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use parking_lot::Mutex;
use phantom_bsp::{Error, Frame, FrameReader, Greatest, Outbox, Rounds};
use phantom_format::columns::Bitmap;
use phantom_format::graph::ShardId;
use phantom_format::jobs::{End, Measured};
use phantom_layout::{Address, Timelines};
use phantom_protocol::Fault;
use phantom_runtime::memory::has_to_spare;

use super::Task;
use crate::row_reader::RowReader;
use crate::row_totals::ends::FarEnds;
use crate::shuffle::fault_of;

/// About what a far end takes here, and as a question at its own node.
const FAR_END_BYTES: usize = 64;

/// A node that reads so many rows for each vertex of the snapshot asks about all vertices, without looking which it meets.
const ROWS_TO_MEET_ALL: usize = 8;

/// What the members have asked each other.
pub struct Questions {
    /// By shard, those that this node has asked about, unless it has no room for them.
    own: Option<BTreeMap<u32, FarEnds>>,
    /// By local shard's number: the rank that asks, and the indices.
    of_others: BTreeMap<u32, Vec<(usize, Vec<u32>)>>,
}

/// The far ends of all shards in one list, in which each has a *position*.
#[derive(Default)]
pub struct FarRecords {
    /// By shard, where its words are. It is empty if none were wanted.
    first_words: Vec<u32>,
    /// A bit for each of 64 indices that says whether it is a far end, and the position of the first that is.
    words: Vec<(u64, u32)>,
    pub in_graph: Vec<bool>,
    /// By part.
    pub records: Vec<Measured>,
}

/// Asks about the far ends of the tasks' rows. Every member must call it.
pub async fn ask(
    reader: &RowReader<'_>,
    rounds: &mut Rounds<()>,
    timelines: &[Arc<Timelines>],
    tasks: &[Task],
) -> Result<Questions, Fault> {
    let RowReader { node, graph, .. } = *reader;
    let sizes = Vec::from_iter(graph.snapshot.shards.iter().map(|size| size.0 as usize));
    let rows: usize = tasks.iter().flat_map(|task| &task.lists).flatten().map(ExactSizeIterator::len).sum();
    let are_nearly_all = rows >= ROWS_TO_MEET_ALL * sizes.iter().sum::<usize>();
    // Sets have a bit and a half for each vertex of the snapshot at most.
    let has_room = has_to_spare(sizes.iter().sum::<usize>() / 2);
    let marks = Vec::from_iter(sizes.iter().map(|_| OnceLock::<Vec<AtomicU64>>::new()));
    node.workers.map(tasks.iter().filter(|_| has_room && !are_nearly_all), |task| {
        let band = &timelines[task.shard].bands()[task.band];
        for Address(far) in
            task.lists.iter().flatten().cloned().flatten().map(|position| band.far_end(position))
        {
            let (shard, index) = (far as u32 as usize, (far >> 32) as usize);
            let words = marks[shard]
                .get_or_init(|| (0..sizes[shard].div_ceil(64)).map(|_| AtomicU64::new(0)).collect());
            if words[index / 64].load(Relaxed) >> (index % 64) & 1 == 0 {
                words[index / 64].fetch_or(1 << (index % 64), Relaxed);
            }
        }
    });
    let marked = (0..).zip(marks).filter_map(|(shard, words)| {
        let words = match has_room && are_nearly_all {
            true => Bitmap::ones(sizes[shard as usize]).words().to_vec(),
            false => words.into_inner()?.into_iter().map(AtomicU64::into_inner).collect(),
        };
        Some(FarEnds::marked(ShardId(shard), words, sizes[shard as usize]))
    });
    let marked = Vec::from_iter(marked);
    let count: usize = marked.iter().map(FarEnds::count).sum();
    let own =
        (has_room && count < u32::MAX as usize && has_to_spare(FAR_END_BYTES * count)).then_some(marked);

    let asked = own.as_deref().unwrap_or_default();
    let send = |task: usize, outbox: &Outbox| {
        let shard = asked[task].shard;
        outbox.send(
            graph.peers.ranks[shard.index()] as usize,
            &Frame::new(shard.0).numbers(asked[task].gaps().into_iter()),
        )
    };
    let of_others = Mutex::new(BTreeMap::<_, Vec<_>>::new());
    let note = |rank: usize, message: &mut FrameReader| {
        let shard = message.value()?;
        let indices = FarEnds::read_indices(message)?;
        of_others.lock().entry(shard).or_default().push((rank, indices));
        Ok(())
    };
    rounds.exchange(asked.len(), (), send, note).await.map_err(fault_of)?;
    let own = own.map(|own| own.into_iter().map(|ends| (ends.shard.0, ends)).collect());
    Ok(Questions { own, of_others: of_others.into_inner() })
}

impl Questions {
    /// The indices in one of this node's shards that any member has asked about, some more than once.
    pub fn about(&self, shard: u32) -> impl Iterator<Item = u32> {
        self.of_others.get(&shard).into_iter().flatten().flat_map(|(_, indices)| indices).copied()
    }

    /// Answers the others from the `records` by part and local shard, and takes their answers, unless any member lacks something. Every member
    /// must call it.
    pub async fn answer(
        self,
        reader: &RowReader<'_>,
        rounds: &mut Rounds<()>,
        in_graph: &[Bitmap],
        records: Option<&[Vec<Arc<Measured>>]>,
    ) -> Result<Option<FarRecords>, Fault> {
        let questions = self.of_others.iter().flat_map(|(&shard, all)| all.iter().map(move |it| (shard, it)));
        let questions = Vec::from_iter(questions.filter(|_| records.is_some()));
        let reply = |task: usize, outbox: &Outbox| {
            let (shard, (rank, indices)) = questions[task];
            let local_shard = reader.local_shard(shard).ok_or_else(Error::malformed)?;
            let is_in_graph = Bitmap::matching(indices, |index| in_graph[local_shard].get(index as usize));
            let mut frame = Frame::new(shard).bytes(bytemuck::cast_slice(is_in_graph.words()));
            for part in records.into_iter().flatten() {
                frame = frame.bytes(bytemuck::cast_slice(&part[local_shard].pick(End::Other, indices)));
            }
            outbox.send(*rank, &frame)
        };
        let answers = Mutex::new(BTreeMap::new());
        let keep = |_, message: &mut FrameReader| {
            let shard: u32 = message.value()?;
            let lists = std::iter::from_fn(|| {
                (!message.is_empty()).then(|| message.bytes().map(bytemuck::pod_collect_to_vec))
            });
            let lists = lists.collect::<Result<Vec<Vec<u64>>, _>>()?;
            answers.lock().insert(shard, lists);
            Ok(())
        };
        let lacks = Greatest((records.is_none() || self.own.is_none()).into());
        let Greatest(lacks) = rounds.exchange(questions.len(), lacks, reply, keep).await.map_err(fault_of)?;
        let Some((own, records)) = self.own.zip(records).filter(|_| lacks == 0) else { return Ok(None) };

        let blank = |part: &Vec<Arc<Measured>>| Measured {
            widths: [0, part.first().map_or(0, |it| it.widths[End::Other as usize])],
            ..Measured::default()
        };
        let first_words = vec![0; reader.graph.snapshot.shards.len()];
        let mut far =
            FarRecords { first_words, records: records.iter().map(blank).collect(), ..FarRecords::default() };
        let mut answers = answers.into_inner();
        for (shard, ends) in own {
            let mut lists = answers.remove(&shard).into_iter().flatten();
            let Some(in_graph) = lists.next().map(|words| Bitmap::from_words(words, ends.count())) else {
                return Ok(None);
            };
            far.first_words[shard as usize] = far.words.len() as u32;
            far.words.extend(ends.words().map(|(word, before)| (word, far.in_graph.len() as u32 + before)));
            far.in_graph.extend(in_graph.as_arrow());
            far.records
                .iter_mut()
                .zip(lists)
                .for_each(|(records, words)| records.words[End::Other as usize].extend(words));
        }
        Ok(Some(far))
    }
}

impl FarRecords {
    /// Whether the far ends were asked about at all.
    pub fn are_known(&self) -> bool {
        !self.first_words.is_empty()
    }

    /// The position of a far end.
    #[inline]
    pub fn position(&self, Address(far): Address) -> u32 {
        let index = (far >> 32) as u32;
        let (word, first) = self.words[(self.first_words[far as u32 as usize] + index / 64) as usize];
        first + (word & ((1 << (index % 64)) - 1)).count_ones()
    }
}
