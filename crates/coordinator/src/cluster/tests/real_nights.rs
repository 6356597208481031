//! What the scheduler makes of the standard night, [modelled](super::modelled) at its real size and at a tenth of it.
//! With `--nocapture` each test prints its passes.

use std::collections::BTreeSet;

use phantom_generate::{Model, Night, Spec};

use super::groups::GIB;
use super::modelled::{Modelled, Size};
use super::*;

pub const TENTH: Size = Size {
    nodes: 16,
    edges: 5_650_000_000,
    memory: 25 * GIB,
    link: 160e6,
    share_of_slots: 1.22,
    cores: 8,
    lag: 0.0,
    has_wide_rounds: false,
    stolen: None,
};
pub const REAL: Size =
    Size { nodes: 128, edges: 56_500_000_000, memory: 24 * GIB, share_of_slots: 1.0, ..TENTH };

pub fn jobs(seed: u64) -> Vec<Value> {
    let spec = Spec { seed, ..Spec::new(Model::Lifted, 6_000_000_000) };
    spec.night(Night::Standard).unwrap().iter().map(|job| serde_json::to_value(job).unwrap()).collect()
}

/// A night that has been submitted as one batch, for so many groups.
pub fn night(size: Size, seed: u64, groups: u32) -> Modelled {
    let mut night = Modelled::new(size);
    night.rig.submit_to("large", jobs(seed), groups);
    night.end_load();
    night
}

/// A night that each user has submitted her own jobs of.
fn night_by_user(size: Size, seed: u64, is_after_load: bool) -> Modelled {
    let mut night = Modelled::new(size);
    if is_after_load {
        night.end_load();
    }
    let mut batches = BTreeMap::<String, Vec<Value>>::new();
    jobs(seed).into_iter().for_each(|job| batches.entry(job["user"].to_string()).or_default().push(job));
    for jobs in batches.into_values() {
        night.rig.submit_to("large", jobs, 0);
        night.rig.tick_after(Duration::from_millis(20));
    }
    if !is_after_load {
        night.end_load();
    }
    night
}

/// One machine falls silent at the first of these seconds, and another becomes slow at the second.
pub fn with_faults(mut night: Modelled, [lost, slowed]: [u64; 2]) -> Modelled {
    for second in 0..=lost.max(slowed) {
        if second == lost {
            night.rig.silent = 5..6;
        }
        if second == slowed {
            // The last machines are spares.
            night.rig.cores[100] = 1;
        }
        night.work(1);
    }
    night
}

impl Modelled {
    /// The algorithms of the passes that ran in a second.
    fn running_at(&self, second: u64) -> Vec<&str> {
        let running = self.runs.values().filter(|run| run.seconds.contains(&second));
        running.map(|run| run.algorithm.as_str()).collect()
    }

    pub fn smallest_group(&self) -> usize {
        self.runs.values().map(|run| run.nodes.len()).min().unwrap()
    }
}

#[test]
fn at_a_tenth_pagerank_runs_beside_betweenness_in_wide_rounds_and_the_forecast_holds() {
    let mut night = night(TENTH, 0, 0);
    let end = night.finish();
    let has_both =
        |&second: &u64| ["pagerank", "betweenness"].iter().all(|it| night.running_at(second).contains(it));
    assert!((0..end).filter(has_both).count() as u64 > end * 4 / 5, "{night}");

    let betweenness = night.runs.values().filter(|run| run.algorithm == "betweenness");
    let sources: usize = betweenness.clone().map(|run| run.lanes).sum();
    assert!(sources >= 40 * betweenness.clone().count(), "{night}");
    let lanes: usize = betweenness.map(|run| run.lanes.next_multiple_of(run.width)).sum();
    assert!(sources * 100 >= lanes * 85, "{night}");

    for second in [0, end / 4, end / 2] {
        let share = night.forecast_at(second);
        assert!(
            (0.7..1.3).contains(&share),
            "at second {second}, {share} of the time that was left was expected"
        );
    }
}

#[test]
fn at_a_tenth_forty_users_batches_end_about_as_soon_as_one() {
    let one = night(TENTH, 0, 0).finish();
    for is_after_load in [false, true] {
        let forty = night_by_user(TENTH, 0, is_after_load).finish();
        assert!(forty * 10 <= one * 11, "{forty} s against {one} s");
    }
}

