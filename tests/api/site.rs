//! A cluster with a snapshot, two users and one finished job, and bare HTTP to it.

use std::fs;
use std::io::{Read, Write};
use std::net::TcpStream;
use std::path::PathBuf;

use anyhow::{Context, Result};
use phantom_harness::{Cluster, Command};
use serde_json::Value;
use tempfile::TempDir;

pub const BINARY: &str = env!("CARGO_BIN_EXE_phantom");

pub struct Site {
    // Declared first, so that it stops before its folder is removed.
    pub cluster: Cluster,
    folder: TempDir,
    pub url: String,
    pub operator: String,
    /// The token of the user who owns `job`.
    pub ann: String,
    /// The token of a user who owns nothing.
    pub bob: String,
    /// Its `id` and `batch` are what other tests aim at.
    pub job: Value,
}

impl Site {
    /// Both users are granted every snapshot. They may load from `open/`, which holds `edges.csv`; it is loaded as `g`. They may export to `exports/`.
    pub fn start(flags: &str) -> Result<Self> {
        let folder = TempDir::new()?;
        let path = |name| folder.path().join(name);
        fs::create_dir(path("open"))?;
        fs::write(path("open/edges.csv"), "src,dst\n1,2\n2,3\n")?;
        fs::write(path("jobs.jsonl"), r#"{"name": "near", "algorithm": "bfs", "sources": [1]}"#)?;

        let nodes = if flags.contains("--nodes") { "" } else { "--nodes 2" };
        let flags = format!("{nodes} --threads 1 --load-root {} {flags}", path("open").display());
        let flags = format!("{flags} --export-root {}", path("exports").display());
        let cluster = Cluster::start(BINARY, path("cluster"), &flags)?;
        let issue =
            |user| anyhow::Ok(cluster.command("token issue").arg(user).succeed()?.stdout.trim().to_owned());
        let ann = issue("ann")?;
        let bob = issue("bob")?;
        for user in ["ann", "bob"] {
            cluster.command("grant * --user").arg(user).succeed()?;
        }
        cluster.command("load g").path("--edges", path("open/edges.csv")).succeed()?;
        let submit = cluster.command("submit g --wait").arg(path("jobs.jsonl")).env("PHANTOM_TOKEN", &ann);
        let mut job = submit.json::<Value>()?["jobs"][0].take();
        job["spec"] = serde_json::json!({"name": "near", "user": "ann", "algorithm": "bfs", "sources": [1]});

        let status: Value = cluster.command("status").json()?;
        let url = status["coordinators"][0]["url"].as_str().context("no URL")?.to_owned();
        let operator = fs::read_to_string(path("cluster/credentials/token"))?;
        Ok(Self { cluster, folder, url, operator, ann, bob, job })
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.folder.path().join(name)
    }

    /// A command from a user, who has only the URL and a token.
    pub fn command(&self, token: &str, words: &str) -> Command {
        Command::new(BINARY, words).env("PHANTOM_CLUSTER", &self.url).env("PHANTOM_TOKEN", token)
    }

    pub fn send(&self, token: Option<&str>, method: &str, path: &str, body: &str) -> Result<Answer> {
        send(&self.url, token, method, path, body)
    }

    /// Submits some `jobs` with this token, and returns their batch once it has ended.
    pub fn run(&self, token: &str, graph: &str, jobs: Value) -> Result<Value> {
        let submission =
            serde_json::json!({"key": phantom_client::fresh_key(), "graph": graph, "jobs": jobs});
        let batch = self.send(Some(token), "POST", "/v1/batches", &submission.to_string())?.json()?;
        self.send(Some(token), "GET", &format!("/v1/batches/{}?wait=60", batch["id"]), "")?.json()
    }

    /// The served description, which the server's own tests compare with `docs/openapi.json`.
    pub fn openapi(&self) -> Result<Value> {
        self.send(None, "GET", "/openapi.json", "")?.json()
    }
}

/// Each route of an OpenAPI file, as its method, path and description.
pub fn routes(openapi: &Value) -> Vec<(String, &str, &Value)> {
    let paths = openapi["paths"].as_object().into_iter().flatten();
    let methods =
        paths.flat_map(|(path, item)| item.as_object().into_iter().flatten().map(move |m| (path, m)));
    methods.map(|(path, (method, operation))| (method.to_uppercase(), path.as_str(), operation)).collect()
}

#[derive(Debug)]
pub struct Answer {
    pub status: u16,
    pub body: String,
}

impl Answer {
    pub fn json(&self) -> Result<Value> {
        serde_json::from_str(&self.body).with_context(|| format!("not JSON: {self:?}"))
    }
}

pub fn send(url: &str, token: Option<&str>, method: &str, path: &str, body: &str) -> Result<Answer> {
    let token = token.map(|token| format!("authorization: Bearer {token}\r\n")).unwrap_or_default();
    let headers = format!("{token}content-type: application/json\r\ncontent-length: {}", body.len());
    exchange(url, &format!("{method} {path} HTTP/1.0\r\n{headers}\r\n\r\n{body}"))
}

/// Sends a whole request of HTTP/1.0.
pub fn exchange(url: &str, request: &str) -> Result<Answer> {
    let mut socket = TcpStream::connect(url.split_once("://").context("not a URL")?.1)?;
    socket.write_all(request.as_bytes())?;
    let mut answer = Vec::new();
    socket.read_to_end(&mut answer)?;
    let answer = String::from_utf8_lossy(&answer);
    let (head, body) = answer.split_once("\r\n\r\n").context("not HTTP")?;
    Ok(Answer { status: head.split(' ').nth(1).context("no status")?.parse()?, body: body.to_owned() })
}
