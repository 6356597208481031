//! Moving one superstep's batches, and the barrier that ends it.

use std::time::Duration;

use phantom_bsp::Driver;
pub(crate) use phantom_bsp::Traffic;
use phantom_runtime::Workers;
use phantom_transport::{Broken, Exchange};
use tokio::time::Instant;

use crate::report::{PassReport, Step};
use crate::update::Update;

struct Silence;

impl Traffic for Silence {
    type Scratch = ();

    fn tasks(&self) -> usize {
        0
    }

    fn heavy(&self) -> bool {
        false
    }

    fn produce(&self, _: usize, (): &mut (), _: &Exchange) {}

    fn consume(&self, _: usize, _: &[u8], (): &mut (), _: bool) {
        unreachable!("no node sends during a reduction");
    }
}

/// Work on fewer vertices or edges than this is done before other threads could wake.
pub(crate) const WORTH_FORKING: usize = 8192;

/// A pass's exchange, and the account of where its time went.
pub(crate) struct Channel {
    driver: Driver,
    pub report: PassReport,
    began: Instant,
    step_began: Instant,
}

impl Channel {
    pub fn new(exchange: Exchange, workers: Workers) -> Self {
        let now = Instant::now();
        Self {
            driver: Driver::new(exchange, workers),
            report: PassReport::default(),
            began: now,
            step_began: now,
        }
    }

    pub fn direct(&self) -> Exchange {
        self.driver.exchange().direct()
    }

    /// Merges values, item by item, across the cluster.
    pub async fn reduce<U: Update>(&mut self, values: &[U]) -> Result<Vec<U>, Broken> {
        self.exchange(&Silence, values).await
    }

    /// Sends and receives all of the traffic, and merges `tally` across the cluster at its barrier.
    pub async fn exchange<U: Update>(
        &mut self,
        traffic: &impl Traffic,
        tally: &[U],
    ) -> Result<Vec<U>, Broken> {
        // A pass is stopped at an await, and one with no peer to wait for would never reach any.
        tokio::task::yield_now().await;
        let total = self.driver.superstep(traffic, bytemuck::cast_slice(tally).to_vec(), merge::<U>).await?;
        Ok(bytemuck::pod_collect_to_vec(&total))
    }

    pub fn end_superstep(&mut self) {
        let now = Instant::now();
        let costs = self.driver.take_costs();
        let mut step = Step {
            transfer_micros: micros(costs.send_wait),
            barrier_micros: micros(costs.barrier_wait),
            received_bytes: costs.received_bytes,
            spilled_bytes: costs.late_bytes,
            ..Step::default()
        };
        step.compute_micros =
            micros(now - self.step_began).saturating_sub(step.transfer_micros + step.barrier_micros);
        step.last_node = self.driver.exchange().stats().last_to_arrive as u32;
        self.report.add(step);
        self.step_began = now;
    }

    pub fn finish(self) -> PassReport {
        let stats = self.driver.exchange().stats();
        PassReport {
            bytes_sent: stats.bytes_sent,
            buffer_bytes: stats.peak_buffer_bytes,
            run_micros: micros(self.began.elapsed()),
            compute_micros: micros(self.step_began - self.began),
            ..self.report
        }
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}

fn merge<U: Update>(total: &mut Vec<u8>, other: &[u8]) {
    const { assert!(size_of::<U>() > 0, "a reduction carries a value") };
    let [a, b] = [total, other].map(bytemuck::pod_collect_to_vec::<u8, U>);
    let merged: Vec<U> = a.into_iter().zip(b).map(|(a, b)| a.merge(b)).collect();
    *total = bytemuck::cast_slice(&merged).to_vec();
}
