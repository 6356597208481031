//! Who may do what. The routes come from the OpenAPI file, so a new one cannot escape these tests.

use std::fs;

use anyhow::{Context, Result};
use phantom_harness::Command;
use serde_json::{Value, json};

use crate::site::{BINARY, Site, routes, send};

/// A request on this route for something that is Ann's or the operator's.
fn aim(site: &Site, path: &str) -> (String, String) {
    let id = &site.job[if path.starts_with("/v1/batches") { "batch" } else { "id" }];
    let body = match path {
        "/v1/batches" => {
            json!({"key": "k", "graph": "g", "jobs": [{"name": "n", "algorithm": "cc", "user": "ann"}]})
        }
        "/v1/graphs" => {
            json!({"key": "k", "name": "h", "source": {"files": {"edges": site.path("jobs.jsonl")}}})
        }
        "/v1/exports" => json!({"key": "k", "jobs": [id], "to": site.path("exports/bob")}),
        "/v1/exports/folders" => json!({"path": site.path("exports/ann"), "user": "bob"}),
        "/v1/jobs/{id}/rows" => json!({"top": 1}),
        "/v1/jobs/{id}/trace" => json!({"key": "k", "to": 1}),
        "/v1/nodes/losses" | "/v1/nodes/give-up" => json!({"names": []}),
        "/v1/graphs/{name}/edges" => json!({"at": [1]}),
        "/v1/graphs/{name}/vertex" => json!({"id": 1, "batch": site.job["batch"]}),
        "/v1/quotas" => json!({"user": "bob", "limits": {"queued_jobs": 1_000_000}}),
        "/v1/grants" | "/v1/grants/revoke" => json!({"pattern": "g", "user": "cat"}),
        _ => json!({"graph": "g"}),
    };
    let path = path.replace("{id}", &id.to_string()).replace("{node}", "node-0");
    (path.replace("{name}", "g").replace("{user}", "ann"), body.to_string())
}

#[test]
fn every_route_but_health_refuses_a_missing_wrong_or_revoked_token() -> Result<()> {
    let site = Site::start("")?;
    assert_eq!(site.send(Some(&site.bob), "GET", "/v1/jobs", "")?.status, 200);
    site.cluster.command("token revoke bob").succeed()?;
    site.cluster.command("token issue ann").succeed()?;
    site.cluster.down()?;
    site.cluster.up()?;

    for (method, route, _) in routes(&site.openapi()?) {
        let (path, body) = aim(&site, route);
        let expected = if ["/healthz", "/readyz"].contains(&route) { 200 } else { 401 };
        for token in [None, Some(""), Some("guess"), Some(&site.bob), Some(&site.ann)] {
            assert_eq!(
                site.send(token, &method, &path, &body)?.status,
                expected,
                "{method} {path} with {token:?}"
            );
        }
    }
    site.command(&site.bob, "jobs").fail(&["revoked", "token issue"]).map(drop)
}

#[test]
fn every_route_keeps_one_user_from_what_is_anothers() -> Result<()> {
    let for_everyone = [
        "GET /healthz",
        "GET /readyz",
        "GET /metrics",
        "GET /v1/status",
        "GET /v1/graphs",
        "GET /v1/jobs",
        "GET /v1/batches",
        "GET /v1/loads",
        "GET /v1/loads/failed",
        "GET /v1/quotas",
        "POST /v1/estimate",
        "POST /v1/graphs/{name}/edges",
        "POST /v1/graphs/{name}/vertex",
        // These reach only the caller's own snapshots and grants.
        "GET /v1/grants",
        "POST /v1/grants",
        "POST /v1/grants/revoke",
    ];
    let site = Site::start("")?;
    for (method, route, _) in routes(&site.openapi()?) {
        let (path, body) = aim(&site, route);
        let answer = site.send(Some(&site.bob), &method, &path, &body)?;
        let expected = if for_everyone.contains(&&*format!("{method} {route}")) { 200 } else { 403 };
        assert_eq!(answer.status, expected, "{method} {path}: {answer:?}");
        assert!(!answer.body.contains("near"), "{method} {path} shows Ann's job: {answer:?}");
    }

    assert_eq!(site.command(&site.ann, "jobs").json::<Value>()?, json!([site.job]));
    site.command(&site.ann, &format!("result {}", site.job["id"]))
        .path("--out", site.path("out"))
        .succeed()?;
    site.command(&site.ann, &format!("rm {}", site.job["id"])).succeed().map(drop)
}

