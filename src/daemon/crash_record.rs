//! Lets a node tell, when it starts again, whether its last process crashed or was stopped from outside.
//!
//! The record is a file. A process that aborts, or is told to stop, adds a mark to it. One that is killed cannot, whether
//! by an operator or by the kernel for its memory. So a process keeps a [`Reading`] at the head of the file, and the next
//! compares that with its own. The kernel's count of kills is the whole host's, and a rise of it is never enough: something
//! must also point at this process, or it must have come with several of its deaths in a row.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};
use std::time::Duration;

use libc::c_int;
use phantom_runtime::Workers;
use serde::{Deserialize, Serialize};

use super::memory_kills::{self, Cgroup};

const ABORTED: &str = "aborted";
const STOPPED: &str = "stopped";
/// One kill of another program may coincide with a kill from outside. So many in a row are taken for no coincidence.
const COINCIDENCES: u8 = 3;
/// Readings are taken often enough to see a process coming that takes memory at this rate, within these limits.
const FASTEST_GROWTH: f64 = 8e9;
const SHORTEST_INTERVAL: Duration = Duration::from_millis(25);
const LONGEST_INTERVAL: Duration = Duration::from_millis(500);

/// The signals of a crash, and what the log says of each. A panic and a failed allocation both end in `SIGABRT`.
const FATAL_SIGNALS: [(c_int, &str); 5] = [
    (libc::SIGABRT, "fatal: SIGABRT; a panic or a failed allocation is described above\n"),
    (libc::SIGSEGV, "fatal: SIGSEGV, from a stack overflow or a bad address\n"),
    (libc::SIGBUS, "fatal: SIGBUS, from memory or a mapped file that cannot be read\n"),
    (libc::SIGILL, "fatal: SIGILL; this processor may lack an instruction that the build uses\n"),
    (libc::SIGFPE, "fatal: SIGFPE, from an arithmetic fault\n"),
];

/// The record's descriptor, for the signal handler.
static RECORD: AtomicI32 = AtomicI32::new(-1);

/// How a process stood with the kernel at one moment.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Reading {
    boot: String,
    host_kills: Option<u64>,
    /// Which control group it was in, and the kills in that.
    cgroup_kills: Option<(u64, u64)>,
    id_in_log: Option<u32>,
    /// Whether it had most of that group's memory.
    fills_cgroup: bool,
    /// Whether it held as much memory as was left, on the host or under any group's limit.
    is_near_limit: bool,
    /// How many processes before it in a row may have been killed for their memory, though nothing showed it.
    #[serde(default)]
    doubtful_deaths: u8,
}

impl Reading {
    /// Also says when to take the next.
    fn take(cgroup: Option<&Cgroup>) -> (Self, Duration) {
        let resident = memory_kills::resident();
        let headroom = memory_kills::headroom(cgroup);
        let reading = Self {
            boot: memory_kills::boot(),
            host_kills: memory_kills::on_host(),
            cgroup_kills: cgroup.and_then(Cgroup::kills),
            id_in_log: memory_kills::id_in_log(),
            fills_cgroup: cgroup.and_then(Cgroup::held).is_some_and(|held| resident >= held / 2),
            is_near_limit: resident >= headroom,
            doubtful_deaths: 0,
        };
        let seconds = if reading.is_near_limit { 1.0 } else { headroom as f64 / FASTEST_GROWTH };
        (reading, Duration::from_secs_f64(seconds).clamp(SHORTEST_INTERVAL, LONGEST_INTERVAL))
    }

    /// The record's first two lines. They are always as long, so that they can be written again in front of a mark.
    /// Earlier builds read only the first.
    fn heading(&self) -> String {
        let first =
            format!("{} {}", self.boot, self.host_kills.map_or(String::new(), |kills| kills.to_string()));
        format!("{first:64}\n{:256}\n", serde_json::to_string(self).expect("it is plain data"))
    }

    /// What to write down, if this reading follows the `last`. A count must be read twice: the first time, it might be of
    /// this process's own death.
    fn confirmed_by(&self, last: &Self, written: &Self) -> Self {
        let is_outlived = (self.host_kills, self.cgroup_kills) == (last.host_kills, last.cgroup_kills);
        let Self { host_kills, cgroup_kills, .. } = *if is_outlived { self } else { written };
        Self { host_kills, cgroup_kills, doubtful_deaths: written.doubtful_deaths, ..self.clone() }
    }

