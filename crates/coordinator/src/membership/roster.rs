//! Every node that has joined and has not left, and the session of each that is up.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_api::{NodeStatus, Process};
use phantom_protocol::{NodeHello, Order};
use phantom_transport::Address;

use super::former::is_of_same_folder;
use super::node::Node;
use super::pace::Pace;
use super::standing::Standing;
use crate::context::Context;
use crate::ids::{NodeId, SessionId};
use crate::placement::Ring;
use crate::tables::Root;
use crate::tables::records::{Departure, NodeRecord, Record};

/// What the network between some nodes can do.
pub struct Link {
    /// Out of each node.
    pub bytes_a_second: f64,
    pub round_trip_seconds: f64,
}

const LOOPBACK: Link = Link { bytes_a_second: 2e9, round_trip_seconds: 1e-4 };
pub const BETWEEN_HOSTS: Link = Link { bytes_a_second: 250e6, round_trip_seconds: 2e-3 };

pub struct Roster {
    nodes: BTreeMap<NodeId, Node>,
    sessions: BTreeMap<SessionId, NodeId>,
    /// No id is used twice, since loads and the inventory may remember a node that has left.
    next_id: usize,
    /// The records of the nodes that [have left](super::former), by name.
    pub(super) former: BTreeMap<String, NodeRecord>,
    /// Those of them that this leader has told to go.
    pub(super) dismissed: BTreeSet<String>,
    /// What a typical link between hosts carries, in bytes a second, once that has been measured.
    pub(super) link_speed: Option<f64>,
    pub pace: Pace,
    /// How many cores the host has that was last heard from.
    pub(super) host_cores: Option<usize>,
}

/// What all parts may ask.
impl Roster {
    /// How many nodes there are, up or down.
    pub fn count(&self) -> usize {
        self.nodes.len()
    }

    pub fn contains(&self, node: NodeId) -> bool {
        self.nodes.contains_key(&node)
    }

    /// What a node says of itself, but with the rack and the spot flag of its machine.
    pub fn process(&self, node: NodeId) -> &Process {
        &self.nodes[&node].process
    }

    pub fn memory_limit(&self, node: NodeId) -> Option<u64> {
        self.nodes[&node].record.memory
    }

    /// How many compute threads a node can run at once. One that is down has none.
    pub fn threads(&self, node: NodeId) -> usize {
        self.nodes[&node].session.as_ref().map_or(0, |session| session.threads)
    }

    /// The same of all nodes together.
    pub fn threads_in_all(&self) -> usize {
        self.nodes.keys().map(|&node| self.threads(node)).sum()
    }

    /// Whether these nodes talk over no link, and so compete for the same cores.
    pub fn share_a_host(&self, nodes: &[NodeId]) -> bool {
        let addresses = nodes.iter().filter_map(|node| self.nodes[node].address());
        let mut hosts = addresses.map(|address| (!address.is_loopback()).then(|| address.host()));
        let first = hosts.next();
        hosts.all(|host| Some(host) == first)
    }

    /// How many cores there are for all the nodes of a ring together, if they share a host that has said.
    pub fn shared_cores(&self, ring: &[NodeId]) -> Option<usize> {
        self.host_cores.filter(|_| self.share_a_host(ring))
    }

    /// What to expect of the network among these nodes.
    pub fn link_among(&self, nodes: &[NodeId]) -> Link {
        if self.share_a_host(nodes) {
            return LOOPBACK;
        }
        Link { bytes_a_second: self.link_speed.unwrap_or(BETWEEN_HOSTS.bytes_a_second), ..BETWEEN_HOSTS }
    }

    pub fn is_slow(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(|node| node.slow().is_some())
    }

    /// Whether a node's disk hangs, so that its copies do not count.
    pub fn is_hung(&self, node: NodeId) -> bool {
        self.nodes.get(&node).is_some_and(Node::is_hung)
    }

    /// Whether a node has a session, and would not answer a call for its disk all the same.
    pub fn is_mute(&self, node: NodeId) -> bool {
        self.is_hung(node) || self.standing(node) == Standing::Unheard
    }

    /// One that has left the cluster is down.
    pub fn standing(&self, node: NodeId) -> Standing {
        self.nodes.get(&node).map_or(Standing::Down, |node| node.standing)
    }

    /// The nodes whose standing is one of some.
    pub fn whose(&self, is_meant: impl Fn(Standing) -> bool) -> impl Iterator<Item = NodeId> {
        self.iter().filter(move |(_, node)| is_meant(node.standing)).map(|(id, _)| id)
    }

    pub fn shunned(&self) -> impl Iterator<Item = NodeId> {
        self.whose(|standing| standing == Standing::Shunned)
    }

    /// The nodes that have a session.
    pub fn up(&self) -> impl Iterator<Item = NodeId> + Clone {
        self.iter().filter(|(_, node)| node.session.is_some()).map(|(id, _)| id)
    }

