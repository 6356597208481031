//! TLS, and processes started by hand as on real machines.

use std::fs;
use std::net::TcpListener;
use std::process::{Child, Stdio};

use anyhow::{Result, ensure};
use phantom_harness::{Cluster, Command, Etcd, eventually};
use serde_json::Value;
use tempfile::TempDir;

use crate::site::{BINARY, Site};

#[test]
fn over_tls_a_client_needs_the_clusters_own_authority() -> Result<()> {
    let site = Site::start("--tls")?;
    let result =
        || site.command(&site.ann, &format!("result {}", site.job["id"])).path("--out", site.path("out"));
    result().path("--ca", site.path("cluster/credentials/ca.pem")).succeed()?;
    result().fail(&["PHANTOM_CA"])?;

    Command::new(BINARY, "credentials").path("--out", site.path("other")).succeed()?;
    result().path("--ca", site.path("other/ca.pem")).fail(&["certificate"])?;
    ensure!(site.send(None, "GET", "/healthz", "").is_err(), "it answered in the clear");
    Ok(())
}

struct Foreground(Child);

impl Foreground {
    fn start<'a>(folder: &std::path::Path, argv: impl IntoIterator<Item = &'a str>) -> Result<Self> {
        let mut command = std::process::Command::new(BINARY);
        Ok(Self(command.args(argv).current_dir(folder).stderr(Stdio::null()).spawn()?))
    }
}

impl Drop for Foreground {
    fn drop(&mut self) {
        let _ = self.0.kill().and_then(|()| self.0.wait());
    }
}

#[test]
fn beyond_loopback_tls_is_the_default_and_a_strangers_certificate_is_refused() -> Result<()> {
    let folder = TempDir::new()?;
    let path = |name: &str| folder.path().join(name);
    for name in ["ours", "theirs"] {
        Command::new(BINARY, "credentials").path("--out", path(name)).succeed()?;
    }
    // Only its certificate is wrong.
    for name in ["secret", "ca.pem"] {
        fs::copy(path("ours").join(name), path("theirs").join(name))?;
    }
    let port = TcpListener::bind("127.0.0.1:0")?.local_addr()?.port();
    let http = TcpListener::bind("127.0.0.1:0")?.local_addr()?.port();
    let start = |words: String| {
        Foreground::start(
            folder.path(),
            words.split(' ').chain(["--bind", "0.0.0.0", "--advertise", "127.0.0.1"]),
        )
    };
    fs::write(path("node.toml"), format!("join = ['127.0.0.1:{port}']\nthreads = 1\nname = 'overridden'"))?;
    let _coordinator =
        start(format!("coordinator --dir c --credentials ours --port {port} --http-port {http}"))?;
    let _stranger = start("node --config node.toml --dir s --credentials theirs --log-file s.log".into())?;
    let member = start("node --config node.toml --dir m --credentials ours --name member".into())?;

    let only_node = |pid: u32| {
        let status = Command::new(BINARY, &format!("status --cluster https://127.0.0.1:{http}"));
        let status: Value =
            status.path("--ca", path("ours/ca.pem")).path("--token-file", path("ours/token")).json()?;
        let nodes = &status["nodes"];
        ensure!(nodes[0]["id"] == "member" && nodes[0]["pid"] == pid && nodes[1].is_null(), "{nodes}");
        Ok(serde_json::from_value::<Vec<String>>(nodes[0]["command"].clone())?)
    };
    let command = eventually(|| only_node(member.0.id()))?;

    // It was started with relative paths, and starts again from elsewhere.
    drop(member);
    let again = Foreground::start("/".as_ref(), command[1..].iter().map(String::as_str))?;
    eventually(|| only_node(again.0.id()))?;
    ensure!(fs::read_to_string(path("s.log"))?.contains("listening"), "the stranger never tried");
    Ok(())
}

#[test]
fn etcd_beyond_loopback_needs_tls() -> Result<()> {
    let folder = TempDir::new()?;
    let coordinator = Command::new(BINARY, "coordinator --credentials none --etcd http://etcd.invalid:2379");
    coordinator.path("--dir", folder.path()).fail(&["in the clear", "https"]).map(drop)
}

#[test]
fn the_clusters_own_certificates_serve_for_etcd_too() -> Result<()> {
    let folder = TempDir::new()?;
    let home = folder.path().join("cluster");
    let etcd_home = folder.path().join("etcd");
    let etcd = Etcd::start_with_tls(&etcd_home, |hosts| {
        let make = Command::new(BINARY, "credentials --host").arg(hosts.join(","));
        make.path("--out", home.join("credentials")).succeed().unwrap();
        for name in ["ca.pem", "cert.pem", "key.pem"] {
            fs::copy(home.join("credentials").join(name), etcd_home.join(name)).unwrap();
        }
    })?;
    let cluster =
        Cluster::start(BINARY, &home, &format!("--nodes 2 --tls --etcd {}", etcd.urls().join(",")))?;
    cluster.command("token issue ann").succeed().map(drop)
}

#[test]
fn new_credentials_keep_the_data_and_users_tokens_but_not_the_operators() -> Result<()> {
    let site = Site::start("--tls")?;
    site.cluster.down()?;
    fs::remove_dir_all(site.path("cluster/credentials"))?;
    Command::new(BINARY, "credentials").path("--out", site.path("cluster/credentials")).succeed()?;
    site.cluster.up()?;

    let result = |token| {
        site.cluster.command(&format!("result {} --top 1", site.job["id"])).env("PHANTOM_TOKEN", token)
    };
    result(&site.ann).succeed()?;
    result(&site.operator).fail(&["wrong or was revoked"]).map(drop)
}
