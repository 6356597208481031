//! When a packet comes out of a link.

use std::time::{Duration, Instant};

/// A packet that would wait longer than this is dropped, as by a switch whose buffer is full.
const LONGEST_QUEUE: Duration = Duration::from_millis(50);

/// The way into one machine. Packets pass one after the other, and then travel for the delay.
pub struct Link {
    bytes_a_second: f64,
    delay: Duration,
    free_at: Instant,
}

impl Link {
    pub fn new(bytes_a_second: f64, delay: Duration, now: Instant) -> Self {
        Self { bytes_a_second, delay, free_at: now }
    }

    /// When a packet that is offered `now` arrives, or `None` if it is dropped. Arrivals keep their order.
    pub fn offer(&mut self, bytes: usize, now: Instant) -> Option<Instant> {
        let start = self.free_at.max(now);
        if start - now > LONGEST_QUEUE {
            return None;
        }
        self.free_at = start + Duration::from_secs_f64(bytes as f64 / self.bytes_a_second);
        Some(self.free_at + self.delay)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MILLISECOND: Duration = Duration::from_millis(1);

    #[test]
    fn packets_queue_at_the_rate_and_an_idle_link_saves_nothing_up() {
        let now = Instant::now();
        let mut link = Link::new(1e6, MILLISECOND, now);
        assert_eq!(link.offer(2000, now), Some(now + 3 * MILLISECOND));
        assert_eq!(link.offer(2000, now), Some(now + 5 * MILLISECOND));
        let later = now + 100 * MILLISECOND;
        assert_eq!(link.offer(2000, later), Some(later + 3 * MILLISECOND));
    }

    #[test]
    fn a_full_queue_drops_packets_until_it_has_drained() {
        let now = Instant::now();
        let mut link = Link::new(1e6, MILLISECOND, now);
        assert!(link.offer(60_000, now).is_some());
        assert_eq!(link.offer(1000, now), None);
        assert_eq!(link.offer(1000, now + 20 * MILLISECOND), Some(now + 62 * MILLISECOND));
    }
}
