//! `estimate` says how many machines a night needs, and how long it takes.

use anyhow::{Context, Result};
use phantom_harness::Command;
use serde_json::{Value as Json, json};

use crate::fixture::{BINARY, Fixture};

const REAL: &str = "--vertices 3e9 --edges 6e10";
const MACHINES: &str = "--cores 32 --machine-memory 256GB";

fn estimate(flags: &str) -> Command {
    Command::new(BINARY, "estimate").words(flags)
}

#[test]
fn the_fewest_machines_for_a_long_night_are_those_that_have_the_memory_and_a_rack_more() -> Result<()> {
    let answer: Json = estimate(&format!("{REAL} {MACHINES} --within 6h --rack-size 3")).json()?;
    let night = &answer["night"];
    let working = night["working_machines"].as_u64().context("no machines")?;
    assert_eq!([&night["machines"], &answer["nodes"]], [&json!(working + 3), &json!(working)]);
    assert_eq!([&night["in_time"], &night["limit"]], ["yes", "memory"]);
    assert!(answer["usual_limit_bytes"].as_f64().context("no limit")? <= 0.8 * 256e9);

    let fewer: Json = estimate(&format!("{REAL} {MACHINES} --nodes {}", working - 1)).json()?;
    assert!(fewer["usual_limit_bytes"].as_f64().context("no limit")? > 0.8 * 256e9);
    assert_eq!([&fewer["night"]["time"], &fewer["night"]["fewest_that_fit"]], [&Json::Null, &json!(working)]);
    Ok(())
}

#[test]
fn copies_of_wide_records_take_many_more_machines() -> Result<()> {
    let machines = |mode: &str| {
        let flags = format!("{REAL} {MACHINES} --within 24h --vertex-bytes 1KB --mirroring {mode}");
        estimate(&flags).json::<Json>()?["night"]["machines"].as_u64().context("no machines")
    };
    assert!(machines("full-records")? > 3 * machines("full")?);
    Ok(())
}

#[test]
fn the_first_line_answers_the_question_and_the_assumptions_follow() -> Result<()> {
    for (question, answer) in [
        ("--within 30m --racks 4", "Take "),
        ("--within 1s", "No: no number of these machines ends the night within 1s"),
        ("--nodes 300 --racks 10", "On 300 machines (30 of them to spare), the night takes "),
        ("--nodes 300 --within 6h", "Yes: on 300 machines, the night ends within 6h"),
        ("--nodes 2", "No: the night does not fit on 2 machines, for lack of memory. It needs "),
        ("--nodes 300 --disk 1MB", "No: the night does not fit on 300 machines, for lack of disk space. Use"),
    ] {
        let text = estimate(&format!("{REAL} {MACHINES} {question}")).succeed()?.stdout;
        assert!(text.starts_with(answer) && text.contains("sends 1250 MB/s"), "{question}: {text}");
    }
    Ok(())
}

#[test]
fn a_question_that_is_incomplete_or_has_no_meaning_is_refused_with_its_cause() -> Result<()> {
    for (flags, cause) in [
        ("--within 6h".into(), "--cores"),
        ("--nodes 8 --cores 8".into(), "--machine-memory"),
        ("--nodes 8 --link 1Gbit".into(), "--cores"),
        (MACHINES.into(), "--nodes"),
        (format!("{MACHINES} --within 6"), "unit"),
        (format!("{MACHINES} --nodes 30 --link 10"), "10Gbit"),
        (format!("{MACHINES} --nodes 30 --rack-size 16"), "over half of a cluster of 30"),
    ] {
        estimate(&format!("{REAL} {flags}")).fail(&[cause])?;
    }
    Ok(())
}

#[test]
fn a_snapshot_supplies_its_size_and_its_cluster_the_machines() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.command("load g --model payments --edges 1e5 --pad-bytes 1000").succeed()?;
    let night = |flags: &str| {
        let answer: Json = fixture.command(&format!("estimate {MACHINES} {flags}")).json()?;
        anyhow::Ok(answer["night"].clone())
    };
    assert_eq!(night("g")?["machines"], 2);
    let disk = |flags: &str| {
        night(&format!("{flags} {REAL} --nodes 100"))?["disk_bytes"].as_f64().context("no disk")
    };
    let share = disk("g")? / disk("--vertex-bytes 1KB")?;
    assert!((0.9..1.3).contains(&share), "its properties count {share} times");
    Ok(())
}
