//! Ties the rows of the vertex table to their vertices, as [`phantom_format::graph::SplitIndex`] and its module describe.
//!
//! A node deals its splits out to its shards, which become their sources and store each row's destination. The destination is
//! sent the index of the row's vertex, and its width. From those it makes its [`ChunkOrder`], with chunks of bounded size.

use std::collections::VecDeque;
use std::iter::repeat_n;
use std::ops::Range;

use phantom_bsp::{Buckets, Error, FrameReader, Host, Outbox, Result, Round, SpillBuffer};
use phantom_format::graph::{
    ChunkOrder, DESTINATIONS_A_PIECE, Piece, ShardId, append_repeats, encode_destinations, encode_splits,
};

use super::{NumberedRows, Widths, largest_chunk};
use crate::budget::Portion;
use crate::loader::{Loader, Rounds};
use crate::reader::{ChunkId, SplitReader};

const PROGRESS: Range<f64> = 0.75..0.98;

/// Past the end of any column, which is how an [`ChunkOrder`] marks a vertex with no properties.
const NO_ROW: u32 = u32::MAX;

/// Stores all that this node's shards say of the vertex table. Returns how many chunks each has.
pub async fn store(
    loader: &Loader,
    rounds: &mut Rounds,
    rows: &NumberedRows,
    widths: &Widths,
) -> Result<Vec<u32>> {
    let mut splits: Vec<Vec<_>> = loader.for_each_local();
    assert!(widths.is_empty() || !splits.is_empty(), "a node that reads properties builds a shard");
    for (turn, (&split, stretches)) in widths.iter().enumerate() {
        splits[turn % loader.local_shards()].push((split, stretches.iter().map(|&(rows, _)| rows).sum()));
    }
    let round = SendIndices {
        loader,
        rows,
        widths,
        splits: &splits,
        sources: SplitReader::new(0..splits.len()),
        arrived: loader.budget.spill_buffer(Portion::Blocks),
    };
    rounds.run(&round).await?;

    let mut chunks = Vec::new();
    for some in Vec::from_iter(0..loader.local_shards()).chunks(loader.workers.threads()) {
        let store = |&local: &usize| {
            let (order, repeats) = round.order_of(local)?;
            let mut listed = encode_splits(&splits[local]);
            append_repeats(&mut listed, &repeats);
            loader.output.push(shard_id(loader, local), Piece::SPLITS, listed);
            loader.output.push(shard_id(loader, local), Piece::ORDER, order.encode());
            Ok(order.lengths().count() as u32)
        };
        chunks.extend(loader.workers.map(some, store).into_iter().collect::<Result<Vec<_>>>()?);
        loader.output.flush().await?;
    }
    Ok(chunks)
}

fn shard_id(loader: &Loader, local: usize) -> ShardId {
    ShardId(loader.shards.local()[local] as u32)
}

/// The rows of one piece of destinations.
struct Block {
    number: usize,
    locations: Vec<i64>,
    widths: Vec<u32>,
}

/// The rows of one source, a block at a time.
struct Blocks<'a> {
    loader: &'a Loader,
    rows: &'a NumberedRows,
    /// For each split that has not ended, its next chunk of ids, and how many more rows its copy has.
    splits: VecDeque<(ChunkId, u64)>,
    located: Vec<i64>,
    widths: Box<dyn Iterator<Item = u32> + Send + 'a>,
    next_number: usize,
}

impl Blocks<'_> {
    fn next_block(&mut self) -> Result<Option<Block>> {
        while self.located.len() < DESTINATIONS_A_PIECE
            && let Some((chunk, left)) = self.splits.pop_front()
        {
            match self.rows.locations.of(self.loader, chunk)? {
                Some(locations) if locations.len() as u64 <= left => {
                    self.splits.push_front((chunk.next(), left - locations.len() as u64));
                    self.located.extend(locations);
                }
                None if left == 0 => {}
                _ => return Err(self.loader.source.changed(chunk.split)),
            }
        }
        let rest = self.located.split_off(self.located.len().min(DESTINATIONS_A_PIECE));
        let locations = std::mem::replace(&mut self.located, rest);
        let widths = self.widths.by_ref().take(locations.len()).collect();
        let number = self.next_number;
        self.next_number += 1;
        Ok((!locations.is_empty()).then_some(Block { number, locations, widths }))
    }
}

