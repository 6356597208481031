//! Ordinary faults of the nodes that keep the catalogue's tail, after which the store forgets what they were to keep.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use phantom_api::{ErrorKind, Service, Submission};
use phantom_storage::disk::Fault;
use rand::Rng;
use rand::seq::IndexedRandom;
use serde_json::json;
use tracing::info;

use crate::client::Client;
use crate::history::{
    begin_to_submit, check_that_it_waits, go_back, names_of_jobs, submit, submit_large, with_a_result,
};
use crate::network::HostId;
use crate::world::{FAILURE_TIMEOUT, World};

/// A disk that hangs is given up after half a minute, and its node's replacement may hang too.
const LONGEST_WAIT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Trouble {
    NearlyFull,
    Full,
    Hung,
    Killed,
}

fn afflict(world: &mut World, node: HostId, trouble: Trouble) {
    info!(at = ?world.now(), node, ?trouble, "TROUBLE");
    match trouble {
        Trouble::NearlyFull => _ = world.disks[node].set_fault(Some(Fault::NearlyFull(1000))),
        Trouble::Full => _ = world.disks[node].set_fault(Some(Fault::Full)),
        Trouble::Hung => _ = world.disk_gates[node].forget_permits(1),
        Trouble::Killed => world.kill(node),
    }
}

fn heal_disks(world: &World) {
    world.disks.iter().for_each(|disk| _ = disk.set_fault(None));
    world.disk_gates.iter().filter(|gate| gate.available_permits() == 0).for_each(|gate| gate.add_permits(1));
}

/// Its job fails at once, and so can be removed whatever state the nodes are in.
fn failing_batch(name: &str) -> Result<Submission> {
    let jobs = [json!({"name": name, "algorithm": "none"})];
    Ok(serde_json::from_value(json!({"key": name, "graph": "graph", "jobs": jobs}))?)
}

fn submit_failing(client: &mut Client, name: &str) -> Result<()> {
    let submission = failing_batch(name)?;
    client.call(|service| {
        let submission = submission.clone();
        async move { service.submit(submission).await }
    })??;
    Ok(())
}

fn remove(client: &mut Client, name: &str) -> Result<()> {
    let page = client.call(|service| async move { service.job_page(None, Default::default()).await })??;
    let id = page.jobs.iter().find(|job| job.name == name).context("the job is not listed")?.id;
    match client.call(|service| async move { service.remove_job(id).await })? {
        Err(error) if error.kind != ErrorKind::NotFound => Err(error.into()),
        _ => Ok(()),
    }
}

