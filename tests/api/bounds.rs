//! Every route at its largest legal input, against the bound that it declares in the OpenAPI file.
//!
//! A route that the test has not driven fails it, so a new one needs a request here. What is checked is counted and
//! never timed: the bytes of the answer, the growth of the coordinator's memory, the work under the leader's lock, and
//! that no node has been evicted.

use std::collections::BTreeSet;
use std::fs;

use anyhow::{Context, Result, ensure};
use phantom_api::{
    MAX_BATCH_BYTES, MAX_BATCH_JOBS, MAX_DOWNLOAD_VALUES, MAX_EXPORT_COLUMNS, MAX_JOB_BYTES,
    MAX_LOAD_REQUEST_BYTES, MAX_ROWS, MAX_ROWS_REQUEST_BYTES,
};
use phantom_format::jobs::MAX_USES;
use serde_json::{Value, json};

use crate::limits::peak_memory;
use crate::site::{Site, routes};

/// The most allocations that one event may make while it holds the leader's lock, whichever route it came by.
const MOST_WORK_UNDER_LOCK: u64 = 3_000_000;

/// An id of 19 digits.
const VERTEX: i64 = i64::MAX;

/// So many of the snapshot's columns have short names. They are about the most that one manifest can list.
const SHORT_NAMES: usize = 1300;

/// Sends requests, and holds each to the bound of its route.
struct Driver {
    site: Site,
    openapi: Value,
    coordinator: Value,
    driven: BTreeSet<String>,
}

impl Driver {
    fn start() -> Result<Self> {
        let site = Site::start("--nodes 12")?;
        let openapi = site.openapi()?;
        let coordinator = site.processes()?["coordinators"][0].take();
        Ok(Self { site, openapi, coordinator, driven: BTreeSet::new() })
    }

    /// Sends the operator's request, which must succeed. The `target` takes the place of the route's parameter.
    fn drive(&mut self, route: &str, target: impl ToString, body: Value) -> Result<Value> {
        let (method, template) = route.split_once(' ').context("no method")?;
        let pattern = template.split_once('?').map_or(template, |(pattern, _)| pattern);
        let bound = &self.openapi["paths"][pattern][method.to_lowercase()]["x-bound"];
        let limit = |name: &str| bound[name].as_u64().unwrap_or(u64::MAX);
        ensure!(
            bound["request"].is_u64() && bound["memory"].is_u64(),
            "{method} {pattern} declares no bound"
        );
        let path = match template.split_once('{').zip(template.split_once('}')) {
            Some(((before, _), (_, after))) => format!("{before}{}{after}", target.to_string()),
            None => template.to_owned(),
        };

        // JSON may end in any number of spaces, so every body has the most bytes that its route takes.
        let mut body = if body.is_null() { String::new() } else { body.to_string() };
        if !body.is_empty() {
            body += &" ".repeat(limit("request") as usize - body.len());
            let too_long = self.site.send(Some(&self.site.operator), method, &path, &format!("{body} "))?;
            ensure!(too_long.status == 400, "{method} {pattern} takes more than it declares");
        }

        // This makes the kernel forget the process's earlier peak.
        fs::write(format!("/proc/{}/clear_refs", self.coordinator["pid"]), "5")?;
        let memory_before = peak_memory(&self.coordinator)?;
        let answer = self.site.send(Some(&self.site.operator), method, &path, &body)?;
        let growth = peak_memory(&self.coordinator)?.saturating_sub(memory_before);
        let answered = answer.body.len() as u64;
        let work = self.heaviest_event()?;
        let cost =
            format!("{method} {pattern}: {answered} bytes out, {growth} of memory, {work} allocations");
        println!("{cost}");
        ensure!(answer.status == 200, "{cost}, and failed: {:.500}", answer.body);
        ensure!(answered <= limit("answer") && growth <= limit("memory"), "{cost}; the bound is {bound}");
        ensure!(work <= MOST_WORK_UNDER_LOCK, "{cost}");
        self.driven.insert(format!("{method} {pattern}"));
        Ok(answer.json().unwrap_or_default())
    }

