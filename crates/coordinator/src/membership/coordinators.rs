//! The coordinators that have ever stood for leader. Standbys keep a session only so that `status` can show them.

use std::collections::BTreeMap;

use phantom_api::{CoordinatorStatus, Process, ProcessState};

use crate::context::Context;
use crate::ids::SessionId;
use crate::tables::records::Record;

pub struct Coordinators {
    leader: String,
    by_name: BTreeMap<String, Process>,
    standbys: BTreeMap<SessionId, String>,
}

impl Coordinators {
    pub fn new(leader: Process, by_name: BTreeMap<String, Process>, cx: &mut Context) -> Self {
        let mut coordinators = Self { leader: leader.id.clone(), by_name, standbys: BTreeMap::new() };
        coordinators.record(leader, cx);
        coordinators
    }

    pub fn connect(&mut self, session: SessionId, standby: Process, cx: &mut Context) {
        self.standbys.insert(session, standby.id.clone());
        self.record(standby, cx);
    }

    pub fn disconnect(&mut self, session: SessionId) {
        self.standbys.remove(&session);
    }

    pub fn statuses(&self) -> Vec<CoordinatorStatus> {
        let status = |process: &Process| {
            let leader = process.id == self.leader;
            let is_up = leader || self.standbys.values().any(|name| *name == process.id);
            let state = if is_up { ProcessState::Up } else { ProcessState::Down };
            CoordinatorStatus { process: process.clone(), state, leader }
        };
        self.by_name.values().map(status).collect()
    }

    fn record(&mut self, process: Process, cx: &mut Context) {
        if self.by_name.get(&process.id) != Some(&process) {
            cx.write(process.put());
            self.by_name.insert(process.id.clone(), process);
        }
    }
}
