//! Faults that mislead a leader about the past: clocks that step, and a store that forgets its last write.

use std::sync::Arc;
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use phantom_api::{ErrorKind, Service, Submission};
use phantom_catalogue::{Backup, Catalogue, Memory, Store};
use phantom_generate::{Model, Spec};
use phantom_runtime::Workers;
use phantom_storage::{Disk, MemoryDisk};
use rand::distr::{Alphanumeric, SampleString};
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;

use crate::client::Client;
use crate::faults::Calm;
use crate::host::Host;
use crate::workload::Workload;
use crate::world::{FAILURE_TIMEOUT, Role, Shape, World};

const KEEP: Duration = Duration::from_secs(60);
const DAY: Duration = Duration::from_secs(86_400);

/// A cluster of two coordinators, with one job done.
pub(crate) fn with_a_result(seed: u64, machines: usize, prepare: impl FnOnce(&mut World)) -> Result<Client> {
    let shape = Shape { coordinators: 2, ..Shape::plain(machines, 20) };
    let mut world = World::new(shape, SmallRng::seed_from_u64(seed));
    prepare(&mut world);
    let jobs = [serde_json::from_value(json!({"name": "job", "algorithm": "cc"}))?];
    let mut workload =
        Workload::begin(Client::new(world, Calm), Spec::new(Model::Rmat, 500), "partial", &jobs)?;
    workload.run(&jobs, None, true, false, None)?;
    workload.client.age(seed)?;
    Ok(workload.client)
}

/// Restarts each coordinator with a clock that has stepped by up to two days, in either direction.
fn step_clocks(world: &mut World) {
    for host in world.coordinators() {
        world.clock_error = world.random.random_range(Duration::ZERO..2 * DAY);
        world.kill(host);
        world.start(host);
    }
}

/// Checks that a result lives for as long as it should, and does go in the end, under leaders whose clocks all differ.
pub fn wrong_clocks(seed: u64) -> Result<()> {
    let mut client = with_a_result(seed, 3, |world| {
        world.keep_results = Some(KEEP);
        step_clocks(world);
    })?;
    let ended_by = client.world.now();
    loop {
        step_clocks(&mut client.world);
        client.wait(KEEP / 3)?;
        let page =
            client.call(|service| async move { service.job_page(None, Default::default()).await })??;
        let age = client.world.now() - ended_by;
        if page.jobs.is_empty() {
            ensure!(age >= KEEP, "the result was removed after {age:?}");
            return Ok(());
        }
        ensure!(age < 4 * KEEP, "the result is still there after {age:?}");
    }
}

pub(crate) fn submission(key: &str) -> Result<Submission> {
    let jobs = [json!({"name": key, "algorithm": "cc"})];
    Ok(serde_json::from_value(json!({"key": key, "graph": "graph", "jobs": jobs}))?)
}

pub(crate) fn submit(client: &mut Client, key: &str) -> Result<()> {
    let submission = submission(key)?;
    client.command(|service| {
        let submission = submission.clone();
        async move { service.submit(submission).await }
    })??;
    Ok(())
}

/// Sends a batch to every coordinator, and waits for no answer.
pub(crate) fn begin_to_submit(world: &World, key: &str) -> Result<()> {
    for process in world.processes.iter().flatten() {
        if let Role::Coordinator(service) = &process.role {
            let service = service.clone();
            let submission = submission(key)?;
            process.host.runtime.spawn(async move { service.submit(submission).await });
        }
    }
    Ok(())
}

pub(crate) fn names_of_jobs(client: &mut Client) -> Result<Vec<String>> {
    let mut names = Vec::new();
    let mut next = Some(Default::default());
    while let Some(after) = next {
        let page = client.call(|service| async move { service.job_page(None, after).await })??;
        names.extend(page.jobs.into_iter().map(|job| job.name));
        next = page.next;
    }
    Ok(names)
}

/// Has the store forget a batch at the instant at which its client is answered, and returns how many jobs there are
/// afterwards. If neither the leader nor a tail survives, the successors must refuse to lead, which is an error.
pub fn store_forgets_a_batch(seed: u64, cuts_power: bool, loses_tails: bool) -> Result<usize> {
    let mut client = with_a_result(seed, 3, |_| {})?;
    client.wait(Duration::from_secs(1))?;
    let old = client.world.backend.lock().memory.copy();
    submit(&mut client, "last")?;
    client.world.backend.lock().memory = old;
    if loses_tails {
        for disk in &client.world.disks {
            disk.remove("tail")?;
            disk.sync()?;
        }
    }
    if cuts_power {
        client.world.hosts().for_each(|host| client.world.cut_power(host));
        client.world.hosts().for_each(|host| client.world.start(host));
    }
    let page = client.call(|service| async move { service.job_page(None, Default::default()).await });
    let head = client.world.backend.lock().memory.head().now_or_never().transpose()?.flatten();
    let is_disowned = String::from_utf8_lossy(&head.unwrap_or_default()).contains("is_disowned");
    ensure!(
        page.is_ok() || is_disowned,
        "a leader that was only cut off could not have written the batch back"
    );
    Ok(page??.jobs.len())
}

