//! Ways to forget a write that take more than a store that goes back: rot, full disks, absences and a second coordinator.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use futures::FutureExt;
use phantom_api::{Command, ErrorKind, JobId, ProcessState, Service, Submission, Target};
use phantom_catalogue::Memory;
use phantom_coordinator::Coordinator;
use phantom_storage::disk::Fault;
use phantom_storage::{Disk, MemoryDisk};
use rand::Rng;
use rand::distr::{Alphanumeric, SampleString};
use serde_json::json;

use crate::client::Client;
use crate::embedded::{NEIGHBOUR, with_embedded_store};
use crate::history::{begin_to_submit, go_back, names_of_jobs, submit, with_a_result};
use crate::store::Backend;
use crate::world::{FAILURE_TIMEOUT, Role, Site};

/// Flips a bit in the only tail that is apart from the embedded store. After 30 s a batch is taken, and the store's machine is
/// lost. Returns the jobs that are there in the end.
pub fn tail_rots(seed: u64) -> Result<Vec<String>> {
    let mut client = with_embedded_store(seed, 2)?;
    let tail = client.world.disks[1].open("tail")?;
    let offset = client.world.random.random_range(0..tail.size()?);
    let mut byte = [0];
    tail.read_at(offset, &mut byte)?;
    tail.write_at(offset, &[byte[0] ^ 1])?;
    client.wait(Duration::from_secs(30))?;
    submit(&mut client, "later")?;
    lose_the_host(&mut client)
}

/// Has the store forget a batch that was taken while every disk was full. Returns the jobs that are there in the end.
pub fn store_forgets_while_disks_are_full(seed: u64) -> Result<Vec<String>> {
    let mut client = with_a_result(seed, 2 + seed as usize % 4, |_| {})?;
    let old = client.world.backend.lock().memory.copy();
    client.world.disks.iter().for_each(|disk| _ = disk.set_fault(Some(Fault::Full)));
    submit(&mut client, "later")?;
    go_back(&mut client.world, old);
    names_of_jobs(&mut client)
}

/// A batch of one job that fails at once, with so many bytes of text that does not compress.
fn padded_batch(client: &mut Client, name: &str, bytes: usize) -> Result<Submission> {
    let padding = Alphanumeric.sample_string(&mut client.world.random, bytes);
    let jobs = [json!({"name": name, "algorithm": "none", "padding": padding})];
    Ok(serde_json::from_value(json!({"key": name, "graph": "graph", "jobs": jobs}))?)
}

fn set_fault(client: &Client, nodes: impl IntoIterator<Item = usize>, fault: Option<Fault>) {
    nodes.into_iter().for_each(|node| _ = client.world.disks[node].set_fault(fault));
}

/// The embedded store is lost with its machine's disk. Returns the jobs that are there afterwards.
fn lose_the_host(client: &mut Client) -> Result<Vec<String>> {
    client.world.disks[NEIGHBOUR] = MemoryDisk::default();
    go_back(&mut client.world, Memory::default());
    // The embedded store has only one coordinator.
    client.world.kill(client.world.coordinators().start + 1);
    // One machine of two may have gone on alone.
    client.world.operator.set_knows_of_a_lost_disk(client.world.shape.machines == 2);
    names_of_jobs(client)
}

/// Submits more than the keepers' reserves hold while the disks are full, and loses the embedded store's machine, whose own disk may
/// have had room. Returns the confirmed jobs that are missing then.
pub fn batches_outgrow_the_reserve(seed: u64) -> Result<Vec<String>> {
    let nodes = 2 + seed as usize % 4;
    let mut client = with_embedded_store(seed, nodes)?;
    set_fault(&client, 0..nodes, Some(Fault::NearlyFull(1 << 30)));
    client.wait(FAILURE_TIMEOUT)?;
    let first_full = client.world.random.random_range(0..2);
    set_fault(&client, first_full..nodes, Some(Fault::VisiblyFull));
    let mut confirmed = vec!["job".to_owned()];
    for (number, bytes) in [500_000].into_iter().chain([20_000; 30]).enumerate() {
        let batch = padded_batch(&mut client, &format!("batch-{number}"), bytes)?;
        if client.submit_unless_full(&batch)? {
            confirmed.push(batch.key);
        }
    }
    let listed = lose_the_host(&mut client)?;
    confirmed.retain(|name| !listed.contains(name));
    set_fault(&client, 0..nodes, Some(Fault::NearlyFull(1 << 30)));
    submit(&mut client, "last")?;
    Ok(confirmed)
}

