//! Times planning and reading one table on one thread, for the figures in `journal/reading-text.md`.
//!
//! `cargo run --release -p phantom-tables --example read -- EDGES [VERTICES]`

use std::time::Instant;

use phantom_tables::{Chunk, Error, Input};

fn main() -> Result<(), Error> {
    let mut paths = std::env::args().skip(1);
    let input = Input { edges: Vec::from_iter(paths.next()), vertices: paths.collect(), ..Input::default() };
    let start = Instant::now();
    let plan = input.plan()?;
    let planning = start.elapsed();
    let mut rows = 0;
    for chunk in plan.edges.iter().chain(&plan.vertices).flat_map(|split| split.read()) {
        let (Chunk::Edges { src: ids, .. } | Chunk::Vertices { ids, .. }) = std::hint::black_box(chunk?);
        rows += ids.len();
    }
    let reading = (start.elapsed() - planning).as_secs_f64();
    println!("planned in {planning:.2?}, and read {:.1} ns a row", reading * 1e9 / rows as f64);
    Ok(())
}
