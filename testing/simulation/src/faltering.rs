//! A scenario in which one of two racks keeps failing until work has ended, and is then sound but still quarantined.

use std::time::Duration;

use anyhow::Result;
use phantom_storage::disk::Fault;
use phantom_transport::Routing;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::Tally;
use crate::choice::pick;
use crate::client::Client;
use crate::faults::{Adversary, Calm, stop};
use crate::network::{HostId, NetworkModel};
use crate::racks::{run_batch, spec};
use crate::scenario::{final_tally, job_pools};
use crate::workload::Workload;
use crate::world::{Shape, Site, World};

const SECOND: Duration = Duration::from_secs(1);
/// A rack that has been sound for so long must get its copies.
const RECOVERY: Duration = Duration::from_secs(6);

/// The rack restarts again and again, or its disks refuse to store, through a batch and in half the seeds its load too.
/// The next batch must be in both racks, and so must all earlier results once repair has caught up.
pub fn faltering_rack(seed: u64) -> Result<Tally> {
    falter(seed, false)
}

/// The same, but repair must have caught up by the time of that batch.
pub fn faltering_rack_is_repaired_at_once(seed: u64) -> Result<Tally> {
    falter(seed, true)
}

fn falter(seed: u64, must_have_caught_up: bool) -> Result<Tally> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let sound = random.random_range(2..=3);
    let rack = Vec::from_iter(sound..sound + random.random_range(1..sound));
    let sites = [vec![Site::Rack(0); sound], vec![Site::Rack(1); rack.len()]].concat();
    let latency = pick(random, [20, 60]);
    let shape = Shape {
        machines: sites.len(),
        nodes: sites.len(),
        coordinators: 1,
        routing: Routing::Auto,
        network_model: NetworkModel { latency, delay_probability: 0.0, replay_probability: 0.02 },
        is_restless: random.random_ratio(1, 3),
    };
    let world =
        World::with_sites(shape, vec![None; shape.nodes], sites, SmallRng::from_rng(random)).aged(seed)?;
    let mut workload =
        Workload::new(Client::new(world, Calm), spec(), "partial", &job_pools(&spec())?.concat())?;
    workload.client.wait(RECOVERY)?;
    workload.is_loaded(Duration::ZERO)?;
    while seed.is_multiple_of(2) && !workload.is_loaded(SECOND)? {}
    for _ in 0..3 {
        let fault = pick(random, [None, None, Some(Fault::Full), Some(Fault::ReadOnly)]);
        let client = &mut workload.client;
        rack.iter().for_each(|&node| _ = client.world.disks[node].set_fault(fault));
        if fault.is_none() {
            let gap = Duration::from_millis(random.random_range(400..1500));
            client.adversary = Box::new(Restarts { rack: rack.clone(), gap, last: client.world.now() });
        }
        client.world.must_span_racks = false;
        workload.new_results_span_racks = false;
        run_batch(&mut workload, random)?;

        let client = &mut workload.client;
        client.adversary = Box::new(Calm);
        rack.iter().for_each(|&node| _ = client.world.disks[node].set_fault(None));
        client.wait(RECOVERY)?;
        client.world.must_span_racks = must_have_caught_up;
        workload.new_results_span_racks = true;
        run_batch(&mut workload, random)?;
        let left_out = workload.status()?.nodes.iter().filter(|node| node.left_out.is_some()).count();
        workload
            .client
            .world
            .tally
            .add("batches stored in a quarantined rack", (left_out == rack.len()).into());
        while !must_have_caught_up && workload.status()?.under_replicated > 0 {
            workload.client.wait(SECOND)?;
        }
        workload.client.world.must_span_racks = true;
        workload.check_disks()?;
    }
    Ok(final_tally(workload.end(0)?))
}

struct Restarts {
    rack: Vec<HostId>,
    gap: Duration,
    last: Duration,
}

impl Adversary for Restarts {
    fn act(&mut self, world: &mut World) {
        if world.now() >= self.last + self.gap {
            self.last = world.now();
            world.tally.add("faults: restarts", 1);
            stop(world, self.rack.clone(), World::kill).apply(world);
        }
    }

    fn is_finished(&self) -> bool {
        false
    }
}