/// Has the store forget a batch as its leader is lost for good, and returns how many jobs a standby that saw it all has then.
pub fn standby_sees_the_store_go_back(seed: u64) -> Result<usize> {
    let mut client = with_a_result(seed, 3, |_| {})?;
    let old = client.world.backend.lock().memory.copy();
    client.wait(Duration::from_secs(5))?;
    submit(&mut client, "last")?;
    client.world.backend.lock().memory = old;
    client.world.cut_power(client.preferred);
    let page = client.call(|service| async move { service.job_page(None, Default::default()).await })??;
    Ok(page.jobs.len())
}

/// Again and again, has the store go back over some batches and some leaders, at the instant of an answer. Every process loses
/// power, one node comes back with an old disk or stays away, and the first successors may die before any node is back.
pub fn store_keeps_forgetting(seed: u64) -> Result<()> {
    let mut client = with_a_result(seed, 3 + seed as usize % 3, |_| {})?;
    let mut submitted = 1;
    for round in 0..3 {
        let victim = client.world.random.random_range(0..client.world.shape.nodes);
        let old_disk = client.world.disks[victim].after_power_loss(0);
        let mut pasts = Vec::new();
        for _ in 0..client.world.random.random_range(1..5) {
            pasts.push(client.world.backend.lock().memory.copy());
            let host = client.world.random.random_range(client.world.hosts());
            if client.world.random.random() {
                client.world.kill(host);
                client.world.start(host);
            }
            submitted += 1;
            submit(&mut client, &format!("batch-{submitted}"))?;
        }

        let world = &mut client.world;
        world.backend.lock().memory = pasts.swap_remove(world.random.random_range(0..pasts.len()));
        world.hosts().for_each(|host| world.cut_power(host));
        world.disks[victim] = old_disk;
        for _ in 0..world.random.random_range(0..3) {
            let host = client.world.random.random_range(client.world.coordinators());
            client.world.start(host);
            client.wait(FAILURE_TIMEOUT)?;
            client.world.kill(host);
        }
        let is_away = client.world.random.random::<bool>();
        // Of under five voters, those that are left cannot show that none of them has an old disk.
        client.world.operator.set_on_duty(is_away && client.world.shape.machines < 5);
        client
            .world
            .hosts()
            .filter(|&host| host != victim || !is_away)
            .for_each(|host| client.world.start(host));
        let page =
            client.call(|service| async move { service.job_page(None, Default::default()).await })??;
        ensure!(page.jobs.len() == submitted, "{} jobs of {submitted} in round {round}", page.jobs.len());
        client.world.start(victim);
        client.wait(FAILURE_TIMEOUT)?;
    }
    Ok(())
}

/// Has the store go back while a batch is being submitted, and once the cluster has recovered and perhaps gone on, has it
/// return to the newer state. That may hold writes which reached no node, and it lacks the terms since.
pub fn store_goes_back_and_returns(seed: u64) -> Result<()> {
    let mut client = with_a_result(seed, 3, |_| {})?;
    let put_back = |client: &mut Client, store| {
        let world = &mut client.world;
        world.coordinators().for_each(|host| world.cut_power(host));
        let replaced = std::mem::replace(&mut world.backend.lock().memory, store);
        world.coordinators().for_each(|host| world.start(host));
        let page =
            client.call(|service| async move { service.job_page(None, Default::default()).await })??;
        anyhow::Ok((replaced, page.jobs.len()))
    };
    let old = client.world.backend.lock().memory.copy();
    submit(&mut client, "acknowledged")?;
    client.wait(Duration::from_secs(5))?;
    begin_to_submit(&client.world, "unanswered")?;
    (0..seed / 2).try_for_each(|_| client.world.step())?;

    let (new, mut jobs) = put_back(&mut client, old)?;
    ensure!(jobs >= 2, "the acknowledged batch is lost");
    if seed.is_multiple_of(2) {
        submit(&mut client, "later")?;
        jobs += 1;
    }
    let (_, found) = put_back(&mut client, new)?;
    ensure!(found >= jobs, "{found} jobs of {jobs} are left");
    submit(&mut client, "last")?;
    client.wait(5 * FAILURE_TIMEOUT)?;
    let status = client.call(|service| async move { service.status().await })??;
    ensure!(status.under_replicated == 0, "the nodes have not come back");
    Ok(())
}

