//! An export's destination that stops answering holds up its own exports, and no other work.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::process::Child;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;
use std::{fs, io, thread};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use crate::fixture::{Fixture, eventually};
use crate::samples::Sample;

/// More than a node with one compute thread has threads for its drivers.
const EXPORTS: usize = 6;

/// Answers as an empty bucket would, except that it never answers a request that `hangs`. Those are counted.
fn serve(mut connection: TcpStream, hangs: fn(&str) -> bool, hung: &AtomicUsize) -> io::Result<()> {
    let mut reader = BufReader::new(connection.try_clone()?);
    let request: Vec<_> =
        (&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    if request.first().is_some_and(|line| hangs(line)) {
        hung.fetch_add(1, Relaxed);
        return io::copy(&mut reader, &mut io::sink()).map(drop);
    }
    let (status, body) = match request.first().and_then(|line| line.split(' ').next()) {
        Some("GET") => ("200 OK", "<ListBucketResult></ListBucketResult>"),
        _ => ("404 Not Found", ""),
    };
    write!(
        connection,
        "HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    )
}

/// A cluster with the snapshot `g`, and the count of its requests that S3 has left unanswered.
fn start(hangs: fn(&str) -> bool) -> Result<(Fixture, Arc<AtomicUsize>)> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let endpoint = format!("http://{}", listener.local_addr()?);
    let hung = Arc::new(AtomicUsize::new(0));
    let counted = hung.clone();
    thread::spawn(move || {
        for connection in listener.incoming().flatten() {
            let counted = counted.clone();
            thread::spawn(move || serve(connection, hangs, &counted));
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
    Ok((fixture, hung))
}

/// Once the exports of some `commands` have come to hang, runs a job and exports it to a disk.
fn work_beside(
    fixture: &Fixture,
    mut commands: Vec<Child>,
    await_hang: impl Fn() -> Result<()>,
) -> Result<()> {
    let mut meanwhile = || {
        await_hang()?;
        fixture.submit("g", &[json!({"name": "ranks", "algorithm": "pagerank"})])?.succeed()?;
        let ranks = fixture.await_job("ranks", |job| job.state == "done")?;
        commands.push(
            fixture.command(&format!("export {}", ranks.id)).path("--to", fixture.path("out")).spawn()?,
        );
        eventually(|| {
            ensure!(fixture.path("out/ranks/_SUCCESS").exists());
            Ok(())
        })
    };
    let outcome = meanwhile();
    for mut command in commands {
        command.kill()?;
        command.wait()?;
    }
    outcome
}

#[test]
fn jobs_and_other_exports_go_on_while_a_destination_hangs() -> Result<()> {
    let (fixture, uploads) = start(|request| request.starts_with("PUT"))?;
    let jobs =
        Vec::from_iter((0..EXPORTS).map(|number| json!({"name": format!("j{number}"), "algorithm": "cc"})));
    fixture.submit("g", &jobs)?.arg("--wait").succeed()?;

    let export = |job: usize| fixture.command(&format!("export {job} --to s3://lake/night")).spawn();
    let commands = (1..=EXPORTS).map(export).collect::<Result<Vec<_>>>()?;
    work_beside(&fixture, commands, || {
        eventually(|| {
            let log = fs::read_to_string(fixture.cluster.dir().join("logs/coordinator-0.log"))?;
            ensure!(log.matches("an export starts").count() >= EXPORTS && uploads.load(Relaxed) >= 2);
            Ok(())
        })
    })
}

#[test]
fn exports_whose_folders_hang_leave_the_coordinator_its_threads() -> Result<()> {
    let (fixture, listings) = start(|request| request.contains("stuck"))?;
    let jobs =
        Vec::from_iter((0..16).map(|number| json!({"name": format!("stuck{number}"), "algorithm": "cc"})));
    fixture.submit("g", &jobs)?.arg("--wait").succeed()?;

    // Each prepares 16 folders at once, and the coordinator has 512 threads to block on.
    let export = |night: usize| fixture.command(&format!("export --batch 1 --to s3://lake/{night}")).spawn();
    let commands = (0..33).map(export).collect::<Result<Vec<_>>>()?;
    work_beside(&fixture, commands, || {
        eventually(|| {
            ensure!(listings.load(Relaxed) >= 64);
            Ok(())
        })?;
        // The others have time to hang too, if they are let.
        thread::sleep(Duration::from_secs(3));
        Ok(())
    })
}

#[test]
fn requests_that_wait_for_a_destination_keep_no_batch_of_their_caller_out() -> Result<()> {
    let (fixture, listings) = start(|request| request.contains("stuck"))?;
    fixture.submit("g", &[json!({"name": "stuck", "algorithm": "cc"})])?.arg("--wait").succeed()?;
    let status: Value = fixture.command("status").json()?;
    let url = status["coordinators"][0]["url"].as_str().context("no URL")?;
    let token = fs::read_to_string(fixture.cluster.dir().join("credentials/token"))?;
    let body = json!({"key": "night", "jobs": [1], "to": "s3://lake/night"}).to_string();
    let headers = format!("authorization: Bearer {token}\r\ncontent-type: application/json");
    let headers = format!("{headers}\r\ncontent-length: {}", body.len());

    // A caller has the memory for 32 requests, and each of these keeps its part for a minute.
    let mut requests = Vec::new();
    for _ in 0..160 {
        let mut request = TcpStream::connect(url.trim_start_matches("http://"))?;
        write!(request, "POST /v1/exports?wait=60 HTTP/1.0\r\n{headers}\r\n\r\n{body}")?;
        requests.push(request);
    }
    eventually(|| {
        ensure!(listings.load(Relaxed) > 0);
        Ok(())
    })?;
    thread::sleep(Duration::from_secs(1));
    // The command gives up after two minutes, and the line of requests takes five.
    fixture.submit("g", &[json!({"name": "ranks", "algorithm": "pagerank"})])?.succeed().map(drop)
}
