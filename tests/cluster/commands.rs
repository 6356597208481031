//! The commands that watch and steer a cluster.

use std::collections::BTreeSet;
use std::fs;
use std::process::Stdio;

use anyhow::{Context, Result, ensure};
use phantom_harness::{Command, Status};
use serde_json::{Value as Json, json};

use crate::fixture::{BINARY, Fixture, eventually};
use crate::samples::Sample;

fn with_graph(up: &str) -> Result<(Fixture, Sample)> {
    let fixture = Fixture::start(up)?;
    let sample = Sample::skewed(1000, 8000);
    fixture.load("g", &sample, "")?;
    Ok((fixture, sample))
}

fn endless(name: &str) -> Json {
    json!({"name": name, "algorithm": "pagerank", "iterations": 1_000_000_000_000_u64})
}

#[test]
fn demo_verifies_its_own_answers() -> Result<()> {
    Command::new(BINARY, "demo").succeed().map(drop)
}

#[test]
fn a_command_whose_answer_cannot_be_written_fails_unless_its_reader_has_left() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let run = |stdout: Stdio| {
        let words = ["generate", "--model", "rmat", "--edges", "1000", "--jobs-only", "--out"];
        std::process::Command::new(BINARY).args(words).arg(folder.path()).stdout(stdout).output()
    };
    let to_full_disk = run(fs::File::create("/dev/full")?.into())?;
    assert!(!to_full_disk.status.success());
    assert!(String::from_utf8(to_full_disk.stderr)?.contains("No space left"));
    let help =
        std::process::Command::new(BINARY).arg("--help").stdout(fs::File::create("/dev/full")?).output()?;
    assert!(!help.status.success());

    let (reader, writer) = std::io::pipe()?;
    drop(reader);
    assert!(run(writer.into())?.status.success());
    Ok(())
}

#[test]
fn status_lists_a_live_process_and_a_folder_for_each_node() -> Result<()> {
    let fixture = Fixture::start("--nodes 5 --machines 2 --threads 1")?;
    let status: Status = Command::new(BINARY, "status").path("--cluster", fixture.cluster.dir()).json()?;
    assert_eq!((status.nodes.len(), status.coordinators.len(), status.under_replicated), (5, 1, 0));
    assert!(status.processes().all(|process| process.state == "up" && process.is_alive()));
    assert!(status.processes().all(|process| process.dir.is_absolute() && process.dir.is_dir()));
    assert_eq!(status.processes().map(|process| process.pid).collect::<BTreeSet<_>>().len(), 6);
    assert_eq!(status.processes().map(|process| &process.dir).collect::<BTreeSet<_>>().len(), 6);
    assert_eq!(status.nodes.iter().map(|node| &node.machine).collect::<BTreeSet<_>>().len(), 2);
    Ok(())
}

#[test]
fn a_nodes_command_starts_it_again_without_its_folder_and_down_stops_it() -> Result<()> {
    let (fixture, sample) = with_graph("--nodes 3 --threads 1")?;
    let old = fixture.cluster.status()?.nodes.remove(1);
    old.signal("KILL")?;
    eventually(|| (!old.is_alive()).then_some(()).context("it lives on"))?;
    fs::remove_dir_all(&old.dir)?;

    let mut command = std::process::Command::new(&old.command[0]);
    let mut new = command.args(&old.command[1..]).current_dir("/").stderr(Stdio::null()).spawn()?;
    eventually(|| {
        let status = fixture.cluster.status()?;
        let is_back = status.nodes.iter().any(|node| node.pid == new.id() && node.state == "up");
        ensure!(is_back && status.nodes.len() == 3 && status.under_replicated == 0, "{status:?}");
        Ok(())
    })?;
    fixture.check("g", &sample.reference(), &sample.jobs(&[None]), "")?;

    fixture.cluster.down()?;
    assert!(new.try_wait()?.is_some());
    Ok(())
}

#[test]
fn a_command_for_a_stopped_copy_of_a_folder_does_not_reach_the_original() -> Result<()> {
    let (fixture, _) = with_graph("--nodes 2 --threads 1")?;
    let copy = fixture.path("copy");
    let at_copy = |words| fixture.command(words).env("PHANTOM_CLUSTER", &copy);
    let copy_over = |name| {
        let mut command = std::process::Command::new("cp");
        ensure!(command.arg("-a").arg(fixture.cluster.dir().join(name)).arg(&copy).status()?.success());
        Ok(())
    };
    fs::create_dir(&copy)?;

    // So far it holds no cluster, and only says how to reach one.
    ["cluster.json", "credentials"].into_iter().try_for_each(copy_over)?;
    at_copy("graphs").succeed()?;

    copy_over("run")?;
    fs::create_dir(copy.join("coordinator-0"))?;
    at_copy("rm --graph g").fail(&["is not running"])?;
    assert_eq!(fixture.graph_names()?, ["g"]);
    Ok(())
}

