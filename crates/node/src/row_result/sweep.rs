//! Shows some rows of each of this node's chunks to a function, with columns of their own and of their ends.
//!
//! The members go in waves of a few chunks. A row has one end in its holder, which is here. If the other is on a peer, its columns
//! are asked for in one round and sent in the next.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use phantom_algorithms::rows::EndColumn;
use phantom_bsp::{Error, Frame, FrameReader, Greatest, Outbox, Rounds};
use phantom_format::columns::{Bitmap, Column};
use phantom_format::graph::ShardId;
use phantom_layout::EdgeOrder;
use phantom_runtime::Workers;
use phantom_runtime::memory::with_room;

use super::vertices::Vertices;
use super::{Asked, Halt};
use crate::edge_values::chunks::{self, Chunk, Stored};
use crate::row_reader::RowReader;

pub struct Sweeper<'a> {
    pub reader: &'a RowReader<'a>,
    pub order: Arc<EdgeOrder>,
    pub chunks: Vec<Chunk>,
    vertices: Vertices,
    workers: Workers,
    chunks_a_wave: usize,
    progress: &'a (dyn Fn() + Sync),
}

/// The picked rows of one chunk.
pub struct Batch<'a> {
    /// The chunk's position among this node's.
    pub chunk: usize,
    /// Their positions in it.
    pub rows: &'a [u32],
    /// It is empty unless it was asked for, or a column of an end was.
    pub ends: &'a Ends,
    pub columns: BTreeMap<String, Column>,
}

/// Where the ends of some rows of a chunk are.
#[derive(Default)]
pub struct Ends {
    /// Each row's index in the holder, and that in the other shard.
    pub indices: [Vec<u32>; 2],
    /// For each row, 0 if it leaves the holder and 1 if it arrives there.
    pub ways: Vec<u8>,
    /// For each row, the number of the first edge between its two vertices.
    pub links: Vec<u32>,
    /// The other shard of each run of rows.
    pub spans: Vec<(ShardId, Range<usize>)>,
}

/// A chunk of the current wave.
struct Open<'a> {
    chunk: usize,
    stored: Stored<'a>,
    rows: Vec<u32>,
    ends: Ends,
    /// For each of its spans whose other shard is on a peer, the columns of the [`distinct`] vertices there.
    far: Vec<OnceLock<Vec<Column>>>,
}

/// The indices without those that repeat the one before.
fn distinct(indices: &[u32]) -> Vec<u32> {
    let mut distinct = indices.to_vec();
    distinct.dedup();
    distinct
}

/// Many rows may name one long string, so the room for those is asked for first.
fn take(column: &Column, rows: Vec<u32>) -> Column {
    let length = |offsets: &[i64], row: usize| (offsets[row + 1] - offsets[row]) as usize;
    let text =
        column.string_parts().map(|(offsets, _)| rows.iter().map(|&row| length(offsets, row as usize)).sum());
    with_room(text.unwrap_or(0), || column.take_rows(&rows.into()))
}

impl<'a> Sweeper<'a> {
    pub async fn new(reader: &'a RowReader<'a>, vertices: Vertices, asked: &Asked<'a>) -> Result<Self, Halt> {
        let order = reader.row_order().await?;
        Ok(Self {
            reader,
            chunks: chunks::list(reader, &order).await?,
            order,
            vertices,
            workers: reader.node.workers.at_most(asked.memory.threads),
            chunks_a_wave: asked.memory.chunks_a_wave,
            progress: asked.progress,
        })
    }

    pub fn rank_of(&self, shard: ShardId) -> usize {
        self.reader.graph.peers.ranks[shard.index()] as usize
    }

