//! Real disks that fill up, fail to sync, and rot.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use phantom_harness::Process;
use serde_json::{Value as Json, json};

use crate::fixture::{Fixture, eventually};
use crate::samples::Sample;

/// Runs a node on 64 KiB of its own: room to start, but not for its share of a graph.
const ON_A_FULL_DISK: &str = r#"exec unshare --mount --map-root-user sh -c 'mount -t tmpfs -o size=64k none "$0" && exec "$@"' "$0" "$@""#;
/// Runs a node for which every fdatasync returns EIO.
const WITH_FAILING_FSYNC: &str =
    r#"exec strace -fqq -o /dev/null -e trace=fdatasync -e inject=fdatasync:error=EIO "$@""#;
/// Runs a node over whose data folder `FOLDER-disk/data` is mounted, once `FOLDER-disk/ready` exists.
const BEFORE_ITS_DISK_IS_MOUNTED: &str = r#"exec unshare --mount --map-root-user sh -c '
    disk=$(dirname "$0")-disk
    (while kill -0 $$ && [ ! -e "$disk/ready" ]; do sleep 0.1; done; mount --bind "$disk/data" "$0") &
    exec "$@"' "$0" "$@""#;
/// Runs a node over whose data folder `FOLDER-disk/data` has been mounted.
const ON_ITS_DISK: &str = r#"exec unshare --mount --map-root-user sh -c 'mount --bind "$(dirname "$0")-disk/data" "$0" && exec "$@"' "$0" "$@""#;

fn sample() -> Sample {
    Sample::skewed(20_000, 100_000)
}

fn job() -> Json {
    json!({"name": "ranks", "algorithm": "pagerank", "iterations": 3})
}

fn data(node: &Process) -> PathBuf {
    node.dir.join("data")
}

fn packs(folder: &Path) -> Result<Vec<PathBuf>> {
    let files = fs::read_dir(folder)?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    Ok(files.into_iter().filter(|file| file.extension().is_some_and(|it| it == "pack")).collect())
}

fn kill(node: &Process) -> Result<()> {
    node.signal("KILL")?;
    eventually(|| (!node.is_alive()).then_some(()).context("it is still alive"))
}

/// Starts a killed node through a shell `script`, whose `$0` is its data folder and `$@` its command.
fn restart(fixture: &Fixture, node: &Process, script: &str) -> Result<Child> {
    let mut command = Command::new("sh");
    command.args(["-c", script]).arg(data(node)).args(&node.command);
    let child = command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    eventually(|| {
        let nodes = fixture.cluster.status()?.nodes;
        let is_back = |it: &Process| it.id == node.id && it.pid != node.pid && it.state == "up";
        nodes.iter().any(is_back).then_some(()).context("the node is not back")
    })?;
    Ok(child)
}

/// A cluster whose first node has a bad disk.
fn with_bad_disk(nodes: usize, script: &str) -> Result<(Fixture, Process)> {
    let fixture = Fixture::start(&format!("--nodes {nodes} --threads 1"))?;
    let bad = fixture.cluster.status()?.nodes.remove(0);
    kill(&bad)?;
    restart(&fixture, &bad, script)?;
    Ok((fixture, bad))
}

#[test]
fn copies_go_elsewhere_when_a_disk_is_full_or_cannot_sync() -> Result<()> {
    for script in [ON_A_FULL_DISK, WITH_FAILING_FSYNC] {
        let (fixture, bad) = with_bad_disk(3, script)?;
        let sample = sample();
        let reference = sample.reference();
        fixture.load("g", &sample, "")?;
        fixture.check("g", &reference, &[job()], "")?;

        // Whatever was acknowledged must do without the bad disk and one more.
        let nodes = fixture.cluster.status()?.nodes;
        ensure!(nodes[0].id == bad.id);
        nodes[..2].iter().try_for_each(kill)?;
        fixture.check_result("ranks", &reference, &job())?;
    }
    Ok(())
}

