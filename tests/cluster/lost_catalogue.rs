//! No one disk, restore or flag makes the cluster forget.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use phantom_harness::{Command, eventually};
use serde_json::Value as Json;

use crate::backups::{job, restore, run_and_back_up, sample};
use crate::etcd::start;
use crate::fixture::{Fixture, files_under};

/// Three machines with a snapshot.
fn loaded() -> Result<Fixture> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    fixture.load("g", &sample(), "")?;
    Ok(fixture)
}

fn store(fixture: &Fixture) -> PathBuf {
    fixture.cluster.dir().join("coordinator-0")
}

pub fn copy(from: &Path, to: &Path) -> Result<()> {
    Command::new("cp", "-a").arg(from).arg(to).succeed().map(drop)
}

/// Leaves the nodes of a stopped cluster unable to give its catalogue back.
pub fn remove_tails(fixture: &Fixture) -> Result<()> {
    let is_tail =
        |file: &PathBuf| file.file_name().is_some_and(|name| name.to_string_lossy().starts_with("tail"));
    Ok(files_under(fixture.cluster.dir())?.into_iter().filter(is_tail).try_for_each(fs::remove_file)?)
}

fn take_image(fixture: &Fixture) -> Result<()> {
    fixture.cluster.down()?;
    copy(&store(fixture), &fixture.path("image"))?;
    fixture.cluster.up()
}

fn lose_the_store(fixture: &Fixture) -> Result<()> {
    fixture.cluster.down()?;
    Ok(fs::remove_dir_all(store(fixture))?)
}

fn put_image_back(fixture: &Fixture) -> Result<()> {
    lose_the_store(fixture)?;
    copy(&fixture.path("image"), &store(fixture))
}

fn check_is_kept(fixture: &Fixture, name: &str) -> Result<()> {
    fixture.check_result(name, &sample().reference(), &job(name))
}

fn abandon(fixture: &Fixture, restored: &Json) -> Result<()> {
    let up = fixture.command(&format!("up --abandon-term {}", restored["term"]));
    up.path("--dir", fixture.cluster.dir()).succeed().map(drop)
}

fn issue(fixture: &Fixture, user: &str) -> Result<String> {
    let issued: Json = fixture.command("token issue").arg(user).json()?;
    issued["token"].as_str().map(String::from).context("no token was issued")
}

#[test]
fn the_nodes_give_back_a_catalogue_that_is_lost_with_one_of_them() -> Result<()> {
    let fixture = loaded()?;
    let token = issue(&fixture, "ann")?;
    for name in ["node-0", "node-1"] {
        fixture.check("g", &sample().reference(), &[job(name)], "")?;
        lose_the_store(&fixture)?;
        fs::remove_dir_all(fixture.cluster.dir().join(name))?;
        fixture.cluster.up()?;
        check_is_kept(&fixture, name)?;
        eventually(|| {
            (fixture.cluster.status()?.under_replicated == 0).then_some(()).context("copies lack")
        })?;
    }
    check_is_kept(&fixture, "node-0")?;
    fixture.command("jobs").env("PHANTOM_TOKEN", token).succeed().map(drop)
}

#[test]
fn a_flag_that_was_left_after_a_restore_gives_nothing_up_when_the_store_goes_back_again() -> Result<()> {
    let fixture = loaded()?;
    take_image(&fixture)?;
    run_and_back_up(&fixture, "ranks")?;
    put_image_back(&fixture)?;
    abandon(&fixture, &restore(&fixture, "ranks").arg("--replace").json()?)?;
    check_is_kept(&fixture, "ranks")?;
    put_image_back(&fixture)?;
    fixture.cluster.up()?;
    check_is_kept(&fixture, "ranks")
}

#[test]
fn a_restore_into_another_folder_is_refused_or_gives_nothing_up() -> Result<()> {
    let fixture = loaded()?;
    take_image(&fixture)?;
    run_and_back_up(&fixture, "ranks")?;
    put_image_back(&fixture)?;
    let restore_to =
        |dir: &Path| fixture.command("catalogue restore").arg(fixture.path("ranks")).path("--dir", dir);
    for slip in ["..", "node-0", "coordinator-0/catalogue"] {
        restore_to(&fixture.cluster.dir().join(slip)).fail(&["is not the --dir of a coordinator"])?;
    }
    abandon(&fixture, &restore_to(&fixture.path("misspelt")).json()?)?;
    check_is_kept(&fixture, "ranks")
}

#[test]
fn a_newer_backup_is_not_overwritten_after_a_restore_and_brings_no_token_back() -> Result<()> {
    let fixture = loaded()?;
    let list = |token: &str| fixture.command("jobs").env("PHANTOM_TOKEN", token);
    let replaced = issue(&fixture, "bob")?;
    issue(&fixture, "eve")?;
    run_and_back_up(&fixture, "monday")?;
    fixture.command("token revoke eve").succeed()?;
    run_and_back_up(&fixture, "tuesday")?;
    lose_the_store(&fixture)?;
    restore(&fixture, "monday").succeed()?;
    fixture.cluster.up()?;
    let new = issue(&fixture, "bob")?;
    fixture.command("catalogue backup").arg(fixture.path("tuesday")).fail(&["stays as it is"])?;
    fixture.command("catalogue backup").arg(fixture.path("monday")).succeed()?;

    fixture.cluster.down()?;
    restore(&fixture, "tuesday").arg("--replace").succeed()?;
    fixture.cluster.up()?;
    list(&replaced).fail(&["revoked"])?;
    list(&new).succeed()?;
    check_is_kept(&fixture, "tuesday")
}

#[test]
fn the_metrics_show_a_wait_whether_the_catalogue_is_old_restored_or_blank() -> Result<()> {
    let fixture = loaded()?;
    let token = issue(&fixture, "prometheus")?;
    take_image(&fixture)?;
    run_and_back_up(&fixture, "ranks")?;
    let status: Json = fixture.command("status").json()?;
    let url = status["coordinators"][0]["url"].as_str().context("the leader has a URL")?;
    let processes = fixture.cluster.status()?;
    let check_shows_a_wait = || {
        let _running = [&processes.coordinators[0], &processes.nodes[0]].map(start);
        eventually(|| {
            let text = crate::backups::fetch(url, "/metrics", &token)?;
            ensure!(
                text.contains("\nphantom_catalogue_waits 1") && text.contains("\nphantom_leader 1"),
                "{text}"
            );
            Ok(())
        })?;
        ensure!(fixture.command("status").json::<Json>()?["waiting"].is_string());
        fixture.cluster.down()
    };
    put_image_back(&fixture)?;
    remove_tails(&fixture)?;
    check_shows_a_wait()?;
    restore(&fixture, "ranks").arg("--replace").succeed()?;
    check_shows_a_wait()?;
    lose_the_store(&fixture)?;
    check_shows_a_wait()
}
