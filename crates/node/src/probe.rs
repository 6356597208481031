//! Tries whether another node answers, so that the leader can tell a broken link from a failed node.

use std::sync::Arc;

use phantom_protocol::{Fault, Report};
use phantom_transport::{Address, Ping};

use crate::context::Context;
use crate::reports::ReportQueue;

/// Probes the peer that a fault of the network names. The probe outlives the run that met the fault.
pub fn investigate(node: &Arc<Context>, reports: &ReportQueue, fault: &Fault) {
    if let Fault::Network(Some(peer), _) = fault {
        tokio::spawn(probe(node.clone(), reports.clone(), peer.clone()));
    }
}

/// A probe is as patient as any call. One that gave up sooner would put out a node that is slow, and not cut off.
pub async fn probe(node: Arc<Context>, reports: ReportQueue, peer: Address) {
    let answer = node.client.call(&peer, &Ping).await;
    reports.send(Report::Probed(peer, answer.is_ok()));
}
