//! `edge_where` on every algorithm.

use anyhow::{Result, ensure};
use serde_json::{Value as Json, json};

use crate::aggregates::payments;
use crate::fixture::Fixture;
use crate::samples::noise;

fn every_algorithm() -> Vec<Json> {
    let some = "score = 7";
    vec![
        json!({"algorithm": "bfs", "sources_where": some, "paths": true, "stop_where": "score = 3"}),
        json!({"algorithm": "cc"}),
        json!({"algorithm": "kcore"}),
        json!({"algorithm": "pagerank"}),
        json!({"algorithm": "pagerank", "direction": "both"}),
        json!({"algorithm": "pagerank", "direction": "both", "weight": "1"}),
        json!({"algorithm": "pagerank", "direction": "in", "weight": "1 + (src > dst)", "tolerance": 1e-5}),
        json!({"algorithm": "betweenness", "samples": 20}),
        json!({"algorithm": "communities"}),
        json!({"algorithm": "leiden"}),
        json!({"algorithm": "scc"}),
        json!({"algorithm": "triangles"}),
        json!({"algorithm": "cycles", "max_length": 4, "members": true}),
        json!({"algorithm": "degree"}),
        json!({"algorithm": "aggregate", "values": {"around": "avg(other.score)"}}),
        json!({"algorithm": "summary", "by": "score", "values": {"size": "count(*)"}}),
    ]
}

#[test]
fn every_algorithm_sees_only_the_edges_that_pass_with_or_without_edge_columns() -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --threads 1")?;
    let integer: fn(u64) -> String = |id| id.to_string();
    let string: fn(u64) -> String = |id| format!("account-{id}");
    let columns = "--edge-columns amount,kind";
    for (graph, name, columns, filters) in [
        ("a", integer, columns, ["amount > 800", "kind = 'wire' AND src + dst > 150", "FALSE"]),
        ("b", string, columns, ["amount > 870", "src < dst OR amount IS NULL", "dst <> 'account-0'"]),
        ("c", string, "", ["src >= dst", "src BETWEEN 'account-2' AND dst OR dst < 'account-11'", "TRUE"]),
    ] {
        let mut jobs = Vec::new();
        for (number, filter) in [filters[0]].into_iter().chain(filters).enumerate() {
            for mut job in every_algorithm() {
                job["edge_where"] = json!(filter);
                job["where"] = json!((number % 2 == 0).then_some("score > 1"));
                jobs.push(job);
            }
        }
        let flags = ["--groups 1 --checkpoint-every 9", "--groups 2"];
        fixture.load_and_verify(graph, &payments(&fixture, name)?, columns, &jobs, flags)?;
    }
    Ok(())
}

#[test]
fn paths_keep_to_the_window_and_a_bad_filter_or_weight_fails_only_its_job() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let rows = "src,dst,amount\n1,3,1\n1,2,5\n2,3,5\n3,1,5\n2,1,1\n3,4,9000000000000000000\n";
    let edges = fixture.write("edges.csv", rows)?;
    fixture.command("load g --edge-columns amount").path("--edges", edges).succeed()?;
    let mut jobs = vec![
        json!({"name": "near", "algorithm": "bfs", "sources": [1], "paths": true, "edge_where": "amount > 1"}),
        json!({"name": "ring", "algorithm": "cycles", "max_length": 5, "edge_where": "amount > 1"}),
        json!({"name": "negative", "algorithm": "pagerank", "weight": "5 - amount"}),
        json!({"name": "unknown", "algorithm": "cc", "edge_where": "fee > 0"}),
    ];
    for algorithm in ["kcore", "pagerank", "scc"] {
        for (name, filter) in [(algorithm.to_owned(), "TRUE"), (format!("{algorithm}-within"), "id < 4")] {
            jobs.push(json!({"name": name, "algorithm": algorithm, "where": filter, "edge_where": "amount * 2 > 3"}));
        }
    }
    fixture.submit("g", &jobs)?.arg("--wait").fail(&[])?;
    for job in &jobs {
        let name = job["name"].as_str().unwrap_or_default();
        let cause = match name {
            "negative" => Some("from 3 to 4"),
            "unknown" => Some("`fee`"),
            "kcore" | "pagerank" | "scc" => Some("overflow"),
            _ => None,
        };
        let error = fixture.job(name)?.error;
        let is_right =
            cause.map_or(error.is_none(), |cause| error.as_ref().is_some_and(|it| it.contains(cause)));
        ensure!(is_right, "{name}: {error:?}");
    }
    for (name, vertex) in [("near", 3), ("ring", 1)] {
        let path: Json =
            fixture.command(&format!("result {} --path-to {vertex}", fixture.job(name)?.id)).json()?;
        ensure!(path.as_array().map(Vec::len) == Some(3), "{name}: {path}");
    }
    Ok(())
}

