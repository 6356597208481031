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
pub struct Operator(Arc<AtomicBool>);

impl Operator {
    pub fn set_on_duty(&self, is_on_duty: bool) {
        self.0.store(is_on_duty, Relaxed);
    }

    pub async fn watch(self, coordinator: Coordinator) {
        let mut seconds = 0;
        loop {
            sleep(Duration::from_secs(1)).await;
            let status = if self.0.load(Relaxed) { coordinator.status().await.ok() } else { None };
            let is_asked =
                status.and_then(|status| status.waiting).is_some_and(|why| why.contains("accept-loss"));
            seconds = if is_asked { seconds + 1 } else { 0 };
            if seconds >= PATIENCE {
                coordinator.accept_loss().await.ok();
            }
        }
    }
}
