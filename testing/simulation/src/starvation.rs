//! A scenario in which the machine is so busy that every process stalls again and again.
//!
//! No process fails, so the failure detector must evict none.

use std::time::Duration;

use anyhow::Result;
use phantom_generate::{Model, Spec};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::client::Client;
use crate::faults::Adversary;
use crate::workload::Workload;
use crate::world::{Shape, World};

/// Well over the failure timeout.
const LONGEST_STALL: Duration = Duration::from_secs(14);
/// Stalls grow longer over this time, and then stay at their longest for the same time again.
const RAMP_UP: Duration = Duration::from_secs(60);

/// Runs jobs while every process stalls again and again, and returns how many epochs that ended.
pub fn setbacks_when_starved(seed: u64) -> Result<u64> {
    let shape = Shape::plain(6, 2);
    let world = World::new(shape, SmallRng::seed_from_u64(seed));
    let starvation = Starvation { turns_end: vec![Duration::ZERO; world.hosts().len()], is_over: false };
    let job = [serde_json::from_value(json!({"name": "job", "algorithm": "pagerank", "iterations": 6}))?];
    let mut workload =
        Workload::begin(Client::new(world, starvation), Spec::new(Model::Rmat, 1000), "partial", &job)?;
    let first = workload.epoch()?;
    while !workload.client.adversary.is_finished() {
        workload.run(&job, None, true, false, None)?;
    }
    Ok(workload.epoch()? - first)
}

struct Starvation {
    /// By host, when it next stalls or wakes.
    turns_end: Vec<Duration>,
    is_over: bool,
}

impl Adversary for Starvation {
    fn act(&mut self, world: &mut World) {
        let now = world.now();
        let longest = LONGEST_STALL.mul_f64(now.min(RAMP_UP).div_duration_f64(RAMP_UP));
        self.is_over = now > RAMP_UP * 2;
        for (process, turn_ends) in world.processes.iter_mut().flatten().zip(&mut self.turns_end) {
            if now >= *turn_ends && process.host.is_paused() {
                process.host.resume();
                *turn_ends = now + Duration::from_millis(world.random.random_range(200..2000));
            } else if now >= *turn_ends && !self.is_over {
                process.host.pause();
                *turn_ends = now + longest.mul_f64(world.random.random());
            }
        }
    }

    fn is_finished(&self) -> bool {
        self.is_over
    }
}
