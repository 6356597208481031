//! Weights and times on real processes: every type of time and id, a pair with more rows than a chunk, and bad input.

use std::path::PathBuf;

use anyhow::{Result, ensure};
use phantom_harness::Command;
use serde_json::{Value as Json, json};

use crate::fixture::Fixture;
use crate::samples::noise;

const COLUMNS: &str = "--edge-columns amount,ts,day,tick,memo";

/// Writes payments among 600 accounts. One pair has more rows than a chunk, and some times are missing.
fn write_payments(fixture: &Fixture, name: fn(u64) -> Json) -> Result<[PathBuf; 2]> {
    let bare = |id| name(id).to_string().replace('"', "");
    let account = |draw| bare(noise(draw) % 600 * (noise(draw + 7) % 600) / 600);
    let mut edges = "src,dst,amount,ts,day,tick,memo\n".to_owned();
    for row in 0..75_000 {
        let [src, dst] =
            if row < 5000 { [account(2 * row), account(2 * row + 1)] } else { [bare(1), bare(2)] };
        let [day, hour, minute] = [28, 24, 60].map(|range| noise(3 * row + range) % range);
        let day = format!("2026-03-{:02}", day + 1);
        let tick = [i64::MIN, i64::MAX].get(row as usize % 90).copied().unwrap_or(noise(row) as i64 % 50);
        let times =
            if row % 50 == 7 { ",,".into() } else { format!("{day} {hour:02}:{minute:02}:00,{day},{tick}") };
        edges += &format!("{src},{dst},{}.{:02},{times},m\n", noise(row) % 900, row % 100);
    }
    let vertices = String::from_iter((0..600).map(|id| format!("{},{}\n", bare(id), noise(id) % 10)));
    Ok([fixture.write("edges.csv", edges)?, fixture.write("vertices.csv", format!("id,score\n{vertices}"))?])
}

fn with_tables(command: Command, [edges, vertices]: &[PathBuf; 2]) -> Command {
    command.words(COLUMNS).path("--edges", edges).path("--vertices", vertices)
}

fn jobs(name: fn(u64) -> Json) -> Vec<Json> {
    let sources = [name(1), name(150), name(151)];
    let third = name(3).to_string().replace('"', "'");
    let mut jobs = vec![
        json!({"algorithm": "sssp", "sources": sources, "weight": "amount"}),
        json!({"algorithm": "sssp", "sources_where": "score = 3", "where": "score > 1",
               "weight": format!("1 + 9 * (dst = {third})"), "edge_where": "src < dst OR amount > 800"}),
        json!({"algorithm": "sssp", "sources": sources, "weight": "amount % 0.05 * 1.1", "paths": true}),
        json!({"algorithm": "leiden", "weight": "amount", "edge_where": "day < DATE '2026-03-03'", "where": "score > 0"}),
    ];
    for (time, window) in [("ts", 4 * 86_400), ("day", 3), ("tick", 9)] {
        jobs.extend([
            json!({"name": time, "algorithm": "temporal_reach", "sources": sources, "time": time, "paths": true, "max_depth": 3}),
            json!({"algorithm": "temporal_reach", "sources_where": "r.time IS NULL AND r.id IS NOT NULL", "uses": {"r": time},
                   "time": time, "direction": "in", "ties": true, "stop_where": "score = 2", "edge_where": "amount > 200"}),
            json!({"algorithm": "cycles", "max_length": 4, "time": time, "window": window, "members": true,
                   "edge_where": format!("amount > 890 OR src > {third}")}),
            json!({"algorithm": "cycles", "max_length": 3, "time": time, "ties": true, "where": "score > 2"}),
        ]);
    }
    jobs.push(json!({"algorithm": "cc", "uses": {"a": "ts", "b": "day"},
                     "where": "a.time < TIMESTAMP '2026-03-10 00:00:00' OR b.time = DATE '2026-03-20'"}));
    jobs
}

