//! The processor time that the cluster's nodes have used and have had, over the whole of a leader's term.
//!
//! Time is cut into slices, which are joined as they age. The number of slices thus grows only with the logarithm of the
//! term, while a batch that ends now is still known to a few thousandths of its length.

use std::ops::Range;

/// The shortest slice, in milliseconds.
const FINEST: u64 = 20;
/// Slices are joined as long as their age is at least this many times their joint length.
const AGE_TO_LENGTH: u64 = 256;

/// Core-seconds.
#[derive(Clone, Copy, Default)]
struct Amounts {
    used: f64,
    available: f64,
}

struct Slice {
    /// In milliseconds since 1970.
    time: Range<u64>,
    amounts: Amounts,
}

pub struct Usage {
    /// They adjoin, and there is at least one.
    slices: Vec<Slice>,
    /// How many were left when they were last joined.
    joined_to: usize,
    /// The compute threads of the nodes that are up.
    threads: usize,
}

impl Usage {
    pub fn new(now: u64) -> Self {
        Self { slices: vec![Slice { time: now..now, amounts: Amounts::default() }], joined_to: 0, threads: 0 }
    }

    /// Lets time pass, with as many threads as were last set.
    pub fn advance(&mut self, now: u64) {
        let last = self.slices.last_mut().expect("there is a slice");
        let time = last.time.end..now;
        if time.is_empty() {
            return;
        }
        let available = self.threads as f64 * length(&time) / 1e3;
        if now - last.time.start <= FINEST {
            last.time.end = now;
            last.amounts.available += available;
            return;
        }
        self.slices.push(Slice { time, amounts: Amounts { used: 0.0, available } });
        if self.slices.len() > self.joined_to + AGE_TO_LENGTH as usize {
            self.join_old_slices(now);
        }
    }

    pub fn set_threads(&mut self, threads: usize) {
        self.threads = threads;
    }

    /// Spreads the processor seconds that a node has used evenly over the `period` that has just ended.
    pub fn add(&mut self, used: f64, period: f64) {
        let now = self.slices.last().expect("there is a slice").time.end;
        let period = now.saturating_sub(((period * 1e3) as u64).max(1))..now;
        for slice in self.slices.iter_mut().rev().take_while(|slice| slice.time.end > period.start) {
            slice.amounts.used += used * overlap(&slice.time, &period) / length(&period);
        }
    }

    /// The processor time used over that available, in as much of this time as is known.
    pub fn busy(&self, time: Range<u64>) -> Option<f64> {
        let first = self.slices.partition_point(|slice| slice.time.end <= time.start);
        let mut total = Amounts::default();
        for slice in self.slices[first..].iter().take_while(|slice| slice.time.start < time.end) {
            let share = overlap(&slice.time, &time) / length(&slice.time).max(1.0);
            total.used += share * slice.amounts.used;
            total.available += share * slice.amounts.available;
        }
        (total.available > 0.0).then(|| (1e3 * total.used / total.available).round() / 1e3)
    }

    fn join_old_slices(&mut self, now: u64) {
        self.slices.dedup_by(|later, earlier| {
            let is_short = (later.time.end - earlier.time.start) * AGE_TO_LENGTH <= now - later.time.end;
            if is_short {
                earlier.time.end = later.time.end;
                earlier.amounts.used += later.amounts.used;
                earlier.amounts.available += later.amounts.available;
            }
            is_short
        });
        self.joined_to = self.slices.len();
    }
}

fn length(time: &Range<u64>) -> f64 {
    time.end.saturating_sub(time.start) as f64
}

fn overlap(one: &Range<u64>, other: &Range<u64>) -> f64 {
    length(&(one.start.max(other.start)..one.end.min(other.end)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_week_takes_few_slices_and_its_last_night_is_still_known_in_detail() {
        const HOUR: u64 = 3_600_000;
        const END: u64 = 168 * HOUR;
        let night = END - 2 * HOUR..END - HOUR;
        let mut usage = Usage::new(0);
        usage.set_threads(8);
        for now in (250..=END).step_by(250) {
            usage.advance(now);
            usage.add(if night.contains(&(now - 1)) { 1.5 } else { 0.0 }, 0.25);
        }
        assert!(usage.slices.len() < 5000, "{} slices", usage.slices.len());
        assert!((usage.busy(night.clone()).unwrap() - 0.75).abs() < 0.01);
        assert!(usage.busy(night.end..END).unwrap() < 0.01);
        assert_eq!(usage.busy(END..END + HOUR), None);
    }
}
