//! A month of loads, each like some earlier one, while files are added, corrected and removed, and random faults overlap.
//!
//! Snapshots share their segments, and are removed in any order. Whichever are left must give the answers of their own input, also
//! once a machine has been lost at the end. Nothing may be left on the disks when the last has gone.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use phantom_api::{self as api, LoadRequest};
use phantom_format::jobs::Job;
use phantom_reference::{Graph, Source};
use phantom_tables::Input;
use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tracing::info;

use crate::Tally;
use crate::client::Client;
use crate::faults::Storm;
use crate::nights::{name, random_shape, write};
use crate::oracle::check_snapshots;
use crate::scenario::final_tally;
use crate::workload::Workload;
use crate::world::World;

const NIGHTS: u64 = 30;
const FAULTS: usize = 24;
const FIRST_FILES: u64 = 6;
const MOST_SNAPSHOTS: usize = 3;
const PATIENCE: Duration = Duration::from_secs(1);

/// Loads thirty nights on a random cluster, and runs a batch on each and on some earlier one.
pub fn segment_storm(seed: u64) -> Result<Tally> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let shape = random_shape(random, 3..=5);
    let folder = tempfile::tempdir()?;
    let mut lake = Lake { folder: folder.path(), files: BTreeSet::new(), writes: 0 };
    let has_amounts = random.random_ratio(2, 3);
    let files = api::Files {
        edges: vec![folder.path().display().to_string()],
        edge_columns: Vec::from_iter(has_amounts.then(|| "amount".into())),
        ..api::Files::default()
    };
    info!(?shape, ?files);
    let jobs = batch(has_amounts)?;
    let read = || {
        let api::Files { edges, edge_columns, .. } = files.clone();
        Graph::read(&Source::Files(Input { edges, edge_columns, ..Input::default() }), &jobs)
    };
    let request = |night, like: Option<u64>| LoadRequest {
        key: name(night),
        name: name(night),
        source: api::Source::Files(files.clone()),
        mirroring: None,
        like: like.map(name),
        user: None,
    };
    (0..FIRST_FILES).try_for_each(|file| lake.write(file, random))?;

    let mut world = World::new(shape, SmallRng::from_rng(random)).aged(seed)?;
    let storm = Storm::new(&mut world).with_faults(FAULTS);
    let mut workload = Workload::loading(Client::new(world, storm), request(0, None), read()?, &jobs);
    // By night, the graphs of the snapshots that are kept, but for the one that the workload is at.
    let mut others = BTreeMap::new();
    let mut present = 0;
    for night in 0.. {
        // A batch may also be submitted while its snapshot loads.
        workload.is_loaded(if random.random_ratio(1, 4) { Duration::ZERO } else { PATIENCE })?;
        workload.run(&jobs, None, random.random(), false, None)?;
        while !workload.is_loaded(PATIENCE)? {}
        if let Some(earlier) = others.keys().copied().choose(random).filter(|_| random.random_ratio(1, 3)) {
            turn_to(&mut workload, &mut others, &mut present, earlier);
            workload.run(&jobs, None, true, false, None)?;
        }
        if night + 1 >= NIGHTS && workload.client.adversary.is_finished() {
            break;
        }

        lake.change(night + FIRST_FILES, random)?;
        let kept = others.keys().copied().chain([present]);
        let like = if random.random_ratio(1, 6) { kept.choose(random) } else { kept.max() };
        others.insert(present, workload.load_next(request(night + 1, like), read()?));
        present = night + 1;
        if others.len() >= MOST_SNAPSHOTS || random.random_ratio(1, 3) {
            if random.random_ratio(1, 4) {
                workload.is_loaded(Duration::from_millis(random.random_range(0..100)))?;
            } else {
                while !workload.is_loaded(PATIENCE)? {}
            }
            let removed = others.keys().copied().choose(random).expect("one has just been added");
            others.remove(&removed);
            workload.remove_graph(name(removed))?;
            let is_before_older = others.keys().any(|&older| older < removed);
            workload.client.world.tally.add("snapshots removed before older ones", is_before_older.into());
        }
    }

    while let Err(violation) = check_snapshots(&workload.client.world) {
        workload.client.wait(2 * PATIENCE).map_err(|error| error.context(violation))?;
    }
    let lost_node = random.random_range(0..shape.nodes);
    let hosts = workload.client.world.hosts_beside(lost_node);
    hosts.iter().for_each(|&host| workload.client.world.cut_power(host));
    while let Some(earlier) = others.keys().copied().choose(random) {
        let removed = present;
        turn_to(&mut workload, &mut others, &mut present, earlier);
        others.remove(&removed);
        workload.remove_graph(name(removed))?;
        workload.run(&jobs, None, true, false, None)?;
    }
    hosts.iter().for_each(|&host| workload.client.world.start(host));
    Ok(final_tally(workload.end(lost_node)?))
}

/// Has the workload go on with the snapshot of another `night`.
fn turn_to(workload: &mut Workload, others: &mut BTreeMap<u64, Graph>, present: &mut u64, night: u64) {
    let graph = others.remove(&night).expect("it is kept");
    others.insert(std::mem::replace(present, night), workload.turn_to(name(night), graph));
}

struct Lake<'a> {
    folder: &'a Path,
    files: BTreeSet<u64>,
    writes: u64,
}

impl Lake<'_> {
    /// Each file has accounts of its own, which vanish with it, and pairs that the others have too.
    fn write(&mut self, file: u64, random: &mut SmallRng) -> Result<()> {
        let accounts = random.random_range(1..120);
        let row = |_| {
            let payer = random.random_range(0..accounts) + if random.random() { 60 * file } else { 0 };
            let payee = if random.random_ratio(1, 3) { 0 } else { payer } + random.random_range(0..6);
            format!("{payer},{payee},{}\n", random.random_range(1..100))
        };
        self.files.insert(file);
        self.writes += 1;
        write(
            &self.folder.join(format!("{file}.csv")),
            "src,dst,amount",
            (0..2 * accounts).map(row),
            self.writes,
        )
    }

    fn change(&mut self, new_file: u64, random: &mut SmallRng) -> Result<()> {
        for file in Vec::from_iter(self.files.iter().copied().skip(1)) {
            match random.random_range(0..20) {
                0 => self.write(file, random)?,
                1 | 2 => {
                    self.files.remove(&file);
                    fs::remove_file(self.folder.join(format!("{file}.csv")))?;
                }
                _ => {}
            }
        }
        if random.random_ratio(5, 6) { self.write(new_file, random) } else { Ok(()) }
    }
}

fn batch(has_amounts: bool) -> Result<Vec<Job>> {
    let jobs = match has_amounts {
        true => json!([
            {"name": "sums", "algorithm": "degree", "weight": "amount"},
            {"name": "large", "algorithm": "cc", "edge_where": "amount > 80"},
        ]),
        false => json!([{"name": "degrees", "algorithm": "degree"}, {"name": "parts", "algorithm": "cc"}]),
    };
    Ok(serde_json::from_value(jobs)?)
}
