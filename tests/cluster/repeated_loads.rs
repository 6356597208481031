//! A night's script can be run again from the top, and is never answered from last night's data.

use std::time::Duration;

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use crate::fixture::{Fixture, eventually};

#[test]
fn the_same_load_succeeds_again_until_a_file_or_a_flag_changes() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.write("edges.csv", "src,dst,amount\n1,2,5\n")?;
    let load =
        |flags: &str| fixture.command("load g").path("--edges", fixture.path("edges.csv")).words(flags);
    let first: Value = load("--edge-where amount>1").json()?;
    assert_eq!(first["source"]["files"]["edges"], json!([fixture.path("edges.csv")]));
    assert_eq!(first["source"]["files"]["edge_where"], "amount>1");
    ensure!(first["loaded_at"].as_u64() > Some(1_700_000_000_000), "{first}");

    fixture.cluster.down()?;
    fixture.cluster.up()?;
    assert_eq!(load("--edge-where amount>1 --mirroring partial").json::<Value>()?, first);
    assert_eq!(fixture.command("graphs").json::<Value>()?, json!([first]));
    for flags in ["", "--edge-where amount>2", "--edge-where amount>1 --src dst --dst src"] {
        load(flags).fail(&["exists, with other flags"])?;
    }
    fixture.write("edges.csv", "src,dst,amount\n1,3,5\n")?;
    load("--edge-where amount>1").fail(&["have changed"]).map(drop)
}

#[test]
fn two_of_the_same_load_at_once_both_succeed() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1 --failure-timeout 60s")?;
    let load = || fixture.command("load g --model rmat --edges 1000").json::<Value>();
    let node = fixture.cluster.status()?.nodes.remove(0);
    node.signal("STOP")?;
    std::thread::scope(|scope| {
        let loads = [scope.spawn(load), scope.spawn(load)];
        let has_begun = eventually(|| {
            ensure!(fixture.command("loads").json::<Vec<Value>>()?.len() == 1);
            Ok(())
        });
        std::thread::sleep(Duration::from_secs(1));
        node.signal("CONT")?;
        has_begun?;
        let [first, second] = loads.map(|load| load.join().expect("it does not panic"));
        assert_eq!(first?, second?);
        Ok(())
    })
}

#[test]
fn a_batch_that_awaits_a_load_is_not_answered_from_the_snapshot_that_had_the_name() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let load = |edges| fixture.command("load g --model rmat --edges").arg(edges);
    let submit = || fixture.submit("g", &[json!({"name": "parts", "algorithm": "cc"})]);
    load("1000").succeed()?;
    submit()?.words("--await-load 1h --wait").succeed()?;

    std::thread::sleep(Duration::from_secs(3));
    load("2000").fail(&["exists"])?;
    submit()?.words("--await-load 1s --wait").fail(&["has not been loaded lately"])?;
    assert_eq!(fixture.cluster.jobs()?.len(), 1);
    submit()?.words("--wait").succeed()?;

    // A repeat counts, if it comes while the batch waits.
    let waiting = submit()?.words("--await-load 3s --wait");
    std::thread::scope(|scope| {
        let batch = scope.spawn(|| waiting.succeed());
        load("1000").succeed()?;
        batch.join().expect("it does not panic").map(drop)
    })
}
