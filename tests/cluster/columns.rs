//! Properties stay in the input's own pages until something names them.

use std::fs;

use anyhow::{Context, Result};
use phantom_format::columns::{Column, Field, Kind};
use phantom_tables::ParquetWriter;
use serde_json::{Value as Json, json};

use crate::fixture::Fixture;

const VERTICES: i64 = 5000;

/// Loads a path whose vertices have a `triple` and a `note`, from a file that `change` may damage.
fn load_path(fixture: &Fixture, change: impl FnOnce(&mut [u8])) -> Result<Json> {
    let fields = [("id", Kind::Int), ("triple", Kind::Int), ("note", Kind::Text)];
    let mut writer = ParquetWriter::new(Vec::new(), &fields.map(|(name, kind)| Field::new(name, kind)))?;
    let note = |id| if id == 7 { "QUIXOTE".to_owned() } else { format!("note {id}") };
    let ids = || 0..VERTICES;
    let triples = Column::ints(ids().map(|id| 3 * id).collect());
    writer.write(vec![Column::ints(ids().collect()), triples, Column::texts(ids().map(note))])?;
    let mut bytes = writer.finish()?;
    change(&mut bytes);
    let edges = String::from_iter(ids().skip(1).map(|id| format!("{},{id}\n", id - 1)));
    let load = fixture.command("load g").path("--edges", fixture.write("edges.csv", edges)?);
    let graph = load.path("--vertices", fixture.write("vertices.parquet", bytes)?).json();
    fs::remove_file(fixture.path("vertices.parquet"))?;
    graph
}

#[test]
fn damage_that_no_checksum_shows_fails_only_what_names_its_column() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    load_path(&fixture, |bytes| {
        let at = bytes.windows(7).position(|window| window == b"QUIXOTE").expect("Snappy keeps it as it is");
        bytes[at] = 0xff;
    })?;
    let jobs = [
        json!({"name": "sound", "algorithm": "cc", "where": "triple < 30"}),
        json!({"name": "filter", "algorithm": "cc", "where": "note <> 'x'"}),
        json!({"name": "measure", "algorithm": "summary", "by": "triple", "values": {"n": "count(note)"}}),
    ];
    fixture.submit("g", &jobs)?.arg("--wait").fail(&["`note` is damaged"])?;
    for name in ["filter", "measure"] {
        assert!(fixture.job(name)?.error.context("it has not failed")?.contains("`note` is damaged"));
    }
    let result = |words: &str| fixture.command(&format!("result 1 {words}"));
    let rows: Json = result("--ids 9,10 --with triple").json()?;
    assert_eq!(rows, json!([{"id": 9, "component": 0, "triple": 27}]));
    result("--with triple").path("--out", fixture.path("sound")).succeed()?;
    result("--ids 9 --with note").fail(&["`note` is damaged"])?;
    result("--with note").path("--out", fixture.path("damaged")).fail(&["`note` is damaged"])?;
    fixture
        .command("export 1 --with note")
        .path("--to", fixture.path("export"))
        .fail(&["`note` is damaged"])?;
    Ok(())
}

#[test]
fn a_column_can_first_be_named_after_any_one_node_has_died_or_frozen() -> Result<()> {
    for (node, signal) in [(0, "KILL"), (1, "STOP"), (2, "KILL"), (0, "STOP")] {
        let fixture = Fixture::start("--nodes 3 --threads 1")?;
        load_path(&fixture, |_| {})?;
        let victim = &fixture.cluster.status()?.nodes[node];
        victim.signal(signal)?;
        let job = json!({"algorithm": "cc", "where": "triple >= 30"});
        fixture.submit("g", &[job])?.arg("--wait").succeed()?;
        let rows: Json = fixture.command("result 1 --ids 9,10,4999 --with note").json()?;
        let row = |id: i64| json!({"id": id, "component": 10, "note": format!("note {id}")});
        assert_eq!(rows, json!([row(10), row(4999)]));
        victim.signal("KILL").ok();
    }
    Ok(())
}

#[test]
fn a_wide_table_takes_no_more_disk_than_its_files_and_its_night_is_right() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1 --memory 128MiB")?;
    let folder = fixture.path("wide");
    fixture.command("generate --model payments --edges 600000 --wide").path("--out", &folder).succeed()?;
    let tables = |words: &str| {
        fixture
            .command(words)
            .path("--edges", folder.join("edges"))
            .path("--vertices", folder.join("vertices"))
    };
    let graph: Json = tables("load g").json()?;
    let files = crate::fixture::files_under(&folder)?;
    let file_bytes: u64 = files.iter().flat_map(fs::metadata).map(|file| file.len()).sum();
    assert!(
        graph["bytes"].as_u64().is_some_and(|bytes| bytes < file_bytes),
        "{} of {file_bytes}",
        graph["bytes"]
    );

    let night = fs::read_to_string(folder.join("jobs.jsonl"))?;
    let filter = "status_3 = 'active' AND name_8 > 'd' AND date_0 > DATE '2015-01-01' OR flag_2 AND amount_5 > 9 \
                  OR time_1 IS NULL OR count_4 = 7";
    let own = json!({"name": "wide", "algorithm": "cc", "where": filter}).to_string();
    let jobs =
        fixture.write("some.jsonl", Vec::from_iter(night.lines().step_by(20).chain([&*own])).join("\n"))?;
    fixture.command("submit g").arg(&jobs).path("--out", fixture.path("out")).succeed()?;
    tables("verify").arg(&jobs).path("--results", fixture.path("out")).succeed()?;
    for node in fixture.cluster.status()?.nodes {
        assert!(node.peak_memory()? <= 128 << 20);
    }
    Ok(())
}
