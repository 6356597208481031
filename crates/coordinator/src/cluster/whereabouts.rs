//! Tells a node where a snapshot's vertex table is, so that it can reshape a column.

use std::sync::Arc;
use std::time::Duration;

use phantom_protocol::{Found, HeldSplit, Route, RunId, Sought, Sources, StoredSplit};

use super::Cluster;

/// All nodes ask at once, so a snapshot's routes are told again for so long for each. That is some fifty times what one takes to make.
const TOLD_FOR_A_ROUTE: Duration = Duration::from_micros(100);

/// The routes that were made last.
pub(super) struct ToldRoutes {
    snapshot: RunId,
    routes: Arc<[Route]>,
    until: Duration,
}

impl Cluster {
    pub(super) fn find(&mut self, sought: &Sought) -> Found {
        let found = match sought {
            Sought::Sources(snapshot) => self.sources(*snapshot).map(Found::Sources),
            Sought::Splits(snapshot, numbers) => self.splits(*snapshot, numbers).map(Found::Splits),
        };
        found.unwrap_or(Found::Nothing)
    }

    pub(super) fn with_holders(&self, split: StoredSplit) -> HeldSplit {
        (split, self.members.roster().addresses(&self.replication.split_holders(&split)))
    }

    fn sources(&mut self, id: RunId) -> Option<Sources> {
        let snapshot = self.tables.snapshots.get(id)?.shape.clone();
        let now = self.cx.now();
        if let Some(told) = self.told_routes.as_ref().filter(|told| told.snapshot == id && now < told.until) {
            return Some(Sources { snapshot, routes: told.routes.clone() });
        }
        let routes = self.routes_to_sources(id)?;
        let until = now + TOLD_FOR_A_ROUTE * routes.len() as u32;
        self.told_routes = Some(ToldRoutes { snapshot: id, routes: routes.clone(), until });
        Some(Sources { snapshot, routes })
    }

    fn routes_to_sources(&mut self, id: RunId) -> Option<Arc<[Route]>> {
        let holders = self.replication.holders(id.body())?;
        let ring = self.members.ring();
        let roster = self.members.roster();
        let replicas = (ring.machines() > 0).then(|| self.replication.replicas(id, &self.members));
        let route = |(shard, mut holders): (u32, Vec<_>)| {
            // A shard's first replica is the node that read its splits, unless the ring has changed.
            let reader = replicas.as_ref().and_then(|replicas| replicas[shard as usize].first().copied());
            holders.sort_by_key(|&node| (roster.is_hung(node), !ring.contains(node), Some(node) != reader));
            Route { shard, sources: roster.addresses(&holders), replicas: None }
        };
        Some((0..).zip(holders).map(route).collect())
    }

    fn splits(&self, id: RunId, numbers: &[usize]) -> Option<Vec<HeldSplit>> {
        let committed = &self.tables.snapshots.get(id)?.splits;
        let split = |number: u32| match self.loads.previewed_as(id) {
            Some(load) => load.splits.get(number),
            None => committed.get(number),
        };
        numbers.iter().map(|&number| Some(self.with_holders(split(number as u32)?))).collect()
    }
}
