//! Retransmission timers fit for a data centre.
//!
//! At the start of a superstep every node of a machine writes to all its neighbours at once, and a queue
//! overflows somewhere. Most of those writes are one packet, so only a timer can notice the loss, and
//! everyone waits for it at the barrier. TCP's timer is never under 200 ms, and doubles without limit for
//! practical purposes (Vasudevan et al., "Safe and effective fine-grained TCP retransmissions", 2009).

use tokio::net::TcpStream;

/// Shortens the timers, where the kernel allows it: Linux 6.15 and later.
#[cfg(target_os = "linux")]
pub(crate) fn shorten_timers(stream: &TcpStream) {
    use std::os::fd::AsRawFd;

    use libc::c_int;

    const TCP_RTO_MAX_MS: c_int = 44;
    const TCP_RTO_MIN_US: c_int = 45;
    let set = |option: c_int, value: c_int| {
        let value = (&raw const value).cast();
        let size = size_of::<c_int>() as libc::socklen_t;
        // SAFETY: the socket is open, and `value` points at `size` bytes that outlive the call.
        unsafe { libc::setsockopt(stream.as_raw_fd(), libc::IPPROTO_TCP, option, value, size) == 0 }
    };
    set(TCP_RTO_MIN_US, 20_000);
    if set(TCP_RTO_MAX_MS, 1_000) {
        // The kernel gives up after a number of retries, which would now pass in seconds.
        set(libc::TCP_USER_TIMEOUT, 900_000);
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) fn shorten_timers(_: &TcpStream) {}