#[test]
fn a_load_that_spills_goes_on_without_a_node_whose_disk_is_full() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1 --memory 128MiB")?;
    let bad = fixture.cluster.status()?.nodes.remove(0);
    kill(&bad)?;
    restart(&fixture, &bad, ON_A_FULL_DISK)?;
    let graph: Json = fixture.command("load g --model rmat --edges 30000000 --vertex-count 2048").json()?;
    ensure!(graph["edges"].as_u64() > Some(0));
    Ok(())
}

#[test]
fn with_nowhere_else_to_go_a_bad_disk_fails_the_load_and_says_why() -> Result<()> {
    for (script, reason) in [(ON_A_FULL_DISK, "the disk is full"), (WITH_FAILING_FSYNC, "Input/output error")]
    {
        let (fixture, _) = with_bad_disk(2, script)?;
        let edges = fixture.write("edges.csv", sample().edges_csv())?;
        fixture.command("load g").path("--edges", edges).fail(&["cannot store data", reason])?;
        ensure!(fixture.graph_names()?.is_empty());
        let good = data(&fixture.cluster.status()?.nodes[1]);
        eventually(|| packs(&good)?.is_empty().then_some(()).context("half a snapshot is left"))?;
    }
    Ok(())
}

#[test]
fn a_rerun_of_a_batch_gives_its_results_the_columns_that_they_have_lost() -> Result<()> {
    const NAME: &str = "Zx81qPw";
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let edges = fixture.write("edges.csv", "src,dst\n1,2\n")?;
    let vertices = fixture.write("vertices.csv", format!("id,name\n1,{NAME}\n2,b\n"))?;
    let load = || fixture.command("load g").path("--edges", &edges).path("--vertices", &vertices).succeed();
    load()?;
    fixture.submit("g", &[job()])?.arg("--wait").succeed()?;
    let nodes = fixture.cluster.status()?.nodes;
    fixture.cluster.down()?;
    for node in &nodes {
        for pack in packs(&data(node))? {
            if String::from_utf8_lossy(&fs::read(&pack)?).contains(NAME) {
                fs::remove_file(pack)?;
            }
        }
    }
    fixture.cluster.up()?;
    eventually(|| {
        let graphs: Json = fixture.command("graphs").json()?;
        (graphs[0]["lost"] == true).then_some(()).context("the snapshot is not lost")
    })?;
    load()?;
    for count in [1, 0] {
        ensure!(fixture.command("rerun --batch 1").json::<Vec<Json>>()?.len() == count);
        fixture.await_job("ranks", |job| job.state == "done")?;
    }
    ensure!(fixture.command("result 1 --ids 1 --with name").succeed()?.stdout.contains(NAME));
    Ok(())
}

#[test]
fn a_listing_does_not_give_a_snapshot_up_for_good_while_its_copies_may_return() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.load("g", &sample(), "")?;
    fixture.cluster.status()?.nodes.iter().try_for_each(kill)?;
    let listing = eventually(|| {
        let listing = fixture.command("graphs").succeed()?.stdout;
        listing.contains("LOST").then_some(listing).context("its holders are still expected")
    })?;
    ensure!(listing.contains("held back") && listing.contains("unless one returns"), "{listing}");
    Ok(())
}

