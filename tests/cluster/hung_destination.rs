//! An export's destination that stops answering holds up its own exports, and no other work.

use std::io::{BufRead, BufReader, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::{fs, io, thread};

use anyhow::{Result, ensure};
use serde_json::json;

use crate::fixture::{Fixture, eventually};
use crate::samples::Sample;

/// More than a node with one compute thread has threads for its drivers.
const EXPORTS: usize = 6;

/// Answers as an empty bucket would, except that it never answers an upload.
fn serve(mut connection: TcpStream, uploads: &AtomicUsize) -> io::Result<()> {
    let mut reader = BufReader::new(connection.try_clone()?);
    let request: Vec<_> =
        (&mut reader).lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let (status, body) = match request.first().and_then(|line| line.split(' ').next()) {
        Some("PUT") => {
            uploads.fetch_add(1, Relaxed);
            return io::copy(&mut reader, &mut io::sink()).map(drop);
        }
        Some("GET") => ("200 OK", "<ListBucketResult></ListBucketResult>"),
        _ => ("404 Not Found", ""),
    };
    write!(
        connection,
        "HTTP/1.1 {status}\r\nConnection: close\r\nContent-Length: {}\r\n\r\n{body}",
        body.len()
    )
}

#[test]
fn jobs_and_other_exports_go_on_while_a_destination_hangs() -> Result<()> {
    let listener = TcpListener::bind("127.0.0.1:0")?;
    let endpoint = format!("http://{}", listener.local_addr()?);
    let uploads = Arc::new(AtomicUsize::new(0));
    let counted = uploads.clone();
    thread::spawn(move || {
        for connection in listener.incoming().flatten() {
            let counted = counted.clone();
            thread::spawn(move || serve(connection, &counted));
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
    let jobs =
        Vec::from_iter((0..EXPORTS).map(|number| json!({"name": format!("j{number}"), "algorithm": "cc"})));
    fixture.submit("g", &jobs)?.arg("--wait").succeed()?;

    let export = |job: usize| fixture.command(&format!("export {job} --to s3://lake/night")).spawn();
    let mut commands = (1..=EXPORTS).map(export).collect::<Result<Vec<_>>>()?;
    let mut meanwhile = || {
        eventually(|| {
            let log = fs::read_to_string(fixture.cluster.dir().join("logs/coordinator-0.log"))?;
            ensure!(log.matches("an export starts").count() >= EXPORTS && uploads.load(Relaxed) >= 2);
            Ok(())
        })?;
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
