//! Decides when one resource is measured, and on which nodes.
//!
//! Measurements are made in *rounds*, one at a time, so their cost does not grow with the cluster. There are two kinds:
//!
//! - A *screening* asks only whether suspects reach a speed that would be enough. Most do, almost at once.
//! - A *comparison* measures those that did not in full, beside a majority of other nodes as controls. Only that can
//!   change a [`Verdict`], so whatever slows all machines at the same time is held against none.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use phantom_protocol::{Resource, Speed};
use tracing::debug;

use super::verdict::{self, Finding, MARGIN, Verdict};
use super::{Peer, share_a_host};
use crate::ids::NodeId;

/// From the start of one round to that of the next, so that a few rounds outlast a hiccup.
const ROUND_INTERVAL: Duration = Duration::from_millis(400);
/// A node that has not answered by then is left to the failure detector.
const ROUND_TIMEOUT: Duration = Duration::from_millis(1500);
/// A processor that is stopped for seconds at a time answers late for the very reason that it is measured. It takes one
/// pause to hear the order, and another to end the measurement.
const PROCESSOR_ROUND_TIMEOUT: Duration = Duration::from_secs(20);
const MOST_SUSPECTS: usize = 16;
const CONTROLS: usize = 4;
/// With fewer speeds from other machines than this, nobody can say which machine is the odd one.
const FEWEST_CONTROLS: usize = 2;
/// How long screenings rely on the typical speed that a comparison found.
const TYPICAL_LIFETIME: Duration = Duration::from_secs(120);
/// How many comparisons' typical speeds are remembered.
const TYPICAL_SPEEDS: usize = 8;
/// A slow node is measured again after a tenth of the time for which it has been slow, within these limits.
const SOONEST_RETRY: Duration = Duration::from_secs(2);
const LATEST_RETRY: Duration = Duration::from_secs(30);
/// A node's recent speed is the median of so many measurements, since single ones are often far off.
const READINGS: usize = 3;

/// How many good measurements in a row earn a processor its respite. On a busy host the kernel sometimes accounts a stop as
/// time in a run queue, so one says little. Until then the next suspicion has it measured again.
const PROCESSOR_PASSES: u32 = 3;
/// Good measurements that are further apart than this do not add up.
const PASS_MEMORY: Duration = Duration::from_secs(5);

/// How much evidence is needed, and how much measuring is borne.
struct Caution {
    /// The low measurements in a row that make a node slow.
    strikes: u32,
    /// How long a node that was found to be well is not suspected.
    respite: Duration,
}

const BETWEEN_HOSTS: Caution = Caution { strikes: 3, respite: Duration::from_secs(2) };
/// Nodes on one host take resources from each other, so their measurements are far noisier.
const ON_ONE_HOST: Caution = Caution { strikes: 6, respite: Duration::from_secs(5) };

pub struct Watch {
    resource: Resource,
    cases: BTreeMap<NodeId, Case>,
    round: Option<Round>,
    rounds_begun: u64,
    next_round_at: Duration,
    /// What the latest comparisons found, the newest last.
    typical_speeds: VecDeque<f64>,
    pub compared_at: Duration,
}

/// What is known of one node.
#[derive(Default)]
struct Case {
    verdict: Verdict,
    /// The times and upper bounds of its latest measurements, the newest first. A screening that it passed sets no bound.
    readings: VecDeque<(Duration, f64)>,
    /// When it is to be measured next, if at all.
    due_at: Option<Duration>,
    /// Whether a screening would not do for that.
    needs_comparison: bool,
    /// How many measurements in a row have found it well since its last respite began, and when the last one did.
    passes: u32,
    passed_at: Duration,
    unsuspected_until: Duration,
}

struct Round {
    /// For a screening.
    enough: Option<f64>,
    began_at: Duration,
    /// Those that have yet to answer.
    awaited: Vec<NodeId>,
    speeds: BTreeMap<NodeId, Speed>,
}

