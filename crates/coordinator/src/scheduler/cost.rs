//! Predicts how long passes take, and when some groups would finish a queue of them.
//!
//! The constants are fitted to the runs in `journal/groups.md`. They only have to rank the choices, because a group that
//! turns out to be faster than predicted comes back for more work.

use phantom_layout::Census;

use crate::effort::Effort;
use crate::ids::NodeId;
use crate::membership::Roster;

/// One thread's time for one edge in a sweep.
const SECONDS_AN_EDGE: f64 = 5.5e-9;
/// The share of that which a job pays when it rides along with a longer one.
const SHARED_SWEEP: f64 = 0.2;
/// The sweeps that each job costs anyway, for its filter and its output.
const SWEEPS_A_JOB: f64 = 0.4;
/// What a mirror or a phantom sends in a sweep. Sharing a pass saves none of it.
const BYTES_A_SLOT: f64 = 2.0;
/// The round trips that a sweep's barriers take, for each doubling of the group.
const ROUND_TRIPS_A_SWEEP: f64 = 2.5;
/// How much longer a superstep computes on its slowest member, for each doubling of the group.
const STRAGGLING: f64 = 0.15;
/// One thread's time for laying out one edge, and the extra for one that leaves its node.
const BUILD_SECONDS_AN_EDGE: f64 = 70e-9;
const BUILD_SECONDS_A_CUT_EDGE: f64 = 120e-9;
/// What forming a group takes however small the graph is.
const BUILD_SECONDS: f64 = 0.3;
/// The stored topology of an edge, in both directions.
const STORED_BYTES_AN_EDGE: f64 = 5.0;
/// How many connections it takes to fill a link. A member of a smaller group cannot use all of its own.
const CONNECTIONS_TO_FILL_A_LINK: f64 = 2.0;

/// The hardware of a group.
#[derive(Clone, Copy, Debug)]
pub struct Hardware {
    pub nodes: usize,
    /// Of the member with the fewest.
    pub threads: usize,
    /// What one member can send to the others.
    pub bytes_a_second: f64,
    pub round_trip_seconds: f64,
}

impl Hardware {
    pub fn of(nodes: &[NodeId], roster: &Roster) -> Self {
        let link = roster.link_among(nodes);
        Self {
            nodes: nodes.len(),
            threads: nodes.iter().map(|&node| roster.threads(node)).min().unwrap_or(1).max(1),
            bytes_a_second: link.bytes_a_second,
            round_trip_seconds: link.round_trip_seconds,
        }
    }

    fn seconds_computing(self, census: &Census) -> f64 {
        let walking = (census.edges + census.vertices).max(1) as f64 * SECONDS_AN_EDGE / self.threads as f64;
        walking * (1.0 + STRAGGLING * (self.nodes as f64).log2())
    }

    fn seconds_at_barriers(self) -> f64 {
        (self.nodes as f64).log2() * ROUND_TRIPS_A_SWEEP * self.round_trip_seconds
    }

    /// What passes cost, given what each member's layout holds.
    pub fn rates(self, census: &Census) -> Rates {
        let computing = self.seconds_computing(census);
        let share_of_link = ((self.nodes as f64 - 1.0) / CONNECTIONS_TO_FILL_A_LINK).clamp(0.5, 1.0);
        let sending =
            (census.mirrors + census.phantoms) as f64 * BYTES_A_SLOT / (self.bytes_a_second * share_of_link);
        Rates {
            longest: (1.0 - SHARED_SWEEP) * computing + self.seconds_at_barriers(),
            total: SHARED_SWEEP * computing + sending,
            jobs: SWEEPS_A_JOB * computing,
        }
    }

    /// The time to fetch the topology and to lay it out, in a cluster of `ring_size` nodes.
    pub fn seconds_to_form(self, census: &Census, ring_size: usize) -> f64 {
        let edges = census.edges as f64;
        let stored_elsewhere = 1.0 - self.nodes as f64 / ring_size as f64;
        let cut = 1.0 - 1.0 / self.nodes as f64;
        // The blocks between two of a member's own shards are fetched once.
        let bytes = edges * STORED_BYTES_AN_EDGE * (1.0 + cut) / 2.0;
        let fetching = bytes * stored_elsewhere / self.bytes_a_second;
        let building = edges * (BUILD_SECONDS_AN_EDGE + cut * BUILD_SECONDS_A_CUT_EDGE) / self.threads as f64;
        // A node with no peers lays each shard out as it arrives.
        BUILD_SECONDS + if self.nodes == 1 { fetching.max(building) } else { fetching + building }
    }
}

/// The seconds that a group takes for each unit of each part of an [`Effort`].
#[derive(Clone, Copy, Debug)]
pub struct Rates {
    longest: f64,
    total: f64,
    jobs: f64,
}

impl Rates {
    pub fn seconds(self, effort: Effort) -> f64 {
        self.longest * effort.longest + self.total * effort.total + self.jobs * effort.jobs as f64
    }

