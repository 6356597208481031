//! Something that is said twice is either used twice or refused. Its last value never wins silently.

use anyhow::Result;
use phantom_harness::Command;
use serde_json::Value as Json;

use crate::fixture::{BINARY, Fixture};

#[test]
fn every_path_of_a_repeated_table_flag_is_loaded() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let graph: Json = fixture
        .command("load g --allow-unmatched")
        .path("--edges", fixture.write("monday.csv", "src,dst\n1,2\n")?)
        .path("--edges", fixture.write("tuesday.csv", "src,dst\n3,4\n")?)
        .path("--vertices", fixture.write("old.csv", "id,risk\n5,0.5\n")?)
        .path("--vertices", fixture.write("new.csv", "id,risk\n6,0.5\n")?)
        .json()?;
    assert_eq!(graph["edges"], 2);
    assert_eq!(graph["vertices"], 6);

    fixture.command("load h --model rmat --edges 10 --edges 20").fail(&["--edges"])?;
    fixture.command("load h --edges e --type a=int --type a=text").fail(&["--type", "twice"])?;
    let job = r#"{"name": "a", "algorithm": "cc", "where": "id > 1", "where": "id < 5"}"#;
    fixture
        .command("submit g")
        .arg(fixture.write("jobs.jsonl", job)?)
        .fail(&["line 1", "`where`", "twice"])?;
    Ok(())
}

#[test]
fn a_flag_that_takes_one_value_is_refused_when_repeated() -> Result<()> {
    Command::new(BINARY, "load g --edges e --edge-where a --edge-where b")
        .fail(&["--edge-where", "multiple"])?;
    Command::new(BINARY, "--cluster a status --cluster=b").fail(&["--cluster", "more than once"])?;

    let config = tempfile::NamedTempFile::new()?;
    std::fs::write(&config, "threads = [1, 2]")?;
    Command::new(BINARY, "node").path("--config", &config).fail(&["--threads", "multiple"])?;
    Ok(())
}