    /// Whether the process that took this as its last was killed for its memory. The kernel's log has the last word, if it
    /// names all the `victims` since. The next best is a control group that has outlasted the process. If neither can tell,
    /// the doubt is counted in the reading of `now`.
    fn ended_in_kill(&self, now: &mut Self, victims: impl FnOnce() -> Vec<u32>) -> bool {
        let kills = now.host_kills.unwrap_or(0).saturating_sub(self.host_kills.unwrap_or(0)) as usize;
        if now.boot != self.boot || kills == 0 {
            return false;
        }
        if let Some(id) = self.id_in_log
            && let victims = victims()
            && victims.len() >= kills
        {
            return victims[victims.len() - kills..].contains(&id);
        }
        match self.cgroup_kills.zip(now.cgroup_kills).filter(|((then, _), (now, _))| then == now) {
            Some(((_, then), (_, now))) => now > then && (self.fills_cgroup || self.is_near_limit),
            None => {
                now.doubtful_deaths = self.doubtful_deaths.saturating_add(1);
                self.is_near_limit || now.doubtful_deaths >= COINCIDENCES
            }
        }
    }
}

/// Says how the last process in this folder crashed, if it did, and starts recording for this one.
pub fn open(dir: &Path, workers: &Workers) -> Option<String> {
    let path = dir.join("black-box");
    let cgroup = Cgroup::own();
    let (mut now, _) = Reading::take(cgroup.as_ref());
    let crash =
        fs::read_to_string(&path).ok().and_then(|record| crash_in(&record, &mut now, memory_kills::victims));
    // A node whose disk is full can still serve what it has.
    let created =
        phantom_runtime::private::file_options().write(true).create(true).truncate(true).open(&path);
    if let Ok(file) = created.and_then(|mut file| file.write_all(now.heading().as_bytes()).map(|()| file)) {
        let file: &File = Box::leak(Box::new(file));
        RECORD.store(file.as_raw_fd(), Relaxed);
        tokio::spawn(follow(file, now, cgroup, workers.without_queueing()));
    }
    FATAL_SIGNALS.into_iter().for_each(|(signal, _)| mark_on_signal(signal));
    crash.map(String::from)
}

/// Keeps the record up to date. The kernel answers a reading from memory, but the disk may hang.
async fn follow(record: &'static File, mut written: Reading, cgroup: Option<Cgroup>, workers: Workers) {
    let mut last = written.clone();
    loop {
        let (reading, interval) = Reading::take(cgroup.as_ref());
        let confirmed = reading.confirmed_by(&last, &written);
        if confirmed != written {
            let heading = confirmed.heading();
            if workers.blocking(move || record.write_all_at(heading.as_bytes(), 0)).await.is_ok() {
                written = confirmed;
            }
        }
        last = reading;
        tokio::time::sleep(interval).await;
    }
}

/// Why the process that wrote this record crashed, if it did.
fn crash_in(record: &str, now: &mut Reading, victims: impl FnOnce() -> Vec<u32>) -> Option<&'static str> {
    if record.contains(ABORTED) {
        return Some("it aborted, and its log says why");
    }
    let then: Reading = serde_json::from_str(record.lines().nth(1)?).ok()?;
    (!record.contains(STOPPED) && then.ended_in_kill(now, victims))
        .then_some("its machine ran out of memory; set a --memory that the machine can give")
}

/// Notes that this process has been told to stop, if it keeps a record. A signal handler may call this.
pub fn mark_stopped() {
    // SAFETY: the descriptor is never closed, and writing to none only fails.
    unsafe { libc::write(RECORD.load(Relaxed), STOPPED.as_ptr().cast(), STOPPED.len()) };
}