impl Iterator for Blocks<'_> {
    type Item = Result<Block>;

    fn next(&mut self) -> Option<Result<Block>> {
        self.next_block().transpose()
    }
}

struct SendIndices<'a> {
    loader: &'a Loader,
    rows: &'a NumberedRows,
    widths: &'a Widths,
    /// By local shard, its splits and how many rows each has.
    splits: &'a [Vec<(usize, u64)>],
    /// Numbered by local shard.
    sources: SplitReader<Blocks<'a>>,
    /// By local shard, frames of a source and a block, and of the indices and the widths of some of its rows.
    arrived: SpillBuffer,
}

impl<'a> SendIndices<'a> {
    fn blocks_of(&self, local: usize) -> Blocks<'a> {
        let &Self { loader, rows, widths, splits, .. } = self;
        let stretches = splits[local].iter().flat_map(|(split, _)| &widths[split]);
        Blocks {
            loader,
            rows,
            splits: splits[local].iter().map(|&(split, rows)| (ChunkId::first_of(split), rows)).collect(),
            located: Vec::new(),
            widths: Box::new(stretches.flat_map(|&(rows, width)| repeat_n(width, rows as usize))),
            next_number: 0,
        }
    }

    /// A shard's order, and its [repeats](append_repeats).
    fn order_of(&self, local: usize) -> Result<(ChunkOrder, Vec<(u32, u32)>)> {
        let loader = self.loader;
        let mut frames = Vec::new();
        self.arrived.take(local as u64, |frame| {
            let place: (usize, usize) = frame.value()?;
            frames.push((place, [frame.skip_numbers()?, frame.skip_numbers()?].concat()));
            Ok(())
        })?;
        frames.sort_unstable_by_key(|&(place, _)| place);

        // A node that has little memory for a load has little for reading chunks too.
        let affordable = loader.budget.of(Portion::Blocks) / loader.local_shards() / 2;
        let chunk_bytes = largest_chunk(loader.source.fields().len()).min(affordable);
        let mut rows = vec![NO_ROW; self.rows.numbering.size(loader.shards.local()[local])];
        let mut widths: Vec<u32> = Vec::new();
        let mut repeats = Vec::new();
        for (_, frame) in frames {
            let mut frame = FrameReader::new(&frame);
            for (index, width) in frame.numbers()?.into_iter().zip(frame.numbers()?) {
                let row = rows.get_mut(index as usize).ok_or_else(Error::malformed)?;
                if *row == NO_ROW {
                    *row = widths.len() as u32;
                    widths.push(width as u32);
                } else {
                    repeats.push(((widths.len() + repeats.len()) as u32, *row));
                    widths[*row as usize] = widths[*row as usize].saturating_add(width as u32);
                }
            }
        }
        // There is a chunk even if there are no rows, because a column's kind is read from its chunks.
        let mut lengths = vec![0];
        let mut bytes = 0;
        for width in widths {
            if bytes > chunk_bytes {
                lengths.push(0);
                bytes = 0;
            }
            *lengths.last_mut().expect("there is a chunk") += 1;
            bytes += width as usize;
        }
        Ok((ChunkOrder::new(&lengths, rows), repeats))
    }
}

impl Round for SendIndices<'_> {
    type Total = ();

    fn produce(&self, outbox: &Outbox) -> Result<bool> {
        let Self { loader, rows: NumberedRows { numbering, .. }, .. } = self;
        let Some((ChunkId { split: local, .. }, block)) = self.sources.next(|local| self.blocks_of(local))?
        else {
            return Ok(false);
        };
        let Block { number, locations, widths } = block;
        let shards = Vec::from_iter(locations.iter().map(|&location| numbering.shard_at(location) as u32));
        let source = shard_id(loader, local);
        loader.output.push(source, Piece::destinations(number), encode_destinations(&shards));
        let by_shard = Buckets::new(loader.shards.count(), &shards, 0usize..);
        loader.shards.scatter(outbox, &by_shard, |frame, rows| {
            let shard = shards[rows[0]] as usize;
            frame
                .value((source.index(), number))
                .numbers(rows.iter().map(|&row| numbering.index_in(shard, locations[row])))
                .numbers(rows.iter().map(|&row| widths[row]))
        })?;
        loader.output.report_progress(PROGRESS, self.sources.progress());
        Ok(true)
    }

    fn consume(&self, _: usize, message: &mut FrameReader) -> Result<()> {
        self.arrived.put(self.loader.shards.recipient(message)? as u64, message.rest())
    }
}
