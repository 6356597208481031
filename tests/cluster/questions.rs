//! Questions about a few accounts have the answers that they would have on the whole graph, and cost only what they touch.

use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use phantom_format::jobs::Id;
use serde_json::{Value as Json, json};

use crate::fixture::{Fixture, eventually};
use crate::samples::{Sample, noise};

pub const COLUMNS: &str = "--edge-columns amount,ts,day,tick,memo";
pub const ACCOUNTS: u64 = 20_000;
/// It is paid by many accounts, and pays one of them more often than a chunk has rows.
pub const HUB: u64 = 19_999;

pub type Name = fn(u64) -> Json;
pub const NAMES: [(&str, Name); 2] =
    [("integers", Json::from), ("strings", |id| format!("account-{id}").into())];

/// Who pays whom in a row. Most accounts pay their neighbours, so rings are common and a few hops lead to few accounts.
fn ends(row: u64) -> [u64; 2] {
    let src = noise(2 * row) % (ACCOUNTS - 10);
    match row {
        ..100_000 => [src, (src + ACCOUNTS - 8 + noise(2 * row + 1) % 16) % (ACCOUNTS - 10)],
        100_000..102_000 => [src, noise(2 * row + 1) % 14_000],
        102_000..104_000 => [15_000 + src % 4000, HUB],
        _ => [HUB, HUB - 1],
    }
}

const ROWS: u64 = 174_000;

fn amount(row: u64) -> u64 {
    noise(row + 5) % 900
}

/// Some rows have no time.
fn day(row: u64) -> Option<u64> {
    (row % 50 != 7).then(|| 1 + noise(3 * row + 28) % 28)
}

fn bare(id: Json) -> String {
    id.to_string().replace('"', "")
}

pub fn write_payments(fixture: &Fixture, name: Name) -> Result<[PathBuf; 2]> {
    let mut edges = "src,dst,amount,ts,day,tick,memo\n".to_owned();
    for row in 0..ROWS {
        let [src, dst] = ends(row).map(|end| bare(name(end)));
        let tick = [i64::MIN, i64::MAX].get(row as usize % 90).copied().unwrap_or(noise(row) as i64 % 20);
        let times =
            |day| format!("2026-03-{day:02} {:02}:00:00,2026-03-{day:02},{tick}", noise(row + 9) % 24);
        let times = day(row).map_or(",,".into(), times);
        edges += &format!("{src},{dst},{}.{:02},{times},m{}\n", amount(row), row % 100, row % 3);
    }
    let vertex = |id| format!("{},{},{}\n", bare(name(id)), noise(id) % 10, id / 100);
    let vertices = format!("id,score,town\n{}", String::from_iter((0..ACCOUNTS).map(vertex)));
    Ok([fixture.write("edges.csv", edges)?, fixture.write("vertices.csv", vertices)?])
}

