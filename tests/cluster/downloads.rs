//! A result's folder holds the latest run's answer or nothing, and the user's own files are left alone.

use std::collections::BTreeSet;
use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::sync::mpsc;
use std::thread;

use anyhow::{Context, Result};
use serde_json::json;

use crate::fixture::{Fixture, eventually, files_under};

/// A cluster on which a search from vertex 1 succeeds on `monday` and fails on `tuesday`.
fn two_nights() -> Result<Fixture> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.command("load monday").path("--edges", fixture.write("monday.csv", "1,2\n")?).succeed()?;
    fixture.command("load tuesday").path("--edges", fixture.write("tuesday.csv", "7,8\n")?).succeed()?;
    Ok(fixture)
}

fn search(fixture: &Fixture, graph: &str) -> Result<phantom_harness::Command> {
    let job = json!({"name": "near", "algorithm": "bfs", "sources": [1]});
    Ok(fixture.submit(graph, &[job])?.path("--out", fixture.path("out")))
}

fn names(folder: &Path) -> Vec<String> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    let mut names: Vec<_> = entries.map(|entry| entry.file_name().to_string_lossy().into_owned()).collect();
    names.sort();
    names
}

#[test]
fn a_night_that_gives_no_result_leaves_none_under_the_jobs_name() -> Result<()> {
    let fixture = two_nights()?;
    let folder = fixture.path("out/near");
    fixture.write("out/near/notes.txt", "mine")?;
    search(&fixture, "monday")?.succeed()?;
    assert_eq!(names(&folder), ["_SUCCESS", "notes.txt", "result.parquet"]);
    fixture.write("out/near/.phantom-draft-a1B2c3d4E5f6g7H8", "left by a download that was killed")?;
    search(&fixture, "tuesday")?.fail(&[])?;
    assert_eq!(names(&folder), ["notes.txt"]);
    assert_eq!(names(&fixture.path("out")), ["near"]);

    search(&fixture, "monday")?.succeed()?;
    fixture
        .submit("tuesday", &[json!({"name": "far", "algorithm": "bfs", "sources": [1]})])?
        .arg("--wait")
        .fail(&[])?;
    let failed = fixture.job("far")?.id;
    fixture.command(&format!("result {failed}")).path("--out", &folder).fail(&[])?;
    assert_eq!(names(&folder), ["notes.txt"]);
    Ok(())
}

#[test]
fn a_batch_that_is_refused_removes_nothing() -> Result<()> {
    let fixture = two_nights()?;
    let folder = fixture.path("out/near");
    let contents = || {
        let files = files_under(&fixture.path("out"))?.into_iter();
        files.map(|file| Ok((fs::read(&file)?, file))).collect::<Result<BTreeSet<_>>>()
    };
    search(&fixture, "monday")?.succeed()?;
    for earlier in ["result 1 --out", "export 1 --to"] {
        let (command, flag) = earlier.rsplit_once(' ').context("it has a flag")?;
        let destination = if flag == "--out" { folder.clone() } else { fixture.path("out") };
        fixture.command(command).path(flag, destination).succeed()?;
        let before = contents()?;
        for (graph, flags) in [
            ("mistyped", "--no-sharing"),
            ("mistyped", "--key new"),
            ("mistyped", "--key new --await-load 100ms"),
            ("tuesday", "--loaded-by another"),
        ] {
            search(&fixture, graph)?.words(flags).fail(&[graph])?;
            assert!(contents()? == before, "{graph} {flags} left {:?}", names(&folder));
            assert_eq!(names(&fixture.path("out")), ["near"]);
        }
    }
    Ok(())
}

#[test]
fn a_command_that_is_killed_leaves_the_earlier_table_neither_lost_nor_under_the_jobs_name() -> Result<()> {
    let fixture = two_nights()?;
    let folder = fixture.path("out/near");
    search(&fixture, "monday")?.succeed()?;
    let copy = fs::read(folder.join("result.parquet"))?;
    let endless = json!({"name": "near", "algorithm": "pagerank", "iterations": 1u64 << 40});
    let mut waiting = fixture.submit("monday", &[endless])?.path("--out", fixture.path("out")).spawn()?;
    let accepted = fixture.await_job("near", |job| job.state != "done");
    waiting.kill()?;
    waiting.wait()?;
    accepted?;
    // The table went aside before the batch was sent.
    assert!(names(&folder).is_empty());
    assert_eq!(fs::read(fixture.path("out/.earlier-near/result.parquet.phantom-aside"))?, copy);
    // DuckDB's `out/*/*.parquet` would match a file in a hidden folder too.
    assert_eq!(names(&fixture.path("out/.earlier-near")), ["_SUCCESS", "result.parquet.phantom-aside"]);

    fixture.command("cancel 2").succeed()?;
    search(&fixture, "mistyped")?.words("--await-load 100ms").fail(&["mistyped"])?;
    assert!(names(&folder).is_empty());
    search(&fixture, "monday")?.succeed()?;
    assert_eq!(names(&fixture.path("out")), ["near"]);
    Ok(())
}

