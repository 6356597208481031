//! Bad input gets a message that says where it is, a non-zero exit and no panic, and leaves nothing behind.

use std::fs;
use std::io::Write;
use std::net::TcpStream;

use anyhow::{Context, Result};
use phantom_harness::Command;
use serde_json::json;

use crate::fixture::{BINARY, Fixture};
use crate::samples::{Sample, noise};

fn with_graph() -> Result<(Fixture, Sample)> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    let sample = Sample::skewed(200, 1000);
    fixture.load("g", &sample, "")?;
    Ok((fixture, sample))
}

fn random_bytes(count: u64, seed: u64) -> Vec<u8> {
    (0..count).map(|n| noise(seed << 32 | n) as u8).collect()
}

#[test]
fn a_malformed_table_is_named_with_its_line_and_leaves_no_snapshot() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    let deep = format!("src,dst\n{}1,x\n3,4\n", "1000000,2000000\n".repeat(765_430));
    let cases: [(&str, &[u8], &str); 7] = [
        ("short.csv", b"src,dst\n1,2\n3,4\n5,6\n7,8\n9,1\n3\n", "7"),
        ("torn.csv", b"src,dst\n1,2\n3,4\n5,6\n7,8\n9,1\n3,", "7"),
        ("deep.csv", deep.as_bytes(), "765432"),
        ("unnamed.csv", b"from,to,amount\n1,2,3\n", "src"),
        ("noise.csv", &random_bytes(5000, 1), "noise.csv"),
        ("noise.parquet", &random_bytes(5000, 2), "noise.parquet"),
        ("empty.parquet", b"", "empty.parquet"),
    ];
    for (file, contents, mention) in cases {
        let path = fixture.write(file, contents)?;
        let run = fixture.command("load g").path("--edges", &path).fail(&[file])?;
        // The temporary folder's name could hold any digit.
        let message = run.stderr.replace(path.parent().unwrap().to_str().unwrap(), "");
        assert!(message.contains(mention), "{message}");
    }
    fixture.command("load g").path("--edges", fixture.path("absent.csv")).fail(&["absent.csv"])?;
    assert!(fixture.graph_names()?.is_empty());
    fixture.load("g", &Sample::skewed(10, 10), "").map(drop)
}

/// `verify` lists its input as a load does, and needs no cluster.
#[test]
fn a_disks_error_above_the_input_does_not_hide_the_table_around_it() -> Result<()> {
    let folder = tempfile::TempDir::new()?;
    let table = folder.path().canonicalize()?;
    let log = table.join("_delta_log");
    let partition = table.join("day=1");
    let jobs = table.join("jobs.jsonl");
    [&log, &partition].into_iter().try_for_each(fs::create_dir)?;
    fs::write(log.join("00000000000000000000.json"), "{}")?;
    fs::write(partition.join("edges.csv"), "src,dst\n1,2\n")?;
    fs::write(&jobs, json!({"name": "ranks", "algorithm": "pagerank"}).to_string())?;
    for call in ["openat", "getdents64"] {
        let failing = format!("-fqq -o /dev/null -e trace={call} -e inject={call}:error=EIO");
        let verify = Command::new("strace", &failing).path("-P", &log).arg(BINARY).arg("verify").arg(&jobs);
        let verify = verify.path("--results", &table).path("--edges", &partition);
        verify.fail(&["_delta_log", "cannot tell whether this belongs", "Input/output error"])?;
    }
    Ok(())
}

#[test]
fn a_torn_parquet_file_among_good_ones_fails_the_load() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    let edges = fixture.path("data/edges");
    Command::new(BINARY, "generate --model rmat --edges 20000")
        .path("--out", fixture.path("data"))
        .succeed()?;
    let whole = fs::read(fs::read_dir(&edges)?.next().context("no edge file")??.path())?;
    let mut bad_pages = whole.clone();
    bad_pages[4..2004].copy_from_slice(&random_bytes(2000, 3));
    for torn in [&whole[..whole.len() / 2], &bad_pages] {
        fixture.write("data/edges/torn.parquet", torn)?;
        fixture.command("load g").path("--edges", &edges).fail(&["torn.parquet"])?;
    }
    assert!(fixture.graph_names()?.is_empty());
    Ok(())
}