    pub fn down(&self) -> impl Iterator<Item = NodeId> {
        self.iter().filter(|(_, node)| node.session.is_none()).map(|(id, _)| id)
    }

    pub fn awaits_repair(&self, node: NodeId) -> bool {
        self.nodes[&node].record.awaits_repair
    }

    pub fn is_draining(&self, node: NodeId) -> bool {
        self.nodes[&node].record.draining
    }

    pub fn named(&self, name: &str) -> Option<NodeId> {
        self.iter().find(|(_, node)| node.name() == name).map(|(id, _)| id)
    }

    /// The node that is up at this address.
    pub fn at(&self, address: &Address) -> Option<NodeId> {
        let is_there = |node: &Node| node.session.as_ref().is_some_and(|session| session.address == *address);
        self.iter().find(|(_, node)| is_there(node)).map(|(id, _)| id)
    }

    pub fn node_of(&self, session: SessionId) -> Option<NodeId> {
        self.sessions.get(&session).copied()
    }

    pub fn session_of(&self, node: NodeId) -> Option<SessionId> {
        Some(self.nodes.get(&node)?.session.as_ref()?.id)
    }

    /// The sessions of the nodes that are up.
    pub fn sessions(&self) -> impl Iterator<Item = SessionId> {
        self.sessions.keys().copied()
    }

    /// The addresses of those of `nodes` that other nodes can reach, and whose disks answer.
    pub fn addresses(&self, nodes: &[NodeId]) -> Vec<Address> {
        nodes.iter().filter_map(|node| self.nodes.get(node)?.address().cloned()).collect()
    }

    /// The addresses of those of `nodes` that sit out for a cut, and whose disks answer.
    pub fn cut_off_addresses(&self, nodes: &[NodeId]) -> Vec<Address> {
        let answering = nodes.iter().filter_map(|node| self.nodes.get(node)).filter(|node| !node.is_hung());
        let cut_off = answering.filter(|node| node.standing.cut_from().is_some());
        cut_off.filter_map(|node| Some(node.session.as_ref()?.address.clone())).collect()
    }

    /// On how many machines these nodes are. Spot machines do not count, because nothing may depend on them.
    pub fn count_machines<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeId>) -> usize {
        self.ordinary(nodes).map(|process| &process.machine).collect::<BTreeSet<_>>().len()
    }

    /// In how many racks those machines are. One that has no label is a rack of its own.
    pub fn count_racks<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeId>) -> usize {
        BTreeSet::from_iter(self.ordinary(nodes).map(|process| process.rack.as_ref().ok_or(&process.machine)))
            .len()
    }

    fn ordinary<'a>(&self, nodes: impl IntoIterator<Item = &'a NodeId>) -> impl Iterator<Item = &Process> {
        nodes.into_iter().map(|&node| self.process(node)).filter(|process| !process.spot)
    }

    /// Sends an order to a node, if it is up.
    pub fn send(&self, node: NodeId, order: Order, cx: &mut Context) {
        if let Some(session) = self.session_of(node) {
            cx.send(session, order);
        }
    }

    /// In order of name, with shorter names first so that numbers sort as numbers.
    pub fn statuses(&self) -> Vec<NodeStatus> {
        let mut nodes: Vec<_> = self.nodes.values().collect();
        nodes.sort_by_key(|node| (node.name().len(), node.name()));
        let far_end = |node: &Node| self.get(node.standing.cut_from()?).map(Node::name);
        nodes.into_iter().map(|node| node.status(far_end(node))).collect()
    }
}

