//! Input that one process could read by itself, and that several must agree on.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{fs, io, thread};

use anyhow::{Context, Result, ensure};
use serde_json::{Value as Json, json};

use crate::fixture::{Fixture, eventually};
use crate::samples::Sample;

/// Starts the last node again where it sees the folder `own` in the place of `input`, as another machine might.
fn give_own_copies(fixture: &Fixture) -> Result<()> {
    const SCRIPT: &str = r#"mount --bind "$0/own" "$0/input" && exec "$@""#;
    let node = fixture.cluster.status()?.nodes.pop().context("there is no node")?;
    node.signal("KILL")?;
    eventually(|| (!node.is_alive()).then_some(()).context("it is still alive"))?;
    let mut command = Command::new("unshare");
    command
        .args(["--mount", "--map-root-user", "sh", "-c", SCRIPT])
        .arg(fixture.path(""))
        .args(&node.command);
    command.stdout(Stdio::null()).stderr(Stdio::null()).spawn()?;
    eventually(|| {
        let nodes = fixture.cluster.status()?.nodes;
        let is_back = nodes.iter().any(|it| it.id == node.id && it.pid != node.pid && it.state == "up");
        is_back.then_some(()).context("the node is not back")
    })
}

/// Writes a file and the other machine's copy of it, which have one age and may differ in the row in their middle.
fn write_both(fixture: &Fixture, name: &str, rows_around: usize, middles: [&str; 2]) -> Result<()> {
    let around = format!("1,2,{:59}\n", "").repeat(rows_around);
    for (folder, middle) in ["input", "own"].into_iter().zip(middles) {
        let path = fixture.write(&format!("{folder}/{name}"), format!("{around}{middle},\n{around}"))?;
        fs::File::open(path)?.set_modified(std::time::UNIX_EPOCH)?;
    }
    Ok(())
}

#[test]
fn a_machines_own_copies_are_read_only_if_they_are_the_same_throughout() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    // Both nodes read some of a large file. Each small one is read by one node alone.
    for (table, other) in [("same", "3,4"), ("stale", "1,2")] {
        write_both(&fixture, &format!("{table}-large"), 140_000, ["3,4", other])?;
        write_both(&fixture, &format!("{table}-small/a"), 1000, ["3,4", other])?;
        write_both(&fixture, &format!("{table}-small/b"), 1000, ["3,4", other])?;
    }
    give_own_copies(&fixture)?;
    let load = |name: &str| {
        fixture.command(&format!("load {name}")).path("--edges", fixture.path(&format!("input/{name}")))
    };
    for size in ["large", "small"] {
        let graph: Json = load(&format!("same-{size}")).json()?;
        ensure!(graph["edges"] == 2, "{graph}");
        let run = load(&format!("stale-{size}")).run()?;
        // When the large file is tried again in one piece, it may fall to the node that has the planned copy.
        if run.status.success() {
            let graphs: Vec<Json> = fixture.command("graphs").json()?;
            let is_as_planned = graphs.iter().all(|graph| graph["edges"] == 2);
            ensure!(size == "large" && is_as_planned, "the {size} copy was read");
        } else {
            ensure!(run.stderr.contains("copies of it differ"), "{}", run.stderr);
        }
    }
    Ok(())
}

#[test]
fn a_load_from_copies_is_repeated_by_a_leader_with_another_copy_only_if_that_is_the_same() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    // A plan would hash a smaller input unasked.
    let unpack = |middle| write_both(&fixture, "edges/large", 300_000, [middle; 2]);
    let load =
        |words: &str| fixture.command(&format!("load {words}")).path("--edges", fixture.path("input/edges"));
    unpack("3,4")?;
    give_own_copies(&fixture)?;
    load("monday").succeed()?;
    write_both(&fixture, "edges/new", 140_000, ["5,6"; 2])?;
    let graph: Json = load("tuesday --like monday").json()?;
    ensure!(graph["reused"]["input_bytes"].as_u64() > Some(0), "{graph}");
    unpack("3,4")?;
    load("tuesday").succeed()?;
    unpack("7,8")?;
    load("tuesday").fail(&["may have been replaced"]).map(drop)
}

