//! Who may read a snapshot, through every command that tells of one.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::os::unix::fs::symlink;

use anyhow::{Context, Result, ensure};
use phantom_format::graph::{decode_column, decode_keys};
use phantom_harness::Command;
use serde_json::{Value, json};

use crate::site::Site;

/// The operator has loaded `payroll`, of which Eve has been granted nothing.
struct Payroll {
    site: Site,
    eve: String,
}

impl Payroll {
    fn start() -> Result<Self> {
        let site = Site::start("")?;
        fs::write(site.path("staff.csv"), "id,team,tax_number\n1,red,TX-1\n2,red,TX-2\n3,blue,TX-3\n")?;
        let load = site.cluster.command("load payroll").path("--edges", site.path("open/edges.csv"));
        load.path("--vertices", site.path("staff.csv")).succeed()?;
        let eve = site.cluster.command("token issue eve").succeed()?.stdout.trim().to_owned();
        Ok(Self { site, eve })
    }

    fn eve(&self, words: &str) -> Command {
        self.site.command(&self.eve, words)
    }

    fn operator(&self, words: &str) -> Command {
        self.site.cluster.command(words)
    }

    /// Adds a batch of one job of Eve's to a `submit`.
    fn with_job(&self, submit: Command, mut job: Value) -> Result<Command> {
        job["name"] = "mine".into();
        job["user"] = "eve".into();
        fs::write(self.site.path("eve.jsonl"), job.to_string())?;
        Ok(submit.arg(self.site.path("eve.jsonl")).arg("--wait"))
    }

    /// Every command that adds a column to a result.
    fn readings(&self, job: &Value, column: &str) -> [Command; 4] {
        [
            self.eve(&format!("result {job} --top 5 --with {column}")),
            self.eve(&format!("result {job} --ids 1 --with {column}")),
            self.eve(&format!("result {job} --with {column}")).path("--out", self.site.path("out")),
            self.eve(&format!("export {job} --with {column}")).path("--to", self.site.path("exports/eve")),
        ]
    }

    fn join(&self, job: &Value) -> Command {
        self.eve(&format!("export {job} --join")).path("--to", self.site.path("exports/eve-joined"))
    }
}

/// The bytes of one of a manifest's blobs.
fn fetch(blob: &Value) -> Result<Vec<u8>> {
    let (name, node) = blob["name"].as_str().zip(blob["holders"][0].as_str()).context("no blob")?;
    let mut socket = TcpStream::connect(node.trim_start_matches("http://"))?;
    socket.write_all(format!("GET /v1/blobs/{name} HTTP/1.0\r\n\r\n").as_bytes())?;
    let mut answer = Vec::new();
    socket.read_to_end(&mut answer)?;
    let head = answer.windows(4).position(|bytes| bytes == b"\r\n\r\n").context("not HTTP")?;
    Ok(answer.split_off(head + 4))
}

fn id_of_job(submit: Command) -> Result<Value> {
    Ok(submit.json::<Value>()?["jobs"][0]["id"].take())
}

#[test]
fn a_snapshot_that_was_not_granted_looks_like_one_that_does_not_exist() -> Result<()> {
    let payroll = Payroll::start()?;
    let site = &payroll.site;
    for path in ["/v1/graphs", "/metrics", "/v1/status", "/v1/loads", "/v1/grants"] {
        let answer = site.send(Some(&payroll.eve), "GET", path, "")?;
        ensure!(answer.status == 200 && !answer.body.contains("payroll"), "{path}: {answer:?}");
    }
    let ask = |name: &str| {
        let batch = json!({"key": name, "graph": name, "loaded_by": "bob", "jobs": [{"name": "n", "algorithm": "cc"}]});
        let requests = [
            ("POST", "/v1/batches".to_owned(), batch),
            ("POST", "/v1/estimate".to_owned(), json!({"graph": name})),
            ("POST", format!("/v1/graphs/{name}/edges"), json!({"at": [1]})),
            ("POST", format!("/v1/graphs/{name}/vertex"), json!({"id": 1})),
            ("DELETE", format!("/v1/graphs/{name}"), json!({})),
        ];
        let answers = requests.into_iter().map(|(method, path, body)| {
            let answer = site.send(Some(&payroll.eve), method, &path, &body.to_string())?;
            ensure!(answer.status == 404, "{path}: {answer:?}");
            Ok(answer.body.replace(name, "NAME"))
        });
        answers.collect::<Result<Vec<_>>>()
    };
    assert_eq!(ask("payroll")?, ask("unknown")?);
    Ok(())
}

