//! Beginning the next step's traffic while the masters are still being settled, so that the links do not wait for the cores.
//!
//! Masters are settled in order, and a batch whose slots start at terminals can leave as soon as the last of its masters is. What
//! arrives meanwhile cannot be read yet, because the sums still need the slots' old values. It is held as it came, within a bound.
//! Nothing here waits: whatever finds no room is left to the step itself.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use phantom_transport::Exchange;

use super::traffic::{Left, Scratch, Step};
use super::trend::Trends;

/// What has been done of the next step.
#[derive(Default)]
pub(super) struct Ahead {
    sent: Mutex<Sent>,
    /// The batches that have come, each with its sender.
    arrived: Mutex<Vec<(usize, Vec<u8>)>>,
    arrived_bytes: AtomicUsize,
}

#[derive(Default)]
struct Sent {
    /// How many of the route's [early](super::route::Route::early) batches have left.
    count: usize,
    trends: Trends,
}

impl Ahead {
    /// Sends what it can of a `step` whose first so many masters are `settled`, and holds up to so many `bytes` of what has come.
    pub fn go(&self, step: &Step, settled: usize, bytes: usize, scratch: &mut Scratch, exchange: &Exchange) {
        while exchange.has_room()
            && let Some((batch, trends)) = self.take(step, settled)
        {
            step.send(batch, &trends, scratch, exchange);
        }
        while self.arrived_bytes.load(Relaxed) < bytes
            && let Some(batch) = exchange.try_receive()
        {
            self.arrived_bytes.fetch_add(batch.len(), Relaxed);
            let held = (batch.from, batch.to_vec());
            self.arrived.lock().push(held);
        }
    }

    /// The next batch, if it is ready.
    fn take(&self, step: &Step, settled: usize) -> Option<(usize, Trends)> {
        let mut sent = self.sent.lock();
        let waiting = &step.route.early[sent.count..];
        let ready = &waiting[..waiting.partition_point(|&(masters, _)| masters <= settled)];
        let &(_, batch) = ready.first()?;
        sent.count += 1;
        // The first masters are hubs, whose trends are not those of the rest.
        if sent.count.is_power_of_two() {
            // SAFETY: no thread has taken any of those batches, and none can while the lock is held.
            sent.trends = unsafe { step.fit_trends(&Vec::from_iter(ready.iter().map(|&(_, batch)| batch))) };
        }
        Some((batch, sent.trends))
    }

    /// What it has not done of a step.
    pub fn finish(self, step: &Step) -> Left {
        let mut is_left = vec![true; step.route.batches.len()];
        step.route.early[..self.sent.into_inner().count]
            .iter()
            .for_each(|&(_, batch)| is_left[batch] = false);
        let batches = (0..is_left.len()).filter(|&batch| is_left[batch]).collect();
        Left { batches, arrived: self.arrived.into_inner() }
    }
}
