//! `verify-lifted`: checks every row of a night's results on a `lifted` graph, straight from the cluster, as its jobs end.
//!
//! The answers come from the graph's quotient, which one machine can hold at any size. A large result is too much for one
//! machine's link, so several machines may each check a slice of the shards, and add up their tallies.

use std::collections::HashMap;
use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use phantom_api::{Blob, JobId, JobState, JobStatus};
use phantom_client::Client;
use phantom_client::results::{Fetch, for_each_table};
use phantom_reference::{Expected, Quotient, Source, Tally, check_each, read_jobs};
use serde::Serialize;

use super::download::blobs_of;
use super::source_flags::SourceFlags;
use crate::console::Console;

const POLL_EVERY: Duration = Duration::from_secs(1);

/// The graph is named as it was for `load`. The jobs need not have been submitted yet.
#[derive(clap::Args)]
pub struct Args {
    /// The snapshot's name
    graph: String,
    /// The jobs to check, which are found by their names
    #[arg(value_name = "JOBS.jsonl")]
    file: PathBuf,
    /// Check only shards I, I + N, I + 2N… A result is then right if the N slices' rows add up to `right_rows`, and
    /// their fingerprints to `right_fingerprint`, modulo 2^128
    #[arg(long, value_name = "I/N", value_parser = parse_slice, default_value = "0/1", requires = "tallies")]
    slice: Slice,
    /// Write a line of JSON here as each result has been checked
    #[arg(long, value_name = "FILE")]
    tallies: Option<PathBuf>,
    #[command(flatten)]
    source: SourceFlags,
}

#[derive(Clone, Copy)]
struct Slice {
    number: usize,
    among: usize,
}

fn parse_slice(text: &str) -> Result<Slice, &'static str> {
    let (number, among) = text.split_once('/').unwrap_or_default();
    match (number.parse(), among.parse()) {
        (Ok(number), Ok(among)) if number < among => Ok(Slice { number, among }),
        _ => Err("expected a slice's number from 0, and how many there are, such as 3/16"),
    }
}

/// What was found of one slice of one result.
#[derive(Serialize)]
struct Verdict {
    name: String,
    id: JobId,
    slice: usize,
    error: Option<String>,
    rows: u64,
    right_rows: u64,
    /// As text, since few readers of JSON keep 128 bits.
    fingerprint: String,
    right_fingerprint: String,
    largest_error: f64,
    /// Not counting the keys, which are fetched once.
    fetched_bytes: u64,
}

impl Args {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let Source::Generated(spec) = self.source.for_reference()? else { bail!("give --model lifted") };
        let jobs = read_jobs(&self.file)?;
        let create = |path| File::create(&path).with_context(|| format!("cannot write to {path:?}"));
        let mut tallies = self.tallies.map(create).transpose()?;

        let quotient = Quotient::new(&spec)?;
        let answers = check_each(quotient.graph(), &jobs, |job| {
            quotient.solve(job).with_context(|| format!("job {:?}", job.name))
        });
        let names = jobs.iter().map(|job| job.name.clone());
        let mut unchecked: HashMap<_, _> =
            names.zip(answers.into_iter().collect::<Result<Vec<_>>>()?).collect();

        let bar = console.progress("Verifying", jobs.len() as u64);
        let checker = Checker { client, slice: self.slice, keys: Mutex::default(), fetched_bytes: 0.into() };
        let mut verdicts = Vec::new();
        while !unchecked.is_empty() {
            // All the slices' listings leave by the leader's link.
            tokio::time::sleep(POLL_EVERY * self.slice.among.isqrt() as u32).await;
            // Of several jobs with one name, the newest counts.
            let listed = client.jobs().await?.into_iter().filter(|job| job.graph == self.graph);
            let newest: HashMap<_, _> = listed.map(|job| (job.name.clone(), job)).collect();
            for job in newest.values().filter(|job| job.state.has_ended()) {
                let Some(expected) = unchecked.remove(&job.name) else { continue };
                let verdict = checker.verdict(job, &expected).await;
                if let Some(file) = &mut tallies {
                    file.write_all(format!("{}\n", serde_json::to_string(&verdict)?).as_bytes())?;
                }
                verdicts.push(verdict);
                bar.inc(1);
            }
        }

