//! What the operating system lets a node's threads do. Under a simulation it lets them do everything.

use std::time::Duration;

use crate::Workers;

impl Workers {
    /// How many of the compute threads can run at once now. The affinity or the quota may have changed since they
    /// were started.
    pub fn usable_cores(&self) -> usize {
        match self.threads() {
            1 => 1,
            threads => std::thread::available_parallelism().map_or(threads, |cores| threads.min(cores.get())),
        }
    }

    /// For how long all threads of the process have run. No thread spins while it waits, so all of that is work.
    pub fn processor_time(&self) -> Duration {
        if self.is_simulated() {
            return Duration::ZERO;
        }
        let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
        Duration::try_from(time).unwrap_or_default()
    }

    /// For how long the calling thread has been running, or waiting in a run queue, since it started. A delay that
    /// this does not explain is not due to load. It is `None` if the system does not say.
    pub fn runnable_time(&self) -> Option<Duration> {
        if self.is_simulated() {
            return Some(Duration::ZERO);
        }
        let text = std::fs::read_to_string("/proc/thread-self/schedstat").ok()?;
        let mut fields = text.split_whitespace().map(|field| field.parse::<u64>().ok());
        let running = fields.next()??;
        let waiting = fields.next()??;
        // A kernel that keeps no such statistics prints zeros.
        (running > 0).then(|| Duration::from_nanos(running + waiting))
    }
}
