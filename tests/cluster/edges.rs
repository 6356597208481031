//! A snapshot's edge columns are on two machines, like the rest of it.

use std::fs;

use anyhow::{Result, ensure};
use serde_json::{Value as Json, json};

use crate::fixture::{Fixture, eventually, files_under};

#[test]
fn edge_columns_outlive_each_machine_in_turn_and_go_with_their_snapshot() -> Result<()> {
    let fixture = Fixture::start("--nodes 4 --threads 1")?;
    // The memo is random enough to be nearly all that is stored.
    let memo = |row: u64| format!("{:x}", row.wrapping_mul(0x9e37_79b9_7f4a_7c15)).repeat(20);
    let lines =
        (0..30_000).map(|row| format!("0,{},{row},2026-03-01 10:00:00,x{}\n", 1 + row % 500, memo(row)));
    let input =
        fixture.write("payments.csv", format!("src,dst,amount,ts,memo\n{}", String::from_iter(lines)))?;
    let graph: Json =
        fixture.command("load g --edge-columns amount,ts,memo").path("--edges", input).json()?;
    assert_eq!([&graph["rows"], &graph["edges"]], [30_000, 500]);

    fixture.submit("g", &[json!({"name": "degrees", "algorithm": "degree"})])?.arg("--wait").succeed()?;
    let hub: Json = fixture.command(&format!("result {} --ids 0", fixture.job("degrees")?.id)).json()?;
    assert!(hub.to_string().contains("30000"), "{hub}");
    fixture.command("edges g --at 0").fail(&["30000 rows", "--limit"])?;
    let one: Json = fixture.command("edges g --among 0,8").arg("--edge-where=amount < 100").json()?;
    let memo = format!("x{}", memo(7));
    assert_eq!(one, json!([{"src": 0, "dst": 8, "amount": 7, "ts": "2026-03-01T10:00:00Z", "memo": memo}]));
    let all = || fixture.command("edges g --at 0 --limit 30000").json::<Vec<Json>>();
    let before = all()?;
    assert_eq!(before.len(), 30_000);

    let nodes = fixture.cluster.status()?.nodes;
    for (node, left) in nodes[..2].iter().zip([3, 2]) {
        node.signal("KILL")?;
        assert!(all()? == before);
        eventually(|| {
            let status = fixture.cluster.status()?;
            ensure!(status.nodes.iter().filter(|node| node.state == "up").count() == left);
            ensure!(status.under_replicated == 0);
            Ok(())
        })?;
    }
    assert!(all()? == before);

    fixture.command("rm --graph g").succeed()?;
    eventually(|| {
        let files = files_under(&nodes[3].dir.join("data"))?;
        let bytes: u64 = files.iter().filter_map(|file| Some(fs::metadata(file).ok()?.len())).sum();
        ensure!(bytes < graph["edge_column_bytes"].as_u64().unwrap_or(0) / 8, "{bytes} bytes are left");
        Ok(())
    })
}
