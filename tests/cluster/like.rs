//! `load --like` saves the search for a placement and the reading of unchanged files, and changes nothing else.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use anyhow::Result;
use serde_json::Value as Json;

use crate::fixture::Fixture;

#[test]
fn a_night_that_keeps_a_placement_has_right_answers_and_needs_nothing_of_the_old_snapshot() -> Result<()> {
    for ids in ["", "--string-ids"] {
        let fixture = Fixture::start("--nodes 4 --threads 1")?;
        let folder = fixture.path("night");
        let tables = |words: &str| {
            fixture
                .command(words)
                .path("--edges", folder.join("edges"))
                .path("--vertices", folder.join("vertices"))
        };
        let load = |night: u32, like: &str| {
            let generate = format!("generate --model payments --edges 1400000 --night {night} {ids}");
            fixture.command(&generate).path("--out", &folder).succeed()?;
            tables(&format!("load night-{night} --like {like}")).json::<Json>()
        };
        let first = load(0, "never")?;
        assert!(first["by_community"] == true && first["reused"]["placement"] == false);
        assert!(first["warnings"][0].as_str().is_some_and(|warning| warning.contains("never")), "{first}");

        // The old ids are fetched from their other holder, and the shards stay as they were.
        let second = load(1, "night-0")?;
        fixture.cluster.status()?.nodes[1].signal("KILL")?;
        let third = load(2, "night-1")?;
        for graph in [second, third] {
            assert!(graph["reused"]["placement"] == true && graph["warnings"][0].is_null(), "{graph}");
        }

        fixture.command("rm --graph night-0").succeed()?;
        fixture.command("rm --graph night-1").succeed()?;
        let jobs = std::fs::read_to_string(folder.join("jobs.jsonl"))?;
        let jobs = fixture.write("some.jsonl", Vec::from_iter(jobs.lines().step_by(10)).join("\n"))?;
        fixture.command("submit night-2").arg(&jobs).path("--out", fixture.path("out")).succeed()?;
        tables("verify").arg(&jobs).path("--results", fixture.path("out")).succeed()?;
    }
    Ok(())
}

#[test]
fn a_sliding_window_skips_its_old_days_through_the_loss_of_a_machine_and_of_the_last_night() -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --threads 1")?;
    let mut sizes = Vec::new();
    // The first night's segment stays half alive, so all that has been read before is inherited.
    for day in 0..9 {
        let row = |row: u64| format!("a{},a{},{}\n", row % 500 + 40 * day, row * row % 503, row % 90);
        let text = format!("src,dst,amount\n{}", String::from_iter((0..3000).map(row)));
        sizes.push(text.len());
        std::fs::create_dir_all(fixture.path(&format!("payments/day={day}")))?;
        fixture.write(&format!("payments/day={day}/0.csv"), text)?;
    }
    let job = r#"{"name": "sent", "algorithm": "degree", "weight": "amount"}"#;
    let jobs = fixture.write("jobs.jsonl", job)?;
    for night in 0..4 {
        let table = |words: &str| {
            let command = fixture.command(&format!("{words} --edge-columns amount --edge-where"));
            command
                .arg(format!("day >= {night} AND day < {}", night + 6))
                .path("--edges", fixture.path("payments"))
        };
        if night == 2 {
            fixture.cluster.status()?.nodes[1].signal("KILL")?;
        }
        let graph = table(&format!("load night-{} --like night-{night}", night + 1)).json::<Json>()?;
        let skipped: usize = sizes[night..night + 5].iter().filter(|_| night > 0).sum();
        assert_eq!(graph["reused"]["input_bytes"], skipped, "{graph}");
        if night > 0 {
            fixture.command(&format!("rm --graph night-{night}")).succeed()?;
        }
        let out = fixture.path(&format!("out-{night}"));
        fixture.command(&format!("submit night-{}", night + 1)).arg(&jobs).path("--out", &out).succeed()?;
        table("verify").arg(&jobs).path("--results", &out).succeed()?;
    }
    Ok(())
}

