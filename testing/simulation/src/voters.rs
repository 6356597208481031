//! Clusters that lose many machines at once, with or without the leader and the store's last writes.

use std::time::Duration;

use anyhow::{Result, ensure};
use phantom_api::{JobId, Service};
use phantom_storage::Disk;
use phantom_storage::disk::Fault;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::client::Client;
use crate::history::{
    begin_to_submit, check_that_it_waits, go_back, names_of_jobs, submission, submit, with_a_result,
};
use crate::racks::label_two_of_four;
use crate::world::FAILURE_TIMEOUT;

/// Has the store forget a batch that up to half of the machines were down for. After a power cut those boot long before the others.
/// Returns the jobs that are there in the end.
pub fn minority_boots_first(seed: u64) -> Result<Vec<String>> {
    let machines = 2 + seed as usize % 7;
    let mut client = with_a_result(seed, machines, |_| {})?;
    client.wait(Duration::from_secs(1))?;
    let world = &mut client.world;
    let mut early = Vec::from_iter(0..machines);
    early.shuffle(&mut world.random);
    early.truncate(world.random.random_range(1..=machines / 2));
    label_two_of_four(&mut client, &early)?;
    let world = &mut client.world;
    let mut pasts = vec![world.backend.lock().memory.copy()];
    early.iter().for_each(|&host| world.kill(host));
    for pause in [1, 10, 20] {
        client.wait(Duration::from_secs(pause) * u32::from(seed.is_multiple_of(2)))?;
        pasts.push(client.world.backend.lock().memory.copy());
    }
    submit(&mut client, "forgotten")?;

    let world = &mut client.world;
    world.backend.lock().memory = pasts.swap_remove(world.random.random_range(0..pasts.len()));
    world.hosts().for_each(|host| world.cut_power(host));
    world.coordinators().chain(early).for_each(|host| world.start(host));
    check_that_it_waits(&mut client)?;
    client.world.hosts().for_each(|host| client.world.start(host));
    submit(&mut client, "later")?;
    names_of_jobs(&mut client)
}

/// Has the store forget a batch in a power cut, after which the machines boot half a minute apart, those with no tail first. No
/// coordinator may give up meanwhile. Returns the jobs that are there in the end.
pub fn keepers_boot_last(seed: u64) -> Result<Vec<String>> {
    let machines = 4 + seed as usize % 3;
    let mut client = with_a_result(seed, machines, |_| {})?;
    let old = client.world.backend.lock().memory.copy();
    submit(&mut client, "forgotten")?;
    client.wait(Duration::from_secs(1))?;

    let world = &mut client.world;
    world.backend.lock().memory = old;
    world.hosts().for_each(|host| world.cut_power(host));
    world.coordinators().for_each(|host| world.start(host));
    let mut order = Vec::from_iter(0..machines);
    order.sort_by_key(|&node| world.disks[node].open("tail").is_ok());
    for node in order {
        client.world.start(node);
        client.wait(Duration::from_secs(30))?;
    }
    submit(&mut client, "later")?;
    names_of_jobs(&mut client)
}

/// Has half of the machines lose power for good, perhaps with the leader. No operator helps. Returns how long it takes until the jobs
/// are listed, and until a batch has been taken.
pub fn half_is_lost(seed: u64, with_leader: bool) -> Result<[Duration; 2]> {
    let half = 1 + seed as usize % 3;
    let mut client = with_a_result(seed, 2 * half, |_| {})?;
    let pause = client.world.random.random_range(Duration::ZERO..FAILURE_TIMEOUT);
    client.wait(pause)?;
    names_of_jobs(&mut client)?;
    let first = half * usize::from(client.world.random.random::<bool>());
    label_two_of_four(&mut client, &Vec::from_iter(first..first + half))?;
    let start = client.world.now();
    (first..first + half)
        .chain(with_leader.then_some(client.preferred))
        .for_each(|host| client.world.cut_power(host));
    ensure!(names_of_jobs(&mut client)? == ["job"], "the job is gone");
    let listed_after = client.world.now() - start;
    submit(&mut client, "later")?;
    Ok([listed_after, client.world.now() - start])
}

/// Has two of four machines lose power that are no rack, perhaps with the leader. A batch must wait until a third is back, and a leader
/// that lives on must show the first job meanwhile. The store then forgets the batch. Returns the jobs that are there in the end.
pub fn two_of_four_are_lost(seed: u64, with_leader: bool) -> Result<Vec<String>> {
    let mut client = with_a_result(seed, 4, |_| {})?;
    client.wait(FAILURE_TIMEOUT)?;
    let world = &mut client.world;
    let old = world.backend.lock().memory.copy();
    let mut lost = Vec::from_iter(0..4);
    lost.shuffle(&mut world.random);
    lost[..2]
        .iter()
        .copied()
        .chain(with_leader.then_some(client.preferred))
        .for_each(|host| world.cut_power(host));
    for _ in 0..5 {
        client.wait(2 * FAILURE_TIMEOUT)?;
        let (is_shown, is_taken) = client.call(|service| async move {
            service.status().await?;
            let batch = service.submit(submission("later").expect("it is well formed")).await;
            Ok((service.job(JobId(1)).await.is_ok(), batch.is_ok()))
        })??;
        ensure!(!is_taken, "half of the machines have gone on");
        ensure!(is_shown || with_leader, "the first job is hidden");
    }
    client.world.start(lost[0]);
    submit(&mut client, "later")?;
    go_back(&mut client.world, old);
    names_of_jobs(&mut client)
}

/// Has three machines of five lose power as a batch is submitted, and perhaps as the first job is removed. Returns whether a client is
/// then shown the snapshots, the first job, the batch's job and the list of jobs.
pub fn most_are_lost_during_a_write(seed: u64, removes: bool) -> Result<[bool; 4]> {
    let mut client = with_a_result(seed, 5, |_| {})?;
    client.wait(Duration::from_secs(1))?;
    (0..3).for_each(|host| client.world.cut_power(host));
    begin_to_write(&mut client, removes)?;
    client.wait(3 * FAILURE_TIMEOUT)?;
    what_is_shown(&mut client)
}

/// The same, but no disk takes writes instead, and then the leader is restarted.
pub fn leader_changes_while_a_write_waits(seed: u64, removes: bool) -> Result<[bool; 4]> {
    let machines = 2 + seed as usize % 3;
    let mut client = with_a_result(seed, machines, |_| {})?;
    client.wait(Duration::from_secs(1))?;
    (0..machines).for_each(|node| _ = client.world.disks[node].set_fault(Some(Fault::ReadOnly)));
    begin_to_write(&mut client, removes)?;
    client.wait(Duration::from_secs(60))?;
    client.world.kill(client.preferred);
    client.world.start(client.preferred);
    client.wait(Duration::from_secs(60))?;
    what_is_shown(&mut client)
}

fn begin_to_write(client: &mut Client, removes: bool) -> Result<()> {
    begin_to_submit(&client.world, "later")?;
    if removes {
        client.call(|service| async move {
            service.check_lead().await?;
            tokio::spawn(async move { service.remove_job(JobId(1)).await });
            Ok(())
        })??;
    }
    Ok(())
}

fn what_is_shown(client: &mut Client) -> Result<[bool; 4]> {
    let shown = client.call(|service| async move {
        service.status().await?;
        let errors = [
            service.graphs(None).await.err(),
            service.job(JobId(1)).await.err(),
            service.job(JobId(2)).await.err(),
            service.job_page(None, Default::default()).await.err(),
        ];
        Ok(errors.map(|error| error.is_none_or(|error| !error.message.contains("accept-loss"))))
    })??;
    Ok(shown)
}
