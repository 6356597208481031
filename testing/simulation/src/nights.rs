//! Night after night of a sliding window, while random faults overlap. Each load is like the last, which is removed during it or
//! after it. The segments that it inherits, and the splits of the vertex table that it shares, must then give right answers.
//!
//! The input is in real files, which no fault touches.

use std::fs;
use std::ops::RangeInclusive;
use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use phantom_api as api;
use phantom_api::LoadRequest;
use phantom_format::jobs::Job;
use phantom_reference::{Graph, Source};
use phantom_tables::Input;
use phantom_transport::Routing;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use serde_json::json;
use tracing::info;

use crate::Tally;
use crate::choice::pick;
use crate::client::Client;
use crate::faults::Storm;
use crate::network::NetworkModel;
use crate::scenario::final_tally;
use crate::workload::Workload;
use crate::world::{Shape, World};

const DAYS: u64 = 4;
const ROWS_A_DAY: usize = 300;
const ACCOUNTS_A_FILE: u64 = 200;
const ACCOUNT_FILES: u64 = 4;
const FEWEST_NIGHTS: u64 = 3;
const PATIENCE: Duration = Duration::from_secs(1);

/// Loads nights on a random cluster, and runs a batch on each, until a storm is over.
pub fn night_storm(seed: u64) -> Result<Tally> {
    let random = &mut SmallRng::seed_from_u64(seed);
    let shape = random_shape(random, 2..=6);
    let folder = tempfile::tempdir()?;
    let table = |name: &str| vec![folder.path().join(name).display().to_string()];
    let files = api::Files {
        edges: table("payments"),
        vertices: table("accounts"),
        edge_columns: Vec::from_iter(random.random_ratio(1, 2).then(|| "amount".into())),
        undirected: random.random_ratio(1, 4),
        ..api::Files::default()
    };
    info!(?shape, ?files);
    (0..DAYS).try_for_each(|day| write_day(folder.path(), day, random))?;
    (0..ACCOUNT_FILES).try_for_each(|file| write_accounts(folder.path(), file, 0, random))?;

    let mut world = World::new(shape, SmallRng::from_rng(random)).aged(seed)?;
    let storm = Storm::new(&mut world);
    let jobs = batch()?;
    let (request, graph) = night(&files, 0, &jobs)?;
    let mut workload = Workload::loading(Client::new(world, storm), request, graph, &jobs);
    for number in 1.. {
        while !workload.is_loaded(PATIENCE)? {}
        workload.run(&jobs, None, true, false, None)?;
        if number >= FEWEST_NIGHTS && workload.client.adversary.is_finished() {
            break;
        }
        workload.client.wait(Duration::from_millis(pick(random, [0, 0, 8000])))?;
        write_day(folder.path(), number + DAYS - 1, random)?;
        write_accounts(folder.path(), random.random_range(0..ACCOUNT_FILES), number, random)?;
        let (request, graph) = night(&files, number, &jobs)?;
        workload.load_next(request, graph);
        if random.random_ratio(1, 3) {
            let has_ended = workload.is_loaded(Duration::from_millis(random.random_range(0..100)))?;
            let tally = &mut workload.client.world.tally;
            tally.add("nights whose last night was removed while they loaded", (!has_ended).into());
        } else {
            while !workload.is_loaded(PATIENCE)? {}
        }
        workload.remove_graph(name(number - 1))?;
    }
    Ok(final_tally(workload.end(random.random_range(0..shape.nodes))?))
}

pub fn random_shape(random: &mut SmallRng, machines: RangeInclusive<usize>) -> Shape {
    let machines = random.random_range(machines);
    let latency = pick(random, [1, 3]);
    Shape {
        machines,
        nodes: machines + random.random_range(0..=1),
        coordinators: random.random_range(1..=3),
        routing: Routing::Auto,
        network_model: NetworkModel { latency, delay_probability: 0.0005, replay_probability: 0.02 },
        is_restless: false,
    }
}

pub fn name(night: u64) -> String {
    format!("night-{night}")
}

/// The load of a night, and the graph that it must find.
pub fn night(files: &api::Files, number: u64, jobs: &[Job]) -> Result<(LoadRequest, Graph)> {
    let files = api::Files { edge_where: Some(format!("day >= {number} AND amount > 5")), ..files.clone() };
    let api::Files { edges, vertices, edge_columns, undirected, edge_where: edge_filter, .. } = files.clone();
    let input = Input { edges, vertices, edge_columns, undirected, edge_filter, ..Input::default() };
    let request = LoadRequest {
        key: name(number),
        name: name(number),
        source: api::Source::Files(files),
        mirroring: None,
        like: number.checked_sub(1).map(name),
        user: None,
    };
    Ok((request, Graph::read(&Source::Files(input), jobs)?))
}

/// Most payments go to a near account, and a few to the payer's own. Some accounts are not in the vertex table.
pub fn write_day(folder: &Path, day: u64, random: &mut SmallRng) -> Result<()> {
    let row = |_| {
        let payer = random.random_range(0..(ACCOUNT_FILES + 1) * ACCOUNTS_A_FILE);
        format!("{payer},{},{}\n", payer + random.random_range(0..12), random.random_range(0..100))
    };
    write(&folder.join(format!("payments/day={day}/0.csv")), "src,dst,amount", (0..ROWS_A_DAY).map(row), day)
}

pub fn write_accounts(folder: &Path, file: u64, night: u64, random: &mut SmallRng) -> Result<()> {
    let row = |row| format!("{},{:.2}\n", file * ACCOUNTS_A_FILE + row, random.random::<f64>());
    write(&folder.join(format!("accounts/{file}.csv")), "id,risk", (0..ACCOUNTS_A_FILE).map(row), night)
}

/// Gives the file a time on that `day`, since nights here pass faster than a disk's clock ticks.
pub fn write(path: &Path, header: &str, rows: impl Iterator<Item = String>, day: u64) -> Result<()> {
    fs::create_dir_all(path.parent().expect("it is in a folder"))?;
    fs::write(path, format!("{header}\n{}", String::from_iter(rows)))?;
    Ok(fs::File::open(path)?
        .set_modified(std::time::UNIX_EPOCH + Duration::from_secs(86_400 * (20_000 + day)))?)
}

fn batch() -> Result<Vec<Job>> {
    let jobs = [
        json!({"name": "risky", "algorithm": "cc", "where": "risk > 0.3"}),
        json!({"name": "degrees", "algorithm": "degree"}),
    ];
    Ok(jobs.into_iter().map(serde_json::from_value).collect::<Result<_, _>>()?)
}
