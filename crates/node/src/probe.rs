//! Tries whether another node can be worked with, so that the leader can tell a broken link from a failed node.
//!
//! A probe needs all that work needs: a new connection, and full packets both ways. A link with a wrong MTU passes a bare
//! ping, and so does a node that has no descriptor left but still has an old connection.

use std::sync::Arc;

use bytes::Bytes;
use phantom_protocol::{Fault, Report};
use phantom_transport::{Address, CallError, Client, Request, Server};
use serde::{Deserialize, Serialize};
use tracing::warn;

use crate::context::Context;
use crate::reports::ReportQueue;

/// More than any packet between machines holds, and little enough for the slowest link.
static PAYLOAD: [u8; 16 << 10] = [0; 16 << 10];

/// Asks for its own bulk back.
#[derive(Serialize, Deserialize)]
struct Echo;

impl Request for Echo {
    const NAME: &str = "node.echo";
    type Response = ();
}

/// Answers other nodes' probes.
pub fn serve(server: Server) -> Server {
    server.handle(|Echo, bulk| async move { ((), bulk) })
}

/// Probes the peer that a fault of the network names. The probe outlives the run that met the fault.
pub fn investigate(node: &Arc<Context>, reports: &ReportQueue, fault: &Fault) {
    if let Fault::Network(Some(peer), _) = fault {
        let node = node.clone();
        let reports = reports.clone();
        let peer = peer.clone();
        tokio::spawn(async move {
            let answer = echo(&node, &peer).await.inspect_err(|error| warn!(%error, "a probe has failed"));
            reports.send(Report::Probed(peer, answer.is_ok()));
        });
    }
}

/// Says whether a peer answers.
pub async fn probe(node: Arc<Context>, reports: ReportQueue, peer: Address) {
    let answer = echo(&node, &peer).await;
    reports.send(Report::Probed(peer, answer.is_ok()));
}

/// It is as patient as any call. One that gave up sooner would put out a node that is slow, and not cut off.
async fn echo(node: &Context, peer: &Address) -> Result<(), CallError> {
    let client = Client::new(node.network.clone());
    client.call_bulk(peer, &Echo, &[Bytes::from_static(&PAYLOAD)]).await.map(drop)
}