fn stamp_on(disk: &MemoryDisk) -> Result<Option<u64>> {
    let store = phantom_storage::Store::open(Arc::new(disk.after_power_loss(0)), Workers::inline());
    Ok(Host::new().runtime.block_on(store)?.number("stamp"))
}

/// The number of bytes in a node's tail.
fn tail_bytes(disk: &MemoryDisk) -> u64 {
    disk.open("tail").and_then(|file| file.size()).unwrap_or(0)
}

/// Has the store forget a batch whose stamp only other nodes than its keepers have written down. After a power cut the keepers
/// are back first, and so are let in and sent the successor's tail. Returns the jobs that are there in the end.
pub fn keepers_lack_the_stamp(seed: u64) -> Result<Vec<String>> {
    let mut client = with_a_result(seed, 5, |_| {})?;
    client.wait(Duration::from_secs(1))?;
    let old = client.world.backend.lock().memory.copy();
    let old_disks = Vec::from_iter(client.world.disks.iter().map(|disk| disk.after_power_loss(0)));
    submit(&mut client, "last")?;

    let world = &mut client.world;
    // The keepers alone may have been the majority that confirmed it. Taking their stamps would then leave no witness at all.
    let mut stamps = world.disks.iter().map(stamp_on).collect::<Result<Vec<_>>>()?;
    stamps.sort_unstable();
    let confirmed = stamps[stamps.len() / 2];
    let others = Vec::from_iter((0..old_disks.len()).filter(|&host| tail_bytes(&old_disks[host]) == 0));
    ensure!(!others.is_empty(), "every node is a keeper");
    while !others.iter().any(|&host| stamp_on(&world.disks[host]).is_ok_and(|stamp| stamp >= confirmed)) {
        world.step()?;
    }
    world.backend.lock().memory = old;
    world.hosts().for_each(|host| world.cut_power(host));
    for (host, old_disk) in old_disks.iter().enumerate().filter(|(_, disk)| tail_bytes(disk) > 0) {
        let file = old_disk.open("values")?;
        let mut values = vec![0; file.size()? as usize];
        file.read_at(0, &mut values)?;
        world.disks[host].open("values")?.write_at(0, &values)?;
        world.start(host);
    }
    world.coordinators().for_each(|host| world.start(host));
    let sent_so_far = |world: &World| world.disks.iter().map(tail_bytes).sum::<u64>();
    let before = sent_so_far(world);
    while sent_so_far(&client.world) == before {
        client.wait(Duration::from_millis(10))?;
    }
    client.wait(Duration::from_secs(1))?;
    client.world.hosts().for_each(|host| client.world.start(host));
    names_of_jobs(&mut client)
}

/// As [`store_keeps_forgetting`], but the store may go back to any state that it ever had, even one with writes of which no
/// client was told. A node that stays away misses a whole round, and then comes back with the tail that it had.
pub fn store_wanders(seed: u64) -> Result<()> {
    let mut client = with_a_result(seed, 3 + seed as usize % 3, |_| {})?;
    let mut acknowledged = Vec::new();
    let mut pasts = vec![client.world.backend.lock().memory.copy()];
    let mut has_one_been_away = false;
    for round in 0..4 {
        for number in 0..client.world.random.random_range(0..3) {
            let name = format!("batch-{round}-{number}");
            submit(&mut client, &name)?;
            acknowledged.push(name);
            pasts.push(client.world.backend.lock().memory.copy());
        }
        begin_to_submit(&client.world, &format!("unanswered-{round}"))?;
        (0..client.world.random.random_range(0..30)).try_for_each(|_| client.world.step())?;
        pasts.push(client.world.backend.lock().memory.copy());

        let world = &mut client.world;
        world.backend.lock().memory = pasts[world.random.random_range(0..pasts.len())].copy();
        world.hosts().for_each(|host| world.cut_power(host));
        let stamps = world.disks.iter().map(stamp_on).collect::<Result<Vec<_>>>()?;
        // A node that alone has a stamp is the case of `only_witness_is_away`.
        let may_be_away = |&host: &usize| stamps.iter().filter(|&&stamp| stamp >= stamps[host]).count() > 1;
        let away = (0..world.shape.nodes).filter(may_be_away).choose(&mut world.random);
        // Four of five voters need no operator. A node that has missed a round may have lost its vote.
        world.operator.set_on_duty(away.is_some() && (world.shape.machines < 5 || has_one_been_away));
        has_one_been_away |= away.is_some();
        world.hosts().filter(|&host| Some(host) != away).for_each(|host| world.start(host));
        let names = names_of_jobs(&mut client).with_context(|| format!("round {round}"))?;
        ensure!(acknowledged.iter().all(|name| names.contains(name)), "round {round} left {names:?}");
    }
    Ok(())
}