#[test]
fn weights_and_times_of_every_type_give_the_references_answers() -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --threads 1")?;
    let names: [fn(u64) -> Json; 2] = [Json::from, |id| format!("account-{id}").into()];
    for (graph, name) in ["integers", "strings"].into_iter().zip(names) {
        let flags = ["--groups 1 --checkpoint-every 1", "--groups 4"];
        fixture.load_and_verify(graph, &write_payments(&fixture, name)?, COLUMNS, &jobs(name), flags)?;
    }
    Ok(())
}

#[test]
fn weighted_communities_are_the_same_on_any_cluster() -> Result<()> {
    let on_cluster = |flags| {
        let fixture = Fixture::start(flags)?;
        with_tables(fixture.command("load g"), &write_payments(&fixture, Json::from)?).succeed()?;
        let job = json!({"algorithm": "leiden", "weight": "amount / (1 + 999 * (src = 1))", "where": "score > 0 OR id < 3"});
        fixture.submit("g", &[job])?.arg("--wait").succeed()?;
        fixture.command("result 1 --top 1000").json::<Vec<Json>>()
    };
    let communities = on_cluster("--nodes 2 --threads 2")?;
    ensure!(communities.len() > 500 && communities == on_cluster("--nodes 5 --threads 1")?);
    Ok(())
}

