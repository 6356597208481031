//! Puts off the signals that stop a command, for a step that must not be left half done.
//!
//! Tokio's handlers cannot be taken back, and would override `nohup`, so this uses the system's own call.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use libc::c_int;

const SIGNALS: [c_int; 3] = [libc::SIGHUP, libc::SIGINT, libc::SIGTERM];

static HAS_COME: [AtomicBool; SIGNALS.len()] = [const { AtomicBool::new(false) }; SIGNALS.len()];

/// A signal that comes while this lives takes effect when it is dropped. If it comes again, it does so at once.
pub struct HeldSignals([libc::sighandler_t; SIGNALS.len()]);

impl HeldSignals {
    pub fn begin() -> Self {
        Self(SIGNALS.map(|signal| {
            let earlier = handle(signal, note as extern "C" fn(c_int) as libc::sighandler_t);
            if earlier == libc::SIG_IGN {
                handle(signal, earlier);
            }
            earlier
        }))
    }
}

impl Drop for HeldSignals {
    fn drop(&mut self) {
        for ((signal, earlier), has_come) in SIGNALS.into_iter().zip(self.0).zip(&HAS_COME) {
            handle(signal, earlier);
            if has_come.swap(false, Relaxed) {
                // SAFETY: the call has no pointer among its arguments.
                unsafe { libc::raise(signal) };
            }
        }
    }
}

extern "C" fn note(signal: c_int) {
    for (_, has_come) in SIGNALS.into_iter().zip(&HAS_COME).filter(|&(held, _)| held == signal) {
        has_come.store(true, Relaxed);
    }
    handle(signal, libc::SIG_DFL);
}

/// Sets what a signal does, and returns what it did.
fn handle(signal: c_int, handler: libc::sighandler_t) -> libc::sighandler_t {
    // SAFETY: the handler is the system's, one that it has given, or `note`, which does only what a handler may.
    unsafe { libc::signal(signal, handler) }
}