#[test]
fn a_column_that_is_excepted_can_be_neither_read_nor_filtered_on() -> Result<()> {
    let payroll = Payroll::start()?;
    payroll.operator("grant pay* --user eve --except tax_number").succeed()?;
    let graphs: Value = payroll.eve("graphs").json()?;
    assert_eq!(graphs[0]["columns"], json!([{"name": "team", "kind": "text"}]));
    assert_eq!(graphs[0]["source"], Value::Null);

    let submit = |job| payroll.with_job(payroll.eve("submit payroll"), job);
    let job = id_of_job(submit(json!({"algorithm": "degree", "where": "team <> 'tax_number'"}))?)?;
    for forbidden in [
        json!({"algorithm": "cc", "where": "tax_number = 'TX-1'"}),
        json!({"algorithm": "bfs", "sources_where": "`tax_number` > 'TX-1'"}),
        json!({"algorithm": "cc", "uses": {"d": job}, "where": "d.in_degree > 0 AND tax_number > 'TX-2'"}),
    ] {
        submit(forbidden)?.fail(&["`tax_number` has not been granted"])?;
    }
    let misspelt = submit(json!({"algorithm": "cc", "where": "teem = 'red'"}))?.fail(&["team"])?;
    ensure!(!misspelt.stderr.contains("tax_number"), "{}", misspelt.stderr);
    for (open, closed) in payroll.readings(&job, "team").into_iter().zip(payroll.readings(&job, "tax_number"))
    {
        open.succeed()?;
        closed.fail(&["`tax_number` has not been granted"])?;
    }
    payroll.join(&job).succeed()?;
    payroll.eve("grant * --user eve").succeed()?;
    payroll.eve(&format!("result {job} --top 5 --with tax_number")).fail(&["granted"]).map(drop)
}

#[test]
fn an_edge_column_that_is_excepted_is_left_out_of_rows_and_cannot_pick_them() -> Result<()> {
    let payroll = Payroll::start()?;
    let file = payroll.site.path("wages.csv");
    fs::write(&file, "src,dst,month,wage\n1,2,3,4000.25\n")?;
    payroll.operator("load wages --edge-columns month,wage").path("--edges", file).succeed()?;
    payroll.operator("grant wages --user eve --except wage").succeed()?;
    assert_eq!(
        payroll.eve("graphs").json::<Value>()?[0]["edge_columns"],
        json!([{"name": "month", "kind": "integer"}])
    );
    let rows: Value = payroll.eve("edges wages --at 1 --edge-where month=3").json()?;
    assert_eq!(rows, json!([{"src": 1, "dst": 2, "month": 3}]));
    payroll.eve("edges wages --at 1 --edge-where wage>1").fail(&["`wage` has not been granted"])?;
    for job in [
        json!({"algorithm": "cc", "edge_where": "wage > 1"}),
        json!({"algorithm": "pagerank", "weight": "wage"}),
        json!({"algorithm": "sssp", "sources": [1], "weight": "2 * abs(wage)"}),
        json!({"algorithm": "temporal_reach", "sources": [1], "time": "wage"}),
        json!({"algorithm": "cycles", "max_length": 3, "time": "(\"wage\")"}),
    ] {
        payroll.with_job(payroll.eve("submit wages"), job)?.fail(&["`wage` has not been granted"])?;
    }
    let submit = |job| payroll.with_job(payroll.eve("submit wages"), job);
    let used = id_of_job(submit(json!({"algorithm": "degree"}))?)?;
    let misspelt = json!({"algorithm": "aggregate", "uses": {"d": used}, "values": {"v": "sum(other.d.in_degree * mnth)"}});
    let refusal = submit(misspelt)?.fail(&["mnth"])?.stderr;
    ensure!(!refusal.replace("wages", "").contains("wage"), "{refusal}");
    Ok(())
}

