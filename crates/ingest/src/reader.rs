//! One node's share of a table as a stream of chunks, which all of its threads read at once.
//!
//! A table is planned as *splits*, each of which can be read on its own and yields chunks in order. Nodes take the
//! splits in rotation.

use parking_lot::Mutex;
use phantom_bsp::{Error, Result, Tasks};
use phantom_io::tables::{self, Chunk, Chunks};

use crate::loader::Loader;
use crate::source::{Source, Table};

/// Which chunk of which split. It is the same each time that a table is read.
#[derive(Clone, Copy)]
pub struct ChunkId {
    pub split: usize,
    chunk: u32,
}

impl ChunkId {
    /// A name for the chunk's list in a spill buffer.
    pub fn list(self) -> u64 {
        (self.split as u64) << 32 | u64::from(self.chunk)
    }
}

/// Any thread continues any split, so no more splits are open than there are threads.
pub struct ChunkReader<'a> {
    source: &'a Source,
    splits: Vec<usize>,
    /// The memory that each open split may hold.
    allowance: usize,
    opened: Tasks,
    /// Open splits that no thread is reading at the moment, each with the id of its next chunk.
    idle: Mutex<Vec<(ChunkId, Chunks)>>,
}

impl<'a> ChunkReader<'a> {
    pub fn new(loader: &'a Loader, table: Table) -> Self {
        let splits =
            Vec::from_iter(loader.source.splits(table).filter(|split| split % loader.nodes == loader.rank));
        let allowance = loader.budget.for_decoding(loader.workers.threads());
        Self {
            source: &loader.source,
            allowance,
            opened: Tasks::new(splits.len()),
            splits,
            idle: Mutex::default(),
        }
    }

    /// Another chunk, unless none is left or other threads are reading all splits that are.
    pub fn next(&self) -> Result<Option<(ChunkId, Chunk)>> {
        loop {
            let idle = self.idle.lock().pop();
            let Some((id, mut chunks)) = idle.or_else(|| self.open()) else { return Ok(None) };
            if let Some(chunk) = chunks.next() {
                let chunk = chunk.map_err(|error| match error {
                    tables::Error::Memory(reason) => Error::Memory(reason),
                    other => Error::Input(other.to_string()),
                })?;
                self.idle.lock().push((ChunkId { chunk: id.chunk + 1, ..id }, chunks));
                return Ok(Some((id, chunk)));
            }
        }
    }

    /// About how much has been read, from 0 to 1.
    pub fn progress(&self) -> f64 {
        self.opened.progress()
    }

    fn open(&self) -> Option<(ChunkId, Chunks)> {
        let split = self.splits[self.opened.next()?];
        Some((ChunkId { split, chunk: 0 }, self.source.read(split, self.allowance)))
    }
}
