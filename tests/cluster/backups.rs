//! The catalogue survives damage, and can be backed up and restored.

use std::fs;
use std::io::Write;
use std::net::TcpStream;

use anyhow::{Context, Result, ensure};
use phantom_harness::{Command, Etcd, eventually};
use serde_json::{Value as Json, json};

use crate::fixture::{Fixture, files_under};
use crate::samples::Sample;

pub fn sample() -> Sample {
    Sample::skewed(100, 400)
}

pub fn job(name: &str) -> Json {
    json!({"name": name, "algorithm": "pagerank"})
}

pub fn restore(fixture: &Fixture, backup: &str) -> Command {
    fixture.command("catalogue restore").arg(fixture.path(backup)).path("--dir", fixture.cluster.dir())
}

pub fn run_and_back_up(fixture: &Fixture, name: &str) -> Result<()> {
    fixture.check("g", &sample().reference(), &[job(name)], "--no-sharing")?;
    fixture.command("catalogue backup").arg(fixture.path(name)).succeed().map(drop)
}

fn pack_count(fixture: &Fixture) -> Result<usize> {
    let files = files_under(&fixture.cluster.dir().join("node-0/data"))?;
    Ok(files.iter().filter(|file| file.extension().is_some_and(|extension| extension == "pack")).count())
}

/// Restores an old backup, works on it, and then restores a newer one that has turned up.
fn check_restores(fixture: &Fixture) -> Result<()> {
    let cluster = &fixture.cluster;
    let reference = sample().reference();
    fixture.load("g", &sample(), "")?;
    run_and_back_up(fixture, "first")?;
    run_and_back_up(fixture, "second")?;
    let second = fixture.job("second")?;

    restore(fixture, "first").fail(&["phantom down"])?;
    cluster.down()?;
    restore(fixture, "first").fail(&["--replace"])?;
    restore(fixture, "first").arg("--replace").succeed()?;
    cluster.up()?;
    fixture.check_result("first", &reference, &job("first"))?;
    ensure!(fixture.job("second").is_err());
    let log = fs::read_to_string(cluster.dir().join("logs/coordinator-0.log"))?;
    ensure!(log.contains("that the restored catalogue does not list"), "{log}");
    // A node that arrives at a leader which has all its nodes is told at once to delete its garbage.
    for node in cluster.status()?.nodes {
        node.signal("KILL")?;
        cluster.up()?;
    }
    fixture.check("g", &reference, &[job("third")], "--no-sharing")?;
    ensure!(fixture.job("third")?.id > second.id, "an id was given out twice");

    cluster.down()?;
    let restored: Json = restore(fixture, "second").arg("--replace").json()?;
    cluster.up()?;
    fixture.check_result("second", &reference, &job("second"))?;

    // The third job's output is now the one that no catalogue lists.
    cluster.down()?;
    let packs = pack_count(fixture)?;
    fixture
        .command(&format!("up --abandon-term {}", restored["term"]))
        .path("--dir", cluster.dir())
        .succeed()?;
    eventually(|| (pack_count(fixture)? < packs).then_some(()).context("nothing was deleted"))?;
    fixture.check_result("second", &reference, &job("second"))
}

#[test]
fn an_old_backup_in_the_embedded_store_loses_nothing_that_a_newer_one_lists() -> Result<()> {
    check_restores(&Fixture::start("--nodes 2 --threads 1")?)
}

#[test]
fn an_old_backup_in_etcd_loses_nothing_that_a_newer_one_lists() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let etcd = Etcd::start(folder.path())?;
    check_restores(&Fixture::start(&format!("--nodes 2 --threads 1 --etcd {}", etcd.urls().join(",")))?)
}

