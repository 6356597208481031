//! `status`, `dashboard`, `drain` and `give-up`: the commands about the cluster's processes.

use anyhow::{Context, Result};
use phantom_api::{Absentees, Losses, Process, ProcessState, SetAside, StalledWork, Status};
use phantom_client::Client;
use serde_json::json;

use crate::connect::Target;
use crate::console::{Console, table};
use crate::units::size;

/// In a larger cluster, the text lists only the nodes that need attention.
const MOST_NODES_LISTED: usize = 64;

pub async fn status(client: &Client, console: &Console) -> Result<()> {
    let status = client.status().await?;
    console.answer(&status, describe(&status));
    Ok(())
}

fn describe(status: &Status) -> String {
    let row = |process: &Process, state: ProcessState, detail: String| {
        let state = format!("{state:?}").to_lowercase();
        let rack = process.rack.as_ref().map(|rack| format!(" in {rack}")).unwrap_or_default();
        let spot = if process.spot { " (spot)" } else { "" };
        [
            process.id.clone(),
            format!("{}{rack}{spot}", process.machine),
            state,
            process.pid.to_string(),
            detail,
        ]
    };
    let coordinators = status.coordinators.iter().map(|coordinator| {
        let role = if coordinator.leader { "leader" } else { "standby" };
        row(&coordinator.process, coordinator.state, format!("{role} at {}", coordinator.process.url))
    });
    let lists_all = status.nodes.len() <= MOST_NODES_LISTED;
    let nodes = status.nodes.iter().filter(|node| lists_all || node.state != ProcessState::Up).map(|node| {
        let limit = node.memory_limit.map(|limit| format!(" of {}", size(limit))).unwrap_or_default();
        row(
            &node.process,
            node.state,
            format!("{}{limit}, {} allocated", size(node.memory), size(node.allocated_memory)),
        )
    });
    let up = status.nodes.iter().filter(|node| node.state == ProcessState::Up).count();
    let copies = match status.under_replicated {
        0 => "no copy is missing".to_owned(),
        count => format!("{count} parts are short of a copy"),
    };
    let table = table(["ID", "MACHINE", "STATE", "PID", ""], coordinators.chain(nodes));
    let mut text = format!("{table}\n{up} of {} nodes are up, and {copies}.", status.nodes.len());
    for rack in &status.racks_with_both_copies {
        text += &format!("\nThe rack {rack} holds both copies of some data, which would be lost with it.");
    }
    for (how, ids) in [("Drained", &status.drained), ("Given up", &status.given_up)] {
        match ids.len() {
            0 => {}
            1..=MOST_NODES_LISTED => text += &format!("\n{how}: {}.", ids.join(", ")),
            count => text += &format!("\n{how}: {count} nodes, which `--json` lists."),
        }
    }
    if let Some(why) = &status.waiting {
        text += &format!("\nThe leader waits: {why}.");
    }
    for node in &status.nodes {
        if let Some(why) = &node.slow {
            let state = if node.state == ProcessState::Down { "down" } else { "slow" };
            text += &format!("\n{} on {} is {state}: {why}.", node.process.id, node.process.machine);
        }
        if let Some(why) = &node.left_out {
            text += &format!("\n{} on {} is left out: {why}.", node.process.id, node.process.machine);
        }
    }
    for StalledWork { work, seconds, node, waits_for } in &status.stalled {
        let waits_for = waits_for.as_deref().unwrap_or("nothing that it can name");
        text += &format!("\nFor {seconds} s {work} has stood still: {node} waits for {waits_for}.");
    }
    for SetAside { record, reason } in &status.set_aside {
        text += &format!("\nThe catalogue's record {record} is set aside: {reason}.");
    }
    text
}

/// Prints the dashboard's link. The token goes in the URL's fragment, which browsers never send to a server.
pub async fn dashboard(target: &Target, console: &Console) -> Result<()> {
    let address = target.address()?;
    let status = Client::new(address.clone())?.status().await?;
    let leader =
        status.coordinators.iter().find(|coordinator| coordinator.leader).map(|leader| &leader.process.url);
    // The user's own URL may go through a proxy, so it is preferred.
    let url =
        address.urls.iter().find(|&url| Some(url) == leader).or(address.urls.first()).context("no URL")?;
    let link = format!("{}/#token={}", url.trim_end_matches('/'), address.token.unwrap_or_default().trim());
    console.answer(&json!({ "url": link }), &link);
    Ok(())
}

#[derive(clap::Args)]
pub struct Drain {
    /// The node's id, as `status` shows it
    node: String,
    /// Return only when the node holds nothing that is needed
    #[arg(long)]
    wait: bool,
}

impl Drain {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let node = &self.node;
        let text = if self.wait {
            client.drain_and_wait(node).await?;
            format!("{node} has left the cluster, and can be switched off.")
        } else {
            client.drain(node).await?;
            format!("{node} is draining. Switch it off once `phantom status` says that it has been drained.")
        };
        console.answer(&json!({ "node": node, "drained": self.wait }), text);
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct GiveUp {
    /// Nodes that are down, or their machines or racks [default: all that are down]
    names: Vec<String>,
    /// Do it. Without this, only say what would be lost
    #[arg(long)]
    yes: bool,
}

impl GiveUp {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let losses = client.losses(&Absentees { names: self.names }).await?;
        let is_done = self.yes && !losses.nodes.is_empty();
        if is_done {
            // A node that has failed since is not given up unseen.
            client.give_up(&Absentees { names: losses.nodes.clone() }).await?;
        }
        let mut answer = serde_json::to_value(&losses)?;
        answer["given_up"] = is_done.into();
        console.answer(&answer, describe_losses(&losses, is_done));
        Ok(())
    }
}

fn describe_losses(losses: &Losses, is_done: bool) -> String {
    let Losses { nodes, snapshots, results, jobs, batches, unless_on, may_lose_unlisted } = losses;
    if nodes.is_empty() {
        return "No node is down.".into();
    }
    let snapshots = if snapshots.is_empty() { "none".into() } else { snapshots.join(", ") };
    let mut text = format!(
        "Nodes that are down: {}\nSnapshots that are lost without them: {snapshots}\n\
         Results that are lost: {results}\nJobs that fail: {jobs}\n",
        nodes.join(", ")
    );
    if !batches.is_empty() {
        text += &format!(
            "Their batches: {}\n",
            Vec::from_iter(batches.iter().map(ToString::to_string)).join(", ")
        );
    }
    if !unless_on.is_empty() {
        text += &format!(
            "Other machines that are down, and may or may not have copies: {}\n",
            unless_on.join(", ")
        );
    }
    if *may_lose_unlisted {
        text += "They may also have the last copy of data that is kept for a newer backup, or for a record that is set aside.\n";
    }
    text + match (is_done, batches.is_empty() && losses.snapshots.is_empty()) {
        (false, _) => "Nothing has been changed. To give these nodes up, add --yes.",
        (true, true) => "They have been given up.",
        (true, false) => {
            "They have been given up. Load those snapshots again, and then `phantom rerun --batch ID`."
        }
    }
}