/// Has the store forget a batch that two of three machines have. One comes back with an old disk, and the other only once a
/// client has long been trying to go on. Returns the jobs that are there in the end.
pub fn only_witness_is_away(seed: u64) -> Result<Vec<String>> {
    let mut client = with_a_result(seed, 3, |_| {})?;
    client.world.kill(0);
    client.wait(Duration::from_secs(1))?;
    let old = client.world.backend.lock().memory.copy();
    let old_disk = client.world.disks[1].after_power_loss(0);
    submit(&mut client, "forgotten")?;

    let world = &mut client.world;
    world.backend.lock().memory = old;
    world.hosts().for_each(|host| world.cut_power(host));
    world.disks[1] = old_disk;
    world.hosts().filter(|&host| host != 2).for_each(|host| world.start(host));
    check_that_it_waits(&mut client)?;
    client.world.start(2);
    submit(&mut client, "later")?;
    names_of_jobs(&mut client)
}

/// Checks that for a long while no job is listed and no batch is taken, and that `status` says why.
pub(crate) fn check_that_it_waits(client: &mut Client) -> Result<()> {
    for _ in 0..5 {
        client.wait(2 * FAILURE_TIMEOUT)?;
        let answers = client.call(|service| async move {
            let waiting = service.status().await?.waiting;
            let page = service.job_page(None, Default::default()).await;
            let batch = service.submit(submission("later").expect("it is well formed")).await;
            Ok((waiting, page.is_ok(), batch.is_ok()))
        })??;
        ensure!(matches!(answers, (Some(_), false, false)), "the leader has gone on: {answers:?}");
    }
    Ok(())
}

/// Has the store forget a batch in a power cut. The nodes boot long after the coordinators, except perhaps for one with an empty
/// disk, and clients do not wait for them. Returns the jobs that are there in the end.
pub fn nodes_boot_late(seed: u64, has_empty_node: bool) -> Result<Vec<String>> {
    let mut client = with_a_result(seed, 4, |_| {})?;
    let old = client.world.backend.lock().memory.copy();
    submit(&mut client, "forgotten")?;

    let world = &mut client.world;
    world.backend.lock().memory = old;
    world.hosts().for_each(|host| world.cut_power(host));
    if has_empty_node {
        world.disks[0] = MemoryDisk::default();
        world.start(0);
    }
    for _ in 0..2 {
        let world = &mut client.world;
        world.coordinators().for_each(|host| world.kill(host));
        world.coordinators().for_each(|host| world.start(host));
        client.wait(10 * FAILURE_TIMEOUT)?;
        client.call(|service| async move { service.status().await })??;
        let page = client.call(|service| async move {
            match service.job_page(None, Default::default()).await {
                Err(error) if error.kind == ErrorKind::Unavailable => Ok(None),
                page => page.map(Some),
            }
        })??;
        ensure!(page.is_none(), "the jobs were listed without the one that was forgotten");
        begin_to_submit(&client.world, "later")?;
        client.wait(FAILURE_TIMEOUT)?;
    }
    client.world.hosts().for_each(|host| client.world.start(host));
    submit(&mut client, "later")?;
    names_of_jobs(&mut client)
}

/// Has the store forget a batch that one node was down for. After a power cut the nodes boot long after the coordinators, and that
/// node a little before the rest, while a client waits. Returns the jobs that are there in the end.
pub fn node_that_missed_a_batch_boots_first(seed: u64) -> Result<Vec<String>> {
    let mut client = with_a_result(seed, 3 + seed as usize % 3, |_| {})?;
    client.wait(Duration::from_secs(1))?;
    client.world.kill(0);
    let old = client.world.backend.lock().memory.copy();
    submit(&mut client, "forgotten")?;

    let world = &mut client.world;
    world.backend.lock().memory = old;
    world.hosts().for_each(|host| world.cut_power(host));
    world.coordinators().for_each(|host| world.start(host));
    client.wait(5 * FAILURE_TIMEOUT)?;
    client.world.start(0);
    client.wait(Duration::from_secs(1))?;
    begin_to_submit(&client.world, "later")?;
    client.wait(Duration::from_secs(3))?;
    client.world.hosts().for_each(|host| client.world.start(host));
    client.wait(FAILURE_TIMEOUT)?;
    submit(&mut client, "later")?;
    names_of_jobs(&mut client)
}