#[test]
fn a_wait_for_a_load_that_fails_leaves_the_copy_that_another_command_may_rely_on() -> Result<()> {
    let fixture = two_nights()?;
    search(&fixture, "monday")?.succeed()?;
    let copy = fs::read(fixture.path("out/near/result.parquet"))?;
    search(&fixture, "absent")?.words("--await-load 100ms").fail(&["absent", ".earlier-near"])?;
    assert_eq!(fs::read(fixture.path("out/.earlier-near/result.parquet.phantom-aside"))?, copy);
    assert!(names(&fixture.path("out/near")).is_empty());
    Ok(())
}

#[test]
fn a_job_that_fails_late_leaves_the_table_of_a_later_run() -> Result<()> {
    let fixture = two_nights()?;
    let endless = json!({"name": "near", "algorithm": "pagerank", "iterations": 1u64 << 40});
    let mut waiting = fixture.submit("monday", &[endless])?.path("--out", fixture.path("out")).spawn()?;
    let overtake = || {
        eventually(|| fixture.job("near"))?;
        search(&fixture, "monday")?.succeed()?;
        fixture.command("cancel 1").succeed()
    };
    let overtaken = overtake();
    if overtaken.is_err() {
        waiting.kill()?;
    }
    let status = waiting.wait()?;
    overtaken?;
    assert!(!status.success());
    assert_eq!(names(&fixture.path("out/near")), ["_SUCCESS", "result.parquet"]);
    Ok(())
}

#[test]
fn a_users_own_folder_link_or_file_in_the_place_for_an_earlier_table_is_left_alone() -> Result<()> {
    let fixture = two_nights()?;
    let aside = fixture.path("out/.earlier-near");
    let kept = fixture.path("kept");
    search(&fixture, "monday")?.succeed()?;
    fixture.command("result 1").path("--out", &kept).succeed()?;
    let survives_two_nights = |file: &Path| {
        let before = fs::read(file)?;
        search(&fixture, "monday")?.succeed()?;
        assert_eq!(names(&fixture.path("out/near")), ["_SUCCESS", "result.parquet"]);
        search(&fixture, "tuesday")?.fail(&["no result"])?;
        assert!(!fixture.path("out/near").exists());
        assert_eq!(fs::read(file)?, before);
        search(&fixture, "monday")?.succeed().map(drop)
    };
    std::os::unix::fs::symlink(&kept, &aside)?;
    survives_two_nights(&kept.join("result.parquet"))?;
    fs::remove_file(&aside)?;
    fs::rename(&kept, &aside)?;
    survives_two_nights(&aside.join("result.parquet"))?;
    survives_two_nights(&fixture.write("out/.earlier-near/result.parquet", "mine")?)?;
    fs::remove_dir_all(&aside)?;
    survives_two_nights(&fixture.write("out/.earlier-near", "mine")?)
}

#[test]
fn a_table_that_phantom_did_not_write_is_neither_deleted_nor_mixed_with_a_result() -> Result<()> {
    let fixture = two_nights()?;
    for name in ["part-0.parquet", "result.parquet"] {
        let file = fixture.write(&format!("out/near/{name}"), "theirs")?;
        search(&fixture, "monday")?.fail(&[name, "not from an earlier download"])?;
        assert_eq!(names(&fixture.path("out/near")), [name]);
        assert_eq!(fs::read_to_string(&file)?, "theirs");
        fs::remove_file(file)?;
    }
    Ok(())
}

#[test]
fn a_download_that_cannot_be_repeated_keeps_its_earlier_copy() -> Result<()> {
    let fixture = two_nights()?;
    let folder = fixture.path("out/near");
    search(&fixture, "monday")?.succeed()?;
    let done = fixture.job("near")?.id;
    for node in fixture.cluster.status()?.nodes {
        node.signal("KILL")?;
    }
    fixture.command(&format!("result {done}")).path("--out", &folder).fail(&[])?;
    assert_eq!(names(&folder), ["_SUCCESS", "result.parquet"]);
    Ok(())
}

#[test]
fn a_result_that_fails_for_any_other_reason_than_its_job_keeps_the_earlier_table() -> Result<()> {
    let fixture = two_nights()?;
    let folder = fixture.path("out/near");
    search(&fixture, "monday")?.succeed()?;
    fixture.submit("tuesday", &[json!({"algorithm": "cc"})])?.arg("--wait").succeed()?;
    let copy = fs::read(folder.join("result.parquet"))?;
    for words in ["1 --with misspelt", "1 --top 1 --with misspelt", "2 --with misspelt"] {
        fixture.command(&format!("result {words}")).path("--out", &folder).fail(&["misspelt"])?;
        assert_eq!(names(&folder), ["_SUCCESS", "result.parquet"]);
        assert_eq!(fs::read(folder.join("result.parquet"))?, copy);
    }
    Ok(())
}

