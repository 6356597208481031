//! A scenario in which the way between some processes half works, for as long as there are jobs to run.

use std::cell::Cell;
use std::num::NonZeroU32;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::FutureExt;
use phantom_catalogue::Catalogue;
use phantom_generate::{Model, Spec};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::Tally;
use crate::client::Client;
use crate::faults::Adversary;
use crate::network::{Endpoint, HostId};
use crate::scenario::final_tally;
use crate::workload::Workload;
use crate::world::{Shape, World};

/// A batch that takes under a second must have ended by then.
const DEADLINE: Duration = Duration::from_secs(120);

/// What is wrong with the links of one node, or between it and a second.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum LinkFault {
    /// The address of the first leads to the second.
    StaleAddress,
    /// Only small packets get from the first to the second.
    LargePacketsLost,
    /// The first keeps its links and its session, and can have no more.
    NoDescriptors,
    /// The same, but it has only its connections for calls.
    NoDescriptorsForWork,
    /// Of two coordinators, the one that has led cannot reach the first or its partner.
    LeaderCutFromPartners,
    /// That coordinator reaches nothing but the catalogue.
    LeaderCutFromAll,
}

/// Runs batches while the fault lasts, in one group and in groups of one node, and checks every promise.
pub fn batches_despite(fault: LinkFault, seed: u64) -> Result<Tally> {
    let mut random = SmallRng::seed_from_u64(seed);
    let nodes = random.random_range(3..=5);
    let first = random.random_range(0..nodes);
    let second = (first + random.random_range(1..nodes)) % nodes;
    let is_of_leader = matches!(fault, LinkFault::LeaderCutFromPartners | LinkFault::LeaderCutFromAll);
    let shape = Shape { coordinators: if is_of_leader { 2 } else { 1 }, ..Shape::plain(nodes, 2) };
    let lasts = Rc::new(Cell::new(false));
    let adversary = BadLink { fault, first, second, leader: None, lasts: lasts.clone() };
    let job = |iterations: u32| {
        serde_json::from_value(
            json!({"name": iterations.to_string(), "algorithm": "communities", "iterations": iterations}),
        )
    };
    let mut jobs: Vec<_> = (2..8).map(job).collect::<Result<_, _>>()?;
    let client = Client::new(World::new(shape, random), adversary);
    let mut workload = Workload::begin(client, Spec::new(Model::ChungLu, 40_000), "partial", &jobs)?;

    if fault == LinkFault::NoDescriptorsForWork {
        // Each node stores on the others, which leaves it connections for calls. One job then needs no more of those.
        workload.run(&jobs, None, true, false, NonZeroU32::new(nodes as u32))?;
        jobs.truncate(1);
        lasts.set(true);
        workload.client.wait(Duration::from_secs(1))?;
        workload.client.world.network.lock().break_work_connections(first);
    } else {
        lasts.set(true);
        workload.client.wait(Duration::from_secs(1))?;
        // Calls must meet the fault too, which those on the load's connections might not.
        workload.client.world.network.lock().break_call_connections(0..nodes);
        workload.client.wait(Duration::from_secs(130))?;
    }
    let mut groups = [1, nodes as u32];
    groups.rotate_left(seed as usize % 2);
    for groups in groups {
        let began = workload.client.world.now();
        workload.run(&jobs, None, true, false, NonZeroU32::new(groups))?;
        let taken = workload.client.world.now() - began;
        ensure!(taken < DEADLINE, "a batch in {groups} groups took {taken:?}");
    }
    lasts.set(false);
    Ok(final_tally(workload.end(second)?))
}

struct BadLink {
    fault: LinkFault,
    first: HostId,
    second: HostId,
    /// The coordinator that led when the fault began.
    leader: Option<HostId>,
    lasts: Rc<Cell<bool>>,
}

impl Adversary for BadLink {
    fn act(&mut self, world: &mut World) {
        let pair = self.lasts.get().then_some((self.first, self.second)).into_iter();
        if self.lasts.get() && self.leader.is_none() {
            self.leader = Some(leader_of(world));
        }
        let leader = self.leader.filter(|_| self.lasts.get());
        let cuts_from = |hosts: Vec<HostId>| {
            let both_ways = |leader| hosts.iter().flat_map(move |&host| [(leader, host), (host, leader)]);
            leader.into_iter().flat_map(both_ways).collect()
        };
        let mut network = world.network.lock();
        match self.fault {
            LinkFault::StaleAddress => network.stale_addresses = pair.collect(),
            LinkFault::LargePacketsLost => network.narrow_paths = pair.collect(),
            LinkFault::NoDescriptors | LinkFault::NoDescriptorsForWork => {
                network.exhausted = pair.map(|(first, _)| first).collect();
            }
            LinkFault::LeaderCutFromPartners => {
                network.cuts = cuts_from(vec![self.first, (self.first + 2) % world.shape.nodes]);
            }
            LinkFault::LeaderCutFromAll => network.cuts = cuts_from(world.hosts().collect()),
        }
    }

    fn is_finished(&self) -> bool {
        !self.lasts.get()
    }
}

/// The coordinator that the catalogue names.
pub fn leader_of(world: &World) -> HostId {
    let catalogue = Catalogue::new(world.backend.lock().memory.clone());
    let leader = catalogue.leader().now_or_never().expect("the store is in memory");
    let leader = leader.ok().flatten().expect("somebody has led");
    let is_named = |&host: &HostId| leader.starts_with(&format!("{} ", Endpoint::address(host)));
    world.coordinators().find(is_named).expect("it is a coordinator")
}
