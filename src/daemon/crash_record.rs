//! Lets a node tell, when it starts again, whether its last process crashed or was stopped from outside.
//!
//! The record is a file that begins with how many processes the kernel had killed for their memory. A process
//! that aborts adds a mark. One that is killed for its memory cannot, but the kernel's count has then risen. The count is
//! the whole host's, so a process keeps it up to date: a kill that it has outlived was another's. So is any kill
//! after it was told to stop, which it marks too.

use std::fs::{self, File};
use std::io::Write;
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};
use std::thread;
use std::time::Duration;

use libc::c_int;

const ABORTED: &str = "aborted";
const STOPPED: &str = "stopped";
/// How often the kernel's count is read.
const INTERVAL: Duration = Duration::from_millis(500);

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

/// Says how the last process in this folder crashed, if it did, and starts recording for this one.
pub fn open(dir: &Path) -> Option<String> {
    let path = dir.join("black-box");
    let kills = memory_kills();
    let crash = fs::read_to_string(&path).ok().and_then(|record| crash_in(&record, &kills));
    // A node whose disk is full can still serve what it has.
    let created =
        phantom_runtime::private::file_options().write(true).create(true).truncate(true).open(&path);
    if let Ok(file) = created.and_then(|mut file| file.write_all(heading(&kills).as_bytes()).map(|()| file)) {
        let file: &File = Box::leak(Box::new(file));
        RECORD.store(file.as_raw_fd(), Relaxed);
        let readings = std::iter::repeat_with(|| {
            thread::sleep(INTERVAL);
            memory_kills()
        });
        // It has a thread of its own, because the disk may hang.
        let _ =
            thread::Builder::new().name("crash-record".into()).spawn(move || follow(file, kills, readings));
    }
    FATAL_SIGNALS.into_iter().for_each(|(signal, _)| mark_on_signal(signal));
    mark_on_signal(libc::SIGTERM);
    crash.map(String::from)
}

/// The record's first line. It is always as long, so that it can be written again in front of a mark.
fn heading(kills: &str) -> String {
    format!("{kills:64}\n")
}

/// Writes down each new count once it has been read twice. The first time, it might be of this process's own death.
fn follow(record: &File, mut written: String, readings: impl Iterator<Item = String>) {
    let mut last = written.clone();
    for kills in readings {
        if kills == last && kills != written && record.write_all_at(heading(&kills).as_bytes(), 0).is_ok() {
            written.clone_from(&kills);
        }
        last = kills;
    }
}

/// Why the process that wrote this record crashed, if it did.
fn crash_in(record: &str, kills_now: &str) -> Option<&'static str> {
    let (kills_then, mark) = record.split_once('\n')?;
    let (boot_then, count_then) = kills_then.split_once(' ')?;
    let (boot_now, count_now) = kills_now.split_once(' ')?;
    if mark.contains(ABORTED) {
        Some("it aborted, and its log says why")
    } else if !mark.contains(STOPPED) && boot_then == boot_now && count_then.trim_end() != count_now {
        Some("its machine ran out of memory; set a --memory that the machine can give")
    } else {
        None
    }
}

/// Which boot of the machine this is, and how many processes have been killed in it for their memory.
fn memory_kills() -> String {
    let read = |file| fs::read_to_string(file).unwrap_or_default();
    let boot = read("/proc/sys/kernel/random/boot_id");
    let counters = read("/proc/vmstat");
    let kills = counters.lines().find_map(|line| line.strip_prefix("oom_kill "));
    format!("{} {}", boot.trim(), kills.unwrap_or_default())
}

fn mark_on_signal(signal: c_int) {
    extern "C" fn mark_and_die(signal: c_int) {
        let reason =
            FATAL_SIGNALS.iter().find(|(fatal, _)| *fatal == signal).map_or("", |(_, reason)| reason);
        let mark = if signal == libc::SIGTERM { STOPPED } else { ABORTED };
        // SAFETY: these calls are allowed in a signal handler, and neither descriptor is ever closed.
        unsafe {
            libc::write(RECORD.load(Relaxed), mark.as_ptr().cast(), mark.len());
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

    #[test]
    fn a_kill_is_put_down_to_memory_only_if_the_kernel_has_counted_one_since() {
        let verdicts = ["boot 3", "boot 4", "reboot 0"].map(|now| crash_in("boot 3\n", now).is_some());
        assert_eq!(verdicts, [false, true, false]);
    }

    #[test]
    fn a_process_that_was_told_to_stop_has_not_crashed_whatever_is_killed_while_it_is_down() {
        assert_eq!(crash_in("boot 3\nstopped", "boot 4"), None);
    }

    #[test]
    fn a_kill_that_the_process_has_outlived_is_not_taken_for_its_own() {
        let is_blamed_after = |readings: &[&str], now| {
            let mut file = tempfile::NamedTempFile::new().unwrap();
            file.write_all(heading("boot 9").as_bytes()).unwrap();
            follow(file.as_file(), "boot 9".into(), readings.iter().map(|&kills| kills.into()));
            crash_in(&fs::read_to_string(file.path()).unwrap(), now).is_some()
        };
        assert!(!is_blamed_after(&["boot 9", "boot 10", "boot 10"], "boot 10"));
        assert!(is_blamed_after(&["boot 9", "boot 10"], "boot 10"));
        assert!(is_blamed_after(&["boot 10", "boot 10"], "boot 11"));
    }
}