    /// Calls `visit` for each chunk that has `picks`, with the columns of these `names`. Its messages go to `receive`.
    pub async fn run<'n>(
        &self,
        rounds: &mut Rounds<()>,
        picks: &[Bitmap],
        names: impl Iterator<Item = &'n String> + Send,
        wants_ends: bool,
        visit: impl Fn(Batch, &Outbox) -> Result<(), Error> + Sync,
        receive: impl Fn(&mut FrameReader) -> Result<(), Error> + Sync,
    ) -> Result<(), Halt> {
        let mut of_edges = BTreeSet::new();
        let mut of_ends = BTreeMap::<&str, BTreeMap<&str, usize>>::new();
        for name in names {
            match EndColumn::named(name) {
                Some(column) => _ = of_ends.entry(column.name).or_default().insert(name, column.end as usize),
                None => _ = of_edges.insert(name.as_str()),
            }
        }
        let at_vertices = Vec::from_iter(of_ends.keys().copied());
        let wanted = Vec::from_iter((0..picks.len()).filter(|&chunk| picks[chunk].count() > 0));
        let own =
            (Greatest(wanted.len().div_ceil(self.chunks_a_wave) as u64), Greatest(at_vertices.len() as u64));
        // A node that has no shard may not know what the others read.
        let (Greatest(waves), Greatest(asked_for)) = rounds.reduce(own).await?;

        let mut own_waves = wanted.chunks(self.chunks_a_wave);
        for _ in 0..waves {
            let numbers = own_waves.next().unwrap_or_default();
            let wave = Vec::from_iter(numbers.iter().map(|&chunk| &self.chunks[chunk]));
            let stored = chunks::read(self.reader, &wave, &of_edges).await?;
            let wave = self.workers.map(numbers.iter().zip(stored), |(&chunk, stored)| {
                let rows = Vec::from_iter(picks[chunk].iter().map(|row| row as u32));
                let ends =
                    if wants_ends || asked_for > 0 { self.ends_of(&stored, &rows) } else { Ends::default() };
                Open { chunk, stored, rows, far: ends.spans.iter().map(|_| OnceLock::new()).collect(), ends }
            });
            if asked_for > 0 && self.reader.graph.peers.members.len() > 1 {
                self.fetch_far_ends(rounds, &wave, &at_vertices).await?;
            }
            let show = |task: usize, outbox: &Outbox| {
                let open = &wave[task];
                let mut columns = self.columns_of_edges(open, &picks[open.chunk])?;
                columns.extend(self.columns_of_ends(open, &of_ends));
                visit(Batch { chunk: open.chunk, rows: &open.rows, ends: &open.ends, columns }, outbox)
            };
            rounds.exchange(wave.len(), (), show, |_, message| receive(message)).await?;
            (self.progress)();
        }
        Ok(())
    }

    fn ends_of(&self, stored: &Stored, mut rows: &[u32]) -> Ends {
        let chunk = stored.chunk;
        let mut ends = Ends::default();
        for span in &chunk.spans {
            let count = rows.partition_point(|&row| (row as usize) < span.rows.end);
            let Some(picked @ [_, ..]) = rows.split_off(..count) else { continue };
            // The edge before the span may be the twin of its first.
            let before = usize::from(span.edges.start > 0);
            let block = self.order.block(chunk.local_shard, span.other).start;
            let first = block + span.edges.start as usize - before;
            let ([here, there], ways) =
                self.order.list(chunk.local_shard, span.other, first..block + span.edges.end as usize);
            let positions = stored.edge_positions(span);
            let edges = picked.iter().map(|&row| before + positions[row as usize - span.rows.start] as usize);
            let link = |edge: usize| {
                let earlier = edge.saturating_sub(1);
                let is_twin = (here[earlier] == here[edge]) & (there[earlier] == there[edge]);
                (first + if is_twin { earlier } else { edge }) as u32
            };
            ends.spans.push((span.other, ends.ways.len()..ends.ways.len() + count));
            ends.indices[0].extend(edges.clone().map(|edge| here[edge]));
            ends.indices[1].extend(edges.clone().map(|edge| there[edge]));
            ends.ways.extend(edges.clone().map(|edge| ways[edge]));
            ends.links.extend(edges.map(link));
        }
        ends
    }

    /// One column of some vertices of one of this node's shards.
    fn take(&self, local_shard: usize, name: &str, indices: Vec<u32>) -> Column {
        take(&self.vertices.shards[local_shard][name], indices)
    }

    async fn fetch_far_ends(
        &self,
        rounds: &mut Rounds<()>,
        wave: &[Open<'_>],
        names: &[&str],
    ) -> Result<(), Error> {
        let own_rank = self.reader.graph.peers.rank;
        let ask = |task: usize, outbox: &Outbox| {
            let Ends { indices: [_, there], spans, .. } = &wave[task].ends;
            let mut messages = BTreeMap::new();
            for (span, (other, rows)) in
                spans.iter().enumerate().filter(|(_, it)| self.rank_of(it.0) != own_rank)
            {
                let message = messages.entry(self.rank_of(*other)).or_insert_with(|| Frame::new(task));
                *message = std::mem::take(message)
                    .value((span, other.0))
                    .numbers(distinct(&there[rows.clone()]).into_iter());
            }
            messages.iter().try_for_each(|(&rank, message)| outbox.send(rank, message))
        };
        // All peers may ask at once, so their questions wait packed.
        let questions = Mutex::new(Vec::new());
        let note = |from: usize, message: &mut FrameReader| {
            questions.lock().push((from, message.rest().to_vec()));
            Ok(())
        };
        rounds.exchange(wave.len(), (), ask, note).await?;

        let questions = questions.into_inner();
        let reply = |task: usize, outbox: &Outbox| {
            let (from, question) = &questions[task];
            let mut question = FrameReader::new(question);
            let mut message = Frame::new(question.value::<usize>()?);
            while !question.is_empty() {
                let (span, shard): (usize, u32) = question.value()?;
                let local_shard = self.reader.local_shard(shard).ok_or_else(Error::malformed)?;
                let mut indices = Vec::new();
                question.numbers_onto(&mut indices)?;
                let columns = names.iter().map(|name| self.take(local_shard, name, indices.clone()));
                message =
                    message.value(span).encoded(|out| columns.for_each(|column| column.encode_into(out)));
            }
            outbox.send(*from, &message)
        };
        let keep = |_, message: &mut FrameReader| {
            let open = wave.get(message.value::<usize>()?).ok_or_else(Error::malformed)?;
            while !message.is_empty() {
                let far = open.far.get(message.value::<usize>()?).ok_or_else(Error::malformed)?;
                let columns =
                    names.iter().map(|_| message.decoded(Column::decode_from)).collect::<Result<_, _>>()?;
                far.set(columns).map_err(|_| Error::malformed())?;
            }
            Ok(())
        };
        rounds.exchange(questions.len(), (), reply, keep).await
    }

    fn columns_of_edges(&self, open: &Open, picks: &Bitmap) -> Result<BTreeMap<String, Column>, Error> {
        let columns = open.stored.decode(self.reader).map_err(|error| Error::Input(error.to_string()))?;
        let picked =
            |column: Column| if open.rows.len() == picks.len() { column } else { column.filter(picks) };
        Ok(columns.into_iter().map(|(name, column)| (name.to_owned(), picked(column))).collect())
    }

    /// `wanted` has, for each column of the vertices, the names that rows give it and the end that each means.
    fn columns_of_ends(
        &self,
        open: &Open,
        wanted: &BTreeMap<&str, BTreeMap<&str, usize>>,
    ) -> Vec<(String, Column)> {
        if wanted.is_empty() {
            return Vec::new();
        }
        let Ends { indices: [here, there], ways, spans, .. } = &open.ends;
        // The vertices here come first, and then those of each span.
        let mut places = [Vec::with_capacity(ways.len()), Vec::with_capacity(ways.len())];
        let near = distinct(here);
        let mut next = [0, near.len() as u32];
        for (_, rows) in spans {
            for row in rows.clone() {
                next[0] += u32::from(row == 0 || here[row] != here[row - 1]);
                next[1] += u32::from(row == rows.start || there[row] != there[row - 1]);
                let way = usize::from(ways[row] & 1);
                places[0].push(next[way] - 1);
                places[1].push(next[1 - way] - 1);
            }
        }
        let mut columns = Vec::new();
        for (position, (&name, ends)) in wanted.iter().enumerate() {
            let far = spans.iter().zip(&open.far).map(|((other, rows), far)| {
                match self.reader.local_shard(other.0) {
                    Some(local_shard) => self.take(local_shard, name, distinct(&there[rows.clone()])),
                    None => far.get().expect("each span has had its reply")[position].clone(),
                }
            });
            let parts = Vec::from_iter(
                [self.take(open.stored.chunk.local_shard, name, near.clone())].into_iter().chain(far),
            );
            let all =
                with_room(parts.iter().map(Column::memory).sum(), || Column::concat(parts[0].kind(), &parts));
            columns
                .extend(ends.iter().map(|(&name, &end)| (name.to_owned(), take(&all, places[end].clone()))));
        }
        columns
    }
}
