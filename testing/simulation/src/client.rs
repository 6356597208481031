//! A user's view of the world. Time passes, and faults strike, only while the user waits.

use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::FutureExt;
use phantom_api::{self as api, Blob, Blobs, ErrorKind};
use phantom_coordinator::Coordinator;
use rand::Rng;

use crate::faults::Adversary;
use crate::network::HostId;
use crate::world::{Role, World};

/// Far longer than all faults together last. A run that is still going then is stuck.
const END_OF_TIME: Duration = Duration::from_secs(1200);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub struct Client {
    pub world: World,
    pub adversary: Box<dyn Adversary>,
    /// The coordinator to try first.
    favourite: HostId,
}

impl Client {
    pub fn new(world: World, adversary: impl Adversary + 'static) -> Self {
        Self { favourite: world.coordinators().start, world, adversary: Box::new(adversary) }
    }

    pub fn wait(&mut self, time: Duration) -> Result<()> {
        let until = self.world.now() + time;
        while self.world.now() < until {
            self.step()?;
        }
        Ok(())
    }

    /// Repeats a call until a leader's answer gets back. Some answers are lost, so calls are seen twice.
    pub fn call<T, F>(&mut self, call: impl Fn(Coordinator) -> F) -> Result<api::Result<T>>
    where
        T: Send + 'static,
        F: Future<Output = api::Result<T>> + Send + 'static,
    {
        loop {
            match self.call_once(&call)? {
                Some(Err(error)) if matches!(error.kind, ErrorKind::NotLeader | ErrorKind::Unavailable) => {}
                Some(_) if self.world.random.random_ratio(1, 8) => continue,
                Some(answer) => return Ok(answer),
                None => {}
            }
            self.favourite = self.world.random.random_range(self.world.coordinators());
            self.wait(RETRY_PAUSE)?;
        }
    }

    /// Asks each of a blob's holders that is running.
    pub fn fetch(&self, blob: &Blob) -> Option<Bytes> {
        blob.holders.iter().find_map(|holder| {
            let process = self.world.processes[holder.parse::<HostId>().ok()?].as_ref();
            let Role::Node(node) = &process.filter(|it| !it.host.is_paused())?.role else { return None };
            node.read(&blob.name).now_or_never().expect("a simulated disk answers at once").ok()
        })
    }

    fn call_once<T: Send + 'static, F>(&mut self, call: impl Fn(Coordinator) -> F) -> Result<Option<T>>
    where
        F: Future<Output = T> + Send + 'static,
    {
        let Some(process) = &self.world.processes[self.favourite] else { return Ok(None) };
        let Role::Coordinator(coordinator) = &process.role else {
            unreachable!("it is a coordinator's host")
        };
        let task = process.host.runtime.spawn(call(coordinator.clone()));
        let deadline = self.world.now() + CALL_TIMEOUT;
        while !task.is_finished() && self.world.now() < deadline {
            self.step()?;
        }
        // A call that is given up stays where it is, to be carried out late.
        Ok(task.now_or_never().and_then(Result::ok))
    }

    fn step(&mut self) -> Result<()> {
        self.world.step()?;
        self.adversary.act(&mut self.world);
        ensure!(self.world.now() < END_OF_TIME, "the cluster is stuck");
        Ok(())
    }
}
