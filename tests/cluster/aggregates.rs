//! Aggregates among other jobs, the rows in which an overflow matters, and the report of skipped sources.

use anyhow::{Result, ensure};
use phantom_format::jobs::Id;
use serde_json::{Value as Json, json};

use crate::fixture::Fixture;
use crate::samples::Sample;

#[test]
fn aggregates_use_results_and_are_used_with_ids_of_either_type() -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --threads 1")?;
    let parts = json!({"c": "parts"});
    let widest = Json::from_iter((0..32).map(|n| (format!("v{n}"), json!(format!("sum(other.age * {n})")))));
    let jobs = [
        json!({"name": "parts", "algorithm": "scc", "where": "risk > 0.2"}),
        json!({"name": "sizes", "algorithm": "summary", "uses": parts, "by": "c.component",
               "values": {"size": "count(*)", "risk": "avg(risk)"}}),
        json!({"name": "around", "algorithm": "aggregate", "uses": {"c": "parts", "s": "sizes"}, "values": {
            "inside": "avg(other.c.component = self.c.component)",
            "largest": "max(other.s.size)",
            "named": "count(other.region)",
        }}),
        json!({"algorithm": "cc", "uses": {"a": "around"}, "where": "coalesce(a.inside, 0) * a.named >= 2"}),
        json!({"algorithm": "aggregate", "direction": "both", "where": "abs(age) > 5", "values": {
            "older": "max(other.age - self.age)",
            "near": "sum(other.region = self.region AND other.id <> self.id)",
        }}),
        json!({"algorithm": "summary", "by": "region", "values": {"risk": "sum(risk * age)"}}),
        json!({"algorithm": "summary", "by": "age", "one_row": true, "values": {"known": "count(risk)"}}),
        // The text of these two is the same.
        json!({"algorithm": "summary", "uses": parts, "by": "c.id", "values": {"n": "count(*)"}}),
        json!({"algorithm": "summary", "uses": {"c": "around"}, "by": "c.id", "values": {"n": "count(*)"}}),
        json!({"algorithm": "aggregate", "values": widest}),
    ];
    let integers = Sample::skewed(2000, 10_000);
    let strings = Sample::skewed(2000, 10_000).renamed(|id| Id::Text(format!("account-{id}")));
    for (graph, sample) in [("integers", integers), ("strings", strings)] {
        fixture.load(graph, &sample, "")?;
        for flags in ["--groups 1 --checkpoint-every 1", "--groups 4"] {
            fixture.check(graph, &sample.reference(), &jobs, flags)?;
        }
    }
    ensure!(fixture.cluster.jobs()?.iter().all(|job| job.state == "done"));
    Ok(())
}

#[test]
fn an_overflow_fails_a_job_only_in_a_row_that_it_needs() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    let sample = Sample::new([], [(0, 1), (1, 2), (i64::MAX, 0), (2, 3), (4, 1 << 62)]);
    fixture.load("g", &sample, "")?;
    let doubled = |end: &str| json!({"doubled": format!("sum({end}id * 2)")});
    let jobs = [
        (json!({"algorithm": "cc", "where": "id * 2 > 0"}), "failed"),
        (json!({"algorithm": "cc", "where": "id * 2 > 0 AND id < 9"}), "done"),
        (json!({"algorithm": "bfs", "sources_where": "id * 2 = 0"}), "failed"),
        (json!({"algorithm": "bfs", "sources_where": "id * 2 = 0", "where": "id < 9"}), "done"),
        (json!({"algorithm": "bfs", "sources": [4], "stop_where": "id * 2 = 4"}), "failed"),
        (json!({"algorithm": "bfs", "sources": [i64::MAX], "stop_where": "id * 2 = 4"}), "done"),
        (json!({"algorithm": "aggregate", "values": doubled("other.")}), "failed"),
        (json!({"algorithm": "aggregate", "values": doubled("other."), "where": "id <> 4"}), "done"),
        (json!({"algorithm": "aggregate", "values": {"v": "sum(other.id * 2 + self.id)"}}), "failed"),
        (json!({"algorithm": "aggregate", "values": {"v": "sum(self.id < 4 AND other.id * 2 > 0)"}}), "done"),
        (json!({"algorithm": "summary", "by": "id", "values": doubled("")}), "failed"),
        (json!({"algorithm": "summary", "by": "id", "values": doubled(""), "where": "id < 9"}), "done"),
    ];
    fixture.check("g", &sample.reference(), &jobs.clone().map(|(job, _)| job), "")?;
    for (status, (job, state)) in fixture.cluster.jobs()?.iter().zip(jobs) {
        ensure!(status.state == state, "{job}: {status:?}");
        ensure!(status.error.iter().all(|error| error.contains("overflows")), "{job}: {status:?}");
    }
    Ok(())
}