/// Jobs that get to few vertices.
fn small_jobs(name: Name) -> Vec<Json> {
    let week = "ts >= TIMESTAMP '2026-03-08 00:00:00' AND ts < TIMESTAMP '2026-03-22 00:00:00'";
    let mut jobs = Vec::new();
    for (turn, (time, window)) in (0..).zip([("ts", 15 * 86_400), ("day", 12), ("tick", 15)]) {
        let sources = Vec::from_iter((0..3).map(|it| name(1000 * turn + 3100 * it + 77)));
        let reach = json!({"algorithm": "temporal_reach", "sources": sources, "time": time});
        let cycles = json!({"algorithm": "cycles", "sources": sources, "time": time, "window": window});
        let with = |job: &Json, more: Json| {
            Json::from_iter([job, &more].into_iter().flat_map(|it| it.as_object().cloned()).flatten())
        };
        jobs.extend([
            with(&reach, json!({"max_depth": 2 + turn, "paths": true, "stop_where": "score = 2"})),
            with(&reach, json!({"direction": "in", "paths": true, "edge_where": format!("{week} AND amount > 100")})),
            with(&reach, json!({"max_depth": 3, "ties": true, "where": "score > 0", "missing_sources": "skip"})),
            with(&cycles, json!({"max_length": 5, "members": true, "ties": true})),
            with(&cycles, json!({"max_length": 4, "sources": null, "sources_where": "town = 7 AND score < 2"})),
            json!({"algorithm": "cycles", "sources": [sources[0]], "time": time, "max_length": 5, "paths": true}),
        ]);
    }
    let town = "town = 12 OR town = 150";
    jobs.extend([
        json!({"algorithm": "cycles", "sources": [name(5), name(900)], "max_length": 4, "members": true,
               "edge_where": "memo <> 'm1'"}),
        json!({"algorithm": "scc", "where": town, "edge_where": week}),
        json!({"algorithm": "triangles", "where": town, "edge_where": "amount * 2 > 300"}),
        json!({"algorithm": "leiden", "where": town, "weight": "amount"}),
        json!({"algorithm": "pagerank", "where": town, "weight": "amount", "edge_where": week}),
        json!({"algorithm": "sssp", "where": town, "sources": [name(1250)], "weight": "amount"}),
    ]);
    jobs
}

/// Jobs that share passes, or that must give up their neighbourhoods.
fn other_jobs(name: Name) -> Vec<Json> {
    let search = |(number, direction): (u64, _)| {
        json!({"algorithm": "bfs", "sources": [name(40 + 999 * number)], "max_depth": number % 3, "paths": true,
               "direction": direction, "stop_where": "score = 1", "edge_where": format!("amount > {}", 50 * number)})
    };
    let mut jobs = Vec::from_iter((0..6).zip(["out", "in", "both"].into_iter().cycle()).map(search));
    jobs.extend([
        json!({"algorithm": "bfs", "sources": [name(60)], "max_depth": 2}),
        json!({"algorithm": "bfs", "sources": [name(80)], "max_depth": 3, "where": "score > 1", "missing_sources": "skip"}),
        json!({"algorithm": "bfs", "sources": [name(90)], "max_depth": 2, "where": "score > 1", "missing_sources": "skip",
               "edge_where": "ts < TIMESTAMP '2026-03-20 00:00:00'"}),
        json!({"algorithm": "cycles", "sources": [name(70)], "max_length": 5}),
        json!({"algorithm": "kcore", "where": "town = 3", "edge_where": "day < DATE '2026-03-20'"}),
        json!({"algorithm": "betweenness", "where": "town = 4", "samples": 5, "seed": 1, "edge_where": "amount > 90"}),
        json!({"algorithm": "temporal_reach", "sources": [name(HUB)], "time": "ts", "max_depth": 2}),
        json!({"algorithm": "temporal_reach", "sources": [name(8)], "time": "day", "ties": true}),
    ]);
    jobs
}

/// What the pass of each of the last so many jobs has sent.
pub fn bytes_sent(fixture: &Fixture, jobs: usize) -> Result<Vec<u64>> {
    let sent = |id| {
        let report: Json = fixture.command(&format!("report {id}")).json()?;
        report["bytes_sent"].as_u64().with_context(|| report.to_string())
    };
    fixture.cluster.jobs()?.iter().rev().take(jobs).rev().map(|job| sent(job.id)).collect()
}

