//! When one resource of one node counts as slow, and when as well again.
//!
//! A node is slow once the *most* that it could have done has stayed under the [`threshold`] for several measurements
//! in a row; of a processor's, a good one cancels only one. It is well again once the *least* that it did has stayed above
//! it and the most clearly so, and not before a time that doubles with each relapse. So doubt never changes a verdict, and
//! neither does a speed near the threshold.

use std::fmt;
use std::time::Duration;

use phantom_protocol::{Resource, Speed};

/// A slow node must beat the threshold by this factor.
pub const MARGIN: f64 = 1.5;
/// In how many measurements in a row it must do so.
const PASSES: u32 = 3;
/// Low measurements that are further apart than this do not add up.
const STRIKE_MEMORY: Duration = Duration::from_secs(5);
/// The least time for which a node is slow, the first time.
const SHORTEST_ABSENCE: Duration = Duration::from_secs(10);
const MOST_DOUBLINGS: u32 = 7;
/// A node that has been well for this long starts afresh.
const RELAPSE_MEMORY: Duration = Duration::from_secs(3600);

/// The speed under which a resource is slow, given its `typical` speed on other machines.
///
/// Healthy machines differ by a factor of two, and links and disks by more while they are loaded. Above a certain
/// speed a link or a disk does more good than harm, however fast the others are.
pub fn threshold(resource: Resource, typical: f64) -> f64 {
    match resource {
        Resource::Processor => typical * 0.3,
        Resource::Link => (typical * 0.2).min(150e6),
        Resource::Disk => (typical * 0.2).min(50e6),
    }
}

/// Whether a slow node's measurement speaks for taking it back. Its own work keeps the lower bound from going much higher.
pub fn shows_recovery(speed: Speed, threshold: f64) -> bool {
    speed.at_least >= threshold && speed.at_most >= threshold * MARGIN
}

/// The lower of the two in the middle, if there are two.
pub fn median(mut values: Vec<f64>) -> Option<f64> {
    let middle = values.len().checked_sub(1)? / 2;
    Some(*values.select_nth_unstable_by(middle, f64::total_cmp).1)
}

/// The measurement that showed a node to be slow.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Finding {
    pub resource: Resource,
    pub speed: f64,
    pub typical: f64,
    /// When the first of the low measurements was made that led to it.
    pub since: Duration,
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (what, unit, scale) = match self.resource {
            Resource::Processor => ("processor gives it", "cores", 1.0),
            Resource::Link => ("link carries", "MB/s", 1e6),
            Resource::Disk => ("disk writes", "MB/s", 1e6),
        };
        let speed = self.speed / scale;
        let typical = self.typical / scale;
        write!(f, "its {what} {speed:.1} {unit}, against {typical:.1} on other machines")
    }
}

#[derive(Default)]
pub struct Verdict {
    finding: Option<Finding>,
    /// When the node last became slow or well.
    changed_at: Duration,
    /// How many measurements in a row have contradicted the verdict, and when the last one did.
    contradictions: u32,
    contradicted_at: Duration,
    /// When the first of them did.
    doubted_since: Duration,
    /// How often it has become slow without a long time of health in between.
    episodes: u32,
}

impl Verdict {
    pub fn finding(&self) -> Option<Finding> {
        self.finding
    }

    /// Whether the latest measurements contradict it, but are too few to change it.
    pub fn is_in_doubt(&self, now: Duration) -> bool {
        self.contradictions > 0 && now < self.contradicted_at + STRIKE_MEMORY
    }

    /// For how long it has stood.
    pub fn age(&self, now: Duration) -> Duration {
        now - self.changed_at
    }

    /// The time before which a slow node is not taken back.
    pub fn stands_until(&self) -> Duration {
        self.changed_at + SHORTEST_ABSENCE * (1 << self.episodes.saturating_sub(1).min(MOST_DOUBLINGS))
    }

    /// Leaves the time by which a round was late out of the time between its measurement and the last.
    pub fn allow(&mut self, overtime: Duration) {
        self.contradicted_at += overtime;
    }

    /// Weighs a measurement against the `typical` speed at the same time. So many `strikes` in a row make a node slow.
    pub fn weigh(&mut self, resource: Resource, speed: Speed, typical: f64, strikes: u32, now: Duration) {
        let threshold = threshold(resource, typical);
        if self.finding.is_some() {
            if !shows_recovery(speed, threshold) {
                self.contradictions = 0;
            } else if self.contradict(now) >= PASSES && now >= self.stands_until() {
                self.change(None, now);
            }
        } else if speed.at_least >= threshold {
            // On a busy host a stop is sometimes accounted as time in a run queue, so one such measurement says little.
            let is_processor = resource == Resource::Processor;
            self.contradictions = if is_processor { self.contradictions.saturating_sub(1) } else { 0 };
        } else if speed.at_most < threshold && self.contradict(now) >= strikes {
            self.episodes = if self.age(now) < RELAPSE_MEMORY { self.episodes + 1 } else { 1 };
            self.change(
                Some(Finding { resource, speed: speed.at_most, typical, since: self.doubted_since }),
                now,
            );
        }
    }

    /// Returns how many contradictions there have now been in a row.
    fn contradict(&mut self, now: Duration) -> u32 {
        self.contradictions = if self.is_in_doubt(now) { self.contradictions + 1 } else { 1 };
        if self.contradictions == 1 {
            self.doubted_since = now;
        }
        self.contradicted_at = now;
        self.contradictions
    }

    fn change(&mut self, finding: Option<Finding>, now: Duration) {
        self.finding = finding;
        self.changed_at = now;
        self.contradictions = 0;
    }
}