#[test]
fn a_bad_weight_or_time_fails_its_job_alone_and_says_what_to_do() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    let rows = "src,dst,amount,memo\nann,bob,5,x\nbob,cy,-7,y\ncy,dee,,z\ndee,ann,9223372036854775807,z\n";
    let edges = fixture.write("edges.csv", rows)?;
    fixture.command("load g --edge-columns amount,memo").path("--edges", &edges).succeed()?;
    let with = |mut job: Json, field: &str, value: Json| {
        job[field] = value;
        job
    };
    let paths = |field, text: &str| {
        with(json!({"algorithm": "sssp", "sources": ["ann"], "weight": "amount"}), field, text.into())
    };
    let reach = |field, value| {
        with(json!({"algorithm": "temporal_reach", "sources": ["ann"], "time": "amount"}), field, value)
    };
    let rings = |field, value| with(json!({"algorithm": "cycles", "max_length": 4}), field, value);
    let jobs = [
        (paths("edge_where", "amount < 9"), r#"from "bob" to "cy" is NULL, negative"#),
        (paths("where", "id <> 'bob'"), r#"from "cy" to "dee" is NULL, negative"#),
        (paths("where", "id <> 'cy'"), ""),
        (paths("edge_where", "amount > 0"), ""),
        (paths("edge_where", "amount + 1 > 0"), r#"`edge_where` of a row from "dee" to "ann" overflows"#),
        (with(paths("weight", "amount + 1"), "where", "id <> 'cy'".into()), "overflows"),
        (paths("weight", "fee"), "--edge-columns"),
        (paths("weight", "memo"), "must be a number"),
        (json!({"algorithm": "sssp", "sources": ["ann"]}), "missing field `weight`"),
        (json!({"algorithm": "leiden", "weight": "1e308 * 10"}), "not finite"),
        (reach("max_depth", 9.into()), ""),
        (reach("time", "memo".into()), "an integer, a date or a timestamp"),
        (reach("time", "ts".into()), "--edge-columns"),
        (reach("direction", "both".into()), r#""out" or "in""#),
        (with(reach("ties", true.into()), "paths", true.into()), "`ties`"),
        (reach("window", 5.into()), "bound the times with an `edge_where`"),
        (reach("target", "cy".into()), "`result --path-to`"),
        (reach("sources", json!({"ann": 0.5})), "they all weigh the same"),
        (rings("window", 5.into()), "need `time`"),
        (with(rings("window", (-1).into()), "time", "amount".into()), "0 or more"),
    ];
    fixture.submit("g", &jobs.clone().map(|(job, _)| job))?.arg("--wait").fail(&["17 of 20 jobs"])?;
    for (status, (job, clue)) in fixture.cluster.jobs()?.iter().zip(jobs) {
        ensure!(status.error.as_deref().unwrap_or_default().contains(clue), "{job}: {status:?}");
    }

    // Without edge columns, each edge is one row.
    fixture.command("load plain").path("--edges", edges).succeed()?;
    fixture.submit("plain", &[with(paths("weight", "2"), "name", "hops".into())])?.arg("--wait").succeed()?;
    let farthest: Json = fixture.command(&format!("result {} --ids dee", fixture.job("hops")?.id)).json()?;
    ensure!(farthest == json!([{"id": "dee", "distance": 6.0}]), "{farthest}");
    Ok(())
}

#[test]
fn the_path_to_a_vertex_of_cycles_is_the_payments_of_its_ring() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    // The way back from b comes too early, and that from c is too small or too late.
    let rows = "a,b,90,5\na,b,91,1\nb,a,99,0\nb,c,80,6\nc,a,1,7\nc,a,75,50\nc,d,70,7\nd,a,60,9\nd,e,50,9\n";
    let edges = fixture.write("edges.csv", format!("src,dst,amount,ts\n{rows}"))?;
    fixture.command("load g --edge-columns amount,ts").path("--edges", edges).succeed()?;
    let jobs = [
        json!({"name": "cores", "algorithm": "kcore"}),
        json!({"algorithm": "cycles", "max_length": 5, "time": "ts", "window": 4, "edge_where": "amount > 9",
               "uses": {"k": "cores"}, "where": "k.core > 1", "members": true}),
        json!({"algorithm": "cycles", "max_length": 5, "sources": ["c"]}),
    ];
    fixture.submit("g", &jobs)?.arg("--wait").succeed()?;
    let ring: Json = fixture.command("result 2 --path-to c").json()?;
    let payment = |(src, dst, amount, ts)| json!({"src": src, "dst": dst, "amount": amount, "ts": ts});
    let expected = [("a", "b", 90, 5), ("b", "c", 80, 6), ("c", "d", 70, 7), ("d", "a", 60, 9)];
    ensure!(ring == json!(expected.map(payment)), "{ring}");
    // That ring is a's own, but b has a shorter one through it.
    let ring: Json = fixture.command("result 2 --path-to a").json()?;
    ensure!(ring == json!([("b", "a", 99, 0), ("a", "b", 91, 1)].map(payment)), "{ring}");
    let ring: Vec<Json> = fixture.command("result 3 --path-to c").json()?;
    ensure!(ring.iter().map(|row| &row["dst"]).eq(["a", "b", "c"]), "{ring:?}");
    fixture.command("result 2 --path-to e").fail(&["no cycle through"])?;
    fixture.command("result 3 --path-to a").fail(&["no cycle that starts at"])?;
    ensure!(fixture.cluster.jobs()?.len() == jobs.len(), "the searches leave no job behind");
    Ok(())
}

#[test]
fn every_job_of_the_analysts_night_equals_the_references() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 2")?;
    let data = fixture.path("data");
    fixture
        .command("generate --model payments --edges 5e4 --fraud --night 40")
        .path("--out", &data)
        .succeed()?;
    let [edges, vertices, night] = ["edges", "vertices", "jobs-analysts.jsonl"].map(|name| data.join(name));
    let on_tables = |words| fixture.command(words).path("--edges", &edges).path("--vertices", &vertices);
    on_tables("load g --edge-columns amount,ts").succeed()?;
    fixture.command("submit g").arg(&night).path("--out", fixture.path("out")).succeed()?;
    on_tables("verify --edge-columns amount,ts")
        .arg(&night)
        .path("--results", fixture.path("out"))
        .succeed()?;
    let jobs: Vec<Json> = fixture.command("jobs").json()?;
    ensure!(jobs.len() == 200 && jobs.iter().any(|job| job["algorithm"] == "cycles" && job["rows"] != 0));
    Ok(())
}
