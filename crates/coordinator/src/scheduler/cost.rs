//! Predicts how long passes take, and when some groups would finish a queue of them.
//!
//! Work is counted in *sweeps*: one sweep is one job's visit to every edge of its snapshot, such as an iteration of
//! PageRank. The constants are fitted to the runs in `journal/groups.md`. They only have to rank the choices, because
//! a group that turns out to be faster than predicted comes back for more work.

use phantom_layout::Census;

/// What a sweep costs when it rides along with a longer job in the same pass.
const SHARED_SWEEP: f64 = 0.1;
/// The sweeps that each job costs anyway, for its filter and its output.
const SWEEPS_A_JOB: f64 = 0.4;
/// One thread's time for one edge in a sweep.
const SECONDS_AN_EDGE: f64 = 5.5e-9;
/// One thread's time for laying out one edge, and for one that leaves its node.
const BUILD_SECONDS_AN_EDGE: f64 = 170e-9;
const BUILD_SECONDS_A_CUT_EDGE: f64 = 250e-9;
/// What forming a group takes however small the graph is.
const BUILD_SECONDS: f64 = 0.3;
/// The stored topology of an edge, in both directions.
const STORED_BYTES_AN_EDGE: f64 = 5.0;
/// What a mirror or a phantom sends in a sweep.
const BYTES_A_SLOT: f64 = 6.0;
/// The round trips that a sweep's barriers take, for each doubling of the group.
const ROUND_TRIPS_A_SWEEP: f64 = 2.5;
/// How much longer a superstep waits for its slowest member, for each doubling of the group.
const STRAGGLING: f64 = 0.15;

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
    /// The time for one sweep, given what each member's layout holds.
    pub fn seconds_a_sweep(self, census: &Census) -> f64 {
        let doublings = (self.nodes as f64).log2();
        let computing = (census.edges + census.vertices) as f64 * SECONDS_AN_EDGE / self.threads as f64;
        let sending = (census.mirrors + census.phantoms) as f64 * BYTES_A_SLOT / self.bytes_a_second;
        let barriers = doublings * ROUND_TRIPS_A_SWEEP * self.round_trip_seconds;
        ((computing + sending) * (1.0 + STRAGGLING * doublings) + barriers).max(1e-6)
    }

    /// The time to fetch the topology and to lay it out, in a cluster of `ring_size` nodes.
    pub fn seconds_to_form(self, census: &Census, ring_size: usize) -> f64 {
        let edges = census.edges as f64;
        let stored_elsewhere = 1.0 - self.nodes as f64 / ring_size as f64;
        let cut = 1.0 - 1.0 / self.nodes as f64;
        let fetching = edges * STORED_BYTES_AN_EDGE * stored_elsewhere / self.bytes_a_second;
        let building = edges * (BUILD_SECONDS_AN_EDGE + cut * BUILD_SECONDS_A_CUT_EDGE) / self.threads as f64;
        BUILD_SECONDS + fetching + building
    }
}

/// The sweeps of a pass, given those that each of its lanes would take alone.
pub fn sweeps_of_pass(lanes: impl IntoIterator<Item = f64>) -> f64 {
    let mut longest: f64 = 0.0;
    let mut shared = 0.0;
    for sweeps in lanes {
        longest = longest.max(sweeps);
        shared += SHARED_SWEEP * sweeps + SWEEPS_A_JOB;
    }
    shared + (1.0 - SHARED_SWEEP) * longest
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
    /// The sweeps of all its passes, if none should be longer than `limit`.
    fn sweeps_within(&self, limit: f64) -> f64 {
        let mut total = 0.0;
        let mut rest = &self.lanes[..];
        while let Some(&first) = rest.first() {
            let limit = longest_pass(first, limit);
            let sweeps = |width: usize| sweeps_of_pass(rest[..width].iter().copied());
            let widths = 2..=self.widest.min(rest.len());
            let width = widths.take_while(|&width| sweeps(width) <= limit).last().unwrap_or(1);
            total += sweeps(width);
            rest = &rest[width..];
        }
        total
    }
}

/// How many sweeps a pass may take, if `limit` are wanted and its first job takes `first` alone. The first few
/// companions cost so little that it never pays to leave them out.
pub fn longest_pass(first: f64, limit: f64) -> f64 {
    limit.max(1.4 * sweeps_of_pass([first]))
}

/// What one group can contribute to a queue.
#[derive(Clone, Copy, Debug)]
pub struct Capacity {
    /// In how many seconds it will have been formed, and have finished what it is running.
    pub free_in: f64,
    pub seconds_a_sweep: f64,
}

impl Capacity {
    /// How many sweeps of new work it could finish within `seconds`.
    pub fn sweeps_within(self, seconds: f64) -> f64 {
        (seconds - self.free_in).max(0.0) / self.seconds_a_sweep
    }
}

/// In how many seconds the groups would finish the bundles, if they split them just enough to end together.
pub fn forecast(groups: &[Capacity], bundles: &[Bundle]) -> f64 {
    let longest_job = bundles.iter().flat_map(|bundle| &bundle.lanes).copied().fold(0.0, f64::max);
    let is_enough = |seconds: f64| {
        let capacities = groups.iter().map(|group| group.sweeps_within(seconds));
        let limit = capacities.clone().fold(0.0, f64::max);
        let work: f64 = bundles.iter().map(|bundle| bundle.sweeps_within(limit)).sum();
        limit >= sweeps_of_pass([longest_job]) && capacities.sum::<f64>() >= work
    };
    let one_by_one: f64 =
        bundles.iter().flat_map(|bundle| &bundle.lanes).map(|&sweeps| sweeps_of_pass([sweeps])).sum();
    let alone = groups.iter().map(|group| group.free_in + one_by_one * group.seconds_a_sweep);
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

    const IDLE: Capacity = Capacity { free_in: 0.0, seconds_a_sweep: 1.0 };

    fn pageranks(count: usize, widest: usize) -> Bundle {
        Bundle { lanes: vec![20.0; count], widest }
    }

    #[test]
    fn one_group_runs_a_bundle_as_one_pass() {
        let whole = sweeps_of_pass([20.0; 16]);
        assert!((forecast(&[IDLE], &[pageranks(16, 16)]) - whole).abs() < 0.1);
    }

    #[test]
    fn more_groups_split_a_bundle_but_cannot_beat_its_longest_job() {
        let time = |groups: usize| forecast(&vec![IDLE; groups], &[pageranks(16, 16)]);
        assert!(time(2) < 0.7 * time(1));
        assert!(time(100) >= sweeps_of_pass([20.0]));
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
