//! Data that another build wrote is opened, or refused and left as it is. `docs/formats.md` has the rules.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use phantom_catalogue::Backup;
use phantom_harness::{Cluster, Command, JobStatus, eventually};
use phantom_runtime::version::{CATALOGUE, Format, LOCAL_CLUSTER, NODE_FOLDER, OUTPUT, SHARD};
use serde_json::{Value as Json, json};
use tempfile::TempDir;

use crate::fixture::{BINARY, files_under};

#[allow(dead_code, reason = "only cargo runs the rest")]
#[path = "../../build.rs"]
mod build;

const FIXTURES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
/// A fixture is named after its version of each of these, such as `node1-shard1-output1-catalogue1-local1`.
/// A further one of the same versions has a word after that.
const FORMATS: [(&str, Format); 5] = [
    ("node", NODE_FOLDER),
    ("shard", SHARD),
    ("output", OUTPUT),
    ("catalogue", CATALOGUE),
    ("local", LOCAL_CLUSTER),
];

fn current_name() -> String {
    FORMATS.map(|(word, format)| format!("{word}{}", format.current)).join("-")
}

fn fixture_names() -> Result<BTreeSet<String>> {
    let name_of = |file: &PathBuf| Some(file.file_name()?.to_str()?.strip_suffix(".tar.gz")?.to_owned());
    Ok(files_under(Path::new(FIXTURES))?.iter().filter_map(name_of).collect())
}

fn is_readable(name: &str) -> bool {
    let is_read = |(field, (word, format)): (&str, (&str, Format))| {
        format.check(field[word.len()..].parse().expect("a fixture's name has its versions")).is_ok()
    };
    name.split('-').zip(FORMATS).all(is_read)
}

fn unpack(folder: &Path, name: &str) -> Result<TempDir> {
    let root = TempDir::new()?;
    let archive = folder.join(format!("{name}.tar.gz"));
    let advice = format!("add it with `python3 tests/fixtures/add.py {BINARY} {name}`");
    ensure!(archive.exists(), "there is no fixture {name}; {advice}");
    Command::new("tar", "-x").path("-f", archive).path("-C", &root).succeed()?;
    Ok(root)
}

fn contents(folder: &Path) -> Result<BTreeMap<PathBuf, Vec<u8>>> {
    files_under(folder)?.into_iter().map(|file| Ok((file.clone(), fs::read(file)?))).collect()
}

/// Checks that `up` fails with advice, and changes none of the files that were in `data`.
fn check_refused_untouched(cluster: &Path, data: &Path) -> Result<()> {
    let before = contents(data)?;
    let refusal = Command::new(BINARY, "up").path("--dir", cluster).fail(&["nothing was changed"]);
    let _ = Command::new(BINARY, "down").path("--dir", cluster).run()?;
    refusal?;
    ensure!(!before.is_empty() && contents(data)? == before, "{} was changed", data.display());
    Ok(())
}