    /// For a request with no body.
    fn ask(&mut self, route: &str, target: impl ToString) -> Result<Value> {
        self.drive(route, target, Value::Null)
    }

    /// Repeats a request for a load or an export until that is done.
    fn drive_until_done(&mut self, route: &str, body: Value) -> Result<()> {
        for _ in 0..10 {
            if self.drive(&format!("{route}?wait=60"), "", body.clone())?["state"] == "done" {
                return Ok(());
            }
        }
        anyhow::bail!("{route} does not end")
    }

    /// Submits jobs of one user to the snapshot `wide`, and returns the batch.
    fn submit(&mut self, key: &str, jobs: impl IntoIterator<Item = Value>) -> Result<Value> {
        let mut jobs = Vec::from_iter(jobs);
        for (number, job) in jobs.iter_mut().enumerate() {
            job["name"] = format!("{key:-<195}{number:05}").into();
            job["user"] = "analyst".into();
        }
        self.drive("POST /v1/batches", "", json!({"key": key, "graph": "wide", "jobs": jobs}))
    }

    /// Submits one job, waits for its end, and returns its id.
    fn run(&mut self, key: &str, job: Value) -> Result<Value> {
        let batch = self.submit(key, [job])?;
        Ok(self.ask("GET /v1/batches/{id}?wait=60", &batch["id"])?["jobs"][0]["id"].take())
    }

    /// The most allocations that the coordinator has logged for one event under its lock.
    fn heaviest_event(&self) -> Result<u64> {
        let log = fs::read_to_string(self.site.path("cluster/logs/coordinator-0.log"))?;
        let figures = log.split("allocations").skip(1).filter_map(|rest| {
            rest.split(|c: char| !c.is_ascii_digit()).find(|digits| !digits.is_empty())?.parse().ok()
        });
        Ok(figures.max().unwrap_or(0))
    }
}

/// Loads `wide`, with as many columns as an export of one job can have. Returns their names, the short ones first.
fn load_wide_snapshot(driver: &mut Driver) -> Result<Vec<String>> {
    let name =
        |column: usize| if column < SHORT_NAMES { format!("c{column}") } else { format!("c{column:x<640}") };
    let columns: Vec<_> = (0..MAX_EXPORT_COLUMNS - 2).map(name).collect();
    let vertices = driver.site.path("vertices.csv");
    fs::write(&vertices, format!("id,{}\n{VERTEX}{}\n", columns.join(","), ",1".repeat(columns.len())))?;
    let edges = driver.site.path("edges.csv");
    fs::write(&edges, (0..MAX_ROWS).map(|id| format!("{VERTEX},{id}\n")).collect::<String>())?;
    let paths = vec![&edges; (MAX_LOAD_REQUEST_BYTES - 1000) / (edges.as_os_str().len() + 3)];
    let source = json!({"files": {"edges": paths, "vertices": vertices}});
    driver.drive_until_done("POST /v1/graphs", json!({"key": "k", "name": "wide", "source": source}))?;
    Ok(columns)
}