    /// For a pass of one job.
    pub fn seconds_alone(self, sweeps: f64) -> f64 {
        self.seconds(Effort::of([sweeps]))
    }
}

/// How long a group has for its next pass.
#[derive(Clone, Copy, Debug)]
pub struct TimeLimit {
    pub rates: Rates,
    pub seconds: f64,
}

impl TimeLimit {
    /// Whether a pass that began with a job of so many sweeps may grow to this effort. Its first few companions cost so
    /// little that it never pays to leave them out.
    pub fn admits(self, first: f64, effort: Effort) -> bool {
        let least = self.rates.seconds_alone((1.4 * first).max(3.0));
        self.rates.seconds(effort) <= self.seconds.max(least)
    }
}

/// Jobs that could share one pass. They may be split over several, to fit in memory or to keep more groups busy.
#[derive(Clone, Debug)]
pub struct Bundle {
    /// The sweeps that each job would take alone.
    pub lanes: Vec<f64>,
    /// The most of them that fit in memory together.
    pub widest: usize,
}

impl Bundle {
    /// The time for all its passes, if each keeps to the limit.
    fn seconds_within(&self, limit: TimeLimit) -> f64 {
        let mut seconds = 0.0;
        let mut lanes = self.lanes.iter().copied().peekable();
        while let Some(first) = lanes.next() {
            let mut pass = Effort::of([first]);
            while pass.jobs < self.widest
                && let Some(next) = lanes.next_if(|&next| limit.admits(first, pass.with(next)))
            {
                pass = pass.with(next);
            }
            seconds += limit.rates.seconds(pass);
        }
        seconds
    }
}

/// What one group can contribute to a queue.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// In how many seconds it will have been formed, and have finished what it is running.
    pub free_in: f64,
    pub rates: Rates,
}

impl Capacity {
    /// How long it has for new work, if all must end within `seconds`.
    pub fn until(self, seconds: f64) -> TimeLimit {
        TimeLimit { rates: self.rates, seconds: (seconds - self.free_in).max(0.0) }
    }
}

/// In how many seconds the groups would finish the bundles, if they split them just enough to end together.
pub fn forecast(groups: &[Capacity], bundles: &[Bundle]) -> f64 {
    let jobs = || bundles.iter().flat_map(|bundle| &bundle.lanes).copied();
    let longest_job = jobs().fold(0.0, f64::max);
    // Groups differ little but in speed, so all work is measured in the seconds of the first.
    let rates = groups[0].rates;
    let speed = |group: &Capacity| rates.seconds_alone(1.0) / group.rates.seconds_alone(1.0);
    let is_enough = |seconds: f64| {
        let capacities = groups.iter().map(|group| group.until(seconds).seconds * speed(group));
        let limit = TimeLimit { rates, seconds: capacities.clone().fold(0.0, f64::max) };
        let work: f64 = bundles.iter().map(|bundle| bundle.seconds_within(limit)).sum();
        limit.seconds >= rates.seconds_alone(longest_job) && capacities.sum::<f64>() >= work
    };
    let one_by_one: f64 = jobs().map(|sweeps| rates.seconds_alone(sweeps)).sum();
    let alone = groups.iter().map(|group| group.free_in + one_by_one / speed(group));
    let mut enough = alone.fold(f64::INFINITY, f64::min);
    let mut too_little = 0.0;
    for _ in 0..16 {
        let middle = (too_little + enough) / 2.0;
        if is_enough(middle) {
            enough = middle;
        } else {
            too_little = middle;
        }
    }
    enough
}

#[cfg(test)]
mod tests {
    use super::*;

    const RATES: Rates = Rates { longest: 0.9, total: 0.1, jobs: 0.4 };
    const IDLE: Capacity = Capacity { free_in: 0.0, rates: RATES };

    fn pageranks(count: usize, widest: usize) -> Bundle {
        Bundle { lanes: vec![20.0; count], widest }
    }

    #[test]
    fn one_group_runs_a_bundle_as_one_pass() {
        let whole = RATES.seconds(Effort::of([20.0; 16]));
        assert!((forecast(&[IDLE], &[pageranks(16, 16)]) - whole).abs() < 0.1);
    }

    #[test]
    fn more_groups_split_a_bundle_but_cannot_beat_its_longest_job() {
        let time = |groups: usize| forecast(&vec![IDLE; groups], &[pageranks(16, 16)]);
        assert!(time(2) < 0.7 * time(1));
        assert!(time(100) >= RATES.seconds_alone(20.0));
    }

    #[test]
    fn narrow_passes_take_longer_in_all() {
        assert!(forecast(&[IDLE], &[pageranks(16, 2)]) > 3.0 * forecast(&[IDLE], &[pageranks(16, 16)]));
    }

    #[test]
    fn a_group_that_is_busy_for_ever_adds_nothing() {
        let busy = Capacity { free_in: 1e12, ..IDLE };
        assert_eq!(forecast(&[IDLE, busy], &[pageranks(16, 16)]), forecast(&[IDLE], &[pageranks(16, 16)]));
    }
}
