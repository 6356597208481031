//! What a local cluster is made of: `cluster.json`, and the flags that write it.

use std::collections::{BTreeMap, BTreeSet};
use std::io::ErrorKind;
use std::net::TcpListener;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use phantom_runtime::version::LOCAL_CLUSTER;
use serde::{Deserialize, Serialize};

use crate::daemon::coordinator::Policy;
use crate::daemon::host;
use crate::units::parse_limit;

/// The least memory that a node is given by default. Many nodes on a small host get small jobs, and a fair share
/// of its memory might refuse even those.
const LEAST_SHARE: u64 = 256 << 20;

/// The flags of `up`. On an existing cluster, what is left out stays as it was, and a change restarts the processes that it concerns.
#[derive(clap::Args, Default)]
#[command(about = None, long_about = None)]
pub struct Shape {
    /// How many nodes. A larger number than before adds nodes
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..=10_000))]
    pub nodes: Option<u32>,
    /// How many pretend machines to deal the nodes to [default: one each]
    #[arg(long, value_name = "M", value_parser = value_parser!(u32).range(1..))]
    pub machines: Option<u32>,
    /// How many pretend racks to deal the machines to, in runs. A new number restarts the cluster
    #[arg(long, value_name = "R", value_parser = value_parser!(u32).range(1..))]
    pub racks: Option<u32>,
    /// Compute threads for each node [default: an equal share of the cores]
    #[arg(long, value_name = "T", value_parser = value_parser!(u32).range(1..=1024))]
    pub threads: Option<u32>,
    /// The limit on each node's resident memory, such as 4GiB [default: an equal share of 80% of the host's]
    #[arg(long, value_name = "SIZE", value_parser = parse_limit)]
    pub memory: Option<u64>,
    /// Keep the catalogue in this etcd cluster instead of an embedded store
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    pub etcd: Vec<String>,
    /// How many coordinators; all but one stand by
    #[arg(long, value_name = "C", value_parser = value_parser!(u32).range(1..=9))]
    pub coordinators: Option<u32>,
    /// How work messages travel [default: auto, which chooses by the cluster's size]
    #[arg(long, value_parser = ["auto", "direct", "grid"])]
    pub routing: Option<String>,
    /// Use TLS, although the cluster listens on loopback only
    #[arg(long)]
    pub tls: bool,
    #[command(flatten)]
    pub policy: Policy,
}

/// The contents of `cluster.json`.
#[derive(Serialize, Deserialize)]
pub struct Plan {
    /// A plan is always written in this build's format, whichever it was read in.
    #[serde(skip_deserializing, default = "current_format")]
    format: u32,
    /// Keeps this cluster's keys apart from others' in a shared etcd.
    pub name: String,
    /// Where clients reach each coordinator.
    pub urls: Vec<String>,
    pub coordinators: Vec<Ports>,
    /// Each node's machine.
    pub nodes: Vec<u32>,
    /// Each machine's rack, if there are racks.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub racks: BTreeMap<u32, u32>,
    pub threads: Option<u32>,
    pub memory: Option<u64>,
    pub routing: Option<String>,
    pub etcd: Vec<String>,
    pub tls: bool,
    pub policy: Policy,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub struct Ports {
    pub nodes: u16,
    pub clients: u16,
}

fn current_format() -> u32 {
    LOCAL_CLUSTER.current
}

impl Plan {
    pub const FILE: &str = "cluster.json";

    pub fn read(dir: &Path) -> Result<Option<Self>> {
        let path = dir.join(Self::FILE);
        let plan = match std::fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
            Err(error) => Err(error.into()),
            Ok(bytes) => Self::decode(&bytes),
        };
        plan.map(Some).with_context(|| format!("cannot read {}", path.display()))
    }

    fn decode(bytes: &[u8]) -> Result<Self> {
        /// The one field that every format has, except the first.
        #[derive(Deserialize)]
        struct Versioned {
            format: Option<u32>,
        }

        let advice = "it is damaged; it is plain JSON, and can be mended in an editor";
        let Versioned { format } = serde_json::from_slice(bytes).context(advice)?;
        LOCAL_CLUSTER.check(format.unwrap_or(1))?;
        serde_json::from_slice(bytes).context(advice)
    }