fn mark_on_signal(signal: c_int) {
    extern "C" fn mark_and_die(signal: c_int) {
        let reason =
            FATAL_SIGNALS.iter().find(|(fatal, _)| *fatal == signal).map_or("", |(_, reason)| reason);
        // SAFETY: these calls are allowed in a signal handler, and neither descriptor is ever closed.
        unsafe {
            libc::write(RECORD.load(Relaxed), ABORTED.as_ptr().cast(), ABORTED.len());
            libc::write(libc::STDERR_FILENO, reason.as_ptr().cast(), reason.len());
            libc::raise(signal);
        }
    }
    // SAFETY: zeros are a valid action with an empty mask, and the handler has the signature that its flags imply.
    unsafe {
        let mut action: libc::sigaction = std::mem::zeroed();
        action.sa_sigaction = mark_and_die as extern "C" fn(c_int) as usize;
        action.sa_flags = libc::SA_RESETHAND | libc::SA_ONSTACK;
        libc::sigaction(signal, &action, std::ptr::null_mut());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn with_kills(kills: u64) -> Reading {
        Reading { boot: "boot".into(), host_kills: Some(kills), ..Reading::default() }
    }

    fn near_limit(kills: u64) -> Reading {
        Reading { is_near_limit: true, ..with_kills(kills) }
    }

    fn is_blamed(then: &Reading, now: &Reading, victims: &[u32]) -> bool {
        crash_in(&then.heading(), &mut now.clone(), || victims.to_vec()).is_some()
    }

    #[test]
    fn a_kill_is_put_down_to_memory_only_if_the_kernel_has_counted_one_since() {
        let rebooted = Reading { boot: "reboot".into(), ..with_kills(4) };
        let verdicts =
            [with_kills(3), with_kills(4), rebooted].map(|now| is_blamed(&near_limit(3), &now, &[]));
        assert_eq!(verdicts, [false, true, false]);
    }

    #[test]
    fn a_process_with_memory_to_spare_does_not_take_anothers_kill_for_its_own() {
        assert!(!is_blamed(&with_kills(3), &with_kills(4), &[]));
    }

    #[test]
    fn kills_in_a_row_under_a_limit_that_a_new_container_cannot_see_are_put_down_to_memory() {
        let in_group = |group, kills| Reading {
            cgroup_kills: Some((group, 0)),
            fills_cgroup: true,
            ..with_kills(kills)
        };
        let mut written = in_group(0, 3);
        let mut group = 0;
        let verdicts = [4, 5, 6, 7, 7, 8].map(|kills| {
            group += 1;
            let mut now = in_group(group, kills);
            let is_blamed = crash_in(&written.heading(), &mut now, Vec::new).is_some();
            written = in_group(group, kills).confirmed_by(&now, &now);
            is_blamed
        });
        assert_eq!(verdicts, [false, false, true, true, false, false]);
    }

    #[test]
    fn the_kernels_log_decides_if_it_names_every_victim_since() {
        let named = |reading| Reading { id_in_log: Some(7), ..reading };
        assert!(is_blamed(&named(with_kills(3)), &with_kills(5), &[5, 7, 9]));
        assert!(!is_blamed(&named(near_limit(3)), &with_kills(5), &[7, 8, 9]));
        assert!(is_blamed(&named(near_limit(3)), &with_kills(5), &[9]));
    }

    #[test]
    fn a_control_group_that_outlasts_the_process_says_whether_the_kill_was_in_it() {
        let in_group = |group, kills, reading| Reading { cgroup_kills: Some((group, kills)), ..reading };
        let alone = in_group(1, 0, Reading { fills_cgroup: true, ..with_kills(3) });
        assert!(is_blamed(&alone, &in_group(1, 1, with_kills(4)), &[]));
        assert!(!is_blamed(&in_group(1, 0, with_kills(3)), &in_group(1, 1, with_kills(4)), &[]));
        assert!(!is_blamed(&in_group(1, 0, near_limit(3)), &in_group(1, 0, with_kills(4)), &[]));
        assert!(is_blamed(&in_group(1, 0, near_limit(3)), &in_group(2, 0, with_kills(4)), &[]));
    }

    #[test]
    fn a_process_that_was_told_to_stop_has_not_crashed_whatever_is_killed_while_it_is_down() {
        assert_eq!(crash_in(&(near_limit(3).heading() + STOPPED), &mut with_kills(4), Vec::new), None);
    }

    #[test]
    fn an_earlier_builds_record_still_tells_of_an_abort() {
        assert!(crash_in("boot 3\naborted", &mut with_kills(3), Vec::new).is_some());
    }

    #[test]
    fn a_heading_is_as_long_whatever_it_says() {
        let longest = Reading {
            boot: "0".repeat(36),
            cgroup_kills: Some((u64::MAX, u64::MAX)),
            id_in_log: Some(u32::MAX),
            doubtful_deaths: u8::MAX,
            ..with_kills(u64::MAX)
        };
        assert_eq!(longest.heading().len(), Reading::default().heading().len());
    }

    #[test]
    fn a_kill_that_the_process_has_outlived_is_not_taken_for_its_own() {
        let is_blamed_after = |readings: &[u64], now| {
            let mut written = near_limit(9);
            let mut last = written.clone();
            for reading in readings.iter().map(|&kills| near_limit(kills)) {
                written = reading.confirmed_by(&last, &written);
                last = reading;
            }
            is_blamed(&written, &with_kills(now), &[])
        };
        assert!(!is_blamed_after(&[9, 10, 10], 10));
        assert!(is_blamed_after(&[9, 10], 10));
        assert!(is_blamed_after(&[10, 10], 11));
    }
}