#[test]
fn at_the_real_size_several_narrower_passes_keep_the_links_busy_in_one_group() {
    let mut night = night(Size { has_wide_rounds: true, ..REAL }, 0, 0);
    let end = night.finish();
    let sending = night.runs.values().map(|run| run.bytes).sum::<f64>() / REAL.link;
    assert!(sending > 0.57 * end as f64, "the links were busy for {sending} s of {end}:\n{night}");
    assert_eq!(night.smallest_group(), 126);
}

#[test]
fn at_the_real_size_a_slow_machine_and_a_lost_one_each_stop_the_passes_only_for_a_new_layout() {
    let mut night = with_faults(night(REAL, 0, 0), [120, 60]);
    let end = night.finish();
    assert_eq!(night.smallest_group(), 126);
    assert!((0..end).filter(|&second| night.running_at(second).is_empty()).count() < 50, "{night}");
    // Minutes of work wait 32 s for a silent machine, and not 8.
    assert!(night.running_at(160 + 24).len() >= 3, "{night}");
}

#[test]
fn nodes_as_full_as_the_real_sizes_stay_in_one_group_however_slow_their_links_are_found() {
    for (size, link_speed) in [(DENSE, 45e6), (DENSE, 320e6), (REAL, 45e6)] {
        let mut night = Modelled::new(size);
        night.rig.link_speed = Some(link_speed);
        night.rig.submit_to("large", jobs(0), 0);
        night.end_load();
        night.work(120);
        assert_eq!(night.smallest_group(), size.nodes - size.nodes / 64, "{night}");
        assert!(night.running_at(30).len() >= 3, "{night}");
    }
}

/// Sixteen nodes that are as full as those of the real size.
const DENSE: Size = Size { edges: REAL.edges / 8, memory: REAL.memory, ..TENTH };

#[test]
fn a_layout_that_took_long_to_build_is_used_although_one_machine_has_come_back_meanwhile() {
    let mut night = night(Size { nodes: 64, edges: REAL.edges / 2, ..REAL }, 0, 0);
    night.work(60);
    night.rig.kill(5);
    while night.rig.held_builds.as_ref().unwrap().is_empty() {
        night.work(1);
    }
    night.rig.start(5);
    let back_at = night.second;
    night.finish();
    let later = night.runs.values().filter(|run| run.seconds.start >= back_at);
    assert_eq!(BTreeSet::from_iter(later.map(|run| run.nodes.len())), [63].into(), "{night}");
}

#[test]
fn a_job_that_fits_only_with_the_machine_that_has_come_back_gets_a_new_layout() {
    let nodes_of_its_pass = |memory: u64| {
        let mut rig = Rig::new(16, Some(memory));
        rig.edges = DENSE.edges;
        rig.begin(&load_request("large", "large", 1000, None)).ok()?;
        rig.kill(5);
        rig.held_builds = Some(Vec::new());
        rig.submit_to("large", vec![lone(0, "ann")], 1);
        rig.wait(600);
        rig.release_builds(0..16);
        rig.held_builds = None;
        rig.finish_all();
        rig.start(5);
        rig.wait(2);
        rig.submit_to("large", vec![json!({"name": "large", "algorithm": "leiden"})], 1);
        rig.wait(2);
        assert_ne!(
            rig.job(2).state,
            JobState::Queued,
            "it waits on an idle cluster of {memory} bytes a node"
        );
        rig.busy_groups().first().map(Vec::len)
    };
    let limits = std::iter::successors(Some(128 * GIB), |limit| Some(limit - limit / 25));
    assert_eq!(limits.map(nodes_of_its_pass).find(|&nodes| nodes != Some(15)), Some(Some(16)));
}

#[test]
fn the_ring_is_not_divided_to_get_away_from_one_slow_machine() {
    let mut night = night(DENSE, 0, 0);
    night.work(90);
    *night.rig.cores.last_mut().unwrap() = 1;
    let snapshot = night.rig.cluster.runs.layouts().last().unwrap().snapshot;
    for _ in 0..60 {
        night.work(1);
        assert_eq!(night.rig.cluster.scheduler.planned_groups(snapshot), 1, "{night}");
    }
}