/// What only membership may do.
impl Roster {
    /// Every node is down until it says hello.
    pub(super) fn new(records: Vec<NodeRecord>) -> Self {
        let (former, present): (Vec<_>, Vec<_>) = records.into_iter().partition(|it| it.left.is_some());
        let machines = BTreeSet::from_iter(present.iter().map(|record| record.process.machine.clone()));
        let former = former.into_iter().map(|record| (record.key(), record)).collect();
        let next_id = present.len();
        let nodes = (0..).map(NodeId).zip(present.into_iter().map(Node::new)).collect();
        let mut roster = Self {
            nodes,
            sessions: BTreeMap::new(),
            next_id,
            former,
            dismissed: BTreeSet::new(),
            link_speed: None,
            pace: Pace::default(),
            host_cores: None,
        };
        machines.iter().for_each(|machine| roster.label(machine));
        roster
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (NodeId, &Node)> + Clone {
        self.nodes.iter().map(|(&id, node)| (id, node))
    }

    pub(super) fn iter_mut(&mut self) -> impl Iterator<Item = (NodeId, &mut Node)> {
        self.nodes.iter_mut().map(|(&id, node)| (id, node))
    }

    /// The nodes that work, or may be made to.
    pub(super) fn fit(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.iter().filter(|(_, node)| node.standing.rights().is_fit)
    }

    pub(super) fn get(&self, node: NodeId) -> Option<&Node> {
        self.nodes.get(&node)
    }

    pub(super) fn node_mut(&mut self, node: NodeId) -> &mut Node {
        self.nodes.get_mut(&node).expect("the node is known")
    }

    /// Why a new node cannot be on the machine that it names, if that is up in another rack.
    pub(super) fn clash_of_racks(&self, Process { machine, rack, .. }: &Process) -> Option<String> {
        let mate = self.up().map(|node| self.process(node)).find(|mate| mate.machine == *machine)?;
        let (own, other) = rack.as_ref().zip(mate.rack.as_ref())?;
        (own != other).then(|| {
            format!("the machine {machine} is in the rack {other}, not in {own}; give each machine a --machine of its own")
        })
    }

    pub(super) fn ring_of(&self, nodes: impl Iterator<Item = NodeId>) -> Ring {
        Ring::new(nodes.map(|id| (id, self.process(id))))
    }

    /// Opens a node's session. A node keeps its id and its history for as long as it keeps its name.
    pub(super) fn connect(
        &mut self,
        session: SessionId,
        hello: &NodeHello,
        root: &Root,
        now: Duration,
        cx: &mut Context,
    ) -> NodeId {
        let known = self.named(&hello.process.id);
        let id = known.unwrap_or(NodeId(self.next_id));
        self.next_id += usize::from(known.is_none());
        let brings_stand_in = self.brings_stand_in(hello, root);
        let had_stand_in = self.record_of(&hello.process.id).is_some_and(|record| record.has_stand_in);
        // Only a new folder can have joined under the name of one that was drained, which must still be recognised.
        let is_given_up = |record: &NodeRecord| record.left.is_some_and(|(way, _)| way != Departure::Drained);
        let last_stamp =
            self.record_of(&hello.process.id).filter(|it| !is_given_up(it)).and_then(|it| it.last_stamp);
        // One that was given up in the middle of its drain goes on with that, if it has its folder.
        let former = self.former.remove(&hello.process.id).filter(|record| is_of_same_folder(record, hello));
        let draining = known.is_some_and(|id| self.is_draining(id))
            || former.is_some_and(|it| it.draining)
            || hello.drained_at.is_some();
        let is_blank = hello.cluster.is_none() && !hello.process.spot;
        let came_back_blank = is_blank && known.is_some();
        let is_cluster_used = root.milestones().first_use.is_some();
        // Under any name it may take the place of a node that had data.
        let may_lack_data = (brings_stand_in && !hello.process.spot) || (is_blank && is_cluster_used);
        let record = NodeRecord {
            process: hello.process.clone(),
            spare_name: hello.spare_name.clone(),
            memory: hello.memory,
            room: known.and_then(|id| self.nodes[&id].record.room.clone()),
            draining,
            awaits_repair: may_lack_data || known.is_some_and(|id| self.nodes[&id].record.awaits_repair),
            has_stand_in: brings_stand_in || had_stand_in,
            stamp_when_lost: None,
            is_replaced: false,
            left: None,
            last_stamp,
        };
        if known.is_none_or(|id| self.nodes[&id].record != record) {
            cx.write(record.put());
        }
        let node = self.nodes.entry(id).or_insert_with(|| Node::new(record.clone()));
        node.note_greeting(hello, now);
        let earlier = std::mem::replace(&mut node.record, record);
        node.drained_at = hello.drained_at;
        node.came_back_blank = came_back_blank;
        if !had_stand_in {
            node.is_former_folder_seen = node.failed_at.is_some() && !node.is_hung();
        }
        node.connect(session, hello, now);
        self.sessions.insert(session, id);
        self.label(&earlier.process.machine);
        self.label(&hello.process.machine);
        id
    }

    pub(super) fn disconnect(&mut self, node: NodeId) {
        if let Some(session) = self.node_mut(node).session.take() {
            self.sessions.remove(&session.id);
            self.label(&self.process(node).machine.clone());
        }
    }

    pub(super) fn remove(&mut self, node: NodeId, departure: Departure, cx: &mut Context) {
        self.disconnect(node);
        let record = self.nodes.remove(&node).expect("the node is known").record;
        self.label(&record.process.machine);
        self.remember(record, departure, cx);
    }

    /// Gives all the nodes of a machine one rack and one spot flag. The word of any of them makes it a spot machine. They
    /// disagree on the rack while they are restarted one by one with a new label, and those that are up are then believed.
    fn label(&mut self, machine: &str) {
        let nodes = Vec::from_iter(self.nodes.values_mut().filter(|node| node.machine() == machine));
        let spot = nodes.iter().any(|node| node.record.process.spot);
        let labels =
            nodes.iter().filter_map(|it| Some((it.session.is_some(), it.record.process.rack.clone()?)));
        let rack = labels.max().map(|(_, rack)| rack);
        for node in nodes {
            node.process = Process { rack: rack.clone(), spot, ..node.record.process.clone() };
        }
    }
}
