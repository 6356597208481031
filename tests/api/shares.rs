//! A batch that has several users' jobs, some of which are removed.

use std::fs;

use anyhow::{Result, ensure};
use serde_json::json;

use crate::site::Site;

#[test]
fn a_user_acts_on_her_share_of_a_night_and_removing_her_failure_hides_it_from_nobody() -> Result<()> {
    let site = Site::start("")?;
    let jobs = [("his", "bob", "cc"), ("hers", "ann", "cc"), ("bad", "ann", "unknown")];
    let lines = jobs.map(|(name, user, algorithm)| {
        json!({"name": name, "user": user, "algorithm": algorithm}).to_string()
    });
    fs::write(site.path("night.jsonl"), lines.join("\n"))?;
    site.cluster.command("submit g --wait").arg(site.path("night.jsonl")).fail(&[])?;
    site.command(&site.ann, "export 3").path("--to", site.path("exports/ann")).succeed()?;
    site.command(&site.ann, "cancel --batch 2").succeed()?;

    site.command(&site.ann, "rm 4").succeed()?;
    site.command(&site.ann, "rerun --batch 2").fail(&["removed"])?;
    site.command(&site.ann, "result --batch 2").path("--out", site.path("ann")).fail(&["removed"])?;
    site.command(&site.bob, "result --batch 2").path("--out", site.path("bob")).succeed()?;
    let metrics = site.send(Some(&site.ann), "GET", "/metrics", "")?;
    ensure!(metrics.status == 200 && !metrics.body.contains("good_night_age_seconds{"), "{metrics:?}");
    Ok(())
}