#[test]
fn nodes_that_start_before_their_disks_are_mounted_move_to_them_and_lose_nothing() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let reference = sample().reference();
    fixture.load("before", &sample(), "")?;
    let nodes = fixture.cluster.status()?.nodes;
    let disk = |node: &Process| PathBuf::from(format!("{}-disk", node.dir.display()));
    nodes.iter().try_for_each(kill)?;
    for node in &nodes {
        fs::create_dir(disk(node))?;
        fs::rename(data(node), disk(node).join("data"))?;
        restart(&fixture, node, BEFORE_ITS_DISK_IS_MOUNTED)?;
    }
    fixture.load("meanwhile", &sample(), "")?;
    nodes.iter().try_for_each(|node| fs::write(disk(node).join("ready"), ""))?;
    eventually(|| {
        let graphs: Vec<Json> = fixture.command("graphs").json()?;
        ensure!(graphs.iter().all(|graph| graph["lost"] == false), "{graphs:?}");
        (fixture.cluster.status()?.under_replicated == 0).then_some(()).context("a copy is missing")
    })?;

    let nodes = fixture.cluster.status()?.nodes;
    nodes.iter().try_for_each(kill)?;
    for node in &nodes {
        fs::remove_dir_all(data(node))?;
        fs::rename(disk(node).join("data"), data(node))?;
        restart(&fixture, node, r#"exec "$@""#)?;
    }
    for graph in ["before", "meanwhile"] {
        fixture.check(graph, &reference, &[json!({"name": graph, "algorithm": "cc"})], "")?;
    }
    Ok(())
}

#[test]
fn blank_disks_that_are_mounted_late_are_given_all_that_was_stored_beneath_them() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let reference = sample().reference();
    let nodes = fixture.cluster.status()?.nodes;
    let disk = |node: &Process| PathBuf::from(format!("{}-disk", node.dir.display()));
    nodes.iter().try_for_each(kill)?;
    for node in &nodes {
        fs::create_dir_all(disk(node).join("data/lost+found"))?;
        restart(&fixture, node, BEFORE_ITS_DISK_IS_MOUNTED)?;
    }
    fixture.load("g", &sample(), "")?;
    fixture.check("g", &reference, &[job()], "")?;
    nodes.iter().try_for_each(|node| fs::write(disk(node).join("ready"), ""))?;

    for node in fixture.cluster.status()?.nodes {
        // A node holds the lock of the disk's folder for as long as it copies.
        let copy = disk(&node).join("data");
        eventually(|| {
            let folder = fs::File::open(&copy)?;
            ensure!(!packs(&copy)?.is_empty(), "nothing has been copied");
            folder.try_lock()?;
            kill(&node)
        })?;
    }
    for node in &nodes {
        fs::remove_dir_all(data(node))?;
        fs::rename(disk(node).join("data"), data(node))?;
        restart(&fixture, node, r#"exec "$@""#)?;
    }
    fixture.check_result("ranks", &reference, &job())
}

#[test]
fn what_cannot_be_read_beneath_a_mount_is_copied_at_a_later_start() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.load("g", &sample(), "")?;
    let nodes = fixture.cluster.status()?.nodes;
    nodes.iter().try_for_each(kill)?;
    let node = &nodes[0];
    fs::create_dir_all(format!("{}-disk/data", node.dir.display()))?;
    let flip_first_bytes = || {
        packs(&data(node))?.iter().try_for_each(|pack| {
            let mut bytes = fs::read(pack)?;
            bytes[0] ^= 1;
            anyhow::Ok(fs::write(pack, bytes)?)
        })
    };
    // Both slots rot too, which keeps no other start from the packs either.
    fs::write(data(node).join("values"), [0xff; 8192])?;
    for is_readable in [false, true] {
        flip_first_bytes()?;
        let before = fixture.cluster.status()?.nodes.remove(0);
        let mut child = restart(&fixture, &before, ON_ITS_DISK)?;
        child.kill()?;
        child.wait()?;
        ensure!(data(node).join("copied").exists() == is_readable, "readable: {is_readable}");
    }

    fs::remove_dir_all(data(&nodes[1]))?;
    restart(&fixture, &fixture.cluster.status()?.nodes[0], ON_ITS_DISK)?;
    restart(&fixture, &nodes[1], r#"exec "$@""#)?;
    fixture.check("g", &sample().reference(), &[job()], "")?;
    Ok(())
}

