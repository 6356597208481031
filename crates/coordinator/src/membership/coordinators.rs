//! The coordinators that have ever stood for leader.
//!
//! Standbys keep a session so that `status` can show them, and say which nodes are calling them. A node that goes on
//! calling a standby, and never this leader, is *stranded*: it runs, and another leader would have it.

use std::collections::BTreeMap;
use std::time::Duration;

use phantom_api::{CoordinatorStatus, Process, ProcessState};

use crate::context::Context;
use crate::ids::SessionId;
use crate::tables::records::Record;

pub struct Coordinators {
    leader: String,
    by_name: BTreeMap<String, Process>,
    standbys: BTreeMap<SessionId, Process>,
    /// For each standby, the nodes that are calling it, and since when they have done so without calling this leader.
    callers: BTreeMap<SessionId, BTreeMap<String, Duration>>,
}

impl Coordinators {
    pub fn new(leader: Process, by_name: BTreeMap<String, Process>, cx: &mut Context) -> Self {
        let mut coordinators =
            Self { leader: leader.id.clone(), by_name, standbys: BTreeMap::new(), callers: BTreeMap::new() };
        coordinators.record(leader, cx);
        coordinators
    }

    pub fn connect(&mut self, session: SessionId, standby: Process, cx: &mut Context) {
        self.standbys.insert(session, standby.clone());
        self.record_standby(&standby.id, cx);
    }

    pub fn disconnect(&mut self, session: SessionId, cx: &mut Context) {
        if let Some(standby) = self.standbys.remove(&session) {
            self.record_standby(&standby.id, cx);
        }
        self.callers.remove(&session);
    }

    /// Takes a standby's word on which nodes are calling it.
    pub fn note_callers(&mut self, session: SessionId, names: Vec<String>, now: Duration) {
        if self.standbys.contains_key(&session) {
            let earlier = self.callers.remove(&session).unwrap_or_default();
            let dated = |name: String| {
                let since = earlier.get(&name).copied().unwrap_or(now);
                (name, since)
            };
            self.callers.insert(session, names.into_iter().map(dated).collect());
        }
    }

    /// Notes that a node has reached this leader, even if it is turned away.
    pub fn note_own_caller(&mut self, name: &str) {
        self.callers.values_mut().for_each(|callers| _ = callers.remove(name));
    }

    /// The names of the nodes that have been stranded since then or earlier.
    pub fn stranded_since(&self, then: Duration) -> impl Iterator<Item = &str> {
        let callers = self.callers.values().flatten();
        callers.filter(move |&(_, &since)| since <= then).map(|(name, _)| name.as_str())
    }

    /// Whether any other coordinator has ever stood for leader.
    pub fn has_others(&self) -> bool {
        self.by_name.len() > 1
    }

    /// Whether there are other coordinators, and none of them is heard.
    pub fn are_all_others_silent(&self) -> bool {
        self.has_others() && self.standbys.is_empty()
    }

    pub fn statuses(&self) -> Vec<CoordinatorStatus> {
        let status = |process: &Process| {
            let leader = process.id == self.leader;
            let is_up = leader || self.standbys.values().any(|standby| standby.id == process.id);
            let state = if is_up { ProcessState::Up } else { ProcessState::Down };
            CoordinatorStatus { process: process.clone(), state, leader }
        };
        self.by_name.values().map(status).collect()
    }

    /// Clones may share a name. It then stands for the leader, or else for the latest of them that is still heard.
    fn record_standby(&mut self, name: &str, cx: &mut Context) {
        let latest = self.standbys.values().rfind(|standby| standby.id == name);
        if let Some(standby) = latest.filter(|_| name != self.leader) {
            self.record(standby.clone(), cx);
        }
    }

    fn record(&mut self, process: Process, cx: &mut Context) {
        if self.by_name.get(&process.id) != Some(&process) {
            cx.write(process.put());
            self.by_name.insert(process.id.clone(), process);
        }
    }
}
