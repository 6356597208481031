//! One round in which chunks are evaluated and folded, and their values reach the nodes at both ends of their edges.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::OnceLock;

use parking_lot::Mutex;
use phantom_bsp::{Error, Frame, FrameReader, Outbox, Rounds};
use phantom_filter::{Flaw, RowAnswers, RowQuery};
use phantom_format::columns::Bitmap;
use phantom_format::graph::ShardId;
use phantom_format::jobs::EdgeQuery;
use phantom_layout::{EdgeOrder, Filling, Folded};
use phantom_protocol::Fault;
use serde::{Deserialize, Serialize};

use super::chunks::Stored;
use super::failures::Failure;
use crate::row_reader::RowReader;
use crate::shuffle::shuffle;

/// What one job asks of the rows.
pub struct EdgeRequest {
    pub query: EdgeQuery,
    /// For each of this node's shards, the vertices of the job's graph. Only a row between two of them can fail it.
    pub in_graph: Vec<Bitmap>,
}

/// A query that one or more jobs have.
pub struct Asked<'a> {
    pub query: &'a EdgeQuery,
    pub bound: &'a RowQuery,
    pub filling: Filling<'a>,
}

/// What a holder tells the node of a block's other shard. It follows the numbers of those two shards.
#[derive(Serialize, Deserialize)]
enum News {
    /// The values of a query, from an edge of the block on. The words and the rest of a [`Folded`] follow.
    Values { asked: usize, first: u64 },
    /// Rows with a flaw, whose ends in the holder are in a request's graph. Their indices in the holder, their indices in the
    /// other shard, and whether they leave the holder follow.
    Flawed { request: usize, flaw: usize },
}

/// What all the waves of a pass share.
pub struct Waves<'a> {
    reader: &'a RowReader<'a>,
    order: &'a EdgeOrder,
    requests: &'a [EdgeRequest],
    asked: Vec<Asked<'a>>,
    /// By request.
    failures: Mutex<BTreeMap<usize, Failure>>,
}

impl<'a> Waves<'a> {
    pub fn new(
        reader: &'a RowReader<'a>,
        order: &'a EdgeOrder,
        requests: &'a [EdgeRequest],
        asked: Vec<Asked<'a>>,
    ) -> Self {
        Self { reader, order, requests, asked, failures: Mutex::default() }
    }

    /// The columns that any query reads.
    pub fn columns(&self) -> BTreeSet<&'a str> {
        self.asked.iter().flat_map(|asked| asked.bound.columns()).map(String::as_str).collect()
    }

    pub async fn run(&self, rounds: &mut Rounds<()>, wave: &[Stored<'_>]) -> Result<(), Fault> {
        let damage = OnceLock::new();
        let send = |stored: &Stored, outbox: &Outbox| {
            let Ok(columns) = stored.decode(self.reader).map_err(|error| damage.set(error)) else {
                return Ok(());
            };
            for (number, asked) in self.asked.iter().enumerate() {
                match asked.bound.evaluate(stored.chunk.rows(), |name| &columns[name]) {
                    Ok(answers) => self.deliver(stored, number, &answers, outbox)?,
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
        self.asked.into_iter().for_each(|asked| asked.filling.finish(&self.reader.node.workers));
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
        stored: &Stored,
        number: usize,
        answers: &RowAnswers,
        outbox: &Outbox,
    ) -> Result<(), Error> {
        let Stored { chunk, starts, .. } = stored;
        let peers = &self.reader.graph.peers;
        let asked = &self.asked[number];
        for span in &chunk.spans {
            let rows = span.rows.clone();
            if answers.passing.as_arrow().slice(rows.start, rows.len()).count_set_bits() == 0 {
                continue;
            }
            let folded = Folded::of(&asked.query.wanted, rows, starts, &answers.passing, &answers.values);
            let rank = peers.ranks[span.other.index()] as usize;
            if rank != peers.rank {
                let news = News::Values { asked: number, first: span.edges.start };
                let frame = Frame::new((chunk.holder.0, span.other.0, news));
                let frame = frame.bytes(bytemuck::cast_slice(&folded.words));
                outbox.send(rank, &frame.bytes(bytemuck::cast_slice(&folded.rest)))?;
            }
            let block = self.order.block(chunk.local_shard, span.other);
            asked.filling.add(block.start + span.edges.start as usize, folded);
        }
        for (flaw, rows) in &answers.flawed {
            self.open_requests(asked)
                .try_for_each(|request| self.accuse(stored, request, *flaw, rows, outbox))?;
        }
        Ok(())
    }

    /// Leaves it to the node of each row's other end to say whether that is in the job's graph too.
    fn accuse(
        &self,
        stored: &Stored,
        request: usize,
        flaw: Flaw,
        rows: &Bitmap,
        outbox: &Outbox,
    ) -> Result<(), Error> {
        let chunk = stored.chunk;
        let in_graph = &self.requests[request].in_graph[chunk.local_shard];
        for span in chunk.spans.iter().filter(|span| span.rows.clone().any(|row| rows.get(row))) {
            let edges = chunk.edges(span, self.order);
            let flawed = stored
                .edge_positions(span)
                .into_iter()
                .zip(span.rows.clone())
                .filter(|&(_, row)| rows.get(row));
            let flawed = flawed.map(|(position, _)| edges[position as usize]);
            let flawed = Vec::from_iter(flawed.filter(|edge| in_graph.get(edge.here as usize)));
            let frame =
                Frame::new((chunk.holder.0, span.other.0, News::Flawed { request, flaw: flaw as usize }))
                    .numbers(flawed.iter().map(|edge| edge.here))
                    .numbers(flawed.iter().map(|edge| edge.there))
                    .numbers(flawed.iter().map(|edge| edge.leaves_here));
            outbox.send(self.reader.graph.peers.ranks[span.other.index()] as usize, &frame)?;
        }
        Ok(())
    }

    fn receive(&self, message: &mut FrameReader) -> Result<(), Error> {
        let (holder, own, news): (u32, u32, News) = message.value()?;
        let local_shard = self.reader.local_shard(own).ok_or_else(Error::malformed)?;
        match news {
            News::Values { asked, first } => {
                let words = bytemuck::pod_collect_to_vec(message.bytes()?);
                let rest = bytemuck::pod_collect_to_vec(message.bytes()?);
                let block = self.order.block(local_shard, ShardId(holder));
                self.asked[asked].filling.add(block.start + first as usize, Folded { words, rest });
            }
            News::Flawed { request, flaw } => {
                let [far, near, arrives] = [message.numbers()?, message.numbers()?, message.numbers()?];
                let in_graph = &self.requests[request].in_graph[local_shard];
                if let Some(row) = near.iter().position(|&index| in_graph.get(index as usize)) {
                    let mut ends = [(own, near[row] as u32), (holder, far[row] as u32)];
                    ends.rotate_left(arrives[row] as usize);
                    self.failures.lock().entry(request).or_insert(Failure::Row { flaw, ends });
                }
            }
        }
        Ok(())
    }
}
