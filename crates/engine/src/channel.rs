//! A pass's connection to the other nodes: typed barriers on the superstep loop, and an account of their time.

use std::time::Duration;

pub(crate) use phantom_bsp::Traffic;
use phantom_bsp::{Costs, Driver};
use phantom_format::pass::{PassReport, Step};
use phantom_transport::{Broken, Exchange};
use tokio::time::Instant;

use crate::merge::{Merge, merge_bytes};

pub(crate) struct Silence;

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
/// Miri can run only tiny graphs, and has to see threads at work on those.
pub(crate) const WORTH_FORKING: usize = if cfg!(miri) { 8 } else { 8192 };

/// A pass's exchange, and the account of where its time went.
pub(crate) struct Channel {
    /// Absent in a rehearsal.
    driver: Option<Driver>,
    pub report: PassReport,
    /// How long this node waited at the barrier of the last superstep.
    pub last_wait: Duration,
    /// Whether some batches of the next barrier may have been sent or received already.
    is_ahead: bool,
    began: Instant,
    step_began: Instant,
}

impl Channel {
    pub fn new(driver: Option<Driver>) -> Self {
        let now = Instant::now();
        Self {
            driver,
            report: PassReport::default(),
            last_wait: Duration::ZERO,
            is_ahead: false,
            began: now,
            step_began: now,
        }
    }

    /// Merges values, item by item, across the cluster. It takes a barrier for each 32 KiB of them.
    pub async fn reduce<M: Merge>(&mut self, values: &[M]) -> Result<Vec<M>, Broken> {
        let mut total = Vec::with_capacity(values.len());
        for chunk in values.chunks((32usize << 10).div_ceil(size_of::<M>())) {
            total.extend(self.exchange(&Silence, chunk).await?);
        }
        Ok(total)
    }

    /// Sends and receives all of the traffic, and merges `values` across the cluster at its barrier.
    pub async fn exchange<M: Merge>(
        &mut self,
        traffic: &impl Traffic,
        values: &[M],
    ) -> Result<Vec<M>, Broken> {
        assert!(!self.is_ahead, "a superstep that was begun ahead is the next to end");
        // A pass is stopped at an await, and one with no peer to wait for would never reach any.
        tokio::task::yield_now().await;
        let values = bytemuck::cast_slice(values).to_vec();
        let total = self.driver().superstep(traffic, values, merge_bytes::<M>).await?;
        Ok(bytemuck::pod_collect_to_vec(&total))
    }

    /// Lets the caller begin the traffic of the next barrier, if there is any other node. Every node must do so.
    pub fn begin_ahead(&mut self) -> Option<Exchange> {
        self.is_ahead = true;
        Some(self.driver().exchange().clone()).filter(|exchange| exchange.size() > 1)
    }

    /// Must come before that barrier, with the bytes that have been received for it.
    pub fn end_ahead(&mut self, received_bytes: usize) {
        self.is_ahead = false;
        self.driver().count(Costs { received_bytes: received_bytes as u64, ..Costs::default() });
    }

    fn driver(&mut self) -> &mut Driver {
        self.driver.as_mut().expect("a rehearsal never reaches the network")
    }

    pub fn end_superstep(&mut self) {
        let now = Instant::now();
        let costs = self.driver().take_costs();
        self.last_wait = costs.barrier_wait;
        let mut step = Step {
            transfer_micros: micros(costs.send_wait),
            barrier_micros: micros(costs.barrier_wait),
            received_bytes: costs.received_bytes,
            spilled_bytes: costs.late_bytes,
            ..Step::default()
        };
        step.compute_micros =
            micros(now - self.step_began).saturating_sub(step.transfer_micros + step.barrier_micros);
        step.last_node = self.driver().exchange().stats().last_to_arrive as u32;
        self.report.add(step);
        self.step_began = now;
    }

    /// What the pass has cost so far.
    pub fn cost(&mut self) -> PassReport {
        let stats = self.driver().exchange().stats();
        PassReport {
            bytes_sent: stats.bytes_sent,
            buffer_bytes: stats.peak_buffer_bytes,
            run_micros: micros(self.began.elapsed()),
            compute_micros: micros(self.step_began - self.began),
            ..self.report.clone()
        }
    }
}

fn micros(time: Duration) -> u64 {
    time.as_micros() as u64
}
