//! Nodes and standbys as they come and go.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use phantom_api::{ErrorKind, Process, Result};
use phantom_protocol::memory::Usage;
use phantom_protocol::{Hello, NodeHello, Order, Report};
use phantom_transport::Address;
use tracing::{info, warn};

use super::crashes::Scene;
use super::records::{NodeRecord, Record};
use super::repair::Upkeep;
use super::{Cluster, SessionId};
use crate::placement::{NodeId, Ring};

pub struct Node {
    pub record: NodeRecord,
    pub presence: Option<Presence>,
    pub failures: u32,
    /// How many epochs its failures have ended since it last helped to commit anything.
    pub setbacks: u32,
    /// While it is down, what it was doing when it failed.
    scene: Option<Arc<Scene>>,
    /// As of its last heartbeat.
    pub memory: Usage,
}

/// What is known of a node only while its session lasts.
pub struct Presence {
    pub session: SessionId,
    pub address: Address,
    /// Whether a run of this epoch may depend on it.
    pub enlisted: bool,
    /// Whether it is left out because it and another node cannot reach each other.
    pub cut_off: bool,
    /// For how long the leader has listened without hearing it.
    pub silence: Duration,
    pub upkeep: Upkeep,
}

impl Node {
    pub fn absent(record: NodeRecord) -> Self {
        Self { record, presence: None, failures: 0, setbacks: 0, scene: None, memory: Usage::default() }
    }

    pub fn name(&self) -> &str {
        &self.record.process.id
    }

    pub fn machine(&self) -> &str {
        &self.record.process.machine
    }

    pub fn is_enlisted(&self) -> bool {
        self.presence.as_ref().is_some_and(|presence| presence.enlisted)
    }

    /// Where other nodes can reach it, if they can.
    pub fn address(&self) -> Option<&Address> {
        self.presence.as_ref().filter(|presence| !presence.cut_off).map(|presence| &presence.address)
    }
}

impl Cluster {
    /// Opens a session, or turns it away.
    pub fn hello(&mut self, session: SessionId, hello: Hello) {
        let refusal = match &hello {
            Hello::Node(hello) => {
                self.hear_witness(hello);
                self.objection_to(hello)
            }
            Hello::Standby(_) => None,
        };
        if let Some(reason) = refusal {
            self.effects.orders.push((session, Order::Refuse(reason)));
            self.effects.hang_ups.push(session);
            return;
        }
        match hello {
            Hello::Node(hello) => self.admit(session, hello),
            Hello::Standby(process) => {
                self.standbys.insert(session, process.id.clone());
                self.enrol_coordinator(process);
            }
        }
    }

    /// Takes in what a session brought. One that has ended is fenced: nothing that it still says counts.
    pub fn hear(&mut self, session: SessionId, report: Report) {
        let Some(&id) = self.sessions.get(&session) else { return };
        self.note_sign_of_life(id);
        let node = self.nodes.get_mut(&id).expect("a session has a node");
        match report {
            Report::Heartbeat(memory) => node.memory = memory,
            Report::Run(run, event) => self.on_run_event(id, run, event),
            Report::Stock(stock, fault) => self.on_stock(id, &stock, fault),
            Report::Damage => self.recount(id),
            Report::Hello(_) => self.goodbye(session),
            Report::Probed(peer, reached) => self.on_probed(id, &peer, reached),
        }
    }

    /// Ends a session that broke or fell silent. Its node has failed.
    pub fn goodbye(&mut self, session: SessionId) {
        self.standbys.remove(&session);
        self.effects.hang_ups.push(session);
        let Some(id) = self.sessions.remove(&session) else { return };
        warn!(node = self.nodes[&id].name(), "a node has failed");
        // A machine that was hedged against fails as one, or the rest of it would be given work again.
        let mates = if self.is_doubted(id) { self.settle_hedge() } else { BTreeSet::new() };
        let was_enlisted = self.nodes[&id].is_enlisted();
        if was_enlisted {
            self.end_epoch();
        }
        let scene = self.scene_of(id);
        let node = self.nodes.get_mut(&id).expect("a session has a node");
        (node.presence, node.scene) = (None, scene);
        node.failures += 1;
        node.setbacks += u32::from(was_enlisted || !mates.is_empty());
        self.inventory.depart(id);
        self.cuts.retain(|&(from, to)| from != id && to != id);
        // The nodes of a machine die together, and a layout built between their deaths would be wasted.
        self.hold_still(Duration::from_millis(200));
        let mates: Vec<_> = mates.into_iter().filter_map(|mate| self.session_of(mate)).collect();
        mates.into_iter().for_each(|session| self.goodbye(session));
        self.reseat();
    }

    /// Moves a node's copies elsewhere and then retires it. One that is down is forgotten at once.
    pub fn drain(&mut self, name: &str) -> Result<()> {
        let unknown =
            || ErrorKind::NotFound.because(format!("there is no node {name}; `phantom status` lists them"));
        let id = self.named(name).ok_or_else(unknown)?;
        let others = self.ring.nodes().iter().filter(|&&other| other != id);
        if self.session_of(id).is_some() && self.ring_of(others.copied()).machines() < self.config.copies {
            let reason =
                format!("without {name} too few machines are left to hold its copies; add one first");
            return Err(ErrorKind::Refused.because(reason));
        }
        // Until its copies have been rebuilt from the others, nobody knows that those are sound.
        if self.session_of(id).is_none() && self.under_replicated() > 0 {
            return Err(ErrorKind::Refused.because(format!(
        "{name} is down and may hold the only sound copy of something; try again when `phantom status` shows \
         nothing under-replicated, or first remove what is lost"
    )));
        }
        let node = self.nodes.get_mut(&id).expect("it was just found");
        node.record.draining = true;
        self.effects.changes.push(node.record.put());
        if node.presence.is_none() {
            self.forget(id);
        }
        self.reseat();
        Ok(())
    }

