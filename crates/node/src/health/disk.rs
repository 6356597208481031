//! Measures the disk by writing and syncing one small file again and again.
//!
//! A sync may wait behind everything else that the node has written. So the lower bound counts only the bytes of this
//! file, and the upper bound supposes that the disk also wrote the whole queue in that time.
//!
//! A starved host must not make a sound disk look slow. So the upper bound counts only the time in which the disk was
//! waited for, less that in which the writing thread ran or stood in a run queue.

#![expect(clippy::disallowed_methods, reason = "a measurement must not queue, and has a deadline of its own")]

use std::io;
use std::sync::Arc;
use std::time::Duration;

use phantom_protocol::Speed;
use phantom_runtime::Workers;
use phantom_storage::disk::File;
use phantom_storage::{Disk, PROBE_FILE};
use tokio::time::timeout;

use crate::meter::{Mark, MeteredDisk};

const BLOCK_BYTES: usize = 64 << 10;
const STEP_BYTES: u64 = 2 << 20;
const MOST_STEPS: usize = 8;
const LONGEST: Duration = Duration::from_millis(400);
/// A disk that has kept one call waiting for this long is measured by that call, and given nothing more to do.
const STUCK: Duration = Duration::from_millis(400);

/// The disk's speed, unless it refuses to write.
pub async fn measure(disk: &Arc<MeteredDisk>, workers: &Workers, enough: f64) -> Option<Speed> {
    if let Some(call) = disk.oldest_call().filter(|call| call.at.elapsed() >= STUCK) {
        return Some(Speed { at_least: 0.0, at_most: most_since(disk, call, call.at.elapsed()) });
    }
    let workers = &workers.without_queueing();
    // One for the start of each step, of which all but the last are complete.
    let mut marks = vec![disk.mark()];
    // By each of those, for how long the disk had been waited for, and the steps had been runnable.
    let mut times = vec![(disk.totals().wait, Duration::ZERO)];
    let write = async {
        let file = create(disk.clone(), workers).await?;
        while marks.len() <= MOST_STEPS {
            let started = marks[marks.len() - 1];
            let file = file.clone();
            let clock = workers.clone();
            let runnable = workers.blocking(move || timed_step(&*file, &clock)).await?;
            marks.push(disk.mark());
            times.push((disk.totals().wait, times[times.len() - 1].1 + runnable));
            if rate_since(started, STEP_BYTES) >= enough {
                break;
            }
        }
        // Closing it frees its blocks, which may wait for the disk.
        let workers = workers.clone();
        tokio::spawn(async move { workers.blocking(move || drop(file)).await });
        io::Result::Ok(())
    };
    if let Ok(outcome) = timeout(LONGEST, write).await {
        outcome.ok()?;
    }
    // A throttled disk lets a first burst through, so the earlier half of the steps does not count.
    let steps = marks.len() - 1;
    let from = marks[steps / 2];
    let at_least = rate_since(from, (steps - steps / 2) as u64 * STEP_BYTES);
    let (waited_before, runnable_before) = times[steps / 2];
    let waited = (disk.totals().wait - waited_before).saturating_sub(times[steps].1 - runnable_before);
    Some(Speed { at_least, at_most: most_since(disk, from, waited).max(at_least) })
}

async fn create(disk: Arc<MeteredDisk>, workers: &Workers) -> io::Result<Arc<dyn File>> {
    let create = move || {
        let file = disk.create(PROBE_FILE)?;
        disk.remove(PROBE_FILE)?;
        Ok(file.into())
    };
    workers.blocking(create).await
}

/// Returns for how long the thread was runnable meanwhile.
fn timed_step(file: &dyn File, workers: &Workers) -> io::Result<Duration> {
    let before = workers.runnable_time();
    write_and_sync(file)?;
    let times = workers.runnable_time().zip(before);
    Ok(times.map_or(Duration::ZERO, |(after, before)| after.saturating_sub(before)))
}

fn write_and_sync(file: &dyn File) -> io::Result<()> {
    // Some disks do not write what they can compress.
    let mut noise = blake3::Hasher::new().finalize_xof();
    let mut block = vec![0; BLOCK_BYTES];
    noise.fill(&mut block);
    (0..STEP_BYTES).step_by(BLOCK_BYTES).try_for_each(|offset| file.write_at(offset, &block))?;
    file.sync()
}

/// The speed at which the disk would in this `time` have written all that was queued at `mark`, and all that came since.
fn most_since(disk: &MeteredDisk, mark: Mark, time: Duration) -> f64 {
    (disk.totals().written - mark.settled).max(STEP_BYTES) as f64 / time.as_secs_f64().max(1e-6)
}

fn rate_since(mark: Mark, bytes: u64) -> f64 {
    bytes as f64 / mark.at.elapsed().as_secs_f64().max(1e-6)
}

#[cfg(test)]
mod tests {
    use phantom_storage::MemoryDisk;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[test]
    fn a_disk_is_not_blamed_for_a_thread_that_does_not_get_to_call_it() {
        Workers::node_runtime(1).enable_all().build().unwrap().block_on(async {
            let workers = Workers::of_node(1);
            let (_sender, receiver) = std::sync::mpsc::channel::<()>();
            let (has_begun, beginning) = tokio::sync::oneshot::channel();
            let reserved = workers.without_queueing();
            tokio::spawn(
                async move { reserved.blocking(move || (has_begun.send(()), receiver.recv())).await },
            );
            beginning.await.unwrap();

            let disk = Arc::new(MeteredDisk::new(Arc::new(MemoryDisk::default())));
            let speed = measure(&disk, &workers, f64::INFINITY).await.unwrap();
            assert!(speed.at_most > 1e9, "{speed:?}");
        });
    }

    #[test]
    fn a_disk_is_measured_while_other_calls_hold_every_thread_that_they_may() {
        Workers::node_runtime(1).enable_all().build().unwrap().block_on(async {
            let workers = Workers::of_node(1);
            // Each call lasts until its sender is dropped.
            let hold_a_thread = |_| {
                let (sender, receiver) = std::sync::mpsc::channel::<()>();
                let workers = workers.clone();
                tokio::spawn(async move { workers.blocking(move || receiver.recv()).await });
                sender
            };
            let _senders = Vec::from_iter((0..20).map(hold_a_thread));
            tokio::task::yield_now().await;

            let disk = Arc::new(MeteredDisk::new(Arc::new(MemoryDisk::default())));
            let began = Instant::now();
            while disk.totals().synced == 0 {
                assert!(began.elapsed() < Duration::from_secs(60), "the measurement never reaches the disk");
                measure(&disk, &workers, 0.0).await;
                sleep(Duration::from_millis(1)).await;
            }
        });
    }
}