#[test]
fn a_value_that_a_fresh_load_refuses_is_refused_in_a_file_that_has_not_changed() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    for (day, risk) in [(1, "unknown"), (2, "7")] {
        std::fs::create_dir_all(fixture.path(&format!("payments/day={day}")))?;
        fixture.write(&format!("payments/day={day}/0.csv"), format!("src,dst,risk\n{day},9,{risk}\n"))?;
    }
    let load = |words: &str, filter: &str| {
        fixture
            .command(&format!("load {words} --edge-where"))
            .arg(filter)
            .path("--edges", fixture.path("payments"))
    };
    load("monday", "day = 1").succeed()?;
    for like in ["", "--like monday"] {
        let outcome = load(&format!("tuesday --type risk=integer {like}"), "day = 1 OR risk > 5").succeed();
        assert!(outcome.is_err_and(|error| format!("{error:#}").contains("unknown")), "{like}");
    }
    Ok(())
}

/// Each day has accounts of its own, and pairs that all days have.
fn write_day(fixture: &Fixture, day: u64) -> Result<()> {
    let row = |row: u64| {
        let payer = row % 700 + if row.is_multiple_of(3) { 0 } else { 700 * day };
        format!("a{payer},a{},{},{}\n", row * row % 503, 1 + row % 90, 1000 * day + row % 997)
    };
    let rows = String::from_iter((0..4000 - 500 * day).map(row));
    std::fs::create_dir_all(fixture.path(&format!("payments/day={day}")))?;
    fixture.write(&format!("payments/day={day}/0.csv"), format!("src,dst,amount,ts\n{rows}")).map(drop)
}

#[test]
fn snapshots_that_share_segments_answer_as_fresh_ones_whichever_is_removed_and_whichever_machine_is_lost()
-> Result<()> {
    let fixture = Fixture::start("--nodes 4 --threads 2")?;
    (0..6).try_for_each(|day| write_day(&fixture, day))?;
    let table = |words: &str, night: u64| {
        let command = fixture.command(&format!("{words} --edge-columns amount,ts --edge-where"));
        command
            .arg(format!("day >= {night} AND day < {}", night + 4))
            .path("--edges", fixture.path("payments"))
    };
    table("load night-0", 0).succeed()?;
    for night in 1..3 {
        let graph: Json = table(&format!("load night-{night} --like night-{}", night - 1), night).json()?;
        assert!(graph["reused"]["input_bytes"].as_u64() > Some(0), "{graph}");
    }
    let [shared, fresh] = ["night-2", "fresh"];
    let counts = |graph: Json| ["vertices", "edges", "rows", "self_loops"].map(|count| graph[count].clone());
    assert_eq!(counts(table("load fresh", 2).json()?), counts(table("load night-2", 2).json()?));
    let rows_at = |name: &str| {
        let rows: Vec<Json> = fixture.command(&format!("edges {name} --at a0,a1,a3,a2101,a4,a701")).json()?;
        let mut rows = Vec::from_iter(rows.iter().map(Json::to_string));
        rows.sort();
        anyhow::Ok(rows)
    };
    assert!(rows_at(shared)? == rows_at(fresh)? && rows_at(fresh)?.len() > 50);

    let jobs = fixture.write(
        "jobs.jsonl",
        r#"{"name": "sent", "algorithm": "degree", "weight": "amount"}
           {"name": "parts", "algorithm": "cc", "edge_where": "amount > 85 AND src <> 'a3'"}
           {"name": "ranks", "algorithm": "pagerank", "weight": "amount"}
           {"name": "spread", "algorithm": "temporal_reach", "sources": ["a1", "a9"], "time": "ts"}"#,
    )?;
    let check = |night: u64, flags: &str| {
        let out = fixture.path(&format!("out-{night}{}", flags.len()));
        fixture.command(&format!("submit night-{night} {flags}")).arg(&jobs).path("--out", &out).succeed()?;
        table("verify", night).arg(&jobs).path("--results", &out).succeed()
    };
    fixture.command("rm --graph night-1").succeed()?;
    check(0, "--groups 1")?;
    fixture.command("rm --graph night-0").succeed()?;
    check(2, "--groups 2")?;
    fixture.cluster.down()?;
    fixture.cluster.up()?;
    fixture.cluster.status()?.nodes[2].signal("KILL")?;
    check(2, "--no-sharing").map(drop)
}

