//! A scenario in which both holders of something are away again and again, and an operator does not wait for them.

use std::time::Duration;

use anyhow::Result;
use phantom_transport::Routing;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use tracing::info;

use crate::Tally;
use crate::choice::pick;
use crate::client::Client;
use crate::faults::{Adversary, Calm, Storm, Undo, cut, stop};
use crate::network::{HostId, NetworkModel};
use crate::oracle::stock_of;
use crate::racks::spec;
use crate::scenario::final_tally;
use crate::workload::Errands;
use crate::world::{Shape, World};

/// The operator submits, reloads, reruns, cancels, exports, removes and gives up. Half the seeds have a [`Storm`] too.
/// In the end every disk is back, and all that was confirmed and not removed must be there.
pub fn away_storm(seed: u64) -> Result<Tally> {
    let mut random = SmallRng::seed_from_u64(seed);
    let machines = random.random_range(5..=7);
    let latency = pick(&mut random, [1, 3, 20]);
    let shape = Shape {
        machines,
        nodes: machines,
        coordinators: random.random_range(1..=2),
        routing: Routing::Auto,
        network_model: NetworkModel { latency, delay_probability: 0.0, replay_probability: 0.02 },
        is_restless: false,
    };
    let world = World::new(shape, SmallRng::from_rng(&mut random)).aged(seed)?;
    let mut errands = Errands::begin(Client::new(world, Calm), spec(), random)?;
    let client = errands.client();
    let storm = seed.is_multiple_of(2).then(|| Storm::new(&mut client.world));
    client.adversary = Box::new(Outages { storm, left: 6, next_time: Duration::ZERO, undos: Vec::new() });
    while !errands.client().adversary.is_finished() {
        errands.run_one()?;
    }
    Ok(final_tally(errands.end()?))
}

/// Takes away all holders of a shard, or restarts a coordinator. The outages may overlap.
struct Outages {
    storm: Option<Storm>,
    left: usize,
    next_time: Duration,
    undos: Vec<(Duration, Undo)>,
}

impl Adversary for Outages {
    fn act(&mut self, world: &mut World) {
        self.storm.iter_mut().for_each(|storm| storm.act(world));
        let now = world.now();
        self.undos.extract_if(.., |(due, _)| *due <= now).for_each(|(_, undo)| undo.apply(world));
        if self.left == 0 || now < self.next_time {
            return;
        }
        self.left -= 1;
        let (hosts, longest) = match world.random.random_ratio(1, 3) {
            true => (vec![world.random.random_range(world.coordinators())], 3_000),
            false => (holders_of_a_shard(world), 60_000),
        };
        info!(at = ?now, ?hosts, "OUTAGE");
        let rest = Vec::from_iter(world.hosts().filter(|host| !hosts.contains(host)));
        let undo = match world.random.random_range(0..3) {
            0 => stop(world, hosts, World::kill),
            1 => stop(world, hosts, World::cut_power),
            _ => cut(world, &hosts, &rest, true),
        };
        self.undos.push((now + Duration::from_millis(world.random.random_range(longest / 6..longest)), undo));
        self.next_time = now + Duration::from_millis(world.random.random_range(0..60_000));
    }

    fn is_finished(&self) -> bool {
        self.left == 0 && self.undos.is_empty() && self.storm.as_ref().is_none_or(Storm::is_finished)
    }

    fn damaged_machine(&self) -> Option<usize> {
        self.storm.as_ref()?.damaged_machine()
    }

    fn has_failed_disks(&self) -> bool {
        self.storm.as_ref().is_some_and(Storm::has_failed_disks)
    }
}

fn holders_of_a_shard(world: &mut World) -> Vec<HostId> {
    let mut copies = Vec::new();
    for (node, disk) in world.disks.iter().enumerate() {
        let Ok(stock) = stock_of(disk) else { continue };
        copies.extend(stock.holdings().map(|copy| (node, copy.object.blob(copy.shard, 0))));
    }
    copies.retain(|&(node, blob)| world.offers(node, blob));
    let chosen = copies.iter().map(|&(_, blob)| blob).choose(&mut world.random);
    copies.into_iter().filter(|&(_, blob)| Some(blob) == chosen).map(|(node, _)| node).collect()
}