/// Submits a batch as all nodes lose power, or long after. Returns whether its client is told that it was accepted before they are back.
pub fn accepts_a_batch_that_no_node_has(seed: u64, delay: Duration) -> Result<bool> {
    let mut client = with_a_result(seed, 3, |_| {})?;
    (0..3).for_each(|host| client.world.cut_power(host));
    client.wait(delay)?;
    let mut answers = Vec::new();
    for process in client.world.processes.iter().flatten() {
        if let Role::Coordinator(service) = &process.role {
            let service = service.clone();
            let submission = submission("last")?;
            answers.push(process.host.runtime.spawn(async move { service.submit(submission).await }));
        }
    }
    client.wait(10 * FAILURE_TIMEOUT)?;
    let is_accepted = answers.into_iter().any(|answer| matches!(answer.now_or_never(), Some(Ok(Ok(_)))));
    (0..3).for_each(|host| client.world.start(host));
    submit(&mut client, "last")?;
    ensure!(names_of_jobs(&mut client)? == ["job", "last"], "the batch was not accepted once");
    Ok(is_accepted)
}

/// Cuts all power as soon as one node has a batch's stamp, and has the store forget the batch. That node stays away until another batch has been
/// taken. Returns the jobs that are there in the end, unless other nodes got the stamp in the same instant.
pub fn only_witness_of_an_unanswered_batch_is_away(seed: u64) -> Result<Option<Vec<String>>> {
    let mut client = with_a_result(seed, 3 + seed as usize % 3, |_| {})?;
    client.wait(Duration::from_secs(1))?;
    let world = &mut client.world;
    let old = world.backend.lock().memory.copy();
    let before = stamp_on(&world.disks[0])?;
    begin_to_submit(world, "unanswered")?;
    let mut witnesses = Vec::new();
    while witnesses.is_empty() {
        world.step()?;
        let stamps = world.disks.iter().map(stamp_on).collect::<Result<Vec<_>>>()?;
        witnesses.extend((0..stamps.len()).filter(|&node| stamps[node] > before));
    }
    let [away] = witnesses[..] else { return Ok(None) };

    world.backend.lock().memory = old;
    world.hosts().for_each(|host| world.cut_power(host));
    world.operator.set_on_duty(world.shape.machines < 5);
    world.hosts().filter(|&host| host != away).for_each(|host| world.start(host));
    submit(&mut client, "later")?;
    client.world.start(away);
    client.wait(3 * FAILURE_TIMEOUT)?;
    names_of_jobs(&mut client).map(Some)
}

/// The only node that knows of a forgotten write returns after the cluster has gone on, while most others are away for a time. Returns
/// the jobs that are there in the end.
pub fn witness_returns_while_most_are_away(seed: u64) -> Result<Vec<String>> {
    let mut client = with_a_result(seed, 5, |_| {})?;
    client.wait(Duration::from_secs(1))?;
    let old = client.world.backend.lock().memory.copy();
    let old_disks = Vec::from_iter(client.world.disks[1..].iter().map(|disk| disk.after_power_loss(0)));
    submit(&mut client, "forgotten")?;
    client.wait(Duration::from_secs(1))?;

    let world = &mut client.world;
    world.backend.lock().memory = old;
    world.hosts().for_each(|host| world.cut_power(host));
    world.disks.splice(1.., old_disks);
    if tail_bytes(&world.disks[0]) > 0 {
        world.disks[0].remove("tail")?;
        world.disks[0].sync()?;
    }
    world.hosts().skip(1).for_each(|host| world.start(host));
    submit(&mut client, "later")?;
    (2..5).for_each(|node| client.world.kill(node));
    client.world.start(0);
    client.wait(10 * FAILURE_TIMEOUT)?;
    (2..5).for_each(|node| client.world.start(node));
    client.wait(10 * FAILURE_TIMEOUT)?;
    names_of_jobs(&mut client)
}

