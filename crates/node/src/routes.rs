//! Where a pass reads its inputs and stores its checkpoints and outputs, which can change while it runs.
//!
//! A group stores on nodes that are not its members. When one of those fails, the pass loses nothing that it has
//! computed: the leader names other replicas, and the node stores the same parts again.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use phantom_protocol::{Event, Fault, Route, RouteVersion};
use phantom_runtime::progress::{self, Awaited};
use phantom_storage::Synced;
use phantom_transport::Address;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::run::{Routes, Run};

/// For how long a read goes on by routes that have lost a source, before it begins again. Each new try has twice as long.
const GRACE: Duration = Duration::from_secs(5);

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

    /// As [`attempt`](Self::attempt), for work that stores. It tells the leader what that has synced.
    pub async fn store<T, F>(&self, run: &Run, work: impl Fn(Routes) -> F) -> Result<(T, RouteVersion), Fault>
    where
        F: Future<Output = Result<(T, Synced), Fault>>,
    {
        let ((value, synced), version) = self.attempt(run, work).await?;
        run.report(Event::Synced(synced, version));
        Ok((value, version))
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

    /// Fails only by the latest routes. A source that the leader has struck out may never answer, so it is not waited for long.
    async fn read_by_any<T, F>(&self, work: impl Fn(Routes) -> F) -> Result<T, Fault>
    where
        F: Future<Output = Result<T, Fault>>,
    {
        let mut grace = GRACE;
        loop {
            let (version, routes) = self.0.latest.lock().clone();
            let outdated = async {
                self.source_struck_out(version, &routes).await;
                sleep(grace).await;
            };
            let outcome = tokio::select! {
                biased;
                outcome = work(routes.clone()) => Some(outcome),
                () = outdated => None,
            };
            match outcome {
                Some(outcome) if outcome.is_ok() || self.version() == version => return outcome,
                Some(_) => {}
                None => grace *= 2,
            }
        }
    }

    /// Returns once the latest routes lack a source that these have.
    async fn source_struck_out(&self, mut version: RouteVersion, routes: &Routes) {
        let lacks_one = |(old, new): (&Route, &Route)| old.sources.iter().any(|it| !new.sources.contains(it));
        loop {
            self.replaced(version).await;
            let latest;
            (version, latest) = self.0.latest.lock().clone();
            if routes.iter().zip(latest.iter()).any(lacks_one) {
                return;
            }
        }
    }

    /// Waits for routes that go around a `fault`, unless it is of the group's own.
    async fn await_detour(&self, run: &Run, fault: Fault, version: RouteVersion) -> Result<(), Fault> {
        if fault.culprit().is_none_or(|node| self.0.members.contains(node)) {
            return Err(fault);
        }
        run.report_fault(&fault, Event::Hindered(fault.clone(), version));
        self.await_others(version).await;
        Ok(())
    }

    /// As [`replaced`](Self::replaced), for work that has nothing else to do.
    pub async fn await_others(&self, version: RouteVersion) {
        progress::wait_for(Awaited::Leader, self.replaced(version)).await;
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

    fn from(source: u16) -> Routes {
        [Route { shard: 0, sources: vec![Address::new("holder", source)], replicas: None }].into()
    }

    /// A read takes so long by the routes of each version. Each try sees them replaced, by those from the `next` source.
    /// Returns the version by which it ends.
    async fn ends_by(time: impl Fn(u16) -> Duration, next: impl Fn(u16) -> u16) -> u16 {
        let routes = &LatestRoutes::new(from(0), Arc::default());
        let read = async |_| {
            let version = routes.version().0 as u16;
            routes.replace(RouteVersion((version + 1).into()), from(next(version)));
            sleep(time(version)).await;
            Ok(version)
        };
        routes.read_by_any(read).await.unwrap()
    }

    #[tokio::test(start_paused = true)]
    async fn a_read_does_not_wait_for_a_source_that_the_leader_has_struck_out() {
        let is_stuck_at_first = |version| if version == 0 { 1000 * GRACE } else { Duration::ZERO };
        assert_eq!(ends_by(is_stuck_at_first, |_| 1).await, 1);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_read_begins_again_only_for_lost_sources_and_ends_however_many_are_lost() {
        assert_eq!(ends_by(|_| 100 * GRACE, |_| 0).await, 0);
        assert_eq!(ends_by(|_| 100 * GRACE, |version| version + 1).await, 7);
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
