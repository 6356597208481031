//! A load whose client goes away.

use std::time::Duration;

use anyhow::{Result, ensure};
use phantom_api::{JobId, JobState, Load, LoadRequest, Submission};
use serde_json::json;

use crate::history::{submission, with_a_result};

/// Begins a load that a batch awaits, cuts all power, and never asks for the load again. Returns how the batch's job ends.
pub fn load_loses_its_leader_and_its_client(seed: u64) -> Result<JobState> {
    let mut client = with_a_result(seed, 3, |_| {})?;
    let source = json!({"generated": {"model": "rmat", "edges": 500, "pad_bytes": 0, "seed": seed}});
    let request: LoadRequest =
        serde_json::from_value(json!({"key": "k", "name": "tonight", "source": source}))?;
    // The load cannot end meanwhile.
    client.world.network.lock().bandwidths.extend((0..3).map(|node| (node, 20_000.0)));
    client.command(|service| {
        let request = request.clone();
        async move { service.load(request, Duration::ZERO).await }
    })??;
    let batch = Submission { graph: request.name.clone(), ..submission("early")? };
    let load = client.command(|service| {
        let (batch, request) = (batch.clone(), request.clone());
        async move {
            service.submit(batch).await?;
            service.load(request, Duration::ZERO).await
        }
    })??;
    ensure!(matches!(load, Load::Loading { .. }), "the load has ended too soon");

    let world = &mut client.world;
    world.network.lock().bandwidths.clear();
    world.hosts().for_each(|host| world.cut_power(host));
    world.hosts().for_each(|host| world.start(host));
    loop {
        let job = client.command(|service| async move { service.job(JobId(2)).await })??;
        if job.state.has_ended() {
            return Ok(job.state);
        }
        client.wait(Duration::from_secs(5))?;
    }
}
