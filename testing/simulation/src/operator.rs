//! An operator who has a leader go on without the machines that it waits for.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use phantom_api::Service;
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

    /// While this is so, it also answers off duty if every voter has called, and only their blank disks hold the leader up.
    pub fn set_knows_of_a_lost_disk(&self, knows: bool) {
        self.knows_of_a_lost_disk.store(knows, Relaxed);
    }

    fn words_to_act_on(&self) -> Option<&'static str> {
        match self.is_on_duty.load(Relaxed) {
            true => Some("accept-loss"),
            false => self.knows_of_a_lost_disk.load(Relaxed).then_some("may have gone on alone"),
        }
    }

    pub async fn watch(self, coordinator: Coordinator) {
        let mut seconds = 0;
        loop {
            sleep(Duration::from_secs(1)).await;
            let is_asked = match self.words_to_act_on() {
                Some(words) => coordinator
                    .status()
                    .await
                    .is_ok_and(|it| it.waiting.is_some_and(|why| why.contains(words))),
                None => false,
            };
            seconds = if is_asked { seconds + 1 } else { 0 };
            if seconds >= PATIENCE {
                coordinator.accept_loss().await.ok();
            }
        }
    }
}
