//! A result's folder holds the latest run's answer or nothing, and the user's own files are left alone.

use std::fs;
use std::path::Path;

use anyhow::Result;
use serde_json::json;

use crate::fixture::Fixture;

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
    for graph in ["tuesday", "never-loaded"] {
        search(&fixture, "monday")?.succeed()?;
        assert_eq!(names(&folder), ["_SUCCESS", "notes.txt", "result.parquet"]);
        fixture.write("out/near/.draft-a1B2c3", "left by a download that was killed")?;
        search(&fixture, graph)?.fail(&[])?;
        assert_eq!(names(&folder), ["notes.txt"]);
    }

    search(&fixture, "tuesday")?.fail(&[])?;
    let failed = fixture.job("near")?.id;
    search(&fixture, "monday")?.succeed()?;
    fixture.command(&format!("result {failed}")).path("--out", &folder).fail(&[])?;
    assert_eq!(names(&folder), ["notes.txt"]);
    Ok(())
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