#[test]
fn jobs_that_get_to_few_vertices_give_the_references_answers_and_send_little() -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --threads 1")?;
    for (graph, name) in NAMES {
        let small = small_jobs(name);
        let jobs = [other_jobs(name), small.clone()].concat();
        fixture.load_and_verify(
            graph,
            &write_payments(&fixture, name)?,
            COLUMNS,
            &jobs,
            ["--groups 2", "--groups 1"],
        )?;
        let near = bytes_sent(&fixture, small.len())?;
        let communities =
            || fixture.command(&format!("result {} --top 999", fixture.job("whole")?.id)).json::<Json>();
        let mut leiden = small.iter().find(|job| job["algorithm"] == "leiden").context("no leiden")?.clone();
        leiden["name"] = "whole".into();
        fixture.submit(graph, std::slice::from_ref(&leiden))?.words("--wait --groups 1").succeed()?;
        let near_communities = communities()?;
        fixture
            .submit(graph, &[&[leiden], &small[..]].concat())?
            .words("--wait --groups 1 --no-sharing")
            .succeed()?;
        assert_eq!(communities()?, near_communities);
        for ((job, near), whole) in small.iter().zip(near).zip(bytes_sent(&fixture, small.len())?) {
            // On the whole graph a job without values is sent only a bit for each edge, which is as little as this.
            let has_values = job.get("time").or(job.get("weight")).is_some();
            assert!(near < whole || !has_values, "{job} sent {near} bytes, and {whole} on the whole graph");
        }
    }
    Ok(())
}

#[test]
fn a_flawed_row_fails_a_job_however_far_it_is_from_the_sources() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let chain =
        String::from_iter((0..5000).map(|id| format!("{id},{},{id},{}\n", id + 1, 20260301 + id % 9)));
    let edges = fixture.write("edges.csv", format!("src,dst,n,d\n{chain}7,8,{},20260302\n", i64::MAX))?;
    fixture.command("load g --edge-columns n,d").path("--edges", edges).succeed()?;
    let run = |job: Json| Ok::<_, anyhow::Error>(fixture.submit("g", &[job])?.arg("--wait"));
    run(json!({"algorithm": "bfs", "sources": [100], "max_depth": 2, "edge_where": "n > 0"}))?.succeed()?;
    run(json!({"algorithm": "bfs", "sources": [100], "max_depth": 2, "edge_where": "n + 1 > 0"}))?
        .fail(&["overflows"])?;
    run(json!({"algorithm": "cycles", "sources": [100], "max_length": 3, "time": "d", "window": 2}))?
        .fail(&["spell dates"])?;
    Ok(())
}

/// How many nodes have said that they have built timelines.
fn nodes_with_timelines(fixture: &Fixture) -> Result<usize> {
    let has_built = |log: PathBuf| fs::read_to_string(log).is_ok_and(|it| it.contains("timelines are built"));
    Ok(fixture
        .cluster
        .status()?
        .nodes
        .iter()
        .filter(|node| has_built(fixture.cluster.dir().join(format!("logs/{}.log", node.id))))
        .count())
}

#[test]
fn the_rows_at_some_accounts_are_the_same_before_and_after_timelines_are_built_and_nodes_die() -> Result<()> {
    for (graph, name) in NAMES {
        let fixture = Fixture::start("--nodes 3 --threads 1")?;
        let [edges, _] = write_payments(&fixture, name)?;
        fixture.command(&format!("load {graph} {COLUMNS}")).path("--edges", edges).succeed()?;
        let named = [500, 501, 503, 9000, HUB];
        let ids = Vec::from_iter(named.map(|id| bare(name(id)))).join(",");
        let third = name(503).to_string().replace('"', "'");
        type Test<'a> = &'a dyn Fn([bool; 2], u64) -> bool;
        let early = |row| day(row).is_some_and(|day| day < 3);
        let questions: [(&str, String, Test); 4] = [
            ("--at", "ts < TIMESTAMP '2026-03-03 00:00:00'".into(), &|[src, dst], row| {
                (src || dst) && early(row)
            }),
            ("--at", "amount >= 880 OR ts IS NULL".into(), &|[src, dst], row| {
                (src || dst) && (amount(row) >= 880 || day(row).is_none())
            }),
            ("--among", "amount >= 0".into(), &|[src, dst], _| src && dst),
            ("--among", format!("src <> {third}"), &|[src, dst], row| src && dst && ends(row)[0] != 503),
        ];
        let ask_all = || {
            let ask = |(flag, filter, passes): &(&str, String, Test)| {
                let command = fixture.command(&format!("edges {graph} {flag} {ids}"));
                let rows: Vec<Json> = command.arg("--edge-where").arg(filter).json()?;
                let spelled = |row: &Json| {
                    format!("{} {} {:.2}", row["src"], row["dst"], row["amount"].as_f64().unwrap_or(-1.0))
                };
                let mut got = Vec::from_iter(rows.iter().map(spelled));
                let wanted = (0..ROWS).filter(|&row| passes(ends(row).map(|it| named.contains(&it)), row));
                let spelled = |row| {
                    format!("{} {} {}.{:02}", name(ends(row)[0]), name(ends(row)[1]), amount(row), row % 100)
                };
                let mut wanted = Vec::from_iter(wanted.map(spelled));
                got.sort();
                wanted.sort();
                ensure!(
                    got == wanted && !got.is_empty(),
                    "{flag} {filter}: {} rows, not {}",
                    got.len(),
                    wanted.len()
                );
                Ok(rows)
            };
            questions.iter().map(ask).collect::<Result<Vec<_>>>()
        };
        let first = ask_all()?;
        eventually(|| {
            ensure!(ask_all()? == first && nodes_with_timelines(&fixture)? == 3);
            Ok(())
        })?;
        assert!(ask_all()? == first);
        fixture.cluster.status()?.nodes[1].signal("KILL")?;
        assert!(ask_all()? == first && ask_all()? == first);
    }
    Ok(())
}