    pub fn write(&self, dir: &Path) -> Result<()> {
        let path = dir.join(Self::FILE);
        let bytes = serde_json::to_vec_pretty(self)?;
        // A cluster must start on a full disk, since only a running one can remove its results.
        if std::fs::read(&path).is_ok_and(|stored| stored == bytes) {
            return Ok(());
        }
        crate::files::replace_durably(&path, &bytes).or_else(|error| match Self::read(dir) {
            // An earlier build has written the same plan in its own way.
            Ok(Some(stored)) if serde_json::to_vec_pretty(&stored)? == bytes => Ok(()),
            _ => Err(error),
        })
    }

    /// The plan for `shape`, which keeps whatever of `old` holds data.
    pub fn new(old: Option<Self>, shape: Shape) -> Result<Self> {
        ensure!(old.is_some() || shape.nodes.is_some(), "a new cluster needs --nodes, such as --nodes 4");
        crate::daemon::catalogue::refuse_passwords(&shape.etcd)?;
        let mut plan = old.unwrap_or_else(|| Self {
            format: current_format(),
            name: format!("local-{:016x}", host::random()),
            urls: Vec::new(),
            coordinators: vec![Ports::default()],
            nodes: Vec::new(),
            racks: BTreeMap::new(),
            threads: None,
            memory: None,
            routing: None,
            etcd: shape.etcd.clone(),
            tls: shape.tls,
            policy: Policy::default(),
        });
        ensure!(plan.tls || !shape.tls, "this cluster was made without --tls; use another --dir");
        if !shape.etcd.is_empty() {
            ensure!(!plan.etcd.is_empty(), "this cluster was made without --etcd; use another --dir");
            plan.etcd = shape.etcd;
        }
        let present = plan.coordinators.len();
        let coordinators = shape.coordinators.map_or(present, |asked| asked as usize);
        ensure!(
            coordinators >= present,
            "this cluster keeps its {present} coordinators; leave --coordinators out"
        );
        ensure!(coordinators == 1 || !plan.etcd.is_empty(), "standby coordinators need --etcd");
        plan.coordinators.resize_with(coordinators, Ports::default);

        let added = plan.nodes.len() as u32..shape.nodes.unwrap_or(0);
        plan.nodes.extend(added.map(|node| shape.machines.map_or(node, |machines| node % machines)));
        shape.machines.map_or(Ok(()), |machines| plan.check_machines(machines, shape.nodes))?;
        plan.deal_racks(shape.racks)?;
        plan.threads = shape.threads.or(plan.threads);
        plan.memory = shape.memory.or(plan.memory);
        // Earlier builds also had `combining`, which took the same routes as `grid`.
        let stored = plan.routing.map(|routing| if routing == "combining" { "grid".into() } else { routing });
        plan.routing = shape.routing.or(stored);
        plan.policy = shape.policy.or(plan.policy);
        Ok(plan)
    }

    /// Fails unless the first so many `nodes` are on as many machines as were `asked` for. None moves, since copies are placed by machine.
    fn check_machines(&self, asked: u32, nodes: Option<u32>) -> Result<()> {
        let nodes = nodes.map_or(self.nodes.len(), |nodes| nodes as usize);
        let machines = BTreeSet::from_iter(&self.nodes[..nodes]).len();
        ensure!(
            machines == nodes.min(asked as usize),
            "nodes keep their machines, so these would be on {machines} and not {asked}; leave --machines out, or use another --dir"
        );
        Ok(())
    }

    /// Deals the machines that have no rack to the racks, in runs. A new number of racks deals all of them afresh.
    fn deal_racks(&mut self, asked: Option<u32>) -> Result<()> {
        let present = self.racks.values().max().map(|last| last + 1);
        let Some(racks) = asked.or(present) else { return Ok(()) };
        let mut machines = BTreeSet::from_iter(self.nodes.iter().copied());
        let count = machines.len();
        ensure!(racks as usize <= count, "{racks} racks need as many machines, and there are {count}");
        if present != Some(racks) {
            self.racks.clear();
        }
        machines.retain(|machine| !self.racks.contains_key(machine));
        let count = machines.len() as u32;
        self.racks.extend(machines.into_iter().zip((0..count).map(|place| place * racks / count)));
        Ok(())
    }