#[test]
fn a_key_makes_a_repeat_of_ones_own_submission_only() -> Result<()> {
    let site = Site::start("")?;
    let submit = |token| {
        let batch: Value =
            site.command(token, "submit g --key nightly").arg(site.path("jobs.jsonl")).json()?;
        anyhow::Ok(batch["id"].clone())
    };
    assert_eq!(submit(&site.ann)?, submit(&site.ann)?);
    assert_ne!(submit(&site.ann)?, submit(&site.bob)?);
    Ok(())
}

#[test]
fn users_load_only_from_the_roots_and_the_operator_from_anywhere() -> Result<()> {
    let site = Site::start("")?;
    let open = site.path("open/edges.csv");
    let private = site.path("private.csv");
    fs::copy(&open, &private)?;
    site.command(&site.bob, "load a").path("--edges", &open).succeed()?;
    site.command(&site.bob, "load b").path("--edges", &private).fail(&["--load-root"])?;
    site.command(&site.bob, "load b")
        .path("--edges", &open)
        .path("--vertices", &private)
        .fail(&["--load-root"])?;
    let relative = json!({"key": "k", "name": "b", "source": {"files": {"edges": "edges.csv"}}}).to_string();
    assert!(site.send(Some(&site.operator), "POST", "/v1/graphs", &relative)?.body.contains("absolute"));
    site.command(&site.operator, "load b").path("--edges", &private).succeed().map(drop)
}

#[test]
fn only_the_loader_and_the_operator_are_shown_a_snapshots_warnings() -> Result<()> {
    let site = Site::start("")?;
    let edges = site.path("open/cards.csv");
    fs::write(&edges, "src,dst,card4111,id\n1,2,1,7\n")?;
    for load in [
        site.command(&site.bob, "load bobs --id card4111"),
        site.cluster.command("load operators --id card4111"),
    ] {
        load.path("--edges", &edges).path("--vertices", &edges).succeed()?;
    }
    let quoting = |graphs: Command| {
        let graphs: Vec<Value> = graphs.json()?;
        anyhow::Ok(graphs.iter().filter(|graph| graph.to_string().contains("card4111")).count())
    };
    assert_eq!(quoting(site.cluster.command("graphs"))?, 2);
    assert_eq!(quoting(site.command(&site.bob, "graphs"))?, 1);
    assert_eq!(quoting(site.command(&site.ann, "graphs"))?, 0);
    Ok(())
}

#[test]
fn a_node_serves_only_names_that_the_coordinator_signed() -> Result<()> {
    let site = Site::start("")?;
    let manifest =
        site.send(Some(&site.ann), "GET", &format!("/v1/jobs/{}/result", site.job["id"]), "")?.json()?;
    let blob = &manifest["parts"][0]["keys"];
    let (signed, node) = blob["name"].as_str().zip(blob["holders"][0].as_str()).context("no blob")?;
    let status = |name: &str| anyhow::Ok(send(node, None, "GET", &format!("/v1/blobs/{name}"), "")?.status);
    assert_eq!(status(signed)?, 200);
    assert_eq!(status(signed.split('~').next().context("no name")?)?, 403);
    assert_eq!(status(&signed.replacen('~', "~9", 1))?, 403);
    Ok(())
}

#[test]
fn no_secret_is_in_a_log_a_process_list_or_the_catalogue() -> Result<()> {
    let site = Site::start("")?;
    site.cluster.down()?;
    Command::new(BINARY, "up").path("--dir", site.cluster.dir()).env("PHANTOM_LOG", "debug").succeed()?;
    let issued = site.cluster.command("token issue cat").succeed()?.stdout;
    site.command(&site.ann, &format!("result {}", site.job["id"]))
        .path("--out", site.path("out"))
        .succeed()?;
    site.command(&site.bob, "token list").fail(&["operator"])?;

    let secret = fs::read_to_string(site.path("cluster/credentials/secret"))?;
    let mut files =
        vec![site.path("cluster/cluster.json"), site.path("cluster/coordinator-0/catalogue/first.journal")];
    for process in site.cluster.status()?.processes() {
        files.push(site.path(&format!("cluster/logs/{}.log", process.id)));
        files.extend(["cmdline", "environ"].map(|name| format!("/proc/{}/{name}", process.pid).into()));
    }
    for file in files {
        let text = String::from_utf8_lossy(&fs::read(&file)?).into_owned();
        for secret in [&secret, &site.operator, &site.ann, &site.bob, &issued] {
            assert!(!text.contains(secret.trim()), "{} holds a secret", file.display());
        }
    }
    Ok(())
}