/// A day on which each of 40,000 accounts pays `payments` times, to one of the 50 that `payee` names.
fn write_towns(fixture: &Fixture, day: u64, payments: u64, payee: fn(u64, u64) -> u64) -> Result<()> {
    const ACCOUNTS: u64 = 40_000;
    let rows = (0..payments * ACCOUNTS).map(|row| {
        let luck = BuildHasherDefault::<DefaultHasher>::default().hash_one((day, row));
        format!("{},{}\n", row % ACCOUNTS, payee(row % ACCOUNTS, luck % 50))
    });
    std::fs::create_dir_all(fixture.path("payments"))?;
    fixture.write(&format!("payments/{day}.csv"), format!("src,dst\n{}", String::from_iter(rows))).map(drop)
}

/// Loads the payments like an `earlier` snapshot, and checks answers that depend on every row.
fn load_and_verify(fixture: &Fixture, name: &str, earlier: &str) -> Result<Json> {
    let table = |words: &str| fixture.command(words).path("--edges", fixture.path("payments"));
    let graph = table(&format!("load {name} --like {earlier}")).json()?;
    let jobs = r#"{"name": "paid", "algorithm": "degree"}
                  {"name": "ranks", "algorithm": "pagerank"}"#;
    let (jobs, out) = (fixture.write("jobs.jsonl", jobs)?, fixture.path(name));
    fixture.command(&format!("submit {name}")).arg(&jobs).path("--out", &out).succeed()?;
    table("verify").arg(&jobs).path("--results", &out).succeed()?;
    Ok(graph)
}

fn assert_took_nothing(graph: &Json, reason: &str) {
    assert!(graph["reused"]["input_bytes"] == 0 && graph["reused"]["placement"] == false, "{graph}");
    assert!(graph["warnings"][0].as_str().is_some_and(|warning| warning.contains(reason)), "{graph}");
}

#[test]
fn a_night_whose_placement_has_decayed_reads_all_files_and_is_placed_afresh() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let townsman = |payer, number| payer / 50 * 50 + number;
    write_towns(&fixture, 0, 15, townsman)?;
    assert_eq!(load_and_verify(&fixture, "monday", "never")?["by_community"], true);
    write_towns(&fixture, 1, 1, townsman)?;
    let kept = load_and_verify(&fixture, "tuesday", "monday")?;
    assert!(
        kept["reused"]["placement"] == true && kept["reused"]["input_bytes"].as_u64() > Some(0),
        "{kept}"
    );

    write_towns(&fixture, 2, 15, |payer, number| payer % 800 + number * 800)?;
    let afresh = load_and_verify(&fixture, "wednesday", "tuesday")?;
    assert_took_nothing(&afresh, "no longer keeps neighbours together");
    let rows = ["edges", "repeated_edges", "self_loops"].map(|count| afresh[count].as_u64());
    assert_eq!(rows.into_iter().sum::<Option<u64>>(), Some(31 * 40_000));
    assert_eq!(afresh["by_community"], true);
    Ok(())
}

#[test]
fn a_cluster_that_has_outgrown_the_shards_reads_all_files_once() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let townsman = |payer, number| payer / 50 * 50 + number;
    write_towns(&fixture, 0, 2, townsman)?;
    load_and_verify(&fixture, "monday", "never")?;
    fixture.command("up --nodes 6").path("--dir", fixture.cluster.dir()).succeed()?;
    write_towns(&fixture, 1, 1, townsman)?;
    assert_took_nothing(&load_and_verify(&fixture, "tuesday", "monday")?, "another number of nodes");
    let again = load_and_verify(&fixture, "wednesday", "tuesday")?;
    assert!(again["reused"]["input_bytes"].as_u64() > Some(0), "{again}");
    Ok(())
}
