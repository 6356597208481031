//! A real etcd cluster of three members on this host.

use std::fs::{self, OpenOptions};
use std::path::PathBuf;
use std::process::{self, Child};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};

use crate::Command;

const MEMBERS: usize = 3;
/// Only so that a cluster that never forms fails the test instead of hanging it.
const DEADLINE: Duration = Duration::from_secs(120);

/// Three etcd processes, numbered from 0. Dropping it kills them.
pub struct Etcd {
    dir: PathBuf,
    hosts: Vec<String>,
    scheme: &'static str,
    /// In bytes. With 0 the members have their default.
    quota: u64,
    members: [Option<Child>; MEMBERS],
}

impl Etcd {
    /// Starts a cluster in `dir` and waits until it is healthy.
    pub fn start(dir: impl Into<PathBuf>) -> Result<Self> {
        let mut etcd = Self::stopped(dir.into(), "http")?;
        etcd.form().map(|()| etcd)
    }

    /// As [`Etcd::start`], but the members take no more than so many bytes.
    pub fn start_with_quota(dir: impl Into<PathBuf>, bytes: u64) -> Result<Self> {
        let mut etcd = Self::stopped(dir.into(), "http")?;
        etcd.quota = bytes;
        etcd.form().map(|()| etcd)
    }

    /// As [`Etcd::start`], but clients need TLS and a certificate. `certify` is given the members' addresses,
    /// and writes `ca.pem` to `dir`, with the `cert.pem` and `key.pem` that members and clients all use.
    pub fn start_with_tls(dir: impl Into<PathBuf>, certify: impl FnOnce(&[String])) -> Result<Self> {
        let mut etcd = Self::stopped(dir.into(), "https")?;
        certify(&etcd.hosts);
        etcd.form().map(|()| etcd)
    }

    fn stopped(dir: PathBuf, scheme: &'static str) -> Result<Self> {
        // Members must know each other's ports in advance, so each gets a loopback address of its own.
        static NEXT_HOST: AtomicU32 = AtomicU32::new(0);
        let [low, high, ..] = process::id().to_le_bytes();
        let host = |_| format!("127.{}.{low}.{}", high | 1, 1 + NEXT_HOST.fetch_add(1, Relaxed) % 254);
        fs::create_dir_all(&dir)?;
        Ok(Self {
            dir,
            hosts: (0..MEMBERS).map(host).collect(),
            scheme,
            quota: 0,
            members: Default::default(),
        })
    }

    fn form(&mut self) -> Result<()> {
        (0..MEMBERS).try_for_each(|member| self.spawn(member, "new"))?;
        self.wait_until_healthy()
    }

    /// The members' client URLs.
    pub fn urls(&self) -> Vec<String> {
        self.hosts.iter().map(|host| format!("{}://{host}:23790", self.scheme)).collect()
    }

    /// A member's data folder.
    pub fn disk(&self, member: usize) -> PathBuf {
        self.dir.join(format!("etcd-{member}"))
    }

    /// Kills a member and waits for its end.
    pub fn kill(&mut self, member: usize) {
        if let Some(mut child) = self.members[member].take() {
            let _ = child.kill().and_then(|()| child.wait());
        }
    }

    /// Sends a running member a signal, such as `STOP` or `CONT`.
    pub fn signal(&self, member: usize, signal: &str) -> Result<()> {
        let pid = self.members[member].as_ref().context("the member is not running")?.id();
        Command::new("sh", "-c").arg(format!("kill -{signal} {pid}")).succeed().map(drop)
    }

    /// Starts a killed member on whatever its folder holds.
    pub fn restart(&mut self, member: usize) -> Result<()> {
        self.spawn(member, "existing")
    }

    /// Replaces a member whose disk is lost or old, by the steps in `docs/etcd.md`.
    pub fn replace(&mut self, member: usize) -> Result<()> {
        self.kill(member);
        let others = (0..MEMBERS).filter(|&other| other != member).map(|other| self.urls().remove(other));
        let others = others.collect::<Vec<_>>().join(",");
        let peer = self.peer_url(member);
        let id = |etcd: &Self| -> Result<String> {
            let list = etcd.control(&others, "member list")?;
            let line = list.lines().find(|line| line.contains(&peer)).context("no such member")?;
            Ok(line.split(',').next().unwrap_or_default().to_owned())
        };
        self.control(&others, &format!("member remove {}", id(self)?))?;
        if self.disk(member).exists() {
            fs::remove_dir_all(self.disk(member))?;
        }
        self.control(&others, &format!("member add etcd-{member} --learner --peer-urls {peer}"))?;
        self.restart(member)?;
        self.control(&others, &format!("member promote {}", id(self)?))?;
        self.wait_until_healthy()
    }

    /// Waits until every member can commit.
    pub fn wait_until_healthy(&self) -> Result<()> {
        self.control(&self.urls().join(","), "endpoint health").map(drop)
    }

    /// Runs `etcdctl` until it succeeds: etcd refuses changes of membership until they are safe.
    pub fn control(&self, endpoints: &str, words: &str) -> Result<String> {
        let deadline = Instant::now() + DEADLINE;
        loop {
            let mut command = Command::new("etcdctl", words).path("--endpoints", endpoints);
            for (flag, file) in self.tls_flags(["--cacert", "--cert", "--key"]) {
                command = command.path(flag, file);
            }
            match command.succeed() {
                Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_millis(200)),
                outcome => return Ok(outcome?.stdout),
            }
        }
    }

    fn spawn(&mut self, member: usize, state: &str) -> Result<()> {
        let client = &self.urls()[member];
        let peer = &self.peer_url(member);
        let cluster: Vec<_> = (0..MEMBERS).map(|i| format!("etcd-{i}={}", self.peer_url(i))).collect();
        let log =
            OpenOptions::new().create(true).append(true).open(self.disk(member).with_extension("log"))?;
        let mut command = process::Command::new("etcd");
        command.args(["--name", &format!("etcd-{member}"), "--data-dir"]).arg(self.disk(member));
        command.args(["--listen-client-urls", client, "--advertise-client-urls", client]);
        command.args(["--listen-peer-urls", peer, "--initial-advertise-peer-urls", peer]);
        command.args(["--initial-cluster", &cluster.join(","), "--initial-cluster-state", state]);
        command.args(["--quota-backend-bytes", &self.quota.to_string()]);
        for (flag, file) in self.tls_flags(["--trusted-ca-file", "--cert-file", "--key-file"]) {
            command.arg(flag).arg(file).arg("--client-cert-auth");
        }
        let child = command.stdout(log.try_clone()?).stderr(log).spawn();
        self.members[member] = Some(child.context("cannot start etcd; scripts/setup installs it")?);
        Ok(())
    }

    fn peer_url(&self, member: usize) -> String {
        format!("http://{}:23800", self.hosts[member])
    }

    fn tls_flags(&self, flags: [&'static str; 3]) -> impl Iterator<Item = (&'static str, PathBuf)> {
        let files = ["ca.pem", "cert.pem", "key.pem"].map(|name| self.dir.join(name));
        flags.into_iter().zip(files).filter(|_| self.scheme == "https")
    }
}

impl Drop for Etcd {
    fn drop(&mut self) {
        (0..MEMBERS).for_each(|member| self.kill(member));
    }
}
