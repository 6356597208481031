//! Where a pass reads its inputs and stores its checkpoints and outputs, which can change while it runs.
//!
//! A group stores on nodes that are not its members. When one of those fails, the pass loses nothing that it has
//! computed: the leader names other replicas, and the node stores the same parts again.

use std::sync::Arc;

use parking_lot::Mutex;
use phantom_protocol::{Event, Fault, RouteVersion};
use phantom_transport::Address;
use tokio::sync::Notify;

use crate::run::{Routes, Run};

/// The session [replaces](Self::replace) them, and the pass's tasks follow. Clones share them.
#[derive(Clone)]
pub struct LatestRoutes(Arc<Shared>);

struct Shared {
    latest: Mutex<(RouteVersion, Routes)>,
    /// A `watch` would wake its waiters in a random order, which no seed of the simulation could replay.
    replacement: Notify,
    members: Arc<[Address]>,
}

impl LatestRoutes {
    pub fn new(routes: Routes, members: Arc<[Address]>) -> Self {
        let latest = Mutex::new((RouteVersion::default(), routes));
        Self(Arc::new(Shared { latest, replacement: Notify::new(), members }))
    }

    pub fn replace(&self, version: RouteVersion, routes: Routes) {
        *self.0.latest.lock() = (version, routes);
        self.0.replacement.notify_waiters();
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
            let (version, routes) = self.0.latest.lock().clone();
            let outcome = tokio::select! {
                biased;
                () = self.replaced(version) => continue,
                outcome = work(routes) => outcome,
            };
            match outcome {
                Ok(value) => return Ok((value, version)),
                Err(fault) => self.await_detour(run, fault, version).await?,
            }
        }
    }

    /// The same for work that only reads, and so is as good by any routes. They may change more often than it could end.
    pub async fn read<T, F>(&self, run: &Run, work: impl Fn(Routes) -> F) -> Result<T, Fault>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        loop {
            match self.read_by_any(&work).await {
                Err(fault) => self.await_detour(run, fault, self.version()).await?,
                value => return value,
            }
        }
    }

    /// Fails only by the latest routes.
    async fn read_by_any<T, F>(&self, work: impl Fn(Routes) -> F) -> Result<T, Fault>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        loop {
            let (version, routes) = self.0.latest.lock().clone();
            let outcome = work(routes).await;
            if outcome.is_ok() || self.version() == version {
                return outcome;
            }
        }
    }

    /// Waits for routes that go around a `fault`, unless it is of the group's own.
    async fn await_detour(&self, run: &Run, fault: Fault, version: RouteVersion) -> Result<(), Fault> {
        if fault.culprit().is_none_or(|node| self.0.members.contains(node)) {
            return Err(fault);
        }
        run.report_fault(&fault, Event::Hindered(fault.clone(), version));
        self.replaced(version).await;
        Ok(())
    }

    pub fn latest(&self) -> Routes {
        self.0.latest.lock().1.clone()
    }

    pub fn version(&self) -> RouteVersion {
        self.0.latest.lock().0
    }

    /// Returns once `version` is no longer the latest.
    pub async fn replaced(&self, version: RouteVersion) {
        // This is created before the version is read, so that no replacement is missed in between.
        while let replacement = self.0.replacement.notified()
            && self.version() == version
        {
            replacement.await;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::task::{JoinSet, yield_now};

    use super::*;

    #[tokio::test]
    async fn a_read_ends_although_its_routes_change_during_every_try() {
        let routes = &LatestRoutes::new(Routes::default(), Arc::default());
        let read = async |_| {
            let RouteVersion(version) = routes.version();
            routes.replace(RouteVersion(version + 1), Routes::default());
            tokio::task::yield_now().await;
            if version == 0 { Err(Fault::Unreadable("it has moved".into())) } else { Ok(version) }
        };
        assert_eq!(routes.read_by_any(read).await.unwrap(), 1);
    }

    #[tokio::test]
    async fn tasks_that_wait_for_new_routes_wake_in_the_same_order_every_time() {
        let order = async || {
            let routes = LatestRoutes::new(Routes::default(), Arc::default());
            let mut waiters = JoinSet::new();
            for waiter in 0..20 {
                let routes = routes.clone();
                waiters.spawn(async move {
                    routes.replaced(RouteVersion::default()).await;
                    waiter
                });
            }
            yield_now().await;
            routes.replace(RouteVersion(1), Routes::default());
            waiters.join_all().await
        };
        assert_eq!(order().await, order().await);
    }
}
