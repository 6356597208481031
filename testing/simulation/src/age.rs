//! Old clusters. In use, faults strike a cluster that has run for months, whose uptime, receipts and timers differ from a new one's.
//!
//! The seed says how old a cluster is when its scenario begins. Its client then also quotes the leader's clock, as the real one does.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use phantom_api::{QuotaChange, Service};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use tracing::info;

use crate::client::Client;
use crate::faults::Calm;
use crate::world::{FAILURE_TIMEOUT, World};

/// The seeds before this one give new clusters, which boot under their scenario's faults.
pub const FIRST_AGED_SEED: u64 = 1_000_000;
/// Each order of magnitude between these is as likely as any other.
const YOUNGEST: Duration = Duration::from_secs(5 * 60);
const OLDEST: Duration = Duration::from_secs(400 * 24 * 3600);

impl Client {
    /// Has a sound cluster grow as old as its `seed` says, with no faults. The world's own time does not count that.
    pub fn age(&mut self, seed: u64) -> Result<()> {
        if seed < FIRST_AGED_SEED {
            return Ok(());
        }
        let random = &mut SmallRng::seed_from_u64(seed);
        let age = YOUNGEST.mul_f64(OLDEST.div_duration_f64(YOUNGEST).powf(random.random()));
        info!(?age, "THE CLUSTER AGES");
        let began_at = self.world.now();
        let adversary = std::mem::replace(&mut self.adversary, Box::new(Calm));
        self.world.is_aged = true;
        // A leader that is replaced before it has written anything takes its uptime with it.
        while write(self)? < age {
            self.world.leap(age);
        }
        self.wait(4 * FAILURE_TIMEOUT)?;
        let uptime = write(self)?;
        ensure!(uptime >= age, "the uptime has gone back from {age:?} to {uptime:?}");
        self.adversary = adversary;
        self.world.uncounted += self.world.now() - began_at;
        self.world.tally.add("clusters older than a day", (age.as_secs() > 24 * 3600).into());
        Ok(())
    }
}

impl World {
    /// See [`Client::age`].
    pub fn aged(self, seed: u64) -> Result<Self> {
        let mut client = Client::new(self, Calm);
        client.age(seed)?;
        Ok(client.world)
    }

    /// Puts every clock forward at once, so that all timers fall due.
    fn leap(&mut self, time: Duration) {
        for process in self.processes.iter().flatten() {
            process.host.runtime.block_on(tokio::time::advance(time));
        }
        self.leapt += time;
    }
}

/// Gives a command that leaves a receipt and changes nothing else. Returns an uptime that has been committed with it.
fn write(client: &mut Client) -> Result<Duration> {
    let uptime = client.command(|service: Arc<dyn Service>| async move {
        let moment = service.check_lead().await?;
        service.set_quota(QuotaChange::default()).await.map(|_| moment.uptime)
    })??;
    Ok(Duration::from_millis(uptime))
}
