//! Times generating, reading and filtering on one thread, for the figures in `journal/input.md`.
//!
//! `cargo run --release -p phantom-generate --example throughput`

use std::io::Write;
use std::time::Instant;

use phantom_filter::Filter;
use phantom_format::columns::ColumnBuilder;
use phantom_generate::{Model, Spec};
use phantom_tables::{Chunk, Chunks, Ids, Input};

const EDGES: u64 = 20_000_000;

fn main() -> Result<(), Box<dyn std::error::Error>> {
    for model in [Model::Rmat, Model::ChungLu, Model::Payments] {
        let splits = Spec::new(model, EDGES).plan()?.edges;
        time(&format!("generate {model} edges"), EDGES, || drain(splits.iter().map(|split| split.read())));
    }

    let spec = Spec { pad_bytes: 256, ..Spec::new(Model::Payments, EDGES) };
    let plan = spec.plan()?;
    let folder = tempfile::tempdir()?;
    let path = |name: &str| folder.path().join(name).display().to_string();
    spec.write(folder.path(), |_, _| {})?;
    let mut csv = std::io::BufWriter::new(std::fs::File::create(path("edges.csv"))?);
    let mut columns: Vec<_> = plan.fields.iter().map(|field| ColumnBuilder::new(field.kind)).collect();
    for chunk in plan.edges.iter().chain(&plan.vertices).flat_map(|split| split.read()) {
        match chunk? {
            Chunk::Edges { src: Ids::Int(src), dst: Ids::Int(dst), .. } => {
                src.iter().zip(dst).try_for_each(|(src, dst)| writeln!(csv, "{src},{dst}"))?;
            }
            Chunk::Vertices { columns: more, .. } => {
                columns.iter_mut().zip(&more).for_each(|(a, b)| a.append(b))
            }
            Chunk::Edges { .. } => unreachable!("generated ids are integers"),
        }
    }
    csv.flush()?;

    let parquet =
        Input { edges: vec![path("edges")], vertices: vec![path("vertices")], ..Input::default() }.plan()?;
    let csv = Input { edges: vec![path("edges.csv")], ..Input::default() }.plan()?;
    let rows = plan.vertex_rows;
    time("generate padded vertices", rows, || drain(plan.vertices.iter().map(|split| split.read())));
    time("read Parquet vertices", rows, || drain(parquet.vertices.iter().map(|split| split.read())));
    time("read Parquet edges", EDGES, || drain(parquet.edges.iter().map(|split| split.read())));
    time("read CSV edges", EDGES, || drain(csv.edges.iter().map(|split| split.read())));

    let columns: Vec<_> = columns.iter_mut().map(ColumnBuilder::finish).collect();
    let column = |name: &str| &columns[plan.fields.iter().take_while(|field| field.name != name).count()];
    for text in ["risk >= 0.5", "age_days < 730", "country IN ('DE', 'FR', 'ES')", "kind <> 'merchant'"] {
        let filter = Filter::parse(text)?.bind(&plan.fields)?;
        time(text, rows, || filter.select(rows as usize, column).map_or(0, |rows| rows.count()));
    }
    Ok(())
}

fn drain(splits: impl Iterator<Item = Chunks>) -> usize {
    splits
        .flatten()
        .map(|chunk| std::hint::black_box(chunk.expect("the input is sound")))
        .fold(0, |n, _| n + 1)
}

/// Prints the best of three runs.
fn time(label: &str, rows: u64, work: impl Fn() -> usize) {
    let run = |_| {
        let start = Instant::now();
        std::hint::black_box(work());
        start.elapsed().as_secs_f64()
    };
    println!("{:8.1} ns a row  {label}", (0..3).map(run).fold(f64::MAX, f64::min) * 1e9 / rows as f64);
}
