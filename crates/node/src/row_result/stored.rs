//! A node's rows of a result, on their way to their replicas.
//!
//! They wait in a scratch file until the job is committed, since new routes may call for the same bytes to be stored again.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_algorithms::rows::RowsPlan;
use phantom_bsp::Error;
use phantom_format::columns::Column;
use phantom_format::graph::RowBatch;
use phantom_protocol::{Answer, Fault};
use phantom_runtime::memory::with_room;
use phantom_storage::{Extent, Object, Spill, Synced};

use crate::row_reader::RowReader;
use crate::run::{Routes, Run};

/// A piece ends with the batch that takes it to so many bytes.
const PIECE_BYTES: u64 = 2 << 20;

pub struct StoredRows {
    file: Arc<Spill>,
    /// For each local shard, its batches, by their chunk and their first row there.
    batches: Vec<Mutex<BTreeMap<(usize, usize), Extent>>>,
    rows: AtomicU64,
}

impl StoredRows {
    pub(super) fn new(reader: &RowReader) -> Result<Self, Error> {
        let batches = reader.routes.iter().map(|_| Mutex::default()).collect();
        Ok(Self { file: reader.node.store.scratch().create()?.into(), batches, rows: AtomicU64::new(0) })
    }

    pub(super) fn add(
        &self,
        local_shard: usize,
        place: (usize, usize),
        batch: &RowBatch,
    ) -> Result<(), Error> {
        let extent = self.file.append(&with_room(batch.plain_bytes(), || batch.encode()))?;
        self.batches[local_shard].lock().insert(place, extent);
        self.rows.fetch_add(batch.rows as u64, Relaxed);
        Ok(())
    }

    pub(super) fn bytes(&self) -> u64 {
        self.file.size()
    }

    /// Gives each shard that has no rows a batch without any, which says what types its file has.
    pub(super) fn give_types(&self, plan: &RowsPlan) -> Result<(), Error> {
        let columns = BTreeMap::from_iter(
            plan.fields.iter().map(|field| (field.name.as_str(), Column::new(field.kind))),
        );
        let cells = Vec::from_iter(plan.frames.iter().map(|frame| frame.empty_cells(0)));
        for local_shard in (0..self.batches.len()).filter(|&shard| self.batches[shard].lock().is_empty()) {
            self.add(
                local_shard,
                (0, 0),
                &plan.result(0, |name| &columns[name], &cells).map_err(Error::Input)?,
            )?;
        }
        Ok(())
    }

    /// The batches of each piece of a shard.
    fn pieces(&self, local_shard: usize) -> Vec<Vec<Extent>> {
        let mut pieces: Vec<Vec<Extent>> = Vec::new();
        let mut bytes = 0;
        for &batch in self.batches[local_shard].lock().values() {
            match pieces.last_mut() {
                Some(piece) if bytes < PIECE_BYTES => piece.push(batch),
                _ => {
                    pieces.push(vec![batch]);
                    bytes = 0;
                }
            }
            bytes += batch.size();
        }
        pieces
    }

    /// What the leader is told, in a snapshot of so many `shards`.
    pub fn answer(&self, routes: &Routes, shards: usize) -> Answer {
        let mut pieces = vec![0; shards];
        for (local_shard, route) in routes.iter().enumerate() {
            pieces[route.shard as usize] = self.pieces(local_shard).len() as u32;
        }
        Answer { rows: self.rows.load(Relaxed), bytes: self.bytes(), pieces, ..Answer::default() }
    }

    /// Returns once every piece is fsynced at all its replicas.
    pub async fn store(&self, run: &Run, output: Object, routes: Routes) -> Result<Synced, Fault> {
        let upload = run.upload();
        for (local_shard, route) in routes.iter().enumerate() {
            for (number, batches) in (0..).zip(self.pieces(local_shard)) {
                let file = self.file.clone();
                let piece = run.node.store.reading(move || Ok(read(&file, &batches)?)).await;
                let piece = piece.flatten().map_err(|error| run.node.own_failure(error))?;
                upload.add(output.blob(route.shard, number), piece, route.replicas()?).await?;
            }
        }
        Ok(upload.finish().await?)
    }
}

fn read(file: &Spill, batches: &[Extent]) -> io::Result<Bytes> {
    let mut batches = batches.iter().map(|&batch| file.read(batch)).collect::<io::Result<Vec<_>>>()?;
    Ok(if batches.len() == 1 { batches.remove(0) } else { batches.concat().into() })
}
