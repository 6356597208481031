//! Finds the rows of inherited segments whose origins a load no longer has. Only the holder of a block stores its origins.

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use phantom_bsp::{Buckets, Frame, FrameReader, Outbox, Result, SpillBuffer};
use phantom_format::columns::Column;
use phantom_format::graph::{BlockEdits, Edits, Origins, Piece, RowOrigins};
use phantom_tables::Ids;

use super::{InheritedSegment, block_of, unreadable};
use crate::budget::Portion;
use crate::ids::IdList;
use crate::loader::{Loader, Rounds};
use crate::records::origins::Inheritance;
use crate::vertices::VertexTables;

/// How many pieces of origins are fetched at once for each thread.
const PIECES_A_THREAD: usize = 8;

pub struct Found {
    /// By local shard, with the moves that the earlier snapshot had.
    pub edits: Vec<Edits>,
    /// For every shard, how many ends it has of the live rows that this node holds.
    pub row_ends: Vec<u64>,
    /// How many of those rows lie within one shard.
    pub inside: u64,
}

/// Also adds the vertices of the self-loops that are alive to `tables`.
pub async fn find(
    loader: &Loader,
    rounds: &mut Rounds,
    inheritance: &Inheritance,
    tables: &VertexTables<'_>,
) -> Result<Found> {
    let shards = &loader.shards;
    let mut found = Found { edits: Vec::new(), row_ends: vec![0; shards.count()], inside: 0 };
    // By local shard, frames of ids.
    let loops = loader.budget.spill_buffer(Portion::Small);
    for (local, &shard) in shards.local().iter().enumerate() {
        let mut edits = earlier_moves(loader, inheritance, shard).await?;
        for (segment, edits) in inheritance.segments.iter().zip(&mut edits.0) {
            let blocks = survey_segment(loader, segment, local, &loops).await?;
            for (other, (block, edits)) in blocks.into_iter().zip(edits).enumerate() {
                found.row_ends[shard] += block.live_rows;
                found.row_ends[other] += block.live_rows;
                found.inside += if other == shard { block.live_rows } else { 0 };
                block.note_in(edits);
            }
        }
        found.edits.push(edits);
    }

    let arrived = Mutex::new(Vec::new());
    let send = |local: usize, outbox: &Outbox| {
        let shard = shards.local()[local];
        for other in shards.all_in_turn().filter(|&other| other != shard) {
            let blocks = found.edits[local].0.iter().map(|blocks| &blocks[other].dead_edges).enumerate();
            for (segment, dead) in blocks.filter(|(_, dead)| !dead.is_empty()) {
                let bytes = Vec::from_iter(dead.iter().flat_map(|word| word.to_le_bytes()));
                shards.send(outbox, other, |frame| frame.value((segment, shard)).bytes(&bytes))?;
            }
        }
        Ok(())
    };
    let receive = |_, message: &mut FrameReader| {
        let block: (usize, (usize, usize)) = (shards.recipient(message)?, message.value()?);
        let dead = message.bytes()?.as_chunks().0.iter().map(|&word| u64::from_le_bytes(word)).collect();
        arrived.lock().push((block, dead));
        Ok(())
    };
    rounds.exchange(loader.local_shards(), (), send, receive).await?;
    for ((local, (segment, other)), dead) in arrived.into_inner() {
        block_of(&mut found.edits[local], segment, other)?.dead_edges = dead;
    }

    let send = |local: usize, outbox: &Outbox| {
        loops.take(local as u64, |frame| {
            let ids = IdList::read(loader, frame)?;
            let hash_shards = Vec::from_iter(ids.hash_keys.iter().map(|&key| loader.hash_shard(key) as u32));
            let by_shard = Buckets::new(shards.count(), &hash_shards, 0usize..);
            shards.scatter(outbox, &by_shard, |frame, rows| ids.write(frame, rows.iter().copied()))
        })
    };
    let receive = |_, message: &mut FrameReader| {
        let local = shards.recipient(message)?;
        let ids = IdList::read(loader, message)?;
        tables.add_ends(local, &ids, &mut vec![0; ids.len()])
    };
    rounds.exchange(loader.local_shards(), (), send, receive).await?;
    Ok(found)
}

/// Edits in which nothing is dead yet.
async fn earlier_moves(loader: &Loader, inheritance: &Inheritance, shard: usize) -> Result<Edits> {
    let mut earlier = Edits::default();
    if inheritance.edited_segments > 0 {
        let stored = loader.output.earlier_piece(shard, Piece::EDITS).await.ok_or_else(unreadable)?;
        earlier = Edits::decode(&stored, inheritance.edited_segments).map_err(|_| unreadable())?;
    }
    let of_segment = |segment: &InheritedSegment| {
        let blocks = earlier.0.get_mut(segment.place).map(std::mem::take).unwrap_or_default();
        let moves =
            blocks.into_iter().map(|block| BlockEdits { moves: block.moves, ..BlockEdits::default() });
        let mut blocks = Vec::from_iter(moves);
        blocks.resize(loader.shards.count(), BlockEdits::default());
        blocks
    };
    Ok(Edits(inheritance.segments.iter().map(of_segment).collect()))
}

