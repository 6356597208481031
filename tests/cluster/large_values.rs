//! A file that expands far beyond `--memory` loads inside it, and one value that cannot fit is refused with the figure.

use std::fs::File;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use phantom_format::columns::{Column, Field, Kind, Value};
use phantom_tables::ParquetWriter;
use serde_json::Value as Json;

use crate::fixture::Fixture;

const LIMIT_MIB: u64 = 80;

/// Writes a vertex table in which each of `rows` rows has the same `note`.
fn vertices(fixture: &Fixture, name: &str, rows: i64, kind: Kind, note: &[u8]) -> Result<PathBuf> {
    let path = fixture.path(name);
    let mut writer =
        ParquetWriter::new(File::create(&path)?, &[Field::new("id", Kind::Int), Field::new("note", kind)])?;
    for id in 0..rows {
        writer.write(vec![Column::ints(vec![id]), Column::from_values(kind, [Value::String(note)])])?;
    }
    writer.finish()?;
    Ok(path)
}

/// Writes a vertex table whose `note` is NULL, and is declared to have 256 MiB in every row.
fn wide_nulls(fixture: &Fixture) -> Result<PathBuf> {
    let fields = [Field::new("id", Kind::Int), Field::new("note", Kind::Bytes)];
    let mut writer = ParquetWriter::new(Vec::new(), &fields)?;
    writer.write(vec![Column::ints(vec![1, 2]), Column::nulls(Kind::Bytes, 2)])?;
    let mut file = writer.finish()?;
    // In Thrift: an optional column of byte arrays, and one of a fixed length.
    let varying = b"\x15\x0c\x25\x02\x18\x04note";
    let fixed = b"\x15\x0e\x15\x80\x80\x80\x80\x02\x15\x02\x18\x04note";
    let at = file.windows(varying.len()).position(|bytes| bytes == varying).context("no such column")?;
    file.splice(at..at + varying.len(), *fixed);
    let tail = file.len() - 8;
    let length = u32::from_le_bytes(file[tail..tail + 4].try_into()?) + (fixed.len() - varying.len()) as u32;
    file[tail..tail + 4].copy_from_slice(&length.to_le_bytes());
    fixture.write("nulls.parquet", file)
}

#[test]
fn what_can_be_divided_is_loaded_and_what_cannot_is_refused_before_it_is_read() -> Result<()> {
    let fixture = Fixture::start(&format!("--nodes 2 --threads 4 --memory {LIMIT_MIB}MiB"))?;
    let edges = fixture.write("edges.csv", "1,2\n")?;
    let load = |vertices| {
        fixture.command("load g --allow-unmatched").path("--edges", &edges).path("--vertices", vertices)
    };

    let long = vec![b'x'; 60 << 20];
    for (what, path) in [
        ("one value of `note`", vertices(&fixture, "value.parquet", 1, Kind::Bytes, &long)?),
        ("page of `note`", vertices(&fixture, "dictionary.parquet", 1, Kind::Text, &long)?),
        ("page of `note`", wide_nulls(&fixture)?),
        ("the row at byte", fixture.write("row.csv", [b"id,note\n1,", &long[..(16 << 20) - 9]].concat())?),
    ] {
        load(path).fail(&[what, "MiB to read", &format!("the limit is {LIMIT_MIB} MiB")])?;
    }
    let repeated = vertices(&fixture, "repeated.parquet", 8_000, Kind::Text, &long[..20_000])?;
    assert_eq!(load(repeated).json::<Json>()?["vertices"], 8_000);

    for node in fixture.cluster.status()?.nodes {
        let peak = node.peak_memory()? >> 20;
        ensure!(peak < LIMIT_MIB, "{} reached {peak} MiB", node.id);
    }
    Ok(())
}
