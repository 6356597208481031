//! Finds the nodes whose machines work, but far more slowly than their peers.
//!
//! How long a node takes over Phantom's work says little, because it may hold a hub or be waiting for another node.
//! So its [vitals](Vitals) only raise a suspicion, and the verdict comes from measuring what each resource can do.
//! There is one [`Watch`] for each resource, which orders those measurements and keeps the verdicts. A cluster that is
//! idle and well measures nothing.

#[cfg(test)]
mod tests;
mod toll;
mod verdict;
mod watch;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use phantom_protocol::{Measurement, Resource, Speed, Vitals};
use phantom_transport::Address;

pub use self::toll::ONE_IN;
use self::toll::Toll;
pub use self::verdict::Finding;
use self::watch::Watch;
use crate::ids::NodeId;

/// A link that carries fewer bytes a second than this is idle.
const IDLE_LINK: f64 = 500e3;
/// A link is suspected again only after it has carried this many bytes, which bounds the share that measuring takes.
const BYTES_BETWEEN_SUSPICIONS: u64 = 16 << 20;
/// A disk that is waited for during less of the time than this delays nobody much.
const BUSY_DISK: f64 = 0.25;
/// With how many other nodes a link is measured.
const PARTNERS: usize = 4;
/// How often everything may be measured without a suspicion.
const CHECK_UP_INTERVAL: Duration = Duration::from_secs(10);

/// A node that can be measured.
pub struct Peer<'a> {
    pub id: NodeId,
    pub machine: &'a str,
    pub address: &'a Address,
}

impl<'a> Peer<'a> {
    /// Its machine and its host. One machine's label may stand for several hosts.
    fn place(&self) -> (&'a str, &'a str) {
        (self.machine, self.address.host())
    }
}

/// Whether these nodes compete for one host, although they may be labelled as several machines.
fn share_a_host(peers: &[Peer]) -> bool {
    peers.iter().all(|peer| peer.address.host() == peers[0].address.host())
}

/// A check-up has compared all links within this time.
const CHECK_UP_LASTS: Duration = Duration::from_secs(5);
/// In bytes a second. Congested links may carry nothing in the moment of a measurement, and forecasts divide by their speed.
const SLOWEST_LINK: f64 = 100e3;

pub struct Health {
    /// In the order in which findings are reported. A node that is stopped also seems to have a slow link.
    watches: [Watch; 3],
    /// For each node that is up.
    activity: BTreeMap<NodeId, Activity>,
    /// For each node on a machine whose link has been found slow, what was found.
    slow_links: BTreeMap<NodeId, Finding>,
    /// For each node that is slow.
    tolls: BTreeMap<NodeId, Toll>,
    charged_at: Duration,
    median_cores: usize,
    is_check_up_wanted: bool,
    checked_up_at: Option<Duration>,
    link_speed: Option<f64>,
}

#[derive(Default)]
struct Activity {
    vitals: Vitals,
    /// What its link has carried since it was last suspected.
    link_bytes: u64,
}

impl Default for Health {
    fn default() -> Self {
        Self {
            watches: [Resource::Processor, Resource::Link, Resource::Disk].map(Watch::new),
            activity: BTreeMap::new(),
            slow_links: BTreeMap::new(),
            tolls: BTreeMap::new(),
            charged_at: Duration::ZERO,
            median_cores: 0,
            is_check_up_wanted: false,
            checked_up_at: None,
            link_speed: None,
        }
    }
}

impl Health {
    /// Why a node counts as slow, if it does.
    pub fn finding(&self, node: NodeId) -> Option<Finding> {
        self.watches.iter().find_map(|watch| watch.finding(node)).or(self.slow_links.get(&node).copied())
    }

    /// The speed of a typical node's link, in bytes a second, as the latest check-up found it. Other measurements are made
    /// because links are busy, and find only what the work leaves of them.
    pub fn link_speed(&self) -> Option<f64> {
        self.link_speed
    }

    /// Takes in a heartbeat, and suspects whatever may be holding the node back.
    pub fn note_vitals(&mut self, node: NodeId, vitals: Vitals, now: Duration) {
        let activity = self.activity.entry(node).or_default();
        activity.vitals = vitals;
        let [processor, link, disk] = &mut self.watches;

        let has_few_cores =
            (vitals.cores as f64) < verdict::threshold(Resource::Processor, self.median_cores as f64);
        if vitals.was_stalled || has_few_cores {
            processor.suspect(node, now);
        }

        // A link that is in use at a low rate is either lightly loaded or full, and only a measurement can tell which.
        let link_rate = throughput(&vitals, Resource::Link);
        if (IDLE_LINK..link.threshold()).contains(&link_rate) {
            activity.link_bytes += vitals.received.max(vitals.sent);
            if activity.link_bytes >= BYTES_BETWEEN_SUSPICIONS && link.suspect(node, now) {
                activity.link_bytes = 0;
            }
        }

        let is_disk_busy = vitals.disk_wait > BUSY_DISK * vitals.seconds;
        if is_disk_busy && vitals.synced as f64 / vitals.disk_wait < disk.threshold() {
            disk.suspect(node, now);
        }
    }

