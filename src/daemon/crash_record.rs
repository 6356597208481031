//! Lets a node tell, when it starts again, whether its last process crashed or was stopped from outside.
//!
//! The record is a file that begins with how many processes the kernel had killed for their memory. A process
//! that aborts adds a mark. One that is killed for its memory cannot, but the kernel's count has then risen.

use std::fs;
use std::io::Write;
use std::os::fd::IntoRawFd;
use std::path::Path;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use libc::c_int;

const ABORTED: &str = "aborted";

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
    if let Ok(file) = created.and_then(|mut file| writeln!(file, "{kills}").map(|()| file)) {
        RECORD.store(file.into_raw_fd(), Relaxed);
    }
    FATAL_SIGNALS.into_iter().for_each(|(signal, _)| mark_on_signal(signal));
    crash.map(String::from)
}

/// Why the process that wrote this record crashed, if it did.
fn crash_in(record: &str, kills_now: &str) -> Option<&'static str> {
    let (kills_then, mark) = record.split_once('\n')?;
    let (boot_then, count_then) = kills_then.split_once(' ')?;
    let (boot_now, count_now) = kills_now.split_once(' ')?;
    if mark.starts_with(ABORTED) {
        Some("it aborted, and its log says why")
    } else if boot_then == boot_now && count_then != count_now {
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

    #[test]
    fn a_kill_is_put_down_to_memory_only_if_the_kernel_has_counted_one_since() {
        let verdicts = ["boot 3", "boot 4", "reboot 0"].map(|now| crash_in("boot 3\n", now).is_some());
        assert_eq!(verdicts, [false, true, false]);
    }
}
