//! What the leader knows of one node.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use phantom_api::{NodeStatus, Process, ProcessState};
use phantom_protocol::memory::Usage;
use phantom_protocol::{DiskState, Fault, NodeHello, RunId};
use phantom_storage::FreeSpace;
use phantom_transport::Address;

use super::Need;
use super::health::Finding;
use super::standing::{Duty, Standing};
use crate::ids::SessionId;
use crate::tables::records::NodeRecord;

/// What `status` says of a node whose disk hangs, and what the node is told when it asks to join.
pub(super) const DISK_HANGS: &str = "its disk has stopped answering";
const HELD_BACK: &str =
    "it has restarted, and is up as soon as the work that the restarts have held up has had a turn";
/// How long a node is kept out of the ring after its disk's first fault. Each further one doubles it, up to a point.
const QUARANTINE: Duration = Duration::from_secs(15);
/// After this many interruptions in a row a node is quarantined like a bad disk. Otherwise one that fails as often
/// as it is restarted would end every run for ever.
pub(super) const INTERRUPTIONS: u32 = 3;
/// How many of a node's latest reconnections are remembered.
const RECONNECTIONS: usize = 5;

fn quarantine(earlier_ones: u32) -> Duration {
    QUARANTINE * (1 << earlier_ones.min(6))
}

pub(super) struct Node {
    pub record: NodeRecord,
    /// What it says of itself, but with the rack and the spot flag of its machine.
    pub process: Process,
    /// While it is up.
    pub session: Option<Session>,
    pub standing: Standing,
    /// Since when it has not been fit for work, if it was before.
    pub unfit_since: Option<Duration>,
    /// For what the runs of this epoch have relied on it.
    pub duty: Duty,
    pub failures: u32,
    /// When its last session with this leader ended, if one has.
    pub failed_at: Option<Duration>,
    /// How often its failure has interrupted work since it last helped to commit anything.
    pub interruptions: u32,
    /// The work that was open when its quarantine was last cut short, unless it has helped to commit anything since.
    pub recalled_for: BTreeSet<Need>,
    /// When it last failed to take a copy.
    pub refused_copy_at: Option<Duration>,
    /// When it has lately joined again without having been restarted.
    reconnected_at: VecDeque<Duration>,
    /// Whether it last joined in that way, and has not helped to commit anything since.
    pub has_suspect_link: bool,
    /// As of its last heartbeat.
    pub memory: Usage,
    /// Its host, and the room on its disk when it last said.
    pub free_space: Option<(String, FreeSpace)>,
    /// What it would give back of that disk, as of then.
    pub shelved_bytes: u64,
    /// As it last said, which may be why it is down.
    pub disk: DiskState,
    /// When it was last turned away for that, unless it has joined since.
    pub hung_call_at: Option<Duration>,
    /// Whether it was known, and last joined with a folder that had been in no cluster.
    pub came_back_blank: bool,
    /// Whether this leader has seen the listing of the folder for which it has a stand-in.
    pub is_former_folder_seen: bool,
    /// Whether the operator has drained it since it went down, and so does not expect it back.
    pub is_written_off: bool,
    /// See [`NodeHello::drained_at`].
    pub drained_at: Option<RunId>,
    /// The latest stamp that it has told this leader of.
    pub stamp: Option<RunId>,
}

/// What is known of a node only while it is connected.
pub(super) struct Session {
    pub id: SessionId,
    pub began_at: Duration,
    pub address: Address,
    /// The compute threads that it can run at once, as of its last heartbeat.
    pub threads: usize,
    /// Since when its disk has failed to read some of its copies, if it does.
    pub withholds_since: Option<Duration>,
    /// Whether a restart would cost it some of its copies. None of them counts then, and it is given no work.
    pub is_endangered: bool,
    /// Whether it has been told that it is [ready](phantom_protocol::Order::Ready).
    pub is_ready: bool,
    /// Whether the next machine is to wait while work has a turn in a rolling restart.
    pub is_held_back: bool,
    /// Why it counts as slow, if it does.
    pub slow: Option<Finding>,
    pub slow_since: Duration,
    /// The last fault of its disk, and until when work that needs that disk does not try again.
    pub disk_fault: Option<(Fault, Duration)>,
    /// Whether its disk has had a fault other than a lack of room, since it was last taken back.
    pub has_failing_disk: bool,
    pub quarantines: u32,
    pub quarantined_until: Duration,
    /// What to tell the operator of its quarantine, while that keeps it out of the ring.
    pub quarantined_for: Option<String>,
}

impl Node {
    /// A node that is down.
    pub fn new(record: NodeRecord) -> Self {
        Self {
            process: record.process.clone(),
            free_space: record.room.clone(),
            shelved_bytes: 0,
            record,
            session: None,
            standing: Standing::Down,
            unfit_since: None,
            duty: Duty::None,
            failures: 0,
            failed_at: None,
            interruptions: 0,
            recalled_for: BTreeSet::new(),
            refused_copy_at: None,
            reconnected_at: VecDeque::new(),
            has_suspect_link: false,
            memory: Usage::default(),
            disk: DiskState::Answering,
            hung_call_at: None,
            came_back_blank: false,
            is_former_folder_seen: false,
            is_written_off: false,
            drained_at: None,
            stamp: None,
        }
    }

    /// Counts a greeting of the very process whose session has ended, before its record is replaced.
    pub fn note_greeting(&mut self, hello: &NodeHello, now: Duration) {
        // In a container every process has the same id.
        self.has_suspect_link =
            self.failed_at.is_some() && hello.process == self.record.process && hello.crash.is_none();
        if self.has_suspect_link {
            self.reconnected_at.push_front(now);
            self.reconnected_at.truncate(RECONNECTIONS);
        }
    }

