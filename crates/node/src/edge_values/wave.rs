//! One round in which chunks are evaluated and folded, and their values reach the nodes at both ends of their edges.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use phantom_bsp::{Error, Frame, FrameReader, Outbox, Rounds};
use phantom_filter::{Flaw, RowAnswers, RowQuery};
use phantom_format::columns::Bitmap;
use phantom_format::graph::ShardId;
use phantom_format::jobs::{EdgeQuery, Wanted};
use phantom_layout::{BlockEdge, EdgeOrder, Filling, Folded};
use phantom_protocol::Fault;
use serde::{Deserialize, Serialize};

use super::chunks::{Chunk, Stored, edge_positions};
use super::copies::Copies;
use super::failures::Failure;
use super::loops::WithoutLoops;
use crate::row_reader::RowReader;
use crate::shuffle::shuffle;

/// If fewer than one in so many of a span's rows pass, sending their values costs less than testing all of them again.
const SENT_ONE_IN: usize = 16;

/// What one job asks of the rows.
pub struct EdgeRequest {
    pub query: EdgeQuery,
    /// For each of this node's shards, the vertices of the job's graph. Only a row between two of them can fail it.
    pub in_graph: Vec<Bitmap>,
    /// If there are these, that row must also be at one of them.
    pub needed_at: Option<Vec<Bitmap>>,
}

impl EdgeRequest {
    fn is_needed_at(&self, local_shard: usize, index: u32) -> bool {
        self.needed_at.as_ref().is_none_or(|shards| shards[local_shard].get(index as usize))
    }
}

/// A query that one or more jobs have.
pub struct Asked<'a, 's> {
    pub query: &'a EdgeQuery,
    pub bound: &'a RowQuery,
    pub sink: Sink<'s>,
}

impl Asked<'_, '_> {
    /// Copies have no ids, and presence is only a bit to send.
    fn can_use_copies(&self) -> bool {
        self.query.wanted != Wanted::Presence
            && ["src", "dst"].iter().all(|&end| !self.bound.columns().contains(end))
    }
}

/// Where the values of a query go.
pub enum Sink<'a> {
    /// To their places among all the edges.
    Filling(Filling<'a>),
    /// Into a list, each piece with the number of its first edge, until it is known which edges are kept.
    Pieces(&'a Mutex<Vec<(usize, Folded)>>),
}

impl Sink<'_> {
    fn add(&self, first: usize, folded: Folded) {
        match self {
            Self::Filling(filling) => filling.add(first, folded),
            Self::Pieces(pieces) => pieces.lock().push((first, folded)),
        }
    }
}

/// Adds what follows [`News::Values`] to its frame.
fn with_values(frame: Frame, Folded { present, words, rest }: &Folded) -> Frame {
    let lacks_any = present.count() < present.len();
    let present = if lacks_any { present.words() } else { &[] };
    [present, words, rest].into_iter().fold(frame, |frame, words| frame.bytes(bytemuck::cast_slice(words)))
}

/// What a holder tells the node of a block's other shard. It follows the numbers of those two shards.
#[derive(Serialize, Deserialize)]
enum News {
    /// The values of a query, for so many edges of the block from the first on. The parts of a [`Folded`] follow, with no bits if all
    /// edges are present.
    Values { asked: usize, first: u64, edges: usize },
    /// That it is to fold its own copy of the span at this place for a query.
    Fold { asked: usize, place: [usize; 2] },
    /// Rows with a flaw, whose ends in the holder are in a request's graph. Their indices in the holder, their indices in the
    /// other shard, whether they leave the holder, and whether they are needed there follow.
    Flawed { request: usize, flaw: usize },
}

/// What all the waves of a pass share.
pub struct Waves<'a, 's> {
    reader: &'a RowReader<'a>,
    order: &'a EdgeOrder,
    requests: &'a [EdgeRequest],
    asked: Vec<Asked<'a, 's>>,
    copies: &'a Copies,
    /// By request.
    failures: Mutex<BTreeMap<usize, Failure>>,
}

