//! Checks the cluster's answers against the reference implementation, and its acknowledgements against its disks.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::FutureExt;
use phantom_api::{JobId, Manifest};
use phantom_format::graph::{Part, decode_keys};
use phantom_format::jobs::{Id, Job, Target};
use phantom_protocol::parse_blob_name;
use phantom_reference::{Answer, Cell, Graph, Used, solve_using};
use phantom_runtime::Workers;
use phantom_storage::{BlobId, Kind, MemoryDisk, Stock, Store};
use tracing::subscriber::{DefaultGuard, NoSubscriber};

use crate::network::HostId;
use crate::world::{Site, World};

/// Seeds of [`MemoryDisk::after_power_loss`], by what they keep of the changes that were not synced.
const KEEPS_NOTHING: u64 = 0;
const KEEPS_NAMES: u64 = 1;

pub struct Oracle {
    graph: Graph,
    /// The jobs that others may use, by name. Their answers must be exact.
    usable: BTreeMap<String, Job>,
    /// The blobs of every result that was acknowledged: for each shard, its keys and its output.
    results: BTreeMap<JobId, Vec<[Bytes; 2]>>,
    /// The same blobs by id, to be looked for on the disks.
    blobs: BTreeMap<JobId, BTreeMap<BlobId, Bytes>>,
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

    /// Lets a result go, because its job was removed or may have been rerun.
    pub fn forget(&mut self, id: JobId) {
        self.results.remove(&id);
        self.blobs.remove(&id);
    }

    pub fn check_export(&self, job: &Job, folder: &Path) -> Result<()> {
        self.solve(job)?.check_folder(folder)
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
                self.blobs
                    .entry(id)
                    .or_default()
                    .insert(parse_blob_name(&blob.name).context("a bad name")?, bytes.clone());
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
            let Target::Name(name) = target else { bail!("the workload uses jobs only by name") };
            used.add_answer(alias, &self.solve(&self.usable[name])?);
        }
        solve_using(&self.graph, job, &used)
    }

    /// Checks that two machines would still have each acknowledged blob if the power failed everywhere now. A
    /// machine that has lost data is counted as one of the two.
    pub fn check_disks(&self, world: &World, damaged_machine: Option<usize>) -> Result<()> {
        check_blobs(
            world,
            BTreeMap::from_iter(self.blobs.values().flatten()).into_iter(),
            &[],
            damaged_machine,
            KEEPS_NOTHING,
        )
    }

    /// The same with no machine excused, and without the files that a power failure would bring back after their deletion.
    pub fn check_present_files(&self, world: &World) -> Result<()> {
        check_blobs(world, self.blobs.values().flatten(), &[], None, KEEPS_NAMES)
    }

    /// Checks that a result which has just been acknowledged does not depend on the nodes that are `absent`.
    pub fn check_without(
        &self,
        world: &World,
        id: JobId,
        absent: &[HostId],
        damaged_machine: Option<usize>,
    ) -> Result<()> {
        check_blobs(world, self.blobs[&id].iter(), absent, damaged_machine, KEEPS_NOTHING)
    }
}

fn check_blobs<'a>(
    world: &World,
    blobs: impl Iterator<Item = (&'a BlobId, &'a Bytes)>,
    absent: &[HostId],
    damaged_machine: Option<usize>,
    power_loss: u64,
) -> Result<()> {
    let _silenced = silence_stores();
    let stores =
        world.disks.iter().map(|disk| after_power_loss(disk, power_loss)).collect::<Result<Vec<_>>>()?;
    for (&id, bytes) in blobs {
        let has_it = |&node: &HostId| {
            !absent.contains(&node)
                && world.offers(node, id)
                && stores[node].get(id).now_or_never() == Some(Ok(bytes.clone()))
        };
        check_spread(world, id, (0..stores.len()).filter(has_it), damaged_machine)?;
    }
    Ok(())
}

/// Checks every shard of every snapshot that is on any disk, so no load may have failed. The fullest copy counts as whole.
pub fn check_snapshots(world: &World) -> Result<()> {
    let mut copies = BTreeMap::<BlobId, Vec<(HostId, u32)>>::new();
    for (node, disk) in world.disks.iter().enumerate() {
        for copy in stock_of(disk)?.holdings().filter(|copy| copy.object.kind == Kind::Snapshot) {
            copies.entry(copy.object.blob(copy.shard, 0)).or_default().push((node, copy.pieces));
        }
    }
    copies.into_iter().try_for_each(|(id, copies)| {
        let most = copies.iter().map(|&(_, pieces)| pieces).max();
        let whole = copies.into_iter().filter(|&(_, pieces)| Some(pieces) == most);
        check_spread(world, id, whole.map(|(node, _)| node), None)
    })
}

fn check_spread(
    world: &World,
    id: BlobId,
    holders: impl Iterator<Item = HostId>,
    damaged_machine: Option<usize>,
) -> Result<()> {
    let holders = Vec::from_iter(holders.filter(|&node| world.site_of(node) != Some(Site::Spot)));
    let racks = BTreeSet::from_iter(holders.iter().map(|&node| world.site_of(node)));
    ensure!(racks.len() >= 2 || !world.must_span_racks, "{id} is durable only in {racks:?}");
    let machines = BTreeSet::from_iter(holders.iter().map(|&node| world.machine_of(node)));
    let others = machines.iter().copied().chain(damaged_machine).collect::<BTreeSet<_>>();
    ensure!(others.len() >= 2, "{id} was acknowledged, but is durable only on machines {machines:?}");
    Ok(())
}

/// What a disk would have if its power failed now.
pub fn stock_of(disk: &MemoryDisk) -> Result<Stock> {
    let _silenced = silence_stores();
    Ok(after_power_loss(disk, KEEPS_NOTHING)?.stock())
}

fn after_power_loss(disk: &MemoryDisk, seed: u64) -> Result<Store> {
    let store = Store::open(Arc::new(disk.after_power_loss(seed)), Workers::inline());
    Ok(store.now_or_never().expect("it cannot wait")?)
}

/// What the oracle's stores log is not the cluster's, and would confuse a replay.
fn silence_stores() -> DefaultGuard {
    tracing::subscriber::set_default(NoSubscriber::new())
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
