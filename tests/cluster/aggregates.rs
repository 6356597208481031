//! Aggregates among other jobs, the rows in which an overflow matters, and the report of skipped sources.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use phantom_format::jobs::Id;
use serde_json::{Value as Json, json};

use crate::fixture::Fixture;
use crate::samples::{Sample, noise};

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
        (
            json!({"algorithm": "summary", "uses": {"r": "j0"}, "by": "r.rank", "values": {"n": "count(*)"}}),
            "a float cannot",
        ),
        (json!({"algorithm": "cc", "stop_where": "risk > 0"}), "takes none"),
        (json!({"algorithm": "bfs", "sources": [0], "missing_sources": "ignore"}), r#""fail" or "skip""#),
    ];
    fixture.submit("g", &jobs.clone().map(|(job, _)| job))?.arg("--wait").fail(&["10 of 11 jobs"])?;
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

/// Writes payments among 400 accounts, of which one pair has more rows than a chunk. Some amounts are missing.
pub fn payments(fixture: &Fixture, name: fn(u64) -> String) -> Result<[PathBuf; 2]> {
    let account = |draw| name(noise(draw) % 400 * (noise(draw + 7) % 400) / 400);
    let mut edges = "src,dst,amount,kind\n".to_owned();
    for row in 0..90_000 {
        let [src, dst] =
            if row < 20_000 { [account(2 * row), account(2 * row + 1)] } else { [name(1), name(2)] };
        let amount = if row % 50 == 0 { String::new() } else { format!("{}.25", noise(row) % 900) };
        edges += &format!("{src},{dst},{amount},{}\n", ["card", "wire", "cash"][noise(row) as usize % 3]);
    }
    let vertices = (0..390).map(|id| format!("{},{}\n", name(id), noise(id) % 10));
    let vertices = "id,score\n".to_owned() + &String::from_iter(vertices);
    Ok([fixture.write("edges.csv", edges)?, fixture.write("vertices.csv", vertices)?])
}

#[test]
fn aggregates_and_degrees_read_every_stored_row_that_passes() -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --threads 1")?;
    let names: [fn(u64) -> String; 2] = [|id| id.to_string(), |id| format!("account-{id}")];
    for (graph, name) in ["integers", "strings"].into_iter().zip(names) {
        let third = if graph == "strings" { format!("'{}'", name(3)) } else { name(3) };
        let over_rows = json!({
            "rows": "count(*)",
            "paid": "sum(amount)",
            "most": "max(amount)",
            "wired": "avg(kind = 'wire')",
            "uphill": "sum(amount * (other.score > self.score) + other.c.core)",
            "least": "min(other.score - amount)",
            "third": format!("sum(dst = {third})"),
        });
        let over_neighbours = json!({"count": "count(*)", "gap": "avg(other.score - self.score)"});
        let mut jobs = vec![json!({"algorithm": "kcore"}), json!({"algorithm": "degree"})];
        for (filter, edge_where) in
            [(None, None), (Some("score > 2"), Some(format!("amount > 800 AND src <> {third}")))]
        {
            for direction in ["out", "in", "both"] {
                for (over, values) in [("rows", &over_rows), ("neighbours", &over_neighbours)] {
                    jobs.push(
                        json!({"algorithm": "aggregate", "uses": {"c": "j0"}, "values": values, "over": over,
                                     "direction": direction, "where": filter, "edge_where": edge_where}),
                    );
                }
            }
            jobs.push(json!({"algorithm": "degree", "weight": "coalesce(amount, 0)", "where": filter, "edge_where": edge_where}));
        }
        let flags = ["--groups 1 --checkpoint-every 1", "--groups 4"];
        fixture.load_and_verify(
            graph,
            &payments(&fixture, name)?,
            "--edge-columns amount,kind",
            &jobs,
            flags,
        )?;
    }
    Ok(())
}

#[test]
fn a_neighbours_record_travels_once_for_each_node_and_in_several_turns() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    let data = fixture.path("data");
    fixture
        .command("generate --model chung-lu --edges 4e5 --vertex-count 4e4 --amounts")
        .path("--out", &data)
        .succeed()?;
    let job =
        json!({"algorithm": "aggregate", "direction": "both", "values": {"v": "sum(amount * other.risk)"}});
    let tables = ["edges", "vertices"].map(|name| data.join(name));
    fixture.load_and_verify("g", &tables, "--edge-columns amount", &[job], ["--groups 3", "--groups 1"])?;
    let report: Json = fixture.command("report").json()?;
    // Each vertex has two peers. Its records take 32 bytes, and its totals about 12.
    ensure!(
        report["message_bytes"].as_u64().is_some_and(|bytes| (20..48).contains(&(bytes / 40_000 / 2))),
        "{report}"
    );
    Ok(())
}

#[test]
fn a_bad_weight_fails_its_job_and_names_the_ends_of_its_row() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let edges = fixture.write("edges.csv", "src,dst,amount\nann,bob,5\nbob,cy,-7\ncy,ann,\n")?;
    fixture.command("load g --edge-columns amount").path("--edges", edges).succeed()?;
    let weighing = |rows: &str| [json!({"algorithm": "degree", "weight": "amount", "edge_where": rows})];
    fixture.submit("g", &weighing("amount IS NULL"))?.arg("--wait").fail(&[r#"from "cy" to "ann""#])?;
    fixture.submit("g", &weighing("amount < 9"))?.arg("--wait").fail(&[r#"from "bob" to "cy""#])?;
    fixture.submit("g", &weighing("amount > 0"))?.arg("--wait").succeed()?;
    fixture.submit("g", &weighing("other.id = 'ann'"))?.fail(&["is no edge column"])?;
    fixture.submit("g", &weighing("fee > 0"))?.fail(&["unknown column `fee`"]).map(drop)
}
