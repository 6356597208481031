//! One node's share of a table as a stream of chunks, which all of its threads read at once.
//!
//! A table is planned as *splits*, each of which can be read on its own and yields chunks in order.

use parking_lot::Mutex;
use phantom_bsp::{Error, Result};
use phantom_runtime::mounts::Reader;
use phantom_tables::{self as tables, Chunk, Excerpt};
use phantom_transport::Address;

use crate::loader::Loader;
use crate::source::Columns;

/// Which chunk of which split.
#[derive(Clone, Copy)]
pub struct ChunkId {
    pub split: usize,
    chunk: u32,
}

impl ChunkId {
    pub fn first_of(split: usize) -> Self {
        Self { split, chunk: 0 }
    }

    pub fn next(self) -> Self {
        Self { chunk: self.chunk + 1, ..self }
    }

    /// A name for the chunk's list in a spill buffer.
    pub fn list(self) -> u64 {
        (self.split as u64) << 32 | u64::from(self.chunk)
    }
}

/// What is read from one split.
pub type Stream<T> = Box<dyn Iterator<Item = Result<T>> + Send>;

/// The chunks of one split.
pub type Chunks = Stream<Chunk>;

/// Opens one of this node's splits, with one thread's share of the memory for decoding.
pub fn open(loader: &Loader, split: usize, columns: Columns) -> Chunks {
    open_with(loader, split, |allowance| loader.source.read(split, columns, allowance, &loader.notes))
}

/// The same for those of its properties that need not be decoded.
pub fn open_excerpts(loader: &Loader, split: usize) -> Stream<Excerpt> {
    open_with(loader, split, |allowance| loader.source.excerpts(split, allowance, &loader.notes))
}

fn open_with<T: 'static>(
    loader: &Loader,
    split: usize,
    read: impl FnOnce(usize) -> tables::Stream<T>,
) -> Stream<T> {
    let allowance = loader.budget.for_decoding(loader.workers.threads());
    let path = loader.source.path(split).unwrap_or_default().to_owned();
    let chunks = loader.input.call(&path, || read(allowance));
    let input = loader.input.clone();
    let address = loader.address.clone();
    Box::new(OpenSplit { chunks: Some(chunks), path, input, address })
}

/// What to make of an error that the node at `address` has met in a file.
pub fn classify(error: tables::Error, address: &Address) -> Error {
    match error {
        tables::Error::Memory(reason) => Error::Memory(reason),
        other @ tables::Error::Access { .. } => Error::Inaccessible(address.clone(), other.to_string()),
        other => Error::Input(other.to_string()),
    }
}

/// A split whose file may be open. It can outlast its attempt, and be dropped by any thread.
struct OpenSplit<T: 'static> {
    /// Absent once they have ended.
    chunks: Option<tables::Stream<T>>,
    path: String,
    input: Reader,
    address: Address,
}

impl<T> Iterator for OpenSplit<T> {
    type Item = Result<T>;

    fn next(&mut self) -> Option<Self::Item> {
        let next = || {
            let mut chunks = self.chunks.take()?;
            let chunk = chunks.next()?;
            self.chunks = Some(chunks);
            Some(chunk)
        };
        let chunk = self.input.call(&self.path, next);
        self.input.note_rows();
        Some(chunk?.map_err(|error| classify(error, &self.address)))
    }
}

impl<T> Drop for OpenSplit<T> {
    fn drop(&mut self) {
        if let Some(chunks) = self.chunks.take() {
            self.input.close(&self.path, chunks);
        }
    }
}

/// Any thread continues any split, so no more splits are open than there are threads. An open split is an `S`.
pub struct SplitReader<S = Chunks> {
    /// The splits that have not been opened, the next one last.
    unopened: Mutex<Vec<usize>>,
    splits: usize,
    /// Open splits that no thread is reading at the moment, each with the id of its next chunk.
    idle: Mutex<Vec<(ChunkId, S)>>,
}

impl<T, S: Iterator<Item = Result<T>>> SplitReader<S> {
    pub fn new(splits: impl IntoIterator<Item = usize>) -> Self {
        let mut reader = Self { unopened: Mutex::default(), splits: 0, idle: Mutex::default() };
        reader.add(splits);
        reader
    }

    pub fn add(&mut self, splits: impl IntoIterator<Item = usize>) {
        let mut splits = Vec::from_iter(splits);
        splits.reverse();
        self.splits += splits.len();
        self.unopened.get_mut().extend(splits);
    }

    /// Takes back the splits that have not been opened.
    pub fn withdraw(&mut self) -> Vec<usize> {
        let unopened = std::mem::take(self.unopened.get_mut());
        self.splits -= unopened.len();
        unopened
    }

    pub fn has_unopened(&self) -> bool {
        !self.unopened.lock().is_empty()
    }

    /// Another chunk, unless none is left or other threads are reading all splits that are.
    pub fn next(&self, open: impl Fn(usize) -> S) -> Result<Option<(ChunkId, T)>> {
        loop {
            let idle = self.idle.lock().pop();
            let open_another = || {
                let split = self.unopened.lock().pop()?;
                Some((ChunkId::first_of(split), open(split)))
            };
            let Some((id, mut chunks)) = idle.or_else(open_another) else { return Ok(None) };
            if let Some(chunk) = chunks.next().transpose()? {
                self.idle.lock().push((id.next(), chunks));
                return Ok(Some((id, chunk)));
            }
        }
    }

    /// About how much has been read, from 0 to 1.
    pub fn progress(&self) -> f64 {
        1.0 - self.unopened.lock().len() as f64 / self.splits.max(1) as f64
    }
}