#[test]
fn an_id_repeated_in_the_vertex_table_fails_the_load() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    let edges = fixture.write("edges.csv", "1,2\n")?;
    let vertices = fixture.write("vertices.csv", "id,risk\n4242424,0.5\n2,0.5\n4242424,0.25\n")?;
    fixture.command("load g").path("--edges", edges).path("--vertices", vertices).fail(&["4242424"])?;
    assert!(fixture.graph_names()?.is_empty());
    Ok(())
}

#[test]
fn a_bad_job_fails_alone_and_says_why() -> Result<()> {
    let (fixture, sample) = with_graph()?;
    let nested = format!("{}age > 0{}", "(".repeat(50_000), ")".repeat(50_000));
    let bad = [
        (json!({"algorithm": "dijkstra"}), "dijkstra"),
        (json!({"algorithm": "cc", "colour": "red"}), "colour"),
        (json!({"algorithm": "cc", "sources": [0]}), "sources"),
        (json!({"algorithm": "cc", "where": "height > 1"}), "height"),
        (json!({"algorithm": "cc", "where": "region > 1"}), "region"),
        (json!({"algorithm": "cc", "where": "age >"}), ""),
        (json!({"algorithm": "cc", "where": nested}), "nest"),
        (json!({"algorithm": "cc", "where": "NOT ".repeat(50_000) + "age > 0"}), "operators"),
        (json!({"algorithm": "bfs"}), "sources"),
        (json!({"algorithm": "bfs", "sources": [0, 987654]}), "987654"),
        (json!({"algorithm": "bfs", "sources": ["alice"]}), "alice"),
        (json!({"algorithm": "bfs", "sources": [0, 123], "where": "id < 100"}), "123"),
        (json!({"algorithm": "bfs", "sources": [0], "max_depth": -1}), "max_depth"),
        (json!({"algorithm": "bfs", "sources": [0], "direction": "up"}), "direction"),
        (json!({"algorithm": "kcore", "k": -1}), "k"),
        (json!({"algorithm": "kcore", "k": 1.5}), "k"),
        (json!({"algorithm": "pagerank", "damping": 1}), "damping"),
        (json!({"algorithm": "pagerank", "damping": -0.1}), "damping"),
        (json!({"algorithm": "pagerank", "iterations": "many"}), "iterations"),
        (json!({"algorithm": "pagerank", "sources": [987654]}), "987654"),
        (json!({"algorithm": "betweenness"}), "samples"),
        (json!({"algorithm": "betweenness", "sources": [0], "samples": 2}), "samples"),
        (json!({"algorithm": "betweenness", "sources": [987654]}), "987654"),
    ];
    let jobs: Vec<_> = bad.iter().map(|(job, _)| job.clone()).chain(sample.jobs(&[None])).collect();
    fixture.check("g", &sample.reference(), &jobs, "")?;
    for (status, (_, mention)) in fixture.cluster.jobs()?.iter().zip(&bad) {
        assert!(status.error.as_ref().is_some_and(|error| error.contains(mention)), "{mention}: {status:?}");
        let out = fixture.path("result");
        fixture.command(&format!("result {}", status.id)).path("--out", &out).fail(&[])?;
        assert!(!out.exists());
    }
    Ok(())
}

#[test]
fn submit_names_the_file_line_and_job_that_it_rejects() -> Result<()> {
    let (fixture, _) = with_graph()?;
    let jobs = [json!({"algorithm": "cc"}), json!({"name": "typo", "algorithm": "kcore", "kay": 3})];
    fixture.submit("g", &jobs)?.fail(&["jobs.jsonl, line 2", "typo", "kay"])?;
    fixture.await_job("j0", |job| job.state == "done").map(drop)
}