#[test]
fn a_result_is_its_users_without_a_grant_but_the_rest_of_the_snapshot_is_not() -> Result<()> {
    let payroll = Payroll::start()?;
    payroll.operator("grant payroll --user eve").succeed()?;
    let job = json!({"algorithm": "degree", "where": "tax_number = 'TX-2'"});
    let before = id_of_job(payroll.with_job(payroll.eve("submit payroll"), job.clone())?)?;
    payroll.operator("revoke pay* --user eve").fail(&["nothing was changed", "payroll"])?;
    payroll.operator("revoke payroll --user eve").succeed()?;
    payroll.with_job(payroll.eve("submit payroll"), job.clone())?.fail(&["needs a grant"])?;
    let in_her_name = id_of_job(payroll.with_job(payroll.operator("submit payroll"), job)?)?;

    for job in [before, in_her_name] {
        assert_eq!(payroll.eve(&format!("result {job} --top 5")).json::<Value>()?[0]["id"], 2);
        payroll.eve(&format!("result {job}")).path("--out", payroll.site.path("out")).succeed()?;
        payroll.eve(&format!("export {job}")).path("--to", payroll.site.path("exports/eve")).succeed()?;
        for command in payroll.readings(&job, "team").into_iter().chain([payroll.join(&job)]) {
            command.fail(&["no grant"])?;
        }
        payroll.operator(&format!("result {job} --top 5 --with tax_number")).succeed()?;
    }
    Ok(())
}

#[test]
fn the_blobs_of_a_result_hold_no_other_vertex_unless_its_user_has_a_grant() -> Result<()> {
    let payroll = Payroll::start()?;
    let site = &payroll.site;
    for (graph, prefix) in [("numbers", ""), ("names", "account-")] {
        let rows = (1000..1400).map(|number| format!("{prefix}{number},{prefix}{}\n", number + 1));
        fs::write(site.path("chain.csv"), format!("src,dst\n{}", String::from_iter(rows)))?;
        payroll.operator("load").arg(graph).path("--edges", site.path("chain.csv")).succeed()?;
        let source = if prefix.is_empty() { json!(1100) } else { json!("account-1100") };
        let search = json!({"algorithm": "bfs", "sources": [source], "max_depth": 9, "paths": true});
        let job = id_of_job(payroll.with_job(payroll.operator("submit").arg(graph), search)?)?;

        let count_keys = || {
            let manifest =
                site.send(Some(&payroll.eve), "GET", &format!("/v1/jobs/{job}/result"), "")?.json()?;
            let mut keys = 0;
            for part in manifest["parts"].as_array().context("no parts")? {
                let count = decode_keys(&fetch(&part["keys"])?)?.len();
                if let Some(ids) = part["ids"].get(0) {
                    assert_eq!(decode_column(&fetch(ids)?)?.len(), count);
                }
                keys += count;
            }
            anyhow::Ok(keys)
        };
        let download = |folder: &str| {
            let folder = site.path(graph).join(folder);
            payroll.eve(&format!("result {job}")).path("--out", &folder).succeed()?;
            anyhow::Ok(fs::read(folder.join("result.parquet"))?)
        };
        assert_eq!(count_keys()?, 10);
        let without_grant = download("cut")?;
        payroll.operator("grant --user eve").arg(graph).succeed()?;
        assert_eq!(count_keys()?, 401);
        ensure!(download("whole")? == without_grant);
    }
    Ok(())
}

#[test]
fn a_grant_that_would_not_close_what_was_meant_is_refused() -> Result<()> {
    let payroll = Payroll::start()?;
    payroll.operator("grant payroll --user eve --except id").fail(&["every result has it"])?;
    payroll.operator("grant payroll --user eve --except").arg("").fail(&["without a name"])?;
    for pattern in ["{a,b}", "night-[", "a,b", ""] {
        payroll.operator("grant --user eve").arg(pattern).fail(&["no pattern"])?;
    }
    ensure!(payroll.eve("grants").json::<Vec<Value>>()?.is_empty());
    Ok(())
}

