//! Checks the cluster's answers against the reference implementation, and its acknowledgements against its disks.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::FutureExt;
use phantom_api::{JobId, Manifest};
use phantom_format::graph::{Part, decode_keys};
use phantom_format::jobs::{Id, Job, JobReference};
use phantom_protocol::parse_blob_name;
use phantom_reference::{Answer, Cell, Graph, Used, solve_using};
use phantom_runtime::Workers;
use phantom_storage::{BlobId, Store};
use tracing::subscriber::NoSubscriber;

use crate::world::{Role, Site, World};

pub struct Oracle {
    graph: Graph,
    /// The jobs that others may use, by name. Their answers must be exact.
    usable: BTreeMap<String, Job>,
    /// The blobs of every result that was acknowledged: for each shard, its keys and its output.
    results: BTreeMap<JobId, Vec<[Bytes; 2]>>,
    /// The same blobs by id, to be looked for on the disks.
    blobs: BTreeMap<BlobId, Bytes>,
    /// The first answer to each job of `leiden`, by its text. The reference would accept others too.
    communities: BTreeMap<String, Vec<[Bytes; 2]>>,
}

impl Oracle {
    pub fn new(graph: Graph, jobs: &[Job]) -> Self {
        let usable = jobs.iter().map(|job| (job.name.clone(), job.clone())).collect();
        Self { graph, usable, results: BTreeMap::new(), blobs: BTreeMap::new(), communities: BTreeMap::new() }
    }

    /// The results that are first read from now on are of this graph.
    pub fn go_on_with(&mut self, graph: Graph) {
        self.graph = graph;
        self.communities.clear();
    }

    pub fn acknowledged(&self) -> Vec<JobId> {
        self.results.keys().copied().collect()
    }

    /// A result must be right when it is first read, and the same bytes ever after.
    pub fn check_result(
        &mut self,
        id: JobId,
        job: &Job,
        manifest: &Manifest,
        parts: Vec<[Bytes; 2]>,
    ) -> Result<()> {
        if let Some(first) = self.results.get(&id) {
            ensure!(*first == parts, "the result has changed");
            return Ok(());
        }
        let mut rows = Vec::new();
        for ([keys, output], named) in parts.iter().zip(&manifest.parts) {
            rows.extend(read_rows(keys, output)?);
            for (blob, bytes) in [(&named.keys, keys), (&named.output, output)] {
                self.blobs.insert(parse_blob_name(&blob.name).context("a bad name")?, bytes.clone());
            }
        }
        ensure!(rows.len() as u64 == manifest.rows, "the manifest miscounts the rows");
        self.solve(job)?.check(rows)?;
        if job.algorithm == "leiden" {
            let question = serde_json::to_string(&Job { name: String::new(), ..job.clone() })?;
            let first = self.communities.entry(question).or_insert_with(|| parts.clone());
            ensure!(*first == parts, "the same job has found other communities before");
        }
        self.results.insert(id, parts);
        Ok(())
    }

    fn solve(&self, job: &Job) -> Result<Answer<'_>> {
        let mut used = Used::default();
        for (alias, target) in &job.uses {
            let JobReference::Name(name) = target else { bail!("the workload uses jobs only by name") };
            used.add_answer(alias, &self.solve(&self.usable[name])?);
        }
        solve_using(&self.graph, job, &used)
    }

    /// Checks that two machines would still have each acknowledged blob if the power failed everywhere now. A
    /// machine that has lost data is counted as one of the two.
    pub fn check_disks(&self, world: &World, damaged_machine: Option<usize>) -> Result<()> {
        // What these stores log is not the cluster's, and would confuse a replay.
        let _silenced = tracing::subscriber::set_default(NoSubscriber::new());
        let open =
            |disk| Store::open(Arc::new(disk), Workers::inline()).now_or_never().expect("it cannot wait");
        let stores = world.disks.iter().map(|disk| open(disk.after_power_loss(0)));
        let stores = stores.collect::<Result<Vec<_>, _>>()?;
        for (&id, bytes) in &self.blobs {
            // A spare copy that was dropped may linger in a file with others, but its node no longer offers it.
            let has_dropped = |node: usize| {
                let Some(process) = &world.processes[node] else { return false };
                let _entered = process.host.runtime.enter();
                matches!(&process.role, Role::Node(node) if !node.lists(id))
            };
            let has_it = |&node: &usize| {
                !has_dropped(node) && stores[node].get(id).now_or_never() == Some(Ok(bytes.clone()))
            };
            let ordinary = (0..stores.len()).filter(|&node| world.site_of(node) != Some(Site::Spot));
            let holders = Vec::from_iter(ordinary.filter(has_it));
            let racks = BTreeSet::from_iter(holders.iter().map(|&node| world.site_of(node)));
            ensure!(racks.len() >= 2 || !world.must_span_racks, "{id} is durable only in {racks:?}");
            let machines = BTreeSet::from_iter(holders.iter().map(|&node| world.machine_of(node)));
            let others = machines.iter().copied().chain(damaged_machine).collect::<BTreeSet<_>>();
            ensure!(others.len() >= 2, "{id} was acknowledged, but is durable only on machines {machines:?}");
        }
        Ok(())
    }
}

fn read_rows(keys: &[u8], output: &[u8]) -> Result<Vec<(Id, Vec<Cell>)>> {
    let keys = decode_keys(keys)?;
    let (rows, columns) = Part::decode(output)?.into_columns();
    ensure!(rows.len() == keys.len(), "an output does not line up with its shard");
    let cells = |row| {
        columns
            .iter()
            .map(|it| Cell::of_stored(it.column.get(row), it.column.kind(), it.holds_keys))
            .collect()
    };
    Ok(rows.iter().enumerate().map(|(row, index)| (Id::Int(keys[index]), cells(row))).collect())
}
