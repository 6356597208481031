//! `load --like` saves the search for a placement and the reading of unchanged files, and changes nothing else.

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
    for day in 0..6 {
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
                .arg(format!("day >= {night} AND day < {}", night + 3))
                .path("--edges", fixture.path("payments"))
        };
        if night == 2 {
            fixture.cluster.status()?.nodes[1].signal("KILL")?;
        }
        let graph = table(&format!("load night-{} --like night-{night}", night + 1)).json::<Json>()?;
        let skipped: usize = sizes[night..night + 2].iter().filter(|_| night > 0).sum();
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