/// Returns the id of the longest job that runs.
fn drive_the_longest_jobs(driver: &mut Driver, columns: &[String]) -> Result<Value> {
    let sources = vec![VERTEX; (MAX_JOB_BYTES - 1000) / 20];
    let done = driver.run("long", json!({"algorithm": "bfs", "sources": sources}))?;
    driver.ask("GET /v1/jobs/{id}", &done)?;
    driver.ask("GET /v1/jobs/{id}/report", &done)?;
    driver.ask(&format!("GET /v1/jobs/{{id}}/result?with={}", columns[..SHORT_NAMES].join(",")), &done)?;
    let ids = Vec::from_iter(0..MAX_ROWS);
    driver.drive("POST /v1/jobs/{id}/rows", &done, json!({"ids": ids, "with": columns[..40]}))?;
    driver.drive("POST /v1/jobs/{id}/rows", &done, json!({"top": 1, "with": columns}))?;
    let filter = format!("dst NOT IN ({})", vec!["-1"; MAX_ROWS_REQUEST_BYTES / 4].join(","));
    driver.drive("POST /v1/graphs/{name}/edges", "wide", json!({"at": ids, "edge_where": filter}))?;
    driver.drive("POST /v1/graphs/{name}/edges", "wide", json!({"at": ids, "latest": u64::MAX}))?;
    driver.drive("POST /v1/graphs/{name}/vertex", "wide", json!({"id": VERTEX}))?;

    // Small numbers swell the most when they are parsed.
    let wrong = json!({"algorithm": "cc", "colours": vec![1; (MAX_JOB_BYTES - 1000) / 2]});
    let failed = driver.run("wrong", wrong)?;
    driver.ask("POST /v1/jobs/{id}/rerun", &failed)?;
    driver.ask("POST /v1/jobs/{id}/cancel", &failed)?;
    driver.ask("DELETE /v1/jobs/{id}", &failed)?;
    Ok(done)
}

/// The ring of the longest job, and a result with nearly the most values that may be downloaded.
fn drive_a_trace_and_a_download(driver: &mut Driver) -> Result<()> {
    let edges = driver.site.path("star.csv");
    let rays = (2..MAX_DOWNLOAD_VALUES / 33).map(|id| format!("{VERTEX},{id}\n"));
    fs::write(&edges, format!("2,{VERTEX}\n{}", String::from_iter(rays)))?;
    let load = json!({"key": "star", "name": "star", "source": {"files": {"edges": edges}}});
    driver.drive_until_done("POST /v1/graphs", load)?;
    let sources = vec![VERTEX; (MAX_JOB_BYTES - 1000) / 20];
    let values =
        Value::from_iter((0..32).map(|number| (format!("v{number}"), format!("sum(self.id / {number}.7)"))));
    let jobs = json!([
        {"name": "ring", "algorithm": "cycles", "max_length": 2, "sources": sources},
        {"name": "wide", "algorithm": "aggregate", "direction": "in", "values": values},
    ]);
    let jobs = driver.site.run(&driver.site.operator, "star", jobs)?["jobs"].take();
    driver.drive("POST /v1/jobs/{id}/trace?wait=60", &jobs[0]["id"], json!({"key": "k", "to": VERTEX}))?;
    driver.ask("GET /v1/jobs/{id}/download", &jobs[1]["id"]).map(drop)
}

fn list(driver: &mut Driver, batch: &Value) -> Result<()> {
    driver.ask("GET /v1/batches/{id}", &batch["id"])?;
    driver.ask("GET /v1/batches/{id}/report", &batch["id"])?;
    driver.ask("GET /v1/batches", "")?;
    driver.ask("GET /v1/jobs", "").map(drop)
}

/// The text that brings each job of a full batch near its share of the batch's bytes.
fn padding(letter: &str) -> String {
    letter.repeat((MAX_BATCH_BYTES / MAX_BATCH_JOBS - 600) / letter.len())
}

fn drive_a_full_batch_of_failures(driver: &mut Driver, done: &Value, columns: &[String]) -> Result<()> {
    let batch = driver.submit("failing", vec![json!({"algorithm": padding("é")}); MAX_BATCH_JOBS])?;
    list(driver, &batch)?;
    let failed = batch["jobs"].as_array().context("no jobs")?.iter().map(|job| &job["id"]);
    let jobs: Vec<_> = failed.skip(1).chain([done]).collect();
    let to = driver.site.path("exports/all");
    driver.drive_until_done("POST /v1/exports", json!({"key": "k", "jobs": jobs, "to": to, "with": columns}))
}

