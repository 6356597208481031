//! The flags that describe machines, and the plan of a night on them.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::value_parser;
use phantom_api::{Estimate, EstimateRequest, Graph};
use phantom_coordinator::capacity::{self, MOST_MACHINES, Machine, Night, Plan, Question, Spare};
use phantom_generate::{Model, Spec};
use serde::Serialize;
use serde_json::Value;

use super::{Estimator, wording};
use crate::daemon::host;
use crate::units::{parse_limit, parse_rate, parse_size};

#[derive(clap::Args)]
#[command(next_help_heading = "Planning a night")]
pub struct Flags {
    /// Each machine's cores. With these, also say how long the load and all the jobs take, on one node a machine
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(1..), requires = "machine_memory")]
    cores: Option<u16>,
    /// Each machine's memory, of which its node takes four fifths
    #[arg(long, value_name = "SIZE", value_parser = parse_limit, requires = "cores")]
    machine_memory: Option<u64>,
    /// What each machine can send in a second while all the others do, such as 25Gbit or 150MB
    #[arg(long, value_name = "RATE", value_parser = parse_rate, default_value = "10Gbit", requires = "cores")]
    link: f64,
    /// The free room on each machine's disk [default: enough]
    #[arg(long, value_name = "SIZE", value_parser = parse_size, requires = "cores")]
    disk: Option<u64>,
    /// What each machine's disk writes in a second
    #[arg(long, value_name = "RATE", value_parser = parse_rate, default_value = "500MB", requires = "cores")]
    disk_speed: f64,
    /// What a vertex's id and properties take, as stored [default: the snapshot's, or 32]
    #[arg(long, value_name = "SIZE", value_parser = parse_size, requires = "cores")]
    vertex_bytes: Option<u64>,
    /// The deadline, such as 6h. Without --nodes, say how many machines meet it
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_duration, requires = "cores")]
    within: Option<Duration>,
    /// The machines are spread evenly over so many racks, and one rack is to spare
    #[arg(long, value_name = "N", value_parser = value_parser!(u16).range(2..), requires = "cores")]
    racks: Option<u16>,
    /// One rack of so many machines is to spare
    #[arg(long, value_name = "N", requires = "cores", conflicts_with = "racks")]
    rack_size: Option<u16>,
}

/// A node's memory on the machines that work, and the night on them.
#[derive(Serialize)]
pub struct Answer {
    #[serde(flatten)]
    pub memory: Estimate,
    pub night: Planned,
}

#[derive(Serialize)]
pub struct Planned {
    #[serde(flatten)]
    pub plan: Plan,
    /// The `--memory` that a working machine is likely to need.
    pub memory_bytes: u64,
    pub assumptions: Vec<String>,
    #[serde(skip)]
    pub machine: Machine,
    #[serde(skip)]
    pub within: Option<Duration>,
    /// Whether the number of machines was sought, and not given.
    #[serde(skip)]
    pub was_sought: bool,
}

impl Flags {
    /// There is none unless a night is asked about.
    pub fn machine(&self) -> Option<Machine> {
        let Self { link, disk, disk_speed, .. } = *self;
        let memory = host::spare_part_of(self.machine_memory?);
        Some(Machine { cores: self.cores?.into(), memory, link, disk_speed, disk })
    }

    pub async fn answer(
        &self,
        machine: Machine,
        mut request: EstimateRequest,
        estimator: &Estimator,
    ) -> Result<Answer> {
        let has_own_jobs = !request.jobs.is_empty();
        if !has_own_jobs {
            request.jobs = usual_night()?;
        }
        let sought = self.within.filter(|_| request.nodes.is_none());
        // This also checks the request, and counts the nodes that are up.
        let nodes = request.nodes.or(sought.map(|_| 1));
        let machines = estimator.estimate(EstimateRequest { nodes, ..request.clone() }).await?.nodes as usize;
        let spare = match self.racks {
            Some(racks) => Spare::OneRackOf(racks.into()),
            None => Spare::Machines(self.rack_size.unwrap_or(0).into()),
        };
        ensure!(
            sought.is_some() || spare.working(machines).is_some(),
            "one rack would be over half of a cluster of {machines}, which would then wait for it; \
             give more machines or smaller racks"
        );

        let snapshot = snapshot_of(&request, estimator).await?;
        let mut graph = capacity::graph_like(snapshot, request.vertices, request.edges, self.vertex_bytes);
        graph.mirroring = request.mirroring.clone().unwrap_or(graph.mirroring);
        let assumptions = wording::assumptions(&graph, machine, spare, has_own_jobs);
        let night = Night::new(graph, &request.jobs, estimator.algorithms)?;
        let most = machines.max(MOST_MACHINES);
        let fewest_for_memory = fewest_for(machine.memory, most, &night, &request, estimator).await?;
        let question = Question { machine, spare, fewest_for_memory };
        let plan = match sought {
            Some(within) => night.within(within.as_secs_f64(), question),
            None => night.on(machines, self.within.map(|within| within.as_secs_f64()), question),
        };
        let nodes = Some(plan.working_machines as u32);
        let memory = estimator.estimate(EstimateRequest { nodes, ..request }).await?;
        let memory_bytes =
            memory.usual_limit_bytes.max(night.limit_for_layout(plan.working_machines).unwrap_or(0));
        let night = Planned {
            plan,
            memory_bytes,
            assumptions,
            machine,
            within: self.within,
            was_sought: sought.is_some(),
        };
        Ok(Answer { memory, night })
    }
}

/// The 200 jobs that `generate` writes for a rough graph, which are like those of the nights that the model was fitted on.
fn usual_night() -> Result<Vec<Value>> {
    let jobs = Spec::new(Model::Rough, 1_000_000).night(phantom_generate::Night::Standard)?;
    Ok(jobs.iter().map(serde_json::to_value).collect::<Result<_, _>>()?)
}

async fn snapshot_of(request: &EstimateRequest, estimator: &Estimator) -> Result<Option<Graph>> {
    let Some((name, cluster)) = request.graph.as_ref().zip(estimator.cluster.as_ref()) else {
        return Ok(None);
    };
    let is_meant = |graph: &Graph| {
        graph.name == *name
            && phantom_api::Mention { name: &graph.name, loaded_by: request.loaded_by.as_deref() }
                .loader()
                .map_or(!graph.shadowed, |it| it == graph.loaded_by())
    };
    let snapshot = cluster.graphs().await?.into_iter().find(is_meant);
    snapshot.with_context(|| format!("snapshot {name} is not listed; try again when it is loaded")).map(Some)
}

/// The fewest nodes on which the work is likely to be admitted under this `limit`, unless the `most` are too few.
async fn fewest_for(
    limit: u64,
    most: usize,
    night: &Night,
    request: &EstimateRequest,
    estimator: &Estimator,
) -> Result<Option<usize>> {
    let mut low = 1;
    let mut high = most + 1;
    while low < high {
        let middle = low.midpoint(high);
        let estimate = estimator.estimate(EstimateRequest { nodes: Some(middle as u32), ..request.clone() });
        let lays_out = night.limit_for_layout(middle).is_some_and(|needed| needed <= limit);
        if lays_out && estimate.await?.usual_limit_bytes <= limit { high = middle } else { low = middle + 1 }
    }
    Ok((high <= most).then_some(high))
}