#[test]
fn a_small_result_of_a_large_graph_is_downloaded_whole() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let names: [fn(i64) -> Id; 2] = [|id| Id::Int(-7 * id), |id| Id::Text(format!("account-{id}"))];
    for (graph, name) in ["integers", "strings"].into_iter().zip(names) {
        let sample = Sample::grid(280).renamed(name);
        fixture.load(graph, &sample, "")?;
        let jobs = [0, 3]
            .map(|hops| json!({"algorithm": "bfs", "sources": [name(9)], "max_depth": hops, "paths": true}));
        fixture.check(graph, &sample.reference(), &jobs, "")?;
    }
    Ok(())
}

/// Aggregates and degrees, of some `sources` or of all vertices.
fn totals(sources: &Json) -> Vec<Json> {
    let early = "ts < TIMESTAMP '2026-03-12 00:00:00'";
    let values = json!({"n": "count(*)", "paid": "sum(amount)", "last": "max(ts)", "spread": "stddev(amount)",
        "alike": "sum(other.town = self.town)", "by_score": "avg(amount * other.score)", "ticks": "min(tick)",
        "cards": "count(*) FILTER (WHERE memo = 'm1')", "to": "count(dst)"});
    let of_neighbours = json!({"n": "count(*)", "score": "sum(other.score)", "own": "max(self.score)"});
    let mut jobs = vec![
        json!({"algorithm": "degree", "weight": "amount"}),
        json!({"algorithm": "degree", "edge_where": format!("{early} OR tick > 10"), "where": "score > 0"}),
        json!({"algorithm": "degree", "weight": "amount", "edge_where": "src < dst"}),
        json!({"algorithm": "aggregate", "values": {"paid": "sum(amount)"}, "edge_where": early}),
    ];
    for direction in ["out", "in", "both"] {
        jobs.extend([
            json!({"algorithm": "aggregate", "direction": direction, "values": values, "edge_where": early}),
            json!({"algorithm": "aggregate", "direction": direction, "values": of_neighbours, "over": "neighbours",
                   "edge_where": "amount > 100", "where": "score <> 3"}),
        ]);
    }
    for job in jobs.iter_mut().filter(|_| !sources.is_null()) {
        job[if sources.is_string() { "sources_where" } else { "sources" }] = sources.clone();
        job["missing_sources"] = "skip".into();
    }
    jobs
}