/// Has the store forget a batch that is in some keeper's tail and whose stamp no node has, and loses the tails. Returns the jobs that
/// are there once another batch has been taken.
pub fn keeper_names_a_write_that_it_cannot_give(seed: u64) -> Result<Vec<String>> {
    let mut client = with_a_result(seed, 3, |_| {})?;
    client.wait(Duration::from_secs(1))?;
    let world = &mut client.world;
    let old = world.backend.lock().memory.copy();
    let all_tails = |world: &World| world.disks.iter().map(tail_bytes).sum::<u64>();
    let before = all_tails(world);
    begin_to_submit(world, "unanswered")?;
    while all_tails(world) == before {
        world.step()?;
    }
    for disk in &world.disks {
        disk.remove("tail")?;
        disk.sync()?;
    }
    go_back(world, old);
    submit(&mut client, "later")?;
    names_of_jobs(&mut client)
}

/// Submits a batch of so many jobs of 2 MB. They fail, but their text is kept all the same, and cannot be compressed.
pub(crate) fn submit_large(client: &mut Client, key: &str, jobs: usize) -> Result<()> {
    let jobs = Vec::from_iter((0..jobs).map(|job| {
        let text = Alphanumeric.sample_string(&mut client.world.random, 2_000_000);
        json!({"name": format!("large-{job}"), "algorithm": "cc", "padding": text})
    }));
    let submission: Submission = serde_json::from_value(json!({"key": key, "graph": "graph", "jobs": jobs}))?;
    client.call(|service| {
        let submission = submission.clone();
        async move { service.submit(submission).await }
    })??;
    Ok(())
}

/// Stops every node's disk for 10 s, while batches of so many `jobs` of 2 MB are submitted. At the instant of the last answer the
/// store forgets them, and every process loses power. Returns how many jobs there are afterwards.
pub fn store_forgets_while_keepers_are_slow(seed: u64, jobs: &[usize]) -> Result<usize> {
    let mut client = with_a_result(seed, 3, |_| {})?;
    // The catalogue is then more than a leader remembers by itself.
    submit_large(&mut client, "ballast", 9)?;
    client.wait(Duration::from_secs(1))?;
    let old = client.world.backend.lock().memory.copy();
    let gates = client.world.disk_gates.clone();
    let stall = async move {
        let mut permits = Vec::new();
        for gate in &gates {
            permits.push(gate.acquire().await);
        }
        tokio::time::sleep(Duration::from_secs(10)).await;
    };
    client.world.processes[0].as_ref().context("the node is up")?.host.runtime.spawn(stall);
    for (batch, &jobs) in jobs.iter().enumerate() {
        submit_large(&mut client, &format!("large-{batch}"), jobs)?;
    }
    let world = &mut client.world;
    world.backend.lock().memory = old;
    world.hosts().for_each(|host| world.cut_power(host));
    world.hosts().for_each(|host| world.start(host));
    Ok(names_of_jobs(&mut client)?.len())
}

/// Has the store forget more than a leader remembers, after every node has lost the tail that it had then. Returns how many jobs
/// there are afterwards.
pub fn store_forgets_what_came_before_its_keepers(seed: u64) -> Result<usize> {
    let mut client = with_a_result(seed, 3, |_| {})?;
    let old = client.world.backend.lock().memory.copy();
    submit_large(&mut client, "large", 9)?;
    client.world.hosts().for_each(|host| client.world.kill(host));
    for disk in &client.world.disks {
        disk.list()?.iter().filter(|name| name.starts_with("tail")).try_for_each(|name| disk.remove(name))?;
    }
    client.world.hosts().for_each(|host| client.world.start(host));
    submit(&mut client, "last")?;
    let world = &mut client.world;
    world.backend.lock().memory = old;
    world.hosts().for_each(|host| world.cut_power(host));
    world.hosts().for_each(|host| world.start(host));
    Ok(names_of_jobs(&mut client)?.len())
}