#[test]
fn a_mistake_in_an_aggregate_fails_it_alone_and_is_named() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.load("g", &Sample::skewed(100, 300), "")?;
    let around = |call: &str| json!({"algorithm": "aggregate", "uses": {"c": "j0"}, "values": {"v": call}});
    let jobs = [
        (json!({"algorithm": "pagerank"}), ""),
        (around("median(other.risk)"), "must be count(*), or"),
        (around("sum(amount)"), "edge column"),
        (around("sum(other.rsk)"), "unknown column `other.rsk`"),
        (around("sum(other.region)"), "must be a number"),
        (around("sum(other.region < self.region)"), "only in = or <>"),
        (around("sum(other.c.rank = self.region)"), "cannot be compared"),
        (json!({"algorithm": "aggregate", "values": {"id": "count(*)"}}), "cannot name a column"),
        (json!({"algorithm": "summary", "by": "risk", "values": {"n": "count(*)"}}), "a float cannot"),
        (
            json!({"algorithm": "summary", "uses": {"r": "j0"}, "by": "r.rank", "values": {"n": "count(*)"}}),
            "a float",
        ),
        (json!({"algorithm": "cc", "stop_where": "risk > 0"}), "takes none"),
        (json!({"algorithm": "bfs", "sources": [0], "missing_sources": "ignore"}), r#""fail" or "skip""#),
    ];
    fixture.submit("g", &jobs.clone().map(|(job, _)| job))?.arg("--wait").fail(&["11 of 12 jobs"])?;
    for (status, (job, clue)) in fixture.cluster.jobs()?.iter().zip(jobs) {
        ensure!(status.error.as_deref().unwrap_or_default().contains(clue), "{job}: {status:?}");
    }
    Ok(())
}

#[test]
fn the_report_lists_each_skipped_source_once() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    let sample = Sample::new([], (0..9).map(|id| (id, id + 1)));
    fixture.load("g", &sample, "")?;
    let job = json!({"name": "near", "algorithm": "bfs", "sources": [77, 1, 8, 77, "2"], "where": "id < 5",
                     "missing_sources": "skip"});
    fixture.check("g", &sample.reference(), &[job], "")?;
    let report: Json = fixture.command(&format!("report {}", fixture.job("near")?.id)).json()?;
    ensure!(report["skipped_sources"] == json!([8, 77, "2"]), "{report}");
    Ok(())
}

#[test]
fn rows_are_not_miscounted_on_a_snapshot_that_keeps_several_for_a_pair() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let edges = fixture.write("edges.csv", "src,dst,amount\n1,2,5\n1,2,7\n")?;
    fixture.command("load g --edge-columns amount").path("--edges", edges).succeed()?;
    let over = |over: &str| json!({"algorithm": "aggregate", "over": over, "values": {"n": "count(*)"}});
    fixture.submit("g", &[over("rows")])?.fail(&["cannot count the rows"])?;
    fixture.check("g", &Sample::new([], [(1, 2)]).reference(), &[over("neighbours")], "")
}
