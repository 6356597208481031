//! Copying whole property records to every mirror, as record-replicating engines do.
//!
//! No algorithm reads them. They exist so that `full-records` costs what such an engine costs.

use parking_lot::Mutex;
use phantom_bsp::{Driver, Traffic};
use phantom_layout::Layout;
use phantom_runtime::Workers;
use phantom_transport::{Broken, Exchange};

use crate::wire::BATCH_BYTES;

const RECORDS_A_TASK: usize = 64;

/// The records of the vertices that a node mirrors, held for as long as its layout is.
pub struct Records(Vec<Box<[u8]>>);

impl Records {
    /// The memory that they take.
    pub fn bytes(&self) -> u64 {
        self.0.iter().map(|batch| batch.len() as u64).sum()
    }
}

/// Sends each master's record to every node that mirrors it, and returns those that this node gets.
/// `record` appends the record of the vertex at a shard's position and an index in it.
pub async fn replicate_records(
    layout: &Layout,
    exchange: &Exchange,
    workers: &Workers,
    record: impl Fn(usize, u32, &mut Vec<u8>) + Sync,
) -> Result<Records, Broken> {
    let mut tasks = Vec::new();
    for (side, peers) in layout.sides.iter().map(|side| &side.peers).enumerate() {
        for (peer, peer_slots) in peers.iter().enumerate() {
            tasks
                .extend(peer_slots.mirrored.clone().step_by(RECORDS_A_TASK).map(|first| (side, peer, first)));
        }
    }
    let copying = Copying { layout, tasks, record, received: Mutex::default() };
    Driver::new(exchange.clone(), workers.clone()).superstep(&copying, Vec::new(), |_, _| {}).await?;
    Ok(Records(copying.received.into_inner()))
}

struct Copying<'a, F> {
    layout: &'a Layout,
    /// A side, a peer and a first terminal.
    tasks: Vec<(usize, usize, usize)>,
    record: F,
    received: Mutex<Vec<Box<[u8]>>>,
}

impl<F: Fn(usize, u32, &mut Vec<u8>) + Sync> Traffic for Copying<'_, F> {
    type Scratch = Vec<u8>;

    fn tasks(&self) -> usize {
        self.tasks.len()
    }

    fn heavy(&self) -> bool {
        true
    }

    fn produce(&self, task: usize, records: &mut Vec<u8>, exchange: &Exchange) {
        let (side, peer, first) = self.tasks[task];
        let side = &self.layout.sides[side];
        records.clear();
        side.terminals.for_each(
            first..side.peers[peer].mirrored.end.min(first + RECORDS_A_TASK),
            |_, master| {
                let (position, index) = self.layout.numbering.split(master.number());
                (self.record)(position, index as u32, records);
            },
        );
        for chunk in records.chunks(BATCH_BYTES) {
            let mut batch = exchange.buffer(chunk.len());
            batch.extend_from_slice(chunk);
            exchange.send(peer, batch);
        }
    }

    fn consume(&self, _: usize, batch: &[u8], _: &mut Vec<u8>, _: bool) {
        self.received.lock().push(batch.into());
    }
}
