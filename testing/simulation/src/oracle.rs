//! Checks the cluster's answers against the reference implementation, and its acknowledgements against its disks.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures::FutureExt;
use phantom_api::{Blob, JobId, Manifest};
use phantom_format::graph::{Part, RowBatch, decode_keys};
use phantom_format::jobs::{Id, Job, Target};
use phantom_protocol::parse_blob_name;
use phantom_reference::{Answer, Cell, Graph, Used, solve_using};
use phantom_runtime::Workers;
use phantom_storage::{BlobId, Disk, Kind, MemoryDisk, Stock, Store};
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
    /// The [blobs](blobs_of) of every result that was acknowledged.
    results: BTreeMap<JobId, Vec<Bytes>>,
    /// The same blobs by id, to be looked for on the disks.
    blobs: BTreeMap<JobId, BTreeMap<BlobId, Bytes>>,
    /// The first answer to each job of `leiden`, by its text. The reference would accept others too.
    communities: BTreeMap<String, Vec<Bytes>>,
}

impl Oracle {
    pub fn new(graph: Graph, jobs: &[Job]) -> Self {
        let usable = jobs.iter().map(|job| (job.name.clone(), job.clone())).collect();
        Self { graph, usable, results: BTreeMap::new(), blobs: BTreeMap::new(), communities: BTreeMap::new() }
    }

    /// The results that are first read from now on are of this graph. Returns the last one.
    pub fn go_on_with(&mut self, graph: Graph) -> Graph {
        self.communities.clear();
        std::mem::replace(&mut self.graph, graph)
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
        parts: Vec<Bytes>,
    ) -> Result<()> {
        if let Some(first) = self.results.get(&id) {
            ensure!(*first == parts, "the result has changed");
            return Ok(());
        }
        for (blob, bytes) in blobs_of(manifest).zip(&parts) {
            let name = parse_blob_name(&blob.name).context("a bad name")?;
            self.blobs.entry(id).or_default().insert(name, bytes.clone());
        }
        let (of_shards, pieces) = parts.split_at(2 * manifest.parts.len());
        let mut rows = Vec::new();
        for [keys, output] in of_shards.as_chunks().0 {
            rows.extend(read_rows(keys, output)?);
        }
        let by_row = read_pieces(pieces, &manifest.columns)?;
        ensure!((rows.len() + by_row.len()) as u64 == manifest.rows, "the manifest miscounts the rows");
        let answer = self.solve(job)?;
        if job.algorithm == "rows" { answer.check_by_row(by_row) } else { answer.check(rows) }?;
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
        for copy in kept_stock_of(disk)?.holdings().filter(|copy| copy.object.kind == Kind::Snapshot) {
            copies.entry(copy.object.blob(copy.shard, 0)).or_default().push((node, copy.pieces));
        }
    }
    copies.into_iter().try_for_each(|(id, copies)| {
        let most = copies.iter().map(|&(_, pieces)| pieces).max();
        let whole = copies.into_iter().filter(|&(_, pieces)| Some(pieces) == most);
        check_spread(world, id, whole.map(|(node, _)| node), None)
    })
}

pub fn check_spread(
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

/// The same, without the files that have been deleted. Nothing syncs a deletion, so a power loss may bring one back, as garbage.
fn kept_stock_of(disk: &MemoryDisk) -> Result<Stock> {
    let names = disk.list()?;
    let durable = disk.after_power_loss(KEEPS_NOTHING);
    for deleted in durable.list()?.iter().filter(|name| !names.contains(name)) {
        durable.remove(deleted)?;
    }
    durable.sync()?;
    stock_of(&durable)
}

fn after_power_loss(disk: &MemoryDisk, seed: u64) -> Result<Store> {
    let store = Store::open(Arc::new(disk.after_power_loss(seed)), Workers::inline());
    Ok(store.now_or_never().expect("it cannot wait")?)
}

/// What the oracle's stores log is not the cluster's, and would confuse a replay.
fn silence_stores() -> DefaultGuard {
    tracing::subscriber::set_default(NoSubscriber::new())
}

/// For each shard of a result its keys and its output, or else its pieces.
pub fn blobs_of(manifest: &Manifest) -> impl Iterator<Item = &Blob> {
    manifest.parts.iter().flat_map(|part| [&part.keys, &part.output]).chain(&manifest.pieces)
}

fn read_pieces(pieces: &[Bytes], names: &[String]) -> Result<Vec<Vec<Cell>>> {
    let mut rows = Vec::new();
    for batch in pieces.iter().flat_map(|piece| RowBatch::all_in(piece)) {
        let (_, columns) = batch?.into_table(names)?;
        let cells = |row| columns.iter().map(|it| Cell::of_stored(it.get(row), it.kind(), false)).collect();
        rows.extend((0..columns[0].len()).map(cells));
    }
    Ok(rows)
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

#[cfg(test)]
mod tests {
    use phantom_protocol::RunId;
    use rand::SeedableRng;
    use rand::rngs::SmallRng;

    use super::*;
    use crate::nights::random_shape;

    /// What the check says of a piece that so many disks have taken, and that the first so many have deleted since.
    fn check_after(copies: usize, deletions: usize) -> Result<()> {
        let mut random = SmallRng::seed_from_u64(0);
        let mut world = World::new(random_shape(&mut random, 4..=4), random);
        let other = (0..world.disks.len()).find(|&node| world.machine_of(node) != world.machine_of(0));
        let piece = RunId(1).body().blob(0, 0);
        for (copy, node) in
            [0, other.context("there are four machines")?].into_iter().take(copies).enumerate()
        {
            world.disks[node] = MemoryDisk::default();
            let disk = Arc::new(world.disks[node].clone());
            let change = async {
                let store = Store::open(disk, Workers::inline()).await?;
                store.write(store.epoch(), vec![(piece, Bytes::from_static(b"edges"))]).await?;
                store.sync(store.epoch(), vec![piece]).await?;
                if copy < deletions { store.delete([piece.object].into()).await } else { Ok(()) }
            };
            change.now_or_never().context("it cannot wait")??;
        }
        check_snapshots(&world)
    }

    #[test]
    fn a_piece_that_has_been_deleted_is_neither_a_copy_nor_short_of_one() {
        assert!(check_after(2, 0).is_ok());
        assert!(check_after(1, 0).is_err());
        assert!(check_after(1, 1).is_ok());
        assert!(check_after(2, 1).is_err());
    }
}
