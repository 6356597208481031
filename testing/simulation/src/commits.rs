//! Compares each commit with the disks, in the step in which it reaches the catalogue's store.
//!
//! A client sees only results, and only some time later, when repair may have made up for a missing copy. This also sees checkpoints,
//! pieces and snapshots. It excuses nothing, so it suits the scenarios in which no disk loses what it has synced.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result};
use bytes::Bytes;
use futures::FutureExt;
use phantom_catalogue::{Catalogue, Contents, Store};
use phantom_protocol::{Snapshot, StoredSplit};
use phantom_storage::{Object, ShardCopy};
use serde_json::{Value, from_value};

use crate::oracle::{check_spread, stock_of};
use crate::world::World;

#[derive(Default)]
pub struct CommitWatch {
    head: Option<Bytes>,
    seen: BTreeSet<Object>,
}

impl CommitWatch {
    /// Fails unless each shard of whatever the catalogue has come to name is durable on two machines.
    pub fn check(&mut self, world: &mut World) -> Result<()> {
        let store = world.backend.lock().memory.clone();
        let head = store.head().now_or_never().context("the store is in memory")??;
        if std::mem::replace(&mut self.head, head) == self.head {
            return Ok(());
        }
        let contents = Catalogue::new(store).peek().now_or_never().context("the store is in memory")??;
        let mut committed = objects_in(&contents)?;
        committed.retain(|&object, _| self.seen.insert(object));
        if committed.is_empty() {
            return Ok(());
        }
        let stocks = world.disks.iter().map(stock_of).collect::<Result<Vec<_>>>()?;
        for (object, by_shard) in committed {
            for (shard, pieces) in (0..).zip(by_shard) {
                let is_whole =
                    |&node: &usize| stocks[node].shards_of(object).contains(&ShardCopy { shard, pieces });
                let holders = (0..stocks.len()).filter(is_whole);
                check_spread(world, object.blob(shard, 0), holders, None).context("at its commit")?;
            }
            world.tally.add(&format!("commits compared with the disks: {:?}", object.kind), 1);
        }
        Ok(())
    }
}

/// What the snapshots, jobs and passes of a catalogue name, each with its pieces by shard. No job may be of `rows`, whose shards have several.
fn objects_in(contents: &Contents) -> Result<BTreeMap<Object, Vec<u32>>> {
    let table = |name: &str| -> serde_json::Result<Vec<Value>> {
        let rows = contents.iter().filter(|(key, _)| key.split('/').next() == Some(name));
        rows.map(|(_, row)| serde_json::from_slice(row)).collect()
    };
    let mut objects = BTreeMap::new();
    let mut shards_of = BTreeMap::new();
    for snapshot in table("snapshot")? {
        let shape: Snapshot = from_value(snapshot["shape"].clone())?;
        objects.extend(shape.objects());
        for splits in snapshot["splits"].as_array().into_iter().flatten() {
            let (run, first) = from_value(splits["stored_as"].clone())?;
            objects
                .insert(StoredSplit::empty(run, first).object(), vec![from_value(splits["pieces"].clone())?]);
        }
        shards_of.insert(shape.id, shape.shards.len());
    }
    let checkpoints = table("checkpoint")?;
    let mut passes = table("pass")?;
    for pass in &mut passes {
        pass["latest"] = checkpoints.iter().filter(|it| it["pass"] == pass["id"]).cloned().collect();
    }
    for record in table("job")?.iter().chain(&passes) {
        for object in objects_within(record) {
            let shards = shards_of.get(&from_value(record["snapshot"].clone())?);
            objects.insert(object, vec![1; *shards.with_context(|| format!("{object} is of no snapshot"))?]);
        }
    }
    Ok(objects)
}

fn objects_within(value: &Value) -> Vec<Object> {
    match (from_value(value.clone()), value) {
        (Ok(object), Value::Object(_)) => vec![object],
        (_, Value::Object(fields)) => fields.values().flat_map(objects_within).collect(),
        (_, Value::Array(items)) => items.iter().flat_map(objects_within).collect(),
        _ => Vec::new(),
    }
}
