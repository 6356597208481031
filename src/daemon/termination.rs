//! Ends a node or a coordinator when it is told to, by `SIGTERM` or `SIGINT`.
//!
//! Linux delivers no signal to a container's first process unless that has a handler, so both roles set one. All that was
//! acknowledged is on disk, but a node or a leader first gives its passes a moment to save.

use std::io;
use std::os::fd::IntoRawFd;
use std::os::unix::net::UnixStream;
use std::sync::atomic::{AtomicI32, Ordering::Relaxed};

use libc::{SIGALRM, SIGINT, SIGTERM, c_int};
use tokio::io::AsyncReadExt;

use super::crash_record;

/// How many seconds a process has to hand over its work. Docker kills a container after ten.
const HANDOVER_SECONDS: u32 = 5;

/// Where the handler tells the process of `SIGTERM`, until it has.
static NOTICE: AtomicI32 = AtomicI32::new(-1);

pub fn install() {
    extern "C" fn on_signal(signal: c_int) {
        crash_record::mark_stopped();
        match NOTICE.swap(-1, Relaxed) {
            notice if notice >= 0 && signal == SIGTERM => {
                // SAFETY: these calls are allowed in a signal handler, and the descriptor is never closed.
                unsafe {
                    // The alarm ends even a process whose threads are all stuck.
                    libc::alarm(HANDOVER_SECONDS);
                    libc::write(notice, b"!".as_ptr().cast(), 1);
                }
            }
            _ => die_of(if signal == SIGALRM { SIGTERM } else { signal }),
        }
    }
    for signal in [SIGTERM, SIGINT, SIGALRM] {
        // SAFETY: zeros are a valid action with an empty mask, and the handler has the signature that its flags imply.
        unsafe {
            let mut action: libc::sigaction = std::mem::zeroed();
            libc::sigaction(signal, std::ptr::null(), &mut action);
            // A shell starts its background jobs deaf to the terminal's interrupt.
            if signal != SIGINT || action.sa_sigaction != libc::SIG_IGN {
                action.sa_sigaction = on_signal as extern "C" fn(c_int) as usize;
                action.sa_flags = libc::SA_NODEFER | libc::SA_ONSTACK | libc::SA_RESTART;
                libc::sigaction(signal, &action, std::ptr::null_mut());
            }
        }
    }
}

/// From now on `SIGTERM` has `hand_over` run first, for a few seconds at most. A second signal cuts that short.
pub fn first(hand_over: impl Future<Output = ()> + Send + 'static) -> io::Result<()> {
    let (sender, receiver) = UnixStream::pair()?;
    receiver.set_nonblocking(true)?;
    let mut receiver = tokio::net::UnixStream::from_std(receiver)?;
    NOTICE.store(sender.into_raw_fd(), Relaxed);
    tokio::spawn(async move {
        if receiver.read_u8().await.is_ok() {
            hand_over.await;
            die_of(SIGTERM);
        }
    });
    Ok(())
}

/// A supervisor sees the signal as the cause, except of a container's first process, which exits as a shell would.
fn die_of(signal: c_int) -> ! {
    // SAFETY: these calls are allowed in a signal handler, and touch no memory.
    unsafe {
        libc::signal(signal, libc::SIG_DFL);
        libc::raise(signal);
        libc::_exit(128 + signal)
    }
}