/// Submits and removes jobs while all but one of the nodes may be killed or have disks that hang, all may lack room, and leaders die. Each
/// request must be answered, though a batch may be refused while no node has a base and room, or room for a base. If one was well, the store may then go back as every
/// process loses power, and nothing may be undone. A catalogue that `is_large` is more than a leader remembers, so a new keeper needs a base.
pub fn keepers_on_bad_disks(seed: u64, is_large: bool) -> Result<()> {
    let nodes = 3 + seed as usize % 3;
    let mut client = with_a_result(seed, nodes, |_| {})?;
    let mut pasts = vec![client.world.backend.lock().memory.copy()];
    let mut removable = Vec::from_iter((0..3).map(|number| format!("early-{number}")));
    removable.iter().try_for_each(|name| submit_failing(&mut client, name))?;
    if is_large {
        submit_large(&mut client, "large", 9)?;
    }
    let mut expected = names_of_jobs(&mut client)?;
    // Such a node is not offered another base for minutes.
    let mut may_lack_base = vec![false; nodes];
    // A keeper that carries on has its reserve. Only a new one needs more room than that.
    let mut may_need_a_base = is_large;
    let mut longest_wait = LONGEST_WAIT;
    for round in 0..5 {
        let world = &mut client.world;
        let kinds = [Trouble::NearlyFull, Trouble::Full, Trouble::Hung, Trouble::Killed];
        let common = *kinds.choose(&mut world.random).expect("there are some");
        let mut is_one_well = false;
        let mut has_room_for_a_base = false;
        let mut able_to_join = 0;
        for (node, may_lack_base) in may_lack_base.iter_mut().enumerate() {
            let choices = [None, Some(common), Some(common), kinds.choose(&mut world.random).copied()];
            let mut trouble = *choices.choose(&mut world.random).expect("there are some");
            // No write is taken while no node is up, or every disk hangs.
            if matches!(trouble, Some(Trouble::Killed | Trouble::Hung))
                && node + 1 == nodes
                && able_to_join == 0
            {
                trouble = Some(Trouble::Full);
            }
            able_to_join += usize::from(!matches!(trouble, Some(Trouble::Killed | Trouble::Hung)));
            trouble.inspect(|&trouble| afflict(world, node, trouble));
            *may_lack_base |= is_large && matches!(trouble, Some(Trouble::NearlyFull | Trouble::Full));
            has_room_for_a_base |= trouble.is_none();
            is_one_well |= trouble.is_none() && !*may_lack_base;
        }
        let loses_leader = world.random.random() && able_to_join >= 2;
        may_need_a_base |= loses_leader || able_to_join < nodes;
        // A living leader needs half of the machines, or three of four, and a new one most. Otherwise it takes the operator's word to go on.
        world.operator.set_on_duty(2 * able_to_join < nodes + usize::from(loses_leader || nodes == 4));
        if loses_leader {
            world.kill(client.preferred);
            world.start(client.preferred);
        }

        let start = world.now();
        let mut refused = None;
        if let Some(name) = removable.pop_if(|_| world.random.random()) {
            remove(&mut client, &name)?;
            expected.retain(|other| *other != name);
        } else {
            let name = format!("batch-{round}");
            expected.push(name.clone());
            if has_room_for_a_base {
                submit_failing(&mut client, &name)?;
            } else if !client.submit_unless_full(&failing_batch(&name)?)? {
                ensure!(may_need_a_base, "round {round} was refused, though a reserve had room");
                refused = Some(name);
            }
        }
        let world = &mut client.world;
        let wait = world.now() - start;
        ensure!(wait < longest_wait, "round {round} waited for {wait:?}");
        // A disk that has been given up is given twice as long the next time.
        longest_wait = longest_wait.max(3 * wait);

        world.operator.set_on_duty(false);
        pasts.push(world.backend.lock().memory.copy());
        if is_one_well && world.random.random() {
            info!(at = ?world.now(), "THE STORE GOES BACK");
            let past = pasts[world.random.random_range(0..pasts.len())].copy();
            // A disk that hangs must not write what it holds as it is healed.
            world.hosts().for_each(|host| world.cut_power(host));
            heal_disks(world);
            go_back(world, past);
            let names = names_of_jobs(&mut client).with_context(|| format!("round {round}"))?;
            ensure!(names == expected, "round {round} left {names:?} of {expected:?}");
            may_lack_base.fill(false);
            may_need_a_base = is_large;
        }
        heal_disks(&client.world);
        client.world.hosts().for_each(|host| client.world.start(host));
        client.wait(FAILURE_TIMEOUT)?;
        let start = client.world.now();
        refused.iter().try_for_each(|name| submit_failing(&mut client, name))?;
        ensure!(client.world.now() - start < FAILURE_TIMEOUT, "round {round} was refused on sound disks");
    }
    Ok(())
}

/// Submits a batch while every disk hangs, which must wait for them. The store then forgets it. Returns the jobs that are there in the end.
pub fn every_keeper_hangs(seed: u64) -> Result<Vec<String>> {
    let nodes = 3 + seed as usize % 3;
    let mut client = with_a_result(seed, nodes, |_| {})?;
    let old = client.world.backend.lock().memory.copy();
    (0..nodes).for_each(|node| afflict(&mut client.world, node, Trouble::Hung));
    begin_to_submit(&client.world, "later")?;
    client.wait(LONGEST_WAIT)?;
    check_that_it_waits(&mut client)?;
    heal_disks(&client.world);
    submit(&mut client, "later")?;
    go_back(&mut client.world, old);
    names_of_jobs(&mut client)
}