/// Has the store forget a batch after a backup was restored. Some nodes then have tails from before the restore, or of another
/// cluster that has gone further. Returns the jobs that are there in the end.
pub fn keepers_have_other_tails(seed: u64) -> Result<Vec<String>> {
    let mut other = with_a_result(seed + 1000, 3, |_| {})?;
    (0..5).try_for_each(|batch| submit(&mut other, &format!("foreign-{batch}")))?;
    let mut client = with_a_result(seed, 3, |_| {})?;
    let backup = client.call(|service| async move { service.backup().await })??;
    (0..3).try_for_each(|batch| submit(&mut client, &format!("given-up-{batch}")))?;
    let before_restore = client.world.disks[0].after_power_loss(0);

    let world = &mut client.world;
    world.coordinators().for_each(|host| world.kill(host));
    let catalogue = Catalogue::new(world.backend.lock().memory.clone());
    let restore = catalogue.restore(Backup::decode(&backup)?, UNIX_EPOCH + DAY);
    Host::new().runtime.block_on(restore)?;
    let restored = world.backend.lock().memory.copy();
    world.coordinators().for_each(|host| world.start(host));
    submit(&mut client, "last")?;

    let world = &mut client.world;
    world.backend.lock().memory = restored;
    world.hosts().for_each(|host| world.cut_power(host));
    let source = if seed.is_multiple_of(2) { &before_restore } else { &other.world.disks[0] };
    let victim = &world.disks[seed as usize % 3];
    for name in source.list()?.iter().filter(|name| name.starts_with("tail")) {
        let file = source.open(name)?;
        let mut bytes = vec![0; file.size()? as usize];
        file.read_at(0, &mut bytes)?;
        victim.create(name)?.write_at(0, &bytes)?;
    }
    // It is asked first.
    world.coordinators().chain([seed as usize % 3]).for_each(|host| world.start(host));
    client.wait(FAILURE_TIMEOUT)?;
    client.world.hosts().for_each(|host| client.world.start(host));
    names_of_jobs(&mut client)
}

/// Has the store forget so many batches of 2 MB as every process loses power, and returns how many jobs there are afterwards.
pub fn store_forgets_large_batches(seed: u64, batches: usize) -> Result<usize> {
    let mut client = with_a_result(seed, 3, |_| {})?;
    let old = client.world.backend.lock().memory.copy();
    (0..batches).try_for_each(|batch| submit_large(&mut client, &format!("large-{batch}"), 1))?;
    let world = &mut client.world;
    world.backend.lock().memory = old;
    world.hosts().for_each(|host| world.cut_power(host));
    world.hosts().for_each(|host| world.start(host));
    Ok(names_of_jobs(&mut client)?.len())
}

/// Has the store go back to `past` as every process loses power.
pub(crate) fn go_back(world: &mut World, past: Memory) {
    world.backend.lock().memory = past;
    world.hosts().for_each(|host| world.cut_power(host));
    world.hosts().for_each(|host| world.start(host));
}

/// Has the store forget 30 MB as its leader loses power. Every call to a disk then takes 2 s for a while, so that to fetch a tail
/// outlasts every timeout. Returns how many jobs there are afterwards.
pub fn tails_are_slow_to_fetch(seed: u64) -> Result<usize> {
    let mut client = with_a_result(seed, 3, |_| {})?;
    let old = client.world.backend.lock().memory.copy();
    (0..15).try_for_each(|batch| submit_large(&mut client, &format!("large-{batch}"), 1))?;
    let world = &mut client.world;
    world.backend.lock().memory = old;
    world.cut_power(client.preferred);
    for gate in world.disk_gates.clone() {
        let delay = async move {
            for _ in 0..45 {
                let _permit = gate.acquire().await;
                tokio::time::sleep(Duration::from_secs(2)).await;
            }
        };
        world.processes[0].as_ref().context("the node is up")?.host.runtime.spawn(delay);
    }
    Ok(names_of_jobs(&mut client)?.len())
}

/// Has one leader after another lose power while its keepers have part of a base. The store is then empty for a while, and at last
/// goes back to before the catalogue was large. Returns how many jobs there are afterwards.
pub fn bases_are_cut_short(seed: u64) -> Result<usize> {
    let mut client = with_a_result(seed, 3 + seed as usize % 3, |_| {})?;
    let old = client.world.backend.lock().memory.copy();
    submit_large(&mut client, "large", 9)?;
    for round in 0..3 {
        let world = &mut client.world;
        world.coordinators().for_each(|host| world.cut_power(host));
        for disk in &world.disks {
            disk.remove("tail.base").ok();
        }
        world.coordinators().for_each(|host| world.start(host));
        let bytes = world.random.random_range(1..8_000_000);
        let has_begun =
            |disk: &MemoryDisk| disk.open("tail.base").and_then(|file| file.size()).unwrap_or(0) > bytes;
        while !world.disks.iter().any(has_begun) {
            world.step()?;
        }
        if round == 1 {
            submit(&mut client, "last")?;
        }
    }
    go_back(&mut client.world, Memory::default());
    client.wait(3 * FAILURE_TIMEOUT)?;
    go_back(&mut client.world, old);
    Ok(names_of_jobs(&mut client)?.len())
}

