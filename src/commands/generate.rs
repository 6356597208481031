//! `generate`: writes a synthetic graph and a night of jobs for it. It needs no cluster.

use std::path::{Path, PathBuf};

use anyhow::Result;
use phantom_generate::{Model, Spec, Variant};
use serde_json::json;

use crate::console::Console;
use crate::units::parse_count;

#[derive(clap::Args)]
pub struct Args {
    /// rmat, chung-lu, payments, geometric, hyperbolic, chains, rough or lifted
    #[arg(long)]
    model: Model,
    /// How many edges to draw, such as 1e8
    #[arg(long, value_name = "N", value_parser = parse_count)]
    edges: u64,
    /// The folder for edges/, vertices/ and jobs.jsonl
    #[arg(long, value_name = "DIR", value_parser = super::download::local_destination)]
    out: PathBuf,
    /// Write only the jobs, for a graph that `load --model` generates inside the cluster
    #[arg(long)]
    jobs_only: bool,
    /// Use UUIDs as ids
    #[arg(long)]
    string_ids: bool,
    /// Give each vertex 96 properties, of about 1 kB together
    #[arg(long)]
    wide: bool,
    /// Write night N of consecutive nights of payments, from 0. Each is a day later, and has some new accounts
    #[arg(long, value_name = "N")]
    night: Option<u64>,
    /// How many days the payments cover [default: 30]
    #[arg(long, value_name = "N")]
    days: Option<u64>,
    /// As --amounts, with planted rings, mules and shared devices, and a night for them in jobs-analysts.jsonl
    #[arg(long)]
    fraud: bool,
    #[command(flatten)]
    details: Details,
}

#[derive(clap::Args)]
pub struct Details {
    /// Incompressible bytes to add to each vertex
    #[arg(long, value_name = "B", default_value_t = 0, requires = "model")]
    pub pad_bytes: u32,
    /// The same seed gives the same graph
    #[arg(long, value_name = "S", default_value_t = 0, requires = "model")]
    pub seed: u64,
    /// How many vertices [default: the model's own number for that many edges]
    #[arg(long, value_name = "N", value_parser = parse_count, requires = "model")]
    pub vertex_count: Option<u64>,
    /// The power law's exponent [default: 2.2]
    #[arg(long, requires = "model")]
    pub exponent: Option<f64>,
    /// Give each edge an `amount`, and a time `ts` within thirty days
    #[arg(long, requires = "model")]
    pub amounts: bool,
}

impl Args {
    pub fn run(self, console: &Console) -> Result<()> {
        let Details { pad_bytes, seed, vertex_count: vertices, exponent, amounts } = self.details;
        let spec =
            Spec { model: self.model, edges: self.edges, pad_bytes, seed, vertices, exponent, amounts };
        let [edges, vertices, jobs] = ["edges", "vertices", "jobs.jsonl"].map(|name| self.out.join(name));
        let variant = Variant {
            has_amounts: amounts || self.fraud,
            has_fraud: self.fraud,
            has_uuids: self.string_ids,
            is_wide: self.wide,
            night: self.night,
            days: self.days,
        };
        if self.jobs_only {
            spec.write_nights(variant, &self.out)?;
            console.answer(&json!({ "jobs": jobs }), format!("Wrote {}.", jobs.display()));
            return Ok(());
        }
        write(&spec, variant, &self.out, console)?;
        let text = format!(
            "Wrote {}. Next:\n\n  phantom load night --edges {} --vertices {}{}\n  phantom submit night {} --wait",
            self.out.display(),
            edges.display(),
            vertices.display(),
            if variant.has_amounts { " --edge-columns amount,ts" } else { "" },
            jobs.display(),
        );
        console.answer(&json!({ "edges": edges, "vertices": vertices, "jobs": jobs }), text);
        Ok(())
    }
}

/// Writes a graph and its jobs behind a progress bar.
pub fn write(spec: &Spec, variant: Variant, dir: &Path, console: &Console) -> Result<()> {
    let bar = console.progress("Generating", 1);
    spec.write_as(variant, dir, |done, total| {
        bar.set_length(total);
        bar.set_position(done);
    })?;
    Ok(())
}