#[test]
fn a_folder_names_its_running_cluster_wherever_the_pid_files_are() -> Result<()> {
    let (fixture, _) = with_graph("--nodes 2 --threads 1")?;
    let (run, elsewhere) = (fixture.cluster.dir().join("run"), fixture.path("elsewhere"));
    fs::rename(&run, &elsewhere)?;
    let listed = fixture.command("graphs").succeed();
    fs::rename(&elsewhere, &run)?;
    listed.map(drop)
}

#[test]
fn a_result_outlives_the_crash_of_any_one_machine() -> Result<()> {
    let (fixture, sample) = with_graph("--nodes 4 --machines 2 --threads 1")?;
    let reference = sample.reference();
    let job = json!({"name": "cores", "algorithm": "kcore"});
    fixture.check("g", &reference, std::slice::from_ref(&job), "")?;
    let machines = fixture.job("cores")?.stored_on;
    assert_eq!(machines.len(), 2);
    for machine in machines {
        let nodes = fixture.cluster.status()?.nodes;
        nodes.iter().filter(|node| node.machine == machine).try_for_each(|node| node.signal("KILL"))?;
        fixture.check_result("cores", &reference, &job)?;
        fixture.cluster.down()?;
        fixture.cluster.up()?;
    }
    Ok(())
}

#[test]
fn a_download_is_whole_or_not_at_all() -> Result<()> {
    let (fixture, _) = with_graph("--nodes 4 --threads 1")?;
    fixture.submit("g", &[json!({"algorithm": "cc"})])?.arg("--wait").succeed()?;
    fixture.cluster.status()?.nodes[1..].iter().try_for_each(|node| node.signal("KILL"))?;
    let out = fixture.path("out");
    fixture.command(&format!("result {}", fixture.job("j0")?.id)).path("--out", &out).fail(&[])?;
    assert_eq!(fs::read_dir(&out).map_or(0, Iterator::count), 0);
    Ok(())
}

#[test]
fn cancelling_a_job_frees_the_cluster_and_fails_a_waiting_submit() -> Result<()> {
    let (fixture, sample) = with_graph("--nodes 3 --threads 1")?;
    let submit = fixture.submit("g", &[endless("slow")])?.words("--wait --checkpoint-every 5").spawn()?;
    let running = fixture.await_job("slow", |job| job.checkpointed_superstep > Some(0))?;
    assert_eq!(running.state, "running");
    assert!(running.stored_on.is_empty() && running.resumed_from.is_empty());
    fixture.command(&format!("result {}", running.id)).path("--out", fixture.path("out")).fail(&[])?;

    fixture.command(&format!("cancel {}", running.id)).succeed()?;
    assert_eq!(fixture.job("slow")?.state, "cancelled");
    assert!(!submit.wait_with_output()?.status.success());
    fixture.check("g", &sample.reference(), &sample.jobs(&[None]), "--no-sharing")
}

#[test]
fn cancelling_a_job_spares_its_twin() -> Result<()> {
    let (fixture, _) = with_graph("--nodes 2 --threads 1")?;
    fixture.submit("g", &[endless("first"), endless("twin")])?.succeed()?;
    let first = fixture.await_job("first", |job| job.superstep > 0)?;
    fixture.command(&format!("cancel {}", first.id)).succeed()?;
    let then = fixture.job("twin")?.superstep;
    fixture.await_job("twin", |twin| twin.state == "running" && twin.superstep > then + 100).map(drop)
}

#[test]
fn a_short_job_does_not_wait_for_another_users_endless_one() -> Result<()> {
    let (fixture, sample) = with_graph("--nodes 2 --threads 1")?;
    let short = json!({"name": "short", "user": "other", "algorithm": "pagerank"});
    fixture.submit("g", &[endless("slow"), short.clone()])?.succeed()?;
    fixture.await_job("short", |job| job.state == "done")?;
    fixture.check_result("short", &sample.reference(), &short)
}

