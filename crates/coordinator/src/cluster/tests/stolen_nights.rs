//! The standard night, [modelled](super::modelled) on machines that lose the [time](super::stolen) that real ones lost.

use super::groups::GIB;
use super::modelled::{Modelled, Size};
use super::real_nights::{REAL, TENTH, jobs, night, with_faults};
use super::stolen::Stolen;
use super::*;

pub const EIGHTH: Size = Size { edges: REAL.edges / 8, memory: 12 * GIB, cores: 4, ..REAL };

/// Machines that replay the record from this second on. What holds their links back is then counted as work for their cores.
fn robbed(size: Size, from: usize) -> Size {
    Size { stolen: Some(Stolen { from }), link: 600e6, has_wide_rounds: true, ..size }
}

/// The night of a seed, each in another stretch of the record.
pub fn robbed_night(size: Size, seed: u64, groups: u32) -> Modelled {
    night(robbed(size, 150 + 120 * seed as usize), seed, groups)
}

fn assert_near(modelled: f64, measured: f64, tolerance: f64) {
    assert!((modelled / measured - 1.0).abs() < tolerance, "{modelled} is not near {measured}");
}

#[test]
fn the_model_gives_what_real_machines_took_in_one_group_and_in_four() {
    for (groups, from, seconds, core_seconds) in [(1, 500, 261.0, 43_800.0), (4, 760, 177.0, 28_000.0)] {
        let mut night = night(Size { has_wide_rounds: false, ..robbed(EIGHTH, from) }, 0, groups);
        assert_near(night.finish() as f64, seconds, 0.15);
        assert_near(night.runs.values().map(|run| run.core_seconds).sum(), core_seconds, 0.15);
    }
}

#[test]
fn many_machines_that_lose_time_run_in_groups_unasked_and_end_far_sooner() {
    let seconds = |groups| (0..3).map(|seed| robbed_night(EIGHTH, seed, groups).finish()).sum::<u64>();
    let [chosen, one] = [0, 1].map(seconds);
    assert!(chosen * 100 < one * 75, "{chosen} s against {one} s");
}

/// The time that was expected to be left over the time that was, after a quarter of a night and after half.
fn forecasts(night: &Modelled) -> [f64; 2] {
    let end = night.second;
    [end / 4, end / 2].map(|second| night.forecast_at(second))
}

/// The record's pace itself changes by a third from one minute to the next, so no forecast is always as close.
#[test]
fn most_forecasts_are_within_a_third_although_time_is_stolen() {
    let mut nights =
        [(0, 0), (1, 0), (2, 0), (3, 1)].map(|(seed, groups)| robbed_night(EIGHTH, seed, groups));
    nights.iter_mut().for_each(|night| _ = night.finish());
    let ratios = Vec::from_iter(nights.iter().flat_map(forecasts));
    assert!(ratios.iter().filter(|&ratio| (ratio - 1.0).abs() < 1.0 / 3.0).count() >= 6, "{ratios:?}");
    assert!(ratios.iter().all(|ratio| (0.5..2.0).contains(ratio)), "{ratios:?}");
}

#[test]
fn groups_that_would_run_only_narrow_passes_are_not_formed_however_much_is_stolen() {
    let mut night = robbed_night(REAL, 0, 0);
    night.work(200);
    assert!(night.smallest_group() > 120, "{night}");
}

#[test]
fn large_groups_leave_the_most_robbed_machines_as_spares_of_which_one_takes_a_lost_seat() {
    let mut night = robbed_night(EIGHTH, 0, 4);
    let sizes = |night: &Modelled| {
        let groups = night.rig.cluster.runs.layouts().filter(|layout| !layout.group.spans_ring());
        let mut sizes = Vec::from_iter(groups.map(|layout| layout.group.nodes().len()));
        sizes.sort_unstable();
        sizes
    };
    night.work(60);
    let before = sizes(&night);
    assert_eq!((before.len(), before.iter().sum()), (4, 126));
    let stolen = robbed(EIGHTH, 90).stolen.unwrap();
    let lost = |&node: &usize| (0..60).map(|second| stolen.of(node, second)).sum::<f64>() as u32;
    let spares = (0..128).filter(|node| night.runs.values().all(|run| !run.nodes.contains(node)));
    let worse_than = |spare| (0..128).filter(|node| lost(node) > lost(&spare)).count();
    assert!(matches!(Vec::from_iter(spares.map(worse_than))[..], [0..4, 0..4]));

    night.rig.kill(night.runs.values().next().unwrap().nodes[0]);
    night.work(100);
    assert_eq!(sizes(&night), before);
}

#[test]
fn no_slow_layout_over_the_ring_is_built_for_a_night_that_will_run_in_groups() {
    let mut night = Modelled::new(robbed(Size { edges: 2 * EIGHTH.edges, memory: 48 * GIB, ..EIGHTH }, 150));
    night.rig.submit_to("large", jobs(0), 0);
    let (run, orders) = night.rig.loads.pop_last().unwrap();
    for (node, order) in orders {
        night.rig.finish_load(run, &order);
        night.rig.tell(node, Report::Run(run, Event::Loaded(None, night.rig.summary(&order))));
    }
    let builds = Vec::from_iter(night.rig.cluster.runs.builds_of(run).map(|it| it.group.nodes().len()));
    assert!(builds.len() > 1 && builds.iter().all(|&nodes| nodes <= 64), "{builds:?}");
}

#[test]
#[ignore = "it only prints the table of journal/small-groups.md"]
fn seconds_by_groups() {
    let sizes =
        [("eighth", EIGHTH, &[0, 1, 2, 4, 8][..]), ("tenth", TENTH, &[0, 1]), ("real", REAL, &[0, 1, 2])];
    for (name, size, counts) in sizes {
        for &groups in counts {
            let mut nights = Vec::from_iter((0..6).map(|seed| robbed_night(size, seed, groups)));
            let seconds = Vec::from_iter(nights.iter_mut().map(Modelled::finish));
            let smallest = Vec::from_iter(nights.iter().map(Modelled::smallest_group));
            let ratios = Vec::from_iter(nights.iter().flat_map(forecasts));
            let mean = seconds.iter().sum::<u64>() / 6;
            println!("= {name} in {groups}: {mean} of {seconds:?}, on {smallest:?}, forecasts {ratios:.1?}");
        }
    }
}

#[test]
#[ignore = "it only prints the table of journal/seats.md"]
fn seconds_with_faults() {
    for (name, size, groups) in
        [("eighth", EIGHTH, 1), ("eighth", EIGHTH, 4), ("real", REAL, 1), ("real", REAL, 2)]
    {
        let sound = Vec::from_iter((3..6).map(|seed| robbed_night(size, seed, groups).finish()));
        let faulty = (3..6).map(|seed| with_faults(robbed_night(size, seed, groups), [120, 60]).finish());
        println!("= {name} in {groups}: {sound:?}, and with faults {:?}", Vec::from_iter(faulty));
    }
}