impl<'a, 's> Waves<'a, 's> {
    pub fn new(
        reader: &'a RowReader<'a>,
        order: &'a EdgeOrder,
        requests: &'a [EdgeRequest],
        asked: Vec<Asked<'a, 's>>,
        copies: &'a Copies,
    ) -> Self {
        Self { reader, order, requests, asked, copies, failures: Mutex::default() }
    }

    /// The columns that any query reads.
    pub fn columns(&self) -> BTreeSet<&'a str> {
        self.asked.iter().flat_map(|asked| asked.bound.columns()).map(String::as_str).collect()
    }

    pub async fn run(&self, rounds: &mut Rounds<()>, wave: &[Stored<'_>]) -> Result<(), Fault> {
        let damage = OnceLock::new();
        let send = |stored: &Stored, outbox: &Outbox| {
            let decoded =
                stored.decode(self.reader).and_then(|it| Ok((it, WithoutLoops::of(stored, self.order)?)));
            let Ok((columns, simple)) = decoded.map_err(|error| damage.set(error)) else {
                return Ok(());
            };
            let edges = simple.as_ref().map_or((stored.chunk, &stored.starts), |it| (&it.chunk, &it.starts));
            for (number, asked) in self.asked.iter().enumerate() {
                match asked.bound.evaluate(stored.chunk.rows(), |name| &columns[name]) {
                    Ok(mut answers) => {
                        simple.iter().for_each(|it| it.hide(&mut answers));
                        self.deliver(edges, number, &answers, outbox)?;
                    }
                    Err(reason) => {
                        let failed = Vec::from_iter(self.open_requests(asked));
                        self.failures
                            .lock()
                            .extend(failed.iter().map(|&it| (it, Failure::Reason(reason.clone()))));
                    }
                }
            }
            Ok(())
        };
        shuffle(rounds, wave, send, |message| self.receive(message)).await?;
        damage.into_inner().map_or(Ok(()), |error| Err(error.into()))
    }

    /// Completes the values, and gives the failures that this node has found.
    pub fn finish(self) -> BTreeMap<usize, Failure> {
        for asked in self.asked {
            if let Sink::Filling(filling) = asked.sink {
                filling.finish(&self.reader.node.workers);
            }
        }
        self.failures.into_inner()
    }

    /// The requests that have a query, and are not known to have failed.
    fn open_requests(&self, asked: &Asked) -> impl Iterator<Item = usize> {
        let has_query = |&request: &usize| self.requests[request].query == *asked.query;
        (0..self.requests.len())
            .filter(has_query)
            .filter(|request| !self.failures.lock().contains_key(request))
    }

    fn deliver(
        &self,
        (chunk, starts): (&Chunk, &Bitmap),
        number: usize,
        answers: &RowAnswers,
        outbox: &Outbox,
    ) -> Result<(), Error> {
        let peers = &self.reader.graph.peers;
        let asked = &self.asked[number];
        for span in &chunk.spans {
            let rows = span.rows.clone();
            let passing = answers.passing.as_arrow().slice(rows.start, rows.len()).count_set_bits();
            if passing == 0 {
                continue;
            }
            let folded = Folded::of(&asked.query.wanted, rows, starts, &answers.passing, &answers.values);
            let rank = peers.ranks[span.other.index()] as usize;
            if rank != peers.rank {
                let is_copy_quicker = asked.can_use_copies() && passing >= span.rows.len() / SENT_ONE_IN;
                let header = |news| Frame::new((chunk.holder.0, span.other.0, news));
                let frame = match is_copy_quicker && self.copies.are_on(rank) {
                    true => header(News::Fold { asked: number, place: [span.chunk, span.rows.start] }),
                    false => {
                        let news = News::Values {
                            asked: number,
                            first: span.edges.start,
                            edges: folded.present.len(),
                        };
                        with_values(header(news), &folded)
                    }
                };
                outbox.send(rank, &frame)?;
            }
            let block = self.order.block(chunk.local_shard, span.other);
            asked.sink.add(block.start + span.edges.start as usize, folded);
        }
        for (flaw, rows) in &answers.flawed {
            self.open_requests(asked)
                .try_for_each(|request| self.accuse((chunk, starts), request, *flaw, rows, outbox))?;
        }
        Ok(())
    }

    /// Leaves it to the node of each row's other end to say whether that is in the job's graph too.
    fn accuse(
        &self,
        (chunk, starts): (&Chunk, &Bitmap),
        request: usize,
        flaw: Flaw,
        rows: &Bitmap,
        outbox: &Outbox,
    ) -> Result<(), Error> {
        let in_graph = &self.requests[request].in_graph[chunk.local_shard];
        let is_needed = |edge: &BlockEdge| self.requests[request].is_needed_at(chunk.local_shard, edge.here);
        for span in chunk.spans.iter().filter(|span| span.rows.clone().any(|row| rows.get(row))) {
            let edges = chunk.edges(span, self.order);
            let flawed = edge_positions(starts, span)
                .into_iter()
                .zip(span.rows.clone())
                .filter(|&(_, row)| rows.get(row));
            let flawed = flawed.map(|(position, _)| edges[position as usize]);
            let flawed = Vec::from_iter(flawed.filter(|edge| in_graph.get(edge.here as usize)));
            let frame =
                Frame::new((chunk.holder.0, span.other.0, News::Flawed { request, flaw: flaw as usize }))
                    .numbers(flawed.iter().map(|edge| edge.here))
                    .numbers(flawed.iter().map(|edge| edge.there))
                    .numbers(flawed.iter().map(|edge| edge.leaves_here))
                    .numbers(flawed.iter().map(is_needed));
            outbox.send(self.reader.graph.peers.ranks[span.other.index()] as usize, &frame)?;
        }
        Ok(())
    }

    fn receive(&self, message: &mut FrameReader) -> Result<(), Error> {
        let (holder, own, news): (u32, u32, News) = message.value()?;
        let local_shard = self.reader.local_shard(own).ok_or_else(Error::malformed)?;
        match news {
            News::Values { asked, first, edges } => {
                let asked = &self.asked[asked];
                if asked.can_use_copies() {
                    self.copies.received.fetch_add(message.rest().len() as u64, Relaxed);
                }
                let [bits, words, rest] =
                    [message.bytes()?, message.bytes()?, message.bytes()?].map(bytemuck::pod_collect_to_vec);
                let present =
                    if bits.is_empty() { Bitmap::ones(edges) } else { Bitmap::from_words(bits, edges) };
                let block = self.order.block(local_shard, ShardId(holder));
                asked.sink.add(block.start + first as usize, Folded { present, words, rest });
            }
            News::Fold { asked, place } => {
                let Asked { query, bound, sink } = &self.asked[asked];
                let copy = self.copies.find(own, holder, place).ok_or_else(Error::malformed)?;
                let fields = self.reader.graph.snapshot.edge_fields.iter().zip(&copy.columns);
                let read = fields.filter(|(field, _)| bound.columns().contains(&field.name));
                let columns =
                    BTreeMap::from_iter(read.map(|(field, column)| (field.name.as_str(), column.widen())));
                // The holder has evaluated the same rows, and tells of any flaw.
                let rows = copy.starts.len();
                let answers = bound.evaluate(rows, |name| &columns[name]).map_err(|_| Error::malformed())?;
                let folded =
                    Folded::of(&query.wanted, 0..rows, &copy.starts, &answers.passing, &answers.values);
                sink.add(
                    self.order.block(local_shard, ShardId(holder)).start + copy.first_edge as usize,
                    folded,
                );
            }
            News::Flawed { request, flaw } => {
                let [far, near, arrives, is_needed] =
                    [message.numbers()?, message.numbers()?, message.numbers()?, message.numbers()?];
                let asker = &self.requests[request];
                let fails = |(&index, &is_needed): (&i64, &i64)| {
                    asker.in_graph[local_shard].get(index as usize)
                        && (is_needed != 0 || asker.is_needed_at(local_shard, index as u32))
                };
                if let Some(row) = near.iter().zip(&is_needed).position(fails) {
                    let mut ends = [(own, near[row] as u32), (holder, far[row] as u32)];
                    ends.rotate_left(arrives[row] as usize);
                    self.failures.lock().entry(request).or_insert(Failure::Row { flaw, ends });
                }
            }
        }
        Ok(())
    }
}