#[test]
fn a_restore_keeps_grants_and_brings_no_revoked_one_back() -> Result<()> {
    let payroll = Payroll::start()?;
    let cluster = &payroll.site.cluster;
    let backup = payroll.site.path("backup");
    let restore = |loses_store: bool| {
        cluster.down()?;
        if loses_store {
            fs::remove_dir_all(cluster.dir().join("coordinator-0/catalogue"))?;
        }
        cluster.command("catalogue restore --replace").arg(&backup).path("--dir", cluster.dir()).succeed()?;
        cluster.up()?;
        let grants: Vec<Value> = cluster.command("grants").json()?;
        let users = grants.iter().map(|grant| grant["user"].as_str().map(String::from).context("no user"));
        users.collect::<Result<Vec<_>>>()
    };
    payroll.operator("grant payroll --user eve").succeed()?;
    payroll.operator("catalogue backup").arg(&backup).succeed()?;
    assert_eq!(restore(true)?, ["ann", "bob", "eve"]);
    payroll.operator("revoke payroll --user eve").succeed()?;
    assert_eq!(restore(false)?, ["ann", "bob"]);
    // A restore into an empty store takes its term from the clock's seconds, which must have passed the terms so far.
    std::thread::sleep(std::time::Duration::from_secs(5));
    // Without the store only the nodes know of the revocation.
    assert_eq!(restore(true)?, [""; 0]);
    Ok(())
}

#[test]
fn a_download_link_ends_with_any_right_of_its_user_and_with_nobody_elses() -> Result<()> {
    let payroll = Payroll::start()?;
    let job = id_of_job(payroll.with_job(payroll.operator("submit payroll"), json!({"algorithm": "cc"}))?)?;
    payroll.operator("token issue bob").succeed()?;
    for (command, ends_it) in [
        ("token revoke bob", false),
        ("grant payroll --user eve --except tax_number", true),
        ("revoke payroll --user eve", true),
        ("token revoke eve", true),
    ] {
        payroll.operator("grant payroll --user eve").succeed()?;
        let path = format!("/v1/jobs/{job}/result?with=tax_number");
        let manifest = payroll.site.send(Some(&payroll.eve), "GET", &path, "")?.json()?;
        let mut chunks = manifest["parts"].as_array().into_iter().flatten().map(|part| &part["with"][0][0]);
        let chunk = chunks.find(|chunk| !chunk.is_null()).context("the column has no chunk")?;
        let is_refused = || anyhow::Ok(serde_json::from_slice::<phantom_api::Error>(&fetch(chunk)?).is_ok());
        ensure!(!is_refused()?, "before `{command}`");
        payroll.operator(command).succeed()?;
        ensure!(is_refused()? == ends_it, "after `{command}`");
    }
    Ok(())
}

#[test]
fn rows_come_from_a_users_snapshot_only_for_those_who_name_its_loader() -> Result<()> {
    let payroll = Payroll::start()?;
    payroll.eve("load night").path("--edges", payroll.site.path("open/edges.csv")).succeed()?;
    payroll.operator("edges night --at 1").fail(&["--loaded-by eve"])?;
    payroll.operator("edges night --at 1 --loaded-by eve").succeed()?;
    payroll.eve("edges night --at 1").succeed().map(drop)
}

