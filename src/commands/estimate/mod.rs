//! `estimate`: predicts a node's memory, for a loaded snapshot or from counts alone, which needs no cluster. Given the size
//! of a machine, it also plans the [`night`].

mod night;
mod wording;

use std::path::PathBuf;

use anyhow::Result;
use clap::value_parser;
use phantom_algorithms::Registry;
use phantom_api::{Estimate, EstimateRequest};
use phantom_client::Client;

use super::batch_file::BatchFile;
use super::load::MIRRORING;
use crate::connect::Target;
use crate::console::Console;
use crate::units::{parse_count, size};

#[derive(clap::Args)]
pub struct Args {
    /// A loaded snapshot. Without one, give the counts; no cluster is needed then
    graph: Option<String>,
    /// Whose it is, if its name alone means another: a user, or .operator
    #[arg(long, value_name = "USER", requires = "graph")]
    loaded_by: Option<String>,
    /// How many vertices
    #[arg(long, value_name = "N", value_parser = parse_count, required_unless_present = "graph")]
    vertices: Option<u64>,
    /// How many edges
    #[arg(long, value_name = "N", value_parser = parse_count, required_unless_present = "graph")]
    edges: Option<u64>,
    /// How many nodes [default: those that are up, or with --within as many as it takes]
    #[arg(long, value_name = "N", value_parser = value_parser!(u32).range(1..))]
    #[arg(required_unless_present_any = ["graph", "within"])]
    nodes: Option<u32>,
    /// Which remote copies to keep [default: the snapshot's, or partial]
    #[arg(long, value_name = "MODE", value_parser = MIRRORING)]
    mirroring: Option<String>,
    /// A batch, whose largest job decides the memory [default: bfs, cc, kcore, pagerank and betweenness; with --cores, 200 of those]
    #[arg(long, value_name = "JOBS.jsonl")]
    jobs: Option<PathBuf>,
    #[command(flatten)]
    night: night::Flags,
}

/// Predicts memory: the cluster that has the snapshot, or for counts alone this process.
struct Estimator {
    cluster: Option<Client>,
    algorithms: Registry,
}

impl Estimator {
    async fn estimate(&self, request: EstimateRequest) -> Result<Estimate> {
        Ok(match &self.cluster {
            Some(cluster) => cluster.estimate(&request).await?,
            None => phantom_coordinator::estimate(request, self.algorithms)?,
        })
    }
}

impl Args {
    pub async fn run(self, target: &Target, algorithms: Registry, console: &Console) -> Result<()> {
        let Self { graph, loaded_by, vertices, edges, nodes, mirroring, jobs, night } = self;
        let jobs =
            jobs.as_deref().map(BatchFile::read).transpose()?.map(|file| file.jobs()).unwrap_or_default();
        let request =
            EstimateRequest { graph, loaded_by, vertices, edges, nodes, mirroring, jobs, user: None };
        let cluster = request.graph.is_some().then(|| target.connect()).transpose()?;
        let estimator = Estimator { cluster, algorithms };
        if let Some(machine) = night.machine() {
            let answer = night.answer(machine, request, &estimator).await?;
            console.answer(&answer, wording::describe(&answer));
        } else {
            let estimate = estimator.estimate(request).await?;
            console.answer(&estimate, describe(&estimate));
        }
        Ok(())
    }
}

fn describe(estimate: &Estimate) -> String {
    let Estimate {
        nodes, graph_bytes, state_bytes, buffer_bytes, load_bytes, peak_bytes, limit_bytes, ..
    } = *estimate;
    let [graph, state, buffers, load, peak] =
        [graph_bytes, state_bytes, buffer_bytes, load_bytes, peak_bytes].map(size);
    let mut text = format!(
        "Each of {nodes} nodes peaks at about {peak}, running one job at a time\n  \
         loading  {load}\n  running  graph {graph}, state {state}, buffers {buffers}\n\
         Work is admitted on its worst case, so give each node --memory of {}MiB or more",
        limit_bytes.div_ceil(1 << 20)
    );
    if load_bytes > estimate.usual_limit_bytes.min(limit_bytes) {
        text += "\nUnder a limit, a load keeps more on its disks and peaks lower";
    }
    if (1..limit_bytes).contains(&estimate.usual_limit_bytes) {
        text += &format!(
            "\nThat allows for the worst shape of graph, and {} is likely to do for a power law. \
             The figure is exact for a snapshot on the nodes that loaded it",
            size(estimate.usual_limit_bytes)
        );
    }
    text
}