/// Checks every stored result against the reference, and then runs the same jobs on the stored snapshots.
fn check_snapshots_and_results(root: &Path, cluster: &Cluster) -> Result<()> {
    let jobs: Vec<Json> = cluster.command("jobs").json()?;
    let graphs: Vec<phantom_api::Graph> = cluster.command("graphs").json()?;
    for input in fs::read_dir(root.join("input"))? {
        let input = input?.path();
        let snapshot = input.file_name().and_then(|name| name.to_str()).context("a snapshot's name")?;
        let stored = TempDir::new()?;
        for job in jobs.iter().filter(|job| job["graph"] == snapshot && job["state"] == "done") {
            let name = job["name"].as_str().context("a job's name")?;
            cluster.download(job["id"].as_u64().context("a job's id")?, &stored.path().join(name))?;
        }
        let fresh = TempDir::new()?;
        // Only input that needs any flags has this file.
        let mut flags = fs::read_to_string(input.join("flags")).unwrap_or_default();
        let graph = graphs.iter().find(|graph| graph.name == snapshot).context("the snapshot is gone")?;
        let batch = input.join("jobs.jsonl");
        // Earlier releases dropped the rows of self-loops.
        if !graph.edge_columns.is_empty() && graph.rows < graph.input_rows() {
            flags += " --edge-where src<>dst";
        }
        let submit = cluster.command(&format!("submit {snapshot} --no-sharing"));
        submit.arg(&batch).path("--out", &fresh).succeed()?;
        for results in [stored, fresh] {
            let verify = cluster.command("verify").arg(&batch).path("--results", &results);
            verify
                .words(&flags)
                .path("--edges", input.join("edges.csv"))
                .path("--vertices", input.join("vertices.csv"))
                .succeed()?;
        }
    }
    if let Ok(payments) = fs::read_to_string(root.join("payments.csv")) {
        let line = |row: &Json| {
            let text = |column: &str| row[column].as_str().unwrap_or_default().to_owned();
            format!("{},{},{},{},{}", row["src"], row["dst"], row["amount"], text("ts"), text("kind"))
        };
        let expected = BTreeSet::from_iter(payments.lines().skip(1).map(str::to_owned));
        let names = graphs.iter().map(|graph| graph.name.as_str());
        for name in names.filter(|name| name.ends_with("window")).chain(["payments"]) {
            let stored: Vec<Json> = cluster.command(&format!("edges {name} --at 0")).json()?;
            let lines = BTreeSet::from_iter(stored.iter().map(line));
            ensure!(stored.len() == expected.len() && lines == expected, "{name} has other rows");
        }
    }
    Ok(())
}

/// Builds without grants let every user in, and later fixtures have a grant that does.
fn check_analyst_may_use_every_snapshot(cluster: &Cluster) -> Result<()> {
    let grants: Vec<Json> = cluster.command("grants").json()?;
    ensure!(grants.iter().any(|grant| grant["user"] == "analyst" && grant["pattern"] == "*"), "{grants:?}");
    // Nobody has the stored token, so it is replaced.
    let token = cluster.command("token issue analyst").succeed()?.stdout;
    let graphs: Vec<Json> = cluster.command("graphs").env("PHANTOM_TOKEN", token.trim()).json()?;
    let has_columns = |graph: &Json| graph["columns"].as_array().is_some_and(|columns| columns.len() == 4);
    ensure!(graphs.iter().filter(|graph| has_columns(graph)).count() >= 2, "{graphs:?}");
    Ok(())
}

fn await_job(cluster: &Cluster, name: &str, is_ready: impl Fn(&JobStatus) -> bool) -> Result<JobStatus> {
    eventually(|| {
        let job = cluster.jobs()?.into_iter().find(|job| job.name == name).context("the job is gone")?;
        ensure!(is_ready(&job), "{job:?}");
        Ok(job)
    })
}

fn check_opens(root: &Path) -> Result<()> {
    // The job was running, with a checkpoint that only a build of the same source may restore. Its parts name that.
    let source = env!("PHANTOM_SOURCE").as_bytes();
    let stored = contents(&root.join("cluster"))?;
    let is_same_build = stored.values().any(|bytes| bytes.windows(source.len()).any(|it| it == source));
    let cluster = Cluster::start(BINARY, root.join("cluster"), "")?;
    let has_restarted =
        |job: &JobStatus| job.resumed_from.last().is_some_and(|&at| (at > 0) == is_same_build);
    let endless = await_job(&cluster, "endless", has_restarted)?;
    cluster.command(&format!("cancel {}", endless.id)).succeed()?;
    await_job(&cluster, "queued", |job| job.state == "done")?;
    await_job(&cluster, "bad", |job| job.state == "failed")?;
    ensure!(cluster.command("token list").json::<Vec<String>>()? == ["analyst"]);
    check_analyst_may_use_every_snapshot(&cluster)?;
    check_snapshots_and_results(root, &cluster)?;

    // What was written on top of the old data must open too, and so must the old build's backup.
    cluster.down()?;
    cluster.up()?;
    await_job(&cluster, "queued", |job| job.state == "done")?;
    let backup = root.join("catalogue.backup");
    if backup.exists() {
        cluster.down()?;
        cluster.command("catalogue restore --replace").arg(backup).path("--dir", cluster.dir()).succeed()?;
        cluster.up()?;
        cluster.command(&format!("cancel {}", endless.id)).succeed()?;
        check_snapshots_and_results(root, &cluster)?;
    }
    Ok(())
}

