//! `verify-lifted` checks a night's results straight from the cluster, whole or in slices.

use std::fs;

use anyhow::{Context, Result};
use phantom_harness::Command;
use serde_json::Value as Json;

use crate::fixture::{BINARY, Fixture};

const GRAPH: &str = "--model lifted --edges 60000";

#[test]
fn a_lifted_night_verifies_whole_and_in_slices_and_not_against_other_jobs() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    Command::new(BINARY, "generate --jobs-only")
        .words(GRAPH)
        .path("--out", fixture.path("night"))
        .succeed()?;
    let night = fs::read_to_string(fixture.path("night/jobs.jsonl"))?;
    let night = Vec::from_iter(night.lines().take(40)).join("\n");
    let jobs = fixture.write("jobs.jsonl", &night)?;
    fixture.command("load g").words(GRAPH).succeed()?;
    fixture.command("submit g").arg(&jobs).succeed()?;
    let verify = || fixture.command("verify-lifted g").words(GRAPH);
    verify().arg(&jobs).succeed()?;

    let mut tallies = Vec::<Json>::new();
    for slice in ["0/2", "1/2"] {
        verify()
            .arg(&jobs)
            .option("--slice", Some(slice))
            .path("--tallies", fixture.path("tallies"))
            .succeed()?;
        for line in fs::read_to_string(fixture.path("tallies"))?.lines() {
            tallies.push(line.parse()?);
        }
    }
    assert_eq!(tallies.len(), 2 * 40);
    let number = |text: &Json| anyhow::Ok(text.as_str().context("no fingerprint")?.parse::<u128>()?);
    for first in &tallies[..40] {
        let second =
            tallies[40..].iter().find(|tally| tally["name"] == first["name"]).context("no second slice")?;
        let sum = number(&first["fingerprint"])?.wrapping_add(number(&second["fingerprint"])?);
        assert_eq!(sum, number(&first["right_fingerprint"])?);
    }

    let others =
        fixture.write("others.jsonl", night.replace("\"pagerank\"", "\"pagerank\", \"damping\": 0.8499"))?;
    verify().arg(others).fail(&["could not be confirmed", "its rank is"])?;
    Ok(())
}
