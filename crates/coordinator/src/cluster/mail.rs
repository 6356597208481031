//! What sessions have brought since the last event, which is taken in as one.
//!
//! Nearly everything that a leader does is answered by all its nodes at once, and they fail and call together too. So whatever
//! looks at every node or every shard is only marked as due by each arrival, and is done once for all of them. The further a
//! leader is behind, the more arrivals share that.

use phantom_protocol::{Hello, Report};

use super::Cluster;
use crate::ids::SessionId;

#[allow(clippy::large_enum_variant, reason = "nearly all are reports")]
pub enum Mail {
    Hello(Box<Hello>),
    Report(Report),
    /// The session has broken.
    Goodbye,
}

/// The reviews that some arrival has called for.
#[derive(Default)]
pub(super) struct Due {
    pub history: bool,
    pub held_commits: bool,
}

impl Cluster {
    pub fn take_mail(&mut self, mail: impl IntoIterator<Item = (SessionId, Mail)>) {
        let mut ended = Vec::new();
        for (session, mail) in mail {
            match mail {
                Mail::Report(report) => self.hear(session, report),
                Mail::Goodbye => ended.push(session),
                Mail::Hello(hello) => {
                    // It may be from one of those nodes.
                    self.end_sessions(std::mem::take(&mut ended));
                    self.hello(session, *hello);
                }
            }
        }
        self.end_sessions(ended);
        self.review_what_is_due();
    }

    pub(super) fn review_what_is_due(&mut self) {
        if self.due.history {
            self.review_history();
        }
        self.reconcile_standings();
        if self.due.held_commits {
            self.review_held_commits();
        }
    }
}