    /// Gives each coordinator free ports. While any process runs it knows the old ones, so none may move.
    pub fn choose_ports(&mut self, may_move: bool) -> Result<()> {
        let is_free = |port: u16| TcpListener::bind(("127.0.0.1", port)).is_ok();
        // Below the range from which Linux draws outgoing ports, so that none takes the place of a coordinator
        // that is being restarted; and from a random start, so that clusters started at once do not collide.
        let start = host::random() as usize % 22_000;
        let mut free = (10_000..32_000).cycle().skip(start).take(22_000).filter(|&port| is_free(port));
        for port in self.coordinators.iter_mut().flat_map(|ports| [&mut ports.nodes, &mut ports.clients]) {
            if *port == 0 || (may_move && !is_free(*port)) {
                *port = free.next().context("no port is free on 127.0.0.1")?;
            }
        }
        let scheme = if self.tls { "https" } else { "http" };
        self.urls =
            self.coordinators.iter().map(|ports| format!("{scheme}://127.0.0.1:{}", ports.clients)).collect();
        Ok(())
    }

    /// Coordinators, then nodes.
    pub fn ids(&self) -> impl Iterator<Item = String> {
        let coordinators = (0..self.coordinators.len()).map(|number| format!("coordinator-{number}"));
        coordinators.chain((0..self.nodes.len()).map(|number| format!("node-{number}")))
    }

    /// The flags that all coordinators have.
    pub fn settings_of_coordinators(&self) -> Vec<String> {
        let mut flags = Vec::new();
        if !self.etcd.is_empty() {
            flags.extend([format!("--etcd={}", self.etcd.join(",")), format!("--etcd-prefix={}", self.name)]);
        }
        flags.extend(self.has_one_machine().then(|| "--single-copy".to_owned()));
        flags.extend(self.policy.flags());
        flags
    }

    /// What the operator has chosen for all nodes. A default share of the host is no such choice.
    pub fn settings_of_nodes(&self) -> impl PartialEq + use<> {
        (
            self.threads,
            self.memory,
            self.routing.clone(),
            self.policy.failure_timeout,
            self.coordinators.len(),
        )
    }

    pub fn has_one_machine(&self) -> bool {
        self.nodes.iter().all(|&machine| machine == self.nodes[0])
    }

    pub fn memory_each(&self) -> u64 {
        self.memory.unwrap_or_else(|| (host::spare_memory() / self.nodes.len() as u64).max(LEAST_SHARE))
    }

    pub fn threads_each(&self) -> usize {
        self.threads.map_or_else(|| (host::cores() / self.nodes.len()).max(1), |threads| threads as usize)
    }
}

#[cfg(test)]
mod tests {
    use clap::{Args, Command, FromArgMatches};

    use super::*;

    /// The plan after an `up` with each of these sets of flags.
    fn after(commands: &[&str]) -> Result<Plan> {
        let plan = commands.iter().try_fold(None, |plan, flags| {
            let command = Shape::augment_args(Command::new("up").no_binary_name(true));
            let shape = Shape::from_arg_matches(&command.try_get_matches_from(flags.split_whitespace())?)?;
            Plan::new(plan, shape).map(Some)
        });
        Ok(plan?.expect("there is a command"))
    }

    #[test]
    fn a_number_that_cannot_be_applied_is_refused() {
        let first = "--nodes 4 --machines 2 --coordinators 2 --etcd http://etcd";
        for flags in ["--machines 1", "--machines 3", "--nodes 4 --machines 4", "--coordinators 1"] {
            assert!(after(&[first, flags]).is_err_and(|error| error.to_string().contains("keep")), "{flags}");
        }
        assert_eq!(after(&[first, "--nodes 5", first]).unwrap().nodes, [0, 1, 0, 1, 4]);
        assert_eq!(after(&[first, "--nodes 6 --machines 3"]).unwrap().nodes, [0, 1, 0, 1, 1, 2]);
        assert_eq!(after(&["--nodes 2 --machines 3", "--machines 3"]).unwrap().nodes, [0, 1]);
    }

    #[test]
    fn results_can_be_kept_for_ever_again() {
        let flags =
            |later| after(&["--nodes 2 --keep-results 1h", later]).unwrap().settings_of_coordinators();
        assert_eq!(flags(""), ["--keep-results=1h"]);
        assert_eq!(flags("--keep-results never"), [""; 0]);
    }
}
