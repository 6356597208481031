//! Questions of one kind to the leader, which answers them in the order in which it is asked.

use std::collections::VecDeque;

use futures::FutureExt;
use phantom_protocol::Report;
use tokio::sync::oneshot;

use crate::reports::ReportQueue;

/// Dropping it leaves the open questions without an answer.
pub struct Questions<Answer> {
    leader: Option<ReportQueue>,
    waiting: VecDeque<oneshot::Sender<Answer>>,
}

impl<Answer> Default for Questions<Answer> {
    fn default() -> Self {
        Self::to(None)
    }
}

impl<Answer> Questions<Answer> {
    pub fn to(leader: Option<ReportQueue>) -> Self {
        Self { leader, waiting: VecDeque::new() }
    }

    pub fn leader(&self) -> Option<&ReportQueue> {
        self.leader.as_ref()
    }

    /// There is no answer without a leader, or if its session ends first.
    pub fn ask(&mut self, question: Report) -> impl Future<Output = Option<Answer>> + use<Answer> {
        let (asker, answer) = oneshot::channel();
        if let Some(leader) = &self.leader {
            leader.send(question);
            self.waiting.push_back(asker);
        }
        answer.map(Result::ok)
    }

    /// Takes the leader's next answer.
    pub fn hear(&mut self, answer: Answer) {
        if let Some(asker) = self.waiting.pop_front() {
            let _ = asker.send(answer);
        }
    }
}