#[test]
fn a_flipped_bit_in_the_catalogue_heals_and_a_lost_catalogue_is_restored() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let cluster = &fixture.cluster;
    let catalogue = cluster.dir().join("coordinator-0/catalogue");
    fixture.load("g", &sample(), "")?;
    run_and_back_up(&fixture, "ranks")?;
    // Each start must mend its copy, or the second flip would leave none that is sound.
    for copy in files_under(&catalogue)? {
        cluster.down()?;
        let mut bytes = fs::read(&copy)?;
        bytes[40] ^= 4;
        fs::write(&copy, bytes)?;
        cluster.up()?;
        fixture.check_result("ranks", &sample().reference(), &job("ranks"))?;
    }

    cluster.down()?;
    files_under(&catalogue)?.iter().try_for_each(|copy| fs::write(copy, "damage"))?;
    fixture.command("up").path("--dir", cluster.dir()).fail(&["phantom catalogue restore"])?;
    fs::remove_dir_all(&catalogue)?;
    restore(&fixture, "ranks").succeed()?;
    cluster.up()?;
    fixture.check_result("ranks", &sample().reference(), &job("ranks"))
}

#[test]
fn a_restore_brings_no_revoked_token_back() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let cluster = &fixture.cluster;
    let issue = |user| {
        let issued: Json = fixture.command("token issue").arg(user).json()?;
        issued["token"].as_str().map(String::from).context("no token was issued")
    };
    let list = |token: &str| fixture.command("jobs").env("PHANTOM_TOKEN", token);
    let revoked = issue("ann")?;
    let kept = issue("bob")?;
    fixture.command("catalogue backup").arg(fixture.path("monday")).succeed()?;
    fixture.command("token revoke ann").succeed()?;

    cluster.down()?;
    restore(&fixture, "monday").arg("--replace").succeed()?;
    cluster.up()?;
    list(&revoked).fail(&["revoked"])?;
    list(&kept).succeed()?;

    // Without the store only the nodes know of the revocation.
    cluster.down()?;
    fs::remove_dir_all(cluster.dir().join("coordinator-0/catalogue"))?;
    restore(&fixture, "monday").succeed()?;
    cluster.up()?;
    list(&revoked).fail(&["revoked"])?;
    let new = issue("bob")?;
    cluster.down()?;
    cluster.up()?;
    list(&new).succeed().map(drop)
}

#[test]
fn a_restored_catalogue_takes_no_token_until_it_has_heard_a_node() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let cluster = &fixture.cluster;
    let issued: Json = fixture.command("token issue ann").json()?;
    let token = issued["token"].as_str().context("no token was issued")?;
    fixture.command("catalogue backup").arg(fixture.path("monday")).succeed()?;
    fixture.command("token revoke ann").succeed()?;
    let coordinator = cluster.status()?.coordinators.remove(0);
    cluster.down()?;
    fs::remove_dir_all(cluster.dir().join("coordinator-0/catalogue"))?;
    restore(&fixture, "monday").succeed()?;

    let (binary, words) = coordinator.command.split_first().context("it has a command")?;
    let mut alone = words.iter().fold(Command::new(binary, ""), Command::arg).spawn()?;
    // The operator is answered once the leader has stopped waiting for its nodes.
    let url = eventually(|| {
        let status: Json = fixture.command("status").json()?;
        status["coordinators"][0]["url"].as_str().map(String::from).context("the leader has no URL")
    });
    let answers = url.and_then(|url| Ok([get(&url, "/readyz", token)?, get(&url, "/v1/jobs", token)?]));
    alone.kill()?;
    alone.wait()?;
    assert_eq!(answers?, ["HTTP/1.1 200", "HTTP/1.1 503"]);
    Ok(())
}

/// The start of the answer to one request. A client would try again.
fn get(url: &str, path: &str, token: &str) -> Result<String> {
    Ok(fetch(url, path, token)?.chars().take(12).collect())
}

pub fn fetch(url: &str, path: &str, token: &str) -> Result<String> {
    let mut stream = TcpStream::connect(url.trim_start_matches("http://"))?;
    let headers = format!("Host: localhost\r\nConnection: close\r\nAuthorization: Bearer {token}");
    write!(stream, "GET {path} HTTP/1.1\r\n{headers}\r\n\r\n")?;
    Ok(std::io::read_to_string(stream)?)
}

#[test]
fn a_password_in_etcds_url_is_refused_and_not_repeated() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let up = Command::new(env!("CARGO_BIN_EXE_phantom"), "up --nodes 2 --etcd http://ann:sesame@127.0.0.1:1");
    let output = up.path("--dir", folder.path()).fail(&["must not have a user name or a password"])?;
    ensure!(!output.stderr.contains("sesame"));
    Ok(())
}

