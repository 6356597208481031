//! Membership: which nodes exist, which are up, and which of those are given work.
//!
//! The [`Roster`] lists the nodes. Events only record evidence about them: what the [failure detector](detector) has found,
//! the [cuts](cuts) in their [`links`], drains, quarantines and the nodes' [`health`]. One [`judgement`] turns that into a
//! [`Standing`] for each node, and one table says what each standing may do. The *ring* is the nodes that take work.
//!
//! [`crashes`] finds out when it is the work that makes nodes fail, and [`absences`]
//! says for how long those that are down are waited for. [`outages`] says the same of those that run but cannot be used.
//! [`holders`] says whose copies count, [`folders`] whose listings may not show all that they have held, and [`former`]
//! remembers the nodes that have left. [`quarantine`] says when a quarantined node is used all the same, and [`bad_disks`]
//! when several sit out together. [`settling`] gathers the losses and the returns that have one cause.
//!
//! The *epoch* fences runs. It ends when a failure interrupts every run, and otherwise once the runs that were spared
//! have ended. Nodes and their disks then refuse anything from the old epoch.

mod absences;
mod bad_disks;
mod coordinators;
mod crashes;
mod cuts;
mod detector;
mod folders;
mod former;
mod health;
mod holders;
mod hung;
mod invariants;
mod judgement;
mod links;
mod node;
mod outages;
mod pace;
mod patience;
mod quarantine;
mod readiness;
mod room;
mod roster;
mod settling;
mod silence;
mod slow;
mod standing;

use std::collections::BTreeSet;
use std::time::Duration;

use phantom_protocol::memory::Shares;
use phantom_protocol::{ClusterId, NodeHello, Order, RunId};
use phantom_transport::{Address, Epoch};
use tracing::{info, warn};

pub use self::coordinators::Coordinators;
pub use self::crashes::{CrashLog, Overlap, Suspect, Workload};
use self::cuts::Cuts;
use self::detector::FailureDetector;
use self::health::Health;
use self::holders::Standards;
use self::links::Probes;
use self::node::INTERRUPTIONS;
pub use self::outages::DISK_REST;
use self::patience::Patience;
pub use self::patience::Stake;
pub use self::quarantine::Need;
pub use self::roster::{BETWEEN_HOSTS, Roster};
use self::settling::Settling;
pub use self::standing::{Copies, Duty, Standing};
use crate::context::Context;
use crate::ids::{NodeId, SessionId};
use crate::placement::Ring;
use crate::tables::Root;
use crate::tables::records::{Departure, NodeRecord, Record};

/// A new leader stops waiting for one machine once no node has arrived for this long. For several it waits a
/// failure timeout, because they may still be listening to the last leader.
const ASSEMBLY: Duration = Duration::from_secs(2);

pub struct Membership {
    /// On how many machines everything is stored.
    copies: usize,
    failure_timeout: Duration,
    longest_absence: Duration,
    now: Duration,
    took_over_at: Duration,
    epoch: Epoch,
    roster: Roster,
    detector: FailureDetector,
    cuts: Cuts,
    /// The nodes that stay in the ring in spite of their cuts, since work needs what only they have.
    favoured: BTreeSet<NodeId>,
    probes: Probes,
    committed_at: Duration,
    crashes: CrashLog,
    health: Health,
    /// Whether slow nodes stay in the ring, because some work does not fit without them.
    needs_slow_nodes: bool,
    patience: Patience,
    /// Whether there is evidence that the standings do not yet follow.
    has_news: bool,
    ring: Ring,
    storing_ring: Ring,
    ring_changed_at: Duration,
    standards: Standards,
    /// The nodes of a machine that is silent but has not failed, while the others work on without it.
    bypassed: BTreeSet<NodeId>,
    /// Whether the nodes have had their chance to find this leader. Until then nothing counts as lost.
    is_assembled: bool,
    /// What the catalogue's history last gave as the reason that nothing can be committed.
    doubt_about_catalogue: Option<String>,
    /// Whether the nodes that have lately failed may only have lost their way to this leader.
    may_be_cut_off: bool,
    /// The nodes that are down, and are calling a standby.
    stranded: BTreeSet<NodeId>,
    /// Nothing starts before this.
    paused_until: Duration,
    settling: Settling,
}

/// Questions.
impl Membership {
    pub fn roster(&self) -> &Roster {
        &self.roster
    }

    pub fn ring(&self) -> &Ring {
        &self.ring
    }

    /// The nodes that take new copies: the ring, and those that [only store](Standing::StoresOnly).
    pub fn storing_ring(&self) -> &Ring {
        &self.storing_ring
    }