fn drive_a_full_batch_that_waits(driver: &mut Driver, done: &Value) -> Result<()> {
    let endless = driver.submit("endless", [json!({"algorithm": "pagerank", "iterations": u64::MAX})])?;
    let endless = &endless["jobs"][0]["id"];
    let used = |alias: usize| (format!("u{alias}"), if alias == 0 { endless } else { done }.clone());
    let uses = Value::Object((0..MAX_USES).map(used).collect());
    let filter = format!("u1.distance > 0 -- {}", padding("x"));
    let job = json!({"algorithm": "cc", "uses": uses, "where": filter});
    let batch = driver.submit("waiting", vec![job; MAX_BATCH_JOBS])?;
    ensure!(batch["jobs"][0]["state"] == "queued", "{}", batch["jobs"][0]["error"]);
    list(driver, &batch)?;
    // This fails the whole batch in one event.
    driver.ask("POST /v1/jobs/{id}/cancel", endless)?;

    let job = json!({"name": "n", "algorithm": "cc", "where": filter});
    driver
        .drive("POST /v1/estimate", "", json!({"graph": "wide", "jobs": vec![job; MAX_BATCH_JOBS]}))
        .map(drop)
}

/// These routes take only a name, so what matters is that the cluster is full.
fn drive_the_rest(driver: &mut Driver) -> Result<()> {
    let name = "n".repeat(128);
    let source = json!({"generated": {"model": "rmat", "edges": 1_000_000_000}});
    driver.drive("POST /v1/graphs", "", json!({"key": "huge", "name": name, "source": source}))?;
    driver.ask("GET /v1/loads", "")?;
    driver.ask("POST /v1/loads/{name}/cancel", &name)?;
    driver.ask("GET /v1/loads/failed", "")?;
    driver.ask("POST /v1/tokens/{user}", &name)?;
    let folder = json!({"path": driver.site.path("exports/given"), "user": name});
    driver.drive("POST /v1/exports/folders", "", folder)?;
    driver.drive("POST /v1/quotas", "", json!({"user": name, "limits": {"kept_jobs": u64::MAX}}))?;
    let pattern = "*n".repeat(128);
    let except = Vec::from_iter((0..2000).map(|number| number.to_string()));
    driver.drive(
        "POST /v1/grants?allow_unknown_columns=true",
        "",
        json!({"pattern": pattern, "user": name, "except": except}),
    )?;
    driver.ask("GET /v1/grants", "")?;
    driver.drive("POST /v1/grants/revoke", "", json!({"pattern": pattern, "user": name}))?;
    for path in ["healthz", "readyz", "metrics", "v1/graphs", "v1/tokens", "v1/quotas", "v1/catalogue/backup"]
    {
        driver.ask(&format!("GET /{path}"), "")?;
    }
    driver.ask("POST /v1/catalogue/init", "")?;
    driver.ask("POST /v1/catalogue/accept-loss", "")?;
    driver.ask("DELETE /v1/tokens/{user}", &name)?;
    driver.ask("DELETE /v1/graphs/{name}", "wide")?;
    let status = driver.ask("GET /v1/status", "")?;
    let nodes = status["nodes"].as_array().context("no nodes")?;
    ensure!(nodes.iter().all(|node| node["failures"] == 0), "a node has been evicted: {status}");
    driver.drive("POST /v1/nodes/losses", "", json!({"names": []}))?;
    driver.drive("POST /v1/nodes/give-up", "", json!({"names": []}))?;
    driver.ask("POST /v1/nodes/{node}/drain", "node-0").map(drop)
}

#[test]
fn every_route_keeps_to_its_declared_bound_at_its_largest_legal_input() -> Result<()> {
    let driver = &mut Driver::start()?;
    let columns = load_wide_snapshot(driver)?;
    let done = drive_the_longest_jobs(driver, &columns)?;
    drive_a_full_batch_of_failures(driver, &done, &columns)?;
    drive_a_full_batch_that_waits(driver, &done)?;
    drive_a_trace_and_a_download(driver)?;
    drive_the_rest(driver)?;

    ensure!(driver.heaviest_event()? > 0, "the log no longer shows the work under the lock");
    for (method, path, _) in routes(&driver.openapi) {
        let route = format!("{method} {path}");
        ensure!(driver.driven.contains(&route), "send {route} its largest legal input in this test");
    }
    Ok(())
}