#[test]
fn a_term_that_is_still_to_come_cannot_be_abandoned() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.load("g", &sample(), "")?;
    fixture.cluster.down()?;
    let up = fixture.command("up --abandon-term 2147483647").path("--dir", fixture.cluster.dir());
    up.fail(&["no such term"])?;
    fixture.cluster.up()?;
    fixture.check("g", &sample().reference(), &[job("after")], "").map(drop)
}

#[test]
fn a_backup_takes_the_place_of_an_empty_file_but_not_of_a_users_own_or_a_socket() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let back_up = |name| fixture.command("catalogue backup").arg(fixture.path(name));
    let _socket = std::os::unix::net::UnixListener::bind(fixture.path("socket"))?;
    back_up("socket").fail(&["not a plain file"])?;
    let mine = fixture.write("jobs.jsonl", "mine")?;
    back_up("jobs.jsonl").fail(&["stays as it is"])?;
    ensure!(fs::read(mine)? == b"mine");

    std::os::unix::fs::symlink(fixture.write("monday", "")?, fixture.path("latest"))?;
    back_up("latest").succeed()?;
    ensure!(fixture.path("latest").is_symlink() && fs::metadata(fixture.path("monday"))?.len() > 0);
    Ok(())
}

#[test]
fn a_backup_of_another_cluster_is_refused_and_changes_nothing() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let etcd = Etcd::start(folder.path())?;
    let other = Fixture::start("--nodes 2 --threads 1")?;
    for store in [String::new(), format!("--etcd {}", etcd.urls().join(","))] {
        let fixture = Fixture::start(&format!("--nodes 2 --threads 1 {store}"))?;
        other.command("catalogue backup").arg(fixture.path("foreign")).succeed()?;
        fixture.load("g", &sample(), "")?;
        run_and_back_up(&fixture, "ranks")?;
        let saved = fs::read(fixture.path("ranks"))?;
        other.command("catalogue backup").arg(fixture.path("ranks")).fail(&["stays as it is"])?;
        ensure!(fs::read(fixture.path("ranks"))? == saved);
        fixture.cluster.down()?;
        restore(&fixture, "foreign").arg("--replace").fail(&["another cluster"])?;
        fixture.cluster.up()?;
        fixture.check_result("ranks", &sample().reference(), &job("ranks"))?;
    }
    Ok(())
}

/// `up` quotes that log when it gives up, and clients refer to it.
#[test]
fn the_log_of_a_coordinator_that_has_lost_its_catalogue_says_so() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.load("g", &sample(), "")?;
    fixture.cluster.down()?;
    let dir = fixture.cluster.dir();
    fs::remove_dir_all(dir.join("coordinator-0"))?;
    crate::lost_catalogue::remove_tails(&fixture)?;
    let mut up = fixture.command("up").path("--dir", dir).spawn()?;
    let said = eventually(|| {
        // Both nodes are awaited, since one that has yet to lock its pid file would outlive the test.
        for (id, words) in [
            ("node-0", "turned away"),
            ("node-1", "turned away"),
            ("coordinator-0", "the catalogue is blank"),
        ] {
            let log = fs::read_to_string(dir.join(format!("logs/{id}.log")))?;
            ensure!(log.contains(words), "{log}");
        }
        Ok(())
    });
    up.kill()?;
    up.wait()?;
    said
}

#[test]
fn a_restore_right_after_another_takes_no_term_that_the_other_or_its_leader_has() -> Result<()> {
    let fixture = Fixture::start("--nodes 2")?;
    fixture.command("catalogue backup").arg(fixture.path("backup")).succeed()?;
    let term_in = |store: &str| -> Result<u64> {
        let restore = fixture.command("catalogue restore").arg(fixture.path("backup"));
        let answer: Json = restore.path("--dir", fixture.path(store)).json()?;
        answer["term"].as_u64().context("the answer has no term")
    };
    let (first, second) = (term_in("one")?, term_in("other")?);
    ensure!(second > first + 1, "the restores have taken the terms {first} and {second}");
    Ok(())
}