    pub fn standing(&self, node: NodeId) -> Standing {
        self.roster.standing(node)
    }

    /// For how long the ring has been as it is.
    pub fn ring_age(&self) -> Duration {
        self.now.saturating_sub(self.ring_changed_at)
    }

    /// The part of the ring whose nodes have at least so many bytes for work, or all of it if none has.
    pub fn ring_from(&self, floor: u64) -> Ring {
        let has_enough = |&node: &NodeId| Shares::of(self.roster.memory_limit(node)).work >= floor;
        let larger = self.roster.ring_of(self.ring.nodes().iter().copied().filter(has_enough));
        if larger.nodes().is_empty() { self.ring.clone() } else { larger }
    }

    pub fn crashes(&self) -> &CrashLog {
        &self.crashes
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    pub fn copies(&self) -> usize {
        self.copies
    }

    /// The nodes on which runs of this epoch have relied for more than their standings allow.
    pub fn lost_nodes(&self) -> Vec<NodeId> {
        let lost = self.roster.iter().filter(|(_, node)| node.duty > node.standing.rights().keeps);
        lost.map(|(id, _)| id).collect()
    }

    /// Whether a run of this epoch has relied on a node.
    pub fn is_engaged(&self, node: NodeId) -> bool {
        self.roster.get(node).is_some_and(|node| node.duty > Duty::None)
    }

    pub fn bypassed(&self) -> &BTreeSet<NodeId> {
        &self.bypassed
    }

    /// When work last had something committed, or else when this leader took over.
    pub fn committed_at(&self) -> Duration {
        self.committed_at
    }

    pub fn is_assembled(&self) -> bool {
        self.is_assembled
    }

    /// Whether work and repairs may start.
    pub fn is_steady(&self) -> bool {
        self.is_assembled && self.now >= self.paused_until && !self.is_settling()
    }

    /// Whether so many nodes have been late that a silence says little.
    pub fn is_strained(&self) -> bool {
        self.detector.is_strained()
    }

    /// The addresses of those of `nodes` that `reader` may reach, even if they sit out for another cut or a disk.
    pub fn addresses_from(&self, reader: NodeId, nodes: &[NodeId]) -> Vec<Address> {
        let uncut = nodes.iter().filter(|&&node| !self.cuts.contains(reader, node));
        uncut.filter_map(|&node| Some(self.roster.get(node)?.session.as_ref()?.address.clone())).collect()
    }

    /// Why nothing can be stored, if that is so.
    pub fn too_few_machines(&self) -> Option<String> {
        let up = self.ring.machines();
        let needed = self.copies;
        (up < needed)
            .then(|| format!("too few machines are up: {up} of the {needed} that storing anything needs"))
    }

    /// The name under which a node joins. That is its spare one if it has joined so before, or if another host or
    /// folder has the first. Only a folder that has been used can be an absent node's, which has moved.
    pub fn name_for(&self, hello: &NodeHello) -> String {
        let name = &hello.process.id;
        let is_up = self.roster.named(name).is_some_and(|node| self.roster.session_of(node).is_some());
        let other = self.roster.record_of(name).filter(|record| record.spare_name != hello.spare_name);
        let is_new = hello.cluster.is_none();
        let is_taken = other.is_some_and(|record| is_up || (is_new && record.spare_name.is_some()));
        let is_known = |name| self.roster.record_of(name).is_some();
        let spare = hello.spare_name.as_ref().filter(|&spare| is_taken || is_known(spare));
        spare.unwrap_or(&hello.process.id).clone()
    }

    /// Why a node may not join the cluster `id`, if it may not.
    pub fn objection_to(&self, hello: &NodeHello, id: ClusterId) -> Option<String> {
        let NodeHello { process, address, cluster, epoch, .. } = hello;
        if cluster.is_some_and(|cluster| cluster != id) {
            let dir = &process.dir;
            return Some(format!(
                "{dir} belongs to another cluster: restore that one's catalogue, or empty the folder"
            ));
        }
        if *epoch > self.epoch {
            return Some(
                "the node has followed a later leader: this one is deposed, or its catalogue is old".into(),
            );
        }
        if hello.is_disk_hung && !self.may_sit_out(hello) {
            return Some(node::DISK_HANGS.into());
        }
        // The nodes of a machine that is being given a new label are known.
        let Some(known) = self.roster.named(&process.id) else { return self.roster.clash_of_racks(process) };
        let namesake = self.roster.get(known)?.session.as_ref()?;
        (namesake.address != *address)
            .then(|| format!("a node named {} is already up at {}", process.id, namesake.address))
    }
}

/// Changes. One that can affect a standing is [news](Self::has_news).
impl Membership {
    pub fn new(
        nodes: Vec<NodeRecord>,
        epoch: Epoch,
        copies: usize,
        failure_timeout: Duration,
        longest_absence: Duration,
        now: Duration,
    ) -> Self {
        Self {
            copies,
            failure_timeout,
            longest_absence,
            now,
            took_over_at: now,
            epoch,
            roster: Roster::new(nodes),
            detector: FailureDetector::new(failure_timeout),
            cuts: Cuts::default(),
            favoured: BTreeSet::new(),
            probes: Probes::default(),
            committed_at: now,
            crashes: CrashLog::default(),
            health: Health::default(),
            needs_slow_nodes: false,
            patience: Patience::default(),
            has_news: false,
            ring: Ring::default(),
            storing_ring: Ring::default(),
            ring_changed_at: now,
            standards: Standards::default(),
            bypassed: BTreeSet::new(),
            is_assembled: false,
            doubt_about_catalogue: None,
            may_be_cut_off: false,
            stranded: BTreeSet::new(),
            paused_until: now + failure_timeout.max(ASSEMBLY * 2),
            settling: Settling::default(),
        }
    }

