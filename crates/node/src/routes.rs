//! Where a pass reads its inputs and stores its checkpoints and outputs, which can change while it runs.
//!
//! A group stores on nodes that are not its members. When one of those fails, the pass loses nothing that it has
//! computed: the leader names other replicas, and the node stores the same parts again.

use std::sync::Arc;

use phantom_protocol::{Event, Fault, RouteVersion};
use phantom_transport::Address;
use tokio::sync::watch;

use crate::run::{Routes, Run};

/// The session's end, through which it passes on new routes.
pub type RouteUpdates = watch::Sender<(RouteVersion, Routes)>;

/// The pass's end.
#[derive(Clone)]
pub struct LatestRoutes {
    latest: watch::Receiver<(RouteVersion, Routes)>,
    members: Arc<[Address]>,
}

impl LatestRoutes {
    pub fn new(routes: Routes, members: Arc<[Address]>) -> (Self, RouteUpdates) {
        let (updates, latest) = watch::channel((RouteVersion::default(), routes));
        (Self { latest, members }, updates)
    }

    /// Does `work` with the latest routes, and begins it again whenever they change before it has ended. If a node
    /// outside the group makes it fail, that is reported, and it waits for new routes.
    pub async fn attempt<T, F>(
        &self,
        run: &Run,
        work: impl Fn(Routes) -> F,
    ) -> Result<(T, RouteVersion), Fault>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        loop {
            let (version, routes) = self.latest.borrow().clone();
            let outcome = tokio::select! {
                biased;
                () = self.replaced(version) => continue,
                outcome = work(routes) => outcome,
            };
            match outcome {
                Err(fault) if fault.culprit().is_some_and(|node| !self.members.contains(node)) => {
                    run.report_fault(&fault, Event::Hindered(fault.clone(), version));
                    self.replaced(version).await;
                }
                outcome => return Ok((outcome?, version)),
            }
        }
    }

    pub fn version(&self) -> RouteVersion {
        self.latest.borrow().0
    }

    /// Returns once `version` is no longer the latest.
    pub async fn replaced(&self, version: RouteVersion) {
        if self.latest.clone().wait_for(|(latest, _)| *latest != version).await.is_err() {
            // The run has been stopped, and this future is about to be dropped.
            std::future::pending().await
        }
    }
}
