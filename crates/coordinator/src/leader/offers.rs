//! How often a coordinator offers the lead because its sessions keep breaking.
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

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn offers_grow_rarer() {
        let mut offers = Offers::default();
        let mut minutes = Vec::new();
        for minute in 0..100 {
            minutes.extend(offers.try_make(Duration::from_secs(300)).then_some(minute));
            tokio::time::sleep(Duration::from_secs(60)).await;
        }
        assert_eq!(minutes, [0, 5, 15, 35, 75]);
    }
}
