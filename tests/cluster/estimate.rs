//! `estimate` knows from counts alone what the operating system will see.

use anyhow::{Context, Result};
use phantom_harness::Command;
use serde_json::{Value as Json, json};

use crate::fixture::{BINARY, Fixture};

fn estimate(figure: &str, counts: &str) -> Result<u64> {
    let estimate: Json = Command::new(BINARY, "estimate").words(counts).json()?;
    estimate[figure].as_u64().with_context(|| format!("no {figure} in {estimate}"))
}

/// The largest peak of a node that loads a graph and runs the five algorithms one by one.
fn peak(flags: &str) -> Result<u64> {
    let bench = "bench --mix five --no-sharing --no-verify --in-cluster --pad-bytes 0 --threads 2";
    let figures: Json = Command::new(BINARY, bench).words(flags).json()?;
    figures["largest_node_bytes"].as_u64().context("no peak")
}

#[test]
fn a_nodes_peak_is_predicted_within_a_fifth() -> Result<()> {
    let predicted = estimate("peak_bytes", "--vertices 1.5e6 --edges 3e7 --nodes 3")?;
    let measured = peak("--model chung-lu --edges 3e7 --nodes 3")?;
    assert!(predicted.abs_diff(measured) <= measured / 5, "predicted {predicted}, measured {measured}");
    Ok(())
}

#[test]
fn the_limit_that_it_advises_is_enough() -> Result<()> {
    let limit = estimate("limit_bytes", "--vertices 5e5 --edges 1e7 --nodes 3")?;
    assert!(peak(&format!("--model payments --edges 1e7 --nodes 3 --memory {limit}"))? <= limit);
    Ok(())
}

/// Edges between vertices that are drawn evenly, so that few of them share a message slot.
fn without_hubs(vertices: u64, edges: u64) -> String {
    let mix = |x: u64| (x ^ x >> 29).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    let end = |number: u64| (mix(mix(number)) >> 32) % vertices;
    (0..edges).map(|edge| format!("{},{}\n", end(2 * edge), end(2 * edge + 1))).collect()
}

/// Starts the cluster again with the limit that is estimated for a job on the snapshot `g`, and runs that job.
fn run_in_estimated_limit(fixture: &Fixture, job: Json) -> Result<()> {
    let batch = fixture.write("batch.jsonl", job.to_string())?;
    let estimate: Json = fixture.command("estimate g").path("--jobs", batch).json()?;
    let limit = estimate["limit_bytes"].as_u64().context("no limit")?;

    restart_in(fixture, limit)?;
    fixture.submit("g", &[job])?.arg("--wait").succeed()?;
    assert_eq!(fixture.job("job")?.resumed_from, [0; 0]);
    assert_peaks_within(fixture, limit)
}

fn restart_in(fixture: &Fixture, limit: u64) -> Result<()> {
    let cluster = |words: &str| Command::new(BINARY, words).path("--dir", fixture.path("cluster"));
    cluster("down").succeed()?;
    cluster(&format!("up --memory {limit}")).succeed().map(drop)
}

fn assert_peaks_within(fixture: &Fixture, limit: u64) -> Result<()> {
    for node in fixture.cluster.status()?.nodes {
        let peak = node.peak_memory()?;
        assert!(peak <= limit, "{} reached {peak} bytes of {limit}", node.id);
    }
    Ok(())
}

#[test]
fn the_limit_for_a_snapshot_runs_its_job_without_hubs_and_with_many_threads() -> Result<()> {
    for (flags, algorithm) in [("--nodes 8 --threads 1", "cc"), ("--nodes 2 --threads 32", "triangles")] {
        let fixture = Fixture::start(&format!("{flags} --failure-timeout 60s"))?;
        let edges = fixture.write("edges.csv", without_hubs(1_000_000, 5_000_000))?;
        fixture.command("load g").path("--edges", edges).succeed()?;
        run_in_estimated_limit(&fixture, json!({"name": "job", "algorithm": algorithm}))?;
    }
    Ok(())
}

