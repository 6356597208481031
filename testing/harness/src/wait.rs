//! Waiting for a cluster to get somewhere.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;

/// Repeats `attempt` until it succeeds. The limit only keeps a broken build from hanging the tests.
pub fn eventually<T>(mut attempt: impl FnMut() -> Result<T>) -> Result<T> {
    let deadline = Instant::now() + Duration::from_secs(120);
    loop {
        match attempt() {
            Err(_) if Instant::now() < deadline => sleep(Duration::from_millis(50)),
            outcome => return outcome,
        }
    }
}