#[test]
fn a_repeated_key_keeps_its_own_downloads_and_a_new_key_does_not() -> Result<()> {
    let fixture = two_nights()?;
    let folder = fixture.path("out/near");
    let jobs = [json!({"name": "near", "algorithm": "bfs", "sources": [1]}), json!({"algorithm": "cc"})];
    let night = |graph: &str| {
        anyhow::Ok(fixture.submit(graph, &jobs)?.path("--out", fixture.path("out")).arg("--key").arg(graph))
    };
    night("monday")?.succeed()?;
    for (removal, refusal) in [("1", "have been removed"), ("--graph monday", "key"), ("2", "monday")] {
        fixture.command(&format!("rm {removal}")).succeed()?;
        night("monday")?.fail(&[refusal])?;
        assert_eq!(names(&folder), ["_SUCCESS", "result.parquet"]);
    }
    night("tuesday")?.fail(&["no result"])?;
    assert!(!folder.exists());
    Ok(())
}

#[test]
fn a_new_key_on_a_snapshot_of_the_same_name_leaves_nothing_stale_and_the_same_bytes() -> Result<()> {
    let fixture = two_nights()?;
    search(&fixture, "monday")?.words("--key first").succeed()?;
    fixture.cluster.download(1, &fixture.path("again"))?;
    assert_eq!(
        fs::read(fixture.path("again/result.parquet"))?,
        fs::read(fixture.path("out/near/result.parquet"))?
    );

    fixture.command("rm --graph monday").succeed()?;
    search(&fixture, "monday")?.words("--key second").fail(&["monday"])?;
    assert_eq!(names(&fixture.path("out/near")), ["_SUCCESS", "result.parquet"]);
    fixture.command("load monday").path("--edges", fixture.path("tuesday.csv")).succeed()?;
    search(&fixture, "monday")?.words("--key second").fail(&["no result"])?;
    assert!(!fixture.path("out/near").exists());
    Ok(())
}

#[test]
fn a_table_that_is_exported_while_a_batch_waits_is_replaced_or_withdrawn() -> Result<()> {
    let fixture = two_nights()?;
    let folder = fixture.path("out/near");
    for (graph, edges, left) in
        [("a", "monday.csv", &["_SUCCESS", "result.parquet"][..]), ("b", "tuesday.csv", &[])]
    {
        search(&fixture, "monday")?.succeed()?;
        let mut waiting = search(&fixture, graph)?.words("--await-load 10m").spawn()?;
        let overlap = || {
            eventually(|| names(&folder).is_empty().then_some(()).context("the folder is not cleared yet"))?;
            fixture.command("export 1").path("--to", fixture.path("out")).succeed()?;
            fixture.command(&format!("load {graph}")).path("--edges", fixture.path(edges)).succeed()
        };
        let overlapped = overlap();
        if overlapped.is_err() {
            waiting.kill()?;
        }
        let status = waiting.wait()?;
        overlapped?;
        assert_eq!(status.success(), !left.is_empty());
        assert_eq!(names(&folder), left);
    }
    Ok(())
}

#[test]
fn a_file_of_the_same_parquet_library_is_not_taken_for_a_result() -> Result<()> {
    let fixture = two_nights()?;
    fixture
        .command("generate --model payments --edges 1000")
        .path("--out", fixture.path("data"))
        .succeed()?;
    let theirs = fs::read(&files_under(&fixture.path("data/vertices"))?[0])?;
    let file = fixture.write("out/near/result.parquet", "")?;
    fs::write(&file, &theirs)?;
    search(&fixture, "monday")?.fail(&["not from an earlier download"])?;
    assert_eq!(fs::read(&file)?, theirs);
    Ok(())
}

#[test]
fn no_url_is_taken_for_a_local_folder() -> Result<()> {
    let fixture = two_nights()?;
    search(&fixture, "monday")?.succeed()?;
    for url in ["s3a://lake/night", "hdfs://lake/night", "S3://lake/night", "s3:/lake/night", "dbfs:/night"] {
        fixture.command(&format!("result 1 --out {url}")).fail(&["such a URL"])?;
        fixture.command(&format!("export 1 --to {url}")).fail(&["such a URL"])?;
        fixture.submit("monday", &[json!({"algorithm": "cc"})])?.path("--out", url).fail(&["such a URL"])?;
    }
    fixture.command("export 1 --to iceberg://bank/eu.scores").fail(&["Iceberg's own writer"])?;
    fixture.command("credentials --out gs://lake/keys").fail(&["on a disk"])?;
    fixture.command("generate --model rmat --edges 10 --out s3://lake/data").fail(&["on a disk"]).map(drop)
}