/// By other shard, what the origins say of the blocks that a local shard holds. It adds the live self-loops to `loops`.
async fn survey_segment(
    loader: &Loader,
    segment: &InheritedSegment,
    local: usize,
    loops: &SpillBuffer,
) -> Result<Vec<Survey>> {
    let shard = loader.shards.local()[local];
    let is_alive = Vec::from_iter(segment.origins.iter().map(Option::is_some));
    let is_alive = |origin: u32| is_alive.get(origin as usize) == Some(&true);
    let has_columns = !loader.source.edge_fields().is_empty();
    let survey = |stored: Bytes| match Origins::decode(&stored).map_err(|_| unreadable())? {
        Origins::Rows(rows) => Ok(survey_spans(&rows, is_alive, has_columns)),
        Origins::Loops(origins, ids) => {
            let ids = IdList::from(match ids {
                Column::Int(keys) => Ids::Int(keys.values().to_vec()),
                strings => Ids::Text(strings.to_strings().ok_or_else(unreadable)?),
            });
            let alive = Vec::from_iter((0..origins.len()).filter(|&row| is_alive(origins[row])));
            loops.put(local as u64, &ids.write(Frame::default(), alive.iter().copied())).map(|()| Vec::new())
        }
    };
    let mut blocks = vec![Survey::default(); loader.shards.count()];
    let pieces = Vec::from_iter(0..segment.origin_pieces[shard] as usize);
    for some in pieces.chunks(PIECES_A_THREAD * loader.workers.threads()) {
        let fetch = async |number| {
            loader
                .output
                .segment_piece(segment.place, shard, Piece::origins(number))
                .await
                .ok_or_else(unreadable)
        };
        let stored = try_join_all(some.iter().copied().map(fetch)).await?;
        for spans in loader.workers.map(stored, survey) {
            for (other, first_edge, span) in spans? {
                blocks.get_mut(other).ok_or_else(unreadable)?.append(first_edge, span)?;
            }
        }
    }
    Ok(blocks)
}

/// What the origins say of consecutive rows of one block. Its edges and rows are numbered from the first of those.
#[derive(Clone, Default)]
struct Survey {
    edges: u64,
    rows: u64,
    live_rows: u64,
    /// A bit for each edge that has a live row.
    live_edges: Vec<u64>,
    /// The edge and the number of each dead row whose edge may have others.
    dead_rows: Vec<(u64, u64)>,
}

/// For each span, its block's other shard, its first edge and its survey.
fn survey_spans(
    RowOrigins { spans, origins, repeats }: &RowOrigins,
    is_alive: impl Fn(u32) -> bool,
    has_columns: bool,
) -> Vec<(usize, u64, Survey)> {
    // By row, how many edges further on it is than the row before.
    let mut steps = vec![1u8; origins.len()];
    repeats.iter().for_each(|&row| steps[row as usize] = 0);
    let mut first = 0;
    let mut surveys = Vec::new();
    for &(other, first_edge, count) in spans.iter().filter(|&&(.., count)| count > 0) {
        steps[first] = 0;
        let steps = &steps[first..first + count];
        let origins = &origins[first..first + count];
        let mut is_live = vec![false; count];
        let mut dead_rows = Vec::new();
        let mut live_rows = 0;
        let mut edge = 0;
        for (row, (&step, &origin)) in steps.iter().zip(origins).enumerate() {
            let is_alive = is_alive(origin);
            edge += usize::from(step);
            is_live[edge] |= is_alive;
            live_rows += u64::from(is_alive);
            // The first row of a span has no step, and the last is taken to be followed by none.
            if has_columns & !is_alive & (step & steps.get(row + 1).unwrap_or(&0) == 0) {
                dead_rows.push((edge as u64, row as u64));
            }
        }
        let live_edges =
            phantom_format::columns::Bitmap::matching(&is_live[..=edge], |it| it).words().to_vec();
        let survey = Survey { edges: edge as u64 + 1, rows: count as u64, live_rows, live_edges, dead_rows };
        surveys.push((other.index(), first_edge, survey));
        first += count;
    }
    surveys
}

impl Survey {
    /// Adds the rows that follow. Their `first_edge` may be the last one here.
    fn append(&mut self, first_edge: u64, next: Self) -> Result<()> {
        if first_edge > self.edges || first_edge + 1 < self.edges {
            return Err(unreadable());
        }
        self.edges = first_edge + next.edges;
        self.live_edges.resize(self.edges.div_ceil(64) as usize + 1, 0);
        for (at, word) in (first_edge as usize / 64..).zip(next.live_edges) {
            let wide = u128::from(word) << (first_edge % 64);
            self.live_edges[at] |= wide as u64;
            self.live_edges[at + 1] |= (wide >> 64) as u64;
        }
        self.dead_rows.extend(next.dead_rows.iter().map(|(edge, row)| (first_edge + edge, self.rows + row)));
        self.rows += next.rows;
        self.live_rows += next.live_rows;
        Ok(())
    }

    fn note_in(self, edits: &mut BlockEdits) {
        let is_live = |edge: u64| self.live_edges[edge as usize / 64] >> (edge % 64) & 1 == 1;
        edits.dead_rows =
            self.dead_rows.iter().filter(|&&(edge, _)| is_live(edge)).map(|&(_, row)| row).collect();
        let dead = |(word, first): (&u64, u64)| !word & u64::MAX >> 64u64.saturating_sub(self.edges - first);
        edits.dead_edges = self.live_edges.iter().zip((0..self.edges).step_by(64)).map(dead).collect();
        edits
            .dead_edges
            .truncate(edits.dead_edges.iter().rposition(|&word| word != 0).map_or(0, |last| last + 1));
        edits.dead_edges.shrink_to_fit();
    }
}
