//! Strangers and greedy users, against a cluster that others are using.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::Path;
use std::thread;

use anyhow::{Context, Result, ensure};
use flate2::Compression;
use flate2::write::GzEncoder;
use phantom_format::columns::{Column, Field, Kind};
use phantom_harness::eventually;
use phantom_tables::ParquetWriter;
use serde_json::{Value, json};

use crate::site::Site;

const MIB: u64 = 1 << 20;

fn address(url: &Value) -> Result<&str> {
    Ok(url.as_str().and_then(|url| url.split_once("://")).context("not a URL")?.1)
}

fn open_descriptors(process: &Value) -> Result<usize> {
    Ok(fs::read_dir(format!("/proc/{}/fd", process["pid"]))?.count())
}

pub fn peak_memory(process: &Value) -> Result<u64> {
    let status = fs::read_to_string(format!("/proc/{}/status", process["pid"]))?;
    let line = status.lines().find_map(|line| line.strip_prefix("VmHWM:")).context("no peak")?;
    Ok(line.trim().trim_end_matches(" kB").parse::<u64>()? << 10)
}

/// Every address on which a process listens.
fn ports_of(process: &Value) -> Result<Vec<String>> {
    let descriptors = fs::read_dir(format!("/proc/{}/fd", process["pid"]))?;
    let targets: Vec<_> = descriptors.filter_map(|entry| fs::read_link(entry.ok()?.path()).ok()).collect();
    let mut addresses = Vec::new();
    for line in fs::read_to_string("/proc/net/tcp")?.lines().skip(1) {
        let fields: Vec<_> = line.split_whitespace().collect();
        let is_listening = fields[3] == "0A";
        let socket = format!("socket:[{}]", fields[9]);
        if is_listening && targets.iter().any(|target| target.as_os_str() == &*socket) {
            let port = fields[1].split_once(':').context("no port")?.1;
            addresses.push(format!("127.0.0.1:{}", u16::from_str_radix(port, 16)?));
        }
    }
    addresses.sort();
    addresses.dedup();
    Ok(addresses)
}

impl Site {
    /// Ann runs a job and downloads its result.
    fn do_ordinary_work(&self) -> Result<()> {
        let submit = self.command(&self.ann, "submit g --wait").arg(self.path("jobs.jsonl"));
        submit.path("--out", self.path("out")).succeed().map(drop)
    }

    pub fn processes(&self) -> Result<Value> {
        self.cluster.command("status").json()
    }

    /// Announces the largest body, and returns once the server has counted the request and asks for that body.
    fn begin_upload(&self, token: &str) -> Result<TcpStream> {
        let mut socket = TcpStream::connect(address(&json!(self.url))?)?;
        let headers = format!("authorization: Bearer {token}\r\ncontent-type: application/json");
        let length = format!("expect: 100-continue\r\ncontent-length: {}", phantom_api::MAX_BATCH_BYTES);
        write!(socket, "POST /v1/estimate HTTP/1.1\r\n{headers}\r\n{length}\r\n\r\n")?;
        let mut answer = [0; 12];
        socket.read_exact(&mut answer)?;
        ensure!(&answer == b"HTTP/1.1 100");
        Ok(socket)
    }