#[test]
fn a_job_that_is_rerun_while_its_batch_is_followed_is_downloaded() -> Result<()> {
    let fixture = two_nights()?;
    search(&fixture, "monday")?.succeed()?;
    let earlier = fixture.job("near")?.id;
    let aside = fixture.path("out/.earlier-near");
    // With one machine, no job can end by itself.
    let node = fixture.cluster.status()?.nodes.remove(0);
    node.signal("KILL")?;
    eventually(|| (!node.is_alive()).then_some(()).context("the node is still alive"))?;
    let jobs = [json!({"name": "near", "algorithm": "bfs", "sources": [2]}), json!({"algorithm": "degree"})];
    let submit = fixture.submit("monday", &jobs)?.path("--out", fixture.path("out")).spawn()?;
    eventually(|| aside.join("_SUCCESS").exists().then_some(()).context("nothing is set aside"))?;
    // The table goes aside before the batch is submitted, and until then the name is the earlier job's.
    let id = fixture.await_job("near", |job| job.id != earlier)?.id;
    fixture.command(&format!("cancel {id}")).succeed()?;
    eventually(|| names(&aside).is_empty().then_some(()).context("the cancellation has not been seen"))?;
    fixture.command(&format!("rerun {id}")).succeed()?;
    fixture.cluster.up()?;
    assert!(submit.wait_with_output()?.status.success());
    assert_eq!(names(&fixture.path("out/near")), ["_SUCCESS", "result.parquet"]);
    Ok(())
}

fn four_machines() -> Result<Fixture> {
    let fixture = Fixture::start("--nodes 4 --threads 1")?;
    fixture.command("load monday").path("--edges", fixture.write("monday.csv", "1,2\n")?).succeed()?;
    Ok(fixture)
}

/// A batch of a search, which is soon done, and of a job that keeps its command waiting until it is cancelled.
fn search_beside_an_endless_job(fixture: &Fixture) -> Result<phantom_harness::Command> {
    let search = json!({"name": "near", "algorithm": "bfs", "sources": [1]});
    let endless = json!({"name": "endless", "algorithm": "pagerank", "iterations": 1u64 << 40});
    Ok(fixture.submit("monday", &[search, endless])?.words("--key night"))
}

fn take_both_copies_of_the_search_away(fixture: &Fixture) -> Result<()> {
    fixture.await_job("near", |job| job.state == "done")?;
    // The first and the third are partners, and the other two can still confirm a write.
    for node in fixture.cluster.status()?.nodes.iter().step_by(2) {
        node.signal("KILL")?;
    }
    fixture.await_job("near", |job| job.error.is_some()).map(drop)
}

#[test]
fn a_result_that_was_downloaded_counts_though_its_copies_are_down_when_the_batch_ends() -> Result<()> {
    let fixture = four_machines()?;
    let submit = search_beside_an_endless_job(&fixture)?.path("--out", fixture.path("out")).spawn()?;
    eventually(|| fixture.path("out/near/_SUCCESS").exists().then_some(()).context("it is not downloaded"))?;
    take_both_copies_of_the_search_away(&fixture)?;
    fixture.command("cancel 2").succeed()?;
    let said = String::from_utf8(submit.wait_with_output()?.stderr)?;
    assert!(said.contains("1 of 2 jobs gave no result") && !said.contains("rerun the job"), "{said}");
    assert!(said.contains("warning: \"near\" is downloaded"), "{said}");
    Ok(())
}

#[test]
fn a_result_whose_copies_return_before_the_batch_ends_is_downloaded_then() -> Result<()> {
    let fixture = four_machines()?;
    search_beside_an_endless_job(&fixture)?.succeed()?;
    take_both_copies_of_the_search_away(&fixture)?;
    let mut submit = search_beside_an_endless_job(&fixture)?.path("--out", fixture.path("out")).spawn()?;
    let stderr = BufReader::new(submit.stderr.take().context("it has a pipe")?);
    let (say, said) = mpsc::channel();
    thread::spawn(move || stderr.lines().map_while(Result::ok).try_for_each(|line| say.send(line)));
    let has_failed = |line: &String| line.contains("cannot be downloaded for now");
    eventually(|| said.try_iter().find(has_failed).context("the download has not failed"))?;
    fixture.cluster.up()?;
    fixture.await_job("near", |job| job.error.is_none() && job.stored_on.len() == 4)?;
    fixture.command("cancel 2").succeed()?;
    let said = String::from_iter(said);
    submit.wait()?;
    assert!(said.contains("1 of 2 jobs gave no result"), "{said}");
    assert_eq!(names(&fixture.path("out/near")), ["_SUCCESS", "result.parquet"]);
    Ok(())
}
