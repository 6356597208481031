//! The requests of the real client arrive once more, after later commands and a restart.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use phantom_harness::{Command, eventually};
use serde_json::Value;

use crate::site::{Answer, BINARY, Site, exchange};

/// A proxy that keeps what clients send.
struct Tap {
    url: String,
    sent: Arc<Mutex<Vec<u8>>>,
    /// While it is locked, the end of a request's JSON is held back.
    gate: Arc<Mutex<()>>,
}

impl Tap {
    fn start(site: &Site) -> Result<Self> {
        let listener = TcpListener::bind("127.0.0.1:0")?;
        let tap = Self {
            url: format!("http://{}", listener.local_addr()?),
            sent: Arc::default(),
            gate: Arc::default(),
        };
        let leader = site.url.trim_start_matches("http://").to_owned();
        let sent = tap.sent.clone();
        let gate = tap.gate.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                let Ok(server) = TcpStream::connect(&leader) else { continue };
                let sent = sent.clone();
                let gate = gate.clone();
                thread::spawn(move || Self::relay(&client, &server, &sent, &gate));
            }
        });
        Ok(tap)
    }

    fn relay(mut client: &TcpStream, mut server: &TcpStream, sent: &Mutex<Vec<u8>>, gate: &Mutex<()>) {
        thread::scope(|scope| {
            scope.spawn(move || io::copy(&mut server, &mut client));
            let mut buffer = [0; 4096];
            while let Ok(count @ 1..) = client.read(&mut buffer) {
                sent.lock().unwrap().extend(&buffer[..count]);
                if buffer[..count].ends_with(b"}") {
                    drop(gate.lock());
                }
                server.write_all(&buffer[..count]).ok();
            }
            server.shutdown(Shutdown::Both).ok();
        });
    }

    /// The operator's command, through the proxy. It knows no other way to the leader until it has asked for the status.
    fn command(&self, site: &Site, words: &str) -> Command {
        Command::new(BINARY, words).env("PHANTOM_CLUSTER", &self.url).env("PHANTOM_TOKEN", &site.operator)
    }

    /// The first request since the last call that begins so, for a connection of its own.
    fn take(&self, beginning: &str) -> Result<String> {
        let sent = String::from_utf8(std::mem::take(&mut self.sent.lock().unwrap()))?;
        let request = &sent[sent.find(beginning).with_context(|| format!("no {beginning} was sent"))?..];
        let (head, rest) = request.split_once("\r\n\r\n").context("not HTTP")?;
        let length = head.lines().find_map(|line| line.strip_prefix("content-length: ")).unwrap_or("0");
        Ok(format!("{}\r\n\r\n{}", head.replacen("HTTP/1.1", "HTTP/1.0", 1), &rest[..length.parse()?]))
    }
}

/// Restarts the cluster, and returns the new leader's URL.
fn start_again(site: &Site, while_down: impl FnOnce() -> Result<()>) -> Result<String> {
    site.cluster.down()?;
    while_down()?;
    site.cluster.up()?;
    let status: Value = site.cluster.command("status").json()?;
    Ok(status["coordinators"][0]["url"].as_str().context("no URL")?.to_owned())
}

/// Restarts the cluster, and returns a function that delivers a request to the new leader.
fn restart(site: &Site) -> Result<impl Fn(&str) -> Result<Answer>> {
    let url = start_again(site, || Ok(()))?;
    Ok(move |request: &str| {
        eventually(|| {
            let answer = exchange(&url, request)?;
            ensure!(answer.status != 503, "{answer:?}");
            Ok(answer)
        })
    })
}

#[test]
fn a_late_request_leaves_later_snapshots_as_they_are() -> Result<()> {
    let site = Site::start("")?;
    let tap = Tap::start(&site)?;
    let load = |command: Command| command.path("--edges", site.path("open/edges.csv")).succeed();

    tap.command(&site, "rm --graph g").succeed()?;
    let removal = tap.take("DELETE")?;
    tap.command(&site, "rm --graph g").fail(&["no snapshot"])?;
    let refused_removal = tap.take("DELETE")?;
    load(site.cluster.command("load g"))?;
    load(tap.command(&site, "load h"))?;
    let loading = tap.take("POST /v1/graphs")?;
    site.cluster.command("rm --graph h").succeed()?;

    let deliver = restart(&site)?;
    let statuses = [deliver(&removal)?.status, deliver(&refused_removal)?.status, deliver(&loading)?.status];
    let graphs: Vec<Value> = site.cluster.command("graphs").json()?;
    ensure!(graphs.len() == 1 && graphs[0]["name"] == "g", "{graphs:?}");
    ensure!(statuses == [200, 404, 404], "{statuses:?}");
    Ok(())
}

