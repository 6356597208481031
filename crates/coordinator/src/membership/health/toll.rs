//! How much time each slow node has cost the work that waits for it.
//!
//! A verdict compares a node with a typical one. But without it the work would go at the pace of the slowest that is left,
//! and a link or a disk holds up nobody while it is idle. So a node may be slow for long and cost next to nothing.

use std::time::Duration;

use phantom_protocol::Resource;

use super::verdict::MARGIN;
use super::{Finding, Health, Peer, throughput, used_by_neighbours};
use crate::ids::NodeId;

/// At most one node in this many is shunned.
pub const ONE_IN: usize = 3;
/// The longest that a verdict is taken to have needed. A node may join a machine whose link was found slow long ago.
const VERDICT: Duration = Duration::from_secs(10);

/// The account of one node, for as long as it is slow.
#[derive(Default)]
pub struct Toll {
    /// How much sooner work on it would have come as far without it.
    pub lost: Duration,
    /// Whether its latest measurement is still clearly under the pace that the others would have without it.
    pub holds_back: bool,
    /// Whether its passes have been told that they may be stopped.
    pub is_announced: bool,
    /// If it is worth shunning, for how long the work has run that this throws away.
    pub forfeit: Option<Duration>,
}

impl Health {
    pub fn toll(&self, node: NodeId) -> Option<&Toll> {
        self.tolls.get(&node)
    }

    pub fn tolls_mut(&mut self) -> impl Iterator<Item = (NodeId, &mut Toll)> {
        self.tolls.iter_mut().map(|(&node, toll)| (node, toll))
    }

    /// Charges the slow nodes for the time since the last call.
    pub(super) fn charge_tolls(&mut self, peers: &[Peer], now: Duration) {
        let elapsed = now - std::mem::replace(&mut self.charged_at, now);
        let mut earlier = std::mem::take(&mut self.tolls);
        let mut paces = [None; 3];
        for peer in peers {
            let Some(finding) = self.finding(peer.id) else { continue };
            let pace = *paces[finding.resource as usize]
                .get_or_insert_with(|| self.pace_of_the_rest(peers, finding.resource, now));
            let pace = pace.min(finding.typical);
            let share = self.share_lost(peers, peer, finding, pace, now);
            // A node is slow for a while before its verdict.
            let time =
                if earlier.contains_key(&peer.id) { elapsed } else { (now - finding.since).min(VERDICT) };
            let mut toll = earlier.remove(&peer.id).unwrap_or_default();
            toll.lost += time.mul_f64(share);
            let latest = self.watches[finding.resource as usize].latest_speed(peer.id);
            toll.holds_back = latest.unwrap_or(finding.speed) * MARGIN <= pace;
            self.tolls.insert(peer.id, toll);
        }
    }

    /// The speed of the slowest node that would be left if as many slow ones were shunned as may be.
    fn pace_of_the_rest(&self, peers: &[Peer], resource: Resource, now: Duration) -> f64 {
        let recent_speed = |peer: &Peer| self.watches[resource as usize].recent_speed(peer.id, now);
        let (well, slow): (Vec<_>, Vec<_>) = peers.iter().partition(|peer| self.finding(peer.id).is_none());
        let mut slow = Vec::from_iter(slow.into_iter().filter_map(recent_speed));
        slow.sort_by(f64::total_cmp);
        let cores = well.iter().filter_map(|peer| Some(self.activity.get(&peer.id)?.vitals.cores as f64));
        cores
            .filter(|&cores| resource == Resource::Processor && cores > 0.0)
            .chain(well.iter().copied().filter_map(recent_speed))
            .chain(slow.get(peers.len() / ONE_IN).copied())
            .fold(f64::INFINITY, f64::min)
    }

    /// The share of the present moment that would be saved if a slow resource had this `pace`.
    fn share_lost(&self, peers: &[Peer], peer: &Peer, finding: Finding, pace: f64, now: Duration) -> f64 {
        let Finding { resource, speed, .. } = finding;
        let speed = self.watches[resource as usize].recent_speed(peer.id, now).unwrap_or(speed);
        let vitals = self.activity.get(&peer.id).map(|activity| activity.vitals).unwrap_or_default();
        let in_use = match resource {
            Resource::Processor => 1.0,
            Resource::Link => {
                let neighbours = used_by_neighbours(&self.activity, peers, peer, resource);
                share(throughput(&vitals, resource) + neighbours, speed)
            }
            Resource::Disk => share(vitals.disk_wait, vitals.seconds),
        };
        in_use * (1.0 - share(speed, pace))
    }
}

/// From 0 to 1, whatever a node has reported.
fn share(part: f64, whole: f64) -> f64 {
    if part > 0.0 { (part / whole).abs().min(1.0) } else { 0.0 }
}