    pub(super) fn forget(&mut self, id: NodeId) {
        let node = self.nodes.remove(&id).expect("only a known node is forgotten");
        info!(node = node.name(), "a node has left the cluster");
        self.effects.changes.push(node.record.delete());
        if let Some(presence) = node.presence {
            self.sessions.remove(&presence.session);
            self.effects.after_commit.push((presence.session, Order::Retire));
        }
        self.cuts.retain(|&(from, to)| from != id && to != id);
    }

    /// Forgives a team its failures, because it has stayed up for long enough to commit something.
    pub(super) fn credit(&mut self, team: &[NodeId]) {
        team.iter().for_each(|id| self.nodes.get_mut(id).expect("a team's nodes are up").setbacks = 0);
    }

    pub(super) fn enrol_coordinator(&mut self, process: Process) {
        if self.coordinators.get(&process.id) != Some(&process) {
            self.effects.changes.push(process.put());
            self.coordinators.insert(process.id.clone(), process);
        }
    }

    pub(super) fn at(&self, address: &Address) -> Option<NodeId> {
        let is_there = |node: &Node| node.presence.as_ref().is_some_and(|it| it.address == *address);
        self.nodes.iter().find(|(_, node)| is_there(node)).map(|(&id, _)| id)
    }

    pub(super) fn presence(&mut self, node: NodeId) -> &mut Presence {
        self.nodes.get_mut(&node).and_then(|node| node.presence.as_mut()).expect("the node is up")
    }

    /// The addresses of those of `nodes` that can be reached.
    pub(super) fn addresses(&self, nodes: &[NodeId]) -> Vec<Address> {
        nodes.iter().filter_map(|node| self.nodes.get(node)?.address().cloned()).collect()
    }

    pub(super) fn ring_of(&self, nodes: impl Iterator<Item = NodeId>) -> Ring {
        Ring::new(nodes.map(|id| (self.nodes[&id].machine(), self.nodes[&id].name(), id)))
    }

    fn named(&self, name: &str) -> Option<NodeId> {
        self.nodes.iter().find(|(_, node)| node.name() == name).map(|(&id, _)| id)
    }

    fn objection_to(&self, hello: &NodeHello) -> Option<String> {
        let NodeHello { process, address, cluster, epoch, .. } = hello;
        let namesake = self.named(&process.id).and_then(|id| self.nodes[&id].presence.as_ref());
        if cluster.is_some_and(|cluster| cluster != self.root.cluster) {
            Some(format!(
                "{} belongs to another cluster: restore that one's catalogue, or empty the folder",
                process.dir
            ))
        } else if *epoch > self.epoch {
            Some("the node has followed a later leader: this one is deposed, or its catalogue is old".into())
        } else {
            let rival = namesake.filter(|presence| presence.address != *address)?;
            Some(format!("a node named {} is already up at {}", process.id, rival.address))
        }
    }

    fn admit(&mut self, session: SessionId, hello: NodeHello) {
        // Whoever was at this address is gone, even if its connection has not said so.
        if let Some(earlier) = self.at(&hello.address).and_then(|id| self.session_of(id)) {
            self.goodbye(earlier);
        }
        info!(node = hello.process.id, machine = hello.process.machine, "a node has joined");
        let known = self.named(&hello.process.id);
        let id = known.unwrap_or_else(|| NodeId(self.nodes.last_key_value().map_or(0, |(id, _)| id.0 + 1)));
        let draining = known.is_some_and(|id| self.nodes[&id].record.draining);
        let record = NodeRecord { process: hello.process, memory: hello.memory, draining };
        if known.is_none_or(|id| self.nodes[&id].record != record) {
            self.effects.changes.push(record.put());
        }
        let (failures, setbacks) =
            known.map_or((0, 0), |id| (self.nodes[&id].failures, self.nodes[&id].setbacks));
        let upkeep = Upkeep::new(self.now, setbacks);
        let presence = Presence {
            session,
            address: hello.address,
            enlisted: false,
            cut_off: false,
            silence: Duration::ZERO,
            upkeep,
        };
        let node = Node { presence: Some(presence), failures, setbacks, ..Node::absent(record) };
        let scene = self.nodes.insert(id, node).and_then(|before| before.scene);
        self.sessions.insert(session, id);
        self.order(id, Order::Welcome(self.root.cluster, self.epoch));
        self.order(id, self.strain());
        self.restamp(id);
        if let (Some(scene), Some(cause)) = (scene, hello.crash) {
            self.on_crash(id, &scene, &cause);
        }
        self.note_arrival();
        self.report_forgotten(id, hello.stock.objects().map(|(object, _)| object));
        self.take_stock(id, &hello.stock, self.inventory.mark());
        self.reseat();
    }
}
