//! What the operating system lets a node's threads do. Under a simulation it lets them do everything.

use std::time::Duration;

use crate::Workers;

/// Cores that want less than this share of the time have too few ticks to show how many are stolen.
const LEAST_WANTED: f64 = 0.1;

/// Counts of the system's clock ticks, from which two readings tell how busy a node's cores were between them.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct CoreTimes {
    /// For which the process has run, for each core that its compute threads can use.
    own: f64,
    /// For which the cores that it may run on have had other things to do than idle or run niced programs, on average.
    taken: f64,
    /// For which those cores have wanted to run at all, and the part of that which a virtual machine's host has denied them.
    wanted: f64,
    stolen: f64,
    /// That have passed.
    elapsed: f64,
    /// How many cores the host has, whether or not the process may run on them.
    pub host_cores: usize,
}

impl CoreTimes {
    /// The share of the time for which more work would have found no core: because the node's own threads were
    /// running, or because other processes had the cores, such as other nodes or the host's network.
    pub fn busy_since(self, earlier: Self) -> f64 {
        let busy = (self.own - earlier.own).max(self.taken - earlier.taken);
        (busy / (self.elapsed - earlier.elapsed).max(1.0)).clamp(0.0, 1.0)
    }

    /// The share of the time that the cores wanted which their host gave to others, unless they were nearly idle.
    pub fn stolen_since(self, earlier: Self) -> Option<f64> {
        let wanted = self.wanted - earlier.wanted;
        (wanted > LEAST_WANTED * (self.elapsed - earlier.elapsed))
            .then(|| ((self.stolen - earlier.stolen) / wanted).clamp(0.0, 1.0))
    }

    /// Reads the texts of `/proc/stat`, `/proc/self/stat` and `/proc/self/status`.
    fn parse(host: &str, process: &str, status: &str, usable_cores: usize) -> Option<Self> {
        let number = |text: &str| text.parse::<u64>().ok();
        // The command's name may hold spaces, and the two times are the twelfth and thirteenth fields after it.
        let own: Option<u64> =
            process.rsplit_once(')')?.1.split_whitespace().skip(11).take(2).map(number).sum();
        let allowed = status.lines().find_map(|line| line.strip_prefix("Cpus_allowed_list:"))?.trim();
        let range = |range: &str| {
            let (first, last) = range.split_once('-').unwrap_or((range, range));
            Some(number(first)?..=number(last)?)
        };
        let allowed: Vec<_> = allowed.split(',').map(range).collect::<Option<_>>()?;

        let mut times = Self::default();
        let mut cores = 0.0;
        for line in host.lines().filter_map(|line| line.strip_prefix("cpu")).skip(1) {
            let fields: Vec<_> = line.split_whitespace().map(number).collect::<Option<_>>()?;
            let [core, user, nice, system, idle, disk_wait, hard, soft, stolen, ..] = fields[..] else {
                return None;
            };
            times.host_cores += 1;
            if allowed.iter().any(|range| range.contains(&core)) {
                let taken = user + system + hard + soft + stolen;
                times.taken += taken as f64;
                times.wanted += (taken + nice) as f64;
                times.stolen += stolen as f64;
                times.elapsed += (taken + nice + idle + disk_wait) as f64;
                cores += 1.0;
            }
        }
        let own = own? as f64 / usable_cores as f64;
        let [taken, wanted, stolen, elapsed] =
            [times.taken, times.wanted, times.stolen, times.elapsed].map(|ticks| ticks / cores);
        (cores > 0.0).then_some(Self { own, taken, wanted, stolen, elapsed, ..times })
    }
}

impl Workers {
    /// It is `None` if the system does not say. Simulated cores are always idle.
    pub fn core_times(&self) -> Option<CoreTimes> {
        if self.is_simulated() {
            return Some(CoreTimes::default());
        }
        let read = |path| std::fs::read_to_string(path).ok();
        let host = read("/proc/stat")?;
        CoreTimes::parse(&host, &read("/proc/self/stat")?, &read("/proc/self/status")?, self.usable_cores())
    }

    /// How many of the compute threads can run at once now. The affinity or the quota may have changed since they
    /// were started.
    pub fn usable_cores(&self) -> usize {
        match self.threads() {
            1 => 1,
            threads => std::thread::available_parallelism().map_or(threads, |cores| threads.min(cores.get())),
        }
    }

    /// For how long all threads of the process have run. Idle ones sleep at once, so none of that is spinning.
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

#[cfg(test)]
mod tests {
    use super::*;

    /// A node of two threads on cores 1 and 2, after `elapsed` ticks. Core 0 is always busy.
    fn times(own: u64, others: u64, elapsed: u64) -> CoreTimes {
        let taken = own / 2 + others;
        let core = format!("{taken} 0 0 {} 0 0 0 0 0 0", elapsed - taken);
        let host = format!("cpu  9 9 9\ncpu0 {elapsed} 0 0 0 0 0 0 0 0 0\ncpu1 {core}\ncpu2 {core}\nintr 5");
        let process = format!("7 (a b) S 1 1 1 0 -1 0 0 0 0 0 {own} 0 0 0");
        CoreTimes::parse(&host, &process, "Name:\tx\nCpus_allowed_list:\t1-2,9\n", 2).unwrap()
    }

    #[test]
    fn cores_are_busy_whether_the_node_or_another_process_has_them() {
        let start = times(0, 0, 0);
        assert_eq!(times(50, 0, 100).busy_since(start), 0.25);
        assert_eq!(times(50, 75, 100).busy_since(start), 1.0);
    }

    #[test]
    fn stolen_time_is_a_share_of_what_the_cores_wanted_unless_they_were_idle() {
        let after = |core: &str| {
            let process = "7 (a) S 1 1 1 0 -1 0 0 0 0 0 0 0 0 0";
            CoreTimes::parse(&format!("cpu  9\ncpu0 {core}"), process, "Cpus_allowed_list:\t0\n", 1).unwrap()
        };
        assert_eq!(after("20 5 5 60 0 0 0 10 0 0").stolen_since(CoreTimes::default()), Some(0.25));
        assert_eq!(after("1 0 0 98 0 0 0 1 0 0").stolen_since(CoreTimes::default()), None);
    }
}