    pub fn advance(&mut self, now: Duration) {
        self.now = now;
    }

    pub fn crashes_mut(&mut self) -> &mut CrashLog {
        &mut self.crashes
    }

    /// Does what is due, and returns the nodes that have been silent for a failure timeout.
    pub fn tick(&mut self, cx: &mut Context) -> Vec<NodeId> {
        self.is_assembled |= self.now >= self.paused_until;
        let was_strained = self.detector.is_strained();
        let silent = self.detector.check(self.now);
        let is_strained = self.detector.is_strained();
        if is_strained != was_strained {
            info!(is_strained, "the cluster's punctuality has changed");
            self.roster.sessions().for_each(|session| cx.send(session, Order::Strained(is_strained)));
        }
        silent
    }

    /// Welcomes a node to the cluster that has this `root`.
    pub fn join(&mut self, session: SessionId, hello: &NodeHello, root: &Root, cx: &mut Context) -> NodeId {
        info!(
            node = hello.process.id,
            machine = hello.process.machine,
            rack = hello.process.rack,
            "a node has joined"
        );
        let node = self.roster.connect(session, hello, root, self.now, cx);
        self.has_news = true;
        self.detector.watch(node, &hello.process.machine);
        self.note_return(node);
        cx.send(session, Order::Welcome(root.cluster(), self.epoch, self.failure_timeout));
        cx.send(session, Order::Strained(self.detector.is_strained()));
        self.tell_of_slow_nodes(session, cx);
        self.probe_suspect_link(node, cx);
        if !self.is_assembled {
            let down = self.roster.iter().filter(|(_, node)| node.session.is_none() && !node.is_spot());
            let missing_machines: BTreeSet<_> = down.map(|(_, node)| node.machine()).collect();
            self.is_assembled = missing_machines.is_empty();
            self.paused_until = match missing_machines.len() {
                0 => self.now,
                1 => self.now + ASSEMBLY,
                _ => self.paused_until.max(self.now + ASSEMBLY),
            };
        }
        node
    }

    /// Takes a returning node's word on whether it had crashed, and how. Returns the work that is to blame, among
    /// that which `is_open`, each with what to tell its user.
    pub fn attribute_crash(
        &mut self,
        node: NodeId,
        cause: Option<&str>,
        is_open: impl Fn(&Suspect) -> bool,
    ) -> Vec<(Suspect, String)> {
        let Some((incident, cause)) = self.crashes.take_incident(node).zip(cause) else { return Vec::new() };
        let process = self.roster.process(node);
        let name = &process.id;
        warn!(node = name, cause, suspects = ?incident.suspects(), "a node had crashed");
        let explain =
            |times| format!("crashed nodes {times} times with no other job running, last {name}: {cause}");
        let blamed = self.crashes.attribute(&incident, &process.machine, is_open);
        blamed.into_iter().map(|(suspect, times)| (suspect, explain(times))).collect()
    }

    /// Remembers what is about to be interrupted on these `nodes`, in case one turns out to have crashed under it.
    pub fn note_incident(&mut self, workload: Workload, nodes: BTreeSet<NodeId>) {
        let engaged = self.roster.iter().filter(|(_, node)| node.duty > Duty::None);
        let engaged: Vec<_> = engaged.map(|(id, _)| id).collect();
        let needed_every_machine = self.roster.count_machines(&engaged) <= self.copies;
        self.crashes.note_incident(workload, nodes, needed_every_machine, self.now);
    }

