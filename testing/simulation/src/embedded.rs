//! A cluster with the embedded store, whose machine is lost or put back, and whose operator revokes tokens and restores backups.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use phantom_api::{JobId, Service, Token};
use phantom_catalogue::{Backup, Catalogue, Memory};
use phantom_storage::MemoryDisk;
use rand::Rng;
use rand::seq::{IndexedRandom, SliceRandom};

use crate::client::Client;
use crate::history::{names_of_jobs, submit, with_a_result};
use crate::host::Host;
use crate::network::HostId;
use crate::world::FAILURE_TIMEOUT;

/// The node that shares its machine with the coordinator.
pub(crate) const NEIGHBOUR: HostId = 0;
/// What the operator's clock reads when the world begins.
const START: Duration = Duration::from_secs(1_800_000_000);

/// What the cluster has confirmed, and what the operator has put by.
struct Ledger {
    client: Client,
    jobs: Vec<String>,
    last_id: JobId,
    valid_token: Option<String>,
    revoked_tokens: Vec<String>,
    /// Each with the jobs that it lists.
    backups: Vec<(Backup, Vec<String>)>,
    /// The disk of the coordinator's machine, at some moments since the last restore.
    images: Vec<(Memory, MemoryDisk)>,
}

/// A cluster of one coordinator, with one job done.
pub(crate) fn with_embedded_store(seed: u64, machines: usize) -> Result<Client> {
    with_a_result(seed, machines, |world| {
        world.coordinators().for_each(|host| world.kill(host));
        world.backend.lock().machine = Some(world.machine_of(NEIGHBOUR));
        world.start(world.coordinators().start);
    })
}

/// Checks that no job is forgotten but by a restore, no id is used twice and no revoked token works. The operator helps only if a
/// machine that had half of the votes is blank.
pub fn embedded_store_storm(seed: u64) -> Result<()> {
    let mut ledger = Ledger {
        client: with_embedded_store(seed, 2 + seed as usize % 4)?,
        jobs: vec!["job".into()],
        last_id: JobId(1),
        valid_token: None,
        revoked_tokens: Vec::new(),
        backups: Vec::new(),
        images: Vec::new(),
    };
    for round in 0..4 {
        ledger.put_by()?;
        let world = &mut ledger.client.world;
        let absent = world.random.random_range(0..2 * world.shape.nodes);
        // With the other of two machines away, a write would be on the coordinator's alone.
        let mut voters = world.shape.nodes;
        if absent < world.shape.nodes && (absent == NEIGHBOUR || world.shape.nodes > 2) {
            world.kill(absent);
            voters -= usize::from(absent != NEIGHBOUR);
        }
        ledger.write(&format!("round-{round}"))?;
        let is_blank = ledger.lose_the_store()?;
        ledger.client.world.operator.set_knows_of_a_lost_disk(is_blank && voters == 2);
        ledger.check()?;
        ledger.client.world.operator.set_knows_of_a_lost_disk(false);
    }
    ledger.write("last")
}

impl Ledger {
    fn put_by(&mut self) -> Result<()> {
        let backup = self.client.call(|service| async move { service.backup().await })??;
        self.backups.push((Backup::decode(&backup)?, self.jobs.clone()));
        let world = &self.client.world;
        self.images.push((world.backend.lock().memory.copy(), world.disks[NEIGHBOUR].after_power_loss(0)));
        Ok(())
    }

    /// Submits a job, and replaces a token.
    fn write(&mut self, name: &str) -> Result<()> {
        submit(&mut self.client, name)?;
        self.jobs.push(name.into());
        let page = self.client.call(|service| async move { service.job_page(None, JobId(0)).await })??;
        let id = page.jobs.last().map(|job| job.id).unwrap_or_default();
        ensure!(id > std::mem::replace(&mut self.last_id, id), "the id {id} may have been another job's");
        self.client.call(|service| {
            let token = Token { user: "ann".into(), hash: name.into() };
            async move { service.put_token(token, String::new()).await }
        })??;
        self.revoked_tokens.extend(self.valid_token.replace(name.into()));
        Ok(())
    }

    /// The coordinator's machine, or every machine, loses power. They boot in any order. Says whether its disk is then blank.
    fn lose_the_store(&mut self) -> Result<bool> {
        let world = &mut self.client.world;
        let mut hosts = Vec::from_iter(0..=world.coordinators().start);
        let struck = if world.random.random() { hosts.clone() } else { world.hosts_beside(NEIGHBOUR) };
        struck.into_iter().for_each(|host| world.cut_power(host));
        let fate = world.random.random_range(0..5);
        let image = self.images.choose(&mut world.random).filter(|_| fate < 2);
        let is_blank = fate < 4 && image.is_none();
        let (store, disk) =
            image.map(|(store, disk)| (store.copy(), disk.after_power_loss(0))).unwrap_or_default();
        if fate < 4 {
            world.backend.lock().memory = store;
            world.disks[NEIGHBOUR] = disk;
        }
        if world.random.random_ratio(1, 3) {
            self.restore()?;
        }
        hosts.shuffle(&mut self.client.world.random);
        for host in hosts {
            self.client.world.start(host);
            let pause = self.client.world.random.random_range(Duration::ZERO..2 * FAILURE_TIMEOUT);
            self.client.wait(pause)?;
        }
        Ok(is_blank)
    }

    fn restore(&mut self) -> Result<()> {
        let world = &mut self.client.world;
        let (mut backup, jobs) = self.backups.choose(&mut world.random).expect("there is one").clone();
        let catalogue = Catalogue::new(world.backend.lock().memory.clone());
        Host::new().runtime.block_on(async {
            phantom_coordinator::prepare_restore(&mut backup.contents, &catalogue.peek().await?);
            catalogue.restore(backup, UNIX_EPOCH + START + world.date()).await
        })?;
        self.jobs = jobs;
        self.images.clear();
        Ok(())
    }

    fn check(&mut self) -> Result<()> {
        let jobs = names_of_jobs(&mut self.client)?;
        ensure!(jobs == self.jobs, "the jobs are {jobs:?}, and not {:?}", self.jobs);
        for hash in self.revoked_tokens.clone() {
            ensure!(!self.accepts(&hash)?, "the token of {hash} works again");
        }
        // One that a restore has dropped is not replaced by the next.
        if let Some(hash) = self.valid_token.clone()
            && !self.accepts(&hash)?
        {
            self.valid_token = None;
        }
        self.client.wait(4 * FAILURE_TIMEOUT)
    }

    fn accepts(&mut self, hash: &str) -> Result<bool> {
        let user = self.client.call(|service| {
            let hash = hash.to_owned();
            async move { service.user_with_token(&hash).await }
        })??;
        Ok(user.is_some())
    }
}