#[test]
fn totals_are_the_references_from_timelines_and_from_the_stored_rows() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    for (graph, name) in NAMES {
        let sources =
            [json!([name(500), name(501), name(HUB), name(HUB - 1)]), json!("town = 9"), Json::Null];
        let jobs = Vec::from_iter(sources.iter().flat_map(totals));
        let flags = ["--groups 1 --no-sharing", "--groups 1"];
        fixture.load_and_verify(graph, &write_payments(&fixture, name)?, COLUMNS, &jobs, flags)?;
        let own_sums = jobs
            .iter()
            .zip(bytes_sent(&fixture, jobs.len())?)
            .rfind(|(job, _)| job["values"] == json!({"paid": "sum(amount)"}));
        assert!(own_sums.is_some_and(|(_, bytes)| bytes < ACCOUNTS / 4), "{own_sums:?}");
    }
    Ok(())
}

#[test]
fn only_the_rows_at_its_sources_can_fail_a_job_of_totals() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let edges = fixture.write("edges.csv", format!("src,dst,n\n1,2,5\n2,3,7\n3,4,-1\n5,6,{}\n", i64::MAX))?;
    fixture.command("load g --edge-columns n").path("--edges", edges).succeed()?;
    let sum =
        |direction| json!({"algorithm": "aggregate", "direction": direction, "values": {"x": "sum(n + 1)"}});
    let cases = [
        (json!({"algorithm": "degree", "weight": "n"}), 2, 4, "from 3 to 4"),
        (json!({"algorithm": "degree", "edge_where": "n + 1 > 0"}), 2, 6, "overflow"),
        (sum("out"), 6, 5, "overflow"),
        (sum("both"), 4, 6, "overflow"),
    ];
    for flags in ["--wait", "--wait --no-sharing"] {
        for (mut job, clear, flawed, complaint) in cases.clone() {
            job["sources"] = json!([clear]);
            fixture.submit("g", std::slice::from_ref(&job))?.words(flags).succeed()?;
            job["sources"] = json!([flawed]);
            fixture.submit("g", &[job])?.words(flags).fail(&[complaint])?;
        }
    }
    Ok(())
}

#[test]
fn a_node_that_is_sent_values_again_and_again_keeps_the_rows_instead() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    let ends = |row: u64| format!("{},{}", noise(2 * row) % 2000, noise(2 * row + 1) % 2000);
    let rows =
        String::from_iter((0..200_000).map(|row| format!("{},{},{}\n", ends(row), amount(row), row % 97)));
    let tables = [
        fixture.write("edges.csv", format!("src,dst,amount,t\n{rows}"))?,
        fixture.write("ids.csv", "id\n0\n")?,
    ];
    let job = |n: u64| match n % 2 {
        0 => {
            json!({"algorithm": "sssp", "sources": [n], "weight": "amount / 7", "edge_where": format!("t > {n}")})
        }
        _ => json!({"algorithm": "temporal_reach", "sources": [n], "time": "t"}),
    };
    let jobs = Vec::from_iter((0..6).map(job));
    fixture.load_and_verify("g", &tables, "--edge-columns amount,t", &jobs, ["--groups 1", "--groups 1"])?;
    let with_copies = bytes_sent(&fixture, jobs.len())?;
    fixture.submit("g", &jobs)?.words("--wait --groups 1 --no-sharing").succeed()?;
    for (with, without) in with_copies.into_iter().zip(bytes_sent(&fixture, jobs.len())?) {
        assert!(with + 500_000 < without, "{with} bytes with copies, and {without} without");
    }
    Ok(())
}