/// What to order for a new round.
pub struct Plan {
    pub round: u64,
    /// Positions among the peers.
    pub subjects: Vec<usize>,
    pub enough: Option<f64>,
}

impl Watch {
    pub fn new(resource: Resource) -> Self {
        Self {
            resource,
            cases: BTreeMap::new(),
            round: None,
            rounds_begun: 0,
            next_round_at: Duration::ZERO,
            typical_speeds: VecDeque::new(),
            compared_at: Duration::ZERO,
        }
    }

    pub fn finding(&self, node: NodeId) -> Option<Finding> {
        self.cases.get(&node)?.verdict.finding()
    }

    /// Whether a node became slow so lately that another may still be in a respite from before then.
    pub fn is_newly_slow(&self, node: NodeId, now: Duration) -> bool {
        let is_new =
            |verdict: &Verdict| verdict.finding().is_some() && verdict.age(now) <= ON_ONE_HOST.respite;
        self.cases.get(&node).is_some_and(|case| is_new(&case.verdict))
    }

    /// The most that a node could lately have done, if it has been measured.
    pub fn recent_speed(&self, node: NodeId, now: Duration) -> Option<f64> {
        let readings = &self.cases.get(&node)?.readings;
        readings.front().filter(|(at, _)| now <= *at + LATEST_RETRY + ROUND_TIMEOUT)?;
        let mut speeds = Vec::from_iter(readings.iter().map(|&(_, speed)| speed));
        speeds.sort_by(f64::total_cmp);
        Some(speeds[speeds.len() / 2])
    }

    /// The most that a node could have done when it was last measured.
    pub fn latest_speed(&self, node: NodeId) -> Option<f64> {
        self.cases.get(&node)?.readings.front().map(|&(_, speed)| speed)
    }

    /// The highest of the recent typical speeds, which is the one least lowered by load.
    pub fn best_typical_speed(&self) -> Option<f64> {
        self.typical_speeds.iter().copied().reduce(f64::max)
    }

    /// A node that is seen to reach this speed is not slow.
    pub fn threshold(&self) -> f64 {
        verdict::threshold(self.resource, self.best_typical_speed().unwrap_or(f64::INFINITY))
    }

    /// Has a node measured, unless it has just been found well or is due anyway. Says whether it did.
    pub fn suspect(&mut self, node: NodeId, now: Duration) -> bool {
        let case = self.cases.entry(node).or_default();
        let is_new = case.due_at.is_none() && now >= case.unsuspected_until;
        if is_new {
            case.due_at = Some(now);
        }
        is_new
    }

    /// Has every node that counts as well measured in full. A screening would pass one whose throttle allows a burst.
    pub fn examine_all(&mut self, peers: &[Peer], now: Duration) {
        for peer in peers {
            let case = self.cases.entry(peer.id).or_default();
            if case.verdict.finding().is_none() {
                case.due_at.get_or_insert(now);
                case.needs_comparison = true;
            }
        }
    }

    pub fn forget(&mut self, node: NodeId) {
        self.cases.remove(&node);
        if let Some(round) = &mut self.round {
            round.awaited.retain(|&other| other != node);
            round.speeds.remove(&node);
        }
    }

    /// Begins a round, if one is called for.
    pub fn begin_round(&mut self, peers: &[Peer], now: Duration) -> Option<Plan> {
        if self.round.is_some() || now < self.next_round_at {
            return None;
        }
        let mut subjects = self.most_urgent(peers, now);
        let first = &peers[*subjects.first()?];
        if peers.iter().filter(|peer| peer.machine != first.machine).count() < FEWEST_CONTROLS {
            return None;
        }
        self.rounds_begun += 1;
        let is_typical_known = !self.typical_speeds.is_empty() && now < self.compared_at + TYPICAL_LIFETIME;
        let needs_comparison = |position: &usize| self.cases[&peers[*position].id].needs_comparison;
        let is_screening = is_typical_known && !subjects.iter().any(needs_comparison);
        if !is_screening {
            // A comparison takes all that a resource has, so mere suspects wait for the next screening.
            subjects.retain(|position| !is_typical_known || needs_comparison(position));
            subjects.extend(self.controls(peers, &subjects));
        }
        let enough = is_screening.then(|| self.threshold() * MARGIN);
        let awaited = subjects.iter().map(|&position| peers[position].id).collect();
        self.round = Some(Round { enough, began_at: now, awaited, speeds: BTreeMap::new() });
        self.next_round_at = now + ROUND_INTERVAL;
        Some(Plan { round: self.rounds_begun, subjects, enough })
    }