#[test]
fn a_malformed_batch_is_refused_whole() -> Result<()> {
    let (fixture, _) = with_graph()?;
    let good = r#"{"name": "a", "algorithm": "cc"}"#;
    for bad in [r#"{"name": "b", "algorithm": "#, good, r#"{"algorithm": "cc"}"#, "[1]", &"[".repeat(100_000)]
    {
        let batch = fixture.write("batch.jsonl", format!("{good}\n{bad}\n"))?;
        fixture.command("submit g").arg(batch).fail(&["batch.jsonl, line 2"])?;
    }
    fixture
        .command("submit g")
        .arg(fixture.write("noise.jsonl", random_bytes(999, 4))?)
        .fail(&["noise.jsonl"])?;
    fixture.command("submit g absent.jsonl").fail(&["absent.jsonl"])?;
    fixture.submit("elsewhere", &[json!({"algorithm": "cc"})])?.fail(&["elsewhere"])?;
    assert_eq!(fixture.cluster.jobs()?, []);
    Ok(())
}

#[test]
fn a_jobs_name_cannot_lead_a_download_out_of_its_folder() -> Result<()> {
    let (fixture, _) = with_graph()?;
    let job = json!({"name": "../escaped", "algorithm": "cc"});
    fixture.submit("g", &[job])?.arg("--wait").path("--out", fixture.path("out")).run()?;
    assert!(!fixture.path("escaped").exists());
    Ok(())
}

#[test]
fn bad_arguments_are_explained() -> Result<()> {
    let (fixture, _) = with_graph()?;
    fixture
        .command("load h --mirroring some")
        .path("--edges", fixture.path("g-edges.csv"))
        .fail(&["some"])?;
    fixture.command("result 777").path("--out", fixture.path("out")).fail(&["777"])?;
    fixture.command("cancel 777").fail(&["777"])?;
    fixture
        .submit("g", &[json!({"algorithm": "cc"})])?
        .words("--checkpoint-every 0")
        .fail(&["checkpoint"])?;
    let phantom = |words| Command::new(BINARY, words);
    phantom("status").fail(&["--cluster"])?;
    phantom("status").path("--cluster", fixture.path("nowhere")).fail(&["nowhere"])?;
    phantom("up --nodes 0").path("--dir", fixture.path("none")).fail(&["nodes"])?;
    phantom("up --nodes 2 --memory lots").path("--dir", fixture.path("none")).fail(&["lots"])?;
    phantom("up --nodes 2 --memory 512").path("--dir", fixture.path("none")).fail(&["512MiB"])?;
    phantom("generate --model lattice --edges 9").path("--out", fixture.path("none")).fail(&["lattice"])?;
    assert!(!fixture.path("none").exists());
    Ok(())
}

#[test]
fn a_property_never_takes_the_place_of_a_results_own_column() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let edges = fixture.write("e.csv", "1,2\n")?;
    let vertices = fixture.write("v.csv", "id,rank,age\n1,7,30\n")?;
    fixture.command("load g").path("--edges", edges).path("--vertices", vertices).succeed()?;
    fixture.submit("g", &[json!({"algorithm": "pagerank"})])?.arg("--wait").succeed()?;
    fixture.command("result 1 --top 2 --with age").succeed()?;
    for columns in ["rank", "id", "age,age"] {
        fixture.command("result 1 --top 2 --with").arg(columns).fail(&["already has a column"])?;
    }
    Ok(())
}

#[test]
fn every_port_is_on_loopback_and_shrugs_off_noise() -> Result<()> {
    let (fixture, sample) = with_graph()?;
    let before = fixture.cluster.status()?;
    let sockets = Command::new("ss", "--listening --tcp --numeric --processes --no-header").succeed()?.stdout;
    let mut held_open = Vec::new();
    for process in before.processes() {
        let own: Vec<_> =
            sockets.lines().filter(|line| line.contains(&format!("pid={},", process.pid))).collect();
        assert!(!own.is_empty(), "{} listens nowhere", process.id);
        for address in own.iter().filter_map(|line| line.split_whitespace().nth(3)) {
            assert!(address.starts_with("127."), "{} listens on {address}", process.id);
            for bytes in [random_bytes(100_000, 5), vec![0xff; 64], vec![0; 64], b"GET / HT".into(), vec![]] {
                let mut stream = TcpStream::connect(address)?;
                // The process may well hang up before it has heard everything.
                stream.write_all(&bytes).ok();
                held_open.push(stream);
            }
        }
    }
    fixture.check("g", &sample.reference(), &sample.jobs(&[None]), "")?;
    assert!(before.processes().all(|process| process.is_alive()));
    Ok(())
}