#[test]
fn a_cycle_is_traced_on_its_own_snapshot_among_those_of_one_name() -> Result<()> {
    let payroll = Payroll::start()?;
    let file = payroll.site.path("open/ring.csv");
    fs::write(&file, "src,dst\n1,2\n2,3\n3,1\n")?;
    payroll.eve("load night").path("--edges", &file).succeed()?;
    let job = id_of_job(
        payroll.with_job(payroll.eve("submit night"), json!({"algorithm": "cycles", "max_length": 3}))?,
    )?;
    payroll.operator("load night").path("--edges", payroll.site.path("open/edges.csv")).succeed()?;
    payroll.eve(&format!("result {job} --path-to 1")).succeed()?;
    payroll.operator(&format!("result {job} --path-to 1")).succeed()?;

    ensure!(payroll.operator("graphs").succeed()?.stdout.contains("night --loaded-by eve"));
    let metrics = payroll.site.send(Some(&payroll.eve), "GET", "/metrics", "")?.body;
    ensure!(metrics.contains(r#"snapshot_vertices{graph="night",loaded_by="eve"} 3"#), "{metrics}");
    payroll.operator("estimate night --loaded-by eve").succeed()?;
    payroll.operator("rm --graph night").succeed()?;
    payroll.operator("rm --graph night").fail(&["--loaded-by eve"])?;
    payroll.operator("rm --graph night --loaded-by eve").succeed().map(drop)
}

#[test]
fn a_request_whose_body_arrives_after_its_tokens_end_is_not_carried_out() -> Result<()> {
    let payroll = Payroll::start()?;
    payroll.operator("grant payroll --user eve").succeed()?;
    let batch = json!({"key": "late", "graph": "payroll", "jobs": [{"name": "parts", "algorithm": "cc"}]});
    let grant = json!({"pattern": "*", "user": "mallory"});
    let mut begun = Vec::new();
    for (route, body) in [("POST /v1/batches", batch.to_string()), ("POST /v1/grants", grant.to_string())] {
        let mut socket = TcpStream::connect(payroll.site.url.trim_start_matches("http://"))?;
        write!(
            socket,
            "{route} HTTP/1.1\r\nauthorization: Bearer {}\r\ncontent-type: application/json\r\n\
             content-length: {}\r\nexpect: 100-continue\r\nconnection: close\r\n\r\n",
            payroll.eve,
            body.len()
        )?;
        // The body is asked for only once the token has passed.
        let mut asked = [0; 25];
        socket.read_exact(&mut asked)?;
        assert_eq!(str::from_utf8(&asked)?, "HTTP/1.1 100 Continue\r\n\r\n");
        begun.push((socket, body));
    }
    payroll.operator("token revoke eve").succeed()?;
    for (mut socket, body) in begun {
        socket.write_all(body.as_bytes())?;
        let mut status = [0; 12];
        socket.read_exact(&mut status)?;
        assert_ne!(str::from_utf8(&status)?, "HTTP/1.1 200");
    }
    assert!(payroll.site.cluster.jobs()?.iter().all(|job| job.name != "parts"));
    assert!(!payroll.operator("grants").json::<Value>()?.to_string().contains("mallory"));
    Ok(())
}

#[test]
fn a_grantee_repeats_the_operators_load_through_a_link() -> Result<()> {
    let site = Site::start("")?;
    let link = site.path("open/latest.csv");
    symlink("edges.csv", &link)?;
    for token in [&site.operator, &site.ann] {
        site.command(token, "load night").path("--edges", &link).succeed()?;
    }
    Ok(())
}

#[test]
fn a_wait_is_not_answered_once_its_token_is_revoked() -> Result<()> {
    let payroll = Payroll::start()?;
    let endless =
        json!({"name": "endless", "user": "eve", "algorithm": "pagerank", "iterations": 1_000_000_000});
    fs::write(payroll.site.path("endless.jsonl"), endless.to_string())?;
    let batch: Value = payroll.operator("submit payroll").arg(payroll.site.path("endless.jsonl")).json()?;
    let path = format!("/v1/batches/{}?wait=60", batch["id"]);
    std::thread::scope(|scope| {
        let wait = scope.spawn(|| payroll.site.send(Some(&payroll.eve), "GET", &path, ""));
        payroll.operator("token revoke eve").succeed()?;
        payroll.operator(&format!("cancel --batch {}", batch["id"])).succeed()?;
        assert_eq!(wait.join().expect("it does not panic")?.status, 401);
        Ok(())
    })
}