    /// The positions of the nodes that are due, with those first whose verdict is about to change.
    fn most_urgent(&self, peers: &[Peer], now: Duration) -> Vec<usize> {
        let urgency = |(position, peer): (usize, &Peer)| {
            let case = self.cases.get(&peer.id)?;
            let due_at = case.due_at.filter(|&due_at| due_at <= now)?;
            Some((!case.verdict.is_in_doubt(now), !case.needs_comparison, due_at, position))
        };
        let mut due: Vec<_> = peers.iter().enumerate().filter_map(urgency).collect();
        due.sort();
        due.into_iter().take(MOST_SUSPECTS).map(|(.., position)| position).collect()
    }

    /// Nodes that are well, spread over the cluster, and more of them than there are suspects if that can be.
    fn controls(&self, peers: &[Peer], suspects: &[usize]) -> Vec<usize> {
        let is_eligible =
            |position: &usize| !suspects.contains(position) && self.finding(peers[*position].id).is_none();
        let eligible: Vec<_> = (0..peers.len()).filter(is_eligible).collect();
        let count = CONTROLS.max(suspects.len() + 1).min(eligible.len());
        let pick = |number: usize| number * eligible.len() / count + self.rounds_begun as usize;
        (0..count).map(|number| eligible[pick(number) % eligible.len()]).collect()
    }

    pub fn note_speed(&mut self, node: NodeId, round: u64, speed: Option<Speed>) {
        let Some(open) = self.round.as_mut().filter(|_| round == self.rounds_begun) else { return };
        if let Some(position) = open.awaited.iter().position(|&other| other == node) {
            open.awaited.swap_remove(position);
            open.speeds.extend(speed.map(|speed| (node, speed)));
            self.cases.entry(node).or_default().due_at = None;
        }
    }

    /// Ends the round if it is complete or overdue. `unseen` says how much of a node's resource others were using.
    pub fn end_round(&mut self, peers: &[Peer], unseen: impl Fn(&Peer) -> f64, now: Duration) {
        let timeout =
            if self.resource == Resource::Processor { PROCESSOR_ROUND_TIMEOUT } else { ROUND_TIMEOUT };
        let Some(round) =
            self.round.take_if(|round| round.awaited.is_empty() || now >= round.began_at + timeout)
        else {
            return;
        };
        debug!(resource = ?self.resource, enough = round.enough, speeds = ?round.speeds, "nodes were measured");
        let caution = if share_a_host(peers) { ON_ONE_HOST } else { BETWEEN_HOSTS };
        let with_speed = |peer| {
            let peer: &Peer = peer;
            let speed = round.speeds.get(&peer.id)?;
            Some((peer, Speed { at_most: speed.at_most + unseen(peer), ..*speed }))
        };
        let measured: Vec<_> = peers.iter().filter_map(with_speed).collect();
        for &(peer, speed) in &measured {
            let ended_early = round.enough.is_some_and(|enough| speed.at_least >= enough);
            let at_most = if ended_early { f64::INFINITY } else { speed.at_most };
            let readings = &mut self.cases.entry(peer.id).or_default().readings;
            readings.push_front((now, at_most));
            readings.truncate(READINGS);
        }
        match round.enough {
            Some(enough) => self.screen(&measured, enough, now),
            None => {
                let overtime = (now - round.began_at).saturating_sub(ROUND_TIMEOUT);
                round
                    .speeds
                    .keys()
                    .for_each(|node| self.cases.entry(*node).or_default().verdict.allow(overtime));
                self.compare(&measured, caution.strikes, now)
            }
        }
        for node in &round.awaited {
            self.cases.entry(*node).or_default().due_at = None;
        }
        let threshold = self.threshold();
        for (node, speed) in &round.speeds {
            self.cases.entry(*node).or_default().count_pass(speed.at_least >= threshold, now);
        }
        let passes = if self.resource == Resource::Processor { PROCESSOR_PASSES } else { 1 };
        for (node, case) in self.cases.iter_mut().filter(|(_, case)| case.due_at.is_none()) {
            let was_measured = round.speeds.contains_key(node);
            case.needs_comparison &= was_measured;
            case.schedule(now);
            if was_measured && case.passes >= passes {
                case.passes = 0;
                case.unsuspected_until = now + caution.respite;
            }
        }
    }