    /// The status with which Bob's batch of these jobs is answered.
    fn submit_as_bob(&self, key: usize, jobs: &str) -> Result<u16> {
        let body = format!(r#"{{"key": "{key}", "graph": "g", "jobs": [{jobs}]}}"#);
        Ok(self.send(Some(&self.bob), "POST", "/v1/batches", &body)?.status)
    }
}

#[test]
fn strangers_on_both_ports_of_a_node_take_few_descriptors_and_lock_nobody_out() -> Result<()> {
    let site = Site::start("--memory 128MiB")?;
    let node = &site.processes()?["nodes"][0];
    let before = open_descriptors(node)?;
    let ports = ports_of(node)?;
    assert_eq!(ports.len(), 2, "{ports:?}");

    let mut strangers = Vec::new();
    for port in &ports {
        for _ in 0..400 {
            let mut stranger = TcpStream::connect(port)?;
            // Too little for either protocol to refuse.
            stranger.write_all(b"GET")?;
            strangers.push(stranger);
        }
    }
    // The other node must open new connections, through the strangers.
    site.cluster.status()?.nodes[1].signal("KILL")?;
    eventually(|| {
        ensure!(site.processes()?["nodes"][1]["state"] == "down");
        Ok(())
    })?;
    site.cluster.up()?;
    site.do_ordinary_work()?;
    let open = open_descriptors(node)?;
    assert!(open < before + 150, "{before} descriptors became {open}");
    Ok(())
}

#[test]
fn a_head_that_never_ends_is_refused_with_an_answer_that_its_client_can_read() -> Result<()> {
    let site = Site::start("")?;
    let mut stranger = TcpStream::connect(address(&site.processes()?["nodes"][0]["url"])?)?;
    stranger.write_all(format!("GET / HTTP/1.1\r\nX: {}", "a".repeat(20 << 20)).as_bytes())?;
    let mut answer = [0; 12];
    stranger.read_exact(&mut answer)?;
    assert_eq!(&answer, b"HTTP/1.1 431");
    Ok(())
}

#[test]
fn many_huge_requests_at_once_take_bounded_memory_and_others_are_served_meanwhile() -> Result<()> {
    let site = Site::start("")?;
    let tiny_jobs: Vec<_> = (0..700_000).map(|name| format!(r#"{{"name":"{name}"}}"#)).collect();
    let tiny_jobs = tiny_jobs.join(",");
    let many_sources =
        format!(r#"{{"name": "a", "algorithm": "bfs", "sources": [{}1]}}"#, "1,".repeat(4_500_000));
    thread::scope(|scope| {
        let send = |(key, jobs)| {
            scope.spawn({
                let site = &site;
                move || site.submit_as_bob(key, jobs)
            })
        };
        let requests: Vec<_> =
            [&*tiny_jobs, &*many_sources].repeat(8).into_iter().enumerate().map(send).collect();
        site.do_ordinary_work()?;
        for request in requests {
            assert_eq!(request.join().expect("the request does not panic")?, 400);
        }
        anyhow::Ok(())
    })?;
    let peak = peak_memory(&site.processes()?["coordinators"][0])?;
    assert!(peak < 700 * MIB, "the coordinator took {} MiB", peak / MIB);
    Ok(())
}

#[test]
fn a_small_batch_does_not_wait_behind_large_uploads_that_fill_the_budget() -> Result<()> {
    let site = Site::start("")?;
    let mut uploads = Vec::new();
    for user in ["a", "b", "c", "d"] {
        let token = site.cluster.command("token issue").arg(user).succeed()?.stdout;
        uploads.push(site.begin_upload(token.trim())?);
    }
    site.do_ordinary_work()?;
    // None of them was cut off to make room.
    for mut upload in uploads {
        upload.set_nonblocking(true)?;
        let mut rest = Vec::new();
        assert!(upload.read_to_end(&mut rest).is_err() && !String::from_utf8(rest)?.contains("HTTP"));
    }
    Ok(())
}

#[test]
fn thousands_of_jobs_with_long_lists_are_accepted_and_listed() -> Result<()> {
    let site = Site::start("")?;
    let ids: Vec<_> = (1..=50_000).map(|id| id.to_string()).collect();
    let filter = format!("id IN ({})", ids.join(", "));
    let mut jobs =
        vec![json!({"name": "long", "algorithm": "bfs", "where": filter, "sources": vec![1; 50_000]})];
    jobs.extend((1..5000).map(|name| json!({"name": name.to_string(), "algorithm": "cc"})));
    fs::write(site.path("many.jsonl"), jobs.iter().map(|job| format!("{job}\n")).collect::<String>())?;
    site.command(&site.bob, "submit g --wait").arg(site.path("many.jsonl")).succeed()?;

    let listed: Vec<Value> = site.command(&site.bob, "jobs").json()?;
    assert!(listed.iter().map(|job| &job["name"]).eq(jobs.iter().map(|job| &job["name"])));
    assert_eq!(site.command(&site.ann, "jobs").json::<Value>()?, json!([site.job]));
    Ok(())
}

#[test]
fn a_quota_that_the_operator_sets_outlasts_a_restart_and_says_what_to_do() -> Result<()> {
    let site = Site::start("")?;
    site.cluster.command("quota set --user ann kept_jobs=1 load_bytes=1GiB").succeed()?;
    site.cluster.down()?;
    site.cluster.up()?;

    let quota = &site.command(&site.ann, "quota list").json::<Value>()?[0];
    assert_eq!(quota["limits"]["load_bytes"], 1 << 30);
    assert_eq!(quota["used"]["kept_jobs"], 1);
    let submit = |token| site.command(token, "submit g").arg(site.path("jobs.jsonl"));
    submit(&site.ann).fail(&["kept_jobs", "phantom rm"])?;
    submit(&site.bob).succeed()?;
    site.cluster.command("quota set --user ann kept_jobs=default").succeed()?;
    submit(&site.ann).succeed().map(drop)
}

#[test]
fn a_load_is_held_to_its_quotas_by_what_it_stores_and_not_by_the_size_of_its_files() -> Result<()> {
    let site = Site::start("")?;
    let load = |name: &str, rows: usize| {
        let path = site.path(&format!("open/{name}.parquet"));
        let fields = [Field::new("id", Kind::Int), Field::new("terms", Kind::Text)];
        let mut writer = ParquetWriter::new(fs::File::create(&path)?, &fields)?;
        // The file's dictionary has the text once.
        let terms = Column::texts(vec![&*"x".repeat(10_000); rows]);
        writer.write(vec![Column::ints((0..rows as i64).collect()), terms])?;
        writer.finish()?;
        let load = site.command(&site.bob, "load").arg(name).path("--edges", site.path("open/edges.csv"));
        anyhow::Ok(load.path("--vertices", path))
    };
    for (quota, other) in [("load_bytes", "stored_bytes"), ("stored_bytes", "load_bytes")] {
        site.cluster.command(&format!("quota set --user bob {quota}=2MiB {other}=1GiB")).succeed()?;
        // The smaller passes the quota only with both nodes' shares together.
        for rows in [300, 3_000] {
            load("large", rows)?.fail(&["unpacked", quota])?;
        }
    }
    load("small", 100)?.succeed().map(drop)
}

/// Writes a gzipped table of edges that seems small, because its first rows are long. It ends with `rows`, so many `times`.
fn write_packed_edges(path: &Path, rows: &str, times: usize) -> Result<()> {
    let pack = |text: &str| {
        let mut encoder = GzEncoder::new(Vec::new(), Compression::default());
        encoder.write_all(text.as_bytes())?;
        encoder.finish()
    };
    let first = pack(&format!("1,2,{}\n", "x".repeat(1_000)).repeat(1_000))?.repeat(40);
    Ok(fs::write(path, [pack("src,dst,note\n")?, first, pack(rows)?.repeat(times)].concat())?)
}

#[test]
fn the_edges_that_a_load_reads_count_against_its_quotas_although_they_are_repeats() -> Result<()> {
    let site = Site::start("")?;
    let path = site.path("open/repeats.csv.gz");
    // Two million edges count as 32 MB.
    write_packed_edges(&path, &"1,2,\n".repeat(100_000), 20)?;
    let load = || site.command(&site.bob, "load repeats").path("--edges", &path);
    for (quota, other) in [("load_bytes", "stored_bytes"), ("stored_bytes", "load_bytes")] {
        site.cluster.command(&format!("quota set --user bob {quota}=16MiB {other}=1GiB")).succeed()?;
        load().fail(&["unpacked", quota])?;
    }
    site.cluster.command("load operators").path("--edges", &path).succeed()?;
    site.cluster.command("quota set --user bob load_bytes=32MiB stored_bytes=32MiB").succeed()?;
    load().succeed().map(drop)
}

#[test]
fn a_load_is_stopped_while_it_reads_once_its_scratch_files_pass_its_quota() -> Result<()> {
    let site = Site::start("--memory 128MiB")?;
    let path = site.path("open/endless.csv.gz");
    // String ids wait in scratch files until all have been read, and only then are there edges to count.
    let rows = String::from_iter(('a'..='z').zip('A'..='Z').map(|(src, dst)| format!("{src},{dst},\n")));
    write_packed_edges(&path, &rows.repeat(40_000), 100)?;
    // A load that reads to the end fails for another reason.
    fs::File::options().write(true).open(&path)?.set_len(fs::metadata(&path)?.len() - 100)?;
    site.cluster.command("quota set --user bob stored_bytes=16MiB").succeed()?;
    let load = site.command(&site.bob, "load endless --string-ids").path("--edges", &path);
    load.fail(&["unpacked", "stored_bytes"]).map(drop)
}

#[test]
fn a_user_at_their_limit_of_requests_is_told_to_wait_until_one_ends() -> Result<()> {
    let site = Site::start("")?;
    site.cluster.command("quota set requests=1").succeed()?;
    let status_for = |token: &str| anyhow::Ok(site.send(Some(token), "GET", "/v1/graphs", "")?.status);

    let unfinished = site.begin_upload(&site.bob)?;
    assert_eq!(status_for(&site.bob)?, 429);
    assert_eq!(status_for(&site.ann)?, 200);
    drop(unfinished);
    eventually(|| {
        ensure!(status_for(&site.bob)? == 200);
        Ok(())
    })
}

#[test]
fn many_reruns_of_a_large_job_at_once_take_the_memory_of_few() -> Result<()> {
    let site = Site::start("")?;
    // It fails as soon as it has been parsed, which takes over 64 MiB.
    let job = format!(r#"{{"name": "a", "algorithm": "cc", "colours": [{}1]}}"#, "1,".repeat(2 << 20));
    let body = format!(r#"{{"key": "large", "graph": "g", "jobs": [{job}]}}"#);
    let batch = site.send(Some(&site.bob), "POST", "/v1/batches", &body)?.json()?;
    let path = format!("/v1/jobs/{}/rerun", batch["jobs"][0]["id"]);
    let coordinator = &site.processes()?["coordinators"][0];
    let before = peak_memory(coordinator)?;

    thread::scope(|scope| {
        for _ in 0..24 {
            scope.spawn(|| assert_eq!(site.send(Some(&site.bob), "POST", &path, "").unwrap().status, 200));
        }
    });
    let growth = peak_memory(coordinator)?.saturating_sub(before);
    ensure!(growth < 256 * MIB, "the coordinator grew by {} MiB", growth / MIB);
    Ok(())
}

#[test]
fn many_small_batches_that_use_a_large_job_take_the_memory_of_one() -> Result<()> {
    let site = Site::start("")?;
    let job = format!(r#"{{"name": "a", "algorithm": "cc", "colours": [{}1]}}"#, "1,".repeat(2 << 20));
    assert_eq!(site.submit_as_bob(0, &job)?, 200);
    let large = site.job["id"].as_u64().context("no id")? + 1;
    let dependant = json!({"name": "a", "algorithm": "cc", "uses": {"large": large}}).to_string();
    let coordinator = &site.processes()?["coordinators"][0];
    let before = peak_memory(coordinator)?;

    thread::scope(|scope| {
        for key in 1..=24 {
            let site = &site;
            let dependant = &dependant;
            scope.spawn(move || assert_eq!(site.submit_as_bob(key, dependant).unwrap(), 200));
        }
    });
    let growth = peak_memory(coordinator)?.saturating_sub(before);
    ensure!(growth < 256 * MIB, "the coordinator grew by {} MiB", growth / MIB);
    Ok(())
}

#[test]
fn a_segment_that_two_snapshots_share_counts_once_against_a_quota() -> Result<()> {
    let site = Site::start("")?;
    fs::create_dir(site.path("open/days"))?;
    let load = |words: &str, day: u64, rows: u64| {
        let rows = String::from_iter((0..rows).map(|row| format!("{},{}\n", row % 997, row * row % 1009)));
        fs::write(site.path(&format!("open/days/{day}.csv")), format!("src,dst\n{rows}"))?;
        let graph: Value = site.command(&site.bob, words).path("--edges", site.path("open/days")).json()?;
        graph["bytes"].as_u64().context("a size")
    };
    let used = || {
        let quotas: Vec<Value> = site.cluster.command("quota list").json()?;
        let bobs = quotas.iter().find(|quota| quota["user"] == "bob").context("bob has a quota")?;
        bobs["used"]["stored_bytes"].as_u64().context("a size")
    };
    site.cluster.command("quota set --user bob stored_bytes=1GiB").succeed()?;
    let monday = load("load monday", 1, 200_000)?;
    let tuesday = load("load tuesday --like monday", 2, 1000)?;
    ensure!(monday < tuesday && (tuesday..monday + tuesday / 4).contains(&used()?), "{monday}, {tuesday}");
    site.command(&site.bob, "rm --graph monday").succeed()?;
    ensure!(used()? == tuesday);
    site.command(&site.bob, "rm --graph tuesday").succeed()?;
    ensure!(used()? == 0);
    Ok(())
}
