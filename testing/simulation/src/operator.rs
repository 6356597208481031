//! An operator who has a leader go on without the machines that it waits for.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use phantom_api::{Service, Status};
use phantom_coordinator::Coordinator;
use tokio::time::sleep;

/// For how many seconds a leader must have asked for that.
const PATIENCE: u32 = 10;

/// Clones are the same operator, who is off duty at first.
#[derive(Clone, Default)]
pub struct Operator {
    is_on_duty: Arc<AtomicBool>,
    knows_of_a_lost_disk: Arc<AtomicBool>,
}

impl Operator {
    pub fn set_on_duty(&self, is_on_duty: bool) {
        self.is_on_duty.store(is_on_duty, Relaxed);
    }

    /// While this is so, it also answers off duty if every voter has called, and only a blank machine that has half of
    /// the votes holds the leader up. It counts those itself, so a leader that asks for any other machine waits for ever.
    pub fn set_knows_of_a_lost_disk(&self, knows: bool) {
        self.knows_of_a_lost_disk.store(knows, Relaxed);
    }

    fn is_asked_by(&self, status: &Status) -> bool {
        let says = |words| status.waiting.as_ref().is_some_and(|why| why.contains(words));
        match self.is_on_duty.load(Relaxed) {
            true => says("accept-loss"),
            false => says("may have gone on alone") && has_a_machine_with_half(status),
        }
    }

    pub async fn watch(self, coordinator: Coordinator) {
        let mut seconds = 0;
        loop {
            sleep(Duration::from_secs(1)).await;
            let is_watching = self.is_on_duty.load(Relaxed) || self.knows_of_a_lost_disk.load(Relaxed);
            let is_asked = is_watching && coordinator.status().await.is_ok_and(|it| self.is_asked_by(&it));
            seconds = if is_asked { seconds + 1 } else { 0 };
            if seconds >= PATIENCE {
                coordinator.accept_loss().await.ok();
            }
        }
    }
}

/// Whether the voters are on two machines at most, or one of their machines is all that lies outside one rack. In the middle of a change
/// the status lists both sets together, and gives only their sizes. The smaller then counts if two machines have that many nodes.
fn has_a_machine_with_half(status: &Status) -> bool {
    let mut machines = BTreeMap::new();
    for process in status.nodes.iter().map(|node| &node.process).filter(|it| status.voters.contains(&it.id)) {
        machines.entry(&process.machine).or_insert((&process.rack, 0)).1 += 1;
    }
    let in_rack = |rack: &Option<String>| machines.values().filter(|(other, _)| *other == rack).count();
    let has_a_lone_machine =
        machines.values().any(|(rack, _)| rack.is_some() && in_rack(rack) + 1 == machines.len());
    let mut nodes = Vec::from_iter(machines.values().map(|&(_, nodes)| nodes));
    nodes.sort_unstable();
    let before_voters = status.waiting.iter().flat_map(|why| why.split(" voters"));
    let mut sizes = before_voters.filter_map(|text| text.rsplit(' ').next()?.parse::<usize>().ok());
    machines.len() <= 2 || has_a_lone_machine || sizes.any(|size| size <= nodes.iter().rev().take(2).sum())
}