#[test]
fn jobs_whose_filters_keep_few_edges_give_the_references_answers() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 2")?;
    // Pairs have several rows, many have twins, and one has more rows than a chunk.
    let ends = |row: u64| match row {
        ..70_000 => [1, 2],
        _ => [noise(row / 3) % 1500, (noise(row / 3) % 1500 + 1460 + noise(row / 2 + 9) % 80) % 1500],
    };
    let payment = |row: u64| {
        format!("{},{},{},{}\n", ends(row)[0], ends(row)[1], noise(row + 1) % 1000, noise(row + 2) % 100)
    };
    let tables = [
        fixture.write(
            "edges.csv",
            format!("src,dst,amount,t\n{}", String::from_iter((0..220_000).map(payment))),
        )?,
        fixture.write("ids.csv", "id\n0\n")?,
    ];
    let sources = "id % 50 = 1";
    let kinds = [
        json!({"algorithm": "sssp", "sources_where": sources, "weight": "amount"}),
        json!({"algorithm": "temporal_reach", "sources_where": sources, "time": "t", "paths": true}),
        json!({"algorithm": "cycles", "max_length": 4, "time": "t", "window": 30, "members": true}),
        json!({"algorithm": "leiden", "weight": "amount", "where": "id % 9 > 0"}),
        json!({"algorithm": "pagerank", "weight": "amount"}),
        json!({"algorithm": "pagerank", "direction": "both", "weight": "amount"}),
        json!({"algorithm": "pagerank"}),
        json!({"algorithm": "kcore"}),
        json!({"algorithm": "cc"}),
    ];
    let mut jobs = Vec::new();
    for mut job in kinds {
        for filter in ["amount > 970", "amount > 950 AND t < 60", "amount > 2000"] {
            job["edge_where"] = filter.into();
            jobs.push(job.clone());
        }
    }
    fixture.load_and_verify(
        "g",
        &tables,
        "--edge-columns amount,t",
        &jobs,
        ["--groups 1 --no-sharing", "--groups 1"],
    )
}

#[test]
fn weighted_pageranks_of_wide_windows_share_a_pass_in_which_one_fails_alone() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 2")?;
    // Half of the pairs have several rows, one has more than a chunk, and only the last window has the negative amount.
    let payment = |row: u64| {
        let pair = if row.is_multiple_of(2) { row } else { row / 8 * 8 + 1 };
        let [src, dst] = if row < 70_000 { [1, 2] } else { [noise(pair) % 1500, noise(pair + 9) % 1500] };
        format!("{src},{dst},{},{}\n", noise(row + 1) % 1000, noise(row + 2) % 100)
    };
    let rows = String::from_iter((0..220_000).map(payment));
    let tables = [
        fixture.write("edges.csv", format!("src,dst,amount,t\n{rows}3,4,-1,200\n"))?,
        fixture.write("ids.csv", "id\n0\n")?,
    ];
    let job = |(number, filter): (usize, &str)| json!({"name": format!("window-{number}"), "algorithm": "pagerank", "weight": "amount", "edge_where": filter});
    let filters = ["t BETWEEN 40 AND 99", "t < 60", "t < 80 AND src <> 5", "t = 7", "t < 0", "t > 20"];
    let jobs = Vec::from_iter(filters.into_iter().enumerate().map(job));
    let sound = &jobs[..jobs.len() - 1];
    fixture.load_and_verify("g", &tables, "--edge-columns amount,t", sound, ["--groups 1"; 2])?;
    fixture.submit("g", &jobs)?.words("--groups 1 --wait").fail(&["1 of 6", "window-5", "from 3 to 4"])?;
    Ok(())
}
