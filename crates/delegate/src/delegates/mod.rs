//! Chooses the process that carries out a task.
//!
//! A process is *cut off* from a store if a probe there gets no answer, or has its credentials refused. A task moves away from
//! one that is, and later tasks on that store follow it for a while. A task also moves if the store refuses it, since a file may be
//! missing or forbidden on one machine alone. It does not move for being slow, nor for an outage that is the store's own.

#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use futures::future::{BoxFuture, Shared, join_all};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use parking_lot::Mutex;
use phantom_publish::owners::{Owner, Taking};
use phantom_runtime::Workers;
use phantom_runtime::mounts::{MountTable, Mounts, SILENCE};
use phantom_store::{Error, Moves, Outage, Reach};
use phantom_transport::{Address, Client};
use tokio::time::{Instant, sleep, timeout};
use tracing::warn;

use crate::Task;
use crate::node::Run;
use crate::probe::{self, Probe, Prober};
use crate::tasks::{Claim, CountMissing};

/// How many nodes are asked in the place of a process that has failed.
const NODES_ASKED: usize = 3;
/// For how long tasks go straight to the node that took over a store.
const DELEGATION: Duration = Duration::from_secs(300);
/// Tasks that fail together share a probe that began no longer ago than this.
const SHARED_PROBE: Duration = Duration::from_secs(1);
/// How long an export waits to hear how much of its destination the nodes find.
const COMPARISON: Duration = Duration::from_secs(2);
/// How many stores the leader probes at once. Each may hold a thread.
const PROBES: usize = 32;

/// A process that carries out tasks.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Agent {
    /// This process.
    Leader,
    /// The node at this address.
    Node(Address),
}