/// Puts a backup in place of what the store holds, as the command does.
fn restore(world: &World, backup: &[u8], now: SystemTime) -> Result<()> {
    let catalogue = Catalogue::new(world.backend.lock().memory.clone());
    let mut backup = Backup::decode(backup)?;
    Host::new().runtime.block_on(async {
        phantom_coordinator::prepare_restore(&mut backup.contents, &catalogue.peek().await?);
        catalogue.restore(backup, now).await?;
        Ok(())
    })
}

/// Has the store go back by 40 leaders, as a node comes back with the disk that it had then. Returns how many jobs there are afterwards.
pub fn store_and_a_node_forget_many_leaders(seed: u64) -> Result<usize> {
    let mut client = with_a_result(seed, 3, |_| {})?;
    client.wait(Duration::from_secs(1))?;
    let old = client.world.backend.lock().memory.copy();
    let old_disk = client.world.disks[0].after_power_loss(0);
    for leader in 0..40 {
        client.world.kill(client.preferred);
        client.world.start(client.preferred);
        submit(&mut client, &format!("batch-{leader}"))?;
    }
    go_back(&mut client.world, old);
    client.world.cut_power(0);
    client.world.disks[0] = old_disk;
    client.world.start(0);
    Ok(names_of_jobs(&mut client)?.len())
}

/// Has the store forget a restore, and on the operator's word take a batch from nodes whose disks are as old. The nodes that know of the restore then
/// return. Both histories have acknowledged writes, so the coordinators must stop, which is an error.
pub fn cluster_goes_on_without_a_restore(seed: u64) -> Result<Vec<String>> {
    let mut client = with_a_result(seed, 4, |_| {})?;
    crate::racks::label_two_of_four(&mut client, &[0, 1])?;
    let backup = client.call(|service| async move { service.backup().await })??;
    submit(&mut client, "given-up")?;
    let world = &mut client.world;
    let old = world.backend.lock().memory.copy();
    world.coordinators().chain(0..2).for_each(|host| world.kill(host));
    restore(world, &backup, UNIX_EPOCH + DAY)?;
    world.coordinators().for_each(|host| world.start(host));
    submit(&mut client, "after-the-restore")?;

    let world = &mut client.world;
    world.hosts().for_each(|host| world.cut_power(host));
    world.backend.lock().memory = old;
    world.coordinators().chain(0..2).for_each(|host| world.start(host));
    check_that_it_waits(&mut client)?;
    client.world.operator.set_on_duty(true);
    submit(&mut client, "without-the-restore")?;
    let present = client.world.backend.lock().memory.copy();
    go_back(&mut client.world, present);
    client.wait(FAILURE_TIMEOUT)?;
    names_of_jobs(&mut client)
}

/// Has the store of a large catalogue go back to before a backup was restored over it. A node may come back with the disk that it
/// had then, after a delay. Returns the jobs that are there in the end.
pub fn store_forgets_a_restore(seed: u64, old_disk_after: Option<Duration>) -> Result<Vec<String>> {
    let mut client = with_a_result(seed, 3, |_| {})?;
    submit_large(&mut client, "large", 9)?;
    let backup = client.call(|service| async move { service.backup().await })??;
    submit(&mut client, "given-up")?;
    let old = client.world.backend.lock().memory.copy();
    submit(&mut client, "given-up-later")?;
    let old_disk = client.world.disks[0].after_power_loss(0);

    let world = &mut client.world;
    world.coordinators().for_each(|host| world.kill(host));
    restore(world, &backup, UNIX_EPOCH + DAY)?;
    world.coordinators().for_each(|host| world.start(host));
    submit(&mut client, "last")?;
    go_back(&mut client.world, old);
    if let Some(delay) = old_disk_after {
        client.world.cut_power(0);
        client.world.disks[0] = old_disk;
        client.wait(delay)?;
        client.world.start(0);
        client.wait(FAILURE_TIMEOUT)?;
    }
    let mut names = names_of_jobs(&mut client)?;
    names.retain(|name| !name.starts_with("large"));
    Ok(names)
}

/// Has the leader of a large catalogue die as a node's disk hangs, and returns how long the next batch waits for its answer.
pub fn failover_beside_a_hung_keeper(seed: u64) -> Result<Duration> {
    let mut client = with_a_result(seed, 3, |_| {})?;
    submit_large(&mut client, "large", 9)?;
    let world = &mut client.world;
    world.kill(client.preferred);
    let start = world.now();
    while world.disks.iter().all(|disk| disk.open("tail.base").is_err()) {
        world.step()?;
    }
    let _hang = world.disk_gates[seed as usize % 3].clone().try_acquire_owned()?;
    submit(&mut client, "last")?;
    Ok(client.world.now() - start)
}