#[test]
fn users_export_only_into_the_roots_and_the_operator_anywhere() -> Result<()> {
    let site = Site::start("")?;
    let export = |token: &str, to: &str| site.command(token, "export 1").path("--to", site.path(to));
    export(&site.ann, "exports/tonight").succeed()?;
    assert!(site.path("exports/tonight/near/_SUCCESS").exists());
    export(&site.bob, "exports/bob").fail(&["another user's"])?;

    fs::create_dir_all(site.path("exports/trap"))?;
    export(&site.ann, "exports/trap").succeed()?;
    fs::remove_dir_all(site.path("exports/trap/near"))?;
    fs::create_dir(site.path("private"))?;
    for link in ["exports/link", "exports/trap/near"] {
        std::os::unix::fs::symlink(site.path("private"), site.path(link))?;
    }
    std::os::unix::fs::symlink(site.path("private/new"), site.path("exports/dangling"))?;
    for to in ["private", "open", "exports-not", "exports/link", "exports/link/new", "exports/dangling"] {
        export(&site.ann, to).fail(&["--export-root"])?;
    }
    export(&site.ann, "exports/../private").fail(&["`..`"])?;
    export(&site.ann, "exports/trap").fail(&["link"])?;
    assert_eq!(fs::read_dir(site.path("private"))?.count(), 0);
    export(site.operator.trim(), "private").succeed().map(drop)
}

#[test]
fn a_user_can_neither_remove_nor_forge_what_another_has_exported() -> Result<()> {
    let site = Site::start("")?;
    let (owner, intruder) = (&site.ann, &site.bob);
    let export = |token: &str, words: &str, to: &str| {
        site.command(token, &format!("export {words}")).path("--to", site.path("exports").join(to))
    };
    export(owner, "1", "team/monday").succeed()?;
    export(owner, "1", "").succeed()?;
    export(site.operator.trim(), "1", "official").succeed()?;
    // Job 2 has a result that could take the place of job 1's. Job 3 fails, so its export would remove a table.
    for algorithm in ["cc", "no such"] {
        fs::write(site.path("jobs.jsonl"), format!(r#"{{"name": "near", "algorithm": "{algorithm}"}}"#))?;
        let _ = site.command(intruder, "submit g --wait").arg(site.path("jobs.jsonl")).succeed();
    }
    let listing = || Command::new("find", "").arg(site.path("exports")).words("-printf %p:%i,").succeed();
    let before = listing()?.stdout;

    for to in ["team/monday", "team/monday/near", "team/tuesday", "team", "official", "near", ""] {
        for words in ["2", "3", "2 --join"] {
            let clue =
                if to.is_empty() && words.contains("join") { "all users share" } else { "is not yours" };
            export(intruder, words, to).fail(&[clue])?;
        }
    }
    assert_eq!(listing()?.stdout, before);

    export(intruder, "2", "elsewhere").succeed()?;
    export(intruder, "2", "elsewhere/.owner-ann").fail(&["says whose a folder is"])?;
    export(owner, "1 --join", "team/tuesday").succeed()?;
    // The operator can let a second user in.
    fs::write(site.path("exports/team/.owner-bob"), "")?;
    export(intruder, "2", "team/monday").succeed()?;
    let give = |to: &str| site.command(site.operator.trim(), "give-folder").arg(site.path(to)).arg("bob");
    for to in ["exports", "exports/official/monday", "private"] {
        give(to).fail(&["directly in an export root"])?;
    }
    for to in ["exports/_delta_log", "exports/_versions"] {
        give(to).fail(&["would mark one around it as a table"])?;
    }
    give("exports/official").succeed()?;
    export(intruder, "2", "official/monday").succeed().map(drop)
}

#[test]
fn a_users_partition_keeps_its_column_though_it_is_a_link() -> Result<()> {
    let site = Site::start("")?;
    fs::create_dir_all(site.path("open/day=9"))?;
    fs::write(site.path("open/day=9/part.csv"), "src,dst\n1,2\n")?;
    std::os::unix::fs::symlink("day=9", site.path("open/day=2"))?;
    let load = site.command(&site.ann, "load linked --edge-where day=2");
    load.path("--edges", site.path("open/day=2")).succeed().map(drop)
}