/// Starts the cluster again with a limit that may be too low for a job on `g`. The job must end, and the limit hold.
fn run_in_low_limit(fixture: &Fixture, job: Json) -> Result<()> {
    const LIMIT: u64 = 56 << 20;
    restart_in(fixture, LIMIT)?;
    let run = fixture.submit("g", &[job])?.arg("--wait").run()?;
    let error = fixture.job("job")?.error.unwrap_or_default();
    assert!(run.status.success() || error.contains("raise --memory"), "{error}");
    assert_peaks_within(fixture, LIMIT)
}

/// Loads `g`, whose ids take megabytes in each shard, and gives a job that looks one up.
fn load_with_long_ids(flags: &str) -> Result<(Fixture, Json)> {
    let fixture = Fixture::start(&format!("{flags} --failure-timeout 60s"))?;
    let id = |number: usize| format!("{number:01500}");
    let pairs =
        String::from_iter((0..60_000).map(|pair| format!("v{},v{}\n", id(2 * pair), id(2 * pair + 1))));
    fixture
        .command("load g")
        .path("--edges", fixture.write("edges.csv", format!("src,dst\n{pairs}"))?)
        .succeed()?;
    Ok((fixture, json!({"name": "job", "algorithm": "bfs", "sources": [format!("v{}", id(0))]})))
}

#[test]
fn the_limit_for_a_snapshot_runs_a_search_among_long_ids() -> Result<()> {
    let (fixture, job) = load_with_long_ids("--nodes 2 --threads 4")?;
    run_in_estimated_limit(&fixture, job)
}

#[test]
fn a_search_among_long_ids_is_stopped_within_a_limit_that_is_too_low_for_it() -> Result<()> {
    let (fixture, job) = load_with_long_ids("--nodes 1 --threads 8")?;
    run_in_low_limit(&fixture, job)
}

#[test]
fn several_users_download_long_ids_at_once_within_a_low_limit() -> Result<()> {
    const LIMIT: u64 = 44 << 20;
    let (fixture, _) = load_with_long_ids("--nodes 1 --threads 8")?;
    let mut downloads = Vec::new();
    for (job, user) in (1..).zip(["ann", "bob", "eve"]) {
        let issued: Json = fixture.command("token issue").arg(user).json()?;
        let token = issued["token"].as_str().context("no token was issued")?;
        fixture.command("grant g --user").arg(user).succeed()?;
        let degrees = json!({"name": user, "algorithm": "degree"});
        fixture.submit("g", &[degrees])?.arg("--wait").env("PHANTOM_TOKEN", token).succeed()?;
        let download = fixture.command(&format!("result {job}")).path("--out", fixture.path(user));
        downloads.push(download.env("PHANTOM_TOKEN", token));
    }

    restart_in(&fixture, LIMIT)?;
    for download in Vec::from_iter(downloads.into_iter().map(|it| std::thread::spawn(|| it.succeed()))) {
        download.join().expect("a download does not panic")?;
    }
    assert_peaks_within(&fixture, LIMIT)
}

/// The least that a node accepts.
const TINY_LIMIT: u64 = 24 << 20;

/// A cluster with one result, whose ids do not fit in a node of that size.
fn with_blobs_that_do_not_fit() -> Result<Fixture> {
    let fixture = Fixture::start("--nodes 1 --threads 2 --failure-timeout 60s")?;
    // The ids do not compress, and several fall into one shard.
    let word = |number: u64| format!("{:08x}", phantom_runtime::checksum(&number.to_le_bytes()));
    let id = |number: u64| String::from_iter((number << 20..(number + 1) << 20).map(word));
    let pairs = String::from_iter((0..24).map(|number| format!("v{},v\n", id(number))));
    fixture
        .command("load g")
        .path("--edges", fixture.write("edges.csv", format!("src,dst\n{pairs}"))?)
        .succeed()?;
    fixture.submit("g", &[json!({"name": "job", "algorithm": "degree"})])?.arg("--wait").succeed()?;
    Ok(fixture)
}

#[test]
fn a_node_that_has_no_room_for_one_blob_stays_within_its_limit() -> Result<()> {
    let fixture = with_blobs_that_do_not_fit()?;
    restart_in(&fixture, TINY_LIMIT)?;
    fixture.command("result 1").path("--out", fixture.path("out")).succeed()?;
    assert_peaks_within(&fixture, TINY_LIMIT)
}

