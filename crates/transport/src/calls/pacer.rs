//! Bounds the pings of one process, however many of its connections have calls open.
//!
//! A node that is behind has calls open from everyone. If each asked after it at a fixed rate, it would do nothing but answer them.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;

use super::IDLE_TIMEOUT;

/// So many connections can be pinged at every tick.
pub(super) const PINGS_A_TICK: u32 = 64;

/// Clones share their turns.
#[derive(Clone, Default)]
pub(crate) struct Pacer(Arc<Mutex<Option<Instant>>>);

impl Pacer {
    /// Books a turn for one ping, and says by how much that must be put off.
    pub fn book(&self, tick: Duration) -> Duration {
        let now = Instant::now();
        let mut booked_until = self.0.lock();
        let booked = booked_until.map_or(Duration::ZERO, |until| until - now) + tick / PINGS_A_TICK;
        let booked = booked.min(IDLE_TIMEOUT / 4 + tick);
        *booked_until = Some(now + booked);
        booked.saturating_sub(tick)
    }
}
