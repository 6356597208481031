//! Scenarios in which one wait of a node never ends, or all of them are very long.

use std::num::NonZeroU32;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use anyhow::{Result, ensure};
use phantom_format::jobs::Job;
use phantom_generate::{Model, Spec};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::client::Client;
use crate::faults::Calm;
use crate::workload::Workload;
use crate::world::{Shape, World};

const NODES: usize = 4;
/// In bytes a second.
const CRAWLING_LINK: f64 = 2e4;

/// One of the waits of a load, two batches and a repair is frozen, whichever the seed picks. All of that must end all the
/// same. Returns how much longer it took.
pub fn one_wait_freezes(seed: u64) -> Result<Duration> {
    let (waits, usual_time) = night_frozen_at(i64::MAX, seed)?;
    let frozen = SmallRng::seed_from_u64(seed).random_range(0..waits);
    let (waits, time) = night_frozen_at(frozen, seed)?;
    ensure!(waits > frozen, "no wait was frozen");
    Ok(time.saturating_sub(usual_time))
}

/// Returns how many waits there were, and how long it took.
fn night_frozen_at(wait: i64, seed: u64) -> Result<(i64, Duration)> {
    let world = World::new(Shape::plain(NODES, 2), SmallRng::seed_from_u64(seed));
    let countdown = world.waits_before_freeze.clone();
    countdown.store(wait, Relaxed);
    let mut workload = night(world, 1000, seed)?;
    workload.drain(NODES - 1)?;
    let client = workload.end(0)?;
    Ok((wait - countdown.load(Relaxed), client.world.now()))
}

/// Every connection is so slow that single transfers take minutes. Nothing may count as stalled. Returns how long it took.
pub fn every_link_crawls(seed: u64) -> Result<Duration> {
    let world = World::new(Shape::plain(NODES, 2), SmallRng::seed_from_u64(seed));
    world.network.lock().connection_bandwidth = Some(CRAWLING_LINK);
    let workload = night(world, 20_000, seed)?;
    let time = workload.client.world.now();
    workload.client.world.network.lock().connection_bandwidth = None;
    workload.end(0).map(|_| time)
}

fn night(world: World, pad_bytes: u32, seed: u64) -> Result<Workload> {
    let jobs: Vec<Job> = serde_json::from_value(json!([
        {"name": "ranks", "algorithm": "pagerank", "iterations": 6},
        {"name": "components", "algorithm": "cc", "where": "risk < 0.8"},
    ]))?;
    let spec = Spec { pad_bytes, ..Spec::new(Model::Payments, 2000) };
    let mut workload = Workload::begin(Client::new(world, Calm), spec, "partial", &jobs)?;
    workload.run(&jobs, Some(2), true, false, NonZeroU32::new(1 + seed as u32 % 2))?;
    workload.run(&jobs, None, false, false, None)?;
    Ok(workload)
}
