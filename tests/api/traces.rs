//! Paths and rings with their payments, downloads through the coordinator, and what a result's footer names.

use std::time::Duration;
use std::{fs, thread};

use anyhow::Result;
use serde_json::{Value, json};

use crate::site::{Answer, Site};

const PAYMENTS: &str =
    "src,dst,amount,day\na,o'b,50,1\na,o'b,60,7\na,o'b,1,1\no'b,a,70,0\no'b,c,40,2\nc,a,30,3\n";

fn site_with_payments() -> Result<Site> {
    let site = Site::start("")?;
    fs::write(site.path("ledger.csv"), PAYMENTS)?;
    site.cluster
        .command("load p --edge-columns amount,day")
        .path("--edges", site.path("ledger.csv"))
        .succeed()?;
    Ok(site)
}

/// Runs a job of Ann's on the payments, and returns its id.
fn run(site: &Site, mut job: Value) -> Result<Value> {
    job["name"] = "n".into();
    Ok(site.run(&site.ann, "p", json!([job]))?["jobs"][0]["id"].take())
}

fn trace(site: &Site, job: &Value, to: &str) -> Result<Answer> {
    let request = json!({"key": "k", "to": to}).to_string();
    site.send(Some(&site.ann), "POST", &format!("/v1/jobs/{job}/trace?wait=60"), &request)
}

/// Each step's ends, and the values in its third column.
fn steps(answer: Answer) -> Result<Value> {
    let trace = answer.json()?;
    let step = |step: &Value| {
        let mut values = step["columns"][2]["values"].as_array().cloned().unwrap_or_default();
        values.sort_by_key(Value::as_i64);
        json!([step["from"], step["to"], values])
    };
    Ok(trace["steps"].as_array().map_or(trace.clone(), |steps| steps.iter().map(step).collect()))
}

#[test]
fn each_step_has_the_rows_that_the_job_could_take() -> Result<()> {
    let site = site_with_payments()?;
    let cases = [
        (json!({"algorithm": "bfs"}), "c", json!([["a", "o'b", [50, 60]], ["o'b", "c", [40]]])),
        (json!({"algorithm": "bfs"}), "a", json!([])),
        (json!({"algorithm": "bfs", "direction": "in"}), "o'b", json!([["a", "o'b", [70]]])),
        (json!({"algorithm": "bfs", "direction": "both"}), "o'b", json!([["a", "o'b", [50, 60, 70]]])),
        (
            json!({"algorithm": "temporal_reach", "time": "day"}),
            "c",
            json!([["a", "o'b", [50]], ["o'b", "c", [40]]]),
        ),
        (
            json!({"algorithm": "cycles", "time": "day", "max_length": 4}),
            "a",
            json!([["a", "o'b", [50]], ["o'b", "c", [40]], ["c", "a", [30]]]),
        ),
    ];
    let jobs = cases.len();
    for (mut job, to, expected) in cases {
        job["sources"] = json!(["a"]);
        job["edge_where"] = "amount >= 10 -- large".into();
        job["paths"] = (job["algorithm"] != "cycles").into();
        assert_eq!(steps(trace(&site, &run(&site, job.clone())?, to)?)?, expected, "{job}");
    }
    assert_eq!(site.cluster.jobs()?.len(), 1 + jobs, "the search for the ring has been left behind");
    Ok(())
}