/// Returns whether a large batch is confirmed on disks that are full and do not say so. It must be once they have room.
pub fn batch_is_confirmed_without_a_tail(seed: u64) -> Result<bool> {
    let nodes = 2 + seed as usize % 4;
    let mut client = with_a_result(seed, nodes, |_| {})?;
    set_fault(&client, 0..nodes, Some(Fault::Full));
    let batch = padded_batch(&mut client, "large", 500_000)?;
    let is_confirmed = client.submit_unless_full(&batch)? || client.submit_unless_full(&batch)?;
    set_fault(&client, 0..nodes, None);
    ensure!(client.submit_unless_full(&batch)?, "it is refused though there is room");
    Ok(is_confirmed)
}

/// Returns whether such a batch is confirmed when it is repeated to the next leader.
pub fn new_leader_confirms_a_batch_without_a_tail(seed: u64) -> Result<bool> {
    let nodes = 2 + seed as usize % 4;
    let mut client = with_embedded_store(seed, nodes)?;
    set_fault(&client, 0..nodes, Some(Fault::Full));
    let batch = padded_batch(&mut client, "large", 500_000)?;
    ensure!(!client.submit_unless_full(&batch)?, "the first leader has confirmed it");
    let leader = client.world.coordinators().start;
    client.world.kill(leader);
    client.world.start(leader);
    let is_confirmed = client.submit_unless_full(&batch)?;
    set_fault(&client, 0..nodes, None);
    ensure!(client.submit_unless_full(&batch)?, "it is refused though there is room");
    Ok(is_confirmed)
}

/// Returns whether a rerun that no keeper has taken is confirmed when it is repeated.
pub fn rerun_is_confirmed_without_a_tail(seed: u64) -> Result<bool> {
    let nodes = 2 + seed as usize % 4;
    let mut client = with_a_result(seed, nodes, |_| {})?;
    set_fault(&client, 0..nodes, Some(Fault::Full));
    let batch = padded_batch(&mut client, "large", 500_000)?;
    ensure!(!client.submit_unless_full(&batch)?, "a keeper has had room");
    // Its end is not the one that this request saw, as if an earlier try had been carried out.
    let repeat = |service: Coordinator| async move {
        match service.rerun(JobId(1), Some(0), None).await {
            Err(error) if error.message.contains("too full to keep a copy") => Ok(false),
            answer => answer.map(|_| true),
        }
    };
    Ok(client.call(repeat)??)
}

/// A new leader removes a job on full disks, from a catalogue that no reserve holds. The embedded store's machine is then lost.
/// Returns the jobs that are there in the end.
pub fn new_leader_removes_on_full_disks(seed: u64) -> Result<Vec<String>> {
    let nodes = 2 + seed as usize % 4;
    let mut client = with_embedded_store(seed, nodes)?;
    for (name, bytes) in [("large", 500_000), ("small", 0)] {
        let batch = padded_batch(&mut client, name, bytes)?;
        client.submit_unless_full(&batch)?;
    }
    set_fault(&client, 0..nodes, Some(Fault::VisiblyFull));
    client.wait(FAILURE_TIMEOUT)?;
    let leader = client.world.coordinators().start;
    client.world.kill(leader);
    client.world.start(leader);
    // A try whose answer was dropped may have removed it.
    client.call(|service| async move { service.remove_job(JobId(1)).await })?.ok();
    lose_the_host(&mut client)
}

/// Removes more jobs than a reserve has room for, on disks that stay full. The embedded store's machine is then lost. Returns the
/// jobs that are there in the end.
pub fn removals_outgrow_the_reserve(seed: u64) -> Result<Vec<String>> {
    let mut client = with_embedded_store(seed, 2)?;
    let ids = 2..1000;
    let jobs =
        Vec::from_iter(ids.clone().map(|id| json!({"name": format!("job-{id}"), "algorithm": "none"})));
    client.submit_unless_full(&serde_json::from_value(
        json!({"key": "many", "graph": "graph", "jobs": jobs}),
    )?)?;
    set_fault(&client, 0..2, Some(Fault::VisiblyFull));
    for id in ids {
        client.call(|service| async move { service.remove_job(JobId(id)).await })?.ok();
    }
    lose_the_host(&mut client)
}

