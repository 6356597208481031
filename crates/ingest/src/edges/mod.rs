//! Reads the edge table, and shuffles each edge to the hash shard of one of its ends.
//!
//! All edges between two shards form a *block*, and one of the two is the block's *holder*. The end of an edge that
//! lies in the holder is its *near* end, and the other is its *far* end. `shuffler` carries edges to their holders,
//! and `store` keeps them there by block.
//!
//! A holder replaces the near end by its ordinal at once. The far end stays a key until ghosts are registered.

mod shuffler;
mod store;

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use phantom_bsp::{FrameReader, Outbox, Result, Round};
use phantom_io::tables::{Chunk, Ids};

pub use self::shuffler::{Arrival, EdgeShuffler};
pub use self::store::{EdgeStore, NearEnd};
use crate::budget::Portion;
use crate::loader::{Loader, Rounds};
use crate::reader::ChunkReader;
use crate::source::Table;
use crate::string_ids::StringIds;
use crate::vertices::Vertices;

const PROGRESS: Range<f64> = 0.2..0.5;

/// The rows of the edge table that came to this node.
#[derive(Clone, Copy)]
pub struct EdgeCounts {
    /// All of them, with repeats and self-loops.
    pub rows: u64,
    /// Those that were dropped as self-loops.
    pub self_loops: u64,
}

/// Returns the edges that this node's shards hold. Their near ends are added to `vertices`, and counted there.
pub async fn read(
    loader: &Loader,
    rounds: &mut Rounds,
    vertices: &Vertices<'_>,
    string_ids: Option<&StringIds>,
) -> Result<(EdgeStore, EdgeCounts)> {
    let store = EdgeStore::new(loader, Portion::Edges);
    let round = ReadEdges {
        loader,
        reader: ChunkReader::new(loader, Table::Edges),
        string_ids,
        vertices,
        shuffler: EdgeShuffler::new(loader, store, |key| (loader.hash_shard(key), key)),
        rows: AtomicU64::new(0),
        self_loops: AtomicU64::new(0),
    };
    rounds.run(&round).await?;
    let counts = EdgeCounts { rows: round.rows.into_inner(), self_loops: round.self_loops.into_inner() };
    Ok((round.shuffler.finish()?, counts))
}

struct ReadEdges<'a, L> {
    loader: &'a Loader,
    reader: ChunkReader<'a>,
    /// If present, the table has been read already, and this has its edges as keys.
    string_ids: Option<&'a StringIds>,
    vertices: &'a Vertices<'a>,
    shuffler: EdgeShuffler<'a, L>,
    rows: AtomicU64,
    self_loops: AtomicU64,
}

impl<L> ReadEdges<'_, L> {
    /// The keys of some edges' sources, and those of their targets.
    fn next_chunk(&self) -> Result<Option<(Vec<i64>, Vec<i64>)>> {
        if let Some(string_ids) = self.string_ids {
            return string_ids.next_edges();
        }
        match self.reader.next()? {
            None => Ok(None),
            Some((_, Chunk::Edges { src: Ids::Int(sources), dst: Ids::Int(targets) })) => {
                Ok(Some((sources, targets)))
            }
            Some((chunk, _)) => Err(self.loader.source.changed(chunk.split)),
        }
    }
}

impl<L: Fn(i64) -> (usize, i64) + Sync> Round for ReadEdges<'_, L> {
    type Total = ();

    fn produce(&self, outbox: &Outbox) -> Result<bool> {
        let Some((mut sources, mut targets)) = self.next_chunk()? else { return Ok(false) };
        while sources.len() < self.shuffler.batch_size()
            && let Some((more_sources, more_targets)) = self.next_chunk()?
        {
            sources.extend(more_sources);
            targets.extend(more_targets);
        }
        self.shuffler.send(&sources, &targets, outbox)?;
        let done = self.string_ids.map_or_else(|| self.reader.progress(), StringIds::edge_progress);
        self.loader.output.report_progress(PROGRESS, done);
        Ok(true)
    }

    fn consume(&self, _: usize, message: &mut FrameReader) -> Result<()> {
        self.shuffler.receive(message, |Arrival { local, is_target, near, far }, kept| {
            let kept_before = kept.len();
            // A self-loop is dropped, but its vertex exists all the same.
            self.vertices.add(local, near, |edge, vertex| {
                if vertex.key != far[edge] {
                    vertex.add(1);
                    kept.push((NearEnd::new(vertex.ordinal(), is_target), far[edge]));
                }
            })?;
            let self_loops = near.len() - (kept.len() - kept_before);
            self.rows.fetch_add(near.len() as u64, Relaxed);
            self.self_loops.fetch_add(self_loops as u64, Relaxed);
            Ok(())
        })
    }
}