#[test]
fn every_stored_fixture_is_opened_or_refused_untouched() -> Result<()> {
    let names = fixture_names()?;
    ensure!(names.contains("node1-shard1-output1-catalogue1-local1"), "a fixture must never be removed");
    for name in &names {
        let root = unpack(Path::new(FIXTURES), name)?;
        let cluster = root.path().join("cluster");
        // That release read amounts in text as floats. Its snapshot keeps them, so the reference must be told.
        if name.ends_with("catalogue14-local3-release") {
            let flags = root.path().join("input/ledger/flags");
            fs::write(&flags, fs::read_to_string(&flags)? + " --type amount=float")?;
        }
        let outcome = if is_readable(name) {
            check_opens(root.path())
        } else {
            check_refused_untouched(&cluster, &cluster)
        };
        outcome.with_context(|| format!("the fixture {name}"))?;
    }
    Ok(())
}

/// The fixture has the jobs `groups` of `leiden` and `rings` of `cycles` with `members`, from before they gave `label` and `origin`.
fn start_without_later_columns(root: &Path) -> Result<Cluster> {
    let archive = Path::new(FIXTURES).join("results-without-label-and-origin.tgz");
    Command::new("tar", "-x").path("-f", archive).path("-C", root).succeed()?;
    Cluster::start(BINARY, root.join("cluster"), "")
}

#[test]
fn results_that_lack_a_later_column_are_read_and_used_without_it() -> Result<()> {
    let root = TempDir::new()?;
    let cluster = start_without_later_columns(root.path())?;
    let ask = |words: &str| cluster.command(words).json::<Json>();
    let rows = json!({"groups": {"id": "a", "community": "a"}, "rings": {"id": "a", "length": 3}});
    assert_eq!(ask("vertex g a --batch 1")?["results"], rows);
    for (name, lacking) in [("groups", "label"), ("rings", "origin")] {
        let mut row = rows[name].clone();
        row["risk"] = 0.5.into();
        // The client picks more than the nodes will.
        for top in [1, 20_000] {
            let words = format!("result {name} --batch 1 --top {top}");
            assert_eq!(ask(&format!("{words} --with risk"))?[0], row);
            cluster.command(&format!("{words} --by {lacking}")).fail(&["run the job again"])?;
            // The name is free for a property, though this snapshot has none of it.
            cluster.command(&format!("{words} --with {lacking}")).fail(&["no ", lacking])?;
        }
    }
    assert_eq!(ask("result rings --batch 1 --path-to a")?.as_array().map(Vec::len), Some(3));
    cluster.command("result rings --batch 1 --path-to b").fail(&["no `origin`"])?;

    // A load shows a table's columns.
    let path = |name: &str| root.path().join(name);
    cluster.command("result rings --batch 1").path("--out", path("one")).succeed()?;
    cluster.command("export --batch 1 --join").path("--to", path("joined")).succeed()?;
    fs::write(path("edges.csv"), "src,dst\na,b\n")?;
    for (name, columns) in
        [("one", json!({"length": 3})), ("joined", json!({"groups_community": "a", "rings_length": 3}))]
    {
        let load = cluster.command("load").arg(name).path("--edges", path("edges.csv"));
        load.path("--vertices", path(name)).succeed()?;
        assert_eq!(ask(&format!("vertex {name} a"))?["properties"], columns);
    }
    let job = |name, filter| json!({"name": name, "algorithm": "cc", "uses": {"r": 2}, "where": filter});
    fs::write(
        path("jobs.jsonl"),
        format!("{}\n{}", job("known", "r.length = 3"), job("later", "r.origin IS NULL")),
    )?;
    for graph in ["g", "one"] {
        cluster
            .command("submit --wait")
            .arg(graph)
            .arg(path("jobs.jsonl"))
            .fail(&["1 of 2 jobs", "r.origin"])?;
    }
    Ok(())
}

