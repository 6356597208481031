//! An operator who has a leader go on without the machines that it waits for.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use phantom_api::Service;
use phantom_coordinator::Coordinator;
use tokio::time::sleep;

/// For how many seconds a leader must have asked for that.
const PATIENCE: u32 = 10;

/// Clones are the same operator, who is off duty at first. One who is on duty has a cue to act on.
#[derive(Clone, Default)]
pub struct Operator(Arc<Mutex<Option<&'static str>>>);

impl Operator {
    pub fn set_on_duty(&self, is_on_duty: bool) {
        *self.0.lock() = is_on_duty.then_some("");
    }

    /// Puts the operator on duty, but only for a leader whose reason for waiting has these words.
    pub fn await_cue(&self, cue: &'static str) {
        *self.0.lock() = Some(cue);
    }

    pub async fn watch(self, coordinator: Coordinator) {
        let mut seconds = 0;
        loop {
            sleep(Duration::from_secs(1)).await;
            let cue = *self.0.lock();
            let status = if cue.is_some() { coordinator.status().await.ok() } else { None };
            let is_asked = status
                .and_then(|status| status.waiting)
                .zip(cue)
                .is_some_and(|(why, cue)| why.contains("accept-loss") && why.contains(cue));
            seconds = if is_asked { seconds + 1 } else { 0 };
            if seconds >= PATIENCE {
                coordinator.accept_loss().await.ok();
            }
        }
    }
}
