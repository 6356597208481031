//! The simulated user's connection to the cluster, which retries calls as the real client does.
//!
//! The client also drives the simulation: time passes, and faults are injected, only while it waits.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, ensure};
use bytes::Bytes;
use futures::FutureExt;
use phantom_api::{self as api, Blob, Blobs, Command, Doubt, ErrorKind, Service, Timing};
use phantom_coordinator::Coordinator;
use rand::Rng;

use crate::commits::CommitWatch;
use crate::faults::Adversary;
use crate::network::HostId;
use crate::world::{Role, World};

/// Far longer than all faults together last. A run that is still going then is stuck.
const TIME_LIMIT: Duration = Duration::from_secs(1200);
const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_PAUSE: Duration = Duration::from_millis(50);

pub struct Client {
    pub world: World,
    pub adversary: Box<dyn Adversary>,
    /// The coordinator to try first.
    pub preferred: HostId,
    commits: Option<CommitWatch>,
}

impl Client {
    pub fn new(world: World, adversary: impl Adversary + 'static) -> Self {
        Self { preferred: world.coordinators().start, world, adversary: Box::new(adversary), commits: None }
    }

    /// Has each commit from now on [compared with the disks](crate::commits).
    pub fn watching_commits(self) -> Self {
        Self { commits: Some(CommitWatch::default()), ..self }
    }

    /// Lets this much simulated time pass.
    pub fn wait(&mut self, time: Duration) -> Result<()> {
        let until = self.world.now() + time;
        while self.world.now() < until {
            self.step()?;
        }
        Ok(())
    }

    /// Repeats a call until a leader answers. One answer in eight is dropped, so the cluster sees calls twice.
    /// The outer error is a failure of the simulation, and the inner one is the cluster's answer.
    pub fn call<T, F>(&mut self, call: impl Fn(Coordinator) -> F) -> Result<api::Result<T>>
    where
        T: Send + 'static,
        F: Future<Output = api::Result<T>> + Send + 'static,
    {
        self.repeat(|coordinator, _| call(coordinator))
    }

    /// As [`Self::call`]. On an aged cluster, the tries are those of one command, and quote the leader's clock.
    pub fn command<T, F>(&mut self, call: impl Fn(Arc<dyn Service>) -> F) -> Result<api::Result<T>>
    where
        T: Send + 'static,
        F: Future<Output = api::Result<T>> + Send + 'static,
    {
        if !self.world.is_aged {
            return self.call(|coordinator| call(Arc::new(coordinator)));
        }
        let key = self.world.random.random::<u64>().to_string();
        let mut doubt = Doubt::default();
        self.repeat(|coordinator, clock| {
            let lead = coordinator.check_lead().now_or_never().expect("a coordinator knows whether it leads");
            let attempt = lead.map(|sent_at| {
                let in_doubt_since = doubt.since(sent_at, clock).unwrap_or(sent_at).covering(sent_at);
                // There is another try only if this one is not answered.
                doubt.note(sent_at, clock, Some(ErrorKind::Unavailable));
                let timing = Some(Timing { sent_at, in_doubt_since });
                call(Arc::new(coordinator).for_command(Command {
                    caller: String::new(),
                    key: key.clone(),
                    timing,
                }))
            });
            async move { attempt?.await }
        })
    }

    /// Each try is also given the time.
    fn repeat<T, F>(&mut self, mut call: impl FnMut(Coordinator, Duration) -> F) -> Result<api::Result<T>>
    where
        T: Send + 'static,
        F: Future<Output = api::Result<T>> + Send + 'static,
    {
        loop {
            match self.call_once(&mut call)? {
                Some(Err(error)) if matches!(error.kind, ErrorKind::NotLeader | ErrorKind::Unavailable) => {}
                Some(_) if self.world.random.random_ratio(1, 8) => continue,
                Some(answer) => return Ok(answer),
                None => {}
            }
            self.preferred = self.world.random.random_range(self.world.coordinators());
            self.wait(RETRY_PAUSE)?;
        }
    }

    /// As [`Self::call`] for a batch, but gives up if the nodes have no room to keep it. Says whether it was confirmed.
    pub fn submit_unless_full(&mut self, submission: &api::Submission) -> Result<bool> {
        let submit = |service: Coordinator| {
            let submission = submission.clone();
            async move {
                match service.submit(submission).await {
                    Err(error) if error.message.contains("too full to keep a copy") => Ok(false),
                    answer => answer.map(|_| true),
                }
            }
        };
        Ok(self.call(submit)??)
    }

    /// Reads a blob from the first of its holders that is running and has it.
    pub fn fetch(&self, blob: &Blob) -> Option<Bytes> {
        blob.holders.iter().find_map(|holder| {
            let process = self.world.processes[holder.parse::<HostId>().ok()?].as_ref();
            let Role::Node(node) = &process.filter(|it| !it.host.is_paused())?.role else { return None };
            // A disk answers at once, unless it hangs.
            let _entered = process?.host.runtime.enter();
            Some(node.read(&blob.name, 0, usize::MAX).now_or_never()?.ok()?.0)
        })
    }

    /// Returns `None` if the preferred coordinator is down or does not answer in time.
    fn call_once<T: Send + 'static, F>(
        &mut self,
        mut call: impl FnMut(Coordinator, Duration) -> F,
    ) -> Result<Option<T>>
    where
        F: Future<Output = T> + Send + 'static,
    {
        let Some(process) = &self.world.processes[self.preferred] else { return Ok(None) };
        let Role::Coordinator(coordinator) = &process.role else {
            unreachable!("it is a coordinator's host")
        };
        let task = {
            let _entered = process.host.runtime.enter();
            tokio::spawn(call(coordinator.clone(), self.world.now()))
        };
        let deadline = self.world.now() + CALL_TIMEOUT;
        while !task.is_finished() && self.world.now() < deadline {
            self.step()?;
        }
        // A call that timed out is not cancelled, so it may still take effect later.
        Ok(task.now_or_never().and_then(Result::ok))
    }

    fn step(&mut self) -> Result<()> {
        self.world.step()?;
        self.commits.iter_mut().try_for_each(|commits| commits.check(&mut self.world))?;
        self.adversary.act(&mut self.world);
        ensure!(self.world.now() < TIME_LIMIT, "the cluster is stuck");
        Ok(())
    }
}