#[test]
fn timelines_keep_to_the_memory_limit_at_a_hub_and_when_a_node_dies() -> Result<()> {
    for (limit, has_room) in [(96, false), (256, true)] {
        let fixture = Fixture::start(&format!("--nodes 3 --threads 2 --memory {limit}MiB"))?;
        let payment = |row: u64| match row % 3 {
            0 => format!("{},{},{row},{}\n", 1 + row % 50_000, 1 + noise(row) % 50_000, amount(row)),
            _ => format!("{},0,{row},{}\n", 1 + row % 50_000, amount(row)),
        };
        let rows = String::from_iter((0..1_500_000).map(payment));
        let tables = [
            fixture.write("edges.csv", format!("src,dst,t,amount\n{rows}"))?,
            fixture.write("ids.csv", "id\n0\n")?,
        ];
        let jobs = [0, 7].map(|source| {
            [
                json!({"algorithm": "degree", "sources": [source], "weight": "amount"}),
                json!({"algorithm": "bfs", "sources": [source], "max_depth": 2, "direction": "in", "edge_where": "t < 900"}),
                json!({"algorithm": "temporal_reach", "sources": [source], "time": "t", "max_depth": 2, "direction": "in"}),
            ]
        });
        fixture.load_and_verify(
            "g",
            &tables,
            "--edge-columns amount,t",
            jobs.as_flattened(),
            ["--groups 1"; 2],
        )?;
        assert_eq!(nodes_with_timelines(&fixture)? == 3, has_room, "in {limit} MiB");

        let nodes = fixture.cluster.status()?.nodes;
        let is_within_limit =
            |node: &phantom_harness::Process| Ok::<_, anyhow::Error>(node.peak_memory()? >> 20 < limit);
        assert!(is_within_limit(&nodes[0])?);
        let before: Vec<Json> = fixture.command("edges g --at 0,7").arg("--edge-where=t < 900").json()?;
        nodes[0].signal("KILL")?;
        fixture.submit("g", jobs.as_flattened())?.path("--out", fixture.path("after")).succeed()?;
        let verify = fixture.command("verify --edge-columns amount,t").arg(fixture.path("jobs.jsonl"));
        verify.path("--edges", &tables[0]).path("--results", fixture.path("after")).succeed()?;
        assert_eq!(
            fixture.command("edges g --at 0,7").arg("--edge-where=t < 900").json::<Vec<Json>>()?,
            before
        );
        assert!(before.len() >= 600 && is_within_limit(&nodes[1])? && is_within_limit(&nodes[2])?);
    }
    Ok(())
}

#[test]
fn a_snapshot_of_several_segments_has_timelines_and_right_answers() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    fs::create_dir(fixture.path("days"))?;
    let write_day = |day: u64| {
        let rows = (30_000 * day..30_000 * (day + 1)).map(|row| {
            // Most pairs pay every day, so that the old placement is kept.
            let [src, dst] = ends(if row % 50 == 0 { row } else { row % 30_000 });
            format!("{src},{dst},{},{row}\n", amount(row))
        });
        fixture.write(&format!("days/{day}.csv"), format!("src,dst,amount,t\n{}", String::from_iter(rows)))
    };
    let columns = "--edge-columns amount,t";
    let first = write_day(0)?;
    write_day(1)?;
    fixture.command(&format!("load old {columns}")).path("--edges", fixture.path("days")).succeed()?;
    fs::remove_file(first)?;
    write_day(2)?;
    let load = fixture.command(&format!("load new --like old {columns}"));
    let graph: Json = load.path("--edges", fixture.path("days")).json()?;
    assert!(graph["reused"]["input_bytes"].as_u64() > Some(0), "{graph}");

    let sources = json!([5, 700, 9000]);
    let mut jobs = vec![
        json!({"algorithm": "temporal_reach", "sources": sources, "time": "t", "max_depth": 3, "paths": true}),
        json!({"algorithm": "degree", "sources": sources, "weight": "amount", "edge_where": "t > 40000"}),
    ];
    jobs.extend(
        (0..8).map(|n| json!({"algorithm": "sssp", "sources": [5], "weight": format!("amount + {n}")})),
    );
    fixture.submit("new", &jobs)?.words("--groups 1").path("--out", fixture.path("out")).succeed()?;
    let verify = fixture.command(&format!("verify {columns}")).arg(fixture.path("jobs.jsonl"));
    verify.path("--edges", fixture.path("days")).path("--results", fixture.path("out")).succeed()?;
    assert_eq!(nodes_with_timelines(&fixture)?, 3);
    Ok(())
}