/// Removes a job behind a write that no keeper has room for, perhaps with a new leader between the tries. Returns whether any try is
/// confirmed while the disks stay full. One must be once there is room, and the job must then stay gone though the store is lost.
pub fn removal_is_confirmed_without_a_tail(seed: u64) -> Result<bool> {
    let nodes = 2 + seed as usize % 4;
    let mut client = with_embedded_store(seed, nodes)?;
    set_fault(&client, 0..nodes, Some(Fault::Full));
    let batch = padded_batch(&mut client, "large", 500_000)?;
    ensure!(!client.submit_unless_full(&batch)?, "a keeper has had room");
    // This is what the server does with a try, and what a client makes of the answer.
    let remove = |service: Coordinator| async move {
        let service = Arc::new(service).for_command(Command {
            caller: String::new(),
            key: "removal".into(),
            timing: None,
        });
        let outcome = match service.job(JobId(1)).await {
            Ok(_) => service.remove_job(JobId(1)).await,
            Err(gone) if gone.kind == ErrorKind::NotFound => {
                service.note_refusal(Target::Job(JobId(1)), &gone).await
            }
            Err(error) => Err(error),
        };
        match outcome {
            Err(error) if error.message.contains("too full to keep a copy") => Ok(false),
            outcome => outcome.map(|()| true),
        }
    };
    let mut is_confirmed = client.call(remove)??;
    ensure!(names_of_jobs(&mut client)? == ["large"], "the removal has freed nothing");
    if seed.is_multiple_of(3) {
        let leader = client.world.coordinators().start;
        client.world.kill(leader);
        client.world.start(leader);
    }
    is_confirmed |= client.call(remove)??;
    set_fault(&client, 0..nodes, None);
    ensure!(client.call(remove)??, "it is refused though there is room");
    let left = lose_the_host(&mut client)?;
    ensure!(left == ["large"], "{left:?} are left");
    Ok(is_confirmed)
}

/// The embedded store's rack has the first three machines, and the other has the rest.
const STORES_RACK: usize = 3;

fn with_two_racks(seed: u64, machines: usize) -> Result<Client> {
    let mut client = with_embedded_store(seed, machines)?;
    let world = &mut client.world;
    world.sites = Vec::from_iter((0..machines).map(|machine| Site::Rack((machine >= STORES_RACK).into())));
    for host in 0..=world.coordinators().start {
        world.kill(host);
        world.start(host);
    }
    set_fault(&client, 0..machines, Some(Fault::NearlyFull(1 << 30)));
    client.wait(4 * FAILURE_TIMEOUT)?;
    Ok(client)
}

/// Submits a large batch and a small one and removes a job, while the other rack's disks are full. The embedded store's rack is
/// then lost. Returns the jobs that are there in the end.
pub fn other_rack_is_full(seed: u64) -> Result<Vec<String>> {
    let machines = STORES_RACK + 1 + seed as usize % 2;
    let mut client = with_two_racks(seed, machines)?;
    set_fault(&client, STORES_RACK..machines, Some(Fault::VisiblyFull));
    for (name, bytes) in [("large", 500_000), ("small", 0)] {
        let batch = padded_batch(&mut client, name, bytes)?;
        let is_confirmed = client.submit_unless_full(&batch)?;
        ensure!(is_confirmed || bytes > 0, "a batch is refused that the reserve has room for");
    }
    client.call(|service| async move { service.remove_job(JobId(1)).await })?.ok();
    set_fault(&client, STORES_RACK..machines, Some(Fault::NearlyFull(1 << 30)));
    let world = &mut client.world;
    go_back(world, Memory::default());
    (0..STORES_RACK).chain([world.coordinators().start + 1]).for_each(|host| world.kill(host));
    world.operator.set_on_duty(true);
    names_of_jobs(&mut client)
}

/// Returns whether a large batch is confirmed while one machine of the other rack has room, or while none has a disk that works.
pub fn batch_is_confirmed_beside_an_ailing_rack(seed: u64) -> Result<bool> {
    let machines = STORES_RACK + 3;
    let mut client = with_two_racks(seed, machines)?;
    let roomy = STORES_RACK + seed as usize % 4;
    let fault = if roomy < machines { Fault::VisiblyFull } else { Fault::Full };
    set_fault(&client, (STORES_RACK..machines).filter(|&node| node != roomy), Some(fault));
    client.wait(FAILURE_TIMEOUT)?;
    let batch = padded_batch(&mut client, "large", 500_000)?;
    client.submit_unless_full(&batch)
}

