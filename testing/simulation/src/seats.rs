//! A scenario in which a large cluster loses a node or its leader amid a batch, and the survivors keep their layouts.

use std::cell::RefCell;
use std::num::NonZeroU32;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use phantom_api::Service;
use phantom_coordinator::Coordinator;
use phantom_format::jobs::Job;
use phantom_generate::{Model, Spec};
use phantom_transport::Routing;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use serde_json::json;
use tokio::task::JoinHandle;

use crate::client::Client;
use crate::faults::Adversary;
use crate::links::leader_of;
use crate::network::{HostId, NetworkModel};
use crate::workload::Workload;
use crate::world::{FAILURE_TIMEOUT, Role, Shape, World};

/// One of them is a spare.
const NODES: usize = 32;
/// For how long a batch has run when it is struck.
const AMID: Duration = Duration::from_secs(1);
/// The same, if the work is to be waited for.
const LONG_UNSAVED: Duration = Duration::from_secs(35);
const RESTARTING: Duration = Duration::from_millis(500);

/// What happens amid one batch.
#[derive(Clone, Copy, Debug)]
pub enum Blow {
    /// A node is told to stop, and is started again.
    Restart(HostId),
    /// A node is killed, and stays down.
    Kill(HostId),
    /// A node's machine falls silent for good.
    PowerLoss(HostId),
    /// A node is paused for two failure timeouts, amid work that is worth waiting for.
    Pause(HostId),
    /// A node is paused amid such work, and killed so long after the leader can first have missed it.
    PauseThenKill(HostId, Duration),
    /// The leader is killed, and is started again.
    NewLeader,
}

/// Runs one batch in so many groups for each blow. Returns the node of each part of a layout that was built during each, once
/// every answer has been checked.
pub fn builders_after(blows: &[Blow], groups: u32, seed: u64) -> Result<Vec<Vec<HostId>>> {
    let shape = Shape {
        machines: NODES,
        nodes: NODES,
        coordinators: 1 + seed as usize % 2,
        routing: Routing::Auto,
        network_model: NetworkModel { latency: 40, delay_probability: 0.0, replay_probability: 0.0 },
        is_restless: false,
    };
    let jobs: Vec<Job> = serde_json::from_value(json!([
        {"name": "ranks", "algorithm": "pagerank", "iterations": 30},
        {"name": "labels", "algorithm": "communities", "iterations": 30},
        {"name": "long", "algorithm": "pagerank", "iterations": 400, "damping": 0.99},
    ]))?;
    let stage = Rc::new(RefCell::new(Stage::Calm));
    let mut client = Client::new(World::new(shape, SmallRng::seed_from_u64(seed)), Striker(stage.clone()));
    client.wait(FAILURE_TIMEOUT)?;
    let mut workload = Workload::begin(client, Spec::new(Model::Payments, 4000), "partial", &jobs)?;
    let groups = NonZeroU32::new(groups);
    workload.run(&jobs[..2], None, true, false, groups)?;

    let mut builders = Vec::new();
    for &blow in blows {
        let before = builds(&workload.client.world);
        let resumed_before = resumptions(&mut workload)?;
        let is_long = matches!(blow, Blow::Pause(_) | Blow::PauseThenKill(..));
        let at = workload.client.world.now() + if is_long { LONG_UNSAVED } else { AMID };
        *stage.borrow_mut() = Stage::Due(blow, at);
        match is_long {
            true => workload.run(&jobs[2..], Some(1 << 20), true, false, groups)?,
            false => workload.run(&jobs[..2], None, true, false, groups)?,
        }
        let resumed = resumptions(&mut workload)? - resumed_before;
        ensure!((resumed == 0) == matches!(blow, Blow::Pause(_)), "{blow:?} has restarted {resumed} jobs");
        let after = builds(&workload.client.world);
        let is_same_process = |node: HostId| after[node].0 == before[node].0;
        let built =
            |node: HostId| after[node].1.saturating_sub(u64::from(is_same_process(node)) * before[node].1);
        builders.push((0..NODES).flat_map(|node| vec![node; built(node) as usize]).collect());
    }
    let world = &mut workload.client.world;
    world.hosts().for_each(|host| world.start(host));
    workload.end(0)?;
    Ok(builders)
}

/// By node, how often it has been started, and how many parts it has built since the last time.
fn builds(world: &World) -> Vec<(usize, u64)> {
    let built = |node: HostId| match world.processes[node].as_ref().map(|process| &process.role) {
        Some(Role::Node(node)) => node.layouts_built(),
        _ => 0,
    };
    (0..NODES).map(|node| (world.starts[node], built(node))).collect()
}

fn resumptions(workload: &mut Workload) -> Result<usize> {
    let jobs = workload.client.call(|service: Coordinator| async move { service.jobs().await })??;
    Ok(jobs.iter().map(|job| job.resumed_from.len()).sum())
}

enum Stage {
    Calm,
    Due(Blow, Duration),
    Leaving(HostId, JoinHandle<()>),
    DownUntil(HostId, Duration),
    PausedUntil(HostId, Duration),
}

struct Striker(Rc<RefCell<Stage>>);

impl Adversary for Striker {
    fn act(&mut self, world: &mut World) {
        let mut stage = self.0.borrow_mut();
        let restart = |world: &mut World, host| {
            world.kill(host);
            Stage::DownUntil(host, world.now() + RESTARTING)
        };
        *stage = match *stage {
            Stage::Due(blow, at) if world.now() >= at => match blow {
                Blow::Restart(host) => {
                    let process = world.processes[host].as_ref().expect("it runs");
                    let Role::Node(node) = &process.role else { unreachable!("it is a node") };
                    Stage::Leaving(host, process.host.runtime.spawn(node.clone().hand_over()))
                }
                Blow::Kill(host) => {
                    world.kill(host);
                    Stage::Calm
                }
                Blow::PowerLoss(host) => {
                    world.cut_power(host);
                    Stage::Calm
                }
                Blow::Pause(host) => {
                    world.processes[host].as_mut().expect("it runs").host.pause();
                    Stage::PausedUntil(host, world.now() + 2 * FAILURE_TIMEOUT)
                }
                Blow::PauseThenKill(host, after) => {
                    world.processes[host].as_mut().expect("it runs").host.pause();
                    // Its last heartbeat may be a second old.
                    Stage::Due(
                        Blow::Kill(host),
                        world.now() + FAILURE_TIMEOUT - Duration::from_secs(1) + after,
                    )
                }
                Blow::NewLeader => restart(world, leader_of(world)),
            },
            Stage::Leaving(host, ref leaving) if leaving.is_finished() => restart(world, host),
            Stage::DownUntil(host, until) if world.now() >= until => {
                world.start(host);
                Stage::Calm
            }
            Stage::PausedUntil(host, until) if world.now() >= until => {
                world.processes[host].as_mut().expect("it runs").host.resume();
                Stage::Calm
            }
            _ => return,
        };
    }

    fn is_finished(&self) -> bool {
        matches!(*self.0.borrow(), Stage::Calm)
    }
}
