//! Tries whether another node can be worked with, so that the leader can tell a broken link from a failed node.
//!
//! A probe needs all that work needs: full packets both ways, and a new connection [if work has failed to get one](Client::for_probing).
//! A link with a wrong MTU passes a bare ping, and so does a node that has no descriptor left but still has an old connection.

use std::collections::BTreeMap;
use std::io::ErrorKind::TimedOut;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_protocol::{Fault, Report};
use phantom_transport::{Address, Client, Request, Server};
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

/// Probes the peer that a fault of the network names.
pub fn investigate(node: &Context, reports: &ReportQueue, fault: &Fault) {
    if let Fault::Network(Some(peer), _) = fault {
        node.probes.start(&node.client, reports, peer);
    }
}

/// The peers that are being probed, and where each answer is to go.
///
/// A peer has one probe at a time, however often one is asked for. More would keep a peer that
/// is behind from catching up, and the answer to an old one could overtake that to a new one.
#[derive(Default)]
pub struct Probes(Arc<Mutex<BTreeMap<Address, ReportQueue>>>);

impl Probes {
    /// Reports later whether the `peer` answers. The probe outlives whatever asked for it.
    pub fn start(&self, client: &Client, reports: &ReportQueue, peer: &Address) {
        if self.0.lock().insert(peer.clone(), reports.clone()).is_some() {
            return;
        }
        let open = self.0.clone();
        let client = client.for_probing(peer);
        let peer = peer.clone();
        tokio::spawn(async move {
            // It is as patient as any call. One that gave up sooner would put out a node that is slow, and not cut off.
            let echo = async || client.call_bulk(&peer, &Echo, &[Bytes::from_static(&PAYLOAD)]).await;
            let answer = match echo().await {
                // The connection may have been to a process whose machine has been restarted since.
                Err(error) if error.cause.kind() != TimedOut => echo().await,
                answer => answer,
            };
            let answer = answer.inspect_err(|error| warn!(%error, "a probe has failed"));
            let reports = open.lock().remove(&peer).expect("only its own probe removes a peer");
            reports.send(Report::Probed(peer, answer.is_ok()));
        });
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

    use phantom_runtime::Workers;
    use phantom_transport::{Network, Secret};

    use super::*;

    #[tokio::test]
    async fn a_peer_has_one_probe_at_a_time_and_the_latest_session_hears_its_answer() {
        static PROBED: AtomicUsize = AtomicUsize::new(0);
        let network = Network::tcp(Secret::new("correct horse battery staple"));
        let listener = network.listen(&"127.0.0.1:0".into()).await.unwrap();
        let peer = Address::new("127.0.0.1", listener.port());
        let server = Server::new().handle(|Echo, bulk| async move {
            PROBED.fetch_add(1, Relaxed);
            ((), bulk)
        });
        tokio::spawn(server.serve(listener));

        let probes = Probes::default();
        let client = Client::new(network.clone());
        let workers = Workers::inline();
        for round in 1..=2 {
            let (earlier, _) = ReportQueue::new(&workers, &network);
            let (latest, mut reports) = ReportQueue::new(&workers, &network);
            (0..10).for_each(|_| probes.start(&client, &earlier, &peer));
            probes.start(&client, &latest, &peer);
            while !matches!(reports.recv().await.unwrap(), Report::Probed(_, true)) {}
            assert_eq!(PROBED.load(Relaxed), round);
        }
    }
}