/// Has the store forget a batch that only two machines of seven saw. They return when the others have taken another, perhaps with
/// a second power cut. Returns the jobs that are there once all nodes are up.
pub fn witnesses_of_an_unanswered_batch_return_late(seed: u64) -> Result<Vec<String>> {
    let mut client = with_a_result(seed, 7, |_| {})?;
    client.wait(FAILURE_TIMEOUT)?;
    let old = client.world.backend.lock().memory.copy();
    (2..7).for_each(|host| client.world.cut_power(host));
    begin_to_submit(&client.world, "unanswered")?;
    client.wait(FAILURE_TIMEOUT)?;
    go_back(&mut client.world, old);
    (0..2).for_each(|host| client.world.cut_power(host));
    submit(&mut client, "later")?;

    let world = &mut client.world;
    if seed.is_multiple_of(2) {
        world.hosts().for_each(|host| world.cut_power(host));
    }
    world.hosts().for_each(|host| world.start(host));
    client.wait(8 * FAILURE_TIMEOUT)?;
    let status = client.call(|service| async move { service.status().await })??;
    ensure!(status.voters.len() == 7, "only {:?} vote", status.voters);
    names_of_jobs(&mut client)
}

/// Empties the store while every process runs on. Returns the jobs that are there in the end.
pub fn store_is_emptied(seed: u64) -> Result<Vec<String>> {
    let mut client = with_a_result(seed, 2 + seed as usize % 4, |_| {})?;
    client.world.backend.lock().memory = Memory::default();
    submit(&mut client, "later")?;
    names_of_jobs(&mut client)
}

/// Puts some members of the store back in a power cut, so that each coordinator leads a catalogue of its own. In the end one must stand
/// by for the other, and take over when that is lost. Returns the jobs that are there then.
pub fn members_of_the_store_diverge(seed: u64) -> Result<Vec<String>> {
    let mut client = with_a_result(seed, 2 + seed as usize % 4, |_| {})?;
    let old = client.world.backend.lock().memory.copy();
    submit(&mut client, "later")?;
    client.world.backend.lock().diverged = Some(old);
    let new = client.world.backend.lock().memory.copy();
    go_back(&mut client.world, new);
    client.wait(15 * FAILURE_TIMEOUT)?;
    let status = client.call(|service| async move { service.status().await })??;
    let are_all_up = status.coordinators.iter().all(|coordinator| coordinator.state == ProcessState::Up);
    ensure!(are_all_up && status.waiting.is_none(), "the cluster is not whole: {:?}", status.waiting);
    client.world.cut_power(client.preferred);
    names_of_jobs(&mut client)
}

/// Pauses the coordinator of an embedded store until another, on an empty one, has taken a batch. Returns whether the first lists
/// the jobs or the snapshots afterwards, for a client that has been waiting or for one that comes later.
pub fn replaced_coordinator_answers(seed: u64) -> Result<bool> {
    let mut client = with_embedded_store(seed, 2 + seed as usize % 4)?;
    let world = &mut client.world;
    let old = world.coordinators().start;
    world.processes[old].as_mut().context("it runs")?.host.pause();
    world.backend = parking_lot::Mutex::new(Backend { machine: Some(old + 1), ..Backend::default() }).into();
    world.start(old + 1);
    submit(&mut client, "later")?;
    client.world.processes[old].as_mut().context("it runs")?.host.resume();
    Ok(lists_anything(&mut client, old)? || lists_anything(&mut client, old)?)
}

fn lists_anything(client: &mut Client, coordinator: usize) -> Result<bool> {
    let process = client.world.processes[coordinator].as_ref().context("it runs")?;
    let Role::Coordinator(service) = &process.role else { unreachable!("it is a coordinator's host") };
    let service = service.clone();
    let answer = process.host.runtime.spawn(async move {
        service.graphs(None).await.is_ok() || service.job_page(None, Default::default()).await.is_ok()
    });
    client.wait(5 * FAILURE_TIMEOUT)?;
    Ok(answer.now_or_never().context("it neither answers nor refuses")??)
}
