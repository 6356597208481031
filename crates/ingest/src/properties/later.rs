//! Stores columns in an order that earlier columns have fixed.
//!
//! Rows wait in a spill buffer until their chunk is whole. The table is read in about the same order as before, so few
//! chunks are open at a time.

use parking_lot::Mutex;
use phantom_bsp::{Error, Frame, Result, SpillBuffer};
use phantom_format::columns::Column;
use phantom_format::graph::{Order, Piece, ShardId};
use phantom_runtime::memory::safe_point;

use crate::budget::Portion;
use crate::columns::{ReadColumns, WriteColumns};
use crate::loader::Loader;

/// A chunk is held this many times while it is put in order.
const COPIES_OF_A_CHUNK: usize = 4;

/// The columns that have yet to be stored.
pub struct LaterColumns {
    pub(super) columns: Vec<usize>,
    /// By local shard.
    pub(super) orders: Vec<Order>,
}

pub struct LaterChunks<'a> {
    loader: &'a Loader,
    later: &'a LaterColumns,
    /// By chunk and local shard, frames of some rows' places in the chunk, and their values.
    waiting: SpillBuffer,
    /// By local shard and chunk.
    arrivals: Vec<Vec<Mutex<Arrivals>>>,
    /// The most that one chunk may take.
    most_bytes: usize,
}

struct Arrivals {
    missing_rows: usize,
    bytes: usize,
}

impl<'a> LaterChunks<'a> {
    /// A chunk is expected to have about `chunk_bytes`.
    pub fn new(loader: &'a Loader, later: &'a LaterColumns, chunk_bytes: usize) -> Self {
        let of_shard = |order: &Order| {
            order
                .lengths()
                .map(|rows| Mutex::new(Arrivals { missing_rows: rows as usize, bytes: 0 }))
                .collect()
        };
        let affordable = loader.budget.for_decoding(loader.workers.threads()) / COPIES_OF_A_CHUNK;
        Self {
            loader,
            later,
            waiting: loader.budget.spill_buffer(Portion::Blocks),
            arrivals: later.orders.iter().map(of_shard).collect(),
            most_bytes: affordable.max(2 * chunk_bytes),
        }
    }

    /// Adds the rows of the vertices with these `indices` in one shard.
    pub fn add(&self, local: usize, indices: &[i64], values: &[Column]) -> Result<()> {
        let locate = |(&index, row): (&i64, u32)| {
            let (chunk, place) = self.later.orders[local].locate(index as usize)?;
            Some((chunk, place, row))
        };
        let mut rows =
            indices.iter().zip(0..).map(locate).collect::<Option<Vec<_>>>().ok_or_else(Error::malformed)?;
        rows.sort_unstable();
        for rows in rows.chunk_by(|a, b| a.0 == b.0) {
            let (chunk, ..) = rows[0];
            let chosen = Vec::from_iter(rows.iter().map(|&(.., row)| row)).into();
            let places = Frame::default().numbers(rows.iter().map(|&(_, place, _)| place));
            let frame = values.iter().fold(places, |frame, column| frame.column(&column.take_rows(&chosen)));
            self.waiting.put(self.list(local, chunk), &frame)?;

            let mut arrivals = self.arrivals[local][chunk].lock();
            arrivals.missing_rows =
                arrivals.missing_rows.checked_sub(rows.len()).ok_or_else(Error::malformed)?;
            arrivals.bytes += frame.len();
            if arrivals.bytes > self.most_bytes {
                return Err(Error::Memory("some rows are far wider than the first ones".into()));
            }
            if arrivals.missing_rows == 0 {
                self.store(local, chunk)?;
            }
        }
        Ok(())
    }

    /// Stores the chunks that have no rows.
    pub fn finish(self) -> Result<()> {
        for (local, chunks) in self.arrivals.iter().enumerate() {
            for (chunk, arrivals) in chunks.iter().enumerate() {
                match *arrivals.lock() {
                    Arrivals { missing_rows: 1.., .. } => return Err(Error::malformed()),
                    Arrivals { bytes: 0, .. } => self.store(local, chunk)?,
                    _ => {}
                }
            }
        }
        Ok(())
    }

    fn store(&self, local: usize, chunk: usize) -> Result<()> {
        let mut places = Vec::new();
        let mut parts = vec![Vec::new(); self.later.columns.len()];
        self.waiting.take(self.list(local, chunk), |frame| {
            places.extend(frame.numbers()?);
            parts
                .iter_mut()
                .inspect(|_| safe_point())
                .try_for_each(|parts| frame.column().map(|part| parts.push(part)))
        })?;
        let mut rows = vec![0; places.len()];
        for (&place, row) in places.iter().zip(0u32..) {
            rows[place as usize] = row;
        }
        let rows = rows.into();
        let fields = self.loader.source.fields();
        let shard = ShardId(self.loader.shards.local()[local] as u32);
        for (&number, parts) in self.later.columns.iter().zip(parts) {
            safe_point();
            let column = Column::concat(fields[number].kind, &parts).take_rows(&rows);
            self.loader.output.push(shard, Piece::chunk(chunk, number, fields.len()), column.encode());
        }
        Ok(())
    }

    fn list(&self, local: usize, chunk: usize) -> u64 {
        (chunk * self.arrivals.len() + local) as u64
    }
}