    /// Marks for a comparison the nodes whose speed does not fit their verdict.
    fn screen(&mut self, measured: &[(&Peer, Speed)], enough: f64, now: Duration) {
        for (peer, speed) in measured {
            let case = self.cases.entry(peer.id).or_default();
            case.needs_comparison = match case.verdict.finding() {
                Some(_) => {
                    now >= case.verdict.stands_until() && verdict::shows_recovery(*speed, enough / MARGIN)
                }
                None => speed.at_least < enough / MARGIN,
            };
        }
    }

    fn compare(&mut self, measured: &[(&Peer, Speed)], strikes: u32, now: Duration) {
        let well: Vec<_> = measured.iter().filter(|(peer, _)| self.finding(peer.id).is_none()).collect();
        let typical_beside = |machine: Option<&str>| {
            let others = well.iter().filter(|(peer, _)| Some(peer.machine) != machine);
            let speeds: Vec<_> = others.map(|(_, speed)| speed.at_least).collect();
            if speeds.len() < FEWEST_CONTROLS { None } else { verdict::median(speeds) }
        };
        for (peer, speed) in measured {
            let case = self.cases.entry(peer.id).or_default();
            let typical = typical_beside(Some(peer.machine));
            if let Some(typical) = typical {
                case.verdict.weigh(self.resource, *speed, typical, strikes, now);
            }
            case.needs_comparison = typical.is_some() && case.verdict.is_in_doubt(now);
        }
        if let Some(typical) = typical_beside(None) {
            if self.typical_speeds.len() == TYPICAL_SPEEDS {
                self.typical_speeds.pop_front();
            }
            self.typical_speeds.push_back(typical);
            self.compared_at = now;
        }
        // One link that is slow and full can hold up everybody's calls to it. If the speed found then were taken for
        // typical, that link would pass for well and never be suspected again. So the first comparison is made twice.
        if self.resource == Resource::Link && self.typical_speeds.len() == 1 {
            measured
                .iter()
                .for_each(|(peer, _)| self.cases.entry(peer.id).or_default().needs_comparison = true);
        }
    }
}

impl Case {
    fn count_pass(&mut self, is_well: bool, now: Duration) {
        let earlier = if now < self.passed_at + PASS_MEMORY { self.passes } else { 0 };
        self.passes = if is_well { earlier + 1 } else { 0 };
        self.passed_at = now;
    }

    /// Decides when a node that is not due is to be measured next.
    fn schedule(&mut self, now: Duration) {
        if self.verdict.finding().is_some() {
            let retry = (self.verdict.age(now) / 10).clamp(SOONEST_RETRY, LATEST_RETRY);
            let pause = if self.needs_comparison { SOONEST_RETRY / 2 } else { retry };
            // It is measured even while its verdict must stand, so that it is charged only for as long as it is slow.
            let release = Some(self.verdict.stands_until()).filter(|&at| at > now);
            self.due_at = Some(release.unwrap_or(Duration::MAX).min(now + pause));
        } else if self.needs_comparison {
            self.due_at = Some(now);
        }
    }
}
