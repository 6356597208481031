//! What the leader knows of one node.

use std::time::Duration;

use phantom_api::{NodeStatus, ProcessState};
use phantom_protocol::memory::Usage;
use phantom_protocol::{DiskState, NodeHello};
use phantom_storage::FreeSpace;
use phantom_transport::Address;

use super::health::Finding;
use super::hung::DISK_HANGS;
use crate::ids::SessionId;
use crate::tables::records::NodeRecord;

/// How long a node is kept out of the ring after its disk's first fault. Each further one doubles it, up to a point.
const QUARANTINE: Duration = Duration::from_secs(15);
/// After this many interruptions in a row a node is quarantined like a bad disk. Otherwise one that fails as often
/// as it is restarted would end every run for ever.
const INTERRUPTIONS: u32 = 3;

fn quarantine(earlier_ones: u32) -> Duration {
    QUARANTINE * (1 << earlier_ones.min(6))
}

pub(super) struct Node {
    pub record: NodeRecord,
    /// While it is up.
    pub session: Option<Session>,
    pub failures: u32,
    /// How often its failure has interrupted work since it last helped to commit anything.
    pub interruptions: u32,
    /// As of its last heartbeat.
    pub memory: Usage,
    /// As it last said, which may be why it is down.
    pub disk: DiskState,
}

/// What is known of a node only while it is connected.
pub(super) struct Session {
    pub id: SessionId,
    pub address: Address,
    /// The compute threads that it can run at once, as of its last heartbeat.
    pub threads: usize,
    /// As of its last heartbeat.
    pub free_space: Option<FreeSpace>,
    /// Whether a run of this epoch has depended on it, so that its failure may interrupt work.
    pub is_engaged: bool,
    /// Whether it is left out because it and another node cannot reach each other.
    pub is_cut_off: bool,
    /// Why it counts as slow, if it does.
    pub slow: Option<Finding>,
    /// Whether that alone keeps it out of the ring.
    pub is_shunned: bool,
    disk_faults: u32,
    quarantined_until: Duration,
}

impl Node {
    /// A node that is down.
    pub fn new(record: NodeRecord) -> Self {
        Self {
            record,
            session: None,
            failures: 0,
            interruptions: 0,
            memory: Usage::default(),
            disk: DiskState::Answering,
        }
    }

    pub fn connect(&mut self, id: SessionId, hello: &NodeHello, now: Duration) {
        let penalty = self.interruptions.checked_sub(INTERRUPTIONS).map_or(Duration::ZERO, quarantine);
        self.memory = Usage::default();
        self.disk = DiskState::Answering;
        self.session = Some(Session {
            id,
            address: hello.address.clone(),
            threads: hello.threads,
            free_space: None,
            is_engaged: false,
            is_cut_off: false,
            slow: None,
            is_shunned: false,
            disk_faults: 0,
            quarantined_until: now + penalty,
        });
    }

    pub fn name(&self) -> &str {
        &self.record.process.id
    }

    pub fn machine(&self) -> &str {
        &self.record.process.machine
    }

    /// Where other nodes can reach it, if they can.
    pub fn address(&self) -> Option<&Address> {
        self.session.as_ref().filter(|session| !session.is_cut_off).map(|session| &session.address)
    }

    pub fn is_engaged(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_engaged)
    }

    pub fn slow(&self) -> Option<Finding> {
        self.session.as_ref()?.slow
    }

    pub fn is_shunned(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_shunned)
    }

    pub fn set_engaged(&mut self, is_engaged: bool) {
        if let Some(session) = &mut self.session {
            session.is_engaged = is_engaged;
        }
    }

    pub fn is_quarantined(&self, now: Duration) -> bool {
        self.session.as_ref().is_some_and(|session| now < session.quarantined_until)
    }

    /// Faults during a quarantine do not lengthen it, because one full disk is reported by many.
    pub fn note_disk_fault(&mut self, now: Duration) {
        if let Some(session) = self.session.as_mut().filter(|session| now >= session.quarantined_until) {
            session.quarantined_until = now + quarantine(session.disk_faults);
            session.disk_faults += 1;
        }
    }

    pub fn status(&self) -> NodeStatus {
        NodeStatus {
            process: self.record.process.clone(),
            state: match self.address() {
                None => ProcessState::Down,
                Some(_) if self.record.draining => ProcessState::Draining,
                Some(_) => ProcessState::Up,
            },
            slow: (self.disk == DiskState::Hung).then(|| DISK_HANGS.into()).or(self.slow().map(|finding| {
                match self.is_shunned() || self.record.draining {
                    true => finding.to_string(),
                    false => format!("{finding}; the others cannot do without it at present"),
                }
            })),
            memory: self.memory.resident,
            allocated_memory: self.memory.allocated,
            peak_memory: self.memory.peak_resident,
            memory_limit: self.record.memory,
            failures: self.failures,
        }
    }
}