#[test]
fn a_long_quoted_field_whose_lines_look_like_rows_may_lie_across_two_splits() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    // Rows have 1 KiB, so the field lies across the first cut, at 8 MiB, and between the samples. Were its lines rows, they
    // would be edges in one table, and a repeated id in the other.
    let table = |header: &str| {
        let row = |id| format!("{id:9},1,{:1011}\n", "");
        let field = format!("1,2,\"{}\"\n", "3,4,x\n".repeat(20_000));
        format!(
            "{header}\n{}{field}{}",
            String::from_iter((10..8100).map(row)),
            String::from_iter((8100..45_000).map(row))
        )
    };
    let edges = fixture.write("edges.csv", table("src,dst,note"))?;
    let vertices = fixture.write("vertices.csv", table("id,n,note"))?;
    let few_edges = fixture.write("few.csv", "src,dst\n1,2\n")?;
    let graph: Json = fixture.command("load e").path("--edges", edges).json()?;
    ensure!(graph["edges"] == 44_991 && graph["vertices"] == 44_992, "{graph}");
    let graph: Json =
        fixture.command("load v").path("--edges", few_edges).path("--vertices", vertices).json()?;
    ensure!(graph["edges"] == 1 && graph["vertices"] == 44_992, "{graph}");

    let bad = fixture.write("bad.csv", table("src,dst,note") + "1,2\n")?;
    fixture.command("load bad").path("--edges", bad).fail(&["bad.csv, line 64993", "expected 3 fields"])?;
    Ok(())
}

/// Answers as a bucket with one table would, except that it never answers a read that starts at the first row, as only a
/// node's does. It counts those that are open.
fn serve_slow_table(mut connection: TcpStream, open_reads: &AtomicUsize) -> io::Result<()> {
    const TABLE: &str = "src,dst\n1,2\n";
    let mut reader = BufReader::new(connection.try_clone()?);
    let request: Vec<_> =
        (&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let range = request.iter().find_map(|line| line.strip_prefix("range: bytes=")?.split_once('-'));
    let (status, body) = match range {
        Some(("0", last)) => {
            let last = last.parse().map_err(io::Error::other)?;
            (format!("206 Partial Content\r\nContent-Range: bytes 0-{last}/{}", TABLE.len()), &TABLE[..=last])
        }
        Some(_) => {
            open_reads.fetch_add(1, Relaxed);
            let outcome = io::copy(&mut reader, &mut io::sink());
            open_reads.fetch_sub(1, Relaxed);
            return outcome.map(drop);
        }
        None if request.iter().any(|line| line.starts_with("HEAD")) => ("200 OK".into(), TABLE),
        None => ("200 OK".into(), "<ListBucketResult></ListBucketResult>"),
    };
    let about = "ETag: 1\r\nLast-Modified: Thu, 01 Jan 2026 00:00:00 GMT\r\nConnection: close";
    write!(connection, "HTTP/1.1 {status}\r\n{about}\r\nContent-Length: {}\r\n\r\n{body}", body.len())
}

#[test]
fn a_load_that_is_stopped_gives_up_its_read_of_s3_and_holds_up_no_job() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let endpoint = format!("http://{}", listener.local_addr()?);
    let open_reads = Arc::new(AtomicUsize::new(0));
    let counted = open_reads.clone();
    thread::spawn(move || {
        for connection in listener.incoming().flatten() {
            let counted = counted.clone();
            thread::spawn(move || serve_slow_table(connection, &counted));
        }
    });
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.cluster.down()?;
    let up = fixture.command("up").path("--dir", fixture.cluster.dir()).env("AWS_ENDPOINT_URL", endpoint);
    up.env("AWS_ACCESS_KEY_ID", "test")
        .env("AWS_SECRET_ACCESS_KEY", "test")
        .env("AWS_TIMEOUT", "1h")
        .succeed()?;
    fixture.load("g", &Sample::grid(10), "")?;

    let await_reads = |count| {
        eventually(|| (open_reads.load(Relaxed) == count).then_some(()).context("other reads are open"))
    };
    let mut load = fixture.command("load slow --edges s3://lake/edges.csv").spawn()?;
    let cancelled = await_reads(1).and_then(|()| fixture.command("cancel --load slow").succeed());
    load.kill()?;
    load.wait()?;
    cancelled?;
    await_reads(0)?;
    fixture.submit("g", &[json!({"name": "parts", "algorithm": "cc"})])?.succeed()?;
    fixture.await_job("parts", |job| job.state == "done").map(drop)
}