    pub fn note_sign_of_life(&mut self, node: NodeId) {
        self.detector.hear(node, self.now);
        self.has_news |= self.patience.hear(node);
        self.has_news |= self.bypassed.remove(&node);
    }

    /// Records that a node's session has ended. Its failures have now interrupted some piece of work `repeats` times,
    /// whatever else it has helped to commit meanwhile.
    pub fn note_failure(&mut self, id: NodeId, repeats: u32) {
        let node = self.roster.node_mut(id);
        warn!(node = node.name(), "a node has failed");
        let interrupted_work = node.duty == Duty::Compute || node.standing == Standing::Bypassed;
        node.failures += 1;
        node.failed_at = Some(self.now);
        node.interruptions = repeats.max(node.interruptions + u32::from(interrupted_work));
        // A node that was bypassed has left the ring already, but its time to reconnect begins only now.
        if interrupted_work {
            self.ring_changed_at = self.now;
        }
        self.roster.disconnect(id);
        self.forget_session(id);
    }

    /// Drops the evidence that holds only while a node is up.
    fn forget_session(&mut self, node: NodeId) {
        self.detector.unwatch(node);
        self.bypassed.remove(&node);
        self.health.forget(node);
        self.patience.forget(node);
        self.cuts.remove_node(node);
        self.probes.remove_node(node);
        self.has_news = true;
    }

    /// Ties a node that has just failed to the work that was last interrupted, in case it has crashed under that.
    pub fn tie_to_incident(&mut self, node: NodeId) {
        self.crashes.note_failure(node, self.now.saturating_sub(self.failure_timeout));
    }

    /// Forgives nodes their failures, because they have stayed up for long enough to commit something.
    pub fn note_commit(&mut self, nodes: &[NodeId]) {
        self.committed_at = self.now;
        for &id in nodes {
            let node = self.roster.node_mut(id);
            node.interruptions = 0;
            node.has_suspect_link = false;
            node.recalled_for.clear();
        }
    }

    /// Quarantines a node if its connections have interrupted one piece of work too many `times`.
    pub fn note_setbacks(&mut self, node: NodeId, times: u32, fault: &str) {
        if times >= INTERRUPTIONS {
            let reason =
                format!("its connections have interrupted the same work {times} times: {fault:.200}");
            warn!(node = self.roster.process(node).id, reason, "a node is left out");
            self.roster.node_mut(node).quarantine(Some(reason), self.now);
            self.has_news = true;
        }
    }

    pub fn start_draining(&mut self, node: NodeId, cx: &mut Context) {
        let node = self.roster.node_mut(node);
        node.is_written_off = node.session.is_none();
        node.record.draining = true;
        cx.write(node.record.put());
        self.has_news = true;
    }

    /// Takes a node off the roster, and tells it to exit if it is up.
    pub fn retire(
        &mut self,
        node: NodeId,
        departure: Departure,
        last_stamp: Option<RunId>,
        cx: &mut Context,
    ) {
        info!(node = self.roster.process(node).id, ?departure, "a node has left the cluster");
        if let Some(session) = self.roster.session_of(node) {
            cx.send_after_commit(session, Order::Retire);
        }
        let leaving = self.roster.node_mut(node);
        // If it has been drained before, another folder may have had its name since.
        leaving.record.last_stamp =
            leaving.drained_at.filter(|_| departure == Departure::Drained).or(last_stamp);
        self.roster.remove(node, departure, cx);
        self.forget_session(node);
        self.crashes.take_incident(node);
    }

    /// Notes that a run of this epoch relies on these nodes, for all that their standings allow.
    pub fn engage(&mut self, nodes: &BTreeSet<NodeId>) {
        for &id in nodes {
            let node = self.roster.node_mut(id);
            node.duty = node.standing.rights().keeps;
        }
    }

    /// Notes that no run relies on these nodes any more.
    pub fn release<'a>(&mut self, nodes: impl IntoIterator<Item = &'a NodeId>) {
        nodes.into_iter().for_each(|&node| self.roster.node_mut(node).duty = Duty::None);
    }

    /// Lets nothing start for a while.
    pub fn pause(&mut self, time: Duration) {
        self.paused_until = self.paused_until.max(self.now + time);
    }

    /// Begins the next epoch. Every node drops all its runs when it hears of it.
    pub fn next_epoch(&mut self, cx: &mut Context) {
        self.epoch.0 += 1;
        info!(epoch = %self.epoch, "a new epoch begins");
        self.roster.iter_mut().for_each(|(_, node)| node.duty = Duty::None);
        self.roster.sessions().for_each(|session| cx.send(session, Order::Epoch(self.epoch)));
    }
}
