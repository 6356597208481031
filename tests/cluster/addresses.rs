//! Nodes whose addresses do not lead to them.

use std::net::TcpListener;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result, ensure};
use serde_json::{Value as Json, json};

use crate::fixture::{BINARY, Fixture, eventually};
use crate::samples::Sample;

/// A node that the cluster's `down` knows nothing of.
struct ExtraNode(Child);

impl Drop for ExtraNode {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

/// Starts two nodes of these names, on machines of their own, that both advertise the address of the first.
fn twins(fixture: &Fixture, names: [&str; 2]) -> Result<[ExtraNode; 2]> {
    let model = fixture.cluster.status()?.nodes.remove(0).command;
    let join = model.iter().skip_while(|word| *word != "--join").nth(1).context("it joins nobody")?;
    let reserved = TcpListener::bind("127.0.0.4:0")?;
    let port = reserved.local_addr()?.port().to_string();
    let start = |name: &str, machine: &str, bind: &str| -> Result<ExtraNode> {
        let mut node = Command::new(BINARY);
        node.args(["node", "--threads", "1", "--name", name, "--machine", machine]);
        node.args(["--bind", bind, "--port", &port, "--advertise", "127.0.0.2"]);
        node.args(["--join", join, "--credentials"]).arg(fixture.cluster.dir().join("credentials"));
        node.arg("--log-file").arg(fixture.path(&format!("{machine}.log")));
        Ok(ExtraNode(node.arg("--dir").arg(fixture.path(machine)).stderr(Stdio::null()).spawn()?))
    };
    Ok([start(names[0], "owner", "127.0.0.2")?, start(names[1], "twin", "127.0.0.3")?])
}

#[test]
fn of_two_nodes_with_one_name_and_one_address_the_second_is_turned_away_and_jobs_go_on() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let _nodes = twins(&fixture, ["clone", "clone"])?;
    eventually(|| {
        let logs = ["owner.log", "twin.log"].map(|log| std::fs::read_to_string(fixture.path(log)));
        logs.iter()
            .flatten()
            .any(|log| log.contains("is already up"))
            .then_some(())
            .context("none is refused")
    })?;
    let sample = Sample::skewed(1000, 5000);
    fixture.load("g", &sample, "")?;
    fixture.check("g", &sample.reference(), &[json!({"algorithm": "cc"})], "")?;
    Ok(())
}

#[test]
fn two_nodes_that_advertise_one_address_are_told_apart_and_jobs_go_on() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let _nodes = twins(&fixture, ["owner", "twin"])?;
    eventually(|| {
        let status = fixture.cluster.status()?;
        let up = status.nodes.iter().filter(|node| node.state == "up").count();
        (up == 4).then_some(()).with_context(|| format!("only {up} nodes are up at once"))
    })?;

    let sample = Sample::skewed(1000, 5000);
    fixture.load("g", &sample, "")?;
    fixture.check("g", &sample.reference(), &[json!({"algorithm": "cc"})], "")?;
    let status: Json = fixture.command("status").json()?;
    let twin = status["nodes"].as_array().into_iter().flatten().find(|node| node["id"] == "twin");
    ensure!(twin.is_some_and(|twin| twin["left_out"].is_string()), "{status}");
    Ok(())
}