#[test]
fn traces_that_wait_for_their_searches_keep_nobody_from_picking_rows() -> Result<()> {
    let site = &site_with_payments()?;
    let ring = run(site, json!({"algorithm": "cycles", "max_length": 3}))?;
    let path = &format!("/v1/jobs/{ring}/trace?wait=60");
    // The other machine can still be read, but no job starts on it alone.
    site.cluster.status()?.nodes[0].signal("KILL")?;
    thread::scope(|scope| {
        // There are four turns in all, and two for each caller.
        let callers = [&site.ann, &site.ann, &site.operator, &site.operator];
        let traces = Vec::from_iter(callers.into_iter().enumerate().map(|(key, token)| {
            let request = json!({"key": key.to_string(), "to": "a"}).to_string();
            scope.spawn(move || site.send(Some(token), "POST", path, &request))
        }));
        let all_wait = || !traces.iter().any(|trace| trace.is_finished());
        let searches = || anyhow::Ok(site.cluster.jobs()?.split_off(2));
        while searches()?.len() < traces.len() && all_wait() {
            thread::sleep(Duration::from_millis(50));
        }
        let rows = site.send(Some(&site.ann), "POST", &format!("/v1/jobs/{ring}/rows"), r#"{"top": 1}"#)?;
        assert_eq!(rows.status, 200, "{rows:?}");
        for search in searches()? {
            site.cluster.command(&format!("cancel {}", search.id)).succeed()?;
        }
        for trace in traces {
            let answer = trace.join().unwrap()?;
            assert!(answer.body.contains("cancelled"), "the rows came only after this wait: {answer:?}");
        }
        Ok(())
    })
}

#[test]
fn a_trace_shows_only_what_is_granted() -> Result<()> {
    let site = site_with_payments()?;
    let path = run(&site, json!({"algorithm": "bfs", "sources": ["c"], "paths": true}))?;
    let ring = run(&site, json!({"algorithm": "cycles", "max_length": 3}))?;
    site.cluster.command("grant * --user ann --except amount").succeed()?;
    for job in [&path, &ring] {
        let answer = trace(&site, job, "a")?.body;
        assert!(answer.contains("day") && !answer.contains("amount"), "{answer}");
    }
    site.cluster.command("revoke * --user ann").succeed()?;
    assert_eq!(steps(trace(&site, &path, "a")?)?, json!([["c", "a", []]]));
    assert_eq!(trace(&site, &ring, "a")?.status, 404);

    site.cluster.command("grant * --user ann").succeed()?;
    site.cluster.command("rm --graph p").succeed()?;
    site.cluster.command("load p --edge-columns day").path("--edges", site.path("ledger.csv")).succeed()?;
    assert_eq!(
        steps(trace(&site, &path, "a")?)?,
        json!([["c", "a", []]]),
        "these are another snapshot's rows"
    );
    Ok(())
}

#[test]
fn the_coordinator_hands_out_the_commands_own_file_but_no_large_one() -> Result<()> {
    let site = site_with_payments()?;
    let download = |job: &Value| site.send(Some(&site.ann), "GET", &format!("/v1/jobs/{job}/download"), "");
    let some_rows = run(&site, json!({"algorithm": "bfs", "sources": ["c"], "max_depth": 1, "paths": true}))?;
    for job in [&site.job["id"], &some_rows] {
        site.command(&site.ann, &format!("result {job}")).path("--out", site.path("out")).succeed()?;
        assert_eq!(download(job)?.body, String::from_utf8_lossy(&fs::read(site.path("out/result.parquet"))?));
    }
    fs::write(site.path("star.csv"), String::from_iter((1..130_000).map(|id| format!("0,{id}\n"))))?;
    site.cluster.command("load star").path("--edges", site.path("star.csv")).succeed()?;
    let values = Value::from_iter((0..32).map(|number| (format!("v{number}"), "count(*)")));
    let wide =
        site.run(&site.ann, "star", json!([{"name": "n", "algorithm": "aggregate", "values": values}]))?;
    let refusal = download(&wide["jobs"][0]["id"])?;
    assert!(refusal.status == 422 && refusal.body.contains("phantom result"), "{:.200}", refusal.body);
    Ok(())
}

#[test]
fn a_footer_names_the_question_and_the_sources_but_a_grantees_has_no_sources() -> Result<()> {
    let site = site_with_payments()?;
    let question = format!("amount > 7 -- {}", "x".repeat(2000));
    let job = |user| json!({"name": user, "user": user, "algorithm": "cc", "edge_where": question});
    site.run(&site.operator, "p", json!([job("ann"), job("label")]))?;
    site.cluster.command("export --batch 2 --join").path("--to", site.path("joined")).succeed()?;
    site.cluster.command("rm --graph p").succeed()?;
    site.cluster.command("export --batch 2").path("--to", site.path("tables")).succeed()?;
    site.command(&site.ann, "result 2").path("--out", site.path("hers")).succeed()?;
    for (words, out) in [("result 2", "for-her"), ("result 3", "whole"), ("result 3 --top 1", "top")] {
        site.cluster.command(words).path("--out", site.path(out)).succeed()?;
    }
    let open = ["tables/label", "whole", "top"];
    for folder in open.into_iter().chain(["joined", "tables/ann", "hers", "for-her"]) {
        let files = fs::read_dir(site.path(folder))?.map(|entry| fs::read(entry?.path()));
        let bytes = files.collect::<Result<Vec<_>, _>>()?.concat();
        let text = String::from_utf8_lossy(&bytes);
        assert!(text.contains(&question) && text.contains(r#""loaded_at":1"#), "{folder}");
        assert_eq!(text.contains("ledger.csv"), open.contains(&folder), "{folder}");
    }
    Ok(())
}
