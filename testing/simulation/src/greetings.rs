//! Nodes that return while the leader's store is away, so that their greetings must wait.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use phantom_api::{JobId, JobStatus, Manifest, Service};
use rand::Rng;

use crate::faults::cut;
use crate::history::with_a_result;
use crate::store::STORE;
use crate::world::{FAILURE_TIMEOUT, Role};

/// Has all but the leader fail, and the nodes return before the store does. Returns what a client who asks in between is told of a job
/// that was done, and of its result.
pub fn nodes_return_before_the_store(seed: u64) -> Result<(JobStatus, phantom_api::Result<Manifest>)> {
    let mut client = with_a_result(seed, 2 + seed as usize % 4, |_| {})?;
    let job = |service: phantom_coordinator::Coordinator| async move { service.job(JobId(1)).await };
    client.call(job)??;
    let leader = client.preferred;
    client.world.hosts().filter(|&host| host != leader).for_each(|host| client.world.kill(host));
    client.wait(5 * FAILURE_TIMEOUT)?;
    ensure!(client.call(job)??.error.is_some(), "the leader has yet to give up waiting for the nodes");

    let world = &mut client.world;
    cut(world, &[leader], &[STORE], true);
    (0..world.coordinators().start).for_each(|node| world.start(node));
    // It may outlast a failure timeout, after which a node that heard nothing would hang up.
    let outage = world.random.random_range(FAILURE_TIMEOUT / 8..FAILURE_TIMEOUT * 3 / 2);
    client.wait(outage)?;

    let process = client.world.processes[leader].as_ref().context("the leader has stopped")?;
    let Role::Coordinator(service) = &process.role else { unreachable!("it is a coordinator's host") };
    let service = service.clone();
    let answers = process
        .host
        .runtime
        .spawn(async move { futures::join!(job(service.clone()), service.manifest(JobId(1), &[], None)) });
    client.wait(Duration::from_millis(200))?;
    client.world.network.lock().cuts.clear();
    client.wait(FAILURE_TIMEOUT)?;
    let (job, manifest) = answers.now_or_never().context("the client has not been answered")??;
    Ok((job?, manifest))
}