#[test]
fn a_node_maps_its_code_in_short_runs() -> Result<()> {
    let fixture = Fixture::start("--nodes 1 --threads 1")?;
    let maps = std::fs::read_to_string(format!("/proc/{}/maps", fixture.cluster.status()?.nodes[0].pid))?;
    let runs = maps.lines().filter(|line| line.contains(" r-xp ")).count();
    assert!(runs > 100, "its code is in {runs} mappings");
    Ok(())
}

#[test]
fn blobs_that_do_not_fit_move_to_new_nodes_within_the_limit() -> Result<()> {
    const LIMIT: u64 = 36 << 20;
    let fixture = with_blobs_that_do_not_fit()?;
    fixture.cluster.down()?;
    let up = Command::new(BINARY, &format!("up --nodes 3 --memory {LIMIT}"));
    up.path("--dir", fixture.path("cluster")).succeed()?;
    fixture.command("drain").arg(&fixture.cluster.status()?.nodes[0].id).succeed()?;
    fixture.command("result 1").path("--out", fixture.path("out")).succeed()?;
    let peaks = fixture.cluster.status()?.nodes.into_iter().filter_map(|node| node.peak_memory().ok());
    let peaks = Vec::from_iter(peaks);
    assert!(peaks.len() >= 2 && peaks.iter().all(|&peak| peak <= LIMIT), "the nodes reached {peaks:?}");
    Ok(())
}

#[test]
fn the_limit_for_a_snapshot_lays_out_many_vertices_that_have_no_message_slot() -> Result<()> {
    let fixture = Fixture::start("--nodes 1 --threads 8 --failure-timeout 60s")?;
    let id = |number: u64| number.wrapping_mul(0x9e37_79b9_7f4a_7c15) as i64;
    let pairs =
        String::from_iter((0..1_500_000).map(|pair| format!("{},{}\n", id(2 * pair), id(2 * pair + 1))));
    fixture.command("load g").path("--edges", fixture.write("edges.csv", pairs)?).succeed()?;
    run_in_estimated_limit(&fixture, json!({"name": "job", "algorithm": "kcore", "k": 1}))
}

#[test]
fn the_limit_for_a_snapshot_has_room_to_locate_very_many_blobs() -> Result<()> {
    const COLUMNS: usize = 16_000;
    let fixture = Fixture::start("--nodes 1 --threads 2 --failure-timeout 60s")?;
    let header = String::from_iter((0..COLUMNS).map(|column| format!(",c{column}")));
    let rows = String::from_iter((0..100).map(|id| format!("{id}{}\n", ",x".repeat(COLUMNS))));
    let vertices = fixture.write("vertices.csv", format!("id{header}\n{rows}"))?;
    let edges = fixture.write("edges.csv", "src,dst\n1,2\n")?;
    fixture.command("load g").path("--edges", edges).path("--vertices", vertices).succeed()?;
    run_in_estimated_limit(&fixture, json!({"name": "job", "algorithm": "degree"}))
}

/// Loads `g`, whose many columns make many blobs, and gives a job whose filter reads the one wide column.
fn load_with_one_wide_column() -> Result<(Fixture, Json)> {
    const COLUMNS: usize = 150;
    let fixture = Fixture::start("--nodes 1 --threads 8 --failure-timeout 60s")?;
    let header = String::from_iter((0..COLUMNS).map(|column| format!(",c{column}")));
    let rows = String::from_iter((0..32_000).map(|id| format!("{id},m{id:06000}{}\n", ",1".repeat(COLUMNS))));
    let vertices = fixture.write("vertices.csv", format!("id,memo{header}\n{rows}"))?;
    let edges = fixture.write("edges.csv", "src,dst\n1,2\n")?;
    fixture.command("load g").path("--edges", edges).path("--vertices", vertices).succeed()?;
    Ok((fixture, json!({"name": "job", "algorithm": "degree", "where": "memo > 'm'"})))
}

#[test]
fn the_limit_for_a_snapshot_runs_a_filter_on_a_wide_column() -> Result<()> {
    let (fixture, job) = load_with_one_wide_column()?;
    run_in_estimated_limit(&fixture, job)
}

#[test]
fn a_filter_on_a_wide_column_is_stopped_within_a_limit_that_is_too_low_for_it() -> Result<()> {
    let (fixture, job) = load_with_one_wide_column()?;
    run_in_low_limit(&fixture, job)
}
