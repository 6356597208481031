//! Passes on to the leader that another node is silent to this one's work, and lets the leader say how long to wait.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use phantom_protocol::Report;
use phantom_transport::Address;

use crate::context::Context;
use crate::questions::Questions;
use crate::reports::ReportQueue;

/// The [arbiter](phantom_transport::Arbiter) of a node's network, until it is dropped with its session.
pub struct Silences(Arc<Shared>);

struct Shared {
    node: Arc<Context>,
    reports: ReportQueue,
    questions: Mutex<Questions<bool>>,
}

impl Silences {
    pub fn new(node: Arc<Context>, reports: ReportQueue) -> Self {
        let questions = Questions::to(Some(reports.clone())).into();
        let shared = Arc::new(Shared { node, reports, questions });
        let arbiter = shared.clone();
        shared
            .node
            .network
            .set_arbiter(Some(Arc::new(move |peer, silence| arbiter.ask(peer, silence).boxed())));
        Self(shared)
    }

    /// Takes the leader's next answer.
    pub fn hear(&self, is_borne: bool) {
        self.0.questions.lock().hear(is_borne);
    }
}

impl Drop for Silences {
    fn drop(&mut self) {
        self.0.node.network.set_arbiter(None);
        *self.0.questions.lock() = Questions::default();
    }
}

impl Shared {
    /// Also probes the peer, so that the leader knows of a cut while the work waits for it to end.
    fn ask(&self, peer: Address, silence: Duration) -> impl Future<Output = bool> + use<> {
        let answer = self.questions.lock().ask(Report::Silent(peer.clone(), silence));
        self.node.probes.start(&self.node.client, &self.reports, &peer);
        answer.map(|is_borne| is_borne == Some(true))
    }
}
