//! How often a coordinator offers the lead because its sessions keep breaking, or because a store does not answer it.
//!
//! If the whole network breaks them, each successor does the same, and the lead comes back. So this outlives a term.

use std::time::Duration;

use tokio::time::Instant;

/// An offer is forgotten after this many times its pause.
const MEMORY: u32 = 4;

#[derive(Default)]
pub struct Offers {
    /// When the latest was made, and for how long after it no other is.
    latest: Option<(Instant, Duration)>,
}

impl Offers {
    /// Whether one may be made now, in which case it is counted. Each doubles the pause before the next.
    pub fn try_make(&mut self, first_pause: Duration) -> bool {
        let pause = match self.latest {
            Some((at, pause)) if at.elapsed() < pause => return false,
            Some((at, pause)) if at.elapsed() < pause * MEMORY => pause * 2,
            _ => first_pause,
        };
        self.latest = Some((Instant::now(), pause));
        true
    }
}