        let complaint =
            |Verdict { name, error, .. }: &Verdict| Some(format!("\n  job {name:?}: {}", error.as_ref()?));
        let wrong: Vec<_> = verdicts.iter().filter_map(complaint).collect();
        let standard =
            if self.slice.among == 1 { "equal the reference's" } else { "have no wrong row in this slice" };
        console
            .answer(&verdicts, format!("{} of {} results {standard}.", jobs.len() - wrong.len(), jobs.len()));
        ensure!(wrong.is_empty(), "{} results could not be confirmed{}", wrong.len(), wrong.concat());
        let snapshot =
            client.graphs().await?.into_iter().find(|graph| graph.name == self.graph && !graph.shadowed);
        let size = snapshot.map(|graph| (graph.vertices, graph.edges)).context("the snapshot is gone")?;
        let right_size = quotient.lifted_size();
        ensure!(size == right_size, "the snapshot has {size:?} vertices and edges, not {right_size:?}");
        Ok(())
    }
}

struct Checker<'a> {
    client: &'a Client,
    slice: Slice,
    /// The keys of the slice's shards, by their blobs' names. Every result needs them, and they are its larger part.
    keys: Mutex<HashMap<String, Arc<Vec<i64>>>>,
    fetched_bytes: AtomicU64,
}

impl Checker<'_> {
    async fn verdict(&self, job: &JobStatus, expected: &Expected<'_>) -> Verdict {
        let outcome = self.check(job, expected).await;
        let error = outcome.as_ref().err().map(|error| format!("{error:#}"));
        let found = outcome.unwrap_or_default();
        let right = expected.total();
        Verdict {
            name: job.name.clone(),
            id: job.id,
            slice: self.slice.number,
            error,
            rows: found.rows,
            right_rows: right.rows,
            fingerprint: found.fingerprint.to_string(),
            right_fingerprint: right.fingerprint.to_string(),
            largest_error: found.largest_error,
            fetched_bytes: self.fetched_bytes.swap(0, Relaxed),
        }
    }

    async fn check(&self, job: &JobStatus, expected: &Expected<'_>) -> Result<Tally> {
        ensure!(
            job.state == JobState::Done,
            "it is {}: {}",
            job.state,
            job.error.as_deref().unwrap_or_default()
        );
        let mut manifest = self.client.manifest(job.id, &[]).await?;
        let promised_rows = expected.total().rows;
        ensure!(
            manifest.rows == promised_rows,
            "it is said to have {} rows, not {promised_rows}",
            manifest.rows
        );
        manifest.parts =
            manifest.parts.into_iter().skip(self.slice.number).step_by(self.slice.among).collect();
        let fetch = KeepingKeys { checker: self, nodes: blobs_of(self.client, job.id, &[]) };
        let mut tally = Tally::default();
        for_each_table(&manifest, &[], &fetch, async |table| {
            tally = tally + expected.check(&table.fields, &table.columns)?;
            anyhow::Ok(())
        })
        .await?;
        if self.slice.among == 1 {
            expected.conclude(tally)?;
        }
        Ok(tally)
    }
}

/// Counts what it fetches, and keeps each shard's keys.
struct KeepingKeys<'a, F> {
    checker: &'a Checker<'a>,
    nodes: F,
}

impl<F: Fetch> Fetch for KeepingKeys<'_, F> {
    async fn fetch(&self, blob: &Blob) -> phantom_api::Result<Bytes> {
        let bytes = self.nodes.fetch(blob).await?;
        self.checker.fetched_bytes.fetch_add(bytes.len() as u64, Relaxed);
        Ok(bytes)
    }

    async fn keys(&self, blob: &Blob) -> phantom_api::Result<Arc<Vec<i64>>> {
        let kept = || self.checker.keys.lock().expect("no holder panics");
        if let Some(keys) = kept().get(blob.unsigned_name()) {
            return Ok(keys.clone());
        }
        let keys = self.nodes.keys(blob).await?;
        kept().insert(blob.unsigned_name().to_owned(), keys.clone());
        Ok(keys)
    }
}