#[test]
fn rm_removes_only_what_it_names() -> Result<()> {
    let (fixture, sample) = with_graph("--nodes 3 --threads 1")?;
    let twins = ["removed", "kept"].map(|name| json!({"name": name, "algorithm": "cc"}));
    fixture.submit("g", &twins)?.arg("--wait").succeed()?;
    let removed = fixture.job("removed")?.id;

    fixture.command(&format!("rm {removed}")).succeed()?;
    assert!(fixture.job("removed").is_err());
    fixture.command(&format!("result {removed}")).path("--out", fixture.path("out")).fail(&[])?;

    fixture.command("rm --graph g").succeed()?;
    assert!(fixture.graph_names()?.is_empty());
    fixture.submit("g", &twins)?.fail(&[])?;
    let other = Sample::grid(5);
    fixture.load("g", &other, "")?;
    fixture.check("g", &other.reference(), &[json!({"algorithm": "cc"})], "")?;
    fixture.check_result("kept", &sample.reference(), &twins[1])
}

#[test]
fn a_job_that_misses_its_tolerance_is_warned_of_and_its_report_says_so() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.load("g", &Sample::new([], (0..200).map(|id| (id, id + 1))), "")?;
    let jobs = [
        json!({"name": "reached", "algorithm": "pagerank", "tolerance": 1e-9}),
        json!({"name": "missed", "algorithm": "pagerank", "tolerance": 1e-9, "iterations": 20}),
        json!({"name": "fixed", "algorithm": "pagerank"}),
    ];
    let stderr = fixture.submit("g", &jobs)?.arg("--wait").succeed()?.stderr;
    let warnings = Vec::from_iter(stderr.lines().filter(|line| line.contains("did not converge")));
    ensure!(warnings.len() == 1 && warnings[0].contains("missed"), "{stderr}");
    for (name, converged) in [("reached", json!(true)), ("missed", json!(false)), ("fixed", Json::Null)] {
        let report: Json = fixture.command(&format!("report {}", fixture.job(name)?.id)).json()?;
        ensure!(report["converged"] == converged, "{report}");
    }
    Ok(())
}

#[test]
fn a_job_whose_sampled_ids_are_too_long_to_report_fails_alone() -> Result<()> {
    let fixture = Fixture::start("--nodes 1 --threads 1")?;
    let id = |number: usize| format!("{number}{}", "x".repeat(30_000));
    let edges: String = (0..600).map(|pair| format!("{},{}\n", id(2 * pair), id(2 * pair + 1))).collect();
    fixture
        .command("load g")
        .path("--edges", fixture.write("edges.csv", format!("src,dst\n{edges}"))?)
        .succeed()?;
    let sampling = |name, samples| json!({"name": name, "algorithm": "betweenness", "samples": samples});
    let submit = fixture.submit("g", &[sampling("few", 3), sampling("all", 1200)])?;
    submit.arg("--wait").fail(&["1 of 2 jobs", "sampled sources"])?;
    ensure!(fixture.job("few")?.state == "done" && fixture.job("all")?.resumed_from.is_empty());
    Ok(())
}

#[test]
fn a_report_gives_costs_and_the_sources_that_were_sampled() -> Result<()> {
    let (fixture, sample) = with_graph("--nodes 3 --threads 1")?;
    let job = json!({"name": "sampled", "algorithm": "betweenness", "samples": 4, "seed": 9});
    fixture.submit("g", &[job])?.arg("--wait").succeed()?;
    let report: Json = fixture.command(&format!("report {}", fixture.job("sampled")?.id)).json()?;
    for cost in ["seconds", "supersteps", "mirrors", "phantoms", "bytes_sent", "graph_bytes", "state_bytes"] {
        assert!(report[cost].as_f64() > Some(0.0), "{cost} in {report}");
    }
    assert_eq!(report["sources"].as_array().map(Vec::len), Some(4));
    let listed = json!({"algorithm": "betweenness", "sources": report["sources"]});
    fixture.check_result("sampled", &sample.reference(), &listed)
}

#[test]
fn bench_verifies_the_night_and_prints_its_figures() -> Result<()> {
    let figures: Json = Command::new(BINARY, "bench --edges 100000 --nodes 3 --threads 1").json()?;
    assert_eq!((&figures["jobs"], &figures["verified"]), (&json!(200), &json!(true)));
    for figure in ["jobs_per_hour", "core_seconds_a_job", "peak_memory_bytes", "batch_network_bytes"] {
        assert!(figures[figure].as_f64() > Some(0.0), "{figure} in {figures}");
    }
    Ok(())
}
