//! The expected finish, on [modelled](super::modelled) nights whose costs the scheduler does not know.

use super::chains::SLOW;
use super::modelled::{Modelled, Size};
use super::real_nights::{TENTH, jobs};
use super::*;

/// After a quarter of the night and after half, the time that was expected to be left over the time that was.
fn forecasts(size: Size, more_jobs: &[Value]) -> [f64; 2] {
    let mut night = Modelled::new(size);
    night.rig.submit_to("large", [&jobs(0), more_jobs].concat(), 0);
    night.end_load();
    let end = night.finish();
    [end / 4, end / 2].map(|second| night.forecast_at(second))
}

fn assert_within_a_third(ratios: &[f64]) {
    assert!(ratios.iter().all(|ratio| (ratio - 1.0).abs() < 1.0 / 3.0), "{ratios:.2?}");
}

#[test]
fn links_that_are_far_slower_than_assumed_show_before_any_pass_has_ended() {
    assert_within_a_third(&forecasts(Size { nodes: 32, edges: SLOW.edges / 4, ..SLOW }, &[]));
}

#[test]
fn a_night_with_one_long_job_of_any_kind_is_forecast_within_a_third_by_its_middle() {
    let long_jobs = [
        json!({"name": "ranks", "algorithm": "pagerank", "iterations": 600}),
        json!({"name": "paths", "algorithm": "betweenness", "samples": 1000}),
        json!({"name": "rings", "algorithm": "cycles", "max_length": 4}),
    ];
    let size = Size { lag: 0.1, has_wide_rounds: true, ..TENTH };
    let ratios = long_jobs.map(|job| forecasts(size, &[job]));
    println!("{ratios:.2?}");
    assert_within_a_third(&ratios.map(|[_, halfway]| halfway));
    // Nothing shows yet how much quicker the long job will be alone.
    assert!(ratios.iter().all(|[early, _]| (early - 1.0).abs() < 0.5));
}
