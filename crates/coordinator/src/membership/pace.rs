//! The pace of a barrier, by the number of nodes that wait at it.
//!
//! The host of a virtual machine gives some of its cores' time to other tenants, and which machines lose much changes within
//! seconds. A superstep lasts until the member that has lost most is done. So from what all nodes lose in the same second,
//! this works out the speed of the slowest of any so many, and keeps the average of about the last minute.

use std::collections::BTreeMap;
use std::time::Duration;

use crate::ids::NodeId;

const PERIOD: Duration = Duration::from_secs(1);
/// The weight of what was seen one period earlier.
const MEMORY: f64 = 1.0 - 1.0 / 60.0;
/// A node that has less of its time is not waited for, but left out.
const LEAST_SPEED: f64 = 0.15;
/// Groups of 1, 2, 4 and up to 1,024 nodes.
const SIZES: usize = 11;

#[derive(Default)]
pub struct Pace {
    /// The share of its time that each node has had in this period.
    speeds: BTreeMap<NodeId, f64>,
    period_began: Duration,
    /// By size, the weighted sum of the slowest member's expected speeds.
    slowest: [f64; SIZES],
    weight: f64,
    /// What each node has lately lost, on average.
    losses: BTreeMap<NodeId, f64>,
}

impl Pace {
    /// The share of its time that the slowest of so many nodes has, on average.
    pub fn of(&self, nodes: usize) -> f64 {
        if self.weight == 0.0 {
            return 1.0;
        }
        let doublings = (nodes.max(1) as f64).log2().min(SIZES as f64 - 1.0);
        let [fewer, more] = [doublings.floor(), doublings.ceil()].map(|size| self.slowest[size as usize]);
        (fewer + (more - fewer) * doublings.fract()) / self.weight
    }

    /// The share of its time that a node has lately lost. One that has lost much is a little more likely than others to go on so.
    pub fn loss_of(&self, node: NodeId) -> f64 {
        self.losses.get(&node).copied().unwrap_or(0.0)
    }

    /// Takes in that a node has just lost this share of the time that it wanted.
    pub(super) fn note(&mut self, node: NodeId, stolen: f64, now: Duration) {
        if now >= self.period_began + PERIOD {
            self.end_period();
            self.period_began = now;
        }
        self.speeds.insert(node, if stolen > 0.0 { (1.0 - stolen).max(LEAST_SPEED) } else { 1.0 });
    }

    fn end_period(&mut self) {
        for (&node, speed) in &self.speeds {
            let loss = self.losses.entry(node).or_default();
            *loss = MEMORY * *loss + (1.0 - MEMORY) * (1.0 - speed);
        }
        let mut speeds = Vec::from_iter(std::mem::take(&mut self.speeds).into_values());
        speeds.sort_by(f64::total_cmp);
        // Idle nodes say nothing, so a period counts by how many have spoken.
        let count = speeds.len() as f64;
        for (doublings, sum) in self.slowest.iter_mut().enumerate() {
            let none_is_before = |rank: usize| (1.0 - rank as f64 / count).powi(1 << doublings);
            let is_slowest = |rank| none_is_before(rank) - none_is_before(rank + 1);
            let expected: f64 = speeds.iter().enumerate().map(|(rank, speed)| speed * is_slowest(rank)).sum();
            *sum = MEMORY * *sum + count * expected;
        }
        self.weight = MEMORY * self.weight + count;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_slow_node_in_turn_holds_up_nearly_every_large_group_and_few_small_ones() {
        let mut pace = Pace::default();
        assert_eq!(pace.of(64), 1.0);
        for second in 0..100 {
            for node in 0..32 {
                let stolen = if node == second % 32 { 0.8 } else { 0.0 };
                pace.note(NodeId(node), stolen, Duration::from_secs(second as u64));
            }
        }
        let percent = [1, 4, 24, 128, 5000].map(|nodes| (100.0 * pace.of(nodes)) as u32);
        assert_eq!(percent, [97, 90, 56, 21, 20]);
    }
}