/// The path of every field in a backup's records, such as `job/end/Done`.
fn record_fields(root: &Path) -> Result<BTreeSet<String>> {
    fn walk(path: String, value: &Json, fields: &mut BTreeSet<String>) {
        match value {
            Json::Object(map) => {
                map.iter().for_each(|(key, value)| walk(format!("{path}/{key}"), value, fields))
            }
            Json::Array(items) => items.iter().for_each(|item| walk(path.clone(), item, fields)),
            _ => {}
        }
        fields.insert(path);
    }

    let mut fields = BTreeSet::new();
    for (name, record) in Backup::decode(&fs::read(root.join("catalogue.backup"))?)?.contents {
        let table = name.split('/').next().unwrap_or_default();
        walk(table.into(), &serde_json::from_slice(&record)?, &mut fields);
    }
    Ok(fields)
}

/// An older build drops a field that it does not know when it next writes the record, so a new field needs a
/// new version, which that build refuses.
#[test]
fn the_current_versions_have_a_fixture_with_every_field_that_the_catalogue_stores() -> Result<()> {
    let fields_of = |name: &str| record_fields(unpack(Path::new(FIXTURES), name)?.path());
    let mut stored = fields_of(&current_name())?;
    for further in fixture_names()?.iter().filter(|name| name.starts_with(&format!("{}-", current_name()))) {
        stored.extend(fields_of(further)?);
    }
    let scratch = TempDir::new()?;
    // The script writes beside itself.
    let script = scratch.path().join("add.py");
    fs::copy(Path::new(FIXTURES).join("add.py"), &script)?;
    Command::new("python3", "").arg(script).arg(BINARY).arg("fresh").succeed()?;
    let fresh = unpack(scratch.path(), "fresh")?;

    let new_fields = &record_fields(fresh.path())? - &stored;
    ensure!(
        new_fields.is_empty(),
        "the catalogue now stores {new_fields:?}; raise version::CATALOGUE and add a fixture (docs/formats.md)"
    );
    Ok(())
}

#[test]
fn a_cluster_from_a_newer_build_is_refused_untouched() -> Result<()> {
    let root = unpack(Path::new(FIXTURES), &current_name())?;
    let cluster = root.path().join("cluster");
    fs::write(cluster.join("cluster.json"), r#"{"format": 1000, "nodes": "of another shape"}"#)?;
    check_refused_untouched(&cluster, &cluster)
}

#[test]
fn a_node_with_packs_from_a_newer_build_refuses_them_untouched() -> Result<()> {
    let root = unpack(Path::new(FIXTURES), &current_name())?;
    let data = root.path().join("cluster/node-1/data");
    for (file, mut bytes) in contents(&data)? {
        if file.extension().is_some_and(|extension| extension == "pack") {
            *bytes.last_mut().context("a pack is empty")? = b'9';
            fs::write(file, bytes)?;
        }
    }
    check_refused_untouched(&root.path().join("cluster"), &data)
}

/// [`check_opens`] trusts this hash to tell builds apart.
#[test]
fn a_build_is_known_by_all_of_its_source_and_not_by_its_folder() -> Result<()> {
    const FILES: [&str; 5] =
        ["Cargo.toml", "Cargo.lock", "src/lib.rs", "crates/a/Cargo.toml", "crates/a/src/deep/mod.rs"];
    let hash_with_changed = |changed: &str| -> Result<u64> {
        let workspace = TempDir::new()?;
        for name in FILES {
            let path = workspace.path().join(name);
            fs::create_dir_all(path.parent().context("it has no folder")?)?;
            fs::write(path, if name == changed { "new" } else { "old" })?;
        }
        Ok(build::hash_of_source(workspace.path())?)
    };
    let unchanged = hash_with_changed("")?;
    ensure!(hash_with_changed("")? == unchanged);
    for name in FILES {
        ensure!(hash_with_changed(name)? != unchanged, "a change to {name} goes unnoticed");
    }
    Ok(())
}
