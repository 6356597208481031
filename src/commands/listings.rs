//! `batches` and `failed-loads`: how the nights have gone.

use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use phantom_api::{BatchSummary, FailedLoad};
use phantom_client::Client;

use crate::console::{Console, table};
use crate::units::time;

pub async fn batches(client: &Client, console: &Console) -> Result<()> {
    let batches = client.batches().await?;
    let row = |batch: &BatchSummary| {
        let counts = [
            (batch.done, "done"),
            (batch.running, "running"),
            (batch.queued, "queued"),
            (batch.failed, "failed"),
            (batch.unreadable, "unreadable"),
            (batch.cancelled, "cancelled"),
            (batch.removed.saturating_sub(batch.removed_without_result), "removed"),
            (batch.removed_without_result, "removed without a result"),
        ];
        let counts =
            counts.iter().filter(|(count, _)| *count > 0).map(|(count, state)| format!("{count} {state}"));
        let end = batch.last_ended_at.filter(|_| batch.queued + batch.running == 0);
        [
            batch.id.to_string(),
            batch.graph.clone(),
            humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(batch.submitted_at))
                .to_string(),
            end.map(|end| time(end.saturating_sub(batch.submitted_at + batch.idle) as f64 / 1e3))
                .unwrap_or_default(),
            Vec::from_iter(counts).join(", "),
        ]
    };
    console.answer(&batches, table(["ID", "SNAPSHOT", "SUBMITTED", "TIME", "JOBS"], batches.iter().map(row)));
    Ok(())
}

pub async fn failed_loads(client: &Client, console: &Console) -> Result<()> {
    let loads = client.failed_loads().await?;
    let row = |load: &FailedLoad| {
        let [name, user] = [&load.name, &load.user].map(|it| it.clone().unwrap_or_default());
        [time(load.age_seconds as f64), name, user, load.error.clone()]
    };
    console.answer(&loads, table(["AGO", "SNAPSHOT", "USER", "ERROR"], loads.iter().map(row)));
    Ok(())
}