    /// Has every link and disk measured soon, because much is about to depend on them.
    pub fn request_check_up(&mut self) {
        self.is_check_up_wanted = true;
    }

    /// Takes in the answer to a measurement.
    pub fn note_speed(&mut self, node: NodeId, resource: Resource, round: u64, speed: Option<Speed>) {
        self.watches[resource as usize].note_speed(node, round, speed);
    }

    /// Forgets a node whose session has ended.
    pub fn forget(&mut self, node: NodeId) {
        self.activity.remove(&node);
        self.slow_links.remove(&node);
        self.tolls.remove(&node);
        self.watches.iter_mut().for_each(|watch| watch.forget(node));
    }

    /// Reaches the verdicts for which the evidence is in, and returns the measurements to order next.
    pub fn tick(&mut self, peers: &[Peer], now: Duration) -> Vec<(NodeId, Measurement)> {
        let links = &self.watches[Resource::Link as usize];
        if self.checked_up_at.is_some_and(|at| (at..at + CHECK_UP_LASTS).contains(&links.compared_at)) {
            self.link_speed = links.best_typical_speed().map(|speed| speed.max(SLOWEST_LINK));
        }
        let cores = self.activity.values().map(|activity| activity.vitals.cores as f64);
        self.median_cores = verdict::median(cores.collect()).unwrap_or(0.0) as usize;
        let wants_check_up = std::mem::take(&mut self.is_check_up_wanted);
        let is_rested = self.checked_up_at.is_none_or(|at| now >= at + CHECK_UP_INTERVAL);
        if wants_check_up && is_rested && !share_a_host(peers) {
            self.checked_up_at = Some(now);
            self.watches[Resource::Link as usize].examine_all(peers, now);
            self.watches[Resource::Disk as usize].examine_all(peers, now);
        }

        let mut orders = Vec::new();
        for resource in [Resource::Processor, Resource::Link, Resource::Disk] {
            let watch = &mut self.watches[resource as usize];
            watch.end_round(peers, |peer| used_by_neighbours(&self.activity, peers, peer, resource), now);
            if resource == Resource::Link && peers.iter().all(|peer| peer.address.is_loopback()) {
                continue;
            }
            let Some(plan) = watch.begin_round(peers, now) else { continue };
            for position in plan.subjects {
                let partners = match resource {
                    Resource::Link => self.partners(peers, position, plan.round),
                    _ => Vec::new(),
                };
                let order = Measurement { resource, round: plan.round, enough: plan.enough, partners };
                orders.push((peers[position].id, order));
            }
        }
        self.judge_machines(peers, now);
        self.charge_tolls(peers, now);
        orders
    }

    /// The nodes of a machine share its link, so one verdict on that holds for them all, unless it is of a node that is also
    /// stopped. Each may have a disk and cores of its own, so a new verdict on those only has the others measured.
    fn judge_machines(&mut self, peers: &[Peer], now: Duration) {
        let [processor, link, disk] = &mut self.watches;
        let running = peers.iter().filter(|peer| processor.finding(peer.id).is_none());
        let slow: BTreeMap<_, _> =
            running.filter_map(|peer| Some((peer.place(), link.finding(peer.id)?))).collect();
        self.slow_links =
            peers.iter().filter_map(|peer| Some((peer.id, *slow.get(&peer.place())?))).collect();

        for watch in [processor, disk] {
            let newly_slow = peers.iter().filter(|peer| watch.is_newly_slow(peer.id, now));
            let places: BTreeSet<_> = newly_slow.map(Peer::place).collect();
            for peer in peers {
                if watch.finding(peer.id).is_none() && places.contains(&peer.place()) {
                    watch.suspect(peer.id, now);
                }
            }
        }
    }

    /// Some nodes on other machines that are well, and others in each round.
    fn partners(&self, peers: &[Peer], position: usize, round: u64) -> Vec<Address> {
        let first = (position + round as usize * PARTNERS) % peers.len();
        let others = peers[first..].iter().chain(&peers[..first]);
        let others = others.filter(|peer| peer.machine != peers[position].machine);
        let well = others.filter(|peer| self.finding(peer.id).is_none());
        well.take(PARTNERS).map(|peer| peer.address.clone()).collect()
    }
}

/// The bytes a second that a node has lately put through its link or its disk.
fn throughput(vitals: &Vitals, resource: Resource) -> f64 {
    let bytes = match resource {
        Resource::Processor => 0,
        Resource::Link => vitals.received.max(vitals.sent),
        Resource::Disk => vitals.synced,
    };
    if vitals.seconds > 0.0 { bytes as f64 / vitals.seconds } else { 0.0 }
}

/// How much of a machine's resource its other nodes are using, which a node's own measurement cannot see.
fn used_by_neighbours(
    activity: &BTreeMap<NodeId, Activity>,
    peers: &[Peer],
    node: &Peer,
    resource: Resource,
) -> f64 {
    let neighbours = peers.iter().filter(|peer| peer.machine == node.machine && peer.id != node.id);
    let neighbours = neighbours.filter_map(|peer| activity.get(&peer.id));
    neighbours.map(|activity| throughput(&activity.vitals, resource)).sum()
}