/// Mount points and buckets.
type Stores = Vec<String>;
type Nodes = Box<dyn Fn() -> Vec<Address> + Send + Sync>;
type Probes = Box<dyn Fn(Agent, Stores) -> BoxFuture<'static, Reach> + Send + Sync>;
type SharedProbe = (Instant, Shared<BoxFuture<'static, Reach>>);

/// A coordinator's way to the stores.
pub struct Delegates {
    client: Client,
    nodes: Nodes,
    probe: Probes,
    /// The turns in which links are followed.
    turns: Mounts,
    /// Who has taken over the stores that paths are spelled in, and when.
    delegated: Mutex<BTreeMap<Stores, (Agent, Instant)>>,
    probes: Mutex<BTreeMap<(Agent, Stores), SharedProbe>>,
    /// Makes each choice of nodes another.
    choices: AtomicUsize,
    /// Held while a folder is given to a user, so that two users cannot both be first.
    claiming: tokio::sync::Mutex<()>,
}

impl Delegates {
    /// Delegates to the `nodes` that are up.
    pub fn new(
        client: Client,
        workers: Workers,
        nodes: impl Fn() -> Vec<Address> + Send + Sync + 'static,
    ) -> Self {
        let turns = Mounts::new(PROBES, workers);
        let prober = Prober { turns: turns.clone(), drivers: None };
        let peers = client.clone();
        let probe = move |agent, stores: Stores| {
            let (prober, peers) = (prober.clone(), peers.clone());
            async move {
                let Agent::Node(node) = agent else { return prober.reach(&stores).await };
                let answer = timeout(3 * probe::PATIENCE, peers.call(&node, &Probe(stores))).await;
                answer.ok().and_then(Result::ok).unwrap_or(Reach::Silent)
            }
            .boxed()
        };
        Self {
            client,
            nodes: Box::new(nodes),
            probe: Box::new(probe),
            turns,
            delegated: Mutex::default(),
            probes: Mutex::default(),
            choices: AtomicUsize::default(),
            claiming: tokio::sync::Mutex::default(),
        }
    }

    /// Carries out a `task` wherever that can be done, and says where. `here` does it in this process, in whatever turn it needs.
    pub async fn run<T: Task, F>(&self, task: &T, here: impl Fn(T) -> F) -> Result<(T::Output, Agent), Error>
    where
        F: Future<Output = Result<T::Output, Error>>,
    {
        let paths = task.paths();
        let mut agent = self.agent_for(&paths);
        let mut untried = None;
        let mut refusal = None;
        loop {
            let error = match self.try_at(&agent, task, &paths, &here).await {
                Ok(Ok(output)) => return Ok((output, agent)),
                Ok(Err(error)) => error,
                Err(successor) => {
                    agent = successor;
                    continue;
                }
            };
            let lacks_memory = matches!(error, Error::Memory(_)) && agent != Agent::Leader;
            if paths.is_empty() || !(matches!(error, Error::Access { .. }) || lacks_memory) {
                return Err(error);
            }
            let untried = untried.get_or_insert_with(|| self.candidates());
            untried.retain(|other| *other != agent);
            let stores = self.stores_of(&paths).await;
            // Both are begun at once, since either may take seconds.
            let other = self.first_that_reaches(untried, &stores);
            let is_cut_off = self.is_cut_off(&agent, &stores).await;
            // If the store itself is in trouble, it is the caller who waits for that. A node may just have restarted.
            let may_do_better = is_cut_off || error.outage().is_none() || agent != Agent::Leader;
            let other = if may_do_better { other.await } else { None };
            let Some(other) = other else { return Err(refusal.unwrap_or(error)) };
            if is_cut_off {
                self.delegate(&paths, &other);
            } else if error.outage().is_none() {
                refusal.get_or_insert(error);
            }
            agent = other;
        }
    }

    /// Carries out a `task` that must not be repeated. If the `agent` is cut off meanwhile, that is an outage.
    pub async fn run_once<T: Task, F>(
        &self,
        agent: &Agent,
        task: &T,
        here: impl Fn(T) -> F,
    ) -> Result<T::Output, Error>
    where
        F: Future<Output = Result<T::Output, Error>>,
    {
        let paths = task.paths();
        let outcome = self.try_at(agent, task, &paths, &here).await;
        outcome.unwrap_or_else(|_| Err(Outage::error_at(&paths.join(", "), "it has stopped answering")))
    }

    /// Whether `owner` may write in `folder`, which lies directly in an export root, after `taking` it if it was not yet theirs.
    pub async fn claim<F>(
        &self,
        folder: &str,
        owner: &Owner,
        taking: Taking,
        here: impl Fn(Claim) -> F,
    ) -> Result<bool, Error>
    where
        F: Future<Output = Result<bool, Error>>,
    {
        let claim = |taking| Claim { folder: folder.to_owned(), owner: owner.clone(), taking };
        if self.run(&claim(Taking::Never), &here).await?.0 {
            return Ok(true);
        }
        let _claiming = self.claiming.lock().await;
        Ok(self.run(&claim(taking), &here).await?.0)
    }

    /// Leaves an export's destination to a node if the leader lacks its mount. Writing there would not fail, but go to the leader's
    /// own disk. The sign of that is that nodes find more of the `path`, or agree that it ends in another folder.
    pub async fn check_mount<F>(&self, path: &str, here: impl Fn(CountMissing) -> F)
    where
        F: Future<Output = Result<<CountMissing as Task>::Output, Error>>,
    {
        // An export's first steps must not outlast the delegation.
        self.delegated.lock().retain(|_, (_, since)| since.elapsed() < DELEGATION / 2);
        let task = CountMissing(path.to_owned());
        let Ok(((1.., _) | (_, Some(_)), Agent::Leader)) = self.run(&task, &here).await else { return };
        let count = |node: Agent| async {
            let missing =
                timeout(COMPARISON, self.try_at(&node, &task, &[], &here)).await.ok()?.ok()?.ok()?;
            Some((missing, node))
        };
        let counts = join_all(Vec::from_iter(self.candidates().into_iter().skip(1).map(count))).await;
        let mut counts = Vec::from_iter(counts.into_iter().flatten());
        counts.sort();
        let Some((theirs, node)) = counts.get(counts.len() / 2) else { return };
        let is_shared = 2 * counts.iter().filter(|(found, _)| found == theirs).count() > counts.len();
        // Most of them must agree. The leader looks again, since another export may have made the folder meanwhile.
        if let Ok((own, Agent::Leader)) = self.run(&task, &here).await
            && (own.0 > theirs.0 || (own.0 == theirs.0 && own.1 != theirs.1 && is_shared))
        {
            self.delegate(&task.paths(), node);
        }
    }

    /// The outcome of a `task` at one `agent`, or else who should begin it afresh.
    async fn try_at<T: Task, F>(
        &self,
        agent: &Agent,
        task: &T,
        paths: &[String],
        here: &impl Fn(T) -> F,
    ) -> Result<Result<T::Output, Error>, Agent>
    where
        F: Future<Output = Result<T::Output, Error>>,
    {
        let run = async {
            let Agent::Node(node) = agent else { return here(task.clone()).await };
            let request = Run(task.clone());
            loop {
                match self.client.call(node, &request).await {
                    // It has not begun, because the node's turns are few.
                    Ok(Err(Error::Busy(_))) => {}
                    Ok(outcome) => return outcome,
                    Err(error) => return Err(Outage::error_at(&paths.join(", "), error)),
                }
            }
        };
        tokio::select! {
            biased;
            outcome = run => Ok(outcome),
            successor = self.await_successor(agent, paths), if !paths.is_empty() => Err(successor),
        }
    }

    /// Returns once a task that is under way at `agent` should be given up.
    async fn await_successor(&self, agent: &Agent, paths: &[String]) -> Agent {
        let mut was_cut_off = false;
        loop {
            sleep(SILENCE).await;
            let stores = self.stores_of(paths).await;
            if self.is_cut_off(agent, &stores).await {
                was_cut_off = true;
                let mut others = self.candidates();
                others.retain(|other| other != agent);
                if let Some(other) = self.first_that_reaches(&others, &stores).await {
                    self.delegate(paths, &other);
                    return other;
                }
            } else if was_cut_off && stores.iter().any(|it| phantom_store::of(it).moves() == Moves::ByRename)
            {
                // If a mount has been replaced, the call hangs for good in the old one. A request to S3 ends by itself.
                sleep(SILENCE).await;
                return agent.clone();
            }
        }
    }

    fn agent_for(&self, paths: &[String]) -> Agent {
        let mut delegated = self.delegated.lock();
        delegated.retain(|_, (_, since)| since.elapsed() < DELEGATION);
        let known = (!delegated.is_empty()).then(|| delegated.get(&as_spelled(paths))).flatten();
        known.map_or(Agent::Leader, |(agent, _)| agent.clone())
    }

    fn delegate(&self, paths: &[String], to: &Agent) {
        let stores = as_spelled(paths);
        let earlier = self.delegated.lock().insert(stores.clone(), (to.clone(), Instant::now()));
        if earlier.is_none_or(|(agent, _)| agent != *to) {
            warn!(?stores, ?to, "a process is cut off from a store, so another takes over");
        }
    }

    /// The leader, and a few nodes that are far apart on the ring.
    fn candidates(&self) -> Vec<Agent> {
        let nodes = (self.nodes)();
        let first = self.choices.fetch_add(1, Relaxed);
        let asked = NODES_ASKED.min(nodes.len());
        let node =
            |number: usize| Agent::Node(nodes[(first + number * nodes.len() / asked) % nodes.len()].clone());
        [Agent::Leader].into_iter().chain((0..asked).map(node)).collect()
    }

    /// The stores that `paths` lead to, if their links can be followed soon.
    async fn stores_of(&self, paths: &[String]) -> Stores {
        let table = MountTable::read();
        let own = paths.to_vec();
        let follow = move || BTreeSet::from_iter(own.iter().map(|path| table.mount_behind_links(path)));
        let followed =
            timeout(probe::PATIENCE, async { self.turns.turn_at("links").await.call(follow).await });
        followed.await.map_or_else(|_| as_spelled(paths), Vec::from_iter)
    }

    async fn is_cut_off(&self, agent: &Agent, stores: &Stores) -> bool {
        matches!(self.reach(agent, stores).await, Reach::Silent | Reach::Refuses)
    }

    fn first_that_reaches(
        &self,
        agents: &[Agent],
        stores: &Stores,
    ) -> impl Future<Output = Option<Agent>> + use<> {
        let ask = |agent: &Agent| {
            let agent = agent.clone();
            self.reach(&agent, stores).map(|reach| (reach == Reach::Answers).then_some(agent))
        };
        let answers: FuturesUnordered<_> = agents.iter().map(ask).collect();
        async move { answers.filter_map(std::future::ready).next().await }
    }

    /// Begins a probe, or joins one that is under way or has just ended.
    fn reach(&self, agent: &Agent, stores: &Stores) -> Shared<BoxFuture<'static, Reach>> {
        let mut probes = self.probes.lock();
        probes.retain(|_, (began, probe)| probe.peek().is_none() || began.elapsed() < SHARED_PROBE);
        let begin = || {
            let probe = (self.probe)(agent.clone(), stores.clone()).shared();
            tokio::spawn(probe.clone());
            (Instant::now(), probe)
        };
        probes.entry((agent.clone(), stores.clone())).or_insert_with(begin).1.clone()
    }
}

fn as_spelled(paths: &[String]) -> Stores {
    let table = MountTable::read();
    BTreeSet::from_iter(paths.iter().map(|path| table.mount_of(path))).into_iter().collect()
}