    /// Whether its sessions have broken again and again since then, while it went on running.
    pub fn keeps_reconnecting(&self, since: Duration) -> bool {
        self.reconnected_at.get(RECONNECTIONS - 1).is_some_and(|&at| at >= since)
    }

    pub fn connect(&mut self, id: SessionId, hello: &NodeHello, now: Duration) {
        let penalty = self.interruptions.checked_sub(INTERRUPTIONS).map_or(Duration::ZERO, quarantine);
        self.memory = Usage::default();
        self.disk = if hello.is_disk_hung { DiskState::Hung } else { DiskState::Answering };
        self.hung_call_at = None;
        self.is_written_off = false;
        self.stamp = hello.stamp;
        self.session = Some(Session {
            id,
            began_at: now,
            address: hello.address.clone(),
            threads: hello.threads,
            withholds_since: hello.stock.is_withholding.then_some(now),
            is_endangered: hello.stock.is_endangered,
            is_ready: false,
            is_held_back: false,
            slow: None,
            slow_since: Duration::ZERO,
            disk_fault: None,
            has_failing_disk: false,
            quarantines: 0,
            quarantined_until: now + penalty,
            quarantined_for: (!penalty.is_zero())
                .then(|| format!("its failures have interrupted work {} times in a row", self.interruptions)),
        });
    }

    pub fn name(&self) -> &str {
        &self.record.process.id
    }

    pub fn machine(&self) -> &str {
        &self.record.process.machine
    }

    /// Where other nodes can work with it, if they can.
    pub fn address(&self) -> Option<&Address> {
        self.session.as_ref().filter(|_| self.standing.rights().is_read).map(|session| &session.address)
    }

    /// Whether its disk cannot be relied on to deliver what it lists.
    pub fn has_unreliable_disk(&self) -> bool {
        self.is_hung() || self.session.as_ref().is_some_and(|session| session.is_endangered)
    }

    pub fn has_failing_disk(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.has_failing_disk)
    }

    pub fn is_held_back(&self) -> bool {
        self.session.as_ref().is_some_and(|session| session.is_held_back)
    }

    pub fn is_hung(&self) -> bool {
        self.disk == DiskState::Hung
    }

    pub fn is_spot(&self) -> bool {
        self.process.spot
    }

    /// Whether this leader has yet to learn what is on its disk. Nothing that is needed is on a spot machine's.
    pub fn is_unheard(&self) -> bool {
        self.session.is_none() && self.failed_at.is_none() && !self.is_spot()
    }

    pub fn slow(&self) -> Option<Finding> {
        self.session.as_ref()?.slow
    }

    pub fn is_quarantined(&self, now: Duration) -> bool {
        self.session.as_ref().is_some_and(|session| now < session.quarantined_until)
    }

    /// Faults during a quarantine do not lengthen it, because one full disk is reported by many.
    pub fn quarantine(&mut self, reason: Option<String>, now: Duration) {
        if let Some(session) = self.session.as_mut().filter(|session| now >= session.quarantined_until) {
            // A node that has been sound for as long as the longest quarantine starts afresh.
            if now >= session.quarantined_until + quarantine(u32::MAX) {
                session.quarantines = 0;
            }
            session.quarantined_until = now + quarantine(session.quarantines);
            session.quarantined_for = reason;
            session.quarantines += 1;
        }
    }

    pub fn forget_past_quarantine(&mut self, now: Duration) {
        if let Some(session) = self.session.as_mut().filter(|session| now >= session.quarantined_until) {
            session.quarantined_for = None;
            session.has_failing_disk = false;
        }
    }

    /// Keeps it out for the shortest quarantine at least. That is for no new fault, so later ones are no longer for it.
    pub fn keep_out(&mut self, reason: &str, now: Duration) {
        if let Some(session) = &mut self.session {
            session.quarantined_until = session.quarantined_until.max(now + QUARANTINE);
            session.quarantined_for.get_or_insert_with(|| reason.into());
        }
    }

    fn slowness(&self) -> Option<String> {
        if self.is_hung() {
            return Some(DISK_HANGS.into());
        }
        self.slow().map(|finding| match self.standing == Standing::Shunned || self.record.draining {
            true => finding.to_string(),
            false => format!("{finding}; the others cannot do without it at present"),
        })
    }

    /// Why it is left out for its links, its disk or its failures, if it is.
    fn exclusion(&self, cut_from: Option<&str>) -> Option<String> {
        let session = self.session.as_ref()?;
        let cut = cut_from.map(|other| format!("it is cut off from {other}"));
        let danger = || session.is_endangered.then(|| "its disk has damage that it cannot mend".into());
        let absence = || match self.standing {
            Standing::Unheard => Some("it is silent, and its work waits for it".into()),
            _ => session.is_held_back.then(|| HELD_BACK.into()),
        };
        cut.or_else(absence).or_else(|| session.quarantined_for.clone()).or_else(danger)
    }

    /// `cut_from` is the name of the other end of the cut for which it sits out.
    pub fn status(&self, cut_from: Option<&str>) -> NodeStatus {
        NodeStatus {
            process: Process { spot: self.is_spot(), ..self.record.process.clone() },
            state: match self
                .session
                .as_ref()
                .filter(|_| cut_from.is_none() && self.standing != Standing::Unheard)
            {
                None => ProcessState::Down,
                Some(_) if self.record.draining => ProcessState::Draining,
                Some(session) if session.is_held_back => ProcessState::Joining,
                Some(_) => ProcessState::Up,
            },
            slow: self.slowness(),
            left_out: self.exclusion(cut_from),
            memory: self.memory.resident,
            allocated_memory: self.memory.allocated,
            peak_memory: self.memory.peak_resident,
            memory_limit: self.record.memory,
            failures: self.failures,
        }
    }
}