#[test]
fn a_late_request_leaves_later_tokens_and_quotas_as_they_are() -> Result<()> {
    let site = Site::start("")?;
    let tap = Tap::start(&site)?;
    tap.command(&site, "token revoke ann").succeed()?;
    let revocation = tap.take("DELETE")?;
    let token = tap.command(&site, "token issue ann").succeed()?.stdout.trim().to_owned();
    let issue = tap.take("POST /v1/tokens")?;
    tap.command(&site, "quota set snapshots=7").succeed()?;
    let quota = tap.take("POST /v1/quotas")?;
    site.cluster.command("quota set snapshots=9").succeed()?;

    let deliver = restart(&site)?;
    ensure!(deliver(&issue)?.json()?["token"] == token.as_str(), "the repeat was given another token");
    ensure!(deliver(&revocation)?.status == 200);
    site.cluster.command("jobs").env("PHANTOM_TOKEN", &token).succeed()?;
    ensure!(deliver(&quota)?.json()?["limits"]["snapshots"] == 9);
    Ok(())
}

#[test]
fn a_late_request_leaves_later_jobs_and_tables_as_they_are() -> Result<()> {
    let site = Site::start("")?;
    let tap = Tap::start(&site)?;
    let endless = site.path("endless.jsonl");
    fs::write(&endless, r#"{"name": "endless", "algorithm": "pagerank", "iterations": 1000000000}"#)?;

    tap.command(&site, "export 1").path("--to", site.path("exports/e")).succeed()?;
    let export = tap.take("POST /v1/exports")?;
    fs::remove_dir_all(site.path("exports/e"))?;
    tap.command(&site, "submit g --wait").arg(site.path("jobs.jsonl")).succeed()?;
    let submission = tap.take("POST /v1/batches")?;
    site.cluster.command("rm 2").succeed()?;
    site.cluster.command("submit g").arg(endless).succeed()?;
    tap.command(&site, "cancel 3").succeed()?;
    let cancellation = tap.take("POST /v1/jobs")?;
    site.cluster.command("rerun 3").succeed()?;

    let deliver = restart(&site)?;
    let job = deliver(&cancellation)?.json()?;
    ensure!(job["id"] == 3 && job["state"] != "cancelled", "{job}");
    ensure!(deliver(&submission)?.status == 404 && site.cluster.jobs()?.len() == 2);
    ensure!(deliver(&export)?.json()?["state"] == "done" && !site.path("exports/e").exists());
    Ok(())
}

#[test]
fn a_late_request_changes_nothing_once_its_receipt_has_been_pushed_out() -> Result<()> {
    let site = Site::start("")?;
    let tap = Tap::start(&site)?;
    let endless = site.path("endless.jsonl");
    fs::write(&endless, r#"{"name": "endless", "algorithm": "pagerank", "iterations": 1000000000}"#)?;

    tap.command(&site, "submit g --wait").arg(site.path("jobs.jsonl")).succeed()?;
    let submission = tap.take("POST /v1/batches")?;
    site.cluster.command("rm 2").succeed()?;
    // Each copy has another key, and is refused.
    for number in 0..256 {
        let other = submission.replacen("idempotency-key: ", &format!("idempotency-key: {number}-"), 1);
        let answer = exchange(&site.url, &other.replacen(r#""graph":"g""#, r#""graph":"h""#, 1))?;
        ensure!(answer.status == 404, "{answer:?}");
    }
    site.cluster.command("submit g").arg(endless).succeed()?;
    tap.command(&site, "cancel 3").succeed()?;
    let cancellation = tap.take("POST /v1/jobs")?;
    for _ in 0..8 {
        site.cluster.command("cancel 3").succeed()?;
    }
    site.cluster.command("rerun 3").succeed()?;

    let check = |url: &str, status| {
        let answers = [exchange(url, &submission)?, exchange(url, &cancellation)?];
        let jobs: Vec<Value> = site.cluster.command("jobs").json()?;
        ensure!(jobs.len() == 2 && jobs[1]["state"] != "cancelled", "{jobs:?}");
        ensure!(answers.iter().all(|answer| answer.status == status), "{answers:?}");
        Ok(())
    };
    check(&site.url, 409)?;
    check(&start_again(&site, || Ok(()))?, 503)
}

#[test]
fn a_late_request_changes_nothing_once_a_restore_has_forgotten_its_receipt() -> Result<()> {
    let site = Site::start("")?;
    let tap = Tap::start(&site)?;
    site.cluster.command("catalogue backup").arg(site.path("backup")).succeed()?;
    tap.command(&site, "rm --graph h").fail(&["no snapshot"])?;
    let removal = tap.take("DELETE")?;

    let restore = Command::new(BINARY, "catalogue restore").arg(site.path("backup"));
    let url = start_again(&site, || {
        restore.path("--dir", site.path("cluster")).arg("--replace").succeed().map(drop)
    })?;
    site.cluster.command("load h").path("--edges", site.path("open/edges.csv")).succeed()?;
    let answer = exchange(&url, &removal)?;
    let graphs: Vec<Value> = site.cluster.command("graphs").json()?;
    ensure!(graphs.len() == 2, "the new snapshot is gone");
    ensure!(answer.body.contains("another leader"), "{answer:?}");
    Ok(())
}

#[test]
fn a_submission_that_awaits_its_load_does_not_queue_its_removed_batch_again() -> Result<()> {
    let site = Site::start("")?;
    let tap = Tap::start(&site)?;
    let submit = tap.command(&site, "submit g --await-load 1m").arg(site.path("jobs.jsonl"));
    thread::scope(|scope| {
        let gate = tap.gate.lock().unwrap();
        let submitting = scope.spawn(|| submit.fail(&["has been removed"]));
        eventually(|| tap.sent.lock().unwrap().ends_with(b"}").then_some(()).context("it was not sent"))?;
        // This copy stands for a try whose answer is lost.
        ensure!(exchange(&site.url, &tap.take("POST /v1/batches")?)?.status == 200);
        site.cluster.command("cancel 2").succeed()?;
        site.cluster.command("rm 2").succeed()?;
        drop(gate);
        submitting.join().unwrap()
    })?;
    ensure!(site.cluster.jobs()?.len() == 1);
    Ok(())
}

#[test]
fn an_export_whose_client_is_gone_leaves_a_receipt() -> Result<()> {
    let site = Site::start("")?;
    let tap = Tap::start(&site)?;
    tap.command(&site, "export 1").path("--to", site.path("exports/e")).succeed()?;
    // Another command, which does not wait. It has no moment, so only a receipt can stop its repeat.
    let export = tap.take("POST /v1/exports")?.replace("exports/e", "exports/f").replace("wait=1", "wait=0");
    let export =
        export.replace("idempotency-key: ", "idempotency-key: 2").replace("phantom-moment", "unused");
    let begin = || Ok(exchange(&site.url, &export)?.json()?["waiting"].is_null());
    eventually(|| begin().and_then(|has_begun: bool| has_begun.then_some(()).context("it waits")))?;
    eventually(|| Ok(fs::metadata(site.path("exports/f/near/_SUCCESS"))?))?;
    // An export to the same folder begins only once that one has ended.
    site.cluster.command("export 1").path("--to", site.path("exports/f")).succeed()?;
    fs::remove_dir_all(site.path("exports/f"))?;

    let answer = restart(&site)?(&export.replace("wait=0", "wait=60"))?;
    ensure!(answer.json()?["state"] == "done" && !site.path("exports/f").exists(), "{answer:?}");
    Ok(())
}

#[test]
fn a_late_removal_that_found_no_job_spares_the_one_that_gets_its_id() -> Result<()> {
    let site = Site::start("")?;
    let tap = Tap::start(&site)?;
    tap.command(&site, "rm 1").succeed()?;
    let removal = tap.take("DELETE")?.replace("/v1/jobs/1", "/v1/jobs/2");
    ensure!(exchange(&site.url, &removal)?.status == 404);
    site.cluster.command("submit g --wait").arg(site.path("jobs.jsonl")).succeed()?;

    let answer = exchange(&site.url, &removal)?;
    ensure!(site.cluster.jobs()?.len() == 1, "the new job is gone");
    ensure!(answer.status == 409, "{answer:?}");
    Ok(())
}

#[test]
fn a_load_or_an_export_that_was_refused_for_its_path_stays_refused() -> Result<()> {
    let site = Site::start("")?;
    let tap = Tap::start(&site)?;
    let as_ann = |words| tap.command(&site, words).env("PHANTOM_TOKEN", &site.ann);
    as_ann("load h").path("--edges", site.path("open/later.csv")).fail(&["later.csv"])?;
    let load = tap.take("POST /v1/graphs")?;
    fs::write(site.path("open/later.csv"), "src,dst\n1,2\n")?;
    fs::create_dir_all(site.path("exports"))?;
    std::os::unix::fs::symlink(site.path("open"), site.path("exports/e"))?;
    as_ann("export 1").path("--to", site.path("exports/e")).fail(&["outside the roots"])?;
    let export = tap.take("POST /v1/exports")?;
    fs::remove_file(site.path("exports/e"))?;

    let answers = [exchange(&site.url, &load)?, exchange(&site.url, &export)?];
    ensure!(answers.iter().all(|answer| (400..=404).contains(&answer.status)), "{answers:?}");
    Ok(())
}

#[test]
fn no_proxy_may_keep_a_moment_since_later_leaders_refuse_it() -> Result<()> {
    let site = Site::start("")?;
    let mut leader = TcpStream::connect(site.url.trim_start_matches("http://"))?;
    leader.write_all(b"GET /readyz HTTP/1.0\r\n\r\n")?;
    let answer = io::read_to_string(leader)?;
    ensure!(answer.contains("phantom-moment: ") && answer.contains("cache-control: no-store"), "{answer}");
    Ok(())
}

#[test]
fn a_key_that_is_reused_for_another_grant_or_revocation_hides_neither() -> Result<()> {
    let site = Site::start("")?;
    let tap = Tap::start(&site)?;
    for (command, is_granted) in [("grant", true), ("revoke", false)] {
        tap.command(&site, &format!("{command} g --user joe")).succeed()?;
        let other = tap.take("POST /v1/grants")?.replace(r#""joe""#, r#""sue""#);
        ensure!(exchange(&site.url, &other)?.status == 200);
        let grants: Vec<Value> = site.cluster.command("grants").json()?;
        ensure!(grants.iter().any(|grant| grant["user"] == "sue") == is_granted, "{grants:?}");
    }
    Ok(())
}