#[test]
fn bit_rot_is_never_served_and_is_found_and_repaired() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let reference = sample().reference();
    fixture.load("g", &sample(), "")?;
    fixture.check("g", &reference, &[job()], "")?;
    let [rotten, sound] = &fixture.cluster.status()?.nodes[..] else { unreachable!("there are two nodes") };
    let stored = || packs(&data(rotten));
    let before = stored()?;
    for pack in &before {
        let file = fs::OpenOptions::new().write(true).open(pack)?;
        let length = file.metadata()?.len();
        [0, length / 3, length - 20].into_iter().try_for_each(|at| file.write_all_at(b"rot", at))?;
    }
    fixture.check_result("ranks", &reference, &job())?;

    eventually(|| {
        ensure!(stored()?.iter().all(|pack| !before.contains(pack)), "a rotten pack is still in use");
        Ok(())
    })?;
    // A node that starts again tells the coordinator exactly what it has, so the count below is not stale.
    kill(rotten)?;
    restart(&fixture, rotten, r#"exec "$@""#)?;
    eventually(|| {
        (fixture.cluster.status()?.under_replicated == 0).then_some(()).context("a copy is missing")
    })?;
    kill(sound)?;
    fixture.check_result("ranks", &reference, &job())
}

#[test]
fn an_old_catalogue_that_no_node_can_mend_is_refused_until_the_operator_gives_up_what_it_lacks() -> Result<()>
{
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let cluster = &fixture.cluster;
    let reference = sample().reference();
    let catalogue = cluster.status()?.coordinators[0].dir.join("catalogue");
    let copies = ["first.journal", "second.journal"].map(|name| catalogue.join(name));
    let stop_with = |bytes: &[u8]| {
        cluster.down()?;
        crate::lost_catalogue::remove_tails(&fixture)?;
        anyhow::Ok(copies.iter().try_for_each(|copy| fs::write(copy, bytes))?)
    };
    let up = || fixture.command("up").path("--dir", cluster.dir());
    fixture.load("g", &sample(), "")?;
    cluster.down()?;
    let old = fs::read(&copies[0])?;
    cluster.up()?;
    fixture.check("g", &reference, &[job()], "")?;
    cluster.down()?;
    let right = fs::read(&copies[0])?;

    stop_with(&old)?;
    up().fail(&["the catalogue has gone back", "--abandon-term 2"])?;
    stop_with(&right)?;
    cluster.up()?;
    fixture.check_result("ranks", &reference, &job())?;

    stop_with(&old)?;
    up().words("--abandon-term 2").succeed()?;
    ensure!(cluster.jobs()?.is_empty());
    fixture.check("g", &reference, &[job()], "")
}

#[test]
fn a_cluster_whose_disk_is_full_starts_and_removes_its_results() -> Result<()> {
    const SCRIPT: &str = r#"
        set -e
        mount -t tmpfs -o size=16m none disk
        trap '"$0" down --dir disk/cluster' EXIT
        export PHANTOM_CLUSTER=disk/cluster
        fill() { cat /dev/zero >> disk/filler || true; }
        "$0" up --dir disk/cluster --nodes 2 --threads 1
        "$0" load g --model rmat --edges 10000
        "$0" submit g jobs.jsonl --wait
        "$0" down --dir disk/cluster
        fill
        "$0" up --dir disk/cluster
        fill
        "$0" rm --batch 1
        "$0" rm --graph g
        timeout 120 sh -c 'while find disk -name "*.pack" | grep -q .; do sleep 0.2; done'
    "#;
    let folder = tempfile::tempdir()?;
    fs::create_dir(folder.path().join("disk"))?;
    fs::write(folder.path().join("jobs.jsonl"), job().to_string())?;
    let mut shell = Command::new("unshare");
    shell.args(["--mount", "--map-root-user", "sh", "-c", SCRIPT, env!("CARGO_BIN_EXE_phantom")]);
    let output = shell.current_dir(folder.path()).output()?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(())
}
