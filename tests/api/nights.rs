//! What the API and the metrics say of nights and of loads that have failed.

use std::fs;

use anyhow::Result;
use serde_json::{Value, json};

use crate::site::Site;

/// Runs a batch of the operator's on a snapshot, with a job for each pair of a user and a source.
fn run(site: &Site, graph: &str, jobs: &[(&str, i64)]) -> Result<()> {
    let line = |(number, (user, source)): (usize, &(&str, i64))| json!({"name": format!("j{number}"), "user": user, "algorithm": "bfs", "sources": [source]});
    site.run(&site.operator, graph, jobs.iter().enumerate().map(line).collect()).map(drop)
}

fn metrics(site: &Site, token: &str) -> Result<String> {
    Ok(site.send(Some(token), "GET", "/metrics", "")?.body)
}

#[test]
fn a_user_is_told_of_her_own_share_of_each_batch() -> Result<()> {
    let site = Site::start("")?;
    run(&site, "g", &[("ann", 1), ("bob", 1), ("bob", 99), ("ann", 2)])?;
    let counts = |token: &str| {
        let batches: Vec<Value> = site.command(token, "batches").json()?;
        let pick =
            |it: &Value| json!(["id", "jobs", "done", "failed", "first_job", "last_job"].map(|key| &it[key]));
        anyhow::Ok(Value::from_iter(batches.iter().map(pick)))
    };
    assert_eq!(counts(&site.operator)?, json!([[1, 1, 1, 0, 1, 1], [2, 4, 3, 1, 2, 5]]));
    assert_eq!(counts(&site.bob)?, json!([[2, 2, 1, 1, 3, 4]]));

    let jobs = site.send(Some(&site.ann), "GET", "/v1/jobs?after=1&until=4&brief=true", "")?.json()?;
    assert_eq!(
        json!([jobs[0]["id"], jobs[0]["spec"], jobs[0]["stored_on"], jobs[1]]),
        json!([2, null, [], null])
    );
    let by_name: Value = site.command(&site.operator, "result j3 --batch 2 --top 1").json()?;
    assert_eq!(by_name, json!([{"id": 2, "distance": 0}]));
    site.command(&site.operator, "result 1 --batch 2 --top 1").fail(&["batch 2 has no job"]).map(drop)
}

#[test]
fn a_question_in_the_daytime_neither_stands_in_for_a_night_nor_spoils_one() -> Result<()> {
    let site = Site::start("")?;
    let has_good_night =
        || anyhow::Ok(metrics(&site, &site.bob)?.contains("\nphantom_last_good_night_age_seconds"));
    run(&site, "g", &[("ann", 1), ("ann", 99)])?;
    run(&site, "g", &[("ann", 1)])?;
    assert!(!has_good_night()?);
    run(&site, "g", &[("ann", 1), ("ann", 2)])?;
    run(&site, "g", &[("ann", 99)])?;
    assert!(has_good_night()?);

    let text = metrics(&site, &site.bob)?;
    for line in
        [r#"good_night_age_seconds{graph="g"}"#, r#"snapshot_vertices{graph="g"} 3"#, r#"rows{graph="g"} 2"#]
    {
        assert!(text.contains(line), "{line} is not in {text}");
    }
    site.cluster.command("revoke * --user bob").succeed()?;
    assert!(has_good_night()? && !metrics(&site, &site.bob)?.contains("graph="));
    Ok(())
}

#[test]
fn a_failed_load_is_remembered_through_a_restart_and_explained_only_to_its_user() -> Result<()> {
    let site = Site::start("")?;
    site.command(&site.operator, "load a").path("--edges", site.path("secret.csv")).fail(&["secret.csv"])?;
    // Only the nodes find this mistake.
    fs::write(site.path("open/twice.csv"), "id,risk\n1,1\n1,2\n")?;
    let load = site.command(&site.ann, "load b").path("--edges", site.path("open/edges.csv"));
    load.path("--vertices", site.path("open/twice.csv")).fail(&[])?;
    site.cluster.down()?;
    site.cluster.up()?;

    assert!(metrics(&site, &site.bob)?.contains("\nphantom_failed_loads 2"));
    let users = |token: &str| {
        let loads: Vec<Value> = site.command(token, "failed-loads").json()?;
        anyhow::Ok(Value::from_iter(loads.iter().map(|load| json!([load["user"], load["name"]]))))
    };
    assert_eq!(
        json!([users(&site.operator)?, users(&site.ann)?, users(&site.bob)?]),
        json!([[["ann", "b"], [null, "a"]], [["ann", "b"]], []])
    );
    Ok(())
}

/// If a listing that has waited its turn were refused for the sake of those behind it, no caller would ever have an answer.
#[test]
fn a_hundred_callers_with_one_token_all_get_a_nights_list() -> Result<()> {
    let site = Site::start("")?;
    run(&site, "g", &[("ann", 1); 200])?;
    let list = || site.send(Some(&site.operator), "GET", "/v1/jobs", "").map(|answer| answer.status);
    let poll = || (0..5).map(|_| list()).collect::<Result<Vec<_>>>();
    let statuses = std::thread::scope(|scope| {
        let callers = Vec::from_iter((0..100).map(|_| scope.spawn(poll)));
        callers
            .into_iter()
            .map(|caller| caller.join().expect("it does not panic"))
            .collect::<Result<Vec<_>>>()
    })?;
    assert_eq!(statuses.concat().iter().filter(|&&status| status != 200).count(), 0);
    Ok(())
}
