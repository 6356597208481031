//! `up` on a folder that is running, and on a copy of one.

use anyhow::{Context, Result, ensure};
use phantom_harness::{Cluster, Etcd, eventually};
use serde_json::Value as Json;

use crate::backups::{job, sample};
use crate::fixture::Fixture;
use crate::lost_catalogue::copy;

#[test]
fn up_restarts_the_processes_whose_settings_it_changes_and_no_others() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.load("g", &sample(), "")?;
    fixture.check("g", &sample().reference(), &[job("ranks")], "")?;
    let pids =
        || anyhow::Ok(Vec::from_iter(fixture.cluster.status()?.processes().map(|process| process.pid)));
    for (flags, restarts) in
        [("--threads 1", 0), ("--threads 2", 3), ("--nodes 3", 0), ("--keep-results 1s", 1)]
    {
        let before = pids()?;
        fixture.command("up").words(flags).path("--dir", fixture.cluster.dir()).succeed()?;
        let after = pids()?;
        assert_eq!(before.iter().filter(|pid| !after.contains(pid)).count(), restarts, "{flags}");
    }
    eventually(|| fixture.cluster.jobs()?.is_empty().then_some(()).context("the result is kept"))
}

#[test]
fn a_copy_of_a_folder_may_use_the_catalogue_in_etcd_only_once_the_original_is_gone() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let etcd = Etcd::start(folder.path())?;
    let fixture = Fixture::start(&format!("--nodes 2 --threads 1 --etcd {}", etcd.urls().join(",")))?;
    fixture.command("catalogue backup").arg(fixture.path("backup")).succeed()?;
    fixture.cluster.down()?;
    let dir = fixture.path("copy");
    copy(fixture.cluster.dir(), &dir)?;
    let start = || Cluster::start(env!("CARGO_BIN_EXE_phantom"), &dir, "");
    ensure!(format!("{:#}", start().err().context("the copy has started")?).contains("is a copy of"));
    let restore = fixture.command("catalogue restore --replace").arg(fixture.path("backup"));
    restore.path("--dir", &dir).fail(&["is a copy of"])?;

    let renamed = fixture.path("renamed");
    std::fs::rename(fixture.cluster.dir(), &renamed)?;
    ensure!(format!("{:#}", start().err().context("the copy has started")?).contains("run/inode"));
    Cluster::start(env!("CARGO_BIN_EXE_phantom"), &renamed, "")?.down()?;
    std::fs::remove_dir_all(&renamed)?;
    std::fs::remove_file(dir.join("run/inode"))?;
    start()?.jobs().map(drop)
}

#[test]
fn no_command_for_a_copy_of_a_folder_reaches_the_original() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    fixture.load("g", &sample(), "")?;
    let url = |cluster: &Cluster| {
        anyhow::Ok(cluster.command("status").json::<Json>()?["coordinators"][0]["url"].take())
    };
    fixture.cluster.down()?;
    let dir = fixture.path("copy");
    copy(fixture.cluster.dir(), &dir)?;
    let mut removal = fixture.command("rm --graph g").env("PHANTOM_CLUSTER", &dir).spawn()?;
    fixture.cluster.up()?;
    ensure!(!removal.wait()?.success() && fixture.graph_names()? == ["g"]);

    let original = url(&fixture.cluster)?;
    fixture.cluster.down()?;
    assert_ne!(url(&Cluster::start(env!("CARGO_BIN_EXE_phantom"), &dir, "")?)?, original);
    Ok(())
}

#[test]
fn nodes_call_the_standbys_that_up_adds() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let etcd = Etcd::start(folder.path())?;
    let fixture = Fixture::start(&format!("--nodes 2 --threads 1 --etcd {}", etcd.urls().join(",")))?;
    fixture.command("up --coordinators 2").path("--dir", fixture.cluster.dir()).succeed()?;
    for node in fixture.cluster.status()?.nodes {
        assert_eq!(node.command.iter().filter(|word| word.starts_with("--join")).count(), 2);
    }
    Ok(())
}

#[test]
fn up_leaves_the_cluster_running_when_one_node_cannot_start() -> Result<()> {
    let fixture = Fixture::start("--nodes 3 --threads 1")?;
    fixture.load("g", &sample(), "")?;
    fixture.cluster.down()?;
    let data = fixture.cluster.dir().join("node-2/data");
    std::fs::remove_dir_all(&data)?;
    std::fs::write(data, "no folder")?;
    fixture.command("up").path("--dir", fixture.cluster.dir()).fail(&["node-2 ended at once"])?;
    fixture.check("g", &sample().reference(), &[job("ranks")], "")
}

#[test]
fn a_coordinator_does_not_share_the_session_of_the_nodes() -> Result<()> {
    let fixture = Fixture::start("--nodes 1 --threads 1")?;
    let pid = fixture.command("status").json::<Json>()?["coordinators"][0]["pid"].to_string();
    let stat = std::fs::read_to_string(format!("/proc/{pid}/stat"))?;
    let session = stat.rsplit_once(") ").and_then(|(_, fields)| fields.split(' ').nth(3));
    assert_eq!(session, Some(pid.as_str()));
    Ok(())
}
