//! The columns `src` and `dst`, which are not stored. A holder asks each block's other shard for the ids at its ends there.

use std::collections::BTreeSet;
use std::sync::{Arc, OnceLock};

use futures::future::try_join_all;
use parking_lot::Mutex;
use phantom_bsp::{Error, Frame, FrameReader, Outbox, Rounds};
use phantom_format::columns::Column;
use phantom_layout::{BlockEdge, EdgeOrder};
use phantom_protocol::Fault;

use super::chunks::Stored;
use crate::row_reader::RowReader;
use crate::shuffle::shuffle;

pub struct Ends<'a> {
    reader: &'a RowReader<'a>,
    order: Arc<EdgeOrder>,
    /// By local shard.
    ids: Vec<Arc<Column>>,
}

impl<'a> Ends<'a> {
    pub async fn if_named(reader: &'a RowReader<'a>, names: &BTreeSet<&str>) -> Result<Option<Self>, Fault> {
        if !names.contains("src") && !names.contains("dst") {
            return Ok(None);
        }
        let shards = Vec::from_iter(reader.routes.iter().map(|route| reader.columns(route)));
        let ids = try_join_all(Vec::from_iter(shards.iter().map(|shard| shard.ids()))).await?;
        Ok(Some(Self { reader, order: reader.row_order().await?, ids }))
    }

    /// Gives some chunks their ends, in two rounds.
    pub async fn add_to(&self, rounds: &mut Rounds<()>, wave: &mut [Stored<'_>]) -> Result<(), Fault> {
        let peers = &self.reader.graph.peers;
        let workers = &self.reader.node.workers;
        // By chunk and span, the edges and then the ids at their far ends.
        let spans = workers.map(&*wave, |Stored { chunk, .. }| {
            Vec::from_iter(chunk.spans.iter().map(|span| (chunk.edges(span, &self.order), OnceLock::new())))
        });

        let questions = Mutex::new(Vec::new());
        let ask = |&chunk: &usize, outbox: &Outbox| {
            for (number, (span, (edges, _))) in wave[chunk].chunk.spans.iter().zip(&spans[chunk]).enumerate()
            {
                let frame = Frame::new((peers.rank, span.other.0, (chunk, number)));
                let frame = frame.numbers(edges.iter().map(|edge| edge.there));
                outbox.send(peers.ranks[span.other.index()] as usize, &frame)?;
            }
            Ok(())
        };
        let note = |message: &mut FrameReader| {
            let header: (usize, u32, (usize, usize)) = message.value()?;
            let mut indices = Vec::new();
            message.numbers_onto(&mut indices)?;
            questions.lock().push((header, indices));
            Ok(())
        };
        shuffle(rounds, &Vec::from_iter(0..wave.len()), ask, note).await?;

        let reply = |&((rank, shard, place), ref indices): &(_, Vec<u32>), outbox: &Outbox| {
            let local_shard = self.reader.local_shard(shard).ok_or_else(Error::malformed)?;
            let ids = self.ids[local_shard].take_rows(&indices.clone().into());
            outbox.send(rank, &Frame::new(place).encoded(|out| ids.encode_into(out)))
        };
        let keep = |message: &mut FrameReader| {
            let (chunk, span): (usize, usize) = message.value()?;
            spans[chunk][span].1.set(message.decoded(Column::decode_from)?).map_err(|_| Error::malformed())
        };
        shuffle(rounds, &questions.into_inner(), reply, keep).await?;
        workers.map(wave.iter_mut().zip(spans), |(stored, spans)| {
            stored.ends = Some(self.line_up(stored, spans))
        });
        Ok(())
    }

    fn line_up(&self, stored: &Stored, spans: Vec<(Vec<BlockEdge>, OnceLock<Column>)>) -> [Column; 2] {
        let own = &self.ids[stored.chunk.local_shard];
        let mut parts = Vec::new();
        let mut places = [Vec::new(), Vec::new()];
        let mut first = 0;
        for (span, (edges, far)) in stored.chunk.spans.iter().zip(spans) {
            parts.push(own.take_rows(&edges.iter().map(|edge| edge.here).collect()));
            parts.push(far.into_inner().expect("each span has had its reply"));
            for position in stored.edge_positions(span).into_iter().map(|it| it as usize) {
                let far_end = usize::from(edges[position].leaves_here);
                places[1 - far_end].push((first + position) as u32);
                places[far_end].push((first + edges.len() + position) as u32);
            }
            first += 2 * edges.len();
        }
        let ids = Column::concat(own.kind(), &parts);
        places.map(|places| ids.take_rows(&places.into()))
    }
}
